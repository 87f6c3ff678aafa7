//! Keeps no more searches at work than can end in time. The others wait at the door, or are refused
//! before they cost any shard anything.

mod gate;
mod history;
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

use gate::{Gate, Turn};
use pool::Pool;
pub(crate) use pool::Report;
use throttle::Rule;

use crate::requests::Call;

/// The least time between two of a node's reports to its pool.
const REPORT_PACE: Duration = Duration::from_millis(150);
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);
/// For how long a keeper that didn't answer is left to the next in line.
const KEEPER_PASSED_OVER: Duration = Duration::from_secs(10);

pub(crate) struct Admission {
    pub goal: Duration,
    gate: Mutex<Gate>,
    /// Used only while this node is a keeper.
    pool: Mutex<Pool>,
    news: Notify,
}

/// Counts one search, at the door or at work, until it is dropped.
pub(crate) struct Place<'a> {
    admission: &'a Admission,
    /// Its number and when it began, once it has.
    began: Option<(u64, Instant)>,
    pub is_served: bool,
}

impl Admission {
    pub fn start(goal: Duration, network: Arc<dyn Network>, log: Arc<Log>) -> Arc<Self> {
        let (gate, pool) = (Gate::new(goal, Instant::now()).into(), Pool::new(goal, Instant::now()).into());
        let admission = Arc::new(Self { goal, gate, pool, news: Notify::new() });
        tokio::spawn(admission.clone().keep_reporting(network, log));
        admission
    }

    /// Waits until there is room for one more search at work, or fails with `overloaded`.
    pub async fn admit(&self, random: u64) -> Result<Place<'_>> {
        let (came, luck) = (Instant::now(), f32::from(random as u16) / 65_536.0);
        let is_taken = self.gate.lock().take_in(came, luck);
        self.news.notify_one();
        if !is_taken {
            return Err(self.refusal());
        }
        let mut place = Place { admission: self, began: None, is_served: false };
        while place.began.is_none() {
            let turn = self.gate.lock().turn(Instant::now(), came.elapsed());
            self.news.notify_one();
            match turn {
                Turn::Begin(number) => place.began = Some((number, Instant::now())),
                Turn::Wait(time) => sleep(time).await,
                Turn::Refused => return Err(self.refusal()),
            }
        }
        Ok(place)
    }

    pub fn waiting(&self) -> usize {
        self.gate.lock().present().waiting as usize
    }

    pub fn is_shedding(&self) -> bool {
        self.gate.lock().is_shedding(Instant::now())
    }

    fn refusal(&self) -> Error {
        let message = format!("the cluster is too busy to answer one more search within {:?}", self.goal);
        Error::new(ErrorCode::Overloaded, message)
    }

    pub fn take_report(&self, from: NodeId, report: Report) -> Rule {
        self.pool.lock().take_report(Instant::now(), from, report)
    }

    async fn keep_reporting(self: Arc<Self>, network: Arc<dyn Network>, log: Arc<Log>) {
        let mut failed: Option<(NodeId, Instant)> = None;
        loop {
            self.news.notified().await;
            let report = self.gate.lock().take_report(Instant::now());
            let passed_over =
                failed.filter(|(_, at)| at.elapsed() < KEEPER_PASSED_OVER).map(|(node, _)| node);
            let is_fit = |&node: &NodeId| log.seems_alive(node) && passed_over != Some(node);
            let nodes = Vec::from_iter(log.ledger().nodes().map(|node| node.spec.id));
            let keeper = pool::fellows(network.me(), &nodes).find(is_fit);
            if let Some((report, keeper)) = report.zip(keeper) {
                match network.ask(keeper, Service::Search, &Call::Report(report), REPORT_TIMEOUT).await {
                    Ok(rule) => self.gate.lock().take_rule(Instant::now(), rule),
                    Err(_) => failed = Some((keeper, Instant::now())),
                }
            }
            sleep(REPORT_PACE).await;
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut gate = self.admission.gate.lock();
        match self.began {
            Some((number, began)) => {
                gate.end(Instant::now(), number, self.is_served.then(|| began.elapsed()))
            }
            None => gate.give_up(),
        }
        self.admission.news.notify_one();
    }
}
