//! Gathers what the list of signers says of each collection's past.

use std::collections::BTreeMap;
use std::time::Duration;

use tideline_api::KnownHistory;
use tideline_model::scope_chain::ChainMask;
use tideline_model::{CollectionId, Digest, Snapshot};
use tideline_runtime::Charge;
use tideline_state::{ClusterState, Collection, DroppedSeals};
use tokio::time::{Instant, timeout_at};

use crate::App;
use crate::auth::Caller;

/// After a theft the list is needed at once, so it goes out even if some shards don't answer.
const PATIENCE: Duration = Duration::from_secs(20);

/// The list has every write of this many snapshots before the last rotation, since that is when a theft is likeliest.
const LISTED_SNAPSHOTS: u64 = 1024;

/// The history of each of the caller's collections, as far as a retired key may have signed for it.
#[derive(Default)]
pub struct KnownHistories {
    pub histories: Vec<KnownHistory>,
    /// The masks of their digests. The rest of the list must use the same.
    pub masks: BTreeMap<CollectionId, ChainMask>,
    pub memory: Vec<Charge>,
}

pub async fn known_histories(app: &App, caller: &Caller, cluster_state: &ClusterState) -> KnownHistories {
    let (deadline, mut known) = (Instant::now() + PATIENCE, KnownHistories::default());
    for collection in cluster_state.all_collections().filter(|it| caller.names(&it.name)) {
        // The numbers of writes tell when each was made, so they are for those who may read all writes.
        let sees_all = caller.sees_all_of(&collection.name);
        let mask = collection.chain_mask().for_caller(!sees_all);
        known.masks.insert(collection.id, mask);
        let Some(through) = reach_of_retired_keys(cluster_state, collection) else { continue };
        if !collection.has_whole_history() && sees_all {
            let (history, mask) = history_by_seals(&cluster_state.seals_of(collection, through));
            known.histories.push(history);
            known.masks.insert(collection.id, mask);
            continue;
        }
        let early = collection.unrecorded_seals_through().min(through);
        let late = Snapshot(through.min(collection.last_write).0.saturating_sub(LISTED_SNAPSHOTS)).max(early);
        let listed = timeout_at(deadline, chains_for(app, caller, collection, [early, late, through])).await;
        let (since, gap, chains) = if let Ok(Some((chains, charges))) = listed {
            known.memory.extend(charges);
            let first_late = chains.keys().find(|&&number| number > late);
            let gap = (early < late).then(|| (Snapshot(early.0 + 1), *first_late.unwrap_or(&through)));
            (Snapshot(0), gap, chains)
        } else {
            let last =
                (collection.last_write <= through).then_some((collection.last_write, collection.chain));
            (collection.last_write, None, last.into_iter().collect())
        };
        let mask = mask.anchored(chains.iter().map(|(&number, &chain)| (number, chain)));
        let keys = collection.scope_chains.as_ref().map(|chains| &*chains.keys);
        let history = KnownHistory::new((&collection.name, &collection.schema, keys), through, chains, mask);
        known.histories.push(KnownHistory {
            since,
            gap,
            lost: cluster_state.lost_snapshots(collection),
            ..history
        });
        known.masks.insert(collection.id, mask);
    }
    // These come last, since older verifiers read only the first history of a name.
    let dropped = cluster_state
        .dropped_seals()
        .iter()
        .filter(|it| cluster_state.rotated_at() > Some(Snapshot(it.id.0)) && caller.sees_all_of(&it.name));
    known.histories.extend(dropped.map(|it| history_by_seals(it).0));
    known
}

/// What is known of a collection that has no replicas, and the mask of its digests.
fn history_by_seals(dropped: &DroppedSeals) -> (KnownHistory, ChainMask) {
    let DroppedSeals { name, schema, keys, sealed, last, through, lost, .. } = dropped;
    let links = sealed.iter().chain([last]).filter(|link| link.number <= *through);
    let chains = BTreeMap::from_iter(links.map(|link| (link.number, link.chain)));
    let mask = dropped.chain_mask().anchored(chains.clone());
    let history = KnownHistory::new((name, schema, keys.as_deref()), *through, chains, mask);
    let gap = Some((Snapshot(0), last.number.min(*through)));
    (KnownHistory { gap, lost: lost.clone(), ..history }, mask)
}

/// The newest snapshot of the collection for which a key that is no longer in use may have signed.
fn reach_of_retired_keys(cluster_state: &ClusterState, collection: &Collection) -> Option<Snapshot> {
    let rotated_at = cluster_state.rotated_at().filter(|&at| at > collection.made_at());
    let restored_through = collection.origin.as_ref().map(|origin| origin.through);
    rotated_at.max(restored_through).filter(|_| !collection.is_restoring)
}

/// The chain after each write up to `through`. Between `early` and `late` those are only the writes that were sealed.
async fn chains_for(
    app: &App,
    caller: &Caller,
    collection: &Collection,
    [early, late, through]: [Snapshot; 3],
) -> Option<(BTreeMap<Snapshot, Digest>, Vec<Charge>)> {
    if !caller.sees_all_of(&collection.name) {
        return None;
    }
    let sealed = collection.sealed.iter().filter(|link| link.number <= through);
    let (mut all, mut memory) =
        (BTreeMap::from_iter(sealed.map(|link| (link.number, link.chain))), Vec::new());
    for range in [[Snapshot(0), early], [late, through]] {
        let chains = app.node.replication.history.chains(collection, range).await;
        let (chains, charges) = chains
            .inspect_err(|error| tracing::warn!(%error, "the list of signers lacks some old writes"))
            .ok()?;
        all.extend(chains);
        memory.extend(charges);
    }
    Some((all, memory))
}
