//! One replica of one shard, and the state that its tasks share with searches and with peers.
//!
//! `driver` runs the replica's main task, which uses `replay` to apply writes and `copy` to fetch a peer's
//! files, or else `rebuild` to read its quarantined ones. `maintenance` writes checkpoints, merges segments and scrubs files.
//! `emptying` is the last resort of one that has no room to erase a purge, and `pacing` of one that the writes outrun.

mod apply_batch;
mod copy;
mod driver;
mod emptying;
mod maintenance;
mod pacing;
mod rebuild;
mod refill;
mod replay;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_index::{ShardStore as Index, View};
use tideline_model::{
    CollectionId, CollectionUid, Error, ErrorCode, NodeId, Result, Schema, ShardId, Snapshot,
};
use tideline_runtime::{Charge, Disk};
use tideline_state::{Backlog, CheckpointProgress, ClusterState, ShardRef, ShardState, Size};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::indexing::removals::RemovalCharges;
use crate::messages::Supply;
use crate::{ReplicaPhase, ReplicaStatus, Replicas};

pub(crate) const FOLDER: &str = "shards";
/// The memory that a replica's tasks and state take before it holds any document.
pub const EMPTY_REPLICA_BYTES: u64 = 8 << 10;
/// How long a search waits for a replica that has to fetch a part from its peers. That is long enough to ask
/// two of them. After that the search is better off with one of the replicas that stored the part.
pub(crate) const PART_FETCH_TIMEOUT: Duration = Duration::from_millis(250);

/// The handle through which searches, peers and the table reach a replica.
pub(crate) struct Replica {
    pub shard_ref: ShardRef,
    me: NodeId,
    /// What the cluster state says the replica should hold, or `None` if this node should no longer have it.
    goal: watch::Sender<Option<Goal>>,
    state: watch::Sender<State>,
    /// The newest write that a reader has asked for.
    wanted: watch::Sender<Snapshot>,
    was_read: AtomicBool,
    /// New parts wait until then, so that a rejoining replica can catch up.
    paused_until: Mutex<Option<Instant>>,
    /// Signalled when the index may be worth merging, or may have purged documents to erase.
    pub grown: Notify,
    /// The replica's heap memory, as charged to the node's account.
    memory: Mutex<Charge>,
    /// Its share of the node's [`RemovalAccounts`](crate::indexing::removals::RemovalAccounts).
    removals: Mutex<RemovalCharges>,
    refills: refill::Refills,
}

/// The shard as the cluster state describes it.
#[derive(Clone)]
struct Goal {
    uid: Option<CollectionUid>,
    schema: Arc<Schema>,
    shard: Arc<ShardState>,
    /// The position that gave the shard to this node.
    since: Snapshot,
}

/// What changes as the replica rejoins and serves. Waiting searches watch it.
struct State {
    phase: ReplicaPhase,
    /// The open index. There is none before it has been opened, during a copy, or while the files are damaged.
    index: Option<Arc<Index>>,
    /// The files were found damaged. They are left as they are until a copy has replaced them.
    is_damaged: bool,
    /// Why the shard was found lost. Unlike the phase, this stays while a peer is out of reach, until the
    /// data has turned up.
    loss: Option<Error>,
    /// Whether a peer has said that it serves the shard, since the index was last closed.
    has_serving_peer: bool,
    /// Why the replica stays closed, if it doesn't fit in a lowered memory limit.
    shortage: Option<Error>,
    /// A read has failed a checksum since the index was opened, so the files must be checked again.
    is_suspect: bool,
    /// Kept files are being read, which may hold the writes that the index lacks.
    is_rebuilding: bool,
    /// The `since` of the last goal that the replica reached.
    since: Option<Snapshot>,
    /// Why the last checkpoint failed, if it did.
    disk_error: Option<Error>,
    /// Why the last erasure from the open index failed, if it did.
    erasure_failure: Option<ErrorCode>,
    /// Whether the disk or the memory is too full, if that has kept the replica from copying or replaying for some seconds.
    lack_of_room: Option<ErrorCode>,
    /// The purge for which the replica has been told to empty itself, until that attempt has ended.
    emptying_for: Option<Snapshot>,
    /// The writes whose parts the replica has asked its peers for, and has not received yet.
    sought: BTreeSet<Snapshot>,
    /// The last write that the replica took without having its part on the disk, and that may count on this node.
    unstored: Snapshot,
}

