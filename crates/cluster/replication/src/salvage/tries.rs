//! Recognises a write that two histories have in two different parts, because its client sent it twice.
//!
//! A voter's log may hold a first try that the cluster dropped in favour of the second. If the log goes back to that
//! voter's copy, the first try is committed after all. Equal content doesn't show this, since somebody may have written
//! the same again on purpose after the force. But a revived part was stored before the force and was not acknowledged
//! then, so it is in a kept file, and no kept note names it.

use std::collections::BTreeSet;

use tideline_model::{Change, Digest, Lineage};

use crate::parts::{DecodedContent, Note};

/// What the kept files of all folders say about the parts in them.
#[derive(Default)]
pub(super) struct KeptTries {
    parts: BTreeSet<Digest>,
    noted: BTreeSet<Digest>,
    lineages: BTreeSet<Lineage>,
}

impl KeptTries {
    pub fn add_part(&mut self, part: &DecodedContent) {
        // Before cluster version 5 no part had a note.
        self.parts.extend(part.uid.map(|_| part.first_name));
    }

    pub fn add_note(&mut self, note: &Note) {
        self.noted.insert(note.part);
        self.lineages.insert(note.commit.lineage);
    }

    /// Whether the part was waiting for its commit when the log was lost. After several forces that can't be told,
    /// since the part may have been written between them, and its note collected.
    pub fn was_unanswered(&self, part: Digest) -> bool {
        self.lineages.len() <= 1 && self.parts.contains(&part) && !self.noted.contains(&part)
    }
}

/// Whether two changes to one id could be tries of one request. Each try has salts of its own.
pub(super) fn are_alike(first: &Change, second: &Change) -> bool {
    match (first, second) {
        (Change::Patch(first), Change::Patch(second)) => first.edit.digest() == second.edit.digest(),
        (Change::Upsert(first), Change::Upsert(second)) => {
            first.unsalted_digest() == second.unsalted_digest()
        }
        _ => first.digest() == second.digest(),
    }
}
