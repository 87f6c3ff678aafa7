//! The ways of finding a cutoff, while they are being compared.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Policy {
    /// Each node sends its best k.
    NoSharing,
    /// The coordinator streams its k-th best so far.
    KthBest,
    /// Each node sends its quota.
    Quota,
    #[default]
    QuotaAndKthBest,
    /// A node also takes the part of its scan that is done for a random sample.
    PredictedAlone,
    /// The coordinator does that with all nodes' reports.
    PredictedShared,
    /// A keyword search starts from a cutoff that is guessed from the statistics.
    QuotaAndGuess,
}

impl Policy {
    pub(crate) fn has_quota(self) -> bool {
        !matches!(self, Self::NoSharing | Self::KthBest)
    }

    pub(crate) fn shares(self) -> bool {
        matches!(self, Self::KthBest | Self::QuotaAndKthBest | Self::PredictedShared)
    }
}
