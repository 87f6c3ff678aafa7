//! Applies writes in the middle of a checkpoint or a merge, at each of its steps in turn. No
//! threads are involved, so every run is the same.

use std::io;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use tideline_index::ShardStore;
use tideline_runtime::{Disk, File, MemoryDisk};

use crate::world::World;

type Interruption = Box<dyn FnOnce() + Send>;

/// A disk that lets a number of operations pass, and then runs a closure from inside the next one.
struct InterruptingDisk {
    disk: MemoryDisk,
    planned: Mutex<Option<(u32, Interruption)>>,
}

impl InterruptingDisk {
    fn step(&self) -> &MemoryDisk {
        let planned = self.planned.lock().unwrap().take();
        match planned {
            Some((0, interruption)) => interruption(),
            Some((steps, interruption)) => *self.planned.lock().unwrap() = Some((steps - 1, interruption)),
            None => {}
        }
        &self.disk
    }
}

impl Disk for InterruptingDisk {
    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        self.step().create(path)
    }

    fn reopen(&self, path: &str, length: u64) -> io::Result<Box<dyn File>> {
        self.step().reopen(path, length)
    }

    fn map(&self, path: &str) -> io::Result<Bytes> {
        self.step().map(path)
    }

    fn read_at(&self, path: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        self.step().read_at(path, offset, length)
    }

    fn length(&self, path: &str) -> io::Result<u64> {
        self.step().length(path)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.step().rename(from, to)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        self.step().remove(path)
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.step().list(folder)
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        self.step().sync_folder(folder)
    }

    fn free_bytes(&self) -> io::Result<u64> {
        self.step().free_bytes()
    }
}

/// Applies writes after `steps` disk operations of `rewrite`. Returns false if `rewrite` finished
/// before that.
fn interrupt(seed: u64, steps: u32, rewrite: fn(&ShardStore)) -> bool {
    let disk = Arc::new(InterruptingDisk { disk: MemoryDisk::default(), planned: Mutex::new(None) });
    let mut world = World::new(seed);
    let shard = Arc::new(world.open_on(disk.clone()).unwrap());
    for _ in 0..6 {
        shard.checkpoint().unwrap();
        world.invent(2);
        world.replay(&shard);
    }
    world.invent(4);
    let writer = world.clone();
    let written = shard.clone();
    *disk.planned.lock().unwrap() = Some((steps, Box::new(move || writer.replay(&written))));
    rewrite(&shard);
    if disk.planned.lock().unwrap().take().is_some() {
        return false;
    }
    assert_eq!(shard.applied(), world.last());
    world.check_all(&shard).unwrap();
    let reopened = world.open(&disk.disk.copy()).unwrap();
    world.replay(&reopened);
    world.check_all(&reopened).unwrap();
    true
}

fn interrupt_everywhere(rewrite: fn(&ShardStore)) {
    for seed in 0..4 {
        let steps = (0..).take_while(|&steps| interrupt(seed, steps, rewrite)).count();
        assert!(steps > 8, "only {steps} steps");
    }
}

#[test]
fn a_write_may_land_at_any_step_of_a_checkpoint() {
    interrupt_everywhere(|shard| _ = shard.checkpoint().unwrap());
}

#[test]
fn a_write_may_land_at_any_step_of_a_merge() {
    interrupt_everywhere(|shard| assert!(shard.merge_once().unwrap()));
}
