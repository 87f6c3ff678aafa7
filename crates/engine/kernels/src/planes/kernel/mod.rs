//! What each instruction set supplies to a scan by planes: the dense test, and the close products of pairs.

#[cfg(target_arch = "x86_64")]
mod amx;
#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
#[cfg(target_arch = "aarch64")]
mod neon;
mod portable;
#[cfg(any(test, target_arch = "x86_64"))]
pub(super) mod tiled;
mod transposed;
#[cfg(target_arch = "x86_64")]
mod whole_rows;

#[cfg(target_arch = "x86_64")]
pub(crate) use {amx::has_sound_amx, whole_rows::multiply_in_tiles};

use std::ops::Range;

use bytemuck::Zeroable;

use transposed::Transposed;

use super::ahead::Ahead;
use super::query::{ClosePlane, RoughCut};
use super::{GROUP_ROWS, Measures, Pair, Plane, PlaneQuery, Shape};
use crate::tiles::Line;
use crate::{Isa, Kind, prefetch_address};

/// So many pairs are multiplied side by side.
const SIDE_BY_SIDE: usize = 4;
/// The close products of a list of pairs fetch about so many lines ahead.
const LINES_AHEAD: usize = 24;

/// The flat part multiplies so many queries together, or twice as many in tiles.
pub(super) const FLAT_PACK: usize = 4;

/// For each row of a group, its close product with each query of a pack, with the bias.
pub(super) type FlatSums = [[i32; FLAT_PACK]; GROUP_ROWS];

/// A value of such a type proves that the processor has its instructions.
pub(super) trait Kernel {
    fn shape(&self) -> Shape;

    /// Takes note of the packs of a new plan. Any of them may be short.
    fn arrange(&mut self, _packs: &[&[Slot]]) {}

    /// Between this call and [`Self::end_window`], the thread does nothing but load and test.
    fn begin_window(&mut self) {}

    fn end_window(&mut self) {}

    /// Brings so many cuts of a group's rows into the form that multiplies fastest, once for all packs.
    fn load(&mut self, _planes: &[Plane], _group: usize, _depth: usize, ahead: Ahead) {
        ahead.fetch_all();
    }

    /// For each slot, gives a bit to each row of the loaded group whose rough bound reaches the slot's threshold.
    /// It may give more only as [`super::RoughLimits::span`] allows.
    fn test(&mut self, pack: &Pack, passing: &mut [u64]);

    /// Tests the loaded group for each pack that wants rows of it. `passing` has a word for each of the `slots`.
    fn test_all(&mut self, dense: &Dense, group: usize, passing: &mut [u64]) {
        let Dense { planes, slots, packs, fetched } = *dense;
        for (number, pack) in packs.iter().enumerate() {
            let passing = &mut passing[pack.slots.clone()];
            if pack.groups.contains(&group) {
                let (slots, ahead) =
                    (&slots[pack.slots.clone()], Ahead::new(&fetched[pack.fetched.clone()], group));
                self.test(&Pack { planes, group, number, slots, ahead }, passing);
            } else {
                passing.fill(0);
            }
        }
    }

    /// How many queries the flat part multiplies together, and about what one plane of one pair costs there.
    fn flat_shape(&self, isa: Isa) -> (usize, f32) {
        (FLAT_PACK, flat_plane_ns(isa))
    }

    /// Takes note of the queries of a new plan's flat part, each with the planes that are multiplied.
    fn arrange_flat(&mut self, _queries: &[&[ClosePlane]]) {}

    /// For the flat pack of this number. Each of the `sums` takes [`FLAT_PACK`] of its queries, and `factors` has the first so many.
    fn multiply_flatly(&mut self, isa: Isa, _number: usize, factors: FlatFactors, sums: &mut [FlatSums; 2]) {
        flat_products(isa, factors, &mut sums[0]);
    }
}

