//! The file `erasure-room`, which holds the room that an erasure needs, so that no other program can take it.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Digest, Error};
use tideline_runtime::Disk;
use tokio::time::sleep;

use crate::Replicas;

const FILE: &str = "erasure-room";
const INTERVAL: Duration = Duration::from_secs(1);
const PIECE_BYTES: u64 = 1 << 20;

impl Replicas {
    /// Keeps the file as large as the largest erasure, and gives it up while a purge lacks room.
    pub(crate) async fn keep_room_to_erase(self: Arc<Self>) {
        loop {
            sleep(INTERVAL).await;
            let is_needed = self.replicas().iter().any(|replica| replica.is_stuck_on_a_purge());
            let (disk, wanted) = (self.env.disk.clone(), self.space.room_to_keep(self.bytes_to_rewrite(..)));
            let adjust = move || if is_needed { give_up(&*disk) } else { grow(&*disk, wanted) };
            if let Err(error) = self.env.blocking(adjust).await {
                self.env.failures.report("erase", &Error::disk("holding room for an erasure", &error));
            }
        }
    }
}

/// Writes may count the file as free, since it is the room that they must leave.
pub(crate) fn held_bytes(disk: &dyn Disk) -> u64 {
    disk.length(FILE).unwrap_or(0)
}

fn give_up(disk: &dyn Disk) -> io::Result<()> {
    if held_bytes(disk) > 0 { disk.remove(FILE) } else { Ok(()) }
}

/// The content must not compress, or some file systems would keep no room for it.
fn grow(disk: &dyn Disk, wanted: u64) -> io::Result<()> {
    let held = held_bytes(disk);
    if held >= wanted || disk.free_bytes()? < 2 * wanted - held {
        return Ok(());
    }
    let mut file = if held == 0 { disk.create(FILE)? } else { disk.reopen(FILE, held)? };
    for start in (held..wanted).step_by(PIECE_BYTES as usize) {
        let offsets = (start..wanted.min(start + PIECE_BYTES)).step_by(32);
        file.append(&Vec::from_iter(offsets.flat_map(|at| Digest::of(&at.to_le_bytes()).0)))?;
    }
    file.sync()
}