impl Replica {
    /// Creates the replica and starts its task. `is_new` says that its collection was created after this node
    /// registered.
    pub fn start(
        node: Arc<Replicas>,
        shard_ref: ShardRef,
        cluster_state: &ClusterState,
        is_new: bool,
        tasks: &mut JoinSet<ShardRef>,
    ) -> Arc<Self> {
        let is_founder = |shard: &Arc<ShardState>| {
            shard.holder(node.peers.me()).is_some_and(|me| me.since.0 == shard_ref.collection.0)
        };
        let is_founder = is_new && cluster_state.shard(shard_ref).is_some_and(is_founder);
        let phase = if is_founder { ReplicaPhase::Starting } else { ReplicaPhase::Rejoining };
        let state = State {
            phase,
            index: None,
            is_damaged: false,
            loss: None,
            has_serving_peer: false,
            shortage: None,
            is_suspect: false,
            is_rebuilding: false,
            since: None,
            disk_error: None,
            erasure_failure: None,
            lack_of_room: None,
            emptying_for: None,
            sought: BTreeSet::new(),
            unstored: Snapshot(0),
        };
        let goal = watch::Sender::new(None);
        let state = watch::Sender::new(state);
        let wanted = watch::Sender::default();
        let memory = Mutex::new(node.env.memory.charge(EMPTY_REPLICA_BYTES));
        let removals = Mutex::new(node.removals.open());
        let (grown, refills) = Default::default();
        let replica = Arc::new(Self {
            shard_ref,
            me: node.peers.me(),
            goal,
            state,
            wanted,
            was_read: false.into(),
            paused_until: Mutex::default(),
            grown,
            memory,
            removals,
            refills,
        });
        replica.update_goal(cluster_state);
        tasks.spawn(driver::run(node, replica.clone()));
        replica
    }

    /// Takes the replica's goal from `cluster_state`, and wakes the replica if its shard has changed.
    pub fn update_goal(&self, cluster_state: &ClusterState) {
        let goal = cluster_state.collection_by_id(self.shard_ref.collection).ok().and_then(|collection| {
            let shard = collection.shard(self.shard_ref.shard)?;
            Some(Goal {
                since: shard.holder(self.me)?.since,
                uid: collection.uid,
                schema: collection.schema.clone(),
                shard: shard.clone(),
            })
        });
        let address = |goal: &Option<Goal>| goal.as_ref().map(|goal| (Arc::as_ptr(&goal.shard), goal.uid));
        let is_moving = goal.as_ref().is_some_and(|goal| goal.shard.moving.is_some());
        let has_changed = self.goal.send_if_modified(|old| {
            let changed = address(old) != address(&goal);
            *old = goal;
            changed
        });
        // A move waits for a checkpoint, and the task that writes those watches only the state.
        if is_moving && has_changed {
            self.state.send_modify(|_| {});
        }
    }

    /// Like [`Self::view`], but returns `None` where that would wait or fail.
    pub fn view_at_once(&self, needs: Snapshot, at: Snapshot) -> Option<View> {
        self.was_read.store(true, Relaxed);
        let state = self.state.borrow();
        let index = state
            .index
            .as_ref()
            .filter(|_| state.phase == ReplicaPhase::Serving && state.applied() >= needs)?;
        Some(index.view(at))
    }

    /// Returns a view at snapshot `at`, after waiting until write `needs` is applied. It fails if the replica
    /// is not serving, or takes too long to fetch a missing part.
    pub async fn view(&self, needs: Snapshot, at: Snapshot) -> Result<View> {
        self.was_read.store(true, Relaxed);
        self.want(needs);
        let mut states = self.state.subscribe();
        let is_decided = |state: &State| match state.phase {
            ReplicaPhase::Starting => false,
            ReplicaPhase::Serving => state.applied() >= needs,
            _ => true,
        };
        _ = timeout(PART_FETCH_TIMEOUT, states.wait_for(is_decided)).await;
        let state = states.wait_for(|state| is_decided(state) || state.lacks_a_part_for(needs)).await;
        let state = state.expect("the replica holds the sender");
        match (&state.phase, &state.index) {
            _ if !is_decided(&state) => {
                Err(Error::new(ErrorCode::ShardUnavailable, format!("lacks a part, up to write {needs}")))
            }
            (ReplicaPhase::Serving, Some(index)) => Ok(index.view(at)),
            (ReplicaPhase::Lost(cause), _) => Err(cause.clone()),
            _ => Err(match &state.shortage {
                Some(cause) => Error { code: ErrorCode::ShardRejoining, ..cause.clone() },
                None => Error::new(ErrorCode::ShardRejoining, "the replica is rejoining"),
            }),
        }
    }

