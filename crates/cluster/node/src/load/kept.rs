//! The form in which the log keeps a load's answer with its idempotency key, for every try to read.
//!
//! Nothing less would do, since a purge erases what the first try compared its records with. The answer names no ids:
//! it has an outcome for each record in the order of their ids, which a resend has too.
//!
//! The bytes are a nonce of 16, and then an [`Outcomes`] in zstd, masked with BLAKE3's output under that nonce and the
//! request. The reason for which a model refuses a text may quote it, and no purge reaches the log.

use std::collections::BTreeMap;
use std::io::Read as _;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, Result, Snapshot};
use tideline_state::KeptAnswer;

use super::LoadOutcome;

/// The limit on an answer's size before it is compressed.
const MAX_PLAIN_BYTES: usize = 16 << 20;

/// A record's verdict, and its overruled fields.
pub type Outcome = (LoadOutcome, Vec<String>);

/// The outcomes of a load's first records. Any others are pending.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Outcomes {
    #[serde(rename = "at")]
    pub planned_at: Snapshot,
    /// Each distinct outcome, in the order in which they first occur.
    kinds: Vec<Outcome>,
    /// For each record, an index into `kinds`.
    picks: Vec<usize>,
}

impl Outcomes {
    pub fn new(planned_at: Snapshot, outcomes: impl Iterator<Item = Outcome>) -> Self {
        let (mut indexes, mut kinds) = (BTreeMap::new(), Vec::new());
        let pick = |outcome| {
            *indexes.entry(outcome).or_insert_with_key(|new: &Outcome| {
                kinds.push(new.clone());
                kinds.len() - 1
            })
        };
        let picks = outcomes.map(pick).collect();
        Self { planned_at, kinds, picks }
    }

    /// The outcome of the record that has `rank` lower ids before it, or `None` if it is pending for lack of room.
    pub fn get(&self, rank: usize) -> Option<&Outcome> {
        self.kinds.get(*self.picks.get(rank)?)
    }

    /// Also returns for how many records the answer had room.
    pub fn into_kept(mut self, secret: Digest, nonce: [u8; 16]) -> (KeptAnswer, usize) {
        loop {
            let plain = tideline_codec::encode(&self);
            let mut packed = zstd::bulk::compress(&plain, 1).expect("compressing in memory can't fail");
            if plain.len() <= MAX_PLAIN_BYTES && nonce.len() + packed.len() <= KeptAnswer::MAX_BYTES {
                mask(&mut packed, secret, &nonce);
                return (KeptAnswer::new([&nonce[..], &packed].concat()), self.picks.len());
            }
            self.picks.truncate(self.picks.len() / 2);
            self.kinds.truncate(self.picks.iter().max().map_or(0, |last| last + 1));
        }
    }

    pub fn from_kept(answer: &KeptAnswer, secret: Digest) -> Result<Self> {
        let read = || {
            let (nonce, masked) = answer.0.split_first_chunk()?;
            let (mut packed, mut plain) = (masked.to_vec(), Vec::new());
            mask(&mut packed, secret, nonce);
            let decoder = zstd::Decoder::with_buffer(&packed[..]).ok()?;
            decoder.take(MAX_PLAIN_BYTES as u64).read_to_end(&mut plain).ok()?;
            tideline_codec::decode(&plain).ok()
        };
        read().ok_or_else(|| Error::corrupt("the answer that is kept with this idempotency key is malformed"))
    }
}

fn mask(bytes: &mut [u8], secret: Digest, nonce: &[u8; 16]) {
    let mut stream = vec![0; bytes.len()];
    blake3::Hasher::new_keyed(&secret.0).update(nonce).finalize_xof().fill(&mut stream);
    bytes.iter_mut().zip(stream).for_each(|(byte, other)| *byte ^= other);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn kept(outcomes: impl Iterator<Item = LoadOutcome>) -> (KeptAnswer, usize) {
        let outcomes = Outcomes::new(Snapshot(1 << 30), outcomes.map(|verdict| (verdict, Vec::new())));
        outcomes.into_kept(Digest::of(b"request"), [7; 16])
    }

    #[test]
    fn an_answer_takes_a_few_bytes_and_can_be_read_only_with_its_request() {
        assert!(kept(std::iter::repeat_n(LoadOutcome::Inserted, 1000)).0.0.len() < 100);
        let reason = LoadOutcome::Unembedded("it refuses: Ja9x".into());
        let (answer, _) = kept([reason.clone()].into_iter());
        assert!(!answer.0.windows(4).any(|bytes| bytes == b"Ja9x"));
        assert!(Outcomes::from_kept(&answer, Digest::of(b"another")).is_err());
        assert_eq!(Outcomes::from_kept(&answer, Digest::of(b"request")).unwrap().get(0).unwrap().0, reason);
    }

    #[test]
    fn an_answer_that_is_too_large_keeps_its_first_records() {
        let verdict = |rank: usize| LoadOutcome::Unembedded(Digest::of(&rank.to_le_bytes()).to_string());
        let (answer, count) = kept((0..20_000).map(verdict));
        assert!(answer.0.len() <= KeptAnswer::MAX_BYTES && (1000..20_000).contains(&count), "{count}");
        let outcomes = Outcomes::from_kept(&answer, Digest::of(b"request")).unwrap();
        assert!((0..count).all(|rank| outcomes.get(rank).unwrap().0 == verdict(rank)));
        assert_eq!(outcomes.get(count), None);
    }
}
