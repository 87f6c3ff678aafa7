//! Turns a collection into its seal, and a seal into what the cluster state records of an archive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::SystemTime;

use tideline_api::{Attribute, BeginRestore, Closure, CollectionSettings, KeyEndBody, Seal};
use tideline_model::scope_chain::ScopeChains;
use tideline_model::{Error, Result, Snapshot, Version};
use tideline_state::{ClusterState, Collection, CollectionSpec, Holds, KeyEnd, KeyEnds, ModelSketch, Origin};

use super::collections::check_name;

/// The collection's seal as of now, yet to be signed.
pub fn seal_of(cluster_state: &ClusterState, collection: &Collection) -> Seal {
    let Origin {
        created,
        last_write,
        through,
        chain,
        signers,
        holds,
        hold_scopes,
        lost,
        vague_through,
        is_automatic,
        added_at,
        names_changed_at,
        neighbours,
        model_sketch,
    } = cluster_state.origin_for(collection);
    let shards = Some(collection.shard_count());
    let replicas = Some(collection.replicas);
    let ends = cluster_state.key_ends_for(collection).into_iter();
    let seal = Seal {
        version: Some(Seal::VERSION),
        collection: collection.name.to_string(),
        settings: CollectionSettings::new((*collection.schema).clone(), shards, replicas),
        created,
        last_write,
        through,
        lost,
        vague_through,
        automatic: is_automatic,
        added_at,
        names_changed_at,
        neighbours,
        model_sketch: model_sketch.map(|it| it.bits().to_vec()).unwrap_or_default(),
        chain: chain.to_string(),
        holds: holds.into_iter().collect(),
        hold_scopes: hold_scopes.into_iter().map(|(label, scope)| (label, scope.into())).collect(),
        signers: signers.iter().map(ToString::to_string).collect(),
        sealed_at: humantime::format_rfc3339_millis(SystemTime::now()).to_string(),
        ends: Some(ends.map(|(key, end)| (key.to_string(), end_body(end))).collect()),
        ..Seal::default()
    };
    seal.with_scope_chains(collection.chains_to_seal().as_deref())
}

fn end_body(KeyEnd { last_write, chain, in_use_through, retired_at }: KeyEnd) -> KeyEndBody {
    KeyEndBody { last_write, chain: chain.to_string(), in_use_through, retired_at }
}

pub fn holds_of(collection: &Collection) -> BTreeMap<String, Option<Attribute>> {
    let scope = |label| collection.hold_scopes.get(label).cloned().map(Into::into);
    collection.holds.keys().map(|label| (label.clone(), scope(label))).collect()
}

pub fn holds_in(closure: &Closure) -> Holds {
    closure.holds.iter().map(|(label, scope)| (label.clone(), scope.clone().map(Into::into))).collect()
}

pub fn sealed_holds(seal: &Seal) -> Holds {
    let scope = |label| seal.hold_scopes.get(label).cloned().map(Into::into);
    seal.holds.iter().map(|label| (label.clone(), scope(label))).collect()
}

/// Stands for a backup with all its files, whether or not its seal has been renewed.
pub fn backup_digest(seal: &Seal) -> tideline_model::Digest {
    let (gist, files) = (seal.gist().to_string(), seal.files.as_deref().unwrap_or_default());
    tideline_model::Digest::of_fields([gist.as_bytes(), files.as_bytes()])
}

/// Whether the log confirms all that an earlier seal of the collection says.
pub fn is_confirmed_by(earlier: &Seal, cluster_state: &ClusterState, collection: &Collection) -> bool {
    let mut then = collection.clone();
    Arc::make_mut(&mut then.schema)
        .attributes
        .retain(|name, _| collection.attribute_added_at(name) <= earlier.through);
    tideline_archive::agrees_with(earlier, &seal_of(cluster_state, &then))
}

/// What a seal says of the collection that is to be made from it.
pub struct Unsealed {
    pub spec: CollectionSpec,
    pub origin: Origin,
    pub key_ends: Arc<KeyEnds>,
    pub scope_chains: Option<ScopeChains>,
}

