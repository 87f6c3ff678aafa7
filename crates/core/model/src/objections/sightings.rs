//! What the shards are asked about the documents that leave and their families, and what they answer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::ties::{Bond, ENTRY_BYTES, Family, Fate, ScopedFamily};
use crate::vocabulary::{Verdict, texts};
use crate::{AccessFilter, DocId, Filter, Schema, Scope, Snapshot, Value};

/// Asks how documents were at some snapshots, and at the end of each of their versions. It needs version 8.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SightingsQuery {
    /// A replica's own copy may lack attributes.
    pub schema: Schema,
    pub scope: Option<Scope>,
    /// Ascending, and at least one.
    pub snapshots: Vec<Snapshot>,
    /// Later writes count only if they purge a document or hide it.
    pub through: Snapshot,
    pub access: Option<AccessFilter>,
    /// The caller is then told of no purge, and of no version before one that is hidden.
    pub is_filtered: bool,
    /// The attributes whose values are wanted, each with whether purges count for its families.
    pub families: BTreeMap<String, bool>,
    /// Validated filters without `related`.
    pub tests: Vec<Filter>,
    /// With these the answer is [`Relatives`]. Otherwise it is the [`Sightings`] of the requested ids.
    pub sought: Option<BTreeMap<String, BTreeSet<String>>>,
}

/// All that counts of one id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Sightings {
    pub id: DocId,
    pub all: BTreeSet<Sighting>,
    /// Whether it has had a version since the first snapshot that the caller may not see.
    pub is_hidden_since: bool,
    /// Whether it had such a version before that snapshot.
    pub has_hidden_past: bool,
    /// Only a leaving document has these.
    pub ties: Vec<(ScopedFamily, Bond)>,
}

/// One state of a document.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sighting {
    pub when: When,
    /// Whether a write has replaced or deleted this version.
    pub has_ended: bool,
    /// Whether the id has another text by now. It is only set for a leaving document's shown state with marks.
    pub is_rewritten: bool,
    /// Whether the write that took it out of these families has hidden it from the caller, and so its marks too.
    pub has_left_sight: bool,
    /// It has none outside the scope.
    pub families: Vec<Family>,
    pub marks: Vec<Mark>,
    /// The places of the tests that it passes.
    pub passed: Vec<usize>,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum When {
    /// The end of a version that was gone by the first snapshot.
    Earlier,
    /// One of the snapshots shows it, within the scope.
    Shown,
    Later,
}

/// A value that says, or may say, that its document is privileged. Each keyword of a list stands alone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Mark {
    pub attribute: String,
    pub value: Value,
    pub verdict: Verdict,
}

/// One shard's members of the sought families.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Relatives {
    /// Their marks are only those that surely mean privilege. Ids that can object to nothing may be left out.
    pub members: Vec<Sightings>,
    pub purged: BTreeSet<(Family, DocId)>,
    /// The first write that purged each of those.
    pub purges: BTreeMap<DocId, Snapshot>,
    /// The first purged documents that may have been in any of the families.
    pub untraced: BTreeSet<DocId>,
}

impl Relatives {
    /// A shard that lists this many untraced documents may have more.
    pub const MANY_UNTRACED: usize = 1000;
}

impl SightingsQuery {
    pub fn seeks(&self, (by, family): &Family) -> bool {
        self.sought.as_ref().and_then(|sought| sought.get(by)).is_some_and(|it| it.contains(family))
    }

    /// About how much memory its values take.
    pub fn value_bytes(&self) -> usize {
        let sought = self.sought.iter().flat_map(BTreeMap::values).flatten().map(|it| ENTRY_BYTES + it.len());
        let filters = self.tests.iter().chain(self.access.as_ref().map(AccessFilter::filter));
        sought.chain(filters.map(Filter::value_bytes)).sum()
    }
}

impl Sighting {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let families = self.families.iter().map(|(by, family)| by.len() + family.len());
        let marks = self.marks.iter().map(|mark| mark.attribute.len() + mark.value.bytes());
        let ties = self.fate.carried_to.iter().map(ScopedFamily::bytes);
        2 * ENTRY_BYTES + families.chain(marks).chain(ties).map(|bytes| ENTRY_BYTES + bytes).sum::<usize>()
    }
}

impl Mark {
    /// Its value as a waiver names it.
    pub fn text(&self) -> String {
        texts(&self.value).concat()
    }
}
