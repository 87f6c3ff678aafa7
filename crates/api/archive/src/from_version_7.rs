//! Lets this release's commands work with the nodes of release 0.9.0, which tell less of their logs.

use anyhow::Result;
use tideline_api::{AccessRecord, Ending};
use tideline_client::Failover;

use crate::ownership::{Intent, Knowledge, Local, Tenure, Writes};
use crate::plan::{ask, ask_cluster, describe, repeat, site_of};
use crate::reader::Reader;
use crate::wire::{AccessPurpose, AccessReply, AccessStanding, StandingReply, TakeAccess};

/// Infers what such a node has of a record's collection, from what it is willing to sign.
pub async fn standing(
    nodes: &Failover,
    reader: &Reader,
    recorded: Option<&Ending>,
    intent: Intent,
) -> Result<StandingReply> {
    let (site, old) = (site_of(nodes).await?, reader.seal());
    let recorded = recorded.and_then(|it| it.closure.as_ref());
    let mut local =
        Local { newest: Knowledge::Signed, has_key_in_use: recorded.is_none(), ..Local::default() };
    if intent == Intent::BackUp {
        let seal =
            repeat(nodes, |node| async move { node.seal_for_backup(&old.collection, true).await }).await?;
        let is_kept = |label: &&String| {
            let scope = seal.hold_scopes.get(*label);
            seal.holds.contains(label) && (scope.is_none() || scope == old.hold_scopes.get(*label))
        };
        local.missing_hold = old.holds.iter().find(|label| !is_kept(label)).cloned();
        if seal.lost.iter().any(|&(first, last)| (first..=last).contains(&old.through)) {
            local.newest = Knowledge::Lost;
        }
        return Ok(StandingReply { site, local, dropped_at: None, archives: Vec::new() });
    }
    let request = &reader.ending_request();
    let reply = repeat(nodes, |node| ask(node, &old.collection, "ending", request)).await?;
    match serde_json::from_slice::<Option<Ending>>(&reply)?.map(|it| it.closure) {
        None => {}
        Some(None) => local.tenure = Tenure::Dropped,
        Some(Some(closure)) => {
            local.tenure = Tenure::Closed;
            local.is_described =
                recorded.is_some_and(|it| (&it.holds, &it.elsewhere) == (&closure.holds, &closure.elsewhere));
            local.writes = match closure.elsewhere {
                None => Writes::Same,
                Some(_) if old.last_write < describe(nodes, &old.collection).await?.snapshot => Writes::More,
                Some(_) => Writes::Other,
            };
        }
    }
    Ok(StandingReply {
        site,
        local,
        dropped_at: Some(tideline_model::Snapshot(u64::MAX)),
        archives: Vec::new(),
    })
}

/// Such a node makes every key at once.
pub async fn take_access(nodes: &Failover, request: &TakeAccess) -> Result<Option<AccessReply>> {
    let record =
        AccessRecord { is_update: request.purpose == AccessPurpose::Promote, ..request.record.clone() };
    let taken: Option<Vec<String>> = ask_cluster(nodes, ["restore", "access"], &record).await?;
    Ok(taken.map(|taken| AccessReply { taken, ..AccessReply::default() }))
}

/// Such a node doesn't tell which copies it has taken, or what a force has given up.
pub async fn access_standing(nodes: &Failover) -> Result<AccessStanding> {
    let copy: AccessRecord = ask_cluster(nodes, ["backup", "access"], &()).await?;
    let (site, position) = (site_of(nodes).await?, copy.through);
    Ok(AccessStanding { site, position, has_served_before_version_8: true, ..AccessStanding::default() })
}
