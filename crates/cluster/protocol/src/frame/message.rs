//! What a coordinator and the nodes that it asks say to each other: orders one way, and replies the other.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use tideline_model::objections::SightingsQuery;
use tideline_model::{
    CollectionId, DeletedQuery, Digest, DocId, Error, ExcerptQuery, Filter, Include, Lineage, LivesQuery,
    PastQuery, RankKey, RevisionQuery, Scope, Score, SelfAdmissionQuery, ShardId, ShardQuery, ShardTerms,
    Snapshot, Statistics, TallyQuery, TextQuery,
};

use super::group::ShardGroup;

/// Identifies a round. An id is never used twice, not even by a coordinator that restarts with an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId {
    /// A random number that the coordinator draws when it starts.
    #[serde(rename = "life")]
    pub boot_id: u64,
    pub number: u64,
}

/// Identifies one request to one node, for one or more of its shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct AttemptId {
    pub round: RoundId,
    pub number: u32,
}

/// It is in every frame, so it is encoded as a tuple, without field names. That means that it can never gain a field.
impl Serialize for AttemptId {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        ((self.round.boot_id, self.round.number), self.number).serialize(output)
    }
}

/// A message from the coordinator. Every order also renews the attempt's lease.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Order {
    Ask(NodeRequest),
    /// Advises that hits which rank after this key are unlikely to be served.
    Cutoff(RankKey),
    /// Like `Cutoff`, and says that no other will follow, so a scan need wait no longer.
    LastCutoff(Option<RankKey>),
    /// Asks for [`Reply::Running`].
    Probe,
    Cancel,
}

/// Asks a node to carry out a task on some of its shards, at one snapshot.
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
    /// Someone is watching the search, so progress should be reported even if no cutoff could save anything.
    pub is_watched: bool,
    #[serde(rename = "parts")]
    pub shard_requests: Vec<ShardRequest>,
    pub client: Requester,
    /// Replaces the statistics in the task of a text scan.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scoring: Option<Scoring>,
    /// The coordinator has yet to learn its snapshot, which is `snapshot` or a later one. So the node scans
    /// the latest writes to these shards that it knows of, and says in its basis which snapshot that was.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_early: bool,
}

/// The statistics of a text scan that had no round of statistics before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scoring {
    /// The node guesses them from its own shards, given that the collection has this many. Each ending has a [`Guess`].
    Guessed(u32),
    /// The true ones, for shards whose guess was too far off.
    Exact(Box<Statistics>),
    /// Like `Guessed`, with the guess of the round's pilots, in whose scores its cutoff is. It needs version 8.
    Shared(Box<Statistics>),
}

impl Scoring {
    /// The statistics to score with, on a node whose shards have these shares.
    pub fn statistics<'a>(&self, shares: impl ExactSizeIterator<Item = &'a Statistics>) -> Statistics {
        match self {
            Self::Guessed(shards) => Guess::statistics_from(shares, *shards),
            Self::Exact(statistics) | Self::Shared(statistics) => (**statistics).clone(),
        }
    }

    pub fn is_guess(&self) -> bool {
        !matches!(self, Self::Exact(_))
    }
}

/// Whose request an attempt serves, and how urgent it is. This affects only scheduling.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Requester {
    /// A hash of the API key's name.
    pub key: u64,
    /// A hash of the user's name.
    pub user: u64,
    pub weight: u32,
    /// The time since the request reached the coordinator.
    pub age_us: u64,
    /// The time until the request's deadline, or 0 if it has none.
    pub time_left_us: u64,
    /// The request has been admitted as a small write.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_small_write: bool,
}

