//! Checks that damage to a file is always reported, and never changes an answer.

use std::os::unix::fs::FileExt;
use std::sync::Arc;

use tideline_index::View;
use tideline_kernels::Isa;
use tideline_model::{ErrorCode, Result};
use tideline_runtime::{Disk, MemoryDisk, RealDisk};

use crate::world::{FOLDER, World, is_saved_log, scrub};

fn grown(seed: u64) -> (World, MemoryDisk) {
    let mut world = World::new(seed);
    let disk = MemoryDisk::default();
    world.grow(&world.open(&disk).unwrap(), 5);
    (world, disk)
}

pub fn needed_files(disk: &MemoryDisk) -> impl Iterator<Item = (String, u64)> {
    disk.files().into_iter().filter(|(path, _)| !is_saved_log(path))
}

fn assert_corrupt<T>(outcome: Result<T>) {
    assert_eq!(outcome.err().map(|error| error.code), Some(ErrorCode::CorruptData));
}

fn assert_right_or_corrupt(outcome: Result<()>) {
    if outcome.is_err() {
        assert_corrupt(outcome);
    }
}

/// About `count` evenly spaced offsets in a file, plus every byte of its end, where a segment has
/// its footer.
pub fn offsets(length: u64, count: u64) -> impl Iterator<Item = u64> {
    (0..length).step_by((length / count) as usize | 1).chain(length.saturating_sub(72)..length)
}

#[test]
fn a_flipped_bit_is_found_and_never_changes_an_answer() {
    let (mut world, sound) = grown(1);
    for (path, length) in needed_files(&sound) {
        for offset in offsets(length, 400) {
            let disk = sound.copy();
            disk.flip_bit(&path, offset * 8 + offset % 8);
            assert_corrupt(world.open(&disk).and_then(|shard| {
                assert_right_or_corrupt(world.check_all(&shard));
                scrub(&shard)
            }));
        }
    }
}

#[test]
fn the_check_behind_a_start_finds_a_flipped_bit_too() {
    let (world, sound) = grown(1);
    let start = |disk: &MemoryDisk| {
        let shard = world.open(disk)?;
        shard.postpone_check();
        scrub(&shard).map(|()| shard.is_verified())
    };
    assert!(start(&sound).unwrap());
    for (path, length) in needed_files(&sound) {
        for offset in offsets(length, 40) {
            let disk = sound.copy();
            disk.flip_bit(&path, offset * 8 + offset % 8);
            assert_corrupt(start(&disk));
        }
    }
}

#[test]
fn a_merge_does_not_give_damage_a_fresh_checksum() {
    let (world, sound) = grown(2);
    for (path, length) in needed_files(&sound) {
        for offset in offsets(length, 30).take(30) {
            let mut world = world.clone();
            let disk = sound.copy();
            disk.flip_bit(&path, offset * 8);
            let Ok(shard) = world.open(&disk) else { continue };
            for _ in 0..6 {
                world.invent(2);
                world.replay(&shard);
                shard.checkpoint().unwrap();
                assert_right_or_corrupt(shard.merge_once().map(drop));
            }
            if world.check_all(&shard).is_err() {
                assert_corrupt(scrub(&shard));
            }
        }
    }
}

/// Each document's length and the bound on its score. Comparing a shard with its writes doesn't
/// cover these.
fn scan_inputs(view: &View) -> Result<Vec<(u32, f32)>> {
    let query = vec![0.5; view.schema().dimensions.unwrap() as usize];
    let mut inputs = Vec::new();
    for segment in view.segments()? {
        let block = segment.codes().unwrap().block(0);
        let rows = Vec::from_iter(0..segment.rows());
        let probe = block.code_query(Isa::best(), &query, &Default::default());
        let uppers = rows.iter().map(|&row| block.close_bounds(&probe, row)[1]);
        inputs.extend(rows.iter().map(|&row| segment.postings().length(row)).zip(uppers));
    }
    Ok(inputs)
}

/// This uses a real disk, where a change to a file shows in its memory maps at once.
#[test]
fn nor_does_a_bit_that_flips_while_the_shard_is_open() {
    let mut world = World::new(3);
    let root = tempfile::tempdir().unwrap();
    let shard = world.open_on(Arc::new(RealDisk::open(root.path().into()).unwrap())).unwrap();
    world.grow(&shard, 5);
    // Some of these views keep segments that have no live documents.
    let held: Vec<View> = world.writes.iter().rev().step_by(3).map(|write| shard.view(write.0)).collect();
    let sound_scans: Vec<_> = held.iter().map(|view| scan_inputs(view).unwrap()).collect();
    for entry in std::fs::read_dir(root.path().join(FOLDER)).unwrap() {
        let path = entry.unwrap().path();
        if is_saved_log(path.to_str().unwrap()) {
            continue;
        }
        let sound = std::fs::read(&path).unwrap();
        let file = std::fs::OpenOptions::new().write(true).open(&path).unwrap();
        for offset in offsets(sound.len() as u64, 150) {
            let byte = sound[offset as usize];
            file.write_all_at(&[byte ^ 1 << (offset % 8)], offset).unwrap();
            for (view, sound) in held.iter().zip(&sound_scans) {
                assert_right_or_corrupt(world.check(view));
                assert_right_or_corrupt(scan_inputs(view).map(|inputs| assert_eq!(&inputs, sound)));
            }
            assert_right_or_corrupt(world.check_all(&shard));
            assert_corrupt(scrub(&shard));
            file.write_all_at(&[byte], offset).unwrap();
            scrub(&shard).unwrap();
        }
    }
}

#[test]
fn a_missing_short_or_long_file_is_corrupt() {
    let (world, sound) = grown(4);
    for (path, length) in needed_files(&sound) {
        for new_length in [None, Some(0), Some(length / 2), Some(length - 1), Some(length + 1)] {
            let disk = sound.copy();
            let running = world.open(&disk).unwrap();
            match new_length {
                None => disk.remove(&path).unwrap(),
                Some(length) => drop(disk.reopen(&path, length).unwrap()),
            }
            assert_corrupt(world.open(&disk));
            assert_corrupt(scrub(&running));
        }
    }
}
