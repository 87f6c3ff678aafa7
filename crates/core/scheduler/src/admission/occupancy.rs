//! How many requests each user has running, or waiting. No IO.

use std::collections::BTreeMap;

use crate::Account;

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
    /// who has hundreds in flight counts for one in the way of someone who has none.
    pub fn has_room(&self, account: Account, limit: f64) -> bool {
        f64::from(self.total) < limit || self.ahead_of(account) < limit
    }

    fn ahead_of(&self, account: Account) -> f64 {
        let in_own_key = self.keys.get(&account.key).map_or(0, |key| {
            let position = key.users.get(&account.user).map_or(0, |&count| count) + 1;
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
        assert_eq!(occupancy.ahead_of(account(1, 1, 1)), 404.0);
        assert_eq!(occupancy.ahead_of(account(1, 2, 1)), 4.0 + 5.0 + 20.0);
        assert_eq!(occupancy.ahead_of(account(1, 3, 1)), 2.0 + 6.0);
        assert_eq!(occupancy.ahead_of(account(3, 0, 1)), 1.0 + 2.0);

        (0..100).for_each(|user| occupancy.remove(account(2, user, 2), 1));
        assert_eq!((occupancy.total(), occupancy.keys.len()), (304, 1));
    }
}
