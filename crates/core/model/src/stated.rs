//! The statistics that a receipt states, so that its text can still be scored after a purge.

use crate::Statistics;

/// A snapshot's [`Statistics`], as far as the asker may know them.
///
/// A key with a filter is not told how many documents hold a term unless one that it can see does.
/// No document that its search could match holds such a term, so that number is in none of its scores.
/// If that leaves no term at all, no score depends on any statistic, and `documents` and `tokens` are
/// withheld too, as 0. Otherwise the key could learn the size of any scope by naming it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StatedStatistics {
    pub documents: u64,
    pub tokens: u64,
    /// For each of the query's terms; `None` if it is withheld.
    pub holding: Vec<Option<u64>>,
}

impl StatedStatistics {
    /// Withholds the number for each term that is not `visible`.
    pub fn within(mut self, visible: &[bool]) -> Self {
        for (term, holding) in self.holding.iter_mut().enumerate() {
            holding.take_if(|_| visible.get(term) != Some(&true));
        }
        if self.states_no_term() { Self { holding: self.holding, ..Self::default() } } else { self }
    }

    fn states_no_term(&self) -> bool {
        self.holding.iter().all(Option::is_none)
    }

    /// Whether these can be the statistics of `remaining`'s documents and `purged` unknown others.
    pub fn is_consistent_with(&self, remaining: &Statistics, purged: u64) -> bool {
        let fits = |(stated, &left): (&Option<u64>, &u64)| {
            stated.is_none_or(|all| (left..=left + purged).contains(&all))
        };
        let sizes_are_withheld = self.states_no_term() && self.documents == 0 && self.tokens == 0;
        let sizes_fit = self.documents == remaining.documents + purged
            && (self.tokens == remaining.tokens || purged > 0 && self.tokens > remaining.tokens);
        (sizes_are_withheld || sizes_fit)
            && self.holding.len() == remaining.holding.len()
            && self.holding.iter().zip(&remaining.holding).all(fits)
    }

    /// What to score with. A withheld number counts as 0, which gives its term the most weight: if a
    /// candidate held the term after all, it would rise rather than stay out of sight.
    pub fn for_scoring(&self) -> Statistics {
        let holding = self.holding.iter().map(|holding| holding.unwrap_or(0)).collect();
        Statistics { documents: self.documents, tokens: self.tokens, holding, related: 0 }
    }
}

impl From<Statistics> for StatedStatistics {
    fn from(Statistics { documents, tokens, holding, .. }: Statistics) -> Self {
        Self { documents, tokens, holding: holding.into_iter().map(Some).collect() }
    }
}
