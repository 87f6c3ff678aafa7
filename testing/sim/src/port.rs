//! How a process sends: it leaves packets in an outbox, from which the simulated network takes them at its next step.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_transport::{Network, NoReply, Service};
use tokio::sync::mpsc;

type Caller = mpsc::UnboundedSender<Result<Bytes, NoReply>>;
pub type Outbox = Arc<Mutex<Vec<Packet>>>;

#[derive(Clone)]
pub struct Packet {
    pub from: NodeId,
    pub to: NodeId,
    pub body: Body,
}

#[derive(Clone)]
pub enum Body {
    Call(Service, Bytes, Caller),
    Reply(Result<Bytes, NoReply>, Caller),
    Frame(Bytes),
    LinkLost,
}

impl Body {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Call(_, bytes, _) | Self::Reply(Ok(bytes), _) | Self::Frame(bytes) => bytes.len() as u64,
            Self::Reply(Err(_), _) | Self::LinkLost => 0,
        }
    }
}

/// One process's end of the network.
pub struct Port {
    me: NodeId,
    outbox: Outbox,
    known: Mutex<BTreeSet<NodeId>>,
}

impl Port {
    pub fn new(me: NodeId, outbox: Outbox) -> Self {
        Self { me, outbox, known: Mutex::new([me].into()) }
    }

    pub fn disconnect(&self) {
        self.known.lock().clear();
    }

    fn post(&self, to: NodeId, body: Body) -> Result<(), NoReply> {
        if !self.known.lock().contains(&to) {
            return Err(NoReply::NotSent);
        }
        self.outbox.lock().push(Packet { from: self.me, to, body });
        Ok(())
    }
}

#[async_trait]
impl Network for Port {
    fn me(&self) -> NodeId {
        self.me
    }

    fn introduce(&self, node: NodeId, _: &str) {
        self.known.lock().insert(node);
    }

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply> {
        let (caller, mut replies) = mpsc::unbounded_channel();
        // This keeps a sender of the channel alive, so that a lost request costs the whole timeout.
        self.post(to, Body::Call(service, request, caller.clone()))?;
        tokio::time::timeout(timeout, replies.recv()).await.ok().flatten().unwrap_or(Err(NoReply::Lost))
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        _ = self.post(to, Body::Frame(frame));
    }
}
