//! What patches have done to one document up to a snapshot, whether or not its segment's log still knows that.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Result, Snapshot, Value};

use super::PatchLog;
use super::rows::{PatchReader, PatchRows};
use crate::segment::Segment;

pub(crate) enum DocumentPatches<'a> {
    Logged { log: Arc<PatchLog>, ordinal: u32, snapshot: Snapshot },
    Stored(PatchRows<'a>),
}

impl<'a> DocumentPatches<'a> {
    /// `shard` has all segments. For an old snapshot, this may read their files.
    pub fn new(
        segment: &'a Segment,
        ordinal: u32,
        snapshot: Snapshot,
        shard: &'a [Arc<Segment>],
    ) -> Result<Self> {
        let log = segment.patch_log();
        if snapshot >= log.floor || !log.settled_parts().any(|(_, it)| it.is_ahead_of(snapshot, ordinal)) {
            return Ok(Self::Logged { log, ordinal, snapshot });
        }
        let patched =
            Vec::from_iter(log.settled_parts().filter(|(_, it)| !it.of_document(ordinal).is_empty()));
        let names = Vec::from_iter(patched.iter().map(|(name, _)| name.as_str()));
        PatchReader::new(shard, segment, snapshot).find(ordinal, &names).map(Self::Stored)
    }

    /// Turns the document's attributes as they were upserted into those at the snapshot.
    pub fn apply(&self, attributes: &mut BTreeMap<String, Value>) -> Result<()> {
        match self {
            Self::Logged { log, ordinal, snapshot } => log.apply(*ordinal, *snapshot, attributes),
            Self::Stored(rows) => rows.apply(attributes)?,
        }
        Ok(())
    }

    /// The attributes that the patches have named.
    pub fn names(&self) -> Vec<String> {
        match self {
            Self::Logged { log, ordinal, snapshot } => log.names_patched(*ordinal, *snapshot),
            Self::Stored(rows) => rows.names.clone(),
        }
    }

    pub fn last_number(&self) -> Option<Snapshot> {
        match self {
            Self::Logged { log, ordinal, snapshot } => log.last_patch(*ordinal, *snapshot),
            Self::Stored(rows) => rows.last_number(),
        }
    }
}
