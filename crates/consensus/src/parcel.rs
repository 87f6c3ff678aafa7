//! A call that another node passes on. TLS covers only each hop, so a digest covers the request from
//! end to end, and another ties the reply to it. A relay can then only lose, delay or repeat the
//! call, as any network may: see `docs/safety/writes.md`.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};
use tideline_wire::{Service, decode, encode};
use tokio::time::{Instant, timeout_at};

use crate::Log;
use crate::context::Context;
use crate::message::Request;

/// What a relay may hold of calls that are unanswered. It refuses more, and they take another way.
pub const MAX_PASSING_BYTES: usize = 64 << 20;
/// What a call costs it beside its request.
const CALL_BYTES: usize = 8 << 10;
/// The shares of a call's time after which its second way is tried too, and its third. The third is
/// direct, and waits long: if all are merely late, it would make every link that the grid avoids.
const HEAD_STARTS: [f64; 3] = [1.0 / 16.0, 0.5, 1.0];

#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    to: NodeId,
    service: Service,
    request: Bytes,
    timeout: Duration,
    /// Of all the above.
    seal: Digest,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    reply: Bytes,
    /// Of the parcel's seal and the reply.
    seal: Digest,
}

impl Parcel {
    pub fn new(to: NodeId, service: Service, request: Bytes, timeout: Duration) -> Self {
        let unsealed = Self { to, service, request, timeout, seal: Digest::default() };
        Self { seal: unsealed.digest(), ..unsealed }
    }

    fn digest(&self) -> Digest {
        Digest::of_fields([&encode(&(self.to, self.service, self.timeout))[..], &self.request])
    }

    fn digest_with(&self, reply: &[u8]) -> Digest {
        Digest::of_fields([&self.seal.0[..], reply])
    }
}

impl Log {
    /// A call of at most about a megabyte each way, along the grid if there is one. `None` if there
    /// is no reply. Its handler is not told who sent it.
    pub async fn call(&self, to: NodeId, service: Service, request: Bytes, limit: Duration) -> Option<Bytes> {
        let (context, grid, began) = (&self.context, self.grid(), Instant::now());
        if grid.nodes().is_empty() || to == context.me {
            return context.network.call(to, service, request, limit).await.ok();
        }
        let parcel = Parcel::new(to, service, request, limit);
        let relays = grid.relays_to(to).filter(|&relay| self.seems_alive(relay));
        let (ways, mut replies) = (Vec::from_iter(relays.chain([to])), FuturesUnordered::new());
        for (way, head_start) in ways.into_iter().zip(HEAD_STARTS) {
            replies.push(context.send_parcel(way, &parcel));
            if let Ok(Some(Some(reply))) = timeout_at(began + limit.mul_f64(head_start), replies.next()).await
            {
                return Some(reply);
            }
        }
        while let Some(reply) = timeout_at(began + limit, replies.next()).await.ok()? {
            if reply.is_some() {
                return reply;
            }
        }
        None
    }

    /// How many calls this node has passed on for others since it started.
    pub fn calls_relayed(&self) -> u64 {
        self.context.parcels_passed.load(Relaxed)
    }
}

impl Context {
    /// The reply of the node that the parcel is for. `via` may be that node itself.
    pub async fn send_parcel(&self, via: NodeId, parcel: &Parcel) -> Option<Bytes> {
        let Answer { reply, seal } = decode(&self.post(via, parcel.clone()).await?)?;
        (seal == parcel.digest_with(&reply)).then_some(reply)
    }

    /// Passes the parcel on, or has it handled if it is for this node.
    pub async fn take_parcel(&self, parcel: Parcel) -> Option<Bytes> {
        if parcel.to != self.me {
            let weight = u32::try_from(parcel.request.len() + CALL_BYTES).ok()?;
            let _room = self.passing.try_acquire_many(weight).ok()?;
            self.parcels_passed.fetch_add(1, Relaxed);
            return self.post(parcel.to, parcel).await;
        }
        if parcel.seal != parcel.digest() {
            tracing::warn!("a call was damaged on its way here");
            return None;
        }
        let Parcel { to, service, ref request, timeout, .. } = parcel;
        let reply = self.network.call(to, service, request.clone(), timeout).await.ok()?;
        Some(encode(&Answer { seal: parcel.digest_with(&reply), reply }))
    }

    async fn post(&self, to: NodeId, parcel: Parcel) -> Option<Bytes> {
        let (timeout, request) = (parcel.timeout, encode(&Request::Forward(parcel)));
        self.network.call(to, Service::Log, request, timeout).await.ok()
    }
}
