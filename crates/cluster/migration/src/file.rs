//! The files in which inspections and plans travel between machines: a line that says what the file is, the BLAKE3
//! hash of the rest, and the value in the tagged encoding.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tideline_model::Digest;

use crate::{Inspection, Plan};

/// A value that an operator copies from one machine to another.
pub trait Portable: Serialize + DeserializeOwned {
    const KIND: &str;

    fn to_file(&self) -> Vec<u8> {
        let value = tideline_codec::encode(self);
        [heading::<Self>().as_bytes(), &Digest::of(&value).0, &value].concat()
    }

    fn from_file(file: &[u8]) -> io::Result<Self> {
        let rest = file.strip_prefix(heading::<Self>().as_bytes());
        let rest = rest.ok_or_else(|| io::Error::other(format!("it is no {}", Self::KIND)))?;
        match rest.split_first_chunk() {
            Some((hash, value)) if Digest(*hash) == Digest::of(value) => {
                tideline_codec::decode(value).map_err(io::Error::other)
            }
            _ => Err(io::Error::other("it is damaged or incomplete")),
        }
    }
}

fn heading<T: Portable>() -> String {
    format!("Tideline {}, format 1\n", T::KIND)
}

impl Portable for Inspection {
    const KIND: &str = "inspection for a migration";
}

impl Portable for Plan {
    const KIND: &str = "plan of a migration";
}
