//! A collection's secret, the salts that are derived from it, and the salted digests of a change's content.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use sha2::{Digest as _, Sha256};

use super::{ChainId, ScopeId, salted, sha256};
use crate::{Change, Digest, DocId, Document, Edit, Operation, Salt, Snapshot, Traces, Value};

/// All that the salted digests of a collection's changes depend on.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ScopeKeys {
    /// Random. It is in the cluster state and in whole archives, but never in a receipt or a package.
    pub(super) secret: Digest,
    /// The collection's last write before its chains began.
    pub since: Snapshot,
    /// The attributes in the order in which the collection gained them, each with the position at which it did.
    /// That is 0 for those which it had when the chains began. An attribute's index here is its *place*.
    pub(super) attributes: Vec<(String, Snapshot)>,
    /// From this write on, the salts of an upsert's fields depend on its own salt, which a purge erases. Those of earlier
    /// upserts can't, since receipts have signed them. Chains from before cluster version 8 get it from their first write since.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub own_salts_from: Option<Snapshot>,
}

impl std::fmt::Debug for ScopeKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("ScopeKeys").field("since", &self.since).finish_non_exhaustive()
    }
}

impl ScopeKeys {
    /// The attributes that the collection had at this position, by their places.
    pub fn attributes_at(&self, position: Snapshot) -> impl Iterator<Item = &str> + Clone {
        self.attributes.iter().take_while(move |(_, added)| *added <= position).map(|(name, _)| name.as_str())
    }

    /// The position at which the collection gained the attribute, or 0 if it had it when the chains began.
    pub fn added_at(&self, attribute: &str) -> Option<Snapshot> {
        self.attributes.iter().find(|(name, _)| name == attribute).map(|(_, added)| *added)
    }

    pub fn attribute_count(&self) -> usize {
        self.attributes.len()
    }

    pub fn name_at(&self, place: usize) -> Option<&str> {
        self.attributes.get(place).map(|(name, _)| name.as_str())
    }

    pub fn chain_of(&self, attribute: &str) -> Option<ChainId> {
        self.attributes.iter().position(|(name, _)| name == attribute).map(ChainId::of_attribute)
    }

    /// The salt that hides an id. It differs between scopes, so that a document can't be followed from one to another.
    pub fn id_salt(&self, scope: ScopeId, id: &DocId) -> Salt {
        self.salt(&[b"i", &scope.0.0[..16], id.as_str().as_bytes()].concat())
    }

    /// The salt that hides an attribute's name and type.
    pub fn name_salt(&self, name: &str) -> Salt {
        self.salt(&[b"n", name.as_bytes()].concat())
    }

    /// The salt that hides the collection's chain in a receipt, and one for each of a root's `chains`.
    pub fn root_salts(&self, scope: ScopeId, as_of: Snapshot, chains: usize) -> (Salt, Vec<Salt>) {
        let mut salts = self.salts(&[b"r", &scope.0.0[..], &as_of.0.to_le_bytes()], chains + 1);
        (salts.remove(0), salts)
    }

    fn salt(&self, purpose: &[u8]) -> Salt {
        Salt::from_digest(Digest(blake3::keyed_hash(&self.secret.0, purpose).into()))
    }

    fn salts(&self, purpose: &[&[u8]], count: usize) -> Vec<Salt> {
        let (mut hasher, mut salts) = (blake3::Hasher::new_keyed(&self.secret.0), vec![[0; 16]; count]);
        purpose.iter().for_each(|piece| _ = hasher.update(piece));
        hasher.finalize_xof().fill(salts.as_flattened_mut());
        salts.into_iter().map(Salt).collect()
    }
}

impl Salt {
    fn from_digest(digest: Digest) -> Self {
        Self(*digest.0.first_chunk().expect("a digest has 32 bytes"))
    }

    /// From a patch's salt, the one that hides what it does to one attribute.
    pub fn for_chain(self, chain: ChainId) -> Self {
        Self::from_digest(salted(self, &chain.0.to_le_bytes()))
    }
}

/// A chain's number in two bytes, and a digest.
const TRACE_BYTES: usize = 34;

impl Traces {
    pub fn iter(&self) -> impl Iterator<Item = (ChainId, Digest)> {
        self.entries().filter(|entry| entry.0 != ChainId::KIN)
    }

    pub(crate) fn entries(&self) -> impl Iterator<Item = (ChainId, Digest)> {
        let read = |&[low, high, ref digest @ ..]: &[u8; TRACE_BYTES]| {
            (ChainId(u16::from_le_bytes([low, high])), Digest(*digest))
        };
        self.as_bytes().as_chunks().0.iter().map(read)
    }

