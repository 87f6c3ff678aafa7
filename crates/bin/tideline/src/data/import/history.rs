//! Tells whether a collection still has the writes of an interrupted import.
//!
//! Its uid doesn't show that. A forced recovery keeps the uid and may lose acknowledged writes, and so does a copy
//! of the whole cluster.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_api::{Attribute, FilterBody, SearchRequest};
use tideline_model::Snapshot;

use crate::data::Remote;

/// The hash chain of all of a collection's writes up to a snapshot.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Chain {
    pub snapshot: Snapshot,
    hash: String,
}

/// Reads a collection's hash chain from the receipts of searches that match nothing.
#[derive(Clone)]
pub struct History {
    remote: Arc<Remote>,
    /// A key with scopes must name one. The chain is the same for all.
    scope: Option<Attribute>,
}

impl History {
    /// Returns `None` if the API key can't search the collection at its latest snapshot.
    pub async fn open(remote: Arc<Remote>, latest: Snapshot) -> Option<Self> {
        let scope = remote.key().await.ok()?.scopes.and_then(|scopes| scopes.into_iter().next());
        let history = Self { remote, scope };
        history.chain_at(latest).await.map(|_| history)
    }

    /// Returns `None` after any failure, since a chain only spares a resumed run some work.
    pub async fn chain_at(&self, snapshot: Snapshot) -> Option<Chain> {
        let (filter, scope) = (Some(FilterBody::Or(Vec::new())), self.scope.clone());
        let request =
            SearchRequest { k: Some(1), filter, scope, snapshot: Some(snapshot), ..Default::default() };
        Some(Chain { snapshot, hash: self.remote.search(&request).await.ok()?.receipt.chain })
    }

    pub async fn includes(&self, chain: &Chain) -> bool {
        self.chain_at(chain.snapshot).await.as_ref() == Some(chain)
    }
}
