//! The table of routes. `/openapi.json` is generated from the same table, so the two can't drift
//! apart. The doc comment of each handler is its description there.

mod access_copies;
mod archives;
mod batch;
mod cluster;
mod collections;
mod console;
mod defaults;
mod documents;
mod embed;
mod first_page;
mod grants;
mod health;
mod history;
mod idempotency;
mod keys;
mod known_archives;
mod known_histories;
mod load;
mod objections;
mod passes;
mod position;
mod production;
mod receipts;
mod report;
mod rerun;
mod rerun_checks;
mod retention;
mod revisions;
mod scopes;
mod seals;
mod search;
mod second_snapshot;
mod several;
mod splits;
mod standing;
mod states;
mod steps;
mod versions;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::Request;
use axum::http::{Method, Uri};
use axum::response::Response;
use axum::routing::{get, on};
use axum::{Router, middleware};
use tideline_api::{Bounds, ErrorBody, RelatedBody, SimilarBody, nearest};
use tideline_model::{Error, ErrorCode};
use utoipa::openapi::path::Operation;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{self, Content, Ref, ResponseBuilder};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::passes::Passes;
pub use self::states::StateChanges;
use crate::App;
use crate::auth::{authorize, header_parameters, refuse_unrouted};
use crate::listener::{NAMES_IN_QUERIES, describe_names_in_queries};
use crate::observe::observe;
use crate::reply::{encoded, to_json};

type Shared = axum::extract::State<Arc<App>>;

/// The HTTP API of Tideline. A response with status 200 is always complete and exact. Any other
/// status comes with an `ErrorBody` and no hits.
#[derive(OpenApi)]
#[openapi(info(title = "Tideline"), components(schemas(Bounds, RelatedBody, SimilarBody, ErrorBody)))]
struct Description;

/// Every route of the public port. The OpenAPI description is built from the same list, so it can't
/// miss one.
fn described_routes() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::with_openapi(Description::openapi())
        .routes(routes!(collections::list))
        .routes(routes!(
            collections::create,
            collections::add_attributes,
            collections::describe,
            collections::remove
        ))
        .routes(routes!(collections::raise_replicas))
        .routes(routes!(splits::split))
        .routes(routes!(splits::cancel_split))
        .routes(routes!(states::close))
        .routes(routes!(states::open))
        .routes(routes!(states::promote))
        .routes(routes!(documents::write))
        .routes(routes!(load::load))
        .routes(routes!(documents::patch))
        .routes(routes!(documents::read))
        .routes(routes!(documents::read_by_query))
        .routes(routes!(revisions::read))
        .routes(routes!(revisions::read_by_query))
        .routes(routes!(versions::list))
        .routes(routes!(search::search))
        .routes(routes!(several::search_several))
        .routes(routes!(batch::search_all))
        .routes(routes!(embed::embed))
        .routes(routes!(report::explain))
        .routes(routes!(report::terms))
        .routes(routes!(search::cancel))
        .routes(routes!(rerun::rerun))
        .routes(routes!(rerun::signers))
        .routes(routes!(rerun::rotate_signers))
        .routes(routes!(retention::purge))
        .routes(routes!(retention::preview_purge))
        .routes(routes!(retention::place_hold, retention::release_hold))
        .routes(routes!(scopes::history))
        .routes(routes!(objections::find))
        .routes(routes!(production::sign))
        .merge(routes_of_archives())
        .routes(routes!(keys::whoami))
        .routes(routes!(keys::list))
        .routes(routes!(keys::create, keys::revoke))
        .routes(routes!(grants::sign_in))
        .routes(routes!(grants::list))
        .routes(routes!(grants::set, grants::revoke))
        .routes(routes!(cluster::status))
        .routes(routes!(cluster::replicas))
        .routes(routes!(cluster::usage))
        .routes(routes!(cluster::drain, cluster::stop_draining))
        .routes(routes!(cluster::remove_node))
        .routes(routes!(cluster::pause_repairs))
        .routes(routes!(cluster::found))
        .routes(routes!(cluster::go_on_without))
        .routes(routes!(cluster::force_recovery))
        .routes(routes!(cluster::confirm))
        .routes(routes!(health::live))
        .routes(routes!(health::ready))
        .routes(routes!(health::metrics))
}

/// Those from which backups and restores are made.
fn routes_of_archives() -> OpenApiRouter<Arc<App>> {
    OpenApiRouter::new()
        .routes(routes!(history::seal))
        .routes(routes!(history::seal_files))
        .routes(routes!(history::read))
        .routes(routes!(history::begin_restore, history::restore))
        .routes(routes!(archives::plan_backup))
        .routes(routes!(archives::dropped_names))
        .routes(routes!(archives::sign_ending))
        .routes(routes!(archives::renew_seals))
        .routes(routes!(known_archives::know_archive))
        .routes(routes!(archives::read_blocks))
        .routes(routes!(archives::write_run))
        .routes(routes!(archives::restore_blocks))
        .routes(routes!(steps::take_step))
        .routes(routes!(steps::followers))
        .routes(routes!(standing::of_backup))
        .routes(routes!(standing::of_access))
        .routes(routes!(access_copies::copy_access))
        .routes(routes!(access_copies::take_access))
        .routes(routes!(access_copies::from_version_7::restore_access))
        .routes(routes!(idempotency::read, idempotency::restore))
        .routes(routes!(position::read))
}

