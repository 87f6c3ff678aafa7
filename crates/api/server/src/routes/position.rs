//! The route by which a client dates a change that it will not send twice.

use axum::extract::State;
use serde::Serialize;
use utoipa::ToSchema;

use super::Shared;
use crate::reply::{HandlerResult, json};

/// It repeats the header `Tideline-Position`, since a gateway may drop that.
#[derive(Serialize, ToSchema)]
struct PositionBody {
    /// Every acknowledged change is at this position of the log, or before it.
    position: u64,
}

/// Learn the position by which to date a change
#[utoipa::path(get, path = "/v1/position", operation_id = "position", responses((status = 200, body = PositionBody)))]
pub async fn read(State(app): Shared) -> HandlerResult {
    let position = app.node.log.read_index().await?.position().0;
    Ok(json(&PositionBody { position }))
}
