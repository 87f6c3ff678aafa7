//! What a node has heard about the others: who leads, who votes, and who has gone silent.
//!
//! Signs of life travel up the tree of followers with their polls. The leader sums them up twice a second in
//! an [`Announcement`], which travels down with the replies. None of this is trusted for safety: a mistake
//! only sends a request the long way round, or moves a replica needlessly.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::NodeId;
use tideline_routing::Router;
use tideline_state::{Health, Silence};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::recovery::Alarm;
use crate::types::Membership;

/// How often the leader issues an announcement.
pub const ANNOUNCE_INTERVAL: Duration = Duration::from_millis(500);
/// A node counts as silent when nothing has been heard of it for this long. That allows for a sign of life to
/// climb one level of the tree with each announcement, and to go around a failed parent.
pub const SILENT_AFTER: Duration = Duration::from_secs(4);
/// A node that has had no announcement for this long regards itself as cut off from the leader.
pub const CUT_OFF_AFTER: Duration = Duration::from_secs(3);
/// A longer gap between the announcements of two leaders is taken for an outage.
const LONGEST_ELECTION: Duration = Duration::from_secs(8);

/// A leader and its term. A later leader compares as greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Leader {
    pub term: u64,
    pub node: NodeId,
}

/// Identifies an announcement, by its leader and by how many that leader has issued before. A later one
/// compares as greater.
pub type Edition = (Leader, u64);

/// The leader's summary of the cluster. It is issued only if a majority have confirmed the leader within
/// about one heartbeat, so a recent one also shows that the log is working.
#[derive(Debug, Serialize, Deserialize)]
pub struct Announcement {
    pub edition: Edition,
    /// The last set of voters and learners that was committed.
    pub membership: Arc<Membership>,
    /// The nodes that are silent or dead.
    pub missing: BTreeMap<NodeId, Health>,
    /// For how long those had been missing at the announcement before. A node that has just started counts on from here.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub absences: BTreeMap<NodeId, Duration>,
    /// Those of them that went silent together with their whole zone.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub out_with_zone: BTreeSet<NodeId>,
    /// The nodes that have lately said that they can't take writes.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub full: BTreeSet<NodeId>,
    /// Those that have said that their disks fail or hang, so that they can't vote either.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub failing: BTreeSet<NodeId>,
    #[serde(rename = "objection")]
    pub alarm: Option<Alarm>,
    /// The leader's process.
    pub process: Option<ProcessId>,
}

/// A number that a node draws at each start. A term can't tell its starts apart, since a node on an old disk may
/// lead in one term twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId(pub u64);

impl Announcement {
    pub fn health(&self, node: NodeId) -> Health {
        self.missing.get(&node).copied().unwrap_or(Health::Alive)
    }
}

/// For how long the announcements have listed each node as missing, whichever leaders issued them.
#[derive(Default)]
struct Absences(BTreeMap<NodeId, Duration>);

impl Absences {
    /// Takes in an announcement that came `gap` after the one before.
    ///
    /// After a pause, a partition or an outage all counts start again, since a node may have been back meanwhile.
    /// A slow election keeps them, but its time doesn't count.
    fn note(&mut self, missing: impl Iterator<Item = NodeId>, gap: Duration, has_new_leader: bool) {
        if gap > if has_new_leader { LONGEST_ELECTION } else { CUT_OFF_AFTER } {
            self.0.clear();
        }
        let counted = if gap > CUT_OFF_AFTER { Duration::ZERO } else { gap };
        let absence = |node| self.0.get(&node).map_or(Duration::ZERO, |&before| before + counted);
        self.0 = missing.map(|node| (node, absence(node))).collect();
    }

    /// Takes in the first announcement of this process.
    fn inherit(&mut self, Announcement { missing, absences, .. }: &Announcement) {
        self.0 =
            missing.keys().map(|&node| (node, absences.get(&node).copied().unwrap_or_default())).collect();
    }

    /// For how long any leader has listened for `node`. The earlier ones count only once this one has listened for
    /// long enough to hear of a node that is alive.
    fn listened_for(&self, node: NodeId, listened: Duration) -> Duration {
        let absence = self.0.get(&node).filter(|_| listened > SILENT_AFTER);
        absence.map_or(listened, |&absence| listened.max(absence))
    }
}

