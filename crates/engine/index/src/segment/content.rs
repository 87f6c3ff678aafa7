//! The content that is read for one document at a time: its f32 vector and its record.
//!
//! A vector is stored as little-endian f32, or as no bytes if the document has none. A record is
//! the attributes and the text's length in postcard, followed by the text as one zstd frame. Each
//! document is compressed on its own, so that a merge can copy it unchanged and a fetch
//! decompresses nothing else. As a result one file can hold records that different releases wrote,
//! and they carry no version. [`StoredValue`] says what that means for changing the format.

use std::borrow::Cow;
use std::cell::RefCell;
use std::collections::BTreeMap;

use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};
use tideline_container::Cursor;
use tideline_model::{Date, Document, Error, Result, Value};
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
    Keyword(Cow<'a, str>),
    Integer(i64),
    Boolean(bool),
    Keywords(Cow<'a, [String]>),
    Date(Date),
    Text(Cow<'a, str>),
}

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

impl From<StoredValue<'_>> for Value {
    fn from(stored: StoredValue<'_>) -> Self {
        match stored {
            StoredValue::Keyword(word) => Self::Keyword(word.into_owned()),
            StoredValue::Integer(number) => Self::Integer(number),
            StoredValue::Boolean(flag) => Self::Boolean(flag),
            StoredValue::Keywords(words) => Self::Keywords(words.into_owned()),
            StoredValue::Date(date) => Self::Date(date),
            StoredValue::Text(text) => Self::Text(text.into_owned()),
        }
    }
}

/// Encodes a document's attributes, followed by its compressed text.
pub(crate) fn encode_record(document: &Document) -> Vec<u8> {
    let attributes: Vec<(&String, StoredValue)> =
        document.attributes.iter().map(|(name, value)| (name, value.into())).collect();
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

/// The attributes and the text that [`encode_record`] stored.
pub(crate) fn decode_record(record: &[u8]) -> Result<(BTreeMap<String, Value>, String)> {
    let decode = || {
        let ((attributes, length), frame) =
            postcard::take_from_bytes::<(Vec<(String, StoredValue)>, usize)>(record).ok()?;
        let attributes = attributes.into_iter().map(|(name, value)| (name, value.into())).collect();
        let length = Some(length).filter(|&length| length <= MAX_TEXT_BYTES)?;
        let text = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, length)).ok()?;
        Some((attributes, String::from_utf8(text).ok()?))
    };
    decode().ok_or_else(|| Error::corrupt("a record cannot be decoded"))
}
