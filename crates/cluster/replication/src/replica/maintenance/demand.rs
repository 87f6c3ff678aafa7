//! Decides which replica gives up its late planes when another finds no room for its own. It does no IO.
//!
//! A node holds about three times the replicas that it scans, and has spare memory for about a third of their late
//! planes. One hedged search makes a replica want its planes too, and which replicas are scanned changes with time.

use std::collections::BTreeMap;

use tideline_state::ShardRef;

/// The share of a demand that is left after a round.
const DECAY: f64 = 0.9;
/// A replica gives way to one with this many times its demand. The same searches make a demand about four times as
/// large without the planes as with them, and must not move them to and fro.
const LEAST_RATIO: f64 = 16.0;

/// What one replica has done in a round.
pub struct Round {
    pub replica: ShardRef,
    pub stored_bytes: u64,
    /// What its searches would read from the disk without the late planes.
    pub wanted_bytes: u64,
    pub has_planes: bool,
    /// The size of a plane for which there was no room.
    pub refused_bytes: Option<u64>,
}

/// The wanted bytes of each replica in the last rounds.
#[derive(Default)]
pub struct Demands(BTreeMap<ShardRef, f64>);

impl Demands {
    /// Takes note of a round of all replicas, and returns the one that should give its planes back.
    pub fn end_round(&mut self, rounds: &[Round]) -> Option<ShardRef> {
        let demand = |it: &Round| DECAY * self.0.get(&it.replica).unwrap_or(&0.0) + it.wanted_bytes as f64;
        self.0 = rounds.iter().map(|it| (it.replica, demand(it))).collect();
        let for_each_byte = |it: &Round| self.0[&it.replica] / it.stored_bytes.max(1) as f64;
        // A few searches are not worth reading a plane for.
        let is_in_need =
            |it: &&Round| it.refused_bytes.is_some_and(|bytes| self.0[&it.replica] >= bytes as f64);
        let most = rounds.iter().filter(is_in_need).map(for_each_byte).reduce(f64::max)?;
        let holders = rounds.iter().filter(|it| it.has_planes && LEAST_RATIO * for_each_byte(it) < most);
        holders.min_by(|a, b| for_each_byte(a).total_cmp(&for_each_byte(b))).map(|it| it.replica)
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::{CollectionId, ShardId};

    use super::*;

    /// Each replica has its wanted bytes. The first lacks a plane of 1,000 bytes, and the others have theirs.
    fn giver(demands: &mut Demands, wanted: &[u64]) -> Option<u32> {
        let round = |(shard, &wanted_bytes)| Round {
            replica: ShardRef { collection: CollectionId(1), shard: ShardId(shard) },
            stored_bytes: 1 << 20,
            wanted_bytes,
            has_planes: shard > 0,
            refused_bytes: (shard == 0).then_some(1000),
        };
        demands.end_round(&Vec::from_iter((0..).zip(wanted).map(round))).map(|it| it.shard.0)
    }

    #[test]
    fn the_least_used_planes_go_to_a_replica_that_is_scanned_far_more() {
        let cases = [[4000, 20, 10], [4000, 1000, 1000], [4000, 1000, 200], [999, 0, 0]];
        assert_eq!(cases.map(|it| giver(&mut Demands::default(), &it)), [Some(2), None, Some(2), None]);
    }

    #[test]
    fn planes_follow_the_scans_to_another_replica_but_not_at_once() {
        let mut demands = Demands::default();
        (0..100).for_each(|_| assert_eq!(giver(&mut demands, &[0, 1000]), None));
        let rounds = (1..100).find(|_| giver(&mut demands, &[4000, 0]).is_some());
        assert!(matches!(rounds, Some(10..30)), "{rounds:?}");
    }
}
