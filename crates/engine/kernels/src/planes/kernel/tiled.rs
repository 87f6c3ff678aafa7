//! The dense kernel for AMX, written against the few tile instructions that it needs. [`Twin`] carries those out in
//! plain Rust, so every machine can test the kernel, and one with AMX can check its processor.
//!
//! Sixteen rows of a plane are a tile as they lie. The tiles 0 to 3 hold the sums of a group's 64 rows for 16 queries.
//! Planes of the queries take turns in 4 and 5, and rows in 6 and 7.
//!
//! The flat part writes each close integer as `256 × high + low`, with two signed bytes, which is exact up to
//! [`crate::PlaneQuery::MAX_CLOSE_VALUE`]. A tile then holds both digits of eight queries. The sizes of `256 × high` add up
//! to at most `2^22 + 2^18`, so neither digit's sum leaves 31 bits.

use bytemuck::{Pod, Zeroable, cast, cast_mut, cast_ref};

use super::{
    Ahead, ClosePlane, FLAT_PACK, FlatFactors, FlatSums, Kernel, Pack, Shape, Slot, lines, portable,
};
use crate::Isa;
use crate::planes::{GROUP_ROWS, Plane};
use crate::tiles::Line;

pub const TILE_LINES: usize = 16;
const PACK: usize = 16;
const FLAT_QUERIES: usize = 2 * FLAT_PACK;
const STRIPES: usize = GROUP_ROWS / TILE_LINES;

pub type Tile = [Line; TILE_LINES];

/// A tile of words. A line has one for each query of a pack.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct SumTile(pub [[i32; PACK]; TILE_LINES]);

/// Eight tile registers of 16 lines of 64 bytes. They hold nothing outside `configure` and `release`.
pub trait TileUnit {
    /// `ldtilecfg`.
    fn configure(&mut self);
    /// `tilerelease`.
    fn release(&mut self);
    /// `tilezero`.
    fn zero<const TILE: usize>(&mut self);
    /// `tileloadd`.
    fn load<const TILE: usize>(&mut self, from: &Tile);
    /// `tilestored`.
    fn store<const TILE: usize>(&mut self, to: &mut Tile);
    /// `tdpbusd`: to word `q` of line `r` of the sums, adds the unsigned bytes of line `r` of the rows times the
    /// signed bytes in word `q` of each line of the queries.
    fn multiply<const SUMS: usize, const ROWS: usize, const QUERIES: usize>(&mut self);
}

/// The tiles, while they are configured.
#[derive(Default)]
pub struct Twin(Option<Box<[Tile; 8]>>);

type Test = unsafe fn(&[SumTile; STRIPES], &Pack, &mut [u64]);

pub struct Tiled<Unit> {
    unit: Unit,
    /// This processor can run it.
    test: Test,
    /// A tile for each plane of each pack. Line `w` has word `w` of each query.
    queries: Vec<SumTile>,
    /// Where each pack's tiles begin.
    firsts: Vec<usize>,
    /// For each flat pack, a tile of digits for each plane, and its queries' excesses.
    flat_packs: Vec<(Vec<SumTile>, [i32; FLAT_QUERIES])>,
    sums: [SumTile; STRIPES],
}

impl<Unit> Tiled<Unit> {
    pub fn new(unit: Unit) -> Self {
        #[cfg(target_arch = "x86_64")]
        if crate::avx512::is_available() {
            return Self { test: super::avx512::test_tiles, ..Self::plain(unit) };
        }
        Self::plain(unit)
    }

    /// It tests the sums in plain code.
    pub fn plain(unit: Unit) -> Self {
        Self {
            unit,
            test: test_plainly,
            queries: Vec::new(),
            firsts: Vec::new(),
            flat_packs: Vec::new(),
            sums: Zeroable::zeroed(),
        }
    }
}

impl<Unit: TileUnit> Kernel for Tiled<Unit> {
    fn shape(&self) -> Shape {
        Shape {
            pack: PACK,
            least_pack: PACK,
            takes_whole_planes: true,
            cut_ns: 0.02,
            fetches_per_cut: GROUP_ROWS,
        }
    }

    fn arrange(&mut self, packs: &[&[Slot]]) {
        self.queries.clear();
        self.firsts.clear();
        for pack in packs {
            assert!(pack[0].depth.is_multiple_of(2), "a tile is a whole plane");
            let first = self.queries.len();
            self.firsts.push(first);
            self.queries.resize(first + pack[0].depth / 2, SumTile::zeroed());
            let lines: &mut [[i32; PACK]] = bytemuck::cast_slice_mut(&mut self.queries[first..]);
            for (place, slot) in pack.iter().enumerate() {
                lines.iter_mut().zip(slot.words).for_each(|(line, &word)| line[place] = word);
            }
        }
    }

