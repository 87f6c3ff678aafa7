//! Checks when a shard fits a basis, and which of its files get that basis.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use tideline_corpus::{Corpus, Shape};
use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{Change, Digest, Error, ErrorCode, Snapshot};
use tideline_runtime::{Disk, MemoryDisk};
use tideline_vectors::Basis;

use crate::world::{FOLDER, copy, scrub};

const FILE_DOCUMENTS: u64 = 1500;

/// Each seed stands for a different embedding model.
fn corpus(seed: u64, shape: Shape) -> Corpus {
    Corpus::new(tideline_corpus::Settings { seed, documents: 1 << 30, dimensions: 192, words: 1, shape })
}

fn open(disk: &MemoryDisk, min_vectors_for_basis: usize) -> tideline_model::Result<ShardStore> {
    let settings = Settings { min_vectors_for_basis, max_segment_bytes: 32 << 20, ..Settings::default() };
    ShardStore::open(Arc::new(disk.clone()), FOLDER, corpus(0, Shape::Embedding).schema(), settings)
}

fn save(shard: &ShardStore, changes: &[Change]) {
    shard
        .apply(Snapshot(shard.applied().0 + 1), prepare(&corpus(0, Shape::Embedding).schema(), changes))
        .unwrap();
    shard.checkpoint().unwrap();
}

/// Saves some files, and runs the merges that are due after each. The files are too few and too
/// large to be merged with each other.
fn save_files(shard: &ShardStore, corpus: &Corpus, files: Range<u64>) {
    for file in files {
        save(shard, &corpus.write(file * FILE_DOCUMENTS..(file + 1) * FILE_DOCUMENTS).changes);
        while shard.merge_once().unwrap() {}
    }
}

fn erase(shard: &ShardStore) {
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
}

/// The basis of each segment, oldest first.
fn bases(shard: &ShardStore) -> Vec<Option<Arc<Basis>>> {
    let view = shard.view(shard.applied());
    view.segments().unwrap().iter().map(|segment| segment.codes().unwrap().basis().cloned()).collect()
}

fn digests(shard: &ShardStore) -> Vec<Option<Digest>> {
    bases(shard).iter().map(|basis| basis.as_ref().map(|basis| basis.digest())).collect()
}

#[test]
fn a_shard_gets_a_basis_once_it_is_large_and_its_older_files_follow() {
    let shard = open(&MemoryDisk::default(), 4000).unwrap();
    save_files(&shard, &corpus(1, Shape::Embedding), 0..2);
    assert_eq!(digests(&shard), [None; 2]);
    save(&shard, &corpus(1, Shape::Embedding).write(10_000..11_500).changes);
    assert_eq!(digests(&shard), [None; 3], "a checkpoint doesn't wait for a fit");
    while shard.merge_once().unwrap() {}
    save(&shard, &corpus(1, Shape::Embedding).write(20_000..21_500).changes);
    let fitted = digests(&shard)[0];
    assert!(fitted.is_some() && digests(&shard) == [fitted; 4]);
}

#[test]
fn files_from_before_there_were_bases_get_one() {
    let disk = MemoryDisk::default();
    save_files(&open(&disk, usize::MAX).unwrap(), &corpus(2, Shape::Embedding), 0..3);
    let shard = open(&disk, 4000).unwrap();
    let content = shard.view(shard.applied()).digest().unwrap();
    let before = digests(&shard);
    while shard.merge_once().unwrap() {}
    let after = digests(&shard);
    assert!(before == [None; 3] && after[0].is_some() && after == [after[0]; 3]);
    assert_eq!(shard.view(shard.applied()).digest().unwrap(), content);
}

#[test]
fn a_fit_waits_until_there_is_memory_for_it() {
    let disk = MemoryDisk::default();
    save_files(&open(&disk, usize::MAX).unwrap(), &corpus(2, Shape::Embedding), 0..3);
    let shard = open(&disk, 4000).unwrap();
    let refused = shard.merge_once_within(|cost| -> tideline_model::Result<()> {
        assert!(cost.disk_bytes == 0 && cost.memory_bytes > FILE_DOCUMENTS * 192 * 4, "{cost:?}");
        Err(Error::new(ErrorCode::MemoryFull, "no memory for a fit"))
    });
    assert_eq!(refused.unwrap_err().code, ErrorCode::MemoryFull);
    assert_eq!(digests(&shard), [None; 3]);
    while shard.merge_once().unwrap() {}
    assert!(digests(&shard).iter().all(Option::is_some));
}

