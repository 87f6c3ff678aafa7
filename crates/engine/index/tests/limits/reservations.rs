//! Compares what each kind of work reserves with the most that it really has allocated.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tempfile::TempDir;
use tideline_corpus::{Corpus, Firm, Shape};
use tideline_index::{PreparedWrite, RewriteCost, Settings, ShardStore, memory_to_prepare, prepare};
use tideline_model::{
    Change, Error, ErrorCode, Filter, Operation, Room, Schema, Scope, Snapshot, Value, Write,
};
use tideline_postings::{Pacer, run_steps};
use tideline_runtime::{Disk, RealDisk};

use crate::{HEAP, TURN, bare, patches, upsert};

const MIB: u64 = 1 << 20;
/// No estimate counts the buffers of a fixed size with which files are read and written.
const BUFFER_BYTES: u64 = 4 * MIB;

#[global_allocator]
static ALLOCATOR: Counting = Counting { now: AtomicU64::new(0), peak: AtomicU64::new(0) };

/// Adds the peak to what [`HEAP`] counts.
struct Counting {
    now: AtomicU64,
    peak: AtomicU64,
}

impl Counting {
    fn add(&self, bytes: usize) {
        self.peak.fetch_max(self.now.fetch_add(bytes as u64, Relaxed) + bytes as u64, Relaxed);
    }
}

#[allow(unsafe_code)]
// SAFETY: it passes every call on unchanged.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        self.add(layout.size());
        // SAFETY: the caller's promises hold for this call too.
        unsafe { HEAP.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        self.add(layout.size());
        // SAFETY: likewise.
        unsafe { HEAP.alloc_zeroed(layout) }
    }

    unsafe fn realloc(&self, address: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        self.add(bytes);
        self.now.fetch_sub(layout.size() as u64, Relaxed);
        // SAFETY: likewise.
        unsafe { HEAP.realloc(address, layout, bytes) }
    }

    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        self.now.fetch_sub(layout.size() as u64, Relaxed);
        // SAFETY: likewise.
        unsafe { HEAP.dealloc(address, layout) }
    }
}

/// Runs `work`, which returns what it reserved, and fails if it took more.
fn check(name: &str, work: impl FnOnce() -> u64) {
    let before = ALLOCATOR.now.load(Relaxed);
    ALLOCATOR.peak.store(before, Relaxed);
    let (reserved, taken) = (work(), ALLOCATOR.peak.load(Relaxed) - before);
    println!("{name}: reserved {} KiB, and took {}", reserved >> 10, taken >> 10);
    assert!(taken <= reserved + BUFFER_BYTES, "{name} takes more than it reserves");
}

