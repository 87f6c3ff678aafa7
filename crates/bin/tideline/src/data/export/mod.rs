//! `tideline export`, which reads all hits of a search page by page and writes them to a file. The
//! file gets its final name only once it holds as many hits as the search counted.

mod clearance;
mod content;
mod relatives;
mod signed_list;

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tempfile::NamedTempFile;
use tideline_api::{Attribute, ProductionRequest, SearchRequest, SearchResponse, VectorEncoding};
use tideline_files::{Columns, Writer};
use tideline_model::{DocId, ErrorCode, Search, Snapshot};

use self::clearance::{Clearance, Orphans};
use self::content::{Chosen, Content};
use super::Remote;
use super::condition::all_of;
use super::families::Withholder;
use super::objections::WaiverArguments;
use super::query::{PreparedSearch, QueryArguments};
use super::values::Absent;
use super::window::Cut;
use crate::connection::ConnectionArguments;
use crate::receipts::{KINDS, SIGNED_LIST, require_room_for_receipts, sha256_of_file};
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
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
struct Options {
    #[command(flatten)]
    waivers: WaiverArguments,
    // Gains: whole families, whatever their marks; there is nothing to measure. Off because it can hand over
    // a privileged relative. Turn it on if you have decided to produce those too. See journal/productions.md.
    /// With --families: also export relatives that are marked as privileged, or that a --where excludes
    #[arg(long, requires = "by")]
    all_relatives: bool,
    // Gains: an old export comes out as it did then; there is nothing to measure. Off because it can hand
    // over what has since been marked. Turn it on only to make such an export again. See
    // journal/bugs/import-and-export/bug-b10-marked-since-the-search.md.
    /// Also export documents that have been marked as privileged, or have come under a --withhold, since the
    /// snapshot that is exported
    #[arg(long)]
    ignore_later_marks: bool,
    // Gains: a reviewer with a filter can export documents that have families; there is nothing to measure. Off because
    // the filter may hide a privileged relative. Turn it on for a file that stays with you. See journal/one-judge.md.
    /// With a key that has a filter: export documents although their hidden relatives can't be checked
    #[arg(long)]
    ignore_hidden_relatives: bool,
    // Gains: a confined key can export an old snapshot beside reviewers; there is nothing to measure. Off because the key
    // can't learn whether a match is then missing. Turn it on if what it may still see is enough. See
    // journal/second-snapshot.md.
    /// With --snapshot: leave out the documents that have been hidden from this key since, instead of refusing
    #[arg(long)]
    skip_hidden: bool,
    /// Write the receipts to this file, and not beside the export. A ranked export that keeps documents back needs this,
    /// since its receipts tell of them
    #[arg(long, value_name = "FILE")]
    receipts: Option<PathBuf>,
    /// Export only the best N hits
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    limit: Option<u64>,
    /// How many hits to request at a time
    #[arg(long, value_name = "N", default_value_t = 10_000)]
    page_size: u32,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
}

const HIDDEN_SINCE: &str = "nothing was exported, because some of the matches have been hidden from this key meanwhile. Export again";
const RECEIPTS: &str = "receipts.jsonl";
const SORT_IN_RECEIPTS: &str = "nothing was exported, because the receipt of each later page would hold a value of the \
    omitted attribute. Sort by another, or give a --page-size that takes all matches at once";

