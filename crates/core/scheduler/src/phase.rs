//! The steps and queues in which a request spends its time.

/// `docs/explanation/load.md` explains them to users. They can overlap: rounds may run side by side, and those
/// from [`Phase::Network`] on are parts of the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Waiting at the coordinator for room in the cluster.
    Admission,
    /// Receiving and parsing the body.
    Body,
    /// Waiting for an embedding model.
    Embed,
    /// Reading the log, to learn which snapshot is the newest.
    Snapshot,
    Statistics,
    Scan,
    Fetch,
    Highlight,
    /// Any other round, such as the one for the hash chain.
    OtherRounds,
    /// Storing a write on its replicas and committing it.
    Write,
    /// Signing the receipt and writing the answer's JSON.
    Encode,
    Audit,
    /// What a round took beyond its last node's own time: links, ticks, async threads and failovers.
    Network,
    /// Waiting for a replica to apply the writes of the snapshot.
    CatchUp,
    /// Waiting for a turn of a scheduler.
    Queue,
    /// Waiting for reads of the disk. Those that overlap each count.
    Disk,
    /// In turns of a scheduler. A turn that is shared counts in part.
    Work,
    /// The CPU time that was charged for the request, on all nodes together.
    Cpu,
}

impl Phase {
    /// Every phase with its name, in the order of the variants.
    pub const ALL: [(Phase, &str); 18] = [
        (Phase::Admission, "admission"),
        (Phase::Body, "body"),
        (Phase::Embed, "embed"),
        (Phase::Snapshot, "snapshot"),
        (Phase::Statistics, "statistics"),
        (Phase::Scan, "scan"),
        (Phase::Fetch, "fetch"),
        (Phase::Highlight, "highlight"),
        (Phase::OtherRounds, "other_rounds"),
        (Phase::Write, "write"),
        (Phase::Encode, "encode"),
        (Phase::Audit, "audit"),
        (Phase::Network, "network"),
        (Phase::CatchUp, "catch_up"),
        (Phase::Queue, "queue"),
        (Phase::Disk, "disk"),
        (Phase::Work, "work"),
        (Phase::Cpu, "cpu"),
    ];

    pub fn name(self) -> &'static str {
        Self::ALL[self as usize].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_phase_is_listed_at_its_own_number() {
        assert!(Phase::ALL.iter().enumerate().all(|(place, &(phase, _))| phase as usize == place));
    }
}
