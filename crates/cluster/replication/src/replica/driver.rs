//! The task that drives one replica. It compares the replica with the cluster state again and again, and
//! closes the gap:
//!
//! ```text
//! open and check files --> replay parts --> compare with the chain --> serve and replay
//!        | damaged           | trimmed or lost      | differs               | damage reported
//!        '---------------> copy a peer <------------'                       '--> open again
//! ```
//!
//! Only this task opens, closes, replaces or deletes the index, and it is never cancelled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use tideline_index::ShardStore as Index;
use tideline_model::{Error, ErrorCode, NodeId, Result, ShardId, Snapshot, Tracing, Version};
use tideline_state::{ChainLink, ClusterState, ShardRef};
use tokio::time::{Instant, sleep};

use super::pacing::CopyRounds;
use super::{Goal, Replica, ReplicaPhase, delete_folder};
use crate::Replicas;
use crate::lowered_limit::OpeningRoom;

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// How often a missing part is searched for, while some peer doesn't answer, before a whole copy is tried instead.
const FAILURES_BEFORE_COPY: u32 = 5;
/// How many attempts must fail for lack of space before outdated files are deleted. With the pauses between
/// them, that takes about five seconds.
pub(super) const FAILURES_BEFORE_DISCARDING: u32 = 8;
/// Files that have failed their check are read again after this long, and after ten times as long as the
/// check took. A cable or a controller may have been at fault.
const RECHECK_AFTER: Duration = Duration::from_secs(10);

/// What a replica's task remembers from one attempt to the next.
pub(super) struct ReplicaDriver {
    pub node: Arc<Replicas>,
    pub replica: Arc<Replica>,
    /// The peer that supplied the last missing part. It is asked first for the next.
    pub supplier: Mutex<Option<NodeId>>,
    /// Selects the peer to copy from. It starts out the same after a restart, and changes only when that peer
    /// fails, because a copy can only resume from the peer whose files it began with.
    pub rotation: usize,
    /// Whether the replica's files were copied from that peer.
    pub holds_copy: bool,
    /// How many attempts in a row have failed.
    pub failures: u32,
    /// Whether one of those was refused memory.
    pub was_refused_memory: bool,
    /// When to look at damaged files again, unless a copy has replaced them by then.
    pub recheck_at: Option<Instant>,
    /// The memory that the replica was refused when it last tried to open under a lowered limit.
    pub refused_bytes: Option<[u64; 2]>,
    /// The last search for files to rebuild the replica from.
    pub last_search: Option<Search>,
    /// The replica's [`tideline_state::ReplicaAssignment::emptied_through`], which the log may not have yet.
    pub emptied_through: Snapshot,
    /// Whether the files have been open before, so that they are opened again only for a reason to doubt them.
    has_opened: bool,
    pub rounds: CopyRounds,
}

/// A search of the kept files. They never change, so it is repeated only if some of them could not be read.
#[derive(Clone, Copy)]
pub(super) struct Search {
    pub through: Snapshot,
    /// Whether every peer has said that it lacks the write `through`.
    pub is_lost: bool,
    pub repeat_at: Option<Instant>,
}

/// Whether the files must be checked against their checksums when they are opened.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Files {
    Unchecked,
    /// The files were just copied. An import reads each back from the disk and compares it with its digest,
    /// so they need no second check.
    JustChecked,
}

/// Runs a replica and its maintenance tasks until the replica is deleted, and then returns its shard.
pub(super) async fn run(node: Arc<Replicas>, replica: Arc<Replica>) -> ShardRef {
    let rotation = first_rotation(&node.log.cluster_state(), replica.shard_ref, node.peers.me());
    let driver = ReplicaDriver {
        node: node.clone(),
        replica: replica.clone(),
        supplier: Mutex::default(),
        rotation,
        holds_copy: false,
        failures: 0,
        was_refused_memory: false,
        recheck_at: None,
        refused_bytes: None,
        last_search: None,
        emptied_through: Snapshot(0),
        has_opened: false,
        rounds: CopyRounds::default(),
    };
    let maintenance = [
        tokio::spawn(node.clone().keep_checkpointing(replica.clone())),
        tokio::spawn(node.clone().keep_merging(replica.clone())),
        tokio::spawn(node.clone().keep_verifying(replica.clone())),
    ];
    driver.follow().await;
    maintenance.iter().for_each(|task| task.abort());
    replica.shard_ref
}

