//! Checks a node's disks at its start, keeps its marks up to date, and passes its alarm on to the voters.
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

use crate::context::Context;
use crate::disks::{DataRecord, DiskVerdict, Heard, Identity, Mark, Marks, Refusal, judge};
use crate::liveness::{Announcement, CUT_OFF_AFTER};
use crate::message::LogRequest;
use crate::recovery::Tip;
use crate::store::Store;
use crate::store::stopped::was_damaged;
use crate::types::members;

/// How often a mark is written while the log grows.
const MARK_INTERVAL: Duration = Duration::from_secs(1);
/// How soon a starting node looks again whether it has something to mark. It is not ready until it has.
const FIRST_MARK_INTERVAL: Duration = Duration::from_millis(20);
const ALARM_INTERVAL: Duration = Duration::from_secs(1);
/// How many nodes a mark names besides the voters. A recovery asks each of them what it has seen.
const MARKED_BYSTANDERS: usize = 16;

/// Judges the disks by what they say of themselves. If they are the node's own, it joins the cluster that they name.
pub async fn check_disks(context: &Context, store: &Store) -> io::Result<()> {
    let Context { me, config, tail, .. } = context;
    let (data, record) = (context.env.disk.clone(), config.cluster_record.clone());
    let read = move || (Identity::read(&*data), record.and_then(|record| record.read()));
    let (recorded, configured) = context.env.blocking(read).await;
    let identity = complete_identity(context, store, recorded?).await?;
    let mark = store.marks().at_start.seen.as_ref();
    // Damage may have cut the log off before its id. What is left counts as lost anyway, and nothing shows whose it is.
    let is_nameless = identity.cluster.is_none() && store.tip() > Some(Tip::FOUNDED);
    let is_marked = mark.is_some_and(|it| it.identity.node == *me && it.identity.cluster.is_some());
    if is_nameless && is_marked && identity.node == *me && !store.read(|image| image.whole) {
        let data = context.env.disk.clone();
        if context.env.blocking(move || was_damaged(&*data)).await {
            store.quarantine().await;
        }
    }
    let data = DataRecord { identity, log: store.record(), replicas: None };
    if let DiskVerdict::Refuse(refusal) = judge(*me, &data, mark, Heard::Nothing) {
        tail.disks.refuse(refusal);
        return Ok(());
    }
    // Nothing shows whose log a mark without a cluster has seen.
    let mark = mark.filter(|mark| mark.identity.cluster.is_some());
    let found = data.identity.cluster.or(mark.and_then(|mark| mark.identity.cluster));
    if let Some(found) = found.filter(|&found| configured.is_some_and(|it| it != found)) {
        tail.disks.refuse(Refusal::NotConfiguredFor { found });
        return Ok(());
    }
    if let Some(cluster) = found.or(configured) {
        assert!(tail.join(cluster), "the node has joined a cluster before it read its folders");
    }
    context.learn_members(&store.read(|image| image.membership()));
    if let Some(mark) = mark {
        context.learn_members(&mark.membership);
        for (&node, address) in mark.addresses.iter().filter(|(node, _)| !config.seeds.contains_key(node)) {
            context.router.network().introduce(node, address);
        }
    }
    tail.disks.accept(mark.cloned());
    Ok(())
}

async fn complete_identity(
    context: &Context,
    store: &Store,
    recorded: Option<Identity>,
) -> io::Result<Identity> {
    let mut identity = recorded.unwrap_or(Identity { node: context.me, cluster: None });
    if identity.cluster.is_some() {
        _ = context.identity_is_recorded.set(());
    } else if store.tip() > Some(Tip::FOUNDED) {
        // The file was lost, but a log that has gone beyond its founding says whose it is.
        identity.cluster = store.replay().await?.cluster_id();
    }
    Ok(identity)
}

/// Returns once the data folder says whose it is, and so does the configuration if it can. The node must know its cluster.
pub async fn record_identity(context: &Context) -> io::Result<()> {
    let write = || {
        let (identity, data) = (context.tail.identity(), context.env.disk.clone());
        let configure = configuring(context);
        context.env.blocking(move || {
            configure.inspect(|configure| configure());
            identity.write(&*data)
        })
    };
    context.identity_is_recorded.get_or_try_init(write).await.copied()
}

/// The cluster that the node's configuration names at this moment.
pub async fn configured_cluster(context: &Context) -> Option<ClusterId> {
    let record = context.config.cluster_record.clone()?;
    context.env.blocking(move || record.read()).await
}

