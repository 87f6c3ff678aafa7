//! Rank fusion sees only the best hits of each of its two rankings, so its count is not that of all matches.

use std::fmt;

use anyhow::{Context, Result};
use tideline_api::{Fusion, SearchRequest, SumBody};

use super::Remote;

/// A search whose rank fusion leaves matches out.
pub struct Cut {
    pub window: u32,
    /// How many documents are in either ranking's window.
    pub fused: u64,
    /// How many have one of the words, or a vector.
    pub matches: u64,
}

impl Cut {
    /// Finds out whether the search is cut. For rank fusion it fixes the request's snapshot, so that this stays true.
    pub async fn of(remote: &Remote, request: &mut SearchRequest) -> Result<Option<Self>> {
        let Some(window) = request.fusion_window() else { return Ok(None) };
        let fused = count(remote, request, request.fusion).await?;
        if fused < window.into() {
            return Ok(None);
        }
        let matches = count(remote, request, Some(Fusion::Sum(SumBody { text: 1.0, vector: 1.0 }))).await?;
        Ok((matches > fused).then_some(Self { window, fused, matches }))
    }
}

async fn count(remote: &Remote, request: &mut SearchRequest, fusion: Option<Fusion>) -> Result<u64> {
    let answer = remote.search(&SearchRequest { fusion, k: Some(1), count: true, ..request.clone() }).await?;
    request.snapshot = Some(answer.snapshot);
    answer.count.context("the answer has no count")
}

impl fmt::Display for Cut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { window, fused, matches } = self;
        write!(
            f,
            "rank fusion ranks only {fused} of the {matches} documents that have one of the words or a vector, \
             because its window takes the best {window} by each"
        )
    }
}
