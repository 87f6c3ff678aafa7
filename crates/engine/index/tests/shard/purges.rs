//! Checks that a purged shard looks the same before and after its files are rewritten, and that the
//! content really leaves the disk.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, ErrorCode, Kin, Operation, Pacer, Patch, Ranking, Schema,
    Search, Snapshot, TextQuery, Tracing, Value, Write, run_steps,
};
use tideline_reference::History;
use tideline_runtime::{Disk, DiskFault, MemoryDisk};

use crate::world::{FOLDER, World, assert_no_leftovers};

/// Checks a shard from which `purged` has been purged. `world` does not know about that purge.
fn check(world: &mut World, shard: &ShardStore, purged: &BTreeSet<DocId>) {
    let mut whole = History::default();
    let mut left = History::default();
    for (number, write) in &world.writes {
        let changes = write.changes.iter().filter(|change| !purged.contains(change.id())).cloned().collect();
        whole.apply(*number, write);
        left.apply(*number, &Write::new(changes));
    }
    for at in (0..=world.last().0).map(Snapshot) {
        let view = shard.view(at);
        let text = TextQuery::new(&world.adversary.text());
        let lost = (whole.live(at).count() - left.live(at).count()) as u64;
        let refusal = view.segments().err().map(|error| error.code);
        assert_eq!(refusal, (lost > 0).then_some(ErrorCode::SnapshotPurged), "at {at}");
        let (remains, missing) = view.remains();
        let search = Search::top(1, Ranking::Text(text.clone()));
        assert_eq!(
            (remains.statistics(&text, &tideline_model::Room::without_limit()).unwrap(), missing),
            (left.statistics(&search, at), lost)
        );
        if let Some(scope) = world.adversary.scope() {
            let in_scope =
                |history: &History| history.live(at).filter(|it| scope.contains(&it.document)).count();
            let lost = (in_scope(&whole) - in_scope(&left)) as u64;
            let view = view.within(Some(&scope));
            assert_eq!((view.segments().is_err(), view.remains().1), (lost > 0, lost), "at {at}, {scope:?}");
        }
        assert!(purged.iter().all(|id| view.document(id).is_err() == whole.document(id, at).is_some()));
    }
    let exported = shard.view(world.last()).history(Snapshot(0), usize::MAX).unwrap().writes;
    assert!(exported.iter().map(|it| it.1.digest()).eq(world.writes.iter().map(|it| it.1.digest())));
    let has_content = |change: &&Change| change.document().is_some() || change.patch().is_some();
    let mut kept = exported.iter().flat_map(|it| &it.1.changes).filter(has_content);
    assert!(kept.all(|change| !purged.contains(change.id())));
}

#[test]
fn a_purge_is_seen_at_once_and_erased_without_a_change() {
    for seed in 0..12 {
        let mut world = World::new(seed);
        let disk = MemoryDisk::default();
        let shard = world.open(&disk).unwrap();
        world.grow(&shard, 8);
        world.invent(2);
        world.replay(&shard);
        let purged: BTreeSet<DocId> = (0..3).map(|_| world.adversary.id()).collect();
        let changes: Vec<Change> = purged.iter().cloned().map(Change::Purge).collect();
        let purge = Snapshot(world.last().0 + 1);
        shard.apply(purge, prepare(world.adversary.schema(), &changes)).unwrap();
        let digest = shard.view(purge).digest().unwrap();
        check(&mut world, &shard, &purged);

        shard.checkpoint().unwrap();
        assert!(shard.erased_through() < purge);
        while shard.erased_through() < purge {
            shard.erase_once().unwrap();
            check(&mut world, &shard, &purged);
        }
        while shard.merge_once().unwrap() {}
        let reopened = world.open(&disk.after_power_loss(seed)).unwrap();
        check(&mut world, &reopened, &purged);
        assert_eq!(reopened.view(purge).digest().unwrap(), digest);
    }
}

#[test]
fn the_files_lose_the_versions_before_a_saved_purge_and_no_others() {
    let disk = MemoryDisk::default();
    let schema = Schema::default();
    let shard = ShardStore::open(Arc::new(disk.clone()), FOLDER, schema.clone(), Settings::small()).unwrap();
    let apply = |number, change| shard.apply(Snapshot(number), prepare(&schema, &[change])).unwrap();
    let version =
        |text: &str| Change::Upsert(Document { id: "a".into(), text: text.into(), ..Document::default() });
    let erase = || (0..9).for_each(|_| shard.erase_once().unwrap());
    let is_on_disk = |word: &str| {
        let mut files = disk.files().into_iter().map(|(path, _)| disk.read(&path).unwrap().unwrap());
        files.any(|file| file.windows(word.len()).any(|bytes| bytes == word.as_bytes()))
    };
    apply(1, version("before"));
    shard.checkpoint().unwrap();
    apply(2, Change::Purge("a".into()));
    erase();
    assert!(is_on_disk("before") && shard.erased_through() == Snapshot(1));

    shard.checkpoint().unwrap();
    erase();
    assert!(!is_on_disk("before") && shard.erased_through() == Snapshot(2));

    // The purge ends up in one file with later writes. That must not make it count as unerased
    // again.
    for number in 3..=9 {
        apply(number, version("between"));
        shard.checkpoint().unwrap();
    }
    while shard.merge_once().unwrap() {}
    assert_eq!(shard.erased_through(), Snapshot(9));
    apply(10, Change::Purge("a".into()));
    apply(11, version("afterwards"));
    shard.checkpoint().unwrap();
    erase();
    assert_eq!(["between", "afterwards"].map(is_on_disk), [false, true]);
}

