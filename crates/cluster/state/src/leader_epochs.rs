//! Tells two histories of the log apart, even where their positions are the same.
//!
//! Each leader begins its commands with a random number, which names its *leader epoch*. A leader only appends, so
//! two logs that are in the same leader epoch at some position hold the same commands up to there.
//!
//! Elections take positions too, which may be those of lost commands. So a leader epoch counts from just after the
//! last command before it. No node of the same history ever stands in that gap.

use std::sync::Arc;

use tideline_model::{HistoryTag, Lineage, Place, Snapshot, Version};

use crate::moment::{ClusterId, LeaderEpoch, LeaderEpochs, LogPlace, Moment, tag_of};
use crate::{ClusterState, Collection, PendingWrite, Ticket};

/// Only so many were kept before version 8. Now all are, because any of them may be where a lost history branched off.
const LEADER_EPOCHS_KEPT: usize = 1024;
/// Raft's terms have room for no more.
const MAX_LINEAGES: u64 = 256;

impl ClusterState {
    /// Must follow each command with a ticket. Those without are the leader's own, and change no client's data.
    pub(crate) fn extend_trail(&mut self, at: Snapshot, ticket: &Ticket) {
        if let Some(digest) = ticket.command_digest().filter(|_| self.position == at) {
            self.trail.extend(at, digest);
        }
    }

    /// It is `None` until the cluster has reached version 4.
    pub fn cluster_id(&self) -> Option<ClusterId> {
        Some(self.leader_epochs.as_ref()?.cluster)
    }

    /// Gives the state of an older cluster its id and version 4, at the same position. No command does this,
    /// so every log of the cluster must be replaced by this state while all nodes are stopped.
    pub fn migrate(&mut self, cluster: ClusterId) {
        assert!(self.leader_epochs.is_none(), "the cluster has an id already");
        let (latest, gaps) = Default::default();
        self.leader_epochs = Some(Arc::new(LeaderEpochs { cluster, latest, gaps }));
        self.version = self.version.max(Version::V4);
    }

    pub fn moment(&self) -> Moment {
        let leader_epoch =
            self.leader_epochs.as_ref().and_then(|leader_epochs| Some(leader_epochs.latest.back()?.1));
        Moment { position: self.position, leader_epoch }
    }

    /// Where this history was at `position`. Returns `None` if that is still to come, or too long ago.
    pub fn moment_at(&self, position: Snapshot) -> Option<Moment> {
        if position > self.position {
            return None;
        }
        let Some(leader_epochs) = &self.leader_epochs else {
            return Some(Moment { position, leader_epoch: None });
        };
        let has_begun =
            |began| leader_epochs.gaps.get(&began).map_or(began <= position, |last| *last < position);
        match leader_epochs.latest.partition_point(|(began, _)| has_begun(*began)) {
            0 => (leader_epochs.latest.len() < LEADER_EPOCHS_KEPT)
                .then_some(Moment { position, leader_epoch: None }),
            begun => Some(Moment { position, leader_epoch: Some(leader_epochs.latest[begun - 1].1) }),
        }
    }

    /// Whether this history has come to the position of `moment` by other commands.
    pub fn contradicts(&self, moment: Moment) -> bool {
        // The first leader epoch has the cluster's name in every history, so its name alone doesn't show its gap.
        self.moment_at(moment.position).is_some_and(|own| own != moment) || self.is_in_gap(moment.position)
    }

    /// Whether this history has come through `moment`, as far as it remembers.
    pub fn includes(&self, moment: Moment) -> bool {
        moment.position <= self.position && !self.contradicts(moment)
    }

    /// Whether this history, which is of `lineage`, lacks the commit at `place`. A commit of another cluster or of an
    /// earlier lineage doesn't count.
    pub fn has_lost(&self, lineage: Lineage, place: LogPlace) -> bool {
        place.cluster == self.cluster_id()
            && (place.lineage > lineage || place.lineage == lineage && !self.includes(place.moment))
    }

    /// This state's place as clients are told it. It is bare until version 7, since an older node reads only that.
    pub fn place(&self, lineage: Lineage) -> Place {
        let cluster = self.cluster_id().filter(|_| self.version >= Version::V7);
        let tag = |cluster| HistoryTag {
            log: cluster_tag(cluster).wrapping_add(lineage.0.into()),
            moment: moment_tag(cluster, self.moment()),
            trail: self.trail.word() ^ trail_mask(cluster, self.moment()),
        };
        Place { position: self.position, history: cluster.map(tag) }
    }