/// Writes of three kinds: ordinary documents, bare ids, and one large write of patches.
fn workloads() -> [(&'static str, Schema, Vec<Vec<Change>>); 3] {
    let corpus = Corpus::new(tideline_corpus::Settings { documents: 2000, ..Default::default() });
    let documents = corpus.schema().validate_write(corpus.write(0..2000)).unwrap().changes;
    let tagging = patches(60_000, Operation::Set(Value::Keywords(vec!["hot".into()])));
    [
        ("documents", corpus.schema(), vec![documents]),
        ("ids", Schema::default(), vec![bare(100_000)]),
        ("patches", Schema::default(), vec![bare(60_000), tagging]),
    ]
}

/// A shard as a node of 128 MiB has it.
fn small_shard(schema: &Schema) -> (TempDir, ShardStore) {
    let folder = tempfile::tempdir().unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let settings =
        Settings { max_segment_bytes: 128 * MIB / 10, sweep_bytes: 2 << 20, ..Settings::default() };
    (folder, ShardStore::open(disk, "shard", schema.clone(), settings).unwrap())
}

fn apply(shard: &ShardStore, prepared: PreparedWrite) {
    shard.apply(Snapshot(shard.applied().0 + 1), prepared).unwrap();
}

fn whole_history(shard: &ShardStore) -> Vec<(Snapshot, Write)> {
    shard.view(shard.applied()).history(Snapshot(0), usize::MAX).unwrap().writes
}

#[test]
fn indexing_checkpoints_and_erasures_take_what_they_reserve_and_an_erasure_fits_its_pool() {
    let _turn = TURN.lock();
    for (name, schema, writes) in workloads() {
        let (_folder, shard) = small_shard(&schema);
        for changes in &writes {
            check(&format!("indexing {name}"), || {
                apply(&shard, prepare(&schema, &changes.clone()));
                memory_to_prepare(&schema, changes) + shard.memory_to_fold(changes)
            });
        }
        let reserved = shard.memory_to_checkpoint();
        check(&format!("saving {name}"), || shard.checkpoint().map(|_| reserved).unwrap());
        for (change, pool_bytes) in writes[0].iter().zip([u64::MAX, 128 * MIB / 20 * 3]) {
            apply(&shard, prepare(&schema, &[Change::Purge(change.id().clone())]));
            let before = (shard.checkpoint().unwrap(), whole_history(&shard));
            while shard.erased_through() < shard.durable() {
                check(&format!("erasing from {name} within {pool_bytes}"), || erase_once(&shard, pool_bytes));
            }
            assert!((shard.durable(), whole_history(&shard)) == before);
        }
    }
}

#[test]
fn a_loads_files_become_as_large_as_the_memory_allows_and_take_what_they_reserve() {
    const FILE_DOCUMENTS: u64 = 2200;
    const POOL_BYTES: u64 = 28 * MIB;
    let _turn = TURN.lock();
    let (documents, shape) = (8 * FILE_DOCUMENTS, Shape::Embedding);
    let corpus =
        Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 512, words: 60, shape });
    let (schema, folder) = (corpus.schema(), tempfile::tempdir().unwrap());
    let settings = Settings {
        max_segment_bytes: 24 * MIB,
        max_settling_memory_bytes: POOL_BYTES,
        min_vectors_for_basis: 2000,
        min_vector_file_bytes: 1,
        ..Settings::default()
    };
    let disk = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let shard = ShardStore::open(disk, "shard", schema.clone(), settings).unwrap();
    for first in (0..documents).step_by(FILE_DOCUMENTS as usize) {
        let write = schema.validate_write(corpus.write(first..first + FILE_DOCUMENTS)).unwrap();
        apply(&shard, prepare(&schema, &write.changes));
        shard.checkpoint().unwrap();
        while first == 0 && shard.merge_once().unwrap() {}
    }
    let segments_after_merging_within = |free_bytes: u64| {
        let (reserved, mut has_merged) = (Cell::new(0), true);
        let reserve = |cost: RewriteCost| {
            assert!(cost.memory_bytes <= POOL_BYTES, "an erasure could not rewrite that file whole");
            if cost.memory_bytes > free_bytes {
                return Err(Error::new(ErrorCode::MemoryFull, format!("{cost:?}")));
            }
            reserved.set(reserved.get() + cost.memory_bytes);
            Ok(())
        };
        while has_merged && shard.has_leftovers() {
            check("merging leftovers", || {
                has_merged = shard.merge_leftovers(reserve).is_ok();
                reserved.take()
            });
        }
        shard.view(shard.applied()).segments().unwrap().len()
    };
    let segments = [0, POOL_BYTES / 2, POOL_BYTES].map(segments_after_merging_within);
    assert!(matches!(segments, [8, 2..=4, 1]), "{segments:?}");
}

fn erase_once(shard: &ShardStore, pool_bytes: u64) -> u64 {
    let reserved = Cell::new(0);
    let reserve = |cost: RewriteCost| {
        reserved.set(cost.memory_bytes);
        (cost.memory_bytes <= pool_bytes)
            .then_some(())
            .ok_or(Error::new(ErrorCode::MemoryFull, format!("{cost:?}")))
    };
    shard.erase_once_within(reserve).map(|()| reserved.get()).unwrap()
}

#[test]
fn a_write_is_indexed_and_read_back_in_pieces_that_take_little() {
    let _turn = TURN.lock();
    for (name, schema, writes) in workloads() {
        let [(_folder, shard), (_other, whole)] = [(); 2].map(|()| small_shard(&schema));
        for changes in &writes {
            let mut prepared = PreparedWrite::default();
            for piece in changes.chunks(changes.len() / 8) {
                let mut piece = prepare(&schema, piece);
                shard.spill(&mut piece);
                prepared.add_piece(piece);
            }
            apply(&shard, prepared);
            apply(&whole, prepare(&schema, changes));
        }
        assert!(name != "documents" || shard.heap_bytes() < whole.heap_bytes() / 2, "the bulk is in files");
        let reserved = shard.memory_to_checkpoint();
        check(&format!("saving pieces of {name}"), || shard.checkpoint().map(|_| reserved).unwrap());

        let (view, mut from, mut read) = (shard.view(shard.applied()), (Snapshot(0), None), Vec::new());
        while from.0 < shard.applied() {
            let mut page = None;
            check(&format!("a page of {name}"), || {
                page = view.history_in_pieces(from.clone(), MIB as usize, MIB as usize).ok();
                // A page of tiny changes takes a few times the size that it counts for.
                3 * MIB + view.memory_to_read_history(from.0)
            });
            let page = page.unwrap();
            from = (page.through, page.through_id);
            read.extend(page.writes);
        }
        let changes = |writes: Vec<(Snapshot, Write)>| {
            Vec::from_iter(
                writes
                    .into_iter()
                    .flat_map(|(number, it)| it.changes.into_iter().map(move |it| (number, it))),
            )
        };
        assert!(read.len() > writes.len() && changes(read) == changes(whole_history(&whole)));
    }
}

