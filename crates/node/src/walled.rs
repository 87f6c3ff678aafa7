//! Writes by a key with a forced filter.

use futures::FutureExt;
use tideline_model::{AdmittedWall, Change, DocId, Error, ErrorCode, Result, Snapshot, Wall, Write};

use crate::Node;

impl Node {
    /// Refused whole unless `wall` admits each new version, and each that is replaced or deleted.
    pub async fn write_within(
        &self,
        wall: &Wall,
        collection: &str,
        write: Write,
        key: Option<&str>,
    ) -> Result<Snapshot> {
        let schema = self.collection(collection).await?.schema.clone();
        let admitted = wall.under(&schema)?;
        let is_outside = |change: &&Change| matches!(change, Change::Upsert(new) if !admitted.admits(new));
        if let Some(change) = write.changes.iter().find(is_outside) {
            return Err(outside("the new version of", change.id()));
        }
        let ids: Vec<DocId> = write.changes.iter().map(|change| change.id().clone()).collect();
        let check = || self.check_current_versions(&admitted, collection, &ids).boxed();
        // Behind another wall the same key is another key, or a conflict would tell of its use.
        let key = key.map(|key| format!("{}/{key}", wall.digest()));
        self.replication.write_if(collection, write, key.as_deref(), Some(&check)).await
    }

    async fn check_current_versions(
        &self,
        wall: &AdmittedWall<'_>,
        collection: &str,
        ids: &[DocId],
    ) -> Result<Snapshot> {
        let (snapshot, current) = self.searcher.attributes(collection, ids).await?;
        match current.iter().find(|document| !wall.admits(document)) {
            Some(document) => Err(outside("the current version of", &document.id)),
            None => Ok(snapshot),
        }
    }
}

fn outside(which: &str, id: &DocId) -> Error {
    let id: String = id.as_str().chars().take(DocId::MAX_BYTES).collect();
    Error::new(ErrorCode::Forbidden, format!("{which} {id:?} is outside this key's filter"))
}
