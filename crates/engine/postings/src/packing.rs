//! Bit-packs runs of integers, in chunks of 128.
//!
//! A chunk is one byte with the bit width, followed by the packed values. A full chunk is laid out
//! as `BitPacker4x` does it. The shorter chunk at the end of a run has its values end to end, with
//! the low bits first.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};
use tideline_kernels::Isa;

pub const CHUNK: usize = BitPacker4x::BLOCK_LEN;

/// Appends `value` seven bits at a time, lowest first. A byte's high bit says that another follows.
#[inline]
pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Reads what [`put_varint`] wrote, and advances `bytes` past it.
#[inline]
pub fn take_varint(bytes: &mut &[u8]) -> u64 {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = take(bytes, 1)[0];
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    value
}

/// Returns the first `count` bytes, and advances `bytes` past them.
#[inline]
pub fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(count);
    *bytes = rest;
    taken
}

/// Appends any number of values, as full chunks and then one short chunk for the rest.
#[inline]
pub fn put_run(out: &mut Vec<u8>, values: &[u32]) {
    let (chunks, rest) = values.as_chunks::<CHUNK>();
    chunks.iter().for_each(|chunk| put_full(out, chunk));
    if !rest.is_empty() {
        put_short(out, rest.iter().copied());
    }
}

/// Like [`put_run`], for the next `count` of some values that are not all in memory.
pub fn put_streamed(out: &mut Vec<u8>, values: &mut impl Iterator<Item = u32>, count: usize) {
    let mut buffer = [0; CHUNK];
    for start in (0..count).step_by(CHUNK) {
        let chunk = &mut buffer[..CHUNK.min(count - start)];
        chunk.fill_with(|| values.next().expect("there are as many values"));
        put_run(out, chunk);
    }
}

/// Decodes one chunk into `values`, whose length says how many it has.
#[inline]
pub fn take_chunk(bytes: &mut &[u8], values: &mut [u32]) {
    if values.len() == CHUNK {
        let (width, packed) = take_packed(bytes);
        BitPacker4x::new().decompress(packed, values, width);
    } else {
        take_short(bytes, values, |value| value);
    }
}

/// Encodes one chunk of values that are all at least 1. Each is stored less 1.
#[inline]
pub fn put_positive(out: &mut Vec<u8>, values: &[u32]) {
    match <&[u32; CHUNK]>::try_from(values) {
        Ok(chunk) => put_full(out, &chunk.map(|value| value - 1)),
        Err(_) => put_short(out, values.iter().map(|value| value - 1)),
    }
}

/// Reads one chunk of values that are never zero, and so were stored less one.
#[inline]
pub fn take_positive(isa: Isa, bytes: &mut &[u8], values: &mut [u32]) {
    if take_with_kernel(isa, bytes, None, values) {
        return;
    }
    if values.len() == CHUNK {
        take_chunk(bytes, values);
        values.iter_mut().for_each(|value| *value += 1);
    } else {
        take_short(bytes, values, |value| value + 1);
    }
}

/// One value of a chunk of `length` values that [`put_positive`] wrote.
#[inline(always)]
pub fn positive_at(chunk: &[u8], length: usize, place: usize) -> u32 {
    let (width, packed) = (usize::from(chunk[0]), &chunk[1..]);
    // A full chunk deals its values in turn to four streams, whose 32-bit words alternate.
    let (streams, stream, bit) =
        if length == CHUNK { (4, place % 4, place / 4 * width) } else { (1, 0, place * width) };
    let word = |index: usize| {
        let rest = packed.get(4 * (index * streams + stream)..).unwrap_or_default();
        rest.first_chunk().map_or_else(|| last_word(rest), |&word| u32::from_le_bytes(word).into())
    };
    ((word(bit / 32) | word(bit / 32 + 1) << 32) >> (bit % 32) & ((1 << width) - 1)) as u32 + 1
}

/// Writes the running totals of a chunk that [`put_positive`] wrote, whose length is that of `totals`.
#[inline(always)]
pub fn positive_totals(isa: Isa, mut chunk: &[u8], totals: &mut [usize]) {
    let values = &mut [0; CHUNK][..totals.len()];
    if u32::from(chunk[0]) + CHUNK.ilog2() < u32::BITS {
        take_ascending(isa, &mut chunk, Some(0), values);
        for (total, &value) in totals.iter_mut().zip(&*values) {
            *total = value as usize;
        }
    } else {
        take_positive(isa, &mut chunk, values);
        let mut sum = 0;
        for (total, &value) in totals.iter_mut().zip(&*values) {
            sum += value as usize;
            *total = sum;
        }
    }
}

