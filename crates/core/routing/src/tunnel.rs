//! Carries calls and frames of any size through a relay, and hands them over as if they had come directly.
//!
//! What is large goes in pieces, one after another. So a relay holds little, and the destination reserves its memory
//! at the first piece.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{NodeId, Reserved, Room};
use tideline_runtime::Purpose;
use tideline_transport::{Handler, ReservedFrame, Service, encode};
use tokio::time::sleep;

use crate::forwarded::ForwardedCall;
use crate::relay::Relay;

/// With its envelope, a piece stays below the size from which the transport takes a call for bulk.
pub(crate) const PIECE_BYTES: usize = 240 << 10;
/// How long one piece may take. The destination gives up the pieces that it has if no further one comes in this time.
const PIECE_TIMEOUT: Duration = Duration::from_secs(5);

/// A request to [`Service::Detour`], other than the empty one, which is a ping.
#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    /// One hop of a call that carries one of the others.
    Forward(ForwardedCall),
    Frames {
        from: NodeId,
        via: NodeId,
        frames: Vec<Bytes>,
    },
    Piece(Piece),
    /// A ping that is answered with these bytes. It needs cluster version 8.
    LargePing(Bytes),
}

/// A piece of a call, or of a large frame. The reply to the last is the call's.
#[derive(Serialize, Deserialize)]
pub(crate) struct Piece {
    from: NodeId,
    /// A random number that all its pieces share.
    whole: u64,
    /// It is `None` for a frame.
    service: Option<Service>,
    offset: usize,
    total_bytes: usize,
    bytes: Bytes,
}

type Partial = ReservedFrame<Vec<u8>>;

pub(crate) struct Tunnel {
    pub relay: Arc<Relay>,
    partial: Arc<Mutex<BTreeMap<(NodeId, u64), Partial>>>,
}

impl Tunnel {
    pub fn new(relay: Arc<Relay>) -> Self {
        Self { relay, partial: Arc::default() }
    }

    /// Sends frames that together fit a piece. Returns `None` unless they are known to have arrived.
    pub async fn send_frames(&self, via: NodeId, to: NodeId, frames: Vec<Bytes>) -> Option<Bytes> {
        let message = Message::Frames { from: self.relay.network.me(), via, frames };
        self.relay.call_via(via, to, Service::Detour, encode(&message), PIECE_TIMEOUT).await
    }

    /// Makes a call to a `service`, or without one sends a frame.
    pub async fn send_in_pieces(
        &self,
        via: NodeId,
        to: NodeId,
        service: Option<Service>,
        content: Bytes,
        limit: Duration,
    ) -> Option<Bytes> {
        let (from, whole, total_bytes) = (self.relay.network.me(), self.relay.env.random(), content.len());
        let mut offset = 0;
        loop {
            let end = total_bytes.min(offset + PIECE_BYTES);
            let piece =
                Piece { from, whole, service, offset, total_bytes, bytes: content.slice(offset..end) };
            let limit = if end == total_bytes { limit } else { PIECE_TIMEOUT };
            let reply =
                self.relay.call_via(via, to, Service::Detour, encode(&Message::Piece(piece)), limit).await?;
            if end == total_bytes {
                return Some(reply);
            }
            offset = end;
        }
    }

    pub async fn receive(&self, handler: Arc<dyn Handler>, piece: Piece) -> Option<Bytes> {
        let Piece { from, service, total_bytes, .. } = piece;
        let content = if piece.bytes.len() == total_bytes && service.is_some() {
            piece.bytes
        } else {
            let partial = self.extend(&*handler, &piece)?;
            if partial.bytes.len() < total_bytes {
                self.keep((from, piece.whole), partial);
                return Some(Bytes::new());
            }
            Bytes::from_owner(partial)
        };
        match service {
            Some(service) => handler.call(from, service, content).await,
            None => {
                handler.frame(from, content);
                Some(Bytes::new())
            }
        }
    }

    /// Returns all pieces up to this one, unless one is missing or there is no memory. A repeated piece changes nothing.
    fn extend(&self, handler: &dyn Handler, piece: &Piece) -> Option<Partial> {
        let (key, mut all) = ((piece.from, piece.whole), self.partial.lock());
        let mut partial = match all.get(&key).map(|it| it.bytes.len()) {
            Some(length) if length == piece.offset => all.remove(&key)?,
            None if piece.offset == 0 => {
                drop(all);
                let _held = match piece.service {
                    Some(_) => self.room_for_calls().hold(piece.total_bytes).ok()?,
                    None => handler.room_for_frame(piece.from, &piece.bytes, piece.total_bytes)?,
                };
                ReservedFrame { bytes: Vec::with_capacity(piece.total_bytes), _held }
            }
            _ => return None,
        };
        partial.bytes.extend_from_slice(&piece.bytes);
        Some(partial)
    }

    fn room_for_calls(&self) -> Room {
        let memory = self.relay.env.memory.clone();
        Room::new(move |bytes| Ok(Box::new(memory.reserve(bytes as u64, Purpose::Write)?) as Reserved))
    }

    fn keep(&self, key: (NodeId, u64), partial: Partial) {
        let (all, length) = (self.partial.clone(), partial.bytes.len());
        all.lock().insert(key, partial);
        tokio::spawn(async move {
            sleep(PIECE_TIMEOUT).await;
            all.lock().retain(|other, partial| (*other, partial.bytes.len()) != (key, length));
        });
    }
}