pub async fn run(
    Arguments { collection, query, output, content, options, connection }: Arguments,
) -> Result<()> {
    let receipts = options.receipts.clone().unwrap_or_else(|| output.with_added_extension(RECEIPTS));
    check_names(&output, options.receipts.as_deref())?;
    let remote = Remote::open(&connection, &collection).await?;
    let Chosen { attributes, unnamed } = content.choose(&remote.schema)?;
    let excluding =
        if options.all_relatives { Vec::new() } else { query.scope.conditions(&remote.schema)? };
    // A file with all of the reviewers' work is not for the other side, and shows those values itself.
    let shown = Vec::from_iter(attributes.iter().filter(|_| content.all_attributes).map(|it| it.0.clone()));
    let clearance = Clearance::new(&remote, &query, &options, &shown)?;
    let (has_families, example) = (query.families.by.is_some(), query.like.clone().map(DocId::from));
    let may_skip = options.skip_hidden || query.scope.snapshot.is_none();
    let PreparedSearch { mut request, before_families } =
        query.prepare(&remote, Absent::Refuse, Withholder::Objections).await?;
    let is_ranked = request.text.is_some() || request.vector.is_some();
    if is_ranked && options.receipts.is_none() {
        clearance.check_receipts(&request).await?;
    }
    let columns = content.columns(attributes, is_ranked);
    let (own_hits, mut for_removed) = (before_families.as_ref().filter(|_| options.all_relatives), None);
    loop {
        let relatives = match before_families.clone() {
            Some(found) => relatives::check(&remote, &mut request, found, &excluding).await?,
            None => 0,
        };
        let cut = Cut::of(&remote, &mut request).await?;
        cut.iter().try_for_each(|cut| check_window(cut, &request, options.limit))?;
        let pages = Pages::new(&remote, &request, &content, options.page_size, may_skip);
        let begin = || Draft::new(&output, &receipts, columns.clone(), &request);
        let (draft, totals) = draft_all(pages, begin, options.limit, has_families).await?;

        let orphans =
            unless_stopped(clearance.check(&request, (&draft.ids, totals.snapshot), own_hits)).await?;
        if let Some(Orphans { filter, member }) = orphans {
            request.filter = all_of(request.filter.take().into_iter().chain([filter]).collect());
            (request.snapshot, for_removed) = (Some(totals.snapshot), Some(member));
            continue;
        }
        if options.receipts.is_none() && example.as_ref().is_some_and(|id| !draft.ids.contains(id)) {
            return clearance.refuse_receipts();
        }
        let signed_list =
            unless_stopped(draft.persist(&remote, &receipts, request.scope, totals.snapshot)).await?;
        return Summary { totals, cut, relatives, for_removed, unnamed, output, receipts, signed_list }
            .print(options.json);
    }
}

/// The files get their names one after another at the end, so whatever would stop one of them must stop the export first.
fn check_names(output: &Path, receipts: Option<&Path>) -> Result<()> {
    let own =
        [output.to_owned(), output.with_added_extension(SIGNED_LIST), output.with_added_extension(KINDS)];
    let beside = output.with_added_extension(RECEIPTS);
    for path in own.iter().chain([&beside]).map(PathBuf::as_path).chain(receipts) {
        let is_folder = path.is_dir() || path.as_os_str().as_encoded_bytes().ends_with(b"/");
        ensure!(!is_folder, "{} is a folder, where the export would write a file", path.display());
    }
    let Some(receipts) = receipts else { return Ok(()) };
    let place = |path: &Path| Some(folder_of(path).canonicalize().ok()?.join(path.file_name()?));
    let is_own = own.iter().any(|it| place(it).is_some() && place(it) == place(receipts));
    ensure!(!is_own, "--receipts: it must be another file than the export and its signed list");
    require_room_for_receipts(receipts).context("--receipts")
}

/// Reads all pages into a draft.
async fn draft_all<'a>(
    mut pages: Pages<'_>,
    begin: impl Fn() -> Result<Draft<'a>>,
    limit: Option<u64>,
    has_families: bool,
) -> Result<(Draft<'a>, Totals)> {
    loop {
        let mut draft = begin()?;
        match unless_stopped(pages.clone().read(limit.unwrap_or(u64::MAX), |page| draft.append(page))).await {
            // A colleague's mark can change the families between two pages, so they are read again as a single page.
            Err(error) if has_families && is_due_to_a_mark(&error) && pages.page_size < Search::MAX_K => {
                pages.page_size = Search::MAX_K
            }
            outcome => return Ok((draft, outcome?)),
        }
    }
}

fn is_due_to_a_mark(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(tideline_client::Failure::code) == Some(ErrorCode::Forbidden)
        || error.downcast_ref() == Some(&HIDDEN_SINCE)
}

/// An export's two files, under temporary names.
struct Draft<'a> {
    output: &'a Path,
    file: NamedTempFile,
    writer: Writer,
    receipts: NamedTempFile,
    /// Whether the hits are sorted by an attribute that is left out.
    hides_sort: bool,
    has_page: bool,
    has_text: bool,
    ids: Vec<DocId>,
}

