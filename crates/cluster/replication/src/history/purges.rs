//! Asks the shards about their purges, for the writes that must not be committed without knowing of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_model::{DocId, NodeId, Pacer, PurgedMail, PurgedMailQuery, Result, ShardId, Snapshot};
use tideline_scheduler::Lane;
use tideline_state::{Collection, ShardRef, ShardState};

use crate::History;
use crate::messages::{PurgeQuestion, Request, WantedIds};

const SHARDS_AT_ONCE: usize = 16;

impl History {
    /// The ids that were purged after the snapshot `after`. It has at least those that `collection` knows of.
    pub async fn purged_after(&self, collection: &Collection, after: Snapshot) -> Result<BTreeSet<DocId>> {
        let wanted =
            |_, shard: &ShardState| (shard.last_purge > after).then_some(WantedIds::PurgedAfter(after));
        self.ask_about_purges(collection, wanted).await
    }

    /// The ids whose content is erased although no purge explains that, as in a part of a backup.
    pub async fn unexplained_erasures(&self, collection: &Collection) -> Result<BTreeSet<DocId>> {
        let wanted =
            |_, shard: &ShardState| (shard.last_write() > Snapshot(0)).then_some(WantedIds::AllUnexplained);
        self.ask_about_purges(collection, wanted).await
    }

    /// The purged versions that the query asks for, by at least those purges that `collection` knows of.
    pub async fn purged_mail(
        &self,
        collection: &Collection,
        query: PurgedMailQuery,
    ) -> Result<Vec<PurgedMail>> {
        let (query, mut asks) = (&Arc::new(query), Vec::new());
        let may_have_any = |it: &ShardState| if query.stored.is_some() { it.last_write() } else { it.last_purge } > Snapshot(0);
        for (shard_ref, shard) in collection.shards_with_refs().filter(|(_, it)| may_have_any(it)) {
            let needs = shard.last_write();
            let read_here = move || self.read_purged_mail(shard_ref, needs, query.clone(), self.peers.me());
            let request = move || Request::PurgedMail(shard_ref, needs, query.clone());
            asks.push(self.peers.ask_replicas(shard_ref, shard, read_here, request));
        }
        stream::iter(asks).buffered(SHARDS_AT_ONCE).try_concat().await
    }

    pub(crate) async fn read_purged_mail(
        &self,
        shard: ShardRef,
        needs: Snapshot,
        query: Arc<PurgedMailQuery>,
        asker: NodeId,
    ) -> Result<Vec<PurgedMail>> {
        let view = self.replicas.view(shard, needs, needs, asker).await?;
        let mut pace = Pacer::within(&self.env.memory.room_for_searches());
        let read = move || tideline_model::run_steps(view.purged_mail(&query, &mut pace), &|| false);
        self.env.compute_in(Lane::Long, read).await.inspect_err(|_| self.replicas.report_damage(shard))
    }

    /// Asks each shard for the ids that `wanted` names, if any.
    pub(crate) async fn ask_about_purges(
        &self,
        collection: &Collection,
        mut wanted: impl FnMut(ShardId, &ShardState) -> Option<WantedIds>,
    ) -> Result<BTreeSet<DocId>> {
        let mut asks = Vec::new();
        for (shard_ref, shard) in collection.shards_with_refs() {
            let Some(wanted) = wanted(shard_ref.shard, shard) else { continue };
            let question = PurgeQuestion { shard: shard_ref, needs: shard.last_write(), wanted };
            let asked_here = question.clone();
            let read_here = move || self.read_purges(asked_here.clone(), self.peers.me());
            asks.push(
                self.peers
                    .ask_replicas(shard_ref, shard, read_here, move || Request::Purges(question.clone())),
            );
        }
        let ids: Vec<DocId> = stream::iter(asks).buffered(SHARDS_AT_ONCE).try_concat().await?;
        Ok(ids.into_iter().collect())
    }

    pub(crate) async fn read_purges(&self, question: PurgeQuestion, asker: NodeId) -> Result<Vec<DocId>> {
        let PurgeQuestion { shard, needs, wanted } = question;
        let view = self.replicas.view(shard, needs, needs, asker).await?;
        let read = move || match wanted {
            WantedIds::PurgedAfter(after) => view.purged_after(after),
            WantedIds::AllUnexplained => Ok(Vec::from_iter(view.unexplained_erasures()?)),
            WantedIds::Unexplained { besides } => {
                Ok(Vec::from_iter(view.unexplained_erasures()?.into_iter().find(|id| !besides.contains(id))))
            }
        };
        self.env.compute_in(Lane::Long, read).await.inspect_err(|_| self.replicas.report_damage(shard))
    }
}