/// When something was last heard of each node. It is passed up the tree as ages, since clocks differ.
#[derive(Default)]
pub struct Sightings(Mutex<BTreeMap<NodeId, Instant>>);

impl Sightings {
    /// Records that it was true of each of these nodes the given time ago.
    pub fn note(&self, ages: impl IntoIterator<Item = (NodeId, Duration)>) {
        let mut seen_at = self.0.lock();
        let now = Instant::now();
        for (node, at) in ages.into_iter().filter_map(|(node, age)| Some((node, now.checked_sub(age)?))) {
            let known = seen_at.entry(node).or_insert(at);
            *known = at.max(*known);
        }
    }

    /// The nodes of which it was heard lately, each with the time since then.
    pub fn recent(&self) -> Vec<(NodeId, Duration)> {
        let seen_at = self.0.lock();
        let now = Instant::now();
        seen_at.iter().map(|(&node, &at)| (node, now - at)).filter(|(_, age)| *age < SILENT_AFTER).collect()
    }

    fn age(&self, node: NodeId) -> Option<Duration> {
        self.0.lock().get(&node).map(Instant::elapsed)
    }
}

/// The latest leader and announcement that this node knows of, and when it last heard of the nodes below it
/// in the tree.
pub struct Liveness {
    /// It is told which nodes are silent, so that it chooses other relays.
    router: Arc<Router>,
    pub leader: watch::Sender<Option<Leader>>,
    pub announcement: watch::Sender<Option<Arc<Announcement>>>,
    /// When the latest announcement arrived.
    announced_at: Mutex<Option<Instant>>,
    first_announced_at: OnceLock<Instant>,
    /// The leader before the latest one, and when this node heard that it had been replaced.
    deposed: Mutex<Option<(NodeId, Instant)>>,
    alive: Sightings,
    /// Of nodes that can't take writes.
    pub full: Sightings,
    /// Of nodes whose disks fail or hang.
    pub failing: Sightings,
    absences: Mutex<Absences>,
    /// See [`Announcement::out_with_zone`]. Every node keeps it, since any may come to lead.
    pub out_with_zone: Mutex<BTreeSet<NodeId>>,
}

impl Liveness {
    pub fn new(router: Arc<Router>) -> Self {
        Self {
            router,
            leader: watch::Sender::default(),
            announcement: watch::Sender::default(),
            announced_at: Mutex::default(),
            first_announced_at: OnceLock::new(),
            deposed: Mutex::default(),
            alive: Sightings::default(),
            full: Sightings::default(),
            failing: Sightings::default(),
            absences: Mutex::default(),
            out_with_zone: Mutex::default(),
        }
    }

    pub fn leader(&self) -> Option<Leader> {
        *self.leader.borrow()
    }

    pub fn announcement(&self) -> Option<Arc<Announcement>> {
        self.announcement.borrow().clone()
    }

    /// The latest announcement, if it arrived less than `age` ago.
    pub fn recent_announcement(&self, age: Duration) -> Option<Arc<Announcement>> {
        self.announced_at.lock().filter(|at| at.elapsed() < age).and_then(|_| self.announcement())
    }

    /// The process that leads on `node`, unless this node has heard of a later election than it has announced.
    pub fn process_of_leader(&self, node: NodeId) -> Option<ProcessId> {
        let announcement = self.announcement()?;
        let (leader, _) = announcement.edition;
        announcement.process.filter(|_| leader.node == node && Some(leader) == self.leader())
    }

    pub fn seems_alive(&self, node: NodeId) -> bool {
        self.announcement
            .borrow()
            .as_ref()
            .is_none_or(|announcement| announcement.health(node) == Health::Alive)
    }

    pub fn hear_of_leader(&self, leader: Leader) {
        self.leader.send_if_modified(|known| {
            let is_newer = *known < Some(leader);
            if is_newer {
                *self.deposed.lock() = known.replace(leader).map(|before| (before.node, Instant::now()));
            }
            is_newer
        });
    }

    /// Whether `node` should be tried last, because it is missing or has just been deposed. A leader is often
    /// replaced because it has failed, and the announcements take a few seconds to say so.
    pub fn is_suspect(&self, node: NodeId) -> bool {
        let leader = self.leader().map(|leader| leader.node);
        let deposed = self.deposed.lock().filter(|&(who, _)| Some(who) != leader);
        deposed.is_some_and(|(who, at)| who == node && at.elapsed() < 2 * SILENT_AFTER)
            || !self.seems_alive(node)
    }

