//! `tideline cluster confirm`, which ends what a forced recovery has suspended.

use anyhow::Result;

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// `holds` allows purges and drops again, and `access` lets API keys and people in again
    #[arg(value_parser = ["holds", "access"])]
    what: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { what, connection }: Arguments) -> Result<()> {
    let what = &what;
    connection.failover()?.with_retries(|node| async move { node.confirm(what).await }).await?;
    println!("Confirmed: {what}");
    Ok(())
}
