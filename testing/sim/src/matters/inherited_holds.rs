//! A matter is restored from one archive, while the cluster is told of its later holds from others.
//!
//! It must get the newest in any order, and no repeat may bring back one that has since been released.

use tideline_model::{Result, Snapshot};
use tideline_state::DatedHolds;
use tokio::time::sleep;

use super::{AFTERMATH, Finding, Side, first_origin, require};

const OLDER: (&str, Snapshot) = ("older", Snapshot(3));
const NEWER: (&str, Snapshot) = ("newer", Snapshot(4));

async fn inherit(side: &Side, (label, through): (&str, Snapshot)) -> Result<()> {
    let holds =
        DatedHolds { created: first_origin().created, through, holds: [(label.to_owned(), None)].into() };
    side.node.inherit_holds(side.name(), holds).await
}

async fn is_held(side: &Side) -> Result<bool> {
    Ok(side.node.any_collection(side.name()).await?.holds.contains_key(NEWER.0))
}

pub async fn inherit_newer(side: &Side) -> Result<Snapshot> {
    inherit(side, NEWER).await?;
    Ok(side.node.log.cluster_state().position())
}

pub async fn restore(side: &Side) -> Result<Finding> {
    side.begin_race().await;
    side.node.begin_restore(side.episode.spec.clone(), first_origin(), Default::default(), None).await?;
    inherit(side, OLDER).await?;
    side.await_rival().await;
    if !is_held(side).await? {
        return Ok(Err("it lacks its newest hold"));
    }
    side.node.release_hold(side.name(), NEWER.0.into()).await?;
    inherit(side, NEWER).await?;
    sleep(AFTERMATH).await;
    Ok(require(!is_held(side).await?, "a released hold has come back"))
}
