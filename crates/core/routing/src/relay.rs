//! A node's three roles in a relayed call: the caller, the relay and the destination.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tideline_model::NodeId;
use tideline_runtime::Env;
use tideline_transport::{Network, Service};
use tokio::sync::Semaphore;

use crate::forwarded::ForwardedCall;
use crate::replies::RecentReplies;

/// How many bytes of unanswered calls a relay may hold. It refuses further calls, which then take another route.
const MAX_RELAYED_BYTES: usize = 64 << 20;
/// What a call counts towards that limit besides its request, so that the number of small calls is bounded too.
const CALL_OVERHEAD_BYTES: usize = 8 << 10;

pub(crate) struct Relay {
    pub env: Env,
    pub network: Arc<dyn Network>,
    /// Has one permit for each byte of [`MAX_RELAYED_BYTES`].
    capacity: Semaphore,
    pub calls_relayed: AtomicU64,
    replies: RecentReplies,
}

impl Relay {
    pub fn new(env: Env, network: Arc<dyn Network>) -> Self {
        let (capacity, replies) = (Semaphore::new(MAX_RELAYED_BYTES), RecentReplies::default());
        Self { env, network, capacity, calls_relayed: AtomicU64::new(0), replies }
    }

    /// The caller's role, for a call that takes one route.
    pub async fn call_via(
        &self,
        via: NodeId,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Option<Bytes> {
        self.send(via, &ForwardedCall::new(to, service, request, limit, self.env.random())).await
    }

    /// The caller's role. `via` may be the destination itself.
    pub async fn send(&self, via: NodeId, call: &ForwardedCall) -> Option<Bytes> {
        call.decode_reply(&self.send_one_hop(via, call).await?)
    }

    /// Handles a forwarded call that has arrived here, whether this node is its relay or its destination.
    pub async fn handle(&self, from: NodeId, call: ForwardedCall) -> Option<Bytes> {
        if call.to != self.network.me() {
            return self.pass_on(&call.heard_from(from)).await;
        }
        if !call.is_intact() {
            tracing::warn!("a call was damaged on its way here");
            return None;
        }
        self.replies.get_or_handle(call.checksum, self.deliver(&call)).await
    }

    /// The relay's role. It passes the reply back without looking at it.
    async fn pass_on(&self, call: &ForwardedCall) -> Option<Bytes> {
        let bytes = u32::try_from(call.request.len() + CALL_OVERHEAD_BYTES).ok()?;
        let _permits = self.capacity.try_acquire_many(bytes).ok()?;
        self.calls_relayed.fetch_add(1, Relaxed);
        self.send_one_hop(call.to, call).await
    }

    /// The destination's role: it calls its own service with the request.
    async fn deliver(&self, call: &ForwardedCall) -> Option<Bytes> {
        let reply =
            self.network.call(call.to, call.service, call.request.clone(), call.timeout).await.ok()?;
        Some(call.encode_reply(reply))
    }

    async fn send_one_hop(&self, to: NodeId, call: &ForwardedCall) -> Option<Bytes> {
        // A detour may carry bulk, which must not delay the log.
        let carrier = if call.service == Service::Detour { Service::Detour } else { Service::Log };
        self.network.call(to, carrier, call.encode(), call.timeout).await.ok()
    }
}
