//! Searches and their answers, as nodes see them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    BestPassage, Details, Digest, Document, Edit, Excerpt, Facet, Filter, RankKey, Scope, Snapshot, Sort,
    StatedStatistics, TokenRule, Value, analyzer,
};

/// A search. Once it is validated and has a snapshot, there is exactly one right answer to it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub query: Query,
    pub filter: Option<Filter>,
    pub scope: Option<Scope>,
    pub k: u32,
    /// The snapshot to search. `None` asks for one that holds every write acknowledged so far.
    pub snapshot: Option<Snapshot>,
    /// For paging: only documents that rank strictly after this key are returned.
    pub after: Option<RankKey>,
    /// For paging a sorted search: the sort value of the hit in `after`, or `None` if that hit had
    /// no value.
    pub after_sort: Option<Value>,
    /// A keyword attribute. Of the matches that share a value of it, only the first is a hit. `k` and `after`
    /// apply to those that are left, while the count and the facets cover all.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collapse: Option<String>,
    /// That of an earlier page, which this one must have too. See [`Self::fingerprint_of`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<Digest>,
    pub count: bool,
    /// The facets to compute, by the name of their attribute.
    pub facets: BTreeMap<String, Facet>,
    pub include: Include,
    /// Only the coordinator needs it, so it is in no message.
    #[serde(skip)]
    pub form: HitForm,
}

impl Search {
    pub const MAX_K: u32 = 100_000;

    /// A search for the top `k` of the newest snapshot, without a filter.
    pub fn top(k: u32, query: impl Into<Query>) -> Self {
        let include = Include::default();
        Self {
            query: query.into(),
            filter: None,
            k,
            snapshot: None,
            after: None,
            scope: None,
            after_sort: None,
            collapse: None,
            fingerprint: None,
            count: false,
            facets: BTreeMap::new(),
            include,
            form: HitForm::default(),
        }
    }

    /// The search for the page that follows the hit at index `place` in `answer`, at the same
    /// snapshot.
    pub fn after_hit(self, answer: &Answer, place: usize) -> Self {
        let after = answer.hits.get(place).map(|hit| hit.key.clone());
        let after_sort = answer.details.sorts.get(place).cloned().flatten();
        Self { snapshot: Some(answer.snapshot), after, after_sort, ..self }
    }
}

/// How a search scores and orders its matches.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Ranked(Ranking),
    /// Reciprocal rank fusion. It combines two rankings of the whole corpus, so only the
    /// coordinator can compute its scores.
    Rrf(Rrf),
}

/// A way of scoring that each shard can apply to its own documents, given the statistics of the
/// whole corpus.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ranking {
    Listing,
    Text(TextQuery),
    /// The dot product with this vector. Under `cosine`, validation has scaled it to unit length.
    Vector(#[serde(with = "tideline_codec::floats")] Vec<f32>),
    Sum {
        text: TextQuery,
        #[serde(with = "tideline_codec::floats")]
        vector: Vec<f32>,
        weights: Weights,
    },
    /// A listing that is ordered by something other than the id. Every score is 0.
    Sorted(Sort),
}

/// Reciprocal rank fusion of a text ranking and a vector ranking, each cut off after `window` hits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rrf {
    pub text: TextQuery,
    #[serde(with = "tideline_codec::floats")]
    pub vector: Vec<f32>,
    pub window: u32,
    pub constant: u32,
}

/// The factors by which the text score and the vector score are multiplied before they are added.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    pub text: f32,
    pub vector: f32,
}

/// The distinct terms of a query's text, in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextQuery {
    pub terms: Vec<QueryTerm>,
    /// The statistics count only the documents that pass this, as every match does. It tests only attributes, and needs
    /// version 7.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub among: Option<Arc<Filter>>,
    /// The terms by the third token rule, if that may cut the text otherwise than the first. Validation takes them away.
    #[serde(skip)]
    pub by_third_rule: Option<Vec<QueryTerm>>,
}

/// A distinct token of a query's text, and how many times the text has it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryTerm {
    pub term: String,
    pub repeats: u32,
}

impl TextQuery {
    /// The limit on a query's tokens. An idf is below 64, so this keeps a score's fixed-point sum
    /// within the 53 bits that an f64 holds exactly.
    pub const MAX_TOKENS: usize = 32_768;

    pub fn new(text: &str) -> Self {
        let by_third_rule = analyzer::may_be_respelled(text).then(|| Self::read(text, TokenRule::V3).terms);
        Self { by_third_rule, ..Self::read(text, TokenRule::V1) }
    }

    fn read(text: &str, rule: TokenRule) -> Self {
        let mut repeats = BTreeMap::<String, u32>::new();
        rule.for_each_token(text, |token, _| *repeats.entry(token.to_owned()).or_default() += 1);
        Self::of_repeats(repeats)
    }

    pub(crate) fn of_repeats(repeats: BTreeMap<String, u32>) -> Self {
        let terms = repeats.into_iter().map(|(term, repeats)| QueryTerm { term, repeats }).collect();
        Self { terms, ..Self::default() }
    }
}

impl Ranking {
    pub fn side(&self) -> RankingKind {
        match self {
            Ranking::Listing | Ranking::Sorted(_) => RankingKind::Listing,
            Ranking::Text(_) => RankingKind::Text,
            Ranking::Vector(_) => RankingKind::Vector,
            Ranking::Sum { .. } => RankingKind::Sum,
        }
    }

