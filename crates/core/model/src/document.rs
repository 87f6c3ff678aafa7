//! Documents, the writes that change them, and the digests of both.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::patch::patch_digest;
use crate::{Author, Digest, DocId, Edit, ErasedScope, Passage, Patch, Salt, Scope, Snapshot, Traces, Value};

/// One version of a document: its id, and the text, vector and attributes by which it is found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Document {
    pub id: DocId,
    /// The text to search. It is empty if the document has none.
    pub text: String,
    /// The vector as it is scored. Under `cosine` it was scaled to unit length when the write was
    /// validated.
    #[serde(with = "tideline_codec::floats::optional")]
    pub vector: Option<Vec<f32>>,
    /// A document has these or a `vector`, but not both. They need version 5 of the cluster.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub passages: Vec<Passage>,
    pub attributes: BTreeMap<String, Value>,
    /// An upsert gets one from version 7 on. Only the history has it, and no fetch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub salt: Option<Salt>,
}

/// What a write does to one id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Upsert(Document),
    Delete(DocId),
    /// A delete that also erases the content of every earlier version.
    Purge(DocId),
    /// What is left of an upsert after a purge has erased its content. It has the same digest as
    /// the upsert had, so hash chains stay valid.
    Erased {
        id: DocId,
        content: Digest,
        /// The scope that the erased version was in. No digest covers it, because the upsert's
        /// digest was fixed before the purge.
        #[serde(default)]
        scope: ErasedScope,
        #[serde(default, skip_serializing_if = "Traces::is_empty")]
        traces: Traces,
    },
    Patch(Patch),
    /// What is left of a patch after a purge has erased its content. It has the same digest as the
    /// patch had.
    ErasedPatch {
        id: DocId,
        content: Digest,
        #[serde(default, skip_serializing_if = "Traces::is_empty")]
        traces: Traces,
    },
}

/// Changes that take effect atomically. No id appears twice in one write.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "PackedWrite", into = "PackedWrite")]
pub struct Write {
    pub changes: Vec<Change>,
    /// It is recorded from version 5 of the cluster on.
    pub author: Option<Author>,
}

/// The serialized form of a write, in which an edit that many patches share appears only once.
#[derive(Serialize, Deserialize)]
struct PackedWrite {
    changes: Vec<Change>,
    patches: Vec<PatchGroup>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    author: Option<Author>,
}

impl From<Write> for PackedWrite {
    fn from(Write { mut changes, author }: Write) -> Self {
        Self { patches: PatchGroup::extract(&mut changes), changes, author }
    }
}

impl From<PackedWrite> for Write {
    fn from(PackedWrite { mut changes, patches, author }: PackedWrite) -> Self {
        changes.extend(patches.into_iter().flat_map(PatchGroup::into_changes));
        Self { changes, author }
    }
}

/// Consecutive writes from the history of a collection or of one shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HistoryPage {
    /// The writes and their numbers, oldest first. None is empty, because an empty write is not
    /// recorded.
    pub writes: Vec<(Snapshot, Write)>,
    /// The page is complete up to this snapshot, and the next page begins after it.
    pub through: Snapshot,
    /// If this is set, the page holds only a piece of one write, which is the next after `through`. The piece ends
    /// with this id, and the next page begins after it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub through_id: Option<DocId>,
    /// The numbers of earlier writes whose content was erased by the purges on this page.
    pub purged: BTreeSet<Snapshot>,
}

/// Whether a snapshot has a document with some id, and if so whether that document passes a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Absent,
    Fails,
    Passes,
}

impl Document {
    /// What the map of its attributes takes in memory, however little is in it.
    pub const ATTRIBUTE_MAP_BYTES: usize = 768;

    /// Its vector, or those of its passages in their order.
    pub fn vectors(&self) -> impl Iterator<Item = &[f32]> + Clone {
        self.vector.as_deref().into_iter().chain(self.passages.iter().map(|passage| &passage.vector[..]))
    }

    /// The size of the text and the vectors, which are usually nearly all of a document.
    pub fn content_bytes(&self) -> usize {
        self.text.len() + self.vectors().map(size_of_val).sum::<usize>() + size_of_val(&self.passages[..])
    }

