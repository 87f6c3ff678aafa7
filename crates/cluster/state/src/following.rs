//! Keeps a second site's copy of a collection up to date with an archive.
//!
//! A *follower* is a restored collection that takes no change of its own, and goes on to each newer backup. While one arrives,
//! it still answers as of the one before. A purge may be in any batch, and only the last shows that every erasure has its purge.

use std::sync::Arc;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, Snapshot};

use crate::{Backup, ClusterState, Collection, CollectionSpec, Origin, Outcome};

impl Collection {
    /// Fails with `read_only` if the collection is a follower.
    pub fn require_own(&self) -> Result<(), Error> {
        let message = || format!("{} follows another site: change it there, or promote it", self.name);
        self.life.follows.as_ref().map_or(Ok(()), |_| Err(Error::new(ErrorCode::ReadOnly, message())))
    }

    /// The newest snapshot that a follower has. Any other collection has all of its cluster's.
    pub fn followed_through(&self) -> Option<Snapshot> {
        self.life.follows.as_ref().and(self.origin.as_ref()).map(|origin| origin.through)
    }

    /// Refuses a snapshot that a follower doesn't have yet, or its newest while a later purge is arriving.
    pub(crate) fn require_followed(&self, asked: Option<Snapshot>) -> Result<(), Error> {
        let (name, Some(through)) = (&self.name, self.followed_through()) else { return Ok(()) };
        match asked {
            Some(asked) if asked > through => Err(Error::invalid(format!(
                "snapshot {asked} doesn't exist yet at this site, which has {name} up to {through}"
            ))),
            None if self.last_purge() > self.last_write => {
                Err(Error::new(ErrorCode::ShardRejoining, format!("{name} is taking a backup with a purge")))
            }
            _ => Ok(()),
        }
    }

    /// Fails with `conflict` unless the collection is a follower, and `later` may continue the writes that it has. The
    /// first batch then shows whether it does.
    pub fn require_following_to(&self, later: &Origin) -> Result<(), Error> {
        let conflict = |why| Err(Error::new(ErrorCode::Conflict, format!("{} {why}", self.name)));
        let Some(own) = self.life.follows.as_ref().and(self.origin.as_deref()) else {
            return conflict("exists, and is no follower");
        };
        let (own, reached) = (self.life.next.as_ref().map_or(own, |next| &next.origin), self.reached());
        let is_later = own.created == later.created
            && own.through <= later.through
            && own.signers.is_subset(&later.signers)
            && (reached.chain == later.chain || reached.number < later.last_write)
            && !later.lost.iter().any(|&(first, last)| (first..=last).contains(&own.last_write));
        if is_later { Ok(()) } else { conflict("has a later backup than the archive, or another history") }
    }
}

impl ClusterState {
    /// Creates a follower, or has one go on to a newer backup.
    pub(crate) fn follow(
        &mut self,
        at: Snapshot,
        (spec, seen): (&CollectionSpec, Snapshot),
        archive: &Arc<str>,
        backup: &Backup,
    ) -> Outcome {
        let origin = &*backup.origin;
        let id = match self.any_collection(&spec.name) {
            Ok(existing) => {
                existing.require_following_to(origin)?;
                let id = self.collection_by_id(existing.id)?.id;
                self.extend_schema(spec)?;
                self.skip_past(at, origin.through);
                id
            }
            Err(_) => {
                let order = self.placement_order(self.uid_for(CollectionId(at.0), &spec.name));
                CollectionId(self.begin_restore(at, spec, seen, origin, None, order)?.0)
            }
        };
        let collection = self.collection_mut(id);
        collection.life.follows = Some(archive.clone());
        collection.replace_holds(at, &origin.holds_with_scopes());
        if collection.is_restoring {
            self.adopt_backup(at, id, backup.clone());
        } else {
            (collection.life.reached, collection.life.next) =
                (Some(collection.reached()), Some(Arc::new(backup.clone())));
        }
        self.end_intake_if_whole(at, id);
        Ok(at)
    }

    pub(crate) fn adopt_backup(&mut self, at: Snapshot, id: CollectionId, backup: Backup) {
        let Backup { gist, origin, key_ends, scope_chains } = backup;
        self.trace_lineage(id, at, &origin, None);
        let collection = self.collection_mut(id);
        (collection.origin, collection.key_ends, collection.life.followed) =
            (Some(origin), key_ends, Some(gist));
        match collection.schema.scoped_by() {
            Some(_) => collection.scope_chains = scope_chains,
            None => collection.mask_key = scope_chains.map(|it| it.keys.mask_key()).or(collection.mask_key),
        }
    }

    /// Records that followers have had no write up to a later snapshot, if they still have these hash chains.
    pub(crate) fn follow_further(
        &mut self,
        at: Snapshot,
        news: &[(CollectionId, Digest, Snapshot)],
    ) -> Snapshot {
        let mut newest = None;
        for &(id, chain, through) in news {
            let Some(follower) = self.collections.get(&id).filter(|it| it.awaited_end().is_none()) else {
                continue;
            };
            let Some(before) =
                follower.followed_through().filter(|&it| it < through && follower.chain == chain)
            else {
                continue;
            };
            let origin = Origin { through, ..(**follower.origin.as_ref().expect("it follows")).clone() };
            self.trace_lineage(id, at, &origin, None);
            let follower = self.collection_mut(id);
            follower.origin = Some(Arc::new(origin));
            let ends = Arc::make_mut(&mut follower.key_ends).values_mut();
            let in_use = ends.filter(|end| end.in_use_through == before && end.retired_at.is_none());
            in_use.for_each(|end| end.in_use_through = through);
            newest = newest.max(Some(through));
        }
        let Some(newest) = newest else { return self.position };
        self.skip_past(at, newest);
        at
    }

    pub(crate) fn promote(&mut self, at: Snapshot, collection: &Collection) -> Outcome {
        if collection.life.follows.is_none() {
            return Ok(self.position);
        }
        // A backup of which no write has arrived is given up, since it may be damaged.
        let is_untouched = collection.life.next.is_some() && collection.reached().chain == collection.chain;
        if collection.awaited_end().is_some() && (collection.is_restoring || !is_untouched) {
            let message =
                format!("{} has only a part of a backup, and needs the rest first", collection.name);
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        let life = &mut self.collection_mut(collection.id).life;
        (life.follows, life.followed, life.next, life.reached) = (None, None, None, None);
        Ok(self.set_stage(at, collection.id, collection.life.stage))
    }

    pub(crate) fn drop_follower(&mut self, at: Snapshot, collection: Arc<Collection>) -> Outcome {
        if collection.life.follows.is_none() {
            return Err(Error::new(ErrorCode::Conflict, format!("{} is no follower", collection.name)).into());
        }
        Ok(self.remove_collection(at, &collection))
    }
}
