//! One coordinator's door. It follows its own throttle if that sees enough searches, and else its pool's. No IO.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use super::history::Tally;
use super::pool::{REPORT_LIFE, Report};
use super::throttle::{ALWAYS_ROOM_FOR, Present, Rule, Throttle};

/// A coordinator at which this many end within a goal has evidence enough of its own.
const SELF_RELIANT_FROM: f64 = 100.0;
/// Long enough to outlast a stall.
const SELF_RELIANT_FOR: Duration = Duration::from_secs(10);
/// Its own counts have no lag, so a burst is refused as it comes, and not after a wait.
const SETTLING: f64 = 0.1;
/// While shedding, a search that has waited this many goals is refused.
const PATIENCE: f64 = 0.25;
/// A waiting search asks again after a time between these.
const SHORTEST_NAP: Duration = Duration::from_millis(4);
const LONGEST_NAP: Duration = Duration::from_millis(64);

/// What a search at the door is told.
pub(super) enum Turn {
    /// Under this number.
    Begin(u64),
    /// And ask again.
    Wait(Duration),
    Refused,
}

pub(super) struct Gate {
    goal: Duration,
    own: Throttle,
    waiting: u32,
    /// When each search that takes room began, by its number.
    working: BTreeMap<u64, Instant>,
    begun: u64,
    newly_set_aside: u32,
    unreported: Tally,
    reported: Present,
    self_reliant_until: Instant,
    pooled: Option<(Rule, Instant)>,
}

impl Gate {
    pub fn new(goal: Duration, now: Instant) -> Self {
        let (waiting, working, begun, newly_set_aside, unreported, reported, pooled) = Default::default();
        let own = Throttle::new(goal, now, SETTLING);
        Self {
            goal,
            own,
            waiting,
            working,
            begun,
            newly_set_aside,
            unreported,
            reported,
            self_reliant_until: now,
            pooled,
        }
    }

    /// Whether a new search may come to the door. `luck` is drawn evenly from 0 up to 1.
    pub fn take_in(&mut self, now: Instant, luck: f32) -> bool {
        let rule = self.count(now, Tally { offered: 1, ..Tally::default() });
        let is_taken = rule.allows_trial || rule.share.is_none_or(|share| luck < share);
        if is_taken {
            self.waiting += 1;
            self.count(now, Tally { taken: 1, ..Tally::default() });
        }
        is_taken
    }

    /// For a search that has `waited` at the door. Unless it begins, it must `give_up` in the end.
    pub fn turn(&mut self, now: Instant, waited: Duration) -> Turn {
        let rule = self.count(now, Tally::default());
        let wait = if rule.allows_trial { Duration::ZERO } else { rule.wait };
        let patience = rule.share.map_or(Duration::MAX, |_| self.goal.mul_f64(PATIENCE));
        let is_out_of_patience = waited < wait && waited >= patience;
        // Those that waited long before the shedding began would only be late.
        if is_out_of_patience || waited > patience.saturating_add(LONGEST_NAP) {
            return Turn::Refused;
        }
        if waited < wait {
            return Turn::Wait((wait.min(patience) - waited).clamp(SHORTEST_NAP, LONGEST_NAP));
        }
        (self.waiting, self.begun) = (self.waiting - 1, self.begun + 1);
        self.working.insert(self.begun, now);
        if let Some((rule, _)) = &mut self.pooled {
            rule.allows_trial = false;
        }
        self.count(now, Tally { begun: 1, ..Tally::default() });
        Turn::Begin(self.begun)
    }

    pub fn give_up(&mut self) {
        self.waiting -= 1;
    }

    /// `worked` is for a search that was served.
    pub fn end(&mut self, now: Instant, number: u64, worked: Option<Duration>) {
        self.working.remove(&number);
        self.count(now, Tally::of_ending(worked.map(|time| time.div_duration_f64(self.goal))));
    }

    pub fn present(&self) -> Present {
        Present { waiting: self.waiting, working: self.working.len() as u32 }
    }

    pub fn is_shedding(&mut self, now: Instant) -> bool {
        self.count(now, Tally::default()).share.is_some()
    }

    /// `None` if there is no news. A coordinator that needs no pool looks empty: its troubles may be its own.
    pub fn take_report(&mut self, now: Instant) -> Option<Report> {
        let all = (std::mem::take(&mut self.unreported), self.present());
        let (tally, present) = if now < self.self_reliant_until { Default::default() } else { all };
        let has_changed = std::mem::replace(&mut self.reported, present) != present;
        let is_news = has_changed || present.waiting > 0 || tally != Tally::default();
        is_news.then_some(Report { tally, present })
    }

    pub fn take_rule(&mut self, now: Instant, rule: Rule) {
        self.pooled = Some((rule, now));
        self.set_aside(now, rule);
    }

    /// Returns the rule to follow.
    fn count(&mut self, now: Instant, tally: Tally) -> Rule {
        let tally = Tally { set_aside: std::mem::take(&mut self.newly_set_aside), ..tally };
        self.unreported.add(tally);
        let own = self.own.observe(now, tally, self.present(), ALWAYS_ROOM_FOR);
        if self.own.usual_rate() >= SELF_RELIANT_FROM {
            self.self_reliant_until = now + SELF_RELIANT_FOR;
        }
        match self.pooled {
            Some((rule, at)) if (self.self_reliant_until..at + REPORT_LIFE).contains(&now) => rule,
            _ => {
                self.set_aside(now, own);
                own
            }
        }
    }

    fn set_aside(&mut self, now: Instant, rule: Rule) {
        let is_overtaken = |began: Instant| rule.overtaken.is_some_and(|age| now - began > age);
        while let Some(oldest) = self.working.first_entry().filter(|oldest| is_overtaken(*oldest.get())) {
            oldest.remove();
            self.newly_set_aside += 1;
        }
    }
}
