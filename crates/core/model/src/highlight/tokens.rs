//! Cuts a piece of a text into tokens, and keeps only those that begin as some word of the search does.
//!
//! ASCII is read 64 bytes at a time, since nearly all tokens only need to be counted.

use std::ops::Range;

use crate::{Held, Result, TokenRule, analyzer};

const WORD_BYTES: usize = u64::BITS as usize;
/// After a character beyond ASCII, at least so many bytes go to the analyzer.
const LEAST_ANALYZED_BYTES: usize = 48;

/// How the words of all phrases begin: a row for the first two bytes, with a bit for the third. Only their low five
/// bits count, in which the cases of a letter agree.
#[derive(Default)]
pub(super) struct Beginnings(Box<[[u32; 32]; 32]>);

impl Beginnings {
    pub fn add(&mut self, prefix: &str) {
        match *prefix.as_bytes() {
            [] => self.0.fill([u32::MAX; 32]),
            [first] => self.0[low_bits(first)].fill(u32::MAX),
            [first, second] => self.0[low_bits(first)][low_bits(second)] = u32::MAX,
            [first, second, third, ..] => self.0[low_bits(first)][low_bits(second)] |= 1 << low_bits(third),
        }
    }

    /// If not, the token with which these bytes begin fits no word.
    #[inline]
    fn may_fit(&self, bytes: &[u8]) -> bool {
        let at = |place| bytes.get(place).copied().map_or(0, low_bits);
        self.0[at(0)][at(1)] >> at(2) & 1 == 1
    }
}

fn low_bits(byte: u8) -> usize {
    usize::from(byte % 32)
}

/// The tokens of one piece of a text.
#[derive(Default)]
pub(super) struct Tokens {
    /// The byte of the text at which each token starts.
    pub starts: Vec<usize>,
    pub kept: Vec<Kept>,
    /// The kept tokens, end to end.
    pub joined: String,
}

pub(super) struct Kept {
    /// Its place among all tokens of the piece.
    pub place: usize,
    pub in_joined: Range<usize>,
    /// The byte of the text before which it ends.
    pub end: usize,
}

impl Tokens {
    /// Some texts can't be cut anywhere, so even the tokens of a piece must be reserved in `held`.
    pub fn of(
        text: &str,
        mut piece: Range<usize>,
        rule: TokenRule,
        beginnings: &Beginnings,
        held: &mut Held,
    ) -> Result<Self> {
        let (mut tokens, text) = (Self::default(), &text[..piece.end]);
        tokens.starts.reserve(piece.len().min(super::PIECE_BYTES) / 4);
        while !piece.is_empty() {
            let bytes = &text.as_bytes()[piece.clone()];
            let ascii = ascii_bytes(bytes);
            // An ASCII separator ends a token under every rule.
            let plain = match ascii == bytes.len() {
                true => ascii,
                false => {
                    bytes[..ascii].iter().rposition(|it| !it.is_ascii_alphanumeric()).map_or(0, |it| it + 1)
                }
            };
            tokens.add_ascii(&text[..piece.start + plain], piece.start, beginnings, held)?;
            let end = analyzer::cut_from(text, piece.start + ascii + LEAST_ANALYZED_BYTES);
            tokens.add_analyzed(text, piece.start + plain..end, rule, beginnings, held)?;
            piece.start = end;
        }
        Ok(tokens)
    }

    /// Adds the tokens of `text` from the byte `first` on.
    fn add_ascii(
        &mut self,
        text: &str,
        first: usize,
        beginnings: &Beginnings,
        held: &mut Held,
    ) -> Result<()> {
        let (bytes, mut is_in_token) = (text.as_bytes(), 0);
        for (chunk, offset) in bytes[first..].chunks(WORD_BYTES).zip((first..).step_by(WORD_BYTES)) {
            let letters = letters_and_digits(chunk);
            let mut starts = letters & !(letters << 1 | is_in_token);
            is_in_token = letters >> (WORD_BYTES - 1);
            held.add(2 * size_of::<usize>() * starts.count_ones() as usize)?;
            while starts != 0 {
                let start = offset + starts.trailing_zeros() as usize;
                starts &= starts - 1;
                if beginnings.may_fit(&bytes[start..]) {
                    let end =
                        start + bytes[start..].iter().take_while(|it| it.is_ascii_alphanumeric()).count();
                    self.keep(&text[start..end], end, held)?.make_ascii_lowercase();
                }
                self.starts.push(start);
            }
        }
        Ok(())
    }

