//! Small files that hold one value, after the hash of its encoding.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tideline_model::Digest;
use tideline_runtime::{Disk, is_shortage};

/// Returns `None` if the file is damaged or absent.
pub(crate) fn read<T: DeserializeOwned>(disk: &dyn Disk, path: &str) -> io::Result<Option<T>> {
    let file = match disk.read(path) {
        Err(error) if !is_shortage(&error) => None,
        file => file?,
    };
    let decode = |file: &[u8]| {
        let (_, content) = file.split_first_chunk().filter(|(sum, rest)| Digest::of(rest).0 == **sum)?;
        tideline_codec::decode(content).ok()
    };
    Ok(file.and_then(|file| decode(&file)))
}

pub(crate) fn write(disk: &dyn Disk, path: &str, value: &impl Serialize) -> io::Result<()> {
    let content = tideline_codec::encode(value);
    disk.replace(path, &[&Digest::of(&content).0, &content[..]].concat())
}