#[test]
fn an_erasure_ends_although_another_purge_is_saved_before_each_step() {
    let (disk, schema) = (MemoryDisk::default(), Schema::default());
    let shard = ShardStore::open(Arc::new(disk.clone()), FOLDER, schema.clone(), Settings::small()).unwrap();
    let save = |number, changes: &[Change]| {
        shard.apply(Snapshot(number), prepare(&schema, changes)).unwrap();
        shard.checkpoint().unwrap();
    };
    let version = |id: String, text: &str| {
        Change::Upsert(Document { id: id.into(), text: text.into(), ..Document::default() })
    };
    save(1, &Vec::from_iter((0..20).map(|number| version(number.to_string(), "tea"))));
    save(2, &[version("a".into(), "secret")]);
    save(3, &[Change::Purge("a".into())]);
    for number in 4..10 {
        save(number, &[Change::Purge(number.to_string().into())]);
        shard.erase_once().unwrap();
    }
    assert!(shard.erased_through() >= Snapshot(3));
    let mut files = disk.files().into_iter().map(|(path, _)| disk.read(&path).unwrap().unwrap());
    assert!(!files.any(|file| file.windows(6).any(|bytes| bytes == b"secret")));
}

/// Crashes at each step of an erasure in turn. The shard then reopens on a disk that can't sync, so
/// opening it can't remove the leftover files.
#[test]
fn an_erasure_ends_only_once_the_files_that_a_crash_left_are_gone() {
    let mut world = World::new(1);
    let before = MemoryDisk::default();
    let shard = world.open(&before).unwrap();
    world.grow(&shard, 2);
    let mut documents = world.writes.iter().flat_map(|it| &it.1.changes).filter_map(Change::document);
    let changes = [Change::Purge(documents.next().unwrap().id.clone())];
    let purge = Snapshot(world.last().0 + 1);
    shard.apply(purge, prepare(world.adversary.schema(), &changes)).unwrap();
    shard.checkpoint().unwrap();
    let erase = |shard: &ShardStore| {
        while shard.erased_through() < purge {
            shard.erase_once()?;
        }
        Ok::<_, tideline_model::Error>(())
    };

    for steps in 0.. {
        let disk = before.copy();
        let shard = world.open(&disk).unwrap();
        disk.set_fault(DiskFault::StopAfter(steps));
        let has_ended = erase(&shard).is_ok();

        let disk = disk.copy();
        disk.set_fault(DiskFault::FailingSync);
        let shard = world.open(&disk).unwrap();
        if erase(&shard).is_err() {
            disk.set_fault(DiskFault::None);
            erase(&shard).unwrap();
        }
        assert_no_leftovers(&disk, &shard);
        if has_ended {
            break;
        }
    }
}

/// An earlier version let a restore bring such erasures in.
#[test]
fn an_erasure_that_no_purge_explains_fails_the_reads_that_need_its_content() {
    let schema = Schema::default();
    let upsert = Change::Upsert(Document { id: "a".into(), ..Document::default() });
    let erased_patch =
        Change::ErasedPatch { id: "a".into(), content: Default::default(), traces: Default::default() };
    for (changes, first_lacking) in
        [([upsert.clone().erased(None), erased_patch.clone()], 1), ([upsert, erased_patch], 2)]
    {
        let shard =
            ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), Settings::small())
                .unwrap();
        for (number, change) in (1..).zip(changes.into_iter().chain([Change::Delete("a".into())])) {
            shard.apply(Snapshot(number), prepare(&schema, &[change])).unwrap();
        }
        for at in 0..=3 {
            let view = shard.view(Snapshot(at));
            let refusals = [view.document(&"a".into()).err(), view.segments().err()];
            let expected = (first_lacking..3).contains(&at).then_some(ErrorCode::SnapshotPurged);
            assert_eq!(refusals.map(|error| Some(error?.code)), [expected; 2], "at {at}");
        }
    }
}

