//! `tideline export`, which reads all hits of a search page by page and writes them to a file. The
//! file gets its final name only once it holds as many hits as the search counted.

mod later_marks;
mod relatives;

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tempfile::NamedTempFile;
use tideline_api::{Fusion, Included, RrfBody, SearchRequest, SearchResponse};
use tideline_files::{Columns, Writer};
use tideline_model::{AttributeKind, ErrorCode, Schema, Snapshot};

use self::later_marks::Exported;
use super::Remote;
use super::condition::unknown_attribute;
use super::query::{PreparedSearch, QueryArguments};
use crate::connection::ConnectionArguments;
use crate::table::{print_json, progress_bar};

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name
    collection: String,
    #[command(flatten)]
    query: QueryArguments,
    /// The file to write, whose name must end in .dat, .csv, .jsonl or .parquet. The receipts go to
    /// FILE.receipts.jsonl
    #[arg(short, long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    content: Content,
    // Gains: whole families, whatever their marks; there is nothing to measure. Off because it can hand over
    // a privileged relative. Turn it on if you have decided to produce those too. See journal/productions.md.
    /// With --families: also export relatives that are marked as privileged, or that a --where excludes
    #[arg(long, requires = "by")]
    all_relatives: bool,
    // Gains: an old export comes out as it did then; there is nothing to measure. Off because it can hand
    // over what has since been marked. Turn it on only to make such an export again. See
    // journal/bug-b10-marked-since-the-search.md.
    /// Also export documents that have been marked as privileged, or have come under a --withhold, since the
    /// snapshot that is exported
    #[arg(long)]
    ignore_later_marks: bool,
    /// Export only the best N hits
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// How many hits to request at a time
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    page_size: u32,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

/// What the file says about each document.
#[derive(clap::Args)]
struct Content {
    /// Export only these attributes, in this order
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    attributes: Option<Vec<String>>,
    /// Export all attributes but these, such as the reviewers' tags
    #[arg(long, value_name = "NAMES", value_delimiter = ',', conflicts_with = "attributes")]
    omit: Vec<String>,
    /// Leave out the documents' text
    #[arg(long)]
    no_text: bool,
}

impl Content {
    /// The attributes to export. A misspelt name is an error, because ignoring one in `--omit`
    /// would export the attribute that was meant.
    fn attributes(&self, schema: &Schema) -> Result<Vec<(String, AttributeKind)>> {
        let with_kind = |name: &String| match schema.attributes.get(name) {
            Some(&kind) => Ok((name.clone(), kind)),
            None => Err(unknown_attribute(name, schema)),
        };
        self.omit.iter().try_for_each(|name| with_kind(name).map(drop)).context("--omit")?;
        let Some(names) = &self.attributes else {
            return schema
                .attributes
                .keys()
                .filter(|name| !self.omit.contains(name))
                .map(with_kind)
                .collect();
        };
        let is_repeated = names.iter().enumerate().any(|(at, name)| names[..at].contains(name));
        ensure!(!is_repeated, "--attributes names an attribute twice");
        names.iter().map(with_kind).collect::<Result<_>>().context("--attributes")
    }
}