    /// How much of this history, which is of `lineage`, a client has seen that states `place`. Returns `None` if the
    /// history lacks the place, or no longer remembers it. One that an operator has left behind, by a force or with its whole cluster, gives 0.
    pub fn locate(&self, lineage: Lineage, Place { position, history }: Place) -> Option<Snapshot> {
        let Some(tag) = history else { return (position <= self.position).then_some(position) };
        let cluster = self.cluster_id()?;
        let (stated, own) = (tag.log.wrapping_sub(cluster_tag(cluster)), u64::from(lineage.0));
        let is_same = |moment| {
            moment_tag(cluster, moment) == tag.moment
                && self.includes(moment)
                && !self.trail.contradicts(position, tag.trail ^ trail_mask(cluster, moment))
        };
        if self.moment_at(position).is_some_and(is_same) && stated <= own {
            return Some(position);
        }
        (!(own..MAX_LINEAGES).contains(&stated)).then_some(Snapshot(0))
    }

    /// The moment at which a write in one of the collection's queues was committed. For a batch that was restored
    /// before version 5, it is the moment at which its restore began.
    pub fn moment_of(&self, collection: &Collection, write: &PendingWrite) -> Moment {
        let is_restored = collection.origin.as_ref().is_some_and(|it| write.link.number <= it.last_write);
        let otherwise = if is_restored { Snapshot(collection.id.0) } else { write.link.number };
        let position = write.restored_at.unwrap_or(otherwise);
        self.moment_at(position).unwrap_or(Moment { position, leader_epoch: None })
    }

    /// The latest leader epochs of this history, oldest first.
    pub fn leader_epochs(&self) -> Vec<LeaderEpoch> {
        self.leader_epochs
            .iter()
            .flat_map(|it| it.latest.range(it.latest.len().saturating_sub(LEADER_EPOCHS_KEPT)..))
            .map(|&(_, leader_epoch)| leader_epoch)
            .collect()
    }

    /// The position after which this history has nothing in common with one that had these leader epochs.
    pub fn parts_from(&self, leader_epochs: &[LeaderEpoch]) -> Snapshot {
        let mut end = self.position;
        for (began, leader_epoch) in
            self.leader_epochs.iter().flat_map(|leader_epochs| &leader_epochs.latest).rev()
        {
            if leader_epochs.contains(leader_epoch) {
                return end;
            }
            end = *began;
        }
        Snapshot(0)
    }

    fn is_in_gap(&self, position: Snapshot) -> bool {
        let next =
            self.leader_epochs.as_ref().and_then(|leader_epochs| leader_epochs.gaps.range(position..).next());
        next.is_some_and(|(began, last)| *last < position && position < *began)
    }

    pub(crate) fn begin_leader_epoch(&mut self, at: Snapshot, leader_epoch: LeaderEpoch) -> Snapshot {
        if self.moment().leader_epoch == Some(leader_epoch) {
            return self.position;
        }
        let first = || {
            let (latest, gaps) = Default::default();
            Arc::new(LeaderEpochs { cluster: ClusterId(leader_epoch.0), latest, gaps })
        };
        let LeaderEpochs { latest, gaps, .. } = Arc::make_mut(self.leader_epochs.get_or_insert_with(first));
        if latest.len() == LEADER_EPOCHS_KEPT && self.version < Version::V8 {
            gaps.remove(&latest[0].0);
            latest.pop_front();
        }
        gaps.insert(at, self.position);
        latest.push_back((at, leader_epoch));
        at
    }
}

fn cluster_tag(cluster: ClusterId) -> u64 {
    tag_of(&[cluster.0])
}

/// It changes with each position, so that a client can't see elections in it.
fn moment_tag(cluster: ClusterId, moment: Moment) -> u64 {
    tag_of(&[cluster.0, moment.leader_epoch.map_or(0, |it| it.0), moment.position.0])
}

/// Without it, a client could confirm a guess at another's command.
fn trail_mask(cluster: ClusterId, moment: Moment) -> u64 {
    tag_of(&[moment.position.0, moment.leader_epoch.map_or(0, |it| it.0), cluster.0, 0])
}

#[cfg(test)]
mod tests {
    use tideline_model::NodeId;

    use super::*;
    use crate::Command;

    fn history(leader_epochs: impl IntoIterator<Item = (u64, u64)>) -> ClusterState {
        history_in(Version::V8, leader_epochs)
    }

    fn history_in(version: Version, leader_epochs: impl IntoIterator<Item = (u64, u64)>) -> ClusterState {
        let mut state = ClusterState { version, ..ClusterState::default() };
        for (at, leader_epoch) in leader_epochs {
            state.apply(Snapshot(at), &Command::BeginLeaderEpoch(LeaderEpoch(leader_epoch))).unwrap();
        }
        state
    }

    #[test]
    fn a_history_contradicts_only_a_moment_that_it_has_passed_in_another_leader_epoch() {
        let seen = Moment { position: Snapshot(7), leader_epoch: Some(LeaderEpoch(1)) };
        let mut continued = history([(2, 1)]);
        continued.apply(seen.position, &Command::Tick(1)).unwrap();
        continued.apply(Snapshot(9), &Command::BeginLeaderEpoch(LeaderEpoch(2))).unwrap();
        assert!(!continued.contradicts(seen));
        assert!(history([(2, 1), (8, 2)]).contradicts(seen));
        assert!(!history([(2, 1), (5, 2)]).contradicts(seen));
        assert!(history([(2, 1), (5, 2), (9, 3)]).contradicts(seen));
        assert!(history([(8, 1)]).contradicts(seen));
    }