#[test]
fn a_useless_basis_is_fitted_only_once_after_a_start() {
    let disk = MemoryDisk::default();
    save_files(&open(&disk, usize::MAX).unwrap(), &corpus(4, Shape::Plain), 0..6);
    // After a useless fit the next waits for 3,200 vectors, which these files would exceed twice.
    let shard = open(&disk, 400).unwrap();
    let fits = Cell::new(0);
    let count_fit = |_| {
        fits.set(fits.get() + 1);
        Ok(())
    };
    assert!(!shard.merge_once_within(count_fit).unwrap());
    assert_eq!(fits.get(), 1);
}

#[test]
fn a_basis_that_saves_little_is_not_used_even_by_a_large_shard() {
    let mut rng = tideline_corpus::SeededRng::new(&[0]);
    let mut changes = corpus(0, Shape::Plain).write(0..3 * FILE_DOCUMENTS).changes;
    for change in &mut changes {
        let Change::Upsert(document) = change else { continue };
        // Such a spectrum costs about 0.7.
        let values = document.vector.iter_mut().flatten().zip(0u8..);
        values.for_each(|(x, dimension)| *x = rng.normal() * 0.9965f32.powi(dimension.into()));
    }
    let has_basis = |least| {
        let shard = open(&MemoryDisk::default(), least).unwrap();
        save(&shard, &changes);
        while shard.merge_once().unwrap() {}
        digests(&shard)[0].is_some()
    };
    assert_eq!([1000, 500].map(has_basis), [false, false]);
}

#[test]
fn a_change_of_model_gets_a_basis_of_its_own() {
    let shard = open(&MemoryDisk::default(), 1000).unwrap();
    for (file, model) in (0..).zip([3, 3, 4, 4, 3]) {
        save_files(&shard, &corpus(model, Shape::Embedding), file..file + 1);
    }
    let [old, new] = [0, 2].map(|file| digests(&shard)[file]);
    assert!(old.is_some() && new.is_some() && old != new);
    assert_eq!(digests(&shard), [old, old, new, new, old]);
}

#[test]
fn vectors_without_strong_directions_stay_whole() {
    let shard = open(&MemoryDisk::default(), 1000).unwrap();
    let mut rng = tideline_corpus::SeededRng::new(&[0]);
    let mut changes = corpus(0, Shape::Plain).write(0..2 * FILE_DOCUMENTS).changes;
    for change in &mut changes {
        let Change::Upsert(document) = change else { continue };
        document.vector.iter_mut().flatten().for_each(|x| *x = rng.normal());
    }
    save(&shard, &changes);
    assert!(!shard.merge_once().unwrap() && digests(&shard) == [None]);
}

#[test]
fn a_copy_brings_its_basis_along_and_holds_it_once() {
    let source = open(&MemoryDisk::default(), 1000).unwrap();
    let disk = MemoryDisk::default();
    save_files(&source, &corpus(6, Shape::Embedding), 0..2);
    copy(&source.export(), &disk).unwrap();
    let fitted = digests(&source)[0];
    drop(source);
    let shard = open(&disk, 1000).unwrap();
    scrub(&shard).unwrap();
    save_files(&shard, &corpus(6, Shape::Embedding), 2..3);
    // The basis was fitted on the first file alone.
    save(&shard, &[Change::Purge(Corpus::id(FILE_DOCUMENTS + 7))]);
    erase(&shard);
    let copies = BTreeSet::from_iter(bases(&shard).iter().flatten().map(Arc::as_ptr));
    assert!(fitted.is_some() && digests(&shard) == [fitted; 3] && copies.len() == 1);
}

#[test]
fn a_purge_leaves_no_basis_that_was_fitted_on_its_vectors() {
    let shard = open(&MemoryDisk::default(), 1000).unwrap();
    save_files(&shard, &corpus(6, Shape::Embedding), 0..1);
    let fitted = digests(&shard)[0].unwrap();
    save(&shard, &Vec::from_iter((0..100).map(|number| Change::Purge(Corpus::id(number)))));
    while shard.erased_through() < shard.durable() {
        shard.erase_once().unwrap();
    }
    assert!(!digests(&shard).contains(&Some(fitted)), "the basis was fitted on the purged vectors");
}

/// Whether any file holds a basis that begins like this.
fn is_on_disk(disk: &MemoryDisk, head: &[u8]) -> bool {
    let holds =
        |path: &str| disk.read(path).unwrap().unwrap().windows(head.len()).step_by(64).any(|it| it == head);
    disk.files().iter().any(|(path, _)| holds(path))
}

