//! Finds two groups of which one can patch a document into the other's sight, for good.
//!
//! A reviewer of what is not privileged tags a document as `hot`, and so keeps it readable through her group for hot
//! documents after a colleague has marked it. If the tag is `escalated` and the second group reviews privilege, the same
//! requests are meant to have that effect. Only an admin can tell the two apart, and does so in [`Grant::receives_from`].

use std::collections::BTreeSet;

use crate::{AccessRole, Error, ErrorCode, Filter, Grant, GroupGrant, Result};

/// In [`Grant::receives_from`], this stands for every group.
const ANY_GROUP: &str = "*";

impl GroupGrant {
    /// Fails with `conflict` if a member of `giver` can patch a document so that this group shows it even once `giver`
    /// hides it, unless this grant accepts that. `is_list` says whether an attribute can have several values.
    pub fn check_hand_over_from(&self, giver: &Self, is_list: impl Fn(&str) -> bool) -> Result<()> {
        let is_accepted = [&*giver.group, ANY_GROUP].iter().any(|&it| self.grant.receives_from.contains(it));
        let Some(attribute) = handed_over_by(&giver.grant, &self.grant, is_list).filter(|_| !is_accepted)
        else {
            return Ok(());
        };
        let (giver, receiver) = (&giver.group, &self.group);
        Err(Error::new(
            ErrorCode::Conflict,
            format!(
                "by a patch of {attribute:?}, someone in {giver:?} can keep a document readable through {receiver:?} \
                 after the filter of {giver:?} has hidden it. Join that filter to the one of {receiver:?} by `and`, or, \
                 if this is meant, give {receiver:?} a `receives_from` that names {giver:?}"
            ),
        ))
    }
}

/// An attribute by which the giver can bring a document into a filter that lacks one of the giver's own tests.
fn handed_over_by(giver: &Grant, receiver: &Grant, is_list: impl Fn(&str) -> bool) -> Option<String> {
    let (given, received) = (giver.access_filter.as_ref()?, receiver.access_filter.as_ref()?);
    if giver.role == AccessRole::Read
        || are_apart(&giver.collections, &receiver.collections)
        || are_apart(&giver.scopes, &receiver.scopes)
    {
        return None;
    }
    let (given, received) = (conditions(given.filter()), conditions(received.filter()));
    if given.iter().all(|ours| received.iter().any(|theirs| implies(theirs, ours))) {
        return None;
    }
    let may_patch = |attribute: &str| giver.check_patch([attribute].into_iter()).is_ok();
    // Two filters may name different matters. No patch crosses between those, unless it may hide its document.
    let never_meet = |ours: &Filter, theirs: &Filter| match (ours, theirs) {
        (Filter::In { attribute, values }, Filter::In { attribute: other, values: others }) => {
            let can_cross = || giver.may_hide() && may_patch(attribute) || is_list(attribute);
            attribute == other && values.iter().all(|it| !others.contains(it)) && !can_cross()
        }
        _ => false,
    };
    if given.iter().any(|ours| received.iter().any(|theirs| never_meet(ours, theirs))) {
        return None;
    }
    // What the giver shows passes the conditions that both have, with or without a patch, and those that only allow more values.
    // In a list, a patch can put one of those beside the giver's.
    let is_wider = |theirs: &Filter| {
        matches!(theirs, Filter::In { attribute, .. } if !is_list(attribute))
            && given.iter().any(|ours| implies(ours, theirs))
    };
    let own = received.into_iter().filter(|it| !given.contains(it) && !is_wider(it));
    own.flat_map(Filter::own_attributes).find(|it| may_patch(it))
}

/// Whether the conditions are the same, or the first allows only some of the second's values.
fn implies(first: &Filter, second: &Filter) -> bool {
    match (first, second) {
        (Filter::In { attribute, values }, Filter::In { attribute: other, values: others }) => {
            attribute == other && values.iter().all(|it| others.contains(it))
        }
        _ => first == second,
    }
}

fn are_apart<T: Ord>(ours: &Option<BTreeSet<T>>, theirs: &Option<BTreeSet<T>>) -> bool {
    matches!((ours, theirs), (Some(ours), Some(theirs)) if ours.is_disjoint(theirs))
}

/// The filters that `and` joins.
fn conditions(filter: &Filter) -> Vec<&Filter> {
    match filter {
        Filter::And(parts) => parts.iter().flat_map(conditions).collect(),
        _ => vec![filter],
    }
}