    /// The size of the whole document, its id and attributes included.
    pub fn total_bytes(&self) -> usize {
        let attributes = self.attributes.iter().map(|(name, value)| name.len() + value.bytes());
        self.id.as_str().len() + self.content_bytes() + attributes.sum::<usize>()
    }

    /// How much longer its strings are in JSON. Escapes can make one six times as long.
    pub fn escape_bytes(&self) -> usize {
        let strings = self.attributes.values().flat_map(|value| match value {
            Value::Keyword(text) | Value::Text(text) => std::slice::from_ref(text),
            Value::Keywords(words) => words,
            Value::Integer(_) | Value::Boolean(_) | Value::Date(_) => &[],
        });
        let growth = |&byte: &u8| {
            let is_short =
                (byte == b'"') | (byte == b'\\') | (byte == b'\n') | (byte == b'\r') | (byte == b'\t');
            if is_short { 1 } else { 5 * u8::from(byte < b' ') }
        };
        // The sum of so few fits in a byte, which lets the compiler vectorize the loop.
        let of_few = |few: &[u8]| usize::from(few.iter().map(growth).fold(0, u8::wrapping_add));
        let of_string = |text: &String| {
            let (blocks, rest) = text.as_bytes().as_chunks::<32>();
            blocks.iter().map(|block| of_few(block)).sum::<usize>() + of_few(rest)
        };
        strings.chain([&self.text]).map(of_string).sum()
    }

    /// The document as a client reads it back from JSON, where dates and texts are plain strings.
    pub fn as_returned(&self) -> Self {
        let attributes = self.attributes.iter().map(|(name, value)| (name.clone(), value.as_returned()));
        Self { attributes: attributes.collect(), ..self.clone() }
    }

    /// The digest of an upsert of this document. Hash chains in receipts and archives are built
    /// from it, so it must never change.
    pub fn digest(&self) -> Digest {
        upsert_digest(&self.id, self.content_digest())
    }

    /// The digest of everything but the id. An erased version keeps only this and its id, which is
    /// enough to compute [`Self::digest`] and so to prove which document it was.
    pub fn content_digest(&self) -> Digest {
        let plain = self.unsalted_digest();
        self.salt.map_or(plain, |salt| Digest::of_fields([&b"salted"[..], &salt.0, &plain.0]))
    }

    /// It is the same for every try of an upsert, and so would confirm a guess at its content.
    pub fn unsalted_digest(&self) -> Digest {
        let mut vectors = Vec::with_capacity(self.vectors().map(<[f32]>::len).sum());
        self.vectors().for_each(|vector| vectors.extend(vector.iter().map(|x| x.to_le_bytes())));
        let spans =
            Vec::from_iter(self.passages.iter().flat_map(|it| [it.start, it.end].map(u32::to_le_bytes)));
        // Attributes come in pairs, so only a document with passages has an odd number of fields.
        let spans = Some(spans.as_flattened()).filter(|spans| !spans.is_empty());
        let attributes: Vec<_> = self.attributes.iter().map(|(name, value)| (name, value.tagged())).collect();
        let attributes = attributes.iter().flat_map(|(name, value)| [name.as_bytes(), value]);
        Digest::of_fields(
            [self.text.as_bytes(), vectors.as_flattened()].into_iter().chain(attributes).chain(spans),
        )
    }
}

fn upsert_digest(id: &DocId, content: Digest) -> Digest {
    Digest::of_fields([b"upsert", id.as_str().as_bytes(), &content.0])
}

impl Change {
    /// What it takes in memory besides its content. That is most of what a tiny document takes.
    pub fn overhead_bytes(&self) -> usize {
        const ATTRIBUTE_BYTES: usize = 64;
        let attributes = self.document().map_or(0, |document| document.attributes.len());
        size_of::<Self>() + attributes.min(1) * Document::ATTRIBUTE_MAP_BYTES + attributes * ATTRIBUTE_BYTES
    }

    /// The size of a patch's edit if the `other` change holds the very same one, which then takes its room only once.
    pub fn bytes_shared_with(&self, other: Option<&Self>) -> usize {
        let both = self.patch().zip(other.and_then(Self::patch));
        both.filter(|(own, other)| Arc::ptr_eq(&own.edit, &other.edit)).map_or(0, |(own, _)| own.edit.bytes())
    }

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

    /// The change as it is after a purge: without its content, but with the same digest.
    pub fn erased(self, cluster_by: Option<&str>) -> Self {
        self.erased_leaving(cluster_by, Traces::default())
    }

