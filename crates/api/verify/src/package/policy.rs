//! Decides which documents a package withholds.

use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::{Change, DocId, Document, Filter, Snapshot, TokenRule, Value};
use tideline_reference::{Analyzed, passes};

use super::contents::Contents;
use super::history::{Histories, History, changes_by_version, versions_of};

/// What a package withholds.
pub struct Policy {
    /// The attributes that may be disclosed.
    pub attributes: BTreeSet<String>,
    /// A document is withheld if it passes this at a receipt's snapshot, or at the end of that version or a later one.
    /// A `related` in it stands for the relatives of what passes in any such state, so none may be under a `not`.
    pub filter: Filter,
    /// Likewise if this holds of the name and the value of one of its attributes.
    pub is_mark: Box<MarkTest>,
    /// A document is also withheld if it shares a value of one of these attributes with one that is withheld for those
    /// reasons, unless it is spared.
    pub families: BTreeSet<String>,
    /// This is given each of those states of the documents that are not withheld.
    pub on_shown: Box<dyn Fn(&Document) + Send + Sync>,
}

type MarkTest = dyn Fn(&str, &Value) -> bool + Send + Sync;

/// Values of attributes, each with the attribute's name.
type Keys = BTreeSet<(String, Vec<u8>)>;

/// A policy, with what it needs to know of the whole scope.
pub(super) struct Screen {
    pub policy: Policy,
    pub states: States,
    withheld_families: Keys,
    /// Purged documents that may have been in any of the families.
    pub of_unknown_family: BTreeSet<DocId>,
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
    /// Reads the histories once for each `related`, and three more times if there are families.
    pub fn new(mut policy: Policy, states: States, histories: &dyn Histories) -> Result<Self> {
        while let Some(related) = policy.filter.next_uncollected() {
            let keys = states.keys(histories, &[related.by.clone()].into(), &|it| meets(&related.to, it))?;
            related.values = Some(Arc::new(keys.into_iter().map(|(_, key)| (key, 1)).collect()));
        }
        let mut withheld_families = states.keys(histories, &policy.families, &|it| policy.withholds(it))?;
        // A purge erases a document's marks and its family. Its id is left, which most families are named after.
        let (mut of_unknown_family, all) = states.purged_and_families(histories, &policy.families)?;
        of_unknown_family.retain(|id| {
            let own = Vec::from_iter(policy.families_named(id.as_str()).filter(|key| all.contains(key)));
            withheld_families.extend(own.iter().cloned());
            own.is_empty() && !all.is_empty()
        });
        withheld_families.extend(&states.families_of_removed(histories, &policy)? & &all);
        Ok(Self { policy, states, withheld_families, of_unknown_family, spared: BTreeSet::new() })
    }

    pub fn withholds(&self, history: &History) -> bool {
        self.states.any(history, |state| self.is_relative(&state.document) || self.policy.withholds(state))
    }

    pub fn has_withheld_families(&self) -> bool {
        !self.withheld_families.is_empty()
    }

    fn is_relative(&self, document: &Document) -> bool {
        keys_of(document, &self.policy.families).any(|key| self.withheld_families.contains(&key))
            && !self.spared.contains(&document.id)
    }

    pub fn note_shown(&self, history: &History, contents: &Contents) {
        self.states.for_each(history, |state| {
            contents.note_values(&state.document);
            (self.policy.on_shown)(&state.document)
        });
    }
}

impl Policy {
    fn withholds(&self, state: &mut Analyzed) -> bool {
        self.is_marked(&state.document) || meets(&self.filter, state)
    }

    fn is_marked(&self, document: &Document) -> bool {
        document.attributes.iter().any(|(name, value)| (self.is_mark)(name, value))
    }

    fn families_named(&self, id: &str) -> impl Iterator<Item = (String, Vec<u8>)> {
        self.families.iter().map(|name| (name.clone(), Value::key_of_keyword(id)))
    }
}

/// An import gives an attachment the id of its message, with `.0001` or a higher number.
fn message_of_attachment(id: &str) -> Option<&str> {
    let (message, number) = id.rsplit_once('.')?;
    (number.len() >= 4 && number.bytes().all(|it| it.is_ascii_digit())).then_some(message)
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

    /// The purged documents, and all values of these attributes.
    fn purged_and_families(
        &self,
        histories: &dyn Histories,
        names: &BTreeSet<String>,
    ) -> Result<(BTreeSet<DocId>, Keys)> {
        let (purged, all) = (Mutex::new(BTreeSet::new()), Mutex::new(Keys::new()));
        if !names.is_empty() {
            histories.read(&|histories| {
                for history in histories {
                    if self.is_purged(history) {
                        purged.lock().insert(history[0].1.id().clone());
                    }
                    self.for_each(history, |state| all.lock().extend(keys_of(&state.document, names)));
                }
                Ok(())
            })?;
        }
        Ok((purged.into_inner(), all.into_inner()))
    }

    /// The families of the documents that have been purged, or were marked when they were deleted, however long ago.
    fn families_of_removed(&self, histories: &dyn Histories, policy: &Policy) -> Result<Keys> {
        let all = Mutex::new(Keys::new());
        let note = |history: &History| {
            let Some(last) = versions_of(history).pop() else { return };
            let Change::Upsert(mut document) = last.upsert else {
                let id = history[0].1.id().as_str();
                let names = [id].into_iter().chain(message_of_attachment(id));
                return all.lock().extend(names.flat_map(|name| policy.families_named(name)));
            };
            last.patches.iter().flat_map(|it| &it.1).for_each(|edit| edit.apply(&mut document.attributes));
            if policy.is_marked(&document) {
                all.lock().extend(keys_of(&document, &policy.families));
            }
        };
        let is_removed = |history: &History| {
            changes_by_version(history).last().is_some_and(|it| !matches!(it.0[0].1, Change::Upsert(_)))
        };
        if !policy.families.is_empty() {
            histories.read(&|histories| {
                histories.iter().filter(|it| is_removed(it)).for_each(|it| note(it));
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
