//! Finds the collection to import into, and works out which attributes it needs for the files.

use anyhow::{Result, ensure};
use tideline_client::{Client, CollectionSettings};
use tideline_files::{AS_WRITTEN, Options, ProposedSchema, Source, profile};
use tideline_model::Schema;

use super::Arguments;
use crate::data::Remote;

/// What an import will read, and the schema that the collection will have by then.
pub struct Plan {
    pub schema: Schema,
    pub sources: Vec<Source>,
    /// `None` if the collection has yet to be created.
    existing: Option<Remote>,
    /// What the collection lacks.
    proposal: ProposedSchema,
}

/// Writes nothing. Without `--create`, a missing collection is an error whose message shows the
/// command that would create it.
pub async fn plan(arguments: &Arguments) -> Result<Plan> {
    let name = &arguments.collection;
    let existing = Remote::find(&arguments.connection, name).await?;
    let (model, cluster_by) = (arguments.model.clone(), arguments.cluster_by.clone());
    let mut schema = match &existing {
        Some(Remote { schema: known, .. }) => {
            let is_same = |asked: &Option<String>, held: &Option<String>| asked.is_none() || asked == held;
            let fits = is_same(&model, &known.model) && is_same(&cluster_by, &known.cluster_by);
            ensure!(fits, "{name} exists with another --model or --cluster-by, and neither can change");
            known.clone()
        }
        None => Schema { model, cluster_by, ..Schema::default() },
    };
    let mut sources = arguments.input.sources()?;
    let needs_dimensions = existing.is_none();
    let options = Options { chooses_kinds: arguments.create, ..arguments.input.options() };
    let mut proposal = profile(&mut sources, &options, &schema, needs_dimensions)?;
    if existing.is_some() && !arguments.create {
        for lacking in std::mem::take(&mut proposal.attributes).keys() {
            if let Some(addresses) = lacking.strip_suffix(AS_WRITTEN) {
                eprintln!(
                    "{addresses} gets addresses without names. --create adds {lacking}, which keeps the names"
                );
            }
        }
    }
    if existing.is_none() {
        ensure!(
            arguments.create,
            "there is no collection named {name}. These files need\n\n    tideline collection create {name} {}\n\n\
             Run that, changed as you like, or give --create to have it made so",
            described(&proposal)
        );
        schema.dimensions = proposal.dimensions;
    }
    schema.attributes.extend(proposal.attributes.clone());
    Ok(Plan { schema, sources, existing, proposal })
}

impl Plan {
    /// Creates the collection or adds the attributes that it lacks, and opens it.
    pub async fn carry_out(self, arguments: &Arguments) -> Result<Remote> {
        let name = &arguments.collection;
        let nodes = arguments.connection.failover()?;
        let added = &self.proposal.attributes;
        match self.existing {
            Some(remote) if added.is_empty() => return Ok(remote),
            Some(_) => {
                let add = |node: Client| async move { node.add_attributes(name, added.clone()).await };
                nodes.with_retries(add).await?;
                let added = ProposedSchema { dimensions: None, ..self.proposal };
                eprintln!("Added to {name}: {}", described(&added));
            }
            None => {
                let settings = &CollectionSettings::new(self.schema, None, None);
                let create = |node: Client| async move { node.create_collection(name, settings).await };
                nodes.with_retries(create).await?;
                eprintln!("Created {name} with {}", described(&self.proposal));
            }
        }
        Remote::open(&arguments.connection, name).await
    }
}

/// Writes a proposal as the options of `tideline collection create`.
pub fn described(proposal: &ProposedSchema) -> String {
    let spell = |(name, kind): (&String, _)| {
        format!("{}:{}", name.replace(',', r"\,"), serde_json::json!(kind).as_str().unwrap_or_default())
    };
    let attributes = proposal.attributes.iter().map(spell).collect::<Vec<_>>().join(",");
    // The names come from an untrusted file, and this line is meant to be pasted into a shell, so
    // they must be quoted safely.
    let printable = attributes.replace(char::is_control, " ");
    let attributes =
        (!attributes.is_empty()).then(|| format!("--attribute '{}'", printable.replace('\'', r"'\''")));
    let dimensions = proposal.dimensions.map(|dimensions| format!("--dimensions {dimensions}"));
    dimensions.into_iter().chain(attributes).collect::<Vec<_>>().join(" ")
}
