//! A queue that shares time among keys by their weights, and then equally among a key's users. No IO.
//!
//! Each level is weighted fair queueing (Demers, Keshav and Shenker, 1989), except that costs are
//! charged afterwards, since nobody can estimate a wildcard. Among those who
//! are within their share, the oldest item goes first. Ordinary users always are, so in an overload
//! their requests end one after another, and are not all late together.
//!
//! A third level shares each user's time between two [`Length`]s of request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;

use crate::Account;

/// How far ahead of its fair share a user or a key may get before others go first. An ordinary
/// search costs a node less than this.
pub(crate) const MAX_LEAD: Duration = Duration::from_millis(10);
/// A member that wants more than its share hovers around [`MAX_LEAD`], and so stays above this lead.
const GREEDY_LEAD: Duration = Duration::from_millis(5);
/// A member is alone once it has been charged this much, and no other anything.
const ALONE_AFTER: Duration = Duration::from_millis(50);

/// A user's short and long requests queue apart. Otherwise the short ones would wait for the whole of an
/// older long one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Length {
    Short,
    /// The request has already had more CPU time than `MAX_LEAD`, or is expected to.
    Long,
}

/// An item's place in the order of age. It also names the item.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub since: Instant,
    number: u64,
    is_long: bool,
}

#[derive(Clone, Copy, Default)]
struct Cost {
    of_account_ns: u64,
    of_length_ns: u64,
}

type Items<T> = BTreeMap<Place, (Account, T)>;

pub struct FairQueue<T> {
    keys: Level<Level<Level<Items<T>>>>,
    pushed: u64,
    len: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { keys: Level::default(), pushed: 0, len: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, account: Account, length: Length, since: Instant, item: T) -> Place {
        let place = Place { since, number: self.pushed, is_long: length == Length::Long };
        self.pushed += 1;
        self.insert(account, place, item);
        place
    }

    /// Takes over an item from another queue, at the place that it had there.
    pub fn insert(&mut self, account: Account, place: Place, item: T) {
        self.len += 1;
        self.update(account, place.is_long, Cost::default(), |items| items.insert(place, (account, item)));
    }

    /// The item whose turn it is.
    pub fn peek(&self) -> Option<(Account, Place)> {
        self.first().map(|(&place, &(account, _))| (account, place))
    }

    pub fn peek_item(&self) -> Option<(Place, &T)> {
        self.first().map(|(&place, (_, item))| (place, item))
    }

    fn first(&self) -> Option<(&Place, &(Account, T))> {
        self.keys.next()?.next()?.next()?.first_key_value()
    }

    /// Whether the next item is of a key or a user that takes all that others leave, while they are being served too.
    pub fn is_next_greedy(&self) -> bool {
        self.keys.is_next_greedy() || self.keys.next().is_some_and(Level::is_next_greedy)
    }

    #[cfg(test)]
    fn pop(&mut self) -> Option<T> {
        let (account, place) = self.peek()?;
        self.remove(account, place)
    }

    pub fn remove(&mut self, account: Account, place: Place) -> Option<T> {
        let (_, item) = self.update(account, place.is_long, Cost::default(), |items| items.remove(&place))?;
        self.len -= 1;
        Some(item)
    }

    pub fn charge(&mut self, account: Account, length: Length, cost: Duration) {
        self.charge_turn(account, length, cost, cost);
    }

    /// Charges the key and the user `cost`, which is the request's part in all turns since its last, and
    /// charges its length the time of this `turn` alone.
    ///
    /// The two differ when turns serve several requests. A user's long scans get most of their work done in
    /// the turns of the short ones. Were their length charged for that, it could stay over its share for as
    /// long as short ones keep coming, and scans that are all but done would not get the turn that ends them.
    pub fn charge_turn(&mut self, account: Account, length: Length, cost: Duration, turn: Duration) {
        let cost = Cost { of_account_ns: cost.as_nanos() as u64, of_length_ns: turn.as_nanos() as u64 };
        self.update(account, length == Length::Long, cost, |_| ());
    }

    fn update<R>(
        &mut self,
        account: Account,
        is_long: bool,
        cost: Cost,
        change: impl FnOnce(&mut Items<T>) -> R,
    ) -> R {
        let key_weight = account.weight.max(1).into();
        self.keys.update(account.key, key_weight, cost.of_account_ns, |users| {
            users.update(account.user, 1, cost.of_account_ns, |lengths| {
                lengths.update(is_long.into(), 1, cost.of_length_ns, change)
            })
        })
    }
}

