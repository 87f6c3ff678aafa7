//! The file `erased`, which says for each collection the last purge that has been carried out in all of the quarantine.
//!
//! Quarantined histories end before those purges, so without a log only this file tells a salvage that they are clean.

use std::collections::BTreeMap;
use std::io;

use tideline_model::{CollectionUid, Snapshot};
use tideline_runtime::Disk;
use tideline_state::ClusterState;

use crate::sealed;

const FILE: &str = "erased";

/// A damaged file has none.
pub(crate) fn read(disk: &dyn Disk) -> io::Result<BTreeMap<CollectionUid, Snapshot>> {
    Ok(sealed::read::<Vec<_>>(disk, FILE)?.into_iter().flatten().collect())
}

/// Records a complete pass. That can't reach a closed collection, which therefore keeps what it had.
pub(super) fn record(disk: &dyn Disk, state: &ClusterState) -> io::Result<()> {
    let old = read(disk)?;
    let earlier = state.all_collections().filter_map(|it| Some((it.uid?, *old.get(&it.uid?)?)));
    let reached = state.collections().filter_map(|it| Some((it.uid?, it.last_purge())));
    let mut new = BTreeMap::from_iter(earlier);
    new.extend(reached.filter(|(_, purge)| *purge > Snapshot(0)));
    if new == old { Ok(()) } else { sealed::write(disk, FILE, &Vec::from_iter(new)) }
}

/// This must come before a start quarantines further data, which no pass has seen.
pub(crate) fn forget(disk: &dyn Disk) -> io::Result<()> {
    disk.remove(FILE).and_then(|()| disk.sync_folder(""))
}
