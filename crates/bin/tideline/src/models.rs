//! Turns the flags and configuration for embedding models into the server's endpoints.

use std::time::Duration;

use anyhow::{Context, Result};
use tideline_launcher::EmbeddingSettings;
use tideline_server::{EmbeddingModels, ModelEndpoint};

const DEFAULT_TIMEOUT_MS: u64 = 20_000;
/// This is about 500 tokens of English, which is as much as most small models read.
const DEFAULT_MAX_CHARACTERS: usize = 2000;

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
    Ok(ModelEndpoint {
        key: settings.key_file.map(read).transpose()?.map(|key| key.trim().to_owned()),
        model: settings.model,
        url: settings.url,
        timeout: Duration::from_millis(settings.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)),
        max_characters: settings.max_characters.unwrap_or(DEFAULT_MAX_CHARACTERS),
        query_prefix: settings.query_prefix,
        document_prefix: settings.document_prefix,
    })
}
