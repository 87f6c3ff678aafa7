//! What the commands `backup` and `restore` say to a node. Nothing of it is stored in a finished archive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tideline_api::{AccessRecord, BeginRestore, Ending, Renewal, Seal};
use tideline_model::{DocId, NodeId, Snapshot, Version};

use crate::binary::{Input, Output};
use crate::block::ChainHead;
use crate::encryption::Recipients;
use crate::manifest::Run;
pub use crate::ownership::{Knowledge, Local, Tenure, Writes};
use crate::partition::Partition;

/// A node stops writing a run if the command hasn't asked after it for so long.
pub const JOB_LEASE: Duration = Duration::from_secs(10);

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PlanRequest {
    /// The newest cluster version that the command's release knows. That of 0.7.0 sends none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<Version>,
    /// The archive, as an absolute path or a URL.
    pub location: String,
    /// With this, the reply is `conflict` if the collection was dropped with a purge that the archive lacks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub dropped: Option<Dropped>,
    /// Has all nodes put off the collection's purges for some seconds, or go on with them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purges_wait: Option<PurgesWait>,
    /// For the log to remember. Only a node whose plan has `copies` takes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy: Option<CopyNote>,
}

/// Says that the archive has some of a collection.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CopyNote {
    /// See [`Plan::history`].
    pub history: String,
    pub id: Option<String>,
    /// It has nothing that a purge up to this write erases.
    pub erased_through: Snapshot,
    pub stage: CopyStage,
    /// One of [`Plan::copies_elsewhere`] that is this very archive, and no copy of it.
    pub moved_from: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum CopyStage {
    New,
    Continued,
    Whole,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum PurgesWait {
    No,
    /// A purge that has waited its longest goes on.
    Briefly,
    /// It is refused instead, if the backup has asked again meanwhile.
    UntilCaughtUp,
}

/// How that refusal ends. `tideline purge` knows it by this.
pub const WAIT_FOR_A_BACKUP: &str = "wait for a backup that they have kept overtaking";

impl PlanRequest {
    pub fn new(location: String) -> Self {
        Self { release: Some(Version::V6), location, dropped: None, purges_wait: None, copy: None }
    }
}

/// What an archive has of a collection that the cluster doesn't.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dropped {
    /// It is unknown if there is no manifest.
    pub created: Option<Snapshot>,
    /// No file holds anything that a purge up to this write erases.
    pub erased_through: Snapshot,
    /// The exceptions: the first and last of each range of writes that the archived history has lost by a restore.
    pub lost: Vec<(Snapshot, Snapshot)>,
}

/// What a command must know of the cluster to divide its work.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// It stays the same for as long as the collection's history only grows. No archive holds it.
    pub history: String,
    pub shards: u32,
    #[serde(default)]
    pub last_write: Snapshot,
    /// It is 0 if there has been none.
    pub last_purge: Snapshot,
    /// A purge that the collection's restore has undone, and that nobody has repeated.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub undone_purge: Option<Snapshot>,
    /// The first and last of each range of positions that a forced recovery has given up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<(Snapshot, Snapshot)>,
    /// How many nodes may use the archive themselves. With none, everything goes through the command.
    pub nodes: usize,
    /// How many runs a node has the cores and the memory for at once, and how large they should be.
    pub streams: usize,
    pub run_bytes: u64,
    /// How many pages may be on their way to the command at once.
    pub pages: usize,
    /// Stands for the cluster.
    pub site: String,
    /// The last write that the collection answers with, if it is a follower, and the last that has arrived from an archive.
    /// Each has the hash chain after it.
    pub intake: [(Snapshot, String); 2],
    /// The ids of the archives that the log knows to have the collection at this location, each with whether it lacks a purge.
    /// It needs cluster version 8.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<Vec<(Option<String>, bool)>>,
    /// The ids and locations of the other archives that have it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub copies_elsewhere: Vec<(String, String)>,
}

/// [`Plan::intake`], decoded.
pub(crate) struct Intake {
    pub served: ChainHead,
    pub reached: ChainHead,
}

impl Plan {
    pub(crate) fn intake(&self) -> Result<Intake> {
        let [served, reached] = self.intake.clone();
        let head =
            |(number, chain): (Snapshot, String)| anyhow::Ok(ChainHead { number, chain: chain.parse()? });
        Ok(Intake { served: head(served)?, reached: head(reached)? })
    }
}

