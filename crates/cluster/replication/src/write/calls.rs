//! A coordinator's calls to the replicas of a write. The calls of several writes to one node travel together.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_runtime::BULK_BYTES;
use tideline_state::Incarnation;
use tideline_transport::decode_first;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::Writer;
use crate::intake::Intake;
use crate::messages::{Notes, Request, Store, bytes_of_notes};
use crate::settings::LARGEST_PIECE_BYTES;

/// A call that fails before its time is up is made once more, after this long.
const CALL_AGAIN_AFTER: Duration = Duration::from_millis(20);
/// A call of no more than this passes large ones in time even on a slow link, so it gets no more time for them.
const PROMPT_BYTES: u64 = 64 << 10;
/// No call lasts longer than this, whatever shares its link.
const LONGEST_CALL: Duration = Duration::from_secs(60 * 60);
/// How often a call of a large write looks how much shares its link.
const LOOK_AT_LINK_EVERY: Duration = Duration::from_millis(500);
/// The most news of the log that the calls of one group of writes carry together. A write to many nodes therefore
/// carries none, and they get it through the tree of followers.
const MAX_NEWS_BYTES: usize = 256 << 10;

/// Something that one node is to sync for one write. It answers with the incarnation in which it did so.
pub(crate) trait Errand: Clone + Send + Sync + 'static {
    /// Whether it counts against the limit on the bytes that are on their way to a peer.
    const MAY_BE_REFUSED: bool;

    fn bytes(&self) -> u64;

    /// The size of the parts that it is about. Calls about large parts take direct connections.
    fn part_bytes(&self) -> u64 {
        self.bytes()
    }

    /// `news` gives the commands of the log that the node lacks.
    fn request(all: Vec<Self>, news: impl FnOnce() -> Option<Bytes>) -> Request;

    fn run_here(intake: &Intake, all: Vec<Self>) -> impl Future<Output = Vec<Result<Incarnation>>> + Send;
}

impl Errand for Store {
    const MAY_BE_REFUSED: bool = true;

    fn bytes(&self) -> u64 {
        self.parts.iter().map(|part| part.size()).sum()
    }

    fn request(all: Vec<Self>, _: impl FnOnce() -> Option<Bytes>) -> Request {
        Request::Store(all)
    }

    async fn run_here(intake: &Intake, all: Vec<Self>) -> Vec<Result<Incarnation>> {
        intake.store_all(all).await
    }
}

impl Errand for Notes {
    const MAY_BE_REFUSED: bool = false;

    fn bytes(&self) -> u64 {
        bytes_of_notes(self)
    }

    fn part_bytes(&self) -> u64 {
        self.iter().map(|run| run.part_bytes).sum()
    }

    /// The next search needs the replica to know of the commit, and would otherwise wait while that pulls the log.
    fn request(all: Vec<Self>, news: impl FnOnce() -> Option<Bytes>) -> Request {
        Request::Note(all, news())
    }

    async fn run_here(intake: &Intake, all: Vec<Self>) -> Vec<Result<Incarnation>> {
        intake.store_notes(all).await
    }
}

/// The channel on which a write gets its result from a shared call. An error here is that of the whole call.
pub(crate) type Reply<T> = oneshot::Sender<Result<T>>;

/// One write's errand for one node.
pub(crate) struct Call<E> {
    node: NodeId,
    errand: E,
    reply: Reply<Result<Incarnation>>,
}

impl<E> Call<E> {
    /// Also returns the node's reply, which comes once the call has been sent.
    pub fn new(node: NodeId, errand: E) -> (Self, impl Future<Output = Result<Incarnation>> + use<E>) {
        let (reply, replied) = oneshot::channel();
        let stopping = |_| Error::new(ErrorCode::ShardUnavailable, "the node is stopping");
        (Self { node, errand, reply }, replied.map(move |reply| reply.map_err(stopping)??))
    }
}

