//! Codes of rotated vectors, which a sweep reads a plane of 64 dimensions at a time.
//!
//! Each [plane](PlaneBytes) is stored by itself, for all blocks of the segment. In it a block's rows are padded to a multiple
//! of 64. A row that doesn't keep to the basis's grid is an *outlier*. It has a `whole` code, so that it loosens no other
//! row's bound. Outliers and padding have codes and measures of 0 in the planes. The block itself has only:
//!
//! | part     | bytes | content                                                         |
//! |----------|-------|-----------------------------------------------------------------|
//! | count    | 4     | `u32`: the number of outliers, `o`                              |
//! | outliers | 2 × o | `u16`: their rows, in ascending order                           |
//! | codes    |       | their `whole` codes, along the basis's axis. None if `o` is 0.  |

mod bound;
mod encoder;
mod planes;
mod sweep;

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tideline_kernels::{GROUP_ROWS, Isa, PLANE_DIMENSIONS, Plane, prefetch_to_write};
use tideline_model::Result;

use bound::RotatedQuery;
pub use encoder::Encoder;
pub use planes::{LatePlanes, PlaneBytes, Planes};
pub use sweep::Request;

use crate::Probe;
use crate::layout::Parts;
use crate::{Basis, whole};

/// One query, as rotated by each basis that it has met. A rotation costs as much as sweeping a few blocks in company.
#[derive(Default)]
pub struct RotatedQueries(OnceLock<(Arc<RotatedQuery>, Box<RotatedQueries>)>);

/// A query, for one block.
pub struct CodedQuery {
    rotated: Arc<RotatedQuery>,
    /// The block's rows in those late planes that its first sweep had. Its close bounds use the same.
    late: OnceCell<Arc<[PlaneBytes]>>,
}

#[derive(Clone, Copy)]
pub struct Rows<'a> {
    basis: &'a Basis,
    planes: &'a Planes,
    /// Where its rows begin in the planes.
    first: usize,
    count: usize,
    outliers: &'a [u16],
    outlier_codes: Option<whole::Rows<'a>>,
}

/// The rows of neighbouring blocks, with the padding between them. Only the outliers are copied.
pub struct Joined {
    place: Range<usize>,
    outliers: Vec<u16>,
    outlier_codes: whole::Joined,
}

impl Joined {
    pub fn new(blocks: &[Rows]) -> Self {
        let place = blocks.first().zip(blocks.last()).map_or(0..0, |(a, b)| a.first..b.first + b.count);
        let mut outliers = Vec::with_capacity(blocks.iter().map(|it| it.outliers.len()).sum());
        for rows in blocks {
            outliers.extend(
                rows.outliers.iter().map(|&row| (rows.first - place.start + usize::from(row)) as u16),
            );
        }
        let outlier_codes =
            whole::Joined::new(&Vec::from_iter(blocks.iter().filter_map(|it| it.outlier_codes)));
        Self { place, outliers, outlier_codes }
    }

    pub fn rows<'a>(&'a self, basis: &'a Basis, planes: &'a Planes) -> Option<Rows<'a>> {
        let Self { place, outliers, outlier_codes } = self;
        let (first, count, outlier_codes) =
            (place.start, place.len(), outlier_codes.rows(basis.rotation.axis()));
        (count > 0).then_some(Rows { basis, planes, first, count, outliers, outlier_codes })
    }

    pub fn heap_bytes(&self) -> usize {
        size_of_val(&self.outliers[..]) + self.outlier_codes.heap_bytes()
    }
}

impl RotatedQueries {
    /// Starts to fetch what a sweep needs first.
    #[inline]
    pub fn prefetch(&self) {
        self.0.get().into_iter().for_each(|(first, _)| prefetch_to_write(&**first));
    }

    pub(crate) fn by(&self, isa: Isa, query: &[f32], basis: &Basis) -> &Arc<RotatedQuery> {
        let (first, others) =
            self.0.get_or_init(|| (Arc::new(RotatedQuery::new(isa, query, basis)), Box::default()));
        if first.basis == basis.digest() { first } else { others.by(isa, query, basis) }
    }
}

