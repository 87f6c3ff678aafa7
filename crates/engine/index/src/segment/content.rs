//! The content that is read for one document at a time: its f32 vector and its record.
//!
//! Each of a document's vectors is stored as little-endian f32. A record is the attributes, the spans
//! of any passages, any salt and the text's length in postcard, followed by the text as one zstd frame. Each
//! document is compressed on its own, so that a merge can copy it unchanged and a fetch
//! decompresses nothing else. As a result one file can hold records that different releases wrote,
//! and they carry no version. [`StoredValue`] says what that means for changing the format.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use tideline_container::Cursor;
use tideline_model::{Date, Document, Error, Passage, Result, Salt, Value};
use zstd::bulk::{Compressor, Decompressor};

use super::Segment;
use super::vector_files::RowLocator;

const ZSTD_LEVEL: i32 = 1;
/// The limit on a text's length, which is twice the largest write. It is checked because the buffer
/// is allocated from the length that the record states.
const MAX_TEXT_BYTES: usize = 128 << 20;

const LARGE_BUFFER_BYTES: usize = 1 << 20;

thread_local! {
    /// Kept for reuse, because creating one costs more than decompressing a document. It holds no
    /// state between uses.
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
    /// Kept for reuse, because creating one costs more than compressing a small write's text.
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(ZSTD_LEVEL).expect("zstd has this level"));
}

/// Reads the f32 vectors of a segment's upserts, best in ascending order. It may wait for the disk.
pub(crate) struct VectorReader<'a> {
    locator: RowLocator<'a>,
    /// A cursor for each store that has been read.
    cursors: BTreeMap<usize, Cursor<'a>>,
    row_bytes: usize,
}

impl Segment {
    /// A document with nothing but the attributes that it was upserted with.
    pub fn read_attributes(&self, ordinal: u32) -> Result<Document> {
        let head = decode_head(self.row_reader().record(ordinal)?).map(|(document, ..)| document.attributes);
        Ok(Document {
            attributes: head.ok_or_else(|| self.with_location(undecodable()))?,
            ..Document::default()
        })
    }

    /// A document with nothing but its id and text.
    pub fn read_text(&self, ordinal: u32) -> Result<Document> {
        let mut reader = self.row_reader();
        let text =
            split_record(reader.record(ordinal)?).and_then(|(_, length, frame)| decompress(frame, length));
        let text = text.ok_or_else(|| self.with_location(undecodable()))?;
        Ok(Document { id: self.id_of(&mut reader, ordinal)?, text, ..Document::default() })
    }

    pub fn vector_reader(&self) -> Result<VectorReader<'_>> {
        Ok(VectorReader {
            locator: self.row_locator()?,
            cursors: BTreeMap::new(),
            row_bytes: self.rows.vector_bytes(),
        })
    }
}

impl VectorReader<'_> {
    /// All of a document's rows, end to end.
    pub fn bytes(&mut self, ordinal: u32) -> Result<&[u8]> {
        let Some((store, rows)) = self.locator.locate(ordinal)? else { return Ok(&[]) };
        let cursor = self.cursors.entry(store).or_insert_with(|| Cursor::new(self.locator.section(store)));
        cursor.read(rows.start * self.row_bytes..rows.end * self.row_bytes)
    }

    pub fn read_floats(&mut self, ordinal: u32, out: &mut Vec<f32>) -> Result<()> {
        out.clear();
        out.extend(self.bytes(ordinal)?.as_chunks().0.iter().copied().map(f32::from_le_bytes));
        Document::can_score(out).then_some(()).ok_or_else(out_of_range)
    }
}

pub(super) fn out_of_range() -> Error {
    Error::corrupt("a vector is out of range")
}

