//! Lets a write whose checks keep being overtaken hold its rivals off, on every node.
//!
//! It reserves its ids in the log. New writes to them wait before they begin, and those under way soon end. So a write that
//! waits holds no turn that the reserving one needs, and its key and its date are judged only afterwards.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{Change, CollectionId, Snapshot, Version, Write};
use tideline_runtime::Env;
use tideline_state::{ClusterState, Command, IdHashes};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout, timeout_at};

/// No reservation is heeded for longer, since its coordinator may have died.
const LONGEST: Duration = Duration::from_secs(10);

/// A write's own reservation, which ends when this is dropped, or after [`LONGEST`].
#[derive(Default)]
pub struct ReservedIds(Option<oneshot::Sender<()>>);

impl ReservedIds {
    pub fn is_in_force(&self) -> bool {
        self.0.as_ref().is_some_and(|release| !release.is_closed())
    }

    /// Makes the reservation, unless it is in force. If the log doesn't take it, the write goes on without.
    pub async fn renew(&mut self, log: &Arc<Log>, collection: CollectionId, ids: IdHashes) {
        if self.is_in_force() || log.cluster_state().version() < Version::V8 {
            return;
        }
        let (log, (reserved, outcome)) = (log.clone(), oneshot::channel());
        // A task of its own releases the ids even if the request is dropped.
        tokio::spawn(async move {
            let Ok(Ok(number)) = log.commit(Command::ReserveIds(collection, ids)).await else { return };
            let (release, released) = oneshot::channel();
            drop(reserved.send(release));
            _ = timeout(LONGEST, released).await;
            _ = log.commit(Command::ReleaseIds(number)).await;
        });
        self.0 = outcome.await.ok();
    }
}

/// Makes this node's writes heed the reservations of others.
pub struct Reservations {
    env: Env,
    log: Arc<Log>,
    /// Until when it heeds each one that a write has met.
    ends: Mutex<BTreeMap<Snapshot, Instant>>,
}

impl Reservations {
    pub(crate) fn new(env: Env, log: Arc<Log>) -> Self {
        Self { env, log, ends: Mutex::default() }
    }

    /// Waits for the reservations of the write's ids that this node knows of now, and gives the write back.
    pub async fn give_way(&self, collection: &str, write: Write) -> Write {
        let state = self.log.cluster_state();
        let Ok(id) = state.collection(collection).map(|it| it.id) else { return write };
        let heeded = self.heeded_in(&state, id);
        if heeded.is_empty() {
            return write;
        }
        let bytes = write.total_bytes() as u64;
        let compare = move || {
            let ids = IdHashes::of_all(write.changes.iter().map(Change::id));
            let in_the_way = state
                .reservations()
                .iter()
                .filter(|it| heeded.contains_key(&it.number) && it.may_cover(&ids));
            (Vec::from_iter(in_the_way.map(|it| (it.number, heeded[&it.number]))), write)
        };
        let (in_the_way, write) = self.env.compute(bytes, compare).await;
        let mut changes = self.log.changes();
        for (number, end) in in_the_way {
            let released = changes.wait_for(|now| now.reservations().iter().all(|it| it.number != number));
            _ = timeout_at(end, released).await;
        }
        write
    }

    fn heeded_in(&self, state: &ClusterState, collection: CollectionId) -> BTreeMap<Snapshot, Instant> {
        let Some(oldest) = state.reservations().first() else { return BTreeMap::new() };
        let (mut ends, now) = (self.ends.lock(), Instant::now());
        ends.retain(|&number, _| number >= oldest.number);
        let own = state.reservations().iter().filter(|it| it.collection == collection);
        let timed = own.map(|it| (it.number, *ends.entry(it.number).or_insert(now + LONGEST)));
        timed.filter(|&(_, end)| end > now).collect()
    }
}
