//! Carries purges out on disk, by rewriting each file that holds a purged version or patch without
//! its content. `crate::purge` hides that content from views until then.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use tideline_model::{Result, Snapshot};

use crate::purge::{changes_to, purges_after};
use crate::{RewriteCost, ShardStore};

impl ShardStore {
    /// The last write up to which the shard is saved and every purge has been carried out on disk.
    pub fn erased_through(&self) -> Snapshot {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let unerased = purges_after(&state.segments, erased).map(|(_, number)| Snapshot(number.0 - 1));
        unerased.fold(state.durable, Snapshot::min)
    }

    /// Takes one step towards erasing all that saved purges cover. It rewrites one file or, if none
    /// needs that, advances [`Self::erased_through`] to [`Self::durable`].
    ///
    /// Content is erased only once its purge is saved. A copy of the files therefore never lacks
    /// content without also holding the purge that explains it.
    ///
    /// A basis that was fitted on purged vectors goes too, provided that no merge of this shard runs
    /// meanwhile. One that began before the purge could still write it to a new file.
    pub fn erase_once(&self) -> Result<()> {
        self.erase_once_within(|_| Ok(()))
    }

    /// Like [`Self::erase_once`], but before a rewrite it calls `reserve` with the cost, and keeps
    /// the result until the rewrite ends.
    pub fn erase_once_within<R>(&self, reserve: impl FnOnce(RewriteCost) -> Result<R>) -> Result<()> {
        let state = self.state();
        let erased = Snapshot(self.erased_through.load(Ordering::Relaxed));
        let mut purged = BTreeMap::<u32, Vec<u32>>::new();
        for (id, purge) in purges_after(&state.segments, erased).filter(|purge| purge.1 <= state.durable) {
            for (_, place, ordinal) in changes_to(&state.segments, id).filter(|change| change.0 < purge) {
                if state.segments[place as usize].rows.has_content(ordinal) {
                    purged.entry(place).or_default().push(ordinal);
                }
            }
        }
        if let Some((place, mut ordinals)) = purged.pop_first() {
            ordinals.sort_unstable();
            ordinals.dedup();
            let segment = &state.segments[place as usize];
            let _reservation = reserve(RewriteCost::to_rewrite([segment]))?;
            return self.rewrite_without(segment, &ordinals);
        }
        if let Some(segment) = self.file_with_purged_basis(erased) {
            let _reservation = reserve(RewriteCost::to_rewrite([&segment]))?;
            return self.rewrite_without(&segment, &[]);
        }
        self.remove_orphans()?;
        self.erased_through.fetch_max(state.durable.0, Ordering::Release);
        Ok(())
    }
}
