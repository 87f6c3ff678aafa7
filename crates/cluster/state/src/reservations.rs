//! The ids that writes have reserved, because others kept overtaking their checks. This needs version 8.
//!
//! The log only makes reservations known, and coordinators heed them. No rule of a commit reads them, so one that
//! is lost or ignored costs another check, and nothing else.

use std::sync::Arc;

use tideline_model::{CollectionId, Snapshot};

use crate::{ClusterState, IdHashes, Reservation};

const MAX_RESERVATIONS: usize = 256;

impl Reservation {
    pub fn may_cover(&self, ids: &IdHashes) -> bool {
        self.ids.overlaps(ids)
    }
}

impl ClusterState {
    /// The oldest comes first.
    pub fn reservations(&self) -> &[Reservation] {
        &self.reservations
    }

    /// The oldest make room for it, since those are the likeliest to have lost their coordinators.
    pub(crate) fn reserve_ids(&mut self, at: Snapshot, collection: CollectionId, ids: IdHashes) -> Snapshot {
        let all = Arc::make_mut(&mut self.reservations);
        all.push(Reservation { number: at, collection, ids, tick: self.ticks });
        while all.len() > MAX_RESERVATIONS
            || all.iter().map(|it| it.ids.count()).sum::<usize>() > IdHashes::MAX_IDS
        {
            all.remove(0);
        }
        at
    }

    pub(crate) fn release_ids(&mut self, at: Snapshot, number: Snapshot) -> Snapshot {
        let Ok(index) = self.reservations.binary_search_by_key(&number, |it| it.number) else {
            return self.position;
        };
        Arc::make_mut(&mut self.reservations).remove(index);
        at
    }

    /// Forgets those that have outlasted a whole tick. Their coordinators have died.
    pub(crate) fn age_reservations(&mut self) {
        Arc::make_mut(&mut self.reservations).retain(|it| it.tick + 1 >= self.ticks);
    }
}
