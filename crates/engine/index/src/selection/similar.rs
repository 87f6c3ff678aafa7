//! Evaluates the filter `similar` on one segment.
//!
//! Its bound is no advice, as a cutoff is: nothing checks the result later, and under `not` a document that
//! fails matters as much as one that passes. So only three things decide a document. It fails if a proven upper
//! bound on its score is below the filter's, it passes if a proven lower bound reaches that, and otherwise its
//! f32 vectors are read and scored.

use tideline_kernels::Isa;
use tideline_model::{Result, Schema, Score, Similar};
use tideline_postings::{DocSet, DocSetBuilder, Pacer};
use tideline_vectors::{BLOCK_ROWS, Codes, Request, RotatedQueries};

use crate::SegmentView;

/// The effort of sweeping one document and of reading its vectors, in the units of [`Pacer::spend`].
const SWEEP_EFFORT: usize = 20;
const READ_EFFORT: usize = 1000;
const READS_PER_STEP: usize = 256;

/// Those of some documents that their codes don't rule out.
#[derive(Default)]
struct Bounded {
    passing: Vec<u32>,
    undecided: Vec<u32>,
}

impl SegmentView {
    /// The members of `within` that pass.
    pub(super) async fn similar(
        &self,
        similar: &Similar,
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        // The filter came over the network, so a mismatch is an error and not a panic.
        Schema { dimensions: self.segment.rows.dimensions, ..Schema::default() }
            .check_vector(&similar.vector)?;
        let codes = self.codes().expect("a segment with dimensions has codes");
        let rotated = RotatedQueries::default();
        let mut all = DocSetBuilder::new(within.bounds());
        for documents in within.cut(BLOCK_ROWS) {
            let Bounded { mut passing, undecided } = bound(codes, similar, &documents, &rotated);
            pace.spend(SWEEP_EFFORT * documents.len() as usize).await;
            for ordinals in undecided.chunks(READS_PER_STEP) {
                let scored = ordinals.iter().zip(self.dots(Isa::best(), &similar.vector, ordinals)?);
                passing.extend(
                    scored.filter(|&(_, dot)| Score::new(dot as f32) >= similar.least).map(|it| it.0),
                );
                pace.spend(READ_EFFORT * ordinals.len()).await;
            }
            all.set_all(&passing);
        }
        Ok(all.into_set())
    }
}

/// The `documents` must lie in one block.
fn bound(codes: &Codes, similar: &Similar, documents: &DocSet, rotated: &RotatedQueries) -> Bounded {
    let (isa, threshold, bounds) = (Isa::best(), similar.least.value(), documents.bounds());
    let base = bounds.start - bounds.start % BLOCK_ROWS;
    let block = codes.block(base / BLOCK_ROWS);
    let mut wanted = block.presence()[..(bounds.end - base).div_ceil(64) as usize].to_vec();
    documents.keep_members(base / 64, &mut wanted);
    let coded = block.code_query(isa, &similar.vector, rotated);
    let mut bounded = Bounded::default();
    block.sweep(isa, &[Request { coded: &coded, wanted: &wanted, threshold }], |_, uppers| {
        uppers.closely_reaching(threshold, |document, bounds| match bounds {
            [lower, _] if lower >= threshold => bounded.passing.push(base + document),
            [_, upper] if upper >= threshold => bounded.undecided.push(base + document),
            _ => {}
        });
        threshold
    });
    bounded.undecided.sort_unstable();
    bounded
}
