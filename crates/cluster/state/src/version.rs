//! The cluster's version: the newest one whose commands, messages and stored fields may be used.
//!
//! A node can't decode a command that is newer than its program, so it is too late to refuse one when it is
//! applied. The sender must check [`Command::since`] first, as `tideline_consensus::Log` does.

use tideline_model::{AccessRole, Error, ErrorCode, Snapshot, TokenRule, Version};

use crate::{ClusterState, Command, NodeState, Outcome, ScopeCommand};

/// How many nodes a refusal names.
const MAX_NAMED_NODES: usize = 8;

impl Command {
    /// The cluster version that this command needs. A field that changes what an older command does counts too.
    /// No cluster runs below version 4, so that stands for all earlier ones.
    #[expect(clippy::too_many_lines, reason = "it has one arm for each command, and nothing else")]
    pub fn since(&self) -> Version {
        match self {
            Command::CreateCollection { spec, .. } | Command::BeginRestore { spec, .. }
                if spec.schema.token_rule == TokenRule::V3 =>
            {
                Version::V7
            }
            Command::CreateCollection { spec, .. } | Command::BeginRestore { spec, .. }
                if !spec.schema.token_rule.is_first() =>
            {
                Version::V5
            }
            Command::Commit(commit) | Command::Purge(commit) if commit.ids.is_some() => Version::V5,
            Command::Report { progress, .. } if progress.iter().any(|it| it.size.is_some()) => Version::V5,
            Command::CreateKey(key)
                if key.grant.role == AccessRole::Review || key.grant.expires_at.is_some() =>
            {
                Version::V5
            }
            Command::BeginRestore { origin, .. } if !origin.hold_scopes.is_empty() => Version::V5,
            Command::SetGrant { grant: Some(grant), .. } if !grant.receives_from.is_empty() => Version::V7,
            Command::Succession(..) | Command::InheritHolds(..) | Command::CopyAccess(..) => Version::V7,
            Command::PlaceHoldOnScope { .. } | Command::SetGrant { .. } => Version::V5,
            Command::BeginLineage(..) | Command::Confirm(..) | Command::AddSavedSigner { .. } => Version::V6,
            Command::NoteForgotten(_) => Version::V6,
            Command::PauseRepairs { .. } => Version::V5,
            Command::EmptyReplica { .. } | Command::ReportEmptied { .. } => Version::V5,
            Command::Split(crate::SplitStep::Arrange { .. }) => Version::V7,
            Command::Split(_) => Version::V5,
            Command::SkipPast(_) | Command::Intend(_) => Version::V6,
            Command::Restore(batch) if batch.last_purge.is_some() => Version::V6,
            Command::ScopeChains(_, ScopeCommand::BeginMask { .. } | ScopeCommand::RestoreMask { .. }) => {
                Version::V6
            }
            Command::ScopeChains(_, ScopeCommand::Mend { .. } | ScopeCommand::FinishMending) => Version::V7,
            Command::ScopeChains(_, ScopeCommand::Restore { chains, .. }) => chains.since(),
            Command::ScopeChains(..) | Command::NoteSeal(..) => Version::V5,
            Command::ReportSwept { .. } => Version::V6,
            Command::Life { .. } | Command::Follow { .. } | Command::FollowFurther(_) => Version::V7,
            Command::DropUnlessKept { .. } | Command::KeepCollection(_) => Version::V6,
            Command::AddNodes(_)
            | Command::DrainNode { .. }
            | Command::RemoveNode(_)
            | Command::Register { .. }
            | Command::CreateInGroups { .. }
            | Command::DropCollection(_)
            | Command::Commit(_)
            | Command::Report { .. }
            | Command::MoveReplica { .. }
            | Command::CancelMove { .. }
            | Command::Tick(_)
            | Command::BeginRestoreInGroups { .. }
            | Command::Restore(_)
            | Command::PlaceHold { .. }
            | Command::ReleaseHold { .. }
            | Command::AddSigner { .. }
            | Command::RotateSigners { .. }
            | Command::CreateKey(_)
            | Command::RevokeKey(_)
            | Command::CreateCollection { .. }
            | Command::BeginRestore { .. }
            | Command::RestoreKeys { .. }
            | Command::RaiseVersion(_)
            | Command::BeginLeaderEpoch(_)
            | Command::AddAttributes { .. }
            | Command::Purge(_)
            | Command::Expire(_)
            | Command::RaiseReplicas { .. }
            | Command::AddReplica { .. }
            | Command::ReportDeleted { .. }
            | Command::NoteUnexplained { .. }
            | Command::TrimPurged(_)
            | Command::Once { .. } => Version::V4,
        }
    }

    /// The name of its variant, for messages.
    pub fn name(&self) -> String {
        format!("{self:?}").chars().take_while(char::is_ascii_alphanumeric).collect()
    }
}

impl NodeState {
    /// The newest version that the node's program supports. A node that has not said so counts as version 2,
    /// which old logs rely on when they raise the version.
    pub fn supported_version(&self) -> Version {
        self.supports.max(Version::V2)
    }
}

impl ClusterState {
    /// The cluster's version, which never decreases.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Fails with `conflict`, and names the nodes that need an upgrade, unless every node supports `version`.
    /// Nodes that are down count too, since they may come back with the program that they last had.
    pub fn require_support_for(&self, version: Version) -> Result<(), Error> {
        let older = self.nodes().filter(|node| node.supported_version() < version);
        let names: Vec<&str> = older.map(|node| node.spec.name.as_str()).collect();
        if names.is_empty() {
            return Ok(());
        }
        let mut named = names[..names.len().min(MAX_NAMED_NODES)].join(", ");
        if names.len() > MAX_NAMED_NODES {
            named += &format!(" and {} more", names.len() - MAX_NAMED_NODES);
        }
        Err(Error::new(
            ErrorCode::Conflict,
            format!("needs cluster version {version}: first upgrade or remove {named}"),
        ))
    }

    /// The token rule of a new collection that names none: the newest that every node has.
    pub fn default_token_rule(&self) -> TokenRule {
        let has = |version| self.version >= version || self.require_support_for(version).is_ok();
        let later = [(Version::V7, TokenRule::V3), (Version::V5, TokenRule::V2)];
        later.into_iter().find(|&(version, _)| has(version)).map_or(TokenRule::V1, |(_, rule)| rule)
    }

    pub(crate) fn raise_version(&mut self, at: Snapshot, version: Version) -> Outcome {
        if version <= self.version {
            return Ok(self.position);
        }
        self.require_support_for(version)?;
        self.version = version;
        self.give_missing_uids();
        // Only a founding raises the version before the cluster has an id.
        if version >= Version::V6 && self.cluster_id().is_none() {
            self.confirmed = crate::Safeguard::ALL.map(|it| (it, Default::default())).into();
        }
        Ok(at)
    }
}
