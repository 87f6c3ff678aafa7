//! Blocks, the units in which an archive's changes are compressed, checked and read.
//!
//! A block has two halves. Its *heads* say what each change was, and are enough for the hash chain. Its *bodies*
//! hold the content of its upserts. A run's two files are its blocks' heads and its blocks' bodies, end to end.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tideline_model::{
    Author, Change, Digest, DocId, Document, Edit, ErasedScope, Passage, Patch, Salt, Schema, Snapshot, Write,
};

use crate::binary::{Input, Output};

/// A block of this weight ends with its write, so that a reader of some writes decodes little else.
const USUAL_WEIGHT: u64 = 128 << 10;
/// A block of this weight ends even within a write, so that no reader needs a whole write in memory. Its largest edit
/// doesn't count, since the next block would only need that again.
const MOST_WEIGHT: u64 = 1 << 20;
/// What a change weighs besides its content. A weight is about the memory that decoded changes take.
pub(crate) const CHANGE_WEIGHT: u64 = 256;
const MAX_NAME_BYTES: usize = 1024;

const UPSERT: u8 = 1;
const DELETE: u8 = 2;
const PURGE: u8 = 3;
const PATCH: u8 = 4;
const ERASED_UPSERT: u8 = 5;
const ERASED_PATCH: u8 = 6;

/// The flags of a record.
const HAS_VECTOR: u8 = 1;
const HAS_SALT: u8 = 2;

/// A point in a collection's history: a write's number, and the hash chain after that write. The
/// default is the point before any write.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ChainHead {
    pub number: Snapshot,
    pub chain: Digest,
}

/// One change, without the content of an upsert.
#[derive(Clone, Debug, PartialEq)]
pub struct Head {
    /// An upsert is a [`Change::Erased`] here, which has the same digest.
    pub change: Change,
    /// Whether it is an upsert whose content is among the bodies.
    pub has_body: bool,
}

/// Some or all of the heads of one write.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct WriteHeads {
    pub at: ChainHead,
    pub author: Option<Author>,
    pub heads: Vec<Head>,
}

/// A block's encoded heads, and the place of its bodies.
#[derive(Clone, Debug)]
pub struct Block {
    pub first_write: Snapshot,
    pub last_write: Snapshot,
    pub changes: u64,
    pub weight: u64,
    pub bodies: Range<u64>,
    bodies_digest: Digest,
    /// All of the block that is in the file of heads, and the compressed section within that.
    pub encoded: Bytes,
    section: Bytes,
}

/// Consecutive blocks, as they are stored.
#[derive(Debug, Default)]
pub struct EncodedBlocks {
    pub heads: Vec<u8>,
    pub bodies: Vec<u8>,
}

/// The block that is being written.
#[derive(Default)]
struct OpenBlock {
    first_write: Snapshot,
    last_write: Snapshot,
    changes: u64,
    weight: u64,
    heads: Output,
    records: Output,
    vectors: Vec<[u8; 4]>,
    edits: HashMap<Digest, usize>,
    largest_edit_bytes: u64,
    /// Whether the places of edits go on from one block to the next. They never do in an archive.
    shares_edits: bool,
}

impl EncodedBlocks {
    /// Encodes consecutive writes, or their shares of one partition.
    pub fn of(writes: impl IntoIterator<Item = (ChainHead, Write)>, cluster_by: Option<&str>) -> Self {
        Self::encode(Vec::from_iter(writes), cluster_by, OpenBlock::default())
    }

    /// Like [`Self::of`], but each edit is there only once. So the blocks can be read only in turn, by [`Block::writes_after`].
    pub(crate) fn sharing_edits(writes: Vec<(ChainHead, Write)>, cluster_by: Option<&str>) -> Self {
        Self::encode(writes, cluster_by, OpenBlock { shares_edits: true, ..OpenBlock::default() })
    }

    fn encode(writes: Vec<(ChainHead, Write)>, cluster_by: Option<&str>, mut open: OpenBlock) -> Self {
        let mut blocks = Self::default();
        let documents = writes.iter().flat_map(|(_, write)| &write.changes).filter_map(Change::document);
        blocks.bodies.reserve(documents.map(Document::content_bytes).sum());
        for (at, write) in writes {
            for (place, change) in write.changes.iter().enumerate() {
                let most = if place == 0 { USUAL_WEIGHT } else { MOST_WEIGHT + open.largest_edit_bytes };
                if open.weight >= most {
                    open.end(&mut blocks);
                }
                if place == 0 || open.changes == 0 {
                    open.begin_write(at, write.author.as_ref());
                }
                open.add(change, cluster_by);
            }
        }
        if open.changes > 0 {
            open.end(&mut blocks);
        }
        blocks
    }
}

