//! The routes for orchestrators and monitoring: `/livez`, `/readyz` and `/metrics`.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use tideline_api::Done;
use tideline_model::{Error, ErrorCode};
use tideline_node::Node;

use super::Shared;
use crate::reply::{HandlerResult, json};

/// Check that the process is running
#[utoipa::path(get, path = "/livez", responses((status = 200, body = Done)))]
pub async fn live() -> HandlerResult {
    Ok(json(&Done {}))
}

/// Check that the node has caught up
///
/// A node is ready when every replica on it is serving and, if it is a voter, when it can vote.
#[utoipa::path(get, path = "/readyz", responses((status = 200, body = Done)))]
pub async fn ready(State(app): Shared) -> HandlerResult {
    waiting_for(&app.node).map_or_else(|| Ok(json(&Done {})), |reason| Err(reason.into()))
}

/// Get metrics in Prometheus's text format
#[utoipa::path(get, path = "/metrics", responses((status = 200, body = String, content_type = "text/plain")))]
pub async fn metrics(State(app): Shared) -> HandlerResult {
    let page = app.metrics.render(&app.node, app.audit.as_ref());
    Ok(([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], page).into_response())
}

/// Why the node is not ready, or `None` if it is.
pub fn waiting_for(node: &Node) -> Option<Error> {
    if node.is_ready() {
        return None;
    }
    Some(match node.log.status().waiting_for.or_else(|| node.log.awaited_upgrade()) {
        Some(reason) => Error::new(ErrorCode::NoQuorum, reason),
        None => Error::new(
            ErrorCode::ShardRejoining,
            "some replicas on this node are catching up, are checking their files, or wait for room on its disk",
        ),
    })
}
