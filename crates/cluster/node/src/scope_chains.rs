//! Begins the hash chains of a collection's scopes, and gives an older collection's their bases.
//!
//! From the beginning on, every write extends the chains. Meanwhile the leader has the shards hash what each scope
//! held at the beginning, and commits the sums. Receipts get roots only once all of those are in the log. If a base
//! were signed only when a package is made, the operator could choose a scope's old documents after a dispute began.
//!
//! The leader also mends the scopes that were given up for lack of room, by building their chains from their histories.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_consensus::Log;
use tideline_model::scope_chain::{
    Chain, ChainId, Link, Replay, ScopeId, ScopeKeys, ScopePage, Tracer, events_of_document,
};
use tideline_model::{CollectionId, Digest, NodeId, Result, Snapshot, Value};
use tideline_replication::{Replication, ScopeQuestion};
use tideline_runtime::{Charge, Env, Purpose};
use tideline_scheduler::Lane;
use tideline_state::{Collection, Command, Refusal, ScopeCommand, ShardRef};
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const SCOPES_PER_COMMAND: usize = 256;
const SHARDS_AT_ONCE: usize = 32;
const SCOPES_AT_ONCE: usize = 8;
/// A scope that is busy or too large is read again and again, so the pauses are this many times as long as the tries.
const PAUSE_PER_MENDING: u32 = 4;

#[derive(Clone)]
pub(crate) struct ScopeChainer {
    pub env: Env,
    pub log: Arc<Log>,
    pub replication: Arc<Replication>,
}

impl ScopeChainer {
    pub async fn run(self, me: NodeId) {
        futures::join!(self.keep_completing(me), self.keep_mending(me));
    }

    fn pause(&self) -> Duration {
        LOOK_EVERY * self.log.cluster_state().rounds_for_each_sweep()
    }

    async fn keep_mending(&self, me: NodeId) {
        loop {
            let (began, cluster_state) = (Instant::now(), self.log.cluster_state());
            let is_due =
                |it: &&Arc<Collection>| cluster_state.has_scopes_to_mend(it) && self.log.leader() == Some(me);
            for collection in Vec::from_iter(cluster_state.collections().filter(is_due)) {
                if let Err(error) = Box::pin(self.mend(collection.id)).await {
                    self.env.failures.report("chain_scopes", &error.within(&collection.name));
                }
            }
            drop(cluster_state);
            sleep(self.pause() + PAUSE_PER_MENDING * began.elapsed()).await;
        }
    }

    async fn keep_completing(&self, me: NodeId) {
        loop {
            sleep(self.pause()).await;
            if self.log.leader() != Some(me) {
                continue;
            }
            let cluster_state = self.log.cluster_state();
            let is_incomplete = |it: &&Arc<Collection>| {
                cluster_state.lacks_scope_chains(it)
                    || cluster_state.lacks_mask_key(it) && it.require_writable().is_ok()
            };
            for collection in cluster_state.collections().filter(is_incomplete) {
                if let Err(error) = self.complete(collection.id).await {
                    self.env.failures.report("chain_scopes", &error.within(&collection.name));
                }
            }
        }
    }

    /// Begins the chains if the collection lacks them, and returns it as it is then. One without scopes gets only a secret.
    pub async fn begin(&self, id: CollectionId) -> Result<Arc<Collection>> {
        let cluster_state = self.log.cluster_state();
        let collection = cluster_state.collection_by_id(id)?;
        if collection.scope_chains.is_none() && cluster_state.lacks_scope_chains(collection) {
            let secret = self.new_secret();
            self.log.commit(Command::ScopeChains(id, ScopeCommand::Begin { secret })).await??;
        } else if cluster_state.lacks_mask_key(collection) && collection.require_writable().is_ok() {
            let key = self.new_secret();
            self.log.commit(Command::ScopeChains(id, ScopeCommand::BeginMask { key })).await??;
        }
        self.log.cluster_state().collection_by_id(id).cloned()
    }

    pub fn new_secret(&self) -> Digest {
        let halves = [(); 2].map(|()| self.replication.writer.salt().to_le_bytes());
        Digest::of(halves.as_flattened())
    }

    async fn complete(&self, id: CollectionId) -> Result<()> {
        let collection = self.begin(id).await?;
        let Some(chains) = collection.scope_chains.as_ref().filter(|it| !it.has_bases) else { return Ok(()) };
        // An earlier leader may have done some.
        let lacks_base = |scope: ScopeId| {
            chains.covers(scope) && chains.of_scope(scope).all(|(_, chain)| chain.base == Digest::default())
        };
        let (keys, mut after) = (&chains.keys, None);
        loop {
            let mut scopes = self.scopes_after(&collection, keys.since, after).await?;
            let mut bases = Vec::new();
            for value in scopes.iter().filter(|value| lacks_base(ScopeId::of(value))) {
                let based = self.chains_of_scope(&collection, (keys, keys.since), value).await?;
                bases.extend(based.iter().map(|&(id, chain)| Link(ScopeId::of(value), id, chain.base)));
            }
            let is_last = scopes.len() < SCOPES_PER_COMMAND;
            let command = ScopeCommand::SetBases { since: keys.since, bases, is_last };
            self.log.commit(Command::ScopeChains(id, command)).await??;
            if is_last {
                tracing::info!(collection = %collection.name, "scoped receipts can be disclosed from now on");
                return Ok(());
            }
            after = scopes.pop();
        }
    }

