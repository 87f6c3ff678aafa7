//! Checks that a crash or a disk error at any step loses nothing that was durable.

use tideline_index::{ShardStore, prepare};
use tideline_model::{ErrorCode, Result};
use tideline_runtime::{DiskFault, MemoryDisk};

use crate::world::{World, assert_no_leftovers, copy, scrub};

const POWER_LOSSES: u64 = 4;

/// Runs `work` again and again, and crashes one change to the disk later each time, until `work`
/// finishes. After each crash, `recover` gets what the disk may hold. Returns the number of
/// changes.
pub fn crash_everywhere<T>(
    start: &MemoryDisk,
    work: impl Fn(&MemoryDisk) -> (T, Result<()>),
    mut recover: impl FnMut(&T, &MemoryDisk),
) -> u64 {
    let is_last = |&steps: &u64| {
        let disk = start.copy();
        disk.set_fault(DiskFault::StopAfter(steps));
        let (promised, outcome) = work(&disk);
        (0..POWER_LOSSES).for_each(|seed| recover(&promised, &disk.after_power_loss(steps * 100 + seed)));
        recover(&promised, &disk.copy());
        outcome.is_ok()
    };
    (0..).find(is_last).unwrap()
}

fn work_through(world: &World, shard: &ShardStore) -> Result<()> {
    for writes in world.writes.chunks(2) {
        for (number, write) in writes {
            shard.apply(*number, prepare(world.adversary.schema(), &write.changes))?;
        }
        shard.checkpoint()?;
        while shard.merge_once()? {}
    }
    Ok(())
}

fn invented(seed: u64, writes: usize) -> World {
    let mut world = World::new(seed);
    world.invent(writes);
    world
}

#[test]
fn a_crash_at_any_step_of_a_checkpoint_or_merge_keeps_what_was_durable() {
    for seed in 0..3 {
        let world = invented(seed, 14);
        let mut checker = invented(seed, 14);
        let work = |disk: &MemoryDisk| {
            let shard = world.open(disk).unwrap();
            let outcome = work_through(&world, &shard);
            (shard.durable(), outcome)
        };
        let steps = crash_everywhere(&MemoryDisk::default(), work, |&durable, disk| {
            let shard = world.open(disk).unwrap();
            assert!(shard.durable() >= durable);
            assert_no_leftovers(disk, &shard);
            checker.check(&shard.view(shard.durable())).unwrap();
            world.replay(&shard);
            shard.checkpoint().unwrap();
            checker.check(&shard.view(world.last())).unwrap();
            assert_eq!(shard.digest(world.last()), shard.view(world.last()).digest());
            scrub(&shard).unwrap();
        });
        assert!(steps > 100, "only {steps} steps, so there were no merges");
    }
}

#[test]
fn a_crash_at_any_step_of_an_import_leaves_the_old_shard_or_the_new() {
    for old_rounds in [0, 2] {
        let mut world = World::new(4);
        let old_disk = MemoryDisk::default();
        world.grow(&world.open(&old_disk).unwrap(), old_rounds);
        let old = world.last();
        let source = world.open(&old_disk.copy()).unwrap();
        world.grow(&source, 5);
        let export = source.export();
        let work = |disk: &MemoryDisk| {
            let outcome = copy(&export, disk);
            (outcome.is_ok(), outcome)
        };
        crash_everywhere(&old_disk, work, |&is_installed, disk| {
            let shard = world.open(disk).unwrap();
            assert!(shard.durable() == world.last() || shard.durable() == old && !is_installed);
            world.check(&shard.view(shard.durable())).unwrap();
            copy(&export, disk).unwrap();
            let shard = world.open(disk).unwrap();
            assert_no_leftovers(disk, &shard);
            world.check(&shard.view(world.last())).unwrap();
        });
    }
}

#[test]
fn a_failed_write_or_sync_loses_nothing_and_can_be_tried_again() {
    let faults =
        [DiskFault::Full, DiskFault::FailingSync].into_iter().chain((0..130).map(DiskFault::StopAfter));
    for (fault, seed) in faults.zip(0..) {
        let mut world = World::new(5);
        let disk = MemoryDisk::default();
        let shard = world.open(&disk).unwrap();
        world.grow(&shard, 1);
        world.invent(24);
        disk.set_fault(fault);
        assert_eq!(work_through(&world, &shard).unwrap_err().code, ErrorCode::DiskFull);
        world.check(&shard.view(shard.applied())).unwrap();
        if fault == DiskFault::Full {
            assert_no_leftovers(&disk, &shard);
        }
        disk.set_fault(DiskFault::None);
        scrub(&shard).unwrap();
        work_through(&world, &shard).unwrap();
        let reopened = world.open(&disk.after_power_loss(seed)).unwrap();
        assert_eq!(reopened.durable(), world.last());
        world.check(&reopened.view(world.last())).unwrap();
    }
}
