//! Lets hundreds of searches share one reading of each document.
//!
//! This is the only part of the crate that takes shortcuts, and [`crate::search`] is its slow twin. A text is read once
//! for all searches. A document is kept from a search's collector only if it lacks a word that the filter demands, or
//! if a quick upper bound on its score is below those of a full page of hits.

use tideline_model::{Document, Filter, Query, RankKey, Ranking, Score, Search, Statistics};

use crate::vocabulary::Vocabulary;
use crate::{Analyzed, HitCollector, StatisticsCollector, passes};

/// Times the two vectors' lengths, this is more than [`rough_dot`] can be wrong by. Even one sum of all
/// 8,192 possible dimensions would round by at most 8,192 x 2^-24 of that, which is half as much.
const DOT_MARGIN: f32 = 1e-3;
/// A shorter vector counts as this long, so that the margin also covers products that underflow.
const LEAST_LENGTH: f32 = 1e-15;

/// The last pass of many searches. It also counts their statistics, so that those it scores with can be checked.
#[derive(Clone)]
pub struct SharedPass<'a> {
    vocabulary: Vocabulary<'a>,
    pub members: Vec<Member<'a>>,
}

/// One search of a [`SharedPass`].
#[derive(Clone)]
pub struct Member<'a> {
    pub hits: HitCollector<'a>,
    pub counted: Statistics,
    needs_tokens: bool,
    vector_length: f32,
}

impl<'a> SharedPass<'a> {
    /// Takes each search with the statistics to score it with.
    pub fn new(searches: &[(&'a Search, Statistics)]) -> Self {
        let member = |(search, statistics): &(&'a Search, Statistics)| Member {
            hits: HitCollector::new(search, statistics),
            counted: StatisticsCollector::new(search).statistics,
            needs_tokens: search
                .filter
                .iter()
                .flat_map(Filter::clauses)
                .any(|it| matches!(it, Filter::Match(_))),
            vector_length: search.query.vector().map_or(0.0, length),
        };
        let vocabulary = Vocabulary::of(searches.iter().map(|(search, _)| *search));
        Self { vocabulary, members: searches.iter().map(member).collect() }
    }

    /// Gives a document, which may be [`Analyzed::unread`], to the searches at these places.
    pub fn add(&mut self, document: &mut Analyzed, places: impl IntoIterator<Item = usize>) {
        self.vocabulary.read(&document.document.text, document.rule);
        let longest = document.document.vectors().map(length).fold(0.0, f32::max);
        for place in places {
            let member = &mut self.members[place];
            self.vocabulary.count_document(place, document, &mut member.counted);
            if !self.vocabulary.may_pass(place) {
                continue;
            }
            if member.needs_tokens {
                document.read();
            }
            if member.hits.search.filter.as_ref().is_none_or(|filter| passes(filter, document)) {
                let by_text =
                    member.hits.text_score(self.vocabulary.frequencies(place), self.vocabulary.length);
                member.add(&document.document, by_text, longest);
            }
        }
    }

    /// Merges in a pass of the same searches over other documents.
    pub fn merge(&mut self, other: Self) {
        for (own, other) in self.members.iter_mut().zip(other.members) {
            own.hits.merge(other.hits);
            own.counted.add(&other.counted);
        }
    }
}

impl Member<'_> {
    fn add(&mut self, document: &Document, by_text: Option<Score>, longest: f32) {
        let (hits, query) = (&self.hits, self.hits.search.query.vector());
        let margin = DOT_MARGIN * self.vector_length * longest;
        let bound = query.and_then(|query| upper_bound(query, document, margin));
        let is_below = |score, last: Option<&RankKey>| last.is_some_and(|last| score < Some(last.score));
        match &hits.search.query {
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_)) => {}
            Query::Ranked(ranking) if bound.is_some() || query.is_none() => {
                let at_most = HitCollector::score(ranking, by_text, bound);
                if is_below(at_most, hits.best.last_if_full()) {
                    return at_most.into_iter().for_each(|_| self.hits.count(document));
                }
            }
            Query::Rrf(_)
                if bound.is_some() && is_below(bound, hits.by_vector.last_if_full().map(|it| &it.0)) =>
            {
                return self.hits.add_scored(document, by_text, None);
            }
            Query::Ranked(_) | Query::Rrf(_) => {}
        }
        self.hits.add_scored(document, by_text, query.and_then(|query| document.vector_score(query)));
    }
}

/// It is `None` if the document has no vector, or if the vectors are so long that the sums could overflow.
fn upper_bound(query: &[f32], document: &Document, margin: f32) -> Option<Score> {
    let vectors = document.vectors().filter(|_| (4.0 * margin / DOT_MARGIN).is_finite());
    vectors.map(|vector| Score::new(rough_dot(query, vector) + margin)).max()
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

fn length(vector: &[f32]) -> f32 {
    rough_dot(vector, vector).sqrt().max(LEAST_LENGTH)
}