    fn begin_window(&mut self) {
        self.unit.configure();
    }

    fn end_window(&mut self) {
        self.unit.release();
    }

    fn test(&mut self, pack: &Pack, passing: &mut [u64]) {
        let queries = &self.queries[self.firsts[pack.number]..][..pack.slots[0].depth / 2];
        multiply(
            &mut self.unit,
            |it| lines(&pack.planes[it], pack.group),
            queries,
            pack.ahead,
            &mut self.sums,
        );
        // SAFETY: the constructor chose a test that this processor can run.
        unsafe { (self.test)(&self.sums, pack, passing) };
    }

    fn flat_shape(&self, _: Isa) -> (usize, f32) {
        (FLAT_QUERIES, 0.1)
    }

    fn arrange_flat(&mut self, queries: &[&[ClosePlane]]) {
        self.flat_packs.clear();
        for pack in queries.chunks(FLAT_QUERIES) {
            let (mut tiles, mut excesses) = (vec![SumTile::zeroed(); pack[0].len()], [0; FLAT_QUERIES]);
            for (place, query) in pack.iter().enumerate() {
                excesses[place] = query[0].excess;
                for (tile, plane) in tiles.iter_mut().zip(*query) {
                    let (mut highs, mut lows) = ([0i8; size_of::<Line>()], [0i8; size_of::<Line>()]);
                    for (i, &value) in plane.values.iter().enumerate() {
                        (highs[i], lows[i]) = (((value + 128) >> 8) as i8, value as i8);
                    }
                    let [highs, lows]: [[i32; TILE_LINES]; 2] = cast([highs, lows]);
                    for (word, line) in tile.0.iter_mut().enumerate() {
                        (line[place], line[FLAT_QUERIES + place]) = (highs[word], lows[word]);
                    }
                }
            }
            self.flat_packs.push((tiles, excesses));
        }
    }

    fn multiply_flatly(&mut self, isa: Isa, number: usize, factors: FlatFactors, sums: &mut [FlatSums; 2]) {
        let FlatFactors { planes, group, ahead, .. } = factors;
        let (tiles, excesses) = &self.flat_packs[number];
        // Survivors are shown between two calls, so the tiles are not kept.
        self.unit.configure();
        multiply(&mut self.unit, |it| lines(&planes[it], group), tiles, ahead, &mut self.sums);
        self.unit.release();
        let digits: &[[i32; PACK]; GROUP_ROWS] = cast_ref(&self.sums);
        let (rows, excesses) = (lines(&planes[0], group), *excesses);
        isa.vectorize(
            #[inline(always)]
            move || {
                for row in 0..GROUP_ROWS {
                    let (mut products, first) = ([0; FLAT_QUERIES], i32::from(rows[row][0]));
                    for (i, product) in products.iter_mut().enumerate() {
                        *product = 256 * digits[row][i] + digits[row][FLAT_QUERIES + i] + excesses[i] * first;
                    }
                    [sums[0][row], sums[1][row]] = cast(products);
                }
            },
        );
    }
}

/// A group's first planes, by one tile of `queries` each.
#[inline(always)]
pub(super) fn multiply<'a>(
    unit: &mut impl TileUnit,
    plane: impl Fn(usize) -> &'a [Line; GROUP_ROWS],
    queries: &[SumTile],
    ahead: Ahead,
    sums: &mut [SumTile; STRIPES],
) {
    unit.zero::<0>();
    unit.zero::<1>();
    unit.zero::<2>();
    unit.zero::<3>();
    for (number, tile) in queries.iter().enumerate() {
        ahead.part(number, queries.len()).fetch_all();
        match number % 2 {
            0 => add_plane::<4>(unit, plane(number), tile),
            _ => add_plane::<5>(unit, plane(number), tile),
        }
    }
    unit.store::<0>(cast_mut(&mut sums[0]));
    unit.store::<1>(cast_mut(&mut sums[1]));
    unit.store::<2>(cast_mut(&mut sums[2]));
    unit.store::<3>(cast_mut(&mut sums[3]));
}

#[inline(always)]
fn add_plane<const QUERIES: usize>(unit: &mut impl TileUnit, rows: &[Line; GROUP_ROWS], queries: &SumTile) {
    let stripes: &[Tile; STRIPES] = cast_ref(rows);
    unit.load::<QUERIES>(cast_ref(queries));
    unit.load::<6>(&stripes[0]);
    unit.multiply::<0, 6, QUERIES>();
    unit.load::<7>(&stripes[1]);
    unit.multiply::<1, 7, QUERIES>();
    unit.load::<6>(&stripes[2]);
    unit.multiply::<2, 6, QUERIES>();
    unit.load::<7>(&stripes[3]);
    unit.multiply::<3, 7, QUERIES>();
}

