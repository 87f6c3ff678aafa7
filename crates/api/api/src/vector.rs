//! The two JSON forms of a vector: an array of numbers, and a string of base64.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tideline_model::Schema;
use utoipa::ToSchema;

const MAX_COMPONENTS: usize = Schema::MAX_DIMENSIONS as usize;

/// A vector, in either of the two forms that JSON may give it.
#[derive(Clone, Debug, PartialEq, ToSchema)]
#[serde(untagged)]
pub enum Vector {
    /// An array of numbers. Each is read as the nearest f64, and then rounded to f32.
    Numbers(Vec<f32>),
    /// The components as little-endian f32, encoded in base64.
    #[schema(value_type = String)]
    Packed(Vec<f32>),
}

impl From<Vector> for Vec<f32> {
    fn from((Vector::Numbers(components) | Vector::Packed(components)): Vector) -> Self {
        components
    }
}

/// The error for a `sentence` that has not been replaced by its vector.
pub(crate) fn misplaced_sentence(is_beside_vector: bool) -> tideline_model::Error {
    let why = if is_beside_vector { "give it or `vector`, not both" } else { "only a vector can stand here" };
    tideline_model::Error::invalid(why).within("sentence")
}

impl Serialize for Vector {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        match self {
            // Each is written as an f64, because the shortest decimal of an f32 does not always
            // give the same f32 when it is read through f64.
            Vector::Numbers(components) => output.collect_seq(components.iter().map(|&x| f64::from(x))),
            Vector::Packed(components) => {
                let bytes: Vec<[u8; 4]> = components.iter().map(|x| x.to_le_bytes()).collect();
                output.serialize_str(&STANDARD.encode(bytes.as_flattened()))
            }
        }
    }
}

impl<'de> Deserialize<'de> for Vector {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_any(EitherForm)
    }
}

struct EitherForm;

impl<'de> Visitor<'de> for EitherForm {
    type Value = Vector;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an array of numbers or a base64 string of little-endian f32")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut numbers: A) -> Result<Vector, A::Error> {
        let mut components = Vec::new();
        while let Some(number) = numbers.next_element::<f64>()? {
            if components.len() == MAX_COMPONENTS {
                return Err(A::Error::custom(format!("a vector has at most {MAX_COMPONENTS} components")));
            }
            components.push(number as f32);
        }
        Ok(Vector::Numbers(components))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Vector, E> {
        let bytes = STANDARD.decode(text).map_err(|fault| E::custom(format!("bad base64 ({fault})")))?;
        match bytes.as_chunks() {
            (words, []) => Ok(Vector::Packed(words.iter().map(|&word| f32::from_le_bytes(word)).collect())),
            _ => Err(E::custom(format!("{} bytes are not a whole number of f32", bytes.len()))),
        }
    }
}
