//! How many requests each user has running, or waiting. No IO.

use std::collections::BTreeMap;

use crate::Account;

/// A user may have this share of a limit more than another, by chance. If that were taken for greed, a crowd of
/// ordinary users would each be let past the others, and run far more than the limit.
const CHANCE_SHARE: f64 = 1.0 / 64.0;

#[derive(Default)]
pub(super) struct Occupancy {
    total: u32,
    keys: BTreeMap<u64, Key>,
}

#[derive(Default)]
struct Key {
    weight: f64,
    total: u32,
    users: BTreeMap<u64, u32>,
}

impl Occupancy {
    pub fn total(&self) -> u32 {
        self.total
    }

    pub fn of_user(&self, account: Account) -> u32 {
        self.keys.get(&account.key).and_then(|key| key.users.get(&account.user)).map_or(0, |&count| count)
    }

    pub fn add(&mut self, account: Account, count: u32) {
        let key = self.keys.entry(account.key).or_default();
        key.weight = account.weight.max(1).into();
        key.total += count;
        *key.users.entry(account.user).or_default() += count;
        self.total += count;
    }

    pub fn remove(&mut self, account: Account, count: u32) {
        let key = self.keys.get_mut(&account.key).expect("only what was added is removed");
        let of_user = key.users.get_mut(&account.user).expect("only what was added is removed");
        *of_user -= count;
        key.total -= count;
        self.total -= count;
        if key.total == 0 {
            self.keys.remove(&account.key);
        } else if *of_user == 0 {
            key.users.remove(&account.user);
        }
    }

    /// Whether fewer than `limit` of the requests would be served before one more of this account's.
    ///
    /// Under fair shares, a user's n-th request waits for at most n of each other user's. So someone
    /// who has hundreds in flight counts for few in the way of someone who has none.
    pub fn has_room(&self, account: Account, limit: f64) -> bool {
        // Each user of the same key has one ahead, so a crowd needs no count.
        let users = || self.keys.get(&account.key).map_or(0, |key| key.users.len()) as f64;
        f64::from(self.total) < limit
            || (users() < limit && self.ahead_of(account, (limit * CHANCE_SHARE) as u32) < limit)
    }

    /// Each other user of the same key counts with up to `allowance` more requests than fair shares would put first.
    fn ahead_of(&self, account: Account, allowance: u32) -> f64 {
        let in_own_key = self.keys.get(&account.key).map_or(0, |key| {
            let position = key.users.get(&account.user).map_or(0, |&count| count) + 1 + allowance;
            key.users.values().map(|&count| count.min(position)).sum()
        });
        let position_by_weight = f64::from(in_own_key + 1) / f64::from(account.weight.max(1));
        let others = self.keys.iter().filter(|&(&id, _)| id != account.key);
        let in_others = others.map(|(_, key)| f64::from(key.total).min(position_by_weight * key.weight));
        f64::from(in_own_key) + in_others.sum::<f64>()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_behind_its_own_users_and_a_fair_number_of_others() {
        let account = |key, user, weight| Account { key, user, weight };
        let mut occupancy = Occupancy::default();
        occupancy.add(account(1, 1, 1), 300);
        occupancy.add(account(1, 2, 1), 4);
        (0..100).for_each(|user| occupancy.add(account(2, user, 2), 1));
        assert_eq!(occupancy.ahead_of(account(1, 1, 1), 0), 404.0);
        assert_eq!(occupancy.ahead_of(account(1, 2, 1), 0), 4.0 + 5.0 + 20.0);
        assert_eq!(occupancy.ahead_of(account(1, 3, 1), 0), 2.0 + 6.0);
        assert_eq!(occupancy.ahead_of(account(3, 0, 1), 0), 1.0 + 2.0);

        (0..100).for_each(|user| occupancy.remove(account(2, user, 2), 1));
        assert_eq!((occupancy.total(), occupancy.keys.len()), (304, 1));
    }

    #[test]
    fn a_crowd_of_equals_stays_near_the_limit_and_a_greedy_user_keeps_nobody_out() {
        let account = |user| Account { key: 1, user, weight: 1 };
        let mut crowd = Occupancy::default();
        let mut rng = tideline_corpus::SeededRng::new(&[1]);
        for _ in 0..10_000 {
            let user = account(rng.below(500));
            if crowd.has_room(user, 600.0) {
                crowd.add(user, 1);
            }
        }
        assert_eq!(crowd.total(), 600);

        let mut one = Occupancy::default();
        one.add(account(0), 600);
        assert!(!one.has_room(account(0), 600.0) && one.has_room(account(1), 600.0));
    }
}