/// Encodes one chunk of strictly ascending values as the gaps between them, each less 1. `previous`
/// is the value before the chunk.
#[inline]
pub fn put_ascending(out: &mut Vec<u8>, previous: Option<u32>, values: &[u32]) {
    if values.len() == CHUNK {
        let packer = BitPacker4x::new();
        let width = packer.num_bits_strictly_sorted(previous, values);
        packer.compress_strictly_sorted(previous, values, reserve_chunk(out, width), width);
    } else {
        let mut next = successor(previous);
        put_short(out, values.iter().map(move |&value| value - std::mem::replace(&mut next, value + 1)));
    }
}

/// Reads one chunk of strictly ascending values, which were stored as gaps. `previous` is the value
/// before the first.
#[inline]
pub fn take_ascending(isa: Isa, bytes: &mut &[u8], previous: Option<u32>, values: &mut [u32]) {
    // With no previous value, start from `u32::MAX` and wrap around, as `BitPacker4x` does.
    let mut last = previous.unwrap_or(u32::MAX);
    if take_with_kernel(isa, bytes, Some(last), values) {
        return;
    }
    if values.len() == CHUNK {
        let (width, packed) = take_packed(bytes);
        BitPacker4x::new().decompress_strictly_sorted(previous, packed, values, width);
    } else {
        take_short(bytes, values, |gap| {
            last = last.wrapping_add(gap + 1);
            last
        });
    }
}

/// Returns false, and takes nothing, if the instruction set has no kernel that beats the library's.
#[inline(always)]
fn take_with_kernel(isa: Isa, bytes: &mut &[u8], total: Option<u32>, values: &mut [u32]) -> bool {
    let (width, packed) = (bytes[0], &bytes[1..]);
    let is_taken = isa.unpack_positive(packed, width, total, values);
    if is_taken {
        *bytes = after_chunk(bytes, values.len());
    }
    is_taken
}

/// The bytes that follow a chunk of `length` values.
#[inline(always)]
pub fn after_chunk(bytes: &[u8], length: usize) -> &[u8] {
    &bytes[1 + (length * usize::from(bytes[0])).div_ceil(8)..]
}

fn successor(previous: Option<u32>) -> u32 {
    previous.map_or(0, |previous| previous + 1)
}

fn put_full(out: &mut Vec<u8>, chunk: &[u32; CHUNK]) {
    let packer = BitPacker4x::new();
    let width = packer.num_bits(chunk);
    packer.compress(chunk, reserve_chunk(out, width), width);
}

/// Encodes a chunk that is not full. Each step writes a whole word and then keeps only its finished
/// bytes, so that no branch depends on a value.
#[inline]
fn put_short(out: &mut Vec<u8>, values: impl Iterator<Item = u32> + Clone) {
    let width = u32::BITS - values.clone().fold(0, |all, value| all | value).leading_zeros();
    let mut word = u64::from(width);
    let mut bits = u8::BITS;
    for value in values {
        word |= u64::from(value) << bits;
        bits += width;
        put_low_bytes(out, word, bits / 8);
        word >>= bits / 8 * 8;
        bits %= 8;
    }
    put_low_bytes(out, word, bits.div_ceil(8));
}

#[inline]
fn put_low_bytes(out: &mut Vec<u8>, word: u64, count: u32) {
    let end = out.len() + count as usize;
    out.extend_from_slice(&word.to_le_bytes());
    out.truncate(end);
}

#[inline]
fn take_short(bytes: &mut &[u8], values: &mut [u32], mut restore: impl FnMut(u32) -> u32) {
    let width = usize::from(take(bytes, 1)[0]);
    let all = *bytes;
    take(bytes, (values.len() * width).div_ceil(8));
    let mask = (1 << width) - 1;
    let mut bit = 0;
    for value in values {
        let word = match all.get(bit / 8..bit / 8 + 8) {
            Some(word) => u64::from_le_bytes(word.try_into().expect("eight bytes")),
            None => last_word(&all[bit / 8..]),
        };
        *value = restore((word >> (bit % 8) & mask) as u32);
        bit += width;
    }
}

/// Reads fewer than eight bytes as a little-endian word.
#[cold]
fn last_word(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte))
}

fn reserve_chunk(out: &mut Vec<u8>, width: u8) -> &mut [u8] {
    out.push(width);
    let start = out.len();
    out.resize(start + BitPacker4x::compressed_block_size(width), 0);
    &mut out[start..]
}

fn take_packed<'a>(bytes: &mut &'a [u8]) -> (u8, &'a [u8]) {
    let width = take(bytes, 1)[0];
    (width, take(bytes, BitPacker4x::compressed_block_size(width)))
}

/// Some consecutive values of a run, which are unpacked a chunk at a time as they are read.
#[derive(Clone, Copy)]
pub struct PackedGaps<'a> {
    /// The run, from the chunk that has the first of the values.
    bytes: &'a [u8],
    /// How many of the run's values are in `bytes`, and how many of them come before these.
    length: usize,
    skipped: usize,
    pub count: usize,
}

impl<'a> PackedGaps<'a> {
    pub fn new(bytes: &'a [u8], length: usize) -> Self {
        Self { bytes, length, skipped: 0, count: length }
    }