impl<'a> Rows<'a> {
    pub fn read(
        parts: &mut Parts<'a>,
        basis: &'a Basis,
        planes: &'a Planes,
        first: usize,
        count: usize,
    ) -> Result<Self> {
        let outliers = parts.take_count(count).and_then(|count| parts.take::<u16>(count))?;
        let read_codes = || whole::Rows::read(parts, basis.dimensions(), outliers.len());
        let outlier_codes = (!outliers.is_empty()).then(read_codes).transpose()?;
        Ok(Self { basis, planes, first, count, outliers, outlier_codes })
    }

    /// Its rows in the planes, with their padding.
    pub fn place(&self) -> Range<usize> {
        self.first..self.first + self.count.next_multiple_of(GROUP_ROWS)
    }

    pub fn are_well_formed(&self) -> bool {
        self.outliers.is_sorted_by(|a, b| a < b)
            && self.outliers.last().is_none_or(|&last| usize::from(last) < self.count)
            && self.outlier_codes.is_none_or(|codes| codes.are_well_formed())
    }

    pub fn code_query(&self, isa: Isa, query: &[f32], rotated: &RotatedQueries) -> CodedQuery {
        let rotated = rotated.by(isa, query, self.basis).clone();
        if !self.outliers.is_empty() {
            rotated
                .for_outliers
                .get_or_init(|| whole::CodedQuery::new(isa, query, self.basis.rotation.axis()));
        }
        CodedQuery { rotated, late: OnceCell::new() }
    }

    pub fn close_bounds(&self, coded: &CodedQuery, row: usize) -> [f32; 2] {
        if let (Some(codes), Some(place)) = (self.outlier_codes, self.outlier_place(row)) {
            return codes.close_bounds(coded.for_outliers(), place);
        }
        let late = self.late_for(coded);
        let mut planes = [Plane::default(); Basis::MAX_DIMENSIONS / PLANE_DIMENSIONS];
        let planes = &mut planes[..self.planes.pinned.len() + late.len()];
        planes.iter_mut().zip(self.planes_with(late)).for_each(|(room, plane)| *room = plane);
        coded.rotated.scale.scores(coded.rotated.integers.close_bounds(planes, row))
    }

    pub fn most_promising(&self, coded: &CodedQuery, wanted: &[u64], count: usize) -> Vec<u32> {
        let planes = Vec::from_iter(self.planes.guessing().into_iter().map(|lines| &lines[self.place()]));
        let mut rows = coded.rotated.integers.most_promising(&planes, wanted, count);
        rows.retain(|&row| (row as usize) < self.count);
        rows
    }

    pub fn bound_each(&self, coded: &CodedQuery, probes: &[Probe], mut visit: impl FnMut(usize, [f32; 2])) {
        let RotatedQuery { scale, integers, .. } = &*coded.rotated;
        let mut left = Vec::with_capacity(probes.len());
        for &Probe { place, row, threshold } in probes {
            match self.outlier_place(row) {
                Some(_) => visit(place, self.close_bounds(coded, row)),
                None => left.push(Probe { place, row, threshold: scale.threshold(threshold) }),
            }
        }
        let planes = Vec::from_iter(self.planes_with(self.late_for(coded)));
        integers.bound_each(&planes, &mut left, &mut |place, bounds| visit(place, scale.scores(bounds)));
    }

    #[inline]
    fn outlier_place(&self, row: usize) -> Option<usize> {
        self.outliers.binary_search(&(row as u16)).ok()
    }

    fn late_for<'b>(&self, coded: &'b CodedQuery) -> &'b [PlaneBytes] {
        coded.late.get_or_init(|| self.late_in_memory().collect())
    }

    /// Its rows in the late planes that are in memory.
    fn late_in_memory(&self) -> impl Iterator<Item = PlaneBytes> {
        let late = self.planes.late_in_memory().take(self.basis.planes() - self.planes.pinned.len());
        late.map_while(|plane| plane.slice(self.place()))
    }

    /// Its rows in the pinned planes, and then the `late` ones.
    #[inline]
    fn planes_with<'b>(&'b self, late: &'b [PlaneBytes]) -> impl Iterator<Item = Plane<'b>> {
        let pinned = self.planes.pinned.iter().map(|plane| plane.rows(self.place()));
        pinned.chain(late.iter().map(|plane| plane.rows(0..self.place().len())))
    }
}

impl CodedQuery {
    fn for_outliers(&self) -> &whole::CodedQuery {
        self.rotated.for_outliers.get().expect("a coded query is used with the block that made it")
    }
}
