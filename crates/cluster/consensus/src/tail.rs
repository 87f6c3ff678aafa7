//! This node's newest cluster state, and the last commands that led to it, which are kept for nodes that are behind.
//!
//! Only committed commands ever get here. So it doesn't matter which source brings one first: Raft itself,
//! the node that this one follows, or the leader's reply to a request. If two sources disagree, the log has gone
//! back, and the node raises an alarm.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{Lineage, NodeId, Snapshot};
use tideline_routing::Router;
use tideline_state::{ClusterId, ClusterState, Command, Moment};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::Settings;
use crate::disks::{DataRecord, DiskCheck, DiskVerdict, Heard, Identity, LogRecord, ReplicasRecord, judge};
use crate::recovery::{Alarm, Tip};

/// A command that took effect, and its position.
pub type AppliedCommand = (Snapshot, Arc<Command>);

/// A page of the commands that follow some position. If the receiver is still behind `head` afterwards,
/// `catch_up` fetches the rest.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct LogUpdate {
    lineage: Lineage,
    #[serde(rename = "effects")]
    commands: Vec<AppliedCommand>,
    /// The position of the sender's cluster state.
    head: Snapshot,
    cluster: Option<ClusterId>,
    /// The moment of the sender's history from which `commands` go on.
    from: Option<Moment>,
    /// The last entry of Raft's log that the sender knows to be committed.
    committed: Option<Tip>,
}

impl LogUpdate {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn head(&self) -> Snapshot {
        self.head
    }

    /// Whether it has commands, and the last of them is the sender's last.
    pub fn reaches_head(&self) -> bool {
        self.commands.last().is_some_and(|(at, _)| *at == self.head)
    }

    /// The last moment of the sender's history, up to `position`, that this update shows.
    fn moment_by(&self, position: Snapshot) -> Option<Moment> {
        let known = self.commands.iter().take_while(|(at, _)| *at <= position);
        Some(known.fold(self.from?, |before, (at, command)| match **command {
            Command::BeginLeaderEpoch(leader_epoch) | Command::BeginLineage(leader_epoch, _) => {
                Moment { position: *at, leader_epoch: Some(leader_epoch) }
            }
            _ => Moment { position: *at, ..before },
        }))
    }

    /// Whether the sender's history has gone past `position` without a command there.
    fn passes_over(&self, position: Snapshot) -> bool {
        let next = self.commands.iter().find(|(at, _)| *at >= position);
        self.from.is_some_and(|from| from.position < position) && next.is_some_and(|(at, _)| *at > position)
    }
}

/// The one place where a node's cluster state advances.
pub struct LogTail {
    /// It is told of every change to the nodes.
    router: Arc<Router>,
    settings: Settings,
    /// It changes only while `recent` is locked, so that the two always agree.
    cluster_state: watch::Sender<Arc<ClusterState>>,
    recent: Mutex<Recent>,
    /// The cluster that the node's folders name, or else the first that it has joined.
    cluster: OnceLock<ClusterId>,
    pub disks: DiskCheck,
    /// The last node that answered for another cluster.
    pub stranger: Mutex<Option<NodeId>>,
    /// How far other nodes have said that they have got.
    pub positions_of_others: Mutex<BTreeMap<NodeId, Snapshot>>,
}

/// The commands that are kept for other nodes.
#[derive(Default)]
struct Recent {
    /// The lineage of the first cluster state that this process received. It never changes after that.
    lineage: Option<Lineage>,
    /// `commands` holds every command that took effect after this position.
    after: Snapshot,
    commands: VecDeque<AppliedCommand>,
    bytes: usize,
    /// Until this time some node is catching up from here, so only the size of the commands is limited, and
    /// not their number.
    kept_until: Option<Instant>,
    grown_at: Option<Instant>,
    committed: Option<Tip>,
}

impl Recent {
    /// Whether an update of this lineage continues what the node has. One of an earlier lineage is ignored,
    /// and one of a later lineage stops the process.
    fn accepts(&mut self, lineage: Lineage) -> bool {
        // A forced log may have no command at all. The first lineage is also what an empty tail reports.
        self.lineage = self.lineage.or(Some(lineage).filter(|&lineage| lineage > Lineage(0)));
        let Some(own) = self.lineage else { return true };
        // After a forced recovery, this node's replicas may hold writes that the log has lost. Only the
        // checks of a restart find those.
        assert!(lineage <= own, "the log was recovered by force while this node ran: start it again");
        lineage == own
    }