    /// Splits the first `count` values off.
    pub fn split_to(&mut self, count: usize) -> Self {
        let first = Self { count, ..*self };
        self.count -= count;
        self.skipped += count;
        while self.skipped >= CHUNK {
            take_packed(&mut self.bytes);
            self.skipped -= CHUNK;
            self.length -= CHUNK;
        }
        first
    }

    pub fn values(self) -> impl Iterator<Item = u32> + use<'a> {
        let Self { mut bytes, length, skipped, count } = self;
        let chunks = (0..length).step_by(CHUNK).flat_map(move |start| {
            let mut chunk = [0; CHUNK];
            take_chunk(&mut bytes, &mut chunk[..CHUNK.min(length - start)]);
            chunk
        });
        chunks.skip(skipped).take(count)
    }
}

/// Reads parts of a run of gaps from front to back, and skips the chunks between those parts.
///
/// It returns running totals, in which each gap counts as 1 more than is stored. The totals wrap
/// around and leave out the skipped chunks, so only differences within one part are meaningful.
#[derive(Default)]
pub struct RunReader {
    length: usize,
    /// How many of the run's values have been unpacked or skipped, and their bytes.
    passed: usize,
    passed_bytes: usize,
    /// The first `filled` entries are the latest totals. Entry 0 is the total before those values.
    totals: Vec<u32>,
    filled: usize,
}

impl RunReader {
    /// [`Self::read`] returns at least this many meaningless values after those that were asked
    /// for, so that callers can read in whole groups.
    pub const SPARE: usize = 16;

    /// Moves on to a run of `length` values.
    #[inline(always)]
    pub fn begin(&mut self, length: usize) {
        (self.length, self.passed, self.passed_bytes) = (length, 0, 0);
    }

    /// Whether a part must be [unpacked](Self::unpack) before it is read. It must not be empty, or begin before the
    /// end of the previous one.
    #[inline(always)]
    pub fn lacks(&self, part: &Range<usize>) -> bool {
        self.passed < part.end
    }

    /// Returns the total before a part's first value, followed by the total after each of its values.
    #[inline(always)]
    pub fn read(&self, start: usize) -> &[u32] {
        &self.totals[self.filled - 1 - (self.passed - start)..]
    }

    /// `run` must begin with the run's bytes.
    pub fn unpack(&mut self, isa: Isa, run: &[u8], part: &Range<usize>) {
        assert!(part.end <= self.length, "a read ends within its run");
        let mut bytes = &run[self.passed_bytes..];
        if self.passed <= part.start {
            self.filled = 1;
        }
        while self.passed + CHUNK <= part.start {
            take_packed(&mut bytes);
            self.passed += CHUNK;
        }
        let room = self.filled + part.end - self.passed + CHUNK + Self::SPARE;
        if self.totals.len() < room {
            self.totals.resize(room, 0);
        }
        while self.passed < part.end {
            let size = CHUNK.min(self.length - self.passed);
            let total = self.totals[self.filled - 1];
            take_ascending(isa, &mut bytes, Some(total), &mut self.totals[self.filled..][..size]);
            self.passed += size;
            self.filled += size;
        }
        self.passed_bytes = run.len() - bytes.len();
    }
}

#[cfg(test)]
#[test]
fn every_instruction_set_reads_every_width_and_length() {
    use rand::{Rng, SeedableRng};
    let rng = &mut rand_chacha::ChaCha8Rng::seed_from_u64(0);
    for (width, length) in (0..=32).flat_map(|width| (1..=CHUNK).map(move |length| (width, length))) {
        let stored =
            Vec::from_iter((0..length).map(|_| rng.random_range(0..u32::MAX).unbounded_shr(32 - width)));
        let positive = Vec::from_iter(stored.iter().map(|value| value + 1));
        let add = |total: &mut u32, &value: &u32| {
            *total = total.wrapping_add(value);
            Some(*total)
        };
        let totals = Vec::from_iter(positive.iter().scan(7, add));
        let mut packed = Vec::new();
        put_run(&mut packed, &stored);
        let following = length % 2 * 70;
        packed.resize(packed.len() + following, u8::MAX);
        assert!((0..length).all(|place| positive_at(&packed, length, place) == positive[place]));
        for isa in Isa::available() {
            let mut sums = vec![0; length + 1];
            positive_totals(isa, &packed, &mut sums[1..]);
            assert!(sums.array_windows().map(|[a, b]| b - a).eq(positive.iter().map(|&it| it as usize)));
            let ([mut first, mut second], mut values) = ([&packed[..]; 2], vec![0; length]);
            take_positive(isa, &mut first, &mut values);
            assert_eq!((&values, first.len()), (&positive, following), "{isa:?}");
            take_ascending(isa, &mut second, Some(7), &mut values);
            assert_eq!((&values, second.len()), (&totals, following), "{isa:?}");
        }
    }
}
