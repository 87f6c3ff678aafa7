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
//! vectors. A [`SharedPass`] does the last two for many searches at once.

mod expression;
mod facets;
mod filter;
mod history;
mod page;
mod related;
mod report;
mod several;
mod shared;
mod sort;
mod vocabulary;

use std::borrow::Borrow;
use std::collections::{BTreeMap, BTreeSet};

pub use filter::passes;
pub use history::History;
pub use related::RelatedCollector;
pub use report::{HitFamilies, ReportCounter, report};
pub use several::search_several;
pub use shared::{Member, SharedPass};
use tideline_model::score::{self, Bm25};
use tideline_model::{
    Details, DocId, Document, Query, RankKey, Ranking, Scope, Score, Search, Snapshot, Statistics, TextQuery,
    TokenRule, Value,
};
pub use vocabulary::Vocabulary;

use crate::facets::Facets;
use crate::page::Page;
use crate::sort::SortPosition;

/// A hit, and its value of the attribute that the search collapses by.
type Grouped = (RankKey, Option<Value>);

/// A document together with the tokens of its text, so that the text is analyzed only once.
#[derive(Clone, Debug)]
pub struct Analyzed {
    pub document: Document,
    pub tokens: Vec<String>,
    /// The rule of its collection, which its `text` attributes are analyzed by too.
    pub rule: TokenRule,
    /// The number of the write that upserted it. It is 0 unless the caller sets it.
    pub written: Snapshot,
}

impl Analyzed {
    pub fn new(document: Document, rule: TokenRule) -> Self {
        Self { tokens: rule.tokens(&document.text), document, rule, written: Snapshot::default() }
    }

    /// Leaves the tokens out until [`Self::read`] is called.
    pub fn unread(document: Document, rule: TokenRule) -> Self {
        Self { tokens: Vec::new(), document, rule, written: Snapshot::default() }
    }

    pub fn read(&mut self) -> &Self {
        if self.tokens.is_empty() {
            self.tokens = self.rule.tokens(&self.document.text);
        }
        self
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

/// The pass that computes the statistics behind BM25. It counts every document that the query is
/// [among](TextQuery::among), whatever the search's filter.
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
        if !is_counted(self.query, document) {
            return;
        }
        self.statistics.documents += 1;
        self.statistics.tokens += document.tokens.len() as u64;
        if let Some(query) = self.query {
            for term in frequencies(query, document).into_keys() {
                self.statistics.holding[term] += 1;
            }
        }
    }
}

/// Whether the document counts in the statistics. It may be [`Analyzed::unread`].
fn is_counted(query: Option<&TextQuery>, document: &Analyzed) -> bool {
    query.and_then(|query| query.among.as_ref()).is_none_or(|among| passes(among, document))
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
    best: Page<RankKey>,
    /// Used instead of `best` when the search has a sort.
    sorted: Page<SortPosition>,
    /// The two rankings that reciprocal rank fusion combines.
    by_text: Page<Grouped>,
    by_vector: Page<Grouped>,
}

impl<'a> HitCollector<'a> {
    /// `corpus` holds the statistics of the snapshot, from a [`StatisticsCollector`].
    pub fn new(search: &'a Search, corpus: &Statistics) -> Self {
        let window = if let Query::Rrf(rrf) = &search.query { rrf.window } else { 0 };
        let sorted_after = (search.query.sort().zip(search.after.as_ref()))
            .map(|(sort, after)| SortPosition::new(sort, search.after_sort.clone(), after.id.clone()));
        Self {
            search,
            bm25: Bm25::new(search.query.text().unwrap_or(&TextQuery::default()), corpus),
            matches: 0,
            facets: Facets::new(&search.facets),
            best: Page::new(search.k, search.after.clone()),
            sorted: Page::new(search.k, sorted_after),
            by_text: Page::new(window, None),
            by_vector: Page::new(window, None),
        }
    }

    pub fn add(&mut self, document: &Analyzed) {
        if self.search.filter.as_ref().is_some_and(|filter| !passes(filter, document)) {
            return;
        }
        let query = &self.search.query;
        let frequencies = Vec::from_iter(query.text().into_iter().flat_map(|it| frequencies(it, document)));
        let by_text = self.text_score(&frequencies, document.tokens.len() as u32);
        let by_vector = query.vector().and_then(|vector| document.document.vector_score(vector));
        self.add_scored(&document.document, by_text, by_vector);
    }

