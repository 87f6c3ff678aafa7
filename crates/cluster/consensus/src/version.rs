//! Keeps what is new out of a cluster until all of its nodes can take it. See `docs/explanation/formats.md`.

use tideline_model::{Error, ErrorCode, Result, Version, VersionRange};
use tideline_state::Command;

use crate::Log;
use crate::message::LeaderRequest;

impl Log {
    /// What this node's program supports.
    pub fn versions(&self) -> VersionRange {
        self.context.config.settings.versions
    }

    /// To be called before `feature` is used, if nodes older than `version` would miss or misread it.
    ///
    /// It raises the cluster's version if every node supports that, and otherwise fails with `conflict`. So the
    /// version rises only when something needs it, and until then a node can go back to its earlier program.
    pub async fn require_version(&self, version: Version, feature: &str) -> Result<()> {
        if self.cluster_state().version() >= version {
            return Ok(());
        }
        // Refusals that can be foreseen are kept out of the log.
        self.read_index().await?.require_support_for(version).map_err(|error| error.within(feature))?;
        let outcome = self.run(LeaderRequest::Commit(vec![Command::RaiseVersion(version).into()])).await;
        // Whatever became of the raise, the feature itself has had no effect.
        let outcome = outcome.map_err(|error| match error.code {
            ErrorCode::OutcomeUnknown => self.no_quorum(),
            _ => error,
        })?;
        outcome[0].clone().map_err(|refusal| Error::from(refusal).within(feature))?;
        Ok(())
    }

    /// Every commit does this. A caller that joins commands of several clients can do it first, to refuse only one.
    pub async fn require_version_for(&self, command: &Command) -> Result<()> {
        if self.cluster_state().version() >= command.since() {
            return Ok(());
        }
        self.require_version(command.since(), &command.name()).await
    }
}
