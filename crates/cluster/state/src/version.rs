//! The cluster's version: the newest one whose commands, messages and stored fields may be used.
//!
//! A node can't decode a command that is newer than its program, so it is too late to refuse one when it is
//! applied. The sender must check [`Command::since`] first, as `tideline_consensus::Log` does.

use tideline_model::{Error, ErrorCode, Snapshot, TokenRule, Version};

use crate::{ClusterState, Command, NodeState, Outcome, SplitStep};

/// How many nodes a refusal names.
const MAX_NAMED_NODES: usize = 8;

impl Command {
    /// The cluster version that this command needs, unless every cluster that serves has it. A field that changes what an
    /// older command does counts too.
    pub fn since(&self) -> Option<Version> {
        let is_new = match self {
            Command::TakeBack(..) | Command::NoteModel { .. } | Command::FollowFurtherAfter(..) => true,
            Command::ReserveIds(..) | Command::ReleaseIds(_) => true,
            Command::Trim(_) | Command::NoteMemoryLimit { .. } => true,
            Command::Split(step) => matches!(step, SplitStep::Grow { .. } | SplitStep::GiveUp { .. }),
            Command::Life { step, .. } => step.is_of_version_8(),
            Command::CopyAccess(.., step) => step.is_of_version_8(),
            Command::NoteArchive(_) | Command::NoteCopy(..) | Command::PlaceDatedHold { .. } => true,
            Command::AddNodes(_)
            | Command::CreateCollection { .. }
            | Command::BeginRestore { .. }
            | Command::SetGrant { .. }
            | Command::Succession(..)
            | Command::InheritHolds(..)
            | Command::Follow { .. }
            | Command::FollowFurther(_)
            | Command::DrainNode { .. }
            | Command::RemoveNode(_)
            | Command::Register { .. }
            | Command::NoteUnexplained { .. }
            | Command::NoteForgotten(_)
            | Command::RaiseVersion(_)
            | Command::CreateInGroups { .. }
            | Command::DropCollection(_)
            | Command::DropUnlessKept { .. }
            | Command::KeepCollection(_)
            | Command::AddAttributes { .. }
            | Command::Commit(_)
            | Command::Purge(_)
            | Command::Expire(_)
            | Command::Report { .. }
            | Command::ReportDeleted { .. }
            | Command::ReportSwept { .. }
            | Command::ReportEmptied { .. }
            | Command::TrimPurged(_)
            | Command::EmptyReplica { .. }
            | Command::RaiseReplicas { .. }
            | Command::AddReplica { .. }
            | Command::MoveReplica { .. }
            | Command::CancelMove { .. }
            | Command::PauseRepairs { .. }
            | Command::Tick(_)
            | Command::BeginRestoreInGroups { .. }
            | Command::Restore(_)
            | Command::RestoreKeys { .. }
            | Command::SkipPast(_)
            | Command::ScopeChains(..)
            | Command::NoteSeal(..)
            | Command::PlaceHold { .. }
            | Command::PlaceHoldOnScope { .. }
            | Command::ReleaseHold { .. }
            | Command::AddSigner { .. }
            | Command::AddSavedSigner { .. }
            | Command::RotateSigners { .. }
            | Command::CreateKey(_)
            | Command::RevokeKey(_)
            | Command::BeginLeaderEpoch(_)
            | Command::BeginLineage(..)
            | Command::Confirm(..)
            | Command::Intend(_)
            | Command::Once { .. } => false,
        };
        is_new.then_some(Version::V8)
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
        let has_third = self.version >= Version::V7 || self.require_support_for(Version::V7).is_ok();
        if has_third { TokenRule::V3 } else { TokenRule::V2 }
    }

    pub(crate) fn raise_version(&mut self, at: Snapshot, version: Version) -> Outcome {
        if version <= self.version {
            return Ok(self.position);
        }
        self.require_support_for(version)?;
        if self.version < Version::V8 && version >= Version::V8 && self.cluster_id().is_some() {
            self.note_upgrade_of_keys(at);
            self.note_unnamed_copies();
        }
        self.version = version;
        self.give_missing_uids();
        self.note_change_of_names(at);
        // Only a founding raises the version before the cluster has an id.
        if version >= Version::V6 && self.cluster_id().is_none() {
            self.confirmed = crate::Safeguard::ALL.map(|it| (it, Default::default())).into();
        }
        Ok(at)
    }
}