/// What each shard of a request is to do.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Task {
    /// Answered with the shard's [`Statistics`].
    Statistics(TextQuery),
    /// Answered with the shard's best hits, and an [`Ending`].
    Scan(ShardQuery),
    /// A scan for a node that is asked for every shard. It sums their statistics itself, which saves the
    /// coordinator a round.
    ScanWhole(ShardQuery),
    /// Answered with an `Option<Document>` for each of the requested ids. A shard may answer for only the
    /// first few, but for at least one.
    Fetch(Include),
    /// Answered with the number of the shard's last write and the collection's hash chain after it.
    Chain,
    /// A scan without cutoffs of the documents that purges have left in a snapshot. It is answered in one frame.
    Salvage(ShardQuery),
    /// Answered, for each requested id, with the ranges of snapshots in which a version of it was visible.
    Lifetimes,
    /// Answered with the shard's share of one partition of a term report, or a request for a finer one.
    Terms(Box<ShardTerms>),
    /// Answered with a [`Tally`](tideline_model::Tally) for each of the query's columns.
    Tally(TallyQuery),
    /// Answered with a `Presence` for each requested id, which also says whether it passes the filter if there is one.
    Presence(Option<Filter>),
    /// Answered with the number of changes to the shard in the write whose number is the request's snapshot.
    WriteSize,
    /// Answered with whether this access filter hides, at the request's snapshot, a document that it showed at
    /// this earlier one.
    HidesAnyOf(Snapshot, Filter),
    /// Like `HidesAnyOf`, but answered with the ids of those documents that were in the scope.
    HiddenSince(Snapshot, Filter, Option<Scope>),
    /// Answered with an `Option<Revisions>` for each requested id.
    Revisions(Box<RevisionQuery>),
    /// Answered, for each requested id, with the scopes of the versions that a purge would erase.
    ScopesToErase,
    /// Answered with a `bool` for each requested id.
    SelfAdmitted(Box<SelfAdmissionQuery>),
    /// Answered with whether a document that passed the first filter may have been deleted, as far as a key with
    /// the second may be told.
    MayHaveDeleted(Filter, Filter),
    /// Answered, for each requested id, with its `Standing` since this snapshot, for a key with this access filter.
    Standings(Snapshot, Option<Filter>),
    /// Answered with a `LastVersion` for each of the requested ids. A shard may answer for only the first few, but
    /// for at least one. Each has a summary of the earlier versions, if one is asked for.
    LastVersionsWith(Option<Box<PastQuery>>),
    /// Answered with the `Lives` of each requested id.
    Lives(Box<LivesQuery>),
    /// Answered, for each requested id, with a length that none of these lists exceeds. It is exact if it is above this one. It
    /// needs version 8.
    LongestList(std::collections::BTreeSet<String>, usize),
    /// Answered with an `Option<String>` for each of the requested ids: its value of this keyword attribute. A shard
    /// may answer for only the first few, but for at least one.
    Groups(String),
    /// Like `Groups`, with an `Option<BestPassage>` for this vector.
    BestPassages(#[serde(with = "tideline_codec::floats")] Vec<f32>),
    /// Like `Fetch`, with each document's excerpt in place of its text.
    Excerpts(Include, Arc<ExcerptQuery>),
    /// A whole search, which the node is to coordinate. It is asked of one shard, which stands for none of the
    /// collection's, and answered with the search's outcome.
    Coordinate(Bytes),
    /// Answered with the [short hash](tideline_model::Counts::short_hash) of the value of `by` in each document that
    /// passes `within`, as little-endian bytes, or with `None` if over `most` documents pass.
    Hashes { by: String, within: Filter, most: u64 },
    /// Answered with a `Document` for each such version.
    Deleted(Box<DeletedQuery>),
    /// Answered with the `Sightings` of the requested ids, or with the `Relatives` that it seeks. It needs version 8.
    Sightings(Box<SightingsQuery>),
}

impl Task {
    /// About how much memory the values in its filters and its `after` take.
    pub fn value_bytes(&self) -> usize {
        let filters = match self {
            Task::Scan(query) | Task::ScanWhole(query) | Task::Salvage(query) => {
                [query.filter.as_ref(), query.ranking.text().and_then(|text| text.among.as_deref())]
            }
            Task::Statistics(text) => [text.among.as_deref(), None],
            Task::HidesAnyOf(_, filter)
            | Task::Hashes { within: filter, .. }
            | Task::HiddenSince(_, filter, _) => [Some(filter), None],
            Task::MayHaveDeleted(sought, access) => [Some(sought), Some(access)],
            Task::Deleted(query) => [Some(&query.filter), query.access.as_ref()],
            Task::Sightings(query) => return query.value_bytes(),
            Task::Terms(asked) => [asked.report.filter.as_ref(), asked.within.as_ref()],
            Task::Tally(query) => [query.filter.as_ref(), None],
            Task::Presence(filter) | Task::Standings(_, filter) => [filter.as_ref(), None],
            Task::Fetch(_)
            | Task::Excerpts(..)
            | Task::Chain
            | Task::Coordinate(_)
            | Task::Lifetimes
            | Task::WriteSize
            | Task::Revisions(_)
            | Task::ScopesToErase
            | Task::SelfAdmitted(_)
            | Task::Groups(_)
            | Task::BestPassages(_)
            | Task::LastVersionsWith(_)
            | Task::LongestList(..)
            | Task::Lives(_) => [None, None],
        };
        let after = match self {
            Task::Scan(query) | Task::ScanWhole(query) | Task::Salvage(query) => query.after.as_ref(),
            _ => None,
        };
        // Unlike a list of values, it is not shared with the scan's copy of the query.
        let after_bytes = after.map_or(0, |after| 2 * after.id.as_str().len());
        after_bytes + filters.into_iter().flatten().map(Filter::value_bytes).sum::<usize>()
    }
}

/// What a request says about one particular shard.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ShardRequest {
    pub shard: ShardId,
    /// The write that a replica must have applied before it answers.
    pub needs: Snapshot,
    /// The documents that the task is about, if it is a fetch or a look-up.
    pub ids: Vec<DocId>,
    /// Those values of the `related` that the task names which the shard may hold, as encoded
    /// [`Counts`](tideline_model::Counts).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub values: Option<Bytes>,
    /// In a search of several collections, the shards that `shard` stands for. Only scans and statistics may have more
    /// than one.
    #[serde(default, skip_serializing_if = "ShardGroup::is_empty")]
    pub group: ShardGroup,
}

