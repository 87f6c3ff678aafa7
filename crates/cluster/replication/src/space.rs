//! Reserves disk space and memory for the large background jobs: copies, merges and erasures.
//!
//! A job begins only if all that it will write fits beside what the running jobs have yet to write. Otherwise
//! several jobs could each get halfway, and together keep the disk so full that writes are refused.

use std::sync::Arc;

use tideline_index::RewriteCost;
use tideline_model::{Error, ErrorCode, Result};
use tideline_runtime::{ByteAccount, Charge, Disk, Env, Memory, Purpose};

/// The disk space that running jobs have reserved. Clones share it. The methods may block on the disk.
#[derive(Clone)]
pub(crate) struct SpaceReservations {
    disk: Arc<dyn Disk>,
    memory: Memory,
    /// The space that jobs leave free: the disk's reserve and a quarter more, so that small writes go on
    /// beside a job that only just fits.
    margin_bytes: u64,
    reserve_bytes: u64,
    reserved: ByteAccount,
}

impl SpaceReservations {
    pub fn new(env: &Env, reserve_bytes: u64) -> Self {
        Self {
            disk: env.disk.clone(),
            memory: env.memory.clone(),
            margin_bytes: reserve_bytes + reserve_bytes / 4,
            reserve_bytes,
            reserved: ByteAccount::default(),
        }
    }

    /// Reserves both disk space and memory, or fails with `disk_full` or `memory_full`. A job that needs no
    /// more disk only has to find the margin free, or two that both fit could keep ending each other.
    pub fn reserve(&self, needs: RewriteCost) -> Result<[Charge; 2]> {
        self.reserve_for(Purpose::Maintenance, needs)
    }

    fn reserve_for(&self, purpose: Purpose, needs: RewriteCost) -> Result<[Charge; 2]> {
        // During a load, the last measurement can be too old to show whether a large job fits.
        if needs.memory_bytes > self.memory.limit_bytes() / 20 {
            self.memory.refresh();
        }
        let memory = self.memory.reserve(needs.memory_bytes, purpose)?;
        if needs.disk_bytes == 0 {
            require_free_space(&*self.disk, self.margin_bytes)?;
            return Ok([self.reserved.charge(0), memory]);
        }
        Ok([self.reserve_disk(needs.disk_bytes)?, memory])
    }

    /// Like [`Self::reserve`], but a small erasure may use the checkpoints' half of the reserve, since it gives
    /// back what it takes. On a full disk, the purge itself could otherwise take all the room that it needs.
    pub fn reserve_to_erase(&self, needs: RewriteCost) -> Result<[Charge; 2]> {
        Self { margin_bytes: self.margin_to_erase(needs.disk_bytes), ..self.clone() }
            .reserve_for(Purpose::Retention, needs)
    }

    fn margin_to_erase(&self, file_bytes: u64) -> u64 {
        if file_bytes <= self.reserve_bytes / 4 { self.reserve_bytes / 2 } else { self.margin_bytes }
    }

    /// Whether a file could be erased once the running jobs have given back all that they took.
    pub fn could_erase(&self, file_bytes: u64, free_bytes: u64) -> bool {
        free_bytes.saturating_add(self.reserved.bytes()) >= self.margin_to_erase(file_bytes) + file_bytes
    }

    /// What writes must leave free, so that a file of this size can be erased. Beyond what that needs, at
    /// least a quarter of the reserve is for deletes, purges and the log.
    pub fn room_to_keep(&self, file_bytes: u64) -> u64 {
        self.reserve_bytes.max(self.margin_to_erase(file_bytes) + self.reserve_bytes / 4) + file_bytes
    }

    /// Reserves disk space, or fails with `disk_full`.
    pub fn reserve_disk(&self, bytes: u64) -> Result<Charge> {
        let usable_bytes = self.usable_bytes()?;
        self.reserved.charge_within(bytes, usable_bytes).ok_or_else(|| {
            let spare_bytes = usable_bytes.saturating_sub(self.reserved.bytes());
            let message = format!("{bytes} bytes of disk are needed, and {spare_bytes} can be spared");
            Error::new(ErrorCode::DiskFull, message)
        })
    }

    /// The disk space that one job could have if no other were running.
    pub fn usable_bytes(&self) -> Result<u64> {
        Ok(free_bytes(&*self.disk)?.saturating_sub(self.margin_bytes))
    }

    pub fn is_in_use(&self) -> bool {
        self.reserved.bytes() > 0
    }
}

pub(crate) fn free_bytes(disk: &dyn Disk) -> Result<u64> {
    disk.free_bytes().map_err(|error| Error::disk("measuring free space", &error))
}

/// Fails with `disk_full` unless `bytes` are free.
pub(crate) fn require_free_space(disk: &dyn Disk, bytes: u64) -> Result<()> {
    require_bytes(free_bytes(disk)?, bytes)
}

pub(crate) fn require_bytes(free_bytes: u64, bytes: u64) -> Result<()> {
    match free_bytes {
        free if free >= bytes => Ok(()),
        free => {
            let message = format!("{free} bytes of disk are free, and with the reserve {bytes} are needed");
            Err(Error::new(ErrorCode::DiskFull, message))
        }
    }
}