/// A step in closing, opening or following a collection. The reply describes the collection.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Step {
    BeginClosing,
    /// The sender has read this backup back, unless the cluster has none of its documents.
    Close {
        seal: Box<Seal>,
        archive: String,
        /// The archive's id, which only a cluster of version 8 takes.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<String>,
        /// The record by which another cluster has closed it. Only release 0.9.0 sends it here, while a second site is
        /// being upgraded.
        ending: Option<Box<Ending>>,
    },
    /// Gives the collection the holds in the record by which the backup that it has begun to take was closed.
    TakeHolds {
        seal: Box<Seal>,
        ending: Box<Ending>,
        /// Whether the seal's holds stay too, since the ending's key may have been stolen.
        only_adds: bool,
    },
    /// Tells of the holds of a collection that is closed into another archive. It need not exist, so the reply is `null`.
    InheritHolds {
        seal: Box<Seal>,
        ending: Box<Ending>,
    },
    /// The archive that it is closed into has its holds as of this position.
    NoteHoldsArchived(Snapshot),
    /// Without a seal, this only gives up a closing.
    Open {
        seal: Option<Box<Seal>>,
    },
    Follow {
        begin: Box<BeginRestore>,
        archive: String,
    },
    /// Begins to fill a closed follower.
    OpenFollower,
    Promote,
    /// Promotes a follower, and leaves its backup to the first site.
    PromoteForDrill,
    /// Drops a follower.
    Drop,
}

/// Asks what has become of a backup's collection. The reply is an `Option<Ending>`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EndingRequest {
    /// The seal in the manifest, and how far that has been renewed.
    pub seal: Seal,
    pub through: Snapshot,
}

/// Asks what the cluster's log has of a record's collection. The reply is a [`StandingReply`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StandingRequest {
    pub backup: EndingRequest,
    pub ending: Option<Ending>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StandingReply {
    pub site: String,
    pub local: Local,
    /// The position of the last drop of a collection with this name.
    pub dropped_at: Option<Snapshot>,
    /// The locations of the archives that the cluster has backed the collection up into.
    #[serde(default)]
    pub archives: Vec<String>,
}

/// What a cluster's log has of other clusters' keys and grants, and of its own past.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AccessStanding {
    pub site: String,
    pub position: Snapshot,
    /// The first and last of each range of positions that a forced recovery has given up.
    pub given_up: Vec<(Snapshot, Snapshot)>,
    /// The snapshot of the newest copy that it has taken from each site.
    pub copied_through: BTreeMap<String, Snapshot>,
    /// Those of the sites that it has taken them from as a follower.
    pub followed: BTreeSet<String>,
    /// Whether one of its collections was promoted with its archive, and whether one was without.
    pub has_promoted: bool,
    pub has_drill: bool,
    pub has_served_before_version_8: bool,
}

/// Asks for a signed copy of the keys and grants.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AccessRequest {
    /// Every backup in the archive has the cluster's writes up to this snapshot.
    pub backed_up: Snapshot,
}

/// Gives the cluster a copy of another's keys and grants. The reply is an `Option<AccessReply>`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TakeAccess {
    pub record: AccessRecord,
    pub purpose: AccessPurpose,
    /// Whether some follower has yet to take its newest backup.
    pub is_behind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum AccessPurpose {
    Restore,
    /// Also makes the keys and grants that are newer than the documents beside them.
    RestoreOutdated,
    Follow,
    /// The reply is `None` unless the cluster has an earlier copy, or one of its keys.
    Promote,
}

/// The names of what the cluster has left out.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AccessReply {
    /// It has given these names to other keys, which stay as they are.
    pub taken: Vec<String>,
    /// These keys and groups have filters or scopes, and are newer than the documents that the cluster has.
    pub waiting: Vec<String>,
}

/// Asks for a renewal of each of these seals that a new one would repeat.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RenewRequest {
    pub seals: Vec<StoredSeal>,
}

