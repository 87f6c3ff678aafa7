//! The engine against the reference: ids, order, score bits, count and floor.

use std::ops::Range;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tideline_corpus::{Adversary, Corpus, Limits, Mix, SeededRng, Shape};
use tideline_model::{
    Advisor, Change, DocId, Document, Metric, NoAdvice, QueryTerm, RankKey, Ranking, Schema, Score, Search,
    Snapshot, TextQuery, Weights, Write,
};
use tideline_scan::{Engine, Settings};
use tideline_vectors::BLOCK_ROWS;

use crate::twin::{Case, Twin, engines};

/// Answers each question with any of its cutoffs, and notes what it is told.
struct Fickle {
    cutoffs: Vec<Option<RankKey>>,
    rng: Mutex<SeededRng>,
    reported: Mutex<Vec<Score>>,
}

impl Advisor for Fickle {
    fn cutoff(&self) -> Option<RankKey> {
        self.rng.lock().pick(&self.cutoffs).clone()
    }

    fn report(&self, found: &mut dyn Iterator<Item = Score>, done: f32) {
        assert!((0.0..=1.0).contains(&done));
        self.reported.lock().extend(found);
    }

    fn seed(&self) -> u32 {
        self.rng.lock().next_u64() as u32
    }

    fn last_cutoff(
        &self,
        _: &mut dyn Iterator<Item = Score>,
        unread: usize,
    ) -> Option<BoxFuture<'static, ()>> {
        unread.is_multiple_of(2).then(|| tokio::task::yield_now().boxed())
    }

    fn is_cancelled(&self) -> bool {
        false
    }
}

pub async fn check(engine: &Engine, case: &Case, adversary: &mut Adversary, label: &str) {
    let search = |advisor| engine.search(case.view.clone(), case.query.clone(), advisor);
    let expected = case.unadvised();
    assert_eq!(search(Arc::new(NoAdvice)).await.unwrap(), expected, "{label}: {:?}", case.query);

    if let Ranking::Text(text) = &case.query.ranking {
        let (views, query) = (vec![case.view.clone()], case.query.clone());
        let counts = engine.search_counting(views, query, Arc::new(NoAdvice), true).await.unwrap().1;
        let counts_of = |hit: &RankKey| {
            let tokens =
                case.view.schema().token_rule.tokens(&case.view.document(&hit.id).unwrap().unwrap().text);
            let frequency = |it: &QueryTerm| tokens.iter().filter(|&token| *token == it.term).count();
            Vec::from_iter(
                [tokens.len()].into_iter().chain(text.terms.iter().map(frequency)).map(|it| it as u32),
            )
        };
        assert_eq!(counts, [Vec::from_iter(expected.hits.iter().flat_map(counts_of))], "{label}: {text:?}");
    }

    let mut cutoffs = vec![None; *adversary.rng().pick(&[0, 0, 1, 8])];
    for _ in 0..=adversary.rng().below(3) {
        let among = *adversary.rng().pick(&[&case.all.hits[..], &expected.hits, &expected.hits, &[]]);
        cutoffs.push(Some(adversary.key_among(among)));
    }
    let rng = Mutex::new(SeededRng::new(&[adversary.rng().next_u64()]));
    let advisor = Arc::new(Fickle { cutoffs, rng, reported: Mutex::default() });
    let answer = search(advisor.clone()).await.unwrap();
    case.check_advised(&answer, label);

    // A needlessly high floor would be true, but would make the coordinator ask again for ever.
    let is_advice = advisor.cutoffs.contains(&answer.floor);
    assert!(
        is_advice || answer.floor.is_none() || answer.floor >= expected.floor,
        "{label}: a floor too high"
    );
    let mut reported = std::mem::take(&mut *advisor.reported.lock());
    if matches!(case.query.ranking, Ranking::Vector(_) | Ranking::Sum { .. }) {
        // These are estimates. A document that may lie on an earlier page has none.
        reported.retain(|estimate| estimate.value() > f32::NEG_INFINITY);
        return assert!(reported.len() <= case.all.hits.len(), "{label}: a report is repeated");
    }
    reported.sort_by(|a, b| b.cmp(a));
    let mut all = case.all.hits.iter();
    let mut rest = reported.iter();
    let are_true = reported.iter().all(|&score| all.any(|key| key.score == score));
    assert!(are_true, "{label}: a report is false or repeated");
    let are_reported = answer.hits.iter().all(|hit| rest.any(|&score| score == hit.score));
    assert!(are_reported, "{label}: a hit went unreported");
}

