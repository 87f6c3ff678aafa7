//! Computes the right answer to a search by reading every document. Every answer that a cluster
//! serves must equal this one, down to the bits of the scores.
//!
//! There is no index here, no compression and no shortcut. The only code shared with the engine is
//! the definitions in `tideline-model`: tokens, score formulas and the order of results. A search
//! makes these passes over the documents of a snapshot, which may come in any order:
//!
//! 1. For each `related` in the filter, a [`RelatedCollector`] collects the values that it stands
//!    for.
//! 2. A [`StatisticsCollector`] counts documents, tokens and the documents that hold each term.
//! 3. A [`HitCollector`] scores each document that passes the filter, and keeps the best.
//!
//! [`search`] runs the passes, and [`History`] keeps the documents for it. Documents and searches
//! must have been validated by their schema first, because validation is where `cosine` scales
//! vectors.

mod expression;
mod facets;
mod filter;
mod history;
mod related;
mod report;
mod sort;

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

pub use filter::passes;
pub use history::History;
pub use related::RelatedCollector;
pub use report::{HitFamilies, ReportCounter, report};
use tideline_model::score::{self, Bm25};
use tideline_model::{
    Details, DocId, Document, Query, RankKey, Ranking, Scope, Score, Search, Sort, Statistics, TextQuery,
    TokenRule,
};

use crate::facets::Facets;
use crate::sort::SortPosition;

/// A document together with the tokens of its text, so that the text is analyzed only once.
#[derive(Clone, Debug)]
pub struct Analyzed {
    pub document: Document,
    pub tokens: Vec<String>,
    /// The rule of its collection, which its `text` attributes are analyzed by too.
    pub rule: TokenRule,
}

impl Analyzed {
    pub fn new(document: Document, rule: TokenRule) -> Self {
        Self { tokens: rule.tokens(&document.text), document, rule }
    }

    /// Whether the document is in the scope. A search with a scope ignores all other documents in
    /// every pass, the one for statistics included.
    pub fn is_in(&self, scope: Option<&Scope>) -> bool {
        scope.is_none_or(|scope| scope.contains(&self.document))
    }
}

/// The answer that a search must have.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Expected {
    /// The hits, best first.
    pub hits: Vec<RankKey>,
    /// The number of matching documents. It does not depend on `k` or `after`.
    pub count: u64,
    pub details: Details,
}

/// Answers `search` over the documents that `live` yields. `live` is called once for each pass, so
/// the documents need not fit in memory.
pub fn search<I>(search: &Search, live: impl Fn() -> I) -> Expected
where
    I: Iterator<Item: Borrow<Analyzed>>,
{
    let live = || live().filter(|document| document.borrow().is_in(search.scope.as_ref()));
    let mut search = search.clone();
    while let Some(mut relatives) = RelatedCollector::next_in(&mut search) {
        live().for_each(|document| relatives.add(document.borrow()));
        relatives.finish();
    }
    let mut statistics_collector = StatisticsCollector::new(&search);
    live().for_each(|document| statistics_collector.add(document.borrow()));
    let mut hit_collector = HitCollector::new(&search, &statistics_collector.statistics);
    live().for_each(|document| hit_collector.add(document.borrow()));
    hit_collector.finish()
}

/// The pass that computes the statistics behind BM25. It counts every document, because a filter
/// must not change any score.
#[derive(Clone, Debug)]
pub struct StatisticsCollector<'a> {
    query: Option<&'a TextQuery>,
    pub statistics: Statistics,
}

impl<'a> StatisticsCollector<'a> {
    pub fn new(search: &'a Search) -> Self {
        let query = search.query.text();
        let holding = vec![0; query.map_or(0, |query| query.terms.len())];
        Self { query, statistics: Statistics { documents: 0, tokens: 0, holding, related: 0 } }
    }

    pub fn add(&mut self, document: &Analyzed) {
        self.statistics.documents += 1;
        self.statistics.tokens += document.tokens.len() as u64;
        if let Some(query) = self.query {
            for term in frequencies(query, document).into_keys() {
                self.statistics.holding[term] += 1;
            }
        }
    }
}

/// How often each term of the query occurs in the document, keyed by the term's index in the query.
/// Terms that don't occur are left out.
fn frequencies(query: &TextQuery, document: &Analyzed) -> BTreeMap<usize, u32> {
    let mut frequencies = BTreeMap::new();
    for token in &document.tokens {
        if let Ok(term) = query.terms.binary_search_by(|term| term.term.cmp(token)) {
            *frequencies.entry(term).or_default() += 1;
        }
    }
    frequencies
}

/// The last pass, which scores the documents, counts the matches and keeps the best `k`.
#[derive(Clone, Debug)]
pub struct HitCollector<'a> {
    search: &'a Search,
    bm25: Bm25,
    matches: u64,
    facets: Facets<'a>,
    best: TopK<RankKey>,
    /// Used instead of `best` when the search has a sort.
    sorted: TopK<SortPosition>,
    /// The two rankings that reciprocal rank fusion combines.
    by_text: TopK<RankKey>,
    by_vector: TopK<RankKey>,
}

