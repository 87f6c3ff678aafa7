//! Runs of integers. A full chunk of 128 is a byte for the bit width, then the values packed by
//! `BitPacker4x`. A shorter chunk, which can only be a run's last, is LEB128 varints.

use bitpacking::{BitPacker, BitPacker4x};

pub const CHUNK: usize = BitPacker4x::BLOCK_LEN;

pub fn put_varint(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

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

#[inline]
pub fn take<'a>(bytes: &mut &'a [u8], count: usize) -> &'a [u8] {
    let (taken, rest) = bytes.split_at(count);
    *bytes = rest;
    taken
}

pub fn put_run(out: &mut Vec<u8>, values: &[u32]) {
    let packer = BitPacker4x::new();
    let (chunks, rest) = values.as_chunks::<CHUNK>();
    for chunk in chunks {
        let width = packer.num_bits(chunk);
        packer.compress(chunk, reserve_chunk(out, width), width);
    }
    rest.iter().for_each(|&value| put_varint(out, value.into()));
}

/// Fills `values`, which is one chunk long at most.
pub fn take_chunk(bytes: &mut &[u8], values: &mut [u32]) {
    if values.len() == CHUNK {
        let (width, packed) = take_packed(bytes);
        BitPacker4x::new().decompress(packed, values, width);
    } else {
        values.fill_with(|| take_varint(bytes) as u32);
    }
}

/// One chunk of strictly ascending values, as the gaps between them.
pub fn put_ascending(out: &mut Vec<u8>, mut previous: Option<u32>, values: &[u32]) {
    if values.len() == CHUNK {
        let packer = BitPacker4x::new();
        let width = packer.num_bits_strictly_sorted(previous, values);
        packer.compress_strictly_sorted(previous, values, reserve_chunk(out, width), width);
    } else {
        for &value in values {
            put_varint(out, (value - successor(previous)).into());
            previous = Some(value);
        }
    }
}

pub fn take_ascending(bytes: &mut &[u8], mut previous: Option<u32>, values: &mut [u32]) {
    if values.len() == CHUNK {
        let (width, packed) = take_packed(bytes);
        BitPacker4x::new().decompress_strictly_sorted(previous, packed, values, width);
    } else {
        values.fill_with(|| *previous.insert(successor(previous) + take_varint(bytes) as u32));
    }
}

fn successor(previous: Option<u32>) -> u32 {
    previous.map_or(0, |previous| previous + 1)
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

/// Reads parts of a run, front to back, and steps over the chunks between them.
pub struct RunReader<'a> {
    bytes: &'a [u8],
    length: usize,
    /// How many values lie before `bytes`. The last chunk of them is in `chunk` if it was needed.
    passed: usize,
    chunk: [u32; CHUNK],
}

impl<'a> RunReader<'a> {
    pub fn new(bytes: &'a [u8], length: usize) -> Self {
        Self { bytes, length, passed: 0, chunk: [0; CHUNK] }
    }

    /// `start` is never before the end of an earlier call's values.
    pub fn read(&mut self, mut start: usize, count: usize, mut visit: impl FnMut(&[u32])) {
        let end = start + count;
        assert!(end <= self.length, "a read ends within its run");
        while start < end {
            while self.passed + CHUNK <= start {
                take_packed(&mut self.bytes);
                self.passed += CHUNK;
            }
            if self.passed <= start {
                let size = CHUNK.min(self.length - self.passed);
                take_chunk(&mut self.bytes, &mut self.chunk[..size]);
                self.passed += size;
            }
            let size = end.min(self.passed) - start;
            visit(&self.chunk[start % CHUNK..][..size]);
            start += size;
        }
    }
}
