//! OR, AND and phrase searches of real text, on Tideline's engine and on tantivy, both in this process.
//!
//! tantivy has its best case: one segment, no deletes, and no ids to look up. Tideline has the segments that
//! loading left, and its time includes the statistics, a change of threads and the ids of the hits.

use std::collections::HashSet;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use serde_json::{Map, Value, json};
use tantivy::collector::{Count, TopDocs};
use tantivy::{Index, Searcher};
use tideline_corpus::SeededRng;
use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{
    Change, Document, Filter, Match, NoAdvice, Ranking, Schema, ShardHits, ShardQuery, Snapshot, TextQuery,
    analyzer,
};
use tideline_runtime::RealDisk;
use tideline_scan::Engine;

use crate::boolean;

const WRITE_DOCUMENTS: usize = 10_000;
const WRITES_PER_CHECKPOINT: usize = 4;
/// The searches of a round. Few pairs of common words occur in the texts.
const SEARCHES: usize = 200;
const COMMON_SEARCHES: usize = 4;
const COMMON_WORDS: [&str; 15] =
    ["of", "the", "in", "to", "a", "is", "and", "for", "it", "that", "be", "on", "with", "as", "by"];

/// Each kind's name and form, how many words it has, and how far apart they are in the text that they come from.
const KINDS: [(&str, &str, usize, usize); 8] = [
    ("OR of 2", "or", 2, 3),
    ("OR of 3", "or", 3, 3),
    ("OR of 8", "or", 8, 1),
    ("AND of 2", "and", 2, 3),
    ("AND of 3", "and", 3, 3),
    ("phrase of 2", "phrase", 2, 1),
    ("phrase of 4", "phrase", 4, 1),
    ("common phrase", "phrase", 2, 1),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// One document a line, as `real_text.py` writes them
    texts: PathBuf,
    /// Keeps both indexes for the next run
    work: PathBuf,
    /// Only the cells whose names contain this
    #[arg(default_value = "")]
    only: String,
    /// How often each text is loaded, in a shuffled order
    #[arg(long, default_value_t = 12)]
    copies: usize,
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..8))]
    rounds: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

/// For each cell and round: both engines' milliseconds a search, and a hash of Tideline's answers, by which two
/// builds can be compared. Each round has new searches, and no engine sees one twice, since Tideline would
/// remember its matches. The first round only warms both engines up.
pub async fn compare(arguments: Arguments) -> Result<Value> {
    let texts = std::fs::read_to_string(&arguments.texts)?;
    let texts = Vec::from_iter(texts.lines());
    let (shard, rival) = open(&texts, arguments.copies, &arguments.work)?;
    let engine = Engine::new(1);
    let (mut figures, mut asked) = (Map::new(), HashSet::new());
    for (name, form, words, step) in KINDS {
        for limit in [None, Some(10), Some(1_000)] {
            let cell = format!("{name}, {}", limit.map_or("counted".into(), |k| format!("top {k}")));
            let mut rounds = Vec::new();
            for round in (0..=arguments.rounds).filter(|_| format!("{cell}.").contains(&arguments.only)) {
                let rng = &mut SeededRng::new(&[arguments.seed, round]);
                let are_common = name.starts_with("common");
                let new =
                    draw(&texts, words, step, are_common, rng).filter(|it| asked.insert((form, it.clone())));
                let searches = Vec::from_iter(new.take(if are_common { COMMON_SEARCHES } else { SEARCHES }));
                rounds.push(time(&shard, &engine, &rival, form, &searches, limit).await?);
            }
            figures.extend((!rounds.is_empty()).then(|| (cell, rounds[1..].into())));
        }
    }
    Ok(figures.into())
}

fn open(texts: &[&str], copies: usize, work: &Path) -> Result<(ShardStore, Searcher)> {
    std::fs::create_dir_all(work)?;
    let disk = Arc::new(RealDisk::open(work.into())?);
    let shard = ShardStore::open(disk, "shard", Schema::default(), Settings::default())?;
    let folder = work.join("tantivy");
    if !folder.exists() {
        let (mut documents, mut rng) = (texts.repeat(copies), SeededRng::new(&[]));
        documents.sort_by_cached_key(|_| rng.below(u64::MAX));
        load(&shard, &documents)?;
        boolean::index_texts(documents.into_iter(), &folder)?;
    }
    Ok((shard, Index::open_in_dir(folder)?.reader()?.searcher()))
}

