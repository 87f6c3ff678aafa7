//! Tells the records that an interrupted import has written from those that it has not.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::DocId;

/// A record's id, and the digest of its document as it was read, before a model gave it a vector.
pub type Fingerprint = (DocId, String);

/// The records that an interrupted run wrote beyond its saved position: for each id, the digests in order.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Written(BTreeMap<DocId, Vec<String>>);

impl Written {
    pub fn extend(&mut self, records: Vec<Fingerprint>) {
        for (id, digest) in records {
            self.0.entry(id).or_default().push(digest);
        }
    }

    pub fn ids(&self) -> impl Iterator<Item = &DocId> {
        self.0.keys()
    }

    pub fn has(&self, id: &DocId) -> bool {
        self.0.contains_key(id)
    }

    pub fn forget(&mut self, id: &DocId) {
        self.0.remove(id);
    }

    /// Whether this record is in already. If it isn't, it is about to replace its document, and so every later
    /// record with the same id must be written again too.
    pub fn take(&mut self, (id, digest): &Fingerprint) -> bool {
        let Some(mut digests) = self.0.remove(id) else { return false };
        let Some(place) = digests.iter().position(|written| written == digest) else { return false };
        if place + 1 < digests.len() {
            self.0.insert(id.clone(), digests.split_off(place + 1));
        }
        true
    }
}
