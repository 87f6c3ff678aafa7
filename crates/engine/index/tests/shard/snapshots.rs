//! Checks that every snapshot stays readable through merges and restarts, and that the layout of
//! segments keeps searches cheap.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use tideline_corpus::Limits;
use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{Change, Document, ErrorCode, Filter, Schema, Snapshot, Value};
use tideline_runtime::{MemoryDisk, RealDisk};

use crate::world::{FOLDER, World, assert_no_leftovers, scrub};

fn wander(mut world: World, steps: usize) {
    let disk = MemoryDisk::default();
    let mut shard = world.open(&disk).unwrap();
    let mut pinned = shard.view(Snapshot(0));
    for _ in 0..steps {
        match world.adversary.rng().below(12) {
            0 | 1 => assert_eq!(shard.checkpoint().unwrap(), world.last()),
            2 | 3 => _ = shard.merge_once().unwrap(),
            4 => shard = world.open(&disk).unwrap(),
            5 => world.check(&std::mem::replace(&mut pinned, shard.view(world.last()))).unwrap(),
            _ => world.invent(1),
        }
        world.replay(&shard);
        for at in [world.last(), world.any_snapshot()] {
            world.check(&shard.view(at)).unwrap();
        }
    }
    scrub(&shard).unwrap();
    assert_no_leftovers(&disk, &shard);
}

#[test]
fn every_snapshot_survives_merges_and_restarts() {
    (0..40).for_each(|seed| wander(World::new(seed), 100));
}

#[test]
fn so_it_does_with_large_segments() {
    let limits = Limits { enormous_words: 2_000, ..Limits::LARGE };
    let settings = Settings { fan_in: 2, ..Settings::default() };
    (0..2).for_each(|seed| wander(World::with(seed, limits, settings), 40));
}

#[test]
fn writes_checkpoints_merges_and_searches_run_at_once() {
    let mut world = World::new(1);
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let shard = world.open_on(disk.clone()).unwrap();
    let is_over = AtomicBool::new(false);
    let chores: [&(dyn Fn() + Sync); 4] = [
        &|| _ = shard.checkpoint().unwrap(),
        &|| _ = shard.merge_once().unwrap(),
        &|| _ = shard.merge_once().unwrap(),
        &|| _ = shard.scrub(20_000).unwrap(),
    ];
    std::thread::scope(|scope| {
        for chore in chores {
            let is_over = &is_over;
            scope.spawn(move || {
                while !is_over.load(Ordering::Relaxed) {
                    chore();
                    std::thread::yield_now();
                }
            });
        }
        let writer = scope.spawn(|| {
            for _ in 0..400 {
                world.invent(1);
                world.replay(&shard);
                world.check(&shard.view(world.last())).unwrap();
            }
        });
        let outcome = writer.join();
        is_over.store(true, Ordering::Relaxed);
        outcome.unwrap();
    });
    shard.checkpoint().unwrap();
    world.check_all(&shard).unwrap();
    world.check_all(&world.open_on(disk).unwrap()).unwrap();
}

fn upsert(number: u64) -> Change {
    let attributes = [("matter".to_owned(), Value::Integer(number as i64 % 7))].into();
    Change::Upsert(Document { id: number.to_string().into(), attributes, ..Document::default() })
}

fn clustered() -> (Schema, tideline_index::ShardStore) {
    let attributes = [("matter".to_owned(), tideline_model::AttributeKind::Integer)].into();
    let schema = Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() };
    let disk = Arc::new(MemoryDisk::default());
    let settings = Settings { fan_in: 2, ..Settings::default() };
    (schema.clone(), tideline_index::ShardStore::open(disk, FOLDER, schema, settings).unwrap())
}

#[test]
fn small_writes_leave_few_segments_and_a_matter_is_a_range_in_each() {
    let (schema, shard) = clustered();
    for number in 1..=1_000 {
        shard.apply(Snapshot(number), prepare(&schema, &[upsert(number)])).unwrap();
        assert!(shard.view(Snapshot(number)).segments().unwrap().len() < 8);
    }
    let matter = Filter::In { attribute: "matter".into(), values: [Value::Integer(3)].into() };
    for segment in shard.view(shard.applied()).segments().unwrap() {
        assert!(segment.passing(Some(&matter), &|| false).unwrap().is_range());
    }
}

