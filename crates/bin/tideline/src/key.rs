//! `tideline key`, the commands that create, list and revoke API keys.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tideline_launcher::write_new_secret;

use crate::connection::ConnectionArguments;
use crate::grant::GrantArguments;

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
    #[command(flatten)]
    grant: GrantArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Create(Create { name, grant, connection }) => {
            let (name, settings, nodes) = (&name, &grant.into_settings()?, connection.failover()?);
            let secret = nodes.once(|node| async move { node.create_key(name, settings).await }).await?;
            println!("{}", secret.expose());
        }
        Command::List(connection) => {
            let keys = connection.failover()?.with_retries(|node| async move { node.keys().await }).await?;
            keys.iter().for_each(|key| println!("{}", json!(key)))
        }
        Command::Revoke { name, connection } => {
            let name = &name;
            connection.failover()?.once(|node| async move { node.revoke_key(name).await }).await?;
            println!("{name} is revoked");
        }
        Command::Root { file } => println!("{}", write_new_secret(&file)?.hash()),
    }
    Ok(())
}
