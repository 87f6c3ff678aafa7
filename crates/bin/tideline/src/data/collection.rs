//! `tideline collection`, the commands that create, change, list and drop collections.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde::de::{DeserializeOwned, IntoDeserializer, value};
use tideline_client::{Client, CollectionBody, CollectionSettings};
use tideline_model::{AttributeKind, Metric, Schema, TokenRule};

use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a collection. Attributes, replicas and shards can be added later, but nothing else can change
    Create(Create),
    /// Add attributes to a collection. Existing documents have no value for them
    AddAttributes {
        name: String,
        /// The attributes to add. KIND is `keyword`, `keywords`, `integer`, `date`, `boolean` or
        /// `text`. A comma in a name is written `\,`
        #[arg(required = true, value_name = "NAME:KIND", value_parser = attributes)]
        attributes: Vec<Attributes>,
        #[command(flatten)]
        output: Output,
    },
    /// Give each shard of a collection more replicas. They are copied in the background, as
    /// `status` shows
    RaiseReplicas {
        name: String,
        /// How many replicas each shard should have in all. The number can't be lowered again
        replicas: u32,
        #[command(flatten)]
        output: Output,
    },
    /// Split a collection into more shards while it serves, and show the progress
    Split(crate::cluster::split::Arguments),
    #[command(flatten)]
    State(crate::records::states::Command),
    /// List all collections
    List(Output),
    /// Show a collection's settings and its last snapshot
    Show {
        name: String,
        #[command(flatten)]
        output: Output,
    },
    /// Delete a collection with all its snapshots
    Drop {
        name: String,
        /// Confirm that the collection's receipts can't be rerun afterwards
        #[arg(long)]
        yes: bool,
        // Gains: a collection that can't be backed up can be dropped; there is nothing to measure. Off because no later backup
        // could erase the content. See journal/bugs/archives-and-purges/bug-drop-strands-a-purge.md.
        /// Drop it although no backup has followed its last purge
        #[arg(long)]
        keep_purged_in_archives: bool,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

#[derive(clap::Args)]
pub struct Create {
    /// The collection's name
    name: String,
    /// The length of the vectors. Leave it out for a collection without vectors
    #[arg(long)]
    dimensions: Option<u32>,
    /// An embedding model that the nodes are configured for. It sets the dimensions, and embeds the
    /// documents that you import
    #[arg(long, value_name = "NAME")]
    model: Option<String>,
    /// How vectors are compared: `cosine` or `dot`
    #[arg(long, default_value = "cosine", value_parser = spelled::<Metric>)]
    metric: Metric,
    /// An attribute to filter by. KIND is `keyword`, `keywords`, `integer`, `date`, `boolean` or
    /// `text`. A comma in a name is written `\,`
    #[arg(long = "attribute", value_name = "NAME:KIND", allow_hyphen_values = true, value_parser = attributes)]
    attributes: Vec<Attributes>,
    /// The attribute that most searches filter on. It makes those faster, and its values can be
    /// used with --scope
    #[arg(long, value_name = "ATTRIBUTE")]
    cluster_by: Option<String>,
    /// How texts are turned into words: rule 3 folds accents and the variants of letters, so that `jose` finds José.
    /// Rule 2 folds only accents, and rule 1 keeps them [default: 3]
    #[arg(long, value_name = "NUMBER", value_parser = token_rule)]
    token_rule: Option<TokenRule>,
    /// The number of shards [default: it starts small, and splits by itself as it grows]
    #[arg(long)]
    shards: Option<u32>,
    /// The number of replicas of each shard [default: 3, or the number of nodes if that is less]
    #[arg(long)]
    replicas: Option<u32>,
    #[command(flatten)]
    output: Output,
}

#[derive(clap::Args)]
pub struct Output {
    /// Print JSON instead of a table
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(arguments) => create(arguments).await,
        Command::AddAttributes { name, attributes, output } => {
            let name = &name;
            let attributes = &each_once(attributes)?;
            let add = |node: Client| async move { node.add_attributes(name, attributes.clone()).await };
            output.print(output.connection.failover()?.change(add).await?)
        }
        Command::RaiseReplicas { name, replicas, output } => {
            let name = &name;
            let raise = |node: Client| async move { node.raise_replicas(name, replicas).await };
            output.print(output.connection.failover()?.change(raise).await?)
        }
        Command::Split(arguments) => crate::cluster::split::run(arguments).await,
        Command::State(command) => crate::records::states::run(command).await,
        Command::List(Output { json, connection }) => {
            let all =
                connection.failover()?.with_retries(|node| async move { node.collections().await }).await?;
            Ok(if json { print_json(&all) } else { print_rows(&all) }?)
        }
        Command::Show { name, output } => {
            let name = &name;
            let nodes = output.connection.failover()?;
            output.print(nodes.with_retries(|node| async move { node.collection(name).await }).await?)
        }
        Command::Drop { name, yes, keep_purged_in_archives, connection } => {
            ensure!(yes, "this deletes every snapshot of {name} for good; add --yes if you mean it");
            let name = &name;
            let drop = |node: tideline_client::Client| async move {
                match keep_purged_in_archives {
                    true => node.drop_keeping_purged_in_archives(name).await,
                    false => node.drop_collection(name).await,
                }
            };
            connection.failover()?.once(drop).await?;
            println!("{name} is dropped");
            Ok(())
        }
    }
}

