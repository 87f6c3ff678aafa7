//! Where a segment's planes are: the first ones always in memory, and the late ones perhaps only in its file.

use std::ops::Range;

use bytemuck::cast_slice;
use bytes::Bytes;
use tideline_kernels::{Line, Measures, PLANE_DIMENSIONS, Plane};
use tideline_model::{Error, Result};

/// A query's best rows are guessed from so many planes. One tells the best from the good too poorly.
const GUESSING_PLANES: usize = 2;

/// One plane of some rows: 64 bytes of codes for each, and four of measures.
#[derive(Clone, PartialEq, Eq)]
pub struct PlaneBytes {
    pub codes: Bytes,
    pub measures: Bytes,
}

/// The planes that need not be in memory. They are numbered from the segment's first plane, and their bytes have been checked.
pub trait LatePlanes: Send + Sync {
    /// All rows of a plane, if there is such a plane and it is in memory at the moment.
    fn in_memory(&self, plane: usize) -> Option<PlaneBytes>;

    /// It may wait for the disk.
    fn read(&self, plane: usize, rows: Range<usize>) -> Result<PlaneBytes>;

    /// Takes note that a sweep kept so many rows which this plane, had it been in memory, might have ruled out. If it
    /// had all planes, it names the last, so that those are known to be in use.
    fn note_missed(&self, plane: usize, rows: usize);
}

#[derive(Default)]
pub struct Planes {
    /// With a basis, there is at least one.
    pub pinned: Vec<PlaneBytes>,
    /// Without these, the pinned planes are all there are.
    pub late: Option<Box<dyn LatePlanes>>,
}

impl PlaneBytes {
    /// Where these rows are in the codes, and in the measures.
    pub fn ranges(rows: Range<usize>) -> [Range<usize>; 2] {
        [PLANE_DIMENSIONS, size_of::<Measures>()].map(|bytes| rows.start * bytes..rows.end * bytes)
    }

    /// These of its rows, unless it is too short.
    pub fn slice(&self, rows: Range<usize>) -> Option<Self> {
        let [codes, measures] = Self::ranges(rows);
        let is_within = codes.end <= self.codes.len() && measures.end <= self.measures.len();
        is_within.then(|| Self { codes: self.codes.slice(codes), measures: self.measures.slice(measures) })
    }

    #[inline]
    pub(super) fn rows(&self, rows: Range<usize>) -> Plane<'_> {
        let [codes, measures] = Self::ranges(rows);
        Plane { codes: cast_slice(&self.codes[codes]), measures: cast_slice(&self.measures[measures]) }
    }
}

impl Planes {
    pub fn all(pinned: Vec<PlaneBytes>) -> Self {
        Self { pinned, late: None }
    }

    /// Fails unless they can be so many planes of so many rows.
    pub(crate) fn check(&self, planes: usize, rows: usize) -> Result<()> {
        let least = if self.late.is_some() { 1 } else { planes };
        let is_whole =
            |it: &PlaneBytes| [0..it.codes.len(), 0..it.measures.len()] == PlaneBytes::ranges(0..rows);
        let are_whole = (least..=planes).contains(&self.pinned.len()) && self.pinned.iter().all(is_whole);
        are_whole.then_some(()).ok_or_else(|| Error::corrupt("codes: the planes are of other rows"))
    }

    /// The codes of all rows in the [`GUESSING_PLANES`], as far as those are pinned.
    pub(crate) fn guessing(&self) -> Vec<&[Line]> {
        self.pinned.iter().take(GUESSING_PLANES).map(|plane| cast_slice(&plane.codes)).collect()
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.pinned.iter().map(|plane| plane.codes.len() + plane.measures.len()).sum()
    }

    /// How many of the first planes are in memory at the moment.
    pub(crate) fn in_memory(&self) -> usize {
        self.pinned.len() + self.late_in_memory().count()
    }

    pub(super) fn late_in_memory(&self) -> impl Iterator<Item = PlaneBytes> {
        (self.pinned.len()..).map_while(|plane| self.late.as_ref()?.in_memory(plane))
    }
}
