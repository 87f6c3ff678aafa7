//! Gives a cluster the API keys and grants of another.

use std::sync::Arc;

use tideline_model::{ErrorCode, Result, Snapshot, Version};
use tideline_state::{AccessCopy, AccessStep, Command};

use crate::Node;

impl Node {
    /// Revocations come first. Returns the names that this cluster has given to other keys, which stay as they are.
    /// It refuses a copy that is older than one which the cluster has taken.
    pub async fn restore_access(
        &self,
        AccessCopy { site, keys, revoked, groups }: AccessCopy,
        through: Snapshot,
    ) -> Result<Vec<String>> {
        self.log.require_version(Version::V7, "a restore of keys and grants").await?;
        let take = |step| self.commit(Command::CopyAccess(site.clone(), through, step));
        take(AccessStep::Begin).await?;
        let cluster_state = self.log.read_index().await?;
        for key in revoked.into_iter().filter_map(|hash| cluster_state.api_key(hash)) {
            self.revoke_key(&key.name).await?;
        }
        for (group, grant) in groups {
            if cluster_state.group_grant(&group).map(|it| it.grant) != grant {
                take(AccessStep::SetGrant { group, grant, seen: cluster_state.position() }).await?;
            }
        }
        let mut taken = Vec::new();
        for key in keys.into_iter().filter(|key| cluster_state.api_key(key.hash).is_none()) {
            match take(AccessStep::CreateKey(Arc::clone(&key))).await {
                Err(error) if error.code == ErrorCode::Conflict => taken.push(key.name.clone()),
                created => _ = created?,
            }
        }
        // The conflicts may have been with a later copy, and not with other keys.
        if !taken.is_empty() {
            take(AccessStep::Begin).await?;
        }
        Ok(taken)
    }

    /// Whether the copy continues what the cluster has: it has taken no later one, but an earlier one, or one of its keys.
    pub async fn is_updated_by(&self, copy: &AccessCopy, through: Snapshot) -> Result<bool> {
        let cluster_state = self.log.read_index().await?;
        if let Some(taken) = cluster_state.access_copied_through(&copy.site) {
            return Ok(taken <= through);
        }
        let mut hashes = copy.keys.iter().map(|key| key.hash).chain(copy.revoked.iter().copied());
        Ok(hashes.any(|hash| cluster_state.api_key(hash).is_some()))
    }
}
