//! The *quota*: how many of a search's k winners a node should expect to hold, with a wide margin.
//!
//! Documents are assigned to shards by a hash of their ids, so a set of shards is a random sample of the
//! corpus, whatever the corpus is like. The number of winners in it is therefore binomially distributed. A
//! node that holds more than its quota, as it can if ids were chosen to defeat the hash, fails the proof and
//! is asked again.

/// The chance that a node holds its quota of winners or more. A search that asks 400 nodes then
/// needs a repair at most 6 times in 1,000.
const MISS_CHANCE: f64 = 1.5e-5;
/// Probabilities that are this much smaller than the largest one are left out of the sums.
const NEGLIGIBLE: f64 = 1e-10;

/// Returns a number of winners, at most `k`, that a random `share` of the corpus reaches only with the
/// probability [`MISS_CHANCE`].
pub(crate) fn quota(k: u32, share: f64) -> u32 {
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
    while count > likeliest && tail <= MISS_CHANCE * total {
        count -= 1;
        chance /= step_up(count);
        tail += chance;
    }
    k.min(count + 1)
}

#[cfg(test)]
mod tests {
    use super::*;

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
