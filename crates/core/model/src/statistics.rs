//! The statistics of a corpus that BM25 scores with, and the form in which a receipt states them.
//! A receipt's copy lets a text search be scored in the same way after a purge has removed some of
//! the snapshot's documents.

use serde::{Deserialize, Serialize};

/// The statistics that BM25 needs at one snapshot, either for one shard or summed over all shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Statistics {
    pub documents: u64,
    pub tokens: u64,
    /// The document frequency of each of the query's terms, in the query's order.
    pub holding: Vec<u64>,
    /// The [fingerprint](crate::Filter::related_fingerprint) of the values that the filter's `related`
    /// clauses stand for. No score uses it. It is here because it too is summed over all shards,
    /// and the proof checks it against their shares in the same way.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub related: u64,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

impl Statistics {
    pub fn add(&mut self, share: &Statistics) {
        self.documents += share.documents;
        self.tokens += share.tokens;
        self.related = self.related.wrapping_add(share.related);
        self.holding.resize(self.holding.len().max(share.holding.len()), 0);
        for (sum, holding) in self.holding.iter_mut().zip(&share.holding) {
            *sum += holding;
        }
    }
}

/// The [`Statistics`] that a receipt states.
///
/// Before version 7 they counted documents that the caller could not see. A term's frequency was then withheld unless a
/// visible document held the term, as no score depends on it otherwise. If all were, so were the other two numbers, as 0.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StatedStatistics {
    pub documents: u64,
    pub tokens: u64,
    /// The document frequency of each of the query's terms, or `None` where it is withheld.
    pub holding: Vec<Option<u64>>,
    /// Whether they count only [some](crate::TextQuery::among) of the snapshot's documents.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub are_of_a_part: bool,
}

impl StatedStatistics {
    /// Withholds the document frequency of each term that is not `visible`.
    pub fn within(mut self, visible: &[bool]) -> Self {
        for (term, holding) in self.holding.iter_mut().enumerate() {
            holding.take_if(|_| visible.get(term) != Some(&true));
        }
        if self.states_no_term() { Self { holding: self.holding, ..Self::default() } } else { self }
    }

    fn states_no_term(&self) -> bool {
        self.holding.iter().all(Option::is_none)
    }

    /// Whether these could be the statistics of a snapshot that had the documents counted in
    /// `remaining`, and `purged` others whose content is unknown.
    pub fn is_consistent_with(&self, remaining: &Statistics, purged: u64) -> bool {
        let unknown = self.documents.saturating_sub(remaining.documents).min(purged);
        let fits = |(stated, &left): (&Option<u64>, &u64)| {
            stated.is_none_or(|all| (left..=left + unknown).contains(&all))
        };
        let sizes_are_withheld =
            !self.are_of_a_part && self.states_no_term() && self.documents == 0 && self.tokens == 0;
        let sizes_fit = self.documents == remaining.documents + unknown
            && (self.are_of_a_part || unknown == purged)
            && (self.tokens == remaining.tokens || unknown > 0 && self.tokens > remaining.tokens);
        (sizes_are_withheld || sizes_fit)
            && self.holding.len() == remaining.holding.len()
            && self.holding.iter().zip(&remaining.holding).all(fits)
    }

    /// The statistics to score with. A withheld frequency counts as 0, which gives its term the
    /// highest weight. If a candidate did hold that term, it would rise in the ranking and be
    /// noticed instead of staying hidden.
    pub fn for_scoring(&self) -> Statistics {
        let holding = self.holding.iter().map(|holding| holding.unwrap_or(0)).collect();
        Statistics { documents: self.documents, tokens: self.tokens, holding, related: 0 }
    }
}

impl From<Statistics> for StatedStatistics {
    fn from(Statistics { documents, tokens, holding, .. }: Statistics) -> Self {
        Self { documents, tokens, holding: holding.into_iter().map(Some).collect(), are_of_a_part: false }
    }
}
