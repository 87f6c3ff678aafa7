//! `tideline history`, which says who changed a document and when.

use std::io::Write;

use anyhow::Result;
use serde_json::json;
use tideline_api::{AuthorBody, RevisionBody};

use crate::connection::ConnectionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    /// The document's id
    id: String,
    /// Print each change as a line of JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(Arguments { collection, id, json, connection }: Arguments) -> Result<()> {
    let (nodes, collection, id, mut before) = (connection.patient_failover()?, &collection, &id, None);
    loop {
        let page = nodes
            .with_retries(|node| async move { node.document_history(collection, id, before).await })
            .await?;
        for change in &page.changes {
            writeln!(
                std::io::stdout(),
                "{}",
                if json { json!(change).to_string() } else { described(change) }
            )?;
        }
        before = page.before;
        if before.is_none() {
            return Ok(());
        }
    }
}

/// Names and values are escaped, so that none can pass for a line of its own or reach the terminal as a command.
fn described(RevisionBody { snapshot, kind, author, attributes, text_changed }: &RevisionBody) -> String {
    let mut text = format!("write {snapshot}: {kind:?}").to_lowercase();
    if let Some(AuthorBody { at, by, user }) = author {
        text += &format!(" at {at}");
        text.extend(by.iter().map(|by| format!(" by {}", by.escape_debug())));
        text.extend(user.iter().map(|user| format!(" ({})", user.escape_debug())));
    }
    text.extend(text_changed.then_some("\n    the text"));
    text.extend(
        attributes.iter().map(|(name, it)| {
            format!("\n    {}: {} -> {}", name.escape_debug(), json!(it.from), json!(it.to))
        }),
    );
    text
}