    fn place_in(mut state: ClusterState, lineage: u32) -> Place {
        state.version = Version::V7;
        state.place(Lineage(lineage))
    }

    #[test]
    fn a_place_is_lacked_unless_the_history_has_it_or_an_operator_has_left_it_behind() {
        let seen = place_in(history([(2, 1), (5, 2)]), 1);
        let locate = |state: ClusterState, lineage| state.locate(Lineage(lineage), seen).map(|it| it.0);
        assert_eq!(locate(history([(2, 1), (5, 2), (9, 3)]), 1), Some(5));
        assert_eq!(locate(history([(2, 1), (5, 2), (9, 3)]), 2), Some(5));
        for went_back in [vec![(2, 1)], vec![(2, 1), (5, 7)], vec![(2, 1), (4, 7), (9, 8)]] {
            assert_eq!([0, 1, 2].map(|it| locate(history(went_back.clone()), it)), [None, None, Some(0)]);
        }
        assert_eq!(locate(history([(2, 9)]), 0), Some(0), "another cluster");
        assert_eq!(locate(ClusterState::default(), 0), None, "a node that has yet to read the log");
    }

    #[test]
    fn a_true_place_is_found_after_any_number_of_elections() {
        let seen = place_in(history([(2, 1), (5, 2)]), 0);
        let later = (0..LEADER_EPOCHS_KEPT as u64).map(|election| (6 + election, 7 + election));
        let state = history([(2, 1), (5, 2)].into_iter().chain(later));
        assert!(state.locate(Lineage(0), seen).is_some());
    }

    #[test]
    fn a_lost_place_is_lacked_after_any_number_of_elections() {
        let lost = place_in(history([(2, 1), (5, 2)]), 0);
        let later = (0..LEADER_EPOCHS_KEPT as u64).map(|election| (6 + election, 7 + election));
        assert_eq!(history([(2, 1)].into_iter().chain(later)).locate(Lineage(0), lost), None);
    }

    #[test]
    fn a_place_is_lacked_by_a_leader_that_was_resumed_from_its_memory() {
        let with_command = |at, digest| {
            let ticket = Ticket { sender: NodeId(1), session: 1, number: 0, oldest: 0, digest: None }
                .with_digest(digest, Version::V7);
            let mut state = history([(2, 1)]);
            state
                .apply(
                    Snapshot(at),
                    &Command::Once { ticket, command: Box::new(Command::Tick(1)), by: Vec::new() },
                )
                .unwrap();
            state
        };
        let seen = place_in(with_command(3, 7), 0);
        let is_served = |(at, digest)| with_command(at, digest).locate(Lineage(0), seen).is_some();
        assert_eq!([(3, 7), (3, 8), (4, 7)].map(is_served), [true, false, false]);
    }

    #[test]
    fn a_place_is_bare_before_version_7_and_then_shows_no_election() {
        let state = history_in(Version::V6, [(2, 1)]);
        assert_eq!(state.place(Lineage(0)), Place::bare(Snapshot(2)));
        assert_eq!(
            [2, 3].map(|it| state.locate(Lineage(0), Place::bare(Snapshot(it)))),
            [Some(Snapshot(2)), None]
        );
        let mut later = state.clone();
        later.apply(Snapshot(3), &Command::Tick(1)).unwrap();
        let [first, ticked, elected] =
            [state, later, history([(2, 1), (3, 2)])].map(|it| place_in(it, 0).history.unwrap());
        assert!(first.log == ticked.log && first.log == elected.log);
        assert!(first.moment != ticked.moment && first.moment != elected.moment);
    }

    #[test]
    fn two_histories_part_where_the_last_leader_epoch_that_they_share_ends() {
        let state = history([(2, 1), (5, 2), (9, 3), (12, 4)]);
        let parting = |leader_epochs: [u64; 3]| state.parts_from(&leader_epochs.map(LeaderEpoch)).0;
        assert_eq!([[1, 2, 7], [1, 7, 8], [2, 3, 4], [6, 7, 8]].map(parting), [9, 5, 12, 0]);
    }

    #[test]
    fn a_cluster_keeps_its_name_when_its_first_leader_epochs_are_forgotten() {
        let state = history_in(Version::V7, (1..=2 * LEADER_EPOCHS_KEPT as u64).map(|at| (at, at)));
        assert_eq!(state.cluster_id(), Some(ClusterId(1)));
        assert!(!state.contradicts(Moment { position: Snapshot(3), leader_epoch: Some(LeaderEpoch(3)) }));
    }
}
