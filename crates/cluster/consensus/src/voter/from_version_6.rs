//! Up to cluster version 6, a cluster of one could grow. So a log of that time which names one voter may be an old copy,
//! and its node gives the others time to call before it goes on alone.

use std::time::Duration;

use tideline_model::Version;
use tokio::time::{Instant, sleep};

use super::found::called_by;
use super::{SURVEY_TIMEOUT, Voter};
use crate::liveness::CUT_OFF_AFTER;

/// A node whose vote has been moved is called only when the leader next tells the silent nodes who the members are.
const LISTENING: Duration =
    CUT_OFF_AFTER.saturating_add(SURVEY_TIMEOUT).saturating_add(Duration::from_secs(1));
/// A leader takes up to about ten seconds to tell a silent voter who the members are. A caller that has not done
/// so by this time is a former voter.
const LISTENING_IF_CALLED: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(50);

impl Voter {
    /// Returns once this node has met another voter, or may take itself for the only one. A node without marks that
    /// has been called never may, unless it is forced.
    pub(super) async fn listen_if_it_may_have_grown(&self) {
        if !self.votes_alone_below(Version::V7).await {
            return;
        }
        let began = Instant::now();
        let contacts = self.context.contacts();
        while self.context.contacts() == contacts && !self.progress.lock().is_forced {
            let caller = self.founder.lock().caller;
            let reason = match caller {
                // The recovery asks this one. A call through a relay seems to come from this node itself.
                Some(node) if node != self.context.me && contacts.contains(&node) => return,
                None if began.elapsed() < LISTENING => "a moment, in case another node calls".into(),
                Some(node) if began.elapsed() < LISTENING_IF_CALLED || self.is_new() => called_by(node),
                _ => return,
            };
            self.progress.lock().waiting_for = Some(reason);
            sleep(PAUSE).await;
        }
    }
}
