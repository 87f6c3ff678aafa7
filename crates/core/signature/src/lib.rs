//! Signs and verifies receipts and archives, with Ed25519 (RFC 8032) over a 32-byte digest. Keys
//! and signatures are written in lowercase hex.

use std::fmt;
use std::str::FromStr;

use ed25519_dalek::{Signature, Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, Result};

/// A signing key. It deliberately has no `Debug` and no serde form, so that it can't end up in a
/// log.
pub struct SecretKey(SigningKey);

/// An Ed25519 public key, which verifies signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "serde_bytes")] [u8; 32]);

impl SecretKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub fn sign(&self, message: Digest) -> String {
        hex::encode(self.0.sign(&message.0).to_bytes())
    }
}

/// Checks that the public key `signer` made this signature of `message`, and returns that key. The
/// caller must decide whether to trust the key.
pub fn check(message: Digest, signer: &str, signature: &str) -> Result<PublicKey> {
    let verified = || {
        let key = from_hex(signer)?;
        let signature = Signature::from_bytes(&from_hex(signature)?);
        VerifyingKey::from_bytes(&key).ok()?.verify_strict(&message.0, &signature).ok()?;
        Some(PublicKey(key))
    };
    verified().ok_or_else(|| Error::invalid("the signature does not match, so it has been altered"))
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl FromStr for PublicKey {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        from_hex(text).map(Self).ok_or_else(|| Error::invalid("a public key is 64 lowercase hex digits"))
    }
}

/// Accepts only lowercase hex, so that no character of a signed statement can be changed without
/// notice.
fn from_hex<const N: usize>(text: &str) -> Option<[u8; N]> {
    let mut bytes = [0; N];
    hex::decode_to_slice(text, &mut bytes).ok()?;
    (!text.bytes().any(|digit| digit.is_ascii_uppercase())).then_some(bytes)
}
