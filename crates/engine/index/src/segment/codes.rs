//! Writes and reads a segment's compressed vectors. `tideline-vectors` has their layout.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tideline_container::Sections;
use tideline_kernels::Isa;
use tideline_model::{Digest, Error, Result};
use tideline_vectors::{Basis, Builder, Codes, Head};

use super::rows::Rows;
use super::sink::{Sink, aligned_copy};
use super::{Segment, Source};

pub(super) const CODES: &str = "codes";

/// Writes the codes of some upserts. A vector's codes are reused if its basis stays the same, and are otherwise
/// computed again from the f32 vector.
pub(super) fn write(
    sink: &mut impl Sink,
    inputs: &[Arc<Segment>],
    upserts: impl Iterator<Item = Result<Source>>,
    dimensions: u32,
    basis: Option<Arc<Basis>>,
) -> Result<()> {
    let readers = inputs.iter().map(|input| input.readers()).collect::<Result<Vec<_>>>()?;
    let mut vectors = inputs.iter().map(|input| input.vector_reader()).collect::<Result<Vec<_>>>()?;
    let (mut vector, mut codes) = (Vec::new(), Vec::new());
    let mut builder = Builder::new(Isa::best(), dimensions, basis, &mut codes);
    for source in upserts {
        let Source { input, ordinal } = source?;
        vectors[input].read_floats(ordinal, &mut vector)?;
        let old = readers[input].codes.as_ref().expect("the collection has vectors");
        builder.push_again((!vector.is_empty()).then_some(&vector), old, ordinal, &mut codes);
        sink.write(&codes)?;
        codes.clear();
    }
    builder.finish(&mut codes);
    sink.section(CODES, &codes)
}

/// Brings the codes into memory. They are `None` in a collection without vectors.
pub(super) fn read(sections: &Sections, rows: &Rows, is_untrusted: bool) -> Result<Option<Codes>> {
    let Some(dimensions) = rows.dimensions else { return Ok(None) };
    let all = sections.read(CODES)?;
    let head_bytes = Head::length(&all).min(all.len());
    let mut head = Head::read(&all[..head_bytes], dimensions)?;
    head.basis = head.basis.map(intern);
    // A slice would keep this file's copy of the basis in memory, which matters unless the file is large.
    let blocks = if head.basis.is_some() && 32 * head_bytes > all.len() {
        aligned_copy(&all[head_bytes..])
    } else {
        all.slice(head_bytes..)
    };
    let codes = Codes::new(head, blocks, dimensions, rows.documents())?;
    if is_untrusted && !codes.is_well_formed() {
        return Err(Error::corrupt("malformed codes"));
    }
    Ok(Some(codes))
}

/// About how much memory [`read`] takes.
pub(super) fn memory_to_read(sections: &Sections) -> u64 {
    sections.bytes(CODES)
}

/// About how much memory [`write`] and the new codes take because of one input.
pub(super) fn memory_to_rewrite(sections: &Sections) -> u64 {
    sections.bytes(CODES)
}

/// Returns the copy of this basis that is already in memory, if there is one, so that files with
/// the same basis share it.
pub(crate) fn intern(basis: Arc<Basis>) -> Arc<Basis> {
    static IN_MEMORY: Mutex<BTreeMap<Digest, Weak<Basis>>> = Mutex::new(BTreeMap::new());
    let mut in_memory = IN_MEMORY.lock();
    in_memory.retain(|_, basis| basis.strong_count() > 0);
    let known = in_memory.get(&basis.digest()).and_then(Weak::upgrade);
    let shared = known.filter(|known| known.dimensions() == basis.dimensions()).unwrap_or(basis);
    in_memory.insert(shared.digest(), Arc::downgrade(&shared));
    shared
}
