//! The table of a segment's upserts, in memory.
//!
//! Nearly every search breaks ties by id and returns ids, and every write looks its ids up. Were they read on
//! demand, a search would wait for the disk twice as often, to save about a thirtieth of the memory.

use std::ops::Range;

use bytes::Bytes;
use tideline_container::{Section, Sections};
use tideline_kernels::prefetch;
use tideline_model::{Result, Snapshot};

use super::{HashedId, Kind, LENGTHS, Rows, malformed};
use crate::segment::integers::Integers;

/// The id, the number and the length of each upsert. It has been checked, so that no use of it can fail.
pub(crate) struct Upserts {
    count: u32,
    ids: String,
    id_ends: Integers,
    /// The length of every id, if there are no ends.
    id_length: usize,
    first_number: Snapshot,
    numbers: Integers,
    by_id: Integers,
    id_filter: Bytes,
    lengths: Integers,
    /// The upserts whose id is less than the previous one's, in ascending order. Each is the first
    /// document of some value of `cluster_by`.
    pub id_descents: Box<[u32]>,
}

impl Upserts {
    pub fn read(sections: &Sections, rows: &Rows) -> Result<Self> {
        let (names, count) = (Kind::Upsert.names(), rows.documents());
        let integers = |name| Integers::read(sections, name, count);
        let ids = sections.get(names.ids[0]).map_or(Ok(Vec::new()), Section::read_to_vec)?;
        let ids = String::from_utf8(ids).map_err(|_| malformed())?;
        let mut upserts = Self {
            count,
            id_length: ids.len().checked_div(count as usize).unwrap_or(0),
            ids,
            id_ends: integers(names.ids[1])?,
            first_number: rows.first_number,
            numbers: integers(names.numbers)?,
            by_id: integers(names.by_id)?,
            id_filter: sections.read(names.id_filter)?,
            lengths: integers(LENGTHS)?,
            id_descents: Box::default(),
        };
        if !upserts.are_well_formed(rows) {
            return Err(malformed());
        }
        upserts.id_descents =
            (1..count).filter(|&ordinal| upserts.id(ordinal) < upserts.id(ordinal - 1)).collect();
        Ok(upserts)
    }