    /// Adds a document that passes the filter. A score is `None` if it doesn't match that side of the query.
    fn add_scored(&mut self, document: &Document, by_text: Option<Score>, by_vector: Option<Score>) {
        let key = |score| RankKey { score, id: document.id.clone() };
        let group = self.search.collapse.as_ref().and_then(|by| document.attributes.get(by));
        match &self.search.query {
            Query::Ranked(ranking) => {
                let Some(score) = Self::score(ranking, by_text, by_vector) else { return };
                self.count(document);
                match ranking {
                    Ranking::Sorted(sort) => self.sorted.add(SortPosition::of(sort, document), group),
                    _ => self.best.add(key(score), group),
                }
            }
            Query::Rrf(_) => {
                for (side, score) in [(&mut self.by_text, by_text), (&mut self.by_vector, by_vector)] {
                    score.into_iter().for_each(|score| side.add((key(score), group.cloned()), None));
                }
            }
        }
    }

    fn count(&mut self, document: &Document) {
        self.matches += 1;
        self.facets.add(document);
    }

    /// Adds a hit whose document can't be read, with the values that it is said to be sorted and collapsed by.
    pub fn add_unseen(&mut self, key: RankKey, sorted_by: Option<Value>, group: Option<&Value>) {
        self.matches += 1;
        match self.search.query.sort() {
            Some(sort) => self.sorted.add(SortPosition::new(sort, sorted_by, key.id), group),
            None => self.best.add(key, group),
        }
    }

    /// Merges in a collector of the same search that saw other documents of the same snapshot. This
    /// lets several threads share a pass.
    pub fn merge(&mut self, other: Self) {
        self.matches += other.matches;
        self.facets.merge(other.facets);
        self.best.merge(other.best);
        self.sorted.merge(other.sorted);
        self.by_text.merge(other.by_text);
        self.by_vector.merge(other.by_vector);
    }

    /// The two rankings that reciprocal rank fusion would combine, by text and by vector.
    pub fn into_windows(self) -> [Vec<DocId>; 2] {
        [self.by_text, self.by_vector].map(|side| side.finish().into_iter().map(|(key, _)| key.id).collect())
    }

    pub fn finish(self) -> Expected {
        self.finish_around(&Default::default())
    }

    /// Finishes as if documents that were never added held these ranks in a fusion's rankings by text and by vector.
    pub fn finish_around(mut self, taken: &[BTreeSet<u32>; 2]) -> Expected {
        if let Query::Rrf(rrf) = &self.search.query {
            let sides =
                [ranks(self.by_text, rrf.window, &taken[0]), ranks(self.by_vector, rrf.window, &taken[1])];
            for (id, (_, group)) in sides.iter().flatten().collect::<BTreeMap<_, _>>() {
                let [by_text, by_vector] = sides.each_ref().map(|side| side.get(id).map(|&(rank, _)| rank));
                let score = score::rrf(rrf.constant, by_text, by_vector);
                self.matches += 1;
                self.best.add(RankKey { score, id: id.clone() }, group.as_ref());
            }
        }
        let sorted = self.sorted.finish();
        let sorts = sorted.iter().map(SortPosition::returned).collect();
        let sorted = sorted.into_iter().map(|place| RankKey { score: Score::ZERO, id: place.id });
        let hits = self.best.finish().into_iter().chain(sorted).collect();
        Expected { hits, count: self.matches, details: Details { sorts, facets: self.facets.finish() } }
    }

    /// The document's score, or `None` if it does not match.
    fn score(ranking: &Ranking, by_text: Option<Score>, by_vector: Option<Score>) -> Option<Score> {
        match ranking {
            Ranking::Listing | Ranking::Sorted(_) => Some(Score::ZERO),
            Ranking::Text(_) => by_text,
            Ranking::Vector(_) => by_vector,
            Ranking::Sum { weights, .. } => by_text.or(by_vector).map(|_| {
                score::sum(*weights, by_text.unwrap_or(Score::ZERO), by_vector.unwrap_or(Score::ZERO))
            }),
        }
    }

    fn text_score(&self, frequencies: &[(usize, u32)], length: u32) -> Option<Score> {
        let units = frequencies.iter().map(|&(term, tf)| self.bm25.units(term, tf, length)).sum();
        (!frequencies.is_empty()).then(|| score::text(units))
    }
}

/// The rank of each document in one side of a fusion, from 1, and its group.
fn ranks(side: Page<Grouped>, window: u32, taken: &BTreeSet<u32>) -> BTreeMap<DocId, (u32, Option<Value>)> {
    let free = (1..=window).filter(|rank| !taken.contains(rank));
    side.finish().into_iter().zip(free).map(|((key, group), rank)| (key.id, (rank, group))).collect()
}
