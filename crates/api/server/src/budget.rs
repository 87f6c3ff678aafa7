//! Accounts of what clients make a node hold. Each has a limit of its own, and all share the memory that
//! the node has left, so that a client who fills several can't pass the memory limit.

use tideline_runtime::{ByteAccount, Charge, Memory};

/// Up to this size, something has its part of a full node whatever larger ones hold. So a page of a backup or
/// a long upload doesn't keep ordinary searches and deletes out.
pub const ORDINARY_BYTES: u64 = 1 << 20;

/// The memory for one kind of thing, such as connections or answers. Clones share it.
#[derive(Clone)]
pub struct Budget {
    memory: Memory,
    held: ByteAccount,
    /// The part of `held` that is in portions of an ordinary size.
    ordinary: ByteAccount,
}

/// Bytes that count in a budget, and among all that clients hold, until this is dropped.
#[must_use]
pub struct Portion {
    own: Charge,
    ordinary: Charge,
    common: Charge,
}

impl Budget {
    pub fn new(memory: &Memory) -> Self {
        Self { memory: memory.clone(), held: ByteAccount::default(), ordinary: ByteAccount::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.held.bytes()
    }

    /// Returns `None` if this budget would then hold over `most_bytes`, or if the node has no room.
    pub fn reserve(&self, bytes: u64, most_bytes: u64) -> Option<Portion> {
        let is_ordinary = bytes <= ORDINARY_BYTES;
        let held = if is_ordinary { &self.ordinary } else { &self.held };
        let common = self.memory.reserve_for_clients(bytes, held.bytes())?;
        let own = self.held.charge_within(bytes, most_bytes)?;
        Some(Portion { own, ordinary: self.ordinary.charge(if is_ordinary { bytes } else { 0 }), common })
    }

    /// Takes the bytes whatever is held, for something that exists and can't be refused.
    pub fn take(&self, bytes: u64) -> Portion {
        let mut portion = self.nothing();
        portion.own.resize(bytes);
        portion.common.resize(bytes);
        portion
    }

    pub fn nothing(&self) -> Portion {
        let common = self.memory.nothing_for_clients();
        Portion { own: self.held.charge(0), ordinary: self.ordinary.charge(0), common }
    }
}

impl Portion {
    pub fn bytes(&self) -> u64 {
        self.own.bytes()
    }

    /// Gives back whatever it holds beyond `bytes`.
    pub fn shrink_to(&mut self, bytes: u64) {
        let bytes = bytes.min(self.bytes());
        self.own.resize(bytes);
        self.ordinary.resize(bytes.min(self.ordinary.bytes()));
        self.common.resize(bytes);
    }

    /// Takes over the bytes of `other`, which must be of the same budget.
    pub fn merge(&mut self, other: Self) {
        self.own.merge(other.own);
        self.ordinary.merge(other.ordinary);
        self.common.merge(other.common);
    }
}