/// The tags of 10,000 documents, of which the first have also been upserted with some. Each round gives most of them
/// `at_once` more, and takes an earlier one away from a few.
struct Tagging {
    folder: TempDir,
    expected: BTreeMap<String, BTreeSet<usize>>,
}

impl Tagging {
    const DOCUMENTS: usize = 10_000;

    fn open(&self) -> ShardStore {
        let disk = Arc::new(RealDisk::open(self.folder.path().into()).unwrap());
        ShardStore::open(disk, "shard", Schema::default(), Settings::default()).unwrap()
    }

    fn amend(
        &mut self,
        shard: &ShardStore,
        remove: Vec<String>,
        add: Vec<String>,
        is_named: impl Fn(usize) -> bool,
    ) {
        let named = Vec::from_iter((0..Self::DOCUMENTS).filter(|&it| is_named(it)));
        remove
            .iter()
            .for_each(|tag| self.expected.entry(tag.clone()).or_default().retain(|&it| !is_named(it)));
        add.iter().for_each(|tag| self.expected.entry(tag.clone()).or_default().extend(&named));
        let all = patches(Self::DOCUMENTS, Operation::Amend { remove, add });
        apply(shard, prepare(&Schema::default(), &Vec::from_iter(named.iter().map(|&it| all[it].clone()))));
    }

    fn assert_found_in(&self, shard: &ShardStore) {
        let view = shard.view(shard.applied());
        for (tag, expected) in &self.expected {
            let filter =
                Filter::In { attribute: "tags".into(), values: [Value::Keyword(tag.clone())].into() };
            let mut found = BTreeSet::new();
            for segment in view.segments().unwrap() {
                let passing = segment.passing(Some(&filter), &|| false).unwrap();
                found.extend(passing.iter().map(|it| segment.id(it).parse::<usize>().unwrap()));
            }
            assert!(found == *expected, "{tag}");
        }
    }
}

#[test]
fn many_tags_are_saved_within_the_reservation_and_opened_in_the_memory_that_they_keep() {
    let _turn = TURN.lock();
    for (rounds, at_once) in [(6, 60), (40, 1)] {
        let tag = |number: usize| format!("tag {number}");
        let own = |id| (id < 3000).then(|| ("tags".to_owned(), Value::Keywords(vec![tag(0), "own".into()])));
        let expected = [tag(0), "own".into()].map(|it| (it, (0..3000).collect())).into();
        let mut tagging = Tagging { folder: tempfile::tempdir().unwrap(), expected };
        let shard = tagging.open();
        let documents = Vec::from_iter((0..Tagging::DOCUMENTS).map(|id| upsert(id, own(id))));
        apply(&shard, prepare(&Schema::default(), &documents));
        shard.checkpoint().unwrap();
        for round in 0..rounds {
            let new = (round * at_once..(round + 1) * at_once).map(tag).collect();
            tagging.amend(&shard, Vec::new(), new, |id| id % 7 != round % 7);
            tagging.amend(&shard, vec![tag(round)], Vec::new(), |id| id % 50 == round);
            if round + 2 >= rounds || round % 4 == 0 {
                check("saving tags", || (shard.memory_to_checkpoint(), shard.checkpoint().unwrap()).0);
            }
        }
        tagging.assert_found_in(&shard);
        drop(shard);
        check("opening tags", || tagging.open().heap_bytes() + 2 * MIB);
        tagging.assert_found_in(&tagging.open());
    }
}

/// One document's list has been amended 200 times by 200 KB, and a later `set` lets the log forget all that.
fn long_amended_list() -> (TempDir, ShardStore, Snapshot, Value) {
    let (schema, (folder, shard)) = (Schema::default(), small_shard(&Schema::default()));
    apply(&shard, prepare(&schema, &bare(1)));
    let words = |round: usize| Vec::from_iter((0..100).map(|word| format!("{round:01000}-{word}")));
    let mut operations = Vec::from_iter(
        (1..=200).map(|round| Operation::Amend { remove: words(round - 1), add: words(round) }),
    );
    let old = Snapshot(shard.applied().0 + operations.len() as u64);
    operations.extend((0..60).map(|round| Operation::Set(Value::Keywords(words(round)))));
    for (count, operation) in (1..).zip(operations) {
        apply(&shard, prepare(&schema, &patches(1, operation)));
        if count % 10 == 0 {
            shard.checkpoint().unwrap();
        }
    }
    while shard.merge_once().unwrap() {}
    (folder, shard, old, Value::Keywords(words(200)))
}

