//! Spends spare memory on the sections that searches have missed, and takes it back.
//!
//! Only the late planes of codes are worth pinning. A pass streams them, and would otherwise copy and check each
//! page or read f32 rows in their place. Everything else is read in small pieces, for which the page cache is as
//! good as the heap. The [sets of copies](crate::CopySets) are held on the same terms as the planes.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use tideline_model::Result;

use crate::ShardStore;

impl ShardStore {
    /// Pins the planes that searches have wanted since the last call, for as long as `reserve` grants their
    /// size. A plane is of use only together with the earlier ones, and rules out more rows than any later one.
    /// So one call gives each segment only its next plane, and a node's replicas share its room evenly.
    ///
    /// It returns about how many bytes of f32 rows those searches needed, which is what the planes can save some of.
    pub fn pin_wanted(&self, mut reserve: impl FnMut(u64) -> bool) -> Result<u64> {
        let segments = self.state().segments;
        let live = segments.iter().filter(|segment| !segment.removals.is_history());
        let (bytes, wanted): (Vec<_>, Vec<_>) = live.map(|segment| segment.take_wanted_plane()).unzip();
        let mut wanted = Vec::from_iter(wanted.into_iter().flatten());
        wanted.sort_by_key(|(plane, _)| *plane);
        for (_, sections) in wanted {
            if !reserve(sections.iter().map(|section| section.len() as u64).sum()) {
                break;
            }
            sections.iter().try_for_each(|section| section.pin().map(drop))?;
        }
        Ok(bytes.into_iter().sum())
    }

    /// Whether searches have paid for looking for any segment's sets of copies.
    pub fn wants_copies(&self) -> bool {
        self.state().segments.iter().any(|segment| segment.wants_copies())
    }

    /// Finds those sets, as far as `reserve` grants their memory, and returns how many vectors it has read.
    ///
    /// That can take seconds, and a purge or a drop must not leave files open. So it holds one segment at a time, and gives
    /// that up as soon as the shard does, or is closed.
    pub fn find_wanted_copies(&self, mut reserve: impl FnMut(u64) -> bool) -> Result<usize> {
        let (all, mut reads) = (Vec::from_iter(self.state().segments.iter().map(Arc::downgrade)), 0);
        for segment in all.iter().filter_map(|it| it.upgrade()).filter(|it| it.wants_copies()) {
            let is_wanted = || {
                !self.closed.load(Relaxed) && self.state().segments.iter().any(|it| Arc::ptr_eq(it, &segment))
            };
            match segment.find_copies(&mut reserve, &is_wanted) {
                Err(_) if !is_wanted() => {}
                found => reads += found?,
            }
        }
        Ok(reads)
    }

    /// The size of the planes that are pinned, and of the sets of copies.
    pub fn pinned_bytes(&self) -> u64 {
        self.state().segments.iter().map(|it| (it.late_plane_bytes() + it.copy_set_bytes()) as u64).sum()
    }

    /// Frees both.
    pub fn unpin(&self) {
        for segment in self.state().segments.iter() {
            segment.unpin_planes();
            segment.release_copy_sets();
        }
    }

    /// Frees the files of history that no search is reading. Returns whether it had to leave any.
    pub fn release_unused_history(&self) -> bool {
        self.state().segments.iter().filter(|segment| segment.release_if_unused()).count() > 0
    }

    /// The size of the columns that are in memory, and could be read again.
    pub fn cached_column_bytes(&self) -> u64 {
        self.state().segments.iter().map(|segment| segment.cached_column_bytes()).sum()
    }

    /// Frees those of them that nothing has used since the last call.
    pub fn release_idle_columns(&self) {
        self.state().segments.iter().for_each(|segment| segment.release_idle_columns());
    }

    /// Frees the columns and the old segments that nothing has used since the last call.
    pub fn release_unused(&self) {
        self.release_idle_columns();
        self.release_idle_history();
    }
}
