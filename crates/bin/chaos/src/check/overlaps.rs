//! Counts how often a fault coincided with the work that it is most likely to break, which shows
//! how hard a run was. Nodes are observed only now and then, so short overlaps are missed.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::load::{BULK_CHANGES, DEEP_K};
use crate::record::{
    ApiCall, ApiReply, ArchiveOutcome, ArchiveStep, Archiving, Exchange, NodeObservation, RecordEntry,
};

/// A node that has answered clients for this long is neither paused nor starting. If the leader
/// can't hear it, the network must be partitioned.
const STEADY_US: u64 = 3_000_000;
/// A longer gap between two observations of a node means that it was not answering steadily.
const MAX_GAP_US: u64 = 500_000;

type Spans = Vec<Range<u64>>;

/// Collects the times of the run's events, in order to count how often they coincided.
#[derive(Default)]
pub struct Overlaps {
    /// Each node's last observation, and the time since which it has been observed without a gap.
    last: BTreeMap<String, (NodeObservation, u64)>,
    /// The node that last claimed to be the leader, and when.
    leader: Option<(String, u64)>,
    rejoins_during_moves: usize,
    elections: Spans,
    bulk_writes: Spans,
    partitions: Spans,
    deep_searches: Spans,
    purges: Spans,
    reruns: BTreeMap<String, Spans>,
    purged_collection: String,
    merges: Spans,
    backups: Spans,
}

impl Overlaps {
    pub fn learn(&mut self, entry: &RecordEntry) {
        match entry {
            RecordEntry::Exchange(exchange) => self.learn_exchange(exchange),
            RecordEntry::Seen(observation) => self.learn_observation(observation),
            RecordEntry::Archiving(Archiving {
                step: ArchiveStep::Backup,
                outcome: ArchiveOutcome::Reached(_),
                sent_us,
                ended_us,
                ..
            }) => self.backups.push(*sent_us..*ended_us),
            _ => {}
        }
    }

    fn learn_exchange(&mut self, Exchange { request, reply, sent_us, ended_us, .. }: &Exchange) {
        let spans = match request {
            _ if matches!(reply, ApiReply::NotSent) => return,
            ApiCall::Write { body, .. } if body.upsert.len() >= BULK_CHANGES / 2 => &mut self.bulk_writes,
            ApiCall::Search { body, .. } if body.k == Some(DEEP_K) => &mut self.deep_searches,
            ApiCall::Rerun { receipt, .. } => self.reruns.entry(receipt.collection.clone()).or_default(),
            ApiCall::Purge { collection, .. } if reply.is_success() => {
                self.purged_collection.clone_from(collection);
                &mut self.purges
            }
            _ => return,
        };
        spans.push(*sent_us..*ended_us);
    }

    fn learn_observation(&mut self, now: &NodeObservation) {
        let before = self.last.remove(&now.node);
        let before = before.filter(|(before, _)| now.ended_us - before.ended_us < MAX_GAP_US);
        let was_rejoining = before.as_ref().is_some_and(|(before, _)| before.rejoins_moving_shard);
        self.rejoins_during_moves += usize::from(now.rejoins_moving_shard && !was_rejoining);
        if let Some((before, _)) = before.as_ref().filter(|(before, _)| before.merges < now.merges) {
            self.merges.push(before.sent_us..now.ended_us);
        }
        if now.leads {
            self.learn_from_leader(now);
        }
        self.last.insert(now.node.clone(), (now.clone(), before.map_or(now.ended_us, |(_, since)| since)));
    }

    fn learn_from_leader(&mut self, now: &NodeObservation) {
        let is_steady = |(last, since_us): &(NodeObservation, u64)| {
            last.ended_us + MAX_GAP_US > now.ended_us && last.ended_us - since_us > STEADY_US
        };
        if now.silent.iter().any(|node| self.last.get(node).is_some_and(is_steady)) {
            self.partitions.push(now.sent_us..now.ended_us);
        }
        match self.leader.take() {
            // A leader that is cut off keeps claiming to lead for a while, so two claims close
            // together are not an election.
            Some((old, at_us)) if old != now.node && now.sent_us < at_us + MAX_GAP_US => {
                self.leader = Some((old, at_us));
                return;
            }
            Some((old, at_us)) if old != now.node => self.elections.push(at_us..now.ended_us),
            _ => {}
        }
        self.leader = Some((now.node.clone(), now.ended_us));
    }

    pub fn count(mut self) -> Vec<(&'static str, usize)> {
        let meet = |a: &Range<u64>, b: &Range<u64>| a.start < b.end && b.start < a.end;
        let meeting = |these: &Spans, those: &Spans| {
            these.iter().filter(|this| those.iter().any(|that| meet(this, that))).count()
        };
        let holds_merge = |backup: &&Range<u64>| {
            self.merges.iter().any(|merge| backup.start <= merge.start && merge.end <= backup.end)
        };
        let reruns = self.reruns.remove(&self.purged_collection).unwrap_or_default();
        vec![
            ("rejoins of a shard that was moving", self.rejoins_during_moves),
            ("leaders lost during a bulk load", meeting(&self.elections, &self.bulk_writes)),
            ("top-10,000 searches during a partition", meeting(&self.deep_searches, &self.partitions)),
            ("purges during a rerun", meeting(&self.purges, &reruns)),
            ("backups during a merge", self.backups.iter().filter(holds_merge).count()),
        ]
    }
}
