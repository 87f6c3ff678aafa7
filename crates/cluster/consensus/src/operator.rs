//! What only an operator may ask of a log that has no leader: to found the cluster, to go on without absent nodes,
//! or to force a recovery.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use tideline_model::{Error, ErrorCode, NodeId};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Log;
use crate::message::LogRequest;

/// How long a request to found the cluster or to go on holds, and waits for the cluster to serve.
const REQUEST_LIMIT: Duration = Duration::from_secs(15);
/// How long a request waits for a node that has just started to read its log, and how often it looks.
const OPENING_LIMIT: Duration = Duration::from_secs(10);
const OPENING_POLL: Duration = Duration::from_millis(20);
const ASK_TIMEOUT: Duration = Duration::from_secs(3);

impl Log {
    /// Lets this voter's recovery go on from the best log of a bare majority, and without the nodes that don't
    /// answer. Only an operator may ask for this.
    ///
    /// If voters or their entries are missing, acknowledged writes may be lost. The nodes that kept running through
    /// the outage then stop, and rejoin when they are started again.
    pub fn force_recovery(&self) {
        if let Some(voter) = self.voter.get() {
            voter.force();
        }
    }

    /// Has all voters end their roll call without `nodes`, which must include every absent one, and returns once the
    /// log works. Unlike a force, this gives up nothing that is known: the voters must still be enough to outvote one old
    /// disk, and must have every commit that an answering node knows of. If it fails, the request lapses.
    pub async fn go_on_without(&self, nodes: BTreeSet<NodeId>) -> Result<(), Error> {
        self.until_opened().await;
        let deadline = Instant::now() + REQUEST_LIMIT;
        let tell =
            |node| self.context.ask::<Vec<_>>(node, LogRequest::GoOnWithout(nodes.clone()), ASK_TIMEOUT);
        let mut absent = BTreeSet::from_iter(self.excuse(nodes.clone()));
        let others = self.context.contacts().into_iter().filter(|&node| node != self.context.me);
        absent.extend(
            join_all(others.map(tell))
                .await
                .into_iter()
                .flat_map(Result::<Vec<NodeId>, _>::unwrap_or_default),
        );
        let refusal =
            |reason| Error::new(ErrorCode::Conflict, format!("the cluster has not gone on: {reason}"));
        if !absent.is_subset(&nodes) {
            let absent = Vec::from_iter(absent.iter().map(|node| node.0));
            return Err(refusal(format!("nodes {absent:?} are absent, and each must be named")));
        }
        while let Err(error) = self.read_index().await {
            if absent.is_empty() || Instant::now() > deadline {
                return Err(refusal(format!(
                    "{}. If every absent node was named, they may have the only copy of a write, and only a forced \
                     recovery goes on without it",
                    error.message
                )));
            }
            sleep(OPENING_POLL).await;
        }
        Ok(())
    }

    /// Lets this node's roll call, if one is waiting, end without `nodes`. Returns the nodes that it waits for.
    pub(crate) fn excuse(&self, nodes: BTreeSet<NodeId>) -> Vec<NodeId> {
        self.context.absences.lock().excuse(nodes, Instant::now() + REQUEST_LIMIT)
    }

    /// Fails if this node is not ready, and [`Self::force_recovery`] would still do nothing for it.
    pub async fn require_forcible(&self) -> Result<(), Error> {
        self.until_opened().await;
        let Some(waiting_for) = self.waiting_for() else { return Ok(()) };
        let reason = match self.voter.get().filter(|voter| !voter.is_refused()) {
            Some(voter) => voter.why_force_is_void().map(String::from),
            None => Some(format!("it is waiting for {waiting_for}")),
        };
        let refusal = |reason| Error::new(ErrorCode::Conflict, format!("this node was not forced: {reason}"));
        reason.map(refusal).map_or(Ok(()), Err)
    }

    /// Has the first seed found its cluster, and returns once that serves. Only an operator may ask for this, and only
    /// for a cluster that has never existed. If it fails, the request lapses.
    pub async fn found(&self) -> Result<(), Error> {
        self.until_opened().await;
        let refusal =
            |reason| Error::new(ErrorCode::Conflict, format!("this node founded no cluster: {reason}"));
        if let Some(cause) = self.context.refusal() {
            return Err(refusal(format!("it is waiting for {cause}")));
        }
        let voter = self.voter.get().ok_or_else(|| self.no_quorum())?;
        let deadline = Instant::now() + REQUEST_LIMIT;
        voter.ask_to_found(deadline).map_err(refusal)?;
        let mut changes = self.changes();
        let joined = changes.wait_for(|cluster_state| cluster_state.node(self.context.me).is_some());
        timeout_at(deadline, joined).await.map(drop).map_err(|_| self.no_quorum())?;
        // A seed that has been found by its cluster meanwhile has joined that one.
        voter.report_founding().then_some(()).ok_or_else(|| refusal("it has rejoined one that exists".into()))
    }

    /// Waits a while for the log to be read from disk.
    pub async fn until_opened(&self) {
        let opened = async {
            while self.voter.get().is_none() && self.context.refusal().is_none() {
                sleep(OPENING_POLL).await;
            }
        };
        _ = timeout(OPENING_LIMIT, opened).await;
    }
}