async fn create(arguments: Create) -> Result<()> {
    let Create {
        name,
        dimensions,
        model,
        metric,
        attributes,
        cluster_by,
        token_rule,
        shards,
        replicas,
        output,
    } = arguments;
    let schema = Schema {
        dimensions,
        metric,
        attributes: each_once(attributes)?,
        cluster_by,
        model,
        ..Schema::default()
    };
    let name = &name;
    let settings = &CollectionSettings { token_rule, ..CollectionSettings::new(schema, shards, replicas) };
    let create = |node: Client| async move { node.create_collection(name, settings).await };
    output.print(output.connection.failover()?.change(create).await?)
}

fn each_once(lists: Vec<Attributes>) -> Result<BTreeMap<String, AttributeKind>> {
    let attributes = Vec::from_iter(lists.into_iter().flat_map(|list| list.0));
    let given = attributes.len();
    let by_name = BTreeMap::from_iter(attributes);
    ensure!(by_name.len() == given, "an attribute's name is given twice");
    Ok(by_name)
}

impl Output {
    fn print(&self, collection: CollectionBody) -> Result<()> {
        Ok(if self.json { print_json(&collection) } else { print_rows(&[collection]) }?)
    }
}

fn print_rows(collections: &[CollectionBody]) -> std::io::Result<()> {
    let row = |it: &CollectionBody| {
        let word = |value: &dyn std::fmt::Debug| format!("{value:?}").to_lowercase();
        let vectors = it.dimensions.map_or("none".to_owned(), |size| format!("{size} {}", word(&it.metric)));
        let attributes = it.attributes.iter().map(|(name, kind)| format!("{name}:{}", word(kind)));
        let [rule, shards, replicas] =
            [it.token_rule.into(), it.shards, it.replicas].map(|number| number.to_string());
        let attributes = attributes.collect::<Vec<_>>().join(",");
        [
            it.name.clone(),
            vectors,
            rule,
            shards,
            replicas,
            it.snapshot.to_string(),
            it.state.to_string(),
            attributes,
        ]
    };
    print_table(
        ["NAME", "VECTORS", "TOKEN RULE", "SHARDS", "REPLICAS", "SNAPSHOT", "STATE", "ATTRIBUTES"],
        collections.iter().map(row),
    )
}

/// The attributes in one argument, where commas separate them.
#[derive(Clone)]
pub struct Attributes(Vec<(String, AttributeKind)>);

fn attributes(text: &str) -> Result<Attributes> {
    // No argument can hold a NUL.
    let text = text.replace(r"\,", "\0");
    text.split(',').map(|it| attribute(&it.replace('\0', ","))).collect::<Result<_>>().map(Attributes)
}

fn attribute(text: &str) -> Result<(String, AttributeKind)> {
    let (name, kind) = text.rsplit_once(':').context("expected NAME:KIND, such as custodian:keyword")?;
    Ok((name.to_owned(), spelled(kind)?))
}

fn token_rule(text: &str) -> Result<TokenRule> {
    TokenRule::try_from(text.parse::<u32>()?).map_err(anyhow::Error::msg)
}

/// Parses the name of an enum's variant, as it is written in the API's JSON.
pub(super) fn spelled<T: DeserializeOwned>(word: &str) -> Result<T, value::Error> {
    T::deserialize(word.into_deserializer())
}
