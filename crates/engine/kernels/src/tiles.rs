//! Cuts rows by queries into tiles whose sums fit in registers.
//!
//! A register holds a piece of each query of a *pack*, and is multiplied with copies of one piece of
//! a row. So rows stay whole in memory, and yet a sum spreads over only four lanes.
//!
//! A tile takes its four rows from the four quarters of the list. The processor then sees four steady
//! streams, and fetches them almost twice as fast as four neighbouring rows read side by side.

use std::array;
use std::mem::MaybeUninit;
use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use crate::query::Piece;
use crate::{Isa, LINE_BYTES, Query, prefetch_address};

pub const TILE_ROWS: usize = 4;
/// Tiles that stay in the first-level cache while all queries pass by.
const GROUP_TILES: usize = 4;
/// The next group is prefetched during this many rounds. Later rounds run without prefetch instructions.
const MAX_FETCHING_ROUNDS: usize = 3;
/// With AMX, a pack has so many queries, and a line has one word of each.
pub const WORD_TILE_QUERIES: usize = 16;
/// Tiles need a copy of the rows, so VNNI is quicker for fewer queries. See `journal/bursts-of-deep-searches.md`.
#[cfg(target_arch = "x86_64")]
pub const LEAST_IN_WORD_TILES: usize = 32;

pub type Line = [u8; LINE_BYTES];
/// Rows that are multiplied together.
pub type Tile<'a> = [&'a [Line]; TILE_ROWS];
type Group<'a> = [Tile<'a>; GROUP_TILES];

pub trait Kernel {
    /// Queries in a pack.
    const PACKED: usize;
    /// Packs that are multiplied at once, at most four.
    const PACKS: usize;
    /// Four `i32` for each query of a pack.
    type Lanes: Copy;

    /// For each pack and row, lanes that add up to the sums of products. Calls `fetch` with the number
    /// of each line before it is multiplied.
    ///
    /// # Safety
    /// The processor has this kernel's instruction set. The packs are aligned to their registers, and
    /// are of queries that were made for it and for rows of this length.
    unsafe fn multiply<const N: usize>(
        tile: &Tile,
        packs: [&[Piece]; N],
        fetch: impl Fn(usize),
    ) -> [[Self::Lanes; TILE_ROWS]; N];

    /// Makes lane `i` of each query the total of its lanes in `rows[i]`.
    ///
    /// # Safety
    /// The processor has this kernel's instruction set.
    unsafe fn add_lanes(rows: [Self::Lanes; GROUP_TILES]) -> impl AsRef<[[i32; GROUP_TILES]]>;
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Aligned(Line);

/// Multiplies rows of codes with a set of queries, exactly.
pub struct Multiplier {
    isa: Isa,
    row_lines: usize,
    packs: usize,
    pack_width: usize,
    pack_pieces: usize,
    packed: Vec<Aligned>,
    /// For each query, its sums with the latest rows, and some padding.
    sums: Vec<Aligned>,
    rows: usize,
    #[cfg(target_arch = "x86_64")]
    copy: Vec<Aligned>,
}

/// The arguments of [`Multiplier::multiply`].
pub struct Tiles<'a> {
    codes: &'a [Line],
    rows: &'a [u32],
    next: &'a [u32],
    multiplier: &'a mut Multiplier,
}

/// The same, for packs that are laid out by words. Each of their lines and those of `copy` is aligned.
#[cfg(target_arch = "x86_64")]
pub struct WordTiles<'a> {
    pub codes: &'a [Line],
    pub row_lines: usize,
    pub rows: &'a [u32],
    pub next: &'a [u32],
    pub packs: &'a [Line],
    /// For each query of each pack, one for each row, up to a multiple of 16.
    pub sums: &'a mut [i32],
    /// Room for 64 rows.
    pub copy: &'a mut [Line],
}

impl Multiplier {
    pub fn new(isa: Isa) -> Self {
        Self {
            isa,
            row_lines: 0,
            packs: 0,
            pack_width: 0,
            pack_pieces: 0,
            packed: Vec::new(),
            sums: Vec::new(),
            rows: 0,
            #[cfg(target_arch = "x86_64")]
            copy: Vec::new(),
        }
    }

