//! Keeps new features out of a cluster until all its nodes support them. See `docs/explanation/formats.md`.

use tideline_model::{Error, ErrorCode, Result, Version, VersionRange};
use tideline_state::Command;

use crate::Log;

impl Log {
    /// The versions that this node's program supports.
    pub fn versions(&self) -> VersionRange {
        self.context.config.settings.versions
    }

    /// Whether the cluster is at a version in which this program serves. A cluster that an earlier release left below
    /// that only takes its nodes' registrations, until all have made one and the version rises.
    pub fn has_serving_version(&self) -> bool {
        self.cluster_state().version() >= self.versions().oldest
    }

    /// Names the nodes that keep the cluster below [such a version](Self::has_serving_version), if any do.
    pub fn awaited_upgrade(&self) -> Option<String> {
        let (cluster_state, oldest) = (self.cluster_state(), self.versions().oldest);
        let refusal = cluster_state.require_support_for(oldest).err();
        let refusal = refusal.filter(|_| cluster_state.version() < oldest)?;
        Some(format!("all nodes to start with this program, which {}", refusal.message))
    }

    async fn require_serving_version(&self) -> Result<()> {
        // A node that has just started may not know yet that the version has risen.
        if self.has_serving_version() || self.read_index().await?.version() >= self.versions().oldest {
            return Ok(());
        }
        let reason = self.awaited_upgrade().unwrap_or_else(|| "the cluster's version to rise".into());
        Err(Error::new(ErrorCode::NoQuorum, format!("this node is waiting for {reason}")))
    }

    /// Must be called before `feature` is used, if nodes older than `version` would miss or misread it.
    ///
    /// It raises the cluster's version if every node supports the new one, and otherwise fails with
    /// `conflict`. Until the version has risen, any node can go back to its earlier program.
    pub async fn require_version(&self, version: Version, feature: &str) -> Result<()> {
        if self.cluster_state().version() >= version {
            return Ok(());
        }
        // A node that has just started may not know yet that the version has risen.
        let cluster_state = self.read_index().await?;
        if cluster_state.version() >= version {
            return Ok(());
        }
        // Checking first keeps commands that would only be refused out of the log.
        cluster_state.require_support_for(version).map_err(|error| error.within(feature))?;
        let outcome = self.submit(vec![Command::RaiseVersion(version)]).await;
        // The raise may or may not have taken effect, but the feature itself has not been used. So the
        // client's outcome is not unknown.
        let outcome = outcome.map_err(|error| match error.code {
            ErrorCode::OutcomeUnknown => self.no_quorum(),
            _ => error,
        })?;
        outcome[0].clone().map_err(|refusal| Error::from(refusal).within(feature))?;
        Ok(())
    }

    /// Requires the version that `command` needs. Every commit does this. A caller that combines the commands
    /// of several clients can do it earlier, so that a refusal affects only one of them.
    pub async fn require_version_for(&self, command: &Command) -> Result<()> {
        if !matches!(command, Command::Register { .. } | Command::RaiseVersion(_) | Command::RemoveNode(_)) {
            self.require_serving_version().await?;
        }
        match command.since().filter(|&version| self.cluster_state().version() < version) {
            Some(version) => self.require_version(version, &command.name()).await,
            None => Ok(()),
        }
    }
}
