//! `tideline demo`, the first thing that a newcomer runs. It starts a cluster, loads a sample case,
//! and shows that the answers are exact.

mod load;
mod toy_model;

use std::path::PathBuf;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Result, ensure};
use tideline_cli::stop_signal;
use tideline_client::{Client, CollectionSettings, SearchOptions, retry};
use tideline_corpus::litigation;
use tideline_launcher::LocalCluster;
use tideline_model::{
    Answer, Change, Document, Filter, Match, Query, Ranking, Rrf, Search, Snapshot, TextQuery, Value, Write,
};
use tideline_reference::History;

use crate::cluster::up::supervise;
use crate::connection::DEFAULT_PORT;

const NODES: usize = 3;
const SHARDS: u32 = 12;
const COLLECTION: &str = "cases";
const K: u32 = 200;
const HITS_SHOWN: usize = 3;
const EXCERPT_CHARACTERS: usize = 100;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many emails and memos to load
    #[arg(long, default_value_t = 50_000)]
    documents: u64,
    /// Exit after the searches, instead of leaving the cluster running
    #[arg(long)]
    exit: bool,
}

pub async fn run(Arguments { documents, exit }: Arguments) -> Result<()> {
    let mut stop = pin!(stop_signal()?);
    let folder = tempfile::tempdir()?;
    let cluster = tokio::select! {
        cluster = show(folder.path().to_owned(), documents) => cluster?,
        () = &mut stop => return Ok(()),
    };
    if exit {
        cluster.stop().await;
        return Ok(());
    }
    suggest(&cluster)?;
    supervise(cluster, stop).await
}

fn suggest(cluster: &LocalCluster) -> Result<()> {
    let url = &cluster.nodes()[0].url;
    let last = &cluster.nodes()[NODES - 1];
    let program = std::env::current_exe()?;
    let programs = program.parent().unwrap_or(&program).display();
    println!("\nThe console is at {url}. Or try this, in another terminal:\n");
    println!("  export PATH=\"{programs}:$PATH\" TIDELINE_URL={url}");
    println!("  tideline search {COLLECTION} 'dead fish' --where privileged=false");
    println!("  tideline search {COLLECTION} --meaning 'dumping toxic waste'");
    println!("\nThen `kill -9 {}` (node {}) and ask again: the answer is the same.", last.pid, last.name);
    println!("The cluster stays up until Ctrl-C, and its data is then deleted.");
    Ok(())
}

async fn show(folder: PathBuf, documents: u64) -> Result<LocalCluster> {
    println!("Starting {NODES} nodes in {}", folder.display());
    let model = format!("--embeddings={}={}", litigation::MODEL, toy_model::start().await?);
    let cluster =
        LocalCluster::found_on(&std::env::current_exe()?, &[&model], &folder, NODES, DEFAULT_PORT).await?;
    for node in cluster.nodes() {
        println!("  {}  {}  pid {}", node.name, node.url, node.pid);
    }
    let reference = tokio::task::spawn_blocking(move || reference(documents));
    let clients = cluster.clients();
    let settings = CollectionSettings::new(litigation::schema(), Some(SHARDS), Some(NODES as u32));
    retry(
        |_| clients[0].create_collection(COLLECTION, &settings),
        |failures, _| failures < load::MAX_RETRIES,
    )
    .await?;
    let started = Instant::now();
    load::load(&clients, COLLECTION, documents).await?;
    let took = started.elapsed();
    println!("Loaded {documents} emails and memos of an invented company into {SHARDS} shards in {took:.1?}");
    println!(
        "Its embeddings come from a stand-in, not from a language model: a short list of words that mean \
         much the same.\nThat is enough for this case. For your own documents, see docs/guides/search-by-meaning.md."
    );
    let reference = reference.await??;
    for ((title, search), client) in searches()?.into_iter().zip(clients) {
        println!("\n{title}");
        show_search(&client, search, &reference).await?;
    }
    Ok(cluster)
}

/// The reference's copy of the corpus, as a single write. Nothing is written after the load, so it
/// is right for every snapshot that the demo searches.
fn reference(documents: u64) -> Result<History> {
    let changes = (0..documents).map(|number| Change::Upsert(litigation::document(number))).collect();
    let mut history = History::new(litigation::schema().token_rule);
    history.apply(Snapshot(0), &litigation::schema().validate_write(Write::new(changes))?);
    Ok(history)
}

fn searches() -> Result<[(String, Search); 3]> {
    let words = "price fixing";
    let meaning = "dumping toxic waste";
    let both = "secret deal with a competitor on a bid";
    let expression = "(bid W/5 rig*) OR \"shook hands\"";
    let hybrid = Query::Rrf(Rrf {
        text: TextQuery::new(both),
        vector: litigation::embed(both),
        window: K,
        constant: Rrf::DEFAULT_CONSTANT,
    });
    let matter =
        Filter::In { attribute: "matter".into(), values: [Value::Keyword("antitrust".into())].into() };
    let filter = Some(Filter::And(vec![matter, Filter::Match(Match::parse(expression)?)]));
    Ok([
        (format!("By keywords: {words}"), Search::top(K, Ranking::Text(TextQuery::new(words)))),
        (format!("By meaning: {meaning}"), Search::top(K, Ranking::Vector(litigation::embed(meaning)))),
        (
            format!("By both: {both}; in one matter, matching {expression}"),
            Search { filter, ..Search::top(K, hybrid) },
        ),
    ])
}

async fn show_search(client: &Client, mut search: Search, reference: &History) -> Result<()> {
    // The search counts its matches, because only then do shards know what they would have sent
    // without a cutoff.
    search.include.text = true;
    search.count = true;
    let options = SearchOptions { profile: true, ..SearchOptions::default() };
    let Answer { hits, snapshot, profile, .. } = client.search(COLLECTION, &search, &options).await?;
    for hit in hits.iter().take(HITS_SHOWN) {
        let excerpt = hit.document.as_deref().map(excerpt).unwrap_or_default();
        println!("  {:>8.4}  {}  {excerpt}", hit.key.score.value(), hit.key.id);
    }
    let expected = reference.search(&litigation::schema().validate_search(search)?, snapshot).hits;
    ensure!(hits.iter().map(|hit| &hit.key).eq(&expected), "the answer differs from the reference");
    println!(
        "  ✓ all {} hits equal one machine's brute force: same documents, order and score bits",
        hits.len()
    );
    let sent = profile.hits_received;
    let unaided = profile.hits_without_cutoff.unwrap_or(0);
    println!("  ✓ shards sent {sent} candidates; the cutoff saved {}", unaided.saturating_sub(sent));
    Ok(())
}

/// The start of a message's body, which follows the headers and a blank line.
fn excerpt(document: &Document) -> String {
    let body = document.text.split("\n\n").nth(1).and_then(|body| body.lines().last()).unwrap_or_default();
    match body.char_indices().nth(EXCERPT_CHARACTERS) {
        Some((end, _)) => format!("{}…", &body[..end]),
        None => body.to_owned(),
    }
}
