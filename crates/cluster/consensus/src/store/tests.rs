//! The store under damage, torn writes and failing disks.

use std::collections::BTreeMap;

use openraft::storage::RaftLogStorage;
use openraft::{BasicNode, EntryPayload, LogIdOptionExt, RaftLogReader};
use tideline_model::{Digest, NodeId, ShardId};
use tideline_runtime::{DiskFault, MemoryDisk};
use tideline_state::{Command, Commit, IdBits, PartCopies};

use super::*;
use crate::types::{Entry, LogId, Proposal, SnapshotMeta, Vote};

const ENTRIES: u64 = 100;

fn log_id(index: u64) -> LogId {
    LogId::new(Vote::new(1, NodeId(1)).leader_id, index)
}

fn entry(index: u64) -> JournalRecord {
    JournalRecord::Entry(Entry { log_id: log_id(index), payload: EntryPayload::Blank })
}

async fn open(disk: &MemoryDisk) -> Store {
    Store::open(&Env::simulated(Arc::new(disk.clone()), 0), Arc::new(MemoryDisk::default())).await.unwrap()
}

async fn save_snapshot(store: &Store, last: u64) {
    let meta = SnapshotMeta { last_log_id: Some(log_id(last)), ..SnapshotMeta::default() };
    store.save_snapshot(&RaftSnapshot { snapshot: frame::seal(0, &encode(&meta)).into(), meta }).await;
}

async fn compact(store: &Store, last: u64) {
    save_snapshot(store, last).await;
    store.write([JournalRecord::Purge(log_id(last))]);
    store.flush().await;
}

