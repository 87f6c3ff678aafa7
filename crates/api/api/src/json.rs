//! Strict parsing of JSON, with error messages that say where the problem is.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fmt;
use std::marker::PhantomData;
use std::time::Duration;

use serde::de::{DeserializeOwned, Error as _, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tideline_model::{Error, Result};

/// Error messages are shortened to this, because they quote the input, which may be a single string
/// of 64 MiB.
const MAX_QUOTED_CHARS: usize = 400;
const MAX_LABEL_BYTES: usize = 1024;
/// No spelling is suggested for a longer name. Comparing two names takes time by the product of
/// their lengths, and a client can choose both.
const MAX_MISSPELT_BYTES: usize = 256;

/// Parses a request's body. `serde_json` limits nesting to 128 levels.
pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    serde_json::from_slice(body).map_err(|fault| {
        // Tracking the path costs an allocation for each key, so it is done only in a second pass
        // over a body that has failed.
        let tracked =
            serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(body));
        let path = tracked.err().map(|fault| fault.path().to_string());
        let path = path.filter(|path| path != "." && path != "?").unwrap_or_else(|| "body".to_owned());
        let message = shortened(fault.to_string());
        let hint = spelling_hint(&message).unwrap_or_default();
        Error::invalid(message + &hint).within(shortened(path))
    })
}

fn shortened(mut text: String) -> String {
    if let Some((end, _)) = text.char_indices().nth(MAX_QUOTED_CHARS) {
        text.replace_range(end.., "...");
    }
    text
}

/// Suggests a spelling for an unknown field. It takes the candidates from serde's message, which
/// has the form "unknown field `a`, expected one of `b`, `c`".
fn spelling_hint(message: &str) -> Option<String> {
    let mut quoted = message.strip_prefix("unknown ")?.split('`').skip(1).step_by(2);
    Some(format!("; did you mean `{}`?", nearest(quoted.next()?, quoted)?))
}

/// The valid name that `wrong` was probably meant to be, if one is similar enough.
pub fn nearest<'a>(wrong: &str, valid: impl IntoIterator<Item = &'a str>) -> Option<&'a str> {
    if wrong.len() > MAX_MISSPELT_BYTES {
        return None;
    }
    let wrong = wrong.to_lowercase();
    let likeness = valid.into_iter().map(|name| (strsim::jaro_winkler(&wrong, name), name));
    likeness.filter(|(likeness, _)| *likeness > 0.7).max_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, name)| name)
}

/// Checks a name that a client chose, such as an idempotency key. An empty one is refused, because
/// it most likely comes from an unset variable.
pub fn check_label(field: &str, label: Option<&str>) -> Result<()> {
    if label.is_none_or(|label| (1..=MAX_LABEL_BYTES).contains(&label.len())) {
        return Ok(());
    }
    Err(Error::invalid(format!("{field}: must be 1 to {MAX_LABEL_BYTES} bytes")))
}

/// Converts a request's `timeout_ms`. Zero is refused, because no request could meet it.
pub fn check_timeout(timeout_ms: Option<u32>) -> Result<Option<Duration>> {
    match timeout_ms {
        Some(0) => Err(Error::invalid("timeout_ms: must be at least 1")),
        ms => Ok(ms.map(|ms| Duration::from_millis(ms.into()))),
    }
}

/// Reads an optional field that is there. Unlike serde's own way, it doesn't take null for a missing field.
pub(crate) fn present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    input: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(input).map(Some)
}

/// Implements `Serialize` and `Deserialize` for a type that derives them with `remote = "Self"`, so
/// that it can be read only from a JSON object. By default serde would also accept an array such as
/// `["a", 3]` as a struct's fields, and would report a second key beside an enum's as a syntax
/// error.
macro_rules! object {
    ($name:ty) => {
        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, output: S) -> std::result::Result<S::Ok, S::Error> {
                <$name>::serialize(self, output)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(input: D) -> std::result::Result<Self, D::Error> {
                use serde::de::{Error, MapAccess, Visitor, value::MapAccessDeserializer};
                struct Object;

                impl<'de> Visitor<'de> for Object {
                    type Value = $name;

                    fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                        f.write_str("an object")
                    }

                    fn visit_map<A: MapAccess<'de>>(
                        self,
                        mut map: A,
                    ) -> std::result::Result<$name, A::Error> {
                        let value = <$name>::deserialize(MapAccessDeserializer::new(&mut map))?;
                        match map.next_key::<String>()? {
                            Some(_) => Err(A::Error::custom("this object takes exactly one key")),
                            None => Ok(value),
                        }
                    }
                }

                input.deserialize_map(Object)
            }
        }
    };
}
pub(crate) use object;

/// A JSON object whose keys are names that the user chose. A repeated key is refused, because JSON
/// parsers disagree about which of the two counts.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct UniqueMap<V>(pub BTreeMap<String, V>);

impl<V> UniqueMap<V> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<V> Default for UniqueMap<V> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for UniqueMap<V> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_map(Entries(PhantomData))
    }
}

struct Entries<V>(PhantomData<V>);

impl<'de, V: Deserialize<'de>> Visitor<'de> for Entries<V> {
    type Value = UniqueMap<V>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        let mut entries = BTreeMap::new();
        while let Some(name) = map.next_key::<String>()? {
            match entries.entry(name) {
                Entry::Vacant(entry) => entry.insert(map.next_value()?),
                Entry::Occupied(entry) => {
                    return Err(A::Error::custom(format!("duplicate field `{}`", entry.key())));
                }
            };
        }
        Ok(UniqueMap(entries))
    }
}
