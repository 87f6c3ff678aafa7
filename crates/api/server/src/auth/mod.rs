//! The middleware in front of every route. It authenticates the caller, checks their permission and
//! writes the audit log.
//!
//! A revoked key must fail on every node at once, so keys are checked against an up-to-date cluster
//! state, which costs a round trip to the leader. A search makes that round trip anyway to choose
//! its snapshot. To avoid making it twice, a search is let in by the node's local state, and its
//! key is checked again before the response is sent. By then the local state is as new as the
//! search's own read.

mod browsers;
mod caller;
mod deadline;
mod keyless;
mod permissions;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::RequestExt;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::Method;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tideline_api::USER_HEADER;
use tideline_model::{Error, Result};
use tideline_scheduler::{Phase, RequestContext, timed};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

pub use browsers::AllowedHosts;
pub use caller::Caller;
use caller::{MAX_USER_BYTES, user_in};
pub use deadline::KeyWait;
pub use keyless::KeyHistory;
use permissions::{Permission, is_search, required_permission};

use crate::App;
use crate::audit::{AuditEntry, AuditStage};
use crate::body::discard;
use crate::listener::Streams;
use crate::observe::RequestId;
use crate::reply::ErrorResponse;

/// A request whose caller has been identified.
struct AuthenticatedRequest<'a> {
    app: &'a App,
    caller: Caller,
    permission: Permission,
    /// The collection that the path names, or the empty string if it names none.
    collection: String,
    is_search: bool,
    may_change: bool,
    entry: AuditEntry,
}

/// The header that names a user, as OpenAPI describes it. `None` for a route that needs no key and so ignores it.
pub fn user_parameter(method: &str, route: &str) -> Option<Parameter> {
    let description = format!(
        "The person behind a shared key, in up to {MAX_USER_BYTES} bytes of UTF-8. It goes to the audit log, \
         and the key's share of the cluster's time is divided equally among its users. It grants nothing."
    );
    let parameter = ParameterBuilder::new()
        .name(USER_HEADER)
        .parameter_in(ParameterIn::Header)
        .required(Required::False)
        .description(Some(description))
        .schema(Some(ObjectBuilder::new().schema_type(Type::String).max_length(Some(MAX_USER_BYTES))));
    (required_permission(method, route) != Permission::Nothing).then(|| parameter.build())
}

/// The middleware that checks a request's key against the permission that its route requires.
pub async fn authorize(
    State(app): State<Arc<App>>,
    route: MatchedPath,
    mut request: Request,
    next: Next,
) -> Response {
    let method = if request.method() == Method::HEAD { &Method::GET } else { request.method() };
    let permission = required_permission(method.as_str(), route.as_str());
    let is_search = is_search(route.as_str());
    let may_change = method != Method::GET && !is_search;
    if permission == Permission::Nothing {
        return next.run(request).await;
    }
    let caller = match Caller::identify(&app, route.as_str(), &mut request).await {
        Ok(caller) => caller,
        Err(error) => return refuse(request, error).await,
    };
    if let Some(streams) = request.extensions().get::<Arc<Streams>>() {
        streams.mark_authenticated();
    }
    let user = match user_in(request.headers()) {
        Ok(user) => user,
        Err(error) => return refuse(request, error).await,
    };
    let context = RequestContext::new(caller.account(user.as_deref()));
    let collection = collection_in(&mut request).await;
    let entry = entry_for(&request, &caller, user);
    request.extensions_mut().insert(caller.clone());
    let authenticated =
        AuthenticatedRequest { app: &app, caller, permission, collection, is_search, may_change, entry };
    let mut response = context.clone().scope(authenticated.serve(request, next)).await;
    response.extensions_mut().insert(context);
    response
}

impl AuthenticatedRequest<'_> {
    async fn serve(&self, request: Request, next: Next) -> Response {
        let response = match self.enter().await {
            Ok(()) => self.leave(next.run(request).await),
            Err(error) => refuse(request, error).await,
        };
        self.record_end(response).await
    }

    async fn enter(&self) -> Result<()> {
        if !self.is_search {
            self.caller.confirm(self.app).await?;
        }
        self.caller.meets(self.permission, &self.collection, &self.app.node.log.cluster_state())?;
        // A change is logged before it runs, so that neither a crash nor a hang-up can leave it
        // unrecorded.
        if self.may_change { self.record(AuditStage::Begun).await } else { Ok(()) }
    }

    /// Checks a search's key again, now that the search has brought the cluster state up to date.
    fn leave(&self, response: Response) -> Response {
        if !self.is_search {
            return response;
        }
        let cluster_state = self.app.node.log.cluster_state();
        match self
            .caller
            .is_valid_in(&cluster_state)
            .and_then(|()| self.caller.meets(self.permission, &self.collection, &cluster_state))
        {
            Ok(()) => response,
            Err(error) => ErrorResponse::from(error).into_response(),
        }
    }

    async fn record_end(&self, response: Response) -> Response {
        let status = response.status();
        let accessed = response.extensions().get().cloned();
        match self.record(AuditStage::Ended { status: status.as_u16(), accessed }).await {
            // A read that could not be logged is withheld. A change already has its first line in
            // the log, and can't be undone, so its response goes out.
            Err(error) if status.is_success() && !self.may_change => {
                ErrorResponse::from(error).into_response()
            }
            _ => response,
        }
    }

    /// Appends a line to the audit log. Requests for the cluster's status aren't logged, and the
    /// root key works even if logging fails, so that an operator can still see and repair a node
    /// whose disk is full.
    async fn record(&self, stage: AuditStage) -> Result<()> {
        let Some(audit) = self.app.audit.as_ref().filter(|_| self.permission != Permission::Overview) else {
            return Ok(());
        };
        match (timed(Phase::Audit, audit.append(&self.entry, stage)).await, &self.caller) {
            (Ok(()), _) => Ok(()),
            (Err(error), Caller::Root) => {
                tracing::warn!(%error, "the root key was used, and the audit log could not record it");
                Ok(())
            }
            (Err(error), _) => Err(error),
        }
    }
}

/// The collection that the path names, decoded in the same way as the handler will decode it.
async fn collection_in(request: &mut Request) -> String {
    let Ok(parameters) = request.extract_parts::<RawPathParams>().await else { return String::new() };
    parameters.iter().find(|&(key, _)| key == "name").map(|(_, name)| name.to_owned()).unwrap_or_default()
}

fn entry_for(request: &Request, caller: &Caller, user: Option<String>) -> AuditEntry {
    let uri = request.uri();
    let extensions = request.extensions();
    AuditEntry {
        key: caller.name().map(str::to_owned),
        user,
        from: extensions.get::<SocketAddr>().copied(),
        request: extensions.get::<RequestId>().map(|id| id.0.clone()).unwrap_or_default(),
        method: request.method().to_string(),
        path: uri.path_and_query().map_or(uri.path(), |whole| whole.as_str()).to_owned(),
    }
}

async fn refuse(request: Request, error: Error) -> Response {
    discard(request.into_body()).await;
    ErrorResponse::from(error).into_response()
}
