//! The answers of `explain` and the term report, and their digests.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Snapshot};
use utoipa::ToSchema;

use crate::{Attribute, Receipt, SearchResponse};

/// Any answer that has a receipt, such as a rerun gives.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum RerunResponse {
    Search(SearchResponse),
    Explain(ExplainResponse),
    Terms(TermsResponse),
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExplainResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    #[serde(flatten)]
    pub explanation: Explanation,
    pub receipt: Receipt,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TermsResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    #[serde(flatten)]
    pub figures: TermFigures,
    pub receipt: Receipt,
}

/// All of a report's answer that its receipt's digest covers.
#[derive(Clone, Debug, PartialEq)]
pub enum Findings {
    Explain(Explanation),
    Terms(TermFigures),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[serde(flatten)]
    pub reading: Reading,
    /// For each pattern, its 1,000 commonest tokens, by falling count and then by their bytes.
    pub expansions: BTreeMap<String, Vec<TokenBody>>,
}

/// How an expression is read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reading {
    /// In our syntax.
    #[serde(rename = "match")]
    pub expression: String,
    /// The patterns that dtSearch may expand to other words. Empty unless it was translated from dtSearch.
    pub approximate: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenBody {
    pub token: String,
    /// How many documents hold it.
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TermFigures {
    /// How many pass the filter.
    pub documents: u64,
    pub terms: Vec<TermBody>,
    /// For all terms together. Its unique hits are the documents that exactly one term hits.
    pub total: CountsBody,
    /// By rising value, and then the documents without one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<Vec<GroupBody>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TermBody {
    /// As it was sent.
    pub term: String,
    #[serde(flatten)]
    pub reading: Reading,
    #[serde(flatten)]
    pub counts: CountsBody,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CountsBody {
    pub hits: u64,
    /// The hits, and every document in the family of one. Present if `families` was given.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hits_with_families: Option<u64>,
    /// The hits of no other term.
    pub unique_hits: u64,
}

/// The figures for the documents that have one value.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupBody {
    /// Null for those that have none.
    pub value: Option<Attribute>,
    pub documents: u64,
    /// In the order of the report's terms.
    pub terms: Vec<CountsBody>,
    pub total: CountsBody,
}

impl Findings {
    /// Frozen. `docs/guides/reruns.md` spells it out.
    pub fn digest(&self) -> Digest {
        Digest::of_fields(self.lines().iter().map(String::as_bytes))
    }

    /// What the digest is made of.
    pub fn lines(&self) -> Vec<String> {
        match self {
            Findings::Explain(explanation) => explanation.lines(),
            Findings::Terms(figures) => figures.lines(),
        }
    }

    /// About how long its JSON is.
    pub fn bytes(&self) -> usize {
        const ROW_BYTES: usize = 64;
        ROW_BYTES
            * match self {
                Findings::Explain(it) => it.expansions.values().map(Vec::len).sum(),
                Findings::Terms(it) => it.terms.len() * (4 + it.split.as_ref().map_or(0, Vec::len)),
            }
    }

    pub fn into_response(self, receipt: Receipt) -> RerunResponse {
        let snapshot = receipt.snapshot;
        match self {
            Findings::Explain(explanation) => {
                RerunResponse::Explain(ExplainResponse { snapshot, explanation, receipt })
            }
            Findings::Terms(figures) => RerunResponse::Terms(TermsResponse { snapshot, figures, receipt }),
        }
    }
}

impl RerunResponse {
    pub fn receipt(&self) -> &Receipt {
        match self {
            Self::Search(response) => &response.receipt,
            Self::Explain(response) => &response.receipt,
            Self::Terms(response) => &response.receipt,
        }
    }

    /// `None` for a search.
    pub fn findings(&self) -> Option<Findings> {
        match self {
            Self::Search(_) => None,
            Self::Explain(response) => Some(Findings::Explain(response.explanation.clone())),
            Self::Terms(response) => Some(Findings::Terms(response.figures.clone())),
        }
    }
}

impl Explanation {
    fn lines(&self) -> Vec<String> {
        let mut lines = Vec::from(self.reading.lines());
        for (pattern, tokens) in &self.expansions {
            lines.push(format!("pattern {pattern}"));
            lines.extend(tokens.iter().map(|it| format!("token {} {}", it.token, it.count)));
        }
        lines
    }
}

impl Reading {
    fn lines(&self) -> [String; 2] {
        [format!("match {}", self.expression), format!("approximate {}", self.approximate.join(" "))]
    }
}

impl TermFigures {
    fn lines(&self) -> Vec<String> {
        let mut lines = vec![format!("documents {}", self.documents)];
        for TermBody { term, reading, counts } in &self.terms {
            lines.push(format!("term {term}"));
            lines.extend(reading.lines());
            lines.push(counts.line());
        }
        lines.push(self.total.line());
        for group in self.split.iter().flatten() {
            lines.push(format!("value {}", serde_json::json!(group.value)));
            lines.push(format!("documents {}", group.documents));
            lines.extend(group.terms.iter().chain([&group.total]).map(CountsBody::line));
        }
        lines
    }
}

impl CountsBody {
    fn line(&self) -> String {
        let with_families = self.hits_with_families.map_or("null".to_owned(), |count| count.to_string());
        format!("counts {} {with_families} {}", self.hits, self.unique_hits)
    }
}
