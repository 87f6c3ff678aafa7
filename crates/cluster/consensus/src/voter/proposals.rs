//! Lets the copies of one commit share its entries in the log.
//!
//! A node sends a slow commit again by other routes. If the log itself is what is slow, an entry for each copy would
//! multiply its work just when it has too much.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tideline_model::NodeId;
use tideline_state::{Outcome, Ticket};
use tokio::sync::OnceCell;

/// The leader's term, and the ticket's sender, session and number.
type Key = (u64, NodeId, u64, u64);

/// The commits that are under way.
#[derive(Default)]
pub struct Proposals(Mutex<BTreeMap<Key, Arc<OnceCell<Vec<Outcome>>>>>);

impl Proposals {
    /// Returns the outcomes of another copy that is under way. If there is none, or it fails, this runs `propose`.
    pub async fn share<E>(
        &self,
        (term, ticket): (u64, Ticket),
        propose: impl Future<Output = Result<Vec<Outcome>, E>>,
    ) -> Result<Vec<Outcome>, E> {
        let key = (term, ticket.sender, ticket.session, ticket.number);
        let _leaving = Leaving(self, key);
        let outcomes = self.0.lock().entry(key).or_default().clone();
        outcomes.get_or_try_init(|| propose).await.cloned()
    }
}

/// Forgets a commit when its last copy ends or is cancelled.
struct Leaving<'a>(&'a Proposals, Key);

impl Drop for Leaving<'_> {
    fn drop(&mut self) {
        let mut all = self.0.0.lock();
        if all.get(&self.1).is_some_and(|outcomes| Arc::strong_count(outcomes) == 1) {
            all.remove(&self.1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tideline_model::Snapshot;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_copy_is_proposed_only_if_the_one_before_it_fails() {
        let proposals = Proposals::default();
        let copy = async |number, result: Result<u64, ()>| {
            let propose = async {
                tokio::time::sleep(Duration::from_millis(10)).await;
                result.map(|at| vec![Ok(Snapshot(at))])
            };
            let ticket = Ticket { sender: NodeId(1), session: 1, number, oldest: 0, digest: None };
            proposals.share((1, ticket), propose).await.map(|outcomes| outcomes[0].clone().unwrap().0)
        };
        let results = tokio::join!(biased; copy(1, Err(())), copy(1, Ok(7)), copy(1, Ok(8)), copy(2, Ok(9)));
        assert_eq!(results, (Err(()), Ok(7), Ok(7), Ok(9)));
        assert!(proposals.0.lock().is_empty());
    }
}
