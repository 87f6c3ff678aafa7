//! The flags that choose what a package withholds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use tideline_api::{Attribute, FilterBody, Receipt, RemovedCause, RemovedRequest};
use tideline_model::scope_chain::{ScopeChains, ScopeId};
use tideline_model::{DocId, Document, Filter, Schema, Scope, Value};
use tideline_verify::package::Policy;

use crate::data::Remote;
use crate::data::condition::{Condition, unknown_attribute};
use crate::data::export::exclusions::{Exclusions, filter_of};
use crate::data::export::marked_relatives::Leaving;
use crate::data::export::privilege::{Mark, Marks, PrivilegeArguments};
use crate::data::export::removed_relatives::Released;
use crate::data::families::family_attributes;
use crate::data::values::{Absent, Values};
use crate::data::vocabulary::{Verdict, is_metadata};

pub const NOTHING: &str = "nothing was written";

/// The documents that a package would show, although they have values that may be marks of privilege.
pub type Doubts = Arc<Mutex<BTreeMap<DocId, Vec<Mark>>>>;

#[derive(clap::Args)]
pub struct PolicyArguments {
    /// Also disclose these attributes. Otherwise only those are that describe the document itself, and have never
    /// been patched in the scope
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    with_attributes: Vec<String>,
    /// Also withhold these attributes
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    omit: Vec<String>,
    /// Also withhold the documents that meet this condition, such as tags=confidential. May be repeated
    #[arg(long, value_name = "CONDITION")]
    withhold: Vec<String>,
    // Gains: the other side can see that those documents were rightly excluded; there is nothing to measure. Off because
    // it hands over what an export has kept back. Turn it on if nothing was excluded to protect it. See
    // journal/forging-packages.md.
    /// Also disclose the documents that a receipt's filter excludes, as an export's --withhold, a != or a NOT does
    #[arg(long)]
    include_excluded: bool,
    #[command(flatten)]
    released: Released,
    #[command(flatten)]
    privilege: PrivilegeArguments,
}

impl PolicyArguments {
    pub fn exclusions(&self, receipts: &[Receipt], schema: &Schema) -> Result<Exclusions> {
        let mut exclusions = Exclusions::of(receipts, schema)?;
        exclusions.filters.retain(|_, _| !self.include_excluded);
        Ok(exclusions)
    }

    /// The doubts are filled in as the policy is applied.
    pub async fn policy(
        &self,
        remote: &Remote,
        schema: &Schema,
        scope: &Scope,
        chains: &ScopeChains,
        exclusions: &Exclusions,
    ) -> Result<(Policy, Doubts)> {
        let attributes = self.attributes(schema, scope, chains)?;
        let values = Values {
            remote,
            scope: Some(scope.value.clone().into()),
            snapshot: None,
            absent: Absent::Refuse,
        };
        let conditions = Condition::parse_each("--withhold", &self.withhold, schema)?;
        let mut filters = Vec::from_iter(exclusions.filters.values().cloned());
        for condition in &conditions {
            values.check(condition).await.context("--withhold")?;
            filters.push(filter_of(condition.filter()?, schema)?);
        }
        let mut marks = self.privilege.marks(schema)?;
        marks.explain_withheld(&conditions);
        let families =
            BTreeSet::from_iter(family_attributes(schema).chain(exclusions.families.iter().cloned()));
        let with_family = |by: &String| FilterBody::from(&Filter::related(by, Filter::Or(filters.clone())));
        let request = RemovedRequest {
            scope: values.scope.clone(),
            withheld: families.iter().filter(|_| !filters.is_empty()).map(with_family).collect(),
            families: Some(families.iter().cloned().collect()),
            ..RemovedRequest::default()
        };
        let removed = self.released.find_others(remote, &request, &marks).await?;
        let deleted = removed.iter().filter(|it| !matches!(it.cause, RemovedCause::Purged { .. }));
        let deleted = deleted.map(|it| (it.id.clone(), it.by.clone(), it.family.clone())).collect();
        let (marks, doubts) = (Arc::new(marks), Doubts::default());
        let on_shown = Box::new(doubt_collector(marks.clone(), doubts.clone()));
        let is_mark = Box::new(move |name: &str, value: &Value| {
            marks_in(&marks, name, value).iter().any(|mark| mark.verdict == Verdict::Privileged)
        });
        let (filter, suspects_earlier_purges) = (Filter::Or(filters), !self.privilege.include_privileged);
        Ok((
            Policy { attributes, filter, is_mark, families, suspects_earlier_purges, deleted, on_shown },
            doubts,
        ))
    }

    /// A package shows what its searches `returned`, whatever their families, so those must be fit for an export.
    pub async fn refuse_marked_relatives(
        &self,
        remote: &Remote,
        receipts: &[Receipt],
        scope: &Scope,
        returned: &BTreeSet<DocId>,
    ) -> Result<()> {
        let schema = &remote.schema;
        let excluded = Exclusions::of(receipts, schema)?.filters;
        let mut withheld = Vec::from_iter(excluded.values().map(FilterBody::from));
        for condition in Condition::parse_each("--withhold", &self.withhold, schema)? {
            withheld.push(condition.filter()?);
        }
        let (scope, marks) = (Some(scope.value.clone().into()), self.privilege.marks(schema)?);
        let leaving = Leaving { documents: returned, scope: &scope, not_family: None, withheld };
        leaving.refuse_marked_relatives(remote, &marks, None, NOTHING).await?;
        let request = RemovedRequest { withheld: leaving.withheld, scope, ..RemovedRequest::default() };
        self.released.find_others(remote, &request, &marks).await?.refuse(returned, NOTHING)
    }

    fn attributes(&self, schema: &Schema, scope: &Scope, chains: &ScopeChains) -> Result<BTreeSet<String>> {
        for name in self.with_attributes.iter().chain(&self.omit) {
            ensure!(schema.attributes.contains_key(name), unknown_attribute(name, schema));
        }
        ensure!(!self.omit.contains(&scope.attribute), "--omit: a package must show its scope");
        let is_patched = |name| {
            chains.of_scope(ScopeId::of(&scope.value)).any(|(id, _)| Some(id) == chains.keys.chain_of(name))
        };
        let names = schema.attributes.keys().filter(|name| !self.omit.contains(name));
        let attributes = names.filter(|name| {
            self.with_attributes.contains(name) || is_metadata(name, schema) && !is_patched(name)
        });
        Ok(attributes.cloned().collect())
    }
}

fn marks_in(marks: &Marks, name: &str, value: &Value) -> Vec<Mark> {
    if marks.can_be_in(name) { marks.in_value(name, &Attribute::from(value.clone())) } else { Vec::new() }
}

fn doubt_collector(marks: Arc<Marks>, doubts: Doubts) -> impl Fn(&Document) {
    move |shown| {
        let found =
            Vec::from_iter(shown.attributes.iter().flat_map(|(name, value)| marks_in(&marks, name, value)));
        if !found.is_empty() {
            doubts
                .lock()
                .expect("a panic ends the process")
                .entry(shown.id.clone())
                .or_default()
                .extend(found);
        }
    }
}
