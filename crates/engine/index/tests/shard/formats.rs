//! Files of format 1 are written until the new format is allowed, open as they are, and are then rewritten.

use tideline_corpus::Limits;
use tideline_index::{Format, Settings, ShardStore, prepare};
use tideline_model::{Change, Document, ErrorCode, Snapshot};
use tideline_runtime::MemoryDisk;

use crate::world::{World, assert_no_leftovers, scrub};

fn old_world(seed: u64) -> World {
    World::with(seed, Limits::SMALL, Settings { format: Format::One, ..Settings::small() })
}

fn has_only(shard: &ShardStore, format: Format) -> bool {
    shard.export().listing().files.iter().all(|file| file.format() == format)
}

#[test]
fn every_snapshot_stays_the_same_while_old_files_are_rewritten() {
    for seed in 0..20 {
        let (mut world, disk) = (old_world(seed), MemoryDisk::default());
        world.grow(&world.open(&disk).unwrap(), 8);
        let mut shard = world.open(&disk).unwrap();
        assert!(has_only(&shard, Format::One));
        world.check_all(&shard).unwrap();

        shard.allow_format(Format::Two);
        world.invent(3);
        world.replay(&shard);
        shard.checkpoint().unwrap();
        while shard.merge_once().unwrap() {
            world.check_all(&shard).unwrap();
            shard = world.open(&disk).unwrap();
        }
        assert!(has_only(&shard, Format::Two));
        world.check_all(&shard).unwrap();
    }
}

#[test]
fn a_flipped_bit_in_an_old_file_is_found_and_never_changes_an_answer() {
    let (mut world, sound) = (old_world(1), MemoryDisk::default());
    world.grow(&world.open(&sound).unwrap(), 5);
    for (path, length) in crate::damage::needed_files(&sound) {
        for offset in crate::damage::offsets(length, 400) {
            let disk = sound.copy();
            disk.flip_bit(&path, offset * 8 + offset % 8);
            let outcome =
                world.open(&disk).and_then(|shard| world.check_all(&shard).and_then(|()| scrub(&shard)));
            assert_eq!(outcome.unwrap_err().code, ErrorCode::CorruptData);
        }
    }
}

#[test]
fn the_rows_of_a_large_old_file_take_no_memory_and_leave_no_file_and_a_full_disk_opens_too() {
    let (world, disk) = (old_world(1), MemoryDisk::default());
    let deletes = (0..5000).map(|id| Change::Delete(format!("{id:0200}").into()));
    let kept = Document { id: "kept".into(), ..Document::default() };
    let changes = Vec::from_iter(deletes.chain([Change::Upsert(kept.clone())]));
    let shard = world.open(&disk).unwrap();
    shard.apply(Snapshot(1), prepare(world.adversary.schema(), &changes)).unwrap();
    let chain = shard.view(Snapshot(1)).digest();
    shard.checkpoint().unwrap();
    for capacity in [None, Some(0)] {
        disk.set_capacity(capacity);
        let shard = world.open(&disk).unwrap();
        assert_eq!(shard.heap_bytes() < 50_000, capacity.is_none());
        assert_eq!(shard.view(Snapshot(1)).digest(), chain);
        assert_eq!(shard.view(Snapshot(1)).document(&kept.id), Ok(Some(kept.clone())));
        assert_no_leftovers(&disk, &shard);
    }
}
