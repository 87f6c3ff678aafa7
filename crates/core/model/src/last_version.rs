//! What a shard says about the last version of an id, for the writes that depend on it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Document, ErasedScope, Value};

/// Whether an id has changed since some snapshot, as far as a key with some access filter may be told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Unchanged,
    Changed,
    /// Its last version fails the filter, or did when it was deleted.
    Hidden,
    /// Its last version has been purged, so the filter can be tried on nothing but the scope. This is only
    /// given if there is a filter.
    Purged {
        has_changed: bool,
        scope: ErasedScope,
    },
}

/// The last version that was upserted under an id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LastVersion {
    /// The id never had a document.
    Missing,
    Kept(Box<KeptVersion>),
    Purged(ErasedScope),
}

/// A version whose content the shard still has.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct KeptVersion {
    pub upserted: Document,
    pub patched: Patches,
    /// The versions before it since the id's last purge, oldest first. They are left out if neither they nor this
    /// one have been patched.
    pub earlier: Vec<EarlierVersion>,
    pub is_deleted: bool,
}

/// The attributes of a version that a later upsert has followed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierVersion {
    pub upserted: BTreeMap<String, Value>,
    pub patched: Patches,
}

/// Each attribute that a version's patches have named, with the value that they have left it, if any.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Patches(pub BTreeMap<String, Option<Value>>);

impl Patches {
    /// What they have made of the attributes with which their version was upserted.
    pub fn applied_to(&self, upserted: &BTreeMap<String, Value>) -> BTreeMap<String, Value> {
        let kept = upserted.iter().filter(|(name, _)| !self.0.contains_key(*name));
        let set = self.0.iter().filter_map(|(name, value)| Some((name, value.as_ref()?)));
        kept.chain(set).map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    fn bytes(&self) -> usize {
        self.0.iter().map(|(name, value)| name.len() + value.as_ref().map_or(0, Value::bytes)).sum()
    }
}

impl KeptVersion {
    /// For each version, oldest first, the attributes with which it was upserted, and its patches.
    pub fn history(&self) -> impl Iterator<Item = (&BTreeMap<String, Value>, &Patches)> {
        let earlier = self.earlier.iter().map(|version| (&version.upserted, &version.patched));
        earlier.chain([(&self.upserted.attributes, &self.patched)])
    }

    /// The attributes that owe their value, or their lack of one, to a patch. That stays so through every later upsert
    /// that has the same value.
    pub fn decided_by_patches(&self) -> BTreeSet<&String> {
        let mut decided = BTreeMap::<&String, Option<&Value>>::new();
        for (upserted, patched) in self.history() {
            decided.retain(|&name, value| upserted.get(name) == *value);
            decided.extend(patched.0.iter().map(|(name, value)| (name, value.as_ref())));
        }
        decided.into_keys().collect()
    }
}

impl LastVersion {
    /// About how large it is in a message.
    pub fn bytes(&self) -> usize {
        let Self::Kept(version) = self else { return 1 };
        let earlier = version.earlier.iter().flat_map(|it| &it.upserted);
        let earlier: usize = earlier.map(|(name, value)| name.len() + value.bytes()).sum();
        let patched: usize = version.history().map(|(_, patched)| patched.bytes()).sum();
        version.upserted.total_bytes() + earlier + patched
    }
}
