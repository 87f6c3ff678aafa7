//! The middleware in front of every route. It authenticates the caller, checks their permission and
//! writes the audit log.
//!
//! A revoked key must fail on every node at once, so keys are checked against an up-to-date cluster
//! state, which costs a round trip to the leader. A search makes that round trip anyway to choose
//! its snapshot. To avoid making it twice, a search is let in by the node's local state, and its
//! key is checked again before the response is sent. By then the local state is as new as the
//! search's own read. A write makes that round trip too, and shares it with other writes. If its caller
//! may do anything, the writer judges them by that read, and only a refusal costs another.

mod browsers;
mod caller;
mod clock;
mod deadline;
mod grantee;
mod keyless;
mod late;
mod permissions;
mod person;
mod place;
mod root_keys;
mod suspension;

use std::net::SocketAddr;
use std::sync::Arc;

use axum::RequestExt;
use axum::extract::{MatchedPath, RawPathParams, Request, State};
use axum::http::header::AUTHORIZATION;
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use tideline_api::{CollectionBody, GROUP_HEADER, POSITION_HEADER, USER_HEADER};
use tideline_model::{Error, ErrorCode, Result};
use tideline_scheduler::{Phase, RequestContext, timed};
use utoipa::openapi::path::{Parameter, ParameterBuilder, ParameterIn};
use utoipa::openapi::{ObjectBuilder, Required, Type};

pub use browsers::AllowedHosts;
pub use caller::{Caller, User};
use caller::{MAX_USER_BYTES, Rejection, user_of};
pub use clock::now;
pub use deadline::{Deadline, KeyWait};
pub use grantee::Grantee;
pub use keyless::KeyHistory;
use permissions::{Permission, is_repair, is_search, needs_no_quorum, outlasts_removal, required_permission};
use place::run_at_place;
pub use root_keys::RootKeys;

use crate::App;
use crate::audit::{AuditEntry, AuditLog, AuditRecord, MAX_PATH_BYTES, Priority, too_slow};
use crate::body::discard;
use crate::busiest::Consumer;
use crate::listener::{Streams, ThreadWait, keep_until_read, reserve_read_ahead};
use crate::observe::RequestId;
use crate::reply::{ErrorResponse, status_of};

/// A request whose caller has been identified.
struct AuthenticatedRequest<'a> {
    app: &'a Arc<App>,
    caller: Caller,
    permission: Permission,
    /// The collection that the path names, or the empty string if it names none.
    collection: String,
    is_search: bool,
    may_change: bool,
    destroys: bool,
    needs_quorum: bool,
    is_judged_by_writer: bool,
    /// Why the request is refused whatever its key may do, if it is.
    flaw: Option<Error>,
    /// `None` if the request is not logged.
    record: Option<AuditRecord<'a>>,
}

/// The optional headers of a request, as OpenAPI describes them. A route that needs no key ignores them.
pub fn header_parameters(method: &str, route: &str) -> Vec<Parameter> {
    if required_permission(method, route) == Permission::Nothing {
        return Vec::new();
    }
    let user = format!(
        "The person behind a shared key, in up to {MAX_USER_BYTES} bytes of UTF-8. It goes to the audit log, \
         and the key's share of the cluster's time is divided equally among its users. It grants nothing."
    );
    let group = "With a token, the one group of the person's to act as.";
    let position = "The last answer's header of this name, or 0 at first. A cluster that has gone back to before it answers \
                    `conflict`. A change that may be older than one which it would undo is refused, with the header \
                    `Tideline-Late`.";
    let parameter = |name: &str, description: &str, max_bytes| {
        ParameterBuilder::new()
            .name(name)
            .parameter_in(ParameterIn::Header)
            .required(Required::False)
            .description(Some(description))
            .schema(Some(ObjectBuilder::new().schema_type(Type::String).max_length(max_bytes)))
            .build()
    };
    vec![
        parameter(USER_HEADER, &user, Some(MAX_USER_BYTES)),
        parameter(GROUP_HEADER, group, None),
        parameter(POSITION_HEADER, position, None),
    ]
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
    let destroys = suspension::destroys(method.as_str(), route.as_str());
    let is_repair = is_repair(method.as_str(), route.as_str());
    if permission == Permission::Nothing {
        return run_at_place(&app, request, next).await;
    }
    // Requests for the cluster's status aren't logged, so that an operator can always see it. The position is in every answer.
    let is_logged = permission != Permission::Overview && route.as_str() != "/v1/position";
    let audit = app.audit.as_ref().filter(|_| is_logged);
    let caller = match identify(&app, route.as_str(), &mut request).await {
        Ok(caller) => caller,
        Err(rejection) => {
            let entry = entry_for_rejected(audit, &request, &rejection);
            return Box::pin(refuse_and_record(audit, entry, request, rejection.error)).await;
        }
    };
    let user = user_of(&caller, request.headers());
    // A search reads its body at once. Any other may first wait for the log, the disk and its turn.
    let room = if is_search { Ok(()) } else { make_room_to_wait(&mut request).await };
    let flaw = user.clone().and_then(|_| check_length(&request)).and(room).err();
    let flaw =
        flaw.or_else(|| app.node.log.require_member().err().filter(|_| !outlasts_removal(route.as_str())));
    let user = user.unwrap_or_default();
    let context = RequestContext::new(caller.account(user.as_deref()));
    request.extensions().get().inspect(|&&ThreadWait(time)| context.add(Phase::Admission, time));
    request.extensions_mut().insert(User(user.clone()));
    let collection = collection_in(&mut request).await;
    let record = match audit {
        Some(audit) if is_search && audit.is_stalled() => return refuse(request, too_slow()).await,
        Some(audit) => {
            Some(audit.record(entry_for(&request, caller.name(), user), priority(&caller, is_repair)).await)
        }
        None => None,
    };
    // People are counted together, since whoever reads the metrics need not know who works on what.
    let key = if let Caller::Person(_) = caller { "(people)" } else { caller.name().unwrap_or("(anyone)") };
    let is_known = app.node.log.cluster_state().collection(&collection).is_ok();
    let consumer =
        Consumer { collection: if is_known { collection.clone() } else { String::new() }, key: key.into() };
    // A collection's uid is looked up before the handler runs, in a state that must be up to date.
    let is_judged_by_writer = route.as_str() == "/v1/collections/{name}/write"
        && caller.is_all_powerful()
        && !request.headers().contains_key(CollectionBody::UID_HEADER);
    let authenticated = AuthenticatedRequest {
        app: &app,
        caller,
        permission,
        collection,
        is_search,
        may_change,
        destroys,
        // A node that has been removed can no longer read the log.
        needs_quorum: !needs_no_quorum(route.as_str()) && !app.node.log.is_dismissed(),
        is_judged_by_writer,
        flaw,
        record,
    };
    let mut response = context.clone().scope(authenticated.serve(request, next)).await;
    response.extensions_mut().insert(context);
    response.extensions_mut().insert(consumer);
    response
}

