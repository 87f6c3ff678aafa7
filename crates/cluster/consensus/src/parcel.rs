//! A call that another node passes on. TLS covers only each hop, so a digest covers the request from
//! end to end, and another ties the reply to it. A relay can then only lose, delay or repeat the
//! call, as any network may: see `docs/explanation/safety/writes.md`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};
use tideline_transport::{Service, decode, encode};
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::{Instant, timeout_at};

use crate::Log;
use crate::context::Context;
use crate::message::LogRequest;

/// What a relay may hold of calls that are unanswered. It refuses more, and they take another way.
const MAX_PASSING_BYTES: usize = 64 << 20;
/// What a call costs it beside its request.
const CALL_BYTES: usize = 8 << 10;
/// The shares of a call's time after which its second way is tried too, and its third. The third is
/// direct, and waits long: if all are merely late, it would make every link that the grid avoids.
const HEAD_STARTS: [f64; 3] = [1.0 / 16.0, 0.5, 1.0];
/// A parcel that comes again by another way, while it is among this many latest, shares the first's
/// answer. Or a slow disk would be given every write twice.
const REMEMBERED_PARCELS: usize = 256;
/// A longer answer is forgotten as soon as it is given.
const REMEMBERED_BYTES: usize = 256;

#[derive(Clone, Serialize, Deserialize)]
pub struct Parcel {
    to: NodeId,
    service: Service,
    request: Bytes,
    timeout: Duration,
    /// Tells a call from an equal one.
    nonce: u64,
    /// Of all the above.
    seal: Digest,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    reply: Bytes,
    /// Of the parcel's seal and the reply.
    seal: Digest,
}

/// What a node keeps of the parcels that reach it.
pub struct Depot {
    /// For those that it passes on, in bytes.
    room: Semaphore,
    passed: AtomicU64,
    /// To those that are for this node, by seal, the latest last.
    answers: Mutex<VecDeque<(Digest, SharedAnswer)>>,
}

type SharedAnswer = Arc<OnceCell<Option<Bytes>>>;

impl Depot {
    pub fn new() -> Self {
        Self { room: Semaphore::new(MAX_PASSING_BYTES), passed: AtomicU64::new(0), answers: Mutex::default() }
    }

    fn answer_to(&self, seal: Digest) -> SharedAnswer {
        let mut answers = self.answers.lock();
        if let Some((_, answer)) = answers.iter().find(|(known, _)| *known == seal) {
            return answer.clone();
        }
        if answers.len() == REMEMBERED_PARCELS {
            answers.pop_front();
        }
        let answer = SharedAnswer::default();
        answers.push_back((seal, answer.clone()));
        answer
    }
}

impl Parcel {
    fn digest(&self) -> Digest {
        Digest::of_fields([&encode(&(self.to, self.service, self.timeout, self.nonce))[..], &self.request])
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
        let parcel = context.parcel(to, service, request, limit);
        let relays = grid.relays_to(to).filter(|&relay| self.seems_alive(relay));
        let (routes, mut replies) = (Vec::from_iter(relays.chain([to])), FuturesUnordered::new());
        for (route, head_start) in routes.into_iter().zip(HEAD_STARTS) {
            replies.push(context.send_parcel(route, &parcel));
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
        self.context.depot.passed.load(Relaxed)
    }
}

impl Context {
    pub fn parcel(&self, to: NodeId, service: Service, request: Bytes, timeout: Duration) -> Parcel {
        let (nonce, seal) = (self.env.random(), Digest::default());
        let unsealed = Parcel { to, service, request, timeout, nonce, seal };
        Parcel { seal: unsealed.digest(), ..unsealed }
    }

    /// The reply of the node that the parcel is for. `via` may be that node itself.
    pub async fn send_parcel(&self, via: NodeId, parcel: &Parcel) -> Option<Bytes> {
        let Answer { reply, seal } = decode(&self.post(via, parcel.clone()).await?)?;
        (seal == parcel.digest_with(&reply)).then_some(reply)
    }

    /// Passes the parcel on, or has it handled if it is for this node.
    pub async fn take_parcel(&self, parcel: Parcel) -> Option<Bytes> {
        if parcel.to != self.me {
            let weight = u32::try_from(parcel.request.len() + CALL_BYTES).ok()?;
            let _room = self.depot.room.try_acquire_many(weight).ok()?;
            self.depot.passed.fetch_add(1, Relaxed);
            return self.post(parcel.to, parcel).await;
        }
        if parcel.seal != parcel.digest() {
            tracing::warn!("a call was damaged on its way here");
            return None;
        }
        let answer = self.depot.answer_to(parcel.seal).get_or_init(|| self.open(&parcel)).await.clone()?;
        if answer.len() > REMEMBERED_BYTES {
            self.depot.answers.lock().retain(|(seal, _)| *seal != parcel.seal);
        }
        Some(answer)
    }

    async fn open(&self, parcel: &Parcel) -> Option<Bytes> {
        let &Parcel { to, service, ref request, timeout, .. } = parcel;
        let reply = self.network.call(to, service, request.clone(), timeout).await.ok()?;
        Some(encode(&Answer { seal: parcel.digest_with(&reply), reply }))
    }

    async fn post(&self, to: NodeId, parcel: Parcel) -> Option<Bytes> {
        let (timeout, request) = (parcel.timeout, encode(&LogRequest::Forward(parcel)));
        self.network.call(to, Service::Log, request, timeout).await.ok()
    }
}
