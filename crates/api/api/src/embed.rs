use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Vector;
use crate::json::object;

/// Texts to turn into vectors with a collection's model.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct EmbedRequest {
    /// None may be blank. Only the beginning of a long one is read.
    #[schema(min_items = 1, max_items = 32)]
    pub texts: Vec<String>,
    #[serde(rename = "as")]
    pub role: TextRole,
}
object!(EmbedRequest);

impl EmbedRequest {
    /// As many as Text Embeddings Inference takes by default.
    pub const MAX_TEXTS: usize = 32;
}

/// Some models embed a question differently from a document that may answer it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TextRole {
    Query,
    Document,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EmbedResponse {
    pub model: String,
    /// One for each text, in their order.
    pub vectors: Vec<Vector>,
}
