//! The JSON of a batch of searches, and of its answers.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{Error, ErrorCode, Result, Search, Snapshot};
use utoipa::ToSchema;

use crate::json::{check_label, check_timeout, object};
use crate::{SearchRequest, SearchResponse};

/// Searches to run at one snapshot. If one of them fails, the whole request fails with its status.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct BatchRequest {
    /// None of them may have a `snapshot` of its own.
    #[schema(max_items = 1000)]
    pub searches: Vec<SearchRequest>,
    /// The snapshot to search. Defaults to one that holds every write acknowledged so far.
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Snapshot>,
    /// The batch fails with `incomplete` if it takes longer than this, which is 30,000 if left out.
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
    /// A name by which the batch can be cancelled, through any node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}
object!(BatchRequest);

/// The answers to a batch.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// For each search in turn, what it would get alone at the snapshot.
    pub answers: Vec<SearchResponse>,
    /// True at a second site, which may lack the first site's newest writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub following: bool,
}

impl BatchRequest {
    pub const MAX_SEARCHES: usize = 1000;
    /// The limit on the hits of all answers together.
    pub const MAX_HITS: usize = 10 * Search::MAX_K as usize;

    /// Checks all but the searches' own fields, and returns the timeout.
    pub fn check(&self) -> Result<Option<Duration>> {
        if self.searches.len() > Self::MAX_SEARCHES {
            let (most, given) = (Self::MAX_SEARCHES, self.searches.len());
            return Err(Error::invalid(format!("searches: there may be up to {most}, not {given}")));
        }
        if let Some(place) = self.searches.iter().position(|search| search.snapshot.is_some()) {
            return Err(
                Error::invalid("snapshot: give it beside `searches`, for all of them").in_batch_at(place)
            );
        }
        check_label("request_id", self.request_id.as_deref())?;
        check_timeout(self.timeout_ms)
    }

    /// Fails if the answers may not have so many hits in all.
    pub fn check_hits(hits: usize) -> Result<()> {
        if hits > Self::MAX_HITS {
            let why = format!("searches: they have over {} hits in all; send fewer at once", Self::MAX_HITS);
            return Err(Error::new(ErrorCode::TooLarge, why));
        }
        Ok(())
    }
}

impl BatchResponse {
    /// Encodes the response, given the JSON of each answer. It should come to about `bytes`.
    pub fn write(snapshot: Snapshot, answers: impl Iterator<Item = Vec<u8>>, bytes: usize) -> Vec<u8> {
        let mut json = format!(r#"{{"snapshot":{snapshot},"answers":["#).into_bytes();
        json.reserve(bytes);
        for answer in answers {
            json.extend(answer);
            json.push(b',');
        }
        json.pop_if(|byte| *byte == b',');
        json.extend(b"]}");
        json
    }
}
