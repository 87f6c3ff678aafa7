//! Rules most tokens out for a pattern with a few instructions, by the pairs of neighbouring characters that they have.
//!
//! A sieve may let a token pass that doesn't fit, but never stops one that does. Nothing of this is stored.

use crate::analyzer;

/// Stands before a token's first character and after its last.
const EDGE: u32 = 0;
/// A fuzzy word has at most two edits, each of which breaks two pairs.
const MOST_LACKING: usize = 4;

/// One bit, chosen by a hash, for each pair of neighbouring characters in a token.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signature(u32);

/// The pairs that a token needs to fit a pattern.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sieve {
    needed: u32,
    may_lack: u32,
}

impl Signature {
    pub const BITS: usize = u32::BITS as usize;

    pub fn bits(self) -> u32 {
        self.0
    }

    #[inline]
    pub fn of(token: &str) -> Self {
        let (mut bits, mut last) = (0, EDGE);
        for class in token.chars().map(class_of) {
            bits |= bit_of(last, class);
            last = class;
        }
        Self(bits | bit_of(last, EDGE))
    }
}

impl Sieve {
    /// A pair with a `*` or `?` in it could be any.
    pub(super) fn of_wildcard(wildcard: &str) -> Self {
        let classes = wildcard.chars().map(|c| (!matches!(c, '*' | '?')).then(|| class_of(c)));
        let (mut needed, mut last) = (0, Some(EDGE));
        for class in classes.chain([Some(EDGE)]) {
            needed |= last.zip(class).map_or(0, |(last, class)| bit_of(last, class));
            last = class;
        }
        Self { needed, may_lack: 0 }
    }

    /// An edit breaks at most the two pairs that one character is in.
    pub(super) fn of_word(word: &str, edits: usize) -> Self {
        Self { needed: Signature::of(word).0, may_lack: edits.min(u32::BITS as usize) as u32 * 2 }
    }

    #[inline(always)]
    pub fn lets_pass(self, signature: Signature) -> bool {
        (self.needed & !signature.0).count_ones() <= self.may_lack
    }

    /// Like [`Self::lets_pass`] for 64 signatures, each of which has one bit of every word. `having` gives the word
    /// that says which of them have a bit. Some more may pass.
    #[inline]
    pub fn lets_pass_each(self, having: impl Fn(usize) -> u64) -> u64 {
        // Those that lack more than none of the bits so far, more than one, and so on.
        let mut lacking = [0; MOST_LACKING + 1];
        let Some(lacking) = lacking.get_mut(..=self.may_lack as usize) else { return u64::MAX };
        let mut needed = self.needed;
        while needed != 0 {
            let mut more = !having(needed.trailing_zeros() as usize);
            lacking.iter_mut().for_each(|word| (*word, more) = (*word | more, *word & more));
            needed &= needed - 1;
        }
        !lacking[self.may_lack as usize]
    }
}

/// All digits count as the wildcard that stands for them.
#[inline]
fn class_of(c: char) -> u32 {
    if analyzer::is_digit(c) { '='.into() } else { c.into() }
}

#[inline]
fn bit_of(first: u32, second: u32) -> u32 {
    1 << (first.wrapping_mul(0x9e37_79b1).wrapping_add(second).wrapping_mul(0x85eb_ca6b) >> 27)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Pattern;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]
        #[test]
        fn a_token_that_fits_passes_the_sieve_and_holds_the_literal(
            pattern in prop_oneof![
                "[abé1٣*?=]{1,5}".prop_map(Pattern::Wildcard),
                "[abé1]{0,2}%[abé1]{0,3}%?[abé1]{0,2}".prop_map(Pattern::Fuzzy),
                "[ab]{1,3}(s|ed)?".prop_map(Pattern::Stem),
                "[abé1]{1,2}".prop_map(Pattern::Term),
                Just(Pattern::Any),
            ],
            tokens in prop::collection::vec("[abé1٣]{1,6}s?", 60),
        ) {
            let test = pattern.token_test();
            let signatures = Vec::from_iter(tokens.iter().map(|token| Signature::of(token)));
            let word = |bit: &dyn Fn(Signature) -> bool| signatures.iter().rfold(0, |word, &it| 2 * word + u64::from(bit(it)));
            let passing = test.sieve().lets_pass_each(|bit| word(&|it| it.bits() >> bit & 1 == 1));
            prop_assert_eq!(passing & word(&|_| true), word(&|it| test.sieve().lets_pass(it)));
            for token in tokens.iter().filter(|token| test.matches(token)) {
                prop_assert!(test.sieve().lets_pass(Signature::of(token)), "{token}");
                prop_assert!(token.contains(test.literal()), "{token}");
            }
        }
    }

    #[test]
    fn most_tokens_that_do_not_fit_are_stopped() {
        let tokens = ["price", "agreement", "escrow", "march", "a1", "invoice", "the", "custodian"];
        for pattern in [Pattern::Wildcard("*tion".into()), Pattern::Wildcard("====".into())] {
            let sieve = pattern.token_test().sieve();
            assert!(tokens.iter().filter(|token| sieve.lets_pass(Signature::of(token))).count() <= 1);
        }
    }
}