impl RenewRequest {
    pub const MAX_SEALS: usize = 512;
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoredSeal {
    pub collection: String,
    pub gist: String,
    pub through: Snapshot,
    pub files: String,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Renewed {
    pub site: String,
    pub renewals: BTreeMap<String, Renewal>,
}

/// Asks for the [`Followers`] of an archive.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FollowersRequest {
    pub archive: String,
    /// The followers whose seals have been renewed, each with its hash chain and its newest snapshot.
    pub further: Vec<(String, String, Snapshot)>,
    /// The highest [`Seal::names_changed_at`] of those seals.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub names_changed_at: Option<Snapshot>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Followers {
    pub site: String,
    /// Every signing key of this cluster.
    pub own_keys: BTreeSet<String>,
    /// The keys that are in use by the followers' backups, and that none of those says are retired.
    pub followed_keys: BTreeSet<String>,
    pub followers: BTreeMap<String, Follower>,
    /// The location that each other follower follows. That may be another spelling of this one.
    #[serde(default)]
    pub others: BTreeMap<String, String>,
    #[serde(default)]
    pub position: Snapshot,
    /// For each name whose holds the cluster has inherited, the collection's `created`, and the snapshot as of which it has them.
    #[serde(default)]
    pub inherited: BTreeMap<String, (Snapshot, Snapshot)>,
    /// The collections that were promoted without their archive, and have been backed up into none since.
    #[serde(default)]
    pub drills: Vec<String>,
    /// Whether the log, which records promotions from version 8 on, has none for any collection.
    #[serde(default)]
    pub has_no_promotion: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Follower {
    /// The [`Seal::gist`] of its backup, unless it has only a part of one.
    pub gist: Option<String>,
    pub created: Snapshot,
    /// The first site's newest snapshot that it knows of, from a seal or from the record of a closing.
    pub through: Snapshot,
    pub is_closed: bool,
    /// Its last write. A renewal may be lost, so only this shows whether a backup is older.
    pub last_write: Snapshot,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub neighbours: Vec<(usize, Snapshot)>,
}

impl Follower {
    /// Whether it has taken this backup whole, and this ending.
    pub(crate) fn has(&self, seal: &Seal, ending: Option<&Ending>) -> bool {
        let has_ending = |it: &Ending| {
            let closure = it.closure.as_ref().filter(|closure| closure.elsewhere.is_none());
            self.is_closed && closure.is_some_and(|closure| closure.through == self.through)
        };
        // A renewal that has other neighbours is taken like a new backup.
        let has_neighbours = self.neighbours == seal.neighbours || seal.through <= self.through;
        self.has_backup(seal) && ending.map_or(!self.is_closed && has_neighbours, has_ending)
    }

    pub(crate) fn has_backup(&self, seal: &Seal) -> bool {
        self.gist == Some(seal.gist().to_string())
    }

    pub(crate) fn is_before(&self, seal: &Seal) -> bool {
        self.created == seal.created && self.last_write <= seal.last_write
    }
}

/// The changes that the writes after `after` and up to `through` made to a partition.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Stretch {
    pub partition: Partition,
    pub after: Snapshot,
    pub through: Snapshot,
}

/// Asks for the first blocks of a stretch. The reply is a [`Message`] of a [`PageEnd`], the heads and the bodies.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PageRequest {
    /// See [`Plan::history`].
    pub history: String,
    /// The last write of the backup's seal.
    pub sealed: Snapshot,
    pub stretch: Stretch,
    pub after_id: Option<DocId>,
}

/// The first three fields are those of [`tideline_model::HistoryPage`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PageEnd {
    pub through: Snapshot,
    pub through_id: Option<DocId>,
    pub purged: BTreeSet<Snapshot>,
    /// Whether content is missing because of a purge that came after the seal.
    pub is_overtaken: bool,
}

/// Asks that a node write the first run of a stretch to the archive itself. The reply is a [`RunReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunRequest {
    pub first_page: PageRequest,
    pub location: String,
    /// A node that doesn't find this file has another folder under the same path, and must write nothing.
    pub draft: String,
    pub recipients: Recipients,
    pub recipients_of_heads: Recipients,
    /// With this, the request only asks after a run that has been begun.
    pub job: Option<JobId>,
}

/// A node's work on one run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct JobId {
    pub node: NodeId,
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RunReply {
    Copied(Box<CopiedRun>),
    /// The command must ask again within the [`JOB_LEASE`].
    Unfinished(JobId),
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct CopiedRun {
    /// There is none if the stretch has no change.
    pub run: Option<Run>,
    pub end: PageEnd,
}

/// Describes the next writes of a restore. Its [`Message`] has two attachments for each of `files`: the heads of
/// some consecutive blocks, and their bodies. The reply is a [`BatchReply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BatchRequest {
    /// The write before the batch and its last, each with the hash chain after it. The blocks may hold others too.
    pub after: (Snapshot, String),
    pub through: (Snapshot, String),
    /// Each file of bodies, and where in it those of the first block begin.
    pub files: Vec<(String, u64)>,
    /// If this is given, the bodies are not attached, and a node reads them from this archive.
    pub location: Option<String>,
    pub is_encrypted: bool,
    pub lost_shard: Option<LostShard>,
    /// Whether a block may use the edits of those before it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub shares_edits: bool,
}

/// Says that a batch is only for one shard of a collection that exists.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LostShard {
    pub index: u32,
    /// The batch is taken only if this is still the last write that the shard has.
    pub has: Snapshot,
    pub archive_ends_with: Snapshot,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct BatchReply {
    /// For as long as the shard is lost, its last write before the batch and after it.
    pub lost_shard_has: Option<[Snapshot; 2]>,
}

/// JSON with binary attachments. Each piece is preceded by its length.
pub struct Message<T> {
    pub header: T,
    pub attachments: Vec<Bytes>,
}

impl<T: Serialize + DeserializeOwned> Message<T> {
    pub fn encode(&self) -> Vec<u8> {
        let mut output = Output::default();
        output.bytes(serde_json::to_vec(&self.header).expect("plain data"));
        output.0.reserve(self.attachments.iter().map(|it| size_of::<u64>() + it.len()).sum());
        self.attachments.iter().fold(&mut output, Output::bytes);
        output.0
    }

    /// `count` says how many attachments a header has.
    pub fn decode(bytes: &Bytes, count: impl FnOnce(&T) -> usize) -> Result<Self> {
        let mut input = Input(bytes);
        let header = serde_json::from_slice(input.bytes()?)?;
        let attachments =
            (0..count(&header)).map(|_| Ok(bytes.slice_ref(input.bytes()?))).collect::<Result<_>>()?;
        input.finish().map(|()| Self { header, attachments })
    }
}
