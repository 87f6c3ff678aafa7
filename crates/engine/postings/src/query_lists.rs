//! The posting lists of one query in one segment, opened once for all the scorers that need them.

use std::borrow::Cow;

use tideline_model::score::Bm25;
use tideline_model::{Result, Statistics, TextQuery};

use crate::block_bounds::BlockBounds;
use crate::cursor::{Cursor, RankedTerm};
use crate::dictionary::TermEntry;
use crate::list::List;
use crate::weight::{Norm, TermWeight};
use crate::{DocSet, Postings, Term};

/// The lists, in the order in which MaxScore takes them. It borrows nothing, so a search can keep it.
#[derive(Default)]
pub struct QueryLists(Vec<OpenList>);

struct OpenList {
    entry: TermEntry,
    /// The list's checked bytes and its bounds, unless the index keeps them in memory.
    copy: Option<Vec<u8>>,
    bounds: Option<BlockBounds>,
    term: RankedTerm,
}

impl QueryLists {
    /// `terms` are the query's, in its order, as looked up in `postings`. `required` has the ascending places of
    /// those that every match must hold.
    pub fn open(postings: &Postings, terms: &[Term], bm25: &Bm25, required: &[usize]) -> Result<Self> {
        let is_absent = |term: &Term| term.entry().is_none();
        if terms.iter().all(is_absent) || required.iter().any(|&place| is_absent(&terms[place])) {
            return Ok(Self::default());
        }
        let norm = Norm::of(bm25);
        let scale = BlockBounds::scale(own_norm(postings), norm);
        let mut lists = Vec::with_capacity(terms.len());
        for (place, (term, &weight)) in terms.iter().zip(&bm25.weights).enumerate() {
            let Some(entry) = term.entry() else { continue };
            let is_required = required.binary_search(&place).is_ok();
            lists.push(OpenList::new(postings, entry, TermWeight { weight, norm }, scale, is_required)?);
        }
        let weigh = |a: &OpenList, b: &OpenList| u128::from(a.term.bound) * b.entry.postings as u128;
        lists.sort_unstable_by(|a, b| weigh(b, a).cmp(&weigh(a, b)));
        let mut later = 0;
        for OpenList { term, .. } in lists.iter_mut().rev() {
            term.later = later;
            later += term.bound;
        }
        Ok(Self(lists))
    }

    /// Whether the segment holds none of the terms, or lacks a required one.
    pub fn match_nothing(&self) -> bool {
        self.0.is_empty()
    }

    pub fn heap_bytes(&self) -> usize {
        let own = |it: &OpenList| {
            it.copy.as_ref().map_or(0, Vec::capacity) + it.bounds.as_ref().map_or(0, BlockBounds::heap_bytes)
        };
        size_of_val(&self.0[..]) + self.0.iter().map(own).sum::<usize>()
    }

    pub(crate) fn cursors<'a>(&'a self, postings: &'a Postings) -> Result<Vec<Cursor<'a>>> {
        let mut cursors = Vec::with_capacity(self.0.len());
        for OpenList { entry, copy, bounds, term } in &self.0 {
            let list = match copy {
                Some(copy) => List::new(entry, Cow::Borrowed(copy)),
                None => postings.list_of(entry)?,
            };
            let bounds = bounds.as_ref().or_else(|| kept_bounds(postings, entry, &list));
            cursors.push(Cursor::new(
                list,
                bounds.expect("the index keeps them"),
                term,
                postings.documents(),
            ));
        }
        Ok(cursors)
    }

    /// The bitsets of the required terms that are common, but that most documents lack. The first required list is
    /// read, and so needs none.
    pub(crate) fn holders_of_required<'a>(&self, postings: &'a Postings) -> Result<Vec<&'a DocSet>> {
        let required = self.0.iter().filter(|it| it.term.is_required).skip(1);
        let telling = required.filter(|it| 2 * it.entry.postings < postings.documents() as usize);
        telling.filter_map(|it| postings.common_holders(&it.entry).transpose()).collect()
    }
}

impl OpenList {
    fn new(
        postings: &Postings,
        entry: &TermEntry,
        weight: TermWeight,
        scale: f32,
        is_required: bool,
    ) -> Result<Self> {
        let list = postings.list_of(entry)?;
        let mut bounds = None;
        let least_damping = kept_bounds(postings, entry, &list)
            .unwrap_or_else(|| bounds.insert(BlockBounds::of(&list, own_norm(postings))))
            .least_damping();
        let bound = weight.damped(scale * least_damping);
        let bound_of_one = bound.min(weight.units(1, 0));
        let term = RankedTerm { weight, scale, bound, bound_of_one, later: 0, is_required };
        Ok(Self { entry: entry.clone(), copy: list.into_copy(), bounds, term })
    }
}

fn kept_bounds<'a>(postings: &'a Postings, entry: &TermEntry, list: &List) -> Option<&'a BlockBounds> {
    list.has_frontiers()
        .then(|| postings.common.bounds(entry, || BlockBounds::of(list, own_norm(postings))))?
}

/// The norm under the segment's own statistics.
pub(crate) fn own_norm(postings: &Postings) -> Norm {
    let (documents, tokens) = (postings.documents().into(), postings.tokens());
    Norm::of(&Bm25::new(&TextQuery::default(), &Statistics { documents, tokens, ..Statistics::default() }))
}
