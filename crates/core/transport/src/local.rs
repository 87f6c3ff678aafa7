//! A network inside one process: for a node that runs alone, and for tests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use tideline_model::NodeId;
use tokio::runtime::Handle;

use crate::assembly::ReservedFrame;
use crate::stream::{BATCH_BYTES, PIECE_BYTES};
use crate::{Handler, Network, NoReply, Service, dispatch};

/// Connects the nodes of one process to each other.
#[derive(Clone, Default)]
pub struct LocalHub(Arc<RwLock<BTreeMap<NodeId, Arc<dyn Handler>>>>);

/// One node's [`Network`] on a [`LocalHub`].
pub struct LocalNetwork {
    me: NodeId,
    hub: LocalHub,
    runtime: Handle,
    intercept: Option<Box<dyn Fn(NodeId, Bytes) + Send + Sync>>,
}

impl LocalHub {
    pub fn join(&self, me: NodeId) -> Arc<LocalNetwork> {
        Arc::new(LocalNetwork { me, hub: self.clone(), runtime: Handle::current(), intercept: None })
    }

    /// Lets the nodes be freed. The hub and its nodes refer to each other, so without this call they never are.
    pub fn remove_all_nodes(&self) {
        self.0.write().clear();
    }

    fn handler(&self, node: NodeId) -> Option<Arc<dyn Handler>> {
        self.0.read().get(&node).cloned()
    }
}

impl LocalNetwork {
    /// Starts handing this node's incoming calls and frames to `handler`.
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        self.hub.0.write().insert(self.me, handler);
    }

    /// Returns a network like this one, except that outgoing frames are given to `intercept`. That also gets
    /// this network, so a test can send each frame on late, changed or not at all.
    pub fn intercepted(
        self: &Arc<Self>,
        intercept: impl Fn(&Arc<Self>, NodeId, Bytes) + Send + Sync + 'static,
    ) -> Arc<Self> {
        let plain = self.clone();
        let hub = self.hub.clone();
        let runtime = self.runtime.clone();
        let intercept = Box::new(move |to, frame| intercept(&plain, to, frame));
        Arc::new(Self { me: self.me, hub, runtime, intercept: Some(intercept) })
    }
}

#[async_trait]
impl Network for LocalNetwork {
    fn me(&self) -> NodeId {
        self.me
    }

    fn introduce(&self, _: NodeId, _: &str) {}

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        timeout: Duration,
    ) -> Result<Bytes, NoReply> {
        let handler = self.hub.handler(to).ok_or(NoReply::NotSent)?;
        tokio::time::timeout(timeout, dispatch(handler, self.me, service, request))
            .await
            .unwrap_or(Err(NoReply::Lost))
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        if let Some(intercept) = &self.intercept {
            return intercept(to, frame);
        }
        let Some(handler) = self.hub.handler(to) else { return };
        let from = self.me;
        if to == from {
            handler.frame(from, frame);
        } else {
            // Another node gets the frame on another task, as it would over a socket.
            self.runtime.spawn(async move { deliver(&*handler, from, frame) });
        }
    }
}

/// Asks for room for a frame that would travel in pieces, as a real stream does.
fn deliver(handler: &dyn Handler, from: NodeId, frame: Bytes) {
    if frame.len() <= BATCH_BYTES {
        handler.frame(from, frame);
    } else if let Some(_held) = handler.room_for_frame(from, &frame[..PIECE_BYTES], frame.len()) {
        handler.frame(from, Bytes::from_owner(ReservedFrame { bytes: frame, _held }));
    }
}
