//! Brings the files that only old snapshots need into memory one at a time, so that each can be reserved first.

use std::sync::Arc;

use tideline_model::Result;

use crate::View;
use crate::segment::Segment;

/// A segment without live documents, which a view needs and which is not in memory.
#[derive(Clone)]
pub struct HistoryFile(Arc<Segment>);

impl HistoryFile {
    pub fn memory_to_load(&self) -> u64 {
        self.0.memory_to_load()
    }

    pub fn load(&self) -> Result<()> {
        self.0.upserts().and_then(|_| self.0.readers()).map(drop)
    }
}

impl View {
    /// Whether [`Self::unloaded_history`] may find any. This reads no file.
    pub fn may_load_history(&self) -> bool {
        self.all_segments().iter().any(|it| self.is_in_time_of(it) && it.memory_to_load() > 0)
    }

    /// The files of history that [`Self::segments`] would read.
    pub fn unloaded_history(&self) -> Result<Vec<HistoryFile>> {
        let mut files = Vec::new();
        for segment in self.all_segments().iter().filter(|it| it.memory_to_load() > 0) {
            files.extend((!self.run_in(segment)?.is_empty()).then(|| HistoryFile(segment.clone())));
        }
        Ok(files)
    }

    /// Keeps the view's files of history from being freed for lack of room, until the results are dropped. The
    /// view would otherwise read them again, without a reservation.
    pub fn keep_history(&self) -> impl Iterator<Item = Arc<()>> {
        let history =
            self.all_segments().iter().filter(|it| it.removals.is_history() && self.is_in_time_of(it));
        history.map(|it| it.mark_in_use())
    }

    /// Frees the shard's files of history that only other snapshots need, unless those are being searched.
    pub fn release_other_history(&self) {
        self.all_segments()
            .iter()
            .filter(|it| !self.is_in_time_of(it))
            .for_each(|it| _ = it.release_if_unused());
    }
}