impl Writer {
    /// Makes one call to each node, for all the writes together. Each call has a task of its own, so that
    /// slower replicas still get theirs after a majority have answered.
    pub(crate) fn send_calls<E: Errand>(self: &Arc<Self>, calls: impl IntoIterator<Item = Call<E>>) {
        let mut by_node = BTreeMap::<NodeId, (Vec<E>, Vec<_>)>::new();
        let mut all_bytes = 0;
        for Call { node, errand, reply } in calls {
            all_bytes += errand.bytes().max(errand.part_bytes());
            by_node.entry(node).or_default().extend([(errand, reply)]);
        }
        let calls = by_node.len();
        for (node, (errands, replies)) in by_node {
            let this = self.clone();
            tokio::spawn(async move {
                let ends_at = Instant::now() + this.settings.timeout_for(errands.iter().map(E::bytes).sum());
                let mut synced = this.run_on(node, errands.clone(), all_bytes, calls).await;
                // It may be only the connection that has failed, and a write may still need this node. After a cut
                // has healed, it takes seconds to find a connection dead.
                let has_no_reply = synced.as_ref().is_err_and(|it| it.code == ErrorCode::ShardUnavailable);
                if has_no_reply && Instant::now() < ends_at {
                    tokio::time::sleep(CALL_AGAIN_AFTER).await;
                    if replies.iter().any(|reply: &oneshot::Sender<_>| !reply.is_closed()) {
                        synced = this.run_on(node, errands, all_bytes, calls).await;
                    }
                }
                reply_to_each(replies, synced);
            });
        }
    }

    async fn run_on<E: Errand>(
        &self,
        node: NodeId,
        errands: Vec<E>,
        all_bytes: u64,
        calls: usize,
    ) -> Result<Vec<Result<Incarnation>>> {
        if node == self.peers.me() {
            return Ok(E::run_here(&self.intake, errands).await);
        }
        let bytes = errands.iter().map(E::bytes).sum();
        let _permits =
            E::MAY_BE_REFUSED.then(|| self.sending.of(bytes).try_acquire(node, bytes)).transpose()?;
        let no_reply = || Error::new(ErrorCode::ShardUnavailable, "no reply");
        // A much smaller node could pass its limit just by receiving what it is going to refuse.
        if E::MAY_BE_REFUSED && bytes > LARGEST_PIECE_BYTES {
            let room = self.peers.ask_among::<Result<()>>(node, Request::Announce(bytes), bytes, all_bytes);
            room.await.ok_or_else(no_reply)??;
        }
        let news = || self.log.news_for(node, MAX_NEWS_BYTES / calls);
        let request = E::request(errands, news);
        let reply = if E::MAY_BE_REFUSED && all_bytes >= BULK_BYTES {
            tokio::select! {
                biased;
                reply = self.peers.call_within(LONGEST_CALL, node, request, bytes, all_bytes) => reply,
                () = self.time_on_shared_link(bytes) => None,
            }
        } else {
            let rival_bytes = if bytes > PROMPT_BYTES { self.awaited.bytes() } else { 0 };
            let limit = self.settings.timeout_for(bytes + rival_bytes);
            self.peers.call_within(limit, node, request, bytes, all_bytes).await
        };
        let (outcomes, rest) = reply.as_deref().and_then(decode_first).ok_or_else(no_reply)?;
        decode_first(rest).into_iter().for_each(|(position, _)| self.log.hear_of_position(node, position));
        Ok(outcomes)
    }

    /// Ends when a call of `bytes` is overdue. Calls that share a link may all end only with the last, so it has the
    /// time for the most bytes that were awaited at once since it began.
    async fn time_on_shared_link(&self, mut bytes: u64) {
        let began = Instant::now();
        loop {
            bytes = bytes.max(self.awaited.bytes());
            let left = self.settings.timeout_for(bytes).saturating_sub(began.elapsed());
            if left.is_zero() {
                return;
            }
            tokio::time::sleep(left.min(LOOK_AT_LINK_EVERY)).await;
        }
    }
}

pub(crate) fn reply_to_each<T>(replies: Vec<Reply<T>>, results: Result<Vec<T>>) {
    match results {
        Ok(results) => replies.into_iter().zip(results).for_each(|(reply, it)| _ = reply.send(Ok(it))),
        Err(error) => replies.into_iter().for_each(|reply| _ = reply.send(Err(error.clone()))),
    }
}
