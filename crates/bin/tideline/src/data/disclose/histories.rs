//! Reads the histories of a scope's ids from the cluster.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::{Context, Result, bail};
use tideline_api::{ScopeHistoryRequest, Seal};
use tideline_model::scope_chain::ScopePage;
use tideline_model::{ErrorCode, Scope};
use tideline_verify::package::{Histories, VisitHistories};
use tokio::runtime::Handle;

use crate::data::Remote;

const SHARDS_AT_ONCE: u32 = 16;

/// The history must be read again, from the new shards. Each split multiplies those, so this can't go on for ever.
#[derive(Debug)]
pub struct SplitEnded;

impl std::fmt::Display for SplitEnded {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a split has ended meanwhile")
    }
}

/// A scope up to a seal. Reading it blocks the thread.
pub struct SealedScope<'a> {
    pub remote: &'a Remote,
    pub seal: &'a Seal,
    pub scope: &'a Scope,
}

impl Histories for SealedScope<'_> {
    fn read(&self, visit: VisitHistories) -> Result<()> {
        let shards = self.seal.settings.shards.context("the seal has no shards")?;
        let (runtime, next) = (Handle::current(), AtomicU32::new(0));
        let work = || loop {
            let shard = next.fetch_add(1, Ordering::Relaxed);
            if shard >= shards {
                return Ok(());
            }
            self.read_shard(&runtime, (shard, shards), visit)
                .inspect_err(|_| next.store(shards, Ordering::Relaxed))?;
        };
        std::thread::scope(|threads| {
            let workers = Vec::from_iter((0..shards.min(SHARDS_AT_ONCE)).map(|_| threads.spawn(work)));
            workers.into_iter().try_for_each(|worker| worker.join().expect("a panic ends the process"))
        })
    }
}

impl SealedScope<'_> {
    fn read_shard(&self, runtime: &Handle, (shard, shards): (u32, u32), visit: VisitHistories) -> Result<()> {
        let (Remote { nodes, name, .. }, scope) = (self.remote, self.scope.value.clone().into());
        let mut request =
            ScopeHistoryRequest { scope, through: self.seal.last_write, shard, shards, after_id: None };
        loop {
            let asked = &request;
            let page = match runtime
                .block_on(nodes.with_retries(|node| async move { node.scope_history(name, asked).await }))
            {
                Err(failure) if failure.code() == Some(ErrorCode::Conflict) => bail!(SplitEnded),
                page => ScopePage::from_bytes(&page?)?,
            };
            visit(&page.histories)?;
            request.after_id = page.through_id;
            if request.after_id.is_none() {
                return Ok(());
            }
        }
    }
}
