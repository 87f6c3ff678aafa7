//! The header `Tideline-Position`, by which a client tells how far it has seen the cluster's log come.

use std::sync::Arc;

use axum::extract::{MatchedPath, Request};
use axum::middleware::Next;
use axum::response::Response;
use tideline_api::POSITION_HEADER;
use tideline_model::Snapshot;

use super::late::run_unless_late;
use crate::App;

/// The position in this cluster's log that the client had seen. A request that states none lacks this extension.
#[derive(Clone, Copy)]
pub struct StatedPosition(pub Snapshot);

/// Runs a routed request, and gives its answer the header. The future holds no copy of the request, as that of an
/// `async fn` would.
pub fn run_at_place(app: &Arc<App>, mut request: Request, next: Next) -> impl Future<Output = Response> {
    let route = request.extensions().get::<MatchedPath>().map(MatchedPath::as_str);
    // The other routes are open to strangers, who must not learn how busy the cluster is.
    let tells_position = route.is_some_and(|it| it.starts_with("/v1/") && it != "/v1/sign-in");
    let stated = request.headers().get(POSITION_HEADER).and_then(|it| it.to_str().ok()?.parse().ok());
    if let Some(position) = stated {
        request.extensions_mut().insert(StatedPosition(Snapshot(position)));
    }
    let served = run_unless_late(app, request, next);
    async move {
        let mut response = served.await;
        if tells_position {
            response.headers_mut().insert(POSITION_HEADER, app.node.log.cluster_state().position().0.into());
        }
        response
    }
}
