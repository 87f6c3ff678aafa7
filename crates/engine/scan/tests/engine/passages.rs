//! Passages, `similar` and `_written` against the reference. A shard that counted passages, took a lesser one for the
//! score, or let an estimate decide `similar`, would report a floor that no proof could refute.

use std::sync::Arc;

use tideline_corpus::{Adversary, Corpus, Kind, Mix, SeededRng, Shape};
use tideline_model::{
    Change, Document, Filter, Metric, NoAdvice, Passage, Ranking, Schema, Score, Search, Snapshot, TextQuery,
    Weights, Write,
};
use tideline_runtime::Disk;

use crate::against_reference::{check_search, live_against};
use crate::twin::{Twin, engines};

const DOCUMENTS: u64 = 3000;
const SNAPSHOT: Snapshot = Snapshot(2);

#[tokio::test(start_paused = true)]
async fn many_small_histories_with_passages() {
    live_against(|seed| Adversary::new(seed).with_passages(), 0..120, 30, 3).await;
}

fn corpus() -> Corpus {
    let (documents, shape) = (2 * DOCUMENTS, Shape::Embedding);
    Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 200, words: 30, shape })
}

fn schema() -> Schema {
    Schema { metric: Metric::Dot, ..corpus().schema() }
}

/// Some documents have the most passages that one may have, so that the rows fill several blocks, and a
/// document's own lie in two. Others are copies of their neighbour, in all passages or in all but the last.
fn write(vectors: &[Vec<f32>], first: u64) -> Write {
    let (mut write, mut rng) = (corpus().write(first..first + DOCUMENTS / 2), SeededRng::new(&[first]));
    let mut previous = Vec::new();
    for (place, change) in write.changes.iter_mut().enumerate().filter(|(place, _)| place % 9 != 1) {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let count = if place % 700 == 0 { Passage::MAX_PER_DOCUMENT } else { rng.below(7) as usize };
        let kept = *rng.pick(&[0, 0, 0, count, count.saturating_sub(1)]);
        previous.truncate(kept);
        previous.resize_with(count, || Passage { start: 0, end: 0, vector: rng.pick(vectors).clone() });
        (*vector, *passages) = (None, previous.clone());
    }
    schema().validate_write(write).unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_document_with_the_best_passages_is_one_candidate_with_its_best_score() {
    let (corpus, mut twin) = (corpus(), Twin::new(&schema()));
    let others = corpus.write(DOCUMENTS..2 * DOCUMENTS).changes;
    let vectors = Vec::from_iter(others.iter().filter_map(|change| change.document()?.vector.clone()));
    for first in [0, DOCUMENTS / 2] {
        twin.write(&write(&vectors, first));
    }
    let (engines, adversary) = (engines(), &mut Adversary::new(0));
    let depths = vec![(1, 1), (3, 1), (10, 2), (300, 1)];
    let mix = Mix { kinds: vec![(Kind::Vector, 2), (Kind::Sum, 1)], depths, in_one_matter_percent: 15 };
    for number in 0..45 {
        if number == 15 {
            twin.reopen();
            while twin.shard.merge_once().unwrap() {}
            let view = twin.shard.view(SNAPSHOT);
            assert!(
                view.segments().unwrap().iter().all(|segment| segment.codes().unwrap().basis().is_some())
            );
        }
        let mut search = schema().validate_search(corpus.search(&mix, number).1).unwrap();
        if number % 3 == 0 {
            search = Search {
                filter: Some(similar(&twin, &vectors[number as usize], adversary.rng())),
                count: true,
                ..search
            };
        }
        check_search(&engines, &twin, search, SNAPSHOT, adversary, &format!("search {number}")).await;
    }
    let zero = Search::top(10, Ranking::Vector(vec![0.0; vectors[0].len()]));
    check_search(&engines, &twin, zero, SNAPSHOT, adversary, "all passages tie").await;
}

#[tokio::test(start_paused = true)]
async fn only_the_passages_that_may_be_the_best_are_read() {
    const PASSAGES: usize = 7;
    let (corpus, mut twin) = (corpus(), Twin::new(&schema()));
    let mut write = corpus.write(0..DOCUMENTS / 4);
    let mut vectors = (DOCUMENTS..).map(|number| corpus.document(number).vector.unwrap());
    for change in &mut write.changes {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let own = vectors.by_ref().take(PASSAGES).map(|vector| Passage { start: 0, end: 0, vector });
        (*vector, *passages) = (None, own.collect());
    }
    let Change::Upsert(best) = write.changes[9].clone() else { unreachable!("the corpus only upserts") };
    twin.write(&schema().validate_write(write).unwrap());
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    // Reading any other passage of that document would fail the search.
    for passage in best.passages.iter().enumerate().filter(|&(place, _)| place != 4).map(|it| it.1) {
        let bytes = Vec::from_iter(passage.vector.iter().flat_map(|value| value.to_le_bytes()));
        let mut places = twin.disk.files().into_iter().filter_map(|(path, _)| {
            let offset =
                twin.disk.read(&path).unwrap().unwrap().windows(bytes.len()).position(|it| it == bytes)?;
            Some((path, offset))
        });
        let (path, offset) = places.next().unwrap();
        twin.disk.flip_bit(&path, 8 * offset as u64);
    }
    let vector = best.passages[4].vector.clone();
    let (text, weights) = (TextQuery::new("absent"), Weights { text: 1.0, vector: 3.0 });
    for ranking in [Ranking::Vector(vector.clone()), Ranking::Sum { text, vector, weights }] {
        let case = twin.case(&Search::top(1, ranking), Snapshot(1)).unwrap();
        for engine in engines() {
            let answer = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
            assert_eq!(answer.unwrap(), case.unadvised());
        }
    }
}

/// Its bound is some document's very score, or the next f32.
fn similar(twin: &Twin, vector: &[f32], rng: &mut SeededRng) -> Filter {
    let ranking = twin.case(&Search::top(1, Ranking::Vector(vector.to_vec())), SNAPSHOT).unwrap().all.hits;
    let score = ranking[*rng.pick(&[0, 9, 60, 1500])].score.value();
    let similar = Filter::similar(vector.to_vec(), Score::new(*rng.pick(&[score, score.next_up()])));
    if rng.percent(40) { Filter::Not(Box::new(similar)) } else { similar }
}
