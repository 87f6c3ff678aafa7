//! Reads a collection's idempotency keys for a backup, and a key's answer for a retry. Only voters hold them.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use tideline_model::{CollectionId, Result, Snapshot};
use tideline_state::{Commit, IdempotencyHash, KeptAnswer, KeptKey};

use crate::Log;
use crate::message::{AnswerWanted, FoundAnswer, KeysWanted, LogRequest};

const TIMEOUT: Duration = Duration::from_secs(5);

impl Log {
    /// The next page of keys after the hash `after`, which is empty at the end. It is no older than this
    /// node's cluster state.
    pub async fn keys(
        &self,
        collection: CollectionId,
        after: Option<IdempotencyHash>,
    ) -> Result<Vec<KeptKey>> {
        let wanted = KeysWanted { position: self.cluster_state().position(), collection, after };
        let mut voters = Vec::from_iter(self.status().voters);
        voters.sort_by_key(|&node| (node != self.context.me, !self.seems_alive(node)));
        for node in voters {
            let page = match node == self.context.me {
                true => self.own_keys(wanted).await,
                false => self.context.ask(node, LogRequest::Keys(wanted), TIMEOUT).await.ok().flatten(),
            };
            if let Some(page) = page {
                return Ok(page);
            }
        }
        Err(self.no_quorum())
    }

    /// Those of an archive's keys that the collection doesn't have, as it does when it is opened, or a restore is repeated.
    /// In the log the others would take as much memory again. It is quickest for a page of [`Self::keys`].
    pub async fn new_keys_among(&self, collection: CollectionId, keys: Vec<KeptKey>) -> Result<Vec<KeptKey>> {
        let mut new = BTreeMap::from_iter(keys.into_iter().map(|key| (key.hash, key)));
        let mut next = new.keys().next().copied();
        while let Some(IdempotencyHash(first)) = next {
            let before =
                u128::from_be_bytes(first).checked_sub(1).map(|it| IdempotencyHash(it.to_be_bytes()));
            let page = self.keys(collection, before).await?;
            for known in &page {
                let is_same = |it: &KeptKey| {
                    (it.digest, it.number, &it.answer) == (known.digest, known.number, &known.answer)
                };
                if new.get(&known.hash).is_some_and(is_same) {
                    new.remove(&known.hash);
                }
            }
            next = page.last().and_then(|last| Some(*new.range((Excluded(last.hash), Unbounded)).next()?.0));
        }
        Ok(new.into_values().collect())
    }

    /// The answer that is kept with the key `name`, if it has one. A commit with that key must have had the outcome `number`.
    pub async fn answer(&self, id: CollectionId, name: &str, number: Snapshot) -> Result<Option<KeptAnswer>> {
        let cluster_state = self.cluster_state();
        let inherited_keys = cluster_state.inherited_keys(cluster_state.collection_by_id(id)?, name);
        let key = IdempotencyHash::chosen(id, name);
        let keyed = Box::new(Commit { collection: id, key, inherited_keys, ..Commit::default() });
        let wanted = AnswerWanted { keyed, number };
        // The leader is the one voter that is sure to have applied the commit.
        let (mut voters, leader) = (Vec::from_iter(self.status().voters), self.leader());
        voters.sort_by_key(|&node| (node != self.context.me, Some(node) != leader, !self.seems_alive(node)));
        for node in voters {
            let found = match node == self.context.me {
                true => Some(self.own_answer(wanted.clone()).await),
                false => self.context.ask(node, LogRequest::Answer(wanted.clone()), TIMEOUT).await.ok(),
            };
            if let Some(FoundAnswer::OfKey(answer)) = found {
                return Ok(answer);
            }
        }
        Err(self.no_quorum())
    }

    pub(crate) async fn own_answer(&self, wanted: AnswerWanted) -> FoundAnswer {
        let Some(voter) = self.voter.get() else { return FoundAnswer::UnknownKey };
        voter.kept_answer(wanted).await.unwrap_or(FoundAnswer::UnknownKey)
    }

    pub(crate) async fn own_keys(&self, wanted: KeysWanted) -> Option<Vec<KeptKey>> {
        self.voter.get()?.keys(wanted).await
    }
}
