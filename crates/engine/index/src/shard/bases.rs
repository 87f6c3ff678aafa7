//! Chooses the basis by which a new file's vectors are rotated before they are compressed, and fits
//! a new basis when none suits them.
//!
//! Each file holds its own copy of its basis, so files are self-contained and replicas need not
//! agree on one. But a search has to rotate its query once for every distinct basis that it meets.
//! So a shard keeps using a basis for as long as it suits new vectors. These choices affect only
//! speed, never an answer.
//!
//! A basis is a statistic of its sample, so it goes when a vector of that sample is purged. Shards
//! therefore don't lend each other a basis: it would get into files that the purge never reaches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed};

use parking_lot::Mutex;
use tideline_kernels::Isa;
use tideline_model::{Digest, Result, Snapshot};
use tideline_vectors::Basis;

use crate::purge::{Purge, changes_to, last_of_each, purges_after};
use crate::segment::{FittedBasis, Kind, Segment, Source, Vectors, intern, version_hash};
use crate::{Format, RewriteCost, ShardStore};

/// How many vectors are sampled to compare bases, and how many to fit a new one.
const TRIAL_VECTORS: usize = 256;
const FIT_VECTORS: usize = 16_384;
/// Divisors of [`crate::Settings::min_vectors_for_basis`]. The first gives the fewest vectors for
/// which a file is rotated, since it must then hold a copy of the basis. The second gives the
/// fewest on which a basis is fitted.
const ROTATED_FILE_SHARE: usize = 32;
const FITTED_FILE_SHARE: usize = 16;
/// With fewer vectors than this for each dimension, a fit would mostly learn the noise of its
/// sample.
const MIN_VECTORS_PER_DIMENSION: usize = 2;
/// After a fit whose result was not good enough to use, the next one waits until this many times
/// `min_vectors_for_basis` more vectors have been merged.
const WAIT_AFTER_USELESS_FIT: usize = 8;
/// A basis whose [`Basis::cost`] is above this saves no time over scanning unrotated codes.
const MAX_USEFUL_COST: f32 = 0.6;
/// The factor by which two costs must differ before that is worth a new fit or a second basis.
const NOTABLE_RATIO: f32 = 1.25;

/// The state of fitting bases, which a shard's checkpoints and merges share.
#[derive(Default)]
pub(super) struct Bases {
    /// Held during a fit, so that other merges wait for its result instead of fitting their own.
    fitting: Mutex<()>,
    shared: Mutex<Shared>,
}

#[derive(Default)]
struct Shared {
    /// The basis that was fitted most recently or, if there is none, the first that was chosen
    /// since the node started.
    latest: Option<FittedBasis>,
    fits_used: u64,
    vectors_before_next_fit: usize,
}

struct Candidate {
    fitted: FittedBasis,
    cost: f32,
}

impl ShardStore {
    /// The best of the existing bases for these vectors, or `None` if they are better left
    /// unrotated.
    pub(super) fn known_basis(&self, vectors: &Vectors) -> Result<Option<FittedBasis>> {
        Ok(self.best_known(vectors)?.map(|best| best.fitted))
    }