    pub fn accept_announcement(&self, announcement: Arc<Announcement>) {
        let mut announced_at = self.announced_at.lock();
        let known = self.announcement().map(|known| known.edition);
        if known < Some(announcement.edition) {
            let gap = announced_at.map_or(Duration::MAX, |at| at.elapsed());
            let has_new_leader = known.is_none_or(|(leader, _)| leader != announcement.edition.0);
            match known {
                Some(_) => {
                    self.absences.lock().note(announcement.missing.keys().copied(), gap, has_new_leader)
                }
                None => self.absences.lock().inherit(&announcement),
            }
            let mut out_with_zone = self.out_with_zone.lock();
            out_with_zone.extend(&announcement.out_with_zone);
            out_with_zone.retain(|node| announcement.missing.contains_key(node));
            drop(out_with_zone);
            *announced_at = Some(Instant::now());
            self.first_announced_at.get_or_init(Instant::now);
            self.hear_of_leader(announcement.edition.0);
            self.router.set_silent_nodes(announcement.missing.keys().copied().collect());
            self.announcement.send_replace(Some(announcement));
        }
    }

    pub fn absences(&self) -> BTreeMap<NodeId, Duration> {
        self.absences.lock().0.clone()
    }

    /// Records that each of these nodes was alive the given time ago.
    pub fn hear_of_nodes(&self, ages: impl IntoIterator<Item = (NodeId, Duration)>) {
        self.alive.note(ages);
    }

    /// The nodes that this one has heard of lately, each with the time since then. They are passed up the tree.
    pub fn recently_heard(&self) -> Vec<(NodeId, Duration)> {
        self.alive.recent()
    }

    /// Describes a missing node. It may be starting if this process has never heard of it, and has itself known a
    /// leader for less than `longest_start`.
    pub fn silence(&self, node: NodeId, health: Health, longest_start: Duration) -> Silence {
        let is_early = self.first_announced_at.get().is_none_or(|at| at.elapsed() < longest_start);
        let length = SILENT_AFTER + self.absences.lock().0.get(&node).copied().unwrap_or_default();
        Silence { health, length, may_be_starting: is_early && self.alive.age(node).is_none() }
    }

    /// Decides the health of `node`, for a leader that has been listening for the time `listened`.
    ///
    /// Until a new leader hears of a node, it keeps its predecessor's verdict. Adding a voter deposes the
    /// leader, and that must not make dead nodes look alive again. Nor must changes of leader put off the
    /// verdict `Dead` for ever.
    pub fn judge(&self, node: NodeId, listened: Duration, dead_after: Duration) -> Health {
        let silence = self.alive.age(node).unwrap_or(Duration::MAX);
        if silence <= SILENT_AFTER {
            return Health::Alive;
        }
        let listened = self.absences.lock().listened_for(node, listened);
        let witnessed = match silence.min(listened) {
            long if long > dead_after => Health::Dead,
            long if long > SILENT_AFTER => Health::Silent,
            _ => Health::Alive,
        };
        self.announcement().map_or(witnessed, |announcement| witnessed.max(announcement.health(node)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(4);

    /// The seconds for which a leader of five seconds takes the node to have been listened for. It was missing for
    /// a minute, and then came these announcements: the gap in seconds, whether it is missing, and a new leader.
    fn listened_after(announcements: &[(u64, bool, bool)]) -> u64 {
        let mut absences = Absences::default();
        for &(gap, is_missing, has_new_leader) in [(1, true, false); 61].iter().chain(announcements) {
            absences.note(is_missing.then_some(NODE).into_iter(), Duration::from_secs(gap), has_new_leader);
        }
        assert_eq!(absences.listened_for(NODE, SILENT_AFTER), SILENT_AFTER, "a leader must listen first");
        absences.listened_for(NODE, Duration::from_secs(5)).as_secs()
    }

    #[test]
    fn an_absence_outlasts_elections_but_no_pause_outage_or_sign_of_life() {
        assert_eq!(listened_after(&[(2, true, true)]), 62);
        assert_eq!(listened_after(&[(7, true, true)]), 60);
        assert_eq!(listened_after(&[(4, true, false)]), 5);
        assert_eq!(listened_after(&[(9, true, true)]), 5);
        assert_eq!(listened_after(&[(1, false, false), (1, true, true)]), 5);
    }
}