    pub fn text(&self) -> Option<&TextQuery> {
        match self {
            Ranking::Text(text) | Ranking::Sum { text, .. } => Some(text),
            Ranking::Listing | Ranking::Sorted(_) | Ranking::Vector(_) => None,
        }
    }
}

impl Query {
    pub fn sort(&self) -> Option<&Sort> {
        if let Query::Ranked(Ranking::Sorted(sort)) = self { Some(sort) } else { None }
    }

    pub fn text(&self) -> Option<&TextQuery> {
        match self {
            Query::Ranked(ranking) => ranking.text(),
            Query::Rrf(rrf) => Some(&rrf.text),
        }
    }

    pub fn vector(&self) -> Option<&[f32]> {
        match self {
            Query::Ranked(Ranking::Vector(vector) | Ranking::Sum { vector, .. })
            | Query::Rrf(Rrf { vector, .. }) => Some(vector),
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_) | Ranking::Text(_)) => None,
        }
    }

    pub(crate) fn text_mut(&mut self) -> Option<&mut TextQuery> {
        match self {
            Query::Ranked(Ranking::Text(text) | Ranking::Sum { text, .. }) | Query::Rrf(Rrf { text, .. }) => {
                Some(text)
            }
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_) | Ranking::Vector(_)) => None,
        }
    }
}

impl From<Ranking> for Query {
    fn from(ranking: Ranking) -> Self {
        Query::Ranked(ranking)
    }
}

/// Which parts of each hit's document to return.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Include {
    pub text: bool,
    pub attributes: bool,
    /// The vector, or all the passages.
    pub vector: bool,
    pub highlights: bool,
    /// The passage that gave the document its vector score.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub passage: bool,
}

/// The ways in which a reply can be made smaller than the parts that it includes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HitForm {
    /// Whether each hit has a few lines of its text, with their highlights.
    pub excerpt: bool,
    /// The only attributes to return.
    pub attributes: Option<BTreeSet<String>>,
    /// Whether vectors are returned in base64, and not as numbers.
    pub packs_vectors: bool,
}

/// The result of a search, which has been proven complete.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub snapshot: Snapshot,
    /// The hash chain of the collection's writes up to the snapshot.
    pub chain: Digest,
    /// In a search of several collections, that of each, in the order of their names.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub chains: Vec<Digest>,
    /// The rule of the collection that was searched.
    pub token_rule: TokenRule,
    pub hits: Vec<Hit>,
    pub count: Option<u64>,
    pub details: Details,
    /// The statistics that the text was scored with, if the search had text.
    pub statistics: Option<StatedStatistics>,
    /// A confined caller gets it, if the search [needs one](Search::needs_fingerprint).
    pub fingerprint: Option<Digest>,
    pub profile: Profile,
}

/// One document in the answer to a search.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    pub key: RankKey,
    /// The document, if the search included any part of it. Highlights need the text, so asking for
    /// them fills it in too.
    pub document: Option<Box<Document>>,
    /// The byte ranges of the text that matched, ascending and disjoint.
    pub highlights: Vec<Range<usize>>,
    /// Present if the search's [`HitForm`] asks for it.
    pub excerpt: Option<Box<Excerpt>>,
    /// Present if the search included it, and the document has passages.
    pub passage: Option<Box<BestPassage>>,
}

/// What it cost to find an answer. Unlike the answer, this depends on the cluster's layout and on
/// timing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub shards: u32,
    pub hits_received: u64,
    /// How many hits would have been received if each shard had sent its best `k`. A shard knows
    /// that only if it counts its matches, so this is present only for a first page with `count`.
    pub hits_without_cutoff: Option<u64>,
    pub bytes_received: u64,
    pub cutoffs_sent: u64,
    /// How many shards were asked again because the proof failed.
    pub repairs: u32,
    /// How many shards scanned a second time in a search of one round, because they had been
    /// written meanwhile or their guess at the statistics was too far off.
    #[serde(default)]
    pub rescans: u32,
    /// How many shards were asked of another replica.
    pub failovers: u32,
    /// How many reads missed the page cache, on all nodes together.
    #[serde(default)]
    pub disk_reads: u64,
    /// Each cutoff that the coordinator chose, in order. The last entry is the score of the k-th
    /// hit.
    pub cutoffs: Vec<CutoffChange>,
    /// The milliseconds spent in each phase and queue, by its name.
    #[serde(default)]
    pub ms: std::collections::BTreeMap<String, f32>,
}

/// One point in the history of a search's cutoff.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutoffChange {
    /// The time since the search began.
    pub ms: f32,
    pub score: f32,
    pub hits_received: u64,
    pub side: RankingKind,
}

/// The kind of a [`Ranking`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RankingKind {
    Listing,
    Text,
    Vector,
    Sum,
}

/// One edit of every document that passes a filter. It is turned into a write of ordinary patches
/// before it is committed, so that the history replays in the same way even after a purge has
/// changed what the filter would find.
#[derive(Clone, Debug, PartialEq)]
pub struct PatchByFilter {
    /// The search that lists the documents to patch. Its `k` is ignored.
    pub listing: Search,
    pub edit: Arc<Edit>,
    /// The digest of the request as it was sent. It distinguishes a retry from a different patch
    /// that reuses the idempotency key.
    pub request: Digest,
}