    /// Replaces the queries, which must all have one length. That costs about as much as multiplying eight rows.
    pub fn load(&mut self, queries: &[&Query]) {
        let (bytes, pieces) = queries.first().map_or((0, 0), |it| (it.code_bytes, it.pieces.len()));
        assert!(queries.iter().all(|it| it.isa == self.isa && it.code_bytes == bytes), "queries are alike");
        let width = self.isa.pack_width(queries.len());
        self.row_lines = bytes / LINE_BYTES;
        self.packs = queries.len().div_ceil(width);
        self.pack_width = width;
        self.pack_pieces = pieces * width;
        let packed = resized::<Piece>(&mut self.packed, self.packs * self.pack_pieces);
        for (pack, queries) in packed.chunks_mut(self.pack_pieces.max(1)).zip(queries.chunks(width)) {
            for (place, query) in queries.iter().enumerate() {
                match width {
                    WORD_TILE_QUERIES => {
                        interleave::<i32>(cast_slice_mut(pack), width, place, cast_slice(&query.pieces))
                    }
                    _ => interleave(pack, width, place, &query.pieces),
                }
            }
        }
    }

    /// Each of the chosen `rows` of `codes` is read from memory once, however many queries there are,
    /// and others not at all. The `next` rows are those of the next call, which this one starts to fetch.
    pub fn multiply(&mut self, codes: &[u8], rows: &[u32], next: &[u32]) {
        self.rows = rows.len();
        resized::<i32>(&mut self.sums, self.packs * self.pack_width * padded(rows.len()));
        self.isa.multiply(Tiles { codes: codes.as_chunks().0, rows, next, multiplier: self });
    }

    /// For each of the latest rows, the sum of the query's integers times its codes, less their bias.
    #[inline]
    pub fn sums(&self, query: usize) -> &[i32] {
        &cast_slice(&self.sums)[query * padded(self.rows)..][..self.rows]
    }
}

#[inline(always)]
fn interleave<T: Copy>(pack: &mut [T], width: usize, place: usize, query: &[T]) {
    pack.chunks_exact_mut(width).zip(query).for_each(|(to, part)| to[place] = *part);
}

/// Makes room for `length` values. The old content is not cleared.
fn resized<T: Pod>(buffer: &mut Vec<Aligned>, length: usize) -> &mut [T] {
    buffer.resize(buffer.len().max((length * size_of::<T>()).div_ceil(LINE_BYTES)), Aligned::zeroed());
    &mut cast_slice_mut(buffer)[..length]
}

#[inline(always)]
fn padded(rows: usize) -> usize {
    rows.next_multiple_of(TILE_ROWS * GROUP_TILES)
}

impl<'a> Tiles<'a> {
    #[cfg(target_arch = "x86_64")]
    pub fn is_packed(&self) -> bool {
        self.multiplier.pack_width > 1
    }

    #[cfg(target_arch = "x86_64")]
    pub fn is_by_words(&self) -> bool {
        self.multiplier.pack_width == WORD_TILE_QUERIES
    }

