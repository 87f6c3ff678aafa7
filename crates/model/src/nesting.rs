//! Bounds how deep a decoder follows a recursive type. Postcard has no bound of its own, so a few
//! kilobytes from a peer could overflow the stack before anything had looked at them.

use std::cell::Cell;

use serde::de::{Deserialize, Deserializer, Error};

use crate::{Filter, Match};

thread_local! {
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

pub(crate) fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<T, D::Error> {
    let depth = DEPTH.get();
    if depth > Filter::MAX_DEPTH + Match::MAX_DEPTH {
        return Err(D::Error::custom("nested too deep"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(input);
    DEPTH.set(depth);
    inner
}
