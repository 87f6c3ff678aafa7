//! Searches of files whose vectors are rotated, against the reference.

use std::collections::BTreeSet;

use tideline_corpus::{Adversary, Corpus, Kind, Mix, SeededRng, Shape};
use tideline_model::{
    Change, Document, Filter, Metric, Query, Ranking, Schema, Search, Snapshot, TextQuery, Weights, Write,
};
use tideline_scan::Settings;

use crate::against_reference::check_search;
use crate::sharing::run_together;
use crate::twin::{Twin, engines};

const DIMENSIONS: u32 = 200;
const FILE_DOCUMENTS: u64 = 2000;
const WRITES: u64 = 5;

/// Each seed is another model.
fn corpus(seed: u64) -> Corpus {
    let documents = 4 * FILE_DOCUMENTS;
    let shape = Shape::Embedding;
    Corpus::new(tideline_corpus::Settings { seed, documents, dimensions: DIMENSIONS, words: 30, shape })
}

fn schema() -> Schema {
    Schema { metric: Metric::Dot, ..corpus(1).schema() }
}

/// Some vectors are missing, some are far longer than the rest, and some are noise that lies mostly in the last planes.
fn spoil(mut write: Write, rng: &mut SeededRng) -> Write {
    for change in &mut write.changes {
        let Change::Upsert(Document { vector, .. }) = change else { continue };
        match rng.below(1000) {
            0..50 => *vector = None,
            50 => vector.iter_mut().flatten().for_each(|x| *x *= 1e9),
            51..70 => vector.iter_mut().flatten().for_each(|x| *x = 0.2 * rng.normal()),
            _ => {}
        }
    }
    schema().validate_write(write).unwrap()
}

/// The model changes with the third write. The fourth replaces documents, and the last stays in memory.
fn twin() -> Twin {
    let mut twin = Twin::new(&schema());
    let mut rng = SeededRng::new(&[0]);
    twin.write(&schema().validate_write(corpus(1).write(0..FILE_DOCUMENTS)).unwrap());
    for (model, first) in [(1, FILE_DOCUMENTS), (2, 2 * FILE_DOCUMENTS), (2, FILE_DOCUMENTS / 2)] {
        twin.shard.checkpoint().unwrap();
        while twin.shard.merge_once().unwrap() {}
        twin.write(&spoil(corpus(model).write(first..first + FILE_DOCUMENTS), &mut rng));
    }
    twin.reopen();
    twin.write(&spoil(corpus(1).write(0..100), &mut rng));
    let view = twin.shard.view(Snapshot(WRITES));
    let bases = view.segments().unwrap().iter().filter_map(|it| Some(it.codes()?.basis()?.digest()));
    assert_eq!(BTreeSet::from_iter(bases).len(), 2, "one for each model");
    twin
}

fn search(number: u64) -> Search {
    let kinds = vec![(Kind::Vector, 1), (Kind::Sum, 1)];
    let depths = vec![(1, 2), (10, 4), (100, 2), (2000, 1)];
    let mix = Mix { kinds, depths, in_one_matter_percent: 15 };
    let mut rng = SeededRng::new(&[number]);
    let mut search = corpus(1 + rng.below(2)).search(&mix, number).1;
    if let Query::Ranked(Ranking::Sum { weights, .. }) = &mut search.query {
        weights.text *= rng.pick(&[1e-3, 1.0, 1.0, 5.0, 1e3]);
    }
    if rng.percent(25) {
        let max = 14_610 + rng.pick(&[40, 400, 3000]);
        search.filter = Some(Filter::Range { attribute: "date".into(), min: 0, max });
    }
    search.count = rng.percent(20);
    schema().validate_search(search).unwrap()
}

#[tokio::test(start_paused = true)]
async fn outliers_and_a_change_of_model_lose_no_hit() {
    let mut twin = twin();
    let engines = engines();
    let adversary = &mut Adversary::new(0);
    for number in 0..300 {
        if number == 200 {
            twin.reopen();
            while twin.shard.merge_once().unwrap() {}
        }
        let at = Snapshot(1 + number % WRITES);
        check_search(&engines, &twin, search(number), at, adversary, &format!("search {number}")).await;
    }
}