impl<'a> HitCollector<'a> {
    /// `corpus` holds the statistics of the whole snapshot, from a [`StatisticsCollector`].
    pub fn new(search: &'a Search, corpus: &Statistics) -> Self {
        let window = if let Query::Rrf(rrf) = &search.query { rrf.window } else { 0 };
        Self {
            search,
            bm25: Bm25::new(search.query.text().unwrap_or(&TextQuery::default()), corpus),
            matches: 0,
            facets: Facets::new(&search.facets),
            best: TopK::new(search.k),
            sorted: TopK::new(search.k),
            by_text: TopK::new(window),
            by_vector: TopK::new(window),
        }
    }

    pub fn add(&mut self, document: &Analyzed) {
        if self.search.filter.as_ref().is_some_and(|filter| !passes(filter, document)) {
            return;
        }
        let key = |score| RankKey { score, id: document.document.id.clone() };
        match &self.search.query {
            Query::Ranked(Ranking::Sorted(sort)) => self.add_sorted(sort, &document.document),
            Query::Ranked(ranking) => {
                if let Some(score) = self.score(ranking, document) {
                    self.facets.add(&document.document);
                    self.add_match(key(score));
                }
            }
            Query::Rrf(rrf) => {
                self.by_text.extend(self.text_score(&rrf.text, document).map(key));
                self.by_vector.extend(vector_score(&rrf.vector, document).map(key));
            }
        }
    }

    /// Merges in a collector of the same search that saw other documents of the same snapshot. This
    /// lets several threads share a pass.
    pub fn merge(&mut self, other: Self) {
        self.matches += other.matches;
        self.facets.merge(other.facets);
        self.best.extend(other.best.keys);
        self.sorted.extend(other.sorted.keys);
        self.by_text.extend(other.by_text.keys);
        self.by_vector.extend(other.by_vector.keys);
    }

    pub fn finish(mut self) -> Expected {
        if let Query::Rrf(rrf) = &self.search.query {
            let by_text = self.by_text.ranks();
            let by_vector = self.by_vector.ranks();
            for id in by_text.keys().chain(by_vector.keys()).collect::<BTreeSet<_>>() {
                let score = score::rrf(rrf.constant, by_text.get(id).copied(), by_vector.get(id).copied());
                self.add_match(RankKey { score, id: id.clone() });
            }
        }
        let sorts = self.sorted.keys.iter().map(SortPosition::returned).collect();
        let sorted = self.sorted.keys.into_iter().map(|place| RankKey { score: Score::ZERO, id: place.id });
        let hits = self.best.keys.into_iter().chain(sorted).collect();
        Expected { hits, count: self.matches, details: Details { sorts, facets: self.facets.finish() } }
    }

    fn add_sorted(&mut self, sort: &Sort, document: &Document) {
        self.matches += 1;
        self.facets.add(document);
        let Search { after, after_sort, .. } = self.search;
        let after = after.as_ref().map(|after| SortPosition::new(sort, after_sort.clone(), after.id.clone()));
        let place = SortPosition::of(sort, document);
        if after.is_none_or(|after| place > after) {
            self.sorted.extend([place]);
        }
    }

    fn add_match(&mut self, key: RankKey) {
        self.matches += 1;
        if self.search.after.as_ref().is_none_or(|after| key > *after) {
            self.best.extend([key]);
        }
    }

    /// The document's score, or `None` if it does not match.
    fn score(&self, ranking: &Ranking, document: &Analyzed) -> Option<Score> {
        match ranking {
            Ranking::Listing | Ranking::Sorted(_) => Some(Score::ZERO),
            Ranking::Text(text) => self.text_score(text, document),
            Ranking::Vector(vector) => vector_score(vector, document),
            Ranking::Sum { text, vector, weights } => {
                match (self.text_score(text, document), vector_score(vector, document)) {
                    (None, None) => None,
                    (text, vector) => {
                        Some(score::sum(*weights, text.unwrap_or(Score::ZERO), vector.unwrap_or(Score::ZERO)))
                    }
                }
            }
        }
    }

    fn text_score(&self, query: &TextQuery, document: &Analyzed) -> Option<Score> {
        let frequencies = frequencies(query, document);
        let length = document.tokens.len() as u32;
        let units = frequencies.iter().map(|(&term, &tf)| self.bm25.units(term, tf, length)).sum();
        (!frequencies.is_empty()).then(|| score::text(units))
    }
}

fn vector_score(query: &[f32], document: &Analyzed) -> Option<Score> {
    document.document.vector.as_ref().map(|vector| score::vector(query, vector))
}

/// Keeps the smallest `limit` keys of all that it is given.
#[derive(Clone, Debug)]
struct TopK<K> {
    limit: usize,
    keys: BTreeSet<K>,
}

impl<K: Ord> TopK<K> {
    fn new(limit: u32) -> Self {
        Self { limit: limit as usize, keys: BTreeSet::new() }
    }

    fn extend(&mut self, keys: impl IntoIterator<Item = K>) {
        for key in keys {
            self.keys.insert(key);
            if self.keys.len() > self.limit {
                self.keys.pop_last();
            }
        }
    }
}

impl TopK<RankKey> {
    fn ranks(&self) -> BTreeMap<DocId, u32> {
        self.keys.iter().map(|key| key.id.clone()).zip(1..).collect()
    }
}
