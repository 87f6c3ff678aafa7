//! The flags that choose what a package withholds.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tideline_api::{ObjectionsRequest, Receipt};
use tideline_model::objections::Named;
use tideline_model::scope_chain::{ScopeChains, ScopeId};
use tideline_model::vocabulary::stands_in_for_family;
use tideline_model::{Filter, Schema, Scope};
use tideline_verify::package::Policy;

use super::exclusions::Exclusions;
use crate::data::Remote;
use crate::data::condition::{Condition, unknown_attribute};
use crate::data::families::family_attributes;
use crate::data::objections::WaiverArguments;
use crate::data::values::{Absent, Values};
use crate::data::vocabulary::is_metadata;

#[derive(clap::Args)]
pub struct PolicyArguments {
    /// Also disclose these attributes. Otherwise only those are that describe the document itself, and have never
    /// been patched in the scope
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    with_attributes: Vec<String>,
    /// Also withhold these attributes
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    omit: Vec<String>,
    /// Also withhold the documents that meet this condition, such as tags=confidential. If it names a mark of privilege,
    /// the relatives that a search returned are disclosed. May be repeated
    #[arg(long, value_name = "CONDITION")]
    withhold: Vec<String>,
    // Gains: the other side can see that those documents were rightly excluded; there is nothing to measure. Off because
    // it hands over what an export has kept back. Turn it on if nothing was excluded to protect it. See
    // journal/forging-packages.md.
    /// Also disclose the documents that a receipt's filter excludes, as an export's --withhold, a != or a NOT does
    #[arg(long)]
    include_excluded: bool,
    #[command(flatten)]
    waivers: WaiverArguments,
}

impl PolicyArguments {
    pub fn exclusions(&self, receipts: &[Receipt], schema: &Schema) -> Result<Exclusions> {
        let mut exclusions = Exclusions::of(receipts, schema)?;
        exclusions.filters.retain(|_, _| !self.include_excluded);
        Ok(exclusions)
    }

    /// What the flags and the receipts withhold, and the question about all else. No receipt waives anything.
    pub async fn policy(
        &self,
        remote: &Remote,
        schema: &Schema,
        scope: &Scope,
        chains: &ScopeChains,
        (receipts, exclusions): (&[Receipt], &Exclusions),
    ) -> Result<(Policy, ObjectionsRequest)> {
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
            filters.push(condition.filter()?.validated(schema)?);
        }
        let mut waived = self.waivers.waivers(&conditions, schema)?;
        waived.alone = conditions.iter().map(Condition::filter).collect::<Result<_>>()?;
        let parents = schema.attributes.keys().filter(|it| stands_in_for_family(it, schema)).cloned();
        let families = BTreeSet::from_iter(
            family_attributes(schema).chain(parents).chain(exclusions.families.iter().cloned()),
        );
        let (filter, unrelated) = (Filter::Or(filters), Named(waived.unrelated.clone()));
        let question = ObjectionsRequest {
            scope: values.scope,
            snapshots: receipts.iter().map(|receipt| receipt.snapshot).collect(),
            families: families.iter().cloned().collect(),
            waived,
            ..ObjectionsRequest::default()
        };
        let (withheld, relatives) = Default::default();
        Ok((Policy { attributes, filter, families, withheld, relatives, unrelated }, question))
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
