//! tantivy's side of `benchmarks/boolean.py`. It has its best case: one segment, no deletes, and no ids to look up.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use serde_json::{Value, json};
use tantivy::collector::{Count, TopDocs};
use tantivy::query::{BooleanQuery, PhraseQuery, Query, RegexQuery, TermQuery};
use tantivy::schema::{Field, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::tokenizer::{LowerCaser, SimpleTokenizer, TextAnalyzer};
use tantivy::{Index, IndexWriter, Searcher, Term, doc};
use tokio::net::TcpListener;

const TEXT: Field = Field::from_field_id(0);
const WRITER_BYTES: usize = 2 << 30;
/// tantivy's default drops long words, which Tideline keeps.
const TOKENIZER: &str = "every_word";

/// Indexes each line of `texts` as a document, with positions.
pub fn index(texts: &Path, folder: &Path) -> Result<Value> {
    index_texts(std::fs::read_to_string(texts)?.lines(), folder)
}

pub fn index_texts<'a>(texts: impl Iterator<Item = &'a str>, folder: &Path) -> Result<Value> {
    let mut schema = Schema::builder();
    let indexing = TextFieldIndexing::default()
        .set_tokenizer(TOKENIZER)
        .set_index_option(IndexRecordOption::WithFreqsAndPositions);
    schema.add_text_field("text", TextOptions::default().set_indexing_options(indexing));
    std::fs::create_dir_all(folder)?;
    let index = Index::create_in_dir(folder, schema.build())?;
    let analyzer = TextAnalyzer::builder(SimpleTokenizer::default()).filter(LowerCaser).build();
    index.tokenizers().register(TOKENIZER, analyzer);
    let mut writer: IndexWriter = index.writer_with_num_threads(4, WRITER_BYTES)?;
    writer.set_merge_policy(Box::new(tantivy::indexer::NoMergePolicy));
    for line in texts {
        writer.add_document(doc!(TEXT => line))?;
    }
    writer.commit()?;
    writer.merge(&index.searchable_segment_ids()?).wait()?;
    Ok(json!({}))
}

/// Prints its URL, and then answers each `{"form", "words", "count"}` that is posted there, with Tideline's HTTP library.
/// It does the least that a server can: it searches on the connection's thread, and signs and logs nothing.
pub async fn serve(folder: &Path) -> Result<Value> {
    let searcher = Index::open_in_dir(folder)?.reader()?.searcher();
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("http://{}", listener.local_addr()?);
    let answer = async move |Json(search)| answer(&searcher, &search).map(Json).map_err(|it| it.to_string());
    axum::serve(listener.tap_io(|it| _ = it.set_nodelay(true)), Router::new().route("/", post(answer)))
        .await?;
    Ok(json!({}))
}

fn answer(searcher: &Searcher, search: &Value) -> Result<Value> {
    let (words, began) = (serde_json::from_value::<Vec<String>>(search["words"].clone())?, Instant::now());
    let query = query_of(search["form"].as_str().context("a search has a form")?, &words)?;
    let (count, hits) = match search["count"] == true {
        true => (Some(searcher.search(&query, &Count)?), Vec::new()),
        false => (None, searcher.search(&query, &TopDocs::with_limit(10).order_by_score())?),
    };
    let ms = began.elapsed().as_secs_f64() * 1e3;
    let hits = Vec::from_iter(hits.iter().map(|(score, it)| json!({"id": it.doc_id, "score": score})));
    Ok(json!({"count": count, "hits": hits, "ms": ms}))
}

pub fn query_of(form: &str, words: &[String]) -> Result<Box<dyn Query>> {
    let terms = words.iter().map(|word| Term::from_field_text(TEXT, word));
    let alone = |term| Box::new(TermQuery::new(term, IndexRecordOption::WithFreqs)) as Box<dyn Query>;
    Ok(match form {
        "and" => Box::new(BooleanQuery::intersection(terms.map(alone).collect())),
        "or" => Box::new(BooleanQuery::union(terms.map(alone).collect())),
        "phrase" => Box::new(PhraseQuery::new(terms.collect())),
        "prefix" => Box::new(RegexQuery::from_pattern(&words[0].replace('*', ".*"), TEXT)?),
        other => bail!("tantivy has no {other}"),
    })
}
