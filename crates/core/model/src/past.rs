//! Sums up the earlier versions of a document for a load. There may be any number of them, so they are read one at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AccessFilter, Digest, DocId, Document, EarlierVersion, KeptVersion, Pacer, Past, Result, Schema, Value,
};

/// A digest is in a set with room to spare, and then in a message.
const DIGEST_BYTES: usize = 4 * size_of::<Digest>();

/// Asks for a [`Past`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PastQuery {
    /// It comes with the schema, since a replica's own copy may lack attributes that the filter tests.
    pub access_filter: Option<(AccessFilter, Arc<Schema>)>,
    /// Whether [`Past::rewritten`] is wanted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub compares_first: bool,
    /// Whether [`Past::superseded`] is wanted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lists_superseded: bool,
}

impl PastQuery {
    /// `versions` come oldest first. `patched` names each attribute that they or the last version have had patched.
    pub async fn sum_up(
        &self,
        last: &Document,
        patched: BTreeSet<String>,
        versions: impl Iterator<Item = Result<EarlierVersion>>,
        pace: &mut Pacer,
    ) -> Result<Past> {
        let mut past = Past::default();
        if patched.is_empty() && self.access_filter.is_none() {
            return Ok(past);
        }
        past.upserted.extend(patched.into_iter().map(|name| (name, BTreeSet::new())));
        let (mut decided, mut held) = (BTreeMap::<String, Option<Value>>::new(), pace.room.held());
        for version in versions {
            let version = version?;
            pace.spend(version.bytes()).await;
            for (name, digests) in &mut past.upserted {
                if digests.insert(Past::digest(version.upserted.get(name))) {
                    held.add(DIGEST_BYTES)?;
                }
            }
            past.was_hidden = past.was_hidden || self.hides(&last.id, &version, pace).await?;
            decided.retain(|name, value| version.upserted.get(name) == value.as_ref());
            decided.extend(version.patched.0);
        }
        decided.retain(|name, value| last.attributes.get(name) == value.as_ref());
        Ok(Past { inherited: decided.into_keys().collect(), ..past })
    }

    async fn hides(&self, id: &DocId, version: &EarlierVersion, pace: &mut Pacer) -> Result<bool> {
        let Some((filter, schema)) = &self.access_filter else { return Ok(false) };
        let filter = filter.validate(schema)?;
        let patched = (!version.patched.0.is_empty()).then(|| version.patched.applied_to(&version.upserted));
        for attributes in patched.into_iter().chain([version.upserted.clone()]) {
            if !filter.allows(&Document { id: id.clone(), attributes, ..Document::default() }, pace).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl KeptVersion {
    /// The attributes that owe their value, or their lack of one, to a patch. That stays so through every later upsert
    /// that has the same value.
    pub fn decided_by_patches(&self) -> BTreeSet<&String> {
        self.past.inherited.iter().chain(self.patched.0.keys()).collect()
    }

    /// Whether an earlier version was upserted with this value, of an attribute that a patch has decided.
    pub fn had_earlier(&self, name: &str, value: Option<&Value>) -> bool {
        self.past.upserted.get(name).is_some_and(|digests| digests.contains(&Past::digest(value)))
    }
}
