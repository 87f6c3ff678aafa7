//! Works out what a write adds to its scopes' hash chains, and answers other nodes' questions about scopes.
//!
//! A delete, a patch or a move counts in the scope that its id was in, which only the shard knows. So the coordinator
//! asks one replica of each shard. Its answer may be out of date, since the log checks it again.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tideline_model::scope_chain::{Homes, ScopeChains, WriteEvents};
use tideline_model::{Change, CollectionId, DocId, Error, ErrorCode, NodeId, Result, Snapshot};
use tideline_runtime::Purpose;
use tideline_scheduler::{Lane, charged};
use tideline_state::{Collection, IdHashes, ScopeLinks, ShardRef, ShardState};
use tideline_transport::{decode, encode};
use tokio::time::{Instant, sleep};

use crate::History;
use crate::messages::{Request, ScopeQuestion, Supply};
use crate::parts::{Split, Steps};
use crate::peers::first_to_supply;

/// Up to this many ids are looked up and hashed on the async thread.
const QUICK_IDS: usize = 64;
/// What an id counts for, where work and messages are measured in bytes.
const BYTES_PER_ID: u64 = 64;
/// How long a write waits for a shard whose replicas all lag. Failing would only have it sent, stored and indexed again.
const LAG_PATIENCE: Duration = Duration::from_secs(20);
const LAG_PAUSE: Duration = Duration::from_millis(100);

/// The links for a write's commit.
pub(crate) struct LinkedWrite {
    pub links: Arc<ScopeLinks>,
    /// All its ids, even if they are too many for the commit.
    pub ids: IdHashes,
}

impl History {
    /// The links for a write's commit, or `None` if its collection has no chains. Unless they `must_be_fresh`, replicas
    /// answer without first applying the latest writes.
    pub(crate) async fn scope_links(
        &self,
        id: CollectionId,
        split: &Split,
        must_be_fresh: bool,
    ) -> Result<Option<LinkedWrite>> {
        let collection = self.log.cluster_state().with_next_salts(id)?;
        // A restore takes the chains from its archive.
        let Some(chains) = collection.scope_chains.clone().filter(|_| collection.awaited_end().is_none())
        else {
            return Ok(None);
        };
        if split.parts.is_empty() {
            return Ok(None);
        }
        let fits = |it: &Arc<Steps>| {
            it.keys == chains.keys && it.of_shards.iter().all(|(shard, _)| collection.serves(*shard))
        };
        let steps = match split.steps.clone().filter(fits) {
            Some(steps) => steps,
            None => self.steps_again(&collection, split).await?,
        };
        let seeing = if must_be_fresh {
            collection.last_write
        } else {
            self.log.cluster_state().fading_writes_through()
        };
        let ask = steps.of_shards.iter().map(|&(shard, ref steps)| {
            self.homes(
                &collection,
                ShardRef { collection: id, shard },
                steps.iter().map(|step| step.id.clone()).collect(),
                seeing,
            )
        });
        let homes = try_join_all(ask).await?;
        let count: usize = steps.of_shards.iter().map(|(_, steps)| steps.len()).sum();
        let (log, ids) = (self.log.clone(), split.ids.clone());
        let link = move || {
            let LinkedWrite { mut links, ids } = links_of(&steps, &homes, ids)?;
            let (cluster_state, shards) =
                (log.cluster_state(), steps.of_shards.iter().map(|(shard, _)| *shard));
            let newest = cluster_state.collection_by_id(id)?;
            let stand = cluster_state.has_spared_homes(newest, shards, &ids, links.homes_at);
            if stand {
                Arc::make_mut(&mut links).homes_at = links.homes_at.max(newest.last_write);
            }
            Ok::<_, Error>((LinkedWrite { links, ids }, stand))
        };
        let (linked, stand) = match count {
            ..=QUICK_IDS => charged(link),
            _ => self.env.compute(count as u64 * BYTES_PER_ID, link).await,
        }?;
        if stand || must_be_fresh {
            Ok(Some(linked))
        } else {
            Box::pin(self.scope_links(id, split, true)).await
        }
    }

    /// Hashes a write again, because its collection has gained its chains, an attribute or other shards meanwhile.
    async fn steps_again(&self, collection: &Arc<Collection>, split: &Split) -> Result<Arc<Steps>> {
        let (collection, old) = (collection.clone(), split.clone());
        let new = self.env.compute(split.bytes(), move || old.cut_again(&collection, 0)).await?;
        Ok(new.steps.expect("the collection has chains"))
    }

