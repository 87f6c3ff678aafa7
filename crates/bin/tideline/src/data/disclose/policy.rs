//! The flags that choose what a package withholds.

use anyhow::{Context, Result, ensure};
use tideline_api::{Attribute, Receipt};
use tideline_model::scope_chain::{ScopeChains, ScopeId};
use tideline_model::{Filter, Schema, Scope};
use tideline_verify::package::Policy;

use super::exclusions::{Exclusions, filter_of};
use crate::data::Remote;
use crate::data::condition::{Condition, unknown_attribute};
use crate::data::export::PrivilegeArguments;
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
    /// Also withhold the documents that meet this condition, such as tags=confidential. May be repeated
    #[arg(long, value_name = "CONDITION")]
    withhold: Vec<String>,
    // Gains: the other side can see that those documents were rightly excluded; there is nothing to measure. Off because
    // it hands over what an export has kept back. Turn it on if nothing was excluded to protect it. See
    // journal/forging-packages.md.
    /// Also disclose the documents that a receipt's filter excludes, as an export's --withhold or a != does
    #[arg(long)]
    include_excluded: bool,
    #[command(flatten)]
    privilege: PrivilegeArguments,
}

impl PolicyArguments {
    pub fn exclusions(&self, receipts: &[Receipt]) -> Result<Exclusions> {
        if self.include_excluded { Ok(Exclusions::default()) } else { Exclusions::of(receipts) }
    }

    pub async fn policy(
        &self,
        remote: &Remote,
        schema: &Schema,
        scope: &Scope,
        chains: &ScopeChains,
        exclusions: &Exclusions,
    ) -> Result<Policy> {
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
        let values = Values {
            remote,
            scope: Some(scope.value.clone().into()),
            snapshot: None,
            absent: Absent::Refuse,
        };
        let mut filters = exclusions.filters(remote, scope).await?;
        for condition in Condition::parse_each("--withhold", &self.withhold, schema)? {
            values.check(&condition).await.context("--withhold")?;
            filters.push(filter_of(condition.filter()?)?);
        }
        let marks = self.privilege.marks(schema, &[])?;
        Ok(Policy {
            attributes: attributes.cloned().collect(),
            filter: schema.validate_filter(Filter::Or(filters))?,
            is_mark: Box::new(move |name, value| {
                marks.can_be_in(name) && !marks.in_value(name, &Attribute::from(value.clone())).is_empty()
            }),
        })
    }
}
