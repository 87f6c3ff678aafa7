//! Lets vector searches of the same rows share one pass over them. It does no IO, and the caller supplies the time.
//!
//! A search *joins* by registering as waiting at each of its slices. In its own turns it *leads*: it moves the pass
//! on by a slice, and that sweep serves all the searches that wait there, whatever their filter or snapshot. So the
//! longer searches wait for their turns, the more of them share a sweep, and the less each costs. The [`Timetable`]
//! makes them wait even if a core is free.
//!
//! A pass goes round the circle of positions, from the random slice with which its first leader's plan begins. A
//! search of a few slices moves a wider search's pass on, and doesn't sweep its own slices out of turn. Otherwise
//! popular matters would be swept first on every node, and predicted cutoffs would come from an unfair sample.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::{HashMap, HashMapExt};
use tideline_scheduler::{Phase, RequestContext};
use tokio::time::Instant;

use crate::job::{Job, Sweep};
use crate::plan::ScanPosition;
use crate::settings::Settings;
use crate::timetable::Timetable;

/// More searches gain nothing from sharing a sweep, since their queries no longer fit the cache.
const MAX_QUERIES_PER_SWEEP: usize = 128;
/// A user is *outnumbered* by one who has most of the searches, and over this many times as many. That user's passes
/// use up all the timetable's budget, so the others would always be held for as long as anybody may be.
const OUTNUMBERED_FACTOR: usize = 8;
/// No user may have more searches in a sweep than its leader's user has, plus this many. The leader waits for
/// the whole sweep, so a user with hundreds in flight would otherwise make everyone's scans as slow as their own.
const MAX_EXTRA_QUERIES_PER_USER: usize = 4;
/// A search follows the pass of another that has more than this many times its slices.
const WIDER: usize = 2;

/// Names a search from when it joins until it has had all its slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(u64);

/// A job, and the place in its plan of the slice to sweep.
pub type JobSlice = (Arc<Job>, usize);

/// A member that now needs turns to lead in.
pub type Leader = (MemberId, Arc<RequestContext>);

/// A key, and one of its users.
type User = (u64, u64);

/// A sweep and its participants, none of which can finish while it is held.
pub struct SharedSweep {
    pub participants: Vec<JobSlice>,
    pub sweep: Sweep,
}

pub enum Joined {
    /// It leads at once, and so do these, which were held.
    Leads(Vec<Leader>),
    /// If there is a time, the caller must call [`SharedScans::release`] then.
    IsHeld(Option<Instant>),
}

/// Its hash maps are never iterated over, so a simulation replays.
pub struct SharedScans {
    members: HashMap<MemberId, Member>,
    members_by_user: BTreeMap<User, usize>,
    /// Who waits for which rows, the oldest first.
    waiting: HashMap<ScanPosition, Vec<Waiter>>,
    /// The sweeps that a turn's end cut short, the oldest first, each with the user who led it.
    paused: Vec<(User, SharedSweep)>,
    joined: u64,
    timetable: Timetable,
    /// With so many members at once, the node is crowded.
    crowd: usize,
    /// The members that don't lead yet, with the times at which they joined, and when they will.
    held: Vec<(MemberId, Instant)>,
    held_until: Instant,
}

struct Member {
    job: Arc<Job>,
    /// For each slice of its plan, whether that has yet to be swept for it.
    lacks: Vec<bool>,
    lacking: usize,
    /// The slice that was last swept for it, which is where the pass is.
    cursor: usize,
}

/// A member, at one of the slices that it lacks.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Waiter {
    id: MemberId,
    /// The slice's place in the member's plan, and how many slices that has.
    place: u32,
    slices: u32,
    user: User,
}

impl Member {
    fn next_position(&self) -> ScanPosition {
        let mut places = (self.cursor..self.lacks.len()).chain(0..self.cursor);
        self.job.plan().slices[places.find(|&place| self.lacks[place]).expect("a member lacks a slice")]
            .position
    }
}

impl SharedScans {
    pub fn new(settings: &Settings, now: Instant) -> Self {
        Self {
            members: HashMap::new(),
            members_by_user: BTreeMap::new(),
            waiting: HashMap::new(),
            paused: Vec::new(),
            joined: 0,
            timetable: Timetable::new(settings, now),
            crowd: settings.crowd_per_thread * settings.threads,
            held: Vec::new(),
            held_until: now,
        }
    }

    /// It changes seldom, since searches with wide slices share no sweeps with the others.
    pub fn is_crowded(&self, now: Instant) -> bool {
        self.members.len().max(self.timetable.peak(now)) >= self.crowd
    }

