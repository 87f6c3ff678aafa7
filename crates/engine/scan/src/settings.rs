use tideline_kernels::Isa;
use tideline_vectors::BLOCK_ROWS;

/// How an engine divides its work. No setting changes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// The cores to use. With none, the scheduler is a simulated one, and searches share no sweeps.
    pub threads: usize,
    pub isa: Isa,
    /// The rows whose vectors a thread scans before the next search has its turn. A power of two.
    pub slice_rows: u32,
    /// Searches running or waiting. One more is refused as `overloaded`.
    pub max_searches: usize,
}

impl Default for Settings {
    fn default() -> Self {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        Self { threads, slice_rows: BLOCK_ROWS, ..Self::small() }
    }
}

impl Settings {
    /// No threads, and several slices in a few dozen documents.
    pub fn small() -> Self {
        Self { threads: 0, isa: Isa::best(), slice_rows: 16, max_searches: 16_384 }
    }
}
