//! Gives a cluster the API keys and grants of another.

use std::sync::Arc;

use tideline_model::{ErrorCode, Result};
use tideline_state::{AccessCopy, Command};

use crate::Node;

impl Node {
    /// Revocations come first. Returns the names that this cluster has given to other keys, which stay as they are.
    pub async fn restore_access(
        &self,
        AccessCopy { keys, revoked, groups }: AccessCopy,
    ) -> Result<Vec<String>> {
        let cluster_state = self.log.read_index().await?;
        for key in revoked.into_iter().filter_map(|hash| cluster_state.api_key(hash)) {
            self.revoke_key(&key.name).await?;
        }
        for (group, grant) in groups {
            if cluster_state.group_grant(&group).map(|it| it.grant) != grant {
                self.commit(Command::SetGrant { group, grant, seen: cluster_state.position() }).await?;
            }
        }
        let mut taken = Vec::new();
        for key in keys.into_iter().filter(|key| cluster_state.api_key(key.hash).is_none()) {
            match self.create_key(Arc::clone(&key)).await {
                Err(error) if error.code == ErrorCode::Conflict => taken.push(key.name.clone()),
                created => created?,
            }
        }
        Ok(taken)
    }

    pub async fn has_a_key_of(&self, copy: &AccessCopy) -> Result<bool> {
        let cluster_state = self.log.read_index().await?;
        let mut hashes = copy.keys.iter().map(|key| key.hash).chain(copy.revoked.iter().copied());
        Ok(hashes.any(|hash| cluster_state.api_key(hash).is_some()))
    }
}
