//! Keeps a person's own patch from holding a document open to them.
//!
//! A reviewer of what is not privileged, who also reads what is tagged `hot`, must not go on reading a document that a
//! colleague has marked, just because she has tagged it. A document is *self-kept* under a grant if
//!
//! 1. it is self-admitted into that grant,
//! 2. none of the person's other grants would show it without their patches, and
//! 3. a grant under which they may have made such a patch hides it, both with and without their patches.
//!
//! So nobody loses a document by a patch of their own, or by moving from the first level of review to the second.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{SelfAdmission, SelfAdmissionQuery};
use crate::{AccessRole, Author, Change, Date, Document, Filter, Grant, GroupGrant, Pacer, Result, Schema};

/// A person who reads under a grant that has a filter.
#[derive(Debug)]
pub struct Reader {
    pub person: Arc<str>,
    pub grant: Arc<Grant>,
    /// All groups of their token, even if they act as one.
    pub groups: Box<[String]>,
    pub now: Date,
}

/// Asks which documents are self-kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SelfKeptQuery {
    pub admission: SelfAdmissionQuery,
    other_grants: Vec<Arc<Grant>>,
    /// The grants that allow a patch into the filter, and can hide what it shows. A write doesn't record its grant,
    /// and the person may have had another token, so these are of all groups.
    patching_grants: Vec<Arc<Grant>>,
}

impl Reader {
    /// `None` if no document of the collection can be self-kept, given `all` groups' grants.
    pub fn query(
        &self,
        collection: &str,
        schema: &Arc<Schema>,
        all: impl Iterator<Item = GroupGrant>,
    ) -> Option<SelfKeptQuery> {
        let admission = SelfAdmissionQuery {
            schema: schema.clone(),
            grant: self.grant.clone(),
            person: self.person.clone(),
        };
        let tested = admission.tested_attributes();
        let (mut other_grants, mut patching_grants) = (Vec::new(), Vec::new());
        for GroupGrant { group, grant } in all.filter(|it| it.grant.names(collection)) {
            if grant == self.grant || !self.shares_a_scope_with(&grant) {
                continue;
            }
            let is_own = self.groups.iter().any(|it| **it == *group) && !grant.has_expired(self.now);
            let is_patching = self.may_show_more_than(&grant)
                && tested.iter().any(|name| grant.check_patch([&name[..]].into_iter()).is_ok())
                && !patching_grants.contains(&grant);
            if (is_own || is_patching) && grant.check_fit(schema).is_ok() {
                other_grants.extend(is_own.then(|| grant.clone()));
                patching_grants.extend(is_patching.then_some(grant));
            }
        }
        (!patching_grants.is_empty()).then_some(SelfKeptQuery { admission, other_grants, patching_grants })
    }

    fn shares_a_scope_with(&self, other: &Grant) -> bool {
        self.grant.scopes.as_ref().zip(other.scopes.as_ref()).is_none_or(|(own, its)| !own.is_disjoint(its))
    }

    fn may_show_more_than(&self, other: &Grant) -> bool {
        let own = conjuncts(&self.grant);
        conjuncts(other).iter().any(|it| !own.contains(it))
    }
}

fn conjuncts(grant: &Grant) -> &[Filter] {
    match grant.access_filter.as_ref().map(|it| it.filter()) {
        Some(Filter::And(parts)) => parts,
        Some(whole) => std::slice::from_ref(whole),
        None => &[],
    }
}

impl SelfKeptQuery {
    /// A validated filter that the last version of every self-kept document passes.
    pub fn candidates(&self) -> Result<Filter> {
        let SelfAdmissionQuery { schema, grant, .. } = &self.admission;
        let shown_by = |grant: &Arc<Grant>| match grant.access_filter_in(schema)? {
            Some(filter) => filter.validated_filter(schema),
            None => Ok(Filter::And(Vec::new())),
        };
        let by_all = Filter::And(self.patching_grants.iter().map(shown_by).collect::<Result<_>>()?);
        Ok(Filter::And(vec![shown_by(grant)?, Filter::Not(Box::new(by_all))]))
    }

