//! Writes chosen changes from several segments as one new segment.
//!
//! Vectors, records and codes are streamed, and only the rows and the postings are built in memory.
//! Everything that is read is verified first, so that damage can't be copied into a new file and
//! get a valid checksum there.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::resume_unwind;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{Scope, ScopedJoinHandle};

use bytes::Bytes;
use itertools::Itertools;
use tideline_kernels::Isa;
use tideline_model::{Error, ErrorCode, Result, Schema, Snapshot};
use tideline_postings::{DROPPED, Layout};
use tideline_runtime::give_way;
use tideline_vectors::Builder;

use super::column::Column;
use super::content::Blobs;
use super::file::{Section, Sink};
use super::patch_rows::PatchRows;
use super::rows::ByWrite;
use super::{FittedBasis, Rows, Segment, Source, Tombstone, Vectors};

/// The plan for one new segment: which changes of its inputs it takes, and in what order.
pub(crate) struct Merge<'a> {
    schema: &'a Schema,
    inputs: &'a [Arc<Segment>],
    /// Where each change of the new segment comes from, indexed by its new ordinal.
    sources: Vec<Source>,
    documents: usize,
    /// The upserts and patches whose content is dropped, each with the tombstone that replaces it.
    erased: BTreeMap<Source, Tombstone>,
    basis: Option<FittedBasis>,
    closed: &'a AtomicBool,
}

impl<'a> Merge<'a> {
    /// Plans a merge of the changes in `sources`. The merge fails soon after `closed` is set.
    pub fn new(
        schema: &'a Schema,
        inputs: &'a [Arc<Segment>],
        mut sources: Vec<Source>,
        closed: &'a AtomicBool,
    ) -> Self {
        let clusters = schema.cluster_by.as_ref().map(|name| keys_by_input(inputs, name));
        sources.sort_by_key(|&Source { input, ordinal }| {
            let rows = &inputs[input].rows;
            let cluster = clusters.as_ref().and_then(|keys| *keys[input].get(ordinal as usize)?);
            let is_patch = rows.patch_ordinals().contains(&ordinal);
            (!rows.is_upsert(ordinal), is_patch, cluster, rows.id(ordinal), rows.number(ordinal))
        });
        let documents = sources.partition_point(|source| inputs[source.input].rows.is_upsert(source.ordinal));
        let erased = BTreeMap::new();
        Self { schema, inputs, sources, documents, erased, basis: None, closed }
    }

    /// Makes the merge replace these upserts and patches by tombstones.
    pub fn erasing(mut self, purged: &[Source]) -> Result<Self> {
        for &source in purged {
            let erased =
                self.inputs[source.input].change(source.ordinal)?.erased(self.schema.cluster_by.as_deref());
            self.erased.insert(source, Tombstone::of(&erased).expect("only changes with content are erased"));
        }
        self.documents -= self.upserts().iter().filter(|source| self.erased.contains_key(source)).count();
        self.sources.retain(|source| !self.erased.contains_key(source));
        self.sources.splice(self.documents..self.documents, purged.iter().copied());
        Ok(self)
    }

