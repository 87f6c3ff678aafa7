//! Reads the full vectors of survivors, and scores them exactly. `rescore` decides when.

use tideline_model::{Result, Score};
use tideline_vectors::BLOCK_ROWS;

use super::Job;
use super::collector::Collector;
use crate::shortlist::Survivor;

impl Job {
    /// The `survivors` must all be of one segment.
    pub(super) fn rescore(&self, survivors: &[Survivor]) -> Result<()> {
        let segment = &self.segments()[survivors[0].segment as usize];
        let codes = segment.codes().expect("the plan checked the dimensions");
        let mut collector = Collector::new(self, self.segments(), survivors[0].segment);
        let mut admitted = Vec::with_capacity(survivors.len());
        for survivors in survivors.chunk_by(|a, b| a.ordinal / BLOCK_ROWS == b.ordinal / BLOCK_ROWS) {
            let number = survivors[0].ordinal / BLOCK_ROWS;
            let start = admitted.len();
            let block = codes.block(number);
            let base = number * BLOCK_ROWS;
            // A loop that does nothing else has many cache misses open at once.
            admitted.extend(survivors.iter().map(|it| (base + block.first_duplicate(it.ordinal - base), it)));
            admitted[start..].sort_unstable_by_key(|it| it.0);
        }
        admitted.retain(|(_, it)| collector.admits(it.ordinal, Score::new(it.upper)));
        // Survivors with one vector, which one read serves.
        let reads: Vec<_> = admitted.chunk_by(|a, b| a.0 == b.0).collect();
        let ordinals: Vec<u32> = reads.iter().map(|copies| copies[0].0).collect();
        for (copies, dot) in reads.iter().zip(segment.dots(self.settings.isa, self.vector(), &ordinals)?) {
            copies
                .iter()
                .for_each(|(_, copy)| collector.offer(copy.ordinal, self.blend(copy.text, dot as f32)));
        }
        collector.refresh()
    }
}
