//! One attribute of one segment, inverted: its distinct values in order, and who holds each.
//!
//! A filter is then a search among the values and a slice of ordinals, so it costs what it passes.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use tideline_model::Value;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Column {
    /// The distinct keys, end to end.
    keys: Vec<u8>,
    key_ends: Vec<usize>,
    /// Ordered by key, then ordinal.
    holders: Vec<u32>,
    /// Where each key's holders start.
    starts: Vec<u32>,
}

/// Bytes that sort as the values do. Values of different kinds never share a key.
pub(crate) fn key_of(value: &Value) -> Vec<u8> {
    match value {
        Value::Keyword(word) => [b"k", word.as_bytes()].concat(),
        Value::Integer(number) => [&b"i"[..], &(number ^ i64::MIN).to_be_bytes()].concat(),
        Value::Boolean(flag) => vec![b'b', u8::from(*flag)],
    }
}

impl Column {
    /// From each document's key, in the order of their ordinals.
    pub fn new<'a>(keys: impl Iterator<Item = Option<Cow<'a, [u8]>>>) -> Self {
        let mut pairs: Vec<_> = keys.zip(0..).filter_map(|(key, ordinal)| Some((key?, ordinal))).collect();
        pairs.sort_unstable();
        let mut column = Self::default();
        for alike in pairs.chunk_by(|a, b| a.0 == b.0) {
            column.keys.extend_from_slice(&alike[0].0);
            column.key_ends.push(column.keys.len());
            column.starts.push(column.holders.len() as u32);
            column.holders.extend(alike.iter().map(|pair| pair.1));
        }
        column
    }

    pub fn is_well_formed(&self, documents: u32) -> bool {
        let (keys, holders) = (self.starts.len(), self.holders.len());
        let is_in_order = |place| {
            let holders = self.holders_of(place, place + 1);
            holders.is_sorted_by(|a, b| a < b) && (place == 0 || self.key(place - 1) < self.key(place))
        };
        self.key_ends.len() == keys
            && self.key_ends.iter().chain([&self.keys.len()]).is_sorted()
            && self.starts.iter().map(|&start| start as usize).chain([holders]).is_sorted()
            && self.holders.iter().all(|&holder| holder < documents)
            && (0..keys).all(is_in_order)
    }

    /// The ordinals whose value is from `min` to `max`.
    pub fn between(&self, min: &Value, max: &Value) -> &[u32] {
        let (min, max) = (key_of(min), key_of(max));
        let first = self.keys_while(|key| *key < *min);
        if min == max {
            let is_held = first < self.starts.len() && self.key(first) == min;
            return self.holders_of(first, first + usize::from(is_held));
        }
        self.holders_of(first, self.keys_while(|key| *key <= *max).max(first))
    }

    /// Each document's key, by ordinal.
    pub fn keys_by_ordinal(&self, documents: u32) -> Vec<Option<&[u8]>> {
        let mut keys = vec![None; documents as usize];
        for place in 0..self.starts.len() {
            for &ordinal in self.holders_of(place, place + 1) {
                keys[ordinal as usize] = Some(self.key(place));
            }
        }
        keys
    }

    fn key(&self, place: usize) -> &[u8] {
        &self.keys[super::rows::span(&self.key_ends, place)]
    }

    fn keys_while(&self, is_before: impl Fn(&[u8]) -> bool) -> usize {
        let (mut low, mut high) = (0, self.starts.len());
        while low < high {
            let middle = low.midpoint(high);
            if is_before(self.key(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }

    fn holders_of(&self, first: usize, end: usize) -> &[u32] {
        let start = |place: usize| self.starts.get(place).map_or(self.holders.len(), |&start| start as usize);
        &self.holders[start(first)..start(end)]
    }
}