    /// Like [`Self::known_basis`], but fits a new basis if no existing one suits the vectors. A fit
    /// takes a second at 768 dimensions and twenty times as long at 2,048, so only merges call
    /// this, since no write waits for a merge.
    ///
    /// `reserve` is asked for the memory of a fit. If it gives `None`, no basis is fitted.
    pub(super) fn known_or_fitted_basis<R>(
        &self,
        vectors: &Vectors,
        reserve: impl FnOnce(RewriteCost) -> Result<Option<R>>,
    ) -> Result<Option<FittedBasis>> {
        let least = self.settings.min_vectors_for_basis;
        let in_shard: usize = self.state().segments.iter().map(|segment| segment.vector_count()).sum();
        let Some(dimensions) = self.dimensions_to_fit(vectors, in_shard) else {
            return self.known_basis(vectors);
        };
        let _fitting = self.bases.fitting.lock();
        let best = self.best_known(vectors)?;
        if best.as_ref().is_some_and(Candidate::suits) || self.bases.postpones_fit() {
            return Ok(best.map(|best| best.fitted));
        }
        let memory_bytes = Basis::memory_to_fit(dimensions, vectors.len().min(FIT_VECTORS)) as u64;
        let Some(_reservation) = reserve(RewriteCost { disk_bytes: 0, memory_bytes })? else {
            return Ok(best.map(|best| best.fitted));
        };
        let fresh = Basis::fit(Isa::best(), dimensions, vectors.sample(FIT_VECTORS)?);
        let cost = fresh.fitted_cost();
        let is_better = best.as_ref().is_none_or(|best| cost * NOTABLE_RATIO < best.cost);
        let mut shared = self.bases.shared.lock();
        if !(is_better && cost <= MAX_USEFUL_COST && fresh.is_sound()) {
            shared.vectors_before_next_fit = WAIT_AFTER_USELESS_FIT * least;
            return Ok(best.map(|best| best.fitted));
        }
        tracing::info!(cost, vectors = vectors.len(), "fitted a basis");
        shared.fits_used += 1;
        let fitted_on = vectors.sampled_versions(FIT_VECTORS)?;
        shared.latest = Some(FittedBasis { basis: intern(Arc::new(fresh)), fitted_on });
        Ok(shared.latest.clone())
    }

    /// The number of dimensions, if these vectors, and those of their whole shard, are enough to fit a basis on.
    fn dimensions_to_fit(&self, vectors: &Vectors, in_shard: usize) -> Option<usize> {
        let least = self.settings.min_vectors_for_basis;
        self.dimensions_of_new_bases().filter(|dimensions| {
            in_shard >= least
                && vectors.len() >= (least / FITTED_FILE_SHARE).max(MIN_VECTORS_PER_DIMENSION * dimensions)
        })
    }

    /// Like [`Self::known_or_fitted_basis`], for a file of a child that will have `in_child` vectors. It chooses only
    /// among the child's `own` bases, and adds to them.
    pub(super) fn basis_for_child<R>(
        &self,
        vectors: &Vectors,
        in_child: usize,
        own: &mut Vec<FittedBasis>,
        reserve: impl FnOnce(RewriteCost) -> Option<R>,
    ) -> Result<Option<FittedBasis>> {
        let Some(dimensions) = self.dimensions_to_fit(vectors, in_child) else { return Ok(None) };
        let trial = vectors.sample(TRIAL_VECTORS)?;
        let memory_bytes = Basis::memory_to_fit(dimensions, vectors.len().min(FIT_VECTORS)) as u64;
        if !best_of(own.clone(), &trial).as_ref().is_some_and(Candidate::suits)
            && let Some(_reservation) = reserve(RewriteCost { disk_bytes: 0, memory_bytes })
        {
            let basis = intern(Arc::new(Basis::fit(Isa::best(), dimensions, vectors.sample(FIT_VECTORS)?)));
            let fitted_on = vectors.sampled_versions(FIT_VECTORS)?;
            own.extend((basis.fitted_cost() <= MAX_USEFUL_COST).then_some(FittedBasis { basis, fitted_on }));
        }
        Ok(best_of(own.clone(), &trial).map(|best| best.fitted))
    }

    fn best_known(&self, vectors: &Vectors) -> Result<Option<Candidate>> {
        let Some(dimensions) = self.dimensions_of_new_bases() else { return Ok(None) };
        let least = (self.settings.min_vectors_for_basis / ROTATED_FILE_SHARE).max(dimensions);
        // This is read first, since an erasure raises it only once the bases that it has spoilt are gone.
        let erased = Snapshot(self.erased_through.load(Acquire));
        let segments = self.state().segments;
        let mut known = Vec::from_iter(self.bases.shared.lock().latest.clone());
        for segment in segments.iter().filter(|_| vectors.len() >= least) {
            known.extend(segment.fitted_basis()?);
        }
        if known.is_empty() || vectors.len() < least {
            return Ok(None);
        }
        let purged = PurgedVersions::after(&segments, erased)?;
        known.retain(|fitted| !purged.are_among(&fitted.fitted_on));
        if known.is_empty() {
            return Ok(None);
        }
        let best = best_of(known, &vectors.sample(TRIAL_VECTORS)?);
        if let Some(best) = &best {
            self.bases.shared.lock().latest.get_or_insert_with(|| best.fitted.clone());
        }
        Ok(best)
    }

