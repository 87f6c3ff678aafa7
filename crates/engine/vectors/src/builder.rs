use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::mem::take;
use std::sync::{Arc, LazyLock};

use polyval::Polyval;
use polyval::universal_hash::UniversalHash;
use tideline_kernels::Isa;

use crate::block::Rows;
use crate::block::passages::Entries;
use crate::layout::{BLOCK_ROWS, PLANAR_MAGIC, WHOLE_MAGIC, write_part};
use crate::{Basis, Codes, PlaneBytes, planar, whole};

/// Codes a segment's vectors in the order of its documents. It holds one block at a time, and with a basis all planes.
///
/// Each call appends to `out`, which the caller may drain between calls. Without a basis the bytes are
/// the same on every processor.
pub struct Builder {
    rows: Encoder,
    presence: Vec<u64>,
    firsts: Vec<u16>,
    /// Those of the block's documents that have a vector.
    documents: Vec<u16>,
    /// The block's first document with each vector. A collision would give a document another's score,
    /// so the hash is a cryptographic one.
    seen: BTreeMap<Option<u128>, u16>,
}

enum Encoder {
    Whole(whole::Encoder),
    Planar(planar::Encoder),
}

/// Equal for equal vectors. POLYVAL is a universal hash and its key is secret, so whatever two different vectors
/// of one length are, they get the same fingerprint with a chance below 2^-117.
fn fingerprint(vector: &[f32]) -> u128 {
    static KEYED: LazyLock<Polyval> = LazyLock::new(|| {
        let key: [u8; 16] = bytemuck::cast([0, 1].map(|half| RandomState::new().hash_one(half)));
        Polyval::new(&key.into())
    });
    let mut hash = KEYED.clone();
    hash.update_padded(bytemuck::cast_slice(vector));
    u128::from_le_bytes(hash.finalize().into())
}

impl Builder {
    /// The bounds hold with any basis of these dimensions. One that suits the vectors makes sweeps faster.
    pub fn new(isa: Isa, dimensions: u32, basis: Option<Arc<Basis>>, out: &mut Vec<u8>) -> Self {
        let (magic, basis_bytes) =
            basis.as_ref().map_or((WHOLE_MAGIC, Vec::new()), |it| (PLANAR_MAGIC, it.to_bytes()));
        write_part(&[magic, basis_bytes.len() as u32], out);
        write_part(&basis_bytes, out);
        let rows = match basis {
            Some(basis) => Encoder::Planar(planar::Encoder::new(isa, basis)),
            None => Encoder::Whole(whole::Encoder::new(isa, dimensions as usize)),
        };
        Self { rows, presence: Vec::new(), firsts: Vec::new(), documents: Vec::new(), seen: BTreeMap::new() }
    }

    /// Adds the next entry: a document, which may lack a vector, or one of a document's passages.
    pub fn push(&mut self, vector: Option<&[f32]>, out: &mut Vec<u8>) {
        self.add(vector, None, out);
    }

    /// Like [`Self::push`], for a vector that is already this `entry` of other `codes`. If they have the same basis, its code is
    /// copied, which saves rotating it again.
    pub fn push_again(&mut self, vector: Option<&[f32]>, codes: &Codes, entry: u32, out: &mut Vec<u8>) {
        let block = codes.basis().map(|_| codes.block_of_entries(entry / BLOCK_ROWS));
        let coded = block.and_then(|block| match block.rows {
            Rows::Planar(rows) => Some((rows, block.row_of(entry % BLOCK_ROWS)?)),
            Rows::None | Rows::Whole(_) | Rows::Passages(_) => None,
        });
        self.add(vector, coded, out);
    }

    fn add(&mut self, vector: Option<&[f32]>, coded: Option<(planar::Rows, usize)>, out: &mut Vec<u8>) {
        let document = self.firsts.len();
        self.presence.resize(document / 64 + 1, 0);
        self.firsts.push(*self.seen.entry(vector.map(fingerprint)).or_insert(document as u16));
        if let Some(vector) = vector {
            self.presence[document / 64] |= 1 << (document % 64);
            self.documents.push(document as u16);
            match (&mut self.rows, coded) {
                (Encoder::Whole(rows), _) => rows.push(vector),
                (Encoder::Planar(rows), Some((source, row))) => rows.push_again(vector, &source, row),
                (Encoder::Planar(rows), _) => rows.push(vector),
            }
        }
        if self.firsts.len() == BLOCK_ROWS as usize {
            self.end_block(out);
        }
    }

    /// Returns the planes, which are stored apart from the other bytes. Without a basis there are none.
    pub fn finish(mut self, out: &mut Vec<u8>) -> Vec<PlaneBytes> {
        if !self.firsts.is_empty() {
            self.end_block(out);
        }
        match self.rows {
            Encoder::Whole(_) => Vec::new(),
            Encoder::Planar(rows) => rows.finish(),
        }
    }

    fn end_block(&mut self, out: &mut Vec<u8>) {
        let documents = take(&mut self.documents);
        let firsts = take(&mut self.firsts);
        write_part(&[documents.len() as u32], out);
        match &mut self.rows {
            _ if documents.is_empty() => {}
            Encoder::Whole(rows) => rows.end_block(out),
            Encoder::Planar(rows) => rows.end_block(out),
        }
        write_part(&take(&mut self.presence), out);
        write_part(&firsts, out);
        if documents.len() < firsts.len() {
            write_part(&documents, out);
        }
        self.seen.clear();
    }
}
