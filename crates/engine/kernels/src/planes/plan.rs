//! Chooses how far the dense part multiplies each query. A bad plan costs only time.
//!
//! Scores have a tail that falls off about exponentially. So the share of rows that pass the test at a cut is taken to be
//! `exp((origin + radius at the cut - threshold) / scale)`, or 1 if that is more. Only the origin is unknown. Each query
//! learns its own from the rows that do pass, so a plan needs no sample, and follows a rising threshold at once.
//! The costs were measured on a Zen 5. See `journal/planar-codes.md`.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use super::{GROUP_ROWS, MAX_PLANES, Shape};

/// Streaming and transposing one plane of a row, for all queries.
const STREAM_NS: f32 = 2.5;
/// For a pair that goes on alone: listing and testing it once, multiplying one plane, and fetching one that was not streamed.
const TEST_NS: f32 = 7.0;
const PLANE_NS: f32 = 2.0;
const FETCH_NS: f32 = 5.0;
/// Adding up and testing one pair in the flat part.
const FLAT_TEST_NS: f32 = 1.0;
/// If a smaller share of the rows become pairs, the flat part is never cheaper.
const MIN_FLAT_SHARE: f32 = 0.05;
/// The scale, and the origin before anything is learnt, in standard deviations of the scores.
const SCALE: f32 = 0.4;
const FIRST_ORIGIN: f32 = 0.65;
/// The share of an error that one observation corrects. Neighbouring rows are often alike, and unlike the next ones.
const LEARNING_RATE: f32 = 0.5;
/// A plan holds for this many times the groups that a query has seen, or until it expects so many survivors.
const PLAN_GROWTH: usize = 3;
const SURVIVORS_PER_PLAN: f32 = 1.0;
/// Exponents are kept within this, so that the product of two powers is finite.
const MAX_EXPONENT: f32 = 40.0;

/// How many rows one query expects to pass each cut.
pub struct Forecast {
    per_scale: f32,
    /// For each cut, how many times more rows pass it than pass the cut with the least radius.
    rough_weights: Vec<f32>,
    /// The same for the close test, at the end of each plane.
    close_weights: Vec<f32>,
    /// The bits of an `f32`: the threshold at which all rows pass that cut, in scales. Threads may overwrite each other's.
    origin: AtomicU32,
    groups_seen: AtomicU32,
    /// Its latest [`Start`] in the low two bytes, and what that was chosen for in the others. Most blocks of a
    /// scan need the same one.
    latest: AtomicU64,
}

/// What a plan is made from, for one request.
pub(super) struct Demand<'a> {
    pub forecast: &'a Forecast,
    /// All rows that it wants are in these groups, and make up this share of them.
    pub groups: Range<usize>,
    density: f32,
    has_gaps: bool,
    /// The share of the planned groups that are among its own.
    presence: f32,
    /// The share of rows that pass the cut with the least radius, at the threshold of the moment. It may exceed 1.
    least_share: f32,
}

/// How a request's rows begin.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Start {
    /// The cuts that the dense part multiplies. With 0, all the rows become pairs.
    pub depth: usize,
    /// The planes that a pair has multiplied before its first test.
    pub planes: usize,
}

impl Start {
    /// For a request that shares a pack with a deeper one.
    pub fn deepen(&mut self, depth: usize, all_planes: usize) {
        *self = Self { depth, planes: self.planes.max(depth / 2 + 1).min(all_planes) };
    }
}

impl Forecast {
    /// `deviation` is that of the scores. The radii are what the measures of an ordinary row add to its bounds, at each cut.
    /// All are in close units.
    pub fn new(deviation: f32, rough_radii: &[f32], close_radii: &[f32]) -> Self {
        let per_scale = 1.0 / (SCALE * deviation).max(1.0);
        let least = close_radii.iter().copied().fold(f32::MAX, f32::min);
        let weight = |radius: &f32| power((radius - least) * per_scale);
        let rough_weights = rough_radii.iter().map(weight).collect();
        let close_weights = close_radii.iter().skip(1).step_by(2).map(weight).collect();
        let origin = AtomicU32::new((FIRST_ORIGIN / SCALE + least * per_scale).to_bits());
        Self { per_scale, rough_weights, close_weights, origin, groups_seen: 0.into(), latest: 0.into() }
    }

    fn least_share(&self, threshold: i32) -> f32 {
        power(self.origin() - threshold as f32 * self.per_scale)
    }