/// When to read files again whose check, which `began` then, has just failed.
pub(super) fn recheck_time(began: Instant) -> Instant {
    Instant::now() + RECHECK_AFTER + 10 * began.elapsed()
}

/// Chooses the peer that a replica copies from first. A node's shards of one collection are spread over their
/// other holders, so that a node which has lost its disk burdens each peer alike.
fn first_rotation(cluster_state: &ClusterState, shard_ref: ShardRef, me: NodeId) -> usize {
    let mut dealt = BTreeMap::<NodeId, usize>::new();
    let mut rotation = 0;
    let shards = (shard_ref.shard.0 - shard_ref.shard.index()..=shard_ref.shard.0)
        .filter_map(|shard| cluster_state.shard(ShardRef { shard: ShardId(shard), ..shard_ref }));
    for shard in shards.filter(|shard| shard.holder(me).is_some()) {
        let peers = shard.holders().map(|holder| holder.node).filter(|&node| node != me);
        if let Some((place, peer)) = peers.enumerate().min_by_key(|(_, peer)| dealt.get(peer).copied()) {
            *dealt.entry(peer).or_default() += 1;
            rotation = place;
        }
    }
    rotation
}

impl ReplicaDriver {
    /// Reaches each new goal in turn. It returns once the replica has been deleted.
    async fn follow(mut self) {
        let mut goals = self.replica.goal.subscribe();
        loop {
            let goal = goals.borrow_and_update().clone();
            let outcome = match &goal {
                Some(goal) => self.reach_in_time(goal).await,
                None => self.retire().await,
            };
            match outcome {
                Ok(()) if goal.is_none() => return,
                Ok(()) => {
                    (self.failures, self.was_refused_memory) = (0, false);
                    self.replica.set_lack_of_room(None);
                    let _ = goals.changed().await;
                    self.replica.wait_for_batch(&self.node.settings).await;
                }
                Err(error) if self.must_check_files(&error) => self.close().await,
                Err(error) => self.pause_after(error).await,
            }
        }
    }

    /// Whether a replica that lacks a write has yet to check its files, which it does when it opens them again. Only a
    /// serving one finishes a postponed check, and meanwhile peers and archives build on them.
    fn must_check_files(&self, error: &Error) -> bool {
        let is_stuck = matches!(error.code, ErrorCode::ShardRejoining | ErrorCode::ShardUnavailable)
            && self.failures > FAILURES_BEFORE_COPY
            && self.replica.phase() != ReplicaPhase::Serving;
        (is_stuck || error.code == ErrorCode::CorruptData)
            && self.replica.index().is_some_and(|index| !index.is_verified())
    }

    /// Like [`Self::reach`], but slows the shard's writes meanwhile if they have outrun the earlier attempts.
    async fn reach_in_time(&mut self, goal: &Goal) -> Result<()> {
        let (node, replica) = (self.node.clone(), self.replica.clone());
        if replica.index().is_some_and(|index| index.applied() < goal.shard.trimmed.number) {
            self.rounds.note_outdated();
        } else if self.rounds.has_begun()
            && replica.phase() == ReplicaPhase::Serving
            && !replica.lags_by(node.settings.max_lag)
        {
            self.rounds = CopyRounds::default();
        }
        let pacing = self.rounds.span().map(|span| Box::pin(node.pace_writes(replica, span)));
        tokio::select! {
            biased;
            reached = self.reach(goal) => reached,
            Some(never) = OptionFuture::from(pacing) => match never {},
        }
    }

