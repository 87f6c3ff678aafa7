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
use crate::liveness::{Announcement, CUT_OFF_AFTER};
use crate::message::LogRequest;
use crate::recovery::Tip;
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
const NAMELESS_LOG: &str = "its own disk: the log names no cluster, so it is from before cluster version 4. Stop the \
                            cluster and run `tideline migrate`, or put the node's own folder or an empty one in its place";

impl Voter {
    /// Reads the node's mark and the identity of its data folder, and gives them to the witness.
    pub(super) async fn read_marks(&self) -> io::Result<()> {
        let Context { me, env, config, tail, .. } = &*self.context;
        let (data, outside) = (env.disk.clone(), config.bootstrap_disk.clone());
        let recorded: Option<Identity> = env.blocking(move || marks::read(&*data, IDENTITY)).await?;
        let mark: Option<Mark> = env.blocking(move || marks::read(&*outside, MARK)).await?;
        let mut data = recorded.unwrap_or(Identity { node: *me, cluster: None });
        // A log that has gone beyond its founding says whose it is, in case the file was lost.
        let has_history = self.last_entry().map(Tip::from) > Some(Tip::FOUNDED);
        if data.cluster.is_some() {
            _ = self.identity_is_recorded.set(());
        } else if has_history {
            data.cluster = self.store.replay().await?.cluster_id();
        }
        let nameless = (has_history && data.cluster.is_none()).then(|| NAMELESS_LOG.into());
        if let Some(reason) = mismatch(*me, data, mark.as_ref()).or(nameless) {
            _ = tail.witness.misplaced.set(reason);
            return Ok(());
        }
        // Nothing shows whose log a mark without a cluster has seen.
        let mark = mark.filter(|mark| mark.identity.cluster.is_some()).unwrap_or_default();
        if let Some(cluster) = data.cluster.or(mark.identity.cluster) {
            assert!(tail.join(cluster), "the node has joined a cluster before it read its folders");
        }
        self.context.learn_members(&self.store.read(|image| image.membership()));
        self.context.learn_members(&mark.membership);
        for (&node, address) in mark.addresses.iter().filter(|(node, _)| !config.seeds.contains_key(node)) {
            self.context.router.network().introduce(node, address);
        }
        tail.witness.objection.send_replace(mark.objection);
        _ = tail.witness.before.set(mark);
        Ok(())
    }

    /// Returns once the data folder says whose it is. The node must know its cluster.
    pub async fn record_identity(&self) -> io::Result<()> {
        let Context { me, env, tail, .. } = &*self.context;
        let identity = Identity { node: *me, cluster: tail.cluster_id() };
        assert!(identity.cluster.is_some(), "the node has joined no cluster");
        let write = || {
            let data = env.disk.clone();
            env.blocking(move || marks::write(&*data, IDENTITY, &identity))
        };
        self.identity_is_recorded.get_or_try_init(write).await.copied()
    }

    pub fn is_misplaced(&self) -> bool {
        self.context.tail.witness.misplaced.get().is_some()
    }

    /// Writes the mark whenever it has changed, but at most once in each interval.
    pub async fn keep_marking(self: Arc<Self>) {
        let witness = &self.context.tail.witness;
        let mut objections = witness.objection.subscribe();
        let mut announcements = self.context.liveness.announcement.subscribe();
        let mut saved: Option<Mark> = None;
        loop {
            let mark = self.mark();
            if let Some(mark) = mark.clone().filter(|mark| Some(mark) != saved.as_ref()) {
                match self.save(mark.clone()).await {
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
        let identity = Identity { node: *me, cluster: Some(tail.cluster_id()?) };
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

    async fn save(&self, mark: Mark) -> io::Result<()> {
        let Context { env, config, .. } = &*self.context;
        // The store records a change of members only when the next one arrives, and only on a voter.
        if let Some(changed_at) = *mark.membership.log_id() {
            self.store.bootstrap_state().raise(changed_at.into()).await?;
        }
        // The mark is written even if the data disk is failing.
        let recorded = self.record_identity().await;
        let outside = config.bootstrap_disk.clone();
        recorded.and(env.blocking(move || marks::write(&*outside, MARK, &mark)).await)
    }

    /// The last entry that a log must reach if it is to include all that this node has seen.
    pub(super) fn witnessed(&self) -> Option<Tip> {
        let tail = &self.context.tail;
        let disputed = tail.objection().map(|objection| Tip::end_of(objection.lineage));
        // A node that belongs to a cluster knows at least that the founding is over.
        let founded = tail.cluster_id().map(|_| Tip::FOUNDED);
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

/// Says what a node must wait for if its `data` folder or its `mark` is not its own.
fn mismatch(me: NodeId, data: Identity, mark: Option<&Mark>) -> Option<String> {
    if data.node != me {
        return Some(format!("its own disk: the data folder is that of node {}. {CURE}", data.node));
    }
    let marked = mark?.identity;
    if marked.node != me {
        return Some(format!("its own marks: the folder is that of node {}. {CURE}", marked.node));
    }
    (data.cluster? != marked.cluster?)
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
