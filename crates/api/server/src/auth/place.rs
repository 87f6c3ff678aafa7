//! The header `Tideline-Position`, by which a client tells how far it has seen the cluster's log come.
//!
//! A request is refused if the log lacks that place. No answer gives a place that is behind it, so a client that only
//! repeats the last answer's header stays a witness.

use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use serde::Deserialize;
use tideline_api::POSITION_HEADER;
use tideline_model::{Error, Place, Result, Snapshot};

use super::late::{StatedPosition, run_unless_late};
use super::permissions::{is_search, needs_no_quorum};
use super::{Caller, refuse};
use crate::App;
use crate::reply::ErrorResponse;

/// Runs a routed request, and gives its answer the header. Thousands of searches may wait in here, so the future
/// holds no copy of the request, as that of an `async fn` would.
pub fn run_at_place(app: &Arc<App>, mut request: Request, next: Next) -> impl Future<Output = Response> {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    // The other routes are open to strangers, who must not learn how busy the cluster is.
    let has_header = route.starts_with("/v1/") && route != "/v1/sign-in";
    // An operator must be able to see and mend the very cluster that has gone back.
    let is_exempt = needs_no_quorum(route) || route.starts_with("/v1/cluster/");
    let is_search = is_search(route);
    let stated = if has_header { stated_place(&request) } else { Ok(None) };
    let place = stated.clone().ok().flatten();
    let located = place.and_then(|place| app.node.locate(place));
    let caller = request.extensions().get::<Caller>().filter(|_| !is_search && !request.method().is_safe());
    let credentials = caller.map(|it| it.credentials(&app.node.log.cluster_state()));
    let served = match stated {
        Err(error) => refuse(request, error).boxed(),
        Ok(Some(place)) if located.is_none() && !is_exempt && !is_search => {
            run_once_caught_up(app.clone(), place, request, next).boxed()
        }
        Ok(_) => {
            if let Some(place) = place {
                request.extensions_mut().insert(StatedPosition(located.unwrap_or(place.position)));
            }
            run_unless_late(app, request, next)
        }
    };
    let served = match credentials {
        Some(credentials) => app.node.log.on_behalf_of(credentials, served).boxed(),
        None => served,
    };
    async move {
        let mut response = served.await;
        let lacked = || place.filter(|&place| app.node.locate(place).is_none());
        // A search has read the log itself, so a node that merely lagged needs no second round trip.
        if is_search
            && !is_passing_failure(response.status())
            && let Some(place) = lacked()
            && let Err(error) = Box::pin(app.node.require_place(place)).await
        {
            response = ErrorResponse::from(error).into_response();
        }
        if has_header {
            let given = lacked().unwrap_or_else(|| app.node.place()).to_string();
            response
                .headers_mut()
                .insert(POSITION_HEADER, HeaderValue::try_from(given).expect("it is ASCII"));
        }
        response
    }
}

/// Stands in for the header, which a gateway may drop.
#[derive(Deserialize)]
struct PositionParameter {
    position: Option<u64>,
}

fn stated_place(request: &Request) -> Result<Option<Place>> {
    if let Some(header) = request.headers().get(POSITION_HEADER) {
        return header.to_str().unwrap_or_default().parse().map(Some);
    }
    let Query(PositionParameter { position }) = Query::try_from_uri(request.uri())
        .map_err(|_| Error::invalid("position: must be the number that a refusal has in `position`"))?;
    Ok(position.map(|it| Place::bare(Snapshot(it))))
}

async fn run_once_caught_up(app: Arc<App>, place: Place, mut request: Request, next: Next) -> Response {
    match app.node.require_place(place).await {
        Ok(position) => {
            request.extensions_mut().insert(StatedPosition(position));
            run_unless_late(&app, request, next).await
        }
        Err(error) => refuse(request, error).await,
    }
}

/// Such an answer says nothing about the documents, and its deadline may have passed.
fn is_passing_failure(status: StatusCode) -> bool {
    status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS
}
