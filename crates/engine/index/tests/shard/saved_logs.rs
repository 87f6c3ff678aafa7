//! Checks the files that spare a start the replay of old patches.

use tideline_corpus::Limits;
use tideline_index::{Settings, ShardStore};
use tideline_model::{Change, Edit, Operation, Patch, Value, Write};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};

use crate::crashes::crash_everywhere;
use crate::replays::{add, invent_patches};
use crate::world::{World, assert_no_leftovers, copy, is_saved_log, scrub};

fn reviewed(seed: u64, settings: Settings) -> (World, MemoryDisk) {
    let mut world = World::with(seed, Limits { ids: 12, ..Limits::SMALL }, settings);
    let disk = MemoryDisk::default();
    let shard = world.open(&disk).unwrap();
    for _ in 0..6 {
        invent_patches(&mut world, 5);
        world.replay(&shard);
        save(&shard).unwrap();
    }
    (world, disk)
}

fn save(shard: &ShardStore) -> tideline_model::Result<()> {
    shard.checkpoint()?;
    while shard.merge_once()? {}
    Ok(())
}

fn saved_logs(disk: &MemoryDisk) -> Vec<(String, u64)> {
    disk.files().into_iter().filter(|(path, _)| is_saved_log(path)).collect()
}

fn has_secret(disk: &MemoryDisk, path: &str) -> bool {
    disk.read(path).unwrap().unwrap().windows(6).any(|bytes| bytes == b"secret")
}

#[test]
fn a_saved_log_that_is_damaged_or_missing_changes_no_answer() {
    let (mut world, sound) = reviewed(1, Settings::small());
    assert!(!saved_logs(&sound).is_empty());
    for (path, length) in saved_logs(&sound) {
        for damage in 0..12 {
            let disk = sound.copy();
            match damage {
                0 => disk.remove(&path).unwrap(),
                1 => drop(disk.reopen(&path, length / 2).unwrap()),
                _ => disk.flip_bit(&path, (length - 1) * 8 * (damage - 2) / 9),
            }
            let shard = world.open(&disk).unwrap();
            world.check_all(&shard).unwrap();
            save(&shard).unwrap();
            assert_no_leftovers(&disk, &shard);
            world.check_all(&world.open(&disk).unwrap()).unwrap();
        }
    }
}

#[test]
fn the_scrub_writes_a_damaged_log_again() {
    let (mut world, disk) = reviewed(1, Settings::small());
    let shard = world.open(&disk).unwrap();
    let sound = saved_logs(&disk);
    sound.iter().for_each(|(path, _)| drop(disk.reopen(path, 1).unwrap()));
    scrub(&shard).unwrap();
    let mended = saved_logs(&disk);
    assert!(!mended.is_empty() && mended.iter().all(|&(_, length)| length > 1), "{mended:?}");
    world.check_all(&world.open(&disk).unwrap()).unwrap();
}

#[test]
fn no_log_is_saved_while_the_release_before_may_come_back() {
    let (mut world, disk) = reviewed(2, Settings { packs_patches: false, ..Settings::small() });
    let shard = world.open(&disk).unwrap();
    save(&shard).unwrap();
    world.check_all(&shard).unwrap();
    assert_eq!(saved_logs(&disk), []);
    shard.allow_packed_patches();
    save(&shard).unwrap();
    assert!(!saved_logs(&disk).is_empty());
    world.check_all(&world.open(&disk).unwrap()).unwrap();
}

/// The source's segments are the copy's too, but what came after them differs.
#[test]
fn a_copy_keeps_none_of_the_logs_that_its_folder_had() {
    let (mut world, disk) = reviewed(3, Settings::small());
    let (mut lost, other_disk) = (world.clone(), disk.copy());
    let other = lost.open(&other_disk).unwrap();
    invent_patches(&mut lost, 10);
    lost.replay(&other);
    other.checkpoint().unwrap();
    other.close();
    copy(&world.open(&disk).unwrap().export(), &other_disk).unwrap();
    assert_eq!(saved_logs(&other_disk), []);
    world.check_all(&world.open(&other_disk).unwrap()).unwrap();
}

#[test]
fn a_crash_at_any_step_neither_loses_a_patch_nor_keeps_a_purged_one() {
    let (mut world, disk) = reviewed(4, Settings::small());
    let id = world.history.live(world.last()).next().unwrap().document.id.clone();
    let edit = std::sync::Arc::new(Edit::new(
        [("custodian".to_owned(), Operation::Set(Value::Keyword("secret".into())))].into(),
    ));
    (0..40)
        .for_each(|_| add(&mut world, Write::new(vec![Change::Patch(Patch::new(id.clone(), edit.clone()))])));
    let patched = world.clone();
    add(&mut world, Write::new(vec![Change::Purge(id)]));
    let erase = |shard: &ShardStore| {
        world.replay(shard);
        shard.checkpoint()?;
        while shard.erased_through() < world.last() {
            shard.erase_once()?;
        }
        Ok(())
    };
    let was_saved = std::cell::Cell::new(false);
    let work = |disk: &MemoryDisk| {
        let shard = world.open(disk).unwrap();
        patched.replay(&shard);
        let outcome = shard.checkpoint().and_then(|_| {
            was_saved.set(was_saved.get() || saved_logs(disk).iter().any(|it| has_secret(disk, &it.0)));
            erase(&shard)
        });
        (shard.erased_through() == world.last(), outcome)
    };
    let has_any_secret = |disk: &MemoryDisk| disk.files().iter().any(|(path, _)| has_secret(disk, path));
    crash_everywhere(&disk, work, |&is_erased, disk| {
        assert!(!(is_erased && has_any_secret(disk)));
        let shard = world.open(disk).unwrap();
        let view = shard.view(shard.durable());
        for expected in world.history.live(view.snapshot()).map(|it| &it.document) {
            assert_eq!(view.document(&expected.id).unwrap().as_ref(), Some(expected));
        }
        erase(&shard).unwrap();
        assert!(!has_any_secret(disk));
    });
    assert!(was_saved.get(), "no saved log ever had the purged tag");
}

#[test]
fn a_log_that_could_not_be_saved_is_saved_later() {
    let (mut world, disk) = reviewed(5, Settings { packs_patches: false, ..Settings::small() });
    let shard = world.open(&disk).unwrap();
    shard.allow_packed_patches();
    disk.set_fault(DiskFault::Full);
    assert_eq!((shard.merge_once(), saved_logs(&disk)), (Ok(false), Vec::new()));
    disk.set_fault(DiskFault::None);
    assert_eq!(shard.merge_once(), Ok(true));
    assert_no_leftovers(&disk, &shard);
    world.check_all(&world.open(&disk).unwrap()).unwrap();
}
