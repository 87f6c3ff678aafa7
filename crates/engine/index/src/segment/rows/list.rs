//! All of a segment's rows in memory, as they are while it is built or merged. Format 1 stores this list as
//! one value.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_codec::stored::{Stored, convert_by_name};
use tideline_codec::{DecodeError, v1};
use tideline_container::Format;
use tideline_model::{Author, Change, Digest, DocId, ErasedScope, Kin, Snapshot, Traces, Value};

use super::Kind;
use super::patch_rows::PatchRows;
use crate::segment::column::Column;
use crate::segment::span;

/// A hash for each of some writes, in the order of their numbers.
pub(crate) type ByWrite = Vec<(Snapshot, Digest)>;

/// Upserts come first and patches last. Format 1 stores the fields under their names, so those can't change.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RowList {
    pub dimensions: Option<u32>,
    /// The ids of all changes, end to end.
    ids: String,
    id_ends: Vec<usize>,
    pub numbers: Vec<Snapshot>,
    /// Each change's digest. They are stored apart from the content, so that hash chains can be
    /// computed without reading it.
    pub digests: Vec<Digest>,
    /// All ordinals, sorted by id and then by number.
    pub by_id: Vec<u32>,
    pub first_number: Snapshot,
    pub last_number: Snapshot,
    /// The number of tokens in each upsert's text.
    pub lengths: Vec<u32>,
    pub columns: BTreeMap<String, Arc<Column>>,
    pub vectors: Blobs,
    pub records: Blobs,
    /// The changes that have no content and are not plain deletes, by ordinal.
    #[serde(rename = "marks")]
    pub tombstones: BTreeMap<u32, Tombstone>,
    /// Each write that has changes here, in ascending order, with the whole collection's hash chain
    /// after it.
    pub chains: ByWrite,
    /// Each of those writes with the name of the part that brought it. Programs up to 0.6.0 didn't record this.
    #[serde(default)]
    pub parts: ByWrite,
    /// Each of those writes that has an author.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub authors: Vec<(Snapshot, Author)>,
    #[serde(default)]
    pub patches: PatchRows,
    /// If the codes have a basis, see `FittedBasis::fitted_on`. Versions up to 0.3.0 didn't record this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fitted_on: Option<Arc<[u64]>>,
    /// For each upsert that was removed up to `removals_through`, that write's number and the ordinal, in
    /// ascending order.
    #[serde(skip)]
    pub removals: Vec<(Snapshot, u32)>,
    #[serde(skip)]
    pub removals_through: Snapshot,
    /// See [`super::VECTOR_PLACES`].
    #[serde(skip)]
    pub vector_places: Vec<u32>,
}

/// Where each document's bytes end in the section of vectors or of records. Format 1 also has their CRC-32s.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Blobs {
    ends: Vec<usize>,
    pub checksums: Vec<u32>,
}

impl Blobs {
    pub fn push(&mut self, bytes: &[u8], format: Format) {
        self.push_length(bytes.len());
        self.checksums.extend((format == Format::One).then(|| crc32fast::hash(bytes)));
    }

    /// Format 2 needs no more than this.
    pub fn push_length(&mut self, bytes: usize) {
        self.ends.push(self.ends.last().unwrap_or(&0) + bytes);
    }

    pub fn lengths(&self) -> impl Iterator<Item = usize> + Clone {
        (0..self.ends.len()).map(|place| span(&self.ends, place).len())
    }

    /// Whether there is exactly one blob for each document, and each has a size that `fits`.
    fn are_well_formed(&self, documents: usize, fits: impl Fn(usize) -> bool) -> bool {
        let is_counted = self.ends.len() == documents && self.checksums.len() == documents;
        is_counted && self.ends.is_sorted() && self.lengths().all(fits)
    }
}

/// What is stored for a purge, and for a change that a purge has erased.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Tombstone {
    Purge,
    /// An erased upsert whose content had this digest. Its scope was not recorded.
    Erased(Digest),
    /// An erased upsert whose content had this digest, with its value of `cluster_by`.
    ErasedFrom(Digest, Option<Value>),
    /// An erased patch whose content had this digest.
    ErasedPatch(Digest),
    /// Like the last two, in a collection whose scopes have hash chains. They need cluster version 5.
    Traced(Digest, Option<Value>, Traces),
    TracedPatch(Digest, Traces),
    /// An erased upsert with [`Kin`], in a collection without scopes. It needs cluster version 8.
    Unscoped(Digest, Traces),
}

