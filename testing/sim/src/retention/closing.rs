//! The requests by which the client's collection begins as a follower, is promoted, and is closed and opened again and again.
//!
//! The client's own record of its writes stands in for the archive.

use std::sync::Arc;

use tideline_model::{Snapshot, Write};
use tideline_state::{Backup, Collection, LifeStep, Origin};

use super::{Request, RetentionClient};

const ARCHIVE: &str = "cold";

/// No node is removed in these runs, so a collection that isn't closed must have all its replicas.
pub(super) fn check_replicas(collection: &Collection) -> Result<(), String> {
    match collection.shards.iter().find(|shard| shard.replicas.len() < collection.replicas as usize) {
        Some(shard) => {
            Err(format!("a shard has {} of {} replicas", shard.replicas.len(), collection.replicas))
        }
        None => Ok(()),
    }
}

impl RetentionClient {
    /// Takes each run of the restore as a backup of its own, and searches the one before while that arrives.
    pub fn with_closings(mut self) -> Self {
        let Some(Request::Begin(spec, whole)) = self.requests.pop_front() else {
            unreachable!("it is the first")
        };
        let mut before = None;
        for run in std::mem::take(&mut self.requests) {
            let Request::Restore(writes, chain) = &run else { unreachable!("only runs follow") };
            let last_write = writes.last().expect("a run has writes").0;
            let through = if last_write == whole.last_write { whole.through } else { last_write };
            let origin = Arc::new(Origin { last_write, through, chain: *chain, ..(*whole).clone() });
            let backup = Backup { gist: *chain, origin, key_ends: Arc::default(), scope_chains: None };
            self.requests.push_back(Request::Follow(spec.clone(), ARCHIVE.into(), backup));
            self.requests.extend(before.replace(last_write).map(Request::Search));
            self.requests.extend([run, Request::Search(last_write), Request::RefusedWrite]);
        }
        self.requests.push_back(Request::Life(LifeStep::Promote));
        Self { closes: true, ..self }
    }

    /// One closing, which may be given up, and one opening, which may have been given up before.
    pub(super) fn plan_closing(&mut self) {
        let close = Request::Life(LifeStep::Close {
            archive: ARCHIVE.into(),
            id: None,
            chain: self.chain_at(self.last_write()),
            backup: None,
            holds: None,
        });
        let open = Request::Life(LifeStep::Open);
        self.requests.extend([Request::Life(LifeStep::BeginClosing), Request::RefusedWrite]);
        if self.rng.percent(20) {
            return self.requests.push_back(open);
        }
        let runs = self.archived_runs();
        self.requests.extend([close.clone(), Request::RefusedWrite, open.clone()]);
        if runs.len() > 1 && self.rng.percent(30) {
            self.requests.extend([runs[0].clone(), Request::RefusedWrite, close, open]);
        }
        self.requests.extend(runs);
    }

    fn archived_runs(&mut self) -> Vec<Request> {
        let length = 1 + self.rng.below(self.writes.len() as u64) as usize;
        let run = |writes: &[(Snapshot, Write)]| {
            let chain = self.chain_at(writes[writes.len() - 1].0);
            Request::Restore(
                writes.iter().map(|(number, write)| (*number, self.as_stored(*number, write))).collect(),
                chain,
            )
        };
        self.writes.chunks(length.max(self.writes.len() / 4)).map(run).collect()
    }
}