    fn origin(&self) -> f32 {
        f32::from_bits(self.origin.load(Relaxed))
    }
}

impl<'a> Demand<'a> {
    #[inline(always)]
    pub fn new(forecast: &'a Forecast, wanted: &[u64]) -> Self {
        let first = wanted.iter().position(|&word| word != 0).unwrap_or(0);
        let groups = first..wanted.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1);
        let mut rows = 0;
        for word in wanted {
            rows += word.count_ones();
        }
        let density = rows as f32 / (groups.len() * GROUP_ROWS).max(1) as f32;
        let has_gaps = (rows as usize) < groups.len() * GROUP_ROWS;
        Self { forecast, groups, density, has_gaps, presence: 1.0, least_share: 1.0 }
    }

    /// For a request that wants the same rows as this one.
    pub fn for_another(&self, forecast: &'a Forecast) -> Self {
        Self { forecast, groups: self.groups.clone(), ..*self }
    }

    pub fn expect(&mut self, threshold: i32, planned: &Range<usize>) {
        self.presence = overlap(&self.groups, planned).len() as f32 / planned.len() as f32;
        self.least_share = self.forecast.least_share(threshold);
    }

    /// For how many of the next `groups` a plan will suit it. A young query's forecast is still a guess, and its
    /// threshold rises fast. But that takes survivors, so a cutoff that came with the request needs only one plan.
    pub fn lasting_groups(&self, threshold: i32, groups: usize) -> usize {
        let by_age = PLAN_GROWTH * self.forecast.groups_seen.load(Relaxed) as usize;
        if by_age >= groups {
            return groups;
        }
        let survivors_per_group = self.forecast.least_share(threshold) * GROUP_ROWS as f32;
        groups.min(by_age.max((SURVIVORS_PER_PLAN / survivors_per_group) as usize))
    }

    /// How many pairs a dense test after so many cuts is expected to leave, in the mean of the planned groups.
    pub fn pairs_per_group(&self, depth: usize) -> f32 {
        self.presence * self.rough_share(depth) * GROUP_ROWS as f32
    }

    /// Whether it wants rows in most of the planned groups.
    pub fn is_broad(&self) -> bool {
        self.presence > 0.5
    }

    /// Takes note that `passed` rows of so many groups passed the dense test, if there was one.
    pub fn learn(&self, start: Start, groups: usize, passed: u32) {
        self.correct((start.depth > 0).then(|| self.rough_share(start.depth)), groups, passed);
    }

    /// The same for the flat part's test after so many `planes`.
    pub fn learn_flatly(&self, planes: usize, groups: usize, passed: u32) {
        self.correct(Some(self.close_share(planes)), groups, passed);
    }

    fn correct(&self, expected_share: Option<f32>, groups: usize, passed: u32) {
        let Forecast { origin, groups_seen, .. } = self.forecast;
        groups_seen.store(groups_seen.load(Relaxed).saturating_add(groups as u32), Relaxed);
        if let Some(share) = expected_share {
            let expected = share * (groups * GROUP_ROWS) as f32;
            let error = ((passed as f32 + 2.0) / (expected + 2.0)).ln();
            origin.store((self.forecast.origin() + LEARNING_RATE * error).to_bits(), Relaxed);
        }
    }

    /// The share of its groups' rows that are wanted, and pass the dense test after so many cuts.
    #[inline]
    fn rough_share(&self, depth: usize) -> f32 {
        self.share(&self.forecast.rough_weights[..depth])
    }

    /// The same for the close test after so many planes.
    #[inline]
    fn close_share(&self, planes: usize) -> f32 {
        self.share(&self.forecast.close_weights[..planes])
    }

    #[inline]
    fn share(&self, weights: &[f32]) -> f32 {
        self.density * weights.last().map_or(1.0, |weight| (self.least_share * weight).min(1.0))
    }

    /// Like [`Self::cheapest`], but it keeps the query's latest start while nothing has changed by much.
    fn start(&self, shape: Shape, streamed: usize, all: usize) -> Start {
        if self.presence == 0.0 {
            return Start { depth: 0, planes: all };
        }
        // These are the exponent and the first bit of the fraction.
        let coarse = |share: f32| u64::from(share.to_bits() >> 22);
        let case = [coarse(self.least_share), coarse(self.density), coarse(shape.cut_ns)]
            .into_iter()
            .fold(((all << 6 | streamed) << 1 | usize::from(shape.takes_whole_planes)) as u64, |case, it| {
                case << 9 | it
            });
        let latest = self.forecast.latest.load(Relaxed);
        if latest >> 16 == case {
            return Start { depth: usize::from((latest >> 8) as u8), planes: usize::from(latest as u8) };
        }
        let start = self.cheapest(shape, streamed, all);
        self.forecast.latest.store(case << 16 | (start.depth << 8 | start.planes) as u64, Relaxed);
        start
    }

    /// For each number of planes, what the pairs cost that go on after a test at the end of those.
    fn later_ns(&self, streamed: usize, all: usize) -> [f32; MAX_PLANES + 1] {
        let mut later = [0.0; MAX_PLANES + 1];
        for planes in (1..all).rev() {
            later[planes] =
                later[planes + 1] + self.close_share(planes) * step_ns(planes..planes + 1, streamed);
        }
        later
    }

    /// What a start costs for a row, up to its pairs' first test.
    fn start_ns(&self, Start { depth, planes }: Start, shape: Shape, streamed: usize) -> f32 {
        depth as f32 * shape.cut_ns + self.rough_share(depth) * step_ns(0..planes, streamed)
    }

    /// How many planes the flat part should multiply, at `plane_ns` each, if that is cheaper than `start`.
    pub fn flat_planes(
        &self,
        start: Start,
        shape: Shape,
        plane_ns: f32,
        streamed: usize,
        all: usize,
    ) -> Option<usize> {
        if self.presence == 0.0 || self.rough_share(start.depth) < MIN_FLAT_SHARE {
            return None;
        }
        let later = self.later_ns(streamed, all);
        let costs = (1..=all).map(|planes| (FLAT_TEST_NS + plane_ns * planes as f32 + later[planes], planes));
        let (cost, planes) = costs.min_by(|a, b| a.0.total_cmp(&b.0))?;
        (cost < self.start_ns(start, shape, streamed) + later[start.planes]).then_some(planes)
    }

    /// The cheapest start, if the first `streamed` of `all` planes are in the cache anyway.
    fn cheapest(&self, shape: Shape, streamed: usize, all: usize) -> Start {
        let later = self.later_ns(streamed, all);
        let mut best = (f32::MAX, Start { depth: 0, planes: all });
        let mut try_start = |depth: usize, planes: usize| {
            let cost = self.start_ns(Start { depth, planes }, shape, streamed) + later[planes];
            if cost < best.0 {
                best = (cost, Start { depth, planes });
            }
        };
        if self.has_gaps || self.least_share > 0.5 {
            (1..=all).for_each(|planes| try_start(0, planes));
        }
        for depth in (2..=2 * streamed).step_by(if shape.takes_whole_planes { 2 } else { 1 }) {
            let next = all.min(depth / 2 + 1);
            [next, next.max(streamed), all].into_iter().for_each(|planes| try_start(depth, planes));
        }
        best.1
    }
}