#[test]
fn a_value_that_is_named_again_counts_once_and_any_filter_can_be_cancelled() {
    let (schema, shard) = clustered();
    shard.apply(Snapshot(1), prepare(&schema, &(0..70).map(upsert).collect::<Vec<_>>())).unwrap();
    let any_of = |values: &[i64]| Filter::In {
        attribute: "matter".into(),
        values: values.iter().copied().map(Value::Integer).collect(),
    };
    let view = shard.view(Snapshot(1));
    let [segment] = view.segments().unwrap() else { panic!("one write makes one segment") };
    // Only a single list of holders becomes a range; several are copied into a bitset.
    assert!(segment.passing(Some(&any_of(&[3; 1000])), &|| false).unwrap().is_range());
    assert_eq!(segment.passing(Some(&any_of(&[5, 3, 5, 9, 3])), &|| false).unwrap().len(), 20);
    let cancelled = segment.passing(Some(&any_of(&[3])), &|| true);
    assert_eq!(cancelled.err().map(|error| error.code), Some(ErrorCode::Incomplete));
}

#[test]
fn the_present_does_not_scan_a_corpus_that_was_rewritten() {
    let (schema, shard) = clustered();
    for number in 0..40 {
        let changes: Vec<_> = (0..500).map(|step| upsert((number * 500 + step) * 7_919 % 10_000)).collect();
        shard.apply(Snapshot(number + 1), prepare(&schema, &changes)).unwrap();
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {}
        let rows: u32 = shard.view(shard.applied()).segments().unwrap().iter().map(|it| it.rows()).sum();
        assert!(rows <= 12_000, "{rows} rows for 10,000 documents");
    }
}

#[test]
fn a_write_applied_again_changes_nothing_and_an_empty_one_only_counts() {
    let (schema, shard) = clustered();
    shard.apply(Snapshot(5), prepare(&schema, &[upsert(1)])).unwrap();
    let digest = shard.view(Snapshot(5)).digest();
    shard.apply(Snapshot(5), prepare(&schema, &[upsert(2)])).unwrap();
    shard.apply(Snapshot(6), prepare(&schema, &[])).unwrap();
    assert_eq!((shard.checkpoint().unwrap(), shard.view(Snapshot(9)).digest()), (Snapshot(6), digest));
}

#[test]
fn a_closed_shard_answers_but_leaves_its_folder_alone() {
    let mut world = World::new(2);
    let disk = MemoryDisk::default();
    let shard = world.open(&disk).unwrap();
    world.invent(10);
    world.replay(&shard);
    shard.close();
    assert_eq!(shard.checkpoint().unwrap_err().code, ErrorCode::ShardUnavailable);
    assert_eq!(disk.files(), []);
    world.check_all(&shard).unwrap();
}

#[test]
fn text_that_packs_into_nothing_is_not_merged_without_end() {
    let schema = Schema::default();
    let settings = Settings::small();
    let shard = ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), settings).unwrap();
    for number in 1..=12 {
        let zeros =
            Document { id: number.to_string().into(), text: "0 ".repeat(5000), ..Document::default() };
        shard.apply(Snapshot(number), prepare(&schema, &[Change::Upsert(zeros)])).unwrap();
    }
    shard.checkpoint().unwrap();
    while shard.merge_once().unwrap() {}
    let view = shard.view(Snapshot(12));
    let most = view.segments().unwrap().iter().map(|segment| segment.postings().tokens()).max();
    assert!(most <= Some(settings.max_segment_bytes), "{most:?} tokens were merged at once");
}

#[test]
fn a_file_of_dead_versions_leaves_memory_until_an_old_snapshot_asks_for_it() {
    let schema = Schema::default();
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), Settings::small()).unwrap();
    for number in 1..=2 {
        let version = Document { id: "a".into(), text: number.to_string(), ..Document::default() };
        shard.apply(Snapshot(number), prepare(&schema, &[Change::Upsert(version)])).unwrap();
        shard.checkpoint().unwrap();
    }
    let are_in_memory = || [1, 2].map(|snapshot| shard.view(Snapshot(snapshot)).is_in_memory());
    assert_eq!(are_in_memory(), [false, true]);
    shard.view(Snapshot(1)).segments().unwrap();
    assert_eq!(are_in_memory(), [true, true]);
}
