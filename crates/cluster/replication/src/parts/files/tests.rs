//! The log of parts under damage, failing disks and power losses.

use bytes::Bytes;
use tideline_model::{CollectionId, ShardId};
use tideline_runtime::{DiskFault, Memory, MemoryDisk};
use tideline_state::{CollectionSpec, Command, NodeSpec};

use super::*;

const PART_BYTES: usize = 100;
const RECORD_BYTES: u64 = (HEADER_BYTES + PART_BYTES) as u64;

/// An empty cluster state keeps the parts of collection 1, which it has not heard of yet, and treats
/// collection 0 as dropped.
fn part(fill: u8, collection: u64) -> (Part, Lease) {
    let bytes = Bytes::from(vec![fill; PART_BYTES]);
    let shard = ShardRef { collection: CollectionId(collection), shard: ShardId(0) };
    (Part { shard, name: Digest::of(&bytes), bytes }, Lease::Until(Snapshot(9)))
}

fn open(disk: &MemoryDisk) -> PartFiles {
    PartFiles::open(Arc::new(disk.clone()), 4 * RECORD_BYTES, 0).unwrap()
}

fn readable(files: &PartFiles) -> Vec<u8> {
    (0..10).filter(|&fill| files.read(part(fill, 1).0.name).unwrap().is_some()).collect()
}

#[test]
fn a_flipped_bit_costs_one_record() {
    let disk = MemoryDisk::default();
    open(&disk).append(&[part(0, 1), part(1, 1), part(2, 1)], Instant::now()).unwrap();
    for bit in 8 * RECORD_BYTES..16 * RECORD_BYTES {
        let damaged = disk.copy();
        damaged.flip_bit(&path_of(1), bit);
        assert_eq!(readable(&open(&damaged)), [0, 2], "bit {bit}");
    }
}

#[test]
fn what_was_confirmed_survives_failures_before_and_after_it() {
    for fault in [DiskFault::Full, DiskFault::FailingSync] {
        let disk = MemoryDisk::default();
        let files = open(&disk);
        files.append(&[part(0, 1)], Instant::now()).unwrap();
        disk.set_fault(fault);
        files.append(&[part(1, 1)], Instant::now()).unwrap_err();
        disk.set_fault(DiskFault::None);
        files.append(&[part(2, 1)], Instant::now()).unwrap();
        assert_eq!(readable(&files), [0, 2]);
        for seed in 0..20 {
            let survivors = readable(&open(&disk.after_power_loss(seed)));
            assert!(survivors.contains(&0) && survivors.contains(&2));
        }
    }
}

#[test]
fn one_needed_part_does_not_pin_a_file_nor_is_it_lost_on_the_way_out() {
    for steps in 0..10 {
        let disk = MemoryDisk::default();
        let files = open(&disk);
        files
            .append(&(0..8).map(|fill| part(fill, u64::from(fill == 3))).collect::<Vec<_>>(), Instant::now())
            .unwrap();
        disk.set_fault(DiskFault::StopAfter(steps));
        if (0..2).all(|_| files.collect(&ClusterState::default()).is_ok()) {
            assert_eq!((readable(&files), files.bytes()), (vec![3], RECORD_BYTES));
        }
        assert!(readable(&open(&disk.after_power_loss(steps))).contains(&3));
    }
}

#[test]
fn a_collection_does_not_review_the_parts_that_stay() {
    let files = open(&MemoryDisk::default());
    let committed = |fill| (part(fill, 1).0, Lease::Committed(Snapshot(fill.into())));
    files.append(&Vec::from_iter((1..=200).map(committed)), Instant::now()).unwrap();
    files.collect(&ClusterState::default()).unwrap();
    let entries = &files.catalog.lock().entries;
    assert_eq!((entries.len(), entries.reviews.get()), (200, 1));
}

#[test]
fn a_collection_passes_over_a_queue_once_for_all_the_parts_that_are_under_way() {
    let files = open(&MemoryDisk::default());
    let under_way = |fill| (part(fill, 10).0, Lease::Until(Snapshot(1000)));
    files.append(&Vec::from_iter((50..=150).map(under_way)), Instant::now()).unwrap();
    let cluster_state = crate::tests::cluster_state_after_purges_by((0..100).map(|it| part(it, 10).0.name));
    files.collect(&cluster_state).unwrap();
    let entries = &files.catalog.lock().entries;
    assert_eq!((entries.len(), entries.uncommitted().count(), entries.reviews.get()), (101, 51, 100 + 1));
    assert_eq!(entries[&part(70, 10).0.name].lease, Lease::Committed(Snapshot(90)));
}

/// Collection 20 has been dropped, and 99 is yet to come.
fn after_a_drop() -> ClusterState {
    let mut cluster_state = ClusterState::default();
    let spec = CollectionSpec::default();
    let commands = [
        Command::AddNodes(vec![NodeSpec::default()]),
        Command::CreateCollection { spec, seen: Snapshot(0) },
        Command::DropCollection(CollectionId(20)),
    ];
    for (at, command) in [10, 20, 30].into_iter().zip(&commands) {
        cluster_state.apply(Snapshot(at), command).unwrap();
    }
    cluster_state
}

