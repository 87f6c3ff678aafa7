//! A segment's rows: what it knows about each change without reading the content, such as the id, the number
//! and the digest.
//!
//! Only [`Rows`], which has a fixed size, is always in memory. Each [`Kind`] of change has a table of its own,
//! made of these sections, where `KIND` is a word such as `upserts`:
//!
//! ```text
//! KIND/ids         the ids, end to end
//! KIND/id_ends     where each ends; absent if all have one length
//! KIND/numbers     each change's write number, less the segment's first
//! KIND/by_id       the rows in the order of id and number; absent if they are in that order already
//! KIND/id_filter   see `id_filter`
//! KIND/digests     32 bytes each; absent for packed patches, whose digests follow from the rest of their rows
//! ```
//!
//! [`RowReader`] reads any of that on demand. [`Upserts`] is the first table in memory, for a segment that is
//! being searched. [`RowList`] has all rows in memory, while a segment is built or merged. The constants below
//! name the other sections, and `integers` says how numbers are stored.

mod authors;
mod id_filter;
mod kin;
mod list;
mod patch_rows;
mod reader;
mod upserts;
mod write;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tideline_container::Sections;
use tideline_model::{Author, Digest, Error, Result, Salt, Snapshot};

pub(crate) use super::integers::IntegerCursor;
pub(crate) use authors::AuthorReader;
pub(crate) use id_filter::HashedId;
pub(crate) use kin::KinReader;
pub(crate) use list::{ByWrite, RowList, Tombstone};
pub(crate) use patch_rows::PatchRows;
pub(crate) use reader::RowReader;
pub(crate) use upserts::Upserts;

/// [`Rows`], in the tagged encoding.
const SUMMARY: &str = "summary";
/// The number of tokens in each upsert's text.
const LENGTHS: &str = "lengths";
/// The f32 vectors, with a page for each, and the `RowMap` that says whose they are.
pub(crate) const VECTORS: &str = "vectors";
pub(crate) const ROW_MAP: &str = "row_map";
/// The list of the segment's vector files, in the tagged encoding. Then the place of each upsert's first row,
/// unless the rows are in the order of the upserts. See `vector_files`.
pub(crate) const VECTOR_FILES: &str = "vector_files";
pub(crate) const VECTOR_PLACES: &str = "vector_places";
/// Each upsert's record, and where it ends.
pub(crate) const RECORDS: [&str; 2] = ["records", "record_ends"];
/// The [`Tombstone`] of each erased upsert and then of each erased patch, in the tagged encoding, and where it ends.
const TOMBSTONES: [&str; 2] = ["tombstones", "tombstone_ends"];
/// The patches' distinct edits in the same way. Then for each patch the place of its edit, and its salt.
pub(super) const EDITS: [&str; 2] = ["edits", "edit_ends"];
const PATCH_EDITS: &str = "patches/edits";
const PATCH_SALTS: &str = "patches/salts";
/// For each write in ascending order, its number (u64) and the collection's hash chain after it.
pub(crate) const CHAINS: &str = "chains";
/// Likewise, with the name of the part that brought it.
pub(crate) const PARTS: &str = "parts";
/// For each upsert that was removed up to [`Rows::removals_through`], that write's number (u64) and the
/// ordinal (u32), in ascending order.
pub(crate) const REMOVALS: &str = "removals";
/// `FittedBasis::fitted_on`, as u64.
pub(crate) const FITTED_ON: &str = "fitted_on";
/// An attribute's name follows this. The section is its `Column`, in postcard.
pub(crate) const COLUMN: &str = "column/";

/// No file's patches take more memory than this, so sums of their sizes can't overflow.
const MOST_PATCH_BYTES: u64 = 1 << 48;

/// What a change is. A segment's ordinals go through the kinds in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Upsert,
    Delete,
    Purge,
    /// An upsert whose content has been erased.
    Erased,
    ErasedPatch,
    Patch,
}

/// The names of one table's sections.
struct TableNames {
    ids: [&'static str; 2],
    numbers: &'static str,
    by_id: &'static str,
    id_filter: &'static str,
    digests: &'static str,
}

macro_rules! table_names {
    ($kind:literal) => {
        &TableNames {
            ids: [concat!($kind, "/ids"), concat!($kind, "/id_ends")],
            numbers: concat!($kind, "/numbers"),
            by_id: concat!($kind, "/by_id"),
            id_filter: concat!($kind, "/id_filter"),
            digests: concat!($kind, "/digests"),
        }
    };
}

impl Kind {
    pub const ALL: [Self; 6] =
        [Self::Upsert, Self::Delete, Self::Purge, Self::Erased, Self::ErasedPatch, Self::Patch];
    /// The changes that end the previous version of their id.
    pub const SUPERSEDING: [Self; 4] = [Self::Upsert, Self::Delete, Self::Purge, Self::Erased];

