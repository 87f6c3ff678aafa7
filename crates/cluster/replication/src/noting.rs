//! The replica's side of commit notes: which of them a node lacks, and what they are made of. `write::notes` sends them.

use std::collections::BTreeSet;

use tideline_model::{Digest, Error, ErrorCode, Lineage, Result};
use tideline_state::{ClusterState, ShardRef};

use crate::PartLog;
use crate::messages::{NoteRun, Notes};
use crate::parts::{Lease, LogPlace, Note, Part};

impl NoteRun {
    /// The notes of the last `most` of the first `count` writes in the queue. There are none before version 5.
    pub(crate) fn of(
        state: &ClusterState,
        lineage: Lineage,
        shard_ref: ShardRef,
        count: usize,
        most: usize,
    ) -> Self {
        let first = count.saturating_sub(most);
        let mut run = Self { shard: shard_ref, notes: Vec::new(), begins_queue: first == 0, part_bytes: 0 };
        let Ok(collection) = state.collection_by_id(shard_ref.collection) else { return run };
        let Some((uid, shard)) = collection.uid.zip(collection.shard(shard_ref.shard)) else { return run };
        let mut after = first.checked_sub(1).map_or(shard.trimmed, |before| shard.pending[before].link);
        for write in shard.pending.range(first..count) {
            let commit =
                LogPlace { cluster: state.cluster_id(), lineage, moment: state.moment_of(collection, write) };
            run.notes.push(Note { uid, part: write.part, after, write: write.link, commit });
            (after, run.part_bytes) = (write.link, write.bytes);
        }
        run
    }
}

impl PartLog {
    /// The records that this node lacks, in the order of their writes, and for each write whether it then has no gap.
    pub(crate) fn notes_to_add(&self, writes: &[Notes]) -> (Vec<(Part, Lease)>, Vec<Result<()>>) {
        let mut outcomes = vec![Ok(()); writes.len()];
        let runs =
            writes.iter().enumerate().flat_map(|(place, runs)| runs.iter().map(move |run| (place, run)));
        let mut runs = Vec::from_iter(runs);
        runs.sort_by_key(|(_, run)| run.notes.last().map(|note| note.write.number));
        let (mut records, mut added) = (Vec::new(), BTreeSet::new());
        for (place, run) in runs {
            match self.lacking_of(run, &added) {
                Ok(lacking) => {
                    added.extend(lacking.iter().map(|(record, _)| record.name));
                    records.extend(lacking.into_iter().rev());
                }
                Err(error) => outcomes[place] = Err(error),
            }
        }
        (records, outcomes)
    }

    /// The end of a run that is neither stored nor `added`, newest first. Whoever has a note has all the earlier ones.
    fn lacking_of(&self, run: &NoteRun, added: &BTreeSet<Digest>) -> Result<Vec<(Part, Lease)>> {
        if run.notes.iter().any(|note| note.commit.lineage != self.log.lineage()) {
            return Err(Error::new(ErrorCode::ShardUnavailable, "a recovery has been forced meanwhile"));
        }
        let records = run.notes.iter().rev().map(|note| leased(note, run.shard));
        let is_new =
            |(record, _): &(Part, Lease)| !added.contains(&record.name) && !self.has_intact(record.name);
        let lacking = Vec::from_iter(records.take_while(is_new));
        let has_gap = lacking.len() == run.notes.len() && !run.begins_queue;
        if has_gap { Err(Error::new(ErrorCode::Conflict, "it lacks earlier notes")) } else { Ok(lacking) }
    }

    pub(crate) fn has_intact(&self, name: Digest) -> bool {
        self.parts().has(name) && !self.parts().is_damaged(name)
    }

    /// Gives this node a note of every write in the shard's queue. A replica does so as it rejoins, since the
    /// majority of an acknowledged write may have counted on a disk that it has lost.
    pub(crate) async fn note_queue(&self, shard: ShardRef) -> Result<()> {
        let state = self.log.cluster_state();
        let count = state.shard(shard).filter(|it| !it.role.is_unchained()).map_or(0, |it| it.pending.len());
        let run = NoteRun::of(&state, self.log.lineage(), shard, count, count);
        let records = Vec::from_iter(run.notes.iter().map(|note| leased(note, shard)));
        if records.is_empty() {
            return Ok(());
        }
        let lacking = self.parts().with_files(move |files| {
            records.into_iter().filter(|(record, _)| !files.has_on_device(record.name)).collect()
        });
        self.parts().put_notes(lacking.await).await
    }
}

fn leased(note: &Note, shard: ShardRef) -> (Part, Lease) {
    (note.record(shard), Lease::Committed(note.write.number))
}