/// A request in the dense part.
#[derive(Clone, Copy)]
pub(super) struct Slot<'a> {
    pub request: usize,
    /// The cuts that are multiplied.
    pub depth: usize,
    /// The query's words, up to that depth.
    words: &'a [i32],
    cut: RoughCut,
    /// A row passes if its bytes' product and the terms of its measures bring this up to 0.
    start: i32,
}

/// What the dense part does under one plan.
pub(super) struct Dense<'a> {
    pub planes: &'a [Plane<'a>],
    pub slots: &'a [Slot<'a>],
    pub packs: &'a [PlannedPack],
    /// The lines of a group that are fetched ahead.
    pub fetched: &'a [*const Line],
}

pub(super) struct PlannedPack {
    pub slots: Range<usize>,
    /// The groups in which any of its slots wants a row.
    pub groups: Range<usize>,
    /// Whether those are most of the planned ones.
    pub is_broad: bool,
    pub fetched: Range<usize>,
}

/// Slots of one depth, and the rows that they are tested on.
pub(super) struct Pack<'a> {
    pub planes: &'a [Plane<'a>],
    pub group: usize,
    /// Its place among the packs.
    pub number: usize,
    pub slots: &'a [Slot<'a>],
    pub ahead: Ahead<'a>,
}

impl<'a> Slot<'a> {
    pub fn new(query: &'a PlaneQuery, request: usize, depth: usize) -> Self {
        let words = &query.words[..depth * (query.words.len() / query.rough.len())];
        Self { request, depth, words, cut: query.rough[depth - 1], start: 0 }
    }

    #[inline]
    pub fn aim_at(&mut self, query: &PlaneQuery, threshold: i32) {
        self.start = -query.rough_threshold(threshold) - self.cut.bias;
    }
}

impl Pack<'_> {
    /// The measures of the plane in which the test falls, and which of its two cuts that is.
    #[inline(always)]
    fn measures(&self) -> (&[Measures; GROUP_ROWS], usize) {
        let cut = self.slots[0].depth - 1;
        (&self.planes[cut / 2].measures.as_chunks().0[self.group], cut % 2)
    }
}

#[inline(always)]
fn lines<'a>(plane: &Plane<'a>, group: usize) -> &'a [Line; GROUP_ROWS] {
    &plane.codes.as_chunks().0[group]
}

#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub(super) fn choose(isa: Isa, requests: usize) -> Box<dyn Kernel> {
    match isa.0 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `available` saw the features before it made `isa`.
        Kind::Amx if requests >= amx::MIN_REQUESTS => Box::new(tiled::Tiled::new(unsafe { amx::Amx::new() })),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Amx | Kind::Avx512Vnni => Box::new(unsafe { Transposed::<avx512::Vnni>::new() }),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Avx2 if requests == 1 => Box::new(unsafe { avx2::Lone::new() }),
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Avx2 => Box::new(unsafe { Transposed::<avx2::Avx2>::new() }),
        #[cfg(target_arch = "aarch64")]
        // SAFETY: as above.
        Kind::Neon => Box::new(unsafe { Transposed::<neon::Neon>::new() }),
        Kind::Portable => Box::new(portable::Portable),
    }
}

/// Adds to each pair's sum its products in these planes, the first of which is the queries' plane `first`.
#[inline]
pub(super) fn add_close_products(
    isa: Isa,
    planes: &[Plane],
    first: usize,
    queries: &[&[ClosePlane]],
    pairs: &mut [Pair],
) {
    let factors = CloseFactors { planes, first, queries };
    match isa.0 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `available` saw the features before it made `isa`.
        Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::add_close_products(factors, pairs) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Avx2 => unsafe { avx2::add_close_products(factors, pairs) },
        _ => portable::add_close_products(factors, pairs),
    }
}

/// One product for each of the rows, with the bias.
pub(super) fn first_products(isa: Isa, factors: FirstFactors, products: &mut [i32]) {
    match isa.0 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `available` saw the features before it made `isa`.
        Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::first_products(factors, products) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Avx2 => unsafe { avx2::first_products(factors, products) },
        _ => factors.multiply(products, portable::add_line, |sums| sums),
    }
}

