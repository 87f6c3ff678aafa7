//! A score's bits in JSON. Clients compare and page by these, since a decimal number might be
//! rounded on the way.

use std::fmt;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tideline_model::Score;
use utoipa::ToSchema;

/// The bits of a score, which is an f32, as 8 hex digits.
#[derive(Clone, Copy, Debug, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{8}$", example = "3f800000")]
pub struct ScoreBits(pub Score);

impl ScoreBits {
    pub(crate) fn digits(self) -> [u8; 8] {
        std::array::from_fn(|place| b"0123456789abcdef"[(self.0.bits() >> (28 - 4 * place)) as usize % 16])
    }
}

impl Serialize for ScoreBits {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(str::from_utf8(&self.digits()).expect("digits are ASCII"))
    }
}

impl<'de> Deserialize<'de> for ScoreBits {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_str(HexDigits)
    }
}

struct HexDigits;

impl Visitor<'_> for HexDigits {
    type Value = ScoreBits;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("8 hex digits")
    }

    fn visit_str<E: Error>(self, hex: &str) -> Result<ScoreBits, E> {
        let bits = u32::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 8 && !hex.starts_with('+'));
        let bits = bits.ok_or_else(|| E::invalid_value(Unexpected::Str(hex), &self))?;
        Score::try_from(bits).map(ScoreBits).map_err(E::custom)
    }
}
