use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Digest, DocId, ErasedScope, Patch, PatchGroup, Salt, Snapshot, Value};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub id: DocId,
    /// Empty if the document has none.
    pub text: String,
    /// As it is scored: under `cosine` it was scaled once, when the write was admitted.
    #[serde(with = "tideline_codec::floats::optional")]
    pub vector: Option<Vec<f32>>,
    pub attributes: BTreeMap<String, Value>,
}

/// What a write does to one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Upsert(Document),
    Delete(DocId),
    /// A delete that also erases the content of every earlier version.
    Purge(DocId),
    /// What a purge leaves of an upsert. Its digest is the upsert's, so hash chains still hold.
    Erased {
        id: DocId,
        content: Digest,
        /// It is in no digest, since the upsert's was made before anyone knew that it would be needed.
        #[serde(default)]
        scope: ErasedScope,
    },
    Patch(Patch),
    /// What a purge leaves of a patch, likewise with the patch's digest.
    ErasedPatch {
        id: DocId,
        content: Digest,
    },
}

/// Changes that take effect together. No id appears twice.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "PackedWrite", into = "PackedWrite")]
pub struct Write {
    pub changes: Vec<Change>,
}

/// A write as it is sent, with each edit only once.
#[derive(Serialize, Deserialize)]
struct PackedWrite {
    changes: Vec<Change>,
    patches: Vec<PatchGroup>,
}

impl From<Write> for PackedWrite {
    fn from(Write { mut changes }: Write) -> Self {
        Self { patches: PatchGroup::extract(&mut changes), changes }
    }
}

impl From<PackedWrite> for Write {
    fn from(PackedWrite { mut changes, patches }: PackedWrite) -> Self {
        changes.extend(patches.into_iter().flat_map(PatchGroup::into_changes));
        Self { changes }
    }
}

/// A stretch of a collection's or a shard's history.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// Oldest first. None is empty, since a write of nothing leaves no trace.
    pub writes: Vec<(Snapshot, Write)>,
    /// No write up to here is left out.
    pub through: Snapshot,
    /// The numbers of the earlier writes that these writes' purges reach back into.
    pub purged: BTreeSet<Snapshot>,
}

/// What a snapshot has under an id, as judged by a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Absent,
    Fails,
    Passes,
}

impl Document {
    /// Of the text and the vector, which are nearly all of it.
    pub fn content_bytes(&self) -> usize {
        self.text.len() + self.vector.as_deref().map_or(0, size_of_val)
    }

    /// With the id and the attributes.
    pub fn total_bytes(&self) -> usize {
        let attributes = self.attributes.iter().map(|(name, value)| name.len() + value.bytes());
        self.id.as_str().len() + self.content_bytes() + attributes.sum::<usize>()
    }

    /// As a client reads it back from JSON, where dates and texts are mere strings.
    pub fn as_returned(&self) -> Self {
        let attributes = self.attributes.iter().map(|(name, value)| (name.clone(), value.as_returned()));
        Self { attributes: attributes.collect(), ..self.clone() }
    }

    /// Frozen: hash chains in receipts and archives are built from it.
    pub fn digest(&self) -> Digest {
        upsert_digest(&self.id, self.content_digest())
    }

    /// Apart from the id, so that an erased version still proves whose it was.
    pub fn content_digest(&self) -> Digest {
        let vector: Vec<[u8; 4]> =
            self.vector.as_deref().unwrap_or_default().iter().map(|x| x.to_le_bytes()).collect();
        let attributes: Vec<_> = self.attributes.iter().map(|(name, value)| (name, value.tagged())).collect();
        let attributes = attributes.iter().flat_map(|(name, value)| [name.as_bytes(), value]);
        Digest::of_fields([self.text.as_bytes(), vector.as_flattened()].into_iter().chain(attributes))
    }
}

fn upsert_digest(id: &DocId, content: Digest) -> Digest {
    Digest::of_fields([b"upsert", id.as_str().as_bytes(), &content.0])
}

fn patch_digest(id: &DocId, content: Digest) -> Digest {
    Digest::of_fields([b"patch", id.as_str().as_bytes(), &content.0])
}

impl Change {
    pub fn id(&self) -> &DocId {
        match self {
            Change::Upsert(document) => &document.id,
            Change::Delete(id) | Change::Purge(id) | Change::Erased { id, .. } => id,
            Change::Patch(Patch { id, .. }) | Change::ErasedPatch { id, .. } => id,
        }
    }

    pub fn document(&self) -> Option<&Document> {
        if let Change::Upsert(document) = self { Some(document) } else { None }
    }

    pub fn patch(&self) -> Option<&Patch> {
        if let Change::Patch(patch) = self { Some(patch) } else { None }
    }

    /// What a purge leaves of it. The digest stays the same.
    pub fn erased(self, cluster_by: Option<&str>) -> Self {
        match self {
            Change::Upsert(document) => {
                let scope = ErasedScope::of(&document, cluster_by);
                Change::Erased { content: document.content_digest(), id: document.id, scope }
            }
            Change::Patch(patch) => Change::ErasedPatch { content: patch.content_digest(), id: patch.id },
            without_content => without_content,
        }
    }

    pub fn digest(&self) -> Digest {
        match self {
            Change::Upsert(document) => document.digest(),
            Change::Delete(id) => Digest::of_fields([b"delete", id.as_str().as_bytes()]),
            Change::Purge(id) => Digest::of_fields([b"purge", id.as_str().as_bytes()]),
            Change::Erased { id, content, .. } => upsert_digest(id, *content),
            Change::Patch(patch) => patch_digest(&patch.id, patch.content_digest()),
            Change::ErasedPatch { id, content } => patch_digest(id, *content),
        }
    }
}

impl Write {
    /// About how much a message with all its changes takes.
    pub fn total_bytes(&self) -> usize {
        let bytes = |change: &Change| match change {
            Change::Upsert(document) => document.total_bytes(),
            Change::Patch(patch) => patch.id.as_str().len() + size_of::<Salt>() + patch.edit.bytes(),
            _ => change.id().as_str().len(),
        };
        self.changes.iter().map(bytes).sum()
    }

    pub fn purges(&self) -> bool {
        self.changes.iter().any(|change| matches!(change, Change::Purge(_)))
    }

    pub fn patches(&self) -> impl Iterator<Item = &Patch> {
        self.changes.iter().filter_map(Change::patch)
    }

    /// Gives each patch a salt of its own, from a random `seed`.
    pub fn salt(&mut self, seed: u128) {
        for change in &mut self.changes {
            if let Change::Patch(patch) = change {
                patch.salt = Salt::derive(seed, &patch.id);
            }
        }
    }

    /// The same for any order of the changes and any number of shards.
    pub fn digest(&self) -> Digest {
        Digest::of_set(self.changes.iter().map(Change::digest))
    }
}
