//! Finds the documents that an answer at an old snapshot must leave out, and asks the shards about one id's past.

use std::collections::BTreeSet;

use futures::TryFutureExt;
use tideline_model::{
    AccessFilter, DocId, Error, ErrorCode, Grant, Hiding, LeftOut, Result, RevisionQuery, Revisions, Scope,
    Snapshot, Value,
};
use tideline_protocol::Task;
use tideline_scheduler::Demand;

use crate::coordinator::Coordinator;
use crate::trace::Trace;
use crate::{Options, Searcher};

/// The documents that a request reads: those of a snapshot, perhaps in one scope.
#[derive(Clone, Copy)]
pub struct OldSnapshot<'a> {
    pub collection: &'a str,
    pub snapshot: Snapshot,
    pub scope: Option<&'a Scope>,
}

impl Searcher {
    /// Takes the newest snapshot as the second one, and finds what [`Options::grant`] hides there. It returns `None`
    /// if there is no grant. The usual check then applies.
    pub async fn hidden_now(
        &self,
        old: OldSnapshot<'_>,
        mut options: Options,
    ) -> Result<Option<(Hiding, LeftOut)>> {
        let Some(grant) = options.grant.take() else { return Ok(None) };
        let trace = Trace::default();
        let work = async {
            let _permit = self.admission.admit(Demand::Read).await?;
            let mut now =
                Coordinator::begin(self, &trace, old.collection, Some(old.snapshot)).await?.at_newest();
            let Some(filter) = grant.access_filter_in(&now.collection.schema)? else {
                return Ok(None);
            };
            let history =
                now.collection.chain_mask().for_caller(true).apply(now.snapshot, now.collection.chain);
            let left_out = if old.snapshot < now.snapshot {
                now.left_out(old, &filter).await?
            } else {
                LeftOut::default()
            };
            Ok(Some((Hiding { as_of: now.snapshot, history, filter, scored_as_of: None }, left_out)))
        };
        self.supervise(&trace, options, Box::pin(work)).await
    }

    /// What a receipt's second snapshot has left out.
    pub async fn hidden_then(
        &self,
        old: OldSnapshot<'_>,
        hiding: &Hiding,
        options: Options,
    ) -> Result<LeftOut> {
        let trace = Trace::default();
        let work = async {
            let _permit = self.admission.admit(Demand::Read).await?;
            let mut then = Coordinator::begin(self, &trace, old.collection, Some(hiding.as_of)).await?;
            if then.collection.chain_mask().forms(then.chain().await?).all(|form| form != hiding.history) {
                let message = format!(
                    "snapshot {} of {} has another history here than in the receipt",
                    hiding.as_of, old.collection
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            then.left_out(old, &hiding.filter).await
        };
        let left_out = self.supervise(&trace, options.clone(), Box::pin(work)).await?;
        self.with_uncounted(old, hiding, left_out, options).await
    }

    /// Adds what [`Hiding::scored_as_of`] leaves out to what its `as_of` does.
    pub async fn with_uncounted(
        &self,
        old: OldSnapshot<'_>,
        hiding: &Hiding,
        left_out: LeftOut,
        options: Options,
    ) -> Result<LeftOut> {
        let Some(as_of) = hiding.scored_as_of.filter(|&it| it > old.snapshot) else { return Ok(left_out) };
        if as_of == hiding.as_of {
            return Ok(left_out.uncounted());
        }
        let trace = Trace::default();
        let work = async {
            let _permit = self.admission.admit(Demand::Read).await?;
            let mut then = Coordinator::begin(self, &trace, old.collection, Some(as_of)).await?;
            Ok(left_out.and(then.left_out(old, &hiding.filter).await?.uncounted()))
        };
        self.supervise(&trace, options, Box::pin(work)).await
    }

    /// The newest snapshot, and a page of the document's history up to it, as far as `grant` may be told.
    pub async fn revisions(
        &self,
        collection: &str,
        id: DocId,
        grant: &Grant,
        (before, limit): (Option<Snapshot>, usize),
    ) -> Result<(Snapshot, Option<Revisions>)> {
        let trace = Trace::default();
        let work = async {
            let _permit = self.admission.admit(Demand::Read).await?;
            let now = Coordinator::begin(self, &trace, collection, None).await?;
            let schema = now.collection.schema.clone();
            let query =
                RevisionQuery { access_filter: grant.access_filter_in(&schema)?, schema, before, limit };
            Ok((now.snapshot, now.ask_about(&Task::Revisions(Box::new(query)), &[id]).await?.pop().flatten()))
        };
        let began = self.log.cluster_state().position();
        let work = work.or_else(|error| Box::pin(self.explain_purged(error, collection, None, began)));
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }

    /// For each id, the scopes from which a purge of it would erase a version, as of `cluster_state`.
    pub async fn scopes_to_erase(
        &self,
        cluster_state: &tideline_state::ClusterState,
        collection: &str,
        ids: &[DocId],
    ) -> Result<Vec<BTreeSet<Value>>> {
        let trace = Trace::default();
        let work = async {
            let now = Coordinator::in_cluster_state(self, &trace, cluster_state, collection, None)?;
            now.ask_about(&Task::ScopesToErase, ids).await
        };
        self.supervise(&trace, Options::default(), Box::pin(work)).await
    }
}

impl Coordinator<'_> {
    /// The documents of `old` that the filter hides at this coordinator's snapshot.
    async fn left_out(&mut self, old: OldSnapshot<'_>, access_filter: &AccessFilter) -> Result<LeftOut> {
        let schema = &self.collection.schema;
        let (filter, scope) =
            (access_filter.validated_filter(schema)?, schema.validate_scope(old.scope.cloned())?);
        let (lists, _held) = loop {
            let changed = self.shards_changed_for(&filter, old.snapshot);
            if changed.is_empty() {
                return Ok(LeftOut::default());
            }
            let task = Task::HiddenSince(old.snapshot, filter.clone(), scope.clone());
            match self.gather_held::<Vec<DocId>>(&task, changed.into_iter()).await {
                Ok(found) => break found,
                Err(failure) => self.follow_split(failure).await?,
            }
        };
        if lists.values().map(Vec::len).sum::<usize>() > Hiding::MAX_DOCUMENTS {
            let message = format!(
                "over {} documents of snapshot {} have since been hidden from this key; start again at the newest",
                Hiding::MAX_DOCUMENTS,
                old.snapshot
            );
            return Err(Error::new(ErrorCode::Forbidden, message));
        }
        Ok(LeftOut::new(lists.into_values().flatten()))
    }
}
