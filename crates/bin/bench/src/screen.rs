//! Lets hundreds of searches share one reading of each document, so that their answers can be
//! checked on a hundred million documents in minutes.
//!
//! The reference reads a document's tokens once for each search. Here they are read once for all.
//! Every document still gets its exact score for every search, by the formulas of `tideline-model`.
//! It is kept from the reference only if the reference has already seen enough that score higher.

use std::collections::{BTreeMap, BinaryHeap};

use rustc_hash::FxHashMap;
use tideline_model::score::{self, Bm25};
use tideline_model::{
    Document, Filter, Query, Ranking, Score, Search, Statistics, TextQuery, Value, analyzer,
};

/// The terms of all the searches, numbered.
pub struct Vocabulary<'a> {
    numbers: FxHashMap<&'a str, usize>,
    /// For each term, the searches that have it, and its place in the query of each.
    uses: Vec<Vec<(usize, usize)>>,
}

/// The statistics of some documents, for every term of a vocabulary.
#[derive(Clone)]
pub struct VocabularyStatistics(Statistics);

impl<'a> Vocabulary<'a> {
    pub fn of(searches: &[&'a Search]) -> Self {
        let mut vocabulary = Self { numbers: FxHashMap::default(), uses: Vec::new() };
        for (search, query) in searches.iter().map(|search| search.query.text()).enumerate() {
            for (place, term) in query.iter().flat_map(|query| &query.terms).enumerate() {
                let number = *vocabulary.numbers.entry(&term.term).or_insert(vocabulary.uses.len());
                vocabulary.uses.resize(vocabulary.numbers.len(), Vec::new());
                vocabulary.uses[number].push((search, place));
            }
        }
        vocabulary
    }

    pub fn no_counts(&self) -> VocabularyStatistics {
        VocabularyStatistics(Statistics { holding: vec![0; self.uses.len()], ..Statistics::default() })
    }

    pub fn count(&self, text: &str, VocabularyStatistics(counts): &mut VocabularyStatistics) {
        let (length, frequencies) = self.read(text);
        counts.documents += 1;
        counts.tokens += u64::from(length);
        frequencies.into_iter().for_each(|(term, _)| counts.holding[term] += 1);
    }

    pub fn statistics(
        &self,
        VocabularyStatistics(counts): &VocabularyStatistics,
        search: &Search,
    ) -> Statistics {
        let terms = search.query.text().into_iter().flat_map(|query| &query.terms);
        let holding = terms.map(|term| counts.holding[self.numbers[&*term.term]]).collect();
        Statistics { holding, ..*counts }
    }

    /// The text's length in tokens, and how often it has each term of the vocabulary that it has at all.
    fn read(&self, text: &str) -> (u32, Vec<(usize, u32)>) {
        let mut length = 0;
        let mut terms = Vec::with_capacity(text.len() / 4);
        analyzer::for_each_token(text, |token, _| {
            length += 1;
            terms.extend(self.numbers.get(token).copied());
        });
        terms.sort_unstable();
        (length, terms.chunk_by(usize::eq).map(|run| (run[0], run.len() as u32)).collect())
    }
}

/// Says for which searches a document could be a hit, given the documents before it.
#[derive(Clone)]
pub struct Screen<'a> {
    vocabulary: &'a Vocabulary<'a>,
    searches: Vec<Screened<'a>>,
    unfiltered: Vec<usize>,
    /// By the attribute and the value that they ask for.
    filtered: BTreeMap<&'a str, BTreeMap<&'a Value, Vec<usize>>>,
}

#[derive(Clone)]
struct Screened<'a> {
    query: &'a Query,
    bm25: Bm25,
    /// The text score of the current document, if it has any of the terms.
    units: Option<u64>,
    /// Rank fusion uses both, for its two sides.
    best: [BestScores; 2],
}

impl<'a> Screen<'a> {
    /// The searches must be those of a `Mix`, which filters by one value at most and never pages.
    pub fn new(vocabulary: &'a Vocabulary, searches: &[&'a Search], statistics: &[Statistics]) -> Self {
        let mut screen =
            Self { vocabulary, searches: Vec::new(), unfiltered: Vec::new(), filtered: BTreeMap::new() };
        for (number, (search, statistics)) in searches.iter().zip(statistics).enumerate() {
            assert!(search.after.is_none() && search.scope.is_none(), "a mix has no pages and no scopes");
            let group = match &search.filter {
                None => &mut screen.unfiltered,
                Some(Filter::In { attribute, values }) if values.len() == 1 => {
                    screen.filtered.entry(attribute).or_default().entry(&values[0]).or_default()
                }
                Some(other) => panic!("a mix has no filter like {other:?}"),
            };
            group.push(number);
            let depth = if let Query::Rrf(rrf) = &search.query { rrf.window } else { search.k };
            screen.searches.push(Screened {
                query: &search.query,
                bm25: Bm25::new(search.query.text().unwrap_or(&TextQuery::default()), statistics),
                units: None,
                best: [BestScores::new(depth), BestScores::new(depth)],
            });
        }
        screen
    }

    pub fn searches_for(&mut self, document: &Document) -> Vec<usize> {
        self.searches.iter_mut().for_each(|search| search.units = None);
        let (length, frequencies) = self.vocabulary.read(&document.text);
        for (term, frequency) in frequencies {
            for &(search, place) in &self.vocabulary.uses[term] {
                let Screened { units, bm25, .. } = &mut self.searches[search];
                *units.get_or_insert(0) += bm25.units(place, frequency, length);
            }
        }
        let passed = self
            .filtered
            .iter()
            .filter_map(|(&attribute, by_value)| by_value.get(document.attributes.get(attribute)?));
        let searches = self.unfiltered.iter().chain(passed.flatten()).copied();
        searches.filter(|&search| self.searches[search].could_return(document)).collect()
    }
}

impl Screened<'_> {
    fn could_return(&mut self, document: &Document) -> bool {
        let by_text = self.units.map(score::text);
        let by_vector = |query: &[f32]| document.vector.as_ref().map(|vector| score::vector(query, vector));
        let [first, second] = &mut self.best;
        match self.query {
            Query::Ranked(Ranking::Text(_)) => first.offer(by_text),
            Query::Ranked(Ranking::Vector(vector)) => first.offer(by_vector(vector)),
            Query::Ranked(Ranking::Sum { vector, weights, .. }) => {
                let sum = |by_vector| score::sum(*weights, by_text.unwrap_or(Score::ZERO), by_vector);
                by_vector(vector).is_none_or(|by_vector| first.offer(Some(sum(by_vector))))
            }
            // Both sides must see the document, so this `|` does not stop early.
            Query::Rrf(rrf) => first.offer(by_text) | second.offer(by_vector(&rrf.vector)),
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_)) => true,
        }
    }
}

/// The highest scores so far, as [`Score::descending`] numbers, so that the heap's top is the lowest.
#[derive(Clone)]
struct BestScores {
    limit: usize,
    heap: BinaryHeap<u32>,
}

impl BestScores {
    fn new(limit: u32) -> Self {
        Self { limit: limit as usize, heap: BinaryHeap::new() }
    }

    /// False if `limit` documents scored strictly higher. A tie is left for the reference to decide.
    fn offer(&mut self, score: Option<Score>) -> bool {
        let Some(score) = score.map(Score::descending) else { return false };
        if self.heap.len() == self.limit {
            if self.heap.peek().is_some_and(|&lowest| score > lowest) {
                return false;
            }
            self.heap.pop();
        }
        self.heap.push(score);
        true
    }
}
