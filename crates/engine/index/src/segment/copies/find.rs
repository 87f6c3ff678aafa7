//! Finds a segment's sets of copies, in one pass over its f32 vectors and a few over those that seem alike.
//!
//! The first pass gives each document a hash and a *sketch*: the signs of 64 sums of its components (Charikar, "Similarity
//! estimation techniques from rounding algorithms", 2002). Equal hashes suggest exact copies, and sketches that differ in few
//! bits near ones. The vectors themselves then decide.

use std::cmp::Reverse;

use tideline_kernels::Isa;
use tideline_model::{Error, ErrorCode, Result};
use tideline_postings::DocSet;
use tideline_vectors::{BLOCK_ROWS, CodesAlong};
use twox_hash::XxHash3_64;

use super::{CopySet, CopySets, Likeness};
use crate::segment::Segment;
use crate::segment::content::VectorReader;

/// Every search bounds the centre of every set, so only the largest groups get sets.
const MOST_GROUPS: usize = 1024;
/// A longer document is left to the sweep.
const MOST_PASSAGES: usize = 32;
/// The documents from which the mean of all vectors is taken, and the centre of a group.
const MEAN_SAMPLE: usize = 256;
const CENTRE_SAMPLE: usize = 127;
/// Of near copies, at least one in so many share half of a sketch. None differs from that sketch in more than so many bits.
const COPIES_PER_SEED: usize = 8;
const LEAST_SEED: usize = 4;
const MOST_DIFFERING_BITS: u32 = 14;
/// The most that a near copy lies from the centre, as a share of the centre's length. Ordinary codes tell the others apart.
const MOST_DISTANCE: f64 = 0.5;
/// The same for a tight set. If nine in ten of a group are within it, the others are left out.
const TIGHT_DISTANCE: f64 = 0.06;
/// What a radius gains for rounding: shares of the distance, whose components were rounded to `f32`, and of the centre's length.
const DISTANCE_ROUNDING: f64 = 1.0 / (1 << 20) as f64;
const LENGTH_ROUNDING: f64 = 1.0 / (1 << 28) as f64;
/// No further group is tried once the work comes to reading each vector so often. Documents that are alike but no copies
/// would otherwise be read for every seed. One group reads a vector three times at most.
const MOST_PASSES: usize = 4;
/// Comparing so many sketches costs about as much as one read.
const SKETCHES_PER_READ: usize = 256;
/// After so many reads it asks whether the sets are still wanted.
const READS_PER_CHECK: usize = 256;
const SKETCH_BITS: usize = u64::BITS as usize;

#[derive(Clone, Copy)]
struct Print {
    ordinal: u32,
    hash: u64,
    sketch: u64,
}

struct Finder<'a> {
    isa: Isa,
    dimensions: usize,
    least_size: usize,
    reader: VectorReader<'a>,
    /// The document that was read last.
    floats: Vec<f32>,
    reserve: &'a mut dyn FnMut(u64) -> bool,
    lacked_room: bool,
    is_wanted: &'a dyn Fn() -> bool,
    /// How many vectors it has read, and by when it next asks `is_wanted`.
    reads: usize,
    next_check: usize,
    /// Whether each document is in a set.
    is_taken: Vec<bool>,
    found: CopySets,
}

