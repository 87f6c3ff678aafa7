//! Leaves evidence of each acknowledged write beside its data, in case the log loses its commit.
//!
//! After the commit, and before the client is answered, a majority of each shard's replicas sync a [`Note`] of the
//! write. A replica confirms that only if it has the write's part, and a note of every earlier write in the shard's
//! queue. So any one of those disks shows what the shard held. `docs/explanation/safety/writes.md` has the argument.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tideline_model::{CollectionId, Digest, Error, ErrorCode, Lineage, NodeId, Result, ShardId, Snapshot};
use tideline_runtime::joined;
use tideline_state::{ClusterState, Collection, Incarnation, ShardRef};
use tokio::time::{Instant, sleep, timeout};

use super::calls::{Call, Errand};
use super::group::Group;
use super::quorum::QuorumTracker;
use crate::Replication;
use crate::in_flight::OVERHEAD_BYTES;
use crate::messages::{NoteRun, Notes};
use crate::parts::{Lease, LogPlace, Note, Part};

/// How many notes a replica is sent for each shard: the write's own, and those just before it, which other
/// coordinators may still be sending. A replica that lacks even earlier ones is sent more at each try.
const NOTES_IN_TRIES: [usize; 4] = [4, 64, 1024, usize::MAX];
/// A part that comes after its note is usually just late. Fetching it at once would cost the replica its batching.
const FETCH_AFTER: Duration = Duration::from_millis(100);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);

impl NoteRun {
    /// The notes of the last `most` of the first `count` writes in the queue. There are none before version 5.
    fn of(state: &ClusterState, lineage: Lineage, shard_ref: ShardRef, count: usize, most: usize) -> Self {
        let first = count.saturating_sub(most);
        let mut run = Self { shard: shard_ref, notes: Vec::new(), begins_queue: first == 0, part_bytes: 0 };
        let Ok(collection) = state.collection_by_id(shard_ref.collection) else { return run };
        let Some((uid, shard)) = collection.uid.zip(collection.shard(shard_ref.shard)) else { return run };
        let mut after = first.checked_sub(1).map_or(shard.trimmed, |before| shard.pending[before].link);
        for write in shard.pending.range(first..count) {
            let commit =
                LogPlace { cluster: state.cluster_id(), lineage, moment: state.moment_of(collection, write) };
            run.notes.push(Note { uid, part: write.part, after, write: write.link, commit });
            (after, run.part_bytes) = (write.link, write.bytes);
        }
        run
    }
}

impl Replication {
    /// Returns once a majority of the replicas of each shard that the write touches have synced a note of it, or else
    /// fails with `outcome_unknown`. This node's cluster state must include the commit.
    ///
    /// It takes all that it needs from that state, so it serves a resent write as well as a first try. If the write
    /// has been trimmed, the checkpoints are its evidence.
    pub(crate) async fn note_commit(
        self: &Arc<Self>,
        id: CollectionId,
        number: Snapshot,
        group: &mut Group,
    ) -> Result<Snapshot> {
        let state = self.log.cluster_state();
        let Some(collection) = state.collection_by_id(id).ok().filter(|it| it.uid.is_some()) else {
            return Ok(number);
        };
        let counts = places_in_queues(collection, number);
        let mut quorum = QuorumTracker::new(collection, counts.keys().copied());
        let notes_for = |shards: &[ShardId], most| -> Notes {
            let run = |&shard| {
                let shard_ref = ShardRef { collection: id, shard };
                NoteRun::of(&state, self.log.lineage(), shard_ref, counts[&shard], most)
            };
            shards.iter().map(run).collect()
        };
        let (mut calls, replies) = (Vec::new(), FuturesUnordered::new());
        for (node, shards) in quorum.shares().clone() {
            let (call, first_reply) = Call::new(node, notes_for(&shards, NOTES_IN_TRIES[0]));
            calls.push(call);
            let places = Vec::from_iter(shards.iter().map(|shard| counts[shard]));
            let notes = move |most| notes_for(&shards, most);
            replies
                .push(async move { (node, self.close_gap(node, first_reply.await, &places, notes).await) });
        }
        group.note(self, calls);
        quorum.gather(replies).await.map_err(|error| {
            let message = format!("write {number} is committed, but is not safe yet: {}", error.message);
            Error { code: ErrorCode::OutcomeUnknown, message, ..error }
        })?;
        Ok(number)
    }

