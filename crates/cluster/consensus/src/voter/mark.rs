//! Keeps a node's marks, checks its folders against them, and tells the voters if the log has gone back.
//! Every node does this, whether or not it votes.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Error, NodeId};
use tideline_state::{ClusterId, ClusterState};
use tokio::time::{sleep, timeout};

use super::Voter;
use crate::context::Context;
use crate::kinship::belies_marks;
use crate::liveness::{Announcement, CUT_OFF_AFTER};
use crate::message::LogRequest;
use crate::recovery::{Tip, VoterReport, VoterReports};
use crate::store::marks::{self, IDENTITY, Identity, MARK, Mark, Objection};
use crate::types::members;

/// How often a mark is written while the log grows.
const MARK_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a starting node looks again whether it has something to mark. It is not ready until it has.
const FIRST_MARK_INTERVAL: Duration = Duration::from_millis(20);
const OBJECTION_INTERVAL: Duration = Duration::from_secs(1);
/// How many nodes a mark names besides the voters. A recovery asks each of them what it has seen.
const MARKED_BYSTANDERS: usize = 16;
const CURE: &str = "Stop the node, and put its own folder or an empty one in that place";

impl Voter {
    /// Reads the node's mark and the identity of its data folder, and gives them to the witness.
    pub(super) async fn read_marks(&self) -> io::Result<()> {
        let Context { me, env, config, tail, .. } = &*self.context;
        let (data, outside) = (env.disk.clone(), config.bootstrap_disk.clone());
        let identity: Option<Identity> = env.blocking(move || marks::read(&*data, IDENTITY)).await?;
        let mark: Option<Mark> = env.blocking(move || marks::read(&*outside, MARK)).await?;
        let data = identity.unwrap_or(Identity { node: *me, cluster: None });
        let tip = self.store.read(|image| image.last()).map(Tip::from);
        let marked = mark.as_ref().and_then(|mark| mark.identity.cluster);
        let is_unnamed = match (data.cluster, marked) {
            (None, Some(cluster)) => tip.is_some() && !self.store.is_of(cluster).await?,
            _ => false,
        };
        if let Some(reason) = mismatch(*me, data, tip.filter(|_| is_unnamed), mark.as_ref()) {
            _ = tail.witness.misplaced.set(reason);
            return Ok(());
        }
        let mut mark = mark.unwrap_or_default();
        self.state.lock().is_unnamed = is_unnamed;
        let change = self.store.bootstrap_state().get();
        let is_belied = self.store.read(|image| belies_marks(image, *me, mark.committed, change));
        self.state.lock().belies_marks = marked.is_none() && is_belied;
        mark.identity.cluster = marked.or(data.cluster);
        // A mark may name the cluster before it names any commit, and then it can't tell an old log from a foreign one.
        let is_doubtful = is_unnamed || mark.identity.cluster.is_none();
        self.state.lock().is_unchecked = is_doubtful && tip > Some(Tip::FIRST);
        let membership = self.store.read(|image| image.membership());
        let will_recover = members(&membership).contains(me) || config.seeds.contains_key(me);
        tail.witness.is_log_in_doubt.store(will_recover && tip > Some(Tip::FIRST), SeqCst);
        self.context.learn_members(&membership);
        self.context.learn_members(&mark.membership);
        for (&node, address) in mark.addresses.iter().filter(|(node, _)| !config.seeds.contains_key(node)) {
            self.context.router.network().introduce(node, address);
        }
        tail.witness.objection.send_replace(mark.objection);
        _ = tail.witness.before.set(mark);
        Ok(())
    }

    /// Checks a log that the node's marks could not vouch for. `named` are the reports of the other nodes of `cluster`.
    pub(super) async fn check_log_against(&self, cluster: ClusterId, named: &[VoterReport]) {
        // Only a node that has seen the named cluster commit is sure to have got as far as the name.
        let has_seen_name = named.iter().any(|report| report.witnessed.is_some_and(|tip| tip.term > 0));
        if !self.state.lock().is_unchecked {
            return;
        }
        let was_unnamed = self.state.lock().is_unnamed;
        let is_unnamed = was_unnamed && !has_seen_name || !self.store.is_of(cluster).await.unwrap_or(false);
        let furthest = named.iter().filter_map(|report| report.tip.max(report.witnessed)).max();
        if has_seen_name && is_unnamed && self.store.read(|image| image.last()).map(Tip::from) >= furthest {
            self.refuse_own_log();
        }
        let mut state = self.state.lock();
        (state.is_unnamed, state.is_unchecked) = (is_unnamed, is_unnamed && !has_seen_name);
    }