/// Reserves what may arrive of the body before it is read. Without room, the body is thrown away at once.
async fn make_room_to_wait(request: &mut Request) -> Result<()> {
    match reserve_read_ahead(request) {
        Ok(Some(room)) => keep_until_read(request.body_mut(), room),
        Ok(None) => {}
        Err(refusal) => {
            discard(std::mem::take(request.body_mut())).await;
            return Err(refusal);
        }
    }
    Ok(())
}

/// Finds the caller, and lifts the limits that their connection had as a stranger's.
async fn identify(app: &App, route: &str, request: &mut Request) -> Result<Caller, Rejection> {
    let streams = request.extensions().get::<Arc<Streams>>().cloned();
    let _key_check = streams.as_ref().and_then(|streams| streams.stranger.await_key_check());
    let caller = Caller::identify(app, route, request).await?;
    streams.inspect(|streams| streams.mark_authenticated());
    Ok(caller)
}

/// Refuses a request that no route takes. That needs no key, but one that is valid gets its line.
pub async fn refuse_unrouted(app: &App, mut request: Request, error: Error) -> Response {
    if app.audit.is_none() || !request.headers().contains_key(AUTHORIZATION) {
        return refuse(request, error).await;
    }
    let entry = match identify(app, "", &mut request).await {
        Ok(caller) => {
            let user = user_of(&caller, request.headers()).unwrap_or_default();
            Some((entry_for(&request, caller.name(), user), priority(&caller, false)))
        }
        Err(rejection) => entry_for_rejected(app.audit.as_ref(), &request, &rejection),
    };
    refuse_and_record(app.audit.as_ref(), entry, request, error).await
}

async fn refuse_and_record(
    audit: Option<&AuditLog>,
    entry: Option<(AuditEntry, Priority)>,
    request: Request,
    error: Error,
) -> Response {
    let Some((audit, (entry, priority))) = audit.zip(entry) else { return refuse(request, error).await };
    let record = audit.record(entry, priority).await;
    let response = refuse(request, error).await;
    let recorded = record.end(response.status().as_u16(), None).await;
    recorded.map_or_else(|error| ErrorResponse::from(error).into_response(), |()| response)
}

