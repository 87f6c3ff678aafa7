//! Decides when deletes and purges are refused for lack of memory.
//!
//! A full node must still take them, but each leaves a row in memory, because history records it. So room
//! to delete every document is kept free when the document is written, and only ids that remove nothing are
//! refused, once a full node holds many removals.

use tideline_index::RemovalBytes;
use tideline_model::Result;
use tideline_runtime::{ByteAccount, Charge, Memory, Purpose};

/// Until removals take the limit divided by this, none is refused for removing nothing.
const LIMIT_PER_SPARE_BYTE: u64 = 20;
/// That allowance is at least this, however low the limit is.
const LEAST_SPARE_BYTES: u64 = 1 << 20;
/// Deleting all documents may take the limit divided by this, on top of the share that documents may fill.
const LIMIT_PER_OWED_BYTE: u64 = 5;

/// The sums of [`RemovalBytes`] over a node's replicas.
#[derive(Clone, Default)]
pub(crate) struct RemovalAccounts {
    held: ByteAccount,
    owed: ByteAccount,
}

/// One replica's share of those sums.
pub(crate) struct RemovalCharges {
    held: Charge,
    owed: Charge,
}

impl RemovalAccounts {
    pub fn open(&self) -> RemovalCharges {
        RemovalCharges { held: self.held.charge(0), owed: self.owed.charge(0) }
    }

    /// Whether the node takes any small delete or purge, however full it is.
    pub fn has_spare_room(&self, memory: &Memory) -> bool {
        self.held.bytes() < LEAST_SPARE_BYTES.max(memory.limit_bytes() / LIMIT_PER_SPARE_BYTE)
    }

    /// Reserves memory for upserts or patches, if that leaves enough to delete all of the node's documents.
    pub fn reserve_growth(&self, memory: &Memory, bytes: u64) -> Result<Charge> {
        let kept_bytes = self.owed.bytes().saturating_sub(memory.limit_bytes() / LIMIT_PER_OWED_BYTE);
        let mut charge = memory.reserve(bytes + kept_bytes, Purpose::Growth)?;
        charge.resize(bytes);
        Ok(charge)
    }
}

impl RemovalCharges {
    pub fn update(&mut self, bytes: RemovalBytes) {
        self.held.resize(bytes.held);
        self.owed.resize(bytes.owed);
    }
}
