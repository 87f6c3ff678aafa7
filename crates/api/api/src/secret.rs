//! The secret of an API key, in a type that keeps it out of logs.

use std::borrow::Cow;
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

    /// Whether it has the form of a JSON Web Token, and not that of an API key.
    pub fn is_token(&self) -> bool {
        self.0.contains('.')
    }

    pub fn expose(&self) -> &str {
        &self.0
    }

    /// Replaces every secret in `text`. Use it before logging anything that a client sent, in case
    /// it put its key in the wrong place.
    pub fn redact(text: &str) -> String {
        const DIGITS: usize = 2 * size_of::<Digest>();
        let text = without_tokens(text);
        let mut pieces = text.split(PREFIX);
        let start = pieces.next().unwrap_or_default().to_owned();
        pieces.fold(start, |kept, piece| match piece.split_at_checked(DIGITS) {
            Some((digits, rest)) if digits.parse::<Digest>().is_ok() => kept + "[secret]" + rest,
            _ => kept + PREFIX + piece,
        })
    }
}

/// Replaces the signature of each JSON Web Token, without which it is of no use. Its header and its claims are JSON
/// objects, which begin alike in base64.
fn without_tokens(text: &str) -> String {
    const OBJECT: &str = "eyJ";
    let is_base64 = |it: char| it.is_ascii_alphanumeric() || "-_".contains(it);
    let mut parts = Vec::from_iter(text.split('.').map(Cow::from));
    for place in 2..parts.len() {
        if parts[place - 2].contains(OBJECT) && parts[place - 1].starts_with(OBJECT) {
            parts[place] = format!("[secret]{}", parts[place].trim_start_matches(is_base64)).into();
        }
    }
    parts.join(".")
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
