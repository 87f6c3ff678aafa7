//! Brings committed commands and the leader's announcements to every node.
//!
//! Each node long-polls one other node. The polls form a tree: the voters follow the leader, and all other
//! nodes hang below the voters, with `fan_out` children to a parent. So the leader's work doesn't grow with
//! the cluster. A node whose parent fails follows another node for a while.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tideline_model::{NodeId, Snapshot};
use tokio::time::{Instant, sleep, timeout};

use crate::catch_up;
use crate::context::Context;
use crate::liveness::{ANNOUNCE_INTERVAL, Announcement, CUT_OFF_AFTER};
use crate::message::{Follow, Followed, LogRequest};
use crate::routes::DETOUR;
use crate::tree::path_to_leader;

/// A poll is answered after this long even if there is nothing new.
const LONG_POLL_HOLD: Duration = Duration::from_millis(750);
const POLL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A source that brings no new announcement for this long is replaced. Either it is cut off, or there is no leader.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(1250);
/// The pause after a poll that brought commands. Without it, every write would cause a call from every node.
/// A node that needs a command sooner pulls it.
const POLL_PAUSE: Duration = Duration::from_millis(100);
const PULL_TIMEOUT: Duration = Duration::from_millis(250);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_millis(100);

/// The parent's side of a poll. It waits until there is something new for the child, or until the hold is over.
pub async fn answer(context: &Context, from: NodeId, follow: Follow) -> Followed {
    let is_cut_off = context.liveness.recent_announcement(CUT_OFF_AFTER).is_none();
    context.callers.hear(from, &follow, is_cut_off);
    context.liveness.hear_of_nodes(follow.heard.into_iter().chain([(from, Duration::ZERO)]));
    context.liveness.full.note(follow.full);
    context.liveness.failing.note(follow.failing);
    context.full_of_keys.note(follow.full_of_keys);
    let mut changes = context.tail.changes();
    let mut announcements = context.liveness.announcement.subscribe();
    // A stale announcement is not passed on, so it must not end the wait either.
    let stale =
        context.liveness.announcement().filter(|_| is_cut_off).map(|announcement| announcement.edition);
    let is_news = |announcement: &Arc<Announcement>| Some(announcement.edition) > follow.edition.max(stale);
    // Only voters answer as soon as there is a command. While commands keep coming, the nodes further down,
    // which are nearly all of a large cluster, get them with the next announcement. So they poll no more
    // often than in an idle cluster.
    let is_voter =
        |announcement: Arc<Announcement>| announcement.membership.voter_ids().any(|id| id == context.me);
    let is_prompt = !context.tail.has_grown_within(ANNOUNCE_INTERVAL)
        || context.liveness.announcement().is_none_or(is_voter);
    let news = async {
        tokio::select! {
            biased;
            _ = changes.wait_for(|state| state.position() > follow.position), if is_prompt => {}
            _ = announcements.wait_for(|announcement| announcement.as_ref().is_some_and(is_news)) => {}
        }
    };
    _ = timeout(LONG_POLL_HOLD, news).await;
    // The announcement is read before the update, because whoever accepts it must have at least the cluster
    // state that it was issued with.
    let announcement = context.liveness.announcement().filter(is_news);
    let absent = context.absences.lock().here.clone();
    Followed { update: Some(context.tail.update_from(follow.position)), announcement, absent }
}

/// Fetches the commands that `source` has and this node lacks, without waiting for news. Returns whether
/// `source` answered.
pub async fn pull(context: &Context, source: NodeId) -> bool {
    let request = LogRequest::Pull(context.tail.position());
    let Ok(update) = context.ask(source, request, PULL_TIMEOUT).await else { return false };
    catch_up::accept(context, source, update, PULL_TIMEOUT).await;
    true
}

/// The task that polls this node's parent. It chooses its source anew whenever the leader changes.
pub async fn keep_following(context: Arc<Context>) {
    let mut leaders = context.liveness.leader.subscribe();
    let mut follower = Follower { context, failures: 0, last_source: None, reported_at: Instant::now() };
    loop {
        leaders.mark_unchanged();
        tokio::select! {
            biased;
            _ = leaders.changed() => follower.failures = 0,
            _ = follower.follow_one_source() => {}
        }
    }
}

/// The child's side of the polls.
struct Follower {
    context: Arc<Context>,
    /// How many sources in a row have failed.
    failures: usize,
    /// The last source that brought an announcement. If it is not the first choice, it is the second.
    last_source: Option<NodeId>,
    reported_at: Instant,
}

