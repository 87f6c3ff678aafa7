//! Decides which documents a package withholds.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::objections::Named;
use tideline_model::{Change, DocId, Document, Filter, Snapshot, TokenRule};
use tideline_reference::{Analyzed, passes};

use super::contents::Contents;
use super::history::{Histories, History, changes_by_version};

/// What a package withholds. What is privileged, only a node says.
pub struct Policy {
    /// The attributes that may be disclosed.
    pub attributes: BTreeSet<String>,
    /// A document is withheld if it passes this at a receipt's snapshot, or at the end of that version or a later one.
    /// A `related` in it stands for the relatives of what passes in any such state, so none may be under a `not`.
    pub filter: Filter,
    /// So is one that shares a value of one of these attributes with such a document, unless it is spared.
    pub families: BTreeSet<String>,
    pub withheld: BTreeSet<DocId>,
    /// These are withheld unless they are spared.
    pub relatives: BTreeSet<DocId>,
    /// Purged documents of which the receipts are known to hold no part.
    pub unrelated: Named,
}

/// Values of attributes, each with the attribute's name.
type Keys = BTreeSet<(String, Vec<u8>)>;

/// A policy, with what it needs to know of the whole scope.
pub(super) struct Screen {
    pub policy: Policy,
    pub states: States,
    withheld_families: Keys,
    /// The relatives that are not withheld for their families' sake.
    pub spared: BTreeSet<DocId>,
}

/// Goes through the states of a document by which it is judged.
pub(super) struct States {
    /// The receipts' snapshots, ascending and without repeats.
    pub snapshots: Vec<Snapshot>,
    pub rule: TokenRule,
}

impl Screen {
    /// Reads the histories once for each `related`, and once more for the families of what the filter passes.
    pub fn new(mut policy: Policy, states: States, histories: &dyn Histories) -> Result<Self> {
        while let Some(related) = policy.filter.next_uncollected() {
            let keys = states.keys(histories, &[related.by.clone()].into(), &|it| meets(&related.to, it))?;
            related.values = Some(Arc::new(keys.into_iter().map(|(_, key)| (key, 1)).collect()));
        }
        let withheld_families = match &policy.filter {
            Filter::Or(parts) if parts.is_empty() => Keys::new(),
            filter => states.keys(histories, &policy.families, &|it| meets(filter, it))?,
        };
        Ok(Self { policy, states, withheld_families, spared: BTreeSet::new() })
    }

    pub fn withholds(&self, history: &History) -> bool {
        let Some(id) = history.first().map(|it| it.1.id()) else { return false };
        let Policy { filter, families, withheld, relatives, .. } = &self.policy;
        let is_spared = self.spared.contains(id);
        let is_relative = |document: &Document| {
            keys_of(document, families).any(|key| self.withheld_families.contains(&key))
        };
        withheld.contains(id)
            || !is_spared && relatives.contains(id)
            || self
                .states
                .any(history, |state| !is_spared && is_relative(&state.document) || meets(filter, state))
    }

    pub fn has_withheld_families(&self) -> bool {
        !self.withheld_families.is_empty() || !self.policy.relatives.is_empty()
    }

    pub fn note_shown(&self, history: &History, contents: &Contents) {
        self.states.for_each(history, |state| contents.note_values(&state.document));
    }
}

fn meets(filter: &Filter, state: &mut Analyzed) -> bool {
    if filter.clauses().any(|clause| matches!(clause, Filter::Match(_))) {
        state.read();
    }
    passes(filter, state)
}

fn keys_of<'a>(
    document: &'a Document,
    names: &'a BTreeSet<String>,
) -> impl Iterator<Item = (String, Vec<u8>)> {
    names.iter().filter_map(|name| Some((name.clone(), document.attributes.get(name)?.key())))
}

impl States {
    /// The values of these attributes among the documents that pass the test.
    fn keys(
        &self,
        histories: &dyn Histories,
        names: &BTreeSet<String>,
        test: &(dyn Fn(&mut Analyzed) -> bool + Sync),
    ) -> Result<Keys> {
        let all = Mutex::new(Keys::new());
        if !names.is_empty() {
            histories.read(&|histories| {
                for history in histories.iter().filter(|history| self.any(history, test)) {
                    self.for_each(history, |state| all.lock().extend(keys_of(&state.document, names)));
                }
                Ok(())
            })?;
        }
        Ok(all.into_inner())
    }

    /// Whether a version that was there at the first snapshot, or later, has been purged.
    pub fn is_purged(&self, history: &History) -> bool {
        self.versions(history).any(|changes| matches!(changes[0].1, Change::Erased { .. }))
    }

    fn versions<'a>(&self, history: &'a History) -> impl Iterator<Item = &'a History> {
        changes_by_version(history)
            .filter(|(_, end)| end.is_none_or(|end| self.snapshots[0] < end))
            .map(|it| it.0)
    }

    fn for_each(&self, history: &History, mut visit: impl FnMut(&Analyzed)) {
        self.any(history, |state| {
            visit(state);
            false
        });
    }

    fn any(&self, history: &History, mut test: impl FnMut(&mut Analyzed) -> bool) -> bool {
        self.versions(history).any(|changes| {
            let [(written, Change::Upsert(document)), patches @ ..] = changes else { return false };
            let mut state = Analyzed { written: *written, ..Analyzed::unread(document.clone(), self.rule) };
            let mut since = *written;
            for (number, patch) in patches {
                let next_snapshot = self.snapshots.get(self.snapshots.partition_point(|&at| at < since));
                if next_snapshot.is_some_and(|at| at < number) && test(&mut state) {
                    return true;
                }
                patch.patch().into_iter().for_each(|patch| patch.edit.apply(&mut state.document.attributes));
                since = *number;
            }
            test(&mut state)
        })
    }
}
