//! Seals the collections of one backup as of one snapshot, since a second site can search them together only at a snapshot
//! that it has of all.
//!
//! The command names its *pass* in a header, and the node keeps the cluster state that the pass first met. If it has lost
//! that, or a collection has had more than ordinary writes since, the seal is simply a newer one.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::http::{HeaderMap, HeaderValue};
use parking_lot::Mutex;
use tideline_api::Seal;
use tideline_model::Digest;
use tideline_state::{ClusterState, Collection};

use super::seals::seal_of;
use crate::auth::Caller;

/// Each keeps an old cluster state in memory.
const MOST_PASSES: usize = 2;

#[derive(Default)]
pub struct Passes(Mutex<VecDeque<Pass>>);

#[derive(Clone)]
pub(super) struct Pass {
    name: Digest,
    cluster_state: Arc<ClusterState>,
    began_at: String,
}

impl Passes {
    /// The request's pass, which begins `now` if it is new.
    pub(super) fn of(&self, headers: &HeaderMap, now: &Arc<ClusterState>) -> Option<Pass> {
        let name = Digest::of(headers.get(Seal::PASS_HEADER).map(HeaderValue::as_bytes)?);
        let mut passes = self.0.lock();
        if passes.iter().all(|it| it.name != name) {
            let began_at = humantime::format_rfc3339_millis(std::time::SystemTime::now()).to_string();
            passes.push_front(Pass { name, cluster_state: now.clone(), began_at });
            passes.truncate(MOST_PASSES);
        }
        passes.iter().find(|it| it.name == name).cloned()
    }
}

/// The collection as it is to be sealed, and its seal, yet to be signed.
pub(super) fn seal_in<'a>(
    pass: Option<&'a Pass>,
    now: &ClusterState,
    collection: &'a Collection,
    caller: &Caller,
) -> (&'a Collection, Seal) {
    let newest = seal_of(now, collection);
    let earlier = pass.and_then(|Pass { cluster_state, began_at, .. }| {
        let then =
            cluster_state.collection_by_id(collection.id).ok().filter(|it| it.require_whole().is_ok())?;
        let seal = Seal { sealed_at: began_at.clone(), ..seal_of(cluster_state, then) };
        let has_only_been_written = collection.last_purge() <= then.last_write
            && collection.sealed.last().is_none_or(|it| it.number <= then.last_write)
            && (&collection.life, now.rotated_at()) == (&then.life, cluster_state.rotated_at())
            && (&seal.settings, &seal.signers, &collection.holds)
                == (&newest.settings, &newest.signers, &then.holds);
        has_only_been_written.then_some((&**then, seal))
    });
    let (collection, mut seal) = earlier.unwrap_or((collection, newest));
    if !caller.has_grant(|grant| grant.collections.is_none()) {
        seal.neighbours.clear();
    }
    (collection, seal)
}

/// A timer may go on running the `backup` of 0.9.0 after the nodes' upgrade. That refuses a field which it doesn't know.
pub(super) mod from_version_7 {
    use super::{HeaderMap, Seal};

    /// In the chains it skips such a field, and would restore chains whose salts it can't derive. So those are given up, and
    /// whichever release restores them makes them anew from the history, by its own rule.
    pub fn readable(mut seal: Seal) -> Seal {
        let chains = seal.decode_scope_chains().expect("this node has encoded them");
        if let Some(chains) = chains.filter(|it| it.keys.own_salts_from.is_some()) {
            seal = seal.with_scope_chains(Some(&chains.given_up()));
        }
        Seal { added_at: Default::default(), names_changed_at: None, neighbours: Vec::new(), ..seal }
    }

    /// Later releases state a second preference.
    pub fn for_backup(seal: Seal, headers: &HeaderMap) -> Seal {
        if headers.get_all("Prefer").iter().eq([Seal::WITH_SIZING]) { readable(seal) } else { seal }
    }
}
