//! What a segment knows of each change without reading its content.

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

/// Stored under the names of its fields. A new field needs a default that is right for older segments.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub dimensions: Option<u32>,
    /// End to end.
    ids: String,
    id_ends: Vec<usize>,
    /// If all ids have one length, as Bates numbers and UUIDs do, finding one saves a cache miss.
    #[serde(skip)]
    id_length: Option<usize>,
    pub numbers: Vec<Snapshot>,
    /// Apart from the content, so that hash chains need none of it.
    pub digests: Vec<Digest>,
    /// The ordinals by id, then number.
    pub by_id: Vec<u32>,
    pub first_number: Snapshot,
    pub last_number: Snapshot,
    /// Each upsert's tokens.
    pub lengths: Vec<u32>,
    pub columns: BTreeMap<String, Column>,
    pub vectors: Blobs,
    pub records: Blobs,
    /// The changes without content that are not plain deletes, by ordinal.
    #[serde(rename = "marks")]
    pub tombstones: BTreeMap<u32, Tombstone>,
    /// Each number here, ascending, with the whole collection's hash chain after that write.
    pub chains: Vec<(Snapshot, Digest)>,
    #[serde(default)]
    pub patches: PatchRows,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Tombstone {
    Purge,
    /// An upsert whose content had this digest, and whose scope is not known.
    Erased(Digest),
    /// Likewise, with its value of `cluster_by`.
    ErasedFrom(Digest, Option<Value>),
    /// A patch whose content had this digest.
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

    /// The longest lists are moved, which spares a large segment most of the conversion.
    fn from_v1(mut old: Self::V1) -> Result<Self, DecodeError> {
        let ids = std::mem::take(&mut old.ids);
        let digests = std::mem::take(&mut old.digests).into_iter().map(Digest).collect();
        Ok(Self { ids, digests, ..convert_by_name(&old)? })
    }
}

/// A row's share of the fields above, beside its id.
const BYTES_PER_ROW: usize = 64;

/// The place of an item among items that lie end to end.
#[inline]
pub(crate) fn span(ends: &[usize], place: usize) -> Range<usize> {
    place.checked_sub(1).map_or(0, |before| ends[before])..ends[place]
}

#[inline]
fn id_span(ends: &[usize], length: Option<usize>, ordinal: u32) -> Range<usize> {
    let place = ordinal as usize;
    length.map_or_else(|| span(ends, place), |length| place * length..(place + 1) * length)
}

impl Rows {
    pub fn new(dimensions: Option<u32>) -> Self {
        Self { dimensions, ..Self::default() }
    }

    pub fn push(&mut self, id: &str, number: Snapshot, digest: Digest) {
        self.ids.push_str(id);
        self.id_ends.push(self.ids.len());
        self.numbers.push(number);
        self.digests.push(digest);
    }

    /// Follows the last `push`.
    pub fn finish(&mut self) {
        let mut by_id: Vec<u32> = (0..self.changes()).collect();
        // The stable sort finds the runs, one for each value of `cluster_by`, that are already there.
        by_id.sort_by_key(|&ordinal| (self.id(ordinal), self.number(ordinal)));
        self.by_id = by_id;
        self.first_number = self.numbers.iter().copied().min().unwrap_or_default();
        self.last_number = self.numbers.iter().copied().max().unwrap_or_default();
    }

    /// For rows that will change no more.
    pub fn with_id_length(self) -> Self {
        let fits_all = |&length: &usize| (1..).zip(&self.id_ends).all(|(count, &end)| end == count * length);
        Self { id_length: self.id_ends.first().copied().filter(fits_all), ..self }
    }

    /// The upserts whose id is less than the one before, ascending. Each begins a value of `cluster_by`.
    pub fn id_descents(&self) -> Box<[u32]> {
        (1..self.documents()).filter(|&ordinal| self.id(ordinal) < self.id(ordinal - 1)).collect()
    }

    /// For rows that were read from a file: whether no use of them can panic.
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

    pub fn number_all(&mut self, number: Snapshot, chain: Digest) {
        self.numbers.fill(number);
        self.chains = vec![(number, chain)];
        self.first_number = number;
        self.last_number = number;
    }

    /// The ordinals that have one key of `cluster_by`. Segments are ordered by it, so they are a run.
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

    /// Whether it is an upsert, or was one before its content was erased.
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

    /// Those of the patches that have not been erased.
    pub fn patch_ordinals(&self) -> Range<u32> {
        self.changes() - self.patches.count()..self.changes()
    }

    /// `None` for any other change, and for a patch that has been erased.
    pub fn patch(&self, ordinal: u32) -> Option<(&Arc<Edit>, Salt)> {
        Some(self.patches.get(ordinal.checked_sub(self.patch_ordinals().start)?))
    }

    /// Whether it ends the version before it, as every change does but a patch, erased or not.
    pub fn supersedes(&self, ordinal: u32) -> bool {
        ordinal < self.patch_ordinals().start
            && !matches!(self.tombstones.get(&ordinal), Some(Tombstone::ErasedPatch(_)))
    }

    /// Whether a purge would have anything to erase.
    pub fn has_content(&self, ordinal: u32) -> bool {
        self.is_upsert(ordinal) || self.patch_ordinals().contains(&ordinal)
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        &self.ids[id_span(&self.id_ends, self.id_length, ordinal)]
    }

    /// Finding an id and reading it may each miss the cache, so each is begun for all before it is needed.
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

    pub fn rough_bytes(&self) -> usize {
        self.ids.len() + self.numbers.len() * BYTES_PER_ROW + self.patches.rough_bytes()
    }
}

/// Finds an id's first place in `by_id`. Every write and every fetch asks every segment, and most
/// say no; this takes one cache miss to say it, where a binary search takes dozens.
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