    /// Sends a node longer runs of notes, for as long as it replies that it lacks earlier ones. `places` has the
    /// length of the longest possible run for each shard.
    ///
    /// One gap refuses all the writes behind it at once, and their runs together would take the square of their
    /// number. So each waits for its turn before its runs are made.
    async fn close_gap(
        self: &Arc<Self>,
        node: NodeId,
        mut reply: Result<Incarnation>,
        places: &[usize],
        notes: impl Fn(usize) -> Notes,
    ) -> Result<Incarnation> {
        for &most in &NOTES_IN_TRIES[1..] {
            if !reply.as_ref().is_err_and(|error| error.code == ErrorCode::Conflict) {
                break;
            }
            let bytes = places.iter().map(|&place| (place.min(most) * Note::MAX_BYTES) as u64).sum();
            let held = (self.writer.closing_gaps.acquire(node, bytes).await, self.env.memory.charge(bytes));
            let (call, next_reply) = Call::new(node, notes(most));
            self.send_calls([call]);
            // The call goes on if other replicas make up the majority, and keeps its turn until it ends.
            reply = joined(tokio::spawn(next_reply.inspect(move |_| drop(held)))).await;
        }
        reply
    }

    /// Stores the notes of several writes with one sync. A write whose notes would leave a gap fails with `conflict`.
    pub(crate) async fn store_notes(&self, writes: Vec<Notes>) -> Vec<Result<Incarnation>> {
        let incarnation = match self.await_incarnation().await {
            Ok(incarnation) => incarnation,
            Err(error) => return vec![Err(error); writes.len()],
        };
        // Without this, the calls of coordinators that have given up would pile up behind a disk that hangs.
        let bytes = writes.iter().map(Errand::bytes).sum();
        let Ok(turn) =
            timeout(self.settings.timeout_for(bytes), self.noting.acquire(bytes + OVERHEAD_BYTES)).await
        else {
            return vec![Err(Error::new(ErrorCode::Overloaded, "its disk doesn't keep up")); writes.len()];
        };
        let (records, mut outcomes) = self.notes_to_add(&writes);
        if let Err(error) = self.parts().put_notes(records).await {
            outcomes.fill(Err(error));
        }
        drop(turn);
        let confirm = |(runs, outcome): (Notes, Result<()>)| async move {
            outcome?;
            for run in &runs {
                self.await_part(run.shard, run.notes.last().expect("a run ends with its write")).await?;
            }
            Ok(incarnation)
        };
        join_all(writes.into_iter().zip(outcomes).map(confirm)).await
    }

