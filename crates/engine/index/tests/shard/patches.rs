//! Checks what is particular to patches. `World` also mixes patches into the writes of every other
//! test.

use std::sync::Arc;

use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{Change, Document, Edit, Filter, Operation, Patch, Salt, Schema, Snapshot, Value};
use tideline_runtime::{Disk, MemoryDisk};

use crate::world::{FOLDER, World};

fn open(disk: &MemoryDisk) -> ShardStore {
    ShardStore::open(Arc::new(disk.clone()), FOLDER, Schema::default(), Settings::small()).unwrap()
}

fn apply(shard: &ShardStore, number: u64, change: Change) {
    shard.apply(Snapshot(number), prepare(&Schema::default(), &[change])).unwrap();
}

fn tagged(tags: Vec<String>) -> Change {
    let attributes = [("tags".to_owned(), Value::Keywords(tags))].into();
    Change::Upsert(Document { id: "a".into(), attributes, ..Document::default() })
}

fn amendment(remove: &[&str], add: &[&str]) -> Patch {
    let [remove, add] = [remove, add].map(|words| words.iter().map(|&word| word.to_owned()).collect());
    Patch::new("a".into(), Edit::new([("tags".to_owned(), Operation::Amend { remove, add })].into()))
}

fn holders(shard: &ShardStore, snapshot: u64, tag: &str) -> u32 {
    let filter = Filter::In { attribute: "tags".into(), values: [Value::Keyword(tag.into())].into() };
    let view = shard.view(Snapshot(snapshot));
    view.segments().unwrap().iter().map(|it| it.passing(Some(&filter), &|| false).unwrap().len()).sum()
}

/// The order matters, because each snapshot starts from whichever fold the earlier searches left,
/// be it newer or older.
#[test]
fn patched_attributes_are_right_in_whatever_order_snapshots_are_searched() {
    for seed in 0..20 {
        let mut world = World::new(seed);
        let disk = MemoryDisk::default();
        let shard = world.open(&disk).unwrap();
        world.grow(&shard, 15);
        for _ in 0..150 {
            let view = shard.view(world.any_snapshot());
            let name = *world.adversary.rng().pick(&["tags", "tags", "custodian", "privileged", "sent"]);
            let values = world.adversary.value(name).map(|value| value.members()).unwrap_or_default();
            world.check_filter(&view, &Filter::In { attribute: name.into(), values: values.into() }).unwrap();
            world.check_filter(&view, &Filter::Exists(name.into())).unwrap();
        }
    }
}

#[test]
fn one_amended_document_among_many_keeps_its_other_keywords() {
    let shard = open(&MemoryDisk::default());
    let attributes = [("tags".to_owned(), Value::Keywords(vec!["common".into(), "cold".into()]))];
    let upsert = |id: String| {
        Change::Upsert(Document {
            id: id.into(),
            attributes: attributes.clone().into(),
            ..Document::default()
        })
    };
    let upserts: Vec<Change> = (0..99).map(|n| n.to_string()).chain(["a".to_owned()]).map(upsert).collect();
    shard.apply(Snapshot(1), prepare(&Schema::default(), &upserts)).unwrap();
    apply(&shard, 2, Change::Patch(amendment(&["cold"], &["hot"])));
    assert_eq!(["common", "cold", "hot"].map(|tag| holders(&shard, 2, tag)), [100, 99, 1]);
}

#[test]
fn a_list_that_is_full_of_duplicates_takes_no_more_keywords() {
    let shard = open(&MemoryDisk::default());
    apply(&shard, 1, tagged(vec![String::new(); Value::MAX_KEYWORDS - 1]));
    apply(&shard, 2, Change::Patch(amendment(&[], &["fits", "too many"])));
    apply(&shard, 3, Change::Patch(amendment(&["fits"], &["instead", "too many"])));
    let held = |snapshot| ["fits", "instead", "too many"].map(|tag| holders(&shard, snapshot, tag));
    assert_eq!([held(2), held(3)], [[1, 0, 0], [0, 1, 0]]);
    let document = shard.view(Snapshot(3)).document(&"a".into()).unwrap().unwrap();
    assert_eq!(document.attributes["tags"].members().len(), Value::MAX_KEYWORDS);
}

#[test]
fn a_patch_leaves_the_documents_file_alone_and_a_purge_erases_it_with_its_salt() {
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    let is_on_disk = |secret: &[u8]| {
        let mut files = disk.files().into_iter().map(|(path, _)| disk.read(&path).unwrap().unwrap());
        files.any(|file| file.windows(secret.len()).any(|bytes| bytes == secret))
    };
    let secrets: [&[u8]; 2] = [b"smoking gun", b"sixteen of these"];
    apply(&shard, 1, tagged(vec!["old".into()]));
    shard.checkpoint().unwrap();
    let documents_file = shard.export().listing().files[0];
    let patch = Patch { salt: Salt(*b"sixteen of these"), ..amendment(&[], &["smoking gun"]) };
    apply(&shard, 2, Change::Patch(patch.clone()));
    shard.checkpoint().unwrap();
    assert!(shard.export().listing().files.contains(&documents_file));
    assert_eq!(secrets.map(is_on_disk), [true; 2]);

    apply(&shard, 3, Change::Purge("a".into()));
    let digest = shard.view(Snapshot(3)).digest();
    shard.checkpoint().unwrap();
    while shard.erased_through() < Snapshot(3) {
        shard.erase_once().unwrap();
    }
    assert_eq!(secrets.map(is_on_disk), [false; 2]);
    let view = open(&disk).view(Snapshot(3));
    assert_eq!(view.digest().unwrap(), digest.unwrap());
    let history = view.history(Snapshot(1), usize::MAX).unwrap();
    assert_eq!(history.writes[0].1.changes, [Change::Patch(patch).erased(None)]);
    assert!(history.purged.contains(&Snapshot(2)));
}

#[test]
fn a_short_list_that_one_patch_fills_takes_no_more_keywords() {
    let shard = open(&MemoryDisk::default());
    apply(&shard, 1, tagged(vec!["first".into()]));
    let many: Vec<String> = (0..Value::MAX_KEYWORDS).map(|number| number.to_string()).collect();
    apply(&shard, 2, Change::Patch(amendment(&[], &Vec::from_iter(many.iter().map(String::as_str)))));
    let [.., fits, too_many] = &many[..] else { panic!("there are many") };
    assert_eq!([holders(&shard, 2, fits), holders(&shard, 2, too_many)], [1, 0]);
}

/// The patches themselves are in a file by then, but what they have made of the document stays in memory.
#[test]
fn the_log_of_patches_counts_as_memory() {
    let shard = open(&MemoryDisk::default());
    apply(&shard, 1, tagged(vec!["first".into()]));
    shard.checkpoint().unwrap();
    let before = shard.heap_bytes();
    apply(&shard, 2, Change::Patch(amendment(&[], &["same"; 60_000])));
    shard.checkpoint().unwrap();
    let bytes_per_value = (shard.heap_bytes() - before) / 60_000;
    assert!((8..100).contains(&bytes_per_value), "{bytes_per_value}");
}
