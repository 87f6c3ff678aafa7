//! Reads one field of a large stored value, without holding the others.

use std::fmt;
use std::marker::PhantomData;

use serde::Deserialize;
use serde::de::{DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};

use crate::DecodeError;
use crate::stored::tagged_part;

/// The field that `path` names, from the outermost struct inwards. It may borrow from `bytes`.
pub fn field<'a, T: Deserialize<'a>>(bytes: &'a [u8], path: &[&str]) -> Result<T, DecodeError> {
    read(bytes, path, PhantomData)
}

/// Gives `take` each member of the list that `path` names, after its place in the list.
pub fn each_member<'a, T: Deserialize<'a>>(
    bytes: &'a [u8],
    path: &[&str],
    take: impl FnMut(usize, T),
) -> Result<(), DecodeError> {
    read(bytes, path, Members(take, PhantomData))
}

fn read<'a, S: DeserializeSeed<'a>>(
    bytes: &'a [u8],
    path: &[&str],
    seed: S,
) -> Result<S::Value, DecodeError> {
    let tagged = tagged_part(bytes)?.ok_or_else(|| DecodeError::new("format 1 has no names of fields"))?;
    let mut found = None;
    let outcome = Descent { path, seed, found: &mut found }
        .deserialize(&mut rmp_serde::Deserializer::from_read_ref(tagged));
    // The decoder objects that the later fields were left unread, which is no fault.
    found.ok_or_else(|| outcome.map_or_else(DecodeError::new, |()| DecodeError(format!("no field {path:?}"))))
}

/// Skips to the field at `path`, and reads it with `seed`.
struct Descent<'a, S, T> {
    path: &'a [&'a str],
    seed: S,
    found: &'a mut Option<T>,
}

impl<'de, S: DeserializeSeed<'de>> DeserializeSeed<'de> for Descent<'_, S, S::Value> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        if !self.path.is_empty() {
            return input.deserialize_map(self);
        }
        *self.found = Some(self.seed.deserialize(input)?);
        Ok(())
    }
}

impl<'de, S: DeserializeSeed<'de>> Visitor<'de> for Descent<'_, S, S::Value> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a struct")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(name) = fields.next_key::<&str>()? {
            if name == self.path[0] {
                return fields.next_value_seed(Descent { path: &self.path[1..], ..self });
            }
            fields.next_value::<IgnoredAny>()?;
        }
        Ok(())
    }
}

struct Members<F, T>(F, PhantomData<T>);

impl<'de, T: Deserialize<'de>, F: FnMut(usize, T)> DeserializeSeed<'de> for Members<F, T> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_seq(self)
    }
}

impl<'de, T: Deserialize<'de>, F: FnMut(usize, T)> Visitor<'de> for Members<F, T> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut list: A) -> Result<(), A::Error> {
        let mut place = 0;
        while let Some(member) = list.next_element()? {
            (self.0)(place, member);
            place += 1;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::stored::encode;

    #[test]
    fn a_field_is_read_by_itself_and_only_if_it_is_whole() {
        let inner = |list: [&'static str; 2]| BTreeMap::from([("a", ["w", "x"]), ("b", list)]);
        let bytes = encode(&BTreeMap::from([("first", inner(["1", "2"])), ("last", inner(["3", "4"]))]));
        assert_eq!(field(&bytes, &["first", "b"]), Ok(["1", "2"]));
        let mut members = Vec::new();
        each_member(&bytes, &["last", "b"], |place, member: &str| members.push((place, member))).unwrap();
        assert_eq!(members, [(0, "3"), (1, "4")]);
        assert!(field::<[&str; 2]>(&bytes, &["first", "c"]).is_err());
        for length in 0..bytes.len() {
            assert!(each_member(&bytes[..length], &["last", "b"], |_, _: &str| {}).is_err());
        }
    }
}
