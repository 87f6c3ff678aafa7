//! The checksummed frames that the store's files are made of. Numbers are little-endian.
//!
//! | bytes | what |
//! |---|---|
//! | 4 | `TLG1`: magic and version |
//! | 8 | the frame's sequence number in its file, from 0 |
//! | 8 | the payload's length |
//! | 4 | CRC-32 of the payload |
//! | 4 | CRC-32 of the 24 bytes above |
//! | length | the payload |
//! | 1 | `0xff`, so that no frame ends in a zero |

const MAGIC: &[u8; 4] = b"TLG1";
const HEADER_BYTES: usize = 28;
const END: u8 = 0xff;
const SECTOR_BYTES: usize = 512;

/// Wraps `payload` in a frame. `sequence` counts the frames before it in its file, so that a missing frame is noticed.
pub fn seal(sequence: u64, payload: &[u8]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(HEADER_BYTES + payload.len() + 1);
    frame.extend(MAGIC);
    frame.extend(sequence.to_le_bytes());
    frame.extend((payload.len() as u64).to_le_bytes());
    frame.extend(crc32fast::hash(payload).to_le_bytes());
    frame.extend(crc32fast::hash(&frame).to_le_bytes());
    frame.extend(payload);
    frame.push(END);
    frame
}

struct Header {
    sequence: u64,
    length: usize,
    checksum: u32,
}

fn header(bytes: &[u8]) -> Option<Header> {
    let (sequence, rest) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let is_intact = u32::from_le_bytes(*rest.first_chunk()?) == crc32fast::hash(&bytes[..HEADER_BYTES - 4]);
    is_intact.then(|| Header {
        sequence: u64::from_le_bytes(*sequence),
        length: u64::from_le_bytes(*length) as usize,
        checksum: u32::from_le_bytes(*checksum),
    })
}

/// Returns the payload of the frame at the start of `bytes`, and the bytes after that frame. Returns `None`
/// if the frame is damaged, incomplete or out of sequence.
pub fn open(sequence: u64, bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    let header = header(bytes).filter(|header| header.sequence == sequence)?;
    let (payload, rest) = bytes[HEADER_BYTES..].split_at_checked(header.length)?;
    (crc32fast::hash(payload) == header.checksum).then_some((payload, rest.strip_prefix(&[END])?))
}

/// Tells a torn write from damage, for the `tail` of a file at which [`open`] has failed.
///
/// Each frame is synced before the next is begun, so a power loss can only tear the last one. It then is cut
/// short, or has sectors that are still zero. Anything else is damage.
pub fn is_torn(sequence: u64, tail: &[u8]) -> bool {
    let is_other_frame = |at| header(&tail[at..]).is_some_and(|header| header.sequence != sequence);
    let length = header(tail).map_or(0, |header| header.length);
    let is_short = tail.len() <= HEADER_BYTES + length;
    let has_zeros = tail.starts_with(&[0])
        || tail.ends_with(&[0])
        || tail.split(|&byte| byte != 0).any(|zeros| zeros.len() >= SECTOR_BYTES);
    (is_short || has_zeros) && !(0..tail.len()).any(is_other_frame)
}
