//! Lets vector searches of the same rows share one pass over them. It does no IO, and the caller supplies the time.
//!
//! A search *joins* by registering as waiting at each of its slices. In its own turns it *leads*: it sweeps
//! the slices that it still lacks, and each sweep also serves the other searches that wait there, whatever
//! their filter or snapshot. So the longer searches wait for their turns, the more of them share a sweep, and
//! the less each costs.
//!
//! With nothing more, sweeps for one or two searches would use every free core. So while searches overlap, a
//! new one is *held* for a moment, which limits the fetching of rows to a share of the cores.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use tideline_scheduler::{Phase, RequestContext};
use tokio::time::Instant;

use crate::job::Job;
use crate::plan::ScanPosition;

/// More searches gain nothing from sharing a sweep, since their queries no longer fit the cache.
const MAX_QUERIES_PER_SWEEP: usize = 64;
/// No user may have more searches in a sweep than its leader's user has, plus this many. The leader waits for
/// the whole sweep, so a user with hundreds in flight would otherwise make everyone's scans as slow as their own.
const MAX_EXTRA_QUERIES_PER_USER: usize = 4;
/// Fetching rows costs about as much as scoring them for this many searches.
const FETCH_COST_IN_SEARCHES: f64 = 16.0;
/// The share of the threads' time that may go to fetching rows before searches are held.
const FETCH_SHARE: f64 = 0.125;
const LONGEST_HOLD: Duration = Duration::from_millis(50);
/// For how long the most searches that were seen at once are remembered.
const PEAK_MEMORY: Duration = Duration::from_secs(1);

/// Names a search from when it joins until it has had all its slices.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct MemberId(u64);

/// A job, and the place in its plan of the slice to sweep.
pub type JobSlice = (Arc<Job>, usize);

/// A key, and one of its users.
type User = (u64, u64);

pub enum Joined {
    Leads,
    /// If there is a time, the caller must call [`SharedScans::release`] then.
    IsHeld(Option<Instant>),
}

pub struct SharedScans {
    threads: usize,
    members: BTreeMap<MemberId, Member>,
    /// Who waits for which rows, the oldest first. It is never iterated over, so a simulation replays.
    waiting: HashMap<ScanPosition, Vec<(MemberId, usize)>>,
    joined: u64,
    held: Vec<(MemberId, Instant)>,
    /// Until this time, the sweeps so far have used up the CPU budget that [`FETCH_SHARE`] allows.
    budget_free_at: Instant,
    /// The highest number of members lately, and when it was seen.
    peak: (usize, Instant),
}

struct Member {
    job: Arc<Job>,
    /// For each slice of its plan, whether that has yet to be swept for it.
    lacks: Vec<bool>,
    lacking: usize,
    /// The slice that it last swept as a leader.
    cursor: Option<usize>,
}

impl SharedScans {
    pub fn new(threads: usize, now: Instant) -> Self {
        Self {
            threads,
            members: BTreeMap::new(),
            waiting: HashMap::new(),
            joined: 0,
            held: Vec::new(),
            budget_free_at: now,
            peak: (0, now),
        }
    }

    /// The job's plan must have at least one slice.
    pub fn join(&mut self, job: Arc<Job>, now: Instant) -> (MemberId, Joined) {
        let id = MemberId(self.joined);
        self.joined += 1;
        let slices = &job.plan().slices;
        for (place, slice) in slices.iter().enumerate() {
            self.waiting.entry(slice.position).or_default().push((id, place));
        }
        let lacking = slices.len();
        self.members.insert(id, Member { job, lacks: vec![true; lacking], lacking, cursor: None });
        // If each client waits for one answer before it sends its next search, no more searches can come
        // once all of the clients' are here. Holding this one would then gain nothing.
        let is_everyone_here = self.members.len() >= self.peak.0;
        if is_everyone_here || now > self.peak.1 + PEAK_MEMORY {
            self.peak = (self.members.len(), now);
        }
        if now >= self.budget_free_at || is_everyone_here || self.members.len() >= MAX_QUERIES_PER_SWEEP {
            return (id, Joined::Leads);
        }
        self.held.push((id, now));
        (id, Joined::IsHeld((self.held.len() == 1).then_some(self.budget_free_at)))
    }

    /// The members that were held and have yet to be swept. Each now needs turns to lead in.
    pub fn release(&mut self, now: Instant) -> Vec<(MemberId, Arc<RequestContext>)> {
        let released = self.held.drain(..).filter_map(|(id, since)| {
            let context = self.members.get(&id)?.job.context.clone();
            context.add(Phase::Queue, now - since);
            Some((id, context))
        });
        released.collect()
    }

