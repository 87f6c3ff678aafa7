use openraft::{EntryPayload, LogIdOptionExt};
use tideline_host::{Fault, MemoryDisk};
use tideline_model::NodeId;

use super::*;
use crate::types::{Entry, LogId, SnapshotMeta, Vote};

const ENTRIES: u64 = 100;

fn log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, NodeId(1)).leader_id, index)
}

fn entry(index: u64) -> Record {
    Record::Entry(Entry { log_id: log_id(index), payload: EntryPayload::Blank })
}

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(&Host::simulated(Arc::new(disk.clone()), 0), Arc::new(MemoryDisk::default())).await.unwrap()
}

async fn compact(store: &Store, last: u64) {
    let meta = SnapshotMeta { last_log_id: Some(log_id(last)), ..SnapshotMeta::default() };
    store.save_snapshot(&RaftSnapshot { snapshot: frame::seal(0, &encode(&meta)).into(), meta }).await;
    store.write([Record::Purge(log_id(last))]);
    store.flush().await;
}

/// A whole store with one entry in each frame.
async fn filled() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    store.write([Record::Whole]);
    for index in 0..ENTRIES {
        store.write([entry(index)]);
        store.flush().await;
    }
    (disk, store)
}

/// Whether the journal loads as whole, and how many entries it has.
fn verdict(journal: &[u8]) -> (bool, u64) {
    let (image, _) = Image::load(journal, None).unwrap();
    (image.whole, image.last().next_index())
}

#[tokio::test(start_paused = true)]
async fn damage_before_the_last_frame_makes_the_store_count_as_empty() {
    let journal = filled().await.0.read(JOURNAL).unwrap().unwrap().to_vec();
    assert_eq!(verdict(&journal), (true, ENTRIES));
    for at in 0..journal.len() - 1 {
        let mut flipped = journal.clone();
        flipped[at] ^= 0x80;
        assert!(!verdict(&flipped).0, "flipped byte {at}");
    }
    for at in 0..journal.len() - 600 {
        let mut zeroed = journal.clone();
        zeroed[at..at + 512].fill(0);
        assert!(!verdict(&zeroed).0, "zeroed from {at}");
        for missing in [33, 34, 35, 36, 512] {
            assert!(
                !verdict(&[&journal[..at], &journal[at + missing..]].concat()).0,
                "{missing} missing at {at}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_torn_last_frame_is_dropped_without_complaint() {
    let (disk, store) = filled().await;
    let synced = disk.length(JOURNAL).unwrap() as usize;
    store.write((ENTRIES..2 * ENTRIES).map(entry));
    store.flush().await;
    let journal = disk.read(JOURNAL).unwrap().unwrap();
    for cut in synced..journal.len() {
        let zeros = vec![0; journal.len() - cut];
        assert_eq!(verdict(&journal[..cut]), (true, ENTRIES));
        assert_eq!(verdict(&[&journal[..cut], &zeros].concat()), (true, ENTRIES));
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_missing_snapshot_makes_the_store_count_as_empty() {
    let (disk, store) = filled().await;
    compact(&store, 50).await;
    let (flipped, missing) = (disk.copy(), disk.copy());
    flipped.flip_bit(SNAPSHOT, 240);
    missing.remove(SNAPSHOT).unwrap();
    for damaged in [flipped, missing] {
        for _ in 0..2 {
            assert_eq!(open(&damaged).await.read(|image| (image.whole, image.last())), (false, None));
        }
        assert_eq!(damaged.read("log/journal.damaged").unwrap(), disk.read(JOURNAL).unwrap());
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_during_compaction_keeps_what_was_flushed() {
    for (steps, seed) in (0..16).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let (disk, store) = filled().await;
        disk.set_fault(Fault::StopAfter(steps));
        _ = tokio::time::timeout(DISK_RETRY * 2, compact(&store, 50)).await;
        let reopened = open(&disk.after_power_loss(seed)).await;
        let kept = reopened.read(|image| (image.whole, image.entries(51..).len() as u64));
        assert_eq!(kept, (true, ENTRIES - 51), "after {steps} steps");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_waits_until_the_disk_works_again() {
    for fault in [Fault::Full, Fault::FailingSync] {
        let (disk, store) = filled().await;
        disk.set_fault(fault);
        store.write([entry(ENTRIES)]);
        assert!(tokio::time::timeout(DISK_RETRY * 10, store.flush()).await.is_err());
        assert!(store.failure().is_some());
        disk.set_fault(Fault::None);
        store.flush().await;
        let reopened = open(&disk.after_power_loss(0)).await;
        assert_eq!(reopened.read(|image| (image.whole, image.last())), (true, Some(log_id(ENTRIES))));
    }
}

#[test]
fn a_journal_of_a_later_version_is_refused_and_left_alone() {
    let (disk, unknown_record) = (MemoryDisk::default(), frame::seal(0, &[1, 99]));
    disk.replace(JOURNAL, &unknown_record).unwrap();
    assert!(load(&disk).is_err());
    assert_eq!(disk.read(JOURNAL).unwrap().unwrap(), unknown_record);
}