const SORT_IN_RECEIPTS: &str = "nothing was exported, because the receipt of each later page would hold a value of the \
    omitted attribute. Sort by another, or give a --page-size that takes all matches at once";

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments {
        collection,
        query,
        output,
        content,
        all_relatives,
        ignore_later_marks,
        limit,
        page_size,
        json,
        connection,
    } = arguments;
    let remote = Remote::open(&connection, &collection).await?;
    let attributes = content.attributes(&remote.schema)?;
    let unwanted =
        if all_relatives { Vec::new() } else { relatives::unwanted(&query.scope.conditions, &remote.schema) };
    let withheld = query.families.withheld(&remote.schema)?;
    let PreparedSearch { mut request, before_families } = query.prepare(&remote).await?;
    let relatives = match before_families {
        Some(found) => relatives::check(&remote, &mut request, found, &unwanted).await?,
        None => 0,
    };
    let is_ranked = request.text.is_some() || request.vector.is_some();
    let columns = Columns { attributes, text: !content.no_text, is_ranked };
    request.include =
        [Included::Attributes].into_iter().chain(columns.text.then_some(Included::Text)).collect();
    let sorted_by = request.sort.as_ref().and_then(|sort| sort.by.as_ref());
    let hides_sort = sorted_by.is_some_and(|by| columns.attributes.iter().all(|(name, _)| name != by));
    let scope = request.scope.clone();
    let pages = Pages { page_size: page_size.min(largest_k(&request)), remote, request };

    let receipts_path = output.with_added_extension("receipts.jsonl");
    let draft = draft_of(&output)?;
    let mut receipts = draft_of(&receipts_path)?;
    let mut writer = Writer::new(draft.reopen()?, &output, columns)?;
    let mut documents = BTreeSet::new();
    let keep = |page: &mut SearchResponse| {
        // A hit's `sort` is the value of an attribute, so it is left out if that is.
        if hides_sort {
            ensure!(documents.is_empty(), SORT_IN_RECEIPTS);
            page.hits.iter_mut().for_each(|hit| hit.sort = None);
        }
        documents.extend(page.hits.iter().map(|hit| hit.id.clone()));
        writer.append(&page.hits)?;
        Ok(writeln!(receipts, "{}", serde_json::to_string(&page.receipt)?)?)
    };
    let Summary { snapshot, count, hits } =
        unless_stopped(pages.read(limit.unwrap_or(u64::MAX), keep)).await?;
    if !ignore_later_marks {
        let exported = Exported { documents, scope, snapshot: Snapshot(snapshot) };
        let check = async {
            later_marks::check(&Remote::open(&connection, &collection).await?, &exported, withheld).await
        };
        unless_stopped(check).await?;
    }
    writer.finish()?;
    receipts.as_file().sync_all()?;
    receipts.persist(&receipts_path)?;
    draft.persist(&output)?;
    tideline_launcher::sync_name(&output)?;

    if json {
        let summary = json!({"snapshot": snapshot, "count": count, "hits": hits, "relatives": relatives, "receipts": receipts_path});
        return Ok(print_json(&summary)?);
    }
    println!("Exported {hits} of {count} matches at snapshot {snapshot} to {}", output.display());
    if relatives > 0 {
        println!("Matches that only --families brought in: {relatives}");
    }
    println!("The receipts are in {}", receipts_path.display());
    Ok(())
}

async fn unless_stopped<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        outcome = work => outcome,
        () = tideline_cli::stop_signal()? => anyhow::bail!("interrupted; nothing was exported"),
    }
}

/// Creates a temporary file beside `path`. Only its owner can read it, and it is deleted unless it
/// is persisted.
fn draft_of(path: &Path) -> Result<NamedTempFile> {
    let folder = path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."));
    let draft = NamedTempFile::with_suffix_in(".partial", folder);
    draft.with_context(|| format!("can't write {}", path.display()))
}

/// The largest page that can be requested. Under rank fusion `k` may not exceed the window, and
/// widening the window would change the ranking.
fn largest_k(request: &SearchRequest) -> u32 {
    match request.fusion.unwrap_or(Fusion::Rrf(RrfBody::default())) {
        Fusion::Rrf(rrf) if request.text.is_some() && request.vector.is_some() => rrf.window,
        _ => u32::MAX,
    }
}

struct Pages {
    remote: Remote,
    request: SearchRequest,
    page_size: u32,
}

struct Summary {
    snapshot: u64,
    count: u64,
    hits: u64,
}

impl Pages {
    async fn read(
        mut self,
        limit: u64,
        mut keep: impl FnMut(&mut SearchResponse) -> Result<()>,
    ) -> Result<Summary> {
        let mut page = self.next(limit).await?;
        let snapshot = page.snapshot;
        let count = page.count.context("the answer has no count")?;
        self.request.snapshot = Some(snapshot);
        self.request.count = false;
        let wanted = count.min(limit);
        let mut hits = 0;
        let bar = progress_bar(wanted);
        loop {
            let after = page.hits.last().map(|last| last.after());
            keep(&mut page)?;
            hits += page.hits.len() as u64;
            bar.set_position(hits);
            bar.set_message(format!("{hits} hits"));
            let Some(after) = after.filter(|_| hits < wanted) else { break };
            self.request.after = Some(after);
            page = self.next(limit - hits).await?;
        }
        bar.finish_and_clear();
        ensure!(hits == wanted, "the pages hold {hits} hits, but snapshot {snapshot} has {wanted}");
        Ok(Summary { snapshot: snapshot.0, count, hits })
    }

    async fn next(&mut self, most: u64) -> Result<SearchResponse> {
        loop {
            self.request.k = Some(most.min(self.page_size.into()) as u32);
            match self.remote.search(&self.request).await {
                Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && self.page_size > 1 => {
                    self.page_size /= 2
                }
                outcome => return Ok(outcome?),
            }
        }
    }
}
