//! The rules for API keys, and for the grants of groups.
//!
//! A key never changes, except that it can be revoked, and its name is never used again. So a late duplicate
//! of its creation can't revive a revoked key, and a name in the audit log always means the same grant.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_model::{
    AccessRole, AttributeKind, Digest, Error, ErrorCode, Grant, GroupGrant, NodeId, Snapshot, Version,
};

use crate::credentials::GroupRecord;
use crate::{
    ApiKey, ClusterState, ConfiguredKey, KeysAndGrants, Outcome, Refusal, Succession, SuccessionStep,
};

/// The number of keys is limited because every node holds them all. Revoked keys count too, although only
/// their names are kept.
const MAX_KEYS: usize = 100_000;
const MAX_GROUPS: usize = 100_000;
/// For each group. Beyond it the earliest is forgotten.
const MAX_PAST_WRITERS: usize = 64;

impl ClusterState {
    /// Looks a key up by the hash of its secret. A revoked key gives `None`, just like an unknown one.
    pub fn api_key(&self, hash: Digest) -> Option<&Arc<ApiKey>> {
        self.api_keys.valid.get(&hash)
    }

    /// The keys that have not been revoked, in the order of their names.
    pub fn api_keys(&self) -> impl Iterator<Item = &Arc<ApiKey>> {
        self.api_keys.names.values().filter_map(|&hash| self.api_key(hash))
    }

    /// Whether any key or grant was ever made, even if all have been revoked since.
    pub fn has_had_api_keys(&self) -> bool {
        !self.api_keys.names.is_empty() || !self.api_keys.groups.is_empty()
    }

    pub fn group_grant(&self, group: &str) -> Option<GroupGrant> {
        let (group, record) = self.api_keys.groups.get_key_value(group)?;
        Some(GroupGrant { grant: record.grant.clone()?, group: group.clone() })
    }

    /// All groups' grants, in the order of their names.
    pub fn group_grants(&self) -> impl Iterator<Item = GroupGrant> {
        self.api_keys.groups.keys().filter_map(|group| self.group_grant(group))
    }

    /// The grants that have been revoked or replaced, and whose patches may still keep documents in a group's sight. The
    /// present grant of the `renewed` group counts as replaced.
    pub fn past_writers(&self, renewed: &str) -> impl Iterator<Item = GroupGrant> {
        self.api_keys.groups.iter().flat_map(move |(group, record)| {
            let grants =
                if **group == *renewed { self.writers_of(record) } else { record.past_writers.clone() };
            grants.into_iter().map(|grant| GroupGrant { group: group.clone(), grant })
        })
    }

    /// Runs [`GroupGrant::check_hand_over_from`] on each pair of a giver and a receiver. Below version 7 no admin could
    /// accept a hand-over, so all pass.
    pub fn check_hand_overs(&self, givers: &[GroupGrant], receivers: &[GroupGrant]) -> Result<(), Error> {
        let mut filters = givers.iter().chain(receivers).filter_map(|it| it.grant.access_filter.as_ref());
        let first = filters.next();
        if self.version < Version::V7 || filters.all(|it| Some(it) == first) {
            return Ok(());
        }
        let lists = LazyCell::new(|| {
            let attributes = self.all_collections().flat_map(|it| &it.schema.attributes);
            BTreeSet::from_iter(
                attributes.filter(|it| *it.1 == AttributeKind::Keywords).map(|it| it.0.as_str()),
            )
        });
        receivers.iter().try_for_each(|receiver| {
            givers
                .iter()
                .try_for_each(|giver| receiver.check_hand_over_from(giver, |name| lists.contains(name)))
        })
    }

    /// The position of the last command that has set or revoked the group's grant, or may have been meant to.
    pub fn grant_changed_at(&self, group: &str) -> Option<Snapshot> {
        self.api_keys.groups.get(group).map(|it| it.changed_at).or(self.api_keys.unknown_group_revoked_at)
    }

    /// Whether a grant of the group has been revoked or replaced.
    pub fn has_earlier_grant(&self, group: &str) -> bool {
        self.api_keys.groups.get(group).is_some_and(|it| it.is_renewed || it.grant.is_none())
    }

    pub fn keys_and_grants(&self) -> KeysAndGrants {
        KeysAndGrants(self.api_keys.clone())
    }

    /// Fails with `not_found` if the group has never had a grant.
    pub fn require_known_group(&self, group: &str) -> Result<(), Error> {
        let unknown = || Error::new(ErrorCode::NotFound, format!("no group named {group:?} has a grant"));
        self.api_keys.groups.get(group).map(drop).ok_or_else(unknown)
    }

