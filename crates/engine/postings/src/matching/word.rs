//! A word of an expression, resolved to the terms of one segment that it stands for.

use std::collections::BTreeMap;

use tideline_model::{Held, Pattern, Result};

use super::LIST_EFFORT;
use super::fitting::for_each_fitting;
use crate::dictionary::TermEntry;
use crate::doc_set::DocSetBuilder;
use crate::pages::PageBuffer;
use crate::{DocSet, Pacer, Postings};

/// Documents are few if they lie within one in this many of their segment's.
const DOCUMENTS_PER_FEW: u32 = 32;
/// What a counted token takes in a map, beside its bytes.
const COUNTED_TOKEN_BYTES: usize = 80;

/// The terms of one segment that a word of an expression stands for. A wildcard may stand for many.
#[derive(Default)]
pub struct Word {
    listed: Vec<TermEntry>,
    /// Patterns with too many terms to remember. Their terms are looked up again each time, for these documents.
    unlisted: Vec<(Pattern, DocSet)>,
    terms: usize,
    postings: usize,
}

impl Word {
    /// Adds the terms that fit the pattern, or at least those that a member of `within` holds. If there are at most
    /// `room` of them they are remembered, and `room` is reduced accordingly. A word that `is_placed` has its lists opened
    /// again and again, for their positions. So it first drops those that a few documents don't need.
    pub async fn add(
        &mut self,
        postings: &Postings,
        pattern: &Pattern,
        (within, is_placed): (&DocSet, bool),
        room: &mut usize,
        pace: &mut Pacer,
    ) -> Result<()> {
        if let Pattern::Term(term) = pattern {
            if let Some(entry) = postings.dictionary.get(term) {
                self.count(&entry);
                self.listed.push(entry);
            }
            pace.spend(LIST_EFFORT).await;
            return Ok(());
        }
        let listed_before = self.listed.len();
        let terms_before = self.terms;
        let is_sifted =
            is_placed && within.bounds().len() <= (postings.documents() / DOCUMENTS_PER_FEW) as usize;
        let mut buffer = PageBuffer::default();
        let mut add = |_: &str, entry: TermEntry| {
            let effort = if is_sifted { LIST_EFFORT + entry.postings.min(within.bounds().len()) } else { 0 };
            if is_sifted && postings.count_holders(&entry, within, &mut buffer)? == 0 {
                return Ok(effort);
            }
            self.count(&entry);
            if self.listed.len() - listed_before < *room {
                self.listed.push(entry);
            }
            Ok(effort)
        };
        for_each_fitting(postings, pattern, within, pace, &mut add).await?;
        match room.checked_sub(self.terms - terms_before) {
            Some(rest) => *room = rest,
            None => {
                self.listed.truncate(listed_before);
                self.listed.shrink_to_fit();
                self.unlisted.push((pattern.clone(), within.clone()));
            }
        }
        Ok(())
    }

    fn count(&mut self, entry: &TermEntry) {
        self.terms += 1;
        self.postings += entry.postings;
    }

    pub fn terms(&self) -> usize {
        self.terms
    }

    pub fn heap_bytes(&self) -> usize {
        let unlisted =
            self.unlisted.iter().map(|(_, within)| size_of::<(Pattern, DocSet)>() + within.own_bytes());
        size_of::<TermEntry>() * self.listed.capacity() + unlisted.sum::<usize>()
    }

    /// Its term, if it stands for just one.
    pub fn only_term(&self) -> Option<&TermEntry> {
        self.listed.first().filter(|_| self.terms == 1)
    }

    /// The total number of postings of all its terms, which is an upper bound on the documents that
    /// hold the word.
    pub fn postings(&self) -> usize {
        self.postings
    }

    /// Calls `visit` for each term. `visit` returns the effort that it took.
    pub async fn for_each_term(
        &self,
        postings: &Postings,
        pace: &mut Pacer,
        mut visit: impl FnMut(&TermEntry) -> Result<usize>,
    ) -> Result<()> {
        for entry in &self.listed {
            let effort = visit(entry)?;
            pace.spend(effort).await;
        }
        for (pattern, within) in &self.unlisted {
            for_each_fitting(postings, pattern, within, pace, |_, entry| visit(&entry)).await?;
        }
        Ok(())
    }

    /// The members of `within` that hold any of the terms.
    pub async fn holders(&self, postings: &Postings, within: &DocSet, pace: &mut Pacer) -> Result<DocSet> {
        if self.terms == 0 {
            return Ok(DocSet::default());
        }
        if let Some(entry) = self.only_term()
            && let Some(holders) = postings.common_holders(entry)?
        {
            return Ok(within.and(holders));
        }
        let mut builder = DocSetBuilder::new(within.bounds());
        let mut buffer = PageBuffer::default();
        let mark = |entry: &TermEntry| {
            Ok(LIST_EFFORT + postings.mark_holders(entry, within, &mut builder, &mut buffer)?)
        };
        self.for_each_term(postings, pace, mark).await?;
        Ok(builder.into_subset_of(within))
    }
}

impl Postings {
    /// For each token that fits `pattern`, adds to `counts` the number of members of `within` that
    /// hold it. It searches the `text` attribute if one is given, and otherwise the main text. A
    /// token that none of them holds gets no entry. `held` grows by the memory of each new entry.
    pub async fn count_fitting_tokens(
        &self,
        attribute: Option<&str>,
        pattern: &Pattern,
        within: &DocSet,
        counts: &mut BTreeMap<String, u64>,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<()> {
        let Some(postings) = attribute.map_or(Some(self), |name| self.attribute(name)) else { return Ok(()) };
        let mut buffer = PageBuffer::default();
        let count = |token: &str, entry: TermEntry| {
            let holding = postings.count_holders(&entry, within, &mut buffer)?;
            if holding > 0 {
                if let Some(count) = counts.get_mut(token) {
                    *count += u64::from(holding);
                } else {
                    held.add(COUNTED_TOKEN_BYTES + token.len())?;
                    counts.insert(token.to_owned(), u64::from(holding));
                }
            }
            Ok(2 * LIST_EFFORT + entry.postings)
        };
        for_each_fitting(postings, pattern, within, pace, count).await
    }
}
