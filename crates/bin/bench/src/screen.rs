//! Lets hundreds of searches share one reading of each document, so that their answers can be
//! checked on a hundred million documents in minutes.
//!
//! The reference reads a document's tokens once for each search. Here they are read once for all.
//! Every document is still scored for every search, by the formulas of `tideline-model`, except that
//! a vector is first tried with a quick upper bound. A document is kept from the reference only if the
//! reference has already seen enough that score higher.

use std::collections::{BTreeMap, BinaryHeap};

use rustc_hash::FxHashMap;
use tideline_model::score::{self, Bm25};
use tideline_model::{
    Document, Filter, Query, Ranking, Score, Search, Statistics, TextQuery, Value, analyzer,
};

/// Times the two vectors' lengths, this is more than [`rough_dot`] can be wrong by. Even one sum of all
/// 8,192 possible dimensions would round by at most 8,192 x 2^-24 of that, which is half as much.
const DOT_MARGIN: f32 = 1e-3;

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
    vector_length: f32,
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
                vector_length: length(query_vector(&search.query)),
                units: None,
                best: [BestScores::new(depth), BestScores::new(depth)],
            });
        }
        screen
    }

    pub fn searches_for(&mut self, document: &Document) -> Vec<usize> {
        self.searches.iter_mut().for_each(|search| search.units = None);
        let (tokens, frequencies) = self.vocabulary.read(&document.text);
        for (term, frequency) in frequencies {
            for &(search, place) in &self.vocabulary.uses[term] {
                let Screened { units, bm25, .. } = &mut self.searches[search];
                *units.get_or_insert(0) += bm25.units(place, frequency, tokens);
            }
        }
        let passed = self
            .filtered
            .iter()
            .filter_map(|(&attribute, by_value)| by_value.get(document.attributes.get(attribute)?));
        let searches = self.unfiltered.iter().chain(passed.flatten()).copied();
        let length = length(document.vector.as_deref());
        searches.filter(|&search| self.searches[search].could_return(document, length)).collect()
    }
}

impl Screened<'_> {
    /// `length` is that of the document's vector.
    fn could_return(&mut self, document: &Document, length: f32) -> bool {
        let by_text = self.units.map(score::text);
        let [first, second] = &mut self.best;
        let margin = DOT_MARGIN * self.vector_length * length;
        // The score that `total` makes of a vector score must not fall as that rises.
        let offer_vector = |best: &mut BestScores, query: &[f32], total: &dyn Fn(Score) -> Score| {
            let Some(vector) = &document.vector else { return true };
            let upper_bound = Score::new(rough_dot(query, vector) + margin);
            best.has_room_for(total(upper_bound)) && best.offer(total(score::vector(query, vector)))
        };
        match self.query {
            Query::Ranked(Ranking::Text(_)) => by_text.is_some_and(|score| first.offer(score)),
            Query::Ranked(Ranking::Vector(query)) => offer_vector(first, query, &|score| score),
            Query::Ranked(Ranking::Sum { vector, weights, .. }) => offer_vector(first, vector, &|score| {
                score::sum(*weights, by_text.unwrap_or(Score::ZERO), score)
            }),
            Query::Rrf(rrf) => {
                let is_among_texts = by_text.is_some_and(|score| first.offer(score));
                offer_vector(second, &rrf.vector, &|score| score) || is_among_texts
            }
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_)) => true,
        }
    }
}

/// Sums in f32, which is several times quicker than the exact score's f64.
fn rough_dot(a: &[f32], b: &[f32]) -> f32 {
    let (a_chunks, a_rest) = a.as_chunks::<32>();
    let (b_chunks, b_rest) = b.as_chunks::<32>();
    let mut sums = [0.0; 32];
    for (a, b) in a_chunks.iter().zip(b_chunks) {
        for lane in 0..32 {
            sums[lane] += a[lane] * b[lane];
        }
    }
    let halves: [f32; 16] = std::array::from_fn(|lane| sums[lane] + sums[lane + 16]);
    halves.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}

fn query_vector(query: &Query) -> Option<&[f32]> {
    match query {
        Query::Ranked(Ranking::Vector(vector) | Ranking::Sum { vector, .. }) => Some(vector),
        Query::Rrf(rrf) => Some(&rrf.vector),
        Query::Ranked(_) => None,
    }
}

fn length(vector: Option<&[f32]>) -> f32 {
    vector.map_or(0.0, |vector| rough_dot(vector, vector).sqrt())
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
    fn has_room_for(&self, score: Score) -> bool {
        self.heap.len() < self.limit || self.heap.peek().is_some_and(|&lowest| score.descending() <= lowest)
    }

    fn offer(&mut self, score: Score) -> bool {
        let has_room = self.has_room_for(score);
        if has_room {
            self.heap.push(score.descending());
        }
        if self.heap.len() > self.limit {
            self.heap.pop();
        }
        has_room
    }
}
