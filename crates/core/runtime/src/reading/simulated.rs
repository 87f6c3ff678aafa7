//! An open file of a simulated disk, behind a page cache that forgets at random.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// How the open files of a [`MemoryDisk`](crate::MemoryDisk) behave.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct SimulatedCache {
    /// The chance that a range is cached when it is asked for.
    pub hit_rate: f64,
    /// A batch of reads takes a random time up to this.
    pub longest_read: Duration,
}

impl Default for SimulatedCache {
    /// Every test then covers both hits and misses, and none takes longer.
    fn default() -> Self {
        Self { hit_rate: 0.75, longest_read: Duration::ZERO }
    }
}

/// Reads from an offset of what the device holds now.
type Device = Box<dyn Fn(usize, &mut [u8]) -> io::Result<()> + Send + Sync>;

pub struct SimulatedFile {
    /// The file as it was opened. As on a real machine, later damage shows only when the device is read.
    cache: Bytes,
    device: Device,
    behaviour: Arc<Mutex<SimulatedCache>>,
    rng: Mutex<ChaCha8Rng>,
}

impl SimulatedFile {
    pub fn new(cache: Bytes, device: Device, behaviour: Arc<Mutex<SimulatedCache>>) -> Self {
        Self { rng: Mutex::new(ChaCha8Rng::seed_from_u64(cache.len() as u64)), cache, device, behaviour }
    }

    pub(super) fn cache(&self) -> &[u8] {
        &self.cache
    }

    pub(super) fn is_cached(&self) -> bool {
        let hit_rate = self.behaviour.lock().hit_rate;
        self.rng.lock().random_bool(hit_rate)
    }

    pub(super) fn read_into(&self, offset: usize, out: &mut [u8]) -> io::Result<()> {
        (self.device)(offset, out)
    }

    pub(super) async fn wait_for_device(&self) {
        let delay = self.behaviour.lock().longest_read.mul_f64(self.rng.lock().random());
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
    }
}
