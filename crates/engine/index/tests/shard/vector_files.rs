//! Merges pass files of vectors on, and purges still erase from them.

use std::sync::Arc;

use tideline_index::{SegmentFile, Settings, ShardStore, prepare};
use tideline_kernels::Isa;
use tideline_model::{Change, Document, Schema, Snapshot};
use tideline_runtime::{Disk, MemoryDisk};

use crate::world::{FOLDER, assert_no_leftovers, copy};

const DIMENSIONS: usize = 16;

fn schema() -> Schema {
    Schema { dimensions: Some(DIMENSIONS as u32), ..Schema::default() }
}

fn vector(number: u32) -> Vec<f32> {
    (0..DIMENSIONS).map(|place| 1.0 / (number as f32 + 0.37) + place as f32).collect()
}

fn open(disk: &MemoryDisk) -> ShardStore {
    let settings = Settings { min_vector_file_bytes: 512, ..Settings::default() };
    ShardStore::open(Arc::new(disk.clone()), FOLDER, schema(), settings).unwrap()
}

fn save(shard: &ShardStore, changes: impl Iterator<Item = Change>) {
    shard.apply(Snapshot(shard.applied().0 + 1), prepare(&schema(), &Vec::from_iter(changes))).unwrap();
    shard.checkpoint().unwrap();
}

fn upsert(id: u32, number: u32) -> Change {
    Change::Upsert(Document {
        id: id.to_string().into(),
        vector: Some(vector(number)),
        ..Document::default()
    })
}

fn vector_files(shard: &ShardStore) -> Vec<SegmentFile> {
    let mut files = shard.export().listing().files.clone();
    files.retain(|file| file.has_only_vectors);
    files.sort_by_key(|file| file.digest);
    files
}

/// Checks that every visible document has the vector for its id, and returns how many there are.
fn check(shard: &ShardStore, number_of: fn(u32) -> u32) -> usize {
    let (view, query, mut count) = (shard.view(shard.applied()), vector(7), 0);
    for segment in view.segments().unwrap() {
        let ordinals = Vec::from_iter(segment.visible().iter());
        for (&ordinal, dot) in ordinals.iter().zip(segment.dots(Isa::best(), &query, &ordinals).unwrap()) {
            let expected = vector(number_of(segment.id(ordinal).parse().unwrap()));
            assert_eq!(dot, Isa::best().exact_dot(&query, &expected));
            assert_eq!(view.document(&segment.id(ordinal).into()).unwrap().unwrap().vector, Some(expected));
            count += 1;
        }
    }
    count
}

#[test]
fn a_merge_keeps_the_files_and_a_purge_replaces_only_the_one_that_held_the_vector() {
    let disk = MemoryDisk::default();
    let shard = open(&disk);
    (0..3).for_each(|first| save(&shard, (first..60).step_by(3).map(|id| upsert(id, id))));
    let before = vector_files(&shard);
    while shard.merge_once().unwrap() {}
    assert_eq!((shard.export().listing().segments().count(), before.len()), (1, 3));
    assert_eq!((vector_files(&shard), check(&shard, |id| id)), (before.clone(), 60));

    let secret: Vec<u8> = vector(31).into_iter().flat_map(f32::to_le_bytes).collect();
    let holds_it = |(path, _): &(String, u64)| {
        disk.read(path).unwrap().unwrap().windows(secret.len()).any(|it| it == secret)
    };
    assert!(disk.files().iter().any(holds_it));
    save(&shard, [Change::Purge("31".into())].into_iter());
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
    assert!(!disk.files().iter().any(holds_it));
    assert_eq!(vector_files(&shard).iter().filter(|file| before.contains(file)).count(), 2);
    assert_eq!(check(&open(&disk), |id| id), 59);
    assert_no_leftovers(&disk, &shard);
}

#[test]
fn two_checkpoints_with_the_same_vectors_share_a_file_that_is_copied_once() {
    let (disk, other) = (MemoryDisk::default(), MemoryDisk::default());
    let shard = open(&disk);
    [100, 200]
        .into_iter()
        .for_each(|first| save(&shard, (0..20).map(|number| upsert(first + number, number))));
    while shard.merge_once().unwrap() {}
    assert_eq!(vector_files(&shard).len(), 1);
    copy(&shard.export(), &other).unwrap();
    assert_eq!(check(&open(&other), |id| id % 100), 40);
}
