//! One attempt's channel to its coordinator: cutoffs come in, and reports and answers go out.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use tideline_model::{Advisor, RankKey, Score};
use tideline_protocol::{AttemptId, Frame, NodeScan, Reply, ReplyBatch};
use tideline_transport::Network;

use crate::relay::Origin;

pub(crate) struct ReplyChannel {
    network: Arc<dyn Network>,
    pub coordinator: Origin,
    pub attempt: AttemptId,
    pub scan: Mutex<NodeScan>,
    cancelled: AtomicBool,
}

/// Gives the scan engine the cutoffs that a channel has received, and sends its reports.
pub(crate) struct ScanAdvisor {
    pub channel: Arc<ReplyChannel>,
    /// Whether the scan is long enough for a cutoff to repay the frames that it takes.
    pub reports: bool,
}

impl ReplyChannel {
    pub fn new(network: Arc<dyn Network>, coordinator: Origin, attempt: AttemptId, scan: NodeScan) -> Self {
        Self { network, coordinator, attempt, scan: Mutex::new(scan), cancelled: AtomicBool::new(false) }
    }

    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Release);
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(Ordering::Acquire)
    }

    pub fn send(&self, reply: Reply) {
        self.send_frame(&Frame::Reply(self.attempt, reply));
    }

    /// Sends the replies in as few frames as `page` allows. See [`ReplyBatch::pack`].
    pub fn send_all(&self, replies: Vec<Reply>, page: usize) {
        ReplyBatch::pack(self.attempt, replies, page).iter().for_each(|frame| self.send_frame(frame));
    }

    fn send_frame(&self, frame: &Frame) {
        // A cancelled scan may have stopped short, so nothing that it found may leave the node.
        if !self.is_cancelled() {
            self.coordinator.reply(&*self.network, frame);
        }
    }
}

impl Advisor for ScanAdvisor {
    fn cutoff(&self) -> Option<RankKey> {
        self.channel.scan.lock().cutoff().cloned()
    }

    fn report(&self, found: &mut dyn Iterator<Item = Score>, done: f32) {
        if self.reports {
            let report = self.channel.scan.lock().report(found, done);
            report.into_iter().for_each(|reply| self.channel.send(reply));
        }
    }

    fn listens(&self) -> bool {
        self.reports && self.channel.scan.lock().reports()
    }

    fn is_cancelled(&self) -> bool {
        self.channel.is_cancelled()
    }
}
