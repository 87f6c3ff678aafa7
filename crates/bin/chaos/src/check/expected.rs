//! What a collection must hold and when, as `writes.rs` works it out from a record. All other
//! checks compare replies with this.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tideline_api::{PatchRequest, WriteRequest};
use tideline_model::{Change, DocId, Patch, PatchByFilter, Schema, Search, Snapshot, Write};
use tideline_reference::History;

use super::changes::Changes;

/// What each collection must hold, by its name.
pub type ExpectedCollections = BTreeMap<String, ExpectedCollection>;

/// What one collection must contain at each snapshot, according to the writes in the record.
#[derive(Default)]
pub struct ExpectedCollection {
    pub schema: Schema,
    pub history: History,
    pub changes: Changes,
    pub acknowledged: AcknowledgedWrites,
    /// For each write, the time of its first attempt that could have taken effect.
    pub began_us: BTreeMap<Snapshot, u64>,
    /// When each idempotency key was first acknowledged.
    pub acknowledged_us: BTreeMap<String, u64>,
    pub purges: BTreeMap<DocId, PurgeTimes>,
}

/// The times at which the highest acknowledged number rose, each with that number.
#[derive(Default)]
pub struct AcknowledgedWrites(Vec<(u64, Snapshot)>);

impl AcknowledgedWrites {
    pub fn new(mut all: Vec<(u64, Snapshot)>) -> Self {
        all.sort();
        all.dedup_by(|later, kept| later.1 <= kept.1);
        Self(all)
    }

    pub fn highest_before(&self, time_us: u64) -> Snapshot {
        let earlier = &self.0[..self.0.partition_point(|&(at_us, _)| at_us < time_us)];
        earlier.last().map_or_else(Snapshot::default, |&(_, number)| number)
    }
}

impl ExpectedCollection {
    /// The snapshots that a read of the newest data could have used, if it ran between these two
    /// times.
    pub fn snapshots_during(&self, sent_us: u64, ended_us: u64) -> impl Iterator<Item = Snapshot> {
        let floor = self.acknowledged.highest_before(sent_us);
        let racing = self.began_us.range(floor..).filter(move |&(_, &began_us)| began_us <= ended_us);
        std::iter::once(floor).chain(racing.map(|(&number, _)| number))
    }

    /// The write that a request amounts to. For a patch by filter, the history must be complete up
    /// to the snapshot that it names.
    pub fn resolve(&self, body: Body) -> Result<Write> {
        let write = match body {
            Body::Write(body) => body.into_parts()?.0,
            Body::Patch(body) => {
                let PatchByFilter { listing, edit, .. } = body.into_parts(None)?.0;
                let listing = self.schema.validate_search(Search { k: Search::MAX_K, ..listing })?;
                let chosen =
                    self.history.search(&listing, listing.snapshot.context("a patch of no snapshot")?);
                let patches =
                    chosen.hits.into_iter().map(|hit| Change::Patch(Patch::new(hit.id, edit.clone())));
                Write::new(patches.collect())
            }
        };
        Ok(self.schema.validate_write(write)?)
    }
}

/// The request that made a write.
pub enum Body {
    Write(WriteRequest),
    Patch(Box<PatchRequest>),
}

/// When the purge of a document began and ended.
#[derive(Clone, Copy)]
pub struct PurgeTimes {
    pub began_us: u64,
    /// When the purge was acknowledged, or `u64::MAX` if it never was.
    pub acknowledged_us: u64,
}
