//! A network inside one process: for a node that runs alone, and for tests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::RwLock;
use tideline_model::NodeId;
use tokio::runtime::Handle;

use crate::{Handler, Network, NoReply, Service, dispatch};

#[derive(Clone, Default)]
pub struct LocalHub(Arc<RwLock<BTreeMap<NodeId, Arc<dyn Handler>>>>);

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

    /// The hub and its nodes hold each other, so until this call none of them is ever freed.
    pub fn remove_all_nodes(&self) {
        self.0.write().clear();
    }

    fn handler(&self, node: NodeId) -> Option<Arc<dyn Handler>> {
        self.0.read().get(&node).cloned()
    }
}

impl LocalNetwork {
    pub fn serve(&self, handler: Arc<dyn Handler>) {
        self.hub.0.write().insert(self.me, handler);
    }

    /// The same way out, but for its frames. Those go to `intercept`, which is also given this
    /// network, to send them on late, changed or not at all.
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
        // On another task, as over a socket: the sender may hold a lock that the handler takes.
        if let Some(handler) = self.hub.handler(to) {
            let from = self.me;
            self.runtime.spawn(async move { handler.frame(from, frame) });
        }
    }
}
