//! `tideline key`, the commands that create, list and revoke API keys.

use std::num::NonZeroU16;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde_json::json;
use tideline_api::{Attribute, KeySettings, parse};
use tideline_launcher::write_new_secret;

use crate::connection::ConnectionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a key and print its secret, which is never shown again
    Create(Create),
    /// Print each key that has not been revoked, as a line of JSON
    List(ConnectionArguments),
    /// Revoke a key on every node, permanently
    Revoke {
        name: String,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Write a secret to a new file and print its hash, for --root-key-hash or --monitor-key-hash
    Root { file: PathBuf },
}

#[derive(clap::Args)]
pub struct Create {
    /// The key's name, which appears in the audit log and in receipts. A name can be used only once
    name: String,
    /// What the key may do. Each role includes the ones before it
    #[arg(long, value_parser = ["read", "write", "admin"])]
    role: String,
    /// The collections that the key may use, separated by commas [default: all, including future
    /// ones]
    #[arg(long, value_delimiter = ',')]
    collections: Option<Vec<String>>,
    /// A filter for the only documents that the key may see or change, such as '{"in": {"matter":
    /// ["m1", "m2"]}}'
    #[arg(long)]
    filter: Option<String>,
    /// The values of cluster_by that the key is confined to, separated by commas. Integers, true
    /// and false are read as such unless they are in double quotes
    #[arg(long, value_delimiter = ',')]
    scopes: Option<Vec<String>>,
    /// The key's share of a busy cluster's time, relative to other keys [default: 1]
    #[arg(long)]
    weight: Option<NonZeroU16>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(Create { name, role, collections, filter, scopes, weight, connection }) => {
            let settings = json!({"role": role, "collections": collections}).to_string();
            let filter = filter.map(|filter| parse(filter.as_bytes())).transpose().context("--filter")?;
            let scope = |text: String| parse(text.as_bytes()).unwrap_or(Attribute::Keyword(text));
            let scopes = scopes.map(|scopes| scopes.into_iter().map(scope).collect());
            let settings = KeySettings { filter, scopes, weight, ..parse(settings.as_bytes())? };
            println!("{}", connection.client()?.create_key(&name, &settings).await?.expose());
        }
        Command::List(connection) => {
            connection.client()?.keys().await?.iter().for_each(|key| println!("{}", json!(key)))
        }
        Command::Revoke { name, connection } => {
            connection.client()?.revoke_key(&name).await?;
            println!("{name} is revoked");
        }
        Command::Root { file } => println!("{}", write_new_secret(&file)?.hash()),
    }
    Ok(())
}
