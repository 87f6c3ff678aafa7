//! Leaves out of a person's reads what only their own patches keep in their sight. See [`tideline_model::SelfKeeping`].

use std::collections::{BTreeMap, BTreeSet};

use tideline_index::SelfKept;
use tideline_model::{DocId, Error, ErrorCode, Hiding, LeftOut, Reader, Result, Scope, Snapshot, Version};
use tideline_protocol::Task;

use crate::coordinator::Coordinator;
use crate::trace::Trace;
use crate::{Options, Searcher};

impl Searcher {
    /// Those of `ids` that are self-kept at `snapshot`, or at the newest that this node knows of. So call it after the
    /// read whose result it is to judge.
    pub async fn self_kept_among(
        &self,
        collection: &str,
        ids: &[DocId],
        snapshot: Option<Snapshot>,
        reader: Option<&Reader>,
    ) -> Result<BTreeSet<DocId>> {
        let Some(reader) = reader.filter(|_| !ids.is_empty()) else { return Ok(BTreeSet::new()) };
        let (trace, cluster_state) = (Trace::default(), self.log.cluster_state());
        let work = async {
            let mut coordinator =
                Coordinator::in_cluster_state(self, &trace, &cluster_state, collection, snapshot)?;
            let found = coordinator.ask_for_self_kept(reader, ids).await?;
            Ok(found.into_iter().map(|it| it.id).collect())
        };
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }
}

impl Coordinator<'_> {
    /// Like any document that has been hidden since the snapshot, one that has become self-kept gets it refused,
    /// unless the request `may_skip` such documents.
    pub async fn find_self_kept(&mut self, reader: Option<&Reader>, may_skip: bool) -> Result<()> {
        let Some(reader) = reader else { return Ok(()) };
        let found = Box::pin(self.ask_for_self_kept(reader, &[])).await?;
        if found.len() > Hiding::MAX_DOCUMENTS {
            let message = format!(
                "over {} documents that are hidden from you are in this group's filter by your own patches; have the \
                 filter exclude them",
                Hiding::MAX_DOCUMENTS
            );
            return Err(Error::new(ErrorCode::Forbidden, message));
        }
        if !may_skip && found.iter().any(|it| it.is_new) {
            return Err(self.hidden_since());
        }
        self.self_kept = found.into();
        Ok(())
    }

    /// Leaves out those that a request in this validated scope could meet, and returns their ids.
    pub fn leave_out_self_kept(&mut self, scope: Option<&Scope>) -> Vec<DocId> {
        let met =
            self.self_kept.iter().filter(|it| scope.is_none_or(|scope| it.scopes.contains(&scope.value)));
        let mut ids = Vec::from_iter(met.map(|it| it.id.clone()));
        if !ids.is_empty() {
            ids.sort_unstable();
            self.left_out = std::mem::take(&mut self.left_out).and(LeftOut::new(ids.iter().cloned()));
        }
        ids
    }

    /// Without `ids` it asks about all documents.
    async fn ask_for_self_kept(&mut self, reader: &Reader, ids: &[DocId]) -> Result<Vec<SelfKept>> {
        let cluster_state = self.searcher.log.cluster_state();
        let query =
            reader.query(&self.collection.name, &self.collection.schema, cluster_state.group_grants());
        let Some(query) = query.filter(|_| cluster_state.version() >= Version::V6) else {
            return Ok(Vec::new());
        };
        let task = Task::SelfKept(self.snapshot, Box::new(query));
        loop {
            let mut parts = BTreeMap::from_iter(self.every_shard().filter(|_| ids.is_empty()));
            ids.iter().for_each(|id| parts.entry(self.collection.shard_of(id)).or_default().push(id.clone()));
            let outcome = self.at_newest().gather_held::<Vec<SelfKept>>(&task, parts.into_iter()).await;
            match outcome {
                Ok((lists, held)) => {
                    self.keep(held);
                    return Ok(lists.into_values().flatten().collect());
                }
                Err(failure) => self.follow_split(failure).await?,
            }
        }
    }
}