#[tokio::test]
async fn more_searches_than_fit_one_pass_lose_no_hit() {
    let twin = twin();
    let case = |number| twin.case(&search(1000 + number), Snapshot(1 + number % WRITES));
    let cases: Vec<_> = (0..200).filter_map(case).collect();
    for (threads, slice_rows) in [(1, 256), (3, 64), (2, 2048)] {
        let engine = crate::twin::engine(Settings { threads, slice_rows, ..Settings::small() });
        run_together(&engine, &cases, threads as u64).await;
    }
}

#[tokio::test]
async fn queries_that_stream_the_late_planes_lose_no_hit() {
    let corpus = Corpus::new(tideline_corpus::Settings { dimensions: 512, ..corpus(1).settings() });
    let schema = corpus.schema();
    let mut twin = Twin::new(&schema);
    twin.write(&schema.validate_write(corpus.write(0..2 * FILE_DOCUMENTS)).unwrap());
    twin.shard.checkpoint().unwrap();
    while twin.shard.merge_once().unwrap() {}
    let view = twin.shard.view(Snapshot(1));
    let mut rng = SeededRng::new(&[0]);
    let cases = Vec::from_iter((0..24).filter_map(|number| {
        let mix = Mix { kinds: vec![(Kind::Vector, 1), (Kind::Sum, 1)], ..Mix::default() };
        let mut search = corpus.search(&mix, number).1;
        let Query::Ranked(Ranking::Vector(vector) | Ranking::Sum { vector, .. }) = &mut search.query else {
            unreachable!("both kinds have a vector")
        };
        // Noise has as much of its length in the weak planes as in the strong.
        if number % 2 == 0 {
            vector.fill_with(|| rng.normal());
            let codes = view.segments().unwrap()[0].codes().unwrap();
            assert!(codes.may_stream(Settings::small().isa, vector, &Default::default()));
        }
        twin.case(&schema.validate_search(search).unwrap(), Snapshot(1))
    }));
    let engine = crate::twin::engine(Settings { threads: 2, slice_rows: 1024, ..Settings::small() });
    run_together(&engine, &cases, 2).await;
}

/// A document's first dimension rises with how often it has the word, so a query's sign makes the two sides agree or
/// disagree. The second is large, so that it can make every vector score negative. Many texts tie.
#[tokio::test(start_paused = true)]
async fn sums_whose_sides_agree_or_disagree_lose_no_hit() {
    let mut twin =
        Twin::new(&Schema { dimensions: Some(DIMENSIONS), metric: Metric::Dot, ..Schema::default() });
    let (corpus, mut rng) = (corpus(1), SeededRng::new(&[0]));
    let mut document = |number: u64| {
        let times = if rng.percent(70) { rng.next_u64().leading_zeros() as usize } else { 0 };
        let text =
            "word ".repeat(times) + &"other ".repeat(rng.below(3) as usize) + *rng.pick(&["", "", "all"]);
        let mut vector = corpus.document(number).vector.unwrap();
        (vector[0], vector[1]) = (vector[0] + 0.1 * times as f32, vector[1] + 2.0);
        let text = if number.is_multiple_of(701) { text + " rare" } else { text };
        Change::Upsert(Document {
            id: Corpus::id(number),
            text,
            vector: rng.percent(90).then_some(vector),
            ..Document::default()
        })
    };
    twin.write(&Write::new((0..3000).map(&mut document).collect()));
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    twin.write(&Write::new((2900..3300).map(&mut document).collect()));
    let (engines, adversary) = (engines(), &mut Adversary::new(0));
    for number in 0..200 {
        let mut vector = corpus.document(number).vector.unwrap();
        (vector[0], vector[1]) = (*rng.pick(&[-3.0, 0.0, 3.0]), *rng.pick(&[-2.0, -0.2, 0.0]));
        let text = TextQuery::new(rng.pick::<&str>(&[
            "word",
            "word other all",
            "all",
            "rare",
            "rare word",
            "absent",
        ]));
        let weights = Weights { text: *rng.pick(&[1e-9, 0.01, 0.3, 3.0, 1e6]), vector: 1.0 };
        let search =
            Search::top(*rng.pick(&[1, 3, 10, 100, 400, 4000]), Ranking::Sum { text, vector, weights });
        let search = Search { count: rng.percent(20), ..search };
        check_search(&engines, &twin, search, Snapshot(2), adversary, &format!("search {number}")).await;
    }
}
