//! What acknowledged writes cost to apply, save and open again must stay in proportion to their size.
//!
//! These tests count the allocations and the CPU time of the whole process, so they have a program of their
//! own and take turns.

use std::alloc::System;
use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};
use tideline_index::{RewriteCost, Settings, ShardStore, memory_to_prepare, prepare};
use tideline_model::{
    AttributeKind, Change, Digest, Document, Edit, Filter, Operation, Patch, Schema, Scope, Snapshot, Value,
    Write,
};
use tideline_runtime::{Disk, MemoryDisk, RealDisk, process_cpu_time};

#[path = "limits/history.rs"]
mod history;
#[path = "limits/reservations.rs"]
mod reservations;

static HEAP: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
static TURN: Mutex<()> = Mutex::new(());

fn open(disk: &MemoryDisk) -> ShardStore {
    ShardStore::open(Arc::new(disk.clone()), "shard", Schema::default(), Settings::default()).unwrap()
}

fn apply(shard: &ShardStore, changes: &[Change]) {
    shard.apply(Snapshot(shard.applied().0 + 1), prepare(&Schema::default(), changes)).unwrap();
}

fn upsert(id: impl ToString, attributes: impl IntoIterator<Item = (String, Value)>) -> Change {
    let attributes = attributes.into_iter().collect();
    Change::Upsert(Document { id: id.to_string().into(), attributes, ..Document::default() })
}

fn bare(count: usize) -> Vec<Change> {
    (0..count).map(|id| upsert(id, [])).collect()
}

/// Patches of the tags of the first `count` documents, which share one edit.
fn patches(count: usize, operation: Operation) -> Vec<Change> {
    let edit = Arc::new(Edit::new([("tags".to_owned(), operation)].into()));
    (0..count).map(|id| Change::Patch(Patch::new(id.to_string().into(), edit.clone()))).collect()
}

fn tagged(shard: &ShardStore, tag: &str) -> u32 {
    let filter = Filter::In { attribute: "tags".into(), values: [Value::Keyword(tag.into())].into() };
    let view = shard.view(shard.applied());
    view.segments().unwrap().iter().map(|it| it.passing(Some(&filter), &|| false).unwrap().len()).sum()
}

#[test]
fn a_long_keyword_is_not_copied_for_each_patched_document() {
    let _turn = TURN.lock();
    let word = "x".repeat(1 << 20);
    let amend = Operation::Amend { remove: Vec::new(), add: vec![word.clone()] };
    for operation in [amend, Operation::Set(Value::Keywords(vec![word.clone()]))] {
        let disk = MemoryDisk::default();
        let shard = open(&disk);
        apply(&shard, &bare(1000));
        let patches = patches(1000, operation);
        let region = Region::new(HEAP);
        apply(&shard, &patches);
        shard.checkpoint().unwrap();
        assert_eq!(tagged(&open(&disk), &word), 1000);
        let copies = region.change().bytes_allocated / word.len();
        assert!(copies < 100, "{copies} copies");
        assert!(memory_to_prepare(&Schema::default(), &patches) > 2 * word.len() as u64);
        assert!(shard.heap_bytes() > 2 * word.len() as u64, "the edit and the column count");
    }
}

/// The CPU time for opening a shard and reading its document, whose full list has been amended so often.
fn time_to_open_after(amendments: usize) -> Duration {
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    let words = Vec::from_iter((0..Value::MAX_KEYWORDS).map(|number| format!("{number:x}")));
    apply(&shard, &[upsert(0, [("tags".to_owned(), Value::Keywords(words.clone()))])]);
    shard.checkpoint().unwrap();
    let amend = Operation::Amend { remove: vec!["0".into()], add: vec!["0".into(), "too many".into()] };
    (0..amendments).for_each(|_| apply(&shard, &patches(1, amend.clone())));
    shard.checkpoint().unwrap();

    let began = process_cpu_time();
    let shard = open(&disk);
    let document = shard.view(shard.applied()).document(&"0".into()).unwrap().unwrap();
    let time = process_cpu_time() - began;
    assert_eq!(document.attributes["tags"], Value::Keywords([&words[1..], &words[..1]].concat()));
    assert_eq!(["0", "1", "too many"].map(|tag| tagged(&shard, tag)), [1, 1, 0]);
    time
}

/// If each amendment read the list, a thousand would take hundreds of times as long as one.
#[test]
fn a_long_list_is_not_read_again_for_each_amendment() {
    let _turn = TURN.lock();
    let [one, thousand] = [1, 1000].map(time_to_open_after);
    assert!(thousand < 30 * one, "{thousand:?} against {one:?}");
}