/// A whole store with one entry in each frame.
async fn filled() -> (MemoryDisk, Store) {
    let disk = MemoryDisk::default();
    let store = open(&disk).await;
    store.write([JournalRecord::Whole]);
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
    // Zeros that reach into the last frame's header can't be told from a torn write.
    let last_frame_bytes = frame::seal(0, &encode(&vec![entry(ENTRIES - 1)])).len();
    for at in 0..=journal.len() - last_frame_bytes - 512 {
        let mut zeroed = journal.clone();
        zeroed[at..at + 512].fill(0);
        assert!(!verdict(&zeroed).0, "zeroed from {at}");
        for missing in [33, 34, 35, 36, last_frame_bytes, 512] {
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
    let flipped = disk.copy();
    let missing = disk.copy();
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
async fn a_sound_snapshot_does_not_make_up_for_a_damaged_journal() {
    let (disk, store) = filled().await;
    save_snapshot(&store, 5).await;
    disk.flip_bit(JOURNAL, 8 * 1000);
    assert!(!open(&disk).await.read(|image| image.whole));
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_during_compaction_keeps_what_was_flushed() {
    for (steps, seed) in (0..16).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let (disk, store) = filled().await;
        disk.set_fault(DiskFault::StopAfter(steps));
        _ = tokio::time::timeout(DISK_RETRY * 2, compact(&store, 50)).await;
        let reopened = open(&disk.after_power_loss(seed)).await;
        let kept = reopened.read(|image| (image.whole, image.entries(51..).len() as u64));
        assert_eq!(kept, (true, ENTRIES - 51), "after {steps} steps");
    }
}

#[tokio::test(start_paused = true)]
async fn a_flush_waits_until_the_disk_works_again() {
    for fault in [DiskFault::Full, DiskFault::FailingSync] {
        let (disk, store) = filled().await;
        disk.set_fault(fault);
        store.write([entry(ENTRIES)]);
        assert!(tokio::time::timeout(DISK_RETRY * 10, store.flush()).await.is_err());
        assert!(store.failure().is_some());
        disk.set_fault(DiskFault::None);
        store.flush().await;
        let reopened = open(&disk.after_power_loss(0)).await;
        assert_eq!(reopened.read(|image| (image.whole, image.last())), (true, Some(log_id(ENTRIES))));
    }
}

#[test]
fn a_journal_of_a_later_version_is_refused_and_left_alone() {
    let disk = MemoryDisk::default();
    let unknown_record = frame::seal(0, &[1, 99]);
    disk.replace(JOURNAL, &unknown_record).unwrap();
    assert!(load(&disk, u64::MAX).is_err() && load(&disk, 0).is_err());
    assert_eq!(disk.read(JOURNAL).unwrap().unwrap(), unknown_record);
}

#[tokio::test(start_paused = true)]
async fn what_raft_saves_truncates_and_purges_survives_a_power_loss() {
    let (disk, mut store) = filled().await;
    let length = disk.length(JOURNAL).unwrap();
    let vote = Vote::new(Era(1 << 24).first_term(), NodeId(2));
    save_snapshot(&store, 50).await;
    save_snapshot(&store, 40).await;
    store.purge(log_id(50)).await.unwrap();
    store.truncate_after(Some(log_id(60))).await.unwrap();
    store.save_vote(&vote).await.unwrap();
    assert!(disk.length(JOURNAL).unwrap() < length / 10);

    let mut store = open(&disk.after_power_loss(0)).await;
    assert_eq!((store.read_vote().await.unwrap(), store.lineage()), (Some(vote), Lineage(1)));
    let entries = store.try_get_log_entries(..).await.unwrap();
    assert!(entries.iter().map(|entry| entry.log_id).eq((51..=60).map(log_id)));
    assert!(store.read(|image| image.whole));
}

#[test]
fn a_journal_that_is_rewritten_in_pieces_is_whole_only_with_all_of_them() {
    const COMMANDS: u64 = 20;
    let command = |index: u64| {
        let part = PartCopies {
            shard: ShardId(0),
            name: Digest::default(),
            bytes: index,
            changes: Digest::default(),
            ids: Some(IdBits::default()),
            holders: Vec::new(),
        };
        Arc::new(Command::commit(Commit { parts: vec![part; 400], ..Commit::default() }))
    };
    let mut image = Image::default();
    image.apply(JournalRecord::Whole);
    for index in 0..COMMANDS {
        let payload = EntryPayload::Normal(Proposal::Decoded(command(index)));
        image.apply(JournalRecord::Entry(Entry { log_id: log_id(index), payload }));
    }
    let disk = MemoryDisk::default();
    // The second round rewrites the journal from its own map.
    for _ in 0..2 {
        assert!(Journal::replace(&disk, &image.records()).unwrap().frames > 3);
        image = load(&disk.after_power_loss(0), 0).unwrap();
        let is_intact = |entry: &Entry| matches!(&entry.payload, EntryPayload::Normal(it) if it.command() == command(entry.log_id.index));
        assert!(image.whole && image.entries(..).into_iter().filter(is_intact).count() as u64 == COMMANDS);
    }
    let journal = disk.read(JOURNAL).unwrap().unwrap();
    for cut in (0..journal.len()).step_by(10_000) {
        assert!(matches!(verdict(&journal[..cut]), (false, _) | (true, COMMANDS)), "cut at {cut}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_is_kept_only_if_it_leads_up_to_the_snapshot() {
    for (covered, last, entries) in [(50, ENTRIES - 1, ENTRIES), (2 * ENTRIES, 2 * ENTRIES, 0)] {
        let (disk, store) = filled().await;
        save_snapshot(&store, covered).await;
        let kept =
            open(&disk).await.read(|image| (image.whole, image.last(), image.entries(..).len() as u64));
        assert_eq!(kept, (true, Some(log_id(last)), entries));
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_of_members_is_recorded_when_the_next_is_written() {
    let disk = Arc::new(MemoryDisk::default());
    let bootstrap_disk = Arc::new(MemoryDisk::default());
    let env = Env::simulated(disk, 0);
    let store = Store::open(&env, bootstrap_disk.clone()).await.unwrap();
    let change = |index| {
        let payload = EntryPayload::Membership(BTreeMap::from([(NodeId(1), BasicNode::default())]).into());
        JournalRecord::Entry(Entry { log_id: log_id(index), payload })
    };
    for (record, recorded) in
        [(change(0), None), (entry(1), None), (change(2), Some(0)), (change(3), Some(2))]
    {
        store.write([record]);
        store.flush().await;
        assert_eq!(
            Marks::open(&env, bootstrap_disk.clone()).await.unwrap().founded().map(|tip| tip.index),
            recorded
        );
    }
}

#[test]
fn a_whole_sector_of_zeros_or_a_zeroed_header_is_a_torn_write_but_fewer_zeros_are_damage() {
    for (zeroed, is_torn) in [(100..612, true), (100..611, false), (0..8, true)] {
        let mut tail = frame::seal(7, &[1; 2000]);
        tail[zeroed.clone()].fill(0);
        assert_eq!(frame::is_torn(7, &tail), is_torn, "{zeroed:?}");
    }
}

/// A journal of about a mebibyte.
fn write_large_journal(disk: &dyn Disk) -> u64 {
    let (name, changes, ids, holders) = Default::default();
    let part = PartCopies { shard: ShardId(0), name, bytes: 0, changes, ids, holders };
    let command = Arc::new(Command::commit(Commit { parts: vec![part; 400], ..Commit::default() }));
    let payload = EntryPayload::Normal(Proposal::Decoded(command));
    let entry = |index| JournalRecord::Entry(Entry { log_id: log_id(index), payload: payload.clone() });
    Journal::replace(disk, &Vec::from_iter((0..20).map(entry))).unwrap().bytes
}

/// A file takes room for as long as it is mapped. The snapshot that would end that may need this very room.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_mapped_journal_gives_up_its_room_when_it_is_rewritten() {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(tideline_runtime::RealDisk::open(folder.path().into()).unwrap());
    let bytes = write_large_journal(&*disk);
    let env = Env::simulated(disk, 0);
    env.memory.set_limit(bytes);
    let store = Store::open(&env, Arc::new(MemoryDisk::default())).await.unwrap();
    let commands = || encode(&store.read(|image| image.entries(..)));
    let before = commands();
    store.write([JournalRecord::Whole]);
    store.flush().await;
    assert!(commands() == before);
    let deleted = format!("{} (deleted)", folder.path().join(JOURNAL).display());
    let began = Instant::now();
    while std::fs::read_to_string("/proc/self/maps").unwrap().contains(&deleted) {
        assert!(began.elapsed() < Duration::from_secs(30), "the old journal is still mapped");
        sleep(Duration::from_millis(10)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn the_spare_file_leaves_room_to_compact_the_log() {
    const SNAPSHOT_BYTES: u64 = 20 << 20;
    let disk = MemoryDisk::default();
    let bytes = write_large_journal(&disk);
    let store = open(&disk).await;
    disk.replace(SNAPSHOT, &vec![0; SNAPSHOT_BYTES as usize]).unwrap();
    disk.set_capacity(Some(disk.used_bytes() + SNAPSHOT_BYTES + bytes / 2));
    store.write([JournalRecord::Whole]);
    store.flush().await;
    assert!(disk.free_bytes().unwrap() > SNAPSHOT_BYTES, "no room is left for the next snapshot");
}

#[tokio::test(start_paused = true)]
async fn no_copy_of_an_abandoned_log_replaces_an_earlier_one() {
    let (disk, store) = filled().await;
    compact(&store, ENTRIES - 1).await;
    let mut journals = vec![disk.read(JOURNAL).unwrap()];
    store.quarantine().await;
    journals.push(disk.read(JOURNAL).unwrap());
    drop(store);
    open(&disk).await.quarantine().await;
    for (suffix, journal) in ["abandoned", "2.abandoned"].into_iter().zip(journals) {
        assert!(disk.read(&format!("{JOURNAL}.{suffix}")).unwrap() == journal, "{suffix} is another log");
        assert_eq!(disk.length(&format!("{SNAPSHOT}.{suffix}")).is_ok(), suffix == "abandoned");
    }
}

#[test]
fn the_spare_file_takes_its_room_on_a_file_system_that_compresses() {
    for earlier in [None, Some(vec![0xff; 1 << 20])] {
        let disk = MemoryDisk::default();
        earlier.inspect(|content| disk.replace("log/spare", content).unwrap());
        for journal_bytes in [1_001, 200_003] {
            spare::grow(&disk, journal_bytes).unwrap();
        }
        let file = disk.read("log/spare").unwrap().unwrap();
        let words = std::collections::BTreeSet::from_iter(file.chunks_exact(8));
        assert!(file.len() > 200_003 && words.len() == file.len() / 8, "its content repeats");
    }
}
