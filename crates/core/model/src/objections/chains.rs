//! Joins the families that a chain of parents makes one, such as that of a message, its archive and a file in that.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::{Family, ScopedFamily, Sightings, When};
use crate::Tie;

/// The families that each is joined to, by a document that is the child in one and the parent in the other.
#[derive(Default)]
pub(super) struct Chains(BTreeMap<ScopedFamily, BTreeSet<ScopedFamily>>);

impl Sightings {
    /// Each family of its parent, with that of its own children. A document that no snapshot shows with a parent, as a
    /// slip sheet may lack one, joins those that it had.
    pub fn links(&self) -> impl Iterator<Item = (&Family, Family)> {
        let is_parent = |(by, parent): &Family| Tie::names_parent(by) && parent != self.id.as_str();
        let is_shown = self.all.iter().any(|it| it.when == When::Shown && it.families.iter().any(is_parent));
        let is_there = self.all.iter().any(|it| it.when == When::Shown);
        let counting = self.all.iter().filter(move |it| match it.when {
            When::Shown => is_shown,
            // A next version with the same text is no slip sheet, and has corrected its parent.
            When::Earlier => !is_shown && (!is_there || it.fate.carried_to.is_empty()),
            When::Later => false,
        });
        let above = counting
            .flat_map(|it| &it.families)
            .filter(move |it| is_parent(it) && !Tie::is_placeholder(&it.0, &it.1));
        above.map(|family| (family, (family.0.clone(), self.id.as_str().to_owned())))
    }
}

impl Chains {
    /// Returns whether that is news.
    pub fn join(&mut self, one: ScopedFamily, other: ScopedFamily) -> bool {
        self.0.entry(one.clone()).or_default().insert(other.clone());
        self.0.entry(other).or_default().insert(one)
    }

    pub fn families(&self) -> impl Iterator<Item = &ScopedFamily> {
        self.0.keys()
    }

    /// For each family of a chain, the one that stands for them all.
    pub fn heads(&self) -> BTreeMap<&ScopedFamily, &ScopedFamily> {
        let mut heads = BTreeMap::new();
        for head in self.0.keys() {
            let mut open = vec![head];
            while let Some(family) = open.pop() {
                if let Entry::Vacant(entry) = heads.entry(family) {
                    entry.insert(head);
                    open.extend(&self.0[family]);
                }
            }
        }
        heads
    }
}