/// The disk stops at each step of a checkpoint in turn, so the draft can't be removed either. Then it works again.
#[test]
fn an_erasure_removes_the_files_that_could_not_be_removed_before() {
    let schema = Schema::default();
    let document = Document { id: "a".into(), text: "secret".into(), ..Document::default() };
    for steps in 0.. {
        let disk = MemoryDisk::default();
        let shard =
            ShardStore::open(Arc::new(disk.clone()), FOLDER, schema.clone(), Settings::small()).unwrap();
        shard.apply(Snapshot(1), prepare(&schema, &[Change::Upsert(document.clone())])).unwrap();
        disk.set_fault(DiskFault::StopAfter(steps));
        let has_ended = shard.checkpoint().is_ok();
        disk.set_fault(DiskFault::None);
        shard.apply(Snapshot(2), prepare(&schema, &[Change::Purge("a".into())])).unwrap();
        shard.checkpoint().unwrap();
        // These stand for what an open and a checkpoint have failed to remove.
        for name in ["99.draft", "copy.part"] {
            disk.create(&format!("{FOLDER}/{name}")).unwrap().append(b"secret").unwrap();
        }
        while shard.erased_through() < Snapshot(2) {
            shard.erase_once().unwrap();
        }
        for (path, _) in disk.files() {
            let file = disk.read(&path).unwrap().unwrap();
            assert!(!file.windows(6).any(|bytes| bytes == b"secret"), "{path}, after {steps} steps");
        }
        if has_ended {
            break;
        }
    }
}

#[test]
fn documents_are_erased_without_a_purge_and_the_hash_chain_stays() {
    for seed in 0..12 {
        let mut world = World::new(seed);
        let disk = MemoryDisk::default();
        let shard = world.open(&disk).unwrap();
        world.grow(&shard, 8);
        shard.checkpoint().unwrap();
        let contents = |shard: &ShardStore| {
            let writes = shard.view(world.last()).history(Snapshot(0), usize::MAX).unwrap().writes;
            let changes = writes.into_iter().flat_map(|(_, write)| write.changes);
            Vec::from_iter(changes.filter(|it| it.document().is_some() || it.patch().is_some()))
        };
        let (mut expected, chain) = (contents(&shard), shard.view(world.last()).digest().unwrap());
        let ids = BTreeSet::from_iter(expected.iter().step_by(7).map(|change| change.id().clone()));
        expected.retain(|change| !ids.contains(change.id()));
        shard.erase_documents(&ids, |_| Ok(())).unwrap();
        let shard = world.open(&disk).unwrap();
        assert_eq!(
            (contents(&shard), shard.view(world.last()).digest().unwrap()),
            (expected, chain),
            "seed {seed}"
        );
    }
}

#[test]
fn an_erased_document_is_found_by_the_families_that_it_was_in() {
    let keyword = |word: &str| Value::Keyword(word.into());
    let upsert = |id: &str, family| {
        let attributes = [("family".into(), keyword(family)), ("matter".into(), keyword(id))].into();
        Change::Upsert(Document { id: id.into(), attributes, ..Document::default() })
    };
    let edit = Edit::new([("family".into(), Operation::Set(keyword("h")))].into());
    let writes = [
        vec![upsert("a", "f"), upsert("b", "g"), upsert("c", "f")],
        vec![Change::Patch(Patch::new("a".into(), edit))],
        vec![Change::Purge("a".into()), Change::Purge("b".into())],
    ];
    let attributes = ["family", "matter"].map(|name| (name.into(), AttributeKind::Keyword)).into();
    for (keeps_kin, is_scoped) in [(false, true), (true, true), (true, false)] {
        let cluster_by = is_scoped.then(|| "matter".into());
        let schema = Schema { attributes: BTreeMap::clone(&attributes), cluster_by, ..Schema::default() };
        let disk = MemoryDisk::default();
        let open =
            || ShardStore::open(Arc::new(disk.clone()), FOLDER, schema.clone(), Settings::small()).unwrap();
        let shard = open();
        shard.take_scope_keys_from(Arc::new(move || Tracing { keys: None, keeps_kin }));
        for (number, changes) in (1..).zip(&writes) {
            shard.apply(Snapshot(number), prepare(&schema, changes)).unwrap();
        }
        shard.checkpoint().unwrap();
        while shard.erased_through() < Snapshot(3) {
            shard.erase_once().unwrap();
        }
        drop(shard);
        let (view, sought) = (open().view(Snapshot(3)), ["f", "h", "x"].map(|it| Kin::of("family", it)));
        let found = run_steps(view.erased_with_kin(&sought, &mut Pacer::without_limit()), &|| false).unwrap();
        let found = BTreeSet::from_iter(found.into_iter().map(|it| (it.kin, it.id, it.scope.into_value())));
        let expected = sought[..2].iter().map(|&kin| (kin, "a".into(), is_scoped.then(|| keyword("a"))));
        assert_eq!(found, expected.filter(|_| keeps_kin).collect());
    }
}