impl OpenBlock {
    fn begin_write(&mut self, at: ChainHead, author: Option<&Author>) {
        if self.changes == 0 {
            self.first_write = at.number;
        }
        self.last_write = at.number;
        self.heads.byte(0).number(at.number.0).raw(&at.chain.0).optional(author, write_author);
    }

    fn add(&mut self, change: &Change, cluster_by: Option<&str>) {
        let (heads, id) = (&mut self.heads, change.id().as_str());
        self.changes += 1;
        self.weight += CHANGE_WEIGHT;
        match change {
            Change::Upsert(document) => {
                heads.byte(UPSERT).bytes(id).raw(&document.content_digest().0);
                write_scope(heads, &ErasedScope::of(document, cluster_by));
                self.add_body(document);
            }
            Change::Delete(_) => _ = heads.byte(DELETE).bytes(id),
            Change::Purge(_) => _ = heads.byte(PURGE).bytes(id),
            Change::Patch(Patch { salt, edit, .. }) => {
                let count = self.edits.len();
                let place = *self.edits.entry(edit.digest()).or_insert(count);
                heads.byte(PATCH).bytes(id).raw(&salt.0).count(place);
                if place == count {
                    heads.edit(edit);
                    self.weight += edit.bytes() as u64;
                    self.largest_edit_bytes = self.largest_edit_bytes.max(edit.bytes() as u64);
                }
            }
            Change::Erased { content, scope, traces, .. } => {
                write_scope(heads.byte(ERASED_UPSERT).bytes(id).raw(&content.0), scope);
                heads.bytes(traces.as_bytes());
                if let ErasedScope::Known(Some(value)) = scope {
                    self.weight += value.bytes() as u64;
                }
            }
            Change::ErasedPatch { content, traces, .. } => {
                heads.byte(ERASED_PATCH).bytes(id).raw(&content.0).bytes(traces.as_bytes());
                self.weight += traces.as_bytes().len() as u64;
            }
        }
    }

    fn add_body(&mut self, document: &Document) {
        self.weight += document.total_bytes() as u64;
        self.records.bytes(&document.text).count(document.attributes.len());
        for (name, value) in &document.attributes {
            self.records.bytes(name).value(value);
        }
        let flags =
            document.vector.as_ref().map_or(0, |_| HAS_VECTOR) | document.salt.map_or(0, |_| HAS_SALT);
        self.records
            .byte(flags)
            .raw(document.salt.as_ref().map_or(&[][..], |salt| &salt.0))
            .count(document.passages.len());
        for passage in &document.passages {
            self.records.number(passage.start.into()).number(passage.end.into());
        }
        for vector in document.vectors() {
            self.vectors.extend(vector.iter().map(|x| x.to_le_bytes()));
        }
    }

    /// Appends the block to `blocks`, and leaves this one empty.
    fn end(&mut self, blocks: &mut EncodedBlocks) {
        let (start, mut bodies) = (blocks.bodies.len(), Output(std::mem::take(&mut blocks.bodies)));
        if !self.records.0.is_empty() {
            bodies.compressed(&self.records.0).raw(self.vectors.as_flattened());
        }
        let (own, mut heads) = (&bodies.0[start..], Output(std::mem::take(&mut blocks.heads)));
        heads.number(self.first_write.0).number(self.last_write.0).number(self.changes).number(self.weight);
        heads.count(own.len()).raw(&Digest::of(own).0).compressed(&self.heads.0);
        *blocks = EncodedBlocks { heads: heads.0, bodies: bodies.0 };
        (self.changes, self.weight, self.largest_edit_bytes) = (0, 0, 0);
        self.heads.0.clear();
        self.records.0.clear();
        self.vectors.clear();
        if !self.shares_edits {
            self.edits.clear();
        }
    }
}

