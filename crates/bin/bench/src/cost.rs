//! Closed-loop measurements, in which each client waits for one answer before it sends the next
//! search. They hide queueing delay, so they are used only to estimate a rate and to measure CPU
//! cost, never latency.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::Bench;
use crate::traffic::{RateStep, Traffic};
use crate::workload::Class;

const WARM_UP: Duration = Duration::from_secs(3);
const WARM_UP_SEARCHES_PER_CORE: f64 = 4.0;
const MAX_WARM_UP_SEARCHES_AT_ONCE: usize = 512;
/// How many searches of one class run at once. This is fixed because searches share scans, so their
/// CPU cost depends on it.
pub const CLASS_SEARCHES_AT_ONCE: usize = 16;

/// The searches a second that the cluster answers when it is kept busy. This also warms it up.
pub async fn saturated_rate(traffic: &Arc<Traffic>, cores: f64) -> Result<f64> {
    let at_once = ((cores * WARM_UP_SEARCHES_PER_CORE).ceil() as usize).min(MAX_WARM_UP_SEARCHES_AT_ONCE);
    let start = Instant::now();
    let answered = keep_busy(traffic, None, at_once, WARM_UP).await?;
    ensure!(answered > 0, "the cluster answered no search in time while warming up");
    Ok(answered as f64 / start.elapsed().as_secs_f64())
}

/// Runs `clients` in a closed loop, with the writes going on. Returns the searches a second, and
/// the CPU seconds of all nodes for one search. A warm-up of a quarter of the time opens the
/// connections, and is not counted.
pub async fn closed_loop(traffic: &Arc<Traffic>, clients: usize) -> Result<(f64, Option<f64>)> {
    let Bench { target, step, .. } = &traffic.bench;
    keep_busy(traffic, None, clients, *step / 4).await?;
    let before = target.cpu().await;
    let start = Instant::now();
    let writes = tokio::spawn(traffic.clone().offer_writes(start));
    let answered = keep_busy(traffic, None, clients, *step).await? as f64;
    let rate = answered / start.elapsed().as_secs_f64();
    let cpu_seconds = target.cpu().await.seconds_since(&before);
    ensure!(answered > 0.0, "the cluster answered no search in time");
    ensure!(writes.await??.iter().all(Result::is_ok), "writes failed, so the searches had it too easy");
    Ok((rate, cpu_seconds.map(|seconds| seconds / answered)))
}

/// The CPU seconds, over all nodes, of one search of each class in `step`. A process's CPU time
/// can't be attributed to the searches of a mix, so each class runs alone for a moment.
pub async fn cpu_by_class(traffic: &Arc<Traffic>, step: &RateStep) -> Result<BTreeMap<Class, f64>> {
    let target = &traffic.bench.target;
    let time = traffic.bench.class_time;
    let mut costs = BTreeMap::new();
    if time.is_zero() {
        return Ok(costs);
    }
    for class in step.searches.iter().map(|search| search.class).collect::<BTreeSet<_>>() {
        let before = target.cpu().await;
        let answered = keep_busy(traffic, Some(class), CLASS_SEARCHES_AT_ONCE, time).await?;
        if let Some(seconds) = target.cpu().await.seconds_since(&before).filter(|_| answered > 0) {
            costs.insert(class, seconds / answered as f64);
        }
    }
    Ok(costs)
}

/// Keeps `at_once` searches in flight for `time`, and returns how many were answered.
async fn keep_busy(
    traffic: &Arc<Traffic>,
    only: Option<Class>,
    at_once: usize,
    time: Duration,
) -> Result<usize> {
    let deadline = Instant::now() + time;
    let mut users = JoinSet::new();
    for _ in 0..at_once {
        let traffic = traffic.clone();
        users.spawn(async move {
            let mut answered = 0;
            while Instant::now() < deadline {
                answered += usize::from(traffic.search_now(only).await?.outcome.is_ok());
            }
            anyhow::Ok(answered)
        });
    }
    users.join_all().await.into_iter().sum()
}