    /// Makes one attempt to bring the replica to `goal` and let it serve.
    async fn reach(&mut self, goal: &Goal) -> Result<()> {
        if goal.shard.role.is_unchained() {
            return Ok(());
        }
        self.empty_if_told().await?;
        if self.replica.state.borrow().is_suspect {
            self.close().await;
        }
        // A purge may be rewriting the folder. None begins now that the replica is in the table.
        if self.replica.index().is_none() && self.node.quarantine.holds(self.replica.shard_ref) {
            drop(self.node.quarantine.turn.lock().await);
        }
        // A log that has lost its end may give a new collection the number of one that it has forgotten.
        if self.replica.phase() == ReplicaPhase::Starting {
            self.node.quarantine.set_aside(self.replica.shard_ref).await?;
        }
        let mut index = match self.open(goal, Files::Unchecked).await? {
            Some(index) if index.uid().zip(goal.uid).is_some_and(|(own, wanted)| own != wanted) => {
                return self
                    .reject_fork(Error::corrupt("it is of another collection with this number"))
                    .await;
            }
            Some(index) if index.applied() >= goal.shard.trimmed.number => index,
            _ => {
                let index = match self.fetch_released_parts(goal).await {
                    Some(missing) => {
                        self.copy(goal, missing.number).await.map_err(|error| missing.qualify(error))?
                    }
                    None => self.copy(goal, goal.shard.trimmed.number).await?,
                };
                // Once the replica serves, its peers stop keeping extra writes for it. So if the goal has
                // moved during the copy, it first catches up with the new one.
                if self.replica.goal().is_some_and(|newest| !Arc::ptr_eq(&newest.shard, &goal.shard)) {
                    return Ok(());
                }
                index
            }
        };
        if index.applied() == Snapshot(0) {
            self.adopt_uid(goal, &index).await;
        }
        while let Some(missing) = self.replay(goal, &index).await? {
            if !missing.everywhere && self.failures < FAILURES_BEFORE_COPY {
                let message = format!("no peer in reach has write {}", missing.number);
                return Err(Error::new(ErrorCode::ShardUnavailable, message));
            }
            // A peer that was itself rebuilt from a copy never saw the part, but has the write in its checkpoint.
            index = self.copy(goal, missing.number).await.map_err(|error| missing.qualify(error))?;
        }
        // A copy may be ahead of this node's cluster state. That is fine if the state merely lags, and the
        // goal will then move.
        if index.applied() > goal.shard.last_write() && self.replica.phase() != ReplicaPhase::Serving {
            return self.rule_out_fork(&index).await;
        }
        self.serve(goal, index.clone()).await?;
        self.adopt_uid(goal, &index).await;
        Ok(())
    }

    /// Has the manifest name the collection. The index must be empty, or have matched the hash chain.
    async fn adopt_uid(&self, goal: &Goal, index: &Arc<Index>) {
        let Some(uid) = goal.uid.filter(|_| index.uid().is_none()) else { return };
        let index = index.clone();
        if let Err(error) = self.node.env.blocking(move || index.adopt_uid(uid)).await {
            self.node.env.failures.report("checkpoint", &error.within(self.replica.shard_ref));
        }
    }

    /// Opens the index if it isn't open yet. Returns `None` if its files
    /// are damaged, and fails with `memory_full` if they don't fit in a lowered limit.
    pub(super) async fn open(&mut self, goal: &Goal, files: Files) -> Result<Option<Arc<Index>>> {
        let was_damaged = self.replica.state.borrow().is_damaged;
        if self.replica.index().is_some()
            || was_damaged && self.recheck_at.is_none_or(|at| Instant::now() < at)
        {
            return Ok(self.replica.index());
        }
        let node = self.node.clone();
        let Some(_turn) = node.turn_to_open(self.replica.shard_ref).await else {
            return self.load(goal, files, None).await;
        };
        let room = Arc::new(OpeningRoom::new(node.env.memory.clone()));
        let opened = self.load(goal, files, Some(room.clone())).await;
        let opened =
            opened.map_err(|error| error.within("opening a large copy, or under a lowered memory limit"));
        let shortage = opened.as_ref().err().filter(|error| error.code == ErrorCode::MemoryFull).cloned();
        self.refused_bytes = shortage.is_some().then(|| room.wanted_bytes());
        self.replica.state.send_modify(|state| state.shortage = shortage);
        if matches!(opened, Ok(Some(_))) {
            node.mark_as_large_copy(self.replica.shard_ref, false).await;
        }
        opened
    }

