//! Empties a replica whose disk has no room to erase a purge, if no other node can take it. Deleting needs no room.
//! The same goes for a peer's copy that doesn't fit in memory, since only an open index can erase.
//!
//! 1. The replica is closed, so that its files get no further writes.
//! 2. A majority of the shard's replicas, not counting this one, report checkpoints with every write so far.
//! 3. This node reads those checkpoints against their checksums, since a report may be older than some damage.
//! 4. The log checks the reports once more, and allows the deletion.
//! 5. The node deletes the files, and tells the log so. The replica then rejoins like one whose files were lost.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tideline_model::{Error, ErrorCode, Result, Snapshot};
use tideline_state::{Command, Emptying, ShardRef, can_move_to_erase};
use tokio::time::{Instant, sleep, timeout};

use super::driver::ReplicaDriver;
use super::{Goal, Replica, delete_folder};
use crate::Replicas;
use crate::messages::Supply;

/// At most one replica is emptied in this time, so that the others can first try the room that it has left.
const LOOK_INTERVAL: Duration = Duration::from_secs(5);
/// Emptying costs the shard a replica for a while, so a disk that is full only for a moment is waited for.
const PATIENCE: Duration = Duration::from_secs(60);
/// A copy that doesn't fit serves nothing, so emptying it costs only another copy.
const PATIENCE_WITH_A_COPY: Duration = Duration::from_secs(30);

/// A replica that has no room to erase a purge. Later purges change neither field, or they could put it off for ever.
#[derive(Clone, Copy)]
struct Stuck {
    purge: Snapshot,
    /// Since when it has been worth emptying.
    since: Option<Instant>,
}

impl Replicas {
    /// Tells the replica that has been stuck the longest to empty itself, unless the leader can move it.
    pub(crate) async fn keep_emptying_stuck_replicas(self: Arc<Self>) {
        let mut stuck = BTreeMap::<ShardRef, Stuck>::new();
        loop {
            sleep(LOOK_INTERVAL).await;
            let replicas = self.replicas();
            let look = |it: &Arc<Replica>| {
                Some((it.shard_ref, self.look_at(it, stuck.get(&it.shard_ref).copied())?))
            };
            stuck = replicas.iter().filter_map(look).collect();
            let is_copy = |shard_ref| self.replica(shard_ref).is_some_and(|it| self.is_unfitting_copy(&it));
            let patience = |shard_ref| if is_copy(shard_ref) { PATIENCE_WITH_A_COPY } else { PATIENCE };
            let all = stuck.iter().filter_map(|(&shard_ref, it)| Some((it.since?, shard_ref, it.purge)));
            let longest = all.filter(|&(since, shard_ref, _)| since.elapsed() >= patience(shard_ref)).min();
            let Some((_, shard_ref, purge)) = longest else { continue };
            // A job that is running may yet make room.
            if self.space.is_in_use() || replicas.iter().any(|it| it.state.borrow().emptying_for.is_some()) {
                continue;
            }
            stuck.remove(&shard_ref);
            let spare_room = self.peers.spare_room_everywhere().await;
            // The leader moves a replica for this reason only off a full disk.
            if (is_copy(shard_ref)
                || !can_move_to_erase(&self.log.cluster_state(), &spare_room, shard_ref, self.peers.me()))
                && let Some(replica) = self.replica(shard_ref)
            {
                replica.state.send_modify(|state| state.emptying_for = Some(purge));
                replica.goal.send_modify(|_| {});
            }
        }
    }

    /// Returns on which purge the replica is stuck, if any. `earlier` is the result of the last look.
    fn look_at(&self, replica: &Replica, earlier: Option<Stuck>) -> Option<Stuck> {
        let newest = Stuck { purge: replica.goal()?.shard.last_purge, since: None };
        let Stuck { purge, since } =
            earlier.into_iter().chain([newest]).find(|it| self.lacks_room_to_erase(replica, it.purge))?;
        let since = self.is_worth_emptying(replica, purge).then(|| since.unwrap_or_else(Instant::now));
        Some(Stuck { purge, since })
    }

    fn lacks_room_to_erase(&self, replica: &Replica, purge: Snapshot) -> bool {
        replica.owes(purge) && (replica.lacks_disk_to_erase(purge) || self.is_unfitting_copy(replica))
    }

    /// The replicas that a lowered limit has left closed stay untouched.
    fn is_unfitting_copy(&self, replica: &Replica) -> bool {
        let state = replica.state.borrow();
        state.index.is_none() && state.shortage.is_some() && !self.lowered_limit.applies()
    }

    /// Whether only a lack of room keeps the replica from erasing the purge, which enough live peers have erased.
    fn is_worth_emptying(&self, replica: &Replica, purge: Snapshot) -> bool {
        if !self.lacks_room_to_erase(replica, purge) || self.quarantine.holds(replica.shard_ref) {
            return false;
        }
        let (state, me) = (self.log.cluster_state(), self.peers.me());
        let Some(shard) = state.shard(replica.shard_ref) else { return false };
        shard.trimmed.number >= purge
            && state.may_empty(replica.shard_ref, me, purge)
            && shard.is_saved_without(me, purge, |peer| self.log.seems_alive(peer))
    }
}

