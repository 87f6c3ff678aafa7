//! A fair queue of requests' work, in which small writes have a reserve. No IO.
//!
//! In an overload a thousand users wait at once, so a fair share is a few milliseconds a second. An application that
//! sends everyone's writes under one name needs more than that. It can't be shed as a heavy user's searches are, since
//! an admitted write has no deadline, and so its writes would wait until the overload is over.
//!
//! Their work therefore goes first, for as long as that takes only a small part of the time. It is still charged to its
//! user, and what exceeds the reserve waits like any other work.

use std::time::Duration;

use tokio::time::Instant;

use crate::fair_queue::{FairQueue, Length, MAX_LEAD};
use crate::{Account, RequestContext};

/// Other work gets at least this many times as much time as the reserve, if it wants that.
const OTHERS_PER_RESERVED: u32 = 7;

/// By what right an item went next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Claim {
    Share,
    Reserve,
}

pub struct WorkQueue<T> {
    /// Each item comes with whether it is among the small writes too.
    all: FairQueue<(T, bool)>,
    /// The places of the small writes' items. Their users share the reserve fairly among themselves.
    small_writes: FairQueue<()>,
    /// How much more time the reserve has had than other work has made up for.
    overdrawn: Duration,
}

impl<T> Default for WorkQueue<T> {
    fn default() -> Self {
        Self { all: FairQueue::default(), small_writes: FairQueue::default(), overdrawn: Duration::ZERO }
    }
}

impl<T> WorkQueue<T> {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// A few bytes can ask for much work, as a patch by filter does, so only short work may use the reserve.
    pub fn push(&mut self, context: &RequestContext, length: Length, since: Instant, item: T) {
        let may_use_reserve = context.is_small_write() && length == Length::Short;
        let place = self.all.push(context.account, length, since, (item, may_use_reserve));
        if may_use_reserve {
            self.small_writes.insert(context.account, place, ());
        }
    }

    pub fn pop(&mut self) -> Option<(T, Claim)> {
        let reserved = self.small_writes.peek().filter(|_| self.overdrawn < MAX_LEAD);
        let (account, place) = reserved.or_else(|| self.all.peek())?;
        let (item, may_use_reserve) = self.all.remove(account, place)?;
        if may_use_reserve {
            self.small_writes.remove(account, place);
        }
        Some((item, if reserved.is_some() { Claim::Reserve } else { Claim::Share }))
    }

    /// See [`FairQueue::is_next_greedy`].
    pub(crate) fn is_next_greedy(&self) -> bool {
        self.all.is_next_greedy()
    }

    /// `cost` is the request's part in all turns since its last, and `turn` is the time of this one alone.
    pub fn charge(&mut self, account: Account, length: Length, claim: Claim, cost: Duration, turn: Duration) {
        self.all.charge_turn(account, length, cost, turn);
        match claim {
            Claim::Share => self.overdrawn = self.overdrawn.saturating_sub(turn / OTHERS_PER_RESERVED),
            Claim::Reserve => {
                self.small_writes.charge(account, Length::Short, turn);
                self.overdrawn += turn;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const TURN: Duration = Duration::from_millis(1);
    const TURNS: u32 = 20_000;
    const SEARCHING_USERS: u64 = 1000;

    /// A user who sends a request of one turn whenever so many turns have passed.
    struct Sender {
        every: u32,
        is_small_write: bool,
        length: Length,
    }

    const WRITER: Sender = Sender { every: 40, is_small_write: true, length: Length::Short };

    fn request(user: u64, is_small_write: bool) -> Arc<RequestContext> {
        let context = RequestContext::new(Account { key: 1, user, weight: 1 });
        context.set_is_small_write(is_small_write);
        context
    }

    /// For how many turns each sender's served requests have waited, while a new user searches whenever one has ended.
    fn waits_in_a_crowd<const N: usize>(senders: [Sender; N]) -> [Vec<u32>; N] {
        let (mut queue, began) = (WorkQueue::default(), Instant::now());
        let mut waits = [(); N].map(|()| Vec::new());
        let push = |queue: &mut WorkQueue<_>, context: Arc<RequestContext>, length, now| {
            queue.push(&context, length, began + TURN * now, (context.account, length, now));
        };
        let mut searchers = (N as u64..).map(|user| request(user, false));
        searchers
            .by_ref()
            .take(SEARCHING_USERS as usize)
            .for_each(|it| push(&mut queue, it, Length::Short, 0));
        for now in 0..TURNS {
            for (user, sender) in senders.iter().enumerate().filter(|(_, it)| now.is_multiple_of(it.every)) {
                push(&mut queue, request(user as u64, sender.is_small_write), sender.length, now);
            }
            let ((account, length, sent), claim) = queue.pop().unwrap();
            queue.charge(account, length, claim, TURN, TURN);
            match waits.get_mut(account.user as usize) {
                Some(waits) => waits.push(now - sent),
                None => push(&mut queue, searchers.next().unwrap(), Length::Short, now),
            }
        }
        waits
    }

    #[test]
    fn small_writes_beyond_their_users_share_wait_for_no_crowd_but_other_work_does() {
        let searcher = Sender { is_small_write: false, ..WRITER };
        let [writes, searches, long] =
            waits_in_a_crowd([WRITER, searcher, Sender { length: Length::Long, ..WRITER }]);
        assert_eq!(writes, [0; (TURNS / WRITER.every) as usize]);
        assert!(searches.len() < writes.len() / 10 && long.len() < writes.len() / 10);
    }

    #[test]
    fn a_flood_of_small_writes_takes_an_eighth_of_the_time_and_holds_up_no_other_users_writes() {
        let [flood, writes] = waits_in_a_crowd([Sender { every: 1, ..WRITER }, WRITER]);
        assert_eq!((flood.len() + writes.len()) * 1000 / TURNS as usize, 125);
        assert!(writes.len() >= (TURNS / WRITER.every) as usize - 1);
        // The flood's older writes go first until it is ahead of its share of the reserve.
        assert!(writes.iter().all(|&turns| turns < 200), "{writes:?}");
    }
}