/// The bytes that are allocated to erase one document of so many versions.
fn allocated_to_erase(versions: usize) -> usize {
    let shard = open(&MemoryDisk::default());
    (0..versions).for_each(|_| apply(&shard, &bare(1)));
    apply(&shard, &[Change::Purge("0".into())]);
    let region = Region::new(HEAP);
    shard.checkpoint().unwrap();
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
    region.change().bytes_allocated
}

#[test]
fn a_purged_documents_changes_are_not_listed_again_for_each_version() {
    let _turn = TURN.lock();
    let [few, many] = [500, 4000].map(allocated_to_erase);
    assert!(many < 16 * few, "{many} bytes against {few}");
}

#[test]
fn text_attributes_take_no_room_for_documents_that_lack_them() {
    const DOCUMENTS: usize = 10_000;
    const MOST_BYTES: u64 = 200 * DOCUMENTS as u64;
    let _turn = TURN.lock();
    let rich = [upsert("rich", (0..256).map(|number| (format!("field{number}"), Value::Text("x".into()))))];
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    apply(&shard, &[&rich[..], &bare(DOCUMENTS)].concat());
    assert!(shard.heap_bytes() < MOST_BYTES, "{} bytes before the checkpoint", shard.heap_bytes());
    assert!(
        shard.memory_to_checkpoint() > 2 * shard.unsaved_bytes(),
        "rows are built, encoded and read back"
    );
    shard.checkpoint().unwrap();
    assert!(shard.stored_bytes() < MOST_BYTES);

    let shard = open(&disk);
    assert!(shard.heap_bytes() < MOST_BYTES, "{} bytes after opening", shard.heap_bytes());
    apply(&shard, &[Change::Purge("0".into())]);
    shard.checkpoint().unwrap();
    let erased = shard.erase_once_within(|cost| {
        assert!(cost.memory_bytes < 2 * MOST_BYTES, "{cost:?}");
        Ok(())
    });
    erased.unwrap();
}

#[test]
fn the_attributes_of_documents_count_in_the_memory_to_index_them() {
    let _turn = TURN.lock();
    let words = Vec::from_iter((0..50_000).map(|number| number.to_string()));
    let changes = [upsert(0, [("tags".to_owned(), Value::Keywords(words))])];
    assert!(memory_to_prepare(&Schema::default(), &changes) > 50_000 * 64);
}

#[test]
fn the_tokens_of_a_huge_text_count_in_the_memory_to_index_it() {
    let _turn = TURN.lock();
    let text = "a ".repeat(2 << 20);
    let least_bytes = 8 * text.len() as u64;
    let changes = [Change::Upsert(Document { id: "a".into(), text, ..Document::default() })];
    assert!(memory_to_prepare(&Schema::default(), &changes) > least_bytes, "its tokens are not counted");
}

fn with_text(text: String) -> [Change; 1] {
    [Change::Upsert(Document { id: "a".into(), text, ..Document::default() })]
}

/// The most that `work` adds to the heap. It is sampled, so a busy machine can only make it seem less.
fn peak_bytes(work: impl FnOnce() + Send) -> usize {
    let held = || {
        let allocated = HEAP.stats().bytes_allocated;
        allocated.saturating_sub(HEAP.stats().bytes_deallocated)
    };
    let before = held();
    std::thread::scope(|scope| {
        let worker = scope.spawn(work);
        let mut peak = before;
        while !worker.is_finished() {
            peak = peak.max(held());
            std::thread::sleep(Duration::from_micros(200));
        }
        peak - before
    })
}

/// An earlier program may have acknowledged such a text, which can then no longer be refused.
#[test]
fn a_huge_text_of_one_word_is_indexed_saved_and_rewritten_in_little_memory() {
    let _turn = TURN.lock();
    let changes = with_text("a ".repeat(16 << 20));
    let disk = MemoryDisk::default();
    let bytes = peak_bytes(|| {
        let shard = open(&disk);
        apply(&shard, &changes);
        apply(&shard, &bare(1));
        shard.checkpoint().unwrap();
        apply(&shard, &[Change::Purge("0".into())]);
        shard.checkpoint().unwrap();
        open(&disk).erase_once().unwrap();
    });
    // The compressor's buffer is as large as the text, though it is hardly touched.
    assert!(bytes < 2 * changes[0].document().unwrap().text.len(), "{bytes} bytes");
}

#[test]
fn the_distinct_words_of_a_huge_text_count_in_the_memory_to_index_it() {
    let _turn = TURN.lock();
    let changes = with_text((0..1 << 20).map(|number| format!("{number:x} ")).collect());
    let bytes = peak_bytes(|| drop(prepare(&Schema::default(), &changes)));
    let reserved = memory_to_prepare(&Schema::default(), &changes);
    assert!(bytes < reserved as usize, "{bytes} bytes against {reserved}");
}

