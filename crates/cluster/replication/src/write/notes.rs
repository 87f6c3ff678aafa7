//! Leaves evidence of each acknowledged write beside its data, in case the log loses its commit.
//!
//! After the commit, and before the client is answered, a majority of each shard's replicas sync a [`Note`] of the
//! write. A replica confirms that only if it has the write's part, and a note of every earlier write in the shard's
//! queue. So any one of those disks shows what the shard held. `docs/explanation/safety/writes.md` has the argument.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::stream::FuturesUnordered;
use tideline_model::{CollectionId, Error, ErrorCode, NodeId, Result, ShardId, Snapshot};
use tideline_runtime::joined;
use tideline_state::{Collection, Incarnation, ShardRef};

use super::calls::Call;
use super::group::Group;
use super::quorum::QuorumTracker;
use crate::Writer;
use crate::messages::{NoteRun, Notes};
use crate::parts::Note;

/// How many notes a replica is sent for each shard: the write's own, and those just before it, which other
/// coordinators may still be sending. A replica that lacks even earlier ones is sent more at each try.
const NOTES_IN_TRIES: [usize; 4] = [4, 64, 1024, usize::MAX];

impl Writer {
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
            let held = (self.closing_gaps.acquire(node, bytes).await, self.env.memory.charge(bytes));
            let (call, next_reply) = Call::new(node, notes(most));
            self.send_calls([call]);
            // The call goes on if other replicas make up the majority, and keeps its turn until it ends.
            reply = joined(tokio::spawn(next_reply.inspect(move |_| drop(held)))).await;
        }
        reply
    }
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
