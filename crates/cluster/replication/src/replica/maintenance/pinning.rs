//! Lends a node's spare memory to its replicas, and takes it back when anything else needs it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_runtime::Memory;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::Replica;
use super::demand::{Demands, Round};
use crate::Replicas;

const INTERVAL: Duration = Duration::from_secs(1);
/// While over half of the memory is in use, a column is freed if no search has used it for this long.
const IDLE_COLUMN_AGE: Duration = Duration::from_secs(60);
/// A smaller replica has no planes, so a node with thousands of them needn't look at each.
const LEAST_STORED_BYTES: u64 = 1 << 20;
/// Planes are pinned until this many twentieths of the limit are in use. That leaves the page cache room for the posting
/// lists, which take under half as much as the heap. A byte of planes saves far more reads than one of cached vectors.
const PINNED_TWENTIETHS: u64 = 13;
/// Beyond this many, all are unpinned.
const UNPINNED_TWENTIETHS: u64 = 14;

/// The replicas that may have pinned planes.
#[derive(Default)]
struct Borrowers(Mutex<Vec<Weak<Replica>>>);

impl Replicas {
    pub(crate) async fn keep_pinning(self: Arc<Self>) {
        let (memory, borrowers) = (&self.env.memory, Arc::<Borrowers>::default());
        let (reclaimed, node) = (borrowers.clone(), Arc::downgrade(&self));
        // Whoever comes while another caller is freeing memory must wait for that, and then try again too.
        let turn = Mutex::new(());
        memory.on_shortage(move |fitting_bytes| {
            let (has_waited, _turn) =
                turn.try_lock().map_or_else(|| (true, turn.lock()), |turn| (false, turn));
            let release = |node: Arc<Self>| {
                node.release_history() | fitting_bytes.is_some_and(|bytes| node.release_columns_to_fit(bytes))
            };
            has_waited | reclaimed.take_back() | node.upgrade().is_some_and(release)
        });
        let mut released_at = Instant::now();
        let (mut large, mut demands) = (Vec::new(), Demands::default());
        // Looking for copies can take seconds, and nothing here waits for it.
        let mut looking = JoinSet::new();
        for round in 0.. {
            sleep(INTERVAL).await;
            if round % self.log.cluster_state().rounds_for_each_sweep() == 0 {
                let replicas =
                    self.replicas().into_iter().filter(|it| it.stored_bytes() >= LEAST_STORED_BYTES);
                large = replicas.map(|replica| replica.shard_ref).collect();
            }
            if memory.used_bytes() > memory.limit_bytes() / 20 * UNPINNED_TWENTIETHS {
                borrowers.take_back();
            } else {
                let mut rounds = Vec::new();
                for replica in large.iter().filter_map(|&shard_ref| self.replica(shard_ref)) {
                    rounds.extend(self.pin_wanted(replica, &borrowers).await);
                }
                if let Some(replica) = demands.end_round(&rounds).and_then(|it| self.replica(it)) {
                    replica.unpin();
                }
                looking.try_join_next();
                let wants_copies =
                    |it: &Arc<Replica>| it.serving_index().is_some_and(|index| index.wants_copies());
                let wanting = Vec::from_iter(
                    large.iter().copied().filter(|&it| self.replica(it).as_ref().is_some_and(wants_copies)),
                );
                if looking.is_empty() && !wanting.is_empty() {
                    let (node, borrowers) = (self.clone(), borrowers.clone());
                    looking.spawn(async move {
                        for replica in wanting.into_iter().filter_map(|it| node.replica(it)) {
                            node.find_copies(replica, &borrowers).await;
                        }
                    });
                }
            }
            memory.set_lent(borrowers.bytes());
            if memory.is_half_full() && released_at.elapsed() >= IDLE_COLUMN_AGE {
                released_at = Instant::now();
                for replica in self.replicas() {
                    replica.index().inspect(|index| index.release_unused());
                    replica.update_memory();
                }
            }
        }
    }

    /// Frees the files of history that no search is reading, and returns whether there may have been any.
    fn release_history(&self) -> bool {
        let memory = &self.env.memory;
        if !memory.take_cached() {
            return false;
        }
        for replica in self.replicas() {
            if replica.index().is_some_and(|index| index.release_unused_history()) {
                memory.note_cached();
            }
            replica.update_memory();
        }
        memory.refresh();
        // Most searches need columns, so those go only when the node is close to its limit.
        self.release_columns_beyond(memory.limit_bytes() / 10 * 9);
        true
    }

