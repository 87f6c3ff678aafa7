//! Finds the collections that a search names, and checks that its caller may search each.

use std::sync::Arc;

use tideline_api::{Wanted, check_count};
use tideline_model::{Error, ErrorCode, Grant, Result, Snapshot};
use tideline_search::Several;
use tideline_state::{ClusterState, Collection, Stage};

use crate::auth::{Caller, Grantee};

pub(super) struct Choice {
    pub several: Several,
    /// The closed collections that `open_only` has left out.
    pub left_out: Vec<String>,
    /// Under a grant that has the filter which applies in all of them.
    pub caller: Grantee,
}

impl Choice {
    pub fn new(
        caller: &Caller,
        cluster_state: &ClusterState,
        wanted: &[Wanted],
        is_open_only: bool,
        snapshot: Option<Snapshot>,
    ) -> Result<Self> {
        let mut collections = Vec::new();
        for &wanted in wanted {
            add_fitting(&mut collections, caller, cluster_state, wanted, snapshot)?;
        }
        if wanted.len() > 1 {
            collections.sort_by(|a, b| a.name.cmp(&b.name));
            collections.dedup_by_key(|it| it.id);
        }
        check_count(collections.len())?;
        // If none is open, they are refused as closed.
        let is_open = |it: &Collection| it.life.stage == Stage::Open;
        let leaves_out = is_open_only && collections.iter().any(|it| is_open(it));
        let left_out = collections
            .extract_if(.., |it| leaves_out && !is_open(it))
            .map(|it| it.name.to_string())
            .collect();
        let caller = under_one_filter(caller, &collections)?;
        let several = Several::new(cluster_state, collections.into_iter().cloned().collect(), snapshot)?;
        Ok(Self { several, left_out, caller })
    }
}

fn add_fitting<'a>(
    found: &mut Vec<&'a Arc<Collection>>,
    caller: &Caller,
    cluster_state: &'a ClusterState,
    wanted: Wanted,
    snapshot: Option<Snapshot>,
) -> Result<()> {
    let beginning = match wanted {
        Wanted::Beginning(beginning) => beginning,
        Wanted::Named(name) => {
            caller.for_collection(name).map_err(|error| error.within(name))?;
            return cluster_state.any_collection(name).map(|it| found.push(it));
        }
    };
    // Otherwise the same request would have another answer at its snapshot after the drop than before it.
    let dropped = snapshot.into_iter().flat_map(|snapshot| cluster_state.dropped_since(beginning, snapshot));
    if let Some(name) = dropped.into_iter().find(|name| caller.names(name)) {
        let message =
            format!("{name} has been dropped since that snapshot; name the collections that are left");
        return Err(Error::new(ErrorCode::SnapshotPurged, message));
    }
    let before = found.len();
    found.extend(cluster_state.collections_beginning(beginning).filter(|it| caller.names(&it.name)));
    let absent =
        || Error::new(ErrorCode::NotFound, format!("no collection that you may search fits {beginning}*"));
    (found.len() > before).then_some(()).ok_or_else(absent)
}

/// Chooses a grant for each collection as a search of it alone would. A person may have another for each, as long as
/// they all have the same filter.
fn under_one_filter(caller: &Caller, collections: &[&Arc<Collection>]) -> Result<Grantee> {
    let choose = |collection: &Collection| {
        let allowed =
            caller.for_collection(&collection.name)?.narrowed(|grant| grant.check_fit(&collection.schema))?;
        let chosen = allowed.for_searches([&None])?;
        chosen.grant().check_scope(None).map(|()| chosen)
    };
    let choose = |collection: &Collection| choose(collection).map_err(|error| error.within(&collection.name));
    let first = choose(collections[0])?;
    for other in collections[1..].iter().filter(|_| !caller.has_grant(Grant::sees_everything)) {
        if choose(other)?.forced_filter() != first.forced_filter() {
            let (one, other) = (&collections[0].name, &other.name);
            return Err(Error::invalid(format!(
                "your groups have different filters for {one} and {other}; search them apart, or choose the group to act as"
            )));
        }
    }
    Ok(first)
}