/// What a scan may withhold.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Pruning {
    /// The scan follows this cutoff. It also keeps only its quota of hits, which depends on its share of the
    /// collection's `shards`.
    Advised {
        cutoff: Option<RankKey>,
        shards: u32,
        /// More cutoffs are to come, until an [`Order::LastCutoff`]. Only then does a scan report its progress, and
        /// follow the cutoffs that it is sent.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_streamed: bool,
    },
    /// The scan follows this cutoff and no other. The coordinator already holds k hits at or before it, so it is safe.
    Proven(Option<RankKey>),
}

/// A message from a node that was asked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The progress of all the attempt's shards together, under the name of the first. It is only ever used
    /// to choose cutoffs.
    Progress(ShardId, ScanProgress),
    /// A page of hits with exact scores. It is sent only if there are too many for the frame with the ending.
    Hits(ShardId, Vec<RankKey>, ScoringBasis),
    /// The last page of hits, and the ending. They travel together so that a short scan needs only one frame.
    Ended(ShardId, Vec<RankKey>, Ending),
    /// The encoded answer to a task other than a scan.
    Answer(ShardId, Bytes),
    Refused(ShardId, Error),
    /// The answer to a probe: the attempt's shards that have not sent their last frame yet.
    Running(Vec<ShardId>),
    /// The attempt's timings, sent just before its last frame. No answer depends on them.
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
    #[serde(default, skip_serializing_if = "is_zero")]
    pub disk_us: u64,
    /// The wait for the last cutoff, which is a wait for slower nodes.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub idle_us: u64,
    /// How many of its reads missed the page cache.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub disk_reads: u64,
    /// How many thousandths of a core the node has for scans at present, or 0 if it doesn't say.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub millicores: u64,
    /// For how much of the time the node's scheduler has lately been idle, or 0 if it doesn't say.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub idle_percent: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// How far a node's scan has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScanProgress {
    pub shards: u32,
    /// The share of their documents that the scores come from, out of [`Self::ALL`]. With 0 they are *seeds*: documents
    /// that were picked for being good, before the scan.
    pub scanned: u16,
    /// The best scores so far, in any order. They may be estimates.
    pub scores: Vec<Score>,
}

impl ScanProgress {
    pub const ALL: u16 = 1 << 12;
    /// A scan reports when it has got this far, and again at its end if it waits for the last cutoff.
    pub const MILESTONES: [u16; 3] = [Self::ALL / 64, Self::ALL / 12, Self::ALL / 3];
}

/// What a shard's hits depend on, besides the query and its own documents. Hits can be compared only if they
/// have the same basis.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScoringBasis {
    pub snapshot: Snapshot,
    /// The digest of the corpus-wide statistics that were used, which include the fingerprint of the values
    /// of `related`.
    pub digest: Digest,
}

/// What a shard guarantees about its scan, once that is over. The proof rests on this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ending {
    pub attempt: AttemptId,
    pub basis: ScoringBasis,
    /// The shard's own share of the statistics.
    pub share: Statistics,
    /// Every candidate that ranks at or before this key was sent. `None` means that all candidates were sent.
    pub floor: Option<RankKey>,
    /// How many candidates rank at or before the floor.
    pub hits: u32,
    /// The number of matching documents, if it was asked for.
    pub count: Option<u64>,
    /// Present if the hits, the floor and the basis are those of guessed statistics. The share is true regardless.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub guess: Option<Box<Guess>>,
}

/// What the coordinator needs in order to give a shard's hits their exact scores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Guess {
    pub statistics: Statistics,
    /// For each hit up to the floor, best first: its length, and then how often it holds each of the query's terms.
    pub counts: Vec<u32>,
}

impl Guess {
    /// Guesses the statistics of a collection of so many `shards` from some of their shares. Ids are hashed to
    /// shards, so those are a random sample.
    pub fn statistics_from<'a>(
        shares: impl ExactSizeIterator<Item = &'a Statistics>,
        shards: u32,
    ) -> Statistics {
        let sampled = shares.len().max(1) as u64;
        let mut sums = Statistics::default();
        shares.for_each(|share| sums.add(share));
        for sum in [&mut sums.documents, &mut sums.tokens].into_iter().chain(&mut sums.holding) {
            *sum = sum.saturating_mul(shards.into()) / sampled;
        }
        sums
    }

    /// How many counts so many hits have.
    pub(crate) fn counts_of(&self, hits: usize) -> usize {
        hits * (1 + self.statistics.holding.len())
    }

    /// Puts the guess into the ending among a shard's last replies. The counts of hits that a cutoff has kept
    /// out of those are dropped.
    pub fn attach_to(mut self, replies: &mut [Reply]) {
        let Some(Reply::Ended(.., ending)) = replies.last_mut() else { unreachable!("the ending is last") };
        self.counts.truncate(self.counts_of(ending.hits as usize));
        ending.guess = Some(Box::new(self));
    }
}

impl ScoringBasis {
    pub fn new(snapshot: Snapshot, sums: &Statistics) -> Self {
        let numbers =
            [sums.documents, sums.tokens, sums.related].into_iter().chain(sums.holding.iter().copied());
        Self { snapshot, digest: Digest::of(&numbers.flat_map(u64::to_le_bytes).collect::<Vec<u8>>()) }
    }
}
