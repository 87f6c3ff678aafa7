//! Reads the collection's hash chain after each of its writes, which only its shards remember.

use std::collections::BTreeMap;

use tideline_model::{Digest, NodeId, Result, Snapshot};
use tideline_runtime::{Charge, Purpose};
use tideline_scheduler::Lane;
use tideline_state::Collection;

use crate::History;
use crate::messages::{ChainRange, Request};

/// The memory for one write, until its chain has been sent on as text.
const BYTES_PER_WRITE: u64 = 256;

type Chains = Vec<(Snapshot, Digest)>;

impl History {
    /// Returns each write after `since` and up to `through` with the chain after it, oldest first, and the memory that
    /// they take. `collection` must come from a read of the log that was made after `through`.
    pub async fn chains(
        &self,
        collection: &Collection,
        [since, through]: [Snapshot; 2],
    ) -> Result<(Chains, Vec<Charge>)> {
        let _turn = self.pages.acquire().await.expect("the semaphore is never closed");
        let count = self.settings.chunk_bytes.div_ceil(size_of::<(Snapshot, Digest)>() as u64) as usize;
        let (mut all, mut memory) = (BTreeMap::new(), Vec::new());
        for (shard_ref, shard) in collection.shards_with_refs() {
            let (needs, mut after) = (shard.needed_for(through), since);
            while after < shard.last_write().min(through) {
                let range = ChainRange { shard: shard_ref, needs, after, through, count };
                let read_here = || self.read_chains(range, self.peers.me());
                let page =
                    self.peers.ask_replicas(shard_ref, shard, read_here, || Request::Chains(range)).await?;
                after = page.get(count - 1).map_or(through, |&(number, _)| number);
                let known = all.len();
                all.extend(page);
                let bytes = (all.len() - known) as u64 * BYTES_PER_WRITE;
                memory.push(self.env.memory.reserve(bytes, Purpose::Report)?);
            }
        }
        Ok((all.into_iter().collect(), memory))
    }

    pub(crate) async fn read_chains(&self, range: ChainRange, asker: NodeId) -> Result<Chains> {
        let view = self.replicas.view(range.shard, range.needs, range.through, asker).await?;
        let _turn = self.turn_to_read(&view, range.after).await?;
        let chains = self.env.compute_in(Lane::Long, move || view.chains(range.after, range.count));
        chains.await.inspect_err(|_| self.replicas.report_damage(range.shard))
    }
}
