//! Keeps old snapshots from showing an API key what its filter or scopes hide from it now.
//!
//! An answer depends on its snapshot alone, so unless the request asks to have such a document left out (see
//! `left_out`), the key is refused the whole snapshot.
//!
//! The verdict depends only on the key and the snapshot. If it depended on the
//! query, the id or the scope as well, the refusal would say what the hidden document holds.

use tideline_index::View;
use tideline_model::{DocId, Error, ErrorCode, Filter, Grant, LeftOut, Result, ShardId, Snapshot};
use tideline_postings::Pacer;
use tideline_protocol::Task;
use tideline_runtime::Env;

use crate::coordinator::Coordinator;
use crate::trace::Trace;
use crate::turns::in_turns;
use crate::{Options, Searcher};

impl Searcher {
    /// Fails with `forbidden` if `snapshot` would show a key with this grant something that is hidden from it
    /// now. Searches and reports check this themselves, by [`Options::grant`].
    pub async fn check_snapshot(&self, collection: &str, snapshot: Snapshot, grant: &Grant) -> Result<()> {
        if !grant.is_confined() {
            return Ok(());
        }
        let trace = Trace::default();
        let work = async {
            Coordinator::begin(self, &trace, collection, Some(snapshot))
                .await?
                .check_snapshot(Some(grant))
                .await
        };
        self.supervise(&trace, Options::default(), work).await
    }

    /// See [`View::may_have_deleted`]. The filters must be validated.
    pub async fn may_have_deleted(&self, collection: &str, sought: Filter, access: Filter) -> Result<bool> {
        let trace = Trace::default();
        let work = async {
            let present = Coordinator::begin(self, &trace, collection, None).await?;
            let task = Task::MayHaveDeleted(sought, access);
            Ok(present.gather::<bool>(&task, present.every_shard()).await?.into_values().any(|it| it))
        };
        self.supervise(&trace, Options::default(), work).await
    }
}

impl Coordinator<'_> {
    /// Leaves out what is hidden if that has been found, and otherwise checks the snapshot.
    pub async fn confine(&mut self, grant: Option<&Grant>, left_out: Option<LeftOut>) -> Result<()> {
        let Some(left_out) = left_out else { return self.check_snapshot(grant).await };
        self.left_out = left_out;
        Ok(())
    }

    /// See [`Searcher::check_snapshot`]. This must end before any other round begins, since even the way in
    /// which one fails could depend on the hidden document.
    pub async fn check_snapshot(&mut self, grant: Option<&Grant>) -> Result<()> {
        let Some(grant) = grant.filter(|_| self.snapshot < self.collection.last_write) else { return Ok(()) };
        let schema = &self.collection.schema;
        let Some(access_filter) = grant.access_filter_in(schema)? else { return Ok(()) };
        let filter = access_filter.validated_filter(schema)?;
        loop {
            let outcome = Box::pin(self.at_newest().hides_any_of(self.snapshot, &filter)).await;
            match outcome {
                Ok(false) => return Ok(()),
                Ok(true) => break,
                Err(failure) => self.follow_split(failure).await?,
            }
        }
        Err(self.hidden_since())
    }

    pub fn hidden_since(&self) -> Error {
        let message = format!(
            "snapshot {} shows a document that has since been hidden from this key; start again at the newest",
            self.snapshot
        );
        Error::new(ErrorCode::Forbidden, message)
    }

    /// All shards but those whose writes since `earlier` have only patched attributes that the filter doesn't test.
    pub fn shards_changed_for(&self, filter: &Filter, earlier: Snapshot) -> Vec<(ShardId, Vec<DocId>)> {
        let attributes = filter.own_attributes();
        let may_have_changed = |id| {
            self.collection.shard(id).is_none_or(|it| it.may_have_changed(None, Some(&attributes), earlier))
        };
        self.every_shard().filter(|&(id, _)| may_have_changed(id)).collect()
    }

    async fn hides_any_of(&self, earlier: Snapshot, filter: &Filter) -> Result<bool> {
        let changed = self.shards_changed_for(filter, earlier);
        if changed.is_empty() {
            return Ok(false);
        }
        let task = Task::HidesAnyOf(earlier, filter.clone());
        Ok(self.gather::<bool>(&task, changed.into_iter()).await?.into_values().any(|hides| hides))
    }
}

/// Does a shard's part of the check.
pub(crate) async fn hides_any_of(env: &Env, view: View, earlier: Snapshot, filter: Filter) -> Result<bool> {
    let mut pace = Pacer::within(&env.memory.room_for_searches());
    in_turns(env, async move { view.hides_any_of(earlier, &filter, &mut pace).await }).await
}

pub(crate) async fn may_have_deleted(env: &Env, view: View, sought: Filter, access: Filter) -> Result<bool> {
    let mut pace = Pacer::within(&env.memory.room_for_searches());
    in_turns(env, async move { view.may_have_deleted(&sought, &access, &mut pace).await }).await
}
