//! Gives a cluster the API keys and grants of another.
//!
//! What takes a right away is done at once. A filter, though, hides only the marks that have arrived. So a key or a grant
//! that has one waits until the documents beside it are as new as itself.

use std::sync::Arc;

use tideline_model::{Digest, ErrorCode, Grant, Result, Snapshot, Version};
use tideline_state::{AccessCopy, AccessStep, ClusterState, Command};
use tideline_transport::encode;

use crate::Node;

/// How a copy is taken.
#[derive(Clone, Copy, Debug, Default)]
pub struct AccessTaking {
    /// The other cluster's newest snapshot when the copy was made.
    pub through: Snapshot,
    /// Whether the copy is of this very cluster.
    pub is_own: bool,
    /// Whether some follower has yet to take the backup that lies beside the copy.
    pub is_behind: bool,
    /// Whether the cluster follows the other from now on. With `None` that stays as it is.
    pub is_followed: Option<bool>,
}

/// The names of what a cluster has not taken of a copy.
#[derive(Debug, Default)]
pub struct AccessLeftOut {
    /// It has given these names to other keys, which stay as they are.
    pub taken: Vec<String>,
    /// These keys and groups wait for newer documents.
    pub waiting: Vec<String>,
}

impl Node {
    /// It refuses a copy that is older than one which the cluster has taken.
    pub async fn restore_access(&self, copy: &AccessCopy, how: AccessTaking) -> Result<AccessLeftOut> {
        let take = |step| self.commit(Command::CopyAccess(copy.site.clone(), how.through, step));
        take(AccessStep::Begin).await?;
        let (cluster_state, mut left_out) = (self.log.read_index().await?, AccessLeftOut::default());
        for key in copy.revoked.iter().filter_map(|&hash| cluster_state.api_key(hash)) {
            self.revoke_key(&key.name).await?;
        }
        let mut steps = steps_for_groups(&cluster_state, copy, how, &mut left_out.waiting);
        steps.extend(steps_for_keys(&cluster_state, copy, how, &mut left_out.waiting));
        let is_news = |&it: &bool| it != cluster_state.follows_access_of(&copy.site);
        steps.extend(how.is_followed.filter(is_news).map(AccessStep::NoteFollowed));
        if cluster_state.version() < Version::V8 {
            steps = from_version_7::steps_in_place_of(steps, &cluster_state);
        }
        for step in steps {
            let name = match &step {
                AccessStep::CreateKey(key) => Some(key.name.clone()),
                AccessStep::ReserveName(name, _) => Some(name.clone()),
                _ => None,
            };
            match (take(step).await, name) {
                (Err(error), Some(name)) if error.code == ErrorCode::Conflict => left_out.taken.push(name),
                (outcome, _) => _ = outcome?,
            }
        }
        // The conflicts may have been with a later copy, and not with other keys.
        if !left_out.taken.is_empty() {
            take(AccessStep::Begin).await?;
        }
        Ok(left_out)
    }

    /// Whether the copy continues what the cluster has: it has taken no later one, but an earlier one, or one of its keys.
    pub async fn is_updated_by(&self, copy: &AccessCopy, through: Snapshot) -> Result<bool> {
        let cluster_state = self.log.read_index().await?;
        if let Some(&taken) = cluster_state.access_copied_through().get(&copy.site) {
            return Ok(taken <= through);
        }
        let mut hashes = copy.keys.iter().map(|key| key.hash).chain(copy.revoked.iter().copied());
        Ok(hashes.any(|hash| cluster_state.api_key(hash).is_some()))
    }
}

fn steps_for_groups(
    cluster_state: &ClusterState,
    copy: &AccessCopy,
    how: AccessTaking,
    waiting: &mut Vec<String>,
) -> Vec<AccessStep> {
    let mut steps = Vec::new();
    for (group, grant) in copy.groups.iter().cloned() {
        let stamp = Digest::of(&encode(&(&copy.site, copy.changed_at.get(&group), &grant)));
        let own = cluster_state.group_grant(&group).map(|it| it.grant);
        let is_known = match how.is_own {
            true => own == grant || cluster_state.own_grant_changed_at(&group) > Some(how.through),
            false => cluster_state.has_taken_grant(&group, stamp),
        };
        let is_early = how.is_behind || copy.early_groups.contains(&group);
        let only_narrows = |new: &Grant| own.as_ref().is_some_and(|own| new.is_surely_within(own));
        match grant.as_deref().filter(|new| is_early && new.is_confined() && !only_narrows(new)) {
            _ if is_known => {}
            None => steps.push(AccessStep::TakeGrant { group, grant, stamp }),
            Some(new) => {
                waiting.push(format!("group {group}"));
                if own.is_some_and(|own| !own.is_surely_within(new)) {
                    steps.push(AccessStep::SetGrant { group, grant: None, seen: cluster_state.position() });
                }
            }
        }
    }
    steps
}

fn steps_for_keys(
    cluster_state: &ClusterState,
    copy: &AccessCopy,
    how: AccessTaking,
    waiting: &mut Vec<String>,
) -> Vec<AccessStep> {
    let new = copy.keys.iter().filter(|key| !cluster_state.has_named(&key.name, key.hash));
    let (early, ripe): (Vec<_>, Vec<_>) = new
        .partition(|key| key.grant.is_confined() && (how.is_behind || copy.early_keys.contains(&key.hash)));
    waiting.extend(early.into_iter().map(|key| format!("key {}", key.name)));
    let revoked = copy.revoked_names.iter().zip(&copy.revoked);
    let reserved = revoked.filter(|&(name, &hash)| !cluster_state.has_named(name, hash));
    let reserved = reserved.map(|(name, &hash)| AccessStep::ReserveName(name.clone(), hash));
    reserved.chain(ripe.into_iter().map(|key| AccessStep::CreateKey(Arc::clone(key)))).collect()
}

/// A second site goes on taking keys and grants while its nodes are being upgraded.
mod from_version_7 {
    use super::{AccessStep, ClusterState};

    pub fn steps_in_place_of(steps: Vec<AccessStep>, cluster_state: &ClusterState) -> Vec<AccessStep> {
        let earlier = |step| match step {
            AccessStep::TakeGrant { group, grant, .. } => {
                (cluster_state.group_grant(&group).map(|it| it.grant) != grant)
                    .then(|| AccessStep::SetGrant { group, grant, seen: cluster_state.position() })
            }
            AccessStep::ReserveName(..) | AccessStep::NoteFollowed(_) => None,
            AccessStep::Begin | AccessStep::CreateKey(_) | AccessStep::SetGrant { .. } => Some(step),
        };
        steps.into_iter().filter_map(earlier).collect()
    }
}
