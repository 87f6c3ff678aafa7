//! `tideline explain`, which shows how an expression is read and which words its patterns stand
//! for.

use std::path::PathBuf;

use anyhow::Result;
use tideline_api::{ExplainRequest, Receipt};

use super::Remote;
use super::query::FilterArguments;
use super::values::Absent;
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    /// A Boolean search, such as 'bid* AND rig~'
    #[arg(value_name = "EXPRESSION")]
    explained: String,
    #[command(flatten)]
    options: ReportOptions,
    #[command(flatten)]
    scope: FilterArguments,
    /// How many of each pattern's most frequent words to show, up to 1,000
    #[arg(short, default_value_t = 20)]
    k: usize,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// The flags that `explain` and `terms` share.
#[derive(clap::Args)]
pub struct ReportOptions {
    /// Save the receipt, for `tideline rerun` and `tideline verify`
    #[arg(long, alias = "receipts", value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Print the API's JSON instead of a table
    #[arg(long)]
    pub json: bool,
}

impl ReportOptions {
    pub fn save(&self, receipt: &Receipt) -> Result<()> {
        self.receipt.as_deref().map_or(Ok(()), |path| crate::receipts::save_receipts(path, [receipt]))
    }
}

pub async fn run(
    Arguments { collection, explained, options, scope, k, connection }: Arguments,
) -> Result<()> {
    let remote = Remote::open(&connection, &collection).await?;
    let syntax = scope.syntax();
    let values = scope.values(&remote, Absent::Refuse)?;
    let narrowed = scope.request(&values).await?;
    let request = &ExplainRequest {
        expression: explained,
        syntax: Some(syntax),
        within: narrowed.filter,
        scope: narrowed.scope,
        snapshot: narrowed.snapshot,
        timeout_ms: Some(super::REPORT_TIMEOUT_MS),
    };
    let name = &remote.name;
    let answer = remote.nodes.with_retries(|node| async move { node.explain(name, request).await }).await?;
    options.save(&answer.receipt)?;
    if options.json {
        return Ok(print_json(&answer)?);
    }
    let reading = &answer.explanation.reading;
    print_table(["READ AS"], [[reading.expression.clone()]])?;
    let mut rows = Vec::new();
    for (pattern, tokens) in &answer.explanation.expansions {
        rows.extend(
            tokens.iter().take(k).map(|it| [pattern.clone(), it.token.clone(), it.count.to_string()]),
        );
        rows.extend(tokens.is_empty().then(|| [pattern.clone(), "(none)".to_owned(), "0".to_owned()]));
    }
    if !rows.is_empty() {
        println!();
        print_table(["PATTERN", "WORD", "DOCUMENTS"], rows)?;
    }
    if !reading.approximate.is_empty() {
        eprintln!("dtSearch may expand these differently: {}", reading.approximate.join(" "));
    }
    eprintln!("counted at snapshot {}", answer.snapshot);
    Ok(())
}
