//! The documents that their codes could not rule out, and whose vectors have not been read.
//!
//! Lower bounds raise a cutoff without any read: once `limit + 1` candidates surely score at least
//! `least`, no document that surely scores less is kept. **The floor covers those** with no help.
//! Each of the `limit + 1` is either withheld by some other cutoff, which is then at least `least`,
//! or it is found. And if all are found, the limit withholds one, and the last hit is the floor.

use tideline_model::Score;

/// Tightening a shorter list would cost more than it saves.
const MIN_TIGHTENED: usize = 64;

#[derive(Clone, Copy)]
pub struct Survivor {
    pub upper: f32,
    /// Its exact text score, in a weighted sum.
    pub text: Score,
    pub segment: u32,
    pub ordinal: u32,
    /// The ordinal of a document with the same vector, often its own.
    pub alike: u32,
}

pub struct Shortlist {
    limit: usize,
    least: f32,
    survivors: Vec<Survivor>,
    /// Of distinct candidates, also those that were taken out for reading.
    lowers: Vec<f32>,
}

impl Shortlist {
    /// `least` is a cutoff that the floor already covers.
    pub fn new(limit: u32, least: f32) -> Self {
        Self { limit: limit as usize, least, survivors: Vec::new(), lowers: Vec::new() }
    }

    /// A document whose upper bound is below this may be left out.
    #[inline]
    pub fn least(&self) -> f32 {
        self.least
    }

    pub fn len(&self) -> usize {
        self.survivors.len()
    }

    /// `lower` is minus infinity for a document that may turn out to lie on an earlier page.
    #[inline]
    pub fn push(&mut self, survivor: Survivor, lower: f32) {
        self.survivors.push(survivor);
        if lower > self.least {
            self.lowers.push(lower);
            self.tighten_if_due();
        }
    }

    pub fn append(&mut self, mut other: Self) {
        self.survivors.append(&mut other.survivors);
        self.lowers.append(&mut other.lowers);
        self.least = self.least.max(other.least);
        self.tighten_if_due();
    }

    /// Drops all that score below `least`, a cutoff that the floor already covers.
    pub fn raise(&mut self, least: f32) {
        self.least = self.least.max(least);
        let least = self.least;
        keep(&mut self.survivors, |survivor| survivor.upper >= least);
    }

    /// Takes out the `count` most promising, in no order.
    pub fn take_best(&mut self, count: usize) -> Vec<Survivor> {
        let rest = self.survivors.len().saturating_sub(count);
        if rest > 0 && count > 0 {
            self.survivors.select_nth_unstable_by(rest, |a, b| a.upper.total_cmp(&b.upper));
        }
        self.survivors.split_off(rest)
    }

    #[inline]
    fn tighten_if_due(&mut self) {
        if self.lowers.len() > MIN_TIGHTENED + self.limit + self.limit / 2 {
            let (_, &mut last, _) = self.lowers.select_nth_unstable_by(self.limit, |a, b| b.total_cmp(a));
            self.lowers.truncate(self.limit + 1);
            self.raise(last);
        }
    }
}

/// Like `retain`, but without a branch, which would be mispredicted half of the time.
fn keep(survivors: &mut Vec<Survivor>, is_kept: impl Fn(&Survivor) -> bool) {
    let mut kept = 0;
    for place in 0..survivors.len() {
        let survivor = survivors[place];
        survivors[kept] = survivor;
        kept += usize::from(is_kept(&survivor));
    }
    survivors.truncate(kept);
}