    /// The job's plan must have at least one slice. Turns have lately had so many `cores`.
    pub fn join(&mut self, job: Arc<Job>, cores: f32, now: Instant) -> (MemberId, Joined) {
        let id = MemberId(self.joined);
        self.joined += 1;
        let user = user_of(&job);
        let slices = job.plan().slices.len();
        let mut fewest_waiting = usize::MAX;
        for (place, slice) in (0..).zip(&job.plan().slices) {
            let waiting = self.waiting.entry(slice.position).or_default();
            waiting.push(Waiter { id, place, slices: slices as u32, user });
            fewest_waiting = fewest_waiting.min(waiting.len());
        }
        let saves_cores = job.settings.saves_scarce_cores;
        self.members.insert(id, Member { job, lacks: vec![true; slices], lacking: slices, cursor: 0 });
        *self.members_by_user.entry(user).or_default() += 1;
        let cores = Some(cores).filter(|_| saves_cores && !is_dominated(&self.members_by_user));
        self.timetable.note_cores(cores, now);
        let departure = self.timetable.departure(self.members.len(), now);
        if departure <= now || fewest_waiting >= MAX_QUERIES_PER_SWEEP {
            self.held_until = now;
            return (id, Joined::Leads(self.release(now)));
        }
        if is_outnumbered(user, &self.members_by_user) {
            return (id, Joined::Leads(Vec::new()));
        }
        self.held.push((id, now));
        if self.held.len() > 1 {
            return (id, Joined::IsHeld(None));
        }
        self.held_until = departure;
        (id, Joined::IsHeld(Some(departure)))
    }

    /// The members that were held and have yet to be swept, if their time has come.
    pub fn release(&mut self, now: Instant) -> Vec<Leader> {
        if now < self.held_until {
            return Vec::new();
        }
        let released = self.held.drain(..).filter_map(|(id, since)| {
            let context = self.members.get(&id)?.job.context.clone();
            context.add(Phase::Queue, now - since);
            Some((id, context))
        });
        released.collect()
    }

    /// The participants of the next sweep that `leader` waits for.
    pub fn next_sweep(&mut self, leader: MemberId) -> Option<Vec<JobSlice>> {
        let member = self.members.get(&leader)?;
        let mut waiting = self.waiting[&member.next_position()].iter();
        let guide =
            waiting.find(|it| it.slices as usize > WIDER * member.lacks.len()).map_or(leader, |it| it.id);
        let position = self.members[&guide].next_position();
        let mut chosen = self.waiting.remove(&position).expect("a member waits at each slice that it lacks");
        let mut left_waiting = take_excess(&mut chosen, user_of(&member.job), |waiter| waiter.user);
        if chosen.len() > MAX_QUERIES_PER_SWEEP {
            left_waiting.extend(choose_participants(guide, &mut chosen));
        }
        if !left_waiting.is_empty() {
            left_waiting.sort_unstable();
            self.waiting.insert(position, left_waiting);
        }
        Some(chosen.into_iter().map(|waiter| self.take_slice(waiter)).collect())
    }

    /// The `leader` must have another turn, and call [`Self::resume`] in it.
    pub fn pause(&mut self, leader: &RequestContext, sweep: SharedSweep) {
        self.paused.push((user_in(leader), sweep));
    }

    /// A user's leaders end the sweeps that they have begun before they begin others. So few are open at once, and each
    /// slice starts with the cutoffs of those before it.
    pub fn resume(&mut self, leader: &RequestContext) -> Option<SharedSweep> {
        let place = self.paused.iter().position(|(user, _)| *user == user_in(leader))?;
        Some(self.paused.remove(place).1)
    }

    /// A leader goes on until this is 0.
    pub fn sweeps_to_lead(&self, id: MemberId, leader: &RequestContext) -> usize {
        let paused = self.paused.iter().filter(|(user, _)| *user == user_in(leader)).count();
        paused + self.members.get(&id).map_or(0, |member| member.lacking)
    }

    pub fn leave_if_unwanted(&mut self, id: MemberId) -> Option<Arc<Job>> {
        let job = &self.members.get(&id)?.job;
        if job.or_fail(job.check_wanted()).is_some() {
            return None;
        }
        let Member { job, lacks, .. } = self.remove(id);
        for (slice, _) in job.plan().slices.iter().zip(lacks).filter(|&(_, is_lacking)| is_lacking) {
            let waiting =
                self.waiting.get_mut(&slice.position).expect("a member waits at each slice that it lacks");
            waiting.retain(|other| other.id != id);
            if waiting.is_empty() {
                self.waiting.remove(&slice.position);
            }
        }
        Some(job)
    }

    pub fn note_sweep(&mut self, searches: usize, began: Instant, now: Instant) {
        self.timetable.note_sweep(searches, began, now);
    }

