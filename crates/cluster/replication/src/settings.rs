//! The sizes, limits and intervals of replication.

use std::num::NonZero;
use std::time::Duration;

use tideline_state::{Backlog, ShardState};

const MIB: u64 = 1 << 20;

pub(crate) const LARGEST_PIECE_BYTES: u64 = 4 * MIB;
pub(crate) const COPIES_AT_ONCE: usize = 4;
/// A call's timeout grows by this much for each byte that it carries, which allows for a link of 1 MB a second.
const TIME_PER_BYTE: Duration = Duration::from_micros(1);
/// A page of history has at most the size of this many chunks, unless it is a single change.
pub(crate) const CHUNKS_PER_PAGE: u64 = 8;

/// None of these settings bears on safety, and nodes need not agree on them.
#[derive(Clone, Debug)]
pub struct Settings {
    pub index: tideline_index::Settings,
    /// The number of cores, which sets how many indexing, checking and merging jobs run at once.
    pub cores: usize,
    /// The limit for each of three uses of memory: writes that are being coordinated, parts that are being
    /// stored, and parts that are indexed but not yet applied.
    pub memory_bytes: u64,
    /// A committed part of more bytes than this is fetched and indexed in pieces. Smaller ones are handled whole
    /// and several at a time, which catches up sooner.
    pub whole_part_bytes: u64,
    /// The size of those pieces.
    pub piece_bytes: u64,
    /// Writes are refused when less disk space than this is free, so that the Raft log and checkpoints can
    /// still be written.
    pub reserve_bytes: u64,
    /// How long a small call to a peer may take.
    pub call_timeout: Duration,
    /// How long a request waits for a node that is starting, or a replica that is slightly behind.
    pub readiness_timeout: Duration,
    /// For how many positions of the log a stored part waits for its commit.
    pub part_lifetime: u64,
    /// How long an overdue part waits before its holder asks the log to expire it. See `parts/abandoned.rs`.
    pub abandoned_part_grace: Duration,
    /// The size at which a new file of parts is begun.
    pub part_file_bytes: u64,
    /// A replica that has more than this to apply refuses new parts.
    pub max_lag: Backlog,
    /// A write of fewer bytes than this is small. It joins a group commit, and its replicas index it together
    /// with other writes.
    pub small_write_bytes: u64,
    /// The longest that a small write waits for others to join its group.
    pub group_wait: Duration,
    /// While no search needs them, a replica leaves up to this many committed writes unapplied, so that it
    /// can index them together.
    pub apply_batch: Backlog,
    /// The longest that it leaves them unapplied.
    pub apply_delay: Duration,
    /// The most of a shard's queue that is kept for a replica that is behind, if the budget for all queues has room
    /// (`backlogs`). One that falls further behind has to copy a peer's checkpoint.
    pub keep_for_stragglers: Backlog,
    /// The most that is kept instead while a replica may be copying, so that its copy is not already out of date
    /// when it ends. This stays below the length at which a queue refuses writes.
    pub keep_for_copies: Backlog,
    /// For how long parts that may hold purged documents are kept for a live replica that may be copying.
    pub keep_purged_for_copies: Duration,
    /// After a split, the old shards are deleted once no request has read them for this long.
    pub keep_unread_parents: Duration,
    /// A collection that splits by itself does so once its shards are larger than this. A quarter of the default still
    /// holds enough vectors of 768 dimensions for a basis.
    pub split_above_bytes: u64,
    /// How often the leader looks for such collections.
    pub growth_interval: Duration,
    /// A node must be overloaded for about this long before a replica is moved away from it.
    pub workload_interval: Duration,
    // Gains: a short run meets a full queue; no figure was recorded. Off because it refuses writes that a
    // node could take. Set it only in the simulation. No journal entry is about it; journal/exhaustion.md has
    // the runs with shortages, which use it.
    /// Lowers the length at which a queue refuses writes, so that a simulation can reach it.
    pub max_pending: Option<usize>,
    /// A replica writes a checkpoint once its unsaved writes exceed this, or the oldest of them is
    /// `checkpoint_age` old.
    pub checkpoint_after: Backlog,
    pub checkpoint_age: Duration,
    /// The least time between two reports of checkpoints, and between two garbage collections of parts.
    pub maintenance_interval: Duration,
    /// The most replicas in one report. After a start every replica has something to report, and one entry of the
    /// log must stay small enough for any link.
    pub replicas_per_report: usize,
    /// The size of one step of a copy or a scrub. It is at least a huge page, so that the kernel can cache
    /// copied files in huge pages.
    pub chunk_bytes: u64,
    /// The rate at which a node sends to all peers that copy from it, together.
    pub copy_bytes_per_second: u64,
    pub scrub_bytes_per_second: u64,
    /// The pause before each pass of the scrub.
    pub scrub_interval: Duration,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            index: tideline_index::Settings::default(),
            cores: std::thread::available_parallelism().map_or(1, NonZero::get),
            memory_bytes: 512 * MIB,
            whole_part_bytes: 32 * MIB,
            piece_bytes: LARGEST_PIECE_BYTES,
            reserve_bytes: 128 * MIB,
            call_timeout: Duration::from_secs(5),
            readiness_timeout: Duration::from_secs(1),
            part_lifetime: 50_000,
            abandoned_part_grace: Duration::from_secs(90),
            part_file_bytes: 64 * MIB,
            max_lag: Backlog { writes: 1024, bytes: 256 * MIB },
            small_write_bytes: 64 << 10,
            group_wait: Duration::from_millis(16),
            apply_batch: Backlog { writes: 128, bytes: MIB / 2 },
            apply_delay: Duration::from_secs(1),
            keep_for_stragglers: Backlog { writes: 4096, bytes: 4096 * MIB },
            keep_for_copies: Backlog { writes: ShardState::MAX_PENDING as u64 * 3 / 4, bytes: 16_384 * MIB },
            keep_purged_for_copies: Duration::from_secs(4 * 3600),
            keep_unread_parents: Duration::from_secs(30),
            split_above_bytes: 2048 * MIB,
            growth_interval: Duration::from_secs(5),
            workload_interval: Duration::from_secs(30),
            max_pending: None,
            checkpoint_after: Backlog { writes: 2048, bytes: 64 * MIB },
            checkpoint_age: Duration::from_secs(20),
            maintenance_interval: Duration::from_millis(500),
            replicas_per_report: 2048,
            chunk_bytes: 2 * MIB,
            copy_bytes_per_second: 400 * MIB,
            scrub_bytes_per_second: 16 * MIB,
            scrub_interval: Duration::from_secs(3600),
        }
    }
}