/// What a node needs of its own routes to close or open a collection.
fn own_router(app: Arc<App>) -> Router {
    let routes = routes_of_archives().routes(routes!(collections::describe)).routes(routes!(rerun::signers));
    Router::from(routes.routes(routes!(health::live)).with_state(app.clone()))
        .route_layer(middleware::from_fn_with_state(app.clone(), authorize))
        .layer(middleware::from_fn_with_state(app, observe))
}

/// The routes, the console and the description, behind the middleware that they need.
pub fn router(app: Arc<App>) -> Router {
    let (router, mut description) = described_routes().split_for_parts();
    describe_errors(&mut description);
    describe_keys(&mut description);
    describe_headers(&mut description);
    describe_names_in_queries(&mut description);
    let patterns: Arc<[String]> = description.paths.paths.keys().cloned().collect();
    // It needs no key, so all who ask share one copy.
    let description = Bytes::from(to_json(&defaults::in_words(&description)));
    router
        .route("/openapi.json", get(move || async move { encoded(description) }))
        .route_layer(middleware::from_fn_with_state(app.clone(), authorize))
        .merge(console::router())
        .merge(without_names())
        .method_not_allowed_fallback(|app, method, uri, request| {
            refuse(app, request, wrong_method(method, uri))
        })
        .fallback(move |app, uri, request| refuse(app, request, unknown_route(uri, &patterns)))
        .layer(middleware::from_fn_with_state(app.clone(), observe))
        .with_state(app)
}

/// Refuses what is left of the routes with a name in the query, once the listener has moved each name into its path.
fn without_names() -> Router<Arc<App>> {
    NAMES_IN_QUERIES.into_iter().fold(Router::new(), |router, (route, name, methods)| {
        let error = Error::invalid(format!("{name}: give it once, in the query or at the end of the path"));
        router.route(route, on(methods, |app, request| refuse(app, request, error)))
    })
}

fn describe_errors(description: &mut openapi::OpenApi) {
    let body = Content::new(Some(Ref::from_schema_name(ErrorBody::name())));
    let refusal = ResponseBuilder::new().description("A refusal").content("application/json", body).build();
    for (_, _, operation) in operations(description) {
        operation.responses.responses.insert("default".to_owned(), refusal.clone().into());
    }
}

fn describe_headers(description: &mut openapi::OpenApi) {
    for (method, route, operation) in operations(description) {
        for parameter in header_parameters(method, route) {
            operation.parameters.get_or_insert_default().push(parameter);
        }
    }
}

/// Each operation, after its method and its route.
fn operations(description: &mut openapi::OpenApi) -> impl Iterator<Item = (&str, &str, &mut Operation)> {
    description.paths.paths.iter_mut().flat_map(|(route, path)| {
        let by_method = [
            ("GET", &mut path.get),
            ("PUT", &mut path.put),
            ("POST", &mut path.post),
            ("PATCH", &mut path.patch),
            ("DELETE", &mut path.delete),
        ];
        by_method
            .into_iter()
            .filter_map(|(method, operation)| Some((method, route.as_str(), operation.as_mut()?)))
    })
}

/// Adds bearer authentication to the description. The empty requirement says that a node may also
/// need no key.
fn describe_keys(description: &mut openapi::OpenApi) {
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    description.components.get_or_insert_default().add_security_scheme("key", bearer);
    description.security =
        Some(vec![SecurityRequirement::new("key", [""; 0]), SecurityRequirement::default()]);
}

async fn refuse(app: Shared, request: Request, error: Error) -> Response {
    refuse_unrouted(&app, request, error).await
}

/// The status is 404 and not 405, because every status that a client can get must belong to one of
/// the API's error codes.
fn wrong_method(method: Method, uri: Uri) -> Error {
    let message = format!("{} takes no {method}; the Allow header says what it takes", uri.path());
    Error::new(ErrorCode::NotFound, message)
}

fn unknown_route(uri: Uri, patterns: &[String]) -> Error {
    let path = uri.path();
    let guesses: Vec<String> = patterns.iter().map(|pattern| filled_from(path, pattern)).collect();
    let hint = match nearest(path, guesses.iter().map(String::as_str)) {
        Some(guess) => format!("did you mean {guess}?"),
        None => "/openapi.json lists them".to_owned(),
    };
    Error::new(ErrorCode::NotFound, format!("there is no route {path}; {hint}"))
}

/// Fills each placeholder of a route's `pattern` with the segment that `path` has at the same
/// position.
fn filled_from(path: &str, pattern: &str) -> String {
    let mut given = path.split('/');
    let fill =
        |part| given.next().filter(|given| str::starts_with(part, '{') && !given.is_empty()).unwrap_or(part);
    pattern.split('/').map(fill).collect::<Vec<_>>().join("/")
}