    pub(crate) fn of(traces: impl ExactSizeIterator<Item = (ChainId, Digest)>) -> Self {
        let mut bytes = Vec::with_capacity(traces.len() * TRACE_BYTES);
        for (chain, digest) in traces {
            bytes.extend(chain.0.to_le_bytes());
            bytes.extend(digest.0);
        }
        bytes.into()
    }
}

impl Change {
    /// Like [`Self::erased`], for a change in the write `number` of a collection whose scopes may have chains.
    pub fn erased_in(self, number: Snapshot, cluster_by: Option<&str>, keys: Option<&ScopeKeys>) -> Self {
        let traces = keys.map(|keys| Tracer::new(keys).traces(number, &self, None));
        self.erased_leaving(cluster_by, traces.unwrap_or_default())
    }
}

/// Computes the [`Traces`] of many changes.
pub struct Tracer<'a> {
    pub keys: &'a ScopeKeys,
    field: Vec<u8>,
    /// The last edit and the digests of its operations, since a million patches may share one large edit.
    edit: Arc<Edit>,
    operations: Vec<(ChainId, Digest)>,
}

impl<'a> Tracer<'a> {
    pub fn new(keys: &'a ScopeKeys) -> Self {
        Self { keys, field: Vec::new(), edit: Arc::default(), operations: Vec::new() }
    }

    /// The traces of a change in the write `number`. `digest` is its [`Change::digest`], if the caller has that.
    pub fn traces(&mut self, number: Snapshot, change: &Change, digest: Option<Digest>) -> Traces {
        match change {
            Change::Upsert(document) => {
                let (mut fields, digest) = (Sha256::new(), digest.unwrap_or_else(|| document.digest()));
                self.visit_fields(number, document, digest, |salt, bytes| {
                    fields.update(salted(salt, bytes).0)
                });
                Traces::of([(ChainId::DOCUMENTS, Digest(fields.finalize().into()))].into_iter())
            }
            Change::Patch(patch) => {
                self.learn(&patch.edit);
                let trace =
                    |&(chain, it): &(ChainId, Digest)| (chain, salted(patch.salt.for_chain(chain), &it.0));
                Traces::of(self.operations.iter().map(trace))
            }
            Change::Erased { traces, .. } | Change::ErasedPatch { traces, .. } => traces.clone(),
            Change::Delete(_) | Change::Purge(_) => Traces::default(),
        }
    }

    fn learn(&mut self, edit: &Arc<Edit>) {
        if Arc::ptr_eq(&self.edit, edit) || self.edit == *edit {
            return;
        }
        let digest = |(name, it): (&str, &Arc<Operation>)| {
            Some((self.keys.chain_of(name)?, sha256([&operation_bytes(it)[..]])))
        };
        self.operations = edit.operations().filter_map(digest).collect();
        self.edit = edit.clone();
    }

    /// Gives `visit` the salt and the bytes of each field of a version: its text, its vectors, and then every attribute
    /// that the collection had. An absent one has no bytes, so nothing shows which documents have a withheld attribute.
    ///
    /// The salts depend on the upsert's `digest`, so two different versions share none. That digest and the secret outlast a
    /// purge, so only the upsert's own salt keeps its trace from confirming a guess.
    pub fn visit_fields(
        &mut self,
        number: Snapshot,
        document: &Document,
        digest: Digest,
        mut visit: impl FnMut(Salt, &[u8]),
    ) {
        let names = self.keys.attributes_at(number);
        let own = document.salt.filter(|_| self.keys.own_salts_from.is_some_and(|first| first <= number));
        let own = own.as_ref().map_or(&[][..], |it| &it.0);
        let salts = self.keys.salts(&[b"f", &digest.0[..], own], 2 + names.clone().count());
        visit(salts[0], document.text.as_bytes());
        self.field.clear();
        self.field.extend((document.passages.len() as u32).to_le_bytes());
        self.field
            .extend(document.passages.iter().flat_map(|it| [it.start, it.end]).flat_map(u32::to_le_bytes));
        document.vectors().for_each(|vector| self.field.extend(vector.iter().flat_map(|x| x.to_le_bytes())));
        visit(salts[1], &self.field);
        for (name, &salt) in names.zip(&salts[2..]) {
            visit(salt, &document.attributes.get(name).map(Value::tagged).unwrap_or_default());
        }
    }
}

/// What a patch does to one attribute, as it is hashed and disclosed.
pub fn operation_bytes(operation: &Operation) -> Vec<u8> {
    match operation {
        Operation::Set(value) => [b"s", &value.tagged()[..]].concat(),
        Operation::Unset => b"u".to_vec(),
        Operation::Amend { remove, add } => {
            let words = Value::Keywords([&remove[..], add].concat()).tagged();
            [b"a", &(remove.len() as u64).to_le_bytes()[..], &words].concat()
        }
    }
}