impl Tombstone {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Purge => Kind::Purge,
            Self::Erased(_) | Self::ErasedFrom(..) | Self::Traced(..) | Self::Unscoped(..) => Kind::Erased,
            Self::ErasedPatch(_) | Self::TracedPatch(..) => Kind::ErasedPatch,
        }
    }

    /// The scope of an erased upsert.
    pub fn scope(self) -> ErasedScope {
        match self {
            Self::ErasedFrom(_, value) | Self::Traced(_, value, _) => ErasedScope::Known(value),
            _ => ErasedScope::Unknown,
        }
    }

    pub fn kin(&self) -> Option<Vec<Kin>> {
        match self {
            Self::Traced(.., traces) | Self::TracedPatch(_, traces) | Self::Unscoped(_, traces) => {
                traces.kin()
            }
            _ => None,
        }
    }

    pub fn into_change(self, id: DocId) -> Change {
        let traces = Traces::default();
        match self {
            Self::Purge => Change::Purge(id),
            Self::Erased(content) | Self::ErasedFrom(content, _) => {
                Change::Erased { id, content, scope: self.scope(), traces }
            }
            Self::Traced(content, value, traces) => {
                Change::Erased { id, content, scope: ErasedScope::Known(value), traces }
            }
            Self::Unscoped(content, traces) => {
                Change::Erased { id, content, scope: ErasedScope::Unknown, traces }
            }
            Self::ErasedPatch(content) => Change::ErasedPatch { id, content, traces },
            Self::TracedPatch(content, traces) => Change::ErasedPatch { id, content, traces },
        }
    }

    pub fn of(change: &Change) -> Option<Self> {
        match change {
            Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => None,
            Change::Purge(_) => Some(Tombstone::Purge),
            Change::Erased { content, scope: ErasedScope::Known(value), traces, .. }
                if !traces.is_empty() =>
            {
                Some(Tombstone::Traced(*content, value.clone(), traces.clone()))
            }
            Change::ErasedPatch { content, traces, .. } if !traces.is_empty() => {
                Some(Tombstone::TracedPatch(*content, traces.clone()))
            }
            Change::Erased { content, scope: ErasedScope::Unknown, traces, .. } if change.has_kin() => {
                Some(Tombstone::Unscoped(*content, traces.clone()))
            }
            Change::Erased { content, scope: ErasedScope::Unknown, .. } => Some(Tombstone::Erased(*content)),
            Change::Erased { content, scope: ErasedScope::Known(value), .. } => {
                Some(Tombstone::ErasedFrom(*content, value.clone()))
            }
            Change::ErasedPatch { content, .. } => Some(Tombstone::ErasedPatch(*content)),
        }
    }
}

impl Stored for RowList {
    type V1 = v1::data::Rows;

    /// Converts rows of release 0.1. The longest lists are moved instead of converted, which is most
    /// of the work for a large segment.
    fn from_v1(mut old: Self::V1) -> Result<Self, DecodeError> {
        let ids = std::mem::take(&mut old.ids);
        let digests = std::mem::take(&mut old.digests).into_iter().map(Digest).collect();
        Ok(Self { ids, digests, ..convert_by_name(&old)? })
    }
}

impl RowList {
    pub fn new(dimensions: Option<u32>) -> Self {
        Self { dimensions, ..Self::default() }
    }

    /// Makes room for exactly these rows. Lists that grow by doubling leave their smaller copies behind, and
    /// the allocator keeps those for a while.
    pub fn reserve(&mut self, count: usize, id_bytes: usize) {
        self.ids.reserve_exact(id_bytes);
        self.id_ends.reserve_exact(count);
        self.numbers.reserve_exact(count);
        self.digests.reserve_exact(count);
    }

    pub fn push(&mut self, id: &str, number: Snapshot, digest: Digest) {
        self.ids.push_str(id);
        self.id_ends.push(self.ids.len());
        self.numbers.push(number);
        self.digests.push(digest);
    }

    /// Leaves the patches' digests out of the file, of which they would be over half. Format 1 can't do without them.
    pub fn pack_patches(&mut self) {
        self.digests.truncate(self.patch_ordinals().start as usize);
    }

    /// Builds the order by id and the range of numbers. Call it after the last `push`.
    pub fn finish(&mut self) {
        let mut by_id: Vec<u32> = (0..self.changes()).collect();
        // The rows of each value of `cluster_by` are already in this order, and the stable sort
        // takes advantage of such runs.
        by_id.sort_by_key(|&ordinal| (self.id(ordinal), self.number(ordinal)));
        self.by_id = by_id;
        self.first_number = self.numbers.iter().copied().min().unwrap_or_default();
        self.last_number = self.numbers.iter().copied().max().unwrap_or_default();
    }

    /// Checks rows that were read from a file. If this returns true, no use of them can panic.
    pub fn are_well_formed(&self) -> bool {
        let changes = self.numbers.len();
        let documents = self.lengths.len();
        let vector_bytes = self.dimensions.unwrap_or(0) as usize * size_of::<f32>();
        let key = |&ordinal: &u32| (self.id(ordinal), self.number(ordinal));
        [self.id_ends.len(), self.digests.len(), self.by_id.len()] == [changes; 3]
            && self.dimensions != Some(0)
            && documents + self.patches.count() as usize <= changes
            && self.patches.are_well_formed()
            && self.id_ends.is_sorted()
            && self.id_ends.iter().all(|&end| self.ids.is_char_boundary(end))
            && self.by_id.iter().all(|&ordinal| ordinal < self.changes())
            && self.by_id.iter().map(key).is_sorted_by(|a, b| a < b)
            && self.first_number > Snapshot(0)
            && self.numbers.iter().all(|number| (self.first_number..=self.last_number).contains(number))
            && self
                .tombstones
                .keys()
                .all(|ordinal| (self.documents()..self.patch_ordinals().start).contains(ordinal))
            && self.columns.values().all(|column| column.is_well_formed(self.documents()))
            && self.vectors.are_well_formed(documents, |bytes| bytes == 0 || bytes == vector_bytes)
            && self.records.are_well_formed(documents, |_| true)
    }

    pub fn changes(&self) -> u32 {
        self.numbers.len() as u32
    }

    pub fn documents(&self) -> u32 {
        self.lengths.len() as u32
    }

    /// The ordinals of the patches that have not been erased.
    pub fn patch_ordinals(&self) -> Range<u32> {
        self.changes() - self.patches.count()..self.changes()
    }

    pub fn kind(&self, ordinal: u32) -> Kind {
        if ordinal < self.documents() {
            Kind::Upsert
        } else if self.patch_ordinals().contains(&ordinal) {
            Kind::Patch
        } else {
            self.tombstones.get(&ordinal).map_or(Kind::Delete, Tombstone::kind)
        }
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        &self.ids[span(&self.id_ends, ordinal as usize)]
    }

    pub fn number(&self, ordinal: u32) -> Snapshot {
        self.numbers[ordinal as usize]
    }
}
