//! Asks a segment what it [remembers](crate::segment::recent) of a filter, and tells it.

use tideline_model::{Digest, Filter, Result};
use tideline_postings::{DocSet, Pacer};

use crate::SegmentView;
use crate::segment::recent::{Found, Key};

/// What a bitset takes beside its bits.
const SET_BYTES: usize = 64;
/// A part of a filter is hashed once for each segment, so it must be short.
const MOST_HASHED_VALUES: usize = 256;

impl SegmentView {
    /// What a filter is remembered by, unless it is as quick to evaluate as to look up.
    pub fn digest_to_remember(filter: &Filter) -> Option<Digest> {
        let is_plain = match filter {
            Filter::In { values, .. } => values.len() <= 1,
            Filter::And(parts) => parts.is_empty(),
            _ => false,
        };
        (!is_plain).then(|| filter.local_digest())
    }

    /// The visible documents that pass the filter with this digest, if they are remembered.
    pub fn recall_passing(&self, filter: Digest) -> Option<DocSet> {
        if let Found::Passing(set) = self.recall(filter)? { Some(set) } else { None }
    }

    pub fn remember_passing(&self, filter: Digest, passing: &DocSet) {
        self.remember(filter, Found::Passing(passing.unshared()));
    }

    /// Like [`Self::recall_passing`], for the result of [`Matcher::candidates`](tideline_postings::Matcher::candidates).
    pub fn recall_candidates(&self, filter: Digest) -> Option<DocSet> {
        if let Found::Candidates(set) = self.recall(filter)? { Some(set) } else { None }
    }

    pub fn remember_candidates(&self, filter: Digest, candidates: &DocSet) {
        if self.recall(filter).is_none() {
            self.remember(filter, Found::Candidates(candidates.unshared()));
        }
    }

    /// If the filter is a clause and then a `match` or a filter with one, whose result is remembered, the clause and that
    /// result. All but the first rounds of a `collapse` are so.
    pub(super) fn recall_narrowed<'f>(&self, filter: &'f Filter) -> Option<(&'f [Filter], DocSet)> {
        let Filter::And(parts) = filter else { return None };
        let (clause, [rest]) = parts.split_at_checked(1)? else { return None };
        let is_long =
            |it: &Filter| matches!(it, Filter::In { values, .. } if values.len() > MOST_HASHED_VALUES);
        let is_worth_hashing = !rest.matches().is_empty() && !rest.clauses().any(is_long);
        Some((clause, self.recall_passing(is_worth_hashing.then(|| rest.local_digest())?)?))
    }

    /// Like [`Self::passing_in_steps`], for one of a view's own segments. The filter comes with its digest.
    pub(crate) async fn passing_once(
        &self,
        filter: Option<&Filter>,
        digest: Option<Digest>,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        if let Some(passing) = digest.and_then(|digest| self.recall_passing(digest)) {
            return Ok(passing);
        }
        let passing = self.passing_in_steps(filter, pace).await?;
        digest.into_iter().for_each(|digest| self.remember_passing(digest, &passing));
        Ok(passing)
    }

    pub(crate) fn recall(&self, question: Digest) -> Option<Found> {
        let key = self.key(question);
        self.segment.recent.lock().get(key)
    }

    pub(crate) fn remember(&self, question: Digest, found: Found) {
        let bytes = match &found {
            Found::Passing(set) | Found::Candidates(set) => SET_BYTES + set.own_bytes(),
            Found::Share(_) => 0,
            Found::Census(_) => unreachable!("it has a key of its own"),
        };
        let key = self.key(question);
        self.segment.recent.lock().insert(key, found, bytes);
    }

    fn key(&self, question: Digest) -> Key {
        Key { question, snapshot: self.snapshot, run: self.visible().bounds(), visible: self.visible().len() }
    }
}
