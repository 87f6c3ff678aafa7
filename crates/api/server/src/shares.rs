//! Gives each client its own limit on something that all share, so that no one of them can take it all.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// The clients that hold nothing are forgotten whenever their number may have doubled, from this many on.
const FEW_CLIENTS: usize = 1024;

pub struct Shares<Client> {
    permits: usize,
    /// The shares, and how many there may be before the unused ones are looked for.
    known: Mutex<(BTreeMap<Client, Weak<Semaphore>>, usize)>,
}

impl<Client: Ord> Shares<Client> {
    pub fn new(permits: usize) -> Self {
        Self { permits, known: Mutex::new((BTreeMap::new(), FEW_CLIENTS)) }
    }

    pub fn of(&self, client: Client) -> Arc<Semaphore> {
        let (shares, most) = &mut *self.known.lock();
        if shares.len() >= *most {
            shares.retain(|_, share| share.strong_count() > 0);
            *most = FEW_CLIENTS.max(2 * shares.len());
        }
        let known = shares.entry(client).or_default();
        known.upgrade().unwrap_or_else(|| {
            let share = Arc::new(Semaphore::new(self.permits));
            *known = Arc::downgrade(&share);
            share
        })
    }
}