impl<'a> Draft<'a> {
    fn new(output: &'a Path, receipts: &Path, columns: Columns, request: &SearchRequest) -> Result<Self> {
        let sorted_by = request.sort.as_ref().and_then(|sort| sort.by.as_ref());
        let hides_sort = sorted_by.is_some_and(|by| columns.attributes.iter().all(|(name, _)| name != by));
        let (file, receipts) = (draft_of(output)?, draft_of(receipts)?);
        let has_text = columns.text;
        let writer = Writer::new(file.reopen()?, output, columns)?;
        Ok(Self { output, file, writer, receipts, hides_sort, has_page: false, has_text, ids: Vec::new() })
    }

    fn append(&mut self, page: &mut SearchResponse) -> Result<()> {
        // A hit's `sort` is the value of an attribute, so it is left out if that is.
        if self.hides_sort {
            ensure!(!self.has_page, SORT_IN_RECEIPTS);
            page.hits.iter_mut().for_each(|hit| hit.sort = None);
        }
        self.has_page = true;
        self.ids.extend(page.hits.iter().map(|hit| hit.id.clone()));
        self.writer.append(&page.hits)?;
        Ok(writeln!(self.receipts, "{}", serde_json::to_string(&page.receipt)?)?)
    }

    /// Has the list of its documents signed, and gives all files their names. Returns that of the list.
    async fn persist(
        self,
        remote: &Remote,
        receipts_path: &Path,
        scope: Option<Attribute>,
        snapshot: Snapshot,
    ) -> Result<PathBuf> {
        let list_path = self.output.with_added_extension(SIGNED_LIST);
        let like_lists = self.writer.like_lists().clone();
        let (written, list) = (self.writer.close()?, draft_of(self.output)?);
        let file = Some(sha256_of_file(self.file.path())?.to_string());
        let whole = ProductionRequest {
            snapshot,
            scope,
            ids: self.ids,
            has_text: self.has_text,
            previous: None,
            file,
        };
        signed_list::write(remote, whole, &list)
            .await
            .context("nothing was exported, because its list was not signed")?;
        written.persist()?;
        list.persist(&list_path)?.sync_all()?;
        // Those of an earlier export would be handed over as this one's.
        for beside in
            [RECEIPTS, KINDS].map(|it| self.output.with_added_extension(it)).iter().filter(|it| it.exists())
        {
            std::fs::remove_file(beside).with_context(|| format!("can't remove {}", beside.display()))?;
        }
        if !like_lists.is_empty() {
            let kinds = draft_of(self.output)?;
            serde_json::to_writer(&kinds, &like_lists)?;
            kinds.persist(self.output.with_added_extension(KINDS))?.sync_all()?;
        }
        self.receipts.as_file().sync_all()?;
        self.receipts.persist(receipts_path)?;
        tideline_launcher::sync_name(receipts_path)?;
        self.file.persist(self.output)?;
        tideline_launcher::sync_name(self.output)?;
        Ok(list_path)
    }
}

struct Summary {
    totals: Totals,
    cut: Option<Cut>,
    relatives: u64,
    /// A removed document for whose sake relatives were withheld.
    for_removed: Option<DocId>,
    unnamed: Vec<String>,
    output: PathBuf,
    receipts: PathBuf,
    signed_list: PathBuf,
}