    fn names(self) -> &'static TableNames {
        match self {
            Self::Upsert => table_names!("upserts"),
            Self::Delete => table_names!("deletes"),
            Self::Purge => table_names!("purges"),
            Self::Erased => table_names!("erased"),
            Self::ErasedPatch => table_names!("erased_patches"),
            Self::Patch => table_names!("patches"),
        }
    }
}

/// The counts and ranges of a segment's rows. It is stored under the names of its fields, so a new one needs a
/// default that is right for older segments.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Rows {
    pub dimensions: Option<u32>,
    /// For each kind, the ordinal after its last change.
    ends: [u32; Kind::ALL.len()],
    pub first_number: Snapshot,
    pub last_number: Snapshot,
    /// The number of tokens in all upserts' texts.
    pub tokens: u64,
    /// The numbers of the first and the last purge.
    pub purges: Option<(Snapshot, Snapshot)>,
    /// How many of the erased upserts have a record of their [`Kin`](tideline_model::Kin).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_kin: Option<u32>,
    /// The last entry of [`CHAINS`].
    pub last_chain: Option<(Snapshot, Digest)>,
    /// The number of distinct edits.
    edits: u32,
    /// About how much memory the patches' edits and salts take once they are read.
    pub patch_bytes: u64,
    /// [`REMOVALS`] has all that the writes up to this one did.
    pub removals_through: Snapshot,
    /// The number of its last entry.
    pub last_removal: Snapshot,
}

impl Rows {
    /// Reads the summary. Its counts are checked against the file, so that none can ask for undue memory.
    pub fn read(sections: &Sections) -> Result<Self> {
        let rows: Self = decode(&sections.read(SUMMARY)?)?;
        let is_counted = |kind: Kind| {
            let count = u64::from(rows.count(kind));
            match (kind, sections.bytes(kind.names().digests)) {
                (Kind::Patch, 0) => sections.bytes(PATCH_SALTS) == size_of::<Salt>() as u64 * count,
                (_, bytes) => bytes == 32 * count,
            }
        };
        let is_well_formed = rows.ends.is_sorted()
            && Kind::ALL.into_iter().all(is_counted)
            && (Snapshot(1)..=rows.last_number).contains(&rows.first_number)
            && rows.last_removal <= rows.removals_through
            && rows.patch_bytes <= MOST_PATCH_BYTES
            && rows.dimensions != Some(0);
        if is_well_formed { Ok(rows) } else { Err(malformed()) }
    }

    /// Gives the rows of one write, which were built with the number 0, their number.
    pub fn number_all(
        &mut self,
        sections: &mut Sections,
        number: Snapshot,
        chain: Digest,
        part: Option<Digest>,
    ) {
        (self.first_number, self.last_number) = (number, number);
        self.purges = self.purges.map(|_| (number, number));
        self.last_chain = Some((number, chain));
        for (name, hash) in [(CHAINS, Some(chain)), (PARTS, part)] {
            let entry = write::by_write(hash.map(|hash| (number, hash)).as_slice());
            sections.insert(name, tideline_container::Section::in_memory(entry.into()));
        }
    }

    /// Records the author of the one write whose rows these are, once they have their number.
    pub fn add_author(&self, sections: &mut Sections, author: Author) {
        for (name, bytes) in authors::sections_of(&[(self.last_number, author)]) {
            sections.insert(name, tideline_container::Section::in_memory(bytes.into()));
        }
    }

    pub fn ordinals(&self, kind: Kind) -> Range<u32> {
        (kind as usize).checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[kind as usize]
    }

    pub fn count(&self, kind: Kind) -> u32 {
        self.ordinals(kind).len() as u32
    }

    #[inline]
    pub fn kind(&self, ordinal: u32) -> Kind {
        Kind::ALL[self.ends.iter().position(|&end| ordinal < end).expect("the segment has this ordinal")]
    }

    pub fn changes(&self) -> u32 {
        self.ends[Kind::Patch as usize]
    }

    pub fn documents(&self) -> u32 {
        self.ends[Kind::Upsert as usize]
    }

    pub fn is_upsert(&self, ordinal: u32) -> bool {
        ordinal < self.documents()
    }

    /// Whether the change is an upsert, or was one before its content was erased.
    pub fn is_version(&self, ordinal: u32) -> bool {
        matches!(self.kind(ordinal), Kind::Upsert | Kind::Erased)
    }

    /// The size of one f32 vector, or 0 in a collection without vectors.
    pub fn vector_bytes(&self) -> usize {
        self.dimensions.unwrap_or(0) as usize * size_of::<f32>()
    }

    /// The total size of the ids of some kinds.
    pub fn id_bytes(sections: &Sections, kinds: &[Kind]) -> u64 {
        kinds.iter().map(|kind| sections.bytes(kind.names().ids[0])).sum()
    }
}

pub(crate) fn decode<T: serde::de::DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    tideline_codec::decode(bytes).map_err(|error| Error::corrupt(error.to_string()))
}

#[cold]
pub(crate) fn malformed() -> Error {
    Error::corrupt("malformed rows")
}