    fn remove(&mut self, id: MemberId) -> Member {
        let member = self.members.remove(&id).expect("only members leave");
        let user = user_of(&member.job);
        let count = self.members_by_user.get_mut(&user).expect("every member is counted");
        *count -= 1;
        if *count == 0 {
            self.members_by_user.remove(&user);
        }
        member
    }

    fn take_slice(&mut self, waiter: Waiter) -> JobSlice {
        let member = self.members.get_mut(&waiter.id).expect("only members wait");
        let job = member.job.clone();
        let place = waiter.place as usize;
        member.lacks[place] = false;
        member.lacking -= 1;
        member.cursor = place;
        if member.lacking == 0 {
            self.remove(waiter.id);
        }
        (job, place)
    }
}

fn user_of(job: &Job) -> User {
    user_in(&job.context)
}

fn user_in(context: &RequestContext) -> User {
    (context.account.key, context.account.user)
}

/// Whether one of several users has over a third of the searches. Rarer passes would make the others wait for that one's sake.
fn is_dominated(searches: &BTreeMap<User, usize>) -> bool {
    searches.len() > 1 && 3 * searches.values().max().unwrap_or(&0) > searches.values().sum()
}

fn is_outnumbered(user: User, searches: &BTreeMap<User, usize>) -> bool {
    let most = searches.values().copied().max().unwrap_or(0);
    most > OUTNUMBERED_FACTOR * searches[&user] && 2 * most > searches.values().sum()
}

/// Keeps the `guide` in `chosen`, then one search of each user, then the oldest. Returns the rest.
fn choose_participants(guide: MemberId, chosen: &mut Vec<Waiter>) -> Vec<Waiter> {
    let mut users = BTreeSet::new();
    chosen.sort_by_cached_key(|waiter| {
        let is_first_of_user = users.insert(waiter.user);
        (waiter.id != guide, !is_first_of_user)
    });
    chosen.split_off(MAX_QUERIES_PER_SWEEP)
}

/// Removes and returns the last searches of each user who has too many more of them than `leading` has.
fn take_excess<T>(searches: &mut Vec<T>, leading: User, user_of: impl Fn(&T) -> User) -> Vec<T> {
    let allowed = searches.iter().filter(|it| user_of(it) == leading).count() + MAX_EXTRA_QUERIES_PER_USER;
    if searches.len() <= allowed {
        return Vec::new();
    }
    let mut counts = HashMap::with_capacity(searches.len());
    let is_excess = |it: &mut T| *counts.entry(user_of(it)).and_modify(|n| *n += 1).or_insert(1) > allowed;
    searches.extract_if(.., is_excess).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_user_with_most_of_the_searches_outnumbers_those_with_far_fewer() {
        let first_is_outnumbered = |counts: &[usize]| {
            is_outnumbered((0, 0), &(0..).map(|user| (0, user)).zip(counts.iter().copied()).collect())
        };
        assert!(first_is_outnumbered(&[1, 100, 2, 3]));
        for counts in [&[100, 1][..], &[60, 70], &[1, 8], &[1, 40, 40], &[300]] {
            assert!(!first_is_outnumbered(counts), "{counts:?}");
        }
    }

    #[test]
    fn only_one_of_several_users_can_dominate() {
        let cases = [&[300][..], &[3, 3, 3], &[50, 1, 2, 1]];
        let by_user = |counts: &[usize]| (0..).map(|user| (0, user)).zip(counts.iter().copied()).collect();
        assert_eq!(cases.map(|counts| is_dominated(&by_user(counts))), [false, false, true]);
    }

    #[test]
    fn a_full_sweep_always_takes_its_guide() {
        let waiter = |id| Waiter { id: MemberId(id), place: 0, slices: 1, user: (0, 0) };
        let mut chosen = Vec::from_iter((0..200).map(waiter));
        let left = choose_participants(MemberId(199), &mut chosen);
        assert_eq!((chosen[0].id, chosen.len(), left.len()), (MemberId(199), 128, 72));
    }

    #[test]
    fn a_sweep_takes_few_more_of_any_user_than_of_its_leaders() {
        let sweep = |searches: &str, leading: char| {
            let user_of = |user: &char| (0, u64::from(*user));
            let mut searches = Vec::from_iter(searches.chars());
            let excess = take_excess(&mut searches, user_of(&leading), user_of);
            [searches, excess].map(String::from_iter)
        };
        assert_eq!(sweep("gggggggabgc", 'a'), ["gggggabc", "ggg"]);
        assert_eq!(sweep("gggggggabgc", 'g'), ["gggggggabgc", ""]);
        assert_eq!(sweep("ghghghghghghghgh", 'h'), ["ghghghghghghghgh", ""]);
    }
}
