//! What coordinators and shards say to each other. Each frame is encoded on its own, so one that
//! doesn't decode, such as a cutoff of NaN, is lost alone.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tideline_model::{
    CollectionId, Digest, DocId, Error, Filter, Include, Lineage, RankKey, Scope, Score, ShardId, ShardQuery,
    ShardTerms, Snapshot, Statistics, TallyQuery, TextQuery,
};

/// Never used twice, not even by a coordinator that restarts with an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId {
    /// Drawn at random when the coordinator starts.
    #[serde(rename = "life")]
    pub boot_id: u64,
    pub number: u64,
}

/// One request to one node, for one or more of its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct AttemptId {
    pub round: RoundId,
    pub number: u32,
}

/// Without tags, since it is in every frame. It can gain no field.
impl Serialize for AttemptId {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        ((self.round.boot_id, self.round.number), self.number).serialize(output)
    }
}

/// From the coordinator. Each one also renews the attempt's lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    Ask(NodeRequest),
    /// Advice: what ranks after this key is unlikely to be served.
    Cutoff(RankKey),
    /// Asks for [`Reply::Running`].
    Probe,
    Cancel,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeRequest {
    pub lineage: Lineage,
    pub collection: CollectionId,
    pub snapshot: Snapshot,
    /// Whatever the task is, the shards see only these documents.
    pub scope: Option<Scope>,
    /// A [`Task`], encoded once for all nodes.
    pub task: Bytes,
    pub pruning: Pruning,
    /// Progress is wanted even if no cutoff could save anything.
    pub is_watched: bool,
    #[serde(rename = "parts")]
    pub shard_requests: Vec<ShardRequest>,
    pub client: Requester,
}

/// Whose request an attempt serves, and how urgent it is. This bears on scheduling alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Requester {
    /// Hashes of their names.
    pub key: u64,
    pub user: u64,
    pub weight: u32,
    /// Since the request reached the coordinator.
    pub age_us: u64,
    /// Until its deadline, or 0 if it has none.
    pub time_left_us: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// Answered with the shard's [`Statistics`].
    Statistics(TextQuery),
    Scan(ShardQuery),
    /// For a node that is asked for every shard: it scores with the sum of their shares, in place of
    /// the query's statistics.
    ScanWhole(ShardQuery),
    /// Answered with an `Option<Document>` for each of the first one or more of the part's ids.
    Fetch(Include),
    /// Answered with the number of the shard's last write and the collection's hash chain after it.
    Chain,
    /// A scan, without cutoffs, of what purges have left. Answered in one frame.
    Salvage(ShardQuery),
    /// Answered with the shard's [`Statistics`], and with whether a document that passes the filter
    /// holds each term.
    StatisticsWithin(TextQuery, Filter),
    /// Answered, for each of the part's ids, with the stretches of snapshots that showed a version of it.
    Lifetimes,
    /// Answered with the shard's share of one partition of a term report, or a request for a finer one.
    Terms(Box<ShardTerms>),
    /// Answered with a [`Tally`](tideline_model::Tally) for each of the query's columns.
    Tally(TallyQuery),
    /// Answered with a `Presence` for each of the part's ids, as judged by the filter if there is one.
    Presence(Option<Filter>),
    /// Answered with how many changes to the shard the write that has the snapshot's number made.
    WriteSize,
}

/// One shard's part in a round.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardRequest {
    pub shard: ShardId,
    /// The write that a replica must have applied before it answers.
    pub needs: Snapshot,
    /// The documents to fetch, if that is the task.
    pub ids: Vec<DocId>,
}

/// What a scan may withhold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pruning {
    /// It follows cutoffs, and keeps only its quota for its part of the collection's `shards`.
    Advised { cutoff: Option<RankKey>, shards: u32 },
    /// It follows this cutoff alone. The coordinator holds k hits at or before it.
    Proven(Option<RankKey>),
}

/// From a node that was asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// For all shards of the attempt, under the name of the first. It is only ever used for advice.
    Progress(ShardId, ScanProgress),
    /// Exact candidates, if they are too many for the ending's frame.
    Hits(ShardId, Vec<RankKey>, ScoringBasis),
    /// The last page of hits travels with the ending, so a short scan is one frame.
    Ended(ShardId, Vec<RankKey>, Ending),
    /// The encoded answer to a task other than a scan.
    Answer(ShardId, Bytes),
    Refused(ShardId, Error),
    /// The shards of this attempt that have yet to send their last frame.
    Running(Vec<ShardId>),
    /// It comes just before the attempt's last frame. No answer depends on it.
    Spent(Spent),
}

/// Where an attempt's time went on its node, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Spent {
    pub elapsed_us: u64,
    pub catch_up_us: u64,
    pub queue_us: u64,
    pub work_us: u64,
    pub cpu_us: u64,
}

/// How far a node's scan has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScanProgress {
    pub shards: u32,
    /// Of [`Self::STEPS`].
    pub steps: u8,
    /// The best so far, descending.
    pub scores: Vec<Score>,
}

impl ScanProgress {
    pub const STEPS: u8 = 32;
}

/// What a shard's hits depend on besides the query and its own documents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScoringBasis {
    pub snapshot: Snapshot,
    /// Of the corpus-wide statistics, which include the fingerprint of the values of `related`.
    pub digest: Digest,
}

/// What a shard vouches for when its scan is over.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending {
    pub attempt: AttemptId,
    pub basis: ScoringBasis,
    /// The shard's own share of the statistics.
    pub share: Statistics,
    /// Every candidate at or before this key was sent. `None`: every candidate was.
    pub floor: Option<RankKey>,
    /// How many candidates rank at or before the floor.
    pub hits: u32,
    /// All matches, if they were asked for.
    pub count: Option<u64>,
}

impl ScoringBasis {
    pub fn new(snapshot: Snapshot, sums: &Statistics) -> Self {
        let numbers =
            [sums.documents, sums.tokens, sums.related].into_iter().chain(sums.holding.iter().copied());
        Self { snapshot, digest: Digest::of(&numbers.flat_map(u64::to_le_bytes).collect::<Vec<u8>>()) }
    }
}
