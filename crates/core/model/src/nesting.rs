//! Limits how deep deserialization follows a recursive type. The decoder's own limit doesn't count
//! enums, so without this a few kilobytes from a peer could overflow the stack before any
//! validation ran.

use std::cell::Cell;

use serde::de::{Deserialize, Deserializer, Error};

/// The depth of the deepest filter with the deepest expression inside it.
pub(crate) const MAX_NESTING: usize = 64;

thread_local! {
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Deserializes the inside of a recursive type, and fails if it lies deeper than [`MAX_NESTING`].
pub(crate) fn nested<'de, D: Deserializer<'de>, T: Deserialize<'de>>(input: D) -> Result<T, D::Error> {
    let depth = DEPTH.get();
    if depth > MAX_NESTING {
        return Err(D::Error::custom("nested too deep"));
    }
    DEPTH.set(depth + 1);
    let inner = T::deserialize(input);
    DEPTH.set(depth);
    inner
}

#[cfg(test)]
mod tests {
    use crate::{Filter, Match};

    #[test]
    fn all_that_can_be_validated_decodes_and_a_bottomless_filter_does_not() {
        let deepest = Match::parse(&format!("{}a", "NOT ".repeat(Match::MAX_DEPTH - 1))).unwrap();
        let filter = (1..Filter::MAX_DEPTH).fold(Filter::Match(deepest), |it, _| Filter::Not(Box::new(it)));
        let bytes = tideline_codec::encode(&filter);
        let negation = bytes.split_inclusive(|&byte| byte == b't').next().unwrap();
        let refusal = tideline_codec::decode::<Filter>(&negation.repeat(1 << 18)).unwrap_err();
        assert_eq!(refusal.to_string(), "nested too deep");
        assert_eq!(tideline_codec::decode(&bytes), Ok(filter));
    }

    #[test]
    fn proximity_may_nest_only_while_its_cost_stays_bounded() {
        let chain = |links| Match::parse(&format!("a{}", " W/9 a".repeat(links)));
        assert!(chain(14).is_ok() && chain(15).is_err());
    }
}
