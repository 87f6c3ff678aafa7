//! Looks up what the text scores of a few documents are made of, so that another node can compute them
//! with other statistics.

use tideline_model::{Error, RankKey, Result, TextQuery};
use tideline_postings::{Term, look_up};

use crate::View;

impl View {
    /// For each hit in turn: its length, and then how often it holds each of the query's terms.
    /// The hits must be from a scan of this view.
    pub fn term_counts(&self, query: &TextQuery, hits: &[RankKey]) -> Result<Vec<u32>> {
        let width = 1 + query.terms.len();
        let mut counts = vec![0; width * hits.len()];
        let mut sought = Vec::from_iter(0..hits.len());
        for (place, view) in self.segments()?.iter().enumerate() {
            let mut found = Vec::new();
            sought.retain(|&hit| {
                let visible = view.ordinal_of(hits[hit].id.as_str());
                found.extend(visible.map(|ordinal| (ordinal, hit * width)));
                visible.is_none()
            });
            if found.is_empty() {
                continue;
            }
            found.sort_unstable();
            let postings = view.postings();
            found.iter().for_each(|&(ordinal, row)| counts[row] = postings.length(ordinal));
            let terms: Vec<Term> = match self.known_terms(place, query) {
                Some(known) => known.collect(),
                None => look_up(query.terms.iter().map(|term| (postings, &*term.term))).collect(),
            };
            for (column, term) in (1..).zip(terms) {
                let ordinals = found.iter().map(|&(ordinal, _)| ordinal);
                term.frequencies(ordinals, |nth, frequency| counts[found[nth].1 + column] = frequency)?;
            }
        }
        match sought.first() {
            Some(&hit) => Err(Error::corrupt(format!("the hit {} can't be found by its id", hits[hit].id))),
            None => Ok(counts),
        }
    }
}
