//! The one rule for what may be handed over: a document leaves only if there is no objection that the user has not waived
//! by name. A filter is never a waiver.
//!
//! The shards say what the leaving documents have been ([`SightingsQuery`]), and then the same of the other members of
//! their families. [`Hearing`] turns that into objections.

mod chains;
mod hearing;
mod negations;
mod sightings;
mod ties;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::hearing::Hearing;
pub use self::negations::{excluded_by, keeps_back, negations_in};
pub use self::sightings::{Mark, Relatives, Sighting, Sightings, SightingsQuery, When};
pub use self::ties::{Bond, Family, Fate, ScopedFamily};
use crate::{AccessFilter, DocId, Filter, Scope, Snapshot, Value};

/// Documents that are about to be handed over, and what the user has decided. All of it is validated.
#[derive(Clone, Debug, Default)]
pub struct Leaving {
    pub ids: BTreeSet<DocId>,
    pub scope: Option<Scope>,
    /// They leave as these snapshots show them. If there are none, it is the newest.
    pub snapshots: BTreeSet<Snapshot>,
    /// The attributes through which a mark reaches a family.
    pub families: BTreeSet<String>,
    pub withheld: Vec<Withholding>,
    /// Whether a document that has been replaced or removed since is an objection in itself.
    pub must_be_unchanged: bool,
    pub waivers: Waivers,
    /// What the caller may see.
    pub access: Option<AccessFilter>,
    /// Whether that can hide one member of a family and show another.
    pub is_filtered: bool,
}

/// Documents that the user means to keep back.
#[derive(Clone, Debug)]
pub struct Withholding {
    /// The place of the filter that it comes from.
    pub source: usize,
    /// It has no `related`.
    pub test: Filter,
    /// With this, all are kept back that share its value with one that passes.
    pub by: Option<String>,
}

#[derive(Clone, Debug, Default)]
pub struct Waivers {
    /// Every mark, and all that may hide one. What is withheld stays so.
    pub privilege: bool,
    pub marks: Vec<MarkWaiver>,
    /// A relative doesn't keep its family back if one of these passes it for its id or its marks.
    pub alone: Vec<AccessFilter>,
    /// Deleted, moved, replaced and purged documents that don't keep their families back.
    pub released: Named,
    /// Purged documents of unknown families that were in none of these.
    pub unrelated: Named,
    /// Documents that may go although they pass a withholding.
    pub unwithheld: BTreeSet<DocId>,
    /// All writes after the last snapshot, except purges.
    pub later_writes: bool,
    /// The relatives that the caller's filter may hide.
    pub hidden_relatives: bool,
}

/// It waives the marks that fit all that it names.
#[derive(Clone, Debug, Default)]
pub struct MarkWaiver {
    pub attribute: Option<String>,
    /// As [`Mark::text`] gives them.
    pub values: Option<BTreeSet<String>>,
    pub holders: Option<BTreeSet<DocId>>,
    /// It leaves the values that surely mean privilege.
    pub is_only_for_unknown: bool,
}

/// Some ids, or all if one is `*`.
#[derive(Clone, Debug, Default)]
pub struct Named(pub BTreeSet<DocId>);

/// Why some documents may not leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// They have been purged or hidden from the caller since, or the snapshots never showed them.
    Unseen,
    Marked,
    /// They have a value whose meaning only the user knows.
    MaybeMarked,
    Withheld,
    Changed,
    WithheldRelative,
    MarkedRelative,
    /// A relative has since moved out of the caller's scopes, where it may have been marked.
    UnseenRelative,
    /// A relative was marked or withheld when it was deleted, moved or given another text.
    RemovedRelative,
    /// A relative was purged, or had moved out of the caller's scopes by then, so its marks can't be seen.
    PurgedRelative,
    /// Documents have been purged without a record of these families.
    UntracedPurge,
    /// The caller's filter may hide a relative, or its scopes one that the holders have left behind.
    FilteredKey,
    /// Families are to be withheld, but the attributes that are taken for them don't hold them.
    NoFamilies,
    /// The receipts of a ranking tell of the documents that its filter keeps back.
    TellingReceipts,
}

/// What the documents of one objection have in common.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ground {
    pub cause: Cause,
    /// No snapshot that they leave as shows it.
    pub is_later: bool,
    /// The mark, or the family of a relative that has none.
    pub value: Option<(String, Value)>,
    /// The [`Withholding::source`] that keeps them back.
    pub withheld_by: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Parties {
    /// The documents that may not leave.
    pub ids: BTreeSet<DocId>,
    /// The documents that are the reason.
    pub holders: BTreeSet<DocId>,
}

pub type Objections = BTreeMap<Ground, Parties>;

impl Ground {
    pub fn new(cause: Cause) -> Self {
        Self { cause, is_later: false, value: None, withheld_by: None }
    }
}

impl Named {
    pub fn has_all(&self) -> bool {
        self.0.contains(&DocId::from("*"))
    }

    pub fn has(&self, id: &DocId) -> bool {
        self.0.contains(id) || self.has_all()
    }
}

impl Withholding {
    /// What keeps back the documents that pass `filter`.
    pub fn all_of(source: usize, filter: Filter) -> Vec<Self> {
        match filter {
            Filter::Or(parts) if parts.iter().any(|it| !it.all_related().is_empty()) => {
                parts.into_iter().flat_map(|part| Self::all_of(source, part)).collect()
            }
            Filter::Related(related) => vec![Self { source, test: of_one(related.to), by: Some(related.by) }],
            other => vec![Self { source, test: of_one(other), by: None }],
        }
    }

    /// Its attribute, if it keeps back the families of whatever has a value. A purged or hidden document may have had that.
    pub fn open_family(&self) -> Option<&String> {
        let names_ids = matches!(&self.test, Filter::In { attribute, .. } if attribute == Filter::ID);
        self.by.as_ref().filter(|_| !names_ids)
    }
}

/// A document is tested by itself, as its own only relative.
fn of_one(filter: Filter) -> Filter {
    match filter {
        Filter::And(parts) => Filter::And(parts.into_iter().map(of_one).collect()),
        Filter::Or(parts) => Filter::Or(parts.into_iter().map(of_one).collect()),
        Filter::Not(part) => Filter::Not(of_one(*part).into()),
        Filter::Related(related) => of_one(related.to),
        other => other,
    }
}
