//! Lets the layer above hand work to another node. Backups and restores use it to run where the data is.

use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tideline_model::NodeId;
use tokio::time::timeout;

use crate::Replication;
use crate::messages::Request;

/// An errand gets the time of a call that carries this many bytes, which is less than a client waits.
const ALLOWED_BYTES: u64 = 90_000_000;
const LOOK_INTERVAL: Duration = Duration::from_secs(2);

/// Runs an errand that another node has sent. With `None`, that node gets no reply.
pub(crate) type ErrandHandler = Box<dyn Fn(Bytes) -> BoxFuture<'static, Option<Bytes>> + Send + Sync>;

impl Replication {
    /// How many cores the node has for its work.
    pub fn cores(&self) -> usize {
        self.settings.cores
    }

    /// The address of this node for errands.
    pub fn node_id(&self) -> NodeId {
        self.peers.me()
    }

    pub fn take_errands(&self, handler: ErrandHandler) {
        assert!(self.errand_handler.set(handler).is_ok(), "a node has one server");
    }

    /// Returns the node's reply, or `None` if there is none or the node seems to have died. An errand may be run
    /// twice, or long after this has returned. This needs cluster version 5.
    pub async fn send_errand(&self, to: NodeId, errand: Bytes) -> Option<Bytes> {
        let mut call = pin!(self.peers.call_among(to, Request::Errand(errand), ALLOWED_BYTES, ALLOWED_BYTES));
        loop {
            match timeout(LOOK_INTERVAL, &mut call).await {
                Ok(reply) => return reply,
                Err(_) if self.log.seems_alive(to) => {}
                Err(_) => return None,
            }
        }
    }
}