    /// Returns as many of the commands after `position` as fit in `max_bytes`, or `None` if the first of them
    /// is no longer kept.
    fn commands_after(&self, position: Snapshot, mut max_bytes: usize) -> Option<Vec<AppliedCommand>> {
        let known = self.commands.partition_point(|(at, _)| *at <= position);
        let fits = |(_, command): &&AppliedCommand| {
            max_bytes.checked_sub(command.rough_bytes()).map(|left| max_bytes = left).is_some()
        };
        (position >= self.after).then(|| self.commands.range(known..).take_while(fits).cloned().collect())
    }

    fn forget_oldest(&mut self, settings: &Settings) {
        let is_awaited = self.kept_until.is_some_and(|until| Instant::now() < until);
        while self.bytes > settings.tail_bytes || !is_awaited && self.commands.len() > settings.tail_commands
        {
            let (at, command) = self.commands.pop_front().expect("the queue is not empty");
            self.after = at;
            self.bytes -= command.rough_bytes();
        }
    }
}

impl LogTail {
    pub fn new(router: Arc<Router>, settings: &Settings) -> Self {
        Self {
            router,
            settings: settings.clone(),
            cluster_state: watch::Sender::default(),
            recent: Mutex::default(),
            positions_of_others: Mutex::default(),
            cluster: OnceLock::new(),
            disks: DiskCheck::default(),
            stranger: Mutex::default(),
        }
    }

    pub fn cluster_state(&self) -> Arc<ClusterState> {
        self.cluster_state.borrow().clone()
    }

    pub fn position(&self) -> Snapshot {
        self.cluster_state.borrow().position()
    }

    pub fn lineage(&self) -> Lineage {
        self.recent.lock().lineage.unwrap_or_default()
    }

    /// The cluster to which this node belongs, if it knows.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// Makes this node one of `cluster` for as long as it runs. Returns false if it belongs to another.
    pub fn join(&self, cluster: ClusterId) -> bool {
        *self.cluster.get_or_init(|| cluster) == cluster
    }

    pub fn is_foreign(&self, cluster: Option<ClusterId>) -> bool {
        self.cluster_id().zip(cluster).is_some_and(|(own, other)| own != other)
    }

    /// What the node's folders say of themselves, or will once they are written.
    pub fn identity(&self) -> Identity {
        Identity { node: self.router.network().me(), cluster: self.cluster_id() }
    }

    /// Judges the disks of this running node, with the parts of their record that the caller holds.
    pub fn judge(
        &self,
        log: Option<LogRecord>,
        replicas: Option<ReplicasRecord>,
        heard: Heard,
    ) -> DiskVerdict {
        let identity = self.identity();
        judge(identity.node, &DataRecord { identity, log, replicas }, self.disks.mark(), heard)
    }

    /// The alarm that keeps this node from serving, if there is one.
    pub fn alarm(&self) -> Option<Alarm> {
        let alarm = *self.disks.alarm.borrow();
        alarm.filter(|alarm| alarm.lineage >= self.lineage())
    }

    pub fn raise_alarm(&self, lineage: Lineage) {
        self.disks.raise(Alarm { lineage, node: self.router.network().me() });
    }

    /// The last entry that a log must reach if it is to include all that this node has seen.
    pub fn witnessed(&self) -> Option<Tip> {
        let disputed = self.alarm().map(|alarm| Tip::end_of(alarm.lineage));
        // A node that belongs to a cluster knows at least that the founding is over.
        let founded = self.cluster_id().map(|_| Tip::FOUNDED);
        self.committed().max(disputed).max(founded)
    }

    /// The last entry of Raft's log that this node has ever known to be committed.
    pub fn committed(&self) -> Option<Tip> {
        self.recent.lock().committed.max(self.disks.mark().and_then(|mark| mark.committed))
    }

    /// The same, without what only the node's mark says.
    pub fn committed_since_start(&self) -> Option<Tip> {
        self.recent.lock().committed
    }

    pub fn note_committed(&self, lineage: Lineage, tip: Option<Tip>) {
        let mut recent = self.recent.lock();
        if recent.lineage == Some(lineage) {
            recent.committed = recent.committed.max(tip);
        }
    }