    /// A group is remembered even without a grant, so that a late command can't give it back what was taken away.
    pub(crate) fn set_grant(
        &mut self,
        at: Snapshot,
        group: &str,
        grant: &Option<Arc<Grant>>,
        seen: Snapshot,
    ) -> Outcome {
        match self.api_keys.groups.get(group) {
            Some(record) if record.changed_at > seen && record.grant == *grant => return Ok(self.position),
            Some(record) if record.changed_at > seen => return Err(Refusal::Outdated),
            None if grant.is_none() && self.version < Version::V6 => self.require_known_group(group)?,
            // The group's first grant may be on its way.
            None if grant.is_none() => {
                Arc::make_mut(&mut self.api_keys).unknown_group_revoked_at = Some(at);
                return Ok(at);
            }
            None if self.api_keys.unknown_group_revoked_at > Some(seen) => return Err(Refusal::Outdated),
            None if self.api_keys.groups.len() >= MAX_GROUPS => {
                return Err(Error::new(
                    ErrorCode::Conflict,
                    format!("a cluster can know only {MAX_GROUPS} groups"),
                )
                .into());
            }
            _ => {}
        }
        let has_rival = || self.api_keys.groups.values().any(|it| it.changed_at > seen);
        if self.version >= Version::V8 && grant.is_some() && has_rival() {
            return Err(Refusal::Outdated);
        }
        let is_renewed = self.version >= Version::V7 && self.api_keys.groups.contains_key(group);
        let past_writers = self.api_keys.groups.get(group).map(|it| self.writers_of(it)).unwrap_or_default();
        let record = GroupRecord {
            grant: grant.clone(),
            changed_at: at,
            is_renewed,
            has_written: false,
            past_writers,
        };
        Arc::make_mut(&mut self.api_keys).groups.insert(group.into(), record);
        Ok(at)
    }

    /// A group's past writers, once its present grant has ended.
    fn writers_of(&self, record: &GroupRecord) -> Vec<Arc<Grant>> {
        let may_have_written = record.has_written || self.api_keys.upgraded_at > Some(record.changed_at);
        let ended = record.grant.iter().filter(|it| may_have_written && it.access_filter.is_some());
        let ended = ended.filter(|it| it.role > AccessRole::Read && !record.past_writers.contains(it));
        let mut all = Vec::from_iter(record.past_writers.iter().chain(ended).cloned());
        all.drain(..all.len().saturating_sub(MAX_PAST_WRITERS));
        all
    }

    pub(crate) fn note_use_of_grant(&mut self, group: &str) {
        if self.api_keys.groups.get(group).is_some_and(|it| !it.has_written) {
            let groups = &mut Arc::make_mut(&mut self.api_keys).groups;
            groups.get_mut(group).expect("it was just found").has_written = true;
        }
    }

    pub fn succession(&self, key: ConfiguredKey) -> Succession {
        self.api_keys.configured.get(&key).map(|it| it.succession.clone()).unwrap_or_default()
    }

    pub fn offer_of(&self, key: ConfiguredKey, node: NodeId) -> Option<Digest> {
        self.api_keys.configured.get(&key)?.offers.get(&node).copied()
    }

    pub(crate) fn step_succession(
        &mut self,
        at: Snapshot,
        key: ConfiguredKey,
        step: &SuccessionStep,
    ) -> Outcome {
        let mut record = self.api_keys.configured.get(&key).cloned().unwrap_or_default();
        match *step {
            SuccessionStep::Merge(ref other) => record.succession.merge(other),
            SuccessionStep::Offer(node, hash) if record.succession.current().is_none() => {
                record.offers.insert(node, hash);
                let agreeing = self.nodes().filter(|it| record.offers.get(&it.spec.id) == Some(&hash));
                if 2 * agreeing.count() > self.nodes().len() {
                    record.succession.replace_by(hash);
                }
            }
            SuccessionStep::Offer(..) => {}
        }
        if record.succession.current().is_some() {
            record.offers.clear();
        }
        Arc::make_mut(&mut self.api_keys).configured.insert(key, record);
        Ok(at)
    }

    /// Whether the name has been given to this very key, even if that has been revoked since.
    pub fn has_named(&self, name: &str, hash: Digest) -> bool {
        self.api_keys.names.get(name) == Some(&hash)
    }

    pub(crate) fn reserve_name(&mut self, at: Snapshot, name: &str, hash: Digest) -> Outcome {
        let conflict = |message: String| Err(Error::new(ErrorCode::Conflict, message).into());
        match self.api_keys.names.get(name) {
            Some(&known) if known == hash => return Ok(self.position),
            Some(_) => return conflict(format!("there is or was a key named {name}")),
            None if self.api_keys.names.len() >= MAX_KEYS => {
                return conflict(format!("a cluster can make only {MAX_KEYS} keys"));
            }
            None => {}
        }
        Arc::make_mut(&mut self.api_keys).names.insert(name.into(), hash);
        Ok(at)
    }

    pub(crate) fn create_api_key(&mut self, at: Snapshot, key: &Arc<ApiKey>) -> Outcome {
        let effective = self.reserve_name(at, &key.name, key.hash)?;
        if effective == at {
            let keys = Arc::make_mut(&mut self.api_keys);
            keys.valid.insert(key.hash, key.clone());
            keys.made_at.extend((self.version >= Version::V8).then_some((key.hash, at)));
        }
        Ok(effective)
    }

    pub(crate) fn revoke_api_key(&mut self, at: Snapshot, name: &str) -> Outcome {
        let absent = || Error::new(ErrorCode::NotFound, format!("there is no key named {name}"));
        let &hash = self.api_keys.names.get(name).ok_or_else(absent)?;
        if self.api_key(hash).is_none() {
            return Ok(self.position);
        }
        let keys = Arc::make_mut(&mut self.api_keys);
        keys.valid.remove(&hash);
        keys.made_at.remove(&hash);
        Ok(at)
    }
}