/// Has the configuration name the node's cluster, if it names none and can be written.
pub async fn configure_cluster(context: &Context) {
    if let Some(configure) = configuring(context) {
        context.env.blocking(configure).await;
    }
}

/// The blocking work of [`configure_cluster`]. A process tries it once.
fn configuring(context: &Context) -> Option<impl Fn() + Send + use<>> {
    let (record, cluster) = context.config.cluster_record.clone().zip(context.tail.cluster_id())?;
    let configure = move || {
        if record.read().is_none()
            && let Err(error) = record.write(cluster)
        {
            tracing::info!(%error, cluster = cluster.0, "can't record the cluster in {record}");
        }
    };
    (!context.has_configured_cluster.swap(true, SeqCst)).then_some(configure)
}

/// Writes the mark whenever it has changed, but at most once in each interval.
pub async fn keep_marking(context: Arc<Context>, marks: Arc<Marks>) {
    let mut alarms = context.tail.disks.alarm.subscribe();
    let mut announcements = context.liveness.announcement.subscribe();
    let mut saved: Option<Mark> = None;
    loop {
        let mark = current_mark(&context);
        if let Some(mark) = mark.clone().filter(|mark| Some(mark) != saved.as_ref()) {
            match save(&context, &marks, mark.clone()).await {
                Ok(()) => saved = Some(mark),
                Err(error) => context.env.failures.report("mark", &Error::disk("marking", &error)),
            }
            // If the disk is full, an earlier mark has to do.
            context.has_marked.store(saved.is_some() || context.tail.disks.mark().is_some(), SeqCst);
        }
        let is_due = context.liveness.recent_announcement(CUT_OFF_AFTER).is_some();
        tokio::select! {
            biased;
            _ = alarms.changed() => {}
            _ = announcements.changed(), if mark.is_none() => {}
            () = sleep(if mark.is_none() && is_due { FIRST_MARK_INTERVAL } else { MARK_INTERVAL }) => {}
        }
    }
}

/// What the mark should say now. Until the log is known to include the earlier mark, that one must stay, and only
/// an alarm is added to it.
fn current_mark(Context { tail, liveness, .. }: &Context) -> Option<Mark> {
    let identity = Some(tail.identity()).filter(|identity| identity.cluster.is_some())?;
    let alarm = tail.alarm();
    let Some(announcement) = liveness.announcement().filter(|_| tail.disks.is_confirmed()) else {
        return alarm.map(|_| Mark { identity, alarm, ..tail.disks.mark().cloned().unwrap_or_default() });
    };
    let (lineage, cluster_state) = tail.whole();
    Some(Mark {
        identity,
        lineage,
        moment: cluster_state.moment(),
        committed: tail.committed(),
        membership: (*announcement.membership).clone(),
        addresses: addresses(&cluster_state, &announcement),
        removed: cluster_state.removed_nodes().clone(),
        alarm,
    })
}

async fn save(context: &Context, marks: &Arc<Marks>, mark: Mark) -> io::Result<()> {
    // The store records a change of members only when the next one arrives, and only on a voter.
    if let Some(changed_at) = *mark.membership.log_id() {
        marks.raise_founded(changed_at.into()).await?;
    }
    // The mark is written even if the data disk is failing.
    let recorded = record_identity(context).await;
    configure_cluster(context).await;
    recorded.and(marks.save_seen(mark).await)
}

/// Repeats this node's alarm to the voters until the leader announces it.
pub async fn keep_passing_on_alarm(context: Arc<Context>) {
    let Context { tail, liveness, .. } = &*context;
    let mut alarms = tail.disks.alarm.subscribe();
    loop {
        let Some(alarm) = tail.alarm() else {
            _ = alarms.changed().await;
            continue;
        };
        if liveness.recent_announcement(CUT_OFF_AFTER).is_none_or(|it| it.alarm.is_none()) {
            let tell =
                |node| context.ask::<()>(node, LogRequest::Alarm(tail.cluster_id(), alarm), ALARM_INTERVAL);
            join_all(context.contacts().into_iter().map(tell)).await;
        }
        _ = timeout(ALARM_INTERVAL, alarms.changed()).await;
    }
}

/// The addresses of the members of the Raft group, and of the first few other nodes.
fn addresses(cluster_state: &ClusterState, announcement: &Announcement) -> BTreeMap<NodeId, String> {
    let members = members(&announcement.membership);
    let others =
        cluster_state.nodes().filter(|node| !members.contains(&node.spec.id)).take(MARKED_BYSTANDERS);
    let nodes = members.iter().filter_map(|&member| cluster_state.node(member)).chain(others);
    nodes.map(|node| (node.spec.id, node.spec.address.clone())).collect()
}
