//! How a value is stored on the disk: a prefix that names its format, and then its encoding.
//!
//! | format | bytes |
//! |---|---|
//! | 1 | The value's type in [`crate::v1`], in postcard, with nothing in front. |
//! | 2 | Ten bytes of `0xff`, a zero, the number 2, and then the tagged encoding. |
//!
//! Every value of format 1 begins with a varint, and postcard writes none that ends in a zero, so the
//! formats can't be confused. The prefix is also too long for a 64-bit varint, so a program that knows only
//! format 1 refuses a newer log where it might otherwise read it as empty.

use std::io::{self, BufWriter, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DecodeError;

const PREFIX: &[u8] = b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff\0";
/// The number of the newest format. It rises only if the encoding itself changes. New fields and variants don't need that.
const FORMAT: u8 = 2;
/// The length of the prefix and the format's number.
pub(crate) const HEAD_BYTES: usize = PREFIX.len() + 1;
const PIECE_BYTES: usize = 16 << 10;

/// A type that is the whole content of a file, a frame or a section.
pub trait Stored: DeserializeOwned {
    /// What format 1 held in its place.
    type V1: DeserializeOwned + Serialize;

    /// By default each field of `old` is taken by its name, and newer fields get their defaults.
    fn from_v1(old: Self::V1) -> Result<Self, DecodeError> {
        convert_by_name(&old)
    }
}

impl<T: Stored> Stored for Vec<T> {
    type V1 = Vec<T::V1>;

    fn from_v1(old: Self::V1) -> Result<Self, DecodeError> {
        old.into_iter().map(T::from_v1).collect()
    }
}

/// Encodes a value in the newest format.
pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    let mut bytes = [PREFIX, &[FORMAT]].concat();
    crate::append(value, &mut bytes);
    bytes
}

/// Gives `write` the bytes of [`encode`] in pieces, so that they need not all be in memory. It gets no more
/// once it has failed.
pub fn encode_in_pieces<E>(
    value: &(impl Serialize + ?Sized),
    mut write: impl FnMut(&[u8]) -> Result<(), E>,
) -> Result<(), E> {
    let mut outcome = write(&[PREFIX, &[FORMAT]].concat());
    let take = |piece: &[u8]| {
        if outcome.is_ok() {
            outcome = write(piece);
        }
    };
    let mut pieces = BufWriter::with_capacity(PIECE_BYTES, Pieces(take));
    rmp_serde::encode::write_named(&mut pieces, value).expect("taking a piece can't fail");
    pieces.flush().expect("taking a piece can't fail");
    drop(pieces);
    outcome
}

struct Pieces<F>(F);

impl<F: FnMut(&[u8])> Write for Pieces<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        (self.0)(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Decodes a value of any format that this program knows.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<T, DecodeError> {
    match tagged_part(bytes)? {
        Some(tagged) => crate::decode(tagged),
        None => T::from_v1(postcard::from_bytes(bytes).map_err(DecodeError::new)?),
    }
}

/// Decodes a stored list one member at a time, so that they need not all be in memory. `take` gets each with
/// the bytes from which [`crate::decode`] would read it again. Format 1 has no such bytes.
pub fn decode_each<T: Stored>(
    bytes: &[u8],
    mut take: impl FnMut(T, Option<&[u8]>),
) -> Result<(), DecodeError> {
    let Some(tagged) = tagged_part(bytes)? else {
        return decode::<Vec<T>>(bytes).map(|all| all.into_iter().for_each(|member| take(member, None)));
    };
    // These are the three ways in which MessagePack begins a list.
    let (count, mut rest) = match *tagged {
        [first @ 0x90..=0x9f, ref rest @ ..] => (u32::from(first - 0x90), rest),
        [0xdc, a, b, ref rest @ ..] => (u32::from_be_bytes([0, 0, a, b]), rest),
        [0xdd, a, b, c, d, ref rest @ ..] => (u32::from_be_bytes([a, b, c, d]), rest),
        _ => return Err(DecodeError::new("expected a list")),
    };
    for _ in 0..count {
        let (member, after) = crate::decode_first(rest)?;
        take(member, Some(&rest[..rest.len() - after.len()]));
        rest = after;
    }
    Ok(())
}

/// The small value that `bytes` begin with, and the rest of them.
pub fn decode_first<T: Stored>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    if let Some(tagged) = tagged_part(bytes)? {
        return crate::decode_first(tagged);
    }
    let (old, rest) = postcard::take_from_bytes(bytes).map_err(DecodeError::new)?;
    Ok((T::from_v1(old)?, rest))
}

