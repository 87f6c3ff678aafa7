//! `tideline search`, which prints the best hits and any facets as tables.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use tideline_api::{
    Attribute, BucketBody, Excerpt, FacetBody, HitBody, Included, SearchRequest, SearchResponse, UniqueMap,
};
use tideline_model::{AttributeKind, Period, Schema};

use super::Remote;
use super::batch::{self, Line};
use super::collection::spelled;
use super::condition::shown;
use super::families::Withholder;
use super::query::QueryArguments;
use super::several::Several;
use super::values::Absent;
use super::window::Cut;
use crate::connection::ConnectionArguments;
use crate::table::{print_json, print_table};

const SUBJECT: &str = "subject";
const DEFAULT_TOP: u32 = 10;
const EXCERPT_CHARS: usize = 80;
const BYTES_BEFORE_HIGHLIGHT: usize = 25;

#[derive(clap::Args)]
pub struct Arguments {
    /// The collection's name. To search several as one, put commas between their names. A final * stands for all
    /// with that beginning, as in 'acme,bolt-*'
    collection: String,
    /// Leave out those of several collections that are closed, and name them, instead of failing
    #[arg(long)]
    open_only: bool,
    #[command(flatten)]
    query: QueryArguments,
    /// How many hits to show
    #[arg(short, default_value_t = 10)]
    k: u32,
    /// Run each line of this file as a search, all at one snapshot. A line is words, a Boolean search, or a search
    /// in the API's JSON. The other flags apply to all
    #[arg(long, value_name = "FILE", conflicts_with_all = ["text", "by"])]
    batch: Option<PathBuf>,
    /// Count all matches by an attribute, such as custodian, custodian:50 or sent:year
    #[arg(long = "facet", value_name = "ATTRIBUTE[:HOW]")]
    facets: Vec<String>,
    /// Save the receipt, for `tideline rerun`
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Print the API's JSON instead of a table. For a batch that is one answer on each line
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run(
    Arguments { collection, open_only, query, k, batch, facets, receipt, json, connection }: Arguments,
) -> Result<()> {
    let remote = match Several::parse(&collection, open_only) {
        Some(several) => several.open(&connection).await?,
        None => Remote::open(&connection, &collection).await?,
    };
    let facets = UniqueMap(facets.iter().map(|text| facet(text, &remote.schema)).collect::<Result<_>>()?);
    let (encoding, syntax) = (query.scope.encoding.clone(), query.scope.syntax());
    let mut request = query.prepare(&remote, Absent::Tell, Withholder::Filter).await?.request;
    let cut = Cut::of(&remote, &mut request).await?;
    cut.as_ref().inspect(|cut| eprintln!("note: {cut}"));
    let mut request = SearchRequest { k: Some(k), facets, ..request };
    if let Some(path) = batch {
        remote.require_one("--batch")?;
        let mut lines =
            batch::read(&path, encoding.as_deref(), syntax.into(), remote.schema.token_rule, &request)?;
        for line in lines.iter_mut().filter(|_| !json) {
            include_for_table(&mut line.request, &remote.schema);
        }
        let answers = batch::run(&remote, &lines, request.snapshot).await?;
        save_receipts(receipt, &answers)?;
        return print_batch(&lines, &answers, json);
    }
    if json {
        request.include = vec![Included::Text, Included::Attributes, Included::Highlights];
        request.include.extend(request.vector.is_some().then_some(Included::Passage));
    } else {
        include_for_table(&mut request, &remote.schema);
        // Naming the subject would refuse collections that differ in its type.
        if request.attributes.take_if(|_| remote.several.is_some()).is_some() {
            request.include.push(Included::Attributes);
        }
    }
    let answer = remote.search(&request).await?;
    if !answer.left_out.is_empty() {
        eprintln!("note: left out because they are closed: {}", answer.left_out.join(", "));
    }
    save_receipts(receipt, std::slice::from_ref(&answer))?;
    if json { Ok(print_json(&answer)?) } else { print_answer(&answer, cut.map(|cut| cut.matches)) }
}

/// Asks for all that [`line_of`] may show.
fn include_for_table(request: &mut SearchRequest, schema: &Schema) {
    let has_vector = request.vector.is_some() || request.sentence.is_some();
    request.include =
        [Included::Excerpt].into_iter().chain(has_vector.then_some(Included::Passage)).collect();
    request.attributes = schema.attributes.contains_key(SUBJECT).then(|| vec![SUBJECT.to_owned()]);
}

fn save_receipts(path: Option<PathBuf>, answers: &[SearchResponse]) -> Result<()> {
    path.map_or(Ok(()), |path| crate::receipts::save_receipts(&path, answers.iter().map(|it| &it.receipt)))
}

fn print_batch(lines: &[Line], answers: &[SearchResponse], as_json: bool) -> Result<()> {
    let mut output = std::io::stdout();
    for (Line { number, request }, answer) in lines.iter().zip(answers) {
        if let Some(window) = request.fusion_window().filter(|&window| answer.count >= Some(window.into())) {
            eprintln!(
                "note: in line {number}, rank fusion counts only the best {window} by words and by vector"
            );
        }
        if as_json {
            writeln!(output, "{}", serde_json::to_string(answer)?)?;
        } else {
            writeln!(output, "\nLine {number}")?;
            print_answer(answer, None)?;
        }
    }
    Ok(())
}

/// `matches` replaces the answer's count, if that leaves some out.
fn print_answer(answer: &SearchResponse, matches: Option<u64>) -> Result<()> {
    let row = |(hit, rank): (&HitBody, u32)| {
        let order = match &hit.sort {
            Some(value) => value.as_ref().map(shown).unwrap_or_default(),
            None => format!("{:.5}", hit.score),
        };
        let id = hit.collection.as_ref().map_or_else(|| hit.id.to_string(), |it| format!("{it}/{}", hit.id));
        [rank.to_string(), id, order, line_of(hit)]
    };
    let order = if answer.hits.iter().any(|hit| hit.sort.is_some()) { "SORT" } else { "SCORE" };
    print_table(["RANK", "ID", order, "TEXT"], answer.hits.iter().zip(1..).map(row))?;
    for (name, buckets) in &answer.facets {
        println!();
        let row = |bucket: &BucketBody| [shown(&bucket.value), bucket.count.to_string()];
        print_table([&name.to_uppercase(), "COUNT"], buckets.iter().map(row))?;
    }
    let matches = matches.or(answer.count).context("the answer has no count")?;
    eprintln!("{} of {matches} matches at snapshot {}", answer.hits.len(), answer.snapshot);
    Ok(())
}

/// Parses a `--facet`. By default a date is counted by month, and any other attribute by its most
/// frequent values.
fn facet(text: &str, schema: &Schema) -> Result<(String, FacetBody)> {
    let split = text.rsplit_once(':').filter(|_| !schema.attributes.contains_key(text));
    let facet = match (split, schema.attributes.get(text)) {
        (None, Some(AttributeKind::Date)) => FacetBody::Per(Period::Month),
        (None, _) => FacetBody::Top(DEFAULT_TOP),
        (Some((_, how)), _) => {
            let facet = how.parse().map(FacetBody::Top).or_else(|_| spelled(how).map(FacetBody::Per));
            facet.ok().with_context(|| format!("--facet {text}: expected a number, year, month or day"))?
        }
    };
    Ok((split.map_or(text, |(name, _)| name).to_owned(), facet))
}

/// One line of a hit's text, from around its first match. If no word matched, as in a search by
/// meaning, it shows the best passage. Without one it shows the subject, which
/// says more than the headers that a mail begins with.
fn line_of(hit: &HitBody) -> String {
    let Some(Excerpt { start, parts, .. }) = &hit.excerpt else { return String::new() };
    let text = parts.concat();
    let [before, _, ..] = &parts[..] else {
        return match &hit.passage {
            Some(passage) => line_from(&passage.text, passage.index > 0),
            None => line_from(subject(hit).unwrap_or(&text), false),
        };
    };
    let skipped = match before.floor_char_boundary(before.len().saturating_sub(BYTES_BEFORE_HIGHLIGHT)) {
        0 => 0,
        skipped => skipped + before[skipped..].find(' ').unwrap_or(0),
    };
    line_from(&text[skipped..], start + skipped > 0)
}

fn subject(hit: &HitBody) -> Option<&str> {
    match hit.attributes.as_ref()?.get(SUBJECT)? {
        Attribute::Keyword(subject) if !subject.trim().is_empty() => Some(subject),
        _ => None,
    }
}

fn line_from(text: &str, follows_more: bool) -> String {
    let words = text.split_whitespace().flat_map(|word| std::iter::once(' ').chain(word.chars()));
    let mut rest = words.skip(1);
    let line: String = rest.by_ref().take(EXCERPT_CHARS).collect();
    let ellipsis = |is_cut| if is_cut { "..." } else { "" };
    format!("{}{line}{}", ellipsis(follows_more), ellipsis(rest.next().is_some()))
}
