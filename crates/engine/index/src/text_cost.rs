//! Estimates the memory to index and save texts from their tokens, since their size says too little: the
//! same megabyte may be one word, or a fifth of a million different ones.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use tideline_model::{Change, Document, TokenRule, Value};

/// Less text than this isn't counted. It can't take much, and counting costs a pass of the analyzer.
const LEAST_COUNTED_BYTES: usize = 1 << 20;
/// A text is in memory as it was decoded, and as it is stored.
const COPIES_OF_TEXT: usize = 2;
/// The memory for a token's position, while it is sorted and when it is packed.
const BYTES_PER_TOKEN: usize = 4;
/// The memory for a distinct term's list and its entry in the dictionary, besides the term itself. A
/// checkpoint holds them three times.
const BYTES_PER_TERM: usize = 48;
const COPIES_OF_A_TERM: usize = 3;
/// This many terms, the vocabulary of ordinary text, are covered by what its size counts for.
const ORDINARY_TERMS: usize = 1 << 16;
/// No language has fewer bytes for each token than this, which is what Chinese has.
const LEAST_ORDINARY_TOKEN_BYTES: usize = 3;
/// What each token beyond that counts for. Such text takes next to no room in the index, so nothing else
/// limits how many positions a search for a phrase must unpack.
const BYTES_PER_CROWDED_TOKEN: usize = 32;

/// How much more memory the changes' texts take than `copies` times their size. For ordinary text it is 0.
pub(crate) fn memory_for_tokens(changes: &[Change], rule: TokenRule, copies: usize) -> usize {
    let texts = || changes.iter().filter_map(Change::document).flat_map(texts_of);
    let bytes: usize = texts().map(|(_, text)| text.len()).sum();
    if bytes < LEAST_COUNTED_BYTES {
        return 0;
    }
    let mut census = Census::new(bytes);
    for (name, text) in texts() {
        let index = census.hasher.hash_one(name);
        rule.for_each_token(text, |token, _| census.add(index, token));
    }
    let Census { tokens, terms, term_bytes, .. } = census;
    let for_terms = BYTES_PER_TERM * terms.saturating_sub(ORDINARY_TERMS) + COPIES_OF_A_TERM * term_bytes;
    let to_index = COPIES_OF_TEXT * bytes + BYTES_PER_TOKEN * tokens + for_terms;
    let crowded_tokens = tokens.saturating_sub(bytes / LEAST_ORDINARY_TOKEN_BYTES);
    to_index.saturating_sub(copies * bytes) + BYTES_PER_CROWDED_TOKEN * crowded_tokens
}

/// The document's text and its `text` attributes, each with the name of its index.
fn texts_of(document: &Document) -> impl Iterator<Item = (&str, &str)> {
    let attributes = document.attributes.iter().filter_map(|(name, value)| match value {
        Value::Text(text) => Some((name.as_str(), text.as_str())),
        _ => None,
    });
    attributes.chain([("", document.text.as_str())])
}

/// Counts tokens, and roughly the distinct terms. A term is new if the bit of its hash is clear. With a bit
/// for each byte of text that misses a tenth at most, and the hash is seeded, so no text can aim for more.
struct Census {
    seen: Vec<u64>,
    hasher: RandomState,
    tokens: usize,
    terms: usize,
    term_bytes: usize,
}

impl Census {
    fn new(text_bytes: usize) -> Self {
        let seen = vec![0; text_bytes.next_power_of_two() / 64];
        Self { seen, hasher: RandomState::default(), tokens: 0, terms: 0, term_bytes: 0 }
    }

    /// `index` is the hash of the name of the token's index.
    #[inline]
    fn add(&mut self, index: u64, token: &str) {
        let bit = (index ^ self.hasher.hash_one(token.as_bytes())) as usize & (self.seen.len() * 64 - 1);
        self.tokens += 1;
        let is_new = (!self.seen[bit / 64] >> (bit % 64) & 1) as usize;
        self.seen[bit / 64] |= 1 << (bit % 64);
        self.terms += is_new;
        self.term_bytes += is_new * token.len();
    }
}
