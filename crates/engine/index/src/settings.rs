/// When segments are merged. No setting can change an answer.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many files of about one size are merged into one.
    pub fan_in: usize,
    /// Segments below this size all count as equally small.
    pub smallest_tier_bytes: u64,
    /// The most input for one merge. Its postings and codes are built in memory.
    pub max_segment_bytes: u64,
    /// The most input for the merge that an `apply` may do, and so a bound on how long it takes.
    pub max_memory_merge_bytes: u64,
    /// Fewer dead versions than this never justify a rewrite of their segment.
    pub min_dead_versions: u32,
    /// For a term that this many of a segment's documents hold, the live count is remembered.
    pub common_term_documents: u32,
    /// A search folds a segment's patches of one attribute into a whole column once there are more new ones.
    pub max_unfolded_patches: usize,
    /// A shard with fewer vectors has no basis fitted for it, since rotating a query would cost more than it saves.
    pub min_vectors_for_basis: usize,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            fan_in: 8,
            smallest_tier_bytes: 64 << 10,
            max_segment_bytes: 2 << 30,
            max_memory_merge_bytes: 4 << 20,
            min_dead_versions: 256,
            common_term_documents: 256,
            max_unfolded_patches: 256,
            min_vectors_for_basis: 98_304,
        }
    }
}

impl Settings {
    /// Reaches every kind of merge within a few dozen small writes.
    pub fn small() -> Self {
        Self {
            fan_in: 3,
            smallest_tier_bytes: 1 << 10,
            max_segment_bytes: 32 << 10,
            max_memory_merge_bytes: 8 << 10,
            min_dead_versions: 2,
            common_term_documents: 3,
            max_unfolded_patches: 2,
            min_vectors_for_basis: 32,
        }
    }
}
