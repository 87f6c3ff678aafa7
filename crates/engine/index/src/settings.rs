//! The thresholds that decide when a shard merges segments, folds patches and fits a basis.

use tideline_container::Format;

/// A shard's thresholds. They affect speed and space, but none of them can change an answer.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many files of about the same size are merged into one.
    pub fan_in: usize,
    /// The same for the files of a bulk load. It is so high that one merge makes a file of the largest size.
    pub load_fan_in: usize,
    /// Segments below this size all count as equally small.
    pub smallest_tier_bytes: u64,
    /// The most input that one merge may have, whatever that consists of. It is limited because a merge builds its
    /// postings and codes in memory.
    pub max_segment_bytes: u64,
    /// After a load, a merge may have up to this much input, if rewriting that takes no more memory than the second
    /// number. Vectors are most of the bytes, and take none.
    pub max_settled_bytes: u64,
    pub max_settling_memory_bytes: u64,
    /// The most input for a merge in memory, which bounds how long
    /// [`ShardStore::apply`](crate::ShardStore::apply) can take.
    pub max_memory_merge_bytes: u64,
    /// A checkpoint or merge that writes at least this much of f32 vectors gives them a file of their own.
    pub min_vector_file_bytes: usize,
    /// A segment with fewer dead versions than this is never rewritten just to remove them.
    pub min_dead_versions: u32,
    /// Patches are replayed, and hash chains computed, in batches that take about this much memory.
    pub sweep_bytes: usize,
    /// Logs of patches are settled only once they have more than this many unsettled operations. A start replays those.
    pub recent_patches: usize,
    /// Whether settled logs are saved, and new files leave out their patches' digests, until
    /// [`ShardStore::allow_packed_patches`](crate::ShardStore::allow_packed_patches) says so. Release 0.8.0 would
    /// neither erase purged tags from the logs nor open such files, so it must be off while a node can go back to that.
    pub packs_patches: bool,
    /// The document frequency of a term is cached if at least this many of a segment's documents
    /// hold it.
    pub common_term_documents: u32,
    /// A search folds a segment's patches of one attribute into a complete column once more than
    /// this many have not been folded.
    pub max_unfolded_patches: usize,
    /// No basis is fitted for a shard with fewer vectors than this, because rotating each query
    /// would cost more than it saves.
    pub min_vectors_for_basis: usize,
    /// The format of new files, until [`ShardStore::allow_format`](crate::ShardStore::allow_format) raises it.
    pub format: Format,
    /// The most threads that open one shard's files.
    pub open_threads: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fan_in: 8,
            load_fan_in: 32,
            smallest_tier_bytes: 64 << 10,
            max_segment_bytes: 2 << 30,
            max_settled_bytes: 2 << 30,
            max_settling_memory_bytes: 0,
            max_memory_merge_bytes: 4 << 20,
            min_vector_file_bytes: 16 << 20,
            min_dead_versions: 256,
            sweep_bytes: 16 << 20,
            recent_patches: 4096,
            packs_patches: true,
            common_term_documents: 256,
            max_unfolded_patches: 256,
            min_vectors_for_basis: 98_304,
            format: Format::Two,
            open_threads: std::thread::available_parallelism().map_or(1, usize::from),
        }
    }
}

impl Settings {
    /// Settings for tests, under which a few dozen small writes cause every kind of merge.
    pub fn small() -> Self {
        Self {
            fan_in: 3,
            load_fan_in: 3,
            smallest_tier_bytes: 1 << 10,
            max_segment_bytes: 32 << 10,
            max_settled_bytes: 64 << 10,
            max_settling_memory_bytes: 128 << 10,
            max_memory_merge_bytes: 8 << 10,
            min_vector_file_bytes: 512,
            min_dead_versions: 2,
            sweep_bytes: 200,
            recent_patches: 6,
            packs_patches: true,
            common_term_documents: 3,
            max_unfolded_patches: 2,
            min_vectors_for_basis: 32,
            format: Format::Two,
            open_threads: 1,
        }
    }
}
