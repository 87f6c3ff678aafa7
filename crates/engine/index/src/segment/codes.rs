//! Writes and reads a segment's compressed vectors. `tideline-vectors` has their layout.

mod late;
#[cfg(test)]
mod old;

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tideline_container::Sections;
use tideline_kernels::Isa;
use tideline_model::{Digest, Error, Result};
use tideline_vectors::{Basis, Builder, Codes, Head, Planes};

use super::sink::{Sink, aligned_copy};
use super::{Segment, Source};
use late::{read_planes, section_names};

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
        if vector.is_empty() {
            builder.push(None, &mut codes);
        }
        for (row, entry) in vector.chunks(dimensions as usize).zip(old.first_entry(ordinal)..) {
            builder.push_again(Some(row), old, entry, &mut codes);
        }
        sink.write(&codes)?;
        codes.clear();
    }
    let planes = builder.finish(&mut codes);
    sink.section(CODES, &codes)?;
    for (number, plane) in planes.into_iter().enumerate() {
        let [codes, measures] = section_names(number);
        sink.section(&codes, &plane.codes)?;
        sink.section(&measures, &plane.measures)?;
    }
    Ok(())
}

/// Brings the codes into memory. They are `None` in a collection without vectors.
pub(super) fn read(segment: &Segment, is_untrusted: bool) -> Result<Option<Codes>> {
    let Some(dimensions) = segment.rows.dimensions else { return Ok(None) };
    let all = segment.sections.read(CODES)?;
    let codes = match Head::has_prefix_codes(&all) {
        true => {
            Codes::from_prefix_codes(&all, dimensions, segment.rows.documents(), |it| segment.floats_of(it))?
        }
        false => {
            let map = segment.row_map()?;
            read_in_place(&segment.sections, &all, dimensions, map.entries())?.grouped_by(&map)
        }
    };
    if is_untrusted && !codes.is_well_formed() {
        return Err(Error::corrupt("malformed codes"));
    }
    Ok(Some(codes))
}

/// `all` is the section [`CODES`].
fn read_in_place(sections: &Sections, all: &Bytes, dimensions: u32, entries: u32) -> Result<Codes> {
    let head_bytes = Head::length(all).min(all.len());
    let mut head = Head::read(&all[..head_bytes], dimensions)?;
    head.basis = head.basis.map(intern);
    let (blocks, planes) = match &head.basis {
        // A slice would keep this file's copy of the basis in memory.
        Some(it) => {
            (aligned_copy(&all[head_bytes..]), read_planes(sections, it.planes(), it.planes_to_pin())?)
        }
        None => (all.slice(head_bytes..), Planes::default()),
    };
    Codes::new(head, blocks, planes, dimensions, entries)
}

/// The most memory that [`read`] takes, which is with all planes pinned. Only the basis tells how many are.
pub(super) fn memory_to_read(sections: &Sections) -> u64 {
    let bytes_of = |plane| section_names(plane).iter().map(|name| sections.bytes(name)).sum::<u64>();
    let planes: u64 = (0..).map(bytes_of).take_while(|&bytes| bytes > 0).sum();
    sections.bytes(CODES) + planes + planes / Codes::PLANE_BYTES_PER_WIDE_BYTE as u64
}

/// About how much memory [`write`] and the new codes take because of one input. All planes are built in memory.
pub(super) fn memory_to_rewrite(sections: &Sections) -> u64 {
    memory_to_read(sections)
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
