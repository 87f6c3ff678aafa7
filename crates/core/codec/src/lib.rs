//! How values become bytes, on the disk and between nodes. `docs/explanation/formats.md` says how to change a type.
//!
//! The encoding is MessagePack in which every field and variant is tagged with its name. A reader skips a field
//! that it doesn't know, and takes the default for one that is absent, so types can grow.
//! Stored values begin with the version of their format: see [`stored`].

pub mod floats;
pub mod incremental;
pub mod stored;
pub mod v1;

use serde::Serialize;
use serde::de::DeserializeOwned;

/// Why bytes could not be decoded.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

impl DecodeError {
    fn new(cause: impl ToString) -> Self {
        Self(cause.to_string())
    }
}

pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    append(value, &mut bytes);
    bytes
}

/// Most messages fit in this, and so are allocated once.
const USUAL_BYTES: usize = 256;

fn append(value: &(impl Serialize + ?Sized), bytes: &mut Vec<u8>) {
    rmp_serde::encode::write_named(&mut Output(bytes), value).expect("writing to memory can't fail");
}

/// A string of this many bytes gets room for what follows it.
const LONG_BYTES: usize = 1 << 20;

/// A plain vector would grow to fit a long string exactly, and be copied for the very next byte.
/// A large message would then take twice its size.
struct Output<'a>(&'a mut Vec<u8>);

impl std::io::Write for Output<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        if bytes.len() >= LONG_BYTES {
            self.0.reserve(bytes.len() + bytes.len() / 2);
        }
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// Decodes the value that `bytes` begin with, and ignores what follows it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(bytes).map_err(DecodeError::new)
}

/// The value that `bytes` begin with, and the rest of them. It copies more than [`decode`], so it is for small values.
pub fn decode_first<T: DeserializeOwned>(mut bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    let value = rmp_serde::from_read(&mut bytes).map_err(DecodeError::new)?;
    Ok((value, bytes))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Older {
        Search { k: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Newer {
        Sample,
        Search {
            scope: Option<String>,
            k: u32,
            #[serde(default)]
            count: bool,
        },
    }

    #[test]
    fn a_type_may_gain_fields_and_variants_anywhere() {
        let from_older = decode(&encode(&Older::Search { k: 3 }));
        assert_eq!(from_older, Ok(Newer::Search { scope: None, k: 3, count: false }));
        let from_newer = decode(&encode(&Newer::Search { scope: Some("m1".into()), k: 3, count: true }));
        assert_eq!(from_newer, Ok(Older::Search { k: 3 }));
    }

    #[test]
    fn an_unknown_variant_is_refused_by_name() {
        let error = decode::<Older>(&encode(&Newer::Sample)).unwrap_err();
        assert!(error.to_string().contains("Sample"), "{error}");
    }

    #[test]
    fn values_can_follow_each_other() {
        let bytes = [encode(&Older::Search { k: 3 }), encode("rest")].concat();
        assert_eq!(decode_first(&bytes), Ok((Older::Search { k: 3 }, &encode("rest")[..])));
    }
}
