//! Finds the root of a scope's hash chains, for a receipt.
//!
//! The cluster state has room for only so many chains. Those of any further scope are computed from its history on the
//! shards, when this node first needs them, and are then kept up to date from the log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_model::scope_chain::{Chains, Event, Ledger, ScopeChains, ScopeId, ScopeKeys, ScopeRoot};
use tideline_model::{CollectionId, Digest, Error, ErrorCode, Result, Snapshot, Value};
use tideline_node::Node;
use tideline_scheduler::Lane;
use tideline_state::Collection;
use tokio::sync::{Mutex, Semaphore};

/// Beyond so many scopes, the half that is quickest to read again is forgotten.
const MOST_KEPT: usize = 4096;
pub const SCOPES_AT_ONCE: usize = 32;
const SHARDS_AT_ONCE: usize = 32;

pub struct ScopeRoots {
    node: Arc<Node>,
    kept: parking_lot::Mutex<BTreeMap<(CollectionId, ScopeId), Slot>>,
    readings: Arc<Semaphore>,
}

/// It is locked while its scope is being read.
type Slot = Arc<Mutex<Option<Computed>>>;

struct Computed {
    keys: Arc<ScopeKeys>,
    /// The collection's hash chain after the last write that `chains` have.
    through: Digest,
    chains: Chains,
    events_read: usize,
}

impl ScopeRoots {
    pub fn new(node: Arc<Node>) -> Self {
        Self { node, kept: Default::default(), readings: Arc::new(Semaphore::new(SCOPES_AT_ONCE)) }
    }

    /// There is none without a scope, or for a snapshot from before the collection had chains.
    pub async fn root(
        &self,
        name: &str,
        scope: Option<Value>,
        snapshot: Snapshot,
        within: Duration,
    ) -> Result<Option<ScopeRoot>> {
        let Some(value) = scope else { return Ok(None) };
        let Some((collection, all)) = self.with_chains(name, snapshot) else { return Ok(None) };
        let scope = ScopeId::of(&value);
        if all.covers(scope) {
            return Ok(Some(all.root(scope, snapshot.max(collection.last_write), all.of_scope(scope))));
        }
        // Boxed, it adds nothing to the memory of other searches.
        Box::pin(tokio::time::timeout(within, self.compute(&collection, value, snapshot))).await.map_err(
            |_| {
                let message =
                    "the request ran past its deadline while this node was hashing its scope, which goes on";
                Error::new(ErrorCode::Incomplete, message)
            },
        )?
    }

    fn with_chains(&self, name: &str, snapshot: Snapshot) -> Option<(Arc<Collection>, Arc<ScopeChains>)> {
        let collection = self.node.log.cluster_state().collection(name).ok()?.clone();
        let chains = collection.scope_chains.clone()?;
        (!collection.is_restoring && chains.have_roots_at(snapshot)).then_some((collection, chains))
    }

    async fn compute(
        &self,
        asked: &Collection,
        value: Value,
        snapshot: Snapshot,
    ) -> Result<Option<ScopeRoot>> {
        let scope = ScopeId::of(&value);
        let mut slot = self.slot((asked.id, scope)).lock_owned().await;
        // The slot may have moved past `asked` while it was locked.
        let Some((collection, all)) =
            self.with_chains(&asked.name, snapshot).filter(|it| it.0.id == asked.id)
        else {
            return Ok(None);
        };
        let at = snapshot.max(collection.last_write);
        if let Some(it) = slot.as_mut().filter(|it| it.keys == all.keys && !all.covers(scope))
            && (it.through == collection.chain || all.advance(scope, it.through, &mut it.chains))
        {
            it.through = collection.chain;
            return Ok(Some(it.root(&all, scope, at)));
        }
        let turn = self.readings.clone().acquire_owned().await.expect("the semaphore is never closed");
        let node = self.node.clone();
        // It has a task of its own, so that a scope which takes longer than any one request is read all the same.
        let task = tokio::spawn(async move {
            let _turn = turn;
            let computed = read(&node, &collection, &all.keys, &value).await?;
            Ok(Some(slot.insert(computed).root(&all, scope, at)))
        });
        task.await
            .map_err(|_| Error::new(ErrorCode::Incomplete, "this node has stopped hashing the scope"))?
    }

    fn slot(&self, key: (CollectionId, ScopeId)) -> Slot {
        let mut kept = self.kept.lock();
        if kept.len() >= MOST_KEPT {
            let size = |slot: &Slot| Some(slot.try_lock().ok()?.as_ref().map_or(0, |it| it.events_read));
            let mut idle = Vec::from_iter(kept.iter().filter_map(|(&key, slot)| Some((size(slot)?, key))));
            idle.sort_unstable();
            idle.iter().take(MOST_KEPT / 2).for_each(|(_, key)| _ = kept.remove(key));
        }
        kept.entry(key).or_default().clone()
    }
}

impl Computed {
    fn root(&self, all: &ScopeChains, scope: ScopeId, at: Snapshot) -> ScopeRoot {
        all.root(scope, at, self.chains.iter().map(|(&id, &chain)| (id, chain)))
    }
}

async fn read(
    node: &Node,
    collection: &Collection,
    keys: &Arc<ScopeKeys>,
    scope: &Value,
) -> Result<Computed> {
    let last_write = collection.last_write;
    let of_shard =
        |(shard, _)| node.replication.events_of_scope(collection, (shard, last_write), keys, scope).boxed();
    let shards = Vec::from_iter(collection.shards_with_refs().map(of_shard));
    let mut pages = stream::iter(shards).flatten_unordered(SHARDS_AT_ONCE).boxed();
    let (mut ledger, mut events_read, mut held) = (Ledger::new(keys.since), 0, Vec::new());
    while let Some(events) = pages.try_next().await? {
        // Each has its write's number too, in a list that grows by doubling.
        held.push(node.env.memory.reserve_for_history((3 * size_of::<Event>() * events.len()) as u64)?);
        events_read += events.len();
        let add = move || {
            events.into_iter().for_each(|(number, chain, event)| ledger.add(number, chain, event));
            ledger
        };
        ledger = node.env.compute_in(Lane::Long, add).await;
    }
    let finish = move || ledger.chains_as_of([last_write].into()).remove(&last_write).unwrap_or_default();
    let chains = node.env.compute_in(Lane::Long, finish).await;
    Ok(Computed { keys: keys.clone(), through: collection.chain, chains, events_read })
}
