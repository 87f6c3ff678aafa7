//! Replacing a replica's files with a peer's checkpoint.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use tideline_index::{Import, Listing, Shard as Index};
use tideline_ledger::ShardKey;
use tideline_model::{Digest, Error, ErrorCode, NodeId, Result, Snapshot};
use tokio_util::task::AbortOnDropHandle;

use super::follow::{Files, Follower};
use super::{Goal, Phase};
use crate::Replication;
use crate::messages::{Request, Supply};
use crate::peers::first_to_supply;
use crate::settings::require_room;

/// How often one chunk is asked for before the copy starts over, keeping what it has.
const CHUNK_ATTEMPTS: usize = 3;
/// So that the peer's disk, the network and this disk all work at the same time.
const CHUNKS_AHEAD: usize = 3;

impl Follower {
    /// Installs a peer's checkpoint that goes at least `through` a write. The old files stay until
    /// the new are all here and checked. Fails with `corrupt_data` only if no peer has one.
    pub(super) async fn copy(&mut self, goal: &Goal, through: Snapshot) -> Result<Arc<Index>> {
        let node = self.node.clone();
        self.supplier = None;
        // A copy that proved wrong is replaced from another peer. One that is merely behind is topped up
        // from the same, whose files it has: starting over each time, it might never catch up.
        let is_damaged = self.replica.state.borrow().is_damaged;
        self.rotation += usize::from(std::mem::take(&mut self.holds_copy) && is_damaged);
        let _turn = node.turns.copies.acquire().await.expect("turns are never closed");
        let (peer, listing) = self.find_checkpoint(goal, through).await?;
        tracing::info!(shard = %self.replica.key, %peer, write = %listing.durable, "copying");
        self.close().await;
        let held_up =
            |error: Error| Error::new(ErrorCode::ShardRejoining, format!("copying node {peer}: {error}"));
        let durable = listing.durable;
        let imported = tokio::select! {
            biased;
            imported = self.import(peer, listing) => imported,
            never = self.stock_up(goal, durable) => match never {},
        };
        if let Err(error) = imported {
            let got_nothing = matches!(self.replica.phase(), Phase::Copying { copied_bytes: 0, .. });
            self.rotation += usize::from(got_nothing || error.code == ErrorCode::CorruptData);
            return Err(held_up(error));
        }
        self.replica.state.send_modify(|state| (state.phase, state.is_damaged) = (Phase::Rejoining, false));
        self.holds_copy = true;
        self.open(goal, Files::JustChecked)
            .await?
            .ok_or_else(|| held_up(Error::corrupt("the copy is damaged")))
    }

    async fn find_checkpoint(&self, goal: &Goal, through: Snapshot) -> Result<(NodeId, Listing)> {
        // The peer may have to write a checkpoint first.
        let (shard, bytes) = (self.replica.key, self.node.settings.checkpoint_after.bytes / 8);
        let ask = |peer| async move {
            self.node.ask(peer, Request::Export { shard, through }, bytes).await.unwrap_or(Supply::Unknown)
        };
        match first_to_supply(&self.peers(goal), ask).await {
            Supply::Here(found) => Ok(found),
            Supply::Unknown => Err(Error::new(ErrorCode::ShardRejoining, "no peer in reach has a copy")),
            Supply::Absent => {
                Err(Error::corrupt(format!("no replica has an intact copy of its writes up to {through}")))
            }
        }
    }

    async fn import(&self, from: NodeId, listing: Listing) -> Result<()> {
        let (host, folder) = (&self.node.host, self.replica.folder());
        let (disk, total_bytes) = (host.disk.clone(), listing.files.iter().map(|file| file.length).sum());
        let mut import = host.blocking(move || Import::begin(disk, &folder, listing)).await?;
        let (mut copied_bytes, mut ahead) = (0, VecDeque::new());
        while let Some((file, offset)) = import.wanted() {
            if self.replica.goal().is_none() {
                return Err(Error::new(ErrorCode::NotFound, "the replica is no longer wanted"));
            }
            self.replica.set_phase(Phase::Copying { from, copied_bytes, total_bytes });
            // A peer whose chunks are of another size, or a file that failed its check, breaks the run.
            if ahead.front().is_some_and(|(place, _)| *place != (file, offset)) {
                ahead.clear();
            }
            for place in import.upcoming(self.node.settings.chunk_bytes).take(CHUNKS_AHEAD).skip(ahead.len())
            {
                let chunk = self.node.clone().fetch_chunk(from, self.replica.key, place);
                ahead.push_back((place, AbortOnDropHandle::new(tokio::spawn(chunk))));
            }
            let (_, chunk) = ahead.pop_front().expect("what is wanted comes first");
            let chunk = chunk
                .await
                .map_err(|_| Error::new(ErrorCode::ShardUnavailable, "the node is stopping"))??;
            copied_bytes += chunk.len() as u64;
            let (disk, room) = (host.disk.clone(), self.node.settings.reserve_bytes + chunk.len() as u64);
            let append =
                move || require_room(&*disk, room).and_then(|()| import.append(&chunk)).map(|()| import);
            import = host.blocking(append).await?;
        }
        host.blocking(move || import.install()).await
    }
}

impl Replication {
    async fn fetch_chunk(
        self: Arc<Self>,
        from: NodeId,
        shard: ShardKey,
        (file, offset): (Digest, u64),
    ) -> Result<Bytes> {
        // Chunks share a connection, so each may have to wait for the others.
        let bytes = self.settings.chunk_bytes * CHUNKS_AHEAD as u64;
        for _ in 0..CHUNK_ATTEMPTS {
            let request = Request::Chunk { shard, file, offset };
            match self.ask::<Result<Bytes>>(from, request, bytes).await {
                Some(Ok(chunk)) if chunk.is_empty() => return Err(Error::corrupt("its file is cut short")),
                Some(reply) => return reply,
                None => {}
            }
        }
        Err(Error::new(ErrorCode::ShardUnavailable, "no reply"))
    }
}
