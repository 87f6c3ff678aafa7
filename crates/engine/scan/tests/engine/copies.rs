//! Searches of segments whose sets of copies have been found, against the reference.

use std::sync::Arc;

use tideline_corpus::{Adversary, Copies, Corpus, Kind, Mix, SeededRng, Shape};
use tideline_kernels::Isa;
use tideline_model::{
    Change, Document, ErrorCode, Filter, Metric, NoAdvice, Passage, Query, Ranking, Schema, Search,
    ShardQuery, Snapshot, TextQuery, Weights, Write,
};
use tideline_scan::{Engine, Settings};

use crate::against_reference::check_search;
use crate::sharing::run_together;
use crate::twin::{Twin, engine};

const DOCUMENTS: u64 = 2400;

fn corpus(are_floods: bool, are_embeddings: bool) -> Corpus {
    let (shape, dimensions) =
        (Shape::Copies(Copies { are_floods, are_embeddings }), if are_embeddings { 200 } else { 70 });
    Corpus::new(tideline_corpus::Settings { seed: 1, documents: DOCUMENTS, dimensions, words: 12, shape })
}

fn engines() -> Vec<Engine> {
    let with = |isa| {
        [(0, 64), (2, 1024)].map(|(threads, slice_rows)| Settings {
            threads,
            isa,
            slice_rows,
            ..Settings::small()
        })
    };
    Isa::available().flat_map(with).map(engine).collect()
}

fn merged(schema: &Schema, write: Write) -> Twin {
    let mut twin = Twin::new(schema);
    twin.write(&schema.validate_write(write).unwrap());
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    twin
}

fn pay(twin: &Twin) {
    let view = twin.shard.view(twin.shard.applied());
    view.segments().unwrap().iter().for_each(|segment| segment.note_needless_reads(f64::MAX));
}

/// Returns how many documents are in sets.
fn find_sets(twin: &Twin) -> usize {
    pay(twin);
    twin.shard.find_wanted_copies(|_| true).unwrap();
    let view = twin.shard.view(twin.shard.applied());
    let all = view.segments().unwrap().iter().filter_map(|segment| segment.copy_sets());
    all.map(|it| it.sets.iter().map(|set| set.ordinals.len()).sum::<usize>()).sum()
}

/// Most are about a group of copies, some on one side only, and some not at all.
fn search(corpus: &Corpus, number: u64) -> Search {
    let kinds = vec![(Kind::Text, 1), (Kind::Vector, 3), (Kind::Sum, 3)];
    let mix =
        Mix { kinds, depths: vec![(1, 2), (10, 4), (70, 3), (400, 2), (3000, 1)], in_one_matter_percent: 15 };
    let (mut search, rng) = (corpus.search(&mix, number).1, &mut SeededRng::new(&[number]));
    if let Query::Ranked(Ranking::Sum { weights, .. }) = &mut search.query {
        weights.text *= rng.pick(&[1e-3, 1.0, 1.0, 30.0]);
    }
    if let Query::Ranked(Ranking::Vector(vector) | Ranking::Sum { vector, .. }) = &mut search.query {
        match rng.below(6) {
            0 => *vector = corpus.document(rng.below(DOCUMENTS)).vector.unwrap(),
            1 => vector.fill_with(|| rng.normal()),
            _ => {}
        }
    }
    if rng.percent(20) {
        search.filter = Some(Filter::Range { attribute: "date".into(), min: 0, max: 16_800 });
    }
    search.count = rng.percent(30);
    corpus.schema().validate_search(search).unwrap()
}

/// Some documents are then deleted, and some replaced.
async fn lose_no_hit(corpus: &Corpus, write: Write, has_basis: bool) {
    let schema = corpus.schema();
    let deleted =
        Write::new(write.changes.iter().step_by(9).map(|it| Change::Delete(it.id().clone())).collect());
    let mut twin = merged(&schema, write);
    assert!(find_sets(&twin) > DOCUMENTS as usize / 8);
    let view = twin.shard.view(Snapshot(1));
    assert!(view.segments().unwrap().iter().all(|it| it.codes().unwrap().basis().is_some() == has_basis));
    twin.write(&deleted);
    twin.write(&schema.validate_write(corpus.write(100..400)).unwrap());
    find_sets(&twin);
    let (engines, adversary) = (engines(), &mut Adversary::new(0));
    for number in 0..60 {
        let (search, at) = (search(corpus, number), Snapshot(1 + number % 3));
        check_search(&engines, &twin, search, at, adversary, &format!("search {number}")).await;
    }
    let cases =
        Vec::from_iter((60..100).filter_map(|number| twin.case(&search(corpus, number), Snapshot(3))));
    run_together(&engine(Settings { threads: 3, slice_rows: 256, ..Settings::small() }), &cases, 0).await;
}