    /// Checks the `head` of a leader that a majority confirmed after this tail had reached `position`. Such a
    /// leader has every committed command. So if it lacks one that this node has seen, the node raises an alarm.
    ///
    /// The tail must have caught up with the leader. Returns whether its cluster state may be used.
    pub fn check_confirmed(&self, head: Snapshot, position: Snapshot) -> bool {
        let (lineage, state) = self.whole();
        let verdict =
            self.judge(None, None, Heard::Leader { lineage, state: &state, head, asked_at: position });
        if let DiskVerdict::Refuse(refusal) = verdict {
            self.disks.refuse(refusal);
        }
        let is_usable = verdict == DiskVerdict::Serve && self.alarm().is_none();
        if is_usable {
            self.disks.confirm();
        }
        is_usable
    }

    /// Whether the update is of this node's cluster, and of no lineage that has been abandoned. `source` is
    /// remembered if it is of another cluster.
    pub fn is_relevant(&self, source: NodeId, update: &LogUpdate) -> bool {
        if self.is_foreign(update.cluster) {
            *self.stranger.lock() = Some(source);
        }
        self.accepts(&mut self.recent.lock(), update.cluster, update.lineage)
    }

    fn accepts(&self, recent: &mut Recent, cluster: Option<ClusterId>, lineage: Lineage) -> bool {
        let is_abandoned = self.disks.mark().is_some_and(|mark| lineage < mark.lineage);
        !self.is_foreign(cluster) && !is_abandoned && recent.accepts(lineage)
    }

    /// Whether the cluster state has changed within the last `time`.
    pub fn has_grown_within(&self, time: Duration) -> bool {
        self.recent.lock().grown_at.is_some_and(|at| at.elapsed() < time)
    }

    pub fn changes(&self) -> watch::Receiver<Arc<ClusterState>> {
        self.cluster_state.subscribe()
    }

    /// Returns an update that is small enough to travel with any reply. It has no commands if the next one is
    /// too large, or is no longer kept.
    pub fn update_from(&self, position: Snapshot) -> LogUpdate {
        self.update_within(position, self.settings.tail_page_bytes)
    }

    pub fn update_within(&self, position: Snapshot, max_bytes: usize) -> LogUpdate {
        let recent = self.recent.lock();
        let commands = recent.commands_after(position, max_bytes).unwrap_or_default();
        self.update(&recent, position, commands)
    }

    fn update(&self, recent: &Recent, position: Snapshot, commands: Vec<AppliedCommand>) -> LogUpdate {
        let cluster_state = self.cluster_state.borrow();
        let head = cluster_state.position();
        LogUpdate {
            lineage: recent.lineage.unwrap_or_default(),
            commands,
            head,
            cluster: cluster_state.cluster_id(),
            from: cluster_state.moment_at(position.min(head)),
            committed: recent.committed,
        }
    }

    /// Returns a larger update, which includes the next command. Returns `None` if the asker needs the whole cluster
    /// state instead, because that command is no longer kept, or is larger than a piece and it takes `only_pieces`.
    pub fn page_from(&self, position: Snapshot, only_pieces: bool) -> Option<LogUpdate> {
        let recent = self.recent.lock();
        let next = recent.commands.get(recent.commands.partition_point(|(at, _)| *at <= position));
        let max_bytes = self.settings.chunk_bytes.max(next.map_or(0, |next| next.1.rough_bytes()));
        if only_pieces && max_bytes > self.settings.chunk_bytes {
            return None;
        }
        let commands = recent.commands_after(position, max_bytes)?;
        Some(self.update(&recent, position, commands))
    }

    pub fn whole(&self) -> (Lineage, Arc<ClusterState>) {
        let recent = self.recent.lock();
        (recent.lineage.unwrap_or_default(), self.cluster_state())
    }

    pub fn has_commands_after(&self, position: Snapshot) -> bool {
        position >= self.recent.lock().after
    }

    pub fn keep_commands_until(&self, until: Instant) {
        self.recent.lock().kept_until = Some(until);
    }

