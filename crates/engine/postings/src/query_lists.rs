//! The posting lists of one query in one segment, opened once for all the scorers that need them.

use std::borrow::Cow;

use tideline_model::score::Bm25;
use tideline_model::{Result, Statistics, TextQuery};

use crate::block_bounds::BlockBounds;
use crate::cursor::{Cursor, RankedTerm};
use crate::dictionary::TermEntry;
use crate::list::{DecodedBlock, List};
use crate::long_lists::LongPlace;
use crate::weight::{Norm, TermWeight};
use crate::{DocSet, Postings, Term};

/// The lists, in the order in which MaxScore takes them. It borrows nothing, so a search can keep it.
#[derive(Default)]
pub struct QueryLists(Vec<OpenList>);

struct OpenList {
    entry: TermEntry,
    /// The term's place in the query.
    place: usize,
    long: Option<LongPlace>,
    /// The list's checked bytes, unless the index has them in memory, and its bounds, unless it is long.
    copy: Option<Vec<u8>>,
    bounds: BlockBounds,
    term: RankedTerm,
}

impl QueryLists {
    /// `terms` are the query's, in its order, as looked up in `postings`. `required` has the ascending places of
    /// those that every match must hold.
    pub fn open(postings: &Postings, terms: &[Term], bm25: &Bm25, required: &[usize]) -> Result<Self> {
        if Self::ceiling(terms, bm25, required).is_none() {
            return Ok(Self::default());
        }
        let (own, norm) = (own_norm(postings), Norm::of(bm25));
        let scale = BlockBounds::scale(own, norm);
        let mut lists = Vec::with_capacity(terms.len());
        for (place, (term, &weight)) in terms.iter().zip(&bm25.weights).enumerate() {
            let Some(entry) = term.entry() else { continue };
            let is_required = required.binary_search(&place).is_ok();
            let weight = TermWeight { weight, norm };
            let term = RankedTerm { weight, scale, bound: 0, bound_of_one: 0, later: 0, is_required };
            lists.push(OpenList::new(postings, entry, place, own, term)?);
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

    /// About the most memory that opening these terms' lists takes, with a scorer of them.
    pub fn memory_to_score(terms: &[Term]) -> usize {
        let own = size_of::<OpenList>() + 2 * size_of::<Cursor>();
        terms.iter().filter_map(Term::entry).map(|entry| own + entry.list.len()).sum()
    }

    /// The most units that a document can get, as far as is known without opening a list, or `None` if none matches.
    pub fn ceiling(terms: &[Term], bm25: &Bm25, required: &[usize]) -> Option<u64> {
        let present = terms.iter().zip(&bm25.weights).filter(|(term, _)| term.entry().is_some());
        let bounds = present.map(|(_, &weight)| TermWeight { weight, norm: Norm::of(bm25) }.ceiling());
        required.iter().all(|&place| terms[place].entry().is_some()).then(|| bounds.reduce(|a, b| a + b))?
    }

    pub fn heap_bytes(&self) -> usize {
        let own = |it: &OpenList| it.copy.as_ref().map_or(0, Vec::capacity) + it.bounds.heap_bytes();
        size_of_val(&self.0[..]) + self.0.iter().map(own).sum::<usize>()
    }

    /// Visits each pair of a term and one of some ascending ordinals that holds it, with their places and the frequency.
    pub fn frequencies(
        &self,
        postings: &Postings,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, usize, u32),
    ) -> Result<()> {
        self.0.iter().try_for_each(|open| {
            let visit = |nth, frequency| visit(open.place, nth, frequency);
            DecodedBlock::new(open.list(postings)?).frequencies_of(ordinals.iter().copied(), visit);
            Ok(())
        })
    }

    pub(crate) fn cursors<'a>(&'a self, postings: &'a Postings) -> Result<Vec<Cursor<'a>>> {
        let mut cursors = Vec::with_capacity(self.0.len());
        for open in &self.0 {
            let kept =
                |place| postings.long_lists.bounds(place, || unreachable!("opening the list made them"));
            let bounds = open.long.map_or(&open.bounds, kept);
            cursors.push(Cursor::new(open.list(postings)?, bounds, &open.term, postings.documents()));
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
    /// This works out the term's bounds. `own` is the segment's norm.
    fn new(
        postings: &Postings,
        entry: &TermEntry,
        place: usize,
        own: Norm,
        term: RankedTerm,
    ) -> Result<Self> {
        let (long, list) = (postings.long_lists.place_of(entry), postings.list_of(entry)?);
        let bounds = if long.is_some() { BlockBounds::default() } else { BlockBounds::of(&list, own) };
        let kept = |place| postings.long_lists.bounds(place, || BlockBounds::of(&list, own));
        let bound = term.weight.damped(term.scale * long.map_or(&bounds, kept).least_damping());
        let term = RankedTerm { bound, bound_of_one: bound.min(term.weight.units(1, 0)), ..term };
        Ok(Self { entry: entry.clone(), place, long, copy: list.into_copy(), bounds, term })
    }

    #[inline]
    fn list<'a>(&'a self, postings: &'a Postings) -> Result<List<'a>> {
        match (&self.copy, self.long) {
            (Some(copy), _) => Ok(List::new(&self.entry, Cow::Borrowed(copy))),
            (None, Some(place)) => Ok(List::new(&self.entry, postings.long_lists.copy(place).into())),
            (None, None) => postings.list_of(&self.entry),
        }
    }
}

/// The norm under the segment's own statistics.
pub(crate) fn own_norm(postings: &Postings) -> Norm {
    let (documents, tokens) = (postings.documents().into(), postings.tokens());
    Norm::of(&Bm25::new(&TextQuery::default(), &Statistics { documents, tokens, ..Statistics::default() }))
}
