//! What a start, an old snapshot and a search in one matter cost must not grow with other matters' patches and purges.
//! Reading a row allocates, so the allocations show whether that is done.

use std::sync::Arc;

use stats_alloc::Region;
use tideline_index::{CheckpointImport, Settings, ShardStore, View, prepare};
use tideline_model::{AttributeKind, Change, Edit, Filter, Operation, Patch, Schema, Scope, Snapshot, Value};
use tideline_runtime::{Disk, MemoryDisk, RealDisk};

use crate::{HEAP, TURN, upsert};

const DOCUMENTS: usize = 20_000;
/// The first so many documents are in a matter of their own.
const OWN: usize = 20;

struct Firm {
    shard: ShardStore,
    disk: Arc<dyn Disk>,
    _folder: tempfile::TempDir,
}

fn schema() -> Schema {
    let attributes = [("matter".to_owned(), AttributeKind::Keyword)].into();
    Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() }
}

fn open(disk: &Arc<dyn Disk>) -> ShardStore {
    ShardStore::open(disk.clone(), "shard", schema(), Settings::default()).unwrap()
}

fn matter(id: usize) -> Value {
    Value::Keyword(if id < OWN { "own" } else { "other" }.into())
}

fn is(attribute: &str, value: Value) -> Filter {
    Filter::In { attribute: attribute.into(), values: [value].into() }
}

fn count(view: &View, filter: &Filter) -> usize {
    view.segments()
        .unwrap()
        .iter()
        .map(|it| it.passing(Some(filter), &|| false).unwrap().len() as usize)
        .sum()
}

fn allocated_by(work: impl FnOnce()) -> usize {
    let region = Region::new(HEAP);
    work();
    region.change().bytes_allocated
}

impl Firm {
    fn new() -> Self {
        Self::with(Settings::default())
    }

    fn with(settings: Settings) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let disk: Arc<dyn Disk> = Arc::new(RealDisk::open(folder.path().to_owned()).unwrap());
        let shard = ShardStore::open(disk.clone(), "shard", schema(), settings).unwrap();
        let firm = Self { shard, disk, _folder: folder };
        firm.apply((0..DOCUMENTS).map(|id| upsert(id, [("matter".to_owned(), matter(id))])));
        firm.save();
        firm
    }

    fn apply(&self, changes: impl Iterator<Item = Change>) -> Snapshot {
        let number = Snapshot(self.shard.applied().0 + 1);
        self.shard.apply(number, prepare(&schema(), &Vec::from_iter(changes))).unwrap();
        number
    }

    fn tag_all(&self, attribute: &str, value: i64) -> Snapshot {
        let edit =
            Arc::new(Edit::new([(attribute.to_owned(), Operation::Set(Value::Integer(value)))].into()));
        self.apply((0..DOCUMENTS).map(|id| Change::Patch(Patch::new(id.to_string().into(), edit.clone()))))
    }

    fn save(&self) {
        self.shard.checkpoint().unwrap();
        while self.shard.merge_once().unwrap() {}
    }

    fn retag(&self, rounds: std::ops::Range<i64>) {
        for round in rounds {
            self.tag_all("round", round);
            self.save();
        }
    }
}

#[test]
fn a_start_does_not_replay_patches_that_later_ones_have_replaced() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let [few, many] = [0..1, 1..10].map(|rounds| {
        firm.retag(rounds);
        allocated_by(|| drop(open(&firm.disk)))
    });
    assert!(many < few + few / 2, "{many} bytes against {few}");
    let shard = open(&firm.disk);
    assert_eq!(count(&shard.view(shard.applied()), &is("round", Value::Integer(9))), DOCUMENTS);
}

