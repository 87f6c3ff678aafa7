//! The rules for legal holds. Any hold keeps its collection from being dropped. One without a scope forbids every
//! purge, and one with a scope those that would erase a version from it.

use std::sync::Arc;

use tideline_model::{CollectionId, Digest, Error, ErrorCode, Snapshot, Value, Version};

use crate::{ClusterState, Collection, DatedHolds, Holds, Origin, Outcome, Refusal, Stage};

const MAX_HOLDS: usize = 1024;
/// Holds on scopes have a limit of their own, since each of thousands of matters may need one.
const MAX_HOLDS_ON_SCOPES: usize = 16_384;

impl Origin {
    pub(crate) fn holds_with_scopes(&self) -> Holds {
        self.holds.iter().map(|label| (label.clone(), self.hold_scopes.get(label).cloned())).collect()
    }
}

impl Collection {
    /// Fails with `conflict` if the collection or one of its scopes is under a legal hold.
    pub fn require_no_hold(&self) -> Result<(), Error> {
        self.holds.keys().next().map_or(Ok(()), |label| Err(self.held_by(label)))
    }

    /// Fails with `conflict` if a legal hold covers the whole collection.
    pub fn require_no_whole_hold(&self) -> Result<(), Error> {
        let whole = self.holds.keys().find(|&label| !self.hold_scopes.contains_key(label));
        whole.map_or(Ok(()), |label| Err(self.held_by(label)))
    }

    /// The last placing of a hold that is gone, if it was released under version 8 or later.
    pub fn released_placing(&self, label: &str) -> Option<Snapshot> {
        self.take_backs.released_holds.get(label).copied().filter(|_| !self.holds.contains_key(label))
    }

    /// The log doesn't know the documents' scopes. So a purge's sender checks them against the holds, and says at
    /// which position it did.
    pub(crate) fn allows_purge(&self, checked_at: Option<Snapshot>) -> Result<(), Refusal> {
        self.require_no_whole_hold()?;
        let has_seen_all = self.holds.values().all(|&placed_at| Some(placed_at) <= checked_at);
        if has_seen_all { Ok(()) } else { Err(Refusal::Outdated) }
    }

    /// Gives a collection that comes from another cluster the holds that it has there.
    pub(crate) fn replace_holds(&mut self, at: Snapshot, holds: &Holds) {
        self.holds = Arc::new(holds.keys().map(|label| (label.clone(), at)).collect());
        let scopes = holds.iter().filter_map(|(label, scope)| Some((label.clone(), scope.clone()?)));
        self.hold_scopes = Arc::new(scopes.collect());
    }

    /// Releases no hold. One whose label the others have for something else comes to cover the whole collection.
    pub(crate) fn add_holds(&mut self, at: Snapshot, others: &Holds) {
        let (holds, scopes) = (Arc::make_mut(&mut self.holds), Arc::make_mut(&mut self.hold_scopes));
        for (label, scope) in others {
            if !holds.contains_key(label) {
                holds.insert(label.clone(), at);
                scopes.extend(scope.clone().map(|scope| (label.clone(), scope)));
            } else if scopes.get(label) != scope.as_ref() {
                scopes.remove(label);
            }
        }
    }

    /// A hold among the others that forbids something which this collection's hold of that label doesn't.
    pub fn missing_hold<'a>(&self, others: &'a Holds) -> Option<&'a String> {
        let is_covered = |label: &String, scope: &Option<Value>| {
            self.holds.contains_key(label)
                && self.hold_scopes.get(label).is_none_or(|it| Some(it) == scope.as_ref())
        };
        others.iter().find(|(label, scope)| !is_covered(label, scope)).map(|(label, _)| label)
    }

    /// An open collection's holds go into its next seal. A closed one gets none, so a backup must bring them to its archive.
    fn note_change_of_holds(&mut self, at: Snapshot) {
        self.life.unarchived_holds_at = (self.life.stage != Stage::Open).then_some(at);
    }

    fn held_by(&self, label: &str) -> Error {
        Error::new(ErrorCode::Conflict, format!("{} is under the legal hold {label:?}", self.name))
    }
}

impl ClusterState {
    /// Keeps a closed collection's newest holds, since its documents may come from another archive, before or afterwards.
    pub(crate) fn inherit_holds(&mut self, at: Snapshot, name: &str, dated: &DatedHolds) -> Snapshot {
        let is_known = |it: &DatedHolds| match self.version >= Version::V8 {
            true => it.created == dated.created && it.through >= dated.through,
            false => (it.created, it.through) >= (dated.created, dated.through),
        };
        if self.inherited_holds.get(name).is_some_and(is_known) {
            return self.position;
        }
        Arc::make_mut(&mut self.inherited_holds).insert(name.to_owned(), dated.clone());
        if let Ok(id) = self.any_collection(name).map(|it| it.id) {
            self.place_inherited_holds(at, id);
        }
        at
    }

