//! Compares what the nodes see at a location, before that becomes a collection's only copy.

use std::time::Duration;

use tideline_model::{Error, ErrorCode, Result};

use super::{Archiving, Errand};

/// A mount that hangs shows no other files.
const LOOK_WITHIN: Duration = Duration::from_secs(5);

impl Archiving {
    /// Fails if a node that may use the location has another archive there, or none. One of the two then lacks its mount, and
    /// nothing tells which.
    pub async fn require_seen_by_all(&self, location: &str, id: &str) -> Result<()> {
        if location.starts_with("s3://") {
            return Ok(());
        }
        let cluster_state = self.node.log.cluster_state();
        let ask = |node| {
            let errand = Errand::SeeArchive { location: location.to_owned(), id: id.to_owned() };
            tokio::time::timeout(LOOK_WITHIN, self.send::<()>(vec![node], "", errand))
        };
        let alive = cluster_state.nodes().map(|it| it.spec.id).filter(|&it| self.node.log.seems_alive(it));
        let replies = futures::future::join_all(alive.map(ask)).await.into_iter().flatten();
        replies.filter_map(Result::err).find(|error| error.code == ErrorCode::Conflict).map_or(Ok(()), Err)
    }

    pub(super) async fn see_archive_here(&self, location: &str, id: &str) -> Result<()> {
        if self.archives.has_other_at(location, id).await {
            let message = format!(
                "it sees other files at {location} than the closing does. Is that mounted everywhere?"
            );
            return Err(self.on_node(Error::new(ErrorCode::Conflict, message)));
        }
        Ok(())
    }
}
