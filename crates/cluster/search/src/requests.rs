//! The requests that a node coordinates: a bound on their number, and cancelling them by name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_transport::{Service, decode, encode};
use tokio_util::sync::CancellationToken;

const CANCEL_TIMEOUT: Duration = Duration::from_secs(1);

/// The calls of `Service::Search`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    /// The reply is whether such a search was running.
    Cancel { request_id: String },
}

pub(crate) struct Requests {
    max: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    running: BTreeMap<u64, (Option<String>, CancellationToken)>,
    admitted: u64,
}

/// A place among the running requests.
pub(crate) struct Registration<'a> {
    requests: &'a Requests,
    number: u64,
    token: CancellationToken,
}

impl Requests {
    pub fn new(max: usize) -> Self {
        Self { max, table: Mutex::default() }
    }

    pub fn admit(&self, request_id: Option<String>) -> Result<Registration<'_>> {
        let mut table = self.table.lock();
        if table.running.len() >= self.max {
            let message = format!("this node is already coordinating {} searches", self.max);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        table.admitted += 1;
        let number = table.admitted;
        let token = CancellationToken::new();
        table.running.insert(number, (request_id, token.clone()));
        Ok(Registration { requests: self, number, token })
    }

    pub fn running(&self) -> usize {
        self.table.lock().running.len()
    }

    /// Whether so few places are taken that batches may have more.
    pub fn has_places_to_spare(&self) -> bool {
        self.running() < self.max / 4
    }

    /// Returns whether there was such a request.
    pub fn cancel(&self, request_id: &str) -> bool {
        let mut found = false;
        for (name, token) in self.table.lock().running.values() {
            if name.as_deref() == Some(request_id) {
                token.cancel();
                found = true;
            }
        }
        found
    }
}

impl Registration<'_> {
    pub async fn cancelled(&self) {
        self.token.cancelled().await;
    }

    /// Gives up the place, and says whether the request was cancelled. It looks only once the place is
    /// gone, so it knows of every cancellation that was told "found".
    pub fn end(self) -> bool {
        let token = self.token.clone();
        drop(self);
        token.is_cancelled()
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.requests.table.lock().running.remove(&self.number);
    }
}

/// Asks every node. That makes the rare cancellation expensive, but costs other searches nothing.
pub(crate) async fn cancel_everywhere(log: &Arc<Log>, me: NodeId, request_id: &str) -> bool {
    let call = |node| {
        let log = log.clone();
        let cancel = encode(&Call::Cancel { request_id: request_id.to_owned() });
        // On its own task, so that the first node to find a search doesn't cut the others short.
        tokio::spawn(async move {
            decode(&log.router().call(node, Service::Search, cancel, CANCEL_TIMEOUT).await?)
        })
    };
    let cluster_state = log.cluster_state();
    let others = cluster_state.nodes().map(|node| node.spec.id).filter(|&node| node != me);
    let calls: FuturesUnordered<_> = others.chain([me]).map(call).collect();
    calls.any(|reply| async move { matches!(reply, Ok(Some(true))) }).await
}
