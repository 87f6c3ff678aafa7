//! The entries of the parts and notes that are still needed.
//!
//! A node keeps the writes that an absent replica has missed, and collects garbage twice a second under the locks that
//! new parts need. So the entries are also listed by shard and lease, and a collection looks at no more than one
//! committed entry of each shard beyond those that it drops.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;

use tideline_model::{Digest, Snapshot};
use tideline_state::{ClusterState, ShardRef};

use super::records::HEADER_BYTES;
use super::{Condition, Entry};
use crate::parts::Lease;

/// It reads as a map from the records' names.
#[derive(Default)]
pub(super) struct Entries {
    by_name: BTreeMap<Digest, Entry>,
    uncommitted: BTreeSet<Digest>,
    committed: BTreeMap<ShardRef, BTreeSet<(Snapshot, Digest)>>,
    damaged: BTreeSet<Digest>,
    needed_bytes: BTreeMap<u64, u64>,
    /// How often a committed lease has been reviewed, or a write of a queue looked at.
    #[cfg(test)]
    pub reviews: std::cell::Cell<usize>,
}

impl Deref for Entries {
    type Target = BTreeMap<Digest, Entry>;

    fn deref(&self) -> &Self::Target {
        &self.by_name
    }
}

impl Entries {
    pub fn insert(&mut self, name: Digest, entry: Entry) {
        self.remove(name);
        match entry.lease {
            Lease::Until(_) => self.uncommitted.insert(name),
            Lease::Committed(number) => self.committed.entry(entry.shard).or_default().insert((number, name)),
        };
        self.damaged.extend((entry.condition == Condition::Damaged).then_some(name));
        *self.needed_bytes.entry(entry.file).or_default() += (HEADER_BYTES + entry.length) as u64;
        self.by_name.insert(name, entry);
    }

    pub fn remove(&mut self, name: Digest) -> Option<Entry> {
        let entry = self.by_name.remove(&name)?;
        self.uncommitted.remove(&name);
        self.damaged.remove(&name);
        if let Lease::Committed(number) = entry.lease {
            let of_shard = self.committed.get_mut(&entry.shard).expect("the entry is listed");
            of_shard.remove(&(number, name));
            if of_shard.is_empty() {
                self.committed.remove(&entry.shard);
            }
        }
        let bytes = self.needed_bytes.get_mut(&entry.file).expect("the entry is counted");
        *bytes -= (HEADER_BYTES + entry.length) as u64;
        if *bytes == 0 {
            self.needed_bytes.remove(&entry.file);
        }
        Some(entry)
    }

    /// Changes the entry, if there is one.
    pub fn update(&mut self, name: Digest, change: impl FnOnce(Entry) -> Entry) {
        if let Some((old, new)) = self.by_name.get(&name).map(|&old| (old, change(old)))
            && old != new
        {
            self.insert(name, new);
        }
    }

    /// Removes and returns the entries for which `goes` holds.
    pub fn extract(&mut self, goes: impl Fn(&Entry) -> bool) -> Vec<(Digest, Entry)> {
        let going = Vec::from_iter(self.iter().filter(|it| goes(it.1)).map(|(&name, &entry)| (name, entry)));
        going.iter().for_each(|&(name, _)| _ = self.remove(name));
        going
    }

    pub fn uncommitted(&self) -> impl Iterator<Item = &Entry> {
        self.uncommitted.iter().map(|name| &self.by_name[name])
    }

    pub fn damaged(&self) -> impl Iterator<Item = &Entry> {
        self.damaged.iter().map(|name| &self.by_name[name])
    }

    pub fn shards(&self) -> BTreeSet<ShardRef> {
        self.committed.keys().copied().chain(self.uncommitted().map(|entry| entry.shard)).collect()
    }

    /// How many bytes are needed in each file that has any.
    pub fn needed_bytes(&self) -> &BTreeMap<u64, u64> {
        &self.needed_bytes
    }

    /// Brings the leases up to date, and drops the entries whose leases are over. Each is shown to `on_drop`.
    pub fn review(&mut self, cluster_state: &ClusterState, mut on_drop: impl FnMut(Entry)) {
        let commits = self.new_commits(cluster_state);
        for name in self.uncommitted.clone() {
            let Entry { lease, shard, .. } = self.by_name[&name];
            match lease.reviewed_by(shard, cluster_state, |_| commits.get(&name).copied()) {
                Some(lease) => self.update(name, |entry| Entry { lease, ..entry }),
                None => self.remove(name).into_iter().for_each(&mut on_drop),
            }
        }
        // The leases of a shard's committed writes end in the order of their numbers.
        let over = self.committed.values().flat_map(|of_shard| {
            of_shard.iter().map(|it| it.1).take_while(|&name| self.reviewed(name, cluster_state).is_none())
        });
        Vec::from_iter(over).into_iter().filter_map(|name| self.remove(name)).for_each(on_drop);
    }

    /// The writes that name parts which were not known to be committed. This passes over a queue only once, since the
    /// slower a node is, the more parts are under way.
    fn new_commits(&self, cluster_state: &ClusterState) -> BTreeMap<Digest, Snapshot> {
        let (mut sought, mut commits) = (BTreeMap::<ShardRef, BTreeSet<Digest>>::new(), BTreeMap::new());
        for &name in &self.uncommitted {
            sought.entry(self.by_name[&name].shard).or_default().insert(name);
        }
        for (shard, mut names) in sought {
            // Nearly all writes are ruled out by this, which is far cheaper than a look into the set.
            let mut is_first_byte = [false; 256];
            names.iter().for_each(|name| is_first_byte[usize::from(name.0[0])] = true);
            for write in cluster_state.shard(shard).into_iter().flat_map(|it| it.pending.iter().rev()) {
                #[cfg(test)]
                self.reviews.update(|count| count + 1);
                if is_first_byte[usize::from(write.part.0[0])] && names.remove(&write.part) {
                    commits.insert(write.part, write.link.number);
                }
                if names.is_empty() {
                    break;
                }
            }
        }
        commits
    }

    fn reviewed(&self, name: Digest, cluster_state: &ClusterState) -> Option<Lease> {
        #[cfg(test)]
        self.reviews.update(|count| count + 1);
        let entry = &self.by_name[&name];
        entry.lease.reviewed(entry.shard, name, cluster_state)
    }
}