impl Summary {
    fn print(self, as_json: bool) -> Result<()> {
        let Self {
            totals: Totals { snapshot, hidden_as_of, count, hits },
            cut,
            relatives,
            for_removed,
            unnamed,
            output,
            receipts,
            signed_list,
        } = self;
        let count = cut.as_ref().map_or(count, |cut| cut.matches);
        if as_json {
            return Ok(print_json(&json!({
                "snapshot": snapshot, "count": count, "hits": hits, "relatives": relatives, "receipts": receipts,
                "signed_list": signed_list, "attributes_left_out": unnamed, "cut_by_window": cut.map(|cut| cut.window),
                "hidden_as_of": hidden_as_of, "withheld_for_removed": for_removed,
            }))?);
        }
        println!("Exported {hits} of {count} matches at snapshot {snapshot} to {}", output.display());
        cut.inspect(|cut| println!("Note that {cut}"));
        if let Some(as_of) = hidden_as_of {
            println!(
                "Documents that had been hidden from this key by snapshot {as_of} are neither exported nor counted"
            );
        }
        if !unnamed.is_empty() {
            println!(
                "Left out, since they may be the reviewers' work: {}. See --attributes",
                unnamed.join(", ")
            );
        }
        if relatives > 0 {
            println!("Matches that only --families brought in: {relatives}");
        }
        if let Some(id) = for_removed {
            println!(
                "Also withheld: the relatives of a document that no search finds in their family, such as {id}. If it was deleted, \
                 replaced or purged, they are withheld unless you name it in --released"
            );
        }
        println!("The receipts are in {}", receipts.display());
        println!("The signed list is in {}", signed_list.display());
        Ok(())
    }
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
    let draft = NamedTempFile::with_suffix_in(".partial", folder_of(path));
    draft.with_context(|| format!("can't write {}", path.display()))
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// Fails if rank fusion would leave out matches that the user has asked for. Naming the fusion asks for its window.
fn check_window(cut: &Cut, request: &SearchRequest, limit: Option<u64>) -> Result<()> {
    ensure!(
        request.fusion.is_some() || limit.is_some_and(|limit| limit <= cut.fused),
        "nothing was exported, because {cut}.\n\
         Choose one:\n  \
         --fusion '{{\"sum\": {{\"text\": 1, \"vector\": 5}}}}' ranks and exports all {}\n  \
         --match with the words, in place of the ranking by them, exports the documents that have them\n  \
         --limit {} exports those in the window",
        cut.matches,
        cut.fused
    );
    Ok(())
}

#[derive(Clone)]
struct Pages<'a> {
    remote: &'a Remote,
    request: SearchRequest,
    page_size: u32,
    /// Whether the first page, and so the count, may leave out what has been hidden since the snapshot.
    may_skip: bool,
}

struct Totals {
    snapshot: Snapshot,
    /// The first page's second snapshot, if it has one.
    hidden_as_of: Option<Snapshot>,
    count: u64,
    hits: u64,
}

impl<'a> Pages<'a> {
    fn new(
        remote: &'a Remote,
        search: &SearchRequest,
        content: &Content,
        page_size: u32,
        may_skip: bool,
    ) -> Self {
        let vector_encoding = content.with_vectors.then_some(VectorEncoding::Base64);
        let request = SearchRequest { include: content.included(), vector_encoding, ..search.clone() };
        // Under rank fusion `k` may not exceed the window, and widening the window would change the ranking.
        Self {
            page_size: page_size.min(request.fusion_window().unwrap_or(u32::MAX)),
            remote,
            request,
            may_skip,
        }
    }

    async fn read(
        mut self,
        limit: u64,
        mut keep: impl FnMut(&mut SearchResponse) -> Result<()>,
    ) -> Result<Totals> {
        let mut page = self.next(limit).await?;
        let hidden_as_of = page.receipt.hidden.as_ref().map(|hidden| hidden.as_of);
        // Only a count of the whole snapshot can show that no match is missing from the export.
        ensure!(
            self.may_skip || hidden_as_of.is_none(),
            "snapshot {} shows a document that has since been hidden from this key. Export the newest, or add \
             --skip-hidden to export this one without such documents",
            page.snapshot
        );
        let snapshot = page.snapshot;
        let count = page.count.context("the answer has no count")?;
        self.request.snapshot = Some(snapshot);
        self.request.count = false;
        self.request.fingerprint = page.fingerprint.clone();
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
        // The fingerprint of `collapse` has shown that no match is hidden.
        let is_whole = self.request.collapse.is_some() && self.request.fingerprint.is_some();
        ensure!(hits == wanted || is_whole || page.receipt.hidden.is_none(), HIDDEN_SINCE);
        // Under a limit, another match moves up for each one that is hidden between two pages.
        if wanted < count && self.request.after.is_some() && page.receipt.hidden.is_some() {
            self.request = SearchRequest { after: None, count: true, ..self.request };
            ensure!(self.next(1).await?.count == Some(count), HIDDEN_SINCE);
        }
        // The count is of documents, so only an empty page shows where the groups end.
        let has_all_groups = self.request.collapse.is_some() && (1..wanted).contains(&hits);
        ensure!(
            hits == wanted || has_all_groups,
            "the pages hold {hits} hits, but snapshot {snapshot} has {wanted}"
        );
        Ok(Totals { snapshot, hidden_as_of, count, hits })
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
