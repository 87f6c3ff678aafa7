//! Bit-packs runs of integers, in chunks of 128.
//!
//! A chunk is one byte with the bit width, followed by the packed values. A full chunk is laid out
//! as `BitPacker4x` does it. The shorter chunk at the end of a run has its values end to end, with
//! the low bits first.

use std::ops::Range;

use bitpacking::{BitPacker, BitPacker4x};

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
pub fn take_positive(bytes: &mut &[u8], values: &mut [u32]) {
    if values.len() == CHUNK {
        take_chunk(bytes, values);
        values.iter_mut().for_each(|value| *value += 1);
    } else {
        take_short(bytes, values, |value| value + 1);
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
pub fn take_ascending(bytes: &mut &[u8], previous: Option<u32>, values: &mut [u32]) {
    if values.len() == CHUNK {
        let (width, packed) = take_packed(bytes);
        BitPacker4x::new().decompress_strictly_sorted(previous, packed, values, width);
    } else {
        // With no previous value, start from `u32::MAX` and wrap around, as `BitPacker4x` does.
        let mut last = previous.unwrap_or(u32::MAX);
        take_short(bytes, values, |gap| {
            last = last.wrapping_add(gap + 1);
            last
        });
    }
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
pub struct RunReader<'a> {
    bytes: &'a [u8],
    length: usize,
    /// How many of the run's values come before `bytes`.
    passed: usize,
    /// The first `filled` entries are the totals so far. Entry 0 is the total before any value.
    totals: &'a mut Vec<u32>,
    filled: usize,
}

impl<'a> RunReader<'a> {
    /// [`Self::read`] returns at least this many meaningless values after those that were asked
    /// for, so that callers can read in whole groups.
    pub const SPARE: usize = 16;

    /// `buffer` is scratch space, whose contents don't matter.
    #[inline(always)]
    pub fn new(bytes: &'a [u8], length: usize, buffer: &'a mut Vec<u32>) -> Self {
        Self { bytes, length, passed: 0, totals: buffer, filled: 1 }
    }

    /// Returns the total before the value at `start`, followed by the total after each of `count`
    /// values. `start` must not be before the end of the previous call's values.
    #[inline(always)]
    pub fn read(&mut self, start: usize, count: usize) -> &[u32] {
        if self.passed < start + count {
            self.unpack(start..start + count);
        }
        &self.totals[self.filled - 1 - (self.passed - start)..]
    }

    fn unpack(&mut self, part: Range<usize>) {
        assert!(part.end <= self.length, "a read ends within its run");
        while self.passed + CHUNK <= part.start {
            take_packed(&mut self.bytes);
            self.passed += CHUNK;
        }
        let room = self.filled + part.end - self.passed + CHUNK + Self::SPARE;
        if self.totals.len() < room {
            self.totals.resize(room, 0);
        }
        while self.passed < part.end {
            let size = CHUNK.min(self.length - self.passed);
            let total = self.totals[self.filled - 1];
            take_ascending(&mut self.bytes, Some(total), &mut self.totals[self.filled..][..size]);
            self.passed += size;
            self.filled += size;
        }
    }
}
