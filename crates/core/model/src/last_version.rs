//! What a shard says about the last version of an id, for the writes that depend on it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Digest, Document, ErasedScope, Superseded, Value};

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
    /// Shards leave this empty, but release 0.9.0 requires the field.
    pub earlier: Vec<EarlierVersion>,
    #[serde(default)]
    pub past: Past,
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

/// What the versions between an id's last purge and its last upsert mean for a load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Past {
    /// The attributes whose value in the last upsert, or lack of one, goes back to a patch of an earlier version.
    pub inherited: BTreeSet<String>,
    /// For each attribute that has ever been patched, the digests of the values with which they were upserted.
    pub upserted: BTreeMap<String, BTreeSet<Digest>>,
    /// Whether one of them fails the asker's filter, as it was upserted or after its patches.
    pub was_hidden: bool,
    /// The fields in which the last upsert differs from the id's first, named as a load's answer names them. It is
    /// `None` if that was not asked for, or the first has been purged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rewritten: Option<BTreeSet<String>>,
    /// It is `None` if that was not asked for, or the shard is of release 0.9.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub superseded: Option<Superseded>,
}

impl Past {
    pub fn digest(value: Option<&Value>) -> Digest {
        Digest::of(&value.map(Value::tagged).unwrap_or_default())
    }

    /// See [`Self::rewritten`].
    pub fn differences(first: &Document, last: &Document) -> BTreeSet<String> {
        let names = first.attributes.keys().chain(last.attributes.keys());
        let names = names.filter(|&name| first.attributes.get(name) != last.attributes.get(name));
        let text = (first.text != last.text).then(|| "text".to_owned());
        names.map(|name| format!("attributes.{name}")).chain(text).collect()
    }

    pub(crate) fn bytes(&self) -> usize {
        let upserted =
            self.upserted.iter().map(|(name, digests)| name.len() + digests.len() * size_of::<Digest>());
        let superseded = self.superseded.iter().map(|it| it.contents.len() * size_of::<Digest>());
        upserted.chain(superseded).chain(self.rewritten.iter().flatten().map(String::len)).sum()
    }
}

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

impl EarlierVersion {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        let upserted = self.upserted.iter().map(|(name, value)| name.len() + value.bytes());
        size_of::<Self>() + upserted.sum::<usize>() + self.patched.bytes()
    }
}

impl LastVersion {
    /// About how large it is in a message.
    pub fn bytes(&self) -> usize {
        let Self::Kept(version) = self else { return 1 };
        let earlier: usize = version.earlier.iter().map(EarlierVersion::bytes).sum();
        version.upserted.total_bytes() + version.patched.bytes() + version.past.bytes() + earlier
    }
}
