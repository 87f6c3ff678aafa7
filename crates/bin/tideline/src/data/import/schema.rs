//! Finds the collection to import into, and works out which attributes it needs for the files.

use anyhow::{Result, bail, ensure};
use tideline_client::{Client, CollectionSettings};
use tideline_files::ProposedSchema;
use tideline_model::Schema;

use super::Arguments;
use crate::data::Remote;

/// Opens the collection. With `--create`, it first creates the collection or adds the attributes
/// that it lacks. Without, a missing collection is an error whose message shows the command that
/// would create it.
pub async fn open_or_create(arguments: &Arguments) -> Result<Remote> {
    let name = &arguments.collection;
    let nodes = arguments.connection.failover()?;
    let known = match Remote::find(&arguments.connection, name).await? {
        Some(remote) if !arguments.create => return Ok(remote),
        remote => remote.map(|remote| remote.schema),
    };
    if let Some(known) = &known {
        let is_same = |asked: &Option<String>, held: &Option<String>| asked.is_none() || asked == held;
        let fits =
            is_same(&arguments.model, &known.model) && is_same(&arguments.cluster_by, &known.cluster_by);
        ensure!(fits, "{name} exists with another --model or --cluster-by, and neither can change");
    }
    let schema = known.clone().unwrap_or_default();
    let proposal = ProposedSchema::new(&arguments.input.sources()?, &arguments.input.options(), &schema)?;
    if !arguments.create {
        let proposed = described(&proposal);
        bail!(
            "there is no collection named {name}. These files need\n\n    tideline collection create {name} {proposed}\n\n\
             Run that, changed as you like, or give --create to have it made so"
        );
    }
    let attributes = proposal.attributes.clone();
    if known.is_none() {
        let cluster_by = arguments.cluster_by.clone();
        let schema = Schema {
            dimensions: proposal.dimensions,
            attributes,
            cluster_by,
            model: arguments.model.clone(),
            ..schema
        };
        let settings = &CollectionSettings::new(schema, None, None);
        nodes
            .with_retries(|node: Client| async move { node.create_collection(name, settings).await })
            .await?;
        eprintln!("Created {name} with {}", described(&proposal));
    } else if !attributes.is_empty() {
        let added = &attributes;
        nodes
            .with_retries(|node: Client| async move { node.add_attributes(name, added.clone()).await })
            .await?;
        eprintln!("Added to {name}: {}", described(&ProposedSchema { dimensions: None, attributes }));
    }
    Remote::open(&arguments.connection, name).await
}

/// Writes a proposal as the options of `tideline collection create`.
pub fn described(proposal: &ProposedSchema) -> String {
    let spell = |(name, kind)| format!("{name}:{}", serde_json::json!(kind).as_str().unwrap_or_default());
    let attributes = proposal.attributes.iter().map(spell).collect::<Vec<_>>().join(",");
    // The names come from an untrusted file, and this line is meant to be pasted into a shell, so
    // they must be quoted safely.
    let printable = attributes.replace(char::is_control, " ");
    let attributes =
        (!attributes.is_empty()).then(|| format!("--attribute '{}'", printable.replace('\'', r"'\''")));
    let dimensions = proposal.dimensions.map(|dimensions| format!("--dimensions {dimensions}"));
    dimensions.into_iter().chain(attributes).collect::<Vec<_>>().join(" ")
}
