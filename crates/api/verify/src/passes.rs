//! Reads every version of every document once, and hands it to the receipts whose snapshots show it.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::{Change, DocId, Edit, Scope, Snapshot, TokenRule};
use tideline_reference::Analyzed;

/// One version of a document, with all that happened to it.
pub struct Version {
    pub written: Snapshot,
    /// The number of the next upsert, delete or purge of its id.
    pub ended: Option<Snapshot>,
    /// It is a [`Change::Erased`] if the content was purged or is withheld.
    pub upsert: Change,
    /// Oldest first. `None` stands for a patch whose content is missing.
    pub patches: Vec<(Snapshot, Option<Arc<Edit>>)>,
}

pub trait Source {
    /// Gives `visit` every version, in batches, in any order and from any threads.
    fn read(&self, visit: &(dyn Fn(Vec<Version>) + Sync)) -> Result<()>;
}

/// The documents that one receipt is about.
pub(crate) struct Selection<'a> {
    pub snapshot: Snapshot,
    pub scope: Option<Scope>,
    /// The hits that are said to be among the missing documents.
    pub unseen_hits: HashSet<&'a DocId>,
}

/// How many of a snapshot's documents could be read, and how many are missing because they were purged or are withheld.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DocumentCounts {
    pub present: u64,
    pub missing: u64,
    /// Documents that are missing from outside the search's scope.
    pub missing_elsewhere: u64,
    /// Those of the missing that are among [`Selection::unseen_hits`].
    pub missing_hits: u64,
}

pub(crate) struct Corpus<'a> {
    pub source: &'a dyn Source,
    pub rule: TokenRule,
    pub selections: Vec<Selection<'a>>,
}

impl Corpus<'_> {
    /// Calls `visit` with each document, and the places of the selections that have it. Each thread works on a copy of
    /// `blank`. Returns those copies, and the counts of each selection.
    pub fn pass<T: Clone + Send + Sync>(
        &self,
        blank: &T,
        visit: impl Fn(&mut T, &mut Analyzed, &[usize]) + Sync,
    ) -> Result<(Vec<T>, Vec<DocumentCounts>)> {
        let (selections, rule) = (&self.selections[..], self.rule);
        let mut order = Vec::from_iter(0..selections.len());
        order.sort_by_key(|&place| selections[place].snapshot);
        let mut totals = vec![DocumentCounts::default(); selections.len()];
        let idle = Mutex::new(Vec::new());
        self.source.read(&|versions| {
            let taken = idle.lock().pop();
            let (mut share, mut counts) = taken.unwrap_or_else(|| (blank.clone(), totals.clone()));
            for version in versions {
                let from = |number| order.partition_point(|&place| selections[place].snapshot < number);
                let showing = &order[from(version.written)..version.ended.map_or(order.len(), from)];
                let mut dealer = Dealer { selections, counts: &mut counts, rule };
                dealer.deal(version, showing, |document, places| visit(&mut share, document, places));
            }
            idle.lock().push((share, counts));
        })?;
        let (shares, counts): (Vec<T>, Vec<_>) = idle.into_inner().into_iter().unzip();
        for (place, counts) in counts.iter().flat_map(|counts| counts.iter().enumerate()) {
            totals[place].present += counts.present;
            totals[place].missing += counts.missing;
            totals[place].missing_elsewhere += counts.missing_elsewhere;
            totals[place].missing_hits += counts.missing_hits;
        }
        Ok((shares, totals))
    }
}

struct Dealer<'a> {
    selections: &'a [Selection<'a>],
    counts: &'a mut [DocumentCounts],
    rule: TokenRule,
}

impl Dealer<'_> {
    /// `showing` are the selections whose snapshots show the version, in the order of those.
    fn deal(&mut self, version: Version, showing: &[usize], mut visit: impl FnMut(&mut Analyzed, &[usize])) {
        let selections = self.selections;
        let Change::Upsert(document) = version.upsert else {
            return showing.iter().for_each(|&place| self.count_missing(place, &version.upsert));
        };
        let mut document = Analyzed { written: version.written, ..Analyzed::unread(document, self.rule) };
        let places = Vec::from_iter(
            showing.iter().copied().filter(|&it| document.is_in(selections[it].scope.as_ref())),
        );
        let (mut rest, mut patches) = (&places[..], version.patches.into_iter());
        while !rest.is_empty() {
            let patch = patches.next();
            let is_before =
                |&place: &usize| patch.as_ref().is_none_or(|it| selections[place].snapshot < it.0);
            let before;
            (before, rest) = rest.split_at(rest.partition_point(is_before));
            if !before.is_empty() {
                before.iter().for_each(|&place| self.counts[place].present += 1);
                visit(&mut document, before);
            }
            // A document that lacks a patch counts as missing. Otherwise a forger could hide a patch of any document
            // that a later write purges.
            let Some((_, Some(edit))) = patch else { break };
            edit.apply(&mut document.document.attributes);
        }
        rest.iter().for_each(|&place| self.counts[place].missing += 1);
    }

    fn count_missing(&mut self, place: usize, erased: &Change) {
        let (selection, counts) = (&self.selections[place], &mut self.counts[place]);
        match (erased, &selection.scope) {
            (Change::Erased { scope: was_in, .. }, Some(scope)) if !was_in.may_be(scope) => {
                counts.missing_elsewhere += 1
            }
            _ => {
                counts.missing += 1;
                counts.missing_hits += u64::from(selection.unseen_hits.contains(erased.id()));
            }
        }
    }
}