/// Taking one pair through these planes, and testing it.
fn step_ns(planes: Range<usize>, streamed: usize) -> f32 {
    TEST_NS
        + PLANE_NS * planes.len() as f32
        + FETCH_NS * (planes.start.max(streamed)..planes.end).len() as f32
}

/// How many planes are streamed in all groups, and how each request starts. A plane is streamed if fetching it for each pair that needs
/// it would cost more.
pub(super) fn plan(demands: &[Demand], shape: Shape, planes: usize) -> (usize, Vec<Start>) {
    let pairs = |plane: usize| demands.iter().map(|it| it.presence * it.close_share(plane)).sum::<f32>();
    let worth = |pair_ns: f32| (0..planes).take_while(|&it| pairs(it) * pair_ns > STREAM_NS).count();
    let deepest = worth(TEST_NS + PLANE_NS + FETCH_NS);
    let starts = Vec::from_iter(demands.iter().map(|it| it.start(shape, deepest, planes)));
    let broad = starts.iter().zip(demands).filter(|(_, it)| it.is_broad());
    (broad.map(|(start, _)| start.depth.div_ceil(2)).fold(worth(FETCH_NS), usize::max), starts)
}

pub(super) fn overlap(a: &Range<usize>, b: &Range<usize>) -> Range<usize> {
    a.start.max(b.start)..a.end.min(b.end)
}

fn power(exponent: f32) -> f32 {
    exponent.clamp(-MAX_EXPONENT, MAX_EXPONENT).exp()
}
