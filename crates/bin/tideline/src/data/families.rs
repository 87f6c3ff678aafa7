//! The flags that add the relatives of what a search finds, and that keep documents out of the result.
//!
//! A relative comes along whether or not it meets the search's conditions. That is what a production
//! needs, but it is also an easy way to hand over a privileged attachment. So withholding is a step
//! of its own, after the families have been added.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use tideline_api::{FilterBody, RelatedBody, SearchRequest};
use tideline_model::vocabulary::stands_in_for_family;
use tideline_model::{Schema, Snapshot};

use super::condition::{Condition, all_of};
use super::kinship::{Kinship, related};
use super::values::Values;
use super::vocabulary::is_family;

#[derive(clap::Args)]
pub struct Families {
    /// Add the family of each document that is found, whether or not it meets the other conditions: all with
    /// the same value of this keyword, and the parents whose ids those values are
    #[arg(long = "families", value_name = "ATTRIBUTE")]
    pub by: Option<String>,
    /// Leave out the documents that meet this condition, relatives too. Such as privileged=true
    #[arg(long, value_name = "CONDITION")]
    withhold: Vec<String>,
    /// Leave out each whole family in which any document meets this condition, whether or not that one is found
    #[arg(long, value_name = "CONDITION")]
    withhold_families: Vec<String>,
}

/// What keeps back those members of a withheld family that don't share its value.
#[derive(Clone, Copy, PartialEq)]
pub enum Withholder {
    Filter,
    /// An export asks a node, which also knows of members that have been removed.
    Objections,
}

impl Families {
    /// The filter for what `found` passes, with its relatives, less what is withheld. If it names documents, then
    /// they are those of the snapshot that comes with it.
    pub async fn apply(
        &self,
        found: Option<FilterBody>,
        values: &Values<'_>,
        withholder: Withholder,
    ) -> Result<(Option<FilterBody>, Option<Snapshot>)> {
        let (mut parts, mut snapshot) = (Vec::new(), values.snapshot);
        let mut whole = async |by: &str, found: FilterBody| {
            let mut kinship = Kinship::new(values, by);
            kinship.snapshot = snapshot;
            let widened = kinship.widened(&found).await?;
            snapshot = kinship.snapshot.filter(|_| widened.is_some()).or(snapshot);
            anyhow::Ok(related(by, widened.unwrap_or(found)))
        };
        match (found, &self.by) {
            (Some(found), Some(by)) => parts.push(whole(by, found).await?),
            (found, _) => parts.extend(found),
        }
        for (_, filter) in self.withheld(&values.remote.schema)? {
            let filter = match filter {
                FilterBody::Related(RelatedBody { by, to }) if withholder == Withholder::Filter => {
                    whole(&by, *to).await?
                }
                FilterBody::Related(RelatedBody { ref by, ref to }) => {
                    Kinship::new(values, by).refuse_placeholders(Some((**to).clone())).await?;
                    filter
                }
                filter => filter,
            };
            parts.push(FilterBody::Not(Box::new(filter)));
        }
        Ok((all_of(parts), snapshot))
    }

    /// Each flag that withholds, as it was written, and the filter for the documents that it leaves out.
    pub fn withheld(&self, schema: &Schema) -> Result<Vec<(String, FilterBody)>> {
        let mut families = BTreeSet::from_iter(family_attributes(schema).chain(self.by.clone()));
        if !families.is_empty() {
            families.extend(schema.attributes.keys().filter(|it| stands_in_for_family(it, schema)).cloned());
        }
        let mut all = Vec::new();
        for (flag, condition, takes_family) in self.conditions(schema)? {
            let filter = condition.filter()?;
            if !takes_family {
                all.push((flag, filter));
                continue;
            }
            ensure!(!families.is_empty(), "{flag}: no attribute is named like a family, so give --families");
            all.extend(families.iter().map(|by| (flag.clone(), related(by, filter.clone()))));
        }
        Ok(all)
    }

    /// The conditions of all flags that withhold.
    pub fn withholding(&self, schema: &Schema) -> Result<Vec<Condition>> {
        Ok(self.conditions(schema)?.into_iter().map(|(_, condition, _)| condition).collect())
    }

    /// Those of `--withhold`, which say that the rest of a marked document's family may go.
    pub fn alone(&self, schema: &Schema) -> Result<Vec<Condition>> {
        Condition::parse_each("--withhold", &self.withhold, schema)
    }

    /// Fails if a flag would withhold nothing, or less than it seems to, because of how its value is spelt, or
    /// because the key's filter can hide the member for which a family is to be withheld.
    pub async fn check(&self, values: &Values<'_>) -> Result<()> {
        for (flag, condition, _) in self.conditions(&values.remote.schema)? {
            values.check(&condition).await.context(flag)?;
        }
        if !self.withhold_families.is_empty() {
            let probe = SearchRequest { scope: values.scope.clone(), k: Some(1), ..Default::default() };
            // A receipt's request has the filter that the key forces.
            ensure!(
                values.remote.search(&probe).await?.receipt.search()?.filter.is_none(),
                "its filter can hide a document from this key, and --withhold-families would miss that document's \
                 family. Use a key without a filter"
            );
        }
        Ok(())
    }

    /// Each flag as it was written, its condition, and whether it withholds whole families.
    fn conditions(&self, schema: &Schema) -> Result<Vec<(String, Condition, bool)>> {
        let flags =
            [("--withhold", &self.withhold, false), ("--withhold-families", &self.withhold_families, true)];
        let mut all = Vec::new();
        for (flag, texts, takes_family) in flags {
            let conditions = Condition::parse_each(flag, texts, schema)?.into_iter();
            all.extend(conditions.map(|condition| (format!("{flag} {condition}"), condition, takes_family)));
        }
        Ok(all)
    }

    pub fn is_used(&self) -> bool {
        self.by.is_some() || !self.withhold.is_empty() || !self.withhold_families.is_empty()
    }
}

/// The attributes whose values make a family.
pub fn family_attributes(schema: &Schema) -> impl Iterator<Item = String> {
    schema.attributes.keys().filter(|name| is_family(name, schema)).cloned()
}