    pub fn vectors(&self) -> Vectors<'a> {
        Vectors::new(self.inputs, self.upserts().iter().copied())
    }

    /// Makes the merge rotate the vectors by this basis before it compresses them.
    pub fn rotating(self, basis: Option<FittedBasis>) -> Self {
        Self { basis, ..self }
    }

    /// For each input, the new ordinal of each of its documents, or [`DROPPED`].
    pub fn new_ordinals(&self) -> Vec<Vec<u32>> {
        let none = |input: &Arc<Segment>| vec![DROPPED; input.rows.documents() as usize];
        let mut new_ordinals: Vec<Vec<u32>> = self.inputs.iter().map(none).collect();
        for (new, source) in (0..).zip(self.upserts()) {
            new_ordinals[source.input][source.ordinal as usize] = new;
        }
        new_ordinals
    }

    pub fn write(&self, mut sink: impl Sink) -> Result<Segment> {
        std::thread::scope(|scope| {
            let rotating = self.rotate_in_parallel(scope);
            let rows = self.write_all_but_codes(&mut sink)?;
            match rotating {
                Some(thread) => sink.write(&thread.join().unwrap_or_else(|panic| resume_unwind(panic))?)?,
                None => self.write_codes(|codes| sink.write(codes))?,
            }
            sink.end_section()?;
            sink.finish(rows)
        })
    }

    /// Starts to make the codes on a second thread, if this is a checkpoint that rotates its vectors.
    ///
    /// A shard writes one checkpoint at a time and a load waits for them, so their speed is the load's.
    /// Rotating takes over a quarter of that time. Merges run side by side already, and their codes are too
    /// large to hold. If the system refuses a thread, the codes are made afterwards.
    fn rotate_in_parallel<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
    ) -> Option<ScopedJoinHandle<'scope, Result<Vec<u8>>>> {
        if self.basis.is_none() || self.inputs.iter().any(|input| input.file.is_some()) {
            return None;
        }
        let rotate = || {
            let mut all = Vec::new();
            self.write_codes(|codes| {
                all.extend_from_slice(codes);
                Ok(())
            })?;
            Ok(all)
        };
        std::thread::Builder::new().name("rotating".into()).spawn_scoped(scope, rotate).ok()
    }

    fn write_all_but_codes(&self, sink: &mut impl Sink) -> Result<Rows> {
        let mut rows = self.rows();
        rows.vectors = self.copy_blobs(Section::Vectors, |rows| &rows.vectors, sink)?;
        rows.records = self.copy_blobs(Section::Records, |rows| &rows.records, sink)?;
        self.write_postings(sink)?;
        sink.end_section()?;
        Ok(rows)
    }

    fn upserts(&self) -> &[Source] {
        &self.sources[..self.documents]
    }

    fn rows(&self) -> Rows {
        let mut rows = Rows::new(self.schema.dimensions);
        let id_bytes = self.sources.iter().map(|it| self.inputs[it.input].rows.id(it.ordinal).len()).sum();
        rows.reserve(self.sources.len(), id_bytes);
        for (new, source @ &Source { input, ordinal }) in (0..).zip(&self.sources) {
            let old = &self.inputs[input].rows;
            rows.push(old.id(ordinal), old.number(ordinal), old.digests[ordinal as usize]);
            match (new as usize) < self.documents {
                true => rows.lengths.push(old.lengths[ordinal as usize]),
                false => rows.tombstones.extend(
                    self.erased.get(source).or(old.tombstones.get(&ordinal)).map(|it| (new, it.clone())),
                ),
            }
        }
        rows.finish();
        let kept = self.sources[self.documents..].iter().filter(|source| !self.erased.contains_key(source));
        rows.patches = PatchRows::new(kept.filter_map(|it| self.inputs[it.input].rows.patch(it.ordinal)));
        let numbers = rows.numbers.iter().copied().sorted_unstable().collect_vec();
        rows.chains = self.of_writes(&numbers, |rows| &rows.chains);
        rows.parts = self.of_writes(&numbers, |rows| &rows.parts);
        rows.columns = self.columns();
        rows.fitted_on = self.basis.as_ref().map(|fitted| fitted.fitted_on.clone());
        rows
    }

    /// Merges the column of every attribute that an input has. It doesn't consult the schema,
    /// because attributes can be added while the shard is open.
    fn columns(&self) -> BTreeMap<String, Column> {
        let new_ordinals = self.new_ordinals();
        let names: BTreeSet<&String> = self.inputs.iter().flat_map(|it| it.rows.columns.keys()).collect();
        let merged = |name: &String| {
            let lists = self.inputs.iter().zip(&new_ordinals).filter_map(|(input, new)| {
                Some(input.rows.columns.get(name)?.lists().map(move |(key, holders)| (key, holders, new)))
            });
            let mut column = Column::default();
            for (key, alike) in &lists.kmerge_by(|a, b| a.0 < b.0).chunk_by(|list| list.0) {
                let moved = alike.flat_map(|(_, holders, new)| holders.iter().map(|&old| new[old as usize]));
                column.push(key, moved.filter(|&ordinal| ordinal != DROPPED).sorted());
            }
            column
        };
        names.into_iter().map(|name| (name.clone(), merged(name))).collect()
    }

    /// What the inputs' lists say of the writes with these numbers, which must be sorted.
    fn of_writes(&self, numbers: &[Snapshot], list: fn(&Rows) -> &ByWrite) -> ByWrite {
        let all = self.inputs.iter().flat_map(|input| list(&input.rows).iter().copied());
        let kept: BTreeMap<_, _> = all.filter(|link| numbers.binary_search(&link.0).is_ok()).collect();
        kept.into_iter().collect()
    }

    fn copy_blobs(&self, section: Section, of: fn(&Rows) -> &Blobs, sink: &mut impl Sink) -> Result<Blobs> {
        let sections = self.sections(section);
        let mut blobs = Blobs::default();
        for &Source { input, ordinal } in self.upserts() {
            give_way();
            check_open(self.closed)?;
            let segment = &self.inputs[input];
            let bytes =
                of(&segment.rows).read(&sections[input], ordinal).map_err(|it| segment.with_location(it))?;
            blobs.push(&bytes);
            sink.write(&bytes)?;
        }
        sink.end_section().map(|()| blobs)
    }

    fn write_postings(&self, sink: &mut impl Sink) -> Result<()> {
        let readers = self.inputs.iter().map(|input| input.readers()).collect::<Result<Vec<_>>>()?;
        let new_ordinals = self.new_ordinals();
        let inputs = readers.iter().zip(&new_ordinals).map(|(readers, new)| (&readers.postings, &new[..]));
        let write = |piece: &[u8]| check_open(self.closed).and_then(|()| sink.write(piece));
        tideline_postings::merge_in_pieces(&inputs.collect::<Vec<_>>(), Layout::Sparse, give_way, write)
    }

    /// Writes the compressed vectors. A vector's codes are reused if its basis stays the same, and
    /// are otherwise computed again from the f32 vector.
    fn write_codes(&self, mut write: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let Some(dimensions) = self.schema.dimensions else { return Ok(()) };
        let sections = self.sections(Section::Vectors);
        let mut vector = Vec::new();
        let mut codes = Vec::new();
        let readers = self.inputs.iter().map(|input| input.readers()).collect::<Result<Vec<_>>>()?;
        let basis = self.basis.as_ref().map(|fitted| fitted.basis.clone());
        let mut builder = Builder::new(Isa::best(), dimensions, basis, &mut codes);
        for &Source { input, ordinal } in self.upserts() {
            give_way();
            check_open(self.closed)?;
            let segment = &self.inputs[input];
            let read = segment.rows.vectors.read_floats(&sections[input], ordinal, &mut vector);
            read.map_err(|error| segment.with_location(error))?;
            let old = readers[input].codes.as_ref().expect("the collection has vectors");
            builder.push_again((!vector.is_empty()).then_some(&vector), old, ordinal, &mut codes);
            write(&codes)?;
            codes.clear();
        }
        builder.finish(&mut codes);
        write(&codes)
    }

    /// Each input's section of vectors or of records, through the map that reads ahead.
    fn sections(&self, section: Section) -> Vec<Bytes> {
        let of = |input: &Arc<Segment>| match (&input.file, section) {
            (Some(file), _) => file.unchecked(section),
            (None, Section::Vectors) => input.vectors.clone(),
            (None, _) => input.records.clone(),
        };
        self.inputs.iter().map(of).collect()
    }
}

/// Fails if the replica has been closed. Long work calls this regularly, so that it stops promptly.
pub(crate) fn check_open(closed: &AtomicBool) -> Result<()> {
    match closed.load(Ordering::Relaxed) {
        true => Err(Error::new(ErrorCode::ShardUnavailable, "the replica is closed")),
        false => Ok(()),
    }
}

fn keys_by_input<'a>(inputs: &'a [Arc<Segment>], attribute: &str) -> Vec<Vec<Option<&'a [u8]>>> {
    let keys = |input: &'a Arc<Segment>| match input.rows.columns.get(attribute) {
        Some(column) => column.keys_by_ordinal(input.rows.documents()),
        None => vec![None; input.rows.documents() as usize],
    };
    inputs.iter().map(keys).collect()
}
