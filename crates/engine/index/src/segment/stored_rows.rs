//! Reads some of a file's patches from its rows as they are stored. A full node has no room to decode them all.
//!
//! The names here are those of the fields of [`Rows`] and [`PatchRows`].

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::Deserialize;
use tideline_codec::fields::{each_member, field};
use tideline_model::{Digest, Edit, Error, Result, Salt, Snapshot};

use super::Rows;
use super::patch_rows::PatchRows;

/// A file's section of rows, which has been found well formed before.
pub(super) struct StoredRows<'a> {
    pub bytes: &'a [u8],
    /// The ordinal of the first patch.
    pub patches_start: u32,
}

impl<'a> StoredRows<'a> {
    /// Rows that have only the patches with these numbers. They are yet to be finished.
    pub fn patches_numbered(&self, wanted: RangeInclusive<Snapshot>) -> Result<Rows> {
        let (mut ordinals, mut numbers) = (Vec::new(), Vec::new());
        self.each(&["numbers"], |ordinal, number| {
            if ordinal >= self.patches_start && wanted.contains(&number) {
                ordinals.push(ordinal);
                numbers.push(number);
            }
        })?;
        let mut ids = Vec::with_capacity(ordinals.len());
        self.each_id(|ordinal, id| ids.extend((ordinals.get(ids.len()) == Some(&ordinal)).then_some(id)))?;
        let digests = self.pick::<Digest>(&["digests"], &ordinals)?;
        let mut rows = Rows::default();
        rows.reserve(ids.len(), ids.iter().map(|id| id.len()).sum());
        ids.into_iter().zip(numbers).zip(digests).for_each(|((id, number), it)| rows.push(id, number, it));
        if rows.changes() as usize != ordinals.len() {
            return Err(malformed());
        }
        ordinals.iter_mut().for_each(|ordinal| *ordinal -= self.patches_start);
        rows.patches = self.contents(&ordinals)?;
        Ok(rows)
    }

    /// The patches that these purges erase, each as its id, its ordinal and its number.
    pub fn patches_before<'p>(
        &self,
        purges: &[(&'p str, Snapshot)],
    ) -> Result<Vec<(&'p str, u32, Snapshot)>> {
        let mut last_purges = BTreeMap::new();
        for &(id, purge) in purges {
            last_purges.entry(id).and_modify(|last| *last = purge.max(*last)).or_insert(purge);
        }
        let (mut ordinals, mut ids) = (Vec::new(), Vec::new());
        self.each_id(|ordinal, id| {
            if ordinal >= self.patches_start
                && let Some((&id, _)) = last_purges.get_key_value(id)
            {
                ordinals.push(ordinal);
                ids.push(id);
            }
        })?;
        let numbers = self.pick::<Snapshot>(&["numbers"], &ordinals)?;
        Ok(itertools::izip!(ids, ordinals, numbers)
            .filter(|(id, _, number)| *number < last_purges[id])
            .collect())
    }

    /// Gives `take` each of [`Rows::chains`] in turn.
    pub fn each_chain(&self, mut take: impl FnMut((Snapshot, Digest))) -> Result<()> {
        self.each(&["chains"], |_, link| take(link))
    }

    /// Gives `take` each of [`Rows::parts`] in turn.
    pub fn each_part_name(&self, mut take: impl FnMut((Snapshot, Digest))) -> Result<()> {
        self.each(&["parts"], |_, named| take(named))
    }

    /// The edits and salts of the patches at these places among all patches.
    fn contents(&self, places: &[u32]) -> Result<PatchRows> {
        let mut rows = self.pick::<(u32, Salt)>(&["patches", "rows"], places)?;
        let mut used = Vec::from_iter(rows.iter().map(|row| row.0));
        used.sort_unstable();
        used.dedup();
        rows.iter_mut().for_each(|row| row.0 = used.partition_point(|&edit| edit < row.0) as u32);
        Ok(PatchRows::from_parts(self.pick::<Arc<Edit>>(&["patches", "edits"], &used)?, rows))
    }

    fn each_id(&self, mut take: impl FnMut(u32, &'a str)) -> Result<()> {
        let ids: &str = field(self.bytes, &["ids"]).map_err(|error| Error::corrupt(error.to_string()))?;
        let (mut start, mut is_whole) = (0, true);
        self.each(&["id_ends"], |ordinal, end| match ids.get(std::mem::replace(&mut start, end)..end) {
            Some(id) => take(ordinal, id),
            None => is_whole = false,
        })?;
        is_whole.then_some(()).ok_or_else(malformed)
    }

    /// The members of a list at these places, which must ascend.
    fn pick<T: Deserialize<'a>>(&self, path: &[&str], places: &[u32]) -> Result<Vec<T>> {
        let mut picked = Vec::with_capacity(places.len());
        self.each(path, |place, member| {
            if places.get(picked.len()) == Some(&place) {
                picked.push(member);
            }
        })?;
        (picked.len() == places.len()).then_some(picked).ok_or_else(malformed)
    }

    fn each<T: Deserialize<'a>>(&self, path: &[&str], mut take: impl FnMut(u32, T)) -> Result<()> {
        each_member(self.bytes, path, |place, member| take(place as u32, member))
            .map_err(|error| Error::corrupt(error.to_string()))
    }
}

fn malformed() -> Error {
    Error::corrupt("malformed rows")
}
