//! tantivy's side of `benchmarks/boolean.py`. It has its best case: one segment, no deletes, no ids to
//! look up and no HTTP.

use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use serde_json::{Value, json};
use tantivy::collector::{Count, TopDocs};
use tantivy::query::{BooleanQuery, PhraseQuery, Query, RegexQuery, TermQuery};
use tantivy::schema::{Field, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::tokenizer::{LowerCaser, SimpleTokenizer, TextAnalyzer};
use tantivy::{Index, IndexWriter, Term, doc};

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

/// Runs a JSON list of `{"form", "words", "count"}`. Returns each one's count or number of hits, and
/// the mean time.
pub fn search(folder: &Path, searches: &Path) -> Result<Value> {
    let searcher = Index::open_in_dir(folder)?.reader()?.searcher();
    let searches: Vec<Value> = serde_json::from_slice(&std::fs::read(searches)?)?;
    let run = |search: &Value| {
        let words: Vec<String> = serde_json::from_value(search["words"].clone())?;
        let query = query_of(search["form"].as_str().context("a search has a form")?, &words)?;
        Ok(match search["count"] == true {
            true => searcher.search(&query, &Count)?,
            false => searcher.search(&query, &TopDocs::with_limit(10).order_by_score())?.len(),
        })
    };
    // An untimed run maps the index's pages, which a server that keeps running would have done.
    let found = searches.iter().map(run).collect::<Result<Vec<usize>>>()?;
    let start = Instant::now();
    searches.iter().try_for_each(|search| run(search).map(drop))?;
    Ok(json!({"found": found, "ms": start.elapsed().as_secs_f64() * 1e3 / searches.len() as f64}))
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
