//! Reads a collection's writes back from its shards, in order and a page at a time. Backups are made this way.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_model::{Error, ErrorCode, HistoryPage, NodeId, Result, Snapshot, Write};
use tideline_scheduler::{Lane, RequestContext};
use tideline_state::ShardState;

use crate::Replication;
use crate::messages::{HistoryRange, Request};

const SHARDS_AT_ONCE: usize = 16;
/// A page has about the size of this many chunks, divided among the shards. It may be larger, because a write
/// is never split.
const CHUNKS_PER_PAGE: u64 = 8;

impl Replication {
    /// Returns the first page of the writes after `after` and up to `through`. It has at least one write, if
    /// there is any.
    pub async fn history(&self, collection: &str, after: Snapshot, through: Snapshot) -> Result<HistoryPage> {
        let cluster_state = self.log.read_index().await?;
        let collection = cluster_state.collection(collection)?;
        let through = cluster_state.snapshot_for(collection, Some(through))?;
        let bytes = self.settings.chunk_bytes * CHUNKS_PER_PAGE / u64::from(collection.shard_count());
        let account = RequestContext::current().account;
        let touched = collection.shards_with_refs().filter(|(_, shard)| shard.last_write() > after);
        let asks = touched.map(|(shard_ref, shard)| {
            self.ask_replicas(
                shard,
                HistoryRange {
                    shard: shard_ref,
                    needs: shard.needed_for(through),
                    after,
                    through,
                    bytes,
                    account,
                },
            )
        });
        let asks: Vec<_> = asks.collect();
        Ok(joined(stream::iter(asks).buffered(SHARDS_AT_ONCE).try_collect().await?, through))
    }

    /// Asks the shard's replicas in turn, beginning with this node's own, until one answers.
    async fn ask_replicas(&self, shard: &ShardState, range: HistoryRange) -> Result<HistoryPage> {
        let mut nodes: Vec<NodeId> = shard.replicas.iter().map(|replica| replica.node).collect();
        nodes.sort_by_key(|&node| (node != self.me(), !self.log.seems_alive(node)));
        let silence = format!("no replica of {} answers", range.shard);
        let mut outcome = Err(Error::new(ErrorCode::ShardUnavailable, silence).at([range.shard.shard]));
        for node in nodes {
            let reply = match node == self.me() {
                true => Some(self.read_history(range, node).await),
                false => {
                    self.ask(node, Request::History(range), self.settings.chunk_bytes * CHUNKS_PER_PAGE).await
                }
            };
            outcome = reply.unwrap_or(outcome);
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    pub(crate) async fn read_history(&self, range: HistoryRange, asker: NodeId) -> Result<HistoryPage> {
        let view = self.view(range.shard, range.needs, range.through, asker).await?;
        let page = self.env.compute_in(Lane::Long, move || view.history(range.after, range.bytes as usize));
        page.await.inspect_err(|_| self.report_damage(range.shard))
    }
}

/// Merges the shards' pages into one. It ends where the shortest of them ends, since a later write might lack
/// that shard's changes.
fn joined(pages: Vec<HistoryPage>, through: Snapshot) -> HistoryPage {
    let through = pages.iter().map(|page| page.through).fold(through, Snapshot::min);
    let mut whole = HistoryPage { through, ..HistoryPage::default() };
    let mut writes = BTreeMap::<Snapshot, Write>::new();
    for page in pages {
        whole.purged.extend(page.purged);
        for (number, share) in page.writes.into_iter().take_while(|(number, _)| *number <= through) {
            writes.entry(number).or_default().changes.extend(share.changes);
        }
    }
    writes.values_mut().for_each(|write| write.changes.sort_by(|a, b| a.id().cmp(b.id())));
    HistoryPage { writes: writes.into_iter().collect(), ..whole }
}