/// What a member of a level has waiting.
trait Backlog: Default {
    /// The place of the item that would go next.
    fn head(&self) -> Option<Place>;
}

impl<T> Backlog for Items<T> {
    fn head(&self) -> Option<Place> {
        self.keys().next().copied()
    }
}

impl<B: Backlog> Backlog for Level<B> {
    fn head(&self) -> Option<Place> {
        self.next()?.head()
    }
}

/// All keys, the users of one key, or one user's two lengths of request.
#[derive(Default)]
struct Level<B> {
    members: BTreeMap<u64, Member<B>>,
    /// Each member that has a backlog is in one of these two.
    within_share: BTreeSet<(Place, u64)>,
    /// These are ordered by the time that they have used.
    over_share: BTreeSet<(u64, u64)>,
    /// What a member of weight 1 would have had so far, if it always had a backlog.
    fair_ns: u64,
    /// The total weight of the members that have a backlog.
    weight: u64,
    members_after_pruning: usize,
    /// The member that was charged last, and how much since any other was.
    last_charged: (u64, u64),
}

#[derive(Default)]
struct Member<B> {
    backlog: B,
    weight: u64,
    /// The time that it has used, divided by its weight.
    used_ns: u64,
}

impl<B: Backlog> Level<B> {
    fn next(&self) -> Option<&B> {
        self.next_member().map(|member| &member.backlog)
    }

    fn is_next_greedy(&self) -> bool {
        let has_lead = |member: &Member<B>| member.used_ns > self.fair_ns + GREEDY_LEAD.as_nanos() as u64;
        self.last_charged.1 < ALONE_AFTER.as_nanos() as u64 && self.next_member().is_some_and(has_lead)
    }

    /// Those who are over their share get what nobody else wants, so that no core stays idle.
    fn next_member(&self) -> Option<&Member<B>> {
        let least_over = || self.over_share.first().map(|(_, id)| id);
        let id = self.within_share.first().map(|(_, id)| id).or_else(least_over)?;
        Some(&self.members[id])
    }

    fn update<R>(&mut self, id: u64, weight: u64, cost_ns: u64, change: impl FnOnce(&mut B) -> R) -> R {
        let member = self.members.entry(id).or_default();
        match member.backlog.head() {
            Some(head) => {
                self.weight -= member.weight;
                self.within_share.remove(&(head, id));
                self.over_share.remove(&(member.used_ns, id));
            }
            // A member that was idle gets no credit for the time that it left unused.
            None => member.used_ns = member.used_ns.max(self.fair_ns),
        }
        member.weight = weight;
        member.used_ns += cost_ns / weight;
        self.fair_ns += cost_ns / (self.weight + weight);
        if cost_ns > 0 {
            let (last, charged_ns) = self.last_charged;
            self.last_charged = (id, cost_ns + if last == id { charged_ns } else { 0 });
        }
        let result = change(&mut member.backlog);
        if member.backlog.head().is_some() {
            self.weight += weight;
            self.over_share.insert((member.used_ns, id));
        }
        self.promote();
        self.prune();
        result
    }

    fn promote(&mut self) {
        let limit_ns = self.fair_ns + MAX_LEAD.as_nanos() as u64;
        while let Some(&(_, id)) = self.over_share.first().filter(|&&(used_ns, _)| used_ns <= limit_ns) {
            self.over_share.pop_first();
            self.within_share.extend(self.members[&id].backlog.head().map(|head| (head, id)));
        }
    }

