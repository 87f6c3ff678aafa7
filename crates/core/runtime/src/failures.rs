//! Collects the errors of background tasks, which have no client to return them to.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode};
use tokio::time::Instant;

/// Errors of one kind are logged as a warning at most this often, because thousands of replicas may each
/// retry twice a second.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Logs and counts a node's background errors. Clones share the counts.
#[derive(Clone, Default)]
pub struct Failures(Arc<Mutex<BTreeMap<Kind, Record>>>);

/// What a task was doing, and why it failed.
type Kind = (&'static str, ErrorCode);

#[derive(Default)]
struct Record {
    count: u64,
    logged_at: Option<Instant>,
}

impl Failures {
    /// Counts and logs an error. `task` is a word such as `merge`, and becomes the label of a metric.
    pub fn report(&self, task: &'static str, error: &Error) {
        let mut records = self.0.lock();
        let record = records.entry((task, error.code)).or_default();
        record.count += 1;
        if record.logged_at.is_some_and(|at| at.elapsed() < LOG_INTERVAL) {
            tracing::debug!(task, %error, "a background task failed");
            return;
        }
        record.logged_at = Some(Instant::now());
        tracing::warn!(task, %error, code = ?error.code, count = record.count, "a background task failed");
    }

    /// How often each task has failed with each code since the node started.
    pub fn counts(&self) -> BTreeMap<Kind, u64> {
        self.0.lock().iter().map(|(&kind, record)| (kind, record.count)).collect()
    }
}