/// About what one plane of one pair costs in the flat part: twice the dense part's cost, since the integers are twice as wide.
fn flat_plane_ns(isa: Isa) -> f32 {
    match isa.0 {
        #[cfg(target_arch = "x86_64")]
        Kind::Amx | Kind::Avx512Vnni => 0.35,
        #[cfg(target_arch = "x86_64")]
        Kind::Avx2 => 0.9,
        _ => 1.5,
    }
}

#[inline]
fn flat_products(isa: Isa, factors: FlatFactors, sums: &mut FlatSums) {
    match isa.0 {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: `available` saw the features before it made `isa`.
        Kind::Amx | Kind::Avx512Vnni => unsafe { avx512::flat_products(factors, sums) },
        #[cfg(target_arch = "x86_64")]
        // SAFETY: as above.
        Kind::Avx2 => unsafe { avx2::flat_products(factors, sums) },
        _ => portable::flat_products(factors, sums),
    }
}

/// The first planes of a group's rows and of a pack's queries.
#[derive(Clone, Copy)]
pub(super) struct FlatFactors<'a> {
    pub planes: &'a [Plane<'a>],
    pub group: usize,
    pub queries: [&'a [ClosePlane]; FLAT_PACK],
    pub ahead: Ahead<'a>,
}

impl FlatFactors<'_> {
    /// Multiplies `ROWS` rows at a time, by `STEP` dimensions. `widen` loads those of a row, once for all queries. `add`
    /// multiplies them into some lanes, and `totals` adds up those of each query.
    #[inline(always)]
    fn multiply<const ROWS: usize, const STEP: usize, Wide: Copy, Lanes: Zeroable + Copy>(
        self,
        sums: &mut FlatSums,
        widen: impl Fn(&[u8; STEP]) -> Wide,
        add: impl Fn(Lanes, Wide, &[i16; STEP]) -> Lanes,
        totals: impl Fn([Lanes; FLAT_PACK]) -> [i32; FLAT_PACK],
    ) {
        let ([a, b, c, d], count) = (self.queries, self.planes.len());
        let [a, b, c, d] = [&a[..count], &b[..count], &c[..count], &d[..count]];
        let excesses = [a[0].excess, b[0].excess, c[0].excess, d[0].excess];
        for tile in 0..GROUP_ROWS / ROWS {
            self.ahead.part(tile, GROUP_ROWS / ROWS).fetch_all();
            let mut lanes = [[Lanes::zeroed(); FLAT_PACK]; ROWS];
            for (number, plane) in self.planes.iter().enumerate() {
                let rows = &lines(plane, self.group).as_chunks::<ROWS>().0[tile];
                let queries = [&a[number], &b[number], &c[number], &d[number]];
                for step in 0..size_of::<Line>() / STEP {
                    for row in 0..ROWS {
                        let codes = widen(&rows[row].as_chunks().0[step]);
                        for side in 0..FLAT_PACK {
                            lanes[row][side] =
                                add(lanes[row][side], codes, &queries[side].values.as_chunks().0[step]);
                        }
                    }
                }
            }
            for row in 0..ROWS {
                let first = i32::from(lines(&self.planes[0], self.group)[tile * ROWS + row][0]);
                let totals = totals(lanes[row]);
                for side in 0..FLAT_PACK {
                    sums[tile * ROWS + row][side] = totals[side] + excesses[side] * first;
                }
            }
        }
    }
}

/// Scattered rows of the first few planes, and a query's close integers.
#[derive(Clone, Copy)]
pub(super) struct FirstFactors<'a> {
    pub query: &'a [ClosePlane],
    pub planes: &'a [&'a [Line]],
    pub rows: &'a [u32],
}

