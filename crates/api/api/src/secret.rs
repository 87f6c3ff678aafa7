//! The secret of an API key, in a type that keeps it out of logs.

use std::convert::Infallible;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tideline_model::Digest;

/// Every secret begins with this, so that tools which scan source code and logs can recognize one.
const PREFIX: &str = "tideline_";

/// The secret of an API key. It has no `Display`, and its `Debug` hides it, so only
/// [`Self::expose`] reveals it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    pub fn generate() -> Self {
        Self(format!("{PREFIX}{}", Digest(rand::random())))
    }

    pub fn hash(&self) -> Digest {
        Digest::of(self.0.as_bytes())
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Replaces every secret in `text`. Use it before logging anything that a client sent, in case
    /// it put its key in the wrong place.
    pub fn redact(text: &str) -> String {
        const DIGITS: usize = 2 * size_of::<Digest>();
        let mut pieces = text.split(PREFIX);
        let start = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(start, |kept, piece| match piece.split_at_checked(DIGITS) {
            Some((digits, rest)) if digits.parse::<Digest>().is_ok() => kept + "[secret]" + rest,
            _ => kept + PREFIX + piece,
        })
    }
}

impl FromStr for Secret {
    type Err = Infallible;

    fn from_str(text: &str) -> Result<Self, Infallible> {
        Ok(Self(text.trim().to_owned()))
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("[secret]")
    }
}
