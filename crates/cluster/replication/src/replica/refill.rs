//! Fills a replica of a lost shard with writes from an archive.
//!
//! Only the replica's own task may change its index, so it takes each batch between two of its attempts to rejoin.
//! Those attempts are the check: the replica serves only once it has the hash chain that the log has for the shard.

use std::sync::Arc;
use std::time::Duration;

use tideline_index::{CommittedWrite, memory_to_prepare};
use tideline_model::{Error, ErrorCode, Result, Snapshot, Write};
use tideline_runtime::Purpose;
use tideline_state::{ChainLink, ShardRef};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

use super::driver::{Files, ReplicaDriver};
use crate::space::require_free_space;
use crate::{ReplicaPhase, Replicas};

const PATIENCE: Duration = Duration::from_secs(60);

/// The way to a replica's task.
pub(super) struct Refills {
    sender: mpsc::Sender<Refill>,
    receiver: Mutex<mpsc::Receiver<Refill>>,
}

struct Refill {
    after: Snapshot,
    writes: Vec<CommittedWrite>,
    reply: oneshot::Sender<Result<[Snapshot; 2]>>,
}

impl Default for Refills {
    fn default() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        Self { sender, receiver: receiver.into() }
    }
}

impl Replicas {
    /// Adds the shard's next writes to this node's replica, if that is lost and its last write is `after`. Returns its
    /// last write before and afterwards, or `None` if it serves.
    pub async fn refill(
        &self,
        shard: ShardRef,
        after: Snapshot,
        writes: Vec<(ChainLink, Write)>,
    ) -> Result<Option<[Snapshot; 2]>> {
        let replica = self.await_replica(shard).await?;
        let committed = |(ChainLink { number, chain }, Write { changes, author })| CommittedWrite {
            number,
            chain,
            part: None,
            author,
            changes,
        };
        let ((reply, replied), mut states) = (oneshot::channel(), replica.state.subscribe());
        let refill = Refill { after, writes: writes.into_iter().map(committed).collect(), reply };
        let hand_over = async {
            replica.refills.sender.send(refill).await.ok()?;
            replied.await.ok()
        };
        let undecided = || {
            Error::new(
                ErrorCode::ShardRejoining,
                format!("{shard} is not known to be lost: start all its nodes"),
            )
        };
        tokio::select! {
            biased;
            _ = states.wait_for(|state| state.phase == ReplicaPhase::Serving) => Ok(None),
            reply = timeout(PATIENCE, hand_over) => reply.ok().flatten().ok_or_else(undecided)?.map(Some),
        }
    }
}

impl ReplicaDriver {
    /// Pauses a lost replica, unless a batch comes first.
    pub(super) async fn await_refill(&mut self, pause: Duration) {
        let replica = self.replica.clone();
        let Ok(Some(refill)) = timeout(pause, replica.refills.receiver.lock().await.recv()).await else {
            return;
        };
        let applied = || replica.index().map_or(Snapshot(0), |index| index.applied());
        let before = applied();
        let is_next = refill.after == before && !refill.writes.is_empty() && !refill.reply.is_closed();
        let outcome = if is_next { self.apply_refill(refill.writes).await } else { Ok(()) };
        _ = refill.reply.send(outcome.map(|()| [before, applied()]));
    }

    async fn apply_refill(&mut self, writes: Vec<CommittedWrite>) -> Result<()> {
        let (node, shard) = (self.node.clone(), self.replica.shard_ref);
        let goal = self
            .replica
            .goal()
            .ok_or_else(|| Error::new(ErrorCode::ShardUnavailable, "the replica has moved"))?;
        if self.replica.index().is_none() {
            // Damaged files may be all that is left of writes that the archive lacks, so they stay until it serves.
            node.quarantine.set_damaged_aside(shard).await?;
            self.replica.state.send_modify(|state| state.is_damaged = false);
        }
        let index = self
            .open(&goal, Files::Unchecked)
            .await?
            .ok_or_else(|| Error::corrupt("its new files are damaged"))?;
        let bytes = writes.iter().map(|write| memory_to_prepare(&goal.schema, &write.changes)).sum();
        let _memory = node.env.memory.reserve(bytes, Purpose::Maintenance)?;
        let (disk, free_bytes, filled) =
            (node.env.disk.clone(), node.settings.reserve_bytes + bytes, Arc::clone(&index));
        let apply = move || {
            require_free_space(&*disk, free_bytes).and_then(|()| filled.apply_run(&goal.schema, &writes))
        };
        node.run_limited(&node.work_limits.applying, bytes, apply).await?;
        // No part has these writes, so they must be saved before the replica can serve.
        node.checkpoint(&index).await?;
        self.replica.update_memory();
        self.replica.grown.notify_one();
        Ok(())
    }
}
