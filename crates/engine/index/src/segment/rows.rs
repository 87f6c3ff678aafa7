//! A segment's rows: what it knows about each change without reading the content, such as the id,
//! the number, the digest and the attribute columns.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Serialize};
use tideline_codec::stored::{Stored, convert_by_name};
use tideline_codec::{DecodeError, v1};
use tideline_kernels::prefetch;
use tideline_model::{Change, Digest, Edit, ErasedScope, Error, Result, Salt, Scope, Snapshot, Value};

use super::column::Column;
use super::content::Blobs;
use super::patch_rows::PatchRows;
use super::span;

/// A hash for each of some writes, in the order of their numbers.
pub(crate) type ByWrite = Vec<(Snapshot, Digest)>;

/// The rows are stored under the names of their fields. A new field needs a default that is right
/// for older segments.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub dimensions: Option<u32>,
    /// The ids of all changes, end to end.
    ids: String,
    id_ends: Vec<usize>,
    /// The length of every id, if all have the same, as Bates numbers and UUIDs do. Finding an id
    /// then doesn't need `id_ends`, which saves a cache miss.
    #[serde(skip)]
    id_length: Option<usize>,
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
    pub columns: BTreeMap<String, Column>,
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
    #[serde(default)]
    pub patches: PatchRows,
    /// If the codes have a basis, see `FittedBasis::fitted_on`. Versions up to 0.3.0 didn't record this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fitted_on: Option<Arc<[u64]>>,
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
}

impl Tombstone {
    pub fn of(change: &Change) -> Option<Self> {
        match change {
            Change::Upsert(_) | Change::Patch(_) | Change::Delete(_) => None,
            Change::Purge(_) => Some(Tombstone::Purge),
            Change::Erased { content, scope: ErasedScope::Unknown, .. } => Some(Tombstone::Erased(*content)),
            Change::Erased { content, scope: ErasedScope::Known(value), .. } => {
                Some(Tombstone::ErasedFrom(*content, value.clone()))
            }
            Change::ErasedPatch { content, .. } => Some(Tombstone::ErasedPatch(*content)),
        }
    }
}

impl Stored for Rows {
    type V1 = v1::data::Rows;

    /// Converts rows of format 1. The longest lists are moved instead of converted, which is most
    /// of the work for a large segment.
    fn from_v1(mut old: Self::V1) -> Result<Self, DecodeError> {
        let ids = std::mem::take(&mut old.ids);
        let digests = std::mem::take(&mut old.digests).into_iter().map(Digest).collect();
        Ok(Self { ids, digests, ..convert_by_name(&old)? })
    }
}

/// About how much memory one row takes, not counting its id.
const BYTES_PER_ROW: usize = 64;

#[inline]
fn id_span(ends: &[usize], length: Option<usize>, ordinal: u32) -> Range<usize> {
    let place = ordinal as usize;
    length.map_or_else(|| span(ends, place), |length| place * length..(place + 1) * length)
}

impl Rows {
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

