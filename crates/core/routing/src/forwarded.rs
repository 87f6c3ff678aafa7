//! The messages of a call that goes through a relay.
//!
//! TLS protects each hop, but not the call while it is in the relay's memory. So the caller adds a checksum of the
//! request, and the destination adds one that ties its reply to that request. A faulty relay can then only lose,
//! delay or repeat a call, as any network may. `docs/explanation/safety/writes.md` relies on this.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, NodeId};
use tideline_transport::{Service, decode, encode};

/// A request, together with all that a relay needs to pass it on.
#[derive(Clone, Serialize, Deserialize)]
pub struct ForwardedCall {
    pub(crate) to: NodeId,
    pub(crate) service: Service,
    pub(crate) request: Bytes,
    pub(crate) timeout: Duration,
    /// A random number, so that two calls with the same request are not taken for copies of one.
    nonce: u64,
    /// Covers all the fields above. It also identifies the call when a second copy arrives.
    #[serde(rename = "seal")]
    pub(crate) checksum: Digest,
    /// Whose certificate the relay saw. The relay sets this, so that the destination can judge the caller itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    caller: Option<NodeId>,
}

#[derive(Serialize, Deserialize)]
struct ForwardedReply {
    reply: Bytes,
    /// Covers the reply and the checksum of the call that it answers.
    #[serde(rename = "seal")]
    checksum: Digest,
}

/// Forwarded calls are addressed to [`Service::Log`] or [`Service::Detour`], which decode this as one variant of their
/// own requests.
#[derive(Serialize)]
enum Envelope<'a> {
    Forward(&'a ForwardedCall),
}

impl ForwardedCall {
    pub(crate) fn new(to: NodeId, service: Service, request: Bytes, timeout: Duration, nonce: u64) -> Self {
        let mut call =
            Self { to, service, request, timeout, nonce, checksum: Digest::default(), caller: None };
        call.checksum = call.compute_checksum();
        call
    }

    /// What the destination will be asked.
    pub fn content(&self) -> (Service, &[u8]) {
        (self.service, &self.request)
    }

    /// It is `None` unless the call has passed a relay.
    pub fn caller(&self) -> Option<NodeId> {
        self.caller
    }

    pub(crate) fn heard_from(self, caller: NodeId) -> Self {
        Self { caller: Some(caller), ..self }
    }

    pub(crate) fn is_intact(&self) -> bool {
        self.checksum == self.compute_checksum()
    }

    /// The bytes to send to the next hop.
    pub(crate) fn encode(&self) -> Bytes {
        encode(&Envelope::Forward(self))
    }

    /// The bytes with which the destination answers this call.
    pub(crate) fn encode_reply(&self, reply: Bytes) -> Bytes {
        encode(&ForwardedReply { checksum: self.reply_checksum(&reply), reply })
    }

    /// Returns the destination's reply, or `None` if the bytes are damaged or answer some other call.
    pub(crate) fn decode_reply(&self, bytes: &[u8]) -> Option<Bytes> {
        let ForwardedReply { reply, checksum } = decode(bytes)?;
        (checksum == self.reply_checksum(&reply)).then_some(reply)
    }

    fn compute_checksum(&self) -> Digest {
        Digest::of_fields([&encode(&(self.to, self.service, self.timeout, self.nonce))[..], &self.request])
    }

    fn reply_checksum(&self, reply: &[u8]) -> Digest {
        Digest::of_fields([&self.checksum.0[..], reply])
    }
}
