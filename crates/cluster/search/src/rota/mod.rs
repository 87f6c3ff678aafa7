//! Says which replica of each shard to ask first, by the nodes' measured speeds and waits (`pace`).
//!
//! Long work follows the collection's *rota* (`deal`), so that all coordinators' scans of a shard meet. One of them
//! revises it and tells the others, and any that has not heard of it for a while takes over. Short work goes to few nodes.
//!
//! All this is advice. It only changes the order of a shard's replicas, so a stale or false rota can only cost time.

mod deal;
mod pace;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{CollectionId, NodeId, Snapshot};
use tideline_protocol::{Rota, ShardTarget};
use tideline_state::Collection;
use tokio::time::Instant;

use crate::health::Health;
use deal::{Layout, Terms};
use pace::Paces;
pub(crate) use pace::Timing;

/// How often a rota that is in use is revised.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Its author sends it this often even if it has not changed, and others take over after three times as long.
const REPEAT_INTERVAL: Duration = Duration::from_millis(300);
const TAKEOVER_AFTER: Duration = Duration::from_millis(900);
/// A node sends a rota at most this often, however many collections it has.
const LEAST_PAUSE: Duration = Duration::from_millis(25);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(600);
/// A shard that moves is scanned in two places for a while, which disturbs the measurements too. So right after a change,
/// only a move that gains this much more brings the next. That reluctance fades in this time, and then ends.
const RELUCTANCE: f32 = 0.3;
const RELUCTANCE_FADES_IN: Duration = Duration::from_secs(2);
const RELUCTANT_FOR: Duration = Duration::from_secs(5);
/// The speed of a node that is out of use. It keeps only the shards that no other has.
const SPEED_OF_THE_UNFIT: f32 = 1e-4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// The frames are much of its cost.
    Short,
    /// It should keep all nodes busy. Vector scans are also cheaper the more of them meet.
    Long,
    /// A whole search, which is handed to a coordinator.
    Coordination,
}

pub(crate) struct Rotas {
    me: NodeId,
    pub paces: Mutex<Paces>,
    /// By collection and number of shards, since requests from before a split go on beside newer ones.
    entries: Mutex<BTreeMap<(CollectionId, u32), Entry>>,
    next_sending: Mutex<Instant>,
}

struct Entry {
    plan: Plan,
    placed_at: Snapshot,
    /// The greater pair is the newer rota.
    edition: (u64, NodeId),
    /// When it was last sent or received, or else first used.
    shared_at: Instant,
    is_unsent: bool,
    changed_at: Option<Instant>,
    reviewed_at: Option<Instant>,
    used_at: Instant,
}

/// What a round needs of a collection's rota.
#[derive(Clone)]
pub(crate) struct Plan {
    layout: Arc<Layout>,
    pieces: Arc<[u8]>,
    /// See [`Paces::shares`].
    shares: Arc<[f32]>,
}

fn placed_at(collection: &Collection) -> Snapshot {
    collection.shards.iter().map(|shard| shard.placed_at).max().unwrap_or_default()
}

impl Plan {
    fn new(collection: &Collection, before: Option<&Self>) -> Self {
        let layout = Layout::new(collection.shards.iter().map(|it| it.replicas.iter().map(|it| it.node)));
        let pieces = layout.homes(before.map(|it| (&*it.layout, &*it.pieces))).into();
        Self { shares: vec![1.0; layout.nodes.len()].into(), layout: Arc::new(layout), pieces }
    }

    /// The nodes that hold any of the shards.
    pub fn nodes(&self) -> &[NodeId] {
        &self.layout.nodes
    }

    /// Sorts each target's replicas. `healths` are those of [`Self::nodes`]. Short work goes to the nodes with the
    /// greatest `nearness`, unless they are busy. The rounds of a search that have the same `random` choose alike.
    pub fn order(
        &self,
        targets: &mut [ShardTarget],
        work: Work,
        healths: &[Health],
        nearness: impl Fn(NodeId) -> u8,
        random: u64,
    ) {
        let Self { layout, pieces, shares } = self;
        let shards =
            Vec::from_iter(targets.iter().map(|it| it.request.shard.index() as usize % layout.shards()));
        let is_spared = |place: usize| draw_for(layout.nodes[place], random) >= shares[place];
        let ranks = Vec::from_iter((0..healths.len()).map(|place| (healths[place], is_spared(place))));
        let cover = (work == Work::Short).then(|| {
            let nearness = Vec::from_iter(layout.nodes.iter().map(|&node| nearness(node)));
            layout.cover(
                &shards,
                |place| (std::cmp::Reverse(ranks[place]), nearness[place]),
                (random >> 32) as usize,
            )
        });
        for (target, shard) in targets.iter_mut().zip(shards) {
            let chosen =
                cover.as_ref().map_or_else(|| layout.owner(pieces, shard, random as u8), |it| it[shard]);
            // If replicas are listed zone by zone, one zone would otherwise get all the work of another that is lost.
            if shard % 2 == 1 {
                target.replicas.reverse();
            }
            target.replicas.sort_by_key(|&node| {
                let place = layout.places_of(shard).find(|&place| layout.nodes[place] == node);
                let (health, is_spared) = place.map(|place| ranks[place]).unwrap_or_default();
                (health, place != chosen, is_spared)
            });
        }
    }
}

/// A number from 0 up to 1 that differs from node to node. It comes from bits of `random` that decide nothing else.
pub(crate) fn draw_for(node: NodeId, random: u64) -> f32 {
    /// 2^16 divided by the golden ratio, which spreads neighbouring nodes evenly.
    const STEP: u16 = 40_503;
    f32::from(((random >> 16) as u16).wrapping_add(STEP.wrapping_mul(node.0 as u16))) / 65_536.0
}