    /// Keeps only the first `count` rows. The range of numbers still covers the others.
    pub fn truncate(&mut self, count: u32) {
        self.ids.truncate(self.id_start(count));
        self.id_ends.truncate(count as usize);
        self.numbers.truncate(count as usize);
        self.digests.truncate(count as usize);
        self.by_id.retain(|&ordinal| ordinal < count);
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

    /// Gives back spare capacity. A `Vec` grows by doubling, which leaves up to half of it unused. A clone has
    /// none to spare, but the longest lists are shrunk in place so that they are not in memory twice.
    pub fn shrunk(mut self) -> Self {
        let mut ids = std::mem::take(&mut self.ids);
        let mut digests = std::mem::take(&mut self.digests);
        ids.shrink_to_fit();
        digests.shrink_to_fit();
        Self { ids, digests, ..self.clone() }
    }

    /// Notes whether all ids have the same length. No rows may be added afterwards.
    pub fn with_id_length(self) -> Self {
        let fits_all = |&length: &usize| (1..).zip(&self.id_ends).all(|(count, &end)| end == count * length);
        Self { id_length: self.id_ends.first().copied().filter(fits_all), ..self }
    }

    /// The upserts whose id is less than the previous one's, in ascending order. Each is the first
    /// document of some value of `cluster_by`.
    pub fn id_descents(&self) -> Box<[u32]> {
        (1..self.documents()).filter(|&ordinal| self.id(ordinal) < self.id(ordinal - 1)).collect()
    }

    /// Checks rows that were read from a file. If this returns true, no use of them can panic.
    pub fn are_well_formed(&self) -> bool {
        let changes = self.numbers.len();
        let documents = self.lengths.len();
        let vector_bytes = self.dimensions.unwrap_or(0) as usize * size_of::<f32>();
        let key = |&ordinal: &u32| (self.id(ordinal), self.number(ordinal));
        [self.id_ends.len(), self.digests.len(), self.by_id.len()] == [changes; 3]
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

    pub fn number_all(&mut self, number: Snapshot, chain: Digest, part: Option<Digest>) {
        self.numbers.fill(number);
        self.chains = vec![(number, chain)];
        self.parts = Vec::from_iter(part.map(|name| (number, name)));
        self.first_number = number;
        self.last_number = number;
    }

    /// The ordinals of the documents that have one key of `cluster_by`. They are consecutive,
    /// because segments are sorted by that attribute.
    pub fn run_of(&self, cluster_by: &str, key: &[u8]) -> Result<Range<u32>> {
        let Some(column) = self.columns.get(cluster_by) else { return Ok(0..0) };
        let holders = column.place_of(key).map_or(&[][..], |place| column.holders(place..place + 1));
        match (holders.first(), holders.last()) {
            (Some(&first), Some(&last)) if (last - first) as usize + 1 == holders.len() => {
                Ok(first..last + 1)
            }
            (Some(_), _) => Err(Error::corrupt(format!("a segment is not in the order of {cluster_by:?}"))),
            (None, _) => Ok(0..0),
        }
    }

    pub fn changes(&self) -> u32 {
        self.numbers.len() as u32
    }

    pub fn documents(&self) -> u32 {
        self.lengths.len() as u32
    }

    pub fn tokens(&self) -> u64 {
        self.lengths.iter().copied().map(u64::from).sum()
    }

    pub fn is_upsert(&self, ordinal: u32) -> bool {
        ordinal < self.documents()
    }

    /// Whether the change is an upsert, or was one before its content was erased.
    pub fn is_version(&self, ordinal: u32) -> bool {
        self.is_upsert(ordinal)
            || matches!(self.tombstones.get(&ordinal), Some(Tombstone::Erased(_) | Tombstone::ErasedFrom(..)))
    }

    /// Whether the version at `ordinal` is in the scope, or may have been before it was erased.
    pub fn may_be_in(&self, ordinal: u32, scope: &Scope) -> Result<bool> {
        Ok(match self.tombstones.get(&ordinal) {
            None => self.run_of(&scope.attribute, &scope.value.key())?.contains(&ordinal),
            Some(Tombstone::ErasedFrom(_, value)) => value.as_ref() == Some(&scope.value),
            Some(_) => true,
        })
    }

    /// The ordinals of the patches that have not been erased.
    pub fn patch_ordinals(&self) -> Range<u32> {
        self.changes() - self.patches.count()..self.changes()
    }

    /// The edit and salt of the patch at `ordinal`. It is `None` for an erased patch and for any
    /// other change.
    pub fn patch(&self, ordinal: u32) -> Option<(&Arc<Edit>, Salt)> {
        Some(self.patches.get(ordinal.checked_sub(self.patch_ordinals().start)?))
    }

    /// Whether the change ends the previous version of its id. Every change does, except a patch or
    /// an erased patch.
    pub fn supersedes(&self, ordinal: u32) -> bool {
        ordinal < self.patch_ordinals().start
            && !matches!(self.tombstones.get(&ordinal), Some(Tombstone::ErasedPatch(_)))
    }

    /// Whether the change has content that a purge would erase.
    pub fn has_content(&self, ordinal: u32) -> bool {
        self.is_upsert(ordinal) || self.patch_ordinals().contains(&ordinal)
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        &self.ids[id_span(&self.id_ends, self.id_length, ordinal)]
    }

    /// The ids of many ordinals. Both an id's offset and its bytes may miss the cache, so all of
    /// them are prefetched first.
    #[inline]
    pub fn ids(&self, ordinals: impl Iterator<Item = u32> + Clone) -> impl Iterator<Item = &str> {
        let ids = self.ids.as_str();
        let ends = &self.id_ends[..];
        let length = self.id_length;
        if length.is_none() {
            ordinals.clone().filter_map(|ordinal| ends.get(ordinal as usize)).for_each(prefetch);
        }
        for Range { start, end } in ordinals.clone().map(|ordinal| id_span(ends, length, ordinal)) {
            if let [first, .., last] = &ids.as_bytes()[start..end] {
                prefetch(first);
                prefetch(last);
            }
        }
        ordinals.map(move |ordinal| &ids[id_span(ends, length, ordinal)])
    }

    pub fn number(&self, ordinal: u32) -> Snapshot {
        self.numbers[ordinal as usize]
    }

    /// The last write here up to `snapshot`, and the collection's hash chain after it.
    pub fn chain_at(&self, snapshot: Snapshot) -> Option<(Snapshot, Digest)> {
        self.chains[..self.chains.partition_point(|link| link.0 <= snapshot)].last().copied()
    }

    pub fn rough_bytes(&self) -> usize {
        let columns: usize = self.columns.values().map(Column::heap_bytes).sum();
        self.bytes_of(0..self.changes()) + columns + self.patches.rough_bytes()
    }

    /// About how much memory these rows take, not counting attributes and edits.
    pub fn bytes_of(&self, ordinals: Range<u32>) -> usize {
        self.id_start(ordinals.end) - self.id_start(ordinals.start) + ordinals.len() * BYTES_PER_ROW
    }

    pub fn all_ids(&self) -> &str {
        &self.ids
    }

    /// Where an id begins in [`Self::all_ids`].
    pub fn id_start(&self, ordinal: u32) -> usize {
        ordinal.checked_sub(1).map_or(0, |before| self.id_ends[before as usize])
    }

    /// The rows without some deletes or purges, whose ordinals must ascend. The range of numbers and the hash
    /// chains still cover those.
    pub fn without_deletes(self, ordinals: &[u32]) -> Self {
        let moved = |old: u32| ordinals.binary_search(&old).err().map(|before| old - before as u32);
        let mut kept = Self::default();
        for old in (0..self.changes()).filter(|&old| moved(old).is_some()) {
            kept.push(self.id(old), self.number(old), self.digests[old as usize]);
        }
        let Self { ids, id_ends, numbers, digests, .. } = kept.shrunk();
        let by_id = self.by_id.iter().copied().filter_map(moved).collect();
        let tombstones =
            self.tombstones.into_iter().filter_map(|(old, it)| Some((moved(old)?, it))).collect();
        Self { ids, id_ends, id_length: None, numbers, digests, by_id, tombstones, ..self }
    }
}

/// A hash table from an id to its first index in `Rows::by_id`. Every write and every fetch looks
/// its ids up in every segment, and most segments don't have them. This table says so after one
/// cache miss, where a binary search would take dozens.
pub(crate) struct IdTable {
    places: HashTable<u32>,
    hasher: RandomState,
}

impl IdTable {
    pub fn new(rows: &Rows) -> Self {
        let mut places = HashTable::with_capacity(rows.by_id.len());
        let hasher = RandomState::default();
        let id_at = |place: u32| rows.id(rows.by_id[place as usize]);
        let hash_at = |&place: &u32| hasher.hash_one(id_at(place));
        for place in (0..rows.changes()).filter(|&place| place == 0 || id_at(place - 1) != id_at(place)) {
            places.insert_unique(hash_at(&place), place, hash_at);
        }
        Self { places, hasher }
    }

    pub fn versions_of(&self, rows: &Rows, id: &str) -> impl Iterator<Item = u32> {
        let is_first = |&place: &u32| rows.id(rows.by_id[place as usize]) == id;
        let first = self.places.find(self.hasher.hash_one(id), is_first);
        let rest = first.map_or(&[][..], |&place| &rows.by_id[place as usize..]);
        rest.iter().copied().take_while(move |&ordinal| rows.id(ordinal) == id)
    }
}