/// An attribute's value as a record stores it. Postcard numbers variants by their position, so add
/// new ones at the end and never change the others.
#[derive(Serialize, Deserialize)]
enum StoredValue<'a> {
    Keyword(#[serde(borrow)] Cow<'a, str>),
    Integer(i64),
    Boolean(bool),
    Keywords(Cow<'a, [String]>),
    Date(Date),
    Text(#[serde(borrow)] Cow<'a, str>),
    /// The start and end of each passage. This is no attribute, and has an empty name.
    Spans(Vec<(u32, u32)>),
    /// Nor is this one. It needs version 7.
    Salt([u8; 16]),
}

type StoredValues<'a> = Vec<(&'a str, StoredValue<'a>)>;

impl<'a> From<&'a Value> for StoredValue<'a> {
    fn from(value: &'a Value) -> Self {
        match value {
            Value::Keyword(word) => Self::Keyword(word.into()),
            Value::Integer(number) => Self::Integer(*number),
            Value::Boolean(flag) => Self::Boolean(*flag),
            Value::Keywords(words) => Self::Keywords(words.into()),
            Value::Date(date) => Self::Date(*date),
            Value::Text(text) => Self::Text(text.into()),
        }
    }
}

impl StoredValue<'_> {
    /// Adds the attribute to a document, or else its salt or its passages, still without their vectors.
    fn add_to(self, document: &mut Document, name: String) {
        let value = match self {
            Self::Keyword(word) => Value::Keyword(word.into_owned()),
            Self::Integer(number) => Value::Integer(number),
            Self::Boolean(flag) => Value::Boolean(flag),
            Self::Keywords(words) => Value::Keywords(words.into_owned()),
            Self::Date(date) => Value::Date(date),
            Self::Text(text) => Value::Text(text.into_owned()),
            Self::Salt(salt) => return document.salt = Some(Salt(salt)),
            Self::Spans(spans) => {
                let passage = |(start, end)| Passage { start, end, vector: Vec::new() };
                return document.passages.extend(spans.into_iter().map(passage));
            }
        };
        document.attributes.insert(name, value);
    }
}

/// Encodes a document's attributes, followed by its compressed text.
pub(crate) fn encode_record(document: &Document) -> Vec<u8> {
    let mut attributes: StoredValues =
        document.attributes.iter().map(|(name, value)| (name.as_str(), value.into())).collect();
    if !document.passages.is_empty() {
        attributes
            .push(("", StoredValue::Spans(document.passages.iter().map(|it| (it.start, it.end)).collect())));
    }
    attributes.extend(document.salt.map(|salt| ("", StoredValue::Salt(salt.0))));
    let head = (attributes, document.text.len());
    // A buffer that grew would end up twice as large as a huge attribute.
    let bytes = postcard::serialize_with_flavor(&head, Size::default()).expect("plain data");
    let mut record = postcard::to_extend(&head, Vec::with_capacity(bytes)).expect("plain data");
    if !document.text.is_empty() {
        let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(document.text.as_bytes()));
        // The frame's buffer is as large as the text, so the rest goes into it, and what is spare is given back.
        let mut frame = frame.expect("zstd compresses any bytes");
        frame.splice(..0, record);
        if frame.capacity() > LARGE_BUFFER_BYTES {
            frame.shrink_to_fit();
        }
        record = frame;
    }
    record
}

/// The document that [`encode_record`] stored, without its id. `floats` has its vectors of so many `dimensions`, end
/// to end. If they were not read, it gets neither a vector nor passages.
pub(crate) fn decode_record(record: &[u8], floats: Vec<f32>, dimensions: usize) -> Result<Document> {
    let decode = || {
        let (mut document, length, frame) = decode_head(record)?;
        document.text = decompress(frame, length)?;
        match document.passages.len() {
            _ if floats.is_empty() => document.passages.clear(),
            0 if floats.len() == dimensions => document.vector = Some(floats),
            count if floats.len() == count * dimensions => document
                .passages
                .iter_mut()
                .zip(floats.chunks(dimensions))
                .for_each(|(it, row)| it.vector = row.to_vec()),
            _ => return None,
        }
        document.check_spans().is_ok().then_some(document)
    };
    decode().ok_or_else(undecodable)
}

/// A document with only the record's attributes and spans, the length of its text, and the compressed text.
fn decode_head(record: &[u8]) -> Option<(Document, usize, &[u8])> {
    let (values, length, frame) = split_record(record)?;
    let mut document = Document::default();
    values.into_iter().for_each(|(name, value)| value.add_to(&mut document, name.to_owned()));
    Some((document, length, frame))
}

fn split_record(record: &[u8]) -> Option<(StoredValues<'_>, usize, &[u8])> {
    let ((values, length), frame) = postcard::take_from_bytes::<(StoredValues, usize)>(record).ok()?;
    (length <= MAX_TEXT_BYTES).then_some((values, length, frame))
}

fn decompress(frame: &[u8], length: usize) -> Option<String> {
    String::from_utf8(DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, length)).ok()?).ok()
}

fn undecodable() -> Error {
    Error::corrupt("a record cannot be decoded")
}
