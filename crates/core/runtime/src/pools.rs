//! How a node's memory is divided among the kinds of work.
//!
//! Documents may fill three quarters of the limit. The last quarter is cut into *pools*, one for each kind of work
//! that a full node must still do, so that no kind can lock another out. Work that is larger than its pool, or has
//! none, borrows whatever is free below its *ceiling*. `journal/work-in-bounded-pieces.md` has the reasons.

const MIB: u64 = 1 << 20;

/// The pool for searches is at least this large, since they need about as much on a small node as on a large one.
pub(crate) const LEAST_FOR_SEARCHES: u64 = 32 * MIB;

/// What memory is wanted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// New documents, whose memory is not given back.
    Growth,
    /// Merges and catching up. They can wait, and what they leave behind stays.
    Maintenance,
    /// A term report, whose tables grow with the corpus.
    Report,
    Search,
    /// A write on its way: its body, and its parts while they are received and decoded.
    Write,
    /// Erasures and backups.
    Retention,
}

impl Purpose {
    /// Every purpose with its name, in the order of the variants.
    pub const ALL: [(Self, &str); 6] = [
        (Self::Growth, "growth"),
        (Self::Maintenance, "maintenance"),
        (Self::Report, "report"),
        (Self::Search, "search"),
        (Self::Write, "write"),
        (Self::Retention, "retention"),
    ];

    /// The size of the pool and the height of the ceiling, in twentieths of the limit.
    const fn twentieths(self) -> (u64, u64) {
        match self {
            Self::Growth => (0, 15),
            Self::Maintenance => (0, 18),
            Self::Report => (0, 17),
            Self::Search => (1, 17),
            Self::Write => (1, 18),
            Self::Retention => (3, 18),
        }
    }

    pub(crate) fn pool_bytes(self, limit_bytes: u64) -> u64 {
        let least_bytes = if self == Self::Search { LEAST_FOR_SEARCHES } else { 0 };
        (limit_bytes / 20 * self.twentieths().0).max(least_bytes)
    }

    pub(crate) fn ceiling_bytes(self, limit_bytes: u64) -> u64 {
        limit_bytes / 20 * self.twentieths().1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pools_are_exactly_what_documents_leave() {
        assert!(Purpose::ALL.iter().enumerate().all(|(place, &(purpose, _))| purpose as usize == place));
        let pools: u64 = Purpose::ALL.iter().map(|(purpose, _)| purpose.twentieths().0).sum();
        assert_eq!(Purpose::Growth.twentieths().1 + pools, 20);
    }
}