impl FirstFactors<'_> {
    /// `add` and `totals` are as for [`CloseFactors::add_to`].
    #[inline(always)]
    fn multiply<Lanes: Zeroable>(
        self,
        products: &mut [i32],
        add: impl Fn(&mut Lanes, &Line, &[i16; size_of::<Line>()]),
        totals: impl Fn([Lanes; SIDE_BY_SIDE]) -> [i32; SIDE_BY_SIDE],
    ) {
        let Self { query, planes, rows } = self;
        // The last row stands in for those beyond the end.
        let row = |place: usize| rows[place.min(rows.len() - 1)] as usize;
        let ahead = LINES_AHEAD / planes.len();
        for lines in planes {
            rows.iter()
                .take(ahead)
                .for_each(|&row| prefetch_address(lines.as_ptr().wrapping_add(row as usize)));
        }
        for (start, products) in (0..).step_by(SIDE_BY_SIDE).zip(products.chunks_mut(SIDE_BY_SIDE)) {
            let (mut now, mut later) = ([0; SIDE_BY_SIDE], [0; SIDE_BY_SIDE]);
            for side in 0..SIDE_BY_SIDE {
                (now[side], later[side]) = (row(start + side), row(start + side + ahead));
            }
            let mut lanes = <[Lanes; SIDE_BY_SIDE]>::zeroed();
            for (lines, query) in planes.iter().zip(query) {
                for side in 0..SIDE_BY_SIDE {
                    prefetch_address(lines.as_ptr().wrapping_add(later[side]));
                    add(&mut lanes[side], &lines[now[side]], &query.values);
                }
            }
            for ((product, total), row) in products.iter_mut().zip(totals(lanes)).zip(now) {
                *product = total + query[0].excess * i32::from(planes[0][row][0]);
            }
        }
    }
}

#[derive(Clone, Copy)]
struct CloseFactors<'a> {
    planes: &'a [Plane<'a>],
    first: usize,
    queries: &'a [&'a [ClosePlane]],
}

impl CloseFactors<'_> {
    /// Adds its products to each pair, and meanwhile fetches the lines of later ones. `add` multiplies one line into
    /// some lanes, and `totals` adds up those of each pair.
    #[inline(always)]
    fn add_to<Lanes: Zeroable>(
        self,
        pairs: &mut [Pair],
        add: impl Fn(&mut Lanes, &Line, &[i16; size_of::<Line>()]),
        totals: impl Fn([Lanes; SIDE_BY_SIDE]) -> [i32; SIDE_BY_SIDE],
    ) {
        let all_rows = self.planes.iter().map(|plane| plane.codes.len()).min().unwrap_or(0);
        let ahead = LINES_AHEAD.div_ceil(self.planes.len()).max(SIDE_BY_SIDE);
        for start in (0..pairs.len()).step_by(SIDE_BY_SIDE) {
            let (mut rows, mut later, mut queries) =
                ([0; SIDE_BY_SIDE], [0; SIDE_BY_SIDE], [&[][..]; SIDE_BY_SIDE]);
            for side in 0..SIDE_BY_SIDE {
                // The last pair stands in for those beyond the end.
                let pair = |place: usize| pairs[place.min(pairs.len() - 1)];
                (rows[side], later[side]) =
                    (pair(start + side).row.into(), pair(start + side + ahead).row.into());
                queries[side] =
                    &self.queries[usize::from(pair(start + side).request)][self.first..][..self.planes.len()];
                assert!(rows[side] < all_rows, "a pair's row is in the planes");
            }
            let mut lanes = <[Lanes; SIDE_BY_SIDE]>::zeroed();
            for (number, plane) in self.planes.iter().enumerate() {
                for side in 0..SIDE_BY_SIDE {
                    prefetch_address(plane.codes.as_ptr().wrapping_add(later[side]));
                    // SAFETY: the row was checked above.
                    let line = unsafe { plane.codes.get_unchecked(rows[side]) };
                    // SAFETY: each query was cut to the length of the planes.
                    add(&mut lanes[side], line, unsafe { &queries[side].get_unchecked(number).values });
                }
            }
            for ((pair, total), query) in pairs[start..].iter_mut().zip(totals(lanes)).zip(queries) {
                pair.sum += total;
                if self.first == 0 {
                    pair.sum += query[0].excess * i32::from(self.planes[0].codes[usize::from(pair.row)][0]);
                }
            }
        }
    }
}