    /// One query for each replay that a [`SelfKeeping`] runs.
    pub fn replays(&self) -> Replays {
        let under =
            |grant: &Arc<Grant>| SelfAdmissionQuery { grant: grant.clone(), ..self.admission.clone() };
        Replays {
            used: self.admission.clone(),
            unpatched: under(&Arc::new(Grant { role: AccessRole::Read, ..Grant::EVERYTHING })),
            others: self.other_grants.iter().map(under).collect(),
            patching: self.patching_grants.iter().map(under).collect(),
        }
    }
}

/// What a [`SelfKeeping`] borrows.
pub struct Replays {
    used: SelfAdmissionQuery,
    unpatched: SelfAdmissionQuery,
    others: Vec<SelfAdmissionQuery>,
    patching: Vec<SelfAdmissionQuery>,
}

/// Finds out whether a document is self-kept, from all the changes to its id, oldest first.
pub struct SelfKeeping<'a> {
    used: SelfAdmission<'a>,
    /// Its grant allows no patch, so its unaided twin has none of the person's.
    unpatched: SelfAdmission<'a>,
    others: Vec<SelfAdmission<'a>>,
    /// Each with whether it has allowed one of the person's patches. They only lend their grants and filters.
    patching: Vec<(SelfAdmission<'a>, bool)>,
}

impl<'a> SelfKeeping<'a> {
    pub fn new(Replays { used, unpatched, others, patching }: &'a Replays) -> Result<Self> {
        Ok(Self {
            used: SelfAdmission::new(used)?,
            unpatched: SelfAdmission::new(unpatched)?,
            others: others.iter().map(SelfAdmission::new).collect::<Result<_>>()?,
            patching: patching
                .iter()
                .map(|it| Ok((SelfAdmission::new(it)?, false)))
                .collect::<Result<_>>()?,
        })
    }

    /// Forgets the changes so far, so that another id's can be added.
    pub fn clear(&mut self) {
        self.replays().for_each(|replay| replay.current = None);
        self.patching.iter_mut().for_each(|(_, was_used)| *was_used = false);
    }

    pub async fn add(&mut self, author: Option<&Author>, change: Change, pace: &mut Pacer) -> Result<()> {
        if let (Change::Patch(patch), Some(twins)) = (&change, &self.used.current)
            && self.used.query.is_author(author)
        {
            for (rule, was_used) in self.patching.iter_mut().filter(|it| !it.1) {
                *was_used = rule.may_make(patch) && rule.shows(&twins.real, pace).await?;
            }
        }
        let change = match change {
            Change::Upsert(Document { id, attributes, .. }) => {
                Change::Upsert(Document { id, attributes, ..Document::default() })
            }
            other => other,
        };
        for replay in self.replays() {
            replay.add(author, change.clone(), pace).await?;
        }
        Ok(())
    }

    /// A deleted document is judged as it was in the end, since old snapshots still show it.
    pub async fn is_self_kept(&self, pace: &mut Pacer) -> Result<bool> {
        let (Some(used), Some(unpatched)) = (&self.used.current, &self.unpatched.current) else {
            return Ok(false);
        };
        let (real, unpatched) = (&used.real, &unpatched.unaided);
        if !self.used.shows(real, pace).await? || self.used.shows(&used.unaided, pace).await? {
            return Ok(false);
        }
        for other in &self.others {
            let unaided = other.current.as_ref().map_or(unpatched, |it| &it.unaided);
            if other.shows(unpatched, pace).await? || other.shows(unaided, pace).await? {
                return Ok(false);
            }
        }
        for (rule, was_used) in &self.patching {
            if *was_used && !rule.shows(real, pace).await? && !rule.shows(unpatched, pace).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn replays(&mut self) -> impl Iterator<Item = &mut SelfAdmission<'a>> {
        [&mut self.used, &mut self.unpatched].into_iter().chain(&mut self.others)
    }
}