/// `None` if there is no room to look, or for any set. Without room for all sets, it has some.
/// It also returns how many vectors it has read.
pub fn copy_sets(
    segment: &Segment,
    reserve: &mut dyn FnMut(u64) -> bool,
    is_wanted: &dyn Fn() -> bool,
) -> Result<(Option<CopySets>, usize)> {
    let vectors = segment.row_map()?.rows() as usize;
    let (documents, dimensions) =
        (segment.rows.documents() as usize, segment.rows.dimensions.unwrap_or(0) as usize);
    let sample_bytes =
        CENTRE_SAMPLE * MOST_PASSAGES.min(vectors / documents + 1) * dimensions * size_of::<f32>();
    if dimensions == 0 || !reserve((2 * documents * size_of::<Print>() + sample_bytes) as u64) {
        return Ok((None, 0));
    }
    let mut finder = Finder {
        isa: Isa::best(),
        dimensions,
        least_size: CopySets::least_size(documents),
        reader: segment.vector_reader()?,
        floats: Vec::new(),
        reserve,
        lacked_room: false,
        is_wanted,
        reads: 0,
        next_check: 0,
        is_taken: vec![false; documents],
        found: CopySets::default(),
    };
    let mut prints = finder.prints()?;
    let upserts = segment.upserts()?;
    for run in largest_runs(&mut prints, finder.least_size, |it| it.hash) {
        finder.take_exact(&run, |ordinal| upserts.id(ordinal))?;
    }
    prints.retain(|it| !finder.is_taken[it.ordinal as usize]);
    let seeds = largest_runs(&mut prints, finder.least_seed(), |it| it.sketch >> 32);
    for (tried, seed) in seeds.iter().enumerate() {
        if finder.reads + tried * prints.len() / SKETCHES_PER_READ >= MOST_PASSES * vectors {
            break;
        }
        finder.check_wanted()?;
        finder.take_near(seed, &prints)?;
    }
    let reads = finder.reads;
    Ok(((!finder.lacked_room || !finder.found.sets.is_empty()).then(|| finder.finish()), reads))
}

/// The most frequent keys that at least so many prints have, each as those prints in ascending order.
fn largest_runs(prints: &mut [Print], least: usize, key: impl Fn(&Print) -> u64) -> Vec<Vec<Print>> {
    prints.sort_unstable_by_key(|it| (key(it), it.ordinal));
    let mut runs = Vec::from_iter(prints.chunk_by(|a, b| key(a) == key(b)).filter(|run| run.len() >= least));
    runs.sort_by_key(|run| Reverse(run.len()));
    runs.into_iter().take(MOST_GROUPS).map(<[Print]>::to_vec).collect()
}

/// Up to `count` of the items, evenly spaced.
fn spaced<T>(items: &[T], count: usize) -> impl Iterator<Item = &T> {
    items.iter().step_by(items.len().div_ceil(count).max(1))
}

