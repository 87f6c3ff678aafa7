//! The findings of `explain` and the term report, and the digests by which receipts cover them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::Digest;
use utoipa::ToSchema;

use crate::Attribute;

/// The part of a report's answer that the digest in its receipt covers.
#[derive(Clone, Debug, PartialEq)]
pub enum Findings {
    Explain(Explanation),
    Terms(TermFigures),
}

/// How an expression was understood, and what its patterns stand for in the collection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    #[serde(flatten)]
    pub reading: ReadingBody,
    /// For each pattern, the 1,000 most frequent tokens that it stands for, by descending count and
    /// then in byte order.
    pub expansions: BTreeMap<String, Vec<TokenBody>>,
}

/// How an expression was understood.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadingBody {
    /// The expression in Tideline's syntax, with explicit parentheses.
    #[serde(rename = "match")]
    pub expression: String,
    /// The patterns that dtSearch might expand to different words. It is empty unless the
    /// expression was translated from dtSearch.
    pub approximate: Vec<String>,
}

/// A token that a pattern stands for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TokenBody {
    pub token: String,
    /// How many documents hold the token.
    pub count: u64,
}

/// The figures of a term report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TermFigures {
    /// How many documents pass the filter.
    pub documents: u64,
    pub terms: Vec<TermBody>,
    /// The counts for all terms together. Its unique hits are the documents that exactly one term
    /// hits.
    pub total: CountsBody,
    /// The figures for each value of the split, in ascending order, and last those for documents
    /// without a value.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<Vec<GroupBody>>,
}

/// The row of a term report for one search term.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TermBody {
    /// The term as it was sent.
    pub term: String,
    #[serde(flatten)]
    pub reading: ReadingBody,
    #[serde(flatten)]
    pub counts: CountsBody,
}

/// How many documents a search term finds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct CountsBody {
    pub hits: u64,
    /// The hits, together with every document in the family of a hit. Present if the request had
    /// `families`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hits_with_families: Option<u64>,
    /// The hits that no other term has.
    pub unique_hits: u64,
}

/// The figures for the documents that have one value of the split's attribute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GroupBody {
    /// The value, or null for the documents that have none.
    pub value: Option<Attribute>,
    pub documents: u64,
    /// The counts of each term, in the order of the report's terms.
    pub terms: Vec<CountsBody>,
    pub total: CountsBody,
}

impl Findings {
    /// The digest that a receipt holds. It must never change, and `docs/reference/receipts.md` describes
    /// it for people who verify receipts themselves.
    pub fn digest(&self) -> Digest {
        Digest::of_fields(self.lines().iter().map(String::as_bytes))
    }

    /// The lines of text that the digest is computed from.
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

impl ReadingBody {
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