#[test]
fn a_discarded_part_leaves_a_file_that_is_still_needed_even_if_it_came_late() {
    let disk = MemoryDisk::default();
    let cluster_state = after_a_drop();
    let files = open(&disk);
    files.append(&[part(0, 99)], Instant::now()).unwrap();
    for fill in [1, 2] {
        files.append(&[part(fill, 20)], Instant::now()).unwrap();
        files.collect(&cluster_state).unwrap();
        assert_eq!(readable(&open(&disk.copy())), [0]);
    }
}

/// In a steady stream of purges, the log never trims the last one.
#[test]
fn a_part_that_may_hold_purged_content_leaves_its_file_although_no_purge_has_been_trimmed() {
    let disk = MemoryDisk::default();
    let files = open(&disk);
    files.append(&[part(0, 99), part(1, 10)], Instant::now()).unwrap();
    files.collect(&crate::tests::cluster_state_after_purge_by(Digest::default())).unwrap();
    assert_eq!(readable(&open(&disk.copy())), [0]);
}

#[test]
fn a_sweep_that_cannot_read_a_needed_part_keeps_its_file() {
    let disk = MemoryDisk::default();
    let cluster_state = after_a_drop();
    let files = open(&disk);
    files.append(&[part(0, 99), part(1, 20)], Instant::now()).unwrap();
    disk.set_fault(DiskFault::NoDescriptors);
    let outcome = files.collect(&cluster_state);
    disk.set_fault(DiskFault::None);
    assert_eq!(readable(&files), [0]);
    outcome.unwrap_err();
    files.collect(&cluster_state).unwrap();
    assert_eq!(readable(&open(&disk.copy())), [0]);
}

#[test]
fn a_torn_copy_of_a_part_never_takes_the_place_of_the_intact_one() {
    let cluster_state = after_a_drop();
    let needed: Vec<_> = (0..10).map(|fill| part(fill, 99)).collect();
    for (steps, seed) in (0..6).flat_map(|steps| (0..100).map(move |seed| (steps, seed))) {
        let disk = MemoryDisk::default();
        let files = open(&disk);
        files.append(&[&needed[..], &[part(10, 20)]].concat(), Instant::now()).unwrap();
        disk.set_fault(DiskFault::StopAfter(steps));
        _ = files.collect(&cluster_state);
        let files = open(&disk.after_power_loss(seed));
        files.collect(&cluster_state).unwrap();
        assert_eq!(readable(&files), Vec::from_iter(0..10), "{steps} steps, seed {seed}");
    }
}

#[test]
fn an_unreadable_block_costs_only_the_records_in_it() {
    let disk = MemoryDisk::default();
    let parts: Vec<_> = (0..100).map(|fill| part(fill, 1)).collect();
    open(&disk).append(&parts, Instant::now()).unwrap();
    disk.set_unreadable(&path_of(1), Some(5000));
    let files = open(&disk);
    let is_read = |fill: &u8| files.read(part(*fill, 1).0.name).is_ok_and(|part| part.is_some());
    assert!((0..26).chain(53..100).all(|fill| is_read(&fill)));
}

#[test]
fn a_file_that_could_not_be_read_at_one_start_is_still_there_at_the_next() {
    let disk = MemoryDisk::default();
    open(&disk).append(&[part(0, 1), part(1, 1)], Instant::now()).unwrap();
    disk.set_unreadable(&path_of(1), Some(0));
    open(&disk).collect(&ClusterState::default()).unwrap();
    assert_eq!(readable(&open(&disk.copy())), [0, 1]);
}

/// A disk with one kept part of several sectors, and a cluster state that names it.
fn with_a_kept_part() -> (MemoryDisk, ClusterState, Digest) {
    let bytes = Bytes::from(vec![7; 2000]);
    let (name, (small, lease)) = (Digest::of(&bytes), part(0, 10));
    let disk = MemoryDisk::default();
    let files = open(&disk);
    files.append(&[(Part { name, bytes, ..small }, lease)], Instant::now()).unwrap();
    files.keep_all(&[]).unwrap();
    (disk, crate::tests::cluster_state_after_purge_by(name), name)
}

#[test]
fn a_kept_part_whose_copy_was_torn_is_copied_again() {
    for (steps, seed) in (0..6).flat_map(|steps| (0..100).map(move |seed| (steps, seed))) {
        let (disk, cluster_state, name) = with_a_kept_part();
        let files = open(&disk);
        disk.set_fault(DiskFault::StopAfter(steps));
        _ = files.collect(&cluster_state);
        let disk = disk.after_power_loss(seed);
        open(&disk).collect(&cluster_state).unwrap();
        disk.remove(&kept_path_of(1)).unwrap();
        assert!(open(&disk).read(name).unwrap().is_some(), "{steps} steps, seed {seed}");
    }
}

