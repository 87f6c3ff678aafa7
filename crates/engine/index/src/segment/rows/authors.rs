//! The authors of a segment's writes.
//!
//! ```text
//! authors/writes   for each write that has one, in ascending order: its number, its time in milliseconds,
//!                  and where its names start and end, each as 8 bytes in little-endian order
//! authors/names    each distinct pair of `by` and `user`, in the tagged encoding
//! ```

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_container::{Cursor, Sections};
use tideline_model::{Author, Date, Result, Snapshot};

use super::upserts::bisect;
use super::{decode, malformed};

const WRITES: &str = "authors/writes";
const NAMES: &str = "authors/names";
const ENTRY_BYTES: usize = size_of::<[u64; 4]>();

type Names = (Option<Arc<str>>, Option<Arc<str>>);

/// The name and the bytes of each section. The authors must be in the order of their writes.
pub(super) fn sections_of(authors: &[(Snapshot, Author)]) -> [(&'static str, Vec<u8>); 2] {
    let (mut writes, mut names, mut spans) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (number, Author { at, by, user }) in authors {
        let [start, end] = *spans.entry((by, user)).or_insert_with(|| {
            let start = names.len();
            names.extend(tideline_codec::encode(&(by, user)));
            [start as u64, names.len() as u64]
        });
        writes.extend([number.0, at.milliseconds() as u64, start, end].map(u64::to_le_bytes).as_flattened());
    }
    [(WRITES, writes), (NAMES, names)]
}

/// Reads authors on demand. It may wait for the disk.
pub(crate) struct AuthorReader<'a> {
    writes: Cursor<'a>,
    count: u32,
    names: Cursor<'a>,
    /// The names that have been read, by where they start. A million writes may share them.
    decoded: BTreeMap<u64, Names>,
}

impl<'a> AuthorReader<'a> {
    pub fn new(sections: &'a Sections) -> Self {
        Self {
            writes: Cursor::new(sections.get(WRITES)),
            count: (sections.bytes(WRITES) / ENTRY_BYTES as u64) as u32,
            names: Cursor::new(sections.get(NAMES)),
            decoded: BTreeMap::new(),
        }
    }

    pub fn of_write(&mut self, number: Snapshot) -> Result<Option<Author>> {
        let place = bisect(self.count, |place| self.entry(place).map(|entry| entry[0] < number.0))?;
        let is_found = place < self.count && self.entry(place)?[0] == number.0;
        is_found.then(|| self.author(place)).transpose()
    }

    /// The authors of those of the writes that the segment knows, in the order of their numbers.
    pub fn of_writes(&mut self, numbers: &BTreeSet<Snapshot>) -> Result<Vec<(Snapshot, Author)>> {
        let mut authors = Vec::new();
        for place in 0..self.count {
            let number = Snapshot(self.entry(place)?[0]);
            if numbers.contains(&number) {
                authors.push((number, self.author(place)?));
            }
        }
        Ok(authors)
    }

    fn entry(&mut self, place: u32) -> Result<[u64; 4]> {
        let start = place as usize * ENTRY_BYTES;
        let words = self.writes.read(start..start + ENTRY_BYTES)?.as_chunks().0;
        Ok(std::array::from_fn(|word| u64::from_le_bytes(words[word])))
    }

    fn author(&mut self, place: u32) -> Result<Author> {
        let [_, milliseconds, start, end] = self.entry(place)?;
        let at = Date::try_from(milliseconds as i64).ok().filter(|_| start < end).ok_or_else(malformed)?;
        let (by, user) = match self.decoded.entry(start) {
            Entry::Occupied(known) => known.get().clone(),
            Entry::Vacant(new) => new.insert(decode(self.names.read(start as usize..end as usize)?)?).clone(),
        };
        Ok(Author { at, by, user })
    }
}