/// The tagged encoding that follows the prefix, or `None` for a value of format 1.
pub(crate) fn tagged_part(bytes: &[u8]) -> Result<Option<&[u8]>, DecodeError> {
    match bytes.strip_prefix(PREFIX).and_then(<[u8]>::split_first) {
        None => Ok(None),
        Some((&FORMAT, tagged)) => Ok(Some(tagged)),
        Some((format, _)) => Err(DecodeError(format!("format {format} is of a later version of Tideline"))),
    }
}

/// Gives each field and variant of `old` to the one of `T` that has its name.
pub fn convert_by_name<T: DeserializeOwned>(old: &impl Serialize) -> Result<T, DecodeError> {
    crate::decode(&crate::encode(old))
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Serialize, Deserialize)]
    struct Old {
        salt: u128,
        name: Option<String>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Grown {
        added: Option<u8>,
        salt: u128,
        name: Option<String>,
    }

    impl Stored for Grown {
        type V1 = Old;
    }

    fn in_format_1(salt: u128) -> Vec<u8> {
        postcard::to_stdvec(&Old { salt, name: Some("a".into()) }).unwrap()
    }

    #[test]
    fn both_formats_are_read_whatever_the_first_number_is() {
        for salt in (0..128).map(|bits| u128::MAX >> bits).chain([0]) {
            let grown = Grown { added: None, salt, name: Some("a".into()) };
            assert_eq!(decode(&in_format_1(salt)).as_ref(), Ok(&grown));
            assert_eq!(decode(&encode(&grown)), Ok(grown));
        }
    }

    #[test]
    fn the_pieces_of_a_value_are_its_encoding_and_end_at_the_first_failure() {
        let value = ("a".repeat(3 * PIECE_BYTES), Vec::from_iter(0..50_000));
        let mut pieces = Vec::new();
        let keep = |piece: &[u8]| {
            pieces.push(piece.to_vec());
            Ok::<_, ()>(())
        };
        assert_eq!(encode_in_pieces(&value, keep), Ok(()));
        assert_eq!(pieces.concat(), encode(&value));
        for failing in 1..=pieces.len() {
            let mut calls = 0;
            let fail = |_: &[u8]| {
                calls += 1;
                if calls == failing { Err(()) } else { Ok(()) }
            };
            assert_eq!((encode_in_pieces(&value, fail), calls), (Err(()), failing));
        }
    }

    #[test]
    fn a_list_of_any_length_is_read_one_member_at_a_time() {
        for length in [0, 15, 16, 65_535, 65_536] {
            let list = Vec::from_iter((0..length).map(|salt| Grown { added: None, salt, name: None }));
            let mut read = Vec::new();
            let take = |member: Grown, own: Option<&[u8]>| {
                assert_eq!(crate::decode(own.unwrap()).as_ref(), Ok(&member));
                read.push(member);
            };
            decode_each(&encode(&list), take).unwrap();
            assert!(read == list);
        }
    }

    #[test]
    fn no_program_reads_a_format_later_than_its_own() {
        let mut bytes = encode(&Vec::<Grown>::new());
        assert!(postcard::from_bytes::<Vec<Old>>(&bytes).is_err());
        bytes[PREFIX.len()] += 1;
        assert!(decode::<Vec<Grown>>(&bytes).unwrap_err().to_string().contains("later version"));
    }
}
