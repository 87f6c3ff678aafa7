//! How many of a search's winners can lie in a given part of the corpus.
//!
//! Ids are hashed to shards, so a set of shards is a random sample whatever the corpus is like, and
//! its number of winners is binomial. Ids that were chosen to defeat the hash cost a repair.

/// The chance that a node holds its quota of winners or more. A search that asks 400 nodes then
/// needs a repair at most 6 times in 1,000.
const MISS_CHANCE: f64 = 1.5e-5;
/// Terms this much smaller than the largest don't matter.
const NEGLIGIBLE: f64 = 1e-10;

/// A number of the best `k` that a random `share` of the corpus hardly ever reaches, or else `k`.
pub(crate) fn quota(k: u32, share: f64) -> u32 {
    if !(share > 0.0 && share < 1.0) {
        return k;
    }
    // Each count's chance is taken relative to the likeliest, which needs no factorials.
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
