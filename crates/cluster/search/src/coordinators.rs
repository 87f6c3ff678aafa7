//! Picks the few nodes that coordinate the searches of a large cluster. If every node did, a link would carry too few
//! frames for two to share a packet.
//!
//! Any node can coordinate any search, so nodes need not agree on this.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_scheduler::FadingMean;
use tideline_state::NodeSpec;
use tokio::time::Instant;

const NODES_PER_COORDINATOR: usize = 50;
const FEWEST_COORDINATORS: usize = 3;
/// Of the nodes without replicas, so many coordinate however idle they are. More would each see too few searches to
/// fill a tick, or to tell an overload from chance.
const MOST_IDLE_COORDINATORS: usize = 24;
/// At most one node in this many coordinates, or an overload would end the sharing of packets just when it is needed.
const FEWEST_NODES_PER_COORDINATOR: usize = 4;
/// More nodes coordinate once the async threads of those that do are busy for this share of the time. Each further
/// one sends every node packets of its own, and if it has shards, every search waits for its slower scans.
const BUSY_ENOUGH: f32 = 0.75;
/// Threads that are busier than this may have any amount of work waiting, so it is taken to be twice what they do.
const SATURATED: f32 = 0.95;
const MEASURED_OVER: Duration = Duration::from_millis(250);
const MEMORY: Duration = Duration::from_secs(2);

/// Measures how busy this node is with coordinating, and estimates how many coordinators all searches need.
pub(crate) struct Traffic {
    /// When the threads' busy time was last read, that time, and its share of the period before.
    here: Mutex<(Instant, Duration, f32)>,
    needed: Mutex<FadingMean>,
}

impl Default for Traffic {
    fn default() -> Self {
        let now = Instant::now();
        Self {
            here: Mutex::new((now, Duration::ZERO, 0.0)),
            needed: Mutex::new(FadingMean::new(MEMORY, now)),
        }
    }
}

impl Traffic {
    /// The share of the time for which this node's async threads have lately been busy.
    pub fn busy_share(&self, busy_time: impl FnOnce() -> Duration) -> f32 {
        let (mut here, now) = (self.here.lock(), Instant::now());
        let (at, before, _) = *here;
        if now >= at + MEASURED_OVER {
            let busy = busy_time();
            *here = (now, busy, busy.saturating_sub(before).div_duration_f32(now - at));
        }
        here.2
    }

    /// Takes the [busy share](Self::busy_share) of one of so many coordinators.
    pub fn note(&self, busy_share: f32, coordinators: usize) {
        let work = if busy_share > SATURATED { 2.0 } else { busy_share.max(0.0) };
        self.needed.lock().add(f64::from(work / BUSY_ENOUGH) * coordinators as f64, Instant::now());
    }

    /// How many of a cluster's `nodes` should coordinate.
    pub fn coordinators_wanted(&self, nodes: usize) -> usize {
        let for_traffic = self.needed.lock().value(1.0, Instant::now()).ceil() as usize;
        for_traffic.max(nodes.div_ceil(NODES_PER_COORDINATOR)).clamp(FEWEST_COORDINATORS, most(nodes))
    }
}

/// The most that any traffic makes [`Traffic::coordinators_wanted`].
pub(crate) fn most(nodes: usize) -> usize {
    (nodes / FEWEST_NODES_PER_COORDINATOR).max(FEWEST_COORDINATORS)
}

/// The `live` nodes that hold no replicas, and others from each zone in turn if those are fewer than are `wanted`.
/// The last of a zone are taken, since the voters are usually the first.
pub(crate) fn pick<'a>(live: impl Iterator<Item = &'a NodeSpec>, wanted: usize) -> Vec<NodeId> {
    let (mut picked, mut zones) = (Vec::new(), BTreeMap::<&str, Vec<NodeId>>::new());
    for node in live {
        if node.may_hold_replicas() { zones.entry(&node.zone).or_default() } else { &mut picked }
            .push(node.id);
    }
    picked.drain(..picked.len().saturating_sub(wanted.max(MOST_IDLE_COORDINATORS)));
    while picked.len() < wanted && zones.values().any(|zone| !zone.is_empty()) {
        picked.extend(zones.values_mut().filter_map(Vec::pop).take(wanted - picked.len()));
    }
    picked
}

#[cfg(test)]
mod tests {
    use super::*;

    fn picked(nodes: u32, without_replicas: u32) -> Vec<u32> {
        let zone = |id| {
            if id < without_replicas {
                "no-replicas"
            } else {
                ["a", "b", "c"][id as usize * 3 / nodes as usize]
            }
        };
        let spec = |id| NodeSpec { id: NodeId(id), zone: zone(id).into(), ..NodeSpec::default() };
        let wanted = Traffic::default().coordinators_wanted(nodes as usize);
        pick(Vec::from_iter((0..nodes).map(spec)).iter(), wanted).iter().map(|it| it.0).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn more_nodes_coordinate_only_while_those_that_do_are_busy() {
        let (traffic, mut busy_time) = (Traffic::default(), Duration::ZERO);
        let mut settled = async |nodes_worth_of_work: f32| {
            let step = Duration::from_millis(50);
            for _ in 0..400 {
                tokio::time::advance(step).await;
                let coordinators = traffic.coordinators_wanted(100);
                busy_time += step.mul_f32((nodes_worth_of_work / coordinators as f32).min(1.0));
                traffic.note(traffic.busy_share(|| busy_time), coordinators);
            }
            traffic.coordinators_wanted(100)
        };
        let counts = [settled(2.1).await, settled(7.3).await, settled(90.0).await, settled(0.5).await];
        assert_eq!(counts, [3, 10, 25, 3]);
    }

    #[test]
    fn nodes_without_replicas_come_first_and_then_each_zone_in_turn() {
        assert_eq!(picked(90, 0), [29, 59, 89]);
        assert_eq!(picked(90, 5), [0, 1, 2, 3, 4]);
        assert_eq!(picked(400, 100), Vec::from_iter(76..100));
        assert_eq!(picked(399, 3), [0, 1, 2, 132, 265, 398, 131, 264]);
    }
}