    /// Looks the ids up in a replica that has applied the shard's writes up to the snapshot `seeing`.
    async fn homes(
        &self,
        collection: &Collection,
        shard_ref: ShardRef,
        ids: Arc<[DocId]>,
        seeing: Snapshot,
    ) -> Result<Homes> {
        let shard = collection.shard(shard_ref.shard).ok_or_else(|| unanswered(shard_ref))?;
        let seen = shard.pending.partition_point(|write| write.link.number <= seeing);
        let needs =
            seen.checked_sub(1).map_or(shard.trimmed.number.min(seeing), |it| shard.pending[it].link.number);
        let deadline = Instant::now() + LAG_PATIENCE;
        let mut homes = loop {
            let homes = self.ask_for_homes((shard_ref, shard), needs, ids.clone()).await;
            let may_wait = homes.as_ref().is_err_and(|it| it.code == ErrorCode::ShardUnavailable)
                && Instant::now() < deadline;
            // It only waits for a shard that would answer for an earlier write.
            if !may_wait
                || needs.0 == 0
                || self.ask_for_homes((shard_ref, shard), Snapshot(0), [].into()).await.is_err()
            {
                break homes?;
            }
            sleep(LAG_PAUSE).await;
        };
        if homes.at >= shard.last_write() {
            homes.at = homes.at.max(collection.last_write);
        }
        Ok(homes)
    }

    async fn ask_for_homes(
        &self,
        (shard_ref, shard): (ShardRef, &ShardState),
        needs: Snapshot,
        ids: Arc<[DocId]>,
    ) -> Result<Homes> {
        let mut nodes = Vec::from_iter(shard.replicas.iter().map(|replica| replica.node));
        nodes.rotate_left(self.peers.me().0 as usize % shard.replicas.len());
        nodes.sort_by_key(|&node| (node != self.peers.me(), !self.log.seems_alive(node)));
        let (failure, bytes) = (Mutex::new(unanswered(shard_ref)), ids.len() as u64 * BYTES_PER_ID);
        let ask = async |node| {
            let reply = match node == self.peers.me() {
                true => Some(self.read_homes(shard_ref, needs, ids.clone(), node).await),
                false => {
                    self.peers
                        .ask(node, Request::Homes(shard_ref, needs, ids.clone(), self.peers.me()), bytes)
                        .await
                }
            };
            let homes = reply.and_then(|reply| reply.map_err(|error| *failure.lock() = error).ok());
            homes.map_or(Supply::Unknown, Supply::Here)
        };
        let Supply::Here((_, homes)) = first_to_supply(&nodes, ask).await else {
            let error = failure.into_inner();
            let is_rejoining = error.code == ErrorCode::ShardRejoining;
            return Err(Error {
                code: if is_rejoining { ErrorCode::ShardUnavailable } else { error.code },
                ..error
            });
        };
        Ok(homes)
    }

    /// Looks the ids up at the last write that the replica has applied, once that is at least `needs`.
    pub(crate) async fn read_homes(
        &self,
        shard_ref: ShardRef,
        needs: Snapshot,
        ids: Arc<[DocId]>,
        asker: NodeId,
    ) -> Result<Homes> {
        let index = self.replicas.replica(shard_ref).and_then(|replica| replica.serving_index());
        let view = match index.filter(|index| index.applied() >= needs) {
            Some(index) => index.view(index.applied()),
            None => self.replicas.view(shard_ref, needs, needs, asker).await?,
        };
        let homes = match ids.len() <= QUICK_IDS && view.are_homes_in_memory(&ids) {
            true => charged(|| view.homes(&ids)),
            false => self.env.compute(ids.len() as u64 * BYTES_PER_ID, move || view.homes(&ids)).await,
        };
        homes.inspect_err(|_| self.replicas.report_damage(shard_ref))
    }