    fn add_analyzed(
        &mut self,
        text: &str,
        part: Range<usize>,
        rule: TokenRule,
        beginnings: &Beginnings,
        held: &mut Held,
    ) -> Result<()> {
        let mut outcome = held.add(analyzer::memory_for_marks(&text[part.clone()]));
        outcome.clone()?;
        let mut add = |token: &str, bytes: Range<usize>| {
            held.add(2 * size_of::<usize>())?;
            if beginnings.may_fit(token.as_bytes()) {
                self.keep(token, part.start + bytes.end, held)?;
            }
            self.starts.push(part.start + bytes.start);
            Ok(())
        };
        rule.for_each_token(&text[part.clone()], |token, bytes| {
            if outcome.is_ok() {
                outcome = add(token, bytes);
            }
        });
        outcome
    }

    /// Keeps the next token, and returns its copy.
    fn keep(&mut self, token: &str, end: usize, held: &mut Held) -> Result<&mut str> {
        held.add(2 * (size_of::<Kept>() + token.len()))?;
        let in_joined = self.joined.len()..self.joined.len() + token.len();
        self.joined.push_str(token);
        self.kept.push(Kept { place: self.starts.len(), in_joined: in_joined.clone(), end });
        Ok(&mut self.joined[in_joined])
    }
}

/// How many of the first bytes are ASCII.
fn ascii_bytes(bytes: &[u8]) -> usize {
    let whole = WORD_BYTES * bytes.as_chunks::<WORD_BYTES>().0.iter().take_while(|it| it.is_ascii()).count();
    whole + bytes[whole..].iter().take_while(|byte| byte.is_ascii()).count()
}

/// One bit for each of up to 64 bytes. The compiler tests many at once, and a product gathers eight results.
#[inline]
fn letters_and_digits(chunk: &[u8]) -> u64 {
    let mut flags = [0; WORD_BYTES];
    flags[..chunk.len()].copy_from_slice(chunk);
    for byte in &mut flags {
        *byte = u8::from((*byte | 0x20).wrapping_sub(b'a') < 26) | u8::from(byte.wrapping_sub(b'0') < 10);
    }
    let gathered = |eight: &[u8; 8]| u64::from_le_bytes(*eight).wrapping_mul(0x0102_0408_1020_4080) >> 56;
    flags.as_chunks().0.iter().rfold(0, |bits, eight| bits << 8 | gathered(eight))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(1000))]
        #[test]
        fn the_tokens_are_the_analyzers_and_all_with_a_prefix_are_kept(
            text in "([aAbZz09@\\[`{/:' -]{0,70}|[ -~]{0,9}|é|東|½|\u{301}|\u{ad}\r?\n|\u{2010}\n +|’|-\n){0,14}",
            prefix in "[abé0]{0,3}",
            rule in prop::sample::select(&[TokenRule::V1, TokenRule::V2, TokenRule::V3]),
        ) {
            let (mut beginnings, mut expected) = (Beginnings::default(), Vec::new());
            beginnings.add(&prefix);
            rule.for_each_token(&text, |token, bytes| expected.push((token.to_owned(), bytes)));
            let Tokens { starts, kept, joined } =
                Tokens::of(&text, 0..text.len(), rule, &beginnings, &mut Held::default()).unwrap();
            prop_assert_eq!(starts, Vec::from_iter(expected.iter().map(|it| it.1.start)));
            let kept = kept.into_iter().map(|it| (&joined[it.in_joined], it.place, it.end));
            let expected = expected.iter().enumerate().map(|(place, it)| (&it.0[..], place, it.1.end));
            let has_prefix = |it: &(&str, usize, usize)| it.0.starts_with(&prefix);
            prop_assert_eq!(Vec::from_iter(kept.filter(has_prefix)), Vec::from_iter(expected.filter(has_prefix)));
        }
    }
}
