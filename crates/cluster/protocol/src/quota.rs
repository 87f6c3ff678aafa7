//! How many of a search's k winners a part of the corpus should be expected to hold, with a wide margin. For a
//! node's shards, that is its *quota*. For the part that has been scanned, it gives a predicted cutoff.
//!
//! Documents are assigned to shards by a hash of their ids, so a set of shards is a random sample of the
//! corpus, whatever the corpus is like. The number of winners in it is therefore binomially distributed. A
//! node that holds more than its quota, as it can if ids were chosen to defeat the hash, fails the proof and
//! is asked again.

/// The chance that a node holds its quota of winners or more. A search that asks 400 nodes then
/// needs a repair at most 6 times in 1,000.
const MISS_CHANCE: f64 = 1.5e-5;
/// The chance that a predicted cutoff is too high, if the documents lie as badly as they can. A search has up to four.
const PREDICTION_MISS_CHANCE: f64 = 5e-4;
/// Probabilities that are this much smaller than the largest one are left out of the sums.
const NEGLIGIBLE: f64 = 1e-10;

/// Returns a number of winners, at most `k`, that a random `share` of the corpus reaches only with the
/// probability [`MISS_CHANCE`].
pub(crate) fn quota(k: u32, share: f64) -> u32 {
    binomial_tail(k, share, MISS_CHANCE)
}

/// Returns a number of winners, at most `k`, that the scans of `nodes` equal nodes reach only with the probability
/// [`PREDICTION_MISS_CHANCE`], when this `share` of the corpus has been scanned.
///
/// What one node has scanned is no fair sample, because its winners may all lie side by side. But the hash has dealt
/// the winners to the nodes at random, and each node begins at a random slice. So at worst each node has seen all of
/// its winners or none, independently of the others. Such a cluster sample varies as much as a plain sample of
/// fewer, heavier units does: their number is k over the design effect.
pub(crate) fn winners_among_scanned(k: u32, share: f64, nodes: u32) -> u32 {
    let design_effect = 1.0 + f64::from(k.saturating_sub(1)) / f64::from(nodes.max(1));
    let units = ((f64::from(k) / design_effect).round() as u32).max(1);
    let seen = binomial_tail(units, share, PREDICTION_MISS_CHANCE);
    (u64::from(seen) * u64::from(k)).div_ceil(units.into()) as u32
}

/// Like [`winners_among_scanned`], for some of all `shards` that were scanned whole.
pub(crate) fn winners_in_sample(k: u32, sampled: usize, shards: u32) -> u32 {
    binomial_tail(k, sampled as f64 / f64::from(shards), PREDICTION_MISS_CHANCE)
}

/// The least number of successes, at most `k`, that `k` trials with the chance `share` reach with at most `miss_chance`.
fn binomial_tail(k: u32, share: f64, miss_chance: f64) -> u32 {
    if !(share > 0.0 && share < 1.0) {
        return k;
    }
    // Each probability is computed relative to that of the likeliest count, which avoids factorials.
    let likeliest = ((f64::from(k) + 1.0) * share) as u32;
    let step_up = |count: u32| f64::from(k - count) / f64::from(count + 1) * share / (1.0 - share);
    let mut total = 1.0;
    let mut chance = 1.0;
    for count in (0..likeliest).rev() {
        chance /= step_up(count);
        total += chance;
        if chance < NEGLIGIBLE {
            break;
        }
    }
    let mut count = likeliest;
    let mut chance = 1.0;
    while count < k && chance > NEGLIGIBLE {
        chance *= step_up(count);
        total += chance;
        count += 1;
    }
    let mut tail = chance;
    while count > likeliest && tail <= miss_chance * total {
        count -= 1;
        chance /= step_up(count);
        tail += chance;
    }
    k.min(count + 1)
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn a_prediction_holds_although_each_node_sees_all_of_its_winners_or_none() {
        const SEARCHES: usize = 2000;
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let mut misses = 0;
        let cases = [(10, 400), (100, 24), (1000, 400), (1000, 8)].map(|it| [(it, 1.0 / 32.0), (it, 0.5)]);
        for ((k, nodes), share) in cases.into_iter().flatten() {
            let predicted = winners_among_scanned(k, share, nodes) as usize;
            for _ in 0..SEARCHES {
                let has_seen = Vec::from_iter((0..nodes).map(|_| rng.random_bool(share)));
                // A cutoff at the k-th winner itself is not too high.
                let seen = (1..k).filter(|_| has_seen[rng.random_range(0..nodes) as usize]).count();
                misses += usize::from(seen >= predicted);
            }
        }
        assert!(misses <= 8 * SEARCHES / 1000, "{misses} predictions were too high");
    }

    #[test]
    fn many_nodes_predict_much_and_one_node_nothing() {
        let predicted = |nodes| [10, 1000, 10_000].map(|k| winners_among_scanned(k, 1.0 / 8.0, nodes));
        assert_eq!(predicted(1), [10, 1000, 10_000]);
        assert!(
            predicted(400).iter().zip([7, 200, 1900]).all(|(&it, most)| it <= most),
            "{:?}",
            predicted(400)
        );
    }

    /// The expected values were summed from factorials.
    #[test]
    fn it_is_the_binomial_tail() {
        let cases = [
            (1, 400, 1),
            (10, 1, 10),
            (10, 2, 10),
            (10, 400, 3),
            (1000, 4, 309),
            (10000, 3, 3532),
            (10000, 400, 49),
        ];
        for (k, shards, expected) in cases {
            assert_eq!(quota(k, 1.0 / f64::from(shards)), expected, "{k} from {shards} shards");
        }
    }

    #[test]
    fn a_share_that_makes_no_sense_predicts_nothing() {
        assert_eq!([0.0, -1.0, 2.0, f64::NAN, f64::INFINITY].map(|share| quota(100, share)), [100; 5]);
    }
}
