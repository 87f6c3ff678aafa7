//! Finds the collections that a search names, and checks that its caller may search each.
//!
//! A pattern, or `open_only`, stands for the collections of now. So it is refused at a snapshot at which it stood for others,
//! and a fresh search gets none of those. A collection that was created later is no such change, since it was empty.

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

/// The first snapshot at which the request stood for the collections of now.
#[derive(Default)]
struct Floor {
    snapshot: Snapshot,
    /// The collection that has changed, and how.
    cause: (String, &'static str),
}

impl Choice {
    pub fn new(
        caller: &Caller,
        cluster_state: &ClusterState,
        wanted: &[Wanted],
        is_open_only: bool,
        snapshot: Option<Snapshot>,
    ) -> Result<Self> {
        let (mut collections, mut floor) = (Vec::new(), Floor::default());
        for &wanted in wanted {
            let found = fitting(caller, cluster_state, wanted)?;
            if let Wanted::Beginning(beginning) = wanted {
                floor.raise_for_pattern(caller, cluster_state, beginning, &found);
                floor.admit(snapshot)?;
                if may_lack_one(caller, cluster_state, beginning, &found) {
                    let message = format!(
                        "a collection that fits {beginning}* has not arrived here from the first site; wait for it, or name the others"
                    );
                    return Err(Error::new(ErrorCode::ShardRejoining, message));
                }
                let absent = format!("no collection that you may search fits {beginning}*");
                found.first().ok_or_else(|| Error::new(ErrorCode::NotFound, absent))?;
            }
            collections.extend(found);
        }
        if is_open_only {
            collections.iter().for_each(|it| floor.raise_for_stage(cluster_state, it));
            floor.admit(snapshot)?;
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
        let several = Several::new(
            cluster_state,
            collections.into_iter().cloned().collect(),
            snapshot,
            floor.snapshot,
        )?;
        Ok(Self { several, left_out, caller })
    }
}

fn fitting<'a>(
    caller: &Caller,
    cluster_state: &'a ClusterState,
    wanted: Wanted,
) -> Result<Vec<&'a Arc<Collection>>> {
    match wanted {
        Wanted::Beginning(beginning) => {
            Ok(cluster_state.collections_beginning(beginning).filter(|it| caller.names(&it.name)).collect())
        }
        Wanted::Named(name) => {
            caller.for_collection(name).map_err(|error| error.within(name))?;
            cluster_state.any_collection(name).map(|it| vec![it])
        }
    }
}

/// Whether a second site may lack a collection that the pattern stands for at the first. The seals' pointers also lead to
/// collections that a caller with a list of names must not learn of, so for that caller only the list counts.
fn may_lack_one(
    caller: &Caller,
    cluster_state: &ClusterState,
    beginning: &str,
    found: &[&Arc<Collection>],
) -> bool {
    if caller.has_grant(|grant| grant.collections.is_none()) {
        return cluster_state.awaits_collection(beginning, found);
    }
    let is_lacking =
        |name: &String| name.starts_with(beginning) && cluster_state.any_collection(name).is_err();
    found.iter().any(|it| it.life.follows.is_some())
        && caller.has_grant(|grant| grant.collections.iter().flatten().any(is_lacking))
}

impl Floor {
    fn raise(&mut self, snapshot: Option<Snapshot>, name: &str, change: &'static str) {
        if let Some(snapshot) = snapshot.filter(|&it| it > self.snapshot) {
            *self = Self { snapshot, cause: (name.to_owned(), change) };
        }
    }

    /// A name that has been dropped and used again needs nothing, since its collection refuses the lost snapshots itself.
    fn raise_for_pattern(
        &mut self,
        caller: &Caller,
        cluster_state: &ClusterState,
        beginning: &str,
        found: &[&Arc<Collection>],
    ) {
        for collection in found {
            if !self.raise_for_follower(collection) {
                self.raise(cluster_state.arrival_of(collection), &collection.name, "has been restored");
            }
        }
        let follows = found.iter().any(|it| it.life.follows.is_some());
        let known = found.iter().filter_map(|it| first_sites_change(it)).max();
        for gone in cluster_state.gone_beginning(beginning).filter(|it| caller.names(it.name)) {
            let dropped_at = match gone.followed_through {
                _ if !follows => Some(gone.dropped_at),
                // No backup of the others is from after the drop, which may then be later than any of their snapshots.
                Some(through) if known.is_some_and(|it| it <= through) => Some(Snapshot(u64::MAX)),
                through => through.map(|it| Snapshot(it.0 + 1)),
            };
            self.raise(dropped_at, gone.name, "has been dropped");
        }
    }

    /// A restored collection doesn't know when it was closed in its earlier life.
    fn raise_for_stage(&mut self, cluster_state: &ClusterState, collection: &Collection) {
        if !self.raise_for_follower(collection) {
            let name = &collection.name;
            self.raise(Some(collection.life.changed_at), name, "has been closed or opened");
            self.raise(cluster_state.dropped_at(name), name, "has been dropped");
            self.raise(cluster_state.arrival_of(collection), name, "has been restored");
        }
    }

    /// Returns whether it is one. Its snapshots are its first site's, and so this site's own positions say nothing.
    fn raise_for_follower(&mut self, collection: &Collection) -> bool {
        let change = "follows a site that has dropped, restored, closed or opened some collection";
        self.raise(first_sites_change(collection), &collection.name, change);
        collection.life.follows.is_some()
    }

    fn admit(&self, asked: Option<Snapshot>) -> Result<()> {
        let (name, change) = &self.cause;
        match asked {
            Some(asked) if asked < self.snapshot => Err(Error::new(
                ErrorCode::SnapshotPurged,
                format!(
                    "{name} {change} since that snapshot; name the collections that it had, without `open_only`"
                ),
            )),
            _ => Ok(()),
        }
    }
}

fn first_sites_change(collection: &Collection) -> Option<Snapshot> {
    collection.life.follows.as_ref().and(collection.origin.as_ref()?.names_changed_at)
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
