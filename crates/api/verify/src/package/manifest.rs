//! A package's table of contents. Every later release must be able to read it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tideline_api::{Attribute, BucketBody, Explanation, Findings, Receipt, ScoreBits, TermFigures};
use tideline_model::scope_chain::{ChainId, attribute_digest};
use tideline_model::{AttributeKind, Digest, DocId, Metric, Salt, Schema, Snapshot, TokenRule};

pub const MANIFEST: &str = "package.json";
pub(super) const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub(super) version: u32,
    pub(super) scope: Attribute,
    pub(super) settings: Settings,
    /// The collection's attributes, by their places.
    pub(super) attributes: Vec<ListedAttribute>,
    pub receipts: Vec<Entry>,
    /// If a receipt's key has been retired, a receipt by a key that is in use. Only its root is checked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) seal: Option<Entry>,
    /// The SHA-256 of each file of records, so that a damaged one can be named.
    pub files: Vec<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Settings {
    pub since: Snapshot,
    pub dimensions: Option<u32>,
    pub metric: Metric,
    pub cluster_by: Option<String>,
    pub model: Option<String>,
    pub token_rule: TokenRule,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(super) enum ListedAttribute {
    Withheld(#[serde(with = "hex")] [u8; 32]),
    Disclosed {
        name: String,
        #[serde(rename = "type")]
        kind: AttributeKind,
        #[serde(with = "hex")]
        salt: [u8; 16],
    },
}

/// One receipt, with what is needed to compute its root and to check its answer.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Entry {
    pub receipt: Receipt,
    /// How many of the attributes the root covers.
    pub(super) attributes: usize,
    pub(super) chains: BTreeMap<ChainId, ListedChain>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub withheld: Option<WithheldPart>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum ListedChain {
    /// Its salted digest.
    Withheld(#[serde(with = "hex")] [u8; 32]),
    /// The salt of a chain whose events are all in the package.
    Salt(#[serde(with = "hex")] [u8; 16]),
}

/// What withheld documents are said to have added to an answer. The receipt's digest confirms it.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WithheldPart {
    pub hits: Vec<WithheldHit>,
    /// Under rank fusion, the ranks that they hold by text and by vector.
    pub ranks: [BTreeSet<u32>; 2],
    /// The answer's facets, in which they count.
    pub facets: BTreeMap<String, Vec<BucketBody>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub findings: Option<StatedFindings>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithheldHit {
    pub id: DocId,
    pub score_bits: ScoreBits,
    /// Its values of the attributes that the search sorts and collapses by.
    pub sort: Option<Attribute>,
    pub group: Option<Attribute>,
}

/// A report's figures, in which withheld documents count.
#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StatedFindings {
    Explain(Explanation),
    Terms(TermFigures),
}

impl From<StatedFindings> for Findings {
    fn from(stated: StatedFindings) -> Self {
        match stated {
            StatedFindings::Explain(explanation) => Self::Explain(explanation),
            StatedFindings::Terms(figures) => Self::Terms(figures),
        }
    }
}

impl ListedAttribute {
    pub fn name(&self) -> Option<&str> {
        if let Self::Disclosed { name, .. } = self { Some(name) } else { None }
    }

    pub fn digest(&self) -> Digest {
        match self {
            Self::Withheld(digest) => Digest(*digest),
            Self::Disclosed { name, kind, salt } => attribute_digest(Salt(*salt), name, *kind),
        }
    }
}

impl Manifest {
    pub fn decode(json: &[u8]) -> Result<Self> {
        let version = &serde_json::from_slice::<serde_json::Value>(json)?["version"];
        ensure!(version == VERSION, "it is of version {version}, which this program doesn't know");
        let manifest: Self = serde_json::from_slice(json)?;
        ensure!(!manifest.receipts.is_empty(), "it holds no receipt");
        ensure!(manifest.attributes.len() <= Schema::MAX_ATTRIBUTES, "it has too many attributes");
        let schema = manifest.schema(manifest.attributes.len());
        schema.check()?;
        ensure!(
            schema.attributes.len() == manifest.disclosed_attributes().count(),
            "it names an attribute twice"
        );
        Ok(manifest)
    }

    pub fn file_name(index: usize) -> String {
        format!("records-{:06}.zst", index + 1)
    }

    pub fn disclosed_attributes(&self) -> impl Iterator<Item = &str> {
        self.attributes.iter().filter_map(ListedAttribute::name)
    }

    /// The collection's schema, with only those of its first `count` attributes that are disclosed.
    pub(super) fn schema(&self, count: usize) -> Schema {
        let Settings { dimensions, metric, ref cluster_by, ref model, token_rule, .. } = self.settings;
        let attributes = self.attributes.iter().take(count).filter_map(|attribute| match attribute {
            ListedAttribute::Disclosed { name, kind, .. } => Some((name.clone(), *kind)),
            ListedAttribute::Withheld(_) => None,
        });
        let (cluster_by, model) = (cluster_by.clone(), model.clone());
        Schema { dimensions, metric, attributes: attributes.collect(), cluster_by, model, token_rule }
    }

    /// The name of the attribute at this place, unless it is withheld.
    pub(super) fn name_at(&self, place: usize) -> Option<&str> {
        self.attributes.get(place)?.name()
    }
}