/// The first bytes of the basis in the only file that has one.
fn start_of_basis(disk: &MemoryDisk) -> Vec<u8> {
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.ends_with(".segment")).unwrap();
    let bytes = disk.read(&path).unwrap().unwrap();
    let head = 64 * bytes.chunks(64).position(|line| line.starts_with(&[3, 0xff, 0xff, 0xff])).unwrap();
    bytes[head + 64..][..4096].to_vec()
}

#[test]
fn a_purged_basis_leaves_every_file_across_restarts_and_the_next_one_stays() {
    let (disk, corpus) = (MemoryDisk::default(), corpus(6, Shape::Embedding));
    let shard = open(&disk, 1000).unwrap();
    save_files(&shard, &corpus, 0..1);
    let spoilt = start_of_basis(&disk);
    save_files(&shard, &corpus, 1..3);
    // The last file then holds only history, whose codes are not in memory.
    let last_ids = (2 * FILE_DOCUMENTS..3 * FILE_DOCUMENTS).map(Corpus::id);
    save(&shard, &Vec::from_iter(last_ids.map(Change::Delete)));
    save(&shard, &[Change::Purge(Corpus::id(7))]);
    shard.erase_once().unwrap();
    drop(shard);

    let shard = open(&disk, 1000).unwrap();
    assert!(is_on_disk(&disk, &spoilt));
    save(&shard, &corpus.write(5000..6000).changes);
    erase(&shard);
    assert!(!is_on_disk(&disk, &spoilt));

    // The purged document comes back, and may be in the next sample.
    save_files(&shard, &corpus, 0..1);
    let refitted = digests(&shard);
    assert!(refitted.iter().any(Option::is_some));
    drop(shard);
    let shard = open(&disk, 1000).unwrap();
    let files = disk.files();
    erase(&shard);
    assert_eq!(disk.files(), files);
}

#[test]
fn damage_to_a_basis_is_found() {
    let disk = MemoryDisk::default();
    save_files(&open(&disk, 1000).unwrap(), &corpus(7, Shape::Embedding), 0..1);
    let (path, _) = disk.files().into_iter().find(|(path, _)| path.ends_with(".segment")).unwrap();
    let bytes = disk.read(&path).unwrap().unwrap().to_vec();
    let head = 64 * bytes.chunks(64).position(|line| line.starts_with(&[3, 0xff, 0xff, 0xff])).unwrap();
    for offset in [0, 4, 7, 64, 1000, 30_000] {
        let mut damaged = bytes.clone();
        damaged[head + offset] ^= 1;
        disk.replace(&path, &damaged).unwrap();
        assert_eq!(open(&disk, 1000).err().map(|error| error.code), Some(ErrorCode::CorruptData));
    }
}

#[test]
fn late_planes_are_pinned_once_they_are_missed_and_only_while_there_is_room() {
    let (shard, corpus) = (open(&MemoryDisk::default(), 1000).unwrap(), corpus(1, Shape::Embedding));
    save_files(&shard, &corpus, 0..1);
    let view = shard.view(shard.applied());
    let block = view.segments().unwrap()[0].codes().unwrap().block(0);
    let query = corpus.document(1 << 20).vector.unwrap();
    let search = || {
        let coded = block.code_query(tideline_kernels::Isa::best(), &query, &Default::default());
        let request = tideline_vectors::Request { coded: &coded, wanted: block.presence(), threshold: -1.0 };
        block.sweep(tideline_kernels::Isa::best(), &[request], |_, _| -1.0);
    };
    let heap_after_pinning = |has_room| shard.pin_wanted(|_| has_room).map(|_| shard.heap_bytes()).unwrap();
    let least = shard.heap_bytes();
    assert_eq!(heap_after_pinning(true), least, "no search has missed a plane");
    search();
    let least = heap_after_pinning(false);
    search();
    assert!(heap_after_pinning(true) >= least + 64 * FILE_DOCUMENTS);
    let one_plane = shard.pinned_bytes();
    assert!((64..128).contains(&(one_plane / FILE_DOCUMENTS)), "a call pins one plane");
    for _ in 0..view.segments().unwrap()[0].codes().unwrap().basis().unwrap().planes() {
        search();
        assert!(
            shard.pin_wanted(|_| true).unwrap() >= 4096 * FILE_DOCUMENTS,
            "pinned planes are in demand too"
        );
    }
    assert_eq!(shard.pin_wanted(|_| true).unwrap(), 0);
    shard.unpin();
    assert_eq!((shard.heap_bytes(), shard.pinned_bytes()), (least, 0));
}