impl Follower {
    /// Polls one source until it fails, or until it is time to see whether the first choice is back.
    async fn follow_one_source(&mut self) {
        self.context.callers.drop_lapsed_claims();
        let sources = self.sources();
        let Some(&source) = sources.get(self.failures % sources.len().max(1)) else {
            return sleep(ANNOUNCE_INTERVAL).await;
        };
        let began = Instant::now();
        while began.elapsed() < DETOUR {
            let answered = self.poll(source).await || self.poll_as_configured(source).await;
            let has_announcement = self.context.liveness.recent_announcement(SOURCE_TIMEOUT).is_some();
            if !answered || !has_announcement && began.elapsed() > SOURCE_TIMEOUT {
                self.failures += 1;
                return sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
        // The first choice is tested with a quick pull. A poll that timed out would take so long that this
        // node's announcement would be nearly stale.
        let is_back = source == sources[0] || pull(&self.context, sources[0]).await;
        self.failures = usize::from(!is_back);
    }

    /// The log has only the old addresses of nodes that were all moved while they were stopped.
    async fn poll_as_configured(&mut self, source: NodeId) -> bool {
        let Context { config, liveness, callers, .. } = &*self.context;
        let is_cut_off = liveness.recent_announcement(CUT_OFF_AFTER).is_none();
        let configured = config.seeds.get(&source).or(config.peers.get(&source)).filter(|_| is_cut_off);
        let is_due = configured.is_some_and(|address| callers.seek(source, address));
        let answered = is_due && self.poll(source).await;
        if !answered {
            self.context.callers.stop_seeking(source);
        }
        answered
    }

    /// The nodes to poll, best first. The list is empty for the leader itself.
    fn sources(&self) -> Vec<NodeId> {
        let Context { me, liveness, .. } = &*self.context;
        let leader = liveness.leader().map(|leader| leader.node);
        if leader == Some(*me) && liveness.recent_announcement(SOURCE_TIMEOUT).is_some() {
            return Vec::new();
        }
        let mut sources = leader.map(|leader| self.ancestors(leader)).unwrap_or_default();
        // The other voters come next. Each node starts at a different one, so that they share the load.
        let mut others =
            Vec::from_iter(self.context.contacts().into_iter().filter(|id| !sources.contains(id)));
        let offset = me.0 as usize % others.len().max(1);
        others.rotate_left(offset);
        others.sort_by_key(|&node| (Some(node) == leader, liveness.is_suspect(node)));
        sources.extend(others);
        // A voter or a seed finds the others by its recovery. A follower might hand it a history that is about
        // to be abandoned.
        if leader.is_none() && !self.context.contacts().contains(me) {
            // The voters have every other turn, since the other nodes may all be waiting for them too.
            let voters = sources.clone().into_iter().cycle();
            sources.extend(self.context.bystanders().into_iter().zip(voters).flat_map(<[_; 2]>::from));
        }
        sources.retain(|source| source != me);
        if let Some((_, rest)) = sources.split_first_mut() {
            rest.sort_by_key(|&node| Some(node) != self.last_source);
        }
        sources
    }

    /// This node's ancestors in the tree, nearest first, without those that seem to have failed.
    fn ancestors(&self, leader: NodeId) -> Vec<NodeId> {
        let Context { me, liveness, tail, config, .. } = &*self.context;
        let Some(announcement) = liveness.announcement() else { return vec![leader] };
        let voters = announcement.membership.voter_ids().collect();
        let nodes: Vec<_> = tail.cluster_state().nodes().map(|node| node.spec.id).collect();
        let mut ancestors = path_to_leader(*me, leader, &voters, &nodes, config.settings.fan_out);
        // When announcements stop, the leader is the likeliest cause, and also the worst node for everyone to
        // turn to. Only its own children try it early.
        let is_child_of_leader = ancestors.len() == 1;
        ancestors.retain(|&node| !liveness.is_suspect(node) && (is_child_of_leader || node != leader));
        ancestors
    }

    /// Polls `source` once, and returns whether it answered.
    async fn poll(&mut self, source: NodeId) -> bool {
        let Context { me, config, liveness, tail, .. } = &*self.context;
        let (mut heard, mut full, mut failing) = Default::default();
        if self.reported_at.elapsed() >= ANNOUNCE_INTERVAL / 2 {
            (heard, full, failing) =
                (liveness.recently_heard(), liveness.full.recent(), liveness.failing.recent());
            self.reported_at = Instant::now();
        }
        let edition = liveness.announcement().map(|announcement| announcement.edition);
        let is_known = tail.cluster_state().node(*me).is_some_and(|it| it.spec.address == config.me.address);
        let address = (!is_known).then(|| config.me.address.clone());
        let (position, full_of_keys) = (tail.position(), self.context.full_of_keys.recent());
        let request =
            LogRequest::Follow(Follow { position, edition, heard, full, failing, full_of_keys, address });
        let Ok(Followed { update, announcement, absent }) =
            self.context.ask(source, request, POLL_TIMEOUT).await
        else {
            return false;
        };
        let Some(update) = update else {
            self.context.is_dismissed.store(true, SeqCst);
            sleep(LONG_POLL_HOLD).await;
            return true;
        };
        if announcement.is_some() || self.context.contacts().contains(&source) {
            self.context.absences.lock().elsewhere = absent;
        }
        let had_commands = !update.is_empty();
        // A starting node takes no cluster state while there is no leader. A forced recovery may yet abandon
        // that state, and the node would then have to start again.
        if tail.position() == Snapshot(0) && announcement.is_none() && liveness.announcement().is_none() {
            sleep(POLL_PAUSE).await;
            return true;
        }
        // An announcement is accepted only together with the cluster state that it was issued with.
        let has_caught_up = catch_up::accept(&self.context, source, update, LONG_POLL_HOLD).await;
        if let Some(announcement) = announcement.filter(|_| has_caught_up) {
            self.context.learn_members(&announcement.membership);
            announcement.alarm.inspect(|&alarm| tail.disks.raise(alarm));
            liveness.accept_announcement(announcement);
            self.last_source = Some(source);
            // A force may have undone the removal.
            self.context.is_dismissed.fetch_and(tail.cluster_state().node(*me).is_none(), SeqCst);
        }
        if had_commands {
            sleep(POLL_PAUSE).await;
        }
        true
    }
}
