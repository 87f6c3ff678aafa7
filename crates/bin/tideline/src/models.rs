//! Turns the flags and configuration for embedding models into the server's endpoints.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tideline_launcher::EmbeddingSettings;
use tideline_server::{EmbeddingModels, ModelEndpoint};

const DEFAULT_TIMEOUT_MS: u64 = 20_000;
/// The window of all-MiniLM, which is among the smallest.
const DEFAULT_MAX_TOKENS: usize = 256;
/// About twice as many as English has, so that by default the limit on tokens decides.
const CHARACTERS_A_TOKEN: usize = 8;

#[derive(clap::Args)]
pub struct ModelFlags {
    // Gains: searches by a typed sentence, and vectors for imported texts. How much better those searches are
    // wasn't measured. Off because it needs a model's endpoint, which is sent the texts. Set it if you have
    // no vectors of your own. See journal/search-by-meaning.md.
    /// A model and its OpenAI-compatible endpoint, such as all-minilm=http://localhost:11434/v1/embeddings
    #[arg(long, env = "TIDELINE_EMBEDDINGS", value_name = "MODEL=URL", value_delimiter = ',')]
    embeddings: Vec<EmbeddingSettings>,
}

impl ModelFlags {
    /// Combines the flags with the tables in `node.toml`. A flag replaces the table for the same
    /// model.
    pub fn open(self, mut from_file: Vec<EmbeddingSettings>) -> Result<EmbeddingModels> {
        from_file.retain(|table| self.embeddings.iter().all(|flag| flag.model != table.model));
        let endpoints = self.embeddings.into_iter().chain(from_file).map(endpoint);
        Ok(EmbeddingModels::new(endpoints.collect::<Result<_>>()?)?)
    }
}

fn endpoint(settings: EmbeddingSettings) -> Result<ModelEndpoint> {
    let read = |path| std::fs::read_to_string(&path).with_context(|| format!("can't read {path:?}"));
    let max_tokens = settings.max_tokens.unwrap_or(DEFAULT_MAX_TOKENS);
    let max_characters = settings.max_characters.unwrap_or(max_tokens.saturating_mul(CHARACTERS_A_TOKEN));
    ensure!(max_tokens > 0 && max_characters > 0, "max_tokens and max_characters can't be 0");
    Ok(ModelEndpoint {
        key: settings.key_file.map(read).transpose()?.map(|key| key.trim().to_owned()),
        model: settings.model,
        url: settings.url,
        timeout: Duration::from_millis(settings.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)),
        max_tokens,
        max_characters,
        query_prefix: settings.query_prefix,
        document_prefix: settings.document_prefix,
    })
}
