//! Leaves out of an old snapshot's answer the documents that have been hidden from the caller since.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{AccessFilter, Digest, DocId, Filter, Report, Search, Snapshot, Subject, Value};

/// A second snapshot, by which an answer leaves documents of its own snapshot out.
///
/// A document is left out if its version in the answer's snapshot passes `filter`, and that version or a later one
/// up to `as_of` fails it. For the second test a version has all its patches up to `as_of`, so neither deleting nor
/// replacing a marked document brings it back.
#[derive(Clone, Debug, PartialEq)]
pub struct Hiding {
    pub as_of: Snapshot,
    /// The collection's hash chain at `as_of`, under its [`crate::scope_chain::ChainMask`].
    pub history: Digest,
    pub filter: AccessFilter,
    /// What the same rule leaves out as of this snapshot is left out too, and counts in no statistic. It is the `as_of` of
    /// a ranking's first page, so that all its pages have the same scores.
    pub scored_as_of: Option<Snapshot>,
}

impl Hiding {
    /// The most documents that one answer leaves out. Their ids are sent to every shard.
    pub const MAX_DOCUMENTS: usize = 100_000;
}

/// The documents that an answer leaves out.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LeftOut {
    ids: Arc<[Value]>,
    /// Those of them that the statistics don't count either.
    uncounted: Arc<[Value]>,
}

impl LeftOut {
    pub fn new(ids: impl IntoIterator<Item = DocId>) -> Self {
        Self { ids: ids.into_iter().map(|id| Value::Keyword(id.to_string())).collect(), ..Self::default() }
    }

    /// Leaves them all out of the statistics too.
    pub fn uncounted(self) -> Self {
        Self { uncounted: self.ids.clone(), ..self }
    }

    pub fn contains(&self, id: &DocId) -> bool {
        self.ids.contains(&Value::Keyword(id.to_string()))
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn and(self, others: Self) -> Self {
        let uncounted = [self.uncounted, others.uncounted].concat().into();
        Self { ids: [self.ids, others.ids].concat().into(), uncounted }
    }

    /// Makes them fail a validated filter, and each `related` in it, so that they bring in no relatives either.
    pub fn narrow(&self, filter: &mut Option<Filter>) {
        if !self.is_empty() {
            self.narrow_whole(filter.get_or_insert_with(|| Filter::And(Vec::new())));
        }
    }

    pub fn narrow_search(&self, validated: &mut Search) {
        self.narrow(&mut validated.filter);
        if let Some(text) = validated.query.text_mut().filter(|_| !self.uncounted.is_empty()) {
            let among = text.among.as_deref().cloned().into_iter().chain([none_of(&self.uncounted)]);
            text.among = Some(Filter::And(among.collect()).into());
        }
    }

    pub fn narrow_report(&self, validated: &mut Report) {
        self.narrow(&mut validated.within);
        if let Subject::Terms(terms) = &mut validated.subject
            && terms.filter.is_some()
        {
            self.narrow(&mut terms.filter);
        }
    }

    fn narrow_whole(&self, filter: &mut Filter) {
        self.narrow_related(filter);
        let parts = match std::mem::replace(filter, Filter::And(Vec::new())) {
            Filter::And(parts) => parts,
            other => vec![other],
        };
        *filter = Filter::And(parts.into_iter().chain([none_of(&self.ids)]).collect());
    }

    fn narrow_related(&self, filter: &mut Filter) {
        match filter {
            Filter::And(parts) | Filter::Or(parts) => parts.iter_mut().for_each(|it| self.narrow_related(it)),
            Filter::Not(part) => self.narrow_related(part),
            Filter::Related(related) => self.narrow_whole(&mut related.to),
            _ => {}
        }
    }
}

fn none_of(ids: &Arc<[Value]>) -> Filter {
    Filter::Not(Box::new(Filter::In { attribute: Filter::ID.into(), values: ids.clone() }))
}

impl Search {
    /// Whether this page may leave documents out, and still fit together with pages that leave out different ones. With
    /// a fingerprint it may try, since it is refused if that has changed the ranking.
    pub fn may_leave_out(&self) -> bool {
        self.fingerprint.is_some()
            || !self.needs_fingerprint()
            || (self.after.is_none() && !self.moves_hits())
    }

    /// Whether leaving a document out can do more than take hits away.
    pub fn needs_fingerprint(&self) -> bool {
        let negates_related = |it: &Filter| matches!(it, Filter::Not(part) if !part.all_related().is_empty());
        self.moves_hits() || self.filter.as_ref().is_some_and(|filter| filter.clauses().any(negates_related))
    }

    /// Rank fusion changes the others' ranks, and `collapse` promotes one.
    fn moves_hits(&self) -> bool {
        matches!(self.query, crate::Query::Rrf(_)) || self.collapse.is_some()
    }

    /// A digest that changes if leaving out more documents of the snapshot moves a hit or adds one. It depends on no
    /// document that is left out. Each `related` must have its values, and under `collapse` there must be a `count`.
    ///
    /// The innermost `related` can only lose values. If it has lost none, the same holds for the next, and in the
    /// end for the matches. So it is enough to count them.
    pub fn fingerprint_of(&self, count: Option<u64>, fused: Option<Digest>) -> Digest {
        let related = self.filter.iter().flat_map(Filter::all_related);
        let values = Vec::from_iter(related.map(|it| it.summary().map(|summary| summary.values)));
        let matches = count.filter(|_| self.collapse.is_some());
        Digest::of(&postcard::to_stdvec(&(values, matches, fused)).expect("plain data"))
    }
}
