//! Raft's state machine, which consists of the cluster state and the idempotency keys.
//!
//! It lives in memory. After a restart it is rebuilt from the last Raft snapshot and the entries that follow.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, LogIdOptionExt, RaftSnapshotBuilder};
use tideline_model::Snapshot;
use tideline_runtime::Env;
use tideline_state::{Command, KeptKey};
use tokio::sync::OwnedMutexGuard;

use crate::message::{AnswerWanted, FoundAnswer, KeysWanted};
use crate::recovery::Tip;
use crate::store::Store;
use crate::store::raft_snapshot::{self, Contents};
use crate::tail::{AppliedCommand, LogTail};
use crate::types::{LogId, Membership, RaftSnapshot, SnapshotMeta, Types};

/// A day's idempotency keys make a Raft snapshot large. So the next snapshot is put off until it writes no
/// more than this many bytes for each entry that it replaces.
const SNAPSHOT_BYTES_PER_ENTRY: u64 = 1024;
/// Large entries must not wait that long. A snapshot may also write this many bytes for each of theirs.
const SNAPSHOT_BYTES_PER_BYTE: usize = 4;

/// A start applies the whole log in one call. The commands beyond this share of the memory limit are not kept
/// for the tail, which has no room for them anyway. A node that lacks them fetches the cluster state instead.
const LIMIT_PER_PUBLISHED_BYTE: u64 = 16;
const LEAST_PUBLISHED_BYTES: u64 = 1 << 20;

/// Keys get a write refused only if they take more than a voter's memory limit divided by this.
pub const LIMIT_PER_KEY_BYTE: u64 = 4;
/// While a snapshot is made or installed, it is in memory about so many more times.
const COPIES_OF_A_SNAPSHOT: u64 = 2;

/// Whether a node with this limit can take a snapshot that has so many bytes of keys, and still serve.
pub fn fit_in(key_bytes: u64, limit_bytes: u64) -> bool {
    key_bytes <= limit_bytes / LIMIT_PER_KEY_BYTE
}

/// A running instance of openraft over this state machine.
pub type Raft = openraft::Raft<Types, StateMachine>;

/// Applies the committed entries, and publishes each resulting cluster state to the log tail. A clone of it
/// builds a Raft snapshot in the background.
#[derive(Clone)]
pub struct StateMachine {
    env: Env,
    store: Store,
    tail: Arc<LogTail>,
    state: State,
    /// It is released when Raft has stopped and the last snapshot that it began is saved.
    _snapshot_lock: Arc<OwnedMutexGuard<()>>,
}

#[derive(Clone, Default)]
struct State {
    meta: SnapshotMeta,
    contents: Contents,
}

impl StateMachine {
    /// Waits until the store's last state machine has gone. The new one is empty until Raft installs the snapshot.
    pub async fn open(env: Env, store: Store, tail: Arc<LogTail>) -> Self {
        let _snapshot_lock = Arc::new(store.lock_snapshot().await);
        Self { env, store, tail, state: State::default(), _snapshot_lock }
    }

    pub fn key_bytes(&self) -> u64 {
        self.state.contents.keys.rough_bytes()
    }

    pub fn intended(&self) -> Vec<Arc<Command>> {
        self.state.contents.keys.intended()
    }

    pub fn expiry_of_old_keys(&self) -> Option<Command> {
        self.state.contents.keys.expiry_of_old_keys(&self.state.contents.cluster_state)
    }

    pub fn keys(&self, KeysWanted { position, collection, after }: KeysWanted) -> Option<Vec<KeptKey>> {
        const KEYS_PER_PAGE: usize = 1024;
        let Contents { cluster_state, keys } = &self.state.contents;
        (cluster_state.position() >= position)
            .then(|| keys.page(cluster_state, collection, after, KEYS_PER_PAGE))
    }

    pub fn answer(&self, AnswerWanted { keyed, number }: &AnswerWanted) -> FoundAnswer {
        let Contents { cluster_state, keys } = &self.state.contents;
        keys.answer(cluster_state, keyed, *number).map_or(FoundAnswer::UnknownKey, FoundAnswer::OfKey)
    }

    /// Publishes the cluster state, unless it is from before a forced recovery that this node has heard of.
    /// Only an entry of the new lineage shows that the entries before it were not abandoned.
    fn publish(&self, after: Snapshot, commands: Vec<AppliedCommand>) {
        let applied = self.state.meta.last_log_id.map(Tip::from);
        let lineage = applied.map(Tip::lineage).unwrap_or_default();
        if lineage >= self.store.lineage() {
            self.tail.publish(lineage, &self.state.contents.cluster_state, after, commands);
            self.tail.note_committed(lineage, applied);
        }
    }