/// Checks the search, and the page after one of its own hits.
pub async fn check_search(
    engines: &[Engine],
    twin: &Twin,
    search: Search,
    at: Snapshot,
    adversary: &mut Adversary,
    label: &str,
) {
    let Some(case) = twin.case(&search, at) else { return };
    check(adversary.rng().pick(engines), &case, adversary, label).await;
    let search = Search { after: Some(adversary.key_among(&case.all.hits)), ..search };
    check(adversary.rng().pick(engines), &twin.case(&search, at).unwrap(), adversary, label).await;
}

async fn live_through(seeds: Range<u64>, limits: Limits, writes: u64, searches_per_write: u32) {
    live_against(|seed| Adversary::with_limits(seed, limits), seeds, writes, searches_per_write).await;
}

pub async fn live_against(
    adversary_of: impl Fn(u64) -> Adversary,
    seeds: Range<u64>,
    writes: u64,
    searches_per_write: u32,
) {
    live_on(engines(), adversary_of, seeds, writes, searches_per_write).await;
}

async fn live_on(
    engines: Vec<Engine>,
    adversary_of: impl Fn(u64) -> Adversary,
    seeds: Range<u64>,
    writes: u64,
    searches_per_write: u32,
) {
    for seed in seeds {
        let adversary = &mut adversary_of(seed);
        let mut twin = Twin::new(adversary.schema());
        for written in 1..=writes {
            twin.write(&adversary.write());
            match adversary.rng().below(10) {
                0 => twin.reopen(),
                1..4 => _ = twin.shard.checkpoint().unwrap(),
                4..8 => _ = twin.shard.merge_once().unwrap(),
                _ => {}
            }
            for _ in 0..searches_per_write {
                let old = adversary.rng().below(written + 1);
                let at = Snapshot(*adversary.rng().pick(&[written, old]));
                let label = format!("seed {seed}, snapshot {at} of {written}");
                check_search(&engines, &twin, adversary.search(), at, adversary, &label).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn many_small_histories() {
    live_through(0..300, Limits::SMALL, 30, 3).await;
}

/// Some slices of a search are then swept and others not, or none is.
#[tokio::test(start_paused = true)]
async fn slices_that_are_scored_without_a_sweep_lose_no_hit() {
    let engines = || {
        let settings =
            [(0, 4, 2), (0, 16, 6), (2, 16, 16), (0, 1 << 14, 2048)].map(|(threads, slice_rows, rows)| {
                Settings { threads, slice_rows, most_unswept_rows: rows, ..Settings::small() }
            });
        settings.map(Engine::with_settings).into()
    };
    live_on(engines(), Adversary::new, 2000..2100, 30, 4).await;
    live_on(engines(), |seed| Adversary::new(seed).with_passages(), 2100..2160, 30, 4).await;
}

#[tokio::test(start_paused = true)]
async fn large_histories_with_enormous_documents() {
    live_through(1000..1004, Limits::LARGE, 10, 8).await;
}

#[tokio::test(start_paused = true)]
async fn lifelike_corpora_in_several_blocks() {
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    let documents = u64::from(BLOCK_ROWS) + 3000;
    for shape in [Shape::Plain, Shape::Hard] {
        let corpus =
            Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 48, words: 12, shape });
        let schema = corpus.schema();
        let mut twin = Twin::new(&corpus.schema());
        for numbers in [0..documents - 500, documents - 1000..documents] {
            twin.write(&schema.validate_write(corpus.write(numbers)).unwrap());
        }
        for number in 0..40 {
            let search = schema.validate_search(corpus.search(&Mix::default(), number).1).unwrap();
            check_search(&engines, &twin, search, Snapshot(2), adversary, &format!("{shape:?} {number}"))
                .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn among_exact_duplicates_ids_decide() {
    let schema = Schema { dimensions: Some(3), metric: Metric::Dot, ..Schema::default() };
    let mut twin = Twin::new(&schema);
    let vector = vec![0.3, -0.7, 0.1];
    let text = TextQuery::new("same");
    for segment in 0..3 {
        let copy = |number: u32| {
            let id = format!("{}", number * 3 + segment).into();
            Change::Upsert(Document {
                id,
                text: "same".into(),
                vector: Some(vector.clone()),
                ..Document::default()
            })
        };
        twin.write(&Write::new((0..2000).map(copy).collect()));
        twin.shard.checkpoint().unwrap();
    }
    let sum = Ranking::Sum {
        text: text.clone(),
        vector: vector.clone(),
        weights: Weights { text: 1.0, vector: 2.0 },
    };
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    for ranking in
        [Ranking::Listing, Ranking::Text(text), Ranking::Vector(vector), Ranking::Vector(vec![0.0; 3]), sum]
    {
        for k in [1, 10, 5999, 6000, 6001] {
            let search = Search { count: true, ..Search::top(k, ranking.clone()) };
            check_search(&engines, &twin, search, Snapshot(3), adversary, &format!("k = {k}")).await;
        }
    }
}

/// One read serves all copies of a vector, but in a sum their texts still set them apart.
#[tokio::test(start_paused = true)]
async fn copies_of_a_vector_keep_their_own_text_scores() {
    let schema = Schema { dimensions: Some(8), metric: Metric::Dot, ..Schema::default() };
    let vector = |seed: u64| -> Vec<f32> {
        let mut rng = SeededRng::new(&[seed]);
        (0..8).map(|_| rng.normal()).collect()
    };
    let copy = |number: u64| {
        let id = number.to_string().into();
        let text = if number % 7 < 3 { "word" } else { "" }.into();
        Change::Upsert(Document { id, text, vector: Some(vector(number / 3)), ..Document::default() })
    };
    let mut twin = Twin::new(&schema);
    twin.write(&Write::new((0..12_000).map(copy).collect()));
    let engines = [Engine::new(1).within(tideline_model::Room::without_limit())];
    let adversary = &mut Adversary::new(0);
    for seed in 0..20 {
        let weights = Weights { text: 0.01 * (1 + seed) as f32, vector: 1.0 };
        let sum = Ranking::Sum { text: TextQuery::new("word"), vector: vector(!seed), weights };
        check_search(&engines, &twin, Search::top(3000, sum), Snapshot(1), adversary, &seed.to_string())
            .await;
    }
}

/// Neighbours share a dimension, so for most queries a few slices hold the hits, and some speculative cutoffs are too high.
#[tokio::test(start_paused = true)]
async fn a_wrong_speculative_cutoff_loses_no_hit() {
    let schema = Schema { dimensions: Some(8), metric: Metric::Dot, ..Schema::default() };
    let mut twin = Twin::new(&schema);
    let mut rng = SeededRng::new(&[0]);
    let document = |number: usize| {
        let vector = (0..8).map(|i| rng.normal() + if i == number / 256 % 8 { 3.0 } else { 0.0 }).collect();
        let id = format!("{number:04}").into();
        let text = if rng.percent(30) { "word" } else { "" }.into();
        Change::Upsert(Document {
            id,
            text,
            vector: rng.percent(90).then_some(vector),
            ..Document::default()
        })
    };
    twin.write(&Write::new((0..4096).map(document).collect()));
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    for number in 0..120 {
        let vector = (0..8).map(|_| rng.normal()).collect();
        let text = TextQuery::new("word");
        let ranking = match number % 2 {
            0 => Ranking::Vector(vector),
            _ => Ranking::Sum { text, vector, weights: Weights { text: 4.0, vector: 1.0 } },
        };
        let search = Search { count: true, ..Search::top(*rng.pick(&[200, 1000, 2500]), ranking) };
        check_search(&engines, &twin, search, Snapshot(1), adversary, &number.to_string()).await;
    }
    // For one of these the first slice, which has no speculative cutoff yet, holds half the hits.
    // The scores are tiny, so that no tolerance can hide in a comparison with the speculative cutoff.
    let engine = crate::twin::engine(Settings { slice_rows: 256, ..Settings::small() });
    for axis in 0..8 {
        let vector = (0..8).map(|i| if i == axis { 1e-9 } else { 0.0 }).collect();
        let search = Search::top(200, Ranking::Vector(vector));
        check(&engine, &twin.case(&search, Snapshot(1)).unwrap(), adversary, &format!("axis {axis}")).await;
    }
}

/// Ordinals and rows of codes differ only from the second block on.
#[tokio::test(start_paused = true)]
async fn a_second_block_is_summed_and_counted() {
    let schema = Schema { dimensions: Some(2), metric: Metric::Dot, ..Schema::default() };
    let mut twin = Twin::new(&schema);
    let mut rng = SeededRng::new(&[0]);
    let document = |number: u32| {
        let id = format!("{number:05}").into();
        let text = if rng.percent(30) { "word" } else { "" }.into();
        // The best two are in different blocks, and are read together.
        let vector = match number {
            1 | BLOCK_ROWS => Some(vec![6.0, -8.0]),
            _ => rng.percent(70).then(|| vec![rng.normal(), rng.normal()]),
        };
        Change::Upsert(Document { id, text, vector, ..Document::default() })
    };
    twin.write(&Write::new((0..BLOCK_ROWS + 2000).map(document).collect()));
    let vector = vec![0.6, -0.8];
    let weights = Weights { text: 1.0, vector: 1.0 };
    let sum = Ranking::Sum { text: TextQuery::new("word"), vector: vector.clone(), weights };
    for (k, ranking) in [(1, Ranking::Vector(vector)), (500, sum)] {
        let case = twin.case(&Search { count: true, ..Search::top(k, ranking) }, Snapshot(1)).unwrap();
        for engine in engines() {
            check(&engine, &case, &mut Adversary::new(0), "two blocks").await;
        }
    }
}

/// Everywhere else the shard is the whole corpus, which would hide scoring by its own statistics.
#[tokio::test(start_paused = true)]
async fn a_shard_scores_by_the_statistics_of_the_whole_corpus() {
    let engines = engines();
    for seed in 0..40 {
        let adversary = &mut Adversary::new(seed);
        let mut whole = Twin::new(adversary.schema());
        let mut part = Twin::new(adversary.schema());
        let is_here = |id: &DocId| id.as_str().bytes().last().is_some_and(|byte| byte % 2 == 0);
        for _ in 0..12 {
            let mut write = adversary.write();
            whole.write(&write);
            write.changes.retain(|change| is_here(change.id()));
            part.write(&write);
        }
        for _ in 0..10 {
            let search = Search { count: false, ..adversary.search() };
            let Some(mut case) = whole.case(&search, Snapshot(12)) else { continue };
            case.view = part.shard.view(Snapshot(12)).within(search.scope.as_ref());
            case.all.hits.retain(|hit| is_here(&hit.id));
            check(adversary.rng().pick(&engines), &case, adversary, &format!("seed {seed}")).await;
        }
    }
}
