//! The values of attributes, and how the strings that JSON brings get their types.

use serde::{Deserialize, Serialize};

use crate::validate::within_limits;
use crate::{AttributeKind, Date, Error, ErrorCode, Result, Schema};

/// JSON can't tell a keyword from a date or a text, so every string arrives as a `Keyword`, and
/// [`Schema::validate_value`] gives it the type of its attribute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Keyword(String),
    Integer(i64),
    Boolean(bool),
    /// In order and with its duplicates. Once it is admitted, it is not empty.
    Keywords(Vec<String>),
    Date(Date),
    Text(String),
}

impl Value {
    pub const MAX_KEYWORDS: usize = 65_536;
    /// A keyword may be as long as a write, so the values that a sort or one facet returns have a limit.
    pub const MAX_RETURNED_BYTES: usize = 128 << 20;

    pub fn kind(&self) -> AttributeKind {
        match self {
            Value::Keyword(_) => AttributeKind::Keyword,
            Value::Integer(_) => AttributeKind::Integer,
            Value::Boolean(_) => AttributeKind::Boolean,
            Value::Keywords(_) => AttributeKind::Keywords,
            Value::Date(_) => AttributeKind::Date,
            Value::Text(_) => AttributeKind::Text,
        }
    }

    /// What filters and facets look at: each keyword of a list, or else the value itself.
    pub fn members(&self) -> Vec<Value> {
        match self {
            Value::Keywords(words) => words.iter().cloned().map(Value::Keyword).collect(),
            single => vec![single.clone()],
        }
    }

    /// As a client reads it back from JSON.
    pub fn as_returned(&self) -> Value {
        match self {
            Value::Date(date) => Value::Keyword(date.to_string()),
            Value::Text(text) => Value::Keyword(text.clone()),
            other => other.clone(),
        }
    }

    /// About what it takes in memory.
    pub fn bytes(&self) -> usize {
        match self {
            Value::Keyword(text) | Value::Text(text) => text.len(),
            Value::Keywords(words) => words.iter().map(|word| size_of::<String>() + word.len()).sum(),
            Value::Integer(_) | Value::Boolean(_) | Value::Date(_) => size_of::<i64>(),
        }
    }

    /// Frozen, since segments store it: bytes that sort as the values of one kind do. Lists and
    /// texts have no order, so each of those kinds has a single key.
    pub fn key(&self) -> Vec<u8> {
        let ordered = |number: i64| (number ^ i64::MIN).to_be_bytes();
        match self {
            Value::Keyword(word) => Self::key_of_keyword(word),
            Value::Integer(number) => [&b"i"[..], &ordered(*number)].concat(),
            Value::Boolean(flag) => vec![b'b', u8::from(*flag)],
            Value::Date(date) => [&b"d"[..], &ordered(date.milliseconds())].concat(),
            Value::Keywords(_) => vec![b'l'],
            Value::Text(_) => vec![b't'],
        }
    }

    /// The keyword, integer, boolean or date whose [`Self::key`] this is.
    pub fn of_key(key: &[u8]) -> Option<Value> {
        let number = |bytes: &[u8]| Some(i64::from_be_bytes(bytes.try_into().ok()?) ^ i64::MIN);
        match key.split_first()? {
            (b'i', bytes) => number(bytes).map(Value::Integer),
            (b'd', bytes) => Date::try_from(number(bytes)?).ok().map(Value::Date),
            (b'b', &[flag]) => Some(Value::Boolean(flag != 0)),
            _ => Self::keyword_of_key(key).map(|word| Value::Keyword(word.to_owned())),
        }
    }

    pub fn key_of_keyword(word: &str) -> Vec<u8> {
        [b"k", word.as_bytes()].concat()
    }

    /// The keyword whose [`Self::key`] this is.
    pub fn keyword_of_key(key: &[u8]) -> Option<&str> {
        str::from_utf8(key.strip_prefix(b"k")?).ok()
    }

    /// Frozen: what digests are made of. A date and a text count as the strings that they are
    /// returned as, so the hash chain of an archive can be checked without its schema.
    pub(crate) fn tagged(&self) -> Vec<u8> {
        match self {
            Value::Keyword(text) | Value::Text(text) => [b"k", text.as_bytes()].concat(),
            Value::Integer(number) => [&b"i"[..], &number.to_le_bytes()].concat(),
            Value::Boolean(flag) => vec![b'b', u8::from(*flag)],
            Value::Date(date) => format!("k{date}").into_bytes(),
            Value::Keywords(words) => {
                let mut bytes = vec![b'l'];
                for word in words {
                    bytes.extend((word.len() as u64).to_le_bytes());
                    bytes.extend(word.as_bytes());
                }
                bytes
            }
        }
    }
}

impl Error {
    /// For values beyond [`Value::MAX_RETURNED_BYTES`]. `field` is the field that says how many are wanted.
    pub fn too_many_values(field: &str) -> Self {
        let mib = Value::MAX_RETURNED_BYTES >> 20;
        Self::new(
            ErrorCode::TooLarge,
            format!("the values to return take over {mib} MiB; make `{field}` smaller"),
        )
    }
}

impl Schema {
    /// The value as the attribute `name` holds it. An empty list is no value.
    pub fn validate_value(&self, name: &str, value: Value) -> Result<Option<Value>> {
        let value = match (self.kind_of(name)?, value) {
            (AttributeKind::Date, Value::Keyword(text)) => {
                Value::Date(Date::parse(&text).map_err(|error| error.within(format_args!("{name:?}")))?)
            }
            (AttributeKind::Text, Value::Keyword(text)) => Value::Text(text),
            (declared, value) if declared != value.kind() => return Err(mismatch(name, declared, &value)),
            (_, value) => value,
        };
        if let Value::Keywords(words) = &value {
            within_limits(&format!("the length of {name:?}"), words.len(), 0, Value::MAX_KEYWORDS)?;
            if words.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(value))
    }
}

pub(crate) fn mismatch(name: &str, declared: AttributeKind, given: &Value) -> Error {
    Error::invalid(format!("{name:?} holds {}, not {}", declared.plural(), given.kind().plural()))
}

impl AttributeKind {
    pub(crate) fn plural(self) -> &'static str {
        match self {
            AttributeKind::Keyword => "keywords",
            AttributeKind::Integer => "integers",
            AttributeKind::Boolean => "booleans",
            AttributeKind::Keywords => "lists of keywords",
            AttributeKind::Date => "dates",
            AttributeKind::Text => "texts",
        }
    }
}
