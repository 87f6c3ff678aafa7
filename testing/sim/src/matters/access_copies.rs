//! Two followers take copies of a first site's keys and grants at once. What the newer one revokes must stay revoked.

use std::sync::Arc;

use tideline_model::{Digest, Grant, Result, Snapshot};
use tideline_node::AccessTaking;
use tideline_state::{AccessCopy, ApiKey};
use tokio::time::sleep;

use super::{AFTERMATH, Finding, Side, require};

/// The site, its one key and its one group all have the episode's name.
fn copy(name: &str, is_revoked: bool) -> AccessCopy {
    let key = ApiKey { name: name.into(), hash: Digest::of(name.as_bytes()), grant: Grant::EVERYTHING };
    AccessCopy {
        site: name.into(),
        revoked: Vec::from_iter(is_revoked.then_some(key.hash)),
        groups: vec![(name.into(), (!is_revoked).then(|| Arc::new(key.grant.clone())))],
        keys: Vec::from_iter((!is_revoked).then(|| Arc::new(key))),
        ..AccessCopy::default()
    }
}

fn as_of(through: u64) -> AccessTaking {
    AccessTaking { through: Snapshot(through), ..AccessTaking::default() }
}

pub async fn take_older(side: &Side) -> Result<Snapshot> {
    side.node.restore_access(&copy(side.name(), false), as_of(1)).await?;
    Ok(side.node.log.cluster_state().position())
}

pub async fn take_newer(side: &Side) -> Result<Finding> {
    side.begin_race().await;
    side.node.restore_access(&copy(side.name(), true), as_of(2)).await?;
    sleep(AFTERMATH).await;
    let cluster_state = side.node.log.read_index().await?;
    let has_key = cluster_state.api_key(Digest::of(side.name().as_bytes())).is_some();
    let has_grant = cluster_state.group_grant(side.name()).is_some();
    Ok(require(!has_key && !has_grant, "an older copy has revived a key or a grant"))
}