    fn is_snapshot_due(&self) -> bool {
        self.store.read(|image| {
            let Some(last) = &image.snapshot else { return true };
            let entries =
                self.state.meta.last_log_id.next_index().saturating_sub(last.meta.last_log_id.next_index());
            entries * SNAPSHOT_BYTES_PER_ENTRY >= last.snapshot.len() as u64
                || image.bytes_after_snapshot() * SNAPSHOT_BYTES_PER_BYTE >= last.snapshot.len()
        })
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = StateMachine;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        Ok((self.state.meta.last_log_id, self.state.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let State { meta, contents: Contents { cluster_state, keys } } = &mut self.state;
        let mut after = cluster_state.position();
        let mut effective = Vec::new();
        let mut effective_bytes = 0;
        let most_bytes = LEAST_PUBLISHED_BYTES.max(self.env.memory.limit_bytes() / LIMIT_PER_PUBLISHED_BYTE);
        let mut replies = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            let at = cluster_state.position_of(entry.log_id.index);
            let mut outcome = None;
            meta.last_log_id = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(nodes) => {
                    meta.last_membership = Membership::new(meta.last_log_id, nodes)
                }
                EntryPayload::Normal(proposal) => {
                    let command = proposal.command();
                    outcome = Some(keys.apply(cluster_state, at, &command));
                    effective_bytes += command.rough_bytes() as u64;
                    effective.extend((cluster_state.position() == at).then_some((at, command)));
                    if effective_bytes > most_bytes {
                        (after, effective, effective_bytes) = (cluster_state.position(), Vec::new(), 0);
                    }
                }
            }
            replies.extend(responder.map(|responder| (responder, outcome)));
        }
        // The new state is published before anyone is answered, so that whoever learns an outcome can also
        // see its effect.
        self.publish(after, effective);
        replies.into_iter().for_each(|(responder, outcome)| responder.send(outcome));
        Ok(())
    }

    async fn try_create_snapshot_builder(&mut self, force: bool) -> Option<StateMachine> {
        (force || self.is_snapshot_due()).then(|| self.clone())
    }

    async fn get_snapshot_builder(&mut self) -> StateMachine {
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, file: Bytes) -> io::Result<()> {
        let snapshot = RaftSnapshot { meta: meta.clone(), snapshot: file.clone() };
        let _memory = self.env.memory.charge(COPIES_OF_A_SNAPSHOT * file.len() as u64);
        let contents = self.env.blocking(move || raft_snapshot::read_contents(&file)).await?;
        self.state = State { meta: meta.clone(), contents };
        self.store
            .keep_if_given_up(meta.last_log_id.map(|id| Tip::from(id).lineage()).unwrap_or_default())
            .await;
        self.store.save_snapshot(&snapshot).await;
        self.publish(self.state.contents.cluster_state.position(), Vec::new());
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<RaftSnapshot>> {
        Ok(self.store.read(|image| image.snapshot.clone()))
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<RaftSnapshot> {
        let state = self.state.clone();
        // It can't be refused, since only a snapshot lets the log shrink. But other work then leaves it room.
        let last_bytes = self.store.read(|image| image.snapshot.as_ref().map_or(0, |it| it.snapshot.len()));
        let _memory = self.env.memory.charge(COPIES_OF_A_SNAPSHOT * self.key_bytes().max(last_bytes as u64));
        let file = self.env.blocking(move || raft_snapshot::seal(&state.meta, &state.contents)).await;
        let snapshot = RaftSnapshot { meta: self.state.meta.clone(), snapshot: file.into() };
        self.store.save_snapshot(&snapshot).await;
        Ok(snapshot)
    }
}

#[cfg(test)]
mod tests {
    use openraft::StorageError;
    use openraft::testing::log::{StoreBuilder, Suite};
    use tideline_routing::Router;
    use tideline_runtime::MemoryDisk;
    use tideline_transport::LocalHub;

    use super::*;
    use crate::Settings;
    use crate::types::{NOBODY, Runtime, Vote};

    struct OnEmptyDisk;

    impl StoreBuilder<Types, Store, StateMachine> for OnEmptyDisk {
        async fn build(&self) -> Result<((), Store, StateMachine), StorageError<Types>> {
            let env = Env::simulated(Arc::new(MemoryDisk::default()), 0);
            let store = Store::open(&env, env.disk.clone()).await.unwrap();
            let router = Router::new(env.clone(), LocalHub::default().join(NOBODY), usize::MAX);
            let tail = LogTail::new(Arc::new(router), &Settings::small());
            Ok(((), store.clone(), StateMachine::open(env, store, Arc::new(tail)).await))
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_store_and_the_state_machine_pass_openraft_s_own_suite() {
        Runtime::scope(0, Suite::test_all(OnEmptyDisk)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_snapshot_is_put_off_until_it_replaces_enough_entries_unless_raft_insists() {
        let ((), store, mut state_machine) = OnEmptyDisk.build().await.unwrap();
        assert!(state_machine.try_create_snapshot_builder(false).await.is_some());

        let at = |index| Some(LogId::new(Vote::new(1, NOBODY).leader_id, index));
        let meta = SnapshotMeta { last_log_id: at(10), ..SnapshotMeta::default() };
        let bytes = 4 * SNAPSHOT_BYTES_PER_ENTRY;
        store.save_snapshot(&RaftSnapshot { meta, snapshot: vec![0; bytes as usize].into() }).await;
        for (index, force, is_built) in [(13, false, false), (13, true, true), (14, false, true)] {
            state_machine.state.meta.last_log_id = at(index);
            assert_eq!(state_machine.try_create_snapshot_builder(force).await.is_some(), is_built);
        }
    }
}
