//! Decides which documents a package withholds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_model::vocabulary::{families_named_after, is_imported_message};
use tideline_model::{Change, DocId, Document, Filter, Snapshot, TokenRule, Value};
use tideline_reference::{Analyzed, passes};

use super::contents::Contents;
use super::history::{Histories, History, changes_by_version};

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
    /// Whether a document that was purged before the receipts' snapshots counts as marked, for its family.
    pub suspects_earlier_purges: bool,
    /// Deleted documents whose families are withheld for their sake, each with the attribute and value of one.
    pub deleted: Vec<(DocId, String, String)>,
    /// This is given each of those states of the documents that are not withheld.
    pub on_shown: Box<dyn Fn(&Document) + Send + Sync>,
}

type MarkTest = dyn Fn(&str, &Value) -> bool + Send + Sync;

/// Values of attributes, each with the attribute's name.
type Keys = BTreeSet<(String, Vec<u8>)>;

/// The families of [`Policy::deleted`], with those documents.
type Deleted = BTreeMap<(String, Vec<u8>), BTreeSet<DocId>>;

/// A policy, with what it needs to know of the whole scope.
pub(super) struct Screen {
    pub policy: Policy,
    pub states: States,
    withheld_families: Keys,
    /// More such families, each with the documents for whose sake it is withheld.
    pub of_deleted: Deleted,
    /// Purged documents that may have been in any of the families.
    pub of_unknown_family: BTreeSet<DocId>,
    /// Purged documents whose families are withheld for their sake.
    pub of_withheld_family: BTreeSet<DocId>,
    /// The relatives that are not withheld for their families' sake.
    pub spared: BTreeSet<DocId>,
}

/// What has been purged, however long ago.
#[derive(Default)]
struct Removed {
    purged: BTreeSet<DocId>,
    /// The families of all other ids. What was written under a purged id says nothing of the family that it was in.
    of_unpurged: Keys,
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
        let Removed { purged, of_unpurged } = states.removed(histories, &policy)?;
        let mut of_deleted = Deleted::new();
        for (id, by, family) in &policy.deleted {
            of_deleted.entry((by.clone(), Value::key_of_keyword(family))).or_default().insert(id.clone());
        }
        of_deleted.retain(|key, _| all.contains(key));
        let mut of_withheld_family = BTreeSet::new();
        for id in purged.into_iter().filter(|_| policy.suspects_earlier_purges && !all.is_empty()) {
            let names = Vec::from_iter(families_named_after(id.as_str()));
            let keys = names.iter().flat_map(|name| policy.families_named(name));
            let own = Vec::from_iter(keys.filter(|key| all.contains(key)));
            let is_known = own.iter().any(|key| of_unpurged.contains(key));
            if !own.is_empty() {
                withheld_families.extend(own);
                of_withheld_family.insert(id.clone());
            }
            if !is_known && !names.into_iter().any(is_imported_message) {
                of_unknown_family.insert(id);
            }
        }
        Ok(Self {
            policy,
            states,
            withheld_families,
            of_deleted,
            of_unknown_family,
            of_withheld_family,
            spared: BTreeSet::new(),
        })
    }

    pub fn withholds(&self, history: &History) -> bool {
        self.states.any(history, |state| self.is_relative(&state.document) || self.policy.withholds(state))
    }

    pub fn has_withheld_families(&self) -> bool {
        !self.withheld_families.is_empty() || !self.of_deleted.is_empty()
    }

    fn is_relative(&self, document: &Document) -> bool {
        // What was written in a deleted document's place is judged by its own marks.
        let lost_another =
            |key: &_| self.of_deleted.get(key).is_some_and(|ids| ids.iter().any(|id| *id != document.id));
        keys_of(document, &self.policy.families)
            .any(|key| self.withheld_families.contains(&key) || lost_another(&key))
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
        state.document.attributes.iter().any(|(name, value)| (self.is_mark)(name, value))
            || meets(&self.filter, state)
    }

    fn families_named(&self, id: &str) -> impl Iterator<Item = (String, Vec<u8>)> {
        self.families.iter().map(|name| (name.clone(), Value::key_of_keyword(id)))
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

    fn removed(&self, histories: &dyn Histories, policy: &Policy) -> Result<Removed> {
        let removed = Mutex::new(Removed::default());
        let note = |history: &History| {
            let Some(id) = history.first().map(|it| it.1.id()) else { return };
            if history.iter().any(|it| matches!(it.1, Change::Erased { .. })) {
                removed.lock().purged.insert(id.clone());
            } else {
                self.for_each(history, |it| {
                    removed.lock().of_unpurged.extend(keys_of(&it.document, &policy.families))
                });
            }
        };
        if !policy.families.is_empty() {
            histories.read(&|histories| {
                histories.iter().for_each(|it| note(it));
                Ok(())
            })?;
        }
        Ok(removed.into_inner())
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
