//! The signed list that comes with an export. Every later release must be able to check it.

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, DocId, Error, Result, Snapshot};
use tideline_signature::SecretKey;
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::object;

/// Asks a node to sign one page of the list of an export's documents.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ProductionRequest {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    pub scope: Option<Attribute>,
    #[schema(value_type = Vec<String>, max_items = 1000)]
    pub ids: Vec<DocId>,
    /// Whether the export has the documents' texts. If not, the list has no digests of them.
    pub has_text: bool,
    /// The signature of the previous page, unless this is the first.
    pub previous: Option<String>,
    /// On the last page, the SHA-256 of the export's file.
    pub file: Option<String>,
}
object!(ProductionRequest);

impl ProductionRequest {
    pub const MAX_IDS: usize = 1000;
}

/// A node's signed statement that a snapshot had these documents, with these texts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ProductionPage {
    pub version: u32,
    pub collection: String,
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    pub scope: Option<Attribute>,
    pub documents: Vec<ProducedDocument>,
    /// This and `file` are as the request gave them.
    pub previous: Option<String>,
    pub file: Option<String>,
    pub signed_at: String,
    pub signer: String,
    pub signature: String,
}
object!(ProductionPage);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ProducedDocument {
    #[schema(value_type = String)]
    pub id: DocId,
    /// The SHA-256 of its text in UTF-8, which the node computes itself.
    pub text: Option<String>,
}
object!(ProducedDocument);

impl ProductionPage {
    const VERSION: u32 = 1;

    pub fn signed(mut self, key: &SecretKey) -> Self {
        (self.version, self.signer) = (Self::VERSION, key.public().to_string());
        self.signature = key.sign(self.message());
        self
    }

    /// Verifies the signature. The caller must decide whether to trust its key.
    pub fn check(&self) -> Result<()> {
        if self.version != Self::VERSION {
            return Err(Error::invalid("it is from a later version of Tideline"));
        }
        tideline_signature::check(self.message(), &self.signer, &self.signature).map(drop)
    }

    fn message(&self) -> Digest {
        let Self {
            version, collection, snapshot, scope, documents, previous, file, signed_at, signer, ..
        } = self;
        let documents = Vec::from_iter(documents.iter().map(|document| (&document.id, &document.text)));
        let values = (version, collection, snapshot, scope, documents, previous, file, signed_at, signer);
        Digest::of_fields([&b"tideline production"[..], &serde_json::to_vec(&values).expect("plain data")])
    }
}