    async fn load(
        &mut self,
        goal: &Goal,
        files: Files,
        room: Option<Arc<OpeningRoom>>,
    ) -> Result<Option<Arc<Index>>> {
        let began = Instant::now();
        let was_damaged = self.replica.state.borrow().is_damaged;
        let disk = self.node.env.disk.clone();
        let folder = self.replica.folder();
        let schema = (*goal.schema).clone();
        let settings = self.node.index_settings();
        let refused_bytes = self.refused_bytes;
        let (may_postpone, step_bytes) =
            (!self.has_opened && !was_damaged, self.node.verified_bytes_per_step());
        let open = move || {
            let reserve = room.map(|room| move |bytes| room.reserve(bytes));
            // The files are not read again until there is room for what was refused the last time.
            reserve.as_ref().zip(refused_bytes).map_or(Ok(()), |(reserve, bytes)| reserve(bytes))?;
            let is_postponed = files == Files::Unchecked
                && may_postpone
                && Index::listing_of(disk.clone(), &folder)?.bytes() > step_bytes;
            if files == Files::Unchecked && !is_postponed {
                Index::check_files(disk.clone(), &folder)?;
            }
            let index =
                Index::open_within(disk, &folder, schema, settings, reserve.as_ref().map(|it| it as _))?;
            if is_postponed {
                index.postpone_check();
            }
            Ok::<_, Error>(Arc::new(index))
        };
        // Nobody waits for a child, so a large one is opened at a low priority.
        let bytes = goal.shard.size.filter(|_| goal.shard.role.is_child()).map_or(0, |it| it.disk_bytes);
        match self.node.run_limited(&self.node.work_limits.checking, bytes, open).await {
            Ok(index) => {
                (self.recheck_at, self.has_opened) = (None, true);
                let (log, id) = (self.node.log.clone(), self.replica.shard_ref.collection);
                index.take_scope_keys_from(Arc::new(move || {
                    let state = log.cluster_state();
                    let chains = state.collection_by_id(id).ok().and_then(|it| it.scope_chains.as_ref());
                    Tracing {
                        keys: chains.map(|it| it.keys.clone()),
                        keeps_kin: state.version() >= Version::V8,
                    }
                }));
                self.replica
                    .state
                    .send_modify(|state| (state.index, state.is_damaged) = (Some(index), false));
            }
            Err(error) if error.code == ErrorCode::CorruptData => {
                self.recheck_at = Some(recheck_time(began));
                if !was_damaged {
                    self.mark_damaged(&error).await;
                }
            }
            Err(error) => return Err(error),
        }
        self.replica.update_memory();
        Ok(self.replica.index())
    }

    /// Starts serving if the replica's content matches the hash chain in the cluster state. Every serving
    /// replica has passed this test, so they all have the same content.
    async fn serve(&self, goal: &Goal, index: Arc<Index>) -> Result<()> {
        let is_serving = self.replica.phase() == ReplicaPhase::Serving;
        if is_serving && self.replica.state.borrow().since == Some(goal.since) {
            return Ok(());
        }
        if !is_serving {
            let ChainLink { number, chain } = goal.shard.head();
            let digest =
                self.node.run_limited(&self.node.work_limits.checking, 0, move || index.digest(number)).await;
            if let Some(damage) = digest.as_ref().err().filter(|error| error.code == ErrorCode::CorruptData) {
                self.mark_damaged(damage).await;
                return Err(Error { code: ErrorCode::ShardRejoining, ..damage.clone() });
            }
            if digest? != chain {
                let error = Error::corrupt(format!("its content at write {number} is not what the log says"));
                return self.reject_fork(error).await;
            }
            self.node.quarantine.release(self.replica.shard_ref).await?;
            self.node.quarantine.delete_damaged(self.replica.shard_ref).await?;
            if let Err(error) = self.node.part_log.note_queue(self.replica.shard_ref).await {
                self.replica.note_unstored(number, false);
                self.node.env.failures.report("store_fetched_part", &error.within(self.replica.shard_ref));
            }
            tracing::debug!(shard = %self.replica.shard_ref, write = %number, "serving");
        }
        self.replica.state.send_modify(|state| {
            if !state.is_suspect {
                state.phase = ReplicaPhase::Serving;
                state.since = Some(goal.since);
                state.loss = None;
                state.is_rebuilding = false;
            }
        });
        self.node.reporter.wake();
        self.replica.grown.notify_one();
        Ok(())
    }

    /// Marks the replica as damaged if it is ahead even of an up-to-date cluster state. Its content then
    /// comes from a history that the log has lost.
    async fn rule_out_fork(&self, index: &Index) -> Result<()> {
        let cluster_state = self.node.log.read_index().await?;
        let last_write = cluster_state
            .shard(self.replica.shard_ref)
            .map_or(Snapshot(u64::MAX), |shard| shard.last_write());
        if index.applied() <= last_write {
            return Ok(());
        }
        let error = Error::corrupt(format!("it holds write {}, which the log does not", index.applied()));
        self.reject_fork(error).await
    }

    /// Stops using files that are sound, but come from another history than the log's. They may be all that
    /// is left of that history, so they are quarantined, unless they have just been copied from a peer.
    async fn reject_fork(&self, error: Error) -> Result<()> {
        if !self.holds_copy {
            self.node.quarantine.add(self.replica.shard_ref).await?;
        }
        self.mark_damaged(&error).await;
        Err(Error { code: ErrorCode::ShardRejoining, ..error })
    }