    /// Finds a file whose basis was fitted on a version that was purged after `erased`, and forgets
    /// the latest basis if that was.
    pub(super) fn file_with_purged_basis(&self, erased: Snapshot) -> Result<Option<Arc<Segment>>> {
        let Some(_) = self.dimensions_to_rotate() else { return Ok(None) };
        let segments = self.state().segments;
        let purged = PurgedVersions::after(&segments, erased)?;
        self.bases.shared.lock().latest.take_if(|latest| purged.are_among(&latest.fitted_on));
        segments
            .iter()
            .find_map(|file| purged.spoil_basis_of(file).map(|it| it.then(|| file.clone())).transpose())
            .transpose()
    }

    /// Finds a file of live documents that has no basis, but would get one if it were rewritten.
    /// Such a file may date from when the shard was small, from a change of embedding model, or
    /// from an older release. Each file is tried only once after each new basis.
    ///
    /// A file whose basis has no record of its sample is found too, since no purge could remove that.
    pub(super) fn file_to_rotate<R>(
        &self,
        reserve: impl Fn(RewriteCost) -> Result<R>,
    ) -> Result<Option<Arc<Segment>>> {
        let Some(_) = self.dimensions_to_rotate() else { return Ok(None) };
        let round = self.bases.shared.lock().fits_used + 1;
        for segment in self.state().segments.iter() {
            if segment.has_basis_of_unknown_sample {
                return Ok(Some(segment.clone()));
            }
            let is_unrotated =
                segment.file.is_some() && !segment.removals.is_history() && segment.basis().is_none();
            if is_unrotated && segment.basis_round.load(Relaxed) != round {
                let sources = (0..segment.rows.documents()).map(|ordinal| Source { input: 0, ordinal });
                let vectors = Vectors::new(std::slice::from_ref(segment), sources)?;
                if self.known_or_fitted_basis(&vectors, |cost| reserve(cost).map(Some))?.is_some() {
                    return Ok(Some(segment.clone()));
                }
                segment.basis_round.store(round, Relaxed);
            }
        }
        Ok(None)
    }

    /// A file of format 1 has no room for planes, and so gets no basis.
    fn dimensions_of_new_bases(&self) -> Option<usize> {
        self.dimensions_to_rotate().filter(|_| self.format() == Format::Two)
    }

    fn dimensions_to_rotate(&self) -> Option<usize> {
        let dimensions = self.schema.dimensions? as usize;
        (Basis::MIN_DIMENSIONS..=Basis::MAX_DIMENSIONS).contains(&dimensions).then_some(dimensions)
    }
}

impl Bases {
    /// Brings the next fit nearer, if the last was of no use. Files that are only looked at don't count,
    /// or a large shard would be fitted several times after each start.
    pub(super) fn count_merged(&self, vectors: usize) {
        let mut shared = self.shared.lock();
        shared.vectors_before_next_fit = shared.vectors_before_next_fit.saturating_sub(vectors);
    }

    fn postpones_fit(&self) -> bool {
        self.shared.lock().vectors_before_next_fit > 0
    }
}

/// The [`version_hash`] of each change that some purges cover, in ascending order.
pub(super) struct PurgedVersions(Vec<u64>);

impl PurgedVersions {
    fn after(segments: &[Arc<Segment>], erased: Snapshot) -> Result<Self> {
        Self::of(segments, &purges_after(segments, erased)?)
    }