impl Block {
    /// Finds the blocks in their encoded heads, without decompressing any. The first one's bodies begin at 0.
    pub fn list(encoded: &Bytes) -> Result<Vec<Self>> {
        let (mut input, mut blocks) = (Input(encoded), Vec::<Self>::new());
        while !input.0.is_empty() {
            let place = |input: &Input| encoded.len() - input.0.len();
            let (start, offset) = (place(&input), blocks.last().map_or(0, |last| last.bodies.end));
            let (first_write, last_write) = (Snapshot(input.number()?), Snapshot(input.number()?));
            let (changes, weight) = (input.number()?, input.number()?);
            let bodies = offset..offset + u64::from(u32::try_from(input.number()?)?);
            let (bodies_digest, section_start) = (Digest(input.array()?), place(&input));
            input.number().and_then(|_| input.bytes())?;
            let before = blocks.last().map_or(Snapshot(1), |last| last.last_write);
            ensure!([before, first_write, last_write].is_sorted(), "its blocks are out of order");
            let is_possible =
                (1..=MOST_WEIGHT / CHANGE_WEIGHT).contains(&changes) && weight <= u32::MAX.into();
            ensure!(is_possible, "a block is empty, or larger than any backup writes");
            let [encoded, section] = [start, section_start].map(|start| encoded.slice(start..place(&input)));
            blocks.push(Self {
                first_write,
                last_write,
                changes,
                weight,
                bodies,
                bodies_digest,
                encoded,
                section,
            });
        }
        Ok(blocks)
    }

    /// The block's heads, oldest first, validated against the schema.
    pub fn heads(&self, schema: &Schema) -> Result<Vec<WriteHeads>> {
        self.heads_after(&mut Vec::new(), schema)
    }

    fn heads_after(&self, edits: &mut Vec<Arc<Edit>>, schema: &Schema) -> Result<Vec<WriteHeads>> {
        let plain = Input(&self.section).compressed()?;
        let (mut input, mut writes) = (Input(&plain), Vec::<WriteHeads>::new());
        for _ in 0..self.changes {
            let mut kind = input.byte()?;
            if kind == 0 {
                let at = ChainHead { number: Snapshot(input.number()?), chain: Digest(input.array()?) };
                let author = input.optional(read_author)?;
                writes.push(WriteHeads { at, author, heads: Vec::new() });
                kind = input.byte()?;
            }
            let head = Head { change: read_change(&mut input, kind, edits)?, has_body: kind == UPSERT };
            writes.last_mut().context("a change belongs to no write")?.heads.push(head);
        }
        input.finish()?;
        let ends = [&writes[0], &writes[writes.len() - 1]].map(|write| write.at.number);
        let is_in_order = writes.is_sorted_by(|a, b| a.at.number < b.at.number);
        ensure!(
            is_in_order && ends == [self.first_write, self.last_write],
            "a block's writes are out of order"
        );
        writes.into_iter().map(|write| write.validated(schema)).collect()
    }

    /// The block's changes, with their content. Each document is checked against its head.
    pub fn writes(&self, bodies: &[u8], schema: &Schema) -> Result<Vec<(ChainHead, Write)>> {
        self.writes_after(&mut Vec::new(), bodies, schema)
    }

    /// Like [`Self::writes`], for a block that may use the `edits` of earlier ones. It adds its own to them.
    pub(crate) fn writes_after(
        &self,
        edits: &mut Vec<Arc<Edit>>,
        bodies: &[u8],
        schema: &Schema,
    ) -> Result<Vec<(ChainHead, Write)>> {
        ensure!(Digest::of(bodies) == self.bodies_digest, "a block's checksum is not the one in its heads");
        let mut vectors = Input(bodies);
        let records = if bodies.is_empty() { Vec::new() } else { vectors.compressed()? };
        let (mut records, mut writes) = (Input(&records), Vec::new());
        for WriteHeads { at, author, heads } in self.heads_after(edits, schema)? {
            let whole = |Head { change, has_body }: &Head| match has_body {
                true => read_body(change.id(), &mut records, &mut vectors, schema).map(Change::Upsert),
                false => Ok(change.clone()),
            };
            let write = Write { changes: heads.iter().map(whole).collect::<Result<_>>()?, author };
            let write = schema.revalidate_write(write).with_context(|| format!("write {}", at.number))?;
            for (head, document) in heads.iter().zip(write.changes.iter().map(Change::document)) {
                let is_same = document.is_none_or(|document| head.is_of(document, schema));
                ensure!(is_same, "the content of {} is not what the hash chain holds", head.change.id());
            }
            writes.push((at, write));
        }
        records.finish().and(vectors.finish()).map(|()| writes)
    }
}

