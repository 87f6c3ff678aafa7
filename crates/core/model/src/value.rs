//! The values of attributes, and how the strings that arrive in JSON get their types.

use serde::{Deserialize, Serialize};

use crate::{AttributeKind, Date, Error, ErrorCode};

/// The value of an attribute. JSON can't distinguish a keyword from a date or a text, so every
/// string arrives as a `Keyword`, and [`Schema::validate_value`] then gives it the type of its
/// attribute.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    Keyword(String),
    Integer(i64),
    Boolean(bool),
    /// A list of keywords, which keeps its order and its duplicates. After validation it is never
    /// empty.
    Keywords(Vec<String>),
    Date(Date),
    Text(String),
}

impl Value {
    pub const MAX_KEYWORDS: usize = 65_536;
    /// The limit on the total size of the values that a sort or one facet returns. It is needed
    /// because a single keyword may be as long as a whole write.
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

    /// The values that filters and facets look at: each keyword of a list, or else the value
    /// itself.
    pub fn members(&self) -> Vec<Value> {
        match self {
            Value::Keywords(words) => words.iter().cloned().map(Value::Keyword).collect(),
            single => vec![single.clone()],
        }
    }

    /// The value as a client reads it back from JSON, where dates and texts are plain strings.
    pub fn as_returned(&self) -> Value {
        match self {
            Value::Date(date) => Value::Keyword(date.to_string()),
            Value::Text(text) => Value::Keyword(text.clone()),
            other => other.clone(),
        }
    }

    /// About how much memory the value takes.
    pub fn bytes(&self) -> usize {
        match self {
            Value::Keyword(text) | Value::Text(text) => text.len(),
            Value::Keywords(words) => words.iter().map(|word| size_of::<String>() + word.len()).sum(),
            Value::Integer(_) | Value::Boolean(_) | Value::Date(_) => size_of::<i64>(),
        }
    }

    /// Encodes the value as the key under which a column lists it. The keys of one type sort in the
    /// same order as their values. Lists and texts have no order, so each of those types has a
    /// single key. Segments store these keys, so the encoding must never change.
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

    /// Decodes the [`Self::key`] of a keyword, an integer, a boolean or a date.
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

    /// Decodes the [`Self::key`] of a keyword without copying it.
    pub fn keyword_of_key(key: &[u8]) -> Option<&str> {
        str::from_utf8(key.strip_prefix(b"k")?).ok()
    }

    /// The bytes that digests are computed from, which must never change. A date or a text counts
    /// as the string that clients get, so an archive's hash chain can be checked without its
    /// schema.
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
    /// The error for a result above [`Value::MAX_RETURNED_BYTES`]. `field` names the part of the
    /// request that says how many values are wanted.
    pub fn too_many_values(field: &str) -> Self {
        let mib = Value::MAX_RETURNED_BYTES >> 20;
        Self::new(
            ErrorCode::TooLarge,
            format!("the values to return take over {mib} MiB; make `{field}` smaller"),
        )
    }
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
