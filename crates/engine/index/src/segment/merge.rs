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

use itertools::Itertools;
use tideline_container::Format;
use tideline_model::{Error, ErrorCode, Result, Schema, Snapshot, Tracing};
use tideline_postings::{DROPPED, Layout};
use tideline_runtime::give_way;

use super::column::Column;
use super::rows::{AuthorReader, ByWrite, CHAINS, Kind, PARTS, PatchRows, RECORDS, RowList, Rows, VECTORS};
use super::sink::{FileSink, MemorySink, SMALL_PAGE_BYTES, Sink};
use super::vector_files::VectorPlan;
use super::{FittedBasis, POSTINGS, Segment, Source, Tombstone, Vectors, codes};

/// The plan for one new segment: which changes of its inputs it takes, and in what order.
pub(crate) struct Merge<'a> {
    schema: &'a Schema,
    inputs: &'a [Arc<Segment>],
    /// Where each change of the new segment comes from. The upserts come first, in their new order, and the
    /// patches last.
    sources: Vec<Source>,
    documents: usize,
    /// The upserts and patches whose content is dropped, each with the tombstone that replaces it.
    erased: BTreeMap<Source, Tombstone>,
    basis: Option<FittedBasis>,
    removals_through: Snapshot,
    pub vector_plan: VectorPlan,
    closed: &'a AtomicBool,
}

impl<'a> Merge<'a> {
    /// Plans a merge of the changes in `sources`. The merge fails soon after `closed` is set.
    pub fn new(
        schema: &'a Schema,
        inputs: &'a [Arc<Segment>],
        mut sources: Vec<Source>,
        closed: &'a AtomicBool,
    ) -> Result<Self> {
        let kind = |source: &Source| inputs[source.input].rows.kind(source.ordinal);
        sources.sort_by_key(|source| kind(source) as u8);
        let documents = sources.partition_point(|source| kind(source) == Kind::Upsert);
        sort_upserts(&mut sources[..documents], inputs, schema.cluster_by.as_deref())?;
        let (erased, removals_through, vector_plan) = Default::default();
        Ok(Self {
            schema,
            inputs,
            sources,
            documents,
            erased,
            basis: None,
            removals_through,
            vector_plan,
            closed,
        })
    }

    /// The changes in the order of the new segment.
    pub fn into_sources(self) -> Vec<Source> {
        self.sources
    }

    /// Makes the new segment record which of its upserts the writes up to `through` have removed. Those writes
    /// must be applied, and must be saved no later than the segment is.
    pub fn recording_removals(self, through: Snapshot) -> Self {
        Self { removals_through: through, ..self }
    }

    /// Makes the merge replace these upserts and patches by tombstones.
    pub fn erasing(mut self, purged: &[Source], tracing: &Tracing) -> Result<Self> {
        let mut readers = Vec::from_iter(self.inputs.iter().map(|input| input.row_reader()));
        for &source in purged {
            let change = self.inputs[source.input].change(&mut readers[source.input], source.ordinal)?;
            let number = readers[source.input].number(source.ordinal)?;
            let erased = tracing.erase(change, number, self.schema.cluster_by.as_deref());
            self.erased.insert(source, Tombstone::of(&erased).expect("only changes with content are erased"));
        }
        self.documents -= self.upserts().iter().filter(|source| self.erased.contains_key(source)).count();
        self.sources.retain(|source| !self.erased.contains_key(source));
        self.sources.splice(self.documents..self.documents, purged.iter().copied());
        Ok(self)
    }

