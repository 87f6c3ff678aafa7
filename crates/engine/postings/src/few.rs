//! Ranks a small segment in which only a few documents could reach the threshold.
//!
//! A [`Scorer`](crate::Scorer) opens every term's list and works out its bounds, which in a small segment costs more than
//! the ranking does. This goes by the terms' [ceilings](TermWeight::ceiling) alone. It reads the short lists that every
//! winner must be in, and opens each other list only if a candidate is still left.

use std::cmp::Reverse;

use tideline_container::FileRange;
use tideline_model::Result;
use tideline_model::score::Bm25;

use crate::list::{BLOCK, DecodedBlock};
use crate::weight::{Norm, TermWeight};
use crate::{DocSet, Postings, Scored, Term};

/// With more candidates, the bounds of blocks and the scorer's SIMD repay their cost.
const MOST_CANDIDATES: usize = 2 * BLOCK;
/// Each term passes over all candidates.
const MOST_TERMS: usize = 32;

/// How to find the documents that reach a threshold.
pub struct FewCandidates<'a> {
    /// The terms that the segment has. Each winner holds one of the first `read`.
    terms: Vec<WeighedTerm<'a>>,
    read: usize,
    least: u64,
}

struct WeighedTerm<'a> {
    term: &'a Term<'a>,
    weight: TermWeight,
    ceiling: u64,
    is_required: bool,
}

impl<'a> FewCandidates<'a> {
    /// The arguments are as for [`QueryLists::open`](crate::QueryLists::open), and a document needs `least` units. It is
    /// `None` if there may be many candidates.
    pub fn new(terms: &'a [Term<'a>], bm25: &Bm25, required: &[usize], least: u64) -> Option<Self> {
        if terms.len() > MOST_TERMS {
            return None;
        }
        let weigh = |(place, (term, &weight)): (usize, (&'a Term<'a>, &f32))| {
            let weight = TermWeight { weight, norm: Norm::of(bm25) };
            WeighedTerm { term, weight, ceiling: weight.ceiling(), is_required: required.contains(&place) }
        };
        let all = terms.iter().zip(&bm25.weights).enumerate().map(weigh);
        let mut terms = Vec::from_iter(all.filter(|it| it.is_required || it.term.holding() > 0));
        terms.sort_unstable_by_key(|it| Reverse(it.ceiling));
        let rarest_required =
            (0..terms.len()).filter(|&it| terms[it].is_required).min_by_key(|&it| terms[it].term.holding());
        let read = if let Some(place) = rarest_required {
            terms[..=place].rotate_right(1);
            1
        } else {
            let mut without = 0;
            let falls_short = |it: &&WeighedTerm| {
                without += it.ceiling;
                without < least
            };
            terms.len() - terms.iter().rev().take_while(falls_short).count()
        };
        let candidates: usize = terms[..read].iter().map(|it| it.term.holding() as usize).sum();
        (candidates <= MOST_CANDIDATES).then_some(Self { terms, read, least })
    }

    /// Starts to fetch the lists that it is sure to read, and returns those that would have to come from the disk.
    pub fn prefetch(&self) -> impl Iterator<Item = FileRange> {
        self.terms[..self.read]
            .iter()
            .inspect(|it| it.term.prefetch_list())
            .filter_map(|it| it.term.uncached_list())
    }

    /// Exactly what a [`Scorer`](crate::Scorer) would find in all its windows. The terms must be from `postings`.
    pub fn score(&self, postings: &Postings, allowed: &DocSet) -> Result<Vec<Scored>> {
        let (read, others) = self.terms.split_at(self.read);
        let mut found = Vec::new();
        read.iter().try_for_each(|term| term.read(postings, allowed, &mut found))?;
        if read.len() > 1 {
            found.sort_unstable_by_key(|it| it.ordinal);
            found.dedup_by(|next, kept| {
                kept.units += if next.ordinal == kept.ordinal { next.units } else { 0 };
                next.ordinal == kept.ordinal
            });
        }
        let mut later: u64 = others.iter().map(|it| it.ceiling).sum();
        for term in others {
            found.retain(|it| it.units + later >= self.least);
            if found.is_empty() {
                break;
            }
            found = term.add_to(postings, &found)?;
            later -= term.ceiling;
        }
        found.retain(|it| it.units >= self.least);
        Ok(found)
    }
}

impl WeighedTerm<'_> {
    /// Appends its `allowed` holders, with its own units.
    fn read(&self, postings: &Postings, allowed: &DocSet, found: &mut Vec<Scored>) -> Result<()> {
        let Some(mut block) = self.term.list()?.map(DecodedBlock::new) else { return Ok(()) };
        found.reserve(block.list.postings());
        for index in 0..block.list.blocks() {
            block.load(index);
            let (ordinals, frequencies) = block.postings();
            for (&ordinal, &frequency) in
                ordinals.iter().zip(frequencies).filter(|it| allowed.contains(*it.0))
            {
                found.push(Scored { ordinal, units: self.weight.units(frequency, postings.length(ordinal)) });
            }
        }
        Ok(())
    }

    /// The candidates with its units added. If it is required, those that lack it are left out.
    fn add_to(&self, postings: &Postings, candidates: &[Scored]) -> Result<Vec<Scored>> {
        let mut sums = if self.is_required { Vec::new() } else { candidates.to_vec() };
        let Some(mut block) = self.term.list()?.map(DecodedBlock::new) else { return Ok(sums) };
        block.frequencies_of(candidates.iter().map(|it| it.ordinal), |place, frequency| {
            let Scored { ordinal, units } = candidates[place];
            let sum =
                Scored { ordinal, units: units + self.weight.units(frequency, postings.length(ordinal)) };
            if self.is_required { sums.push(sum) } else { sums[place] = sum }
        });
        Ok(sums)
    }
}
