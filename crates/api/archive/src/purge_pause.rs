//! Has the nodes put off a collection's purges, while a backup that they keep overtaking catches up.

use std::time::Duration;

use tokio::sync::Mutex;

use crate::copier::Copier;
use crate::plan::make_purges_wait;
use crate::wire::{Plan, PurgesWait};

/// The nodes forget a request after ten seconds.
const RENEW_EVERY: Duration = Duration::from_secs(2);

pub struct PurgePause<'a> {
    copier: &'a Copier<'a>,
    /// It is locked while a request is on its way, so that no renewal comes after the pause has ended.
    asked: Mutex<PurgesWait>,
}

impl<'a> PurgePause<'a> {
    pub fn new(copier: &'a Copier<'a>) -> Self {
        Self { copier, asked: Mutex::new(PurgesWait::No) }
    }

    /// Returns a new plan, unless the request has failed or the collection has been replaced.
    pub async fn set(&self, wait: PurgesWait) -> Option<Plan> {
        let mut asked = self.asked.lock().await;
        *asked = wait;
        self.ask(wait).await
    }

    pub async fn keep_up_during<T>(&self, work: impl Future<Output = T>) -> T {
        let renew = async {
            loop {
                tokio::time::sleep(RENEW_EVERY).await;
                let asked = self.asked.lock().await;
                if *asked == PurgesWait::UntilCaughtUp {
                    self.ask(*asked).await;
                }
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = renew => never,
        }
    }

    async fn ask(&self, wait: PurgesWait) -> Option<Plan> {
        let Copier { nodes, writer, plan: first, .. } = self.copier;
        let plan = make_purges_wait(nodes, writer.collection, writer.archive, wait).await;
        plan.filter(|it| it.history == first.history)
    }
}