    /// Whether a view has been asked for since the last call.
    pub fn take_was_read(&self) -> bool {
        self.was_read.swap(false, Relaxed)
    }

    /// Has the replica apply the write without delay.
    pub fn want(&self, write: Snapshot) {
        if *self.wanted.borrow() < write {
            self.wanted.send_modify(|wanted| *wanted = write.max(*wanted));
        }
    }

    /// Returns the index, for a peer that wants a copy which includes `write`.
    pub fn index_through(&self, write: Snapshot) -> Supply<Arc<Index>> {
        let state = self.state.borrow();
        match &state.index {
            Some(index) if index.applied() >= write => Supply::Here(index.clone()),
            _ if state.is_rebuilding => Supply::Unknown,
            Some(_) => Supply::Absent,
            None if state.is_damaged => Supply::Absent,
            None => Supply::Unknown,
        }
    }

    /// Stops serving, and has the replica's task check the files again.
    pub fn suspect(&self) {
        self.state.send_if_modified(|state| {
            let was_serving = state.phase == ReplicaPhase::Serving;
            if was_serving {
                state.phase = ReplicaPhase::Rejoining;
                state.is_suspect = true;
            }
            was_serving
        });
        self.goal.send_modify(|_| {});
    }

    /// Whether a serving replica has more than `limit` left to apply, so that it should refuse new writes. A
    /// rejoining replica never lags in this sense: the writers are not the reason why it is behind, and it
    /// can still store their parts.
    fn lags_by(&self, limit: Backlog) -> bool {
        self.phase() == ReplicaPhase::Serving && self.status().lag.exceeds(limit)
    }

    /// Fails with `corrupt_data` if the shard is lost, since a write to it could then never be read.
    pub fn require_not_lost(&self) -> Result<()> {
        self.state.borrow().loss.clone().map_or(Ok(()), |cause| Err(cause.within(self.shard_ref)))
    }

    /// Whether this replica or a peer is known to serve. A child's writes can be read from its parent, and a replica
    /// that is being deleted has no say.
    pub fn is_known_readable(&self) -> bool {
        let is_known = self.state.borrow().is_known_readable();
        is_known || self.goal.borrow().as_ref().is_none_or(|goal| goal.shard.role.is_child())
    }

    pub fn note_serving_peer(&self) {
        self.state.send_if_modified(|state| !std::mem::replace(&mut state.has_serving_peer, true));
    }

    pub async fn await_known_readable_or_lost(&self) {
        _ = self.state.subscribe().wait_for(|state| state.is_known_readable() || state.loss.is_some()).await;
    }

    /// Waits until the replica lags by no more than `limit`, and fails if it still does at the deadline.
    pub async fn await_lag_within(&self, limit: Backlog, deadline: Instant) -> Result<()> {
        let mut states = self.state.subscribe();
        while self.lags_by(limit) {
            _ = timeout_at(deadline, states.changed()).await.map_err(|_| self.reason_for_lag())?;
        }
        Ok(())
    }

    fn reason_for_lag(&self) -> Error {
        let overloaded =
            || Error::new(ErrorCode::Overloaded, format!("its replica of {} lags", self.shard_ref));
        self.state.borrow().disk_error.clone().unwrap_or_else(overloaded)
    }

    /// What to report to the log about this replica's checkpoint. Only a serving replica reports, since only
    /// its content has been verified.
    pub fn progress(&self) -> Option<CheckpointProgress> {
        // A node is ready whatever the replica of a move or a split lacks, and this report could end either.
        let is_moving_here = |goal: Goal| {
            goal.shard.role.is_child() || goal.shard.moving.is_some_and(|moving| moving.to.node == self.me)
        };
        if self.goal().is_some_and(is_moving_here) && self.owes_a_checkpoint() {
            return None;
        }
        let memory_bytes = self.memory.lock().bytes();
        let state = self.state.borrow();
        let index = state.index.as_ref().filter(|_| state.phase == ReplicaPhase::Serving)?;
        Some(CheckpointProgress {
            shard: self.shard_ref,
            since: state.since?,
            durable: index.erased_through(),
            size: Some(Size { disk_bytes: index.stored_bytes(), memory_bytes }),
        })
    }

    pub fn phase(&self) -> ReplicaPhase {
        self.state.borrow().phase.clone()
    }

    /// Notes that the write's part is not on the disk. That matters only if the write's majority may count on a
    /// copy here: one that `is_damaged`, or while the replica rejoins, one that went with an earlier disk.
    pub fn note_unstored(&self, write: Snapshot, is_damaged: bool) {
        if is_damaged || !self.phase().takes_searches() {
            self.state.send_modify(|state| state.unstored = write.max(state.unstored));
        }
    }

