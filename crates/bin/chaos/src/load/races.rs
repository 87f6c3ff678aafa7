//! Races of conditional writes. Several rivals change one document on the same condition at the
//! same moment, so at most one of them may succeed.

use std::time::Duration;

use futures::future::join_all;
use tideline_api::WriteRequest;
use tideline_corpus::SeededRng;
use tideline_model::{Change, DocId, Patch, Snapshot, Write};
use tokio::sync::watch::Receiver;
use tokio::time::timeout;

use super::actions::VirtualUser;
use super::burst::marker;
use crate::Load;
use crate::record::ApiCall;

/// Each track has one race after another. There are several, since a paused node holds one up.
const TRACKS: u64 = 4;
const RIVALS: u64 = 3;
const CONTESTED_DOCUMENTS: u64 = 6;
const PAUSE: Duration = Duration::from_millis(100);

impl Load {
    /// Runs races until the load ends, if its options ask for them.
    pub(crate) async fn keep_racing(&self, ended: Receiver<()>) {
        let tracks = (0..TRACKS).filter(|_| self.options.races);
        join_all(tracks.map(|track| self.track(track, ended.clone()))).await;
    }

    async fn track(&self, track: u64, mut ended: Receiver<()>) {
        // This collection gets patches by filter, and no purges, whose numbers the checker may not know.
        let collection = &self.collections[0];
        let mut race = 0;
        while timeout(PAUSE, ended.changed()).await.is_err() {
            race += 1;
            let user = |rival| VirtualUser {
                caller: &self.caller,
                collection,
                rng: SeededRng::new(&[self.seed, track, race, rival]),
                label: format!("race-{track}-{race}-{rival}"),
            };
            let (id, since) = user(RIVALS).choose_contest();
            join_all((0..RIVALS).map(|rival| user(rival).compete(&id, since))).await;
        }
    }
}

impl VirtualUser<'_> {
    /// Returns the document to change, and the snapshot since which it must not have changed.
    fn choose_contest(&mut self) -> (DocId, Snapshot) {
        let contested = format!("contested-{}", self.rng.below(CONTESTED_DOCUMENTS)).into();
        let newest = self.collection.snapshots.lock().iter().copied().max().unwrap_or_default();
        match self.rng.below(10) {
            0..2 => (self.label.as_str().into(), Snapshot(0)),
            2 => (contested, self.old_snapshot()),
            // The rest of the load changes these without a condition.
            3..5 => (self.collection.adversary.lock().id(), newest),
            _ => (contested, newest),
        }
    }

    /// Sometimes the write goes to two nodes at once, and neither copy may then conflict with the other.
    async fn compete(mut self, id: &DocId, since: Snapshot) {
        let change = match self.rng.below(10) {
            0..2 => Change::Delete(id.clone()),
            2..4 => Change::Patch(Patch::new(id.clone(), self.collection.adversary.lock().edit())),
            _ => marker(id.as_str()),
        };
        let write = Write::new(vec![change, marker(&self.label)]);
        let body = WriteRequest::new(write, Some(self.label.clone()));
        let body = WriteRequest { if_unchanged_since: Some(since), ..body };
        let request = ApiCall::Write { collection: self.collection.name.clone(), body };
        let copies = (0..1 + u64::from(self.rng.percent(25))).map(|_| {
            let rng = SeededRng::new(&[self.rng.next_u64()]);
            let (mut user, request) =
                (VirtualUser { rng, label: self.label.clone(), ..self }, request.clone());
            async move { user.send(request).await }
        });
        join_all(copies).await;
    }
}
