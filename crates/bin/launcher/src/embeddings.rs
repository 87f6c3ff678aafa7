//! The settings with which a node reaches an embedding model.

use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// One embedding model and its endpoint: an `[[embeddings]]` table of `node.toml`, or the flag `--embeddings`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmbeddingSettings {
    pub model: String,
    pub url: String,
    /// A file with a key that is sent to the endpoint as a bearer token.
    pub key_file: Option<PathBuf>,
    pub timeout_ms: Option<u64>,
    /// How many tokens of a text the model reads.
    pub max_tokens: Option<usize>,
    pub max_characters: Option<usize>,
    /// Text to put before each query, such as `search_query: `, for a model that was trained to
    /// expect it.
    #[serde(default)]
    pub query_prefix: String,
    #[serde(default)]
    pub document_prefix: String,
}

impl FromStr for EmbeddingSettings {
    type Err = &'static str;

    fn from_str(flag: &str) -> Result<Self, Self::Err> {
        let (model, url) = flag.split_once('=').ok_or("write it as MODEL=URL")?;
        Ok(Self { model: model.to_owned(), url: url.to_owned(), ..Self::default() })
    }
}