    /// Whether the node uses more than `bytes`, and would not without the columns that searches have read.
    pub(crate) fn is_beyond_by_columns(&self, bytes: u64) -> bool {
        let excess_bytes = self.env.memory.used_bytes().saturating_sub(bytes);
        let bytes_of = |replica: &Arc<Replica>| Some(replica.index()?.cached_column_bytes());
        excess_bytes > 0 && excess_bytes <= self.replicas().iter().filter_map(bytes_of).sum()
    }

    /// Returns whether it freed any. Work that would be refused all the same doesn't cost searches their columns.
    fn release_columns_to_fit(&self, bytes: u64) -> bool {
        let would_help = self.is_beyond_by_columns(bytes);
        if would_help {
            self.release_columns_beyond(bytes);
        }
        would_help
    }

    /// The first pass frees the idle columns, and makes the others count as idle for the second.
    fn release_columns_beyond(&self, bytes: u64) {
        let memory = &self.env.memory;
        for _ in (0..2).take_while(|_| memory.used_bytes() > bytes) {
            for replica in self.replicas() {
                replica.index().inspect(|index| index.release_idle_columns());
                replica.update_memory();
            }
            memory.refresh();
        }
    }

    async fn find_copies(&self, replica: Arc<Replica>, borrowers: &Borrowers) {
        let Some(index) = replica.serving_index() else { return };
        let memory = self.env.memory.clone();
        let find = move || {
            let mut charge = memory.charge(0);
            let found = index.find_wanted_copies(|bytes| {
                is_spare(&memory, bytes).then(|| charge.resize(charge.bytes() + bytes)).is_some()
            });
            (found, charge)
        };
        let (found, charge) = self.env.blocking(find).await;
        borrowers.add(&replica);
        replica.update_memory();
        drop(charge);
        if let Err(error) = found {
            self.recover_from(&replica, "scrub", error).await;
        }
    }

    async fn pin_wanted(&self, replica: Arc<Replica>, borrowers: &Borrowers) -> Option<Round> {
        let index = replica.serving_index()?;
        // Searches may have read columns since the last time.
        replica.update_memory();
        let memory = self.env.memory.clone();
        let pin = move || {
            let (mut charge, mut refused_bytes) = (memory.charge(0), None);
            let wanted = index.pin_wanted(|bytes| {
                let fits = is_spare(&memory, bytes);
                charge.resize(charge.bytes() + if fits { bytes } else { 0 });
                refused_bytes = (!fits).then_some(bytes);
                fits
            });
            (wanted, charge, refused_bytes, index.pinned_bytes() > 0)
        };
        let (wanted, charge, refused_bytes, has_planes) = self.env.blocking(pin).await;
        if charge.bytes() > 0 {
            borrowers.add(&replica);
            replica.update_memory();
        }
        drop(charge);
        match wanted {
            Ok(wanted_bytes) => {
                let stored_bytes = replica.stored_bytes();
                Some(Round {
                    replica: replica.shard_ref,
                    stored_bytes,
                    wanted_bytes,
                    has_planes,
                    refused_bytes,
                })
            }
            Err(error) => {
                self.recover_from(&replica, "scrub", error).await;
                None
            }
        }
    }
}

fn is_spare(memory: &Memory, bytes: u64) -> bool {
    memory.used_bytes() + bytes <= memory.limit_bytes() / 20 * PINNED_TWENTIETHS
}

impl Replica {
    fn unpin(&self) {
        self.index().inspect(|index| index.unpin());
        self.update_memory();
    }
}

impl Borrowers {
    fn add(&self, replica: &Arc<Replica>) {
        let mut all = self.0.lock();
        all.retain(|other| other.strong_count() > 0 && other.as_ptr() != Arc::as_ptr(replica));
        all.push(Arc::downgrade(replica));
    }

    fn bytes(&self) -> u64 {
        let all = self.0.lock().clone();
        all.iter().filter_map(|replica| Some(replica.upgrade()?.index()?.pinned_bytes())).sum()
    }

    /// Unpins all planes, and returns whether there may have been any.
    fn take_back(&self) -> bool {
        let all = std::mem::take(&mut *self.0.lock());
        all.iter().filter_map(Weak::upgrade).for_each(|replica| replica.unpin());
        !all.is_empty()
    }
}