    /// Applies an update from another node, which must have been requested from a position that this tail has
    /// had. Returns the sender's position if this tail is still behind it.
    pub fn accept(&self, update: LogUpdate) -> Option<Snapshot> {
        let before = self.cluster_state();
        if !self.accepts(&mut self.recent.lock(), update.cluster, update.lineage) {
            return None;
        }
        let moment = update.moment_by(before.position());
        if moment.is_some_and(|moment| before.contradicts(moment)) || update.passes_over(before.position()) {
            self.raise_alarm(update.lineage);
            return None;
        }
        let LogUpdate { lineage, mut commands, head, committed, .. } = update;
        commands.retain(|(at, _)| *at > before.position());
        if !commands.is_empty() {
            let mut cluster_state = ClusterState::clone(&before);
            for (at, command) in &commands {
                assert_eq!(
                    cluster_state.apply(*at, command),
                    Ok(*at),
                    "this cluster state has forked from the log"
                );
            }
            self.publish(lineage, &cluster_state, before.position(), commands);
        }
        self.note_committed(lineage, committed);
        Some(head).filter(|&head| self.position() < head)
    }

    /// Applies an update that this node didn't ask for. The sender's idea of its position may be from before a
    /// restart, so the update is ignored unless it joins on to what this tail has.
    pub fn accept_unasked(&self, update: LogUpdate) {
        let (lineage, own) = self.whole();
        let is_own_log =
            own.cluster_id().is_some() && (update.cluster, update.lineage) == (own.cluster_id(), lineage);
        if is_own_log && update.from.is_some_and(|from| from.position <= own.position()) {
            self.accept(update);
        }
    }

    /// Makes `cluster_state` the current one if it is newer. `commands` are those that led to it from the
    /// position `after`.
    pub fn publish(
        &self,
        lineage: Lineage,
        cluster_state: &ClusterState,
        after: Snapshot,
        commands: Vec<AppliedCommand>,
    ) {
        // The decoder skips fields that it doesn't know, so an old program that carried on would work from an
        // incomplete state.
        assert!(
            cluster_state.version() <= self.settings.versions.newest,
            "the cluster is at version {}, but this program supports only up to {}: start a later one",
            cluster_state.version(),
            self.settings.versions.newest
        );
        let mut recent = self.recent.lock();
        let before = self.cluster_state();
        let cluster = cluster_state.cluster_id();
        if !self.accepts(&mut recent, cluster, lineage) || cluster.is_some_and(|it| !self.join(it)) {
            return;
        }
        if cluster_state.contradicts(before.moment()) || before.contradicts(cluster_state.moment()) {
            return self.raise_alarm(lineage);
        }
        if cluster_state.position() <= before.position() {
            return;
        }
        // This comes first, so that no older peer is sent a command that it can't decode.
        if cluster_state.version() > before.version() {
            self.router.network().refuse_peers_older_than(cluster_state.version());
            if cluster_state.version() >= tideline_model::Version::V7 {
                self.router.detours().allow();
            }
            if cluster_state.version() >= tideline_model::Version::V8 {
                self.router.detours().allow_large_pings();
            }
        }
        recent.lineage = Some(lineage);
        recent.grown_at = Some(Instant::now());
        if after > before.position() {
            recent.after = after;
            recent.commands.clear();
            recent.bytes = 0;
        }
        for (at, command) in commands.into_iter().filter(|(at, _)| *at > before.position()) {
            recent.bytes += command.rough_bytes();
            recent.commands.push_back((at, command));
        }
        recent.forget_oldest(&self.settings);
        self.introduce_nodes(&before, cluster_state);
        self.cluster_state.send_replace(Arc::new(cluster_state.clone()));
    }