    /// The participants of the next sweep that `leader` needs, and how many more it needs after that.
    pub fn next_sweep(&mut self, leader: MemberId) -> Option<(Vec<JobSlice>, usize)> {
        let position = self.next_position(leader)?;
        let mut chosen = self.waiting.remove(&position).expect("a member waits at each slice that it lacks");
        let mut left_waiting = take_excess(&mut chosen, self.user_of(leader), |&(id, _)| self.user_of(id));
        if chosen.len() > MAX_QUERIES_PER_SWEEP {
            left_waiting.extend(self.choose_participants(leader, &mut chosen));
        }
        if !left_waiting.is_empty() {
            left_waiting.sort_unstable();
            self.waiting.insert(position, left_waiting);
        }
        let participants = chosen.into_iter().map(|(id, place)| self.take_slice(id, place)).collect();
        Some((participants, self.members.get(&leader).map_or(0, |member| member.lacking)))
    }

    pub fn leave_if_unwanted(&mut self, id: MemberId) -> Option<Arc<Job>> {
        let job = &self.members.get(&id)?.job;
        if job.or_fail(job.check_wanted()).is_some() {
            return None;
        }
        let Member { job, lacks, .. } = self.members.remove(&id)?;
        for (slice, _) in job.plan().slices.iter().zip(lacks).filter(|&(_, is_lacking)| is_lacking) {
            let waiting =
                self.waiting.get_mut(&slice.position).expect("a member waits at each slice that it lacks");
            waiting.retain(|&(other, _)| other != id);
            if waiting.is_empty() {
                self.waiting.remove(&slice.position);
            }
        }
        Some(job)
    }

    pub fn note_sweep(&mut self, searches: usize, began: Instant, now: Instant) {
        let fetching = FETCH_COST_IN_SEARCHES / (FETCH_COST_IN_SEARCHES + searches as f64);
        let cost = (now - began).mul_f64(fetching / (FETCH_SHARE * self.threads as f64));
        self.budget_free_at = (self.budget_free_at.max(began) + cost).min(now + LONGEST_HOLD);
    }

    /// A leader begins at the slice where the most searches wait. It then goes round its plan in order, as the
    /// earlier leaders do.
    fn next_position(&mut self, leader: MemberId) -> Option<ScanPosition> {
        let Member { job, lacks, cursor, .. } = self.members.get_mut(&leader)?;
        let slices = &job.plan().slices;
        let start = cursor.unwrap_or(0);
        let mut lacked = (start..slices.len()).chain(0..start).filter(|&place| lacks[place]);
        let place = match cursor {
            Some(_) => lacked.next()?,
            None => {
                lacked.min_by_key(|&place| std::cmp::Reverse(self.waiting[&slices[place].position].len()))?
            }
        };
        *cursor = Some(place);
        Some(slices[place].position)
    }

    /// Keeps the leader in `chosen`, then one search of each user, then the oldest. Returns the rest.
    fn choose_participants(
        &self,
        leader: MemberId,
        chosen: &mut Vec<(MemberId, usize)>,
    ) -> Vec<(MemberId, usize)> {
        let mut users = BTreeSet::new();
        chosen.sort_by_cached_key(|&(id, _)| {
            let is_first_of_user = users.insert(self.user_of(id));
            (id != leader, !is_first_of_user)
        });
        chosen.split_off(MAX_QUERIES_PER_SWEEP)
    }

    fn user_of(&self, id: MemberId) -> User {
        let account = self.members[&id].job.context.account;
        (account.key, account.user)
    }

    fn take_slice(&mut self, id: MemberId, place: usize) -> JobSlice {
        let member = self.members.get_mut(&id).expect("only members wait");
        let job = member.job.clone();
        member.lacks[place] = false;
        member.lacking -= 1;
        if member.lacking == 0 {
            self.members.remove(&id);
        }
        (job, place)
    }
}

/// Removes and returns the last searches of each user who has too many more of them than `leading` has.
fn take_excess<T>(searches: &mut Vec<T>, leading: User, user_of: impl Fn(&T) -> User) -> Vec<T> {
    let allowed = searches.iter().filter(|it| user_of(it) == leading).count() + MAX_EXTRA_QUERIES_PER_USER;
    if searches.len() <= allowed {
        return Vec::new();
    }
    let mut counts = BTreeMap::new();
    let is_excess = |it: &mut T| *counts.entry(user_of(it)).and_modify(|n| *n += 1).or_insert(1) > allowed;
    searches.extract_if(.., is_excess).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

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