/// A new collection gets the seal's number of shards by default, if that is signed. One that exists keeps its own.
pub fn unseal(
    cluster_state: &ClusterState,
    name: &str,
    BeginRestore { seal, shards, replicas }: BeginRestore,
) -> Result<Unsealed> {
    check_name(name)?;
    if seal.collection != name {
        return Err(Error::invalid(format!(
            "seal: it is of {:?}, the name in its receipts",
            seal.collection
        )));
    }
    seal.check()?;
    let (mut origin, scope_chains) = (origin_of(&seal)?, seal.decode_scope_chains()?);
    let key_ends = Arc::new(key_ends_of(&seal, &origin)?);
    let existing = cluster_state.any_collection(name).ok();
    origin.is_automatic = match existing {
        Some(found) => found.origin.as_ref().is_some_and(|begun| begun.is_automatic),
        None => origin.is_automatic && shards.is_none() && cluster_state.version() >= Version::V7,
    };
    if cluster_state.version() < Version::V8 {
        (origin.added_at, origin.names_changed_at, origin.neighbours, origin.model_sketch) =
            Default::default();
    }
    let shards = shards.or(seal.version.and(seal.settings.shards).filter(|_| existing.is_none()));
    let spec =
        CollectionSpec { name: seal.collection, schema: seal.settings.into_schema(), shards, replicas };
    Ok(Unsealed { spec, origin, key_ends, scope_chains })
}

pub fn require_restorable(snapshot: Snapshot) -> Result<()> {
    let too_large = || Error::invalid(format!("snapshot {snapshot} is too large"));
    (snapshot <= max_restored_snapshot()).then_some(()).ok_or_else(too_large)
}

fn origin_of(seal: &Seal) -> Result<Origin> {
    let &Seal { created, last_write, through, .. } = seal;
    let is_in_order = |&(first, last): &(Snapshot, Snapshot)| {
        [first, last, through].is_sorted() && !(first..=last).contains(&last_write)
    };
    if ![created, last_write, through, max_restored_snapshot()].is_sorted()
        || !seal.lost.iter().all(is_in_order)
    {
        return Err(Error::invalid("seal: its numbers are out of order or too large"));
    }
    let signers = seal.signers.iter().map(|key| key.parse()).collect::<Result<_>>()?;
    let holds = seal.holds.iter().cloned().collect();
    Ok(Origin {
        created,
        last_write,
        through,
        chain: seal.chain.parse()?,
        signers,
        holds,
        hold_scopes: seal
            .holds
            .iter()
            .filter_map(|it| Some((it.clone(), seal.hold_scopes.get(it)?.clone().into())))
            .collect(),
        lost: seal.lost.clone(),
        vague_through: seal.version.map_or(Some(through), |_| seal.vague_through.min(Some(through))),
        is_automatic: seal.automatic,
        added_at: seal.added_at.clone(),
        names_changed_at: seal.names_changed_at,
        neighbours: seal.neighbours.iter().take(2).copied().collect(),
        model_sketch: ModelSketch::from_bits(&seal.model_sketch),
    })
}

/// The ends of the seal's keys. An older archive shows only that the key which sealed it was in use.
fn key_ends_of(seal: &Seal, origin: &Origin) -> Result<KeyEnds> {
    let Some(sealed) = seal.ends_of_keys() else {
        let end = KeyEnd { in_use_through: origin.through, ..origin.unknown_end() };
        return Ok([(seal.signer.parse()?, end)].into());
    };
    let mut ends = KeyEnds::new();
    for key in &origin.signers {
        let Some(body) = sealed.get(&key.to_string()) else { continue };
        let &KeyEndBody { last_write, in_use_through, retired_at, .. } = body;
        if last_write > origin.last_write || in_use_through > origin.through {
            return Err(Error::invalid("key_ends: a key ends after the archive"));
        }
        ends.insert(*key, KeyEnd { last_write, chain: body.chain.parse()?, in_use_through, retired_at });
    }
    Ok(ends)
}

/// The highest snapshot number that an archive may have. A restore raises the whole cluster's
/// numbers above the archive's, and they must stay below 2^53 to be exact in JSON.
///
/// No fixed limit would do, because a cluster that had restored an archive at the limit would pass
/// it, and its own backups could then never be restored. This one rises by a million a second,
/// which is faster than any log, and reaches 2^53 in the year 2255.
fn max_restored_snapshot() -> Snapshot {
    let microseconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
    Snapshot(microseconds.clamp(1 << 50, 1 << 53) as u64)
}