fn load(shard: &ShardStore, texts: &[&str]) -> Result<()> {
    let numbered = Vec::from_iter(texts.iter().enumerate());
    let upsert = |&(number, text): &(usize, &&str)| {
        let (id, text) = (format!("{number:08}").into(), text.to_string());
        Change::Upsert(Document { id, text, ..Document::default() })
    };
    for some in numbered.chunks(WRITES_PER_CHECKPOINT * WRITE_DOCUMENTS) {
        let writes = some.par_chunks(WRITE_DOCUMENTS).map(|write| Vec::from_iter(write.iter().map(upsert)));
        for prepared in writes.map(|changes| prepare(&Schema::default(), &changes)).collect::<Vec<_>>() {
            shard.apply(Snapshot(shard.applied().0 + 1), prepared)?;
        }
        shard.checkpoint()?;
        while shard.merge_once()? {}
    }
    Ok(shard.merge_leftovers(|_| Ok(()))?)
}

/// The words of some searches. They come from the texts, so common words are common in them.
fn draw(
    texts: &[&str],
    words: usize,
    step: usize,
    are_common: bool,
    rng: &mut SeededRng,
) -> impl Iterator<Item = Vec<String>> {
    let attempts = std::iter::repeat_with(move || {
        let tokens = analyzer::tokens(texts[rng.below(texts.len() as u64) as usize]);
        let start = rng.below(tokens.len().checked_sub(20)? as u64 + 8) as usize;
        let picked = Vec::from_iter(tokens.into_iter().skip(start).step_by(step).take(words));
        (!are_common || picked.iter().all(|word| COMMON_WORDS.contains(&&**word))).then_some(picked)
    });
    attempts.flatten()
}

async fn time(
    shard: &ShardStore,
    engine: &Engine,
    rival: &Searcher,
    form: &str,
    searches: &[Vec<String>],
    limit: Option<u32>,
) -> Result<Value> {
    let ms_since = |start: Instant| start.elapsed().as_secs_f64() * 1e3 / searches.len() as f64;
    let (start, mut answers) = (Instant::now(), Vec::new());
    for words in searches {
        answers.push(ask_tideline(shard, engine, form, words, limit).await?);
    }
    let (ours, start) = (ms_since(start), Instant::now());
    for (words, answer) in searches.iter().zip(&answers) {
        let found = answer.count.map_or(answer.hits.len(), |count| count as usize);
        ensure!(ask_tantivy(rival, form, words, limit)? == found, "the engines disagree on {words:?}");
    }
    let theirs = ms_since(start);
    let mut hasher = DefaultHasher::new();
    for hit in answers.iter().flat_map(|answer| &answer.hits) {
        (hit.id.as_str(), hit.score.value().to_bits()).hash(&mut hasher);
    }
    Ok(json!({"tideline_ms": ours, "tantivy_ms": theirs, "answers": format!("{:016x}", hasher.finish())}))
}

async fn ask_tideline(
    shard: &ShardStore,
    engine: &Engine,
    form: &str,
    words: &[String],
    limit: Option<u32>,
) -> Result<ShardHits> {
    let separator = if form == "phrase" { " ".into() } else { format!("\" {} \"", form.to_uppercase()) };
    let filter = match (form, limit) {
        ("or", Some(_)) => None,
        _ => Some(Filter::Match(Match::parse(&format!("\"{}\"", words.join(&separator)))?)),
    };
    let view = shard.view(shard.applied());
    let ranking = limit.map_or(Ranking::Listing, |_| Ranking::Text(TextQuery::new(&words.join(" "))));
    let statistics = ranking.text().map(|text| view.statistics(text)).transpose()?.unwrap_or_default();
    let (count, limit) = (limit.is_none(), limit.unwrap_or(1));
    let query = ShardQuery { ranking, statistics, filter, after: None, limit, count };
    Ok(engine.search(view, query, Arc::new(NoAdvice)).await?)
}

fn ask_tantivy(searcher: &Searcher, form: &str, words: &[String], limit: Option<u32>) -> Result<usize> {
    let query = boolean::query_of(form, words)?;
    Ok(match limit {
        None => searcher.search(&query, &Count)?,
        Some(k) => searcher.search(&query, &TopDocs::with_limit(k as usize).order_by_score())?.len(),
    })
}