#[tokio::test]
async fn floods_of_copies_lose_no_hit() {
    let corpus = corpus(true, false);
    lose_no_hit(&corpus, corpus.write(0..DOCUMENTS), false).await;
}

#[tokio::test]
async fn uneven_groups_of_rotated_copies_lose_no_hit() {
    let corpus = corpus(false, true);
    lose_no_hit(&corpus, corpus.write(0..DOCUMENTS), true).await;
}

#[tokio::test]
async fn copies_with_passages_or_without_vectors_lose_no_hit() {
    let corpus = corpus(true, false);
    let mut write = corpus.write(0..DOCUMENTS);
    for (number, change) in (0..).zip(&mut write.changes) {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let Some(own) = vector.take_if(|_| number % 4 != 0) else { continue };
        let turned = Vec::from_iter(own.iter().rev().copied());
        let vectors = [vec![], vec![turned.clone(), own.clone()], vec![own, turned]][number % 4 - 1].clone();
        passages.extend(vectors.into_iter().map(|vector| Passage { start: 0, end: 0, vector }));
    }
    lose_no_hit(&corpus, write, false).await;
}

fn document(id: u32, vector: Vec<f32>) -> Change {
    Change::Upsert(Document {
        id: id.to_string().into(),
        text: "same".into(),
        vector: Some(vector),
        ..Document::default()
    })
}

/// Nothing is then left to sweep.
#[tokio::test]
async fn a_shard_of_nothing_but_copies_loses_no_hit_at_any_scale() {
    let schema = Schema { dimensions: Some(20), metric: Metric::Dot, ..Schema::default() };
    let (engines, adversary, rng) = (engines(), &mut Adversary::new(0), &mut SeededRng::new(&[0]));
    for (scale, noise) in
        [(1.0, 0.0), (1.0, 1e-7), (1.0, 0.02), (1.0, 0.1), (1e-39, 0.02), (1e9, 1e-4), (0.0, 0.0)]
    {
        let originals = [(); 2].map(|()| Vec::from_iter((0..20).map(|_| rng.normal())));
        let mut copy_of =
            |original: &[f32]| original.iter().map(|x| scale * (x + noise * rng.normal())).collect();
        let copies = (0..700).map(|id| document(id, copy_of(&originals[id as usize % 2])));
        let twin = merged(&schema, Write::new(copies.collect()));
        assert!(find_sets(&twin) > 600, "{scale} {noise}");
        for vector in [originals[0].clone(), vec![0.0; 20], vec![1.0; 20]] {
            let weights = Weights { text: 1.0, vector: 2.0 };
            let sum = Ranking::Sum { text: TextQuery::new("same"), vector: vector.clone(), weights };
            for (ranking, k) in
                [Ranking::Vector(vector), sum].iter().flat_map(|it| [3, 350, 700].map(|k| (it, k)))
            {
                let search = Search { count: true, ..Search::top(k, ranking.clone()) };
                check_search(
                    &engines,
                    &twin,
                    search,
                    Snapshot(1),
                    adversary,
                    &format!("{scale} {noise} {k}"),
                )
                .await;
            }
        }
    }
}

/// Its centre falls short of the cutoff, and so do its likely scores. Only its radius shows that a tight set must be swept.
#[tokio::test]
async fn a_set_is_swept_if_one_copy_may_differ_just_as_the_query_wants() {
    const DIMENSIONS: usize = 100;
    let schema = Schema { dimensions: Some(DIMENSIONS as u32), metric: Metric::Dot, ..Schema::default() };
    let (engines, adversary, rng) = (engines(), &mut Adversary::new(0), &mut SeededRng::new(&[0]));
    for (distance, is_tight) in [(0.45, true), (1.0, false)] {
        // The copies with the ids 0 and 500 differ in the first dimension, and each other one in another.
        let mut copies = |first: u32, lead: f32| {
            let original = Vec::from_iter([lead].into_iter().chain((1..DIMENSIONS).map(|_| rng.normal())));
            Vec::from_iter((0..500).map(|number| {
                let mut copy = original.clone();
                copy[if number == 0 { 0 } else { 1 + number as usize % (DIMENSIONS - 1) }] += distance;
                document(first + number, copy)
            }))
        };
        let twin = merged(&schema, Write::new([copies(0, 0.0), copies(500, 0.99 * distance)].concat()));
        assert!(find_sets(&twin) > 990);
        let sets = twin.shard.view(Snapshot(1)).segments().unwrap()[0].copy_sets().unwrap();
        assert!(sets.sets.iter().all(|it| it.is_tight == is_tight));
        let vector = Vec::from_iter((0..DIMENSIONS).map(|place| f32::from(place == 0)));
        let (text, weights) = (TextQuery::new("same"), Weights { text: 1.0, vector: 1.0 });
        for ranking in [Ranking::Vector(vector.clone()), Ranking::Sum { text, vector, weights }] {
            let search = Search::top(3, ranking);
            assert_eq!(twin.case(&search, Snapshot(1)).unwrap().all.hits[1].id.as_str(), "0");
            check_search(&engines, &twin, search, Snapshot(1), adversary, "").await;
        }
    }
}

