//! Takes commits and reads to the current leader, retrying across elections and around broken links.
//!
//! A commit goes straight to the leader. A read goes to one of the other voters, which combines it with the
//! reads of many nodes, so that the leader is not swamped. If the first route is slow, the others are tried
//! alongside it.
//!
//! Reads use Raft's ReadIndex protocol (Ongaro's dissertation, section 6.4).

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tideline_model::{Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_state::{ClusterState, Command, Outcome, Ticket};
use tideline_transport::NoReply;
use tideline_transport::{decode, encode};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::liveness::{CUT_OFF_AFTER, Leader};
use crate::message::{Binding, LeaderError, LeaderReply, LeaderRequest, LogRequest};
use crate::routes::time_to_carry;
use crate::{Log, catch_up};

/// No attempt begins later than this after the request was made. It is long enough for an election.
const RETRY_WINDOW: Duration = Duration::from_secs(3);
/// The timeout of the first attempt. It doubles each time that it runs out, which adapts to slow disks and links.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(2000);
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// How long each route is given before the next one is tried as well.
const COMMIT_HEAD_START: Duration = Duration::from_millis(600);
const READ_HEAD_START: Duration = Duration::from_millis(80);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
pub const MAX_WAITING_READS: usize = 16_384;

/// The channel on which a caller of [`Log::read_index`] waits for its result.
pub type ReadWaiter = oneshot::Sender<Result<Arc<ClusterState>>>;

/// A request to the leader, shared by its attempts on all routes.
struct PendingRequest {
    request: LeaderRequest,
    /// The ticket of a commit's first command.
    ticket: Option<Ticket>,
    /// What the request's size adds to each of its waits. Until then a copy of it would only share its links.
    slack: Duration,
    ends_at: Instant,
    /// How many attempts may have put something in the log. While this is zero, a failure is known to have
    /// had no effect.
    unsure: AtomicUsize,
}

impl Log {
    /// Commits a command and returns its outcome. This node's cluster state is then at least as new as the
    /// one that gave the outcome. A refusal is final.
    ///
    /// This fails with `no_quorum`, `disk_full`, `memory_full`, `overloaded` or `conflict` only if the command
    /// is surely not in the log. In any other case it fails with `outcome_unknown`.
    pub async fn commit(&self, command: Command) -> Result<Outcome> {
        Ok(self.commit_all(vec![command]).await?.remove(0))
    }

    /// Like [`Self::commit`] for several commands, at about the cost of one. They are not atomic: each is
    /// accepted or refused alone, and after `outcome_unknown` any of them may have taken effect.
    pub async fn commit_all(&self, commands: Vec<Command>) -> Result<Vec<Outcome>> {
        self.require_identity().await?;
        for command in &commands {
            self.require_version_for(command).await?;
        }
        self.submit(commands).await
    }

    /// Gives each command a ticket, and takes them to the leader.
    pub(crate) async fn submit(&self, commands: Vec<Command>) -> Result<Vec<Outcome>> {
        let count = commands.len();
        let awaited = self.tickets.issue(&self.context, count);
        let commands = awaited.wrap(commands, self.cluster_state().version());
        let request = LeaderRequest::Commit(commands.into_iter().map(Arc::new).collect());
        let outcomes = self.run(&PendingRequest::new(request, Some(awaited.first))).await?;
        assert_eq!(outcomes.len(), count, "each command has an outcome");
        Ok(outcomes)
    }

    /// A node commits nothing until its data folder says whose it is. So it can't register before then, and is
    /// given no data that might later be taken for another cluster's.
    async fn require_identity(&self) -> Result<()> {
        if self.cluster_state().cluster_id().is_none() {
            self.read_index().await?;
        }
        let recorded = crate::marking::record_identity(&self.context).await;
        recorded.map_err(|error| Error::disk("recording the node's cluster", &error))
    }

    /// A linearizable read: returns a cluster state that includes every command that was committed before this call.
    pub async fn read_index(&self) -> Result<Arc<ClusterState>> {
        let overloaded = || Error::new(ErrorCode::Overloaded, "too many requests are waiting for the log");
        let (reader, cluster_state) = oneshot::channel();
        self.readers.try_send(reader).map_err(|_| overloaded())?;
        cluster_state.await.map_err(|_| self.no_quorum())?
    }

    /// Remembers that `node` has said that its cluster state is at `position`, for [`Self::news_for`].
    pub fn hear_of_position(&self, node: NodeId, position: Snapshot) {
        self.context.tail.positions_of_others.lock().insert(node, position);
    }

    /// The commands that `node` lacked when it last said how far it had got, unless they take more than
    /// `max_bytes`. A voter needs none, since it gets them from the leader at once.
    pub fn news_for(&self, node: NodeId, max_bytes: usize) -> Option<Bytes> {
        self.context
            .liveness
            .announcement()
            .filter(|it| it.membership.voter_ids().all(|voter| voter != node))?;
        let position = *self.context.tail.positions_of_others.lock().get(&node)?;
        let update = self.context.tail.update_within(position, max_bytes);
        update.reaches_head().then(|| encode(&update))
    }

    /// Takes what another node's [`Self::news_for`] gave. It only saves a pull, and may do nothing.
    pub fn take_news(&self, news: &[u8]) {
        decode(news).into_iter().for_each(|update| self.context.tail.accept_unasked(update));
    }

    /// The task behind [`Self::read_index`]. One read of the leader serves all callers that were waiting
    /// before it began.
    pub(crate) async fn keep_reading(self: Arc<Self>, mut readers: mpsc::Receiver<ReadWaiter>) {
        let mut batch = Vec::new();
        while readers.recv_many(&mut batch, MAX_WAITING_READS).await > 0 {
            let read = PendingRequest::new(LeaderRequest::Read, None);
            let cluster_state = tokio::select! {
                biased;
                read = self.run(&read) => read.map(|_| self.cluster_state()),
                never = self.keep_challenging() => match never {},
            };
            batch.drain(..).for_each(|reader| _ = reader.send(cluster_state.clone()));
        }
    }

    /// Carries out another node's request for it. A read joins this node's next read, which begins after the
    /// request arrived and is therefore new enough.
    pub(crate) async fn relay(&self, request: LeaderRequest, position: Snapshot) -> LeaderReply {
        let outcome = match request {
            LeaderRequest::Read => {
                self.read_index().await.map(|_| Vec::new()).map_err(|_| LeaderError::NotLeading)?
            }
            LeaderRequest::Commit(_) => {
                let leader = self.leader().ok_or(LeaderError::NotLeading)?;
                let limit = RETRY_WINDOW + slack_for(&request);
                self.attempt(leader, leader, request, None, limit).await?
            }
        };
        Ok((outcome, self.context.tail.update_from(position)))
    }

    /// Takes a request to the leader, and starts again whenever a new leader becomes known. The attempts that
    /// are under way then go on, since a voter that relays one has often reached the new leader already.
    async fn run(&self, pending: &PendingRequest) -> Result<Vec<Outcome>> {
        self.require_a_log()?;
        let mut leaders = self.context.liveness.leader.subscribe();
        let mut earlier_races = FuturesUnordered::new();
        let error = loop {
            let mut race = Box::pin(self.race(*leaders.borrow_and_update(), pending));
            let mut successes = earlier_races.by_ref().filter(|ending| ready(matches!(ending, Some(Ok(_)))));
            let ending = tokio::select! {
                biased;
                ending = &mut race => ending,
                Some(success) = successes.next() => success,
                _ = leaders.changed() => {
                    earlier_races.push(race);
                    None
                }
            };
            match ending {
                Some(Ok(outcome)) => return Ok(outcome),
                Some(Err(refusal)) => break refusal,
                None if Instant::now() >= pending.ends_at => break self.no_quorum(),
                None => {}
            }
        };
        if pending.is_read() || pending.unsure.load(Relaxed) == 0 {
            return Err(error);
        }
        Err(Error::new(ErrorCode::OutcomeUnknown, format!("the change may yet take effect: {error}")))
    }

    /// Tries the routes to `leader`, each a little later than the one before, and returns the first outcome
    /// or refusal. Returns `None` when the request's time is up.
    async fn race(&self, leader: Option<Leader>, pending: &PendingRequest) -> Option<Result<Vec<Outcome>>> {
        if let Some(leader) = leader {
            let head_start =
                if pending.is_read() { READ_HEAD_START } else { COMMIT_HEAD_START + pending.slack };
            let try_route = async |(index, route): (u32, NodeId)| {
                if index > 0 {
                    timeout_at(pending.ends_at, sleep(head_start * index)).await.ok()?;
                }
                let ending = self.keep_attempting(route, leader, pending).await?;
                // A refusal overtakes a try that is stuck in the leader's log, which says nothing about the routes.
                if index > 0 && ending.is_ok() {
                    self.routes.prefer(route, leader, &pending.request);
                }
                Some(ending)
            };
            let routes = self.routes.in_order(&self.context, leader, &pending.request);
            // An ending stops the join as an error does. `FuturesUnordered` would yield after its first poll, and
            // so wake a second thread for every read.
            let until_ending = |route| try_route(route).map(|ending| ending.map_or(Ok(()), Err));
            if let Err(ending) = try_join_all((0..).zip(routes).map(until_ending)).await {
                return Some(ending);
            }
        }
        sleep_until(pending.ends_at).await;
        None
    }

    /// Retries one route until it brings an outcome or a refusal, the leader changes, or the request's time is up.
    async fn keep_attempting(
        &self,
        route: NodeId,
        leader: Leader,
        pending: &PendingRequest,
    ) -> Option<Result<Vec<Outcome>>> {
        let mut limit = if pending.is_read() { READ_TIMEOUT } else { COMMIT_TIMEOUT + pending.slack };
        while Instant::now() < pending.ends_at && self.context.liveness.leader() == Some(leader) {
            // A node that is cut off sends no commits. They would probably be lost, and the client would get
            // `outcome_unknown` instead of a plain refusal.
            if pending.is_read() || self.context.liveness.recent_announcement(CUT_OFF_AFTER).is_some() {
                let tried = Instant::now();
                pending.unsure.fetch_add(1, Relaxed);
                let binding = self.binding(route, pending);
                let reply = self.attempt(route, leader.node, pending.request.clone(), binding, limit).await;
                let is_unsure = match &reply {
                    Err(LeaderError::Refused(_)) if route == self.context.me => false,
                    // A copy without a binding may still find room, and a node at an impasse records no ticket.
                    Err(LeaderError::Refused(error)) => {
                        binding.is_none() || error.code == ErrorCode::NoQuorum
                    }
                    reply => matches!(reply, Err(LeaderError::Unsure)),
                };
                pending.unsure.fetch_sub(usize::from(!is_unsure), Relaxed);
                match reply {
                    Ok(outcome) => return Some(Ok(outcome)),
                    Err(LeaderError::Refused(refusal)) => return Some(Err(refusal)),
                    Err(LeaderError::NotLeading | LeaderError::Unsure) => {
                        limit = limit.max(tried.elapsed() * 2)
                    }
                }
            }
            sleep(RETRY_PAUSE).await;
        }
        None
    }

    /// The binding for a commit that goes straight to a leader whose process this node knows. A commit doesn't
    /// wait for that, since it would be late after every election.
    fn binding(&self, route: NodeId, pending: &PendingRequest) -> Option<Binding> {
        let ticket = pending.ticket.filter(|_| route != self.context.me)?;
        Some(Binding { ticket, process: self.context.liveness.process_of_leader(route)? })
    }

    /// Makes one attempt. It succeeds only once this node has also caught up with the state that the reply came from.
    async fn attempt(
        &self,
        route: NodeId,
        leader: NodeId,
        request: LeaderRequest,
        binding: Option<Binding>,
        limit: Duration,
    ) -> Result<Vec<Outcome>, LeaderError> {
        let position = self.context.tail.position();
        let (outcome, update) = match binding {
            _ if route == self.context.me => timeout(limit, self.serve(request, None, position))
                .await
                .unwrap_or(Err(LeaderError::Unsure))?,
            Some(binding) => {
                self.send(route, LogRequest::LeadOnce { binding, request, position }, limit).await?
            }
            None if route == leader => {
                self.send(route, LogRequest::Lead { request, position }, limit).await?
            }
            None => self.send(route, LogRequest::Relay { request, position }, limit).await?,
        };
        let head = update.head();
        let has_caught_up = catch_up::accept(&self.context, route, update, limit).await;
        let is_sound = has_caught_up && self.context.tail.check_confirmed(head, position);
        if is_sound { Ok(outcome) } else { Err(LeaderError::Unsure) }
    }

    async fn send(&self, to: NodeId, request: LogRequest, limit: Duration) -> LeaderReply {
        let reply = self.context.ask::<(LeaderReply, Option<Leader>)>(to, request, limit).await;
        if let Ok((_, Some(latest))) = reply {
            self.context.liveness.hear_of_leader(latest);
        }
        match reply.map(|(reply, _)| reply) {
            // The network may deliver a request twice. So a node that says that it doesn't lead may still
            // have accepted the other copy.
            Ok(Err(LeaderError::NotLeading)) | Err(NoReply::Lost) => Err(LeaderError::Unsure),
            Ok(reply) => reply,
            Err(NoReply::NotSent) => Err(LeaderError::NotLeading),
        }
    }

    /// Runs alongside a read and never returns. If this node is a voter, it challenges a leader that keeps
    /// the read waiting.
    async fn keep_challenging(&self) -> std::convert::Infallible {
        if let Some(voter) = self.voter.get() {
            voter.challenge_late_leader().await;
        }
        std::future::pending().await
    }

    /// Fails with `corrupt_data` if the only voter has lost its log. Waiting can't mend that, so it must not
    /// be reported as a quorum that may come back. Fails with `no_quorum` if only an operator can help.
    fn require_a_log(&self) -> Result<()> {
        if self.context.refusal().is_some() || self.is_dismissed() {
            return Err(self.no_quorum());
        }
        if self.voter.get().is_some_and(|voter| voter.has_lost_the_only_log()) {
            let name = &self.context.config.me.name;
            return Err(Error::corrupt(format!(
                "the log of {name}, the only voter, is damaged or missing, or has lost its end: \
                 see \"A log that has gone back\" in the runbook"
            )));
        }
        Ok(())
    }

    pub(crate) fn no_quorum(&self) -> Error {
        if let Err(removed) = self.require_member() {
            return removed;
        }
        let reason = self.waiting_for().unwrap_or_else(|| "the leader to answer".into());
        Error::new(
            ErrorCode::NoQuorum,
            format!("node {} is waiting for {reason}", self.context.config.me.name),
        )
    }
}

impl PendingRequest {
    fn new(request: LeaderRequest, ticket: Option<Ticket>) -> Self {
        let slack = slack_for(&request);
        Self {
            request,
            ticket,
            slack,
            ends_at: Instant::now() + RETRY_WINDOW + slack,
            unsure: AtomicUsize::new(0),
        }
    }

    fn is_read(&self) -> bool {
        matches!(self.request, LeaderRequest::Read)
    }
}

fn slack_for(request: &LeaderRequest) -> Duration {
    match request {
        LeaderRequest::Commit(commands) => {
            let intents = commands.iter().filter(|it| it.destroys());
            time_to_carry(commands.iter().chain(intents).map(|it| it.rough_bytes()).sum())
        }
        LeaderRequest::Read => Duration::ZERO,
    }
}
