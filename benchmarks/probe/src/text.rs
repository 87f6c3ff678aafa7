//! Keyword searches in this process: Tideline's shard and scan engine, and tantivy.
//!
//! tantivy has its best case: one segment, no deletes, and no ids to look up. Tideline has the segments
//! that loading left, and its time includes the statistics and the ids of the hits.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::{Map, Value, json};
use tantivy::collector::TopDocs;
use tantivy::query::BooleanQuery;
use tantivy::schema::{Field, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::{Index, IndexWriter, Searcher, Term, doc};
use tideline_corpus::Corpus;
use tideline_index::{Settings, ShardStore};
use tideline_model::{NoAdvice, Ranking, ShardQuery, TextQuery, analyzer};
use tideline_runtime::RealDisk;
use tideline_scan::Engine;

const TEXT: Field = Field::from_field_id(0);
const QUERIES: usize = 100;
const REPEATS: usize = 3;
const STOP_WORDS: usize = 100;
const WRITER_BYTES: usize = 2 << 30;

pub fn index_with_tantivy(corpus: &Corpus, folder: &Path) -> Result<Value> {
    let mut schema = Schema::builder();
    let indexing = TextFieldIndexing::default().set_index_option(IndexRecordOption::WithFreqs);
    schema.add_text_field("text", TextOptions::default().set_indexing_options(indexing));
    std::fs::create_dir_all(folder)?;
    let index = Index::create_in_dir(folder, schema.build())?;
    let mut writer: IndexWriter = index.writer_with_num_threads(4, WRITER_BYTES)?;
    writer.set_merge_policy(Box::new(tantivy::indexer::NoMergePolicy));
    for document in crate::corpus::in_batches(corpus).flatten() {
        writer.add_document(doc!(TEXT => document.text))?;
    }
    writer.commit()?;
    writer.merge(&index.searchable_segment_ids()?).wait()?;
    Ok(json!({}))
}

/// Milliseconds a search: the mean over the queries of the best of a few turns, taken alternately.
pub async fn compare(corpus: &Corpus, shard: PathBuf, tantivy: &Path) -> Result<Value> {
    let (parent, name) = (shard.with_file_name(""), shard.file_name().unwrap_or_default().to_string_lossy());
    let shard =
        ShardStore::open(Arc::new(RealDisk::open(parent)?), &name, corpus.schema(), Settings::default())?;
    let (engine, rival) = (Engine::new(1), Index::open_in_dir(tantivy)?.reader()?.searcher());
    let mut figures = Map::new();
    for (words, with_stop_words) in [false, true].into_iter().flat_map(|with| [2, 5, 12].map(|n| (n, with))) {
        let queries = queries(corpus, &rival, words, with_stop_words);
        for k in [10, 10_000] {
            let mut sums = [0.0; 2];
            for query in &queries {
                let mut best = [f64::MAX; 2];
                for _ in 0..REPEATS {
                    let ours = timed(ask_tideline(&shard, &engine, query, k)).await?;
                    let theirs = timed(async { ask_tantivy(&rival, query, k) }).await?;
                    ensure!(ours.0 == theirs.0, "the engines found {} and {} hits", ours.0, theirs.0);
                    best = [best[0].min(ours.1), best[1].min(theirs.1)];
                }
                sums = [sums[0] + best[0], sums[1] + best[1]];
            }
            let name = format!("{words}{}/{k}", if with_stop_words { "+stop" } else { "" });
            figures.insert(name, json!(sums.map(|sum| sum / queries.len() as f64)));
        }
    }
    Ok(figures.into())
}

async fn timed(search: impl Future<Output = Result<usize>>) -> Result<(usize, f64)> {
    let start = Instant::now();
    Ok((search.await?, start.elapsed().as_secs_f64() * 1e3))
}

async fn ask_tideline(shard: &ShardStore, engine: &Engine, text: &TextQuery, limit: u32) -> Result<usize> {
    let view = shard.view(shard.applied());
    let (statistics, ranking) = (view.statistics(text)?, Ranking::Text(text.clone()));
    let query = ShardQuery { ranking, statistics, filter: None, after: None, limit, count: false };
    Ok(engine.search(view, query, Arc::new(NoAdvice)).await?.hits.len())
}

fn ask_tantivy(searcher: &Searcher, text: &TextQuery, limit: u32) -> Result<usize> {
    let terms = text.terms.iter().map(|term| Term::from_field_text(TEXT, &term.term));
    let query = BooleanQuery::new_multiterms_query(terms.collect());
    Ok(searcher.search(&query, &TopDocs::with_limit(limit as usize).order_by_score())?.len())
}

/// The first distinct words of some documents. Stop words are the commonest hundred.
fn queries(corpus: &Corpus, searcher: &Searcher, words: usize, with_stop_words: bool) -> Vec<TextQuery> {
    let texts = (0..).map(|number| analyzer::tokens(&corpus.document(number).text));
    let texts: Vec<Vec<String>> = texts.filter(|tokens| tokens.len() > 100).take(QUERIES).collect();
    let mut common: Vec<&String> = texts.iter().flatten().collect::<BTreeSet<_>>().into_iter().collect();
    common.sort_by_cached_key(|word| searcher.doc_freq(&Term::from_field_text(TEXT, word)).unwrap_or(0));
    let left_out = if with_stop_words { &[] } else { &common[common.len() - STOP_WORDS..] };
    let query = |tokens: &Vec<String>| {
        let mut seen = BTreeSet::from_iter(left_out.iter().copied());
        let distinct = tokens.iter().filter(|word| seen.insert(word)).take(words);
        TextQuery::new(&distinct.map(String::as_str).collect::<Vec<_>>().join(" "))
    };
    texts.iter().map(query).collect()
}
