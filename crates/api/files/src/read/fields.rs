use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, from_value};
use tideline_api::{Attribute, Vector, nearest};
use tideline_model::{AttributeKind, DocId, Document, Schema};

use super::{DateOrder, Record, cells};

/// The largest integer up to which a 64-bit float holds every integer.
const MAX_EXACT_FLOAT: f64 = (1u64 << 53) as f64;

/// Which field of a record is what. Attributes stand beside these, or in an object `attributes`.
/// Any other field is an error, unless it is `ignored`: a misspelt `privileged` must not vanish.
#[derive(Clone, Debug)]
pub struct Fields {
    pub id: String,
    pub text: String,
    pub vector: String,
    pub ignored: Vec<String>,
    /// The attribute that each of these fields goes into.
    pub renamed: BTreeMap<String, String>,
    /// Attributes that every document gets, such as the custodian of a mailbox.
    pub constants: BTreeMap<String, String>,
}

/// A record whose attributes have yet to be given their types.
pub(super) struct Untyped {
    pub id: String,
    pub text: String,
    pub vector: Option<Vec<f32>>,
    pub attributes: Vec<(String, Raw)>,
}

pub(super) enum Raw {
    /// From a format that has types of its own.
    Json(Value),
    /// A cell of a DAT or CSV file, which is parsed according to the kind of its attribute.
    Cell(String),
}

impl Fields {
    /// Separates the id, the text and the vector from the attributes.
    pub(super) fn split_record(&self, mut record: Record, has_cells: bool) -> Result<Untyped> {
        record.retain(|name, value| !value.is_null() && !self.ignored.contains(name));
        let id = match record.remove(&self.id) {
            Some(Value::String(id)) => id,
            Some(Value::Number(id)) if !id.is_f64() => id.to_string(),
            Some(_) => bail!("{}: an id is a string or an integer", self.id),
            None => bail!("it has no `{}`; --id-field names the field that holds the id", self.id),
        };
        let text = record.remove(&self.text).map(from_value::<String>).transpose();
        let text = text.with_context(|| self.text.clone())?.unwrap_or_default();
        let vector = record.remove(&self.vector).map(|value| match value {
            Value::String(cell) if has_cells && cell.starts_with('[') => {
                serde_json::from_str::<Vector>(&cell)
            }
            value => from_value::<Vector>(value),
        });
        let vector = vector.transpose().with_context(|| self.vector.clone())?.map(Vec::from);
        let nested = match record.get_mut("attributes") {
            Some(Value::Object(nested)) => std::mem::take(nested),
            _ => Default::default(),
        };
        record.retain(|name, value| !(name == "attributes" && value.is_object()));
        let given = record.into_iter().chain(nested);
        let given = given.filter(|(name, value)| !value.is_null() && !self.ignored.contains(name));
        let given = given.map(|(name, value)| {
            let raw = match value {
                Value::String(cell) if has_cells => Raw::Cell(cell),
                value => Raw::Json(value),
            };
            (self.renamed.get(&name).cloned().unwrap_or(name), raw)
        });
        let constants = self.constants.iter().map(|(name, cell)| (name.clone(), Raw::Cell(cell.clone())));
        Ok(Untyped { id, text, vector, attributes: given.chain(constants).collect() })
    }

    pub(super) fn document(
        &self,
        untyped: Untyped,
        schema: &Schema,
        order: Option<DateOrder>,
    ) -> Result<Document> {
        let Untyped { id, text, vector, attributes } = untyped;
        let mut document = Document { id: DocId::from(id.as_str()), text, vector, ..Document::default() };
        for (name, raw) in attributes {
            let &kind = schema.attributes.get(&name).ok_or_else(|| self.unknown(&name, schema))?;
            let Some(value) = raw.typed(kind, order).with_context(|| name.clone())? else { continue };
            let earlier = document.attributes.insert(name.clone(), value.into());
            ensure!(earlier.is_none(), "{name}: it is given twice");
        }
        Ok(document)
    }

    fn unknown(&self, name: &str, schema: &Schema) -> anyhow::Error {
        let known = [&self.text, &self.vector].into_iter().chain(schema.attributes.keys());
        let guess =
            nearest(name, known.map(String::as_str)).map(|guess| format!(" (did you mean `{guess}`?)"));
        anyhow!(
            "the collection has no attribute {name:?}{}; --create adds it, \
             or name it in --rename, --text-field, --vector-field or --ignore",
            guess.unwrap_or_default()
        )
    }
}

impl Untyped {
    /// With the row of a .npy file, if there is one.
    pub fn with_vector(self, row: Option<Vec<f32>>) -> Result<Self> {
        ensure!(row.is_none() || self.vector.is_none(), "it has a vector of its own, beside the .npy file's");
        Ok(Self { vector: row.or(self.vector), ..self })
    }
}

impl Raw {
    /// `None` for a cell that stands for no value.
    fn typed(self, kind: AttributeKind, order: Option<DateOrder>) -> Result<Option<Attribute>> {
        match self {
            Raw::Cell(cell) => cells::parse(&cell, kind, order),
            Raw::Json(value) => match whole_number(&value) {
                Some(number) => Ok(Some(Attribute::Integer(number))),
                None => Ok(Some(from_value(value)?)),
            },
        }
    }
}

/// Also accepts a float that stands for exactly one integer, because pandas stores a column of
/// integers as floats if it has a null.
pub(super) fn whole_number(value: &Value) -> Option<i64> {
    let is_whole = |number: &f64| number.fract() == 0.0 && number.abs() < MAX_EXACT_FLOAT;
    value.as_i64().or_else(|| value.as_f64().filter(is_whole).map(|number| number as i64))
}
