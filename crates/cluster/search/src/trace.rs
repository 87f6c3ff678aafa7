//! What all the rounds of one search share: how they should behave, and what they have cost.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tideline_model::{Error, Held, Profile, ShardId, Snapshot};
use tokio::time::Instant;

use crate::layout::Layout;

/// Rounds add to it even when they are dropped halfway, so a failed search has its costs too.
pub(crate) struct Trace {
    pub is_watched: bool,
    /// Set if the search came during an overload, or is long by nature. A late node is then most likely
    /// only busy, so its shards move only if it is unresponsive or far behind the others.
    pub tolerates_slow_nodes: bool,
    pub began: Instant,
    /// The position of the newest cluster state that the search has gone by.
    pub position: Mutex<Snapshot>,
    /// Set while it waits for another node to coordinate it.
    pub is_delegated: AtomicBool,
    /// How much longer its rounds with failovers took than their median nodes. That says nothing of the load.
    pub lost_to_faults: Mutex<Duration>,
    pub profile: Mutex<Profile>,
    pub abandoned: Mutex<BTreeSet<ShardId>>,
    /// What the numbers of the shards stand for, if they are of several collections.
    pub layout: Mutex<Option<Arc<Layout>>>,
    /// The memory of the hits and buckets that have been found, which last as long as the search.
    pub held: Mutex<Vec<Held>>,
}

impl Default for Trace {
    fn default() -> Self {
        Self {
            is_watched: false,
            tolerates_slow_nodes: false,
            began: Instant::now(),
            position: Mutex::default(),
            is_delegated: AtomicBool::new(false),
            lost_to_faults: Mutex::default(),
            profile: Mutex::default(),
            abandoned: Mutex::default(),
            layout: Mutex::default(),
            held: Mutex::default(),
        }
    }
}

impl Trace {
    pub fn profile(&self) -> MutexGuard<'_, Profile> {
        self.profile.lock()
    }

    pub fn into_profile(self) -> Profile {
        self.profile.into_inner()
    }

    /// The error as its client should get it.
    pub fn explain(&self, error: Error) -> Error {
        self.layout.lock().iter().fold(error, |error, layout| layout.explain(error))
    }

    /// The shards that had yet to answer when their round was dropped.
    pub fn abandoned(&self) -> Vec<ShardId> {
        self.abandoned.lock().iter().copied().collect()
    }
}