impl Entry {
    fn follow_moves(&mut self, collection: &Collection) {
        let placed_at = placed_at(collection);
        if placed_at > self.placed_at {
            (self.plan, self.placed_at) = (Plan::new(collection, Some(&self.plan)), placed_at);
        }
    }

    fn rota(&self, collection: CollectionId) -> Rota {
        let pieces = self.plan.pieces.to_vec().into();
        Rota { collection, placed_at: self.placed_at, edition: self.edition.0, pieces }
    }
}

impl Rotas {
    pub fn new(me: NodeId) -> Self {
        let now = Instant::now();
        Self {
            me,
            paces: Mutex::new(Paces::new(now)),
            entries: Mutex::default(),
            next_sending: Mutex::new(now),
        }
    }

    fn with_entry<T>(&self, collection: &Collection, work: impl FnOnce(&mut Entry, Instant) -> T) -> T {
        let (mut entries, now) = (self.entries.lock(), Instant::now());
        let key = (collection.id, collection.shard_count());
        if !entries.contains_key(&key) && entries.len().is_multiple_of(16) {
            entries.retain(|_, entry| now < entry.used_at.max(entry.shared_at) + FORGOTTEN_AFTER);
        }
        let new = || Entry {
            plan: Plan::new(collection, None),
            placed_at: placed_at(collection),
            edition: (0, self.me),
            shared_at: now,
            is_unsent: false,
            changed_at: None,
            reviewed_at: None,
            used_at: now,
        };
        work(entries.entry(key).or_insert_with(new), now)
    }

    /// The collection's plan, and a rota if the other coordinators should get it. `is_fit` says which nodes may have shards.
    pub fn plan(
        &self,
        collection: &Collection,
        work: Work,
        is_fit: impl Fn(NodeId) -> bool,
    ) -> (Plan, Option<Rota>) {
        self.with_entry(collection, |entry, now| {
            let mut rota = None;
            if entry.reviewed_at.is_none_or(|at| now >= at + REVIEW_INTERVAL) {
                entry.reviewed_at = Some(now);
                entry.follow_moves(collection);
                entry.plan.shares = self.paces.lock().shares(entry.plan.nodes(), Work::Short, now).into();
                // Searches that seldom overlap need no agreement.
                let is_busy = now < entry.used_at + TAKEOVER_AFTER;
                let is_due = entry.edition.1 == self.me || now >= entry.shared_at + TAKEOVER_AFTER;
                if is_due && (is_busy || work == Work::Long) {
                    self.revise(entry, is_fit, now);
                    rota = (is_busy && self.begin_sending(entry, now)).then(|| entry.rota(collection.id));
                }
            }
            if work == Work::Long {
                entry.used_at = now;
            }
            (entry.plan.clone(), rota)
        })
    }

    /// Has each rota revised when it is next used.
    pub fn review_soon(&self) {
        self.entries.lock().values_mut().for_each(|entry| entry.reviewed_at = None);
    }

    fn revise(&self, entry: &mut Entry, is_fit: impl Fn(NodeId) -> bool, now: Instant) {
        let Plan { layout, pieces, .. } = &mut entry.plan;
        let paces = self.paces.lock();
        let (mut speeds, mut terms) = (paces.speeds(&layout.nodes, now), paces.terms(now));
        drop(paces);
        let unfit = layout.nodes.iter().zip(&mut speeds).filter(|(node, _)| !is_fit(**node));
        unfit.for_each(|(_, speed)| *speed = SPEED_OF_THE_UNFIT);
        if let Some(calm) = entry.changed_at.map(|at| now - at).filter(|&calm| calm < RELUCTANT_FOR) {
            let least_gain =
                terms.least_gain + RELUCTANCE * (-calm.div_duration_f32(RELUCTANCE_FADES_IN)).exp();
            if !layout.has_moves(pieces, &speeds, Terms { least_gain, ..terms }) {
                return;
            }
            terms.least_gain = terms.least_gain.max(least_gain / 3.0);
        }
        let revised = layout.redeal(pieces, &speeds, terms);
        if revised != **pieces {
            (*pieces, entry.is_unsent, entry.changed_at) = (revised.into(), true, Some(now));
        }
    }

    /// Returns whether the rota is to be sent now, and then makes it this node's newest edition.
    fn begin_sending(&self, entry: &mut Entry, now: Instant) -> bool {
        let wait = match entry.edition {
            // Another node may have a rota already, which it has based on more than this one knows.
            (0, _) => TAKEOVER_AFTER,
            _ if entry.is_unsent => Duration::ZERO,
            _ => REPEAT_INTERVAL,
        };
        let mut next_sending = self.next_sending.lock();
        let is_due = now >= (entry.shared_at + wait).max(*next_sending);
        if is_due {
            *next_sending = now + LEAST_PAUSE;
            entry.edition = (entry.edition.0.saturating_add(1), self.me);
            (entry.shared_at, entry.is_unsent) = (now, false);
        }
        is_due
    }

    /// Takes another node's rota if it is the newer one. Otherwise the author of the newer one returns that.
    pub fn receive(&self, author: NodeId, collection: &Collection, rota: &Rota) -> Option<Rota> {
        self.with_entry(collection, |entry, now| {
            if (rota.edition, author) < entry.edition {
                return (entry.edition.1 == self.me).then(|| entry.rota(collection.id));
            }
            if rota.placed_at != entry.placed_at {
                entry.follow_moves(collection);
            }
            if rota.placed_at == entry.placed_at && entry.plan.layout.fits(&rota.pieces) {
                entry.plan.pieces = rota.pieces[..].into();
                (entry.edition, entry.shared_at, entry.is_unsent) = ((rota.edition, author), now, false);
            }
            None
        })
    }
}
