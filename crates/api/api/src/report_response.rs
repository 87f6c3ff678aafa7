//! The responses of `explain`, of the term report and of a rerun: findings together with their
//! receipt.

use serde::{Deserialize, Serialize};
use tideline_model::Snapshot;
use utoipa::ToSchema;

use crate::{Explanation, Findings, Receipt, SearchResponse, TermFigures};

/// The answer to a rerun, which has the same shape as the original answer.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum RerunResponse {
    Search(SearchResponse),
    Explain(ExplainResponse),
    Terms(TermsResponse),
}

/// An explanation, with the receipt that can rerun it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ExplainResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    #[serde(flatten)]
    pub explanation: Explanation,
    pub receipt: Receipt,
    /// True at a second site, which may lack the first site's newest writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub following: bool,
}

/// A term report, with the receipt that can rerun it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct TermsResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    #[serde(flatten)]
    pub figures: TermFigures,
    pub receipt: Receipt,
    /// True at a second site, which may lack the first site's newest writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub following: bool,
}

impl RerunResponse {
    pub fn receipt(&self) -> &Receipt {
        match self {
            Self::Search(response) => &response.receipt,
            Self::Explain(response) => &response.receipt,
            Self::Terms(response) => &response.receipt,
        }
    }

    /// The findings of a report, or `None` if this is the answer to a search.
    pub fn findings(&self) -> Option<Findings> {
        match self {
            Self::Search(_) => None,
            Self::Explain(response) => Some(Findings::Explain(response.explanation.clone())),
            Self::Terms(response) => Some(Findings::Terms(response.figures.clone())),
        }
    }
}

impl Findings {
    pub fn into_response(self, receipt: Receipt) -> RerunResponse {
        let snapshot = receipt.snapshot;
        match self {
            Findings::Explain(explanation) => {
                RerunResponse::Explain(ExplainResponse { snapshot, explanation, receipt, following: false })
            }
            Findings::Terms(figures) => {
                RerunResponse::Terms(TermsResponse { snapshot, figures, receipt, following: false })
            }
        }
    }
}