    pub fn vectors(&self) -> Result<Vectors<'a>> {
        Vectors::new(self.inputs, self.upserts().iter().copied())
    }

    /// Makes the merge adopt the vector files that it can. Call it after [`Self::erasing`].
    pub fn adopting(self, format: Format) -> Result<Self> {
        Ok(Self { vector_plan: VectorPlan::new(self.inputs, self.upserts(), format)?, ..self })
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

    /// Writes the content, and returns the rows that complete the segment.
    pub fn write(&self, sink: &mut impl Sink) -> Result<RowList> {
        self.write_with_vectors_in(None, sink)
    }

    /// Like [`Self::write`], but the vectors that it copies go to `vector_sink` if there is one.
    pub fn write_with_vectors_in(
        &self,
        vector_sink: Option<&mut FileSink>,
        sink: &mut impl Sink,
    ) -> Result<RowList> {
        std::thread::scope(|scope| {
            let rotating = self.rotate_in_parallel(scope);
            let mut rows = RowList::new(self.schema.dimensions);
            match vector_sink {
                Some(apart) => self.copy_vectors(apart, &mut rows)?,
                None => self.copy_vectors(sink, &mut rows)?,
            }
            self.copy_records(sink, &mut rows)?;
            self.write_postings(sink)?;
            match rotating {
                Some(thread) => {
                    let codes = thread.join().unwrap_or_else(|panic| resume_unwind(panic))?.sections;
                    codes.iter().try_for_each(|(name, section)| sink.section(name, &section.read_all()?))?;
                }
                None => self.write_codes(sink)?,
            }
            self.add_rows(&mut rows).map(|()| rows)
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
    ) -> Option<ScopedJoinHandle<'scope, Result<MemorySink>>> {
        if self.basis.is_none() || self.inputs.iter().any(|input| input.file.is_some()) {
            return None;
        }
        let rotate = || {
            let mut codes = MemorySink::default();
            self.write_codes(&mut codes).map(|()| codes)
        };
        std::thread::Builder::new().name("rotating".into()).spawn_scoped(scope, rotate).ok()
    }

    fn upserts(&self) -> &[Source] {
        &self.sources[..self.documents]
    }

    /// The upserts, for long work. It lets urgent work go first, and fails once the replica is closed.
    fn paced_upserts(&self) -> impl Iterator<Item = Result<Source>> {
        self.upserts().iter().map(|&source| {
            give_way();
            check_open(self.closed).map(|()| source)
        })
    }

    fn add_rows(&self, rows: &mut RowList) -> Result<()> {
        let id_bytes: u64 = self.inputs.iter().map(|input| Rows::id_bytes(&input.sections, &Kind::ALL)).sum();
        rows.reserve(self.sources.len(), id_bytes as usize);
        self.add_changes(rows)?;
        rows.finish();
        let numbers = BTreeSet::from_iter(rows.numbers.iter().copied().dedup());
        rows.chains = self.of_writes(&numbers, CHAINS)?;
        rows.parts = self.of_writes(&numbers, PARTS)?;
        for input in self.inputs {
            rows.authors.extend(AuthorReader::new(&input.sections).of_writes(&numbers)?);
        }
        rows.authors.sort_by_key(|author| author.0);
        rows.authors.dedup_by_key(|author| author.0);
        let new_ordinals = self.new_ordinals();
        for name in BTreeSet::from_iter(self.inputs.iter().flat_map(|input| input.attributes())) {
            rows.columns.insert(name.to_owned(), Arc::new(self.column(name, &new_ordinals)?));
        }
        rows.fitted_on = self.basis.as_ref().map(|fitted| fitted.fitted_on.clone());
        rows.removals = moved_removals(self.inputs, &new_ordinals, Snapshot(0), self.removals_through)?;
        rows.removals_through = self.removals_through;
        Ok(())
    }

    fn add_changes(&self, rows: &mut RowList) -> Result<()> {
        let upserts = self.inputs.iter().map(|input| input.upserts()).collect::<Result<Vec<_>>>()?;
        rows.lengths = self.upserts().iter().map(|it| upserts[it.input].length(it.ordinal)).collect();
        let mut readers = Vec::from_iter(self.inputs.iter().map(|input| input.row_reader()));
        let mut patches = Vec::new();
        for (new, source @ &Source { input, ordinal }) in (0..).zip(&self.sources) {
            let old = &mut readers[input];
            let (number, digest) = (old.number(ordinal)?, old.digest(ordinal)?);
            rows.push(old.id(ordinal)?, number, digest);
            if let Some(tombstone) = self.erased.get(source).cloned().or(old.tombstone(ordinal)?) {
                rows.tombstones.insert(new, tombstone);
            } else if self.inputs[input].rows.kind(ordinal) == Kind::Patch {
                patches.push(old.patch(ordinal)?);
            }
        }
        rows.patches = PatchRows::new(patches.iter().map(|(edit, salt)| (edit, *salt)));
        Ok(())
    }

    /// Merges one attribute's columns. A merge takes every attribute that an input has and doesn't consult the
    /// schema, because attributes can be added while the shard is open.
    fn column(&self, name: &str, new_ordinals: &[Vec<u32>]) -> Result<Column> {
        let columns =
            self.inputs.iter().map(|input| input.column_in_passing(name)).collect::<Result<Vec<_>>>()?;
        let lists = columns.iter().zip(new_ordinals).filter_map(|(column, new)| {
            Some(column.as_ref()?.lists().map(move |(key, holders)| (key, holders, new)))
        });
        let mut column = Column::default();
        for (key, alike) in &lists.kmerge_by(|a, b| a.0 < b.0).chunk_by(|list| list.0) {
            let moved = alike.flat_map(|(_, holders, new)| holders.iter().map(|&old| new[old as usize]));
            column.push(key, moved.filter(|&ordinal| ordinal != DROPPED).sorted());
        }
        Ok(column)
    }

    /// What one section of the inputs says of the writes with these numbers.
    fn of_writes(&self, numbers: &BTreeSet<Snapshot>, name: &str) -> Result<ByWrite> {
        let mut kept = BTreeMap::new();
        for input in self.inputs {
            for entry in input.row_reader().writes_from(name, Snapshot(0))? {
                kept.extend(Some(entry?).filter(|entry| numbers.contains(&entry.0)));
            }
        }
        Ok(kept.into_iter().collect())
    }

    fn copy_vectors(&self, sink: &mut impl Sink, rows: &mut RowList) -> Result<()> {
        let mut readers =
            self.inputs.iter().map(|input| input.vector_reader()).collect::<Result<Vec<_>>>()?;
        let mut locators = self.inputs.iter().map(|input| input.row_locator()).collect::<Result<Vec<_>>>()?;
        let (row_bytes, mut copied_rows) =
            (self.schema.dimensions.unwrap_or(1) as usize * size_of::<f32>(), 0);
        sink.set_page_bytes(row_bytes);
        for source in self.paced_upserts() {
            let Source { input, ordinal } = source?;
            let (store, old) = locators[input].locate(ordinal)?.unwrap_or_default();
            let adopted = self.vector_plan.adopted_place(input, store, old.start);
            if !self.vector_plan.adopted.is_empty() {
                rows.vector_places.push(adopted.unwrap_or(copied_rows) as u32);
            }
            if adopted.is_some() {
                rows.vectors.push_length(old.len() * row_bytes);
                continue;
            }
            let bytes = readers[input].bytes(ordinal)?;
            rows.vectors.push(bytes, sink.format());
            sink.write(bytes)?;
            copied_rows += old.len();
        }
        sink.end_section(VECTORS)
    }

    fn copy_records(&self, sink: &mut impl Sink, rows: &mut RowList) -> Result<()> {
        let mut readers = Vec::from_iter(self.inputs.iter().map(|input| input.row_reader()));
        for source in self.paced_upserts() {
            let Source { input, ordinal } = source?;
            let record = readers[input].record(ordinal)?;
            rows.records.push(record, sink.format());
            sink.write(record)?;
        }
        sink.end_section(RECORDS[0])
    }

    fn write_postings(&self, sink: &mut impl Sink) -> Result<()> {
        let readers = self.inputs.iter().map(|input| input.readers()).collect::<Result<Vec<_>>>()?;
        let new_ordinals = self.new_ordinals();
        let inputs = readers.iter().zip(&new_ordinals).map(|(readers, new)| (&readers.postings, &new[..]));
        sink.set_page_bytes(SMALL_PAGE_BYTES);
        let write = |piece: &[u8]| check_open(self.closed).and_then(|()| sink.write(piece));
        tideline_postings::merge_in_pieces(&inputs.collect::<Vec<_>>(), Layout::Sparse, give_way, write)?;
        sink.end_section(POSTINGS)
    }

    fn write_codes(&self, sink: &mut impl Sink) -> Result<()> {
        let Some(dimensions) = self.schema.dimensions else { return sink.end_section(codes::CODES) };
        let basis = self.basis.as_ref().map(|fitted| fitted.basis.clone());
        codes::write(sink, self.inputs, self.paced_upserts(), dimensions, basis)
    }
}

/// The inputs' removals above `after` and up to `through`, with the new ordinals, in ascending order.
pub(crate) fn moved_removals(
    inputs: &[Arc<Segment>],
    new_ordinals: &[Vec<u32>],
    after: Snapshot,
    through: Snapshot,
) -> Result<Vec<(Snapshot, u32)>> {
    let mut all = Vec::new();
    for (input, new_ordinals) in inputs.iter().zip(new_ordinals) {
        let removals = input.removals.between(after, through)?.into_iter();
        let moved = removals.map(|(number, ordinal)| (number, new_ordinals[ordinal as usize]));
        all.extend(moved.filter(|removal| removal.1 != DROPPED));
    }
    all.sort_unstable();
    Ok(all)
}

/// Fails if the replica has been closed. Long work calls this regularly, so that it stops promptly.
pub(crate) fn check_open(closed: &AtomicBool) -> Result<()> {
    match closed.load(Ordering::Relaxed) {
        true => Err(Error::new(ErrorCode::ShardUnavailable, "the replica is closed")),
        false => Ok(()),
    }
}

/// Sorts upserts by `cluster_by`, id and number. Each input has them in that order, and the stable sort takes
/// advantage of such runs.
fn sort_upserts(sources: &mut [Source], inputs: &[Arc<Segment>], cluster_by: Option<&str>) -> Result<()> {
    let upserts = inputs.iter().map(|input| input.upserts()).collect::<Result<Vec<_>>>()?;
    let column = |input: &Arc<Segment>| cluster_by.map_or(Ok(None), |name| input.column_in_passing(name));
    let columns = inputs.iter().map(column).collect::<Result<Vec<_>>>()?;
    let keys =
        columns.iter().zip(&upserts).map(|(column, it)| Some(column.as_ref()?.keys_by_ordinal(it.count())));
    let keys = Vec::from_iter(keys);
    sources.sort_by_key(|&Source { input, ordinal }| {
        let cluster = keys[input].as_ref().and_then(|keys| keys[ordinal as usize]);
        (cluster, upserts[input].id(ordinal), upserts[input].number(ordinal))
    });
    Ok(())
}