#[test]
fn a_kept_part_that_could_not_be_read_is_copied_once_it_can() {
    let (disk, cluster_state, name) = with_a_kept_part();
    let files = open(&disk);
    disk.set_unreadable(&kept_path_of(1), Some(HEADER_BYTES));
    files.collect(&cluster_state).unwrap();
    disk.set_unreadable(&kept_path_of(1), None);
    files.collect(&cluster_state).unwrap();
    disk.remove(&kept_path_of(1)).unwrap();
    assert!(open(&disk).read(name).unwrap().is_some());
}

/// One append goes to one file, so the files show how much was in memory at once.
#[test]
fn the_parts_of_a_file_from_under_a_higher_limit_are_moved_a_few_at_a_time() {
    let disk = MemoryDisk::default();
    let large = |fill| {
        let (small, lease) = part(fill, 99);
        let bytes = Bytes::from(vec![fill; 1 << 19]);
        (Part { name: Digest::of(&bytes), bytes, ..small }, lease)
    };
    let parts = Vec::from_iter((0..9).map(large).chain([part(9, 20)]));
    let files = open(&disk);
    files.append(&parts, Instant::now()).unwrap();
    files.collect(&after_a_drop()).unwrap();
    let largest_bytes = *files.catalog.lock().file_lengths.values().max().unwrap();
    assert!(largest_bytes < 2 * LEAST_MOVED_BYTES, "{largest_bytes} bytes were moved at once");
    let files = open(&disk.after_power_loss(0));
    let are_kept = parts.iter().map(|(part, _)| files.read(part.name).unwrap().is_some());
    assert!(are_kept.eq((0..10).map(|place| place < 9)));
}

/// If the parts can't be gathered, a start sets their whole files aside.
#[test]
fn a_power_loss_or_a_failing_disk_loses_no_unconfirmed_part_on_the_way_to_its_own_file() {
    let mut cluster_state = ClusterState::default();
    cluster_state.apply(Snapshot(10), &Command::AddNodes(vec![NodeSpec::default()])).unwrap();
    let create = Command::CreateCollection { spec: CollectionSpec::default(), seen: Snapshot(10) };
    cluster_state.apply(Snapshot(40), &create).unwrap();
    let start = |disk: &MemoryDisk, fault| {
        let files = open(disk);
        disk.set_fault(fault);
        if files.keep_unconfirmed(&cluster_state, |_, _| true).or_else(|_| files.keep_all(&[])).is_ok() {
            (0..2).for_each(|_| _ = files.collect(&cluster_state));
        }
        files
    };
    let faults = (0..12).map(DiskFault::StopAfter).chain([DiskFault::Full, DiskFault::FailingSync]);
    for (fault, seed) in faults.flat_map(|fault| (0..30).map(move |seed| (fault, seed))) {
        let disk = MemoryDisk::default();
        open(&disk).append(&[part(0, 40), part(1, 0)], Instant::now()).unwrap();
        start(&disk, DiskFault::None);
        open(&disk).append(&[part(2, 40), part(3, 0)], Instant::now()).unwrap();
        start(&disk, fault);
        let disk = disk.after_power_loss(seed);
        let found = readable(&start(&disk, DiskFault::None));
        assert!(found.contains(&0) && found.contains(&2), "{fault:?}, {seed}: {found:?}");
        let (_, has_set_files_aside) = kept_files_on(&disk).unwrap();
        assert!(has_set_files_aside || found == [0, 2], "{fault:?}, {seed}: {found:?}");
    }
}

/// The file has the unconfirmed parts 0 and 2, and part 1 of a collection that is then dropped.
#[test]
fn an_erasure_that_the_disk_fails_gives_up_no_other_part_and_is_tried_again() {
    let mut before = after_a_drop();
    for (at, name) in [(40, "stays"), (50, "goes")] {
        let spec = CollectionSpec { name: name.into(), ..CollectionSpec::default() };
        before.apply(Snapshot(at), &Command::CreateCollection { spec, seen: Snapshot(30) }).unwrap();
    }
    let mut after = before.clone();
    after.apply(Snapshot(60), &Command::DropCollection(CollectionId(50))).unwrap();
    let erase = |files: &PartFiles| files.erase_kept(&after, &Purges::new(), |_| true, &Memory::default());
    let faults =
        [(DiskFault::FailingSync, None), (DiskFault::Full, None), (DiskFault::None, Some(HEADER_BYTES))];
    for (fault, bad_byte) in faults {
        let disk = MemoryDisk::default();
        open(&disk).append(&[part(0, 40), part(1, 50), part(2, 40)], Instant::now()).unwrap();
        let files = open(&disk);
        files.keep_unconfirmed(&before, |_, _| true).unwrap();
        (0..2).for_each(|_| files.collect(&after).unwrap());
        disk.set_fault(fault);
        disk.set_unreadable(&kept_path_of(UNCONFIRMED), bad_byte);
        erase(&files).unwrap_err();
        disk.set_fault(DiskFault::None);
        disk.set_unreadable(&kept_path_of(UNCONFIRMED), None);
        assert_eq!(readable(&open(&disk.copy())), [0, 1, 2], "{fault:?}");
        erase(&files).unwrap();
        assert_eq!(readable(&open(&disk.after_power_loss(0))), [0, 2], "{fault:?}");
    }
}
