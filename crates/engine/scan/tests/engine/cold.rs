//! Searches of files that the page cache doesn't hold.

use std::sync::Arc;
use std::time::Duration;

use tideline_model::{
    AttributeKind, Change, Document, ErrorCode, NoAdvice, Ranking, Result, Schema, Search, ShardHits, Value,
    Write,
};
use tideline_runtime::{Disk, SimulatedCache};
use tideline_scan::{Engine, Settings};
use tideline_scheduler::{Account, RequestContext};
use tokio::time::timeout;

use crate::twin::{Case, Twin};

const HOUR: Duration = Duration::from_secs(3600);

/// The documents share three vectors, of which the last is the best.
fn cold_shard(documents: u32, longest_read: Duration) -> Twin {
    let mut twin = Twin::new(&Schema { dimensions: Some(2), ..Schema::default() });
    for first in (0..documents).step_by(100) {
        let upsert = |number: u32| {
            let vector = Some([[0.0, 1.0], [0.6, 0.8], [0.8, 0.6]][number as usize % 3].into());
            let (id, text) = (format!("{number:06}").into(), format!("word{}", number % 7));
            Change::Upsert(Document { id, text, vector, ..Document::default() })
        };
        twin.write(&Write::new((first..first + 100).map(upsert).collect()));
    }
    twin.reopen();
    twin.disk.set_cache(SimulatedCache { hit_rate: 0.0, longest_read });
    twin
}

fn case(twin: &Twin, ranking: Ranking) -> Case {
    let search = Search::top(10, ranking);
    twin.case(&search, twin.shard.applied()).unwrap()
}

fn by_vector() -> Ranking {
    Ranking::Vector(vec![1.0, 0.0])
}

async fn search(engine: &Engine, case: &Case) -> Result<ShardHits> {
    engine.search(case.view.clone(), case.query.clone(), Arc::new(NoAdvice)).await
}

#[tokio::test(start_paused = true)]
async fn a_search_that_waits_for_the_disk_holds_no_thread_and_no_place_once_it_is_dropped() {
    let twin = cold_shard(300, 1000 * HOUR);
    let engine = crate::twin::engine(Settings { max_searches: 2, ..Settings::small() });
    let (slow, listing) = (case(&twin, by_vector()), case(&twin, Ranking::Listing));
    for _ in 0..3 {
        let beside = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            search(&engine, &listing).await
        };
        let (slow, listed) = tokio::join!(timeout(Duration::from_secs(2), search(&engine, &slow)), beside);
        assert!(slow.is_err());
        assert_eq!(listed, Ok(listing.unadvised()));
    }
}

#[tokio::test(start_paused = true)]
async fn more_duplicates_than_may_wait_for_a_slow_disk_give_the_right_answer() {
    let twin = cold_shard(150_000, HOUR);
    let (case, context) = (case(&twin, by_vector()), RequestContext::new(Account::default()));
    let engine = crate::twin::engine(Settings { slice_rows: 256, ..Settings::small() });
    assert_eq!(context.clone().scope(search(&engine, &case)).await, Ok(case.unadvised()));
    assert!((1..2000).contains(&context.disk_reads()), "copies share a read: {}", context.disk_reads());
}

#[tokio::test(start_paused = true)]
async fn a_few_vectors_that_are_not_cached_are_swept_after_all() {
    let twin = cold_shard(100, HOUR);
    let case = twin.case(&Search::top(60, by_vector()), twin.shard.applied()).unwrap();
    let context = RequestContext::new(Account::default());
    let engine = crate::twin::engine(Settings { most_unswept_rows: 2048, ..Settings::small() });
    assert_eq!(context.clone().scope(search(&engine, &case)).await, Ok(case.unadvised()));
    assert!((1..10).contains(&context.disk_reads()), "copies share a read: {}", context.disk_reads());
}

/// The hits all tie, and the lowest ids come last in their slice, long after the list has its threshold.
#[tokio::test(start_paused = true)]
async fn vectors_that_are_not_swept_lose_no_hit_that_ties_with_the_threshold() {
    let attributes = [("matter".to_owned(), AttributeKind::Integer)].into();
    let cluster_by = Some("matter".into());
    let mut twin = Twin::new(&Schema { dimensions: Some(2), attributes, cluster_by, ..Schema::default() });
    let upsert = |number: i64| {
        let (id, attributes) =
            (format!("{number:03}").into(), [("matter".into(), Value::Integer(-number))].into());
        Change::Upsert(Document { id, attributes, vector: Some(vec![0.8, 0.6]), ..Document::default() })
    };
    twin.write(&Write::new((0..100).map(upsert).collect()));
    let engine =
        crate::twin::engine(Settings { slice_rows: 256, most_unswept_rows: 2048, ..Settings::small() });
    let case = twin.case(&Search::top(60, by_vector()), twin.shard.applied()).unwrap();
    assert_eq!(search(&engine, &case).await, Ok(case.unadvised()));
}

#[tokio::test(start_paused = true)]
async fn a_vector_that_is_damaged_or_unreadable_fails_the_search_by_its_place() {
    for is_unreadable in [false, true] {
        let twin = cold_shard(100, HOUR);
        let best = [0.8f32, 0.6].map(f32::to_le_bytes).concat();
        let place_in =
            |path: &str| twin.disk.read(path).unwrap().unwrap().chunks(8).position(|it| it == best);
        let mut files = twin.disk.files().into_iter();
        let (offset, path) = files.find_map(|(path, _)| Some((8 * place_in(&path)?, path))).unwrap();
        match is_unreadable {
            true => twin.disk.set_unreadable(&path, Some(offset)),
            false => twin.disk.flip_bit(&path, 8 * offset as u64),
        }
        let error = search(
            &Engine::inline().within(tideline_model::Room::without_limit()),
            &case(&twin, by_vector()),
        )
        .await
        .unwrap_err();
        assert_eq!(error.code, ErrorCode::CorruptData);
        assert!(error.message.contains(&format!("bytes {:?} of the file", offset..offset + 8)), "{error}");
    }
}
