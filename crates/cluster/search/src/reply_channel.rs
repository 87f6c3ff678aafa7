//! One attempt's channel to its coordinator: cutoffs come in, and reports and answers go out.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Advisor, RankKey, Score};
use tideline_protocol::{AttemptId, Frame, NodeScan, Reply, ReplyBatch};
use tideline_scheduler::{Phase, RequestContext};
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
    /// A report is dropped if the scan seems to have less work left than this. Its cutoff would come too late.
    pub least_work_left: Duration,
    pub context: Arc<RequestContext>,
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
        // Each is dropped once it is sent, since a coordinator on this node makes its own copy.
        ReplyBatch::pack(self.attempt, replies, page).into_iter().for_each(|frame| self.send_frame(&frame));
    }

    fn send_frame(&self, frame: &Frame) {
        // A cancelled scan may have stopped short, so nothing that it found may leave the node.
        if !self.is_cancelled() {
            self.coordinator.reply(&*self.network, frame);
        }
    }
}

impl ScanAdvisor {
    /// Takes the rest of the scan to be as slow as the share that is `done`.
    fn has_enough_work_left(&self, done: f32) -> bool {
        self.context.time_in(Phase::Work).as_secs_f32() * (1.0 - done)
            >= self.least_work_left.as_secs_f32() * done
    }
}

impl Advisor for ScanAdvisor {
    fn cutoff(&self) -> Option<RankKey> {
        self.channel.scan.lock().cutoff().cloned()
    }

    fn report(&self, found: &mut dyn Iterator<Item = Score>, done: f32) {
        if self.reports {
            let report = self.channel.scan.lock().report(found, done);
            if let Some(report) = report.filter(|_| self.has_enough_work_left(done)) {
                self.channel.send(report);
            }
        }
    }

    fn is_cancelled(&self) -> bool {
        self.channel.is_cancelled()
    }
}