    /// Forgets the members that have no backlog and are within their share, so that made-up user names can't fill the memory.
    fn prune(&mut self) {
        if self.members.len() > 2 * self.members_after_pruning + 1 {
            self.members.retain(|_, member| member.backlog.head().is_some() || member.used_ns > self.fair_ns);
            self.members_after_pruning = self.members.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn account(key: u64, user: u64, weight: u32) -> Account {
        Account { key, user, weight }
    }

    /// The percentage of the time that each gets, if it always has so many turns of such a cost waiting.
    fn shares(senders: &[(Account, usize, Duration)]) -> Vec<u32> {
        let mut queue = FairQueue::default();
        let began = Instant::now();
        for (sender, &(account, in_flight, _)) in senders.iter().enumerate() {
            (0..in_flight).for_each(|_| _ = queue.push(account, Length::Short, began, sender));
        }
        let mut used = vec![Duration::ZERO; senders.len()];
        let mut total = Duration::ZERO;
        while total < 20_000 * MS {
            let sender = queue.pop().unwrap();
            let (account, _, cost) = senders[sender];
            used[sender] += cost;
            total += cost;
            queue.push(account, Length::Short, began + total, sender);
            queue.charge(account, Length::Short, cost);
        }
        used.iter().map(|time| (100.0 * time.div_duration_f64(total)).round() as u32).collect()
    }

    #[test]
    fn users_get_equal_time_whatever_they_send() {
        let user = |user| account(0, user, 1);
        let senders = [(user(1), 300, MS), (user(2), 1, MS / 10), (user(3), 5, 30 * MS), (user(4), 1, MS)];
        assert_eq!(shares(&senders), [25; 4]);
    }

    #[test]
    fn keys_get_time_by_weight_however_many_users_they_name() {
        let mut senders = Vec::from_iter((0..10).map(|user| (account(1, user, 1), 20, MS)));
        senders.extend([(account(2, 0, 1), 1, MS), (account(3, 0, 3), 1, MS)]);
        assert_eq!(shares(&senders), [2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 20, 60]);
    }

    #[test]
    fn ordinary_users_are_served_oldest_first_and_to_the_end() {
        let mut queue = FairQueue::default();
        let began = Instant::now();
        let push = |queue: &mut FairQueue<u64>, user| {
            queue.push(account(0, user, 1), Length::Short, began + MS * user as u32, user)
        };
        (0..100).rev().for_each(|user| _ = push(&mut queue, user));
        for user in 0..100 {
            for turn in 0..5 {
                assert_eq!(queue.pop(), Some(user));
                queue.charge(account(0, user, 1), Length::Short, MS);
                if turn < 4 {
                    push(&mut queue, user);
                }
            }
        }
        assert_eq!(queue.len(), 0);
    }

    #[test]
    fn time_that_nobody_else_wanted_is_not_held_against_a_user() {
        let mut queue = FairQueue::default();
        let began = Instant::now();
        queue.charge(account(0, 1, 1), Length::Short, 60_000 * MS);
        queue.push(account(0, 2, 1), Length::Short, began + MS, "later");
        queue.push(account(0, 1, 1), Length::Short, began, "earlier");
        assert_eq!(queue.pop(), Some("earlier"));
    }

    #[test]
    fn a_long_request_gets_its_turn_however_much_the_short_ones_have_done_for_it() {
        let mut queue = FairQueue::default();
        let began = Instant::now();
        let user = account(0, 1, 1);
        queue.push(user, Length::Short, began + MS, "short");
        queue.push(user, Length::Long, began, "long");
        queue.charge_turn(user, Length::Long, 1_000 * MS, MS);
        assert_eq!(queue.pop(), Some("long"));
    }

    #[test]
    fn a_user_is_greedy_only_while_others_are_served_too() {
        for other in [account(0, 2, 1), account(1, 1, 1)] {
            let (mut queue, began, heavy) = (FairQueue::default(), Instant::now(), account(0, 1, 1));
            queue.push(heavy, Length::Short, began, "heavy");
            queue.charge(heavy, Length::Short, 30 * MS);
            assert!(!queue.is_next_greedy(), "nobody else wanted that time");
            queue.push(other, Length::Short, began + MS, "other");
            queue.charge(heavy, Length::Short, 30 * MS);
            assert_eq!((queue.is_next_greedy(), queue.pop()), (false, Some("other")));
            queue.charge(other, Length::Short, MS);
            assert!(queue.is_next_greedy());
            queue.charge(heavy, Length::Short, ALONE_AFTER);
            assert!(!queue.is_next_greedy());
        }
    }

    #[test]
    fn users_who_have_left_are_forgotten() {
        let mut queue = FairQueue::default();
        let now = Instant::now();
        for user in 0..10_000 {
            queue.push(account(0, user, 1), Length::Short, now, ());
            queue.pop();
            queue.charge(account(0, user, 1), Length::Short, MS);
        }
        assert!(queue.keys.members[&0].backlog.members.len() < 10);
    }
}
