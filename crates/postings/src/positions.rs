//! The positions of one block of postings.
//!
//! ```text
//! u32 size of the run | u32 CRC-32 of the run, seeded with this block's offset | run
//! ```
//!
//! The run holds, for each posting, its first position and then the gap to each next one, less 1.
//!
//! Positions are the bulk of an index and are seldom read, so they stay on disk, where they can
//! decay after the file was verified. Hence they alone carry checksums, which every read checks.

use tideline_model::{Error, Result};

use crate::packing;

const HEADER_BYTES: usize = 8;

pub fn put_block(section: &mut Vec<u8>, gaps: &[u32]) {
    let offset = section.len();
    section.extend([0; HEADER_BYTES]);
    packing::put_run(section, gaps);
    let (header, run) = section[offset..].split_at_mut(HEADER_BYTES);
    header.copy_from_slice(&header_of(run, offset));
}

/// The copy is what gets checked, since a mapped page can change under its reader.
pub fn verified_run(section: &[u8], offset: usize) -> Result<Vec<u8>> {
    let verified = || {
        let (header, rest) = section.get(offset..)?.split_first_chunk::<HEADER_BYTES>()?;
        let run = rest.get(..u64::from_le_bytes(*header) as u32 as usize)?.to_vec();
        (!run.is_empty() && *header == header_of(&run, offset)).then_some(run)
    };
    verified().ok_or_else(|| Error::corrupt(format!("positions: checksum mismatch at byte {offset}")))
}

fn header_of(run: &[u8], offset: usize) -> [u8; HEADER_BYTES] {
    let size = u32::try_from(run.len()).expect("a block's positions are under 4 GiB");
    let mut checksum = crc32fast::Hasher::new_with_initial(offset as u32);
    checksum.update(run);
    (u64::from(size) | u64::from(checksum.finalize()) << 32).to_le_bytes()
}