impl Head {
    fn is_of(&self, document: &Document, schema: &Schema) -> bool {
        let Change::Erased { content, scope, .. } = &self.change else { return false };
        *content == document.content_digest()
            && *scope == ErasedScope::of(document, schema.cluster_by.as_deref())
    }
}

impl WriteHeads {
    fn validated(self, schema: &Schema) -> Result<Self> {
        let (changes, bodies): (_, Vec<_>) =
            self.heads.into_iter().map(|it| (it.change, it.has_body)).unzip();
        let write = schema.revalidate_write(Write::new(changes));
        let changes = write.with_context(|| format!("write {}", self.at.number))?.changes;
        let heads = changes.into_iter().zip(bodies).map(|(change, has_body)| Head { change, has_body });
        Ok(Self { heads: heads.collect(), ..self })
    }
}

fn write_author<'a>(output: &'a mut Output, Author { at, by, user }: &Author) -> &'a mut Output {
    output.date(*at).optional(by.as_deref(), Output::bytes).optional(user.as_deref(), Output::bytes)
}

fn read_author(input: &mut Input) -> Result<Author> {
    let name = |input: &mut Input| {
        let name = input.text()?;
        ensure!(name.len() <= MAX_NAME_BYTES, "the name of a write's author is too long");
        Ok(name.into())
    };
    Ok(Author { at: input.date()?, by: input.optional(name)?, user: input.optional(name)? })
}

fn write_scope(output: &mut Output, scope: &ErasedScope) {
    let known = if let ErasedScope::Known(value) = scope { Some(value.as_ref()) } else { None };
    output.optional(known, |output, value| output.optional(value, Output::value));
}

/// `edits` are those that the block's earlier patches have brought.
fn read_change(input: &mut Input, kind: u8, edits: &mut Vec<Arc<Edit>>) -> Result<Change> {
    let id = DocId::from(input.text()?);
    Ok(match kind {
        UPSERT | ERASED_UPSERT => {
            let content = Digest(input.array()?);
            let scope = input.optional(|input| input.optional(Input::value))?;
            let traces = if kind == UPSERT { Vec::new() } else { input.bytes()?.to_vec() }.into();
            Change::Erased {
                id,
                content,
                scope: scope.map_or(ErasedScope::Unknown, ErasedScope::Known),
                traces,
            }
        }
        DELETE => Change::Delete(id),
        PURGE => Change::Purge(id),
        PATCH => {
            let (salt, place) = (Salt(input.array()?), input.count()?);
            if place == edits.len() {
                edits.push(Arc::new(input.edit()?));
            }
            Change::Patch(Patch { id, salt, edit: edits.get(place).context("a patch has no edit")?.clone() })
        }
        ERASED_PATCH => Change::ErasedPatch {
            id,
            content: Digest(input.array()?),
            traces: input.bytes()?.to_vec().into(),
        },
        other => bail!("a change is of the unknown kind {other}"),
    })
}

fn read_body(id: &DocId, records: &mut Input, vectors: &mut Input, schema: &Schema) -> Result<Document> {
    let mut next_vector = || {
        let dimensions = schema.dimensions.context("the collection has no vectors")? as usize;
        let numbers = vectors.raw(size_of::<f32>() * dimensions)?.as_chunks().0;
        anyhow::Ok(Vec::from_iter(numbers.iter().copied().map(f32::from_le_bytes)))
    };
    let (text, attributes) = (records.text()?.to_owned(), records.by_name(Input::value)?);
    let flags = records.byte()?;
    ensure!(flags <= HAS_VECTOR | HAS_SALT, "{id} has unknown flags");
    let vector = (flags & HAS_VECTOR != 0).then(&mut next_vector).transpose()?;
    let salt = (flags & HAS_SALT != 0).then(|| records.array().map(Salt)).transpose()?;
    let count @ ..=Passage::MAX_PER_DOCUMENT = records.count()? else { bail!("{id} has too many passages") };
    let passage = |_| {
        let (start, end) = (records.number()?.try_into()?, records.number()?.try_into()?);
        Ok(Passage { start, end, vector: next_vector()? })
    };
    let passages = (0..count).map(passage).collect::<Result<_>>()?;
    Ok(Document { id: id.clone(), text, vector, passages, attributes, salt })
}

#[cfg(test)]
mod tests;