/// Release 0.3.0 acknowledged a text if there was room for four times its size.
#[test]
fn a_text_of_distinct_words_is_indexed_in_four_times_its_size() {
    let _turn = TURN.lock();
    let changes = with_text((0..1 << 20).map(|number| format!("{number:x} ")).collect());
    let bytes = peak_bytes(|| drop(prepare(&Schema::default(), &changes)));
    let reserved = 4 * changes[0].document().unwrap().text.len();
    assert!(bytes < reserved, "{bytes} bytes are more than an earlier program reserved");
}

#[test]
fn an_attribute_of_distinct_words_is_indexed_in_four_times_its_size() {
    let _turn = TURN.lock();
    let text: String = (0..1 << 20).map(|number| format!("{number:x} ")).collect();
    let reserved = 4 * text.len();
    let changes = [upsert("a", [("note".to_owned(), Value::Text(text))])];
    let bytes = peak_bytes(|| drop(prepare(&Schema::default(), &changes)));
    assert!(bytes < reserved, "{bytes} bytes are more than an earlier program reserved");
}

#[test]
fn the_checkpoint_of_a_text_of_distinct_words_does_not_build_its_index_again() {
    let _turn = TURN.lock();
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
    let settings = Settings { max_segment_bytes: 4 << 20, ..Settings::default() };
    let shard = ShardStore::open(disk, "shard", Schema::default(), settings).unwrap();
    apply(&shard, &with_text((0..1 << 20).map(|number| format!("{number:x} ")).collect()));
    let index_bytes = shard.unsaved_bytes() as usize;
    let bytes = peak_bytes(|| _ = shard.checkpoint().unwrap());
    assert!(bytes < index_bytes / 2, "{bytes} bytes on top of {index_bytes}");
    let view = shard.view(shard.applied());
    assert!(view.is_in_memory(), "the first search would have to read the file");
}

#[test]
fn a_merge_of_documents_that_have_only_a_long_id_stays_within_what_it_reserves() {
    let _turn = TURN.lock();
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
    let shard = ShardStore::open(disk, "shard", Schema::default(), Settings::default()).unwrap();
    for ids in [0..20_000, 20_000..40_000] {
        apply(&shard, &Vec::from_iter(ids.map(|id| upsert(format!("{id:0100}"), []))));
        shard.checkpoint().unwrap();
    }
    let costs = Mutex::new(Vec::new());
    let reserve = |cost: RewriteCost| {
        costs.lock().push(cost.memory_bytes as usize);
        Ok(())
    };
    let bytes = peak_bytes(|| assert!(shard.merge_once_within(reserve).unwrap()));
    let reserved = costs.lock()[0];
    assert!(bytes < reserved, "{bytes} bytes against {reserved}");
}

#[test]
fn ordinary_text_counts_by_its_size_alone() {
    let _turn = TURN.lock();
    let english = (0..400_000).map(|number| format!("of the w{:x} ", number % 40_000)).collect();
    let chinese = (0..1 << 20).filter_map(|number| char::from_u32(0x4e00 + number % 5000)).collect();
    for text in [english, chinese] {
        let most_bytes = 4 * String::len(&text) as u64 + 1000;
        assert!(memory_to_prepare(&Schema::default(), &with_text(text)) < most_bytes);
    }
}

#[test]
fn deletes_that_remove_nothing_leave_their_ids_on_the_disk() {
    let _turn = TURN.lock();
    let delete = |id: String| Change::Delete(id.into());
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    let id = |number| format!("{number:0200}");
    let mut writes = vec![Vec::from_iter((0..10).map(|number| upsert(id(number), [])))];
    writes.extend((0..10).map(|round| (0..1000).map(|number| delete(id(round * 500 + number))).collect()));
    for changes in &writes {
        apply(&shard, changes);
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {}
    }
    let numbered = (1..).map(Snapshot).zip(writes.into_iter().map(Write::new));
    let numbered = Vec::from_iter(numbered);

    let region = Region::new(HEAP);
    let shard = open(&disk);
    let heap = region.change();
    let view = shard.view(shard.applied());
    let chain = numbered.iter().fold(Digest::default(), |chain, it| chain.then(it.0, it.1.digest()));
    assert_eq!(view.digest().unwrap(), chain);
    assert!(view.history(Snapshot(0), usize::MAX).unwrap().writes == numbered);
    assert!(shard.view(Snapshot(1)).document(&id(0).into()).unwrap().is_some() && !view.has(&id(0).into()));
    // This disk maps a file by copying it to the heap.
    let held_bytes =
        ((heap.bytes_allocated - heap.bytes_deallocated) as u64).saturating_sub(shard.stored_bytes());
    let bytes = shard.heap_bytes().max(held_bytes) / 10_000;
    assert!(bytes < 100, "{bytes} bytes for each");
}

