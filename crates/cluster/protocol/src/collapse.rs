//! Finds the first match of each group from pages of the ordinary ranking.
//!
//! Groups span shards, so a shard that collapsed its own hits would need another kind of floor, and another
//! proof. Here no shard knows of groups. Each page is a proven ranking of documents, and a filter keeps out the
//! groups that have nothing more to give. `journal/collapse.md` has the alternatives.
//!
//! 1. Pages are read onwards from the search's `after`. A document is a *candidate* if it has no group, or is the
//!    first of its group to be read. Leaving out a group that has been read changes no candidate.
//! 2. With `after`, a candidate's group may have had its hit on an earlier page. So the new groups alone are ranked
//!    from the top, until the ranking passes `after`. A group that appears before then loses its candidate.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{RankKey, Search};

/// A page has this many times as many documents as seem to be needed, and a few more. A longer page costs far
/// less than a second one.
const EXCESS: usize = 2;
const SPARE_DOCUMENTS: usize = 4;
/// A page is at most this many times as long as the one before, since one large group says little of the others.
const MAX_GROWTH: usize = 4;

/// A document's place in the ranking, and its group if it has one.
pub type Grouped = (RankKey, Option<String>);

/// The first `limit` matches after a key, among the documents of some groups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PageRequest {
    pub after: Option<RankKey>,
    pub limit: u32,
    pub among: Among,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Among {
    /// This includes the documents that have no group.
    AllBut(Vec<String>),
    Only(Vec<String>),
}

/// The coordinator's state for one collapsed search. What it asks for depends only on the ranking, and so
/// not on the cluster's layout.
#[derive(Clone, Debug)]
pub struct Collapse {
    k: usize,
    after: Option<RankKey>,
    /// The last document that step 1 has read.
    cursor: Option<RankKey>,
    has_ended: bool,
    limit: usize,
    candidates: Vec<Grouped>,
    /// Each group that has been read, and whether it is known to have several matches. Only those are left
    /// out of later pages, since each name in a filter costs every segment a look-up.
    groups: BTreeMap<String, bool>,
    /// The groups that step 2 has yet to clear, and the length of its next page.
    unchecked: BTreeSet<String>,
    check_limit: usize,
}

impl Collapse {
    pub fn new(k: u32, after: Option<RankKey>) -> Self {
        let (k, cursor) = (k as usize, after.clone());
        let (candidates, groups, unchecked) = Default::default();
        Self {
            k,
            after,
            cursor,
            has_ended: false,
            limit: page_for(k),
            candidates,
            groups,
            unchecked,
            check_limit: 0,
        }
    }

    /// The page to rank next, or `None` once the hits are known. The first is among all documents.
    pub fn next(&self) -> Option<PageRequest> {
        if !self.unchecked.is_empty() {
            let among = Among::Only(self.unchecked.iter().cloned().collect());
            return Some(PageRequest { after: None, limit: self.check_limit as u32, among });
        }
        (!self.has_ended && self.candidates.len() < self.k).then(|| {
            let large = self.groups.iter().filter(|(_, has_several)| **has_several);
            let among = Among::AllBut(large.map(|(group, _)| group.clone()).collect());
            PageRequest { after: self.cursor.clone(), limit: self.limit as u32, among }
        })
    }

    /// Takes the exact page for [`Self::next`].
    pub fn take(&mut self, page: Vec<Grouped>) {
        if self.unchecked.is_empty() { self.read_on(page) } else { self.check(page) }
    }

    /// About how much memory the candidates take.
    pub fn bytes(&self) -> usize {
        let bytes = |(key, group): &Grouped| key.id.as_str().len() + group.as_ref().map_or(0, String::len);
        size_of_val(&self.candidates[..]) + self.candidates.iter().map(bytes).sum::<usize>()
    }

    pub fn into_hits(self) -> Vec<RankKey> {
        assert!(self.unchecked.is_empty(), "a candidate is no hit until its group has been checked");
        self.candidates.into_iter().take(self.k).map(|(key, _)| key).collect()
    }

    fn read_on(&mut self, page: Vec<Grouped>) {
        let (read, before) = (page.len(), self.candidates.len());
        self.has_ended = read < self.limit;
        self.cursor = page.last().map(|(key, _)| key.clone());
        for (key, group) in page {
            if let Some(group) = &group {
                if *self
                    .groups
                    .entry(group.clone())
                    .and_modify(|has_several| *has_several = true)
                    .or_default()
                {
                    continue;
                }
                self.unchecked.extend(self.after.is_some().then(|| group.clone()));
            }
            self.candidates.push((key, group));
        }
        // Step 2 may drop every new candidate, so with `after` as many may be missing as before.
        let missing = self.k.saturating_sub(self.candidates.len() - self.unchecked.len());
        let documents_per_hit = read.div_ceil((self.candidates.len() - before).max(1));
        self.limit = page_for(missing * documents_per_hit).clamp(self.limit, MAX_GROWTH * self.limit);
        self.check_limit = page_for(self.unchecked.len());
    }

    fn check(&mut self, page: Vec<Grouped>) {
        let after = self.after.as_ref().expect("a first page has no earlier ones");
        let earlier = &page[..page.partition_point(|(key, _)| key <= after)];
        let served: BTreeSet<&String> = earlier.iter().filter_map(|(_, group)| group.as_ref()).collect();
        self.candidates.retain(|(_, group)| group.as_ref().is_none_or(|group| !served.contains(group)));
        self.groups.extend(served.iter().map(|&group| (group.clone(), true)));
        // Deep in a ranking most groups have been served, and short pages would take many rounds to find others.
        if 2 * served.len() > self.unchecked.len() {
            self.limit = page_for(self.limit);
        }
        let has_passed_after = earlier.len() < self.check_limit;
        self.unchecked.retain(|group| !has_passed_after && !served.contains(group));
        self.check_limit = page_for(self.check_limit);
    }
}

fn page_for(documents: usize) -> usize {
    (EXCESS * documents + SPARE_DOCUMENTS).min(Search::MAX_K as usize)
}