    fn refuse_own_log(&self) {
        let reason = format!(
            "its own disk: the log is of another cluster than the other nodes. {CURE}, and the same for its marks"
        );
        _ = self.context.tail.witness.misplaced.set(reason);
    }

    /// Notes whether a log without the cluster's name goes as far as any node of a round has got. The name was
    /// committed, so either that log is another cluster's, or all of them have lost entries.
    pub(super) fn check_best_log(&self, reports: &VoterReports) {
        let seen = reports.values().map(|report| report.tip.max(report.witnessed));
        let furthest = seen.fold(self.witnessed(), Option::max);
        let is_best = self.store.read(|image| image.last()).map(Tip::from) >= furthest;
        let mut state = self.state.lock();
        state.is_suspect = is_best && (state.is_unnamed || state.belies_marks) && !state.is_forced;
    }

    pub fn is_misplaced(&self) -> bool {
        self.context.tail.witness.misplaced.get().is_some()
    }

    /// Writes the mark whenever it has changed, but at most once in each interval.
    pub async fn keep_marking(self: Arc<Self>) {
        let witness = &self.context.tail.witness;
        let mut objections = witness.objection.subscribe();
        let mut announcements = self.context.liveness.announcement.subscribe();
        let mut saved: Option<(Mark, Identity)> = None;
        loop {
            let mark = self.mark().map(|mark| (mark, self.data_identity()));
            if let Some(mark) = mark.clone().filter(|mark| Some(mark) != saved.as_ref()) {
                match self.save(&mark, saved.as_ref()).await {
                    Ok(()) => saved = Some(mark),
                    Err(error) => self.context.env.failures.report("mark", &Error::disk("marking", &error)),
                }
                // If the disk is full, an earlier mark has to do.
                let had_mark = witness.before.get().is_some_and(|it| it.identity.node == self.context.me);
                witness.has_marked.store(saved.is_some() || had_mark, SeqCst);
            }
            let is_due = self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_some();
            tokio::select! {
                biased;
                _ = objections.changed() => {}
                _ = announcements.changed(), if mark.is_none() => {}
                () = sleep(if mark.is_none() && is_due { FIRST_MARK_INTERVAL } else { MARK_INTERVAL }) => {}
            }
        }
    }

    /// What the mark should say now. Until the log is known to include the earlier mark, that one must stay.
    fn mark(&self) -> Option<Mark> {
        let Context { me, tail, liveness, .. } = &*self.context;
        let identity = Identity { node: *me, cluster: tail.cluster_id() };
        let objection = tail.objection();
        let Some(announcement) = liveness.announcement().filter(|_| tail.witness.is_reassured.load(SeqCst))
        else {
            return objection.and(Some(Mark { identity, objection, ..tail.witness.before.get()?.clone() }));
        };
        let (lineage, cluster_state) = tail.whole();
        Some(Mark {
            identity,
            lineage,
            moment: cluster_state.moment(),
            committed: tail.committed(),
            membership: (*announcement.membership).clone(),
            addresses: addresses(&cluster_state, &announcement),
            objection,
        })
    }

    /// The data folder gets no cluster's name while its log may be another's, since the next start would trust it.
    fn data_identity(&self) -> Identity {
        let cluster = self.context.tail.cluster_id();
        let state = self.state.lock();
        Identity {
            node: self.context.me,
            cluster: cluster.filter(|_| !state.is_unnamed && !state.is_unchecked),
        }
    }

    async fn save(
        &self,
        (mark, identity): &(Mark, Identity),
        saved: Option<&(Mark, Identity)>,
    ) -> io::Result<()> {
        let Context { env, config, .. } = &*self.context;
        // The store records a change of members only when the next one arrives, and only on a voter.
        if let Some(changed_at) = *mark.membership.log_id() {
            self.store.bootstrap_state().raise(changed_at.into()).await?;
        }
        let is_named = saved.is_some_and(|saved| saved.1 == *identity);
        let (data, outside) = (env.disk.clone(), config.bootstrap_disk.clone());
        let (mark, identity) = (mark.clone(), *identity);
        let write = move || {
            let named = if is_named { Ok(()) } else { marks::write(&*data, IDENTITY, &identity) };
            named.and(marks::write(&*outside, MARK, &mark))
        };
        env.blocking(write).await
    }