    #[cfg(target_arch = "x86_64")]
    pub fn by_words(self) -> WordTiles<'a> {
        let Self { codes, rows, next, multiplier } = self;
        let &mut Multiplier { row_lines, packs, pack_pieces, .. } = multiplier;
        let packs = cast_slice(&cast_slice::<_, Piece>(&multiplier.packed)[..packs * pack_pieces]);
        let copy = resized(&mut multiplier.copy, u64::BITS as usize * row_lines);
        WordTiles { codes, row_lines, rows, next, packs, sums: cast_slice_mut(&mut multiplier.sums), copy }
    }

    /// # Safety
    /// `K` is the kernel of the multiplier's instruction set, and of its packs' width.
    #[inline(always)]
    pub unsafe fn run<K: Kernel>(mut self) {
        let packs = self.multiplier.packs;
        let quarter = padded(self.rows.len()) / TILE_ROWS;
        if packs == 0 || quarter == 0 {
            return;
        }
        let rounds = packs.div_ceil(K::PACKS);
        let lines = self.multiplier.row_lines;
        let round_packs = packs / rounds;
        let larger_rounds = packs % rounds;
        let round_lines = lines.div_ceil(rounds.min(MAX_FETCHING_ROUNDS));
        let mut group = self.group(self.rows, 0);
        for first in (0..quarter).step_by(GROUP_TILES) {
            let ahead = match first + GROUP_TILES {
                next if next < quarter => self.group(self.rows, next),
                _ if self.next.is_empty() => group,
                _ => self.group(self.next, 0),
            };
            let mut round = Round { group: &group, first, packs: 0..0, ahead: &ahead, fetched: 0..0 };
            for number in 0..rounds {
                round.packs =
                    round.packs.end..round.packs.end + round_packs + usize::from(number < larger_rounds);
                round.fetched = round.fetched.end..lines.min(round.fetched.end + round_lines);
                // SAFETY: the caller vouches for the kernel.
                unsafe {
                    match (K::PACKS.min(round.packs.len()), round.fetched.is_empty()) {
                        (1, _) => self.multiply::<K, 1, true>(&round),
                        (2, true) => self.multiply::<K, 2, false>(&round),
                        (2, false) => self.multiply::<K, 2, true>(&round),
                        (3, _) => self.multiply::<K, 3, true>(&round),
                        _ => self.multiply::<K, 4, true>(&round),
                    }
                }
            }
            group = ahead;
        }
    }

    /// Starts at place `first` of each quarter. The last row is repeated to fill a group that runs past the end.
    #[inline(always)]
    fn group(&self, rows: &[u32], first: usize) -> Group<'a> {
        let lines = self.multiplier.row_lines;
        let quarter = padded(rows.len()) / TILE_ROWS;
        let mut group = Group::default();
        for (place, tile) in (first..).zip(&mut group) {
            for (number, row) in tile.iter_mut().enumerate() {
                let place = (number * quarter + place).min(rows.len() - 1);
                *row = &self.codes[rows[place] as usize * lines..][..lines];
            }
        }
        group
    }

    /// # Safety
    /// `K` is the kernel of the multiplier's instruction set, and of its packs' width.
    #[inline(always)]
    unsafe fn multiply<K: Kernel, const N: usize, const FETCHES: bool>(&mut self, round: &Round) {
        let Multiplier { packed, pack_pieces, sums, rows, .. } = &mut *self.multiplier;
        let packs: [&[Piece]; N] =
            array::from_fn(|i| &cast_slice(packed)[(round.packs.start + i) * *pack_pieces..][..*pack_pieces]);
        let mut lanes = [const { MaybeUninit::uninit() }; GROUP_TILES];
        // Hidden from the compiler, since unrolling this loop slows a lone pass.
        let tiles = std::hint::black_box(GROUP_TILES);
        for ((lanes, tile), ahead) in lanes.iter_mut().zip(round.group).zip(round.ahead).take(tiles) {
            let ahead = ahead.map(|row| row.as_ptr().wrapping_add(round.fetched.start));
            let fetch = |line: usize| {
                if FETCHES && line < round.fetched.len() {
                    ahead.iter().for_each(|row| prefetch_address(row.wrapping_add(line)));
                }
            };
            // SAFETY: `load` checked the queries and aligned the packs, and `group` cut the rows to match.
            lanes.write(unsafe { K::multiply::<N>(tile, packs, fetch) });
        }
        let quarter = padded(*rows) / TILE_ROWS / GROUP_TILES;
        let place = round.first / GROUP_TILES;
        let sums: &mut [[i32; GROUP_TILES]] = cast_slice_mut(sums);
        for i in 0..N {
            for row in 0..TILE_ROWS {
                // SAFETY: the caller vouches for the kernel, and the loop above wrote all lanes.
                let totals =
                    unsafe { K::add_lanes(array::from_fn(|tile| lanes[tile].assume_init_ref()[i][row])) };
                for (query, totals) in ((round.packs.start + i) * K::PACKED..).zip(totals.as_ref()) {
                    sums[(query * TILE_ROWS + row) * quarter + place] = *totals;
                }
            }
        }
    }
}

/// The multiplication of one group with some of the packs.
struct Round<'a> {
    group: &'a Group<'a>,
    /// The group's place in each quarter.
    first: usize,
    packs: Range<usize>,
    ahead: &'a Group<'a>,
    /// The lines of each row ahead that are fetched meanwhile. All at once would stall the processor.
    fetched: Range<usize>,
}