#[test]
fn patches_that_later_ones_have_replaced_take_no_memory() {
    let _turn = TURN.lock();
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    apply(&shard, &bare(1000));
    let heap_after = |rounds: i64| {
        (0..rounds).for_each(|round| apply(&shard, &patches(1000, Operation::Set(Value::Integer(round)))));
        shard.checkpoint().unwrap();
        open(&disk).heap_bytes()
    };
    let [some, many] = [20, 100].map(heap_after);
    assert!(many < some + 100_000, "100,000 more patches took the heap from {some} to {many} bytes");
}

#[test]
fn purges_that_remove_nothing_leave_their_ids_on_the_disk() {
    let _turn = TURN.lock();
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    apply(&shard, &Vec::from_iter((0..1000).map(|id| Change::Purge(format!("{id:0200}").into()))));
    shard.checkpoint().unwrap();
    assert!(open(&disk).heap_bytes() < 1000 * 100, "purges of absent ids stay in memory");
}

/// Looking a purged id up allocates, so the allocations show whether that is done.
#[test]
fn an_old_snapshot_of_a_matter_does_not_look_up_the_purges_of_another() {
    let _turn = TURN.lock();
    let attributes = [("matter".to_owned(), AttributeKind::Keyword)].into();
    let schema = Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() };
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), "shard", schema.clone(), Settings::default());
    let shard = shard.unwrap();
    let matter = |id: usize| Value::Keyword(if id < 10 { "own" } else { "closed" }.into());
    let upserts = Vec::from_iter((0..5000).map(|id| upsert(id, [("matter".to_owned(), matter(id))])));
    let purges = Vec::from_iter((10..5000).map(|id| Change::Purge(id.to_string().into())));
    shard.apply(Snapshot(1), prepare(&schema, &upserts)).unwrap();
    shard.apply(Snapshot(2), prepare(&schema, &purges)).unwrap();
    shard.checkpoint().unwrap();
    while shard.erased_through() < Snapshot(2) {
        shard.erase_once().unwrap();
    }
    let old =
        |id| shard.view(Snapshot(1)).within(Some(&Scope { attribute: "matter".into(), value: matter(id) }));
    assert!(old(10).segments().is_err());
    assert_eq!(old(10).remains().1, 4990);
    let region = Region::new(HEAP);
    assert_eq!(old(0).segments().unwrap().iter().map(|it| it.visible().len()).sum::<u32>(), 10);
    assert!(region.change().allocations < 500, "{:?}", region.change());
}

/// Most purges here are idle. The others end a version, follow a plain delete, or follow a purge and a new upsert.
#[test]
fn purges_that_erase_something_still_do_among_many_that_do_not() {
    let _turn = TURN.lock();
    let purges = |ids: Range<usize>| Vec::from_iter(ids.map(|id| Change::Purge(id.to_string().into())));
    let secret = |id| upsert(id, [("note".to_owned(), Value::Keyword("secret".into()))]);
    let writes = [
        Vec::from_iter((0..3).map(secret)),
        [vec![Change::Delete("1".into())], purges(2..1000)].concat(),
        [patches(1, Operation::Set(Value::Keyword("secret".into()))), vec![secret(2), secret(3)]].concat(),
        purges(0..1000),
        purges(0..1000),
    ];
    // Each bit says whether the shard is saved and opened again after that write.
    for saves in 16..32 {
        let disk = MemoryDisk::default();
        let mut shard = open(&disk);
        let mut chain = Digest::default();
        for (place, changes) in writes.iter().enumerate() {
            apply(&shard, changes);
            chain = chain.then(shard.applied(), Write::new(changes.clone()).digest());
            if saves >> place & 1 == 1 {
                shard.checkpoint().unwrap();
                while shard.merge_once().unwrap() {}
                shard = open(&disk);
            }
        }
        let is_refused = |at, id: &str| shard.view(Snapshot(at)).document(&id.into()).is_err();
        assert!(
            [(1, "0"), (1, "1"), (1, "2"), (3, "2"), (3, "3")].iter().all(|&(at, id)| is_refused(at, id))
        );
        while shard.erased_through() < shard.durable() {
            shard.erase_once().unwrap();
        }
        for (path, _) in disk.files() {
            let content = disk.read(&path).unwrap().unwrap();
            assert!(!content.windows(6).any(|it| it == b"secret"), "{path} after {saves:b}");
        }
        let view = open(&disk).view(shard.applied());
        let history = view.history(Snapshot(0), usize::MAX).unwrap().writes;
        assert_eq!(history.iter().fold(Digest::default(), |all, it| all.then(it.0, it.1.digest())), chain);
        assert_eq!((view.digest().unwrap(), view.unexplained_erasures().unwrap().len()), (chain, 0));
    }
}

