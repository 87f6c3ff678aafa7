//! Repeats a command's work on a timer.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tideline_cli::stop_signal;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, timeout};

/// A revocation or a drop waits no longer than this for a backup that is being made or taken.
const CHORE_EVERY: Duration = Duration::from_secs(2);

/// What a round has to tell.
#[derive(Default)]
pub struct Round {
    /// Each is printed when it first occurs, and not again while it lasts.
    pub troubles: BTreeSet<String>,
    pub is_last: bool,
}

pub fn parse_interval(text: &str) -> Result<Duration> {
    let time = humantime::parse_duration(text)?;
    anyhow::ensure!(!time.is_zero(), "it must be above zero");
    Ok(time)
}

/// Begins a round every so often, until one is the last or a signal comes. An error is one more trouble, since a node or
/// the archive may be back by the next round.
pub async fn repeat_every(time: Duration, mut round: impl AsyncFnMut() -> Result<Round>) -> Result<()> {
    let (stop, mut timer, mut told) = (stop_signal()?, interval(time), BTreeSet::new());
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let rounds = async {
        loop {
            timer.tick().await;
            let failed = |error| Round { troubles: [format!("{error:#}")].into(), is_last: false };
            let Round { troubles, is_last } = round().await.unwrap_or_else(failed);
            troubles.difference(&told).for_each(|trouble| eprintln!("{trouble}"));
            if troubles.is_empty() && !told.is_empty() {
                eprintln!("all is well again");
            }
            told = troubles;
            if is_last {
                return;
            }
        }
    };
    tokio::select! {
        () = rounds => {}
        () = stop => {}
    }
    Ok(())
}

/// Does a short chore before some work, and again now and then for as long as that takes. No chore is cut short.
pub async fn before_and_during<T>(work: impl Future<Output = T>, mut chore: impl AsyncFnMut()) -> T {
    chore().await;
    let end = Notify::new();
    let chores = async {
        while timeout(CHORE_EVERY, end.notified()).await.is_err() {
            chore().await;
        }
    };
    tokio::join!(async { (work.await, end.notify_one()).0 }, chores).0
}