#[tokio::test]
async fn searches_pay_for_the_sets_which_then_spare_them_most_reads_while_there_is_room() {
    let corpus = corpus(true, false);
    let twin = merged(&corpus.schema(), corpus.write(0..DOCUMENTS));
    let mix = Mix { kinds: vec![(Kind::Vector, 1)], depths: vec![(3, 1)], in_one_matter_percent: 0 };
    let case = |number| {
        twin.case(&corpus.schema().validate_search(corpus.search(&mix, number).1).unwrap(), Snapshot(1))
    };
    let cases = Vec::from_iter((0..24).filter_map(case));
    let reads = async || {
        let engine = engine(Settings { slice_rows: 1024, ..Settings::small() });
        for case in &cases {
            let answer = engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await;
            assert_eq!(answer.unwrap(), case.unadvised());
        }
        engine.vectors_read()
    };
    let pinned_bytes =
        |has_room| twin.shard.find_wanted_copies(|_| has_room).map(|_| twin.shard.pinned_bytes()).unwrap();
    assert_eq!(pinned_bytes(true), 0, "no search has paid");
    let without = reads().await;
    assert_eq!((pinned_bytes(false), reads().await), (0, without));
    // There is room to look for them, but none to keep them.
    let mut has_room = true;
    twin.shard.find_wanted_copies(|_| std::mem::take(&mut has_room)).unwrap();
    assert_eq!((has_room, reads().await), (false, without));
    let heap_bytes = twin.shard.heap_bytes();
    assert_eq!(heap_bytes + pinned_bytes(true), twin.shard.heap_bytes());
    let with = reads().await;
    assert!(5 * with < without, "{with} of {without}");

    let query = ShardQuery { ranking: Ranking::Vector(vec![1.0]), ..cases[0].query.clone() };
    let refusal = engine(Settings::small()).search(cases[0].view.clone(), query, Arc::new(NoAdvice)).await;
    assert_eq!(refusal.unwrap_err().code, ErrorCode::InvalidRequest);
    twin.shard.unpin();
    assert_eq!((twin.shard.heap_bytes(), reads().await), (heap_bytes, without));
}

#[test]
fn documents_that_are_alike_but_no_copies_are_read_a_few_times_at_most() {
    let schema = Schema { dimensions: Some(40), metric: Metric::Dot, ..Schema::default() };
    let rng = &mut SeededRng::new(&[0]);
    // The first signs repeat, which gives many seeds, and the last dimensions keep all documents far apart.
    let mut vector = |id: u32| {
        let sign = |place: u32| if place < 7 && id >> place & 1 == 1 { -1.0 } else { 1.0 };
        (0..40).map(|place| if place < 32 { sign(place) } else { 30.0 * rng.normal() }).collect()
    };
    let twin = merged(&schema, Write::new((0..2000).map(|id| document(id, vector(id))).collect()));
    pay(&twin);
    let reads = twin.shard.find_wanted_copies(|_| true).unwrap();
    assert!((4 * 2000 - 100..7 * 2000).contains(&reads), "{reads}");
    pay(&twin);
    assert!(!twin.shard.wants_copies(), "it looks only once");
}

#[test]
fn the_look_for_copies_stops_once_its_segment_is_merged_away_or_its_shard_closed() {
    let corpus = corpus(true, false);
    let (schema, deletion) = (corpus.schema(), |number| Change::Delete(Corpus::id(number)));
    for closes in [false, true] {
        let mut twin = merged(&schema, corpus.write(0..DOCUMENTS));
        twin.write(&Write::new((0..DOCUMENTS / 2).map(deletion).collect()));
        pay(&twin);
        // It reserves once before it reads, and then for each set.
        let mut reservations = 0;
        let outcome = twin.shard.find_wanted_copies(|_| {
            reservations += 1;
            if closes {
                twin.shard.close();
            } else {
                twin.shard.checkpoint().unwrap();
                while twin.shard.merge_once().unwrap() {}
            }
            true
        });
        assert_eq!((outcome.unwrap(), reservations, twin.shard.pinned_bytes()), (0, 1, 0), "{closes}");
    }
}
