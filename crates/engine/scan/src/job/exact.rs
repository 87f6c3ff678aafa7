//! Reads the full vectors of survivors, and scores them exactly. `rescore` decides when.
//!
//! Vectors that are cached are scored at once. For the others the job parks, with one batch for all segments.

use tideline_index::Dots;
use tideline_model::{Ranking, Result, Score};
use tideline_runtime::read_in_passing;
use tideline_vectors::{BLOCK_ROWS, Contenders};

use super::Job;
use super::collector::Collector;
use super::sweep::vector_too_low;
use crate::shortlist::Survivor;

/// The most that one batch reads.
const BATCH_BYTES: u64 = 1 << 20;

/// Survivors of one segment, and the dot products of their vectors.
pub(super) struct Rescoring {
    /// Each with the first document that has the same vector, by which they are sorted. One read serves all of those.
    survivors: Vec<(u32, Survivor)>,
    dots: Dots,
}

impl Job {
    /// Scores the survivors of each segment that needs no disk read for it, and returns the others.
    pub(super) fn rescore_cached(&self, survivors: &mut [Survivor]) -> Result<Vec<Rescoring>> {
        survivors.sort_by_key(|survivor| survivor.segment);
        let mut unread = Vec::new();
        for survivors in survivors.chunk_by(|a, b| a.segment == b.segment) {
            let collector = Collector::new(self, self.segments(), survivors[0].segment);
            match self.begin_rescoring(survivors, &collector)? {
                rescoring if rescoring.dots.are_complete() => self.offer_exact(&rescoring, collector)?,
                rescoring => unread.push(rescoring),
            }
        }
        Ok(unread)
    }

    /// Parks until the rest has been read and scored, and then calls `finish`.
    pub(super) fn rescore_from_disk(&self, mut unread: Vec<Rescoring>, finish: fn(&Job)) -> Result<()> {
        let mut bytes = 0;
        let reads = unread.iter().rev().flat_map(|it| it.dots.reads()).take_while(|(_, range)| {
            let has_room = bytes < BATCH_BYTES;
            bytes += if has_room { range.end - range.start } else { 0 };
            has_room
        });
        let reads = Vec::from_iter(reads);
        let buffers = self.room.hold(bytes as usize)?;
        self.park(read_in_passing(reads), move |job, reads| {
            for read in reads {
                let last = unread.last_mut().expect("each read has its survivor");
                last.dots.add(job.settings.isa, job.vector(), read)?;
                if let Some(whole) = unread.pop_if(|it| it.dots.are_complete()) {
                    job.offer_exact(
                        &whole,
                        Collector::new(job, job.segments(), whole.survivors[0].1.segment),
                    )?;
                }
            }
            drop(buffers);
            if !unread.is_empty() {
                return job.rescore_from_disk(unread, finish);
            }
            finish(job);
            Ok(())
        });
        Ok(())
    }

    fn begin_rescoring(&self, survivors: &[Survivor], collector: &Collector) -> Result<Rescoring> {
        let segment = &self.segments()[survivors[0].segment as usize];
        let codes = segment.codes().expect("the plan checked the dimensions");
        let mut admitted = Vec::with_capacity(survivors.len());
        for survivors in survivors.chunk_by(|a, b| a.ordinal / BLOCK_ROWS == b.ordinal / BLOCK_ROWS) {
            let number = survivors[0].ordinal / BLOCK_ROWS;
            let start = admitted.len();
            let block = codes.block(number);
            let base = number * BLOCK_ROWS;
            // A loop that does nothing else has many cache misses open at once.
            admitted
                .extend(survivors.iter().map(|&it| (base + block.first_duplicate(it.ordinal - base), it)));
            admitted[start..].sort_unstable_by_key(|it| it.0);
        }
        admitted.retain(|(_, it)| collector.admits(it.ordinal, Score::new(it.upper)));
        let originals = admitted.chunk_by(|a, b| a.0 == b.0).map(|copies| &copies[0]);
        let ordinals = Vec::from_iter(originals.clone().map(|&(ordinal, _)| ordinal));
        let reached = originals
            .map(|(ordinal, survivor)| (*ordinal, self.vector_reached(survivor.text, survivor.lower)));
        let (isa, query) = (self.settings.isa, self.vector());
        let contenders = Contenders::find(codes, isa, query, &self.rotated, reached);
        Ok(Rescoring { dots: segment.begin_dots(isa, query, &ordinals, &contenders)?, survivors: admitted })
    }

    /// A score that the vector of a document with this `text` score surely reaches, if the document reaches `score`.
    pub(super) fn vector_reached(&self, text: Score, score: f32) -> f32 {
        match self.query.ranking {
            Ranking::Sum { .. } => vector_too_low(self, text, score),
            _ => score,
        }
    }

    fn offer_exact(&self, Rescoring { survivors, dots }: &Rescoring, mut collector: Collector) -> Result<()> {
        for (copies, dot) in survivors.chunk_by(|a, b| a.0 == b.0).zip(dots.values()) {
            copies
                .iter()
                .for_each(|(_, copy)| collector.offer(copy.ordinal, self.blend(copy.text, dot as f32)));
        }
        collector.refresh()
    }
}
