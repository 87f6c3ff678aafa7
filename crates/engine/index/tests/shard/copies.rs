//! Checks copying a checkpoint to another replica: during merges, after interruptions, and with
//! damage on the way.

use std::sync::Arc;

use tideline_index::{CheckpointExport, CheckpointImport, FileListing, SegmentFile};
use tideline_model::{Digest, ErrorCode};
use tideline_runtime::{DiskFault, MemoryDisk};

use crate::world::{FOLDER, World, assert_no_leftovers, copy, scrub};

fn exported(seed: u64) -> (World, CheckpointExport) {
    let mut world = World::new(seed);
    let source = world.open(&MemoryDisk::default()).unwrap();
    world.grow(&source, 6);
    let export = source.export();
    // These merges remove the files that were exported.
    world.grow(&source, 10);
    (world, export)
}

fn begin(export: &CheckpointExport, disk: &MemoryDisk) -> CheckpointImport {
    CheckpointImport::begin(Arc::new(disk.clone()), FOLDER, export.listing().clone()).unwrap()
}

#[test]
fn a_copy_taken_during_merges_catches_up_and_equals_its_source() {
    let (mut world, export) = exported(1);
    let disk = MemoryDisk::default();
    copy(&export, &disk).unwrap();
    let shard = world.open(&disk).unwrap();
    assert_eq!(shard.durable(), export.listing().durable);
    world.replay(&shard);
    world.check_all(&shard).unwrap();
}

#[test]
fn an_import_resumes_after_a_restart_and_after_a_full_disk() {
    let (mut world, export) = exported(2);
    let disk = MemoryDisk::default();
    let mut import = begin(&export, &disk);
    let (file, _) = import.wanted().unwrap();
    import.append(&export.read(file, 0, 100).unwrap()).unwrap();
    drop(world.open(&disk).unwrap());
    let mut import = begin(&export, &disk);
    assert_eq!(import.wanted(), Some((file, 100)));
    disk.set_fault(DiskFault::Full);
    assert_eq!(import.append(&export.read(file, 100, 100).unwrap()).unwrap_err().code, ErrorCode::DiskFull);
    disk.set_fault(DiskFault::None);
    while let Some((file, offset)) = import.wanted() {
        import.append(&export.read(file, offset, 777).unwrap()).unwrap();
    }
    import.install().unwrap();
    world.check_all(&world.open(&disk).unwrap()).unwrap();
}

#[test]
fn a_half_copy_with_zeros_is_fetched_again_without_blaming_the_peer() {
    let (mut world, export) = exported(2);
    let disk = MemoryDisk::default();
    begin(&export, &disk).append(&[0; 100]).unwrap();
    let mut import = begin(&export, &disk);
    assert_eq!(import.wanted().unwrap().1, 100);
    while let Some((file, offset)) = import.wanted() {
        import.append(&export.read(file, offset, 777).unwrap()).unwrap();
    }
    import.install().unwrap();
    world.check_all(&world.open(&disk).unwrap()).unwrap();
}

#[test]
fn a_file_damaged_on_the_way_is_fetched_again() {
    let (_, export) = exported(3);
    let disk = MemoryDisk::default();
    let mut import = begin(&export, &disk);
    let (file, _) = import.wanted().unwrap();
    let mut bytes = export.read(file, 0, usize::MAX).unwrap().to_vec();
    bytes[7] ^= 1;
    assert_eq!(import.append(&bytes).unwrap_err().code, ErrorCode::CorruptData);
    assert_eq!((import.wanted(), disk.files()), (Some((file, 0)), Vec::new()));
}

#[test]
fn a_repair_fetches_only_the_damaged_file() {
    let (world, export) = exported(4);
    let disk = MemoryDisk::default();
    copy(&export, &disk).unwrap();
    let damaged = export.listing().files[1].digest;
    disk.flip_bit(&format!("{FOLDER}/{damaged}.segment"), 9);
    let mut import = begin(&export, &disk);
    assert_eq!(import.wanted(), Some((damaged, 0)));
    import.append(&export.read(damaged, 0, usize::MAX).unwrap()).unwrap();
    import.install().unwrap();
    let shard = world.open(&disk).unwrap();
    scrub(&shard).unwrap();
    assert_no_leftovers(&disk, &shard);
}

#[test]
fn a_large_file_is_checked_in_steps_that_miss_no_byte() {
    let content = Vec::from_iter((0..20u32 << 20).map(|at| (at / 4099) as u8));
    let file = SegmentFile {
        digest: Digest(blake3::hash(&content).into()),
        length: content.len() as u64,
        directory: None,
        has_only_vectors: false,
        checksum: None,
    };
    for damaged in [None, Some(9), Some(content.len() / 2), Some(content.len() - 1)] {
        let listing = FileListing { files: vec![file], ..FileListing::default() };
        let mut import = CheckpointImport::begin(Arc::new(MemoryDisk::default()), FOLDER, listing).unwrap();
        let mut sent = content.clone();
        damaged.into_iter().for_each(|at| sent[at] ^= 1);
        let outcome = sent.chunks(3 << 20).try_for_each(|chunk| import.append(chunk));
        assert_eq!(outcome.map_err(|error| error.code).err(), damaged.map(|_| ErrorCode::CorruptData));
        assert_eq!(import.wanted(), damaged.map(|_| (file.digest, 0)));
    }
}

/// A start would otherwise call the copy damaged.
#[test]
fn a_file_that_is_listed_with_a_wrong_checksum_is_not_imported() {
    let content = b"some bytes";
    let (digest, length) = (Digest::of(content), content.len() as u64);
    let file = SegmentFile { digest, length, directory: None, has_only_vectors: false, checksum: Some(0) };
    let listing = FileListing { files: vec![file], ..FileListing::default() };
    let mut import = CheckpointImport::begin(Arc::new(MemoryDisk::default()), FOLDER, listing).unwrap();
    assert_eq!(import.append(content).unwrap_err().code, ErrorCode::CorruptData);
}
