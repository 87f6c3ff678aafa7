//! Wide slices, which span several stored blocks, against the reference.

use std::sync::Arc;

use tideline_corpus::{Corpus, Kind, Mix, SeededRng, Shape};
use tideline_kernels::Isa;
use tideline_model::{
    Change, Document, ErrorCode, Filter, NoAdvice, Passage, Ranking, Room, Search, Snapshot, Write,
};
use tideline_scan::{Engine, Settings};
use tideline_vectors::BLOCK_ROWS;

use crate::running::watcher;
use crate::sharing::run_together;
use crate::twin::{Twin, engine};

const DIMENSIONS: u32 = 320;
const DOCUMENTS: u64 = BLOCK_ROWS as u64 + 3000;
const SNAPSHOT: Snapshot = Snapshot(2);

fn corpus() -> Corpus {
    let (documents, shape) = (DOCUMENTS, Shape::Embedding);
    Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: DIMENSIONS, words: 8, shape })
}

/// One large segment, in which some vectors are missing or copied, and a few have since been deleted.
fn twin(has_passages: bool) -> Twin {
    let (corpus, rng) = (corpus(), &mut SeededRng::new(&[0]));
    let (mut write, mut previous) = (corpus.write(0..DOCUMENTS), vec![1.0; DIMENSIONS as usize]);
    for change in &mut write.changes {
        let Change::Upsert(Document { vector, passages, .. }) = change else { continue };
        let earlier = std::mem::replace(&mut previous, vector.clone().unwrap());
        match rng.below(20) {
            0 => *vector = None,
            1 => *vector = Some(earlier),
            2 | 3 if has_passages => {
                *passages = [earlier, vector.take().unwrap()]
                    .map(|vector| Passage { start: 0, end: 0, vector })
                    .into();
            }
            _ => {}
        }
    }
    let deleted = write.changes.iter().step_by(50).map(|it| Change::Delete(it.id().clone())).collect();
    let mut twin = Twin::new(&corpus.schema());
    twin.write(&corpus.schema().validate_write(write).unwrap());
    twin.reopen();
    while twin.shard.merge_once().unwrap() {}
    twin.write(&Write::new(deleted));
    twin
}

fn settings(crowd_per_thread: usize) -> Settings {
    Settings { threads: 2, slice_rows: BLOCK_ROWS, crowd_per_thread, ..Settings::small() }
}

fn search(number: u64) -> Search {
    let (kinds, depths) =
        (vec![(Kind::Vector, 1), (Kind::Sum, 1)], vec![(1, 1), (10, 2), (300, 1), (6000, 2)]);
    let mut search = corpus().search(&Mix { kinds, depths, in_one_matter_percent: 10 }, number).1;
    if number.is_multiple_of(4) {
        search.filter = Some(Filter::Range { attribute: "date".into(), min: 0, max: 17_000 });
    }
    search.count = number.is_multiple_of(3);
    corpus().schema().validate_search(search).unwrap()
}

async fn lose_no_hit(twin: &Twin) {
    let cases =
        Vec::from_iter((0..24).filter_map(|number| twin.case(&search(number), Snapshot(1 + number % 2))));
    for (seed, isa) in (0..).zip(Isa::available()) {
        // With the second, the first searches are narrow, and meet wide ones.
        run_together(&engine(Settings { isa, ..settings([0, 2][seed % 2]) }), &cases, seed as u64).await;
    }
}

#[tokio::test]
async fn wide_slices_with_passages_lose_no_hit() {
    lose_no_hit(&twin(true)).await;
}

#[tokio::test]
async fn wide_slices_lose_no_hit_are_taken_only_in_a_crowd_and_reserve_their_lists() {
    let twin = twin(false);
    lose_no_hit(&twin).await;

    let case = |vector| twin.case(&Search::top(10, Ranking::Vector(vector)), SNAPSHOT).unwrap();
    let plain = case(corpus().document(7).vector.unwrap());
    let too_small = Settings { wide_rows_per_thread: BLOCK_ROWS as usize, ..settings(0) };
    for (settings, slices) in [(settings(0), 1), (settings(1), 2), (too_small, 2)] {
        // Each slice is reported once.
        let counter = watcher(|_| false);
        let answer = engine(settings).search(plain.view.clone(), plain.query.clone(), counter.clone()).await;
        assert_eq!((answer.unwrap(), counter.reports()), (plain.unadvised(), slices));
    }

    let ties = case(vec![0.0; DIMENSIONS as usize]);
    let search =
        async |engine: Engine| engine.search(ties.view.clone(), ties.query.clone(), Arc::new(NoAdvice)).await;
    assert_eq!(search(engine(settings(0))).await.unwrap(), ties.unadvised());
    assert_eq!(search(engine(settings(0)).within(Room::NONE)).await.unwrap_err().code, ErrorCode::TooLarge);
}
