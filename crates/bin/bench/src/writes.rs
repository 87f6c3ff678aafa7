//! The load generator's own record of its small writes, and the check that a cluster still holds
//! every one that it acknowledged.

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tideline_corpus::Corpus;
use tideline_model::Snapshot;

use crate::Target;

const READS_AT_ONCE_FOR_EACH_NODE: usize = 16;

/// A write that the cluster has acknowledged.
#[derive(Clone, Serialize, Deserialize)]
pub struct Acknowledged {
    pub snapshot: Snapshot,
    /// The numbers from which [`Corpus::revision`] generates its documents.
    pub revisions: Vec<u64>,
}

/// Reads each write's documents at that write's own snapshot, since later writes replace them. It
/// fails unless all are as they were sent.
pub async fn read_back(target: &Target, corpus: &Corpus, writes: &[Acknowledged]) -> Result<()> {
    let schema = corpus.schema();
    let read = async |(snapshot, revision): (Snapshot, u64)| {
        let sent = schema.validate_document(corpus.revision(revision))?;
        let found = target
            .with_retries(revision, |node| node.document(&target.collection, &sent.id, Some(snapshot)))
            .await
            .with_context(|| format!("can't read {} at snapshot {snapshot}", sent.id))?;
        ensure!(found == sent, "LOST WRITE: {} at snapshot {snapshot} is not what was acknowledged", sent.id);
        Ok(())
    };
    let documents = writes.iter().flat_map(|write| write.revisions.iter().map(|&it| (write.snapshot, it)));
    let at_once = READS_AT_ONCE_FOR_EACH_NODE * target.node_count();
    stream::iter(documents).map(read).buffer_unordered(at_once).try_collect().await
}