    /// Whether a write that may count on this replica's disk is only in memory.
    pub fn owes_a_checkpoint(&self) -> bool {
        let unstored = self.state.borrow().unstored;
        unstored > Snapshot(0) && self.index().is_none_or(|index| index.durable() < unstored)
    }

    pub fn lacks_room(&self) -> bool {
        self.state.borrow().lack_of_room.is_some()
    }

    pub fn has_applied_last_purge(&self) -> bool {
        self.serving_index()
            .zip(self.goal())
            .is_some_and(|(index, goal)| index.applied() >= goal.shard.last_purge)
    }

    pub fn stored_bytes(&self) -> u64 {
        self.index().map_or(0, |index| index.stored_bytes())
    }

    pub fn status(&self) -> ReplicaStatus {
        let (applied, durable) =
            self.index().map(|index| (index.applied(), index.durable())).unwrap_or_default();
        let lag = self.goal().map(|goal| goal.shard.backlog_after(applied)).unwrap_or_default();
        ReplicaStatus { shard: self.shard_ref, phase: self.phase(), applied, durable, lag }
    }

    /// Brings the charge for the replica's memory up to date. It must be called after each change to the segments.
    fn update_memory(&self) {
        let mut memory = self.memory.lock();
        memory.resize(EMPTY_REPLICA_BYTES + self.index().map_or(0, |index| index.heap_bytes()));
        self.removals.lock().update(self.index().map(|index| index.removal_bytes()).unwrap_or_default());
    }

    fn goal(&self) -> Option<Goal> {
        self.goal.borrow().clone()
    }

    /// Whether the log places the replica on this node.
    pub fn is_placed(&self) -> bool {
        self.goal.borrow().is_some()
    }

    pub fn index(&self) -> Option<Arc<Index>> {
        self.state.borrow().index.clone()
    }

    pub fn serving_index(&self) -> Option<Arc<Index>> {
        let state = self.state.borrow();
        state.index.clone().filter(|_| state.phase == ReplicaPhase::Serving)
    }

    fn set_phase(&self, phase: ReplicaPhase) {
        self.state.send_modify(|state| state.phase = phase);
    }

    /// Nothing waits for this to change, so nobody is woken.
    fn set_lack_of_room(&self, lack: Option<ErrorCode>) {
        self.state.send_if_modified(|state| {
            state.lack_of_room = lack;
            false
        });
    }

    fn folder(&self) -> String {
        folder(self.shard_ref)
    }
}

impl State {
    fn applied(&self) -> Snapshot {
        self.index.as_ref().map(|index| index.applied()).unwrap_or_default()
    }

    fn is_known_readable(&self) -> bool {
        self.phase.takes_searches() || self.has_serving_peer
    }

    fn lacks_a_part_for(&self, needs: Snapshot) -> bool {
        self.sought.iter().any(|&write| self.applied() < write && write <= needs)
    }
}

pub(crate) fn folder(shard_ref: ShardRef) -> String {
    let suffix = shard_ref.shard.split_into().map(|shards| format!("of{shards}")).unwrap_or_default();
    format!("{FOLDER}/{}-{}{suffix}", shard_ref.collection, shard_ref.shard)
}

/// Deletes a replica's folder so that no loss of power brings its files back. The manifest goes last, since only that
/// says whose the others are.
pub(crate) fn delete_folder(disk: &dyn Disk, folder: &str) -> io::Result<()> {
    let mut names = disk.list(folder)?;
    names.sort_by_key(|name| name == tideline_index::MANIFEST);
    names.iter().try_for_each(|name| disk.remove(&format!("{folder}/{name}")))?;
    disk.sync_folder_if_present(folder)?;
    disk.remove(folder)
}

/// Lists the replicas that have a folder on this disk.
pub(crate) fn on_disk(disk: &dyn Disk) -> io::Result<Vec<ShardRef>> {
    Ok(disk.list(FOLDER)?.iter().filter_map(|name| shard_of(name)).collect())
}

/// The shard whose folder has this name.
pub(crate) fn shard_of(name: &str) -> Option<ShardRef> {
    let (collection, shard) = name.split_once('-')?;
    let shard = match shard.split_once("of") {
        Some((index, shards)) => {
            let (index, shards) = (index.parse().ok()?, shards.parse::<u16>().ok()?.into());
            (index < shards).then(|| ShardId::after_split(index, shards))?
        }
        None => ShardId(shard.parse().ok()?),
    };
    Some(ShardRef { collection: CollectionId(collection.parse().ok()?), shard })
}
