//! Each subcommand takes one measurement, or makes its input, and prints a JSON object.

mod boolean;
mod ceiling;
mod corpus;
mod keywords;
mod searches;
mod text;

use std::path::PathBuf;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tideline_corpus::{Corpus, Settings, Shape};

/// The program's own, so that searches in this process cost what they do there.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What `tideline bench` calls its collection.
const COLLECTION: &str = "bench";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = Settings::default().documents)]
    documents: u64,
    #[arg(long, default_value = "plain")]
    shape: Shape,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Keep a node busy with one class of search
    Search(searches::Arguments),
    /// Write every document again, in a scattered order
    Rewrite { url: String },
    /// Load the corpus into one shard, with the vectors of a file of raw f32 in place of its own
    Load { url: String, vectors: PathBuf },
    /// The bytes of the corpus's texts and vectors
    RawBytes,
    /// Save the corpus's vectors, and some queries, as raw f32
    Vectors { documents: PathBuf, queries: PathBuf },
    /// Index the corpus's texts with tantivy
    Tantivy { folder: PathBuf },
    /// Time keyword searches on a shard's folder and on that index, in this process
    Text { shard: PathBuf, tantivy: PathBuf },
    /// Index each line of a file with tantivy, with positions
    IndexLines { texts: PathBuf, folder: PathBuf },
    /// Answer Boolean searches of that index through HTTP
    Boolean { folder: PathBuf },
    /// Time OR, AND and phrase searches of real text beside tantivy, in this process
    Keywords(keywords::Arguments),
    /// The most that this core can get from an exact 8-bit scan
    Ceiling,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { documents, shape, command } = Arguments::parse();
    let corpus = Corpus::new(Settings { documents, shape, ..Settings::default() });
    let figures = match command {
        Command::Search(arguments) => searches::keep_busy(corpus, arguments).await?,
        Command::Rewrite { url } => corpus::rewrite(corpus, &url).await?,
        Command::Load { url, vectors } => corpus::load(corpus, &url, &vectors).await?,
        Command::RawBytes => corpus::raw_bytes(&corpus),
        Command::Vectors { documents, queries } => corpus::save_vectors(&corpus, &documents, &queries)?,
        Command::Tantivy { folder } => text::index_with_tantivy(&corpus, &folder)?,
        Command::Text { shard, tantivy } => text::compare(&corpus, shard, &tantivy).await?,
        Command::IndexLines { texts, folder } => boolean::index(&texts, &folder)?,
        Command::Boolean { folder } => boolean::serve(&folder).await?,
        Command::Keywords(arguments) => keywords::compare(arguments).await?,
        Command::Ceiling => ceiling::measure(documents as usize)?,
    };
    println!("{figures}");
    Ok(())
}
