//! `tideline grant`, and the flags that say what a group of people or an API key may do.

use std::num::NonZeroU16;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde_json::json;
use tideline_api::{Attribute, KeySettings, parse};
use tideline_model::Date;

use crate::connection::ConnectionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Set what a group's members may do, in place of its earlier grant
    Set {
        /// The group's name, as the identity provider's tokens have it
        #[arg(value_name = "GROUP")]
        name: String,
        #[command(flatten)]
        grant: Box<GrantArguments>,
        /// The groups whose patches are meant to bring documents into the filter, even ones that
        /// those groups then can't see, separated by commas. '*' stands for all
        #[arg(long, value_name = "GROUPS", value_delimiter = ',')]
        receives_from: Vec<String>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Print each group's grant, as a line of JSON
    List(ConnectionArguments),
    /// Take a group's grant away, on every node
    Revoke {
        #[arg(value_name = "GROUP")]
        name: String,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Set { name, grant, receives_from, connection } => {
            let receives_from = receives_from.into_iter().collect();
            let (name, settings) = (&name, &KeySettings { receives_from, ..grant.into_settings()? });
            connection.failover()?.once(|node| async move { node.set_grant(name, settings).await }).await?;
            println!("{name} has this grant now");
        }
        Command::List(connection) => {
            let grants =
                connection.failover()?.with_retries(|node| async move { node.grants().await }).await?;
            grants.iter().for_each(|grant| println!("{}", json!(grant)))
        }
        Command::Revoke { name, connection } => {
            let name = &name;
            connection.failover()?.once(|node| async move { node.revoke_grant(name).await }).await?;
            println!("{name} has no grant now");
        }
    }
    Ok(())
}

#[derive(clap::Args)]
pub struct GrantArguments {
    /// What it may do. Each role includes the ones before it
    #[arg(long, value_parser = ["read", "review", "write", "admin"])]
    role: String,
    /// The attributes that the role review may patch, separated by commas
    #[arg(long, value_name = "ATTRIBUTES", value_delimiter = ',', required_if_eq("role", "review"))]
    may_patch: Option<Vec<String>>,
    /// The collections that it may use, separated by commas [default: all, including future ones]
    #[arg(long, value_delimiter = ',')]
    collections: Option<Vec<String>>,
    /// A filter for the only documents that it may see or change, such as '{"in": {"matter":
    /// ["m1", "m2"]}}'
    #[arg(long)]
    filter: Option<String>,
    /// The values of cluster_by that it is confined to, separated by commas. Integers, true and
    /// false are read as such unless they are in double quotes
    #[arg(long, value_delimiter = ',')]
    scopes: Option<Vec<String>>,
    /// Its share of a busy cluster's time, relative to others [default: 1]
    #[arg(long)]
    weight: Option<NonZeroU16>,
    /// When it stops working: after a time such as 30d, or at a date such as 2027-06-30T17:00:00Z
    /// [default: never]
    #[arg(long, value_name = "WHEN", value_parser = moment)]
    expires: Option<Date>,
}

impl GrantArguments {
    pub fn into_settings(self) -> Result<KeySettings> {
        let Self { role, may_patch, collections, filter, scopes, weight, expires } = self;
        let settings = json!({"role": role, "may_patch": may_patch}).to_string();
        let filter = filter.map(|filter| parse(filter.as_bytes())).transpose().context("--filter")?;
        let scopes = scopes.map(|scopes| scopes.into_iter().map(scope).collect());
        let expires_at = expires.map(|end| end.to_string());
        let collections = collections.map(|names| names.into_iter().collect());
        Ok(KeySettings { collections, filter, scopes, weight, expires_at, ..parse(settings.as_bytes())? })
    }
}

pub fn scope(text: String) -> Attribute {
    parse(text.as_bytes()).unwrap_or(Attribute::Keyword(text))
}

fn moment(text: &str) -> Result<Date> {
    let Ok(time) = humantime::parse_duration(text) else { return Ok(Date::parse(text)?) };
    let since_epoch = SystemTime::now().duration_since(UNIX_EPOCH)?.saturating_add(time);
    Ok(i64::try_from(since_epoch.as_millis())?.try_into()?)
}
