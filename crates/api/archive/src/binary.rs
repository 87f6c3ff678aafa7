//! The numbers, strings, values and edits of which an archive's binary files are made.
//!
//! `docs/reference/archives.md` describes every byte. The files may be hostile, so nothing is allocated for a
//! length that the input doesn't have.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use tideline_model::{Date, Edit, Operation, Value};

/// A section holds one block, which ends with the first change that takes it beyond a few megabytes.
const MAX_SECTION_BYTES: u64 = 4 * tideline_api::MAX_BODY_BYTES as u64;
/// Level 3 makes text a seventh smaller, and takes 60% longer.
const ZSTD_LEVEL: i32 = 1;

/// Bytes that are being written.
#[derive(Default)]
pub struct Output(pub Vec<u8>);

/// The bytes that are left to read.
pub struct Input<'a>(pub &'a [u8]);

impl Output {
    pub fn byte(&mut self, byte: u8) -> &mut Self {
        self.0.push(byte);
        self
    }

    pub fn raw(&mut self, bytes: &[u8]) -> &mut Self {
        self.0.extend_from_slice(bytes);
        self
    }

    /// Writes an unsigned LEB128.
    pub fn number(&mut self, mut number: u64) -> &mut Self {
        while number >= 0x80 {
            self.byte(number as u8 | 0x80);
            number >>= 7;
        }
        self.byte(number as u8)
    }

    pub fn count(&mut self, count: usize) -> &mut Self {
        self.number(count as u64)
    }

    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.count(bytes.as_ref().len()).raw(bytes.as_ref())
    }

    pub fn compressed(&mut self, plain: &[u8]) -> &mut Self {
        self.count(plain.len()).bytes(zstd::bulk::compress(plain, ZSTD_LEVEL).expect("the level is valid"))
    }

    pub fn date(&mut self, date: Date) -> &mut Self {
        self.raw(&date.milliseconds().to_le_bytes())
    }

    pub fn value(&mut self, value: &Value) -> &mut Self {
        match value {
            Value::Keyword(word) => self.byte(b'k').bytes(word),
            Value::Text(text) => self.byte(b't').bytes(text),
            Value::Integer(number) => self.byte(b'i').raw(&number.to_le_bytes()),
            Value::Date(date) => self.byte(b'd').date(*date),
            Value::Boolean(flag) => self.byte(b'b').byte(u8::from(*flag)),
            Value::Keywords(words) => self.byte(b'l').words(words),
        }
    }

    pub fn edit(&mut self, edit: &Edit) -> &mut Self {
        self.count(edit.operations().count());
        edit.operations().fold(self, |output, (name, operation)| match &**operation {
            Operation::Set(value) => output.bytes(name).byte(b's').value(value),
            Operation::Unset => output.bytes(name).byte(b'u'),
            Operation::Amend { remove, add } => output.bytes(name).byte(b'a').words(remove).words(add),
        })
    }

    pub fn optional<T>(
        &mut self,
        item: Option<T>,
        write: impl FnOnce(&mut Self, T) -> &mut Self,
    ) -> &mut Self {
        match item {
            Some(item) => write(self.byte(1), item),
            None => self.byte(0),
        }
    }

    fn words(&mut self, words: &[String]) -> &mut Self {
        words.iter().fold(self.count(words.len()), Self::bytes)
    }
}

impl<'a> Input<'a> {
    pub fn raw(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).context("it ends too early")
    }

    pub fn array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.raw(LENGTH)?.try_into()?)
    }

    pub fn byte(&mut self) -> Result<u8> {
        Ok(self.array::<1>()?[0])
    }

    pub fn flag(&mut self) -> Result<bool> {
        let byte @ (0 | 1) = self.byte()? else { bail!("a flag is neither 0 nor 1") };
        Ok(byte == 1)
    }

    pub fn number(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..56).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        bail!("a number has more than eight bytes")
    }

    pub fn count(&mut self) -> Result<usize> {
        Ok(self.number()?.try_into()?)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        self.count().and_then(|length| self.raw(length))
    }

    pub fn text(&mut self) -> Result<&'a str> {
        Ok(str::from_utf8(self.bytes()?)?)
    }

    pub fn compressed(&mut self) -> Result<Vec<u8>> {
        let length @ ..=MAX_SECTION_BYTES = self.number()? else {
            bail!("it is longer than any backup writes")
        };
        let plain = zstd::bulk::decompress(self.bytes()?, length as usize)?;
        ensure!(plain.len() as u64 == length, "a section is shorter than it says");
        Ok(plain)
    }

    pub fn date(&mut self) -> Result<Date> {
        Ok(Date::try_from(i64::from_le_bytes(self.array()?))?)
    }

    pub fn value(&mut self) -> Result<Value> {
        Ok(match self.byte()? {
            b'k' => Value::Keyword(self.text()?.to_owned()),
            b't' => Value::Text(self.text()?.to_owned()),
            b'i' => Value::Integer(i64::from_le_bytes(self.array()?)),
            b'd' => Value::Date(self.date()?),
            b'b' => Value::Boolean(self.flag()?),
            b'l' => Value::Keywords(self.words()?),
            other => bail!("a value has the unknown type {other}"),
        })
    }

    pub fn edit(&mut self) -> Result<Edit> {
        let operation = |input: &mut Self| match input.byte()? {
            b's' => Ok(Operation::Set(input.value()?)),
            b'u' => Ok(Operation::Unset),
            b'a' => Ok(Operation::Amend { remove: input.words()?, add: input.words()? }),
            other => bail!("an edit has the unknown operation {other}"),
        };
        self.by_name(operation).map(Edit::new)
    }

    /// Reads a count, and then so many names in ascending order, each with its item.
    pub fn by_name<T>(&mut self, read: impl Fn(&mut Self) -> Result<T>) -> Result<BTreeMap<String, T>> {
        let (mut items, mut last) = (BTreeMap::new(), None);
        for _ in 0..self.count()? {
            let name = self.text()?;
            ensure!(last.replace(name) < Some(name), "the attribute {name:?} is out of order");
            items.insert(name.to_owned(), read(self)?);
        }
        Ok(items)
    }

    pub fn optional<T>(&mut self, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<Option<T>> {
        self.flag()?.then(|| read(self)).transpose()
    }

    pub fn finish(self) -> Result<()> {
        ensure!(self.0.is_empty(), "it goes on after its end");
        Ok(())
    }

    fn words(&mut self) -> Result<Vec<String>> {
        let count @ ..=Value::MAX_KEYWORDS = self.count()? else { bail!("a list has too many keywords") };
        (0..count).map(|_| Ok(self.text()?.to_owned())).collect()
    }
}