fn test_plainly(sums: &[SumTile; STRIPES], pack: &Pack, passing: &mut [u64]) {
    for (slot, rows) in passing.iter_mut().enumerate() {
        *rows = portable::passing_rows(pack, slot, |row| sums[row / TILE_LINES].0[row % TILE_LINES][slot]);
    }
}

impl Twin {
    fn tiles(&mut self) -> &mut [Tile; 8] {
        self.0.as_mut().expect("a processor faults on a tile that is not configured")
    }
}

impl TileUnit for Twin {
    fn configure(&mut self) {
        self.0 = Some(Box::new(Zeroable::zeroed()));
    }

    fn release(&mut self) {
        self.0 = None;
    }

    fn zero<const TILE: usize>(&mut self) {
        self.tiles()[TILE] = Zeroable::zeroed();
    }

    fn load<const TILE: usize>(&mut self, from: &Tile) {
        self.tiles()[TILE] = *from;
    }

    fn store<const TILE: usize>(&mut self, to: &mut Tile) {
        *to = self.tiles()[TILE];
    }

    fn multiply<const SUMS: usize, const ROWS: usize, const QUERIES: usize>(&mut self) {
        let tiles = self.tiles();
        let mut sums: SumTile = cast(tiles[SUMS]);
        for (sums, row) in sums.0.iter_mut().zip(&tiles[ROWS]) {
            for (query, sum) in sums.iter_mut().enumerate() {
                let integer =
                    |place: usize| i32::from(tiles[QUERIES][place / 4][4 * query + place % 4] as i8);
                *sum += row.iter().enumerate().map(|(place, &x)| i32::from(x) * integer(place)).sum::<i32>();
            }
        }
        tiles[SUMS] = cast(sums);
    }
}

/// Whether the kernel gives the same sums and the same rows with this unit as it does in plain Rust. The trial has full and
/// short packs of several depths, the largest products, and thresholds that about half of the rows pass.
pub fn agrees_with_twin(unit: impl TileUnit) -> bool {
    const PLANES: usize = 5;
    let mut state = 1u32;
    let mut bytes = |count: usize| {
        let mut next = || {
            state = state.wrapping_mul(1_664_525).wrapping_add(1_013_904_223);
            (state >> 24) as u8
        };
        Vec::from_iter((0..count).map(|_| next()))
    };
    let (mut codes, measures) =
        (bytes(PLANES * GROUP_ROWS * size_of::<Line>()), bytes(PLANES * GROUP_ROWS * 4));
    let mut words = Vec::from_iter(bytes(4 * 200).as_chunks().0.iter().copied().map(i32::from_le_bytes));
    codes[..size_of::<Line>()].fill(u8::MAX);
    words[..TILE_LINES].fill(cast([-127i8; 4]));
    let codes = bytemuck::cast_slice(&codes).chunks(GROUP_ROWS);
    let planes = codes.zip(bytemuck::cast_slice(&measures).chunks(GROUP_ROWS));
    let planes = Vec::from_iter(planes.map(|(codes, measures)| Plane { codes, measures }));
    let slots = Vec::from_iter((0..2 * PACK + 3).map(|request| {
        let planes = [PLANES, 2, 1][request / PACK];
        let words = &words[3 * request..][..planes * TILE_LINES];
        let bias = 128 * bytemuck::cast_slice::<_, i8>(words).iter().map(|&it| i32::from(it)).sum::<i32>();
        let cut = super::RoughCut { bias, factors: 0x0003_0001 * request as i32, ..Default::default() };
        Slot { request, depth: 2 * planes, words, cut, start: -bias }
    }));
    run_trial(Tiled::new(unit), &planes, &slots) == run_trial(Tiled::plain(Twin::default()), &planes, &slots)
}

fn run_trial(mut kernel: Tiled<impl TileUnit>, planes: &[Plane], slots: &[Slot]) -> Vec<u64> {
    let mut results = Vec::new();
    kernel.arrange(&Vec::from_iter(slots.chunks(PACK)));
    for (number, slots) in slots.chunks(PACK).enumerate() {
        let mut passing = vec![u64::MAX; slots.len()];
        let pack = Pack { planes, group: 0, number, slots, ahead: Default::default() };
        kernel.begin_window();
        // The second test finds the sums of the first in the tiles.
        (0..2).for_each(|_| kernel.test(&pack, &mut passing));
        kernel.end_window();
        results.extend(passing);
        results.extend_from_slice(bytemuck::cast_slice(&kernel.sums));
    }
    results
}
