//! Random numbers that are the same on every machine and with every version of our dependencies.

/// SplitMix64 (Steele, Lea and Flood, 2014), and the few distributions that the corpora need.
///
/// The `rand` crate is not used because it may change its samplers in any minor release, and the
/// platform's `exp` differs between machines. This uses only integers, basic float operations and
/// the pinned `libm`.
#[derive(Clone, Debug)]
pub struct SeededRng(u64);

impl SeededRng {
    /// Each `path`, such as `[seed, purpose, number]`, gives an independent sequence.
    pub fn new(path: &[u64]) -> Self {
        Self(path.iter().fold(0, |state, step| Self(state ^ step).next_u64()))
    }

    pub fn next_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    }

    pub fn below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.next_u64()) * u128::from(bound)) >> 64) as u64
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.below(100) < chance
    }

    pub fn pick<'a, T>(&mut self, choices: &'a [T]) -> &'a T {
        &choices[self.below(choices.len() as u64) as usize]
    }

    /// Picks one choice, with a probability in proportion to its weight. At least one weight must
    /// be above 0.
    pub fn weighted<T: Copy>(&mut self, choices: &[(T, u32)]) -> T {
        let mut left = self.below(choices.iter().map(|&(_, weight)| u64::from(weight)).sum());
        for &(choice, weight) in choices {
            match left.checked_sub(u64::from(weight)) {
                Some(rest) => left = rest,
                None => return choice,
            }
        }
        panic!("every weight is 0")
    }

    /// A uniform number in [0, 1).
    pub fn fraction(&mut self) -> f64 {
        (self.next_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// A nearly normal number with mean 0 and variance 1, made as the sum of four uniform numbers.
    pub fn normal(&mut self) -> f32 {
        let x = self.next_u64();
        let sum = (x & 0xffff) + (x >> 16 & 0xffff) + (x >> 32 & 0xffff) + (x >> 48);
        (sum as i32 - 131_070) as f32 * (1.0 / 37_837.0)
    }

    /// An exponentially distributed number with mean 1.
    pub fn exponential(&mut self) -> f64 {
        -libm::log(1.0 - self.fraction())
    }

    /// A log-normal number with mean 1. `spread` is the standard deviation of its logarithm.
    pub fn log_normal(&mut self, spread: f32) -> f32 {
        libm::expf(spread * self.normal() - spread * spread / 2.0)
    }
}

/// A Zipf-like distribution of ranks from 0, in which the probability of a rank is about
/// proportional to 1 / (rank + flatness).
#[derive(Clone, Copy, Debug)]
pub struct Zipf {
    ranks: u64,
    flatness: f32,
    octaves: f32,
}

impl Zipf {
    pub fn new(ranks: u64, flatness: f32) -> Self {
        let ranks = ranks.max(1);
        Self { ranks, flatness, octaves: libm::log2f(1.0 + ranks as f32 / flatness) }
    }

    pub fn draw(self, rng: &mut SeededRng) -> u64 {
        let rank = self.flatness * (libm::exp2f(self.octaves * rng.fraction() as f32) - 1.0);
        (rank as u64).min(self.ranks - 1)
    }
}
