//! Builds a segment in memory from one write, or from a run of small writes.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tideline_container::{Format, Section};
use tideline_kernels::Isa;
use tideline_model::{Author, Change, Digest, Document, Schema, Snapshot, TokenRule, Value};
use tideline_postings::Postings;
use tideline_vectors::Builder;

use super::codes::CODES;
use super::column::{Column, keys_of};
use super::content::encode_record;
use super::rows::{PatchRows, RECORDS, RowList, VECTORS};
use super::sink::{MemorySink, aligned_copy};
use super::{POSTINGS, Segment, Tombstone};

/// A write that has been indexed, and only needs its number to be applied.
#[derive(Default)]
pub struct PreparedWrite {
    /// There are several if the write was indexed in pieces.
    pub(super) segments: Vec<Segment>,
    chain: Digest,
    part: Option<Digest>,
    author: Option<Author>,
}

/// One shard's part of a write that the log has numbered, and that has not been indexed yet.
pub struct CommittedWrite {
    pub number: Snapshot,
    /// The collection's hash chain after this write.
    pub chain: Digest,
    /// The name of the part that brought it, if that is known.
    pub part: Option<Digest>,
    pub author: Option<Author>,
    pub changes: Vec<Change>,
}

/// Indexes a write, which is nearly all the work of applying it. The changes must have been
/// validated under `schema`, so that no id appears twice and every vector has the right length.
pub fn prepare(schema: &Schema, changes: &[Change]) -> PreparedWrite {
    let unnumbered = changes.iter().map(|change| (Snapshot::default(), change));
    let segment = build(schema, unnumbered.collect(), RowList::new(schema.dimensions));
    PreparedWrite { segments: segment.into_iter().collect(), ..PreparedWrite::default() }
}

/// Builds one segment for several writes. They must be in the order of their numbers, and no two
/// may change the same id.
pub(crate) fn build_run(schema: &Schema, writes: &[CommittedWrite]) -> Option<Segment> {
    let numbered = writes.iter().flat_map(|write| write.changes.iter().map(|change| (write.number, change)));
    let mut rows = RowList::new(schema.dimensions);
    let effective = writes.iter().filter(|write| !write.changes.is_empty());
    rows.chains = effective.clone().map(|write| (write.number, write.chain)).collect();
    rows.authors = effective.clone().filter_map(|it| Some((it.number, it.author.clone()?))).collect();
    rows.parts = effective.filter_map(|write| Some((write.number, write.part?))).collect();
    build(schema, numbered.collect(), rows).map(Segment::with_upserts)
}

fn build(schema: &Schema, mut changes: Vec<(Snapshot, &Change)>, mut rows: RowList) -> Option<Segment> {
    if changes.is_empty() {
        return None;
    }
    changes.sort_by_cached_key(|&(_, change)| {
        let key = |document: &Document| Some(document.attributes.get(schema.cluster_by.as_ref()?)?.key());
        let cluster = change.document().map(key);
        (cluster.is_none(), change.patch().is_some(), cluster, change.id())
    });
    for &(number, change) in &changes {
        rows.tombstones.extend(Tombstone::of(change).map(|tombstone| (rows.numbers.len() as u32, tombstone)));
        rows.push(change.id().as_str(), number, change.digest());
    }
    rows.finish();
    let patches = changes.iter().filter_map(|(_, change)| change.patch());
    rows.patches = PatchRows::new(patches.map(|patch| (&patch.edit, patch.salt)));
    let documents: Vec<&Document> = changes.into_iter().filter_map(|(_, change)| change.document()).collect();
    rows.columns = columns(&documents);
    let body = body(&documents, schema.token_rule, &mut rows);
    Some(Segment::in_memory(rows, body))
}

impl PreparedWrite {
    /// Attaches the collection's hash chain after this write, which [`crate::View::chain`] later
    /// returns.
    pub fn chained(self, chain: Digest) -> Self {
        Self { chain, ..self }
    }

    /// Attaches the name of the part that brought this write, which [`crate::View::part_names`] later returns.
    pub fn of_part(self, name: Digest) -> Self {
        Self { part: Some(name), ..self }
    }

