//! Turns text into tokens. A token's position is its place in the sequence, from 0.

use std::ops::Range;

/// Calls `visit` with each token and the bytes of `text` that it came from.
pub fn for_each_token(text: &str, mut visit: impl FnMut(&str, Range<usize>)) {
    let mut start = 0;
    for run in text.split(|c: char| !c.is_ascii_alphanumeric()) {
        let end = start + run.len();
        if !run.is_empty() {
            visit(&run.to_ascii_lowercase(), start..end);
        }
        start = end + text[end..].chars().next().map_or(0, char::len_utf8);
    }
}

pub fn tokens(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    for_each_token(text, |token, _| tokens.push(token.to_owned()));
    tokens
}
