//! The JSON of an attribute's value.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tideline_model::Value;
use utoipa::ToSchema;

/// The value of an attribute. Keywords, dates and texts are all strings in JSON, and the
/// collection's schema says which type an attribute has.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
#[serde(untagged)]
pub enum Attribute {
    Keyword(String),
    Integer(i64),
    Boolean(bool),
    Keywords(Vec<String>),
}

/// Converts each value of a map of attributes, between its JSON form and the model's.
pub(crate) fn converted<A, B: From<A>>(attributes: BTreeMap<String, A>) -> BTreeMap<String, B> {
    attributes.into_iter().map(|(name, value)| (name, value.into())).collect()
}

impl From<Value> for Attribute {
    fn from(value: Value) -> Self {
        match value {
            Value::Keyword(word) | Value::Text(word) => Self::Keyword(word),
            Value::Date(date) => Self::Keyword(date.to_string()),
            Value::Keywords(words) => Self::Keywords(words),
            Value::Integer(number) => Self::Integer(number),
            Value::Boolean(flag) => Self::Boolean(flag),
        }
    }
}

impl From<Attribute> for Value {
    fn from(attribute: Attribute) -> Self {
        match attribute {
            Attribute::Keyword(word) => Self::Keyword(word),
            Attribute::Keywords(words) => Self::Keywords(words),
            Attribute::Integer(number) => Self::Integer(number),
            Attribute::Boolean(flag) => Self::Boolean(flag),
        }
    }
}

/// This is written by hand because serde's untagged enums buffer their input, and can't say what
/// was wrong with it.
impl<'de> Deserialize<'de> for Attribute {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(AnyKind)
    }
}

struct AnyKind;

impl<'de> Visitor<'de> for AnyKind {
    type Value = Attribute;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a string, a list of strings, a signed 64-bit integer or a boolean")
    }

    fn visit_str<E: Error>(self, word: &str) -> Result<Attribute, E> {
        Ok(Attribute::Keyword(word.to_owned()))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Attribute, E> {
        Ok(Attribute::Integer(number))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Attribute, E> {
        let too_large = |_| E::invalid_value(serde::de::Unexpected::Unsigned(number), &self);
        number.try_into().map(Attribute::Integer).map_err(too_large)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Attribute, A::Error> {
        let mut words = Vec::new();
        while let Some(word) = list.next_element()? {
            // Validation checks this limit too, but that would be too late: an empty string takes
            // eight times as much memory as its JSON.
            if words.len() == Value::MAX_KEYWORDS {
                return Err(A::Error::custom(format_args!("a list holds {} keywords at most", words.len())));
            }
            words.push(word);
        }
        Ok(Attribute::Keywords(words))
    }

    fn visit_bool<E: Error>(self, flag: bool) -> Result<Attribute, E> {
        Ok(Attribute::Boolean(flag))
    }
}