/// A start hashes every byte of the files before the node is ready.
#[test]
fn a_patch_is_stored_without_its_digest_unless_the_release_before_may_come_back() {
    let _turn = TURN.lock();
    let [packed, whole] = [true, false].map(|packs_patches| {
        let firm = Firm::with(Settings { packs_patches, ..Settings::default() });
        let before = firm.shard.export().listing().bytes();
        let tagged = firm.tag_all("round", 0);
        let unsaved = firm.shard.view(tagged).digest().unwrap();
        firm.retag(1..10);
        assert_eq!(open(&firm.disk).view(tagged).digest().unwrap(), unsaved);
        (firm.shard.export().listing().bytes() - before) as usize / (10 * DOCUMENTS)
    });
    assert!(packed < 32 && whole >= packed + 32, "{packed} bytes against {whole}");
}

#[test]
fn a_tag_takes_a_few_bytes_of_memory() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let before = open(&firm.disk).heap_bytes();
    ["a", "b", "c", "d"].iter().for_each(|name| _ = firm.tag_all(name, 1));
    firm.save();
    for shard in [&firm.shard, &open(&firm.disk)] {
        let each = (shard.heap_bytes() - before) as usize / (4 * DOCUMENTS);
        assert!(each < 12, "{each} bytes for each");
    }
}

#[test]
fn a_matter_pays_only_for_its_own_patches() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let old = firm.tag_all("round", 0);
    firm.retag(1..4);
    let unsaved = firm.tag_all("round", 4);
    let scope = Scope { attribute: "matter".into(), value: matter(0) };
    assert_eq!(count(&firm.shard.view(old), &is("matter", matter(0))), OWN);
    for (snapshot, round) in [(old, 0), (Snapshot(old.0 + 1), 1), (unsaved, 4)] {
        let (view, tagged) = (firm.shard.view(snapshot), is("round", Value::Integer(round)));
        let bytes = allocated_by(|| {
            let in_filter = Filter::And(vec![tagged.clone(), is("matter", matter(0))]);
            assert_eq!(count(&view, &in_filter), OWN);
            assert_eq!(count(&view.within(Some(&scope)), &tagged), OWN);
            let document = view.document(&"7".into()).unwrap().unwrap();
            assert_eq!(document.attributes["round"], Value::Integer(round));
        });
        let for_all = allocated_by(|| assert_eq!(count(&view, &tagged), DOCUMENTS));
        assert!(bytes < for_all / 3, "{bytes} bytes against {for_all} at {snapshot}");
    }
}

#[test]
fn a_start_hashes_only_the_latest_writes_and_a_copy_all_of_them_once() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    firm.retag(0..3);
    let last = firm.shard.applied();
    let whole = firm.shard.view(last).digest().unwrap();
    let hashes_little =
        |shard: &ShardStore| allocated_by(|| assert_eq!(shard.digest(last), Ok(whole))) < DOCUMENTS;
    assert!(hashes_little(&open(&firm.disk)));

    let (export, disk) = (firm.shard.export(), Arc::new(MemoryDisk::default()) as Arc<dyn Disk>);
    let mut import = CheckpointImport::begin(disk.clone(), "shard", export.listing().clone()).unwrap();
    while let Some((file, offset)) = import.wanted() {
        import.append(&export.read(file, offset, 1 << 20).unwrap()).unwrap();
    }
    import.install().unwrap();
    let copy = open(&disk);
    assert!(!hashes_little(&copy));
    while copy.merge_once().unwrap() {}
    assert!(hashes_little(&open(&disk)));
}

#[test]
fn not_even_the_first_search_of_an_old_snapshot_looks_up_the_purges_of_another_matter() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let (old, scope) = (firm.shard.applied(), Scope { attribute: "matter".into(), value: matter(0) });
    let purge = firm.apply((OWN..DOCUMENTS).map(|id| Change::Purge(id.to_string().into())));
    let allocations_of = |work: &dyn Fn()| {
        let region = Region::new(HEAP);
        work();
        region.change().allocations
    };
    let all = Filter::And(Vec::new());
    let in_scope = |shard: &ShardStore| assert_eq!(count(&shard.view(old).within(Some(&scope)), &all), OWN);
    assert!(allocations_of(&|| in_scope(&firm.shard)) < 500, "before the erasure");
    firm.shard.checkpoint().unwrap();
    while firm.shard.erased_through() < purge {
        firm.shard.erase_once().unwrap();
    }
    firm.save();
    let shard = open(&firm.disk);
    assert!(allocations_of(&|| in_scope(&shard)) < 500, "in a scope");
    let rerun = || {
        let (remains, missing) = shard.view(old).remains();
        assert_eq!((count(&remains, &all), missing as usize), (OWN, DOCUMENTS - OWN));
    };
    assert!(allocations_of(&rerun) < 500, "without one");
    assert!(allocations_of(&|| shard.erase_once().unwrap()) < 500, "the erasure is done again");
    assert_eq!(shard.erased_through(), purge);
}

