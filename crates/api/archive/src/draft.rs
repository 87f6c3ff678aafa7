//! What a backup has copied and what it has yet to. It does no IO.
//!
//! The runs and the gaps together cover each id exactly once, for every write up to `through`. New writes, a missing
//! file and a purge all become gaps, so one loop serves them all. The draft is saved in the archive now and then, and
//! a backup that finds its own goes on from there.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};

use crate::manifest::Run;
use crate::partition::Partition;
use crate::wire::{CopiedRun, Stretch};

pub const DRAFT: &str = "unfinished-backup";
/// So many small runs at the end of a shard's are copied again as one.
const RUNS_PER_MERGE: usize = 32;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    pub runs: Vec<Run>,
    pub gaps: BTreeSet<Stretch>,
    through: Snapshot,
    /// The copied stretches that have purges, each with the writes whose content those erase.
    purges: Vec<(Stretch, BTreeSet<Snapshot>)>,
    pub has_met_purges: bool,
}

/// A digest of all that a draft depends on: the cluster's history, the manifest that it extends, and the recipients.
/// It can't be worked out from the archive, so a draft can't be planted there either.
pub struct DraftKey(pub Digest);

impl DraftKey {
    pub fn file_name(&self) -> String {
        format!("{DRAFT}-{:.16}", Digest::of(&self.0.0).to_string())
    }

    pub fn encode(&self, draft: &Draft) -> Vec<u8> {
        let json = serde_json::to_vec(draft).expect("plain data");
        [&Digest::of_fields([&self.0.0[..], &json]).0[..], &json].concat()
    }

    pub fn decode(&self, file: &[u8]) -> Option<Draft> {
        let (digest, json) = file.split_first_chunk()?;
        (Digest::of_fields([&self.0.0[..], json]).0 == *digest).then(|| serde_json::from_slice(json).ok())?
    }
}

impl Draft {
    /// Begins with the runs of an earlier backup. No purge after `through` can have reached them, even if that backup
    /// was sealed at a higher number: a cluster that loses a write which changed nothing uses its number again.
    pub fn new(mut runs: Vec<Run>, through: Snapshot) -> Self {
        runs.iter_mut().for_each(|run| run.erased_through = run.erased_through.min(through));
        Self { runs, through, ..Self::default() }
    }

    /// Adds a gap for each shard, up to this write.
    pub fn extend_to(&mut self, through: Snapshot, shards: u32) {
        let after = self.through;
        if after < through {
            self.gaps.extend(Partition::all(shards).map(|partition| Stretch { partition, after, through }));
            self.through = through;
        }
    }

    /// Turns these runs back into gaps, and says how many they were.
    pub fn reopen(&mut self, is_unfit: impl Fn(&Run) -> bool) -> u64 {
        let gap = |run: Run| Stretch {
            partition: run.partition,
            after: Snapshot(run.first_write.0.saturating_sub(1)),
            through: run.last_write,
        };
        let gaps = Vec::from_iter(self.runs.extract_if(.., |run| is_unfit(run)).map(gap));
        self.gaps.extend(&gaps);
        gaps.len() as u64
    }

    /// Turns each shard's last runs into one gap, if there are many that are small. Says how many they were.
    pub fn merge_small_runs(&mut self, shards: u32, is_small: impl Fn(&Run) -> bool) -> u64 {
        // The runs of another modulus may have some of a shard's ids, so no gap reaches back to them.
        let others = self.runs.iter().filter(|run| run.partition.modulus != shards);
        let floor = others.map(|run| run.last_write).max().unwrap_or_default();
        self.runs.sort_by_key(|run| run.first_write);
        let mut tails = BTreeMap::<Partition, Vec<&Run>>::new();
        for run in self.runs.iter().filter(|run| run.first_write > floor) {
            let tail = tails.entry(run.partition).or_default();
            if is_small(run) { tail.push(run) } else { tail.clear() }
        }
        let gap = |(partition, tail): (Partition, Vec<&Run>)| {
            let after = Snapshot(tail.first().filter(|_| tail.len() >= RUNS_PER_MERGE)?.first_write.0 - 1);
            Some((partition, Stretch { partition, after, through: tail.last()?.last_write }))
        };
        let gaps = BTreeMap::from_iter(tails.into_iter().filter_map(gap));
        self.gaps.extend(gaps.values());
        let is_merged =
            |run: &mut Run| gaps.get(&run.partition).is_some_and(|gap| gap.after < run.first_write);
        self.runs.extract_if(.., is_merged).count() as u64
    }

    /// Divides each gap of a shard that has since been split, so that one replica has all of each.
    pub fn divide_gaps(&mut self, shards: u32) {
        let is_split = |modulus| modulus < shards && shards.is_multiple_of(modulus);
        for gap in Vec::from_iter(self.gaps.extract_if(.., |gap| is_split(gap.partition.modulus))) {
            let children = Partition::all(shards).filter(|child| child.overlaps(gap.partition));
            self.gaps.extend(children.map(|partition| Stretch { partition, ..gap }));
        }
    }

    /// Takes the first run of a gap, and returns what is left of that. If that looks like several runs more and a
    /// stream `is_idle`, it is divided, so that a collection of few shards is copied as fast as one of many.
    pub fn fill(&mut self, gap: Stretch, CopiedRun { run, end }: CopiedRun, is_idle: bool) -> Vec<Stretch> {
        assert!(self.gaps.remove(&gap), "each gap is filled once");
        self.runs.extend(run);
        if !end.purged.is_empty() {
            self.has_met_purges = true;
            self.purges.push((Stretch { through: end.through, ..gap }, end.purged));
        }
        let (done, left) = (end.through.0 - gap.after.0, gap.through.0.saturating_sub(end.through.0));
        let middle = Snapshot(end.through.0 + if is_idle && left >= 2 * done { left / 2 } else { 0 });
        let mut rest =
            vec![Stretch { after: end.through, through: middle, ..gap }, Stretch { after: middle, ..gap }];
        rest.retain(|it| it.after < it.through);
        self.gaps.extend(&rest);
        rest
    }

    /// Marks the runs that hold what the copied purges erase.
    pub fn note_purges(&mut self) {
        assert!(self.gaps.is_empty(), "every run is known");
        for (stretch, erased) in self.purges.drain(..) {
            for run in self.runs.iter_mut().filter(|run| run.erased_through < stretch.through) {
                let is_touched =
                    || erased.range(run.first_write..).next().is_some_and(|&it| it <= run.last_write);
                run.owes_erasure |= run.partition.overlaps(stretch.partition) && is_touched();
            }
        }
    }

    /// How much is left to copy, in write numbers.
    pub fn work_left(&self) -> f64 {
        self.gaps.iter().map(|it| (it.through.0 - it.after.0) as f64 / f64::from(it.partition.modulus)).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_counts_only_unaltered_and_under_its_own_key() {
        let (key, mut draft) = (DraftKey(Digest::of(b"ours")), Draft::default());
        draft.extend_to(Snapshot(7), 3);
        let mut file = key.encode(&draft);
        assert_eq!(key.decode(&file), Some(draft));
        assert_eq!(DraftKey(Digest::of(b"theirs")).decode(&file), None);
        *file.iter_mut().rfind(|byte| **byte == b'7').unwrap() = b'8';
        assert_eq!(key.decode(&file), None);
    }
}
