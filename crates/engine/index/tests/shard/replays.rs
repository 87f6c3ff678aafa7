//! Compares old snapshots with the reference while their patches are shelved, thinned, erased and replayed.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use tideline_corpus::Limits;
use tideline_index::{Settings, ShardStore, View};
use tideline_model::{
    Change, Digest, DocId, Document, Edit, Error, ErrorCode, Filter, Operation, Patch, Result, Room,
    Snapshot, Value, Write,
};
use tideline_postings::{Pacer, Steps, run_steps};
use tideline_reference::passes;
use tideline_runtime::{Disk, MemoryDisk};

use crate::hidden::is_hidden;
use crate::world::{World, copy};

/// Adds writes that do little else than patch, so that most patches replace or undo earlier ones.
pub fn invent_patches(world: &mut World, writes: usize) {
    for _ in 0..writes {
        let mut write: Write = world.adversary.write();
        let edit = Arc::new(world.adversary.edit());
        for change in &mut write.changes {
            let id = change.id().clone();
            let is_live = world.history.document(&id, world.last()).is_some();
            if world.adversary.rng().percent(if is_live { 98 } else { 30 }) {
                *change = Change::Patch(Patch::new(id, edit.clone()));
            }
        }
        add(world, write);
    }
}

pub fn add(world: &mut World, write: Write) {
    let number = Snapshot(world.last().0 + 1 + world.adversary.rng().below(2));
    world.history.apply(number, &write);
    world.writes.push((number, write));
}

fn check_hiding(world: &mut World, view: &View) {
    let earlier = Snapshot(view.snapshot().0.saturating_sub(world.adversary.rng().below(12)));
    let values = world.adversary.value("tags").map(|value| value.members()).unwrap_or_default();
    let filter =
        Filter::Not(Box::new(Filter::In { attribute: "tags".into(), values: values.into_iter().collect() }));
    let mut shown = world.history.live(earlier).filter(|it| passes(&filter, it));
    let expected = shown.any(|it| is_hidden(world, &it.document.id, &filter, earlier, view.snapshot()));
    let found = run_steps(view.hides_any_of(earlier, &filter, &mut Pacer::without_limit()), &|| false);
    assert_eq!(found, Ok(expected), "from {earlier} to {}", view.snapshot());
}

fn must_replay(view: &View) -> bool {
    view.segments().unwrap().iter().any(|segment| segment.must_fold("tags"))
}

/// Works out the tags at the view's snapshot.
async fn replay(view: &View, pace: &mut Pacer) -> Result<()> {
    for segment in view.segments()? {
        segment.fold_patches("tags", segment.visible(), pace).await?;
    }
    Ok(())
}

/// Begins a replay, and stops it after so many steps. Returns whether it had ended by then.
fn replay_for(view: View, steps: u64) -> bool {
    let mut replay = Steps::new(async move { replay(&view, &mut Pacer::without_limit()).await });
    (0..steps).find_map(|_| replay.step()).map(Result::unwrap).is_some()
}

/// A shard with many patched documents, and a snapshot that its logs have forgotten.
fn long_review() -> (World, ShardStore, Snapshot) {
    let mut world = World::with(1, Limits::SMALL, Settings::default());
    let shard = world.open(&MemoryDisk::default()).unwrap();
    let ids = || (0..10_000).map(|id| DocId::from(id.to_string()));
    let upserts = ids().map(|id| Change::Upsert(Document { id, ..Document::default() }));
    add(&mut world, Write::new(upserts.collect()));
    for round in 0..3 {
        let amend = Operation::Amend { remove: vec![round.to_string()], add: vec![(round + 1).to_string()] };
        let edit = Arc::new(Edit::new([("tags".to_owned(), amend)].into()));
        add(&mut world, Write::new(ids().map(|id| Change::Patch(Patch::new(id, edit.clone()))).collect()));
        world.replay(&shard);
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {}
    }
    let snapshot = world.writes[2].0;
    assert!(must_replay(&shard.view(snapshot)));
    (world, shard, snapshot)
}

fn check_tags(world: &mut World, view: &View) {
    for tag in ["1", "2", "3"] {
        let filter = Filter::In { attribute: "tags".into(), values: [Value::Keyword(tag.into())].into() };
        world.check_filter(view, &filter).unwrap();
    }
    world.check(view).unwrap();
}

#[test]
fn a_replay_that_is_stopped_again_and_again_goes_on_where_it_was() {
    let (mut world, shard, snapshot) = long_review();
    let attempts = (1..100).find(|_| replay_for(shard.view(snapshot), 3)).expect("it never ends");
    assert!(attempts > 2, "it doesn't pause");
    assert!(replay_for(shard.view(snapshot), 1), "the result is not kept");
    check_tags(&mut world, &shard.view(snapshot));
}

