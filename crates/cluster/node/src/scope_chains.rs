//! Begins the hash chains of a collection's scopes, and gives an older collection's their bases.
//!
//! From the beginning on, every write extends the chains. Meanwhile the leader has the shards hash what each scope
//! held at the beginning, and commits the sums. Receipts get roots only once all of those are in the log. If a base
//! were signed only when a package is made, the operator could choose a scope's old documents after a dispute began.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_consensus::Log;
use tideline_model::scope_chain::{
    BaseSum, ChainId, Link, ScopeId, ScopeKeys, ScopePage, Tracer, events_of_document,
};
use tideline_model::{CollectionId, Digest, NodeId, Result, Value};
use tideline_replication::{Replication, ScopeQuestion};
use tideline_runtime::Env;
use tideline_scheduler::Lane;
use tideline_state::{Collection, Command, ScopeCommand, ShardRef};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const SCOPES_PER_COMMAND: usize = 256;
const SHARDS_AT_ONCE: usize = 32;

type Sums = BTreeMap<ChainId, BaseSum>;

#[derive(Clone)]
pub(crate) struct ScopeChainer {
    pub env: Env,
    pub log: Arc<Log>,
    pub replication: Arc<Replication>,
}

impl ScopeChainer {
    pub async fn run(self, me: NodeId) {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            if self.log.leader() != Some(me) {
                continue;
            }
            let cluster_state = self.log.cluster_state();
            let is_incomplete = |it: &&Arc<Collection>| {
                cluster_state.lacks_scope_chains(it) || !it.is_restoring && cluster_state.lacks_mask_key(it)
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
        } else if !collection.is_restoring && cluster_state.lacks_mask_key(collection) {
            let key = self.new_secret();
            self.log.commit(Command::ScopeChains(id, ScopeCommand::BeginMask { key })).await??;
        }
        self.log.cluster_state().collection_by_id(id).cloned()
    }

    pub fn new_secret(&self) -> Digest {
        let halves = [(); 2].map(|()| self.replication.salt().to_le_bytes());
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
            let mut scopes = self.scopes_after(&collection, keys, after).await?;
            let mut bases = Vec::new();
            for value in scopes.iter().filter(|value| lacks_base(ScopeId::of(value))) {
                let sums = self.sums_of_scope(&collection, keys, value).await?;
                bases.extend(sums.iter().map(|(&chain, sum)| Link(ScopeId::of(value), chain, sum.digest())));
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

    async fn scopes_after(
        &self,
        collection: &Collection,
        keys: &ScopeKeys,
        after: Option<Value>,
    ) -> Result<Vec<Value>> {
        let question = ScopeQuestion::Scopes { after, count: SCOPES_PER_COMMAND };
        let ask =
            |(shard, _)| self.replication.ask_about_scopes(collection, (shard, keys.since), question.clone());
        let asks = Vec::from_iter(collection.shards_with_refs().map(ask));
        let scopes: BTreeSet<Value> = stream::iter(asks).buffered(SHARDS_AT_ONCE).try_concat().await?;
        Ok(scopes.into_iter().take(SCOPES_PER_COMMAND).collect())
    }

    async fn sums_of_scope(
        &self,
        collection: &Collection,
        keys: &Arc<ScopeKeys>,
        scope: &Value,
    ) -> Result<Sums> {
        let ask = |(shard, _)| self.sums_of_shard(collection, shard, keys, scope);
        let mut shares =
            stream::iter(Vec::from_iter(collection.shards_with_refs().map(ask))).buffered(SHARDS_AT_ONCE);
        let mut sums = Sums::new();
        while let Some(share) = shares.try_next().await? {
            share.iter().for_each(|(&chain, sum)| sums.entry(chain).or_default().merge(sum));
        }
        Ok(sums)
    }

    async fn sums_of_shard(
        &self,
        collection: &Collection,
        shard: ShardRef,
        keys: &Arc<ScopeKeys>,
        scope: &Value,
    ) -> Result<Sums> {
        let (mut sums, mut after) = (Sums::new(), None);
        loop {
            let question =
                ScopeQuestion::Page { scope: scope.clone(), after, erased_with: Some(keys.clone()) };
            let ScopePage { histories, through_id } =
                self.replication.ask_about_scopes(collection, (shard, keys.since), question).await?;
            let (keys, schema, scope) = (keys.clone(), collection.schema.clone(), ScopeId::of(scope));
            let add = move || {
                let (tracer, cluster_by) =
                    (&mut Tracer::new(&keys), schema.cluster_by.as_deref().unwrap_or_default());
                for history in &histories {
                    for (index, chain, event) in events_of_document(tracer, (cluster_by, scope), history) {
                        sums.entry(chain).or_default().add(history[index].0, &event);
                    }
                }
                sums
            };
            sums = self.env.compute_in(Lane::Long, add).await;
            after = through_id;
            if after.is_none() {
                return Ok(sums);
            }
        }
    }
}
