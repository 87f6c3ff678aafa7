//! Holds parts that were indexed while their writes were still being committed, so that applying them takes
//! little time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Digest, Result};
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use crate::indexing::{DecodedPart, ReadyPart};

/// An entry that has been neither taken nor renewed for this long will not be asked for soon. Its write was abandoned,
/// or the replica got the part in another way, or is stuck and may need the memory.
const MAX_AGE: Duration = Duration::from_secs(30);

impl DecodedPart {
    pub fn reserved_bytes(&self) -> u64 {
        self.memory.bytes()
    }
}

/// A cache of parts that are ready to be applied. A part that is missing here is simply read from the disk again.
pub(crate) struct PreparedCache {
    limit_bytes: u64,
    content: Mutex<Content>,
}

#[derive(Default)]
struct Content {
    slots: BTreeMap<Digest, Slot>,
    bytes: u64,
}

struct Slot {
    /// Locked while the part is being indexed.
    prepared: Arc<tokio::sync::Mutex<Option<ReadyPart>>>,
    bytes: u64,
    renewed: Instant,
}

impl PreparedCache {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, content: Mutex::default() }
    }

    /// Runs `work` and keeps its result, unless the cache already has the part or is full.
    pub async fn fill(
        &self,
        name: Digest,
        bytes: u64,
        work: impl Future<Output = Result<ReadyPart>>,
    ) -> Result<()> {
        if let Some(mut slot) = self.reserve(name, bytes) {
            *slot = Some(work.await?);
        }
        Ok(())
    }

    /// Removes a part from the cache. If it is being indexed right now, this waits for that.
    pub async fn take(&self, name: Digest) -> Option<ReadyPart> {
        let slot = {
            let mut content = self.content.lock();
            let slot = content.slots.remove(&name)?;
            content.bytes -= slot.bytes;
            slot
        };
        slot.prepared.lock().await.take()
    }

    /// Keeps these parts for a replica that is working its way towards them.
    pub fn renew(&self, names: impl Iterator<Item = Digest>) {
        let (mut content, now) = (self.content.lock(), Instant::now());
        for name in names {
            content.slots.entry(name).and_modify(|slot| slot.renewed = now);
        }
    }

    pub fn drop_stale(&self) {
        let mut content = self.content.lock();
        content.slots.retain(|_, slot| slot.renewed.elapsed() < MAX_AGE);
        content.bytes = content.slots.values().map(|slot| slot.bytes).sum();
    }

    fn reserve(&self, name: Digest, bytes: u64) -> Option<OwnedMutexGuard<Option<ReadyPart>>> {
        let mut content = self.content.lock();
        if content.slots.contains_key(&name) || content.bytes + bytes > self.limit_bytes {
            return None;
        }
        let slot = Slot { prepared: Arc::default(), bytes, renewed: Instant::now() };
        let guard = slot.prepared.clone().try_lock_owned().ok();
        content.slots.insert(name, slot);
        content.bytes += bytes;
        guard
    }
}