/// Merges mix the matters, so each file has some documents of a small one.
#[test]
#[should_panic(expected = "bytes were written")]
fn the_purge_of_a_small_matter_leaves_most_of_the_shard_as_it_is() {
    let _turn = TURN.lock();
    let firm = Firm::new();
    let purge = firm.apply((0..OWN).map(|id| Change::Purge(id.to_string().into())));
    firm.shard.checkpoint().unwrap();
    let before = firm.shard.export().listing().clone();
    while firm.shard.erased_through() < purge {
        firm.shard.erase_once().unwrap();
    }
    let after = firm.shard.export().listing().clone();
    let written: u64 = after.files.iter().filter(|it| !before.files.contains(it)).map(|it| it.length).sum();
    assert!(written < before.bytes() / 4, "{written} bytes were written, of {}", before.bytes());
}

/// Each of eight files of the largest size has a slice of each of 500 matters.
#[test]
fn purges_sort_the_matters_apart_so_that_later_ones_leave_most_of_the_shard_as_it_is() {
    let _turn = TURN.lock();
    let matter = |id: usize| Value::Keyword(format!("{:03}", id % 500));
    let write = |file: usize| {
        Vec::from_iter(
            (2000 * file..2000 * (file + 1)).map(|id| upsert(id, [("matter".to_owned(), matter(id))])),
        )
    };
    let file_bytes = {
        let shard = open(&(Arc::new(MemoryDisk::default()) as Arc<dyn Disk>));
        shard.apply(Snapshot(1), prepare(&schema(), &write(7))).unwrap();
        shard.checkpoint().map(|_| shard.export().listing().bytes()).unwrap()
    };
    let settings = Settings { max_segment_bytes: file_bytes * 3 / 2, ..Settings::default() };
    let (disk, _folder) = (Arc::new(MemoryDisk::default()) as Arc<dyn Disk>, tempfile::tempdir().unwrap());
    let firm =
        Firm { shard: ShardStore::open(disk.clone(), "shard", schema(), settings).unwrap(), disk, _folder };
    for file in 0..8 {
        firm.apply(write(file).into_iter());
        firm.save();
    }
    let all_bytes = firm.shard.export().listing().bytes();
    let written = Vec::from_iter((0..24).map(|turn| {
        let purged = (turn * 191 % 500..16_000).step_by(500);
        let purge = firm.apply(purged.map(|id| Change::Purge(id.to_string().into())));
        firm.save();
        let (mut listing, mut written) = (firm.shard.export().listing().clone(), 0);
        while firm.shard.erased_through() < purge {
            firm.shard.erase_once().unwrap();
            let before = std::mem::replace(&mut listing, firm.shard.export().listing().clone());
            written +=
                listing.files.iter().filter(|it| !before.files.contains(it)).map(|it| it.length).sum::<u64>();
        }
        100 * written / all_bytes
    }));
    println!("percent of the shard: {written:?}");
    assert!(written[0] < 110 && written[12..].iter().sum::<u64>() < 12 * 25, "{written:?}");
    let shard = open(&firm.disk);
    let view = shard.view(shard.applied());
    for id in 0..500 {
        let is_purged = (0..24).any(|turn| turn * 191 % 500 == id);
        assert_eq!(count(&view, &is("matter", matter(id))), if is_purged { 0 } else { 32 });
    }
}
