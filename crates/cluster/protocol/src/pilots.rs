//! Lets a few nodes scan first, so that all others get their cutoff with the request.
//!
//! Ids are hashed to shards, so the *pilots'* shards are a fair sample, and their hits tell which score the k-th hit of
//! the corpus will reach. A scan that has its cutoff from the start needs no scout, no report and no wait.
//! `journal/pilots.md` has the measurements. The cutoff is only advice, so nothing here can change an answer.

use std::collections::BTreeSet;

use tideline_model::score::Bm25;
use tideline_model::{NodeId, Score, Statistics, TextQuery};

use crate::cutoff_estimator::nth_best;
use crate::quota::winners_in_sample;
use crate::{Guess, ShardResult, score_of};

/// One pilot in so many is not waited for.
const PILOTS_PER_STRAGGLER: u32 = 5;
/// A cutoff in guessed scores allows for each term's holders to be this many standard deviations off.
const GUESS_DEVIATIONS: f64 = 2.0;

/// The wait for a round's pilots.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Pilots {
    /// They have the round's first so many attempts.
    pub count: u32,
    ticks: u32,
    most_ticks: u32,
}

impl Pilots {
    /// Picks the square root of the number of `nodes`, evenly spaced from a random one on. A sample of a twentieth
    /// serves 400 nodes, and fewer need a larger share for as good a cutoff.
    pub fn draw(nodes: &BTreeSet<NodeId>, random: u64, most_ticks: u32) -> (Self, BTreeSet<NodeId>) {
        let (all, count) = (Vec::from_iter(nodes.iter().copied()), nodes.len().isqrt());
        let first = (random % all.len().max(1) as u64) as usize;
        let picked = (0..count).map(|nth| all[(first + nth * all.len() / count) % all.len()]);
        (Self { count: count as u32, ticks: 0, most_ticks }, picked.collect())
    }

    pub fn tick(&mut self) {
        self.ticks += 1;
    }

    /// Whether the others should be asked, now that so many pilots are `at_work`. Once half have ended, the rest get
    /// as long again. While all are slow, the cause is load or a long search, and the others would be as slow.
    pub fn is_over(&mut self, at_work: u32) -> bool {
        if 2 * at_work <= self.count {
            self.most_ticks = self.most_ticks.min(2 * self.ticks + 1);
        }
        at_work <= self.count / PILOTS_PER_STRAGGLER || self.ticks >= self.most_ticks
    }
}

/// A score that the k-th hit of all `shards` very likely reaches, by the results of those that have `ended`.
pub(crate) fn cutoff_of(ended: &[&ShardResult], k: u32, shards: u32) -> Option<Score> {
    let scores = ended.iter().flat_map(|result| result.hits.keys()).map(|hit| hit.score);
    nth_best(scores, winners_in_sample(k, ended.len(), shards))
}

/// Like [`cutoff_of`], if each pilot has guessed the statistics by itself. The cutoff is in the scores of a better
/// guess, from all their shares, which the others must then use.
pub(crate) fn guessed_cutoff_of(
    ended: &[&ShardResult],
    k: u32,
    shards: u32,
    text: &TextQuery,
) -> Option<(Score, Statistics)> {
    let endings = ended.iter().filter_map(|result| result.ending.as_ref());
    let endings = Vec::from_iter(endings.filter(|it| it.share.holding.len() == text.terms.len()));
    let shared = Guess::statistics_from(endings.iter().map(|ending| &ending.share), shards);
    let bm25 = Bm25::new(text, &shared);
    let guesses = endings.iter().filter_map(|ending| ending.guess.as_ref());
    let hits = guesses.flat_map(|guess| guess.counts.chunks_exact(1 + text.terms.len()));
    let scores = hits.map(|counts| score_of(&bm25, counts));
    let cutoff = nth_best(scores, winners_in_sample(k, endings.len(), shards))?;
    let margin = likely_error(text, &shared, f64::from(shards) / endings.len() as f64);
    Some((Score::new(cutoff.value() - margin), shared))
}

/// How far a score may be off under statistics that were counted in one document of every `scale`.
fn likely_error(text: &TextQuery, guess: &Statistics, scale: f64) -> f32 {
    let raise = |&holding: &u64| {
        let deviation = (holding as f64 * scale).sqrt() + scale;
        holding.saturating_add((GUESS_DEVIATIONS * deviation) as u64).min(guess.documents)
    };
    let raised = Statistics { holding: guess.holding.iter().map(raise).collect(), ..guess.clone() };
    let [guessed, lower] = [guess, &raised].map(|statistics| Bm25::new(text, statistics).weights);
    guessed.iter().zip(&lower).map(|(guessed, lower)| (guessed - lower).powi(2)).sum::<f32>().sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn draw(nodes: u32, random: u64) -> (Pilots, BTreeSet<NodeId>) {
        Pilots::draw(&(0..nodes).map(NodeId).collect(), random, 12)
    }

    #[test]
    fn every_node_is_a_pilot_equally_often() {
        for (nodes, pilots) in [(1, 1), (3, 1), (48, 6), (134, 11), (400, 20)] {
            let mut turns = vec![0; nodes as usize];
            (0..nodes)
                .flat_map(|random| draw(nodes, random.into()).1)
                .for_each(|it| turns[it.0 as usize] += 1);
            assert_eq!(turns, vec![pilots; nodes as usize]);
        }
    }

    #[test]
    fn the_wait_ends_with_four_fifths_or_twice_the_time_of_half_or_the_limit() {
        let ticks_waited = |at_work: fn(u32) -> u32| {
            let (mut pilots, _) = draw(400, 0);
            while !pilots.is_over(at_work(pilots.ticks)) {
                pilots.tick();
            }
            pilots.ticks
        };
        assert_eq!(ticks_waited(|ticks| if ticks < 3 { 20 } else { 4 }), 3);
        assert_eq!(ticks_waited(|ticks| if ticks < 3 { 20 } else { 10 }), 7);
        assert_eq!(ticks_waited(|_| 11), 12);
    }
}