    /// Deletes the replica's files, once an up-to-date cluster state has confirmed that this node no longer
    /// holds the shard. Quarantined files are left where they are.
    async fn retire(&self) -> Result<()> {
        let cluster_state = self.node.log.read_index().await?;
        let shard_ref = self.replica.shard_ref;
        if cluster_state.shard(shard_ref).is_some_and(|shard| shard.holder(self.replica.me).is_some()) {
            return Err(Error::new(ErrorCode::Conflict, "the replica is wanted again"));
        }
        self.close().await;
        self.node.quarantine.delete_damaged(shard_ref).await?;
        if self.node.quarantine.holds(shard_ref) {
            return Ok(());
        }
        let disk = self.node.env.disk.clone();
        let folder = self.replica.folder();
        let removed = self.node.env.blocking(move || delete_folder(&*disk, &folder)).await;
        removed.map_err(|error| Error::disk("deleting the replica", &error))
    }

    /// Stops serving and closes the index. Searches that already have a view finish with it.
    pub(super) async fn close(&self) {
        let mut index = None;
        self.replica.state.send_modify(|state| {
            index = state.index.take();
            state.is_suspect = false;
            state.since = None;
            state.has_serving_peer = false;
            state.erasure_failure = None;
            state.phase = ReplicaPhase::Rejoining;
        });
        if let Some(index) = index {
            self.node.env.blocking(move || index.close()).await;
        }
        self.replica.update_memory();
    }

    async fn mark_damaged(&self, cause: &Error) {
        tracing::error!(shard = %self.replica.shard_ref, %cause, "the replica is damaged, and needs a peer's copy");
        self.close().await;
        self.replica.state.send_modify(|state| state.is_damaged = true);
    }

    /// Reports a failed attempt, and waits longer after each one in a row.
    async fn pause_after(&mut self, error: Error) {
        let shard = self.replica.shard_ref;
        let is_lost = error.code == ErrorCode::CorruptData;
        match self.replica.phase() {
            ReplicaPhase::Lost(_) if is_lost => {}
            _ if is_lost => {
                tracing::error!(%shard, %error, "no replica can supply this one");
                self.replica.state.send_modify(|state| state.loss = Some(error.clone()));
                self.replica.set_phase(ReplicaPhase::Lost(error.clone()));
            }
            ReplicaPhase::Starting | ReplicaPhase::Lost(_) | ReplicaPhase::Copying { .. } => {
                self.replica.set_phase(ReplicaPhase::Rejoining)
            }
            ReplicaPhase::Rejoining | ReplicaPhase::Serving => {}
        }
        self.was_refused_memory |= error.code == ErrorCode::MemoryFull;
        // A job that is running, or the deletion of outdated files, may yet make room.
        let has_waited = self.failures > FAILURES_BEFORE_DISCARDING && !self.node.space.is_in_use();
        let is_shortage = matches!(error.code, ErrorCode::DiskFull | ErrorCode::MemoryFull);
        self.replica.set_lack_of_room((is_shortage && has_waited).then_some(error.code));
        // A part often reaches a peer a moment late, so the first few misses are not reported as failures.
        let is_routine = error.code == ErrorCode::ShardUnavailable && self.failures < FAILURES_BEFORE_COPY;
        if is_routine {
            tracing::debug!(%shard, %error, "the replica is held up");
        } else {
            self.node.env.failures.report("catch_up", &error.within(shard));
        }
        let pause = FIRST_PAUSE.saturating_mul(2u32.saturating_pow(self.failures)).min(LONGEST_PAUSE);
        if is_lost {
            Box::pin(self.await_refill(pause)).await
        } else {
            sleep(pause).await
        }
        self.failures = self.failures.saturating_add(1);
    }

    /// The shard's other holders, with the one that is likeliest to answer first.
    pub(super) fn peers(&self, goal: &Goal) -> Vec<NodeId> {
        let holders = goal.shard.holders().map(|holder| holder.node);
        let mut peers: Vec<NodeId> = holders.filter(|&node| node != self.replica.me).collect();
        let start = self.rotation % peers.len().max(1);
        peers.rotate_left(start);
        let supplier = *self.supplier.lock();
        peers.sort_by_key(|&peer| (!self.node.log.seems_alive(peer), Some(peer) != supplier));
        peers
    }
}
