//! Keeps the ids of several collections apart while they are searched as one.
//!
//! The search protocol and its proof know only one order, that of [`RankKey`](crate::RankKey), and ties go by the
//! collection's name and then by the id. So such a search puts something before each id that sorts as the name does:
//!
//! ```text
//! qualified    the collection's index among the search's, in two bytes    the id     between nodes
//! joined       the collection's name, and a zero byte                     the id     in answers and digests
//! ```
//!
//! A shard stores neither. It compares its own ids with the [part of a bound](Qualifier::own_bound) that concerns it.

use std::borrow::Cow;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::DocId;

/// Each byte of a qualifier is a digit in this base, so that it is valid UTF-8.
const BASE: usize = 128;
/// It is below every byte of a collection's name.
const JOINT: char = '\0';

static ABOVE_ALL_IDS: LazyLock<String> =
    LazyLock::new(|| char::MAX.to_string().repeat(DocId::MAX_BYTES / char::MAX.len_utf8() + 1));

/// What a search puts before the ids of one collection. The default is nothing, for a search of that collection alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Qualifier(Option<[u8; 2]>);

impl Qualifier {
    pub const MAX_COLLECTIONS: usize = 10_000;

    /// That of the collection with this index, in the order of their names.
    pub fn of(index: usize) -> Self {
        Self(Some([index / BASE % BASE, index % BASE].map(|digit| digit as u8)))
    }

    /// The index and the rest of what [`Self::qualify`] has made.
    pub fn split(qualified: &str) -> Option<(usize, &str)> {
        let (&[high, low], rest) = (qualified.as_bytes().first_chunk()?, qualified.get(2..)?);
        Some((usize::from(high) * BASE + usize::from(low), rest))
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self.0.is_none()
    }

    #[inline]
    pub fn qualify(self, id: &str) -> Cow<'_, str> {
        if self.is_empty() { id.into() } else { [self.as_str(), id].concat().into() }
    }

    /// The bound with which this collection's own ids compare as their qualified forms do with `qualified`.
    #[inline]
    pub fn own_bound(self, qualified: &str) -> &str {
        if self.is_empty() { qualified } else { bound_after(self.as_str(), qualified) }
    }

    fn as_str(&self) -> &str {
        self.0.as_ref().and_then(|bytes| str::from_utf8(bytes).ok()).unwrap_or_default()
    }
}

fn bound_after<'a>(prefix: &str, bound: &'a str) -> &'a str {
    bound.strip_prefix(prefix).unwrap_or_else(|| if bound < prefix { "" } else { &ABOVE_ALL_IDS })
}

impl DocId {
    pub fn joined(collection: &str, id: &str) -> Self {
        format!("{collection}{JOINT}{id}").into()
    }

    /// The collection and the id that [`Self::joined`] was given.
    pub fn unjoined(&self) -> (&str, &str) {
        self.as_str().split_once(JOINT).unwrap_or(("", self.as_str()))
    }

    /// Like [`Qualifier::own_bound`], for a joined id.
    pub fn bound_in(&self, collection: &str) -> Self {
        bound_after(Self::joined(collection, "").as_str(), self.as_str()).into()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const INDEXES: [usize; 5] = [0, 1, 127, 128, Qualifier::MAX_COLLECTIONS];

    fn document() -> impl Strategy<Value = (usize, String)> {
        let longest = char::MAX.to_string().repeat(DocId::MAX_BYTES / 4);
        (0..INDEXES.len(), prop_oneof!["[\0a\u{10ffff}]{1,2}", Just(longest)])
    }

    proptest! {
        #[test]
        fn both_forms_sort_by_collection_and_id_and_lose_nothing(a in document(), b in document()) {
            let (name, qualifier) = (|at: usize| ["a", "a-", "a0", "aa", "b"][at], |at: usize| Qualifier::of(INDEXES[at]));
            let qualified = [&a, &b].map(|(at, id)| qualifier(*at).qualify(id));
            let joined = [&a, &b].map(|(at, id)| DocId::joined(name(*at), id));
            prop_assert_eq!(qualified[0].cmp(&qualified[1]), a.cmp(&b));
            prop_assert_eq!(joined[0].cmp(&joined[1]), a.cmp(&b));
            prop_assert_eq!(a.1.as_str().cmp(qualifier(a.0).own_bound(&qualified[1])), a.cmp(&b));
            prop_assert_eq!(DocId::from(&*a.1).cmp(&joined[1].bound_in(name(a.0))), a.cmp(&b));
            prop_assert_eq!(Qualifier::split(&qualified[0]), Some((INDEXES[a.0], &*a.1)));
            prop_assert_eq!(joined[0].unjoined(), (name(a.0), &*a.1));
            prop_assert_eq!(qualifier(a.0).own_bound(""), "");
        }
    }
}