    /// Puts a question to one of the collection's shards, as it was at the snapshot `through`.
    pub async fn ask_about_scopes<T: DeserializeOwned + Send + 'static>(
        &self,
        collection: &Collection,
        shard: (ShardRef, Snapshot),
        question: ScopeQuestion,
    ) -> Result<T> {
        let answer = self.encoded_answer_about_scopes(collection, shard, question).await?;
        self.peers
            .transcode(answer.len() as u64, move || decode(&answer))
            .await
            .ok_or_else(|| unanswered(shard.0))
    }

    /// Like [`Self::ask_about_scopes`], for an answer that is only passed on.
    pub async fn encoded_answer_about_scopes(
        &self,
        collection: &Collection,
        (shard_ref, through): (ShardRef, Snapshot),
        question: ScopeQuestion,
    ) -> Result<Bytes> {
        let shard = collection.shard(shard_ref.shard).ok_or_else(|| unanswered(shard_ref))?;
        let needs = shard.needed_for(through);
        let read_here =
            || self.read_about_scopes(shard_ref, [needs, through], question.clone(), self.peers.me());
        let request = || Request::Scopes(shard_ref, [needs, through], question.clone());
        self.peers.ask_replicas(shard_ref, shard, read_here, request).await
    }

    pub(crate) async fn read_about_scopes(
        &self,
        shard_ref: ShardRef,
        [needs, through]: [Snapshot; 2],
        question: ScopeQuestion,
        asker: NodeId,
    ) -> Result<Bytes> {
        let view = self.replicas.view(shard_ref, needs, through, asker).await?;
        let _turn = self.reads.acquire().await.expect("the semaphore is never closed");
        let (bytes, memory) = (self.settings.chunk_bytes as usize * 2, self.env.memory.clone());
        let answer = move || match question {
            ScopeQuestion::Scopes { after, count } => {
                view.scopes(after.as_ref(), count).map(|it| encode(&it))
            }
            ScopeQuestion::Members { scope, after } => {
                view.members(&scope, after.as_ref()).map(|it| encode(&it))
            }
            ScopeQuestion::Outside { scope, ids } => view.outside(&scope, ids).map(|it| encode(&it)),
            ScopeQuestion::Page { scope, after, erased_with } => {
                /// What a change takes besides its content, above all for the map of its attributes.
                const CHANGE_BYTES: u64 = 1 << 10;
                // One id's history is never divided, so a page can be much larger than `bytes`.
                let mut held = Vec::new();
                let reduce = |number, change: Change| match &erased_with {
                    Some(keys) => {
                        Ok(change.erased_in(number, view.schema().cluster_by.as_deref(), Some(keys)))
                    }
                    None => {
                        let bytes = change.document().map_or(0, |document| 2 * document.total_bytes() as u64);
                        held.push(memory.reserve(CHANGE_BYTES + bytes, Purpose::Retention)?);
                        Ok(change)
                    }
                };
                view.scope_page(&scope, after.as_ref(), bytes, reduce).map(|page| encode(&page))
            }
        };
        self.env.compute_in(Lane::Long, answer).await
    }
}

/// `ids` are those that the commit has.
fn links_of(steps: &Steps, homes: &[Homes], ids: Option<IdHashes>) -> Result<LinkedWrite> {
    let (mut events, mut rehomed, mut homeless, mut moves) =
        (WriteEvents::default(), Vec::new(), Vec::new(), false);
    for ((_, of_part), homes) in steps.of_shards.iter().zip(homes) {
        assert_eq!(of_part.len(), homes.iter().len(), "a replica answers for every id");
        for (step, home) in of_part.iter().zip(homes.iter()) {
            events.add(&steps.keys, step, home);
            rehomed.extend((step.next_home(home) != home).then_some(&step.id));
            homeless.extend((home.is_none() && ids.is_none()).then_some(&step.id));
            moves |= home.is_some() && step.next_home(home) != home;
        }
    }
    let links = Vec::from_iter(events.into_links());
    if links.len() > ScopeChains::MAX_LINKS {
        let most = ScopeChains::MAX_LINKS;
        let message = format!(
            "a write may touch at most {most} scopes, counted once for each attribute that it patches"
        );
        return Err(Error::new(ErrorCode::TooLarge, message));
    }
    let homeless = ids.is_none().then(|| IdHashes::of(homeless.into_iter())).flatten();
    let all = steps.of_shards.iter().flat_map(|(_, of_part)| of_part).map(|step| &step.id);
    let ids = ids.unwrap_or_else(|| IdHashes::of_all(all));
    let links = Arc::new(ScopeLinks {
        links,
        attributes: steps.keys.attribute_count(),
        homes_at: homes.iter().map(|homes| homes.at).min().unwrap_or(Snapshot(u64::MAX)),
        rehomed: (rehomed.len() < ids.count()).then(|| IdHashes::of(rehomed.into_iter())).flatten(),
        moves,
        homeless,
        has_all_scopes: true,
        has_own_salts: steps.keys.own_salts_from.is_some(),
    });
    Ok(LinkedWrite { links, ids })
}

fn unanswered(shard_ref: ShardRef) -> Error {
    Error::new(ErrorCode::ShardUnavailable, format!("no replica of {shard_ref} answers"))
        .at([shard_ref.shard])
}
