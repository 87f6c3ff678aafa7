//! Tells a handler when its request was sent, and tells the sender of one that was refused as late what to send.
//!
//! A request can wait in the network or in a paused node, while its client gives up and takes it back through another
//! node. The handler passes the extension [`Sent`] on to the node, which knows what each change would undo.

use std::sync::Arc;

use axum::extract::Request;
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use futures::FutureExt;
use futures::future::BoxFuture;
use tideline_api::{CollectionBody, ErrorBody, LATE_HEADER};
use tideline_model::{Error, ErrorCode, Result, Sent, Snapshot};

use super::refuse;
use crate::App;
use crate::reply::json;

/// The position in this cluster's log that the client had seen. A request that states none lacks this extension.
#[derive(Clone, Copy)]
pub struct StatedPosition(pub Snapshot);

/// Runs a routed request. Thousands of searches may wait in here, so the future holds no copy of the request, as an
/// `async fn` or a layer of its own would.
pub fn run_unless_late(app: &Arc<App>, mut request: Request, next: Next) -> BoxFuture<'static, Response> {
    let sent = request.extensions().get().map_or(Sent::Undated, |&StatedPosition(it)| Sent::After(it));
    request.extensions_mut().insert(sent);
    if let Err(error) = require_undropped(app, &request) {
        return refuse(request, error).boxed();
    }
    let app = app.clone();
    next.run(request).map(move |response| with_advice(&app, response)).boxed()
}

/// The batches of one upload have ever newer dates, so they name their collection by its uid. This node has reached the
/// request's date, and any later drop makes the request late.
fn require_undropped(app: &App, request: &Request) -> Result<()> {
    let Some(uid) = request.headers().get(CollectionBody::UID_HEADER) else { return Ok(()) };
    let uid = uid.to_str().ok().and_then(|it| it.parse().ok());
    let uid = uid.ok_or_else(|| Error::invalid("Tideline-Uid: must be a collection's `uid`"))?;
    match app.node.log.cluster_state().has_dropped(uid) {
        true => Err(Error::new(ErrorCode::Conflict, "the collection that this is for has been dropped")),
        false => Ok(()),
    }
}

fn with_advice(app: &App, mut response: Response) -> Response {
    let Some(error) = response.extensions().get::<Error>().filter(|it| it.late.is_some()) else {
        return response;
    };
    // A gateway may drop the answer's headers, so the body has the position too.
    let (mut body, position) = (ErrorBody::from(error.clone()), app.node.log.cluster_state().position().0);
    body.error.position = Some(position);
    body.error.message += &format!(
        ". If it is still wanted, send it again with the header `Tideline-Position: {position}`, \
         or with `?position={position}`"
    );
    *response.body_mut() = json(&body).into_body();
    response.headers_mut().insert(LATE_HEADER, HeaderValue::from_static("true"));
    response
}
