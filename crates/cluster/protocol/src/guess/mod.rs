//! Lets a text scan begin before the statistics of the corpus are known.
//!
//! Each node scores with a *guess*: its own shards' share of the statistics, scaled up to the whole collection.
//! Each shard's ending then has its true share, and what each hit's score is made of. So the coordinator learns
//! the true statistics, and [`Rescorer`] turns each result into one that the shard could have sent had it known
//! them. [`prove`](crate::prove) does the rest. A bad guess can only make the proof fail.

mod bound;

use tideline_model::score::{self, Bm25};
use tideline_model::{Digest, DocId, QueryTerm, RankKey, Score, Snapshot, Statistics, TextQuery};

use crate::{KeySet, ScoringBasis, ShardResult};

pub use bound::highest_exact_score;

/// How often a query repeats each of its terms. Scores depend on nothing else about it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TermRepeats(pub Vec<u32>);

impl TermRepeats {
    pub fn of(text: &TextQuery) -> Self {
        Self(text.terms.iter().map(|term| term.repeats).collect())
    }

    /// A query that scores like the real one.
    pub fn query(&self) -> TextQuery {
        TextQuery {
            terms: self.0.iter().map(|&repeats| QueryTerm { term: String::new(), repeats }).collect(),
            ..TextQuery::default()
        }
    }
}

/// The score of a document whose length is `counts[0]`, and which holds each term as often as the rest says.
pub fn score_of(bm25: &Bm25, counts: &[u32]) -> Score {
    let held = counts[1..].iter().enumerate().filter(|&(_, &frequency)| frequency > 0);
    score::text(held.map(|(term, &frequency)| bm25.units(term, frequency, counts[0])).sum())
}

/// Turns each result of a scan with a guess into one with the statistics `sums`: the hits get their exact
/// scores, and the floor is widened until no document that the shard withheld can rank at or before it.
/// Neighbouring results often come from one node, and so share their guess.
pub(crate) struct Rescorer<'a> {
    text: &'a TextQuery,
    sums: &'a Statistics,
    exact: Option<Scorer>,
    guessed: Option<Scorer>,
}

struct Scorer {
    statistics: Statistics,
    digest: Digest,
    bm25: Bm25,
}

impl Scorer {
    fn kept_in<'a>(last: &'a mut Option<Self>, text: &TextQuery, statistics: &Statistics) -> &'a Self {
        last.take_if(|last| last.statistics != *statistics);
        last.get_or_insert_with(|| Self {
            statistics: statistics.clone(),
            digest: ScoringBasis::new(Snapshot::default(), statistics).digest,
            bm25: Bm25::new(text, statistics),
        })
    }
}

impl<'a> Rescorer<'a> {
    pub fn new(text: &'a TextQuery, sums: &'a Statistics) -> Self {
        Self { text, sums, exact: None, guessed: None }
    }

    /// Returns `None` if the result is incomplete or doesn't agree with its guess. It then keeps the guess's
    /// digest, for which the proof rejects it.
    pub fn rescore(&mut self, result: &mut ShardResult) -> Option<()> {
        let (ending, sums, terms) = (result.ending.as_ref()?, self.sums, self.text.terms.len());
        let guess = ending.guess.as_ref()?;
        let hits = result.hits.keys().get(..ending.hits as usize)?;
        let is_whole = !result.lacks_hits()
            && guess.statistics.related == sums.related
            && guess.counts.len() == hits.len() * (terms + 1)
            && [&guess.statistics, &ending.share, sums].iter().all(|it| it.holding.len() == terms);
        if !is_whole {
            return None;
        }
        let guessed = Scorer::kept_in(&mut self.guessed, self.text, &guess.statistics);
        let exact = Scorer::kept_in(&mut self.exact, self.text, sums);
        if result.bases != [ScoringBasis { digest: guessed.digest, ..ending.basis }] {
            return None;
        }
        let mut unsent_holders = ending.share.holding.clone();
        let mut keys = Vec::with_capacity(hits.len());
        for (hit, counts) in hits.iter().zip(guess.counts.chunks(terms + 1)) {
            if score_of(&guessed.bm25, counts) != hit.score {
                return None;
            }
            for (unsent, &frequency) in unsent_holders.iter_mut().zip(&counts[1..]) {
                *unsent = unsent.checked_sub((frequency > 0).into())?;
            }
            keys.push(RankKey { score: score_of(&exact.bm25, counts), id: hit.id.clone() });
        }
        let may_hold = |term: usize| unsent_holders[term] > 0;
        // Two documents may tie under the true statistics and not under the guess, so the floor's id says nothing
        // any more. No document has the empty id, so only a strictly higher score ranks before the new floor.
        let floor = ending.floor.as_ref().map(|floor| RankKey {
            score: highest_exact_score(floor.score, &guessed.bm25, &exact.bm25, may_hold),
            id: DocId::default(),
        });
        let ending = result.ending.as_mut()?;
        ending.hits = keys.iter().filter(|&key| floor.as_ref().is_none_or(|it| key <= it)).count() as u32;
        (ending.floor, ending.guess, ending.basis.digest) = (floor, None, exact.digest);
        (result.bases[0], result.hits) = (ending.basis, KeySet::default());
        result.hits.add(keys);
        Some(())
    }
}
