//! Keeps a second site's copy of a collection up to date with an archive.
//!
//! A *follower* is a restored collection that takes no change of its own, and goes on to each newer backup. While one arrives,
//! it still answers as of the one before. A purge may be in any batch, and only the last shows that every erasure has its purge.
//! If the rest can't be had, a promotion cuts the backup short, and repeats the purges that it has lost.

use std::sync::Arc;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, Snapshot, Version};

use crate::{Backup, ChainLink, ClusterState, Collection, CollectionSpec, Origin, Outcome, Promotion, Stage};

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

    /// Whether the backup that a follower is taking names the key.
    pub fn awaits_signer(&self, key: &tideline_signature::PublicKey) -> bool {
        self.life.next.as_ref().is_some_and(|next| next.origin.signers.contains(key))
    }

    /// Whether some writes of a newer backup have arrived, but not all.
    pub fn has_part_of_a_backup(&self) -> bool {
        self.life.next.is_some() && self.reached().chain != self.chain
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

impl Backup {
    /// The backup that has only the writes up to `reached`, and then that at `end` if it is another.
    fn up_to(&self, reached: ChainLink, end: ChainLink) -> Self {
        let mut origin = Origin {
            last_write: end.number,
            through: end.number,
            chain: end.chain,
            ..(*self.origin).clone()
        };
        origin.lost.retain(|&(_, last)| last < reached.number);
        let (first_lost, last_lost) = (Snapshot(reached.number.0 + 1), Snapshot(end.number.0 - 1));
        origin.lost.extend((first_lost <= last_lost).then_some((first_lost, last_lost)));
        let mut key_ends = (*self.key_ends).clone();
        for key_end in key_ends.values_mut() {
            key_end.in_use_through = key_end.in_use_through.min(reached.number);
            if key_end.last_write > reached.number {
                (key_end.last_write, key_end.chain) = (reached.number, reached.chain);
            }
        }
        // The scopes' hash chains are those of the whole backup. The leader builds them anew after the promotion.
        let scope_chains = self.scope_chains.as_ref().map(|chains| Arc::new(chains.given_up()));
        Self { gist: end.chain, origin: Arc::new(origin), key_ends: Arc::new(key_ends), scope_chains }
    }
}

fn still_arriving(collection: &Collection) -> Error {
    Error::new(ErrorCode::ShardRejoining, format!("{} is taking a backup", collection.name))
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
                let id = if self.version >= Version::V8 {
                    existing.id
                } else {
                    self.collection_by_id(existing.id)?.id
                };
                self.extend_schema(spec)?;
                self.skip_past(at, origin.through);
                id
            }
            Err(_) => {
                let order = self.placement_order(self.uid_for(CollectionId(at.0), &spec.name));
                CollectionId(self.begin_restore(at, spec, seen, origin, None, order)?.0)
            }
        };
        let has_version_8 = self.version >= Version::V8;
        let collection = self.collection_mut(id);
        collection.life.follows = Some(archive.clone());
        if !has_version_8 || origin.through >= collection.life.holds_through {
            collection.replace_holds(at, &origin.holds_with_scopes());
        }
        let stage = collection.life.stage;
        if collection.is_restoring {
            self.adopt_backup(at, id, backup.clone());
        } else if has_version_8 && stage != Stage::Open {
            // It answers nothing, so it needs no earlier backup. A purge may have changed that one's files, too.
            (collection.last_write, collection.chain) = (origin.last_write, origin.chain);
            collection.life.closed_into = Some(archive.clone());
            self.adopt_backup(at, id, backup.clone());
        } else {
            (collection.life.reached, collection.life.next) =
                (Some(collection.reached()), Some(Arc::new(backup.clone())));
        }
        if stage != Stage::Closed {
            self.end_intake_if_whole(at, id);
        }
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
        names_changed_at: Option<Snapshot>,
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
            let mut origin = Origin { through, ..(**follower.origin.as_ref().expect("it follows")).clone() };
            origin.names_changed_at = origin.names_changed_at.max(names_changed_at);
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

    pub(crate) fn cut_short(
        &mut self,
        at: Snapshot,
        collection: &Collection,
        reached: Digest,
        end: ChainLink,
    ) -> Outcome {
        let Some(next) = collection.life.next.as_ref().filter(|_| collection.has_part_of_a_backup()) else {
            return Ok(self.position);
        };
        if collection.reached().chain != reached {
            return Err(still_arriving(collection).into());
        }
        self.collection_mut(collection.id).life.next = Some(Arc::new(next.up_to(collection.reached(), end)));
        self.end_intake_if_whole(at, collection.id);
        Ok(at)
    }

    /// A backup of which no write has arrived is given up, since it may be damaged.
    pub(crate) fn promote(&mut self, at: Snapshot, collection: &Collection, how: Promotion) -> Outcome {
        if collection.life.follows.is_none() {
            return Ok(self.position);
        }
        if collection.is_restoring {
            let message =
                format!("{} has only a part of its first backup, and needs the rest", collection.name);
            return Err(Error::new(ErrorCode::Conflict, message).into());
        }
        if collection.has_part_of_a_backup() {
            return Err(still_arriving(collection).into());
        }
        let version = self.version;
        let Collection { life, scope_chains, schema, .. } = self.collection_mut(collection.id);
        (life.follows, life.followed) = (None, None);
        life.reached.take_if(|_| life.stage != Stage::Opening || version < Version::V8);
        life.promotion = (version >= Version::V8).then_some(how);
        // The archive stays the first site's, which a drill's purges don't concern.
        if how == Promotion::Drill {
            life.archived = Arc::default();
        }
        // The backup that is given up has brought its attributes already.
        if life.next.take().is_some() && version >= Version::V8 {
            scope_chains
                .iter_mut()
                .for_each(|chains| Arc::make_mut(chains).add_attributes(at, schema, version));
        }
        Ok(self.set_stage(at, collection.id, collection.life.stage))
    }

    pub(crate) fn drop_follower(&mut self, at: Snapshot, collection: Arc<Collection>) -> Outcome {
        if collection.life.follows.is_none() {
            return Err(Error::new(ErrorCode::Conflict, format!("{} is no follower", collection.name)).into());
        }
        Ok(self.remove_collection(at, &collection))
    }
}
