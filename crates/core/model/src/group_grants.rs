//! What a person in several groups may do.
//!
//! Grants are never merged. Each request runs under exactly one of them, as it would with an API key that has that
//! grant. So every way to choose is safe, and the choice only decides whether the request gets all that it could.
//! [`crate::SelfAdmission`] keeps two requests under different grants from adding up to more.

use std::sync::Arc;

use itertools::Itertools;

use crate::{Error, ErrorCode, Grant, Result, Scope};

/// What the members of one of the identity provider's groups may do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupGrant {
    pub group: Arc<str>,
    pub grant: Arc<Grant>,
}

/// The grants under which a request could still run. There is at least one, and the first is used.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupGrants(Arc<[GroupGrant]>);

impl GroupGrants {
    /// Puts first those that hide least, and among them a lower role.
    pub fn new(mut all: Vec<GroupGrant>) -> Result<Self> {
        if all.is_empty() {
            return Err(Error::new(
                ErrorCode::Forbidden,
                "none of your groups has been granted anything here",
            ));
        }
        let order =
            |it: &Grant| (it.access_filter.is_some(), it.scopes.is_some(), it.collections.is_some(), it.role);
        all.sort_by(|a, b| (order(&a.grant), &a.group).cmp(&(order(&b.grant), &b.group)));
        Ok(Self(all.into()))
    }

    pub fn all(&self) -> &[GroupGrant] {
        &self.0
    }

    pub fn first(&self) -> &Grant {
        &self.0[0].grant
    }

    pub fn only(&self, place: usize) -> Self {
        Self([self.0[place].clone()].into())
    }

    /// Puts last those that would refuse a mark which hides its document, as a writer's filter does.
    pub fn markers_first(&self) -> Self {
        let refuses_marks = |it: &GroupGrant| it.grant.access_filter.is_some() && !it.grant.may_hide();
        Self(self.0.iter().cloned().sorted_by_key(refuses_marks).collect())
    }

    /// Those that pass a check. If none does, it fails as the first did.
    pub fn passing(&self, check: impl Fn(&Grant) -> Result<()>) -> Result<Self> {
        let passing: Arc<[_]> = self.0.iter().filter(|it| check(&it.grant).is_ok()).cloned().collect();
        if passing.is_empty() { check(self.first()).map(|()| self.only(0)) } else { Ok(Self(passing)) }
    }

    /// The grant for searches in these scopes. In each of them it shows all that any of the grants does. If there is
    /// no such grant this fails, since an answer would silently lack documents that the person can read.
    pub fn for_searches(&self, scopes: &[Option<Scope>]) -> Result<Self> {
        let chosen =
            self.passing(|it| scopes.iter().try_for_each(|scope| it.check_scope(scope.as_ref())))?.only(0);
        let rivals =
            || self.0.iter().filter(|it| scopes.iter().any(|scope| it.grant.has_scope(scope.as_ref())));
        let filter = &chosen.first().access_filter;
        if filter.is_none() || rivals().all(|rival| rival.grant.access_filter == *filter) {
            return Ok(chosen);
        }
        let groups = rivals().map(|rival| format!("{:?}", rival.group)).join(", ");
        Err(Error::invalid(format!(
            "your groups {groups} show different documents here; choose the group to act as"
        )))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{AccessFilter, AccessRole, Filter, Value};

    fn grants() -> impl Strategy<Value = Vec<GroupGrant>> {
        let role = prop::sample::select(vec![AccessRole::Read, AccessRole::Review, AccessRole::Write]);
        let filter =
            prop::option::of("[ab]".prop_map(|name| AccessFilter::new(Filter::Exists(name)).unwrap()));
        let scopes = prop::option::of(prop::collection::btree_set((0..3i64).prop_map(Value::Integer), 1..3));
        let grant = (role, filter, scopes).prop_map(|(role, access_filter, scopes)| {
            Arc::new(Grant { role, access_filter, scopes, ..Grant::EVERYTHING })
        });
        let named = |(place, grant): (usize, _)| GroupGrant { group: place.to_string().into(), grant };
        prop::collection::vec(grant, 1..5)
            .prop_map(move |all| all.into_iter().enumerate().map(named).collect())
    }

    proptest! {
        #[test]
        fn a_request_runs_under_one_whole_grant_which_allows_it_and_hides_least(
            all in grants(),
            scopes in prop::collection::vec(prop::option::of(0..3i64), 1..3),
            must_patch: bool,
        ) {
            let scopes = Vec::from_iter(scopes.into_iter().map(|it| it.map(Value::Integer).map(Scope::new)));
            let has_role = |grant: &Grant| !must_patch || grant.role >= AccessRole::Review;
            let check = |grant: &Grant| if has_role(grant) { Ok(()) } else { Err(Error::new(ErrorCode::Forbidden, "")) };
            let choose = |all| GroupGrants::new(all)?.passing(check)?.for_searches(&scopes);
            let chosen = choose(all.clone());
            prop_assert_eq!(&chosen, &choose(all.iter().rev().cloned().collect()));
            let allows = |grant: &Grant, scope: &Option<Scope>| has_role(grant) && grant.has_scope(scope.as_ref());
            let allows_all = |it: &GroupGrant| scopes.iter().all(|scope| allows(&it.grant, scope));
            match chosen {
                Ok(chosen) => {
                    let [chosen] = chosen.all() else { panic!("{chosen:?}") };
                    prop_assert!(all.contains(chosen) && allows_all(chosen));
                    for rival in all.iter().filter(|it| scopes.iter().any(|scope| allows(&it.grant, scope))) {
                        prop_assert!([&None, &rival.grant.access_filter].contains(&&chosen.grant.access_filter));
                    }
                }
                Err(error) => prop_assert_eq!(error.code == ErrorCode::Forbidden, !all.iter().any(allows_all)),
            }
        }
    }
}
