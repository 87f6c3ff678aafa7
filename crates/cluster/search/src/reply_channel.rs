//! One attempt's channel to its coordinator: cutoffs come in, and reports and answers go out.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tideline_model::{Advisor, RankKey, Score};
use tideline_protocol::{AttemptId, Frame, NodeScan, Reply, ReplyBatch};
use tideline_scheduler::{Phase, RequestContext};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::ticks::{Origin, Replies};

/// A scan that was too short to report still waits for the last cutoff if it has this many vectors to read.
const READS_WORTH_A_WAIT: usize = 8;
/// The other nodes' scans take about as long as this one, so it waits as long again as it has taken, within these
/// bounds. After that it reads the vectors that its latest cutoff calls for.
const SHORTEST_WAIT: Duration = Duration::from_millis(20);
const LONGEST_WAIT: Duration = Duration::from_millis(200);
/// If its request came in a tick, the report and the cutoff each wait for one too.
const WAIT_FOR_TICKS: Duration = Duration::from_millis(80);

pub(crate) struct ReplyChannel {
    replies: Arc<Replies>,
    pub coordinator: Origin,
    pub attempt: AttemptId,
    pub scan: Mutex<NodeScan>,
    has_last_cutoff: Notify,
    pub waited_for_cutoff: Mutex<Duration>,
    cancelled: AtomicBool,
}

/// Gives the scan engine the cutoffs that a channel has received, and sends its reports.
pub(crate) struct ScanAdvisor {
    pub channel: Arc<ReplyChannel>,
    /// Whether the scan is long enough for a cutoff to repay the frames that it takes.
    pub reports: bool,
    /// A report is dropped if the scan seems to have less work left than this. Its cutoff would come too late.
    pub least_work_left: Duration,
    pub has_reported: AtomicBool,
    /// When the node received the request.
    pub began: Instant,
    pub context: Arc<RequestContext>,
}

impl ReplyChannel {
    pub fn new(replies: Arc<Replies>, coordinator: Origin, attempt: AttemptId, scan: NodeScan) -> Self {
        Self {
            replies,
            coordinator,
            attempt,
            scan: Mutex::new(scan),
            has_last_cutoff: Notify::new(),
            waited_for_cutoff: Mutex::default(),
            cancelled: AtomicBool::new(false),
        }
    }

    pub fn end_advice(&self) {
        self.scan.lock().end_advice();
        self.has_last_cutoff.notify_one();
    }

    pub fn cancel(&self) {
        self.cancelled.store(true, Ordering::Release);
    }

    pub fn is_cancelled(&self) -> bool {
        self.cancelled.load(Ordering::Acquire)
    }

    pub fn send(&self, reply: Reply) {
        self.send_frame(Frame::Reply(self.attempt, reply));
    }

    /// Sends the replies in as few frames as `page` allows. See [`ReplyBatch::pack`].
    pub fn send_all(&self, replies: Vec<Reply>, page: usize) {
        let pack = if self.coordinator.is_bundled { ReplyBatch::pack_all } else { ReplyBatch::pack };
        pack(self.attempt, replies, page).into_iter().for_each(|frame| self.send_frame(frame));
    }

    fn send_frame(&self, frame: Frame) {
        // A cancelled scan may have stopped short, so nothing that it found may leave the node.
        if !self.is_cancelled() {
            self.replies.send(self.coordinator, frame);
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
                self.has_reported.store(true, Ordering::Relaxed);
                self.channel.send(report);
            }
        }
    }

    fn report_seeds(&self, seeds: &mut dyn Iterator<Item = Score>) {
        let report = self.reports.then(|| self.channel.scan.lock().report_seeds(seeds)).flatten();
        report.into_iter().for_each(|report| self.channel.send(report));
    }

    fn seed(&self) -> u32 {
        if self.reports { self.channel.scan.lock().seed() } else { 0 }
    }

    fn last_cutoff(
        &self,
        best: &mut dyn Iterator<Item = Score>,
        unread: usize,
    ) -> Option<BoxFuture<'static, ()>> {
        let least_unread = if self.has_reported.load(Ordering::Relaxed) { 1 } else { READS_WORTH_A_WAIT };
        if !self.reports || unread < least_unread {
            return None;
        }
        let report = self.channel.scan.lock().last_report(best)?;
        self.channel.send(report);
        let channel = self.channel.clone();
        let for_ticks = if channel.coordinator.is_bundled { WAIT_FOR_TICKS } else { Duration::ZERO };
        let wait = self.began.elapsed().clamp(SHORTEST_WAIT, LONGEST_WAIT) + for_ticks;
        let since = Instant::now();
        Some(Box::pin(async move {
            _ = timeout(wait, channel.has_last_cutoff.notified()).await;
            *channel.waited_for_cutoff.lock() = since.elapsed();
        }))
    }

    fn is_cancelled(&self) -> bool {
        self.channel.is_cancelled()
    }
}
