//! Takes commits and reads to whoever leads, across elections.

use std::sync::Arc;
use std::time::Duration;

use tideline_ledger::{Command, Ledger, Outcome};
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_wire::NoReply;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, timeout};

use crate::Log;
use crate::advice::{CUT_OFF_AFTER, Leader};
use crate::message::{Errand, Request, Served, Unserved};

/// No attempt begins later than this, which is long enough for an election.
const PATIENCE: Duration = Duration::from_secs(3);
/// A first attempt's timeout. It doubles each time that it runs out, for slow disks and links.
const COMMIT_TIMEOUT: Duration = Duration::from_millis(2000);
const READ_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// After a read that served this many, the next waits a moment, and so serves more. Fewer may be
/// clients that take turns, who would only be slowed. A lone node's reads cost too little to bother.
const CROWD: usize = 3;
const CROWDED_PAUSE: Duration = Duration::from_millis(3);
pub const MAX_WAITING_READS: usize = 16_384;

pub type Reader = oneshot::Sender<Result<Arc<Ledger>>>;

impl Log {
    /// Fails with `no_quorum`, `disk_full` or `overloaded` only if the command is surely not in the
    /// log, and otherwise with `outcome_unknown`. The command may be delivered more than once. On
    /// `Ok`, this node's ledger is at least as new as the one that gave the outcome.
    pub async fn commit(&self, command: Command) -> Result<Outcome> {
        let outcome = self.run(Errand::Commit(Arc::new(command)), COMMIT_TIMEOUT).await?;
        Ok(outcome.expect("a command has an outcome"))
    }

    /// A ledger with every command that was committed before this call.
    pub async fn fresh(&self) -> Result<Arc<Ledger>> {
        let overloaded = || Error::new(ErrorCode::Overloaded, "too many requests are waiting for the log");
        let (reader, ledger) = oneshot::channel();
        self.readers.try_send(reader).map_err(|_| overloaded())?;
        ledger.await.map_err(|_| self.no_quorum())?
    }

    /// One read serves all who were waiting before it began.
    pub(crate) async fn keep_reading(self: Arc<Self>, mut readers: mpsc::Receiver<Reader>) {
        let mut batch = Vec::new();
        while readers.recv_many(&mut batch, MAX_WAITING_READS).await > 0 {
            let ledger = self.run(Errand::Read, READ_TIMEOUT).await.map(|_| self.ledger());
            let was_crowded = batch.len() >= CROWD && self.ledger().nodes().len() > 1;
            batch.drain(..).for_each(|reader| _ = reader.send(ledger.clone()));
            if was_crowded {
                sleep(CROWDED_PAUSE).await;
            }
        }
    }

    async fn run(&self, errand: Errand, mut limit: Duration) -> Result<Option<Outcome>> {
        self.require_a_log()?;
        let (began, is_read) = (Instant::now(), matches!(errand, Errand::Read));
        let (mut leaders, mut may_be_logged) = (self.context.hearsay.leader.subscribe(), false);
        let mut error = None;
        while began.elapsed() < PATIENCE && error.is_none() {
            let leader = leaders.borrow_and_update().map(|leader| leader.node);
            // Sending a command into the void would only make its outcome unknown.
            let is_worth_it = is_read || self.context.hearsay.recent_advice(CUT_OFF_AFTER).is_some();
            if let Some(leader) = leader.filter(|_| is_worth_it) {
                let tried = Instant::now();
                let served = tokio::select! {
                    biased;
                    served = self.attempt(leader, errand.clone(), limit) => served,
                    _ = leaders.changed() => Err(Unserved::Unsure),
                };
                match served {
                    Ok((outcome, update)) => {
                        self.context.feed.accept(update);
                        return Ok(outcome);
                    }
                    Err(Unserved::NotLeading) => {}
                    Err(Unserved::Refused(refusal)) => error = Some(refusal),
                    Err(Unserved::Unsure) => may_be_logged = !is_read,
                }
                limit = limit.max(tried.elapsed() * 2);
            }
            _ = timeout(RETRY_PAUSE, leaders.changed()).await;
        }
        let error = error.unwrap_or_else(|| self.no_quorum());
        match may_be_logged {
            true => {
                Err(Error::new(ErrorCode::OutcomeUnknown, format!("the change may yet take effect: {error}")))
            }
            false => Err(error),
        }
    }

    async fn attempt(&self, leader: NodeId, errand: Errand, limit: Duration) -> Served {
        let position = self.context.feed.position();
        if leader == self.context.me {
            return timeout(limit, self.serve(errand, position)).await.unwrap_or(Err(Unserved::Unsure));
        }
        let reply = self
            .context
            .ask::<(Served, Option<Leader>)>(leader, Request::Lead { errand, position }, limit)
            .await;
        if let Ok((_, Some(latest))) = reply {
            self.context.hearsay.hear_of_leader(latest);
        }
        match reply.map(|(served, _)| served) {
            // The network may deliver a request twice, so one refusal says nothing of the other copy.
            Ok(Err(Unserved::NotLeading)) | Err(NoReply::Lost) => Err(Unserved::Unsure),
            Ok(served) => served,
            Err(NoReply::NotSent) => Err(Unserved::NotLeading),
        }
    }

    /// Waiting can't mend this, so it must not pass for a quorum that will come back.
    fn require_a_log(&self) -> Result<()> {
        if self.voter.get().is_some_and(|voter| voter.has_lost_the_only_log()) {
            let name = &self.context.config.me.name;
            return Err(Error::corrupt(format!("the log of {name}, the only voter, is damaged or missing")));
        }
        Ok(())
    }

    fn no_quorum(&self) -> Error {
        let reason = self.waiting_for().unwrap_or_else(|| "the leader to answer".into());
        Error::new(
            ErrorCode::NoQuorum,
            format!("node {} is waiting for {reason}", self.context.config.me.name),
        )
    }
}
