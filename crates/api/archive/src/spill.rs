//! Lists of small records that many threads fill, and that overflow into a temporary file.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use bytemuck::Pod;
use parking_lot::Mutex;

/// No list is written in smaller pieces, since the place of each piece takes memory too.
const FEWEST_RECORDS: usize = 16;

pub(crate) struct SpillingLists<T> {
    lists: Vec<Mutex<List<T>>>,
    most_per_list: usize,
    /// The file and its length. It is made when it is first needed, and has no name.
    file: Mutex<Option<(File, u64)>>,
}

struct List<T> {
    recent: Vec<T>,
    spilled: Vec<Range<u64>>,
}

impl<T: Pod> SpillingLists<T> {
    /// So many lists, which together keep about `most` records in memory.
    pub fn new(count: usize, most: usize) -> Self {
        let lists =
            (0..count).map(|_| Mutex::new(List { recent: Vec::new(), spilled: Vec::new() })).collect();
        Self { lists, most_per_list: (most / count.max(1)).max(FEWEST_RECORDS), file: Mutex::default() }
    }

    pub fn push(&self, list: usize, record: T) -> Result<()> {
        let mut list = self.lists[list].lock();
        list.recent.push(record);
        if list.recent.len() >= self.most_per_list {
            let range = self.append(bytemuck::cast_slice(&list.recent));
            list.spilled.push(range.context("can't write a temporary file; TMPDIR names their folder")?);
            list.recent.clear();
        }
        Ok(())
    }

    fn append(&self, bytes: &[u8]) -> Result<Range<u64>> {
        let mut file = self.file.lock();
        let (file, length) = match &mut *file {
            Some(file) => file,
            none => none.insert((tempfile::tempfile()?, 0)),
        };
        file.write_all_at(bytes, *length)?;
        *length += bytes.len() as u64;
        Ok(*length - bytes.len() as u64..*length)
    }

    /// A copy of one list, in no particular order.
    pub fn read(&self, list: usize) -> Result<Vec<T>> {
        let list = self.lists[list].lock();
        let mut records = list.recent.clone();
        for range in &list.spilled {
            let first = records.len();
            records.resize(first + (range.end - range.start) as usize / size_of::<T>(), T::zeroed());
            let file = self.file.lock();
            let (file, _) = file.as_ref().expect("something has been written");
            file.read_exact_at(bytemuck::cast_slice_mut(&mut records[first..]), range.start)?;
        }
        Ok(records)
    }
}
