//! Evaluates `a NOT W/n b`, which needs to know where occurrences start as well as where they end.
//!
//! A side that contains proximity can have quadratically many occurrences. But among those that end
//! at the same place, only the one that starts first and the one that starts last can matter, so
//! only those two are kept.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::sync::Arc;

use tideline_model::{Held, Result, Room};

use super::batch::CandidateBatch;
use super::{Phrase, Side};
use crate::Pacer;

/// The effort of handling one [`Ending`], in the units of [`Pacer::spend`].
const ENDING_EFFORT: usize = 20;
/// What [`holders_not_near`] takes for each ending of its left and its right side, beside their lists.
const LEFT_BYTES: usize = 2 * size_of::<Point>();
const RIGHT_BYTES: usize = size_of::<Point>() + 2 * size_of::<Ending>();

/// A document's ordinal and a position in it, packed into one number that sorts by both. Points in
/// different documents are further apart than any distance can be. It would overflow at 2^30
/// documents, which no segment has.
type Point = i64;

const POSITION_BITS: u32 = 33;

fn point(ordinal: u32, position: u32) -> Point {
    Point::from(ordinal) << POSITION_BITS | Point::from(position)
}

/// All of a side's occurrences that end at one point, summarized by the earliest and the latest of
/// their starts.
#[derive(Clone, Copy)]
struct Ending {
    end: Point,
    first_start: Point,
    last_start: Point,
}

/// Endings in ascending order, with the memory that is reserved for them.
#[derive(Default)]
struct Endings {
    list: Vec<Ending>,
    _held: Held,
}

/// Where an occurrence may start. The last part of an expression to read it takes it over, so that
/// a chain of `PRE/n` frees each list as soon as it has the next.
#[derive(Clone)]
enum Start {
    Anywhere,
    /// Only 1 to `distance` positions after one of these endings, which are in ascending order. The
    /// occurrence then counts as starting where that ending's occurrence starts.
    After(Arc<Endings>, u32),
}

/// The documents in which some occurrence of `left` has no other occurrence of `right` within
/// `distance`. The ordinals come in any order, and may be repeated.
pub async fn holders_not_near(
    batch: &CandidateBatch<'_>,
    left: &Side,
    right: &Side,
    distance: u32,
    pace: &mut Pacer,
) -> Result<Vec<u32>> {
    let Endings { list: lefts, _held } = endings(batch, left, Start::Anywhere, pace).await?;
    if lefts.is_empty() {
        return Ok(Vec::new());
    }
    let Endings { list: rights, _held } = endings(batch, right, Start::Anywhere, pace).await?;
    let _held = pace.room.hold(LEFT_BYTES * lefts.len() + RIGHT_BYTES * rights.len())?;
    let rights = Neighbours::new(rights, distance);
    let mut alone = rights.far_from(&lefts);
    pace.spend(ENDING_EFFORT * lefts.len()).await;

    // An occurrence of `left` also counts if the only occurrence of `right` near it covers exactly
    // the same positions. To find these, `left` is matched from the start of each isolated
    // occurrence of `right`. Isolated occurrences don't overlap. So if `left` reaches the end of
    // one from its start, that start is the latest one recorded for this end.
    let ends_a_left = |right: &Ending| lefts.binary_search_by_key(&right.end, |it| it.end).is_ok();
    let isolated = Vec::from_iter(rights.isolated().filter(ends_a_left));
    let before_starts = Vec::from_iter(isolated.iter().map(|&it| Ending { end: it.last_start - 1, ..it }));
    let start = Start::After(Arc::new(Endings { list: before_starts, ..Endings::default() }), 1);
    for found in &endings(batch, left, start, pace).await?.list {
        let same_end = isolated.binary_search_by_key(&found.end, |it| it.end);
        if same_end.is_ok_and(|place| isolated[place].last_start == found.last_start) {
            alone.push(found.end);
        }
    }
    Ok(alone.into_iter().map(|end| (end >> POSITION_BITS) as u32).collect())
}

/// The occurrences of a side, prepared for asking whether any of them is near a given span.
struct Neighbours {
    endings: Vec<Ending>,
    /// For each ending, the earliest start among it and all later endings. One more entry stands
    /// for the end of the list.
    first_starts: Vec<Point>,
    distance: Point,
}

impl Neighbours {
    fn new(endings: Vec<Ending>, distance: u32) -> Self {
        let mut first_starts = vec![Point::MAX; endings.len() + 1];
        for (place, ending) in endings.iter().enumerate().rev() {
            first_starts[place] = ending.first_start.min(first_starts[place + 1]);
        }
        Self { endings, first_starts, distance: distance.into() }
    }

    /// The ends of those `others` whose shortest occurrence is neither near nor overlapping any of
    /// these. It is enough to test the shortest, because it has the fewest neighbours among the
    /// occurrences with the same end.
    fn far_from(&self, others: &[Ending]) -> Vec<Point> {
        let mut later = 0;
        let is_far = |other: &&Ending| {
            later += self.endings[later..].iter().take_while(|it| it.end <= other.end).count();
            self.is_far_between(later, later, other)
        };
        others.iter().filter(is_far).map(|other| other.end).collect()
    }