impl Replica {
    fn owes(&self, purge: Snapshot) -> bool {
        let holder = self.goal.borrow().as_ref().and_then(|goal| goal.shard.holder(self.me).copied());
        holder.is_some_and(|it| it.emptied_through.max(it.durable.unwrap_or_default()) < purge)
    }

    /// Whether the next step towards erasing the purge has failed with `disk_full`. The steps are to catch up
    /// with the purge, to save it, and to rewrite the files.
    fn lacks_disk_to_erase(&self, purge: Snapshot) -> bool {
        let has_saved_purge = self.serving_index().map(|index| index.durable() >= purge);
        let state = self.state.borrow();
        let failure = match has_saved_purge {
            Some(true) => state.erasure_failure,
            Some(false) => state.disk_error.as_ref().map(|error| error.code),
            None => None,
        };
        [state.lack_of_room, failure].contains(&Some(ErrorCode::DiskFull))
    }
}

impl ReplicaDriver {
    /// Makes one attempt if the replica has been told to. After a failure it opens whatever files it still has.
    pub(super) async fn empty_if_told(&mut self) -> Result<()> {
        let Some(purge) = self.replica.state.borrow().emptying_for else { return Ok(()) };
        let is_needed = self.node.is_worth_emptying(&self.replica, purge);
        let outcome = if is_needed { Box::pin(self.empty()).await } else { Ok(()) };
        self.replica.state.send_modify(|state| state.emptying_for = None);
        outcome.map_err(|error| {
            Error::new(ErrorCode::ShardRejoining, format!("emptying the replica, to erase a purge: {error}"))
        })
    }

    async fn empty(&mut self) -> Result<()> {
        let (node, shard) = (self.node.clone(), self.replica.shard_ref);
        let has_no_write = self.replica.index().is_some_and(|index| index.applied() == Snapshot(0));
        self.close().await;
        let through = if has_no_write { Snapshot(0) } else { self.prove_peers_have_all().await? };
        let goal = self.replica.goal().ok_or_else(unwanted)?;
        let incarnation = node.await_incarnation().await?;
        let replica = Emptying { shard, node: node.peers.me(), incarnation, since: goal.since };
        let since = node.log.commit(Command::EmptyReplica { replica, through }).await??;

        tracing::warn!(%shard, "no room to erase a purge: deleting the replica's files, to copy a peer once there is");
        self.erase_all().await?;
        self.emptied_through = goal.shard.trimmed.number;
        let replica = Emptying { since, ..replica };
        node.log.commit(Command::ReportEmptied { replica, through: self.emptied_through }).await??;
        Ok(())
    }

    /// Deletes the files, so that no loss of power brings them back, and the parts from before the purge.
    async fn erase_all(&mut self) -> Result<()> {
        assert!(self.replica.index().is_none(), "the files of an open index are deleted");
        let (disk, folder) = (self.node.env.disk.clone(), self.replica.folder());
        let delete = move || delete_folder(&*disk, &folder);
        self.node.env.blocking(delete).await.map_err(|error| Error::disk("deleting the files", &error))?;
        (self.holds_copy, self.refused_bytes) = (false, None);
        self.replica.state.send_modify(|state| state.is_damaged = false);
        self.node.part_log.collect_parts(self.node.part_log.state_with_noted_commits().await?).await
    }

    /// Proves that a majority, without this replica, have sound checkpoints with every write that its closed files
    /// can have. Returns the last of those writes.
    async fn prove_peers_have_all(&self) -> Result<Snapshot> {
        let (me, settings) = (self.replica.me, &self.node.settings);
        let state = self.node.log.read_index().await?;
        let through = state.shard(self.replica.shard_ref).ok_or_else(unwanted)?.last_write();
        let is_reported = |goal: &Option<Goal>| {
            goal.as_ref().is_none_or(|it| it.shard.is_saved_without(me, through, |_| true))
        };
        let limit = 2 * settings.checkpoint_age + settings.call_timeout;
        _ = timeout(limit, self.replica.goal.subscribe().wait_for(is_reported)).await;

        let goal = self.replica.goal().ok_or_else(unwanted)?;
        let mut sound = BTreeSet::new();
        for peer in goal.shard.replicas.iter().filter(|it| it.node != me && it.durable >= Some(through)) {
            if let Supply::Here(listing) = self.ask_for_checkpoint(peer.node, through).await
                && self.prove_sound(&goal, peer.node, &listing).await.is_ok()
            {
                sound.insert(peer.node);
            }
            if goal.shard.is_saved_without(me, through, |it| sound.contains(&it)) {
                return Ok(through);
            }
        }
        let message = format!("too few peers have shown a sound checkpoint with write {through}");
        Err(Error::new(ErrorCode::ShardUnavailable, message))
    }
}

fn unwanted() -> Error {
    Error::new(ErrorCode::NotFound, "the replica is no longer wanted")
}
