//! What stays suspended after a forced recovery. The log may have lost holds, revocations and purges, and can't know
//! which. So an admin makes them again, and then confirms each kind for the new lineage.

use tideline_model::{Lineage, Snapshot, Version};

use crate::{ClusterState, Safeguard};

impl ClusterState {
    /// Whether a recovery has been forced since the last confirmation. `lineage` is that of this state's log.
    pub fn awaits_confirmation(&self, safeguard: Safeguard, lineage: Lineage) -> bool {
        self.confirmed.get(&safeguard).is_some_and(|&confirmed| confirmed < lineage)
    }

    /// A cluster that has just risen to version 6 has no confirmations. Its leader makes the first, since a force from
    /// long ago must not stop an upgrade.
    pub fn unrecorded_safeguards(&self) -> impl Iterator<Item = Safeguard> {
        Safeguard::ALL
            .into_iter()
            .filter(|it| self.version >= Version::V6 && !self.confirmed.contains_key(it))
    }

    pub(crate) fn confirm(&mut self, at: Snapshot, safeguard: Safeguard, lineage: Lineage) -> Snapshot {
        if self.confirmed.get(&safeguard) >= Some(&lineage) {
            return self.position;
        }
        self.confirmed.insert(safeguard, lineage);
        at
    }
}