    /// Whether the endings before the index `earlier`, and those from `later` on, are all far from
    /// the shortest occurrence of `other`. The former must end no later than `other`, and the
    /// latter after it.
    fn is_far_between(&self, earlier: usize, later: usize, other: &Ending) -> bool {
        self.endings[..earlier].last().is_none_or(|before| before.end < other.last_start - self.distance)
            && self.first_starts[later] > other.end + self.distance
    }

    /// The occurrences that no other one is near. Each is necessarily the only occurrence with its
    /// end.
    fn isolated(&self) -> impl Iterator<Item = Ending> {
        let is_isolated = |&(place, it): &(usize, &Ending)| {
            it.first_start == it.last_start && self.is_far_between(place, place + 1, it)
        };
        self.endings.iter().enumerate().filter(is_isolated).map(|(_, &ending)| ending)
    }
}

/// The side's occurrences, grouped by their end, in ascending order.
async fn endings(batch: &CandidateBatch<'_>, side: &Side, start: Start, pace: &mut Pacer) -> Result<Endings> {
    let mut found = Endings::default();
    match side {
        _ if matches!(&start, Start::After(earlier, _) if earlier.list.is_empty()) => {}
        Side::Phrase(phrase) => found = phrase_endings(batch, phrase, start, pace).await?,
        Side::Near { left, right, distance, is_ordered } => {
            let orders = [(left, right), (right, left)];
            let starts = repeat_n(start, if *is_ordered { 1 } else { 2 });
            for ((earlier, later), start) in orders.into_iter().zip(starts) {
                let earlier = Arc::new(Box::pin(endings(batch, earlier, start, pace)).await?);
                let both = Box::pin(endings(batch, later, Start::After(earlier, *distance), pace)).await?;
                found = merged(found, both, &pace.room)?;
                pace.spend(ENDING_EFFORT * found.list.len()).await;
            }
        }
        Side::Or(sides) => {
            for (side, start) in sides.iter().zip(repeat_n(start, sides.len())) {
                found = merged(found, Box::pin(endings(batch, side, start, pace)).await?, &pace.room)?;
                pace.spend(ENDING_EFFORT * found.list.len()).await;
            }
        }
    }
    Ok(found)
}

async fn phrase_endings(
    batch: &CandidateBatch<'_>,
    phrase: &Phrase,
    start: Start,
    pace: &mut Pacer,
) -> Result<Endings> {
    let ends = phrase.ends(batch, None, pace).await?;
    let count = ends.len();
    let held = pace.room.hold(count * size_of::<Ending>())?;
    let mut list = Vec::with_capacity(count);
    list.extend(batch.locate(ends.iter()).map(|(ordinal, position)| {
        let end = point(ordinal, position);
        let start = end + 1 - phrase.length() as Point;
        Ending { end, first_start: start, last_start: start }
    }));
    pace.spend(ENDING_EFFORT * count).await;
    if let Start::After(earlier, distance) = start {
        let _windows = pace.room.hold(earlier.list.len() * size_of::<(Point, Point)>())?;
        list = continuing(&earlier.list, list, distance);
    }
    Ok(Endings { list, _held: held })
}

/// Keeps the occurrences of a phrase that start 1 to `distance` positions after an earlier ending.
/// Each inherits the earliest and the latest start of those endings.
fn continuing(earlier: &[Ending], mut phrases: Vec<Ending>, distance: u32) -> Vec<Ending> {
    let mut first = SlidingMinimum::default();
    let mut last = SlidingMinimum::default();
    let mut earlier = earlier.iter().peekable();
    phrases.retain_mut(|phrase| {
        while let Some(ending) = earlier.next_if(|it| it.end < phrase.first_start) {
            first.push(ending.end, ending.first_start);
            last.push(ending.end, -ending.last_start);
        }
        let from = phrase.first_start - Point::from(distance);
        let (Some(first), Some(negated_last)) = (first.since(from), last.since(from)) else { return false };
        phrase.first_start = first;
        phrase.last_start = -negated_last;
        true
    });
    phrases
}

fn merged(some: Endings, others: Endings, room: &Room) -> Result<Endings> {
    if some.list.is_empty() {
        return Ok(others);
    }
    let held = room.hold((some.list.len() + others.list.len()) * size_of::<Ending>())?;
    let mut endings = [&some.list[..], &others.list].concat();
    // The sort needs room, and takes what was reserved for these.
    drop((some.list, others.list));
    // The stable sort notices the two sorted runs and merges them in linear time.
    endings.sort_by_key(|ending| ending.end);
    endings.dedup_by(|other, kept| {
        if other.end == kept.end {
            kept.first_start = kept.first_start.min(other.first_start);
            kept.last_start = kept.last_start.max(other.last_start);
        }
        other.end == kept.end
    });
    Ok(Endings { list: endings, _held: held })
}

/// The minimum of a sliding window whose ends only move forward. It is the usual monotonic queue,
/// of pairs of a point and a value that ascend in both.
#[derive(Default)]
struct SlidingMinimum(VecDeque<(Point, Point)>);

impl SlidingMinimum {
    fn push(&mut self, at: Point, value: Point) {
        while self.0.pop_back_if(|&mut (_, held)| held >= value).is_some() {}
        self.0.push_back((at, value));
    }

    fn since(&mut self, from: Point) -> Option<Point> {
        while self.0.pop_front_if(|&mut (at, _)| at < from).is_some() {}
        self.0.front().map(|&(_, value)| value)
    }
}