    pub(crate) fn erased_leaving(self, cluster_by: Option<&str>, traces: Traces) -> Self {
        match self {
            Change::Upsert(document) => {
                let scope = ErasedScope::of(&document, cluster_by);
                Change::Erased { content: document.content_digest(), id: document.id, scope, traces }
            }
            Change::Patch(patch) => {
                Change::ErasedPatch { content: patch.content_digest(), id: patch.id, traces }
            }
            without_content => without_content,
        }
    }

    pub fn digest(&self) -> Digest {
        match self {
            Change::Upsert(document) => document.digest(),
            Change::Delete(id) => Digest::of_fields([b"delete", id.as_str().as_bytes()]),
            Change::Purge(id) => Digest::of_fields([b"purge", id.as_str().as_bytes()]),
            Change::Erased { id, content, .. } => upsert_digest(id, *content),
            Change::Patch(patch) => patch_digest(patch.id.as_str(), patch.content_digest()),
            Change::ErasedPatch { id, content, .. } => patch_digest(id.as_str(), *content),
        }
    }
}

impl Write {
    pub fn new(changes: Vec<Change>) -> Self {
        Self { changes, author: None }
    }

    /// About how large a message with this write is.
    pub fn total_bytes(&self) -> usize {
        let bytes = |change: &Change| match change {
            Change::Upsert(document) => document.total_bytes(),
            Change::Patch(patch) => patch.id.as_str().len() + size_of::<Salt>() + patch.edit.bytes(),
            _ => change.id().as_str().len(),
        };
        self.changes.iter().map(bytes).sum()
    }

    pub fn has_passages(&self) -> bool {
        self.changes.iter().filter_map(Change::document).any(|document| !document.passages.is_empty())
    }

    pub fn purges(&self) -> bool {
        self.changes.iter().any(|change| matches!(change, Change::Purge(_)))
    }

    pub fn patches(&self) -> impl Iterator<Item = &Patch> {
        self.changes.iter().filter_map(Change::patch)
    }

    /// Gives each patch its own [`Salt`], derived from a random `seed`.
    pub fn salt(&mut self, seed: u128) {
        for change in &mut self.changes {
            if let Change::Patch(patch) = change {
                patch.salt = Salt::derive(seed, &patch.id);
            }
        }
    }

    /// Likewise for each upsert.
    pub fn salt_upserts(&mut self, seed: u128) {
        for change in &mut self.changes {
            if let Change::Upsert(document) = change {
                document.salt = Some(Salt::derive(seed, &document.id));
            }
        }
    }

    /// The write's digest, which depends neither on the order of its changes nor on the number of
    /// shards.
    pub fn digest(&self) -> Digest {
        Digest::of_set(self.changes.iter().map(Change::digest))
    }
}

/// Patches that share an edit. In this form the edit is stored and sent only once.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PatchGroup {
    pub edit: Arc<Edit>,
    pub patches: Vec<(DocId, Salt)>,
}

impl PatchGroup {
    /// Takes the patches out of `changes`, and returns a group for each distinct edit.
    pub fn extract(changes: &mut Vec<Change>) -> Vec<Self> {
        let mut groups = BTreeMap::<Digest, Self>::new();
        for change in changes.extract_if(.., |change| change.patch().is_some()) {
            if let Change::Patch(Patch { id, salt, edit }) = change {
                let group = groups.entry(edit.digest()).or_insert_with(|| Self { edit, patches: Vec::new() });
                group.patches.push((id, salt));
            }
        }
        groups.into_values().collect()
    }

    pub fn into_changes(self) -> impl Iterator<Item = Change> {
        let patch = move |(id, salt)| Change::Patch(Patch { id, salt, edit: self.edit.clone() });
        self.patches.into_iter().map(patch)
    }
}

impl Scope {
    pub fn contains(&self, document: &Document) -> bool {
        document.attributes.get(&self.attribute) == Some(&self.value)
    }
}

impl ErasedScope {
    /// The scope of a document that is being erased. A collection without `cluster_by` has no
    /// scopes, so nothing is recorded for it.
    pub fn of(document: &Document, cluster_by: Option<&str>) -> Self {
        cluster_by.map_or(Self::Unknown, |name| Self::Known(document.attributes.get(name).cloned()))
    }
}
