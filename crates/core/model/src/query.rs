use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{
    Details, Digest, Document, Facet, Filter, RankKey, Scope, Snapshot, Sort, StatedStatistics, Value,
    analyzer,
};

/// An admitted search. With a snapshot, it fixes the answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    pub query: Query,
    pub filter: Option<Filter>,
    pub scope: Option<Scope>,
    pub k: u32,
    /// `None` for one that holds every write acknowledged so far.
    pub snapshot: Option<Snapshot>,
    /// Only documents that rank strictly after this are returned.
    pub after: Option<RankKey>,
    /// With a sort and `after`: the `sort` of that hit, or `None` if it had no value.
    pub after_sort: Option<Value>,
    pub count: bool,
    /// By attribute.
    pub facets: BTreeMap<String, Facet>,
    pub include: Include,
}

impl Search {
    pub const MAX_K: u32 = 100_000;

    /// The top `k` of the newest snapshot, unfiltered.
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
            count: false,
            facets: BTreeMap::new(),
            include,
        }
    }

    /// The page that follows the hit at this place in `answer`, at the same snapshot.
    pub fn after_hit(self, answer: &Answer, place: usize) -> Self {
        let after = answer.hits.get(place).map(|hit| hit.key.clone());
        let after_sort = answer.details.sorts.get(place).cloned().flatten();
        Self { snapshot: Some(answer.snapshot), after, after_sort, ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Query {
    Ranked(Ranking),
    /// Fuses two corpus-wide rankings, so only the coordinator can score it.
    Rrf(Rrf),
}

/// A score that a document's own shard can compute, given the corpus statistics.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ranking {
    Listing,
    Text(TextQuery),
    /// Already scaled under `cosine`.
    Vector(#[serde(with = "tideline_codec::floats")] Vec<f32>),
    Sum {
        text: TextQuery,
        #[serde(with = "tideline_codec::floats")]
        vector: Vec<f32>,
        weights: Weights,
    },
    /// A listing in another order than that of the ids. Every score is 0.
    Sorted(Sort),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rrf {
    pub text: TextQuery,
    #[serde(with = "tideline_codec::floats")]
    pub vector: Vec<f32>,
    pub window: u32,
    pub constant: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Weights {
    pub text: f32,
    pub vector: f32,
}

/// The distinct terms of a query's text, in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextQuery {
    pub terms: Vec<QueryTerm>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryTerm {
    pub term: String,
    pub repeats: u32,
}

impl TextQuery {
    /// An idf is under 64, so this keeps a score's fixed-point sum within the 53 bits of an f64.
    pub const MAX_TOKENS: usize = 32_768;

    pub fn new(text: &str) -> Self {
        let mut repeats = BTreeMap::<String, u32>::new();
        analyzer::for_each_token(text, |token, _| *repeats.entry(token.to_owned()).or_default() += 1);
        Self { terms: repeats.into_iter().map(|(term, repeats)| QueryTerm { term, repeats }).collect() }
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
}

impl From<Ranking> for Query {
    fn from(ranking: Ranking) -> Self {
        Query::Ranked(ranking)
    }
}

/// What to fetch for each winner.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Include {
    pub text: bool,
    pub attributes: bool,
    pub vector: bool,
    pub highlights: bool,
}

/// A complete, proven result.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Answer {
    pub snapshot: Snapshot,
    /// The hash chain of the collection's writes up to the snapshot.
    pub chain: Digest,
    pub hits: Vec<Hit>,
    pub count: Option<u64>,
    pub details: Details,
    /// The corpus-wide sums that the text was scored with, if there was text.
    pub statistics: Option<StatedStatistics>,
    pub profile: Profile,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Hit {
    pub key: RankKey,
    /// Present if anything was included. Its text is filled for highlights too.
    pub document: Option<Box<Document>>,
    /// The bytes of the text that matched, ascending and disjoint.
    pub highlights: Vec<Range<usize>>,
}

/// What an answer cost. Unlike the answer, it depends on layout and timing.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub shards: u32,
    pub hits_received: u64,
    /// What would have come if each shard had sent its best k. Shards know that only if they count
    /// their matches, so it is there only for a first page with `count`.
    pub hits_without_cutoff: Option<u64>,
    pub bytes_received: u64,
    pub cutoffs_sent: u64,
    /// Shards asked again because the proof failed.
    pub repairs: u32,
    /// Shards asked of another replica.
    pub failovers: u32,
    /// Each cutoff that the coordinator came to, and last the k-th hit's score.
    pub cutoffs: Vec<CutoffChange>,
    /// Milliseconds in each phase and queue, by name.
    #[serde(default)]
    pub ms: std::collections::BTreeMap<String, f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutoffChange {
    /// Since the search began.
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