    /// Gives a collection the holds with which its backup was closed, unless it knows later ones. A restored one loses only
    /// those that came with its seal, and only while it has nothing of its own to protect.
    pub(crate) fn take_holds(&mut self, at: Snapshot, id: CollectionId, dated: &DatedHolds) -> Snapshot {
        let is_news = |it: &Collection| {
            it.origin
                .as_ref()
                .is_some_and(|origin| origin.created == dated.created && origin.through <= dated.through)
                && it.life.holds_through < dated.through
        };
        if !self.any_by_id(id).is_ok_and(|it| is_news(it)) {
            return self.position;
        }
        let collection = self.collection_mut(id);
        let is_bare = collection.is_restoring || collection.chain == Digest::default();
        let (is_follower, sealed_at) =
            (collection.life.follows.is_some(), is_bare.then(|| collection.made_at()));
        Arc::make_mut(&mut collection.holds)
            .retain(|_, placed_at| !is_follower && Some(*placed_at) != sealed_at);
        Arc::make_mut(&mut collection.hold_scopes).retain(|label, _| collection.holds.contains_key(label));
        collection.add_holds(at, &dated.holds);
        collection.life.holds_through = dated.through;
        self.place_inherited_holds(at, id);
        at
    }

    /// The other cluster's newest snapshot as of which a restored collection has been given its holds.
    pub fn holds_known_through(&self, collection: &Collection) -> Snapshot {
        let created = collection.origin.as_ref().map(|it| it.created);
        let inherited = self.inherited_holds.get(&*collection.name).filter(|it| Some(it.created) == created);
        inherited.iter().map(|it| it.through).fold(collection.life.holds_through, Snapshot::max)
    }

    /// Adds the inherited holds to a restored collection, unless its own archive is newer.
    pub(crate) fn place_inherited_holds(&mut self, at: Snapshot, id: CollectionId) {
        let inherited = self.inherited_holds.clone();
        let Ok(found) = self.any_by_id(id) else { return };
        let is_newer = |it: &&DatedHolds| {
            found.life.follows.is_none()
                && found.origin.as_ref().is_some_and(|origin| origin.created == it.created)
                && found.known_through() < it.through
        };
        let Some(dated) = inherited.get(&*found.name).filter(is_newer) else { return };
        if self.version >= Version::V8 {
            return self.collection_mut(id).add_holds(at, &dated.holds);
        }
        // Old logs must replay as they ran: a hold that it has under such a label stays as it is.
        for (label, scope) in &dated.holds {
            _ = self.place_hold(at, id, label, scope.as_ref());
        }
    }

    pub(crate) fn place_hold(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        label: &str,
        scope: Option<&Value>,
    ) -> Outcome {
        let Collection { holds, hold_scopes, .. } = &**self.any_by_id(id)?;
        if holds.contains_key(label) {
            if hold_scopes.get(label) != scope {
                let message = format!("the hold {label:?} covers something else; use another label");
                return Err(Error::new(ErrorCode::Conflict, message).into());
            }
            return self.place_hold_again(at, id, label);
        }
        let (count, most) = match scope {
            Some(_) => (hold_scopes.len(), MAX_HOLDS_ON_SCOPES),
            None => (holds.len() - hold_scopes.len(), MAX_HOLDS),
        };
        if count >= most {
            return Err(Error::invalid(format!("a collection has at most {most} such holds")).into());
        }
        let collection = self.collection_mut(id);
        Arc::make_mut(&mut collection.holds).insert(label.to_owned(), at);
        Arc::make_mut(&mut collection.hold_scopes).extend(scope.map(|it| (label.to_owned(), it.clone())));
        collection.note_change_of_holds(at);
        self.keep_collection(at, id)
    }

    /// Gives the hold a new position, which voids the releases that are on their way.
    fn place_hold_again(&mut self, at: Snapshot, id: CollectionId, label: &str) -> Outcome {
        if self.version < Version::V6 {
            return Ok(self.position);
        }
        Arc::make_mut(&mut self.collection_mut(id).holds).insert(label.to_owned(), at);
        self.remember_hold(id, label);
        self.keep_collection(at, id)
    }

    fn remember_hold(&mut self, id: CollectionId, label: &str) {
        if self.version >= Version::V7 {
            Arc::make_mut(&mut self.collection_mut(id).earlier_holds).insert(label.to_owned());
        }
    }

    pub(crate) fn release_hold(
        &mut self,
        at: Snapshot,
        id: CollectionId,
        label: &str,
        placed_at: Snapshot,
    ) -> Outcome {
        if self.any_by_id(id)?.holds.get(label) != Some(&placed_at) {
            return Ok(self.position);
        }
        self.remember_hold(id, label);
        let has_version_8 = self.version >= Version::V8;
        let collection = self.collection_mut(id);
        if has_version_8 {
            Arc::make_mut(&mut collection.take_backs.released_holds).insert(label.to_owned(), placed_at);
        }
        Arc::make_mut(&mut collection.holds).remove(label);
        Arc::make_mut(&mut collection.hold_scopes).remove(label);
        collection.note_change_of_holds(at);
        Ok(at)
    }
}
