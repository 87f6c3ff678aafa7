//! A node's network, on which its frames can be overheard and forestalled.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tideline_cutoff::{Frame, Reply};
use tideline_model::NodeId;
use tideline_wire::{Network, NoReply, Service, decode, encode};

const FRAMES_KEPT: usize = 100;

pub struct Tap {
    inner: Arc<dyn Network>,
    frames: Mutex<Vec<Bytes>>,
    forged_reply: Mutex<Option<Reply>>,
}

impl Tap {
    pub fn new(inner: Arc<dyn Network>) -> Self {
        Self { inner, frames: Mutex::default(), forged_reply: Mutex::default() }
    }

    pub fn take_frames(&self) -> Vec<Bytes> {
        std::mem::take(&mut self.frames.lock())
    }

    /// It arrives just ahead of each true reply.
    pub fn forged_reply(&self) -> MutexGuard<'_, Option<Reply>> {
        self.forged_reply.lock()
    }
}

#[async_trait]
impl Network for Tap {
    fn me(&self) -> NodeId {
        self.inner.me()
    }

    fn introduce(&self, _: NodeId, _: &str) {}

    async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        limit: Duration,
    ) -> Result<Bytes, NoReply> {
        self.inner.call(to, service, request, limit).await
    }

    fn send(&self, to: NodeId, frame: Bytes) {
        let forged = self.forged_reply().clone();
        if let (Some(mut forged), Some(Frame::Reply(attempt, _))) = (forged, decode(&frame)) {
            if let Reply::Ended(_, _, ending) = &mut forged {
                ending.attempt = attempt;
            }
            self.inner.send(to, encode(&Frame::Reply(attempt, forged)));
        }
        self.inner.send(to, frame.clone());
        let mut frames = self.frames.lock();
        frames.push(frame);
        frames.truncate(FRAMES_KEPT);
    }
}
