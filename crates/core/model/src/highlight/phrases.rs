//! The words and phrases that a search asks for, filed so that a token is tested against only the few that it may end.

use foldhash::HashMap;

use super::Phrase;
use super::exclusion::Exclusion;
use super::focus::{Link, Proximities, Role};
use super::tokens::Beginnings;
use crate::{Match, Pattern, Sieve, Signature, TextQuery, TokenTest};

/// A phrase is filed under up to so many bytes of its last word's prefix.
const KEY_BYTES: usize = 4;

#[derive(Default)]
pub(super) struct Phrases<'a> {
    pub all: Vec<Phrase<'a>>,
    pub proximities: Proximities,
    /// The places in `all`, each with the sieve of its last word.
    filed: HashMap<u64, Vec<(Sieve, usize)>>,
    /// The distinct lengths of the keys, ascending.
    key_lengths: Vec<usize>,
    pub beginnings: Beginnings,
    /// Whether the right side of a `NOT W/n` is looked for. Only anchors need it.
    follows_exclusions: bool,
}

impl<'a> Phrases<'a> {
    pub fn of(
        text: Option<&'a TextQuery>,
        matches: impl Iterator<Item = (&'a Match, bool)>,
        follows_exclusions: bool,
    ) -> Self {
        let mut phrases = Self { follows_exclusions, ..Self::default() };
        for term in text.into_iter().flat_map(|query| &query.terms) {
            phrases.add(vec![TokenTest::of_term(&term.term)]);
        }
        matches.for_each(|(expression, is_wanted)| phrases.add_match(expression, is_wanted));
        phrases
    }

    /// Lists the places of some phrases, among which are all whose last word fits the token. Returns how many it
    /// had to look at.
    #[inline]
    pub fn ending_in(&self, token: &str, places: &mut Vec<usize>) -> usize {
        places.clear();
        let (mut signature, mut sifted) = (None, 0);
        for &length in self.key_lengths.iter().take_while(|&&length| length <= token.len()) {
            if let Some(filed) = self.filed.get(&key_of(&token.as_bytes()[..length])) {
                let signature = *signature.get_or_insert_with(|| Signature::of(token));
                places.extend(filed.iter().filter(|it| it.0.lets_pass(signature)).map(|it| it.1));
                sifted += filed.len();
            }
        }
        sifted
    }

    fn add(&mut self, words: Vec<TokenTest<'a>>) {
        words.iter().for_each(|word| self.beginnings.add(word.prefix()));
        if let Some(last) = words.last() {
            let prefix = &last.prefix().as_bytes()[..last.prefix().len().min(KEY_BYTES)];
            self.filed.entry(key_of(prefix)).or_default().push((last.sieve(), self.all.len()));
            if let Err(place) = self.key_lengths.binary_search(&prefix.len()) {
                self.key_lengths.insert(place, prefix.len());
            }
        }
        self.all.push(Phrase { words, links: Vec::new() });
    }

    fn add_match(&mut self, expression: &'a Match, is_wanted: bool) {
        match expression {
            Match::Phrase(patterns) if is_wanted => {
                self.add(patterns.iter().map(Pattern::token_test).collect())
            }
            Match::Near { .. } | Match::Before { .. } if is_wanted => {
                self.add_chain(expression, Role::Passage)
            }
            Match::NotNear { left, right, distance } if is_wanted && self.follows_exclusions => {
                let place = self.proximities.exclusions.len();
                self.proximities.exclusions.push(Exclusion::new(right, *distance));
                self.add_chain(left, Role::Wanted(place));
                self.add_chain(right, Role::Other(place));
            }
            Match::Phrase(_) | Match::Near { .. } | Match::Before { .. } => {}
            Match::Field { .. } | Match::Uncut { .. } => {}
            Match::NotNear { left, right, .. } => {
                self.add_match(left, is_wanted);
                self.add_match(right, !is_wanted);
            }
            Match::And(parts) | Match::Or(parts) => {
                parts.iter().for_each(|part| self.add_match(part, is_wanted))
            }
            Match::Not(part) => self.add_match(part, !is_wanted),
        }
    }

    fn add_chain(&mut self, side: &'a Match, role: Role) {
        let first = self.all.len();
        self.add_side(side);
        self.proximities.link(side, Link::whole(role), &mut self.all[first..]);
    }

    /// Adds the side's phrases in the order in which they are written.
    fn add_side(&mut self, side: &'a Match) {
        match side {
            Match::Phrase(_) => self.add_match(side, true),
            _ => side.operands().for_each(|part| self.add_side(part)),
        }
    }
}

#[inline]
fn key_of(bytes: &[u8]) -> u64 {
    bytes.iter().fold(1, |key, &byte| key << 8 | u64::from(byte))
}