#[test]
fn a_replay_without_room_is_refused_and_leaves_the_view_usable() {
    let (mut world, shard, snapshot) = long_review();
    let view = shard.view(snapshot);
    let room = Room::new(|_| Err(Error::new(ErrorCode::Overloaded, "no room")));
    let refusal = run_steps(replay(&view, &mut Pacer::within(&room)), &|| false);
    assert_eq!(refusal.map_err(|error| error.code), Err(ErrorCode::Overloaded));
    check_tags(&mut world, &view);
}

/// Reads random snapshots until `is_over`.
fn keep_reading(mut world: World, shard: &ShardStore, is_over: &AtomicBool) {
    let mut held = shard.view(shard.applied());
    while !is_over.load(Relaxed) {
        let view = shard.view(world.any_snapshot().min(shard.applied()));
        replay_for(shard.view(view.snapshot()), world.adversary.rng().below(3));
        world.check(&view).unwrap();
        check_hiding(&mut world, &view);
        if world.adversary.rng().percent(20) {
            world.check(&std::mem::replace(&mut held, shard.view(shard.applied()))).unwrap();
        }
    }
}

#[test]
fn old_snapshots_stay_right_beside_writes_checkpoints_and_merges() {
    for seed in 0..3 {
        let limits = Limits { ids: [6, 20, 60][seed as usize % 3], changes_per_write: 40, ..Limits::SMALL };
        let mut world = World::with(seed, limits, Settings::small());
        invent_patches(&mut world, 300);
        let mut disk = MemoryDisk::default();
        for end in [100, 200, 300] {
            let shard = world.open(&disk).unwrap();
            let is_over = AtomicBool::new(false);
            std::thread::scope(|threads| {
                for _ in 0..2 {
                    world.adversary.rng().next_u64();
                    let world = world.clone();
                    threads.spawn(|| keep_reading(world, &shard, &is_over));
                }
                threads.spawn(|| {
                    while !is_over.load(Relaxed) {
                        shard.merge_once().unwrap();
                        std::thread::yield_now();
                    }
                });
                for count in (end - 95..=end).step_by(5) {
                    World { writes: world.writes[..count].to_vec(), ..World::new(seed) }.replay(&shard);
                    shard.checkpoint().unwrap();
                }
                is_over.store(true, Relaxed);
            });
            disk = MemoryDisk::default();
            copy(&shard.export(), &disk).unwrap();
        }
        let shard = world.open(&disk).unwrap();
        assert!(world.writes.iter().any(|write| must_replay(&shard.view(write.0))));
        world.check_all(&shard).unwrap();
    }
}

#[test]
fn erasing_shelved_patches_changes_no_other_document_at_any_snapshot() {
    for seed in 0..4 {
        let mut world = World::with(seed, Limits { ids: 10, ..Limits::SMALL }, Settings::small());
        let disk = MemoryDisk::default();
        let mut shard = world.open(&disk).unwrap();
        let mut purges = Vec::new();
        for round in 0..30 {
            invent_patches(&mut world, 12);
            if round % 5 == 4 {
                let id = world.adversary.id();
                let secret = Operation::Set(Value::Keyword("secret".repeat(20)));
                let edit = Edit::new([("custodian".to_owned(), secret)].into());
                add(&mut world, Write::new(vec![Change::Patch(Patch::new(id.clone(), edit))]));
                invent_patches(&mut world, 6);
                world.replay(&shard);
                shard.checkpoint().unwrap();
                add(&mut world, Write::new(vec![Change::Purge(id.clone())]));
                purges.push((id, world.last()));
            }
            world.replay(&shard);
            shard.checkpoint().unwrap();
            match world.adversary.rng().below(4) {
                0 => shard = world.open(&disk).unwrap(),
                1 => while shard.merge_once().unwrap() {},
                _ => shard.erase_once().unwrap(),
            }
            check_the_unpurged(&mut world, &shard, &purges);
        }
        while shard.erased_through() < shard.durable() {
            shard.erase_once().unwrap();
        }
        let shard = world.open(&disk).unwrap();
        check_the_unpurged(&mut world, &shard, &purges);
        for (path, _) in disk.files() {
            let content = disk.read(&path).unwrap().unwrap();
            assert!(!content.windows(12).any(|bytes| bytes == b"secretsecret"), "seed {seed}, {path}");
        }
    }
}

fn check_the_unpurged(world: &mut World, shard: &ShardStore, purges: &[(DocId, Snapshot)]) {
    for _ in 0..5 {
        let view = shard.view(world.any_snapshot());
        let at = view.snapshot();
        for expected in world.history.live(at).map(|it| &it.document) {
            let is_purged = purges.iter().any(|(id, number)| *id == expected.id && at < *number);
            let expected_here =
                if is_purged { Err(ErrorCode::SnapshotPurged) } else { Ok(Some(expected.clone())) };
            assert_eq!(view.document(&expected.id).map_err(|error| error.code), expected_here, "at {at}");
        }
    }
    let digest = world.writes.iter().fold(Digest::default(), |all, it| all.then(it.0, it.1.digest()));
    assert_eq!(shard.view(world.last()).digest().unwrap(), digest);
}
