//! Reads an input as a list of edits to the pieces of a valid file. Random bytes would never get past its first checksum.
//!
//! ```text
//! edit   u8 kind | u8 piece | u16 offset | u8 count | that many bytes
//! ```

pub struct Edit<'a> {
    pub piece: usize,
    kind: u8,
    offset: usize,
    bytes: &'a [u8],
}

pub fn edits_in(mut input: &[u8]) -> impl Iterator<Item = Edit<'_>> {
    std::iter::from_fn(move || {
        let (&[kind, piece, low, high, count], rest) = input.split_first_chunk()?;
        let bytes;
        (bytes, input) = rest.split_at(rest.len().min(usize::from(count % 16)));
        Some(Edit { piece: piece.into(), kind, offset: u16::from_le_bytes([low, high]).into(), bytes })
    })
}

/// Makes those of the input's edits that are for the piece at this `place` among `count`.
pub fn edited(piece: &[u8], input: &[u8], place: usize, count: usize) -> Vec<u8> {
    let mut piece = piece.to_vec();
    edits_in(input).filter(|edit| edit.piece % count == place).for_each(|edit| edit.apply(&mut piece));
    piece
}

impl Edit<'_> {
    pub fn apply(self, piece: &mut Vec<u8>) {
        let Self { kind, offset, bytes, .. } = self;
        let start = offset % (piece.len() + 1);
        let end = piece.len().min(start + bytes.len());
        match kind % 4 {
            0 => _ = piece.splice(start..end, bytes.iter().copied()),
            1 => _ = piece.splice(start..start, bytes.iter().copied()),
            2 => _ = piece.drain(start..end),
            // This flips bits by a multiple of the CRC's polynomial, so that a row's own checksum stays valid too.
            _ => {
                let remainder = crc32fast::hash(bytes) ^ crc32fast::hash(&vec![0; bytes.len()]);
                let flips = bytes.iter().copied().chain(remainder.to_le_bytes());
                piece[start..].iter_mut().zip(flips).for_each(|(byte, flip)| *byte ^= flip);
            }
        }
    }
}
