//! Encodes a vector as one run of little-endian bytes, which is many times faster than a number at a time.
//! Use it as `#[serde(with = "tideline_codec::floats")]`.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<S: Serializer>(vector: &[f32], output: S) -> Result<S::Ok, S::Error> {
    let bytes: Vec<[u8; 4]> = vector.iter().map(|number| number.to_le_bytes()).collect();
    output.serialize_bytes(bytes.as_flattened())
}

pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<f32>, D::Error> {
    input.deserialize_bytes(FloatsVisitor)
}

/// The same for an `Option<Vec<f32>>`.
pub mod optional {
    use super::*;

    #[derive(Serialize)]
    struct Borrowed<'a>(#[serde(with = "super")] &'a [f32]);

    #[derive(Deserialize)]
    struct Owned(#[serde(with = "super")] Vec<f32>);

    pub fn serialize<S: Serializer>(vector: &Option<Vec<f32>>, output: S) -> Result<S::Ok, S::Error> {
        vector.as_deref().map(Borrowed).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Vec<f32>>, D::Error> {
        Ok(Option::<Owned>::deserialize(input)?.map(|owned| owned.0))
    }
}

struct FloatsVisitor;

impl<'de> Visitor<'de> for FloatsVisitor {
    type Value = Vec<f32>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("four bytes for each number of a vector")
    }

    fn visit_bytes<E: Error>(self, bytes: &[u8]) -> Result<Vec<f32>, E> {
        let (numbers, []) = bytes.as_chunks() else { return Err(E::invalid_length(bytes.len(), &self)) };
        Ok(numbers.iter().copied().map(f32::from_le_bytes).collect())
    }

    /// Format 1 has a list of numbers.
    fn visit_seq<A: SeqAccess<'de>>(self, mut numbers: A) -> Result<Vec<f32>, A::Error> {
        std::iter::from_fn(|| numbers.next_element().transpose()).collect()
    }
}
