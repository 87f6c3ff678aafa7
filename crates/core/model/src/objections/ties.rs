//! Which leaving documents a member of a family counts against.
//!
//! A document is tied to every family that it has been in, in every scope. Otherwise a move or a new numbering would part it
//! from a relative that can't follow, since that is purged or deleted.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{DocId, Snapshot, Value};

/// About what an entry of a set takes beside its strings.
pub(super) const ENTRY_BYTES: usize = 96;

/// An attribute's name, and the keyword that a family's members share.
pub type Family = (String, String);

/// A family within a scope, or within the whole collection.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScopedFamily {
    pub scope: Option<Value>,
    pub family: Family,
}

/// How a leaving document has a tie.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bond {
    /// The write since which it has had another family. The value may have gone to strangers then, so only the members count
    /// that were gone by that time.
    pub until: Snapshot,
    /// Only its id says so. Most such documents have no family at all.
    pub is_presumed: bool,
}

/// What has become of a member's version.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fate {
    /// The ties of the next version, if that is the same document. It stands in for this one wherever it is a relative.
    pub carried_to: Vec<ScopedFamily>,
    /// The write that ended it.
    pub end: Option<Snapshot>,
}

/// The leaving members of each family.
#[derive(Default)]
pub(super) struct Ties(BTreeMap<ScopedFamily, BTreeMap<DocId, Bond>>);

impl Bond {
    pub const LASTING: Snapshot = Snapshot(u64::MAX);

    pub fn join(&mut self, other: Self) {
        *self =
            Self { until: self.until.max(other.until), is_presumed: self.is_presumed && other.is_presumed };
    }
}

impl ScopedFamily {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let strings = self.family.0.len() + self.family.1.len();
        ENTRY_BYTES + strings + self.scope.as_ref().map_or(0, Value::bytes)
    }
}

impl Ties {
    pub fn add(&mut self, tie: ScopedFamily, id: &DocId, bond: Bond) {
        self.0.entry(tie).or_default().entry(id.clone()).or_insert(bond).join(bond);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ScopedFamily, &BTreeMap<DocId, Bond>)> {
        self.0.iter()
    }

    pub fn of(&self, tie: &ScopedFamily) -> impl Iterator<Item = (&DocId, &Bond)> {
        self.0.get(tie).into_iter().flatten()
    }

    pub fn len_of(&self, tie: &ScopedFamily) -> usize {
        self.0.get(tie).map_or(0, BTreeMap::len)
    }

    /// A document is not its own relative, so what was written in a removed one's place is judged by itself. It also
    /// returns the holders that count against one of them.
    pub fn accused<'a>(
        &self,
        tie: &ScopedFamily,
        fate: &Fate,
        holders: &'a BTreeSet<DocId>,
    ) -> (Vec<&DocId>, Vec<&'a DocId>) {
        let next = Vec::from_iter(fate.carried_to.iter().filter(|it| it.family.0 == tie.family.0));
        let is_refiled = !next.is_empty() && next.iter().all(|it| it.family != tie.family);
        let counts = |id: &DocId, until: Snapshot| {
            let is_followed = next
                .iter()
                .any(|&it| self.0.get(it).and_then(|all| all.get(id)).is_some_and(|it| it.until >= until));
            !is_followed
                && (until == Bond::LASTING || !is_refiled && fate.end.is_some_and(|end| end <= until))
        };
        let members = self.0.get(tie).into_iter().flatten().filter(|(id, bond)| counts(id, bond.until));
        let ids = Vec::from_iter(members.map(|it| it.0).filter(|&id| holders.iter().any(|it| it != id)));
        let holders = holders.iter().filter(|&holder| ids.iter().any(|&id| id != holder)).collect();
        (ids, holders)
    }
}
