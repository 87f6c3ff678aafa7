//! Refuses searches that could only be answered late, before they cost any shard anything.

#[cfg(test)]
mod model;
mod pool;
mod throttle;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_consensus::Log;
use tideline_model::{Error, ErrorCode, NodeId, Result};
use tideline_wire::{Network, Service};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub(crate) use pool::Report;
use pool::{Gate, Pool};

use crate::requests::Call;

/// The least time between two of a node's reports to its pool.
const REPORT_PACE: Duration = Duration::from_millis(150);
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// For how long a keeper that didn't answer is left to the next in line.
const KEEPER_PASSED_OVER: Duration = Duration::from_secs(10);

pub(crate) struct Admission {
    goal: Duration,
    gate: Mutex<Gate>,
    /// Used only while this node is a keeper.
    pool: Mutex<Pool>,
    news: Notify,
}

/// Counts one search as at work until it is dropped.
pub(crate) struct Working<'a> {
    admission: &'a Admission,
    began: Option<Instant>,
}

impl Admission {
    pub fn start(goal: Duration, network: Arc<dyn Network>, log: Arc<Log>) -> Arc<Self> {
        let (gate, pool) = (Gate::new(goal, Instant::now()).into(), Pool::new(goal, Instant::now()).into());
        let admission = Arc::new(Self { goal, gate, pool, news: Notify::new() });
        tokio::spawn(admission.clone().keep_reporting(network, log));
        admission
    }

    /// Fails with `overloaded`.
    pub fn admit(&self, random: u64) -> Result<Working<'_>> {
        self.news.notify_one();
        let luck = f32::from(random as u16) / 65_536.0;
        if !self.gate.lock().admit(Instant::now(), luck) {
            let message = format!("the cluster is too busy to answer one more search within {:?}", self.goal);
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        Ok(Working { admission: self, began: None })
    }

    pub fn take_report(&self, from: NodeId, report: Report) -> f32 {
        self.pool.lock().take_report(Instant::now(), from, report)
    }

    async fn keep_reporting(self: Arc<Self>, network: Arc<dyn Network>, log: Arc<Log>) {
        let mut failed: Option<(NodeId, Instant)> = None;
        loop {
            self.news.notified().await;
            let report = self.gate.lock().take_report();
            let passed_over =
                failed.filter(|(_, at)| at.elapsed() < KEEPER_PASSED_OVER).map(|(node, _)| node);
            let is_fit = |&node: &NodeId| log.seems_alive(node) && passed_over != Some(node);
            let nodes = Vec::from_iter(log.ledger().nodes().map(|node| node.spec.id));
            let keeper = pool::fellows(network.me(), &nodes).find(is_fit);
            if let Some((report, keeper)) = report.zip(keeper) {
                match network.ask(keeper, Service::Search, &Call::Report(report), REPORT_TIMEOUT).await {
                    Ok(share) => self.gate.lock().take_share(Instant::now(), share),
                    Err(_) => failed = Some((keeper, Instant::now())),
                }
            }
            sleep(REPORT_PACE).await;
        }
    }
}

impl Working<'_> {
    /// Called once the search has its snapshot. A wait for a leader is no sign that demand is too high.
    pub fn start_clock(&mut self) {
        self.began = Some(Instant::now());
    }
}

impl Drop for Working<'_> {
    fn drop(&mut self) {
        let is_late = self.began.is_some_and(|began| began.elapsed() > self.admission.goal);
        self.admission.gate.lock().end(Instant::now(), is_late);
        self.admission.news.notify_one();
    }
}