impl Finder<'_> {
    fn read(&mut self, ordinal: u32) -> Result<&[f32]> {
        if self.reads >= self.next_check {
            self.check_wanted()?;
        }
        self.reader.read_floats(ordinal, &mut self.floats)?;
        self.reads += self.floats.len() / self.dimensions;
        Ok(&self.floats)
    }

    fn check_wanted(&mut self) -> Result<()> {
        self.next_check = self.reads + READS_PER_CHECK;
        (self.is_wanted)()
            .then_some(())
            .ok_or_else(|| Error::new(ErrorCode::Incomplete, "the segment has gone"))
    }

    fn least_seed(&self) -> usize {
        LEAST_SEED.max(self.least_size / COPIES_PER_SEED)
    }

    fn prints(&mut self) -> Result<Vec<Print>> {
        let documents = self.is_taken.len() as u32;
        // Vectors that lean one way would all have the same signs.
        let (mut mean, mut passages) = ([0.0; SKETCH_BITS], 0.0);
        for ordinal in (0..documents).step_by((documents as usize).div_ceil(MEAN_SAMPLE)) {
            self.read(ordinal)?;
            passages += self.add_folded(&mut mean);
        }
        let mean = mean.map(|sum| sum / f32::max(passages, 1.0));
        let mut prints = Vec::with_capacity(documents as usize);
        for ordinal in 0..documents {
            if (1..=MOST_PASSAGES * self.dimensions).contains(&self.read(ordinal)?.len()) {
                let mut sums = [0.0; SKETCH_BITS];
                let passages = self.add_folded(&mut sums);
                let signs = sums.iter().zip(mean).map(|(&sum, mean)| u64::from(sum > passages * mean));
                let hash = XxHash3_64::oneshot(bytemuck::cast_slice(&self.floats));
                prints.push(Print { ordinal, hash, sketch: signs.fold(0, |bits, sign| bits << 1 | sign) });
            }
        }
        Ok(prints)
    }

    /// Deals the components of the last document to the `sums` in turn, and returns the number of its passages.
    fn add_folded(&self, sums: &mut [f32; SKETCH_BITS]) -> f32 {
        for values in self.floats.chunks(self.dimensions).flat_map(|passage| passage.chunks(SKETCH_BITS)) {
            sums.iter_mut().zip(values).for_each(|(sum, value)| *sum += value);
        }
        (self.floats.len() / self.dimensions) as f32
    }

    fn take_exact<'i>(&mut self, run: &[Print], id_of: impl Fn(u32) -> &'i str) -> Result<()> {
        let (centre, mut ordinals) = (self.read(run[0].ordinal)?.to_vec(), Vec::new());
        for &Print { ordinal, .. } in run {
            if bytemuck::cast_slice::<_, u32>(self.read(ordinal)?) == bytemuck::cast_slice::<_, u32>(&centre)
            {
                ordinals.push(ordinal);
            }
        }
        for some in self.pieces(&ordinals, 1) {
            if self.make_room(&centre, 2 * size_of_val(some)) {
                let mut by_id = some.to_vec();
                by_id.sort_by_key(|&ordinal| id_of(ordinal));
                self.add(some, &centre, 0.0, Likeness::Exact { by_id });
            }
        }
        Ok(())
    }

    fn take_near(&mut self, seed: &[Print], prints: &[Print]) -> Result<()> {
        let is_free = |it: &&Print| !self.is_taken[it.ordinal as usize];
        let seed = Vec::from_iter(seed.iter().filter(is_free));
        if seed.len() < self.least_seed() {
            return Ok(());
        }
        let is_set = |bit: &u32| 2 * seed.iter().filter(|it| it.sketch >> bit & 1 == 1).count() > seed.len();
        let sketch = (0..u64::BITS).filter(is_set).fold(0, |bits, bit| bits | 1 << bit);
        let is_alike = |it: &&Print| (it.sketch ^ sketch).count_ones() <= MOST_DIFFERING_BITS;
        let mut alike = Vec::from_iter(prints.iter().filter(is_alike).filter(is_free).map(|it| it.ordinal));
        if alike.len() < self.least_size {
            return Ok(());
        }
        let centre = self.centre_of(&seed)?;
        alike.sort_unstable();
        let (ordinals, distance) = self.near_to(&centre, alike)?;
        let passages = centre.len() / self.dimensions;
        for some in self.pieces(&ordinals, passages) {
            if self.make_room(
                &centre,
                size_of_val(some) + passages * CodesAlong::bytes(self.dimensions, some.len()),
            ) {
                let codes = self.codes_of(&centre, some)?;
                self.add(some, &centre, distance, Likeness::Near(codes));
            }
        }
        Ok(())
    }

    /// The median of each component. The mean would lie further from the closest copies than those do from each other.
    fn centre_of(&mut self, seed: &[&Print]) -> Result<Vec<f32>> {
        let read = |it: &&Print| self.read(it.ordinal).map(<[f32]>::to_vec);
        let mut sample = spaced(seed, CENTRE_SAMPLE).map(read).collect::<Result<Vec<_>>>()?;
        let length = sample[sample.len() / 2].len();
        sample.retain(|it| it.len() == length);
        let median = |place: usize| {
            let mut values = Vec::from_iter(sample.iter().map(|it| it[place]));
            *values.select_nth_unstable_by(sample.len() / 2, f32::total_cmp).1
        };
        Ok((0..length).map(median).collect())
    }

    /// Those of the documents that are near copies, and the largest of their distances.
    fn near_to(&mut self, centre: &[f32], ordinals: Vec<u32>) -> Result<(Vec<u32>, f64)> {
        let (length, mut near) = (self.length_of(centre), Vec::new());
        for ordinal in ordinals {
            if self.read(ordinal)?.len() == centre.len() {
                self.floats.iter_mut().zip(centre).for_each(|(value, central)| *value -= central);
                near.push((ordinal, self.length_of(&self.floats)));
            }
        }
        near.retain(|it| it.1 <= MOST_DISTANCE * length);
        let is_tight = |it: &(u32, f64)| it.1 <= TIGHT_DISTANCE * length;
        if 10 * near.iter().copied().filter(is_tight).count() >= 9 * near.len() {
            near.retain(is_tight);
        }
        Ok((near.iter().map(|it| it.0).collect(), near.iter().map(|it| it.1).fold(0.0, f64::max)))
    }

    fn length_of(&self, floats: &[f32]) -> f64 {
        self.isa.exact_dot(floats, floats).sqrt()
    }

    fn codes_of(&mut self, centre: &[f32], ordinals: &[u32]) -> Result<Vec<CodesAlong>> {
        let Self { isa, dimensions, .. } = *self;
        let along = |passage: &[f32]| CodesAlong::new(isa, dimensions, &[passage.to_vec()], ordinals.len());
        let mut codes = Vec::from_iter(centre.chunks(dimensions).map(along));
        for &ordinal in ordinals {
            codes
                .iter_mut()
                .zip(self.read(ordinal)?.chunks(dimensions))
                .for_each(|(it, row)| it.push(isa, row));
        }
        Ok(codes)
    }

    /// Cuts a group into sets that a search can take in one turn. A small group gives none.
    fn pieces<'o>(&self, ordinals: &'o [u32], rows_each: usize) -> std::slice::Chunks<'o, u32> {
        let all = if ordinals.len() < self.least_size { &[] } else { ordinals };
        let pieces = (all.len() * rows_each).div_ceil(BLOCK_ROWS as usize);
        all.chunks(all.len().div_ceil(pieces.max(1)).max(1))
    }

    /// For a set with this centre, which is held twice, and so many other bytes.
    fn make_room(&mut self, centre: &[f32], bytes: usize) -> bool {
        let bytes = bytes
            + size_of::<CopySet>()
            + size_of_val(centre)
            + CodesAlong::bytes(self.dimensions, centre.len() / self.dimensions);
        let has_room = (self.reserve)(bytes as u64);
        self.found.bytes += if has_room { bytes } else { 0 };
        self.lacked_room |= !has_room;
        has_room
    }

    /// None of the documents lies further from the centre than the `distance`.
    fn add(&mut self, ordinals: &[u32], centre: &[f32], distance: f64, likeness: Likeness) {
        ordinals.iter().for_each(|&ordinal| self.is_taken[ordinal as usize] = true);
        let length = self.length_of(centre);
        self.found.sets.push(CopySet {
            ordinals: ordinals.to_vec(),
            span: ordinals[0]..ordinals[ordinals.len() - 1] + 1,
            is_tight: distance <= TIGHT_DISTANCE * length,
            centre: centre.to_vec(),
            radius: distance * (1.0 + DISTANCE_ROUNDING) + length * LENGTH_ROUNDING,
            likeness,
        });
    }

    fn finish(self) -> CopySets {
        let Self { isa, dimensions, found: CopySets { mut sets, bytes, .. }, .. } = self;
        if sets.is_empty() {
            return CopySets::default();
        }
        sets.sort_unstable_by_key(|it| it.span.start);
        let passages = || sets.iter().flat_map(|it| it.centre.chunks(dimensions));
        let directions = Vec::from_iter(passages().take(MEAN_SAMPLE).map(<[f32]>::to_vec));
        let (mut codes, mut starts) =
            (CodesAlong::new(isa, dimensions, &directions, passages().count()), vec![0]);
        passages().for_each(|passage| codes.push(isa, passage));
        sets.iter().for_each(|it| starts.push(starts[starts.len() - 1] + it.centre.len() / dimensions));
        let in_tight_sets =
            DocSet::from_iter(sets.iter().filter(|it| it.is_tight).flat_map(|it| &it.ordinals).copied());
        CopySets {
            bytes: bytes + in_tight_sets.own_bytes(),
            sets,
            in_tight_sets,
            centres: Some((codes, starts)),
        }
    }
}
