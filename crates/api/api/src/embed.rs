//! The JSON of requests for embeddings.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Vector;
use crate::json::object;

/// Texts to turn into vectors with a collection's model.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct EmbedRequest {
    /// The texts to embed. None may be blank, and only the beginning of a long one is used.
    #[schema(min_items = 1, max_items = 32)]
    pub texts: Vec<String>,
    #[serde(rename = "as")]
    pub role: TextRole,
}
object!(EmbedRequest);

impl EmbedRequest {
    /// The limit on texts in one request. It is the default limit of Hugging Face's Text Embeddings
    /// Inference server.
    pub const MAX_TEXTS: usize = 32;
}

/// What a text is used as. Some models embed a query differently from a document that may answer
/// it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TextRole {
    Query,
    Document,
}

/// The vectors that a model gave to the texts of a request.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct EmbedResponse {
    pub model: String,
    /// One vector for each text, in the same order.
    pub vectors: Vec<Vector>,
}
