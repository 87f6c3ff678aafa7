//! Chooses the basis that a new file's vectors are rotated by, and fits one when none suits them.
//!
//! Each file holds its own copy of its basis, so files stay self-contained and replicas need not agree. But
//! a search pays for every distinct basis that it meets. So a node's shards of one collection go on using a
//! basis for as long as it suits new vectors, and share one copy in memory. No choice here can change an answer.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tideline_kernels::Isa;
use tideline_model::{Digest, Result};
use tideline_vectors::Basis;

use crate::Shard;
use crate::segment::{Segment, Source, Vectors};

/// Vectors on which bases are compared, and on which one is fitted.
const TRIAL_VECTORS: usize = 256;
const FIT_VECTORS: usize = 16_384;
/// A file needs this share of [`crate::Settings::min_vectors_for_basis`] to be rotated, since it holds a
/// copy of the basis, and that share to have one fitted on it.
const ROTATED_FILE_SHARE: usize = 32;
const FITTED_FILE_SHARE: usize = 16;
/// After a fit that was not used, the next waits for this many times as many vectors as that setting.
const WAIT_AFTER_USELESS_FIT: usize = 8;
/// With a [`Basis::cost`] above this, whole codes are swept as fast.
const MAX_USEFUL_COST: f32 = 0.6;
/// One cost must be this many times another for the difference to be worth a fit, or a second basis.
const NOTABLE_RATIO: f32 = 1.25;

/// What a node's shards of one collection share.
#[derive(Default)]
pub struct Bases(Mutex<Shared>);

#[derive(Default)]
struct Shared {
    /// The one that was chosen last.
    latest: Option<Arc<Basis>>,
    fits_used: u64,
    vectors_before_next_fit: usize,
}

struct Candidate {
    basis: Arc<Basis>,
    cost: f32,
}

/// The copy that is in memory already, if there is one.
pub(crate) fn intern(basis: Arc<Basis>) -> Arc<Basis> {
    static IN_MEMORY: Mutex<BTreeMap<Digest, Weak<Basis>>> = Mutex::new(BTreeMap::new());
    let mut in_memory = IN_MEMORY.lock();
    in_memory.retain(|_, basis| basis.strong_count() > 0);
    let known = in_memory.get(&basis.digest()).and_then(Weak::upgrade);
    let shared = known.filter(|known| known.dimensions() == basis.dimensions()).unwrap_or(basis);
    in_memory.insert(shared.digest(), Arc::downgrade(&shared));
    shared
}

impl Shard {
    /// Chooses bases together with the other shards that were given `bases`, which are of one collection.
    pub fn sharing(self, bases: Arc<Bases>) -> Self {
        Self { bases, ..self }
    }

    /// `None` if the vectors are better left as they are.
    pub(crate) fn choose_basis(&self, vectors: &Vectors) -> Result<Option<Arc<Basis>>> {
        let least = self.settings.min_vectors_for_basis;
        let Some(dimensions) = self.dimensions_to_rotate() else { return Ok(None) };
        if vectors.len() < least.div_ceil(ROTATED_FILE_SHARE) {
            return Ok(None);
        }
        let segments = self.state().segments;
        let trial = vectors.sample(TRIAL_VECTORS)?;
        // Held during a fit, so that the other shards wait for its result and don't make their own.
        let mut shared = self.bases.0.lock();
        let known = segments.iter().filter_map(|segment| segment.basis()).chain(shared.latest.clone());
        let mut best = best_of(known, &trial);
        let is_large = segments.iter().map(|segment| segment.vector_count()).sum::<usize>() >= least
            && vectors.len() >= least.div_ceil(FITTED_FILE_SHARE);
        let may_fit = is_large && shared.vectors_before_next_fit == 0;
        shared.vectors_before_next_fit = shared.vectors_before_next_fit.saturating_sub(vectors.len());
        if may_fit && !best.as_ref().is_some_and(Candidate::suits) {
            let fresh = Basis::fit(Isa::best(), dimensions, vectors.sample(FIT_VECTORS)?);
            let cost = fresh.fitted_cost();
            let is_better = best.as_ref().is_none_or(|best| cost * NOTABLE_RATIO < best.cost);
            if is_better && cost <= MAX_USEFUL_COST && fresh.is_sound() {
                tracing::info!(cost, vectors = vectors.len(), "fitted a basis");
                best = Some(Candidate { basis: intern(Arc::new(fresh)), cost });
                shared.fits_used += 1;
            } else {
                shared.vectors_before_next_fit = WAIT_AFTER_USELESS_FIT * least;
            }
        }
        if let Some(best) = &best {
            shared.latest = Some(best.basis.clone());
        }
        Ok(best.map(|best| best.basis))
    }

    /// A file of present documents that has no basis, and would get one if it were written again. It may be
    /// from before the shard grew large, or from an older release. A file is tried once after each new basis.
    pub(crate) fn file_to_rotate(&self) -> Result<Option<Arc<Segment>>> {
        let Some(_) = self.dimensions_to_rotate() else { return Ok(None) };
        let round = self.bases.0.lock().fits_used + 1;
        for segment in self.state().segments.iter() {
            let is_unrotated =
                segment.file.is_some() && !segment.removals.is_history() && segment.basis().is_none();
            if is_unrotated && segment.basis_round.load(Relaxed) != round {
                let sources = (0..segment.rows.documents()).map(|ordinal| Source { input: 0, ordinal });
                if self.choose_basis(&Vectors::new(std::slice::from_ref(segment), sources))?.is_some() {
                    return Ok(Some(segment.clone()));
                }
                segment.basis_round.store(round, Relaxed);
            }
        }
        Ok(None)
    }

    fn dimensions_to_rotate(&self) -> Option<usize> {
        let dimensions = self.schema.dimensions? as usize;
        (Basis::MIN_DIMENSIONS..=Basis::MAX_DIMENSIONS).contains(&dimensions).then_some(dimensions)
    }
}

impl Candidate {
    /// Whether a fresh fit would do little better.
    fn suits(&self) -> bool {
        self.cost <= self.basis.fitted_cost() * NOTABLE_RATIO
    }
}

/// Among those that are of any use for the `trial` vectors.
fn best_of(known: impl Iterator<Item = Arc<Basis>>, trial: &[Vec<f32>]) -> Option<Candidate> {
    let distinct: BTreeMap<Digest, Arc<Basis>> = known.map(|basis| (basis.digest(), basis)).collect();
    let tried = distinct.into_values().map(|basis| Candidate { cost: basis.cost(Isa::best(), trial), basis });
    let useful = tried.filter(|it| (it.cost <= MAX_USEFUL_COST || it.suits()) && it.basis.is_sound());
    useful.min_by(|a, b| a.cost.total_cmp(&b.cost))
}