    /// Builds the chains of each scope that was given up. One that has had too many writes meanwhile is left for the next call.
    async fn mend(&self, id: CollectionId) -> Result<()> {
        let collection = self.log.read_index().await?.collection_by_id(id)?.clone();
        let Some(chains) = &collection.scope_chains else { return Ok(()) };
        let (mut after, mut are_all_mended) = (None, true);
        loop {
            let mut scopes = self.scopes_after(&collection, collection.last_write, after).await?;
            let given_up = scopes.iter().filter(|value| !chains.covers(ScopeId::of(value)));
            let mends = Vec::from_iter(given_up.map(|value| self.mend_scope(id, value)));
            let mended: Vec<bool> = stream::iter(mends).buffered(SCOPES_AT_ONCE).try_collect().await?;
            are_all_mended &= !mended.contains(&false);
            if scopes.len() < SCOPES_PER_COMMAND {
                break;
            }
            after = scopes.pop();
        }
        if are_all_mended && self.commit_unless_outdated(id, ScopeCommand::FinishMending).await? {
            tracing::info!(collection = %collection.name, "every scope's receipts can be disclosed from now on");
        }
        Ok(())
    }

    async fn mend_scope(&self, id: CollectionId, scope: &Value) -> Result<bool> {
        let collection = self.log.cluster_state().collection_by_id(id)?.clone();
        let Some(keys) = collection.scope_chains.as_ref().map(|it| &it.keys) else { return Ok(false) };
        let as_of = collection.last_write;
        let chains = self.chains_of_scope(&collection, (keys, as_of), scope).await?;
        self.commit_unless_outdated(id, ScopeCommand::Mend { scope: ScopeId::of(scope), as_of, chains }).await
    }

    async fn commit_unless_outdated(&self, id: CollectionId, command: ScopeCommand) -> Result<bool> {
        match self.log.commit(Command::ScopeChains(id, command)).await? {
            Err(Refusal::Outdated) => Ok(false),
            outcome => Ok(outcome.map(|_| true)?),
        }
    }

    async fn scopes_after(
        &self,
        collection: &Collection,
        as_of: Snapshot,
        after: Option<Value>,
    ) -> Result<Vec<Value>> {
        let question = ScopeQuestion::Scopes { after, count: SCOPES_PER_COMMAND };
        let ask = |(shard, _)| {
            self.replication.history.ask_about_scopes(collection, (shard, as_of), question.clone())
        };
        let asks = Vec::from_iter(collection.shards_with_refs().map(ask));
        let scopes: BTreeSet<Value> = stream::iter(asks).buffered(SHARDS_AT_ONCE).try_concat().await?;
        Ok(scopes.into_iter().take(SCOPES_PER_COMMAND).collect())
    }

    /// The chains that the scope's history gives as of a snapshot.
    async fn chains_of_scope(
        &self,
        collection: &Collection,
        (keys, as_of): (&Arc<ScopeKeys>, Snapshot),
        scope: &Value,
    ) -> Result<Vec<(ChainId, Chain)>> {
        let ask = |(shard, _)| self.replay_shard(collection, (shard, as_of), keys, scope);
        let mut shares =
            stream::iter(Vec::from_iter(collection.shards_with_refs().map(ask))).buffered(SHARDS_AT_ONCE);
        let (mut replay, mut memory) = (Replay::default(), Vec::new());
        while let Some((share, charges)) = shares.try_next().await? {
            replay.merge(share);
            memory.extend(charges);
        }
        Ok(self.env.compute(replay.bytes() as u64, move || replay.into_chains()).await)
    }

    async fn replay_shard(
        &self,
        collection: &Collection,
        shard: (ShardRef, Snapshot),
        keys: &Arc<ScopeKeys>,
        scope: &Value,
    ) -> Result<(Replay, Vec<Charge>)> {
        let (mut replay, mut memory, mut after) = (Replay::default(), Vec::new(), None);
        loop {
            let question =
                ScopeQuestion::Page { scope: scope.clone(), after, erased_with: Some(keys.clone()) };
            let ScopePage { histories, through_id } =
                self.replication.history.ask_about_scopes(collection, shard, question).await?;
            let (keys, schema, scope) = (keys.clone(), collection.schema.clone(), ScopeId::of(scope));
            let before = replay.bytes();
            let add = move || {
                let (tracer, cluster_by) =
                    (&mut Tracer::new(&keys), schema.cluster_by.as_deref().unwrap_or_default());
                for history in &histories {
                    for (index, chain, event) in events_of_document(tracer, (cluster_by, scope), history) {
                        replay.add(keys.since, history[index].0, chain, event);
                    }
                }
                replay
            };
            replay = self.env.compute_in(Lane::Long, add).await;
            if replay.bytes() > before {
                memory.push(self.env.memory.reserve(2 * (replay.bytes() - before) as u64, Purpose::Growth)?);
            }
            after = through_id;
            if after.is_none() {
                return Ok((replay, memory));
            }
        }
    }
}