    fn are_well_formed(&self, rows: &Rows) -> bool {
        let is_in_range = |place| {
            self.ids.get(self.id_span(place)).is_some()
                && self.numbers.get(place) <= rows.last_number.0 - rows.first_number.0
                && self.by_id.get(place) < self.count.into()
        };
        let keys = self.by_id(0..self.count).map(|ordinal| (self.id(ordinal), self.number(ordinal)));
        (0..self.count).all(is_in_range)
            && keys.is_sorted_by(|a, b| a < b)
            && (0..self.count).map(|ordinal| u64::from(self.length(ordinal))).sum::<u64>() == rows.tokens
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    #[inline]
    fn id_span(&self, ordinal: u32) -> Range<usize> {
        if self.id_ends.is_absent() {
            return ordinal as usize * self.id_length..(ordinal as usize + 1) * self.id_length;
        }
        let end = |ordinal| self.id_ends.get(ordinal) as usize;
        ordinal.checked_sub(1).map_or(0, end)..end(ordinal)
    }

    #[inline]
    pub fn id(&self, ordinal: u32) -> &str {
        &self.ids[self.id_span(ordinal)]
    }

    /// The ids of many ordinals. Both an id's offset and its bytes may miss the cache, so all of
    /// them are prefetched first.
    #[inline]
    pub fn ids(&self, ordinals: impl Iterator<Item = u32> + Clone) -> impl Iterator<Item = &str> {
        self.prefetch_ids(ordinals.clone());
        ordinals.map(|ordinal| self.id(ordinal))
    }

    #[inline]
    fn prefetch_ids(&self, ordinals: impl Iterator<Item = u32> + Clone) {
        if !self.id_ends.is_absent() {
            ordinals.clone().filter_map(|ordinal| self.id_ends.stored(ordinal).first()).for_each(prefetch);
        }
        for span in ordinals.map(|ordinal| self.id_span(ordinal)) {
            if let [first, .., last] = &self.ids.as_bytes()[span] {
                prefetch(first);
                prefetch(last);
            }
        }
    }

    #[inline]
    pub fn number(&self, ordinal: u32) -> Snapshot {
        Snapshot(self.first_number.0 + self.numbers.get(ordinal))
    }

    /// The number of tokens in the upsert's text.
    #[inline]
    pub fn length(&self, ordinal: u32) -> u32 {
        self.lengths.get(ordinal) as u32
    }

    #[inline]
    fn ordinal_at(&self, place: u32) -> u32 {
        if self.by_id.is_absent() { place } else { self.by_id.get(place) as u32 }
    }

    /// The ordinals at some places in the order of id and number.
    pub fn by_id(&self, places: Range<u32>) -> impl Iterator<Item = u32> {
        places.map(|place| self.ordinal_at(place))
    }

    /// The number of leading ids in that order that pass the test, as in [`slice::partition_point`].
    pub fn ids_while(&self, is_before: impl Fn(&str) -> bool) -> u32 {
        let is_before = |place| Ok::<_, std::convert::Infallible>(is_before(self.id(self.ordinal_at(place))));
        let Ok(count) = bisect(self.count, is_before);
        count
    }

    /// The ordinals of the upserts of `id`, oldest first.
    #[inline]
    pub fn versions_of(&self, id: HashedId) -> impl Iterator<Item = u32> {
        let may_be_here = id.may_be_in(&self.id_filter[id.block(self.id_filter.len())]);
        let first = if may_be_here { self.ids_while(|other| other < id.id) } else { self.count };
        self.by_id(first..self.count).take_while(move |&ordinal| self.id(ordinal) == id.id)
    }

    /// Like [`Self::versions_of`], for ids that come in ascending order. `from` begins at 0, and is moved on, which
    /// spares most of the search.
    #[inline]
    pub fn next_versions_of(&self, id: HashedId, from: &mut u32) -> impl Iterator<Item = u32> {
        let may_be_here = id.may_be_in(&self.id_filter[id.block(self.id_filter.len())]);
        if may_be_here {
            let is_before = |place| self.id(self.ordinal_at(place as u32)) < id.id;
            *from = tideline_model::partition_point(*from as usize..self.count as usize, is_before) as u32;
        }
        let end = if may_be_here { self.count } else { 0 };
        self.by_id(*from..end).take_while(move |&ordinal| self.id(ordinal) == id.id)
    }

    /// The ordinal of the last upsert of `id` whose number is at most `snapshot`.
    #[inline]
    pub fn version_at(&self, id: HashedId, snapshot: Snapshot) -> Option<u32> {
        id.may_be_in(&self.id_filter[id.block(self.id_filter.len())]).then_some(())?;
        let is_before = |place| Ok::<_, ()>(self.is_up_to(self.ordinal_at(place), id.id, snapshot));
        let ordinal = self.ordinal_at(bisect(self.count, is_before).ok()?.checked_sub(1)?);
        (self.id(ordinal) == id.id).then_some(ordinal)
    }

    /// Like [`Self::version_at`] for each id. Their binary searches go in step, so that the cache misses overlap.
    pub fn versions_at(&self, ids: &[HashedId], snapshot: Snapshot) -> Vec<Option<u32>> {
        let may_be_here =
            |id: &HashedId| self.count > 0 && id.may_be_in(&self.id_filter[id.block(self.id_filter.len())]);
        let sought = Vec::from_iter((0..ids.len()).filter(|&number| may_be_here(&ids[number])));
        // If an id has a version, that is at one of the `span` places from its own on.
        let (mut places, mut span, mut probed) = (vec![0; sought.len()], self.count, Vec::new());
        while span > 1 && !sought.is_empty() {
            let half = span / 2;
            probed.clear();
            probed.extend(places.iter().map(|place| self.ordinal_at(place + half)));
            self.prefetch_ids(probed.iter().copied());
            for ((place, &ordinal), &number) in places.iter_mut().zip(&probed).zip(&sought) {
                *place += half * u32::from(self.is_up_to(ordinal, ids[number].id, snapshot));
            }
            span -= half;
        }
        let mut versions = vec![None; ids.len()];
        for (place, number) in places.into_iter().zip(sought) {
            let is_version = |&it: &u32| self.id(it) == ids[number].id && self.number(it) <= snapshot;
            versions[number] = Some(self.ordinal_at(place)).filter(is_version);
        }
        versions
    }

    #[inline]
    fn is_up_to(&self, ordinal: u32, id: &str, snapshot: Snapshot) -> bool {
        self.id(ordinal).cmp(id).then_with(|| self.number(ordinal).cmp(&snapshot)).is_le()
    }

    pub fn heap_bytes(&self) -> usize {
        let arrays = [&self.id_ends, &self.numbers, &self.by_id, &self.lengths].map(Integers::heap_bytes);
        self.ids.len() + self.id_filter.len() + size_of_val(&*self.id_descents) + arrays.iter().sum::<usize>()
    }
}

/// How many of the places from 0 to `count` pass a test that may fail. Those that pass must come first.
#[inline]
pub(super) fn bisect<E>(count: u32, mut is_before: impl FnMut(u32) -> Result<bool, E>) -> Result<u32, E> {
    let (mut low, mut high) = (0, count);
    while low < high {
        let middle = low.midpoint(high);
        if is_before(middle)? { low = middle + 1 } else { high = middle }
    }
    Ok(low)
}

#[cfg(test)]
mod tests {
    use tideline_model::{Change, Digest, Document, Schema, Snapshot};

    use crate::segment::{CommittedWrite, HashedId, build_run};

    #[test]
    fn ids_that_are_sought_in_step_have_the_versions_that_each_has_alone() {
        for count in [1, 2, 3, 7, 64, 201] {
            let names = Vec::from_iter((0..count + 5).map(|number| number.to_string()));
            let upsert =
                |id: &String| Change::Upsert(Document { id: id.as_str().into(), ..Document::default() });
            let writes = [(1, 3), (2, 1), (4, 2)].map(|(number, step)| CommittedWrite {
                number: Snapshot(number),
                chain: Digest::default(),
                part: None,
                author: None,
                changes: names[..count].iter().step_by(step).map(upsert).collect(),
            });
            let upserts = build_run(&Schema::default(), &writes).unwrap().upserts().unwrap();
            let ids = Vec::from_iter(names.iter().map(|name| HashedId::new(name)));
            for snapshot in (0..6).map(Snapshot) {
                let alone = Vec::from_iter(ids.iter().map(|&id| upserts.version_at(id, snapshot)));
                assert_eq!(upserts.versions_at(&ids, snapshot), alone);
                assert!(snapshot < Snapshot(2) || alone.iter().flatten().count() == count);
            }
        }
    }
}