    pub fn of(segments: &[Arc<Segment>], purges: &[Purge]) -> Result<Self> {
        let mut hashes = Vec::new();
        for (id, purge) in last_of_each(purges) {
            let versions = changes_to(segments, id.as_str(), &[Kind::Upsert, Kind::Erased], Snapshot(0))?;
            hashes
                .extend(versions.iter().filter(|it| it.0 < *purge).map(|it| version_hash(id.as_str(), it.0)));
        }
        hashes.sort_unstable();
        Ok(Self(hashes))
    }

    pub fn spoil_basis_of(&self, file: &Segment) -> Result<bool> {
        Ok(!self.0.is_empty() && self.are_among(&file.fitted_on()?))
    }

    fn are_among(&self, sample: &[u64]) -> bool {
        !self.0.is_empty() && sample.iter().any(|hash| self.0.binary_search(hash).is_ok())
    }
}

impl Candidate {
    /// Whether the basis works about as well on these vectors as on those that it was fitted to. If
    /// so, a new fit would gain little.
    fn suits(&self) -> bool {
        self.cost <= self.fitted.basis.fitted_cost() * NOTABLE_RATIO
    }
}

/// The cheapest of the bases that are of any use for the `trial` vectors.
fn best_of(known: Vec<FittedBasis>, trial: &[Vec<f32>]) -> Option<Candidate> {
    let distinct: BTreeMap<Digest, FittedBasis> =
        known.into_iter().map(|fitted| (fitted.basis.digest(), fitted)).collect();
    let tried = distinct
        .into_values()
        .map(|fitted| Candidate { cost: fitted.basis.cost(Isa::best(), trial), fitted });
    let useful = tried.filter(|it| (it.cost <= MAX_USEFUL_COST || it.suits()) && it.fitted.basis.is_sound());
    useful.min_by(|a, b| a.cost.total_cmp(&b.cost))
}

#[cfg(test)]
mod tests {
    use tideline_corpus::{Corpus, Shape};
    use tideline_runtime::MemoryDisk;

    use super::*;
    use crate::folder::{DRAFT, FileListing};
    use crate::segment::{FileSink, Merge};
    use crate::{Settings, prepare};

    #[test]
    fn a_basis_from_before_samples_were_recorded_is_replaced_once() {
        let shape = Shape::Embedding;
        let corpus = Corpus::new(tideline_corpus::Settings {
            seed: 6,
            documents: 1500,
            dimensions: 192,
            words: 1,
            shape,
        });
        let (disk, settings) =
            (MemoryDisk::default(), Settings { min_vectors_for_basis: 1000, ..Settings::default() });
        let open = || ShardStore::open(Arc::new(disk.clone()), "shard", corpus.schema(), settings).unwrap();
        let shard = open();
        shard.apply(Snapshot(1), prepare(&corpus.schema(), &corpus.write(0..1500).changes)).unwrap();
        shard.checkpoint().unwrap();
        assert!(shard.merge_once().unwrap());

        let (inputs, path) = (shard.state().segments, shard.folder.path_of(&format!("old{DRAFT}")));
        let sources = (0..1500).map(|ordinal| Source { input: 0, ordinal }).collect();
        let merge = Merge::new(&shard.schema, &inputs, sources, &shard.closed).unwrap();
        // This is how version 0.3.0 wrote a file.
        let mut sink = FileSink::create(&disk, &path, Format::One).unwrap();
        let rows = merge.write_with_prefix_codes(&mut sink).unwrap();
        let old = Segment::save(&shard.folder, rows, &[], sink).unwrap();
        assert!(old.has_basis_of_unknown_sample);
        let listed = old.file.as_ref().unwrap().listed;
        shard
            .folder
            .commit(
                &FileListing { durable: Snapshot(1), files: vec![listed], ..FileListing::default() },
                &[(path, listed)],
            )
            .unwrap();

        let shard = open();
        assert!(shard.merge_once().unwrap() && !shard.merge_once().unwrap());
        assert!(shard.state().segments[0].fitted_basis().unwrap().is_some());
    }
}