    /// Tells the network about new addresses, and the router about the new set of nodes.
    fn introduce_nodes(&self, before: &ClusterState, cluster_state: &ClusterState) {
        if cluster_state.shares_nodes_with(before) {
            return;
        }
        for spec in cluster_state.nodes().map(|node| &node.spec) {
            if before.node(spec.id).is_none_or(|known| known.spec.address != spec.address) {
                self.router.network().introduce(spec.id, &spec.address);
            }
        }
        self.router.set_nodes(&Vec::from_iter(cluster_state.nodes().map(|it| (it.spec.id, &*it.spec.zone))));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use tideline_model::Version;
    use tideline_runtime::{Env, MemoryDisk};
    use tideline_transport::LocalHub;

    use super::*;

    fn empty_tail() -> LogTail {
        let settings = Settings { chunk_bytes: usize::MAX, ..Settings::small() };
        let env = Env::simulated(Arc::new(MemoryDisk::default()), 0);
        let router = Router::new(env, LocalHub::default().join(Default::default()), settings.direct_nodes);
        LogTail::new(Arc::new(router), &settings)
    }

    fn ticks(lineage: u32, positions: RangeInclusive<u64>) -> LogUpdate {
        let head = Snapshot(*positions.end());
        let commands = positions.map(|at| (Snapshot(at), Arc::new(Command::Tick(at))));
        LogUpdate { lineage: Lineage(lineage), commands: commands.collect(), head, ..LogUpdate::default() }
    }

    fn take_whole(tail: &LogTail, (lineage, cluster_state): (Lineage, Arc<ClusterState>)) {
        tail.publish(lineage, &cluster_state, cluster_state.position(), Vec::new());
    }

    /// The positions of the commands that a follower is sent, or `None` if it needs the whole cluster state.
    fn sent_after(tail: &LogTail, position: u64) -> Option<Vec<u64>> {
        Some(tail.page_from(Snapshot(position), false)?.commands.iter().map(|(at, _)| at.0).collect())
    }

    #[tokio::test]
    async fn a_follower_gets_each_command_once_or_else_the_whole_cluster_state() {
        let tail = empty_tail();
        let ahead = empty_tail();
        [1..=3, 2..=10, 4..=5].into_iter().for_each(|positions| _ = tail.accept(ticks(0, positions)));
        assert_eq!(sent_after(&tail, 1), None);
        assert_eq!(sent_after(&tail, 2), Some(Vec::from_iter(3..=10)));

        ahead.accept(ticks(0, 1..=11));
        tail.publish(Lineage(0), &ahead.cluster_state(), Snapshot(9), ticks(0, 10..=11).commands);
        assert_eq!(sent_after(&tail, 8), Some(vec![9, 10, 11]));

        let old = tail.whole();
        ahead.accept(ticks(0, 12..=20));
        assert_eq!(tail.accept(ahead.update_from(Snapshot(11))), Some(Snapshot(20)));
        [ahead.whole(), old].into_iter().for_each(|whole| take_whole(&tail, whole));
        assert_eq!((sent_after(&tail, 19), sent_after(&tail, 20)), (None, Some(Vec::new())));
    }

    #[tokio::test]
    async fn an_ordinary_reply_has_one_page_and_says_what_is_left() {
        let tail = empty_tail();
        let ahead = empty_tail();
        ahead.accept(ticks(0, 1..=8));
        assert_eq!(tail.accept(ahead.update_from(Snapshot(0))), Some(Snapshot(8)));
        assert!(tail.position() > Snapshot(0));
        assert_eq!(tail.accept(ahead.page_from(tail.position(), false).unwrap()), None);
    }

    #[tokio::test]
    async fn a_late_update_that_has_no_command_at_this_position_raises_an_alarm() {
        let (tail, other) = (empty_tail(), empty_tail());
        tail.accept(ticks(0, 1..=3));
        other.accept(ticks(0, 1..=2));
        let commands =
            vec![(Snapshot(4), Arc::new(Command::BeginLeaderEpoch(tideline_state::LeaderEpoch(1))))];
        other.accept(LogUpdate { commands, head: Snapshot(4), ..LogUpdate::default() });
        tail.accept(other.update_from(Snapshot(1)));
        assert!(tail.alarm().is_some() && tail.position() == Snapshot(3));
    }

    #[tokio::test]
    #[should_panic(expected = "the cluster is at version 99")]
    async fn a_program_that_is_older_than_its_cluster_stops() {
        let commands = vec![(Snapshot(1), Arc::new(Command::RaiseVersion(Version(99))))];
        empty_tail().accept(LogUpdate { commands, head: Snapshot(1), ..LogUpdate::default() });
    }

    #[tokio::test]
    async fn news_from_before_a_forced_recovery_is_ignored() {
        let tail = empty_tail();
        let stale = empty_tail();
        tail.accept(ticks(1, 1..=2));
        stale.accept(ticks(0, 1..=20));
        assert_eq!(
            [ticks(0, 7..=8), stale.update_from(Snapshot(2))].map(|update| tail.accept(update)),
            [None; 2]
        );
        take_whole(&tail, stale.whole());
        assert_eq!((tail.lineage(), tail.position()), (Lineage(1), Snapshot(2)));
    }
}