#[test]
fn an_old_snapshot_holds_no_more_of_a_lists_amendments_than_it_reserves() {
    let _turn = TURN.lock();
    let (_folder, shard, old, list) = long_amended_list();
    let (view, id) = (shard.view(old), bare(1)[0].id().clone());
    let (name, _) = view.document(&id).unwrap().unwrap().attributes.pop_first().unwrap();
    check("a fetch", || {
        assert!(view.document(&id).unwrap().unwrap().attributes[&name] == list);
        0
    });
    check("a filter without room", || {
        let room = Room::new(|_| Err(Error::new(ErrorCode::Overloaded, "no room")));
        let (segment, pace) = (&view.segments().unwrap()[0], &mut Pacer::within(&room));
        let refusal = run_steps(segment.fold_patches(&name, segment.visible(), pace), &|| false);
        assert_eq!(refusal.map_err(|error| error.code), Err(ErrorCode::Overloaded));
        0
    });
}

#[test]
fn two_files_are_regrouped_within_their_reservation_and_lose_only_what_was_purged() {
    let _turn = TURN.lock();
    let settings =
        tideline_corpus::Settings { documents: 24_000, dimensions: 0, words: 100, ..Default::default() };
    let firm = Firm::new(Corpus::new(settings).into(), 200);
    let (schema, folder) = (firm.schema(), tempfile::tempdir().unwrap());
    let disk = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let open = |max_segment_bytes| {
        let settings = Settings { max_segment_bytes, ..Settings::default() };
        ShardStore::open(disk.clone(), "shard", schema.clone(), settings).unwrap()
    };
    let (shard, secret) = (open(1 << 30), "@party0.m20.example");
    let save = |shard: &ShardStore, write| {
        apply(shard, prepare(&schema, &schema.validate_write(write).unwrap().changes));
        shard.checkpoint().unwrap();
    };
    for numbers in [0..12_000, 12_000..24_000] {
        save(&shard, Write::new(numbers.map(|it| Change::Upsert(firm.document(it))).collect()));
    }
    let file_bytes = shard.export().listing().bytes() / 2;
    drop(shard);
    let shard = open(file_bytes * 3 / 2);
    save(&shard, firm.write(0..6000));
    save(&shard, Write::new((0..24_000).step_by(50).map(|it| Change::Delete(Corpus::id(it))).collect()));
    save(&shard, Write::new(firm.numbers_in(20).map(|it| Change::Purge(Corpus::id(it))).collect()));
    let is_on_disk = || {
        let has_secret = |bytes: &[u8]| bytes.windows(secret.len()).any(|it| it == secret.as_bytes());
        disk.list("shard")
            .unwrap()
            .iter()
            .any(|name| has_secret(&disk.read(&format!("shard/{name}")).unwrap().unwrap()))
    };
    let documents = |shard: &ShardStore| {
        let view = shard.view(shard.applied());
        Vec::from_iter((0..24_000).map(|it| view.document(&Corpus::id(it)).unwrap()))
    };
    let files_with = |shard: &ShardStore, matter| {
        let scope = Scope { attribute: "matter".into(), value: Firm::name_of(matter) };
        shard.view(shard.applied()).within(Some(&scope)).segments().unwrap().len()
    };
    let before = (documents(&shard), whole_history(&shard));
    assert!(is_on_disk() && files_with(&shard, 0) == 2);
    check("regrouping", || erase_once(&shard, u64::MAX));
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
    assert!(!is_on_disk() && files_with(&shard, 0) == 1);
    assert!((documents(&shard), whole_history(&shard)) == before);
    drop(shard);
    assert!(documents(&open(1 << 30)) == before.0);
}

#[test]
fn a_division_takes_what_it_reserves_which_is_less_for_a_smaller_child() {
    let _turn = TURN.lock();
    let (documents, shape) = (6000, Shape::Embedding);
    let corpus =
        Corpus::new(tideline_corpus::Settings { seed: 1, documents, dimensions: 512, words: 400, shape });
    let (schema, folder) = (corpus.schema(), tempfile::tempdir().unwrap());
    let disk = Arc::new(RealDisk::open(folder.path().into()).unwrap());
    let shard = Arc::new(ShardStore::open(disk, "shard", schema.clone(), Settings::default()).unwrap());
    apply(&shard, prepare(&schema, &schema.validate_write(corpus.write(0..documents)).unwrap().changes));
    shard.checkpoint().unwrap();
    let [of_half, _, of_thirtieth] = [2, 4, 30].map(|shards| {
        let mut division = shard.clone().divide(tideline_model::ShardId::after_split(0, shards)).unwrap();
        let reserved = Cell::new(0);
        check(&format!("dividing by {shards}"), || {
            let reserve = |cost: RewriteCost| Ok(reserved.replace(reserved.get() + cost.memory_bytes));
            division.step(reserve).unwrap();
            reserved.get()
        });
        assert!(division.is_done());
        reserved.get()
    });
    assert!(of_thirtieth < of_half / 2);
}
