//! Reads a large stored value from a stream, one member at a time, so that it is never in memory whole.

use std::io::Read;

use serde::de::{DeserializeOwned, IgnoredAny};

use crate::DecodeError;
use crate::stored::{HEAD_BYTES, tagged_part};

/// A position in a stored value. The caller knows the value's shape, and must read or skip each thing in turn.
pub struct Decoder<R>(R);

impl<R: Read> Decoder<R> {
    /// Returns `None` for a value of format 1, which can only be decoded whole.
    pub fn new(mut input: R) -> Result<Option<Self>, DecodeError> {
        let mut head = Vec::new();
        input.by_ref().take(HEAD_BYTES as u64).read_to_end(&mut head).map_err(DecodeError::new)?;
        Ok(tagged_part(&head)?.map(|_| Self(input)))
    }

    /// Enters a struct, and returns how many fields follow. Each is a string with its name, and then its value.
    pub fn fields(&mut self) -> Result<u32, DecodeError> {
        rmp::decode::read_map_len(&mut self.0).map_err(DecodeError::new)
    }

    /// Enters a list, and returns how many members follow.
    pub fn members(&mut self) -> Result<u32, DecodeError> {
        rmp::decode::read_array_len(&mut self.0).map_err(DecodeError::new)
    }

    pub fn value<T: DeserializeOwned>(&mut self) -> Result<T, DecodeError> {
        rmp_serde::from_read(&mut self.0).map_err(DecodeError::new)
    }

    pub fn skip(&mut self) -> Result<(), DecodeError> {
        self.value().map(|IgnoredAny| ())
    }
}