    /// The records that this node lacks, in the order of their writes, and for each write whether it then has no gap.
    fn notes_to_add(&self, writes: &[Notes]) -> (Vec<(Part, Lease)>, Vec<Result<()>>) {
        let mut outcomes = vec![Ok(()); writes.len()];
        let runs =
            writes.iter().enumerate().flat_map(|(place, runs)| runs.iter().map(move |run| (place, run)));
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|(_, run)| run.notes.last().map(|note| note.write.number));
        let (mut records, mut added) = (Vec::new(), BTreeSet::new());
        for (place, run) in runs {
            match self.lacking_of(run, &added) {
                Ok(lacking) => {
                    added.extend(lacking.iter().map(|(record, _)| record.name));
                    records.extend(lacking.into_iter().rev());
                }
                Err(error) => outcomes[place] = Err(error),
            }
        }
        (records, outcomes)
    }

    /// The end of a run that is neither stored nor `added`, newest first. Whoever has a note has all the earlier ones.
    fn lacking_of(&self, run: &NoteRun, added: &BTreeSet<Digest>) -> Result<Vec<(Part, Lease)>> {
        if run.notes.iter().any(|note| note.commit.lineage != self.log.lineage()) {
            return Err(Error::new(ErrorCode::ShardUnavailable, "a recovery has been forced meanwhile"));
        }
        let records = run.notes.iter().rev().map(|note| leased(note, run.shard));
        let is_new =
            |(record, _): &(Part, Lease)| !added.contains(&record.name) && !self.has_intact(record.name);
        let lacking = Vec::from_iter(records.take_while(is_new));
        let has_gap = lacking.len() == run.notes.len() && !run.begins_queue;
        if has_gap { Err(Error::new(ErrorCode::Conflict, "it lacks earlier notes")) } else { Ok(lacking) }
    }

    /// Returns once the noted write is on this node's disk. A replica that has missed the part is made to fetch it.
    async fn await_part(&self, shard: ShardRef, note: &Note) -> Result<()> {
        let (number, replica) = (note.write.number, self.replica(shard));
        let is_saved = || {
            replica
                .as_ref()
                .and_then(|it| it.index())
                .is_some_and(|it| it.is_verified() && it.durable() >= number)
        };
        let is_trimmed =
            || self.log.cluster_state().shard(shard).is_some_and(|it| it.trimmed.number >= number);
        let is_here = || self.has_intact(note.part) || is_saved() || is_trimmed();
        let began = Instant::now();
        while !is_here() {
            if began.elapsed() > self.settings.call_timeout / 2 {
                return Err(Error::new(ErrorCode::ShardUnavailable, "it lacks the part"));
            }
            replica.iter().filter(|_| began.elapsed() > FETCH_AFTER).for_each(|replica| replica.want(number));
            sleep(LOOK_INTERVAL).await;
        }
        Ok(())
    }

    fn has_intact(&self, name: Digest) -> bool {
        self.parts().has(name) && !self.parts().is_damaged(name)
    }

    /// Gives this node a note of every write in the shard's queue. A replica does so as it rejoins, since the
    /// majority of an acknowledged write may have counted on a disk that it has lost.
    pub(crate) async fn note_queue(&self, shard: ShardRef) -> Result<()> {
        let state = self.log.cluster_state();
        let count = state.shard(shard).filter(|it| !it.role.is_unchained()).map_or(0, |it| it.pending.len());
        let run = NoteRun::of(&state, self.log.lineage(), shard, count, count);
        let records = Vec::from_iter(run.notes.iter().map(|note| leased(note, shard)));
        if records.is_empty() {
            return Ok(());
        }
        let lacking = self.parts().with_files(move |files| {
            records.into_iter().filter(|(record, _)| !files.has_on_device(record.name)).collect()
        });
        self.parts().put_notes(lacking.await).await
    }
}

fn leased(note: &Note, shard: ShardRef) -> (Part, Lease) {
    (note.record(shard), Lease::Committed(note.write.number))
}

/// For each shard whose queue has the write, how many writes that has up to and including it. A restored write is
/// in a batch that has the number of a later one, so the newest batch stands for it.
fn places_in_queues(collection: &Collection, number: Snapshot) -> BTreeMap<ShardId, usize> {
    let through = collection.restored_through().map_or(number, |last| last.max(number));
    let touched =
        collection.all_shards().filter(|(_, it)| it.role.takes_notes() && it.last_write() >= number);
    let places = touched.filter_map(|(shard_ref, shard)| {
        let count = shard.pending.partition_point(|write| write.link.number <= through);
        (shard.pending[count.checked_sub(1)?].link.number >= number).then_some((shard_ref.shard, count))
    });
    places.collect()
}
