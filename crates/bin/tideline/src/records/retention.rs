//! `tideline purge` and `tideline hold`.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tideline_api::{
    Attribute, PurgePreview, PurgeRequest, PurgeResponse, SearchRequest, SharedChoice, SnapshotRange,
};
use tideline_archive::wire::WAIT_FOR_A_BACKUP;
use tideline_client::{Client, CollectionBody, Failover, Failure};
use tideline_model::{AttributeKind, DocId, ErrorCode};

use crate::connection::ConnectionArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SHOWN_IDS: usize = 20;
const PAUSES_IF_OVERLOADED: usize = 20;

#[derive(clap::Args)]
pub struct Purge {
    /// The collection's name
    collection: String,
    /// The ids of the documents to purge
    #[arg(required_unless_present = "scope")]
    ids: Vec<String>,
    /// Purge every document that has or had this value of cluster_by, such as one matter, deleted ones included
    #[arg(long, conflicts_with = "ids")]
    scope: Option<String>,
    /// What to do with the scope's documents that also have a version outside it [default: purge nothing]
    #[arg(long, requires = "scope", conflicts_with = "ids")]
    shared: Option<Shared>,
    /// Really purge, which can't be undone. Without this, the command only shows what would be lost
    #[arg(long)]
    yes: bool,
    // Gains: the command doesn't wait for files to be rewritten, or for a node that is down; the time wasn't
    // measured. Off because the content is then still on some disks. Turn it on if you watch `erasing`
    // yourself. journal/purges.md explains that.
    /// Return as soon as nobody can read the documents, without waiting for every node to erase
    /// them
    #[arg(long)]
    no_wait: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Shared {
    /// Erase all their versions
    Purge,
    /// Erase none of them
    Keep,
}

#[derive(clap::Args)]
pub struct Hold {
    /// The collection's name
    collection: String,
    /// A name that distinguishes this hold from others, such as a case number
    label: String,
    /// Cover only this value of cluster_by, such as one matter [default: the whole collection]
    #[arg(long, conflicts_with = "release")]
    scope: Option<String>,
    /// Hold the scope although no document is in it now, such as before its first import
    #[arg(long, requires = "scope")]
    allow_absent_values: bool,
    /// Release the hold instead of placing it
    #[arg(long)]
    release: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn purge(Purge { collection, ids, scope, shared, yes, no_wait, connection }: Purge) -> Result<()> {
    let (nodes, collection) = (connection.patient_failover()?, &collection);
    let request = &match scope {
        None => PurgeRequest::of_ids(&Vec::from_iter(ids.into_iter().map(DocId::from))),
        Some(text) => {
            let shared = shared.map(|choice| match choice {
                Shared::Purge => SharedChoice::Purge,
                Shared::Keep => SharedChoice::Keep,
            });
            PurgeRequest { ids: None, scope: Some(scope_in(&nodes, collection, text).await?), shared }
        }
    };
    let preview =
        || nodes.with_retries(|node| async move { node.preview_purge_with(collection, request).await });
    if !yes {
        let losses = preview().await?;
        print_documents(&losses, request);
        print_losses(&losses, "would be");
        bail!("nothing was purged. A purge can't be undone: add --yes to go ahead");
    }
    // A second purge would also erase what has been written under these ids since the first.
    let send = |node| purge_after_backup(node, collection, request);
    let PurgeResponse { snapshot, documents, kept } = nodes.once(send).await?;
    match documents {
        Some(0) => println!("the scope has no document to purge"),
        Some(documents) => println!("purged {documents} documents, the last by write {snapshot}"),
        None => {
            println!("purged by write {snapshot}");
            // Ask after the purge, so that the list covers every version that was written up to it.
            let losses =
                preview().await.context("the purge is done, but its snapshots could not be listed")?;
            print_documents(&losses, request);
            print_losses(&losses, "are now");
        }
    }
    if let Some(kept @ 1..) = kept {
        println!("kept {kept} documents that also have a version outside the scope, with all their versions");
    }
    let mut shown = Vec::new();
    while let erasing = describe(&nodes, collection).await.context("the purge is done")?.erasing
        && !erasing.is_empty()
    {
        if erasing != shown {
            println!("still to be erased on {}", erasing.join(", "));
        }
        if no_wait {
            break;
        }
        shown = erasing;
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("Next: tideline backup {collection} --archive ..., for each archive that holds them");
    Ok(())
}

/// Sends the purge again for as long as a backup holds it back. That refusal takes seconds, and comes before any effect.
async fn purge_after_backup(
    node: Client,
    collection: &str,
    request: &PurgeRequest,
) -> Result<PurgeResponse, Failure> {
    let (mut has_waited, mut pauses) = (false, 0..PAUSES_IF_OVERLOADED);
    loop {
        match node.purge_with(collection, request).await {
            Err(Failure::Refused(error))
                if error.code == ErrorCode::Overloaded && error.message.contains(WAIT_FOR_A_BACKUP) => {}
            // Rival purges of the same id make this one late again and again.
            Err(Failure::Refused(error))
                if error.code == ErrorCode::Overloaded && pauses.next().is_some() =>
            {
                tokio::time::sleep(POLL_INTERVAL).await;
                continue;
            }
            outcome => return outcome,
        }
        if !std::mem::replace(&mut has_waited, true) {
            println!("not purged yet: waiting for a backup to catch up");
        }
    }
}

async fn describe(nodes: &Failover, collection: &str) -> Result<CollectionBody> {
    Ok(nodes.with_retries(|node| async move { node.collection(collection).await }).await?)
}

/// Reads a scope as a value of the collection's `cluster_by`.
async fn scope_in(nodes: &Failover, collection: &str, text: String) -> Result<Attribute> {
    let found = describe(nodes, collection).await?;
    let is_keyword = found.cluster_by.is_some_and(|name| found.attributes[&name] == AttributeKind::Keyword);
    Ok(if is_keyword { Attribute::Keyword(text) } else { crate::grant::scope(text) })
}

/// A scope that was typed wrongly has none. A closed collection can't be searched, so the node checks that itself.
async fn require_documents_in(nodes: &Failover, collection: &str, scope: &Attribute) -> Result<()> {
    let request = &SearchRequest { scope: Some(scope.clone()), k: Some(1), ..SearchRequest::default() };
    match nodes.with_retries(|node| async move { node.search_with_receipt(collection, request).await }).await
    {
        Ok(answer) if answer.hits.is_empty() => {
            bail!("no document is in this scope. If that is as you expect, add --allow-absent-values")
        }
        Err(failure) if failure.code() != Some(ErrorCode::Closed) => {
            Err(failure).context("the scope can't be checked, which --allow-absent-values leaves out")
        }
        _ => Ok(()),
    }
}

fn print_documents(preview: &PurgePreview, request: &PurgeRequest) {
    match &request.ids {
        Some(ids) => println!("{} of the {} ids ever had a document", preview.documents, ids.len()),
        None => {
            println!("{} documents of the scope would be purged, deleted ones included", preview.documents)
        }
    }
    if let Some(shared) = preview.shared.as_ref().filter(|shared| !shared.is_empty()) {
        let some = Vec::from_iter(shared.iter().take(SHOWN_IDS).map(|id| format!("{:?}", id.as_str())));
        println!("some also have a version outside it, and need --shared purge or keep: {}", some.join(", "));
    }
}

fn print_losses(preview: &PurgePreview, tense: &str) {
    let spelled = |&SnapshotRange { first, last }: &SnapshotRange| match last {
        Some(last) if last == first => first.to_string(),
        Some(last) => format!("{first} to {last}"),
        None => format!("{first} up to the purge"),
    };
    let ranges: Vec<String> = preview.unsearchable.iter().map(spelled).collect();
    if ranges.is_empty() {
        return println!("no snapshot is affected");
    }
    println!("these snapshots {tense} unsearchable: {}", ranges.join(", "));
    println!("a search in a scope that never had one of the documents is not affected");
    println!("their receipts still rerun, unless they returned, counted or fused one of the documents");
}

pub async fn hold(hold: Hold) -> Result<()> {
    let Hold { collection, label, scope, allow_absent_values, release, connection } = hold;
    let (nodes, collection, label) = (connection.failover()?, &collection, &label);
    if let Some(text) = scope {
        let scope = &scope_in(&nodes, collection, text).await?;
        if !allow_absent_values {
            require_documents_in(&nodes, collection, scope).await?;
        }
        let place = |node: Client| async move { node.hold_scope(collection, label, scope.clone()).await };
        nodes.once(place).await?;
    } else {
        nodes.once(|node| async move { node.set_hold(collection, label, !release).await }).await?;
    }
    let found = describe(&nodes, collection).await?;
    let spelled = |label: &String| match found.hold_scopes.get(label) {
        Some(scope) => format!("{label} (scope {})", serde_json::json!(scope)),
        None => label.clone(),
    };
    match &Vec::from_iter(found.holds.iter().map(spelled))[..] {
        [] => println!("{collection} is under no hold"),
        holds => println!("{collection} is held by: {}", holds.join(", ")),
    }
    Ok(())
}
