use anyhow::{Context, Result, anyhow, bail, ensure};
use serde_json::{Value, from_value};
use tideline_api::{Attribute, Vector, nearest};
use tideline_model::{DocId, Document, Schema};

use super::Record;

/// Which field of a record is what. Attributes stand beside these, or in an object `attributes`.
/// Any other field is an error, unless it is `ignored`: a misspelt `privileged` must not vanish.
#[derive(Clone, Debug)]
pub struct Fields {
    pub id: String,
    pub text: String,
    pub vector: String,
    pub ignored: Vec<String>,
}

impl Fields {
    pub(super) fn document(&self, mut record: Record, schema: &Schema) -> Result<Document> {
        record.retain(|name, value| !value.is_null() && !self.ignored.contains(name));
        let id = match record.remove(&self.id) {
            Some(Value::String(id)) => id,
            Some(Value::Number(id)) if !id.is_f64() => id.to_string(),
            Some(_) => bail!("{}: an id is a string or an integer", self.id),
            None => bail!("it has no `{}`; --id-field names the field that holds the id", self.id),
        };
        let text = record.remove(&self.text).map(from_value::<String>).transpose();
        let vector = record.remove(&self.vector).map(from_value::<Vector>).transpose();
        let mut document = Document {
            id: DocId::from(id.as_str()),
            text: text.with_context(|| self.text.clone())?.unwrap_or_default(),
            vector: vector.with_context(|| self.vector.clone())?.map(Vec::from),
            ..Document::default()
        };
        let nested = match record.get_mut("attributes") {
            Some(Value::Object(nested)) => std::mem::take(nested),
            _ => Default::default(),
        };
        record.retain(|name, value| !(name == "attributes" && value.is_object()));
        for (name, value) in record.into_iter().chain(nested).filter(|(_, value)| !value.is_null()) {
            ensure!(schema.attributes.contains_key(&name), self.unknown(&name, schema));
            let value = from_value::<Attribute>(value).with_context(|| name.clone())?;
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
            "the collection has no attribute {name:?}{}; create the collection with an --attribute for it, \
             or name it in --text-field, --vector-field or --ignore",
            guess.unwrap_or_default()
        )
    }
}