impl Settings {
    /// Settings for tests, under which a few dozen small writes reach every threshold.
    pub fn small() -> Self {
        Self {
            // Each sweep is one batch, as it was when the simulation's seeds were pinned.
            index: tideline_index::Settings { sweep_bytes: usize::MAX, ..tideline_index::Settings::small() },
            cores: 2,
            whole_part_bytes: 2048,
            piece_bytes: 1024,
            call_timeout: Duration::from_secs(1),
            part_lifetime: 24,
            abandoned_part_grace: Duration::from_secs(5),
            part_file_bytes: 2048,
            max_lag: Backlog { writes: 16, bytes: 16 * MIB },
            small_write_bytes: 1024,
            apply_batch: Backlog { writes: 2, bytes: 4096 },
            apply_delay: Duration::from_millis(200),
            keep_for_stragglers: Backlog { writes: 6, bytes: MIB },
            keep_for_copies: Backlog { writes: 1024, bytes: 64 * MIB },
            keep_purged_for_copies: Duration::from_secs(60),
            keep_unread_parents: Duration::from_secs(2),
            split_above_bytes: 8192,
            growth_interval: Duration::from_secs(1),
            workload_interval: Duration::from_secs(3),
            checkpoint_after: Backlog { writes: 3, bytes: MIB },
            checkpoint_age: Duration::from_secs(2),
            maintenance_interval: Duration::from_millis(200),
            replicas_per_report: 20,
            chunk_bytes: 4096,
            scrub_interval: Duration::from_secs(5),
            ..Self::default()
        }
    }

    /// Lowers the settings to suit a node with a memory limit of `limit_bytes`. In particular, no segment may
    /// grow so large that it could not be rewritten for a purge in the memory that writes leave free.
    pub fn fit_memory(&mut self, limit_bytes: u64) {
        self.memory_bytes = self.memory_bytes.min(limit_bytes / 8);
        self.piece_bytes = self.piece_bytes.min(limit_bytes / 128).max(1);
        self.whole_part_bytes = self.whole_part_bytes.min(limit_bytes / 512).max(self.piece_bytes);
        self.index.max_segment_bytes = self.index.max_segment_bytes.min(limit_bytes / 10);
        // That is the pool for erasures, so a purge can rewrite such a file whole however full the node is.
        self.index.max_settling_memory_bytes = limit_bytes / 20 * 3;
        self.index.sweep_bytes = self.index.sweep_bytes.min((limit_bytes / 64) as usize);
        self.split_above_bytes = self.split_above_bytes.min(limit_bytes / 2);
        // A start lists every part in the files, needed or not, and the list can be as large as they are.
        self.part_file_bytes = self.part_file_bytes.min(limit_bytes / 32);
        self.checkpoint_after.bytes = self.checkpoint_after.bytes.min(limit_bytes / 64);
    }

    /// The disk space that a checkpoint must leave free. It may use half of the reserve, because it allows
    /// parts to be deleted.
    pub(crate) fn checkpoint_min_free_bytes(&self) -> u64 {
        self.reserve_bytes / 2
    }

    pub(crate) fn timeout_for(&self, bytes: u64) -> Duration {
        self.call_timeout + time_to_carry(bytes)
    }
}

pub(crate) fn time_to_carry(bytes: u64) -> Duration {
    TIME_PER_BYTE * u32::try_from(bytes).unwrap_or(u32::MAX)
}
