//! Copies a cluster's API keys and grants for an archive, and takes those of another cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Digest, Error, ErrorCode, Grant, Snapshot};

use crate::{AccessCopy, AccessStep, ClusterState, Outcome};

impl ClusterState {
    /// Every backup beside the copy has the writes up to `backed_up`.
    pub fn access_copy(&self, site: String, backed_up: Snapshot) -> AccessCopy {
        let all = &self.api_keys;
        let revoked = all.names.iter().filter(|(_, hash)| !all.valid.contains_key(hash));
        let (revoked_names, revoked) = revoked.map(|(name, hash)| (name.to_string(), *hash)).unzip();
        let made_at = |hash| all.made_at.get(hash).copied().or(all.upgraded_at).unwrap_or(self.position);
        let early_keys =
            all.valid.iter().filter(|(hash, key)| key.grant.is_confined() && made_at(hash) > backed_up);
        let early_groups = all.groups.iter().filter(|(_, record)| {
            record.grant.as_deref().is_some_and(Grant::is_confined) && record.changed_at > backed_up
        });
        AccessCopy {
            site,
            keys: self.api_keys().cloned().collect(),
            revoked,
            groups: all.groups.iter().map(|(group, it)| (group.to_string(), it.grant.clone())).collect(),
            revoked_names,
            changed_at: all.groups.iter().map(|(group, it)| (group.to_string(), it.changed_at)).collect(),
            early_keys: early_keys.map(|(hash, _)| *hash).collect(),
            early_groups: early_groups.map(|(group, _)| group.to_string()).collect(),
        }
    }

    /// The snapshot of the newest copy that has been taken of each site's keys and grants.
    pub fn access_copied_through(&self) -> &BTreeMap<String, Snapshot> {
        &self.api_keys.copied_through
    }

    pub fn follows_access_of(&self, site: &str) -> bool {
        self.api_keys.followed_sites.contains(site)
    }

    /// Unlike [`Self::grant_changed_at`], this is `None` for a group that has never had a grant.
    pub fn own_grant_changed_at(&self, group: &str) -> Option<Snapshot> {
        self.api_keys.groups.get(group).map(|it| it.changed_at)
    }

    pub fn has_taken_grant(&self, group: &str, stamp: Digest) -> bool {
        self.api_keys.copied_grants.get(group) == Some(&stamp)
    }

    /// Whether the cluster has served with an earlier version than 8.
    pub fn has_served_before_version_8(&self) -> bool {
        self.version < tideline_model::Version::V8 || self.api_keys.upgraded_at.is_some()
    }

    /// The keys from before count as made at this position.
    pub(crate) fn note_upgrade_of_keys(&mut self, at: Snapshot) {
        Arc::make_mut(&mut self.api_keys).upgraded_at.get_or_insert(at);
    }

    /// Whoever takes a copy revokes only what the cluster has by then, so no step of an older one may come afterwards.
    pub(crate) fn copy_access(
        &mut self,
        at: Snapshot,
        site: &str,
        through: Snapshot,
        step: &AccessStep,
    ) -> Outcome {
        let taken = self.access_copied_through().get(site).copied();
        match step {
            _ if taken > Some(through) => {
                let message = "this cluster has taken later ones than the archive's, and keeps those";
                Err(Error::new(ErrorCode::Conflict, message).into())
            }
            AccessStep::Begin if taken == Some(through) => Ok(self.position),
            AccessStep::Begin => {
                Arc::make_mut(&mut self.api_keys).copied_through.insert(site.to_owned(), through);
                Ok(at)
            }
            AccessStep::CreateKey(key) => self.create_api_key(at, key),
            AccessStep::SetGrant { group, grant, seen } => self.set_grant(at, group, grant, *seen),
            AccessStep::TakeGrant { group, stamp, .. } if self.has_taken_grant(group, *stamp) => {
                Ok(self.position)
            }
            AccessStep::TakeGrant { group, grant, stamp } => {
                if self.group_grant(group).map(|it| it.grant) != *grant {
                    self.set_grant(at, group, grant, at)?;
                }
                Arc::make_mut(&mut self.api_keys).copied_grants.insert(group.as_str().into(), *stamp);
                Ok(at)
            }
            AccessStep::ReserveName(name, hash) => self.reserve_name(at, name, *hash),
            &AccessStep::NoteFollowed(is_followed) => {
                let sites = &mut Arc::make_mut(&mut self.api_keys).followed_sites;
                _ = if is_followed { sites.insert(site.to_owned()) } else { sites.remove(site) };
                Ok(at)
            }
        }
    }
}
