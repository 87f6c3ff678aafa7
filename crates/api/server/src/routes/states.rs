//! The routes that close, open and promote a collection. The node does what the command of that name would, through its own
//! routes and with the caller's key, so each step is allowed and logged as any request is.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Request};
use axum::{Extension, Router};
use futures::future::{BoxFuture, Shared as SharedFuture};
use futures::{FutureExt, TryFutureExt};
use parking_lot::Mutex;
use tideline_api::{ArchiveChoice, CollectionBody, GROUP_HEADER, USER_HEADER, parse};
use tideline_archive::{BackupOptions, RestoreOptions, SecondSite};
use tideline_client::{Client, Failover, Failure};
use tideline_model::{Dated, Error, ErrorCode, Result, Sent};
use tideline_runtime::joined;
use tideline_state::Stage;
use tower_service::Service;

use super::Shared;
use super::collections::described;
use crate::App;
use crate::auth::Caller;
use crate::extract::Path;
use crate::reply::{HandlerResult, json};

/// A request waits so long for its job, which is less than clients and gateways wait for an answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// Each takes the memory of a backup or a restore.
const MOST_JOBS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Close,
    Open,
    Promote,
}

/// A change, and the location of its archive.
type Wanted = (Change, String);
type Job = SharedFuture<BoxFuture<'static, Result<()>>>;

/// The changes that this node is making, by collection. A failed one stays until a request has been told.
#[derive(Default)]
pub struct StateChanges {
    jobs: Mutex<BTreeMap<String, (Wanted, Job)>>,
}

/// Close a collection
///
/// The node backs it up, reads all of that back, and then deletes its replicas. The archive is then its only copy. It answers
/// within ten seconds: send the request again until `state` is `closed`.
#[utoipa::path(post, path = "/v1/collections/{name}/close", params(("name" = String, Path)),
    request_body = ArchiveChoice, responses((status = 200, body = CollectionBody)))]
pub async fn close(app: Shared, asker: Asker, name: Path<String>, body: Body) -> HandlerResult {
    change(app, asker, name, body, Change::Close).await
}

/// Open a closed collection
///
/// It answers within ten seconds: send the request again until `state` is `open`. For one that is `closing`, this gives that up.
#[utoipa::path(post, path = "/v1/collections/{name}/open", params(("name" = String, Path)),
    request_body = Option<ArchiveChoice>, responses((status = 200, body = CollectionBody)))]
pub async fn open(app: Shared, asker: Asker, name: Path<String>, body: Body) -> HandlerResult {
    change(app, asker, name, body, Change::Open).await
}

/// Promote a second site's collection
///
/// It takes its newest backup, and from then on takes writes. What its first site has acknowledged since is lost. It answers within
/// ten seconds: send the request again until `follows` is absent.
#[utoipa::path(post, path = "/v1/collections/{name}/promote", params(("name" = String, Path)),
    responses((status = 200, body = CollectionBody)))]
pub async fn promote(app: Shared, asker: Asker, name: Path<String>) -> HandlerResult {
    change(app, asker, name, Body::empty(), Change::Promote).await
}

type Asker = (Extension<Caller>, Extension<Sent>, HeaderMap);

async fn change(
    State(app): Shared,
    (Extension(caller), Extension(sent), headers): Asker,
    Path(name): Path<String>,
    body: Body,
    change: Change,
) -> HandlerResult {
    let read = |json: &[u8]| if json.is_empty() { Ok(None) } else { parse::<Option<ArchiveChoice>>(json) };
    let (choice, _share) = app.other_bodies.read(body, read).await?;
    caller.confirm(&app).await?;
    let found = match change {
        Change::Close | Change::Open => {
            app.node.state_to_change(Dated(&name, sent), change == Change::Close).await?
        }
        Change::Promote => app.node.any_addressee(Dated(&name, sent)).await?,
    };
    let recorded = found.life.follows.as_ref().or(found.life.closed_into.as_ref());
    let archive = choice.and_then(|it| it.archive).or(recorded.map(ToString::to_string));
    let archive = match change {
        Change::Close => {
            archive.ok_or_else(|| Error::invalid("archive: name one of the node's `archives`"))?
        }
        Change::Open | Change::Promote => archive.unwrap_or_default(),
    };
    // Another reading would outlast the request, and could then undo an opening.
    if change == Change::Close
        && found.life.stage == Stage::Closed
        && found.life.closed_into.as_deref() == Some(&archive)
    {
        return Ok(json(&described(&app, &found)));
    }
    let start = || {
        let mut nodes = own_client(super::own_router(app.clone()), &headers);
        // The job may wait, or this node may be paused, while others close and open the collection.
        if change != Change::Promote {
            nodes = nodes.dated_at(found.life.changed_at.max(found.made_at()));
        }
        let work = run(app.clone(), nodes, name.clone(), change, archive.clone());
        // The next request may be newer than what has overtaken this one.
        let unless_late = |error: tideline_archive::Error| async move {
            error.downcast_ref().is_some_and(Failure::is_late).then_some(()).ok_or_else(|| refusal(error))
        };
        joined(tokio::spawn(work.or_else(unless_late))).boxed().shared()
    };
    let job = app.state_changes.join(&name, (change, archive.clone()), start)?;
    if let Ok(outcome) = tokio::time::timeout(PATIENCE, job.clone()).await {
        app.state_changes.jobs.lock().retain(|other, (_, job)| *other != name || job.peek().is_none());
        outcome?;
    }
    Ok(json(&described(&app, &*app.node.any_collection(&name).await?)))
}