#[test]
fn a_cancelled_search_stops_building_a_patched_column() {
    let _turn = TURN.lock();
    let shard = open(&MemoryDisk::default());
    apply(&shard, &bare(1000));
    let add = Vec::from_iter((0..1000).map(|number| number.to_string()));
    apply(&shard, &patches(1000, Operation::Amend { remove: Vec::new(), add }));
    let view = shard.view(shard.applied());
    let region = Region::new(HEAP);
    for segment in view.segments().unwrap() {
        let has_begun = Cell::new(false);
        _ = segment.passing(Some(&Filter::Exists("tags".into())), &|| has_begun.replace(true));
    }
    assert!(region.change().bytes_allocated < 1 << 20, "the whole column was built");
    assert_eq!(["0", "999", "1000"].map(|tag| tagged(&shard, tag)), [1000, 1000, 0]);
}

#[test]
fn saved_patches_are_read_in_pieces_that_are_far_smaller_than_their_file() {
    let _turn = TURN.lock();
    for id_length in [4, 250] {
        let folder = tempfile::tempdir().unwrap();
        let disk = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
        let settings = Settings { sweep_bytes: 1, ..Settings::default() };
        let shard = ShardStore::open(disk, "shard", Schema::default(), settings).unwrap();
        let ids = Vec::from_iter((0..1000).map(|number| format!("{number:0id_length$}")));
        apply(&shard, &Vec::from_iter(ids.iter().map(|id| upsert(id, []))));
        for round in 0..70 {
            let edit =
                Arc::new(Edit::new([("tag".to_owned(), Operation::Set(Value::Integer(round)))].into()));
            let patch = |id: &String| Change::Patch(Patch::new(id.as_str().into(), edit.clone()));
            apply(&shard, &Vec::from_iter(ids.iter().map(patch)));
        }
        let view = || shard.view(shard.applied());
        let read = || (view().digest().unwrap(), view().history(Snapshot(0), usize::MAX).unwrap().writes);
        let unsaved = read();
        shard.checkpoint().unwrap();
        assert!(read() == unsaved);
        let reserved = view().memory_to_read_history(Snapshot(0));
        let bytes = peak_bytes(|| _ = view().digest().unwrap()) as u64;
        assert!(bytes.max(reserved) < shard.stored_bytes() / 2, "{bytes} bytes, and {reserved} reserved");
    }
}

#[test]
fn the_room_that_is_kept_to_delete_documents_is_about_what_their_deletes_take() {
    let _turn = TURN.lock();
    let shard = open(&MemoryDisk::default());
    apply(&shard, &bare(10_000));
    shard.checkpoint().unwrap();
    let owed_bytes = shard.removal_bytes().owed;
    let before = shard.heap_bytes();
    apply(&shard, &Vec::from_iter((1..10_000).map(|id| Change::Delete(id.to_string().into()))));
    shard.checkpoint().unwrap();
    let taken = shard.heap_bytes() - before;
    assert!(taken.abs_diff(owed_bytes) < owed_bytes / 10, "{taken} bytes against {owed_bytes}");
}

#[test]
fn old_versions_take_no_memory() {
    const DOCUMENTS: usize = 2000;
    let _turn = TURN.lock();
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
    let region = Region::new(HEAP);
    let shard = ShardStore::open(disk, "shard", Schema::default(), Settings::default()).unwrap();
    let heap_after = |rounds: usize| {
        for _ in 0..rounds {
            apply(&shard, &bare(DOCUMENTS));
            shard.checkpoint().unwrap();
            while shard.merge_once().unwrap() {}
        }
        assert_eq!(shard.view(Snapshot(1)).segments().unwrap()[0].visible().len() as usize, DOCUMENTS);
        // Each pass of the scrub frees what has not been used since the last.
        (0..2).for_each(|_| assert!(shard.scrub(u64::MAX).unwrap()));
        region.change().bytes_allocated - region.change().bytes_deallocated
    };
    let [few, many] = [2, 60].map(heap_after);
    assert!(many < few + 60 * DOCUMENTS, "{few} bytes became {many}, which is over one for each old version");
}