impl AuthenticatedRequest<'_> {
    async fn serve(mut self, mut request: Request, next: Next) -> Response {
        let entered = self.enter().await;
        let may_have_changed = self.may_change && entered.is_ok();
        let mut response = match entered {
            Ok(allowed) => {
                request.extensions_mut().insert(allowed.clone());
                let response = run_at_place(self.app, request, next).await;
                self.leave(&allowed, response)
            }
            Err(error) => {
                if self.is_search {
                    Box::pin(deadline::time_refused_search(self.app, &mut request)).await;
                }
                refuse(request, error).await
            }
        };
        if self.is_search
            // Grants that show different documents are refused with 400.
            && matches!(response.status(), StatusCode::FORBIDDEN | StatusCode::BAD_REQUEST)
            && let Err(error) = Box::pin(self.caller.confirm_refusal(self.app)).await
        {
            response = ErrorResponse::from(error).into_response();
        }
        // The write may have been refused before the writer saw it.
        if self.is_judged_by_writer
            && may_have_changed
            && response.status().is_client_error()
            && let Err(error) = Box::pin(self.caller.confirm(self.app)).await
        {
            response = ErrorResponse::from(error).into_response();
        }
        // An operator must be able to see the cluster's status beside clients who have filled the node with answers.
        let is_for_operator =
            self.permission == Permission::Overview && self.app.responses.check_overdraft().is_ok();
        let response = self.app.responses.count(response, may_have_changed || is_for_operator).await;
        self.record_end(response, may_have_changed).await
    }

    /// Returns the caller with only those grants that allow the route.
    async fn enter(&mut self) -> Result<Caller> {
        self.flaw.take().map_or(Ok(()), Err)?;
        if !self.is_search {
            self.caller.renew(self.app, self.needs_quorum && !self.is_judged_by_writer).await?;
        }
        suspension::admit(&self.app.node, &self.caller, self.destroys).await?;
        let allowed =
            self.caller.meets(self.permission, &self.collection, &self.app.node.log.cluster_state())?;
        // A change is logged before it runs, so that neither a crash nor a hang-up can leave it
        // unrecorded.
        match &mut self.record {
            Some(record) if self.may_change => timed(Phase::Audit, record.begin()).await.map(|()| allowed),
            _ => Ok(allowed),
        }
    }

    /// Checks a search's key again, now that the search has brought the cluster state up to date.
    fn leave(&self, caller: &Caller, response: Response) -> Response {
        if !self.is_search {
            return response;
        }
        let cluster_state = self.app.node.log.cluster_state();
        match caller
            .is_valid_in(self.app, &cluster_state)
            .and_then(|()| suspension::require_access(&self.app.node, caller))
            // A grant that this node had not heard of may show documents that the answer lacks.
            .and_then(|()| self.caller.has_same_grants_in(&cluster_state))
            .and_then(|()| caller.meets(self.permission, &self.collection, &cluster_state))
        {
            Ok(_) => response,
            Err(error) => ErrorResponse::from(error).into_response(),
        }
    }

    /// A response that could not be logged is withheld. That goes for errors too, since they tell
    /// which documents exist and what a key may do.
    async fn record_end(self, response: Response, may_have_changed: bool) -> Response {
        let Some(record) = self.record else { return response };
        let accessed = response.extensions().get().cloned();
        let status = response.status().as_u16();
        let recorded = match self.is_search {
            true => {
                timed(
                    Phase::Audit,
                    record.end_within(deadline::time_left_for_search(), status, accessed, status_of),
                )
                .await
            }
            false => timed(Phase::Audit, record.end(status, accessed)).await,
        };
        let Err(mut error) = recorded else { return response };
        // The key has turned out to be revoked, so its holder is a stranger, who needs no line.
        if response.status() == StatusCode::UNAUTHORIZED {
            return response;
        }
        // Room was kept for the line of a change, so the disk itself has failed.
        if may_have_changed {
            error.code = ErrorCode::OutcomeUnknown;
        }
        ErrorResponse::from(error).into_response()
    }
}

fn priority(caller: &Caller, is_repair: bool) -> Priority {
    match caller {
        Caller::Root(_) if is_repair => Priority::Repair,
        Caller::Root(_) => Priority::Root,
        _ => Priority::Ordinary,
    }
}

/// Refuses a path that the audit log would cut, since padding could then hide what was read.
fn check_length(request: &Request) -> Result<()> {
    if request.uri().path_and_query().is_some_and(|whole| whole.as_str().len() > MAX_PATH_BYTES) {
        return Err(Error::invalid(format!("the path and its query: longer than {MAX_PATH_BYTES} bytes")));
    }
    Ok(())
}

/// The collection that the path names, decoded in the same way as the handler will decode it.
async fn collection_in(request: &mut Request) -> String {
    let Ok(parameters) = request.extract_parts::<RawPathParams>().await else { return String::new() };
    parameters.iter().find(|&(key, _)| key == "name").map(|(_, name)| name.to_owned()).unwrap_or_default()
}

/// A person for whom the identity provider vouches gets a line even without a grant, up to a quota.
/// A stranger gets none.
fn entry_for_rejected(
    audit: Option<&AuditLog>,
    request: &Request,
    rejection: &Rejection,
) -> Option<(AuditEntry, Priority)> {
    let token =
        rejection.token.as_ref().filter(|it| audit.is_some_and(|log| log.admits_grantless(&it.name)))?;
    Some((entry_for(request, Some(&token.name), token.user.clone()), Priority::Ordinary))
}

fn entry_for(request: &Request, name: Option<&str>, user: Option<String>) -> AuditEntry {
    let uri = request.uri();
    let extensions = request.extensions();
    AuditEntry {
        key: name.map(str::to_owned),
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
