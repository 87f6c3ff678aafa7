//! Answers a load whose idempotency key has no answer beside it, because it was taken below version 7.
//!
//! The shards say what the key's write holds, and the other records are judged as they stand now. If one of those would
//! now be written, nothing tells whether the first try skipped it or left it pending, and the resend says so.

use tideline_model::{Error, ErrorCode, Result, Snapshot};
use tideline_replication::IdempotencyKey;
use tideline_search::Arrival;

use super::{LoadOutcome, LoadPlan, Loaded, Loader};

impl Loader<'_> {
    /// Returns the number of the key's write, or `None` if the key stays unused.
    pub(super) async fn commit_without_answer(
        &self,
        plan: &mut LoadPlan,
        key: IdempotencyKey<'_>,
    ) -> Result<Option<Snapshot>> {
        // An empty write takes the key, or a late copy of this load could overwrite what is written next.
        let load = &self.load;
        if plan.documents.is_empty()
            && !(load.replaces || load.brings_back_deleted || load.brings_back_purged)
        {
            return self.node.replication.writer.first_answer(self.target.collection, key).await.transpose();
        }
        self.write(plan, Some(key)).await.map(Some)
    }

    /// `number` may be that of another try, which may have had another plan.
    pub(super) async fn answer_from_shards(&self, mut plan: LoadPlan, number: Snapshot) -> Result<Loaded> {
        let ids = Vec::from_iter(plan.verdicts.iter().map(|(id, _)| id.clone()));
        let arrivals = self.node.searcher.arrivals(self.target.collection, &ids, number).await;
        let arrivals = arrivals.map_err(|error| super::unlisted(number, &error))?;
        let is_resend = number <= plan.snapshot;
        if arrivals.iter().any(Option::is_some) {
            plan.snapshot = number;
        }
        for ((id, verdict), arrival) in plan.verdicts.iter_mut().zip(arrivals) {
            match (arrival, &verdict) {
                (Some(Arrival::Inserted), _) => *verdict = Ok(LoadOutcome::Inserted),
                (Some(Arrival::Replaced), _) => *verdict = Ok(LoadOutcome::Replaced),
                (None, Ok(it)) if !(it.is_written() || is_resend && *it == LoadOutcome::Pending) => {}
                (None, _) => {
                    let message = format!(
                        "this load took effect as write {number}, before the cluster kept answers, and did not write \
                         {:?}. If that record is still wanted, send it with a new key",
                        id.as_str()
                    );
                    return Err(Error::new(ErrorCode::Conflict, message));
                }
            }
        }
        plan.into_answer()
    }
}