impl StateChanges {
    /// Finds the job, or starts it.
    fn join(&self, name: &str, wanted: Wanted, start: impl FnOnce() -> Job) -> Result<Job> {
        let mut jobs = self.jobs.lock();
        jobs.retain(|other, (change, job)| match job.clone().now_or_never() {
            Some(outcome) => outcome.is_err() && (other != name || *change == wanted),
            None => true,
        });
        match jobs.get(name) {
            Some((change, job)) if *change == wanted => return Ok(job.clone()),
            Some(_) => {
                return Err(Error::new(
                    ErrorCode::Overloaded,
                    format!("this node is changing the state of {name}"),
                ));
            }
            None if jobs.values().filter(|(_, job)| job.peek().is_none()).count() >= MOST_JOBS => {
                return Err(Error::new(
                    ErrorCode::Overloaded,
                    format!("this node is closing or opening {MOST_JOBS} collections"),
                ));
            }
            None => {}
        }
        Ok(jobs.entry(name.to_owned()).or_insert((wanted, start())).1.clone())
    }
}

async fn run(
    app: Arc<App>,
    nodes: Failover,
    name: String,
    change: Change,
    location: String,
) -> std::result::Result<(), tideline_archive::Error> {
    let (archives, _memory) = (&app.archiving.archives, app.archiving.reserve_for_a_command()?);
    match change {
        Change::Close => {
            let archive = archives.create_lasting(&location, &name)?;
            tideline_archive::close(&nodes, &name, &archive, BackupOptions::default()).await.map(drop)
        }
        Change::Open => {
            tideline_archive::open(&nodes, &name, |_| archives.open(&location), RestoreOptions::default())
                .await
                .map(drop)
        }
        Change::Promote if app.node.any_collection(&name).await?.life.follows.is_none() => Ok(()),
        Change::Promote => {
            let archive = archives.open(&location)?;
            let site = SecondSite::new(&nodes, &archive, RestoreOptions::default()).await?;
            let access = site.update_access().await?;
            _ = site.take_over(&name, &BackupOptions::default()).await?;
            if access.is_some_and(|it| !it.left_out.waiting.is_empty()) {
                site.update_access().await?;
            }
            tideline_archive::promote(&nodes, &name, false).await.map(drop)
        }
    }
}

/// An error of the cluster keeps its code. Any other is about the archive.
fn refusal(error: tideline_archive::Error) -> Error {
    let code =
        error.downcast_ref().and_then(Failure::code).or(error.downcast_ref().map(|it: &Error| it.code));
    Error::new(code.unwrap_or(ErrorCode::Conflict), format!("{error:#}"))
}

/// A client whose requests go straight to this node's routes, from whoever has sent these headers.
fn own_client(routes: Router, headers: &HeaderMap) -> Failover {
    let passed_on = [AUTHORIZATION.as_str(), USER_HEADER, GROUP_HEADER];
    let headers =
        headers.iter().filter(|(name, _)| passed_on.iter().any(|it| name.as_str().eq_ignore_ascii_case(it)));
    let headers = HeaderMap::from_iter(headers.map(|(name, value)| (name.clone(), value.clone())));
    let send = move |request: reqwest::Request| {
        let request = Request::<reqwest::Body>::try_from(request).expect("the client has built it");
        let (mut request, mut routes) = (request.map(Body::new), routes.clone());
        request.headers_mut().extend(headers.clone());
        async move {
            let Ok(response) = routes.call(request).await;
            let (head, body) = response.into_parts();
            let body = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            reqwest::Response::from(axum::http::Response::from_parts(head, body))
        }
        .boxed()
    };
    Failover::new(vec![Client::in_process(send).expect("its address is valid")])
}
