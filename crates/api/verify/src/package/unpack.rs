//! Turns a package's records back into versions of documents.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use tideline_model::{
    Change, Digest, DocId, Document, Edit, ErasedScope, Metric, Operation, Passage, Schema, Scope, Traces,
    Value,
};

use super::manifest::Manifest;
use super::record::{Content, Field, Record, RecordedEvent};
use crate::passes::Version;

pub(super) struct Unpacker<'a> {
    manifest: &'a Manifest,
    /// Its metric is `dot`, since the vectors have been scaled already.
    schema: Schema,
    pub scope: Scope,
}

impl<'a> Unpacker<'a> {
    pub fn new(manifest: &'a Manifest) -> Result<Self> {
        let schema = Schema { metric: Metric::Dot, ..manifest.schema(manifest.attributes.len()) };
        let scope = schema.validate_scope(Some(Scope::new(manifest.scope.clone().into())))?;
        Ok(Self { manifest, schema, scope: scope.expect("a scope was given") })
    }

    pub fn add_versions(&self, record: Record, versions: &mut Vec<Version>) -> Result<()> {
        // No document has the empty id, so it can stand for any that is withheld.
        let id = DocId::from(String::from_utf8(record.id.into_bytes().unwrap_or_default())?);
        let mut live: Option<Version> = None;
        for RecordedEvent { number, content } in record.events {
            let upsert = match content {
                Content::Edit(place, field) => {
                    let edit = self.edit(place, field)?;
                    live.iter_mut().for_each(|version| version.patches.push((number, edit.clone())));
                    continue;
                }
                Content::Version(fields) => Some(Change::Upsert(
                    self.document(id.clone(), fields).with_context(|| format!("{:?}", id.as_str()))?,
                )),
                Content::WithheldVersion(digest) => {
                    let (scope, traces) = (ErasedScope::Unknown, Traces::default());
                    Some(Change::Erased { id: id.clone(), content: Digest(digest), scope, traces })
                }
                Content::Leave | Content::Purge => None,
            };
            versions.extend(live.take().map(|version| Version { ended: Some(number), ..version }));
            live = upsert.map(|upsert| Version { written: number, ended: None, upsert, patches: Vec::new() });
        }
        versions.extend(live);
        Ok(())
    }

    fn document(&self, id: DocId, fields: Vec<Field>) -> Result<Document> {
        let mut fields = fields.into_iter().map(Field::into_bytes);
        let text = String::from_utf8(fields.next().flatten().context("its text is missing")?)?;
        let mut document = Document { id, text, ..Document::default() };
        self.add_vectors(&mut document, &fields.next().flatten().context("its vectors are missing")?)?;
        for (place, bytes) in fields.enumerate() {
            match (self.manifest.name_at(place), bytes.as_deref()) {
                (None, None) | (_, Some([])) => {}
                (Some(name), Some(bytes)) => _ = document.attributes.insert(name.to_owned(), value(bytes)?),
                (Some(name), None) => {
                    bail!("it withholds {name:?}, which the package says that it discloses")
                }
                (None, Some(_)) => bail!("it has an attribute that the package doesn't name"),
            }
        }
        let document = self.schema.validate_document(document)?;
        ensure!(self.scope.contains(&document), "it is not in the package's scope");
        Ok(document)
    }

    fn add_vectors(&self, document: &mut Document, bytes: &[u8]) -> Result<()> {
        let ([count, words @ ..], []) = bytes.as_chunks::<4>() else { bail!("its vectors are malformed") };
        let (spans, numbers) = words
            .split_at_checked(2 * u32::from_le_bytes(*count) as usize)
            .context("its passages are malformed")?;
        let vector = |numbers: &[[u8; 4]]| Vec::from_iter(numbers.iter().copied().map(f32::from_le_bytes));
        if spans.is_empty() {
            document.vector = (!numbers.is_empty()).then(|| vector(numbers));
            return Ok(());
        }
        let vectors =
            numbers.chunks(self.schema.dimensions.context("the collection has no vectors")? as usize);
        ensure!(2 * vectors.len() == spans.len(), "its passages are malformed");
        for (span, numbers) in spans.as_chunks::<2>().0.iter().zip(vectors) {
            let [start, end] = span.map(u32::from_le_bytes);
            document.passages.push(Passage { start, end, vector: vector(numbers) });
        }
        Ok(())
    }

    fn edit(&self, place: u8, field: Field) -> Result<Option<Arc<Edit>>> {
        let name = self
            .manifest
            .name_at(place.into())
            .context("it patches an attribute that the package doesn't name")?;
        let Some(bytes) = field.into_bytes() else { return Ok(None) };
        let edit = Edit::new([(name.to_owned(), operation(&bytes)?)].into());
        Ok(Some(Arc::new(self.schema.validate_edit(&edit)?)))
    }
}

fn operation(bytes: &[u8]) -> Result<Operation> {
    Ok(match bytes {
        [b's', rest @ ..] => Operation::Set(value(rest)?),
        [b'u'] => Operation::Unset,
        [b'a', rest @ ..] => match length(rest).and_then(|(count, rest)| Ok((count, value(rest)?)))? {
            (count, Value::Keywords(mut remove)) if count <= remove.len() => {
                Operation::Amend { add: remove.split_off(count), remove }
            }
            _ => bail!("a patch of a list is malformed"),
        },
        _ => bail!("a patch is malformed"),
    })
}

fn value(bytes: &[u8]) -> Result<Value> {
    Ok(match bytes {
        [b'k', text @ ..] => Value::Keyword(str::from_utf8(text)?.to_owned()),
        [b'i', number @ ..] => Value::Integer(i64::from_le_bytes(number.try_into()?)),
        [b'b', flag @ 0..=1] => Value::Boolean(*flag == 1),
        [b'l', list @ ..] => {
            let (mut list, mut words) = (list, Vec::new());
            while !list.is_empty() {
                let (length, rest) = length(list)?;
                let word;
                (word, list) = rest.split_at_checked(length).context("a list is cut short")?;
                words.push(str::from_utf8(word)?.to_owned());
            }
            Value::Keywords(words)
        }
        _ => bail!("a value is malformed"),
    })
}

fn length(bytes: &[u8]) -> Result<(usize, &[u8])> {
    let (length, rest) = bytes.split_first_chunk().context("a length is cut short")?;
    Ok((u64::from_le_bytes(*length).try_into()?, rest))
}