    /// The last entry that a log must reach if it is to include all that this node has seen.
    pub(super) fn witnessed(&self) -> Option<Tip> {
        let tail = &self.context.tail;
        let disputed = tail.objection().map(|objection| Tip::end_of(objection.lineage));
        // A data folder that names a cluster shows at least that the founding is over.
        let founded = tail.cluster_id().map(|_| Tip { index: 1, ..Tip::FIRST });
        tail.committed().max(disputed).max(founded)
    }

    /// Repeats this node's objection to the voters until the leader announces it.
    pub async fn keep_objecting(self: Arc<Self>) {
        let Context { tail, liveness, .. } = &*self.context;
        let mut objections = tail.witness.objection.subscribe();
        loop {
            let Some(objection) = tail.objection() else {
                _ = objections.changed().await;
                continue;
            };
            if liveness.recent_announcement(CUT_OFF_AFTER).is_none_or(|it| it.objection.is_none()) {
                let request = || LogRequest::Object(tail.cluster_id(), objection);
                let tell = |node| self.context.ask::<()>(node, request(), OBJECTION_INTERVAL);
                join_all(self.context.contacts().into_iter().map(tell)).await;
            }
            _ = timeout(OBJECTION_INTERVAL, objections.changed()).await;
        }
    }

    pub fn hear_objection(&self, cluster: Option<ClusterId>, objection: Objection) {
        let tail = &self.context.tail;
        if !tail.is_foreign(cluster) && self.raft().is_some() {
            tail.witness.hear_of(objection);
        }
    }

    /// A node of another cluster takes this one for its voter. That usually means that its disk is foreign.
    /// But if this node has only just founded its cluster, or did so alone, and no other has joined, it was a
    /// seed on a new machine, and the cluster is a second one.
    pub fn hear_claim(&self, node: NodeId) {
        let Context { tail, config, .. } = &*self.context;
        let (lineage, cluster_state) = tail.whole();
        // A node that is starting has yet to learn who has joined.
        let is_alone = tail.witness.is_reassured.load(SeqCst)
            && cluster_state.nodes().all(|node| config.seeds.contains_key(&node.spec.id));
        let may_be_second = self.state.lock().has_founded || config.seeds.len() == 1;
        if may_be_second && is_alone && !config.seeds.contains_key(&node) {
            tail.witness.hear_of(Objection { lineage, node });
        }
    }
}

/// Says what a node must wait for if its `data` folder or its `mark` is not its own. `unnamed` is the end of
/// the log, if that lacks the name of the mark's cluster.
fn mismatch(me: NodeId, data: Identity, unnamed: Option<Tip>, mark: Option<&Mark>) -> Option<String> {
    if data.node != me {
        return Some(format!("its own disk: the data folder is that of node {}. {CURE}", data.node));
    }
    let Mark { identity, committed, .. } = mark?;
    if identity.node != me {
        return Some(format!("its own marks: the folder is that of node {}. {CURE}", identity.node));
    }
    // A log of this cluster that went beyond the mark would include the command that named the cluster.
    let is_own =
        data.cluster.map_or(committed.is_none() || unnamed <= *committed, |it| Some(it) == identity.cluster);
    (identity.cluster.is_some() && !is_own)
        .then(|| format!("its own disk: the data folder is of another cluster than the node's marks. {CURE}"))
}

/// The addresses of the members of the Raft group, and of the first few other nodes.
fn addresses(cluster_state: &ClusterState, announcement: &Announcement) -> BTreeMap<NodeId, String> {
    let members = members(&announcement.membership);
    let others =
        cluster_state.nodes().filter(|node| !members.contains(&node.spec.id)).take(MARKED_BYSTANDERS);
    let nodes = members.iter().filter_map(|&member| cluster_state.node(member)).chain(others);
    nodes.map(|node| (node.spec.id, node.spec.address.clone())).collect()
}
