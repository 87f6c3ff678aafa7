//! Group commit: the small writes that a node coordinates at about the same time share their round trips.
//!
//! A write takes four round trips: a read of the log, a call to each replica, a commit, and a note to each replica.
//! Each costs about the same for a hundred writes as for one, so a group makes each of them once for all its members.
//!
//! Nothing else is shared. Every write keeps its own task, parts, idempotency key, preconditions, log entry,
//! number and refusal. A write that has to repeat a step repeats it alone.

use std::sync::Arc;
use std::time::Duration;

use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, Result};
use tideline_state::{ClusterState, Command, Outcome};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout, timeout_at};

use super::calls::{Call, Errand, Reply, reply_to_each};
use crate::Writer;
use crate::messages::{Notes, Store};

pub(crate) const MAX_WRITES: usize = 256;
/// How long the members that have reached a step wait for the others, whose replicas may be slow.
const STRAGGLER_WAIT: Duration = Duration::from_millis(5);

/// A write that waits for the next group.
pub(crate) struct WaitingWrite {
    since: Instant,
    joined: oneshot::Sender<Result<(Arc<ClusterState>, Group)>>,
}

/// One write's membership of a group. Each step can be shared only once. Dropping this tells the other
/// members not to wait for the write.
#[derive(Default)]
pub(crate) struct Group {
    stores: SharedCalls<Store>,
    commits: Option<mpsc::UnboundedSender<CommitCall>>,
    notes: SharedCalls<Notes>,
}

type SharedCalls<E> = Option<mpsc::UnboundedSender<Vec<Call<E>>>>;
type CommitCall = (Command, Reply<Outcome>);

impl Group {
    /// The membership of a write that is in no group, and makes all its calls alone.
    pub fn none() -> Self {
        Self::default()
    }

    pub fn store(&mut self, node: &Arc<Writer>, calls: Vec<Call<Store>>) {
        send(self.stores.take(), node, calls);
    }

    pub fn note(&mut self, node: &Arc<Writer>, calls: Vec<Call<Notes>>) {
        send(self.notes.take(), node, calls);
    }

    pub async fn commit(&mut self, log: &Log, command: Command) -> Result<Outcome> {
        let Some(commits) = self.commits.take() else { return log.commit(command).await };
        log.require_version_for(&command).await?;
        let (reply, outcome) = oneshot::channel();
        _ = commits.send((command, reply));
        drop(commits);
        outcome.await.map_err(|_| Error::new(ErrorCode::OutcomeUnknown, "the node is stopping"))?
    }
}

impl Writer {
    /// Waits for the next group to begin. The cluster state that it returns holds every command that was
    /// committed before this call.
    pub(crate) async fn join_group(&self) -> Result<(Arc<ClusterState>, Group)> {
        let (joined, has_joined) = oneshot::channel();
        _ = self.joining.send(WaitingWrite { since: Instant::now(), joined }).await;
        has_joined.await.map_err(|_| Error::new(ErrorCode::ShardUnavailable, "the node is stopping"))?
    }

    /// The task that decides when each group begins. A group begins as soon as it has as many writes as were
    /// under way at once during the last group, and at the latest when a write has waited for `group_wait`.
    ///
    /// If each client waits for one answer before it sends its next write, all the clients fit in one group,
    /// which begins when the last of them is back. So a lone client never waits, and neither does a write
    /// after a lull. When writes come from many independent clients, the groups grow until the time limit ends them.
    pub(crate) async fn keep_grouping(self: Arc<Self>, mut waiting_writes: mpsc::Receiver<WaitingWrite>) {
        let wait = self.settings.group_wait;
        let mut expected = 1;
        let mut last_ended = Instant::now();
        let mut members = Vec::new();
        while waiting_writes.recv_many(&mut members, MAX_WRITES).await > 0 {
            let deadline = members[0].since.min(last_ended) + wait;
            while members.len() < expected && Instant::now() < deadline {
                let free_places = MAX_WRITES - members.len();
                _ = timeout_at(deadline, waiting_writes.recv_many(&mut members, free_places)).await;
            }
            let size = members.len();
            let (running, ended) = oneshot::channel();
            tokio::spawn(self.clone().run_group(std::mem::take(&mut members), Arc::new(running)));
            // The next group normally waits for this one to end, but not for long, since a failed node may be
            // holding it up.
            _ = timeout(wait, ended).await;
            last_ended = Instant::now();
            expected = MAX_WRITES.min(size + waiting_writes.len());
        }
    }

    /// Makes the shared calls of one group.
    ///
    /// `running` is dropped just before the last members are answered, so that their clients' next writes
    /// don't count as having been under way together with these.
    async fn run_group(self: Arc<Self>, members: Vec<WaitingWrite>, running: Arc<oneshot::Sender<()>>) {
        let cluster_state = self.log.read_index().await;
        let (stores, store_calls) = mpsc::unbounded_channel();
        let (commits, mut commit_calls) = mpsc::unbounded_channel();
        let (notes, note_calls) = mpsc::unbounded_channel();
        for member in members {
            let group = Group {
                stores: Some(stores.clone()),
                commits: Some(commits.clone()),
                notes: Some(notes.clone()),
            };
            _ = member.joined.send(cluster_state.clone().map(|cluster_state| (cluster_state, group)));
        }
        drop((stores, commits, notes));
        tokio::spawn(self.clone().send_together(note_calls));
        let storing = self.clone().send_together(store_calls);
        let committing = async {
            while let Some(calls) = next_batch(&mut commit_calls).await {
                tokio::spawn(commit_together(self.log.clone(), calls, running.clone()));
            }
        };
        tokio::join!(biased; storing, committing);
    }

    async fn send_together<E: Errand>(self: Arc<Self>, mut calls: mpsc::UnboundedReceiver<Vec<Call<E>>>) {
        while let Some(calls) = next_batch(&mut calls).await {
            self.send_calls(calls.into_iter().flatten());
        }
    }
}

fn send<E: Errand>(shared: SharedCalls<E>, node: &Arc<Writer>, calls: Vec<Call<E>>) {
    match shared {
        Some(shared) => _ = shared.send(calls),
        None => node.send_calls(calls),
    }
}

async fn commit_together(log: Arc<Log>, calls: Vec<CommitCall>, running: Arc<oneshot::Sender<()>>) {
    let (commands, replies) = calls.into_iter().unzip();
    let outcomes = log.commit_all(commands).await;
    drop(running);
    reply_to_each(replies, outcomes);
}

/// Collects one call from each remaining member, or from those whose call comes soon after the first. Returns
/// `None` once every member has made its call or has left.
async fn next_batch<T>(calls: &mut mpsc::UnboundedReceiver<T>) -> Option<Vec<T>> {
    let mut batch = vec![calls.recv().await?];
    let deadline = Instant::now() + STRAGGLER_WAIT;
    while let Ok(Some(call)) = timeout_at(deadline, calls.recv()).await {
        batch.push(call);
    }
    Some(batch)
}