    /// Attaches the write's author, which [`crate::View::history`] later returns.
    pub fn by(self, author: Option<Author>) -> Self {
        Self { author, ..self }
    }

    /// Takes in another piece of the same write, which must have none of its ids.
    pub fn add_piece(&mut self, piece: Self) {
        self.segments.extend(piece.segments);
    }

    pub fn heap_bytes(&self) -> u64 {
        self.segments.iter().map(Segment::heap_bytes).sum()
    }

    pub(crate) fn numbered(self, number: Snapshot) -> Vec<Segment> {
        let numbered = |mut segment: Segment| {
            segment.rows.number_all(&mut segment.sections, number, self.chain, self.part);
            if let Some(author) = &self.author {
                segment.rows.add_author(&mut segment.sections, author.clone());
            }
            segment.with_upserts()
        };
        self.segments.into_iter().map(numbered).collect()
    }
}

/// Builds a column for each attribute that the documents have. It doesn't consult the schema,
/// because the replica's copy may lack attributes that were added after it opened.
fn columns(documents: &[&Document]) -> BTreeMap<String, Arc<Column>> {
    let mut pairs = BTreeMap::<&str, Vec<_>>::new();
    for (ordinal, document) in (0..).zip(documents) {
        for (name, value) in &document.attributes {
            let keys = keys_of(value).into_iter().map(|key| (Cow::Owned(key), ordinal));
            pairs.entry(name).or_default().extend(keys);
        }
    }
    pairs.into_iter().map(|(name, pairs)| (name.to_owned(), Arc::new(Column::new(pairs)))).collect()
}

/// Builds the inverted index of the documents' texts, and of each `text` attribute that one of them
/// has.
fn postings(documents: &[&Document], rule: TokenRule) -> Vec<u8> {
    let mut index = tideline_postings::build(documents.iter().map(|document| document.text.as_str()), rule);
    let attributes = documents.iter().flat_map(|document| &document.attributes);
    let names = attributes.filter(|(_, value)| matches!(value, Value::Text(_))).map(|(name, _)| name);
    for name in BTreeSet::from_iter(names) {
        let values = documents.iter().map(|document| match document.attributes.get(name) {
            Some(Value::Text(text)) => text.as_str(),
            _ => "",
        });
        tideline_postings::add_attribute(&mut index, name, values, rule);
    }
    index
}

fn body(documents: &[&Document], rule: TokenRule, rows: &mut RowList) -> MemorySink {
    // The postings come first, since building them takes the most memory.
    let postings = bytes::Bytes::from(postings(documents, rule));
    let mut vectors = Vec::new();
    let mut records = Vec::new();
    for document in documents {
        let start = vectors.len();
        document.vectors().for_each(|vector| vectors.extend_from_slice(bytemuck::cast_slice(vector)));
        rows.vectors.push(&vectors[start..], Format::Two);
        let record = encode_record(document);
        rows.records.push(&record, Format::Two);
        // The first record is not copied, since it may be all of a huge write.
        match records.is_empty() {
            true => records = record,
            false => records.extend(record),
        }
    }
    let reader = Postings::open(postings.clone()).expect("just built");
    rows.lengths = (0..reader.documents()).map(|ordinal| reader.length(ordinal)).collect();
    let mut codes = Vec::new();
    if let Some(dimensions) = rows.dimensions {
        let mut builder = Builder::new(Isa::best(), dimensions, None, &mut codes);
        for mut vectors in documents.iter().map(|document| document.vectors()) {
            builder.push(vectors.next(), &mut codes);
            vectors.for_each(|passage| builder.push(Some(passage), &mut codes));
        }
        builder.finish(&mut codes);
    }
    let mut sink = MemorySink::default();
    let sections = [
        (VECTORS, vectors.into()),
        (RECORDS[0], records.into()),
        (POSTINGS, postings),
        (CODES, aligned_copy(&codes)),
    ];
    sections.into_iter().for_each(|(name, bytes)| sink.sections.insert(name, Section::in_memory(bytes)));
    sink
}
