//! Lets a request give a free-form name in its query instead of its path.
//!
//! A proxy may decode a path, merge its slashes and resolve its dots, and so turn one name into another. It leaves the
//! query alone. The name is put back before the request is routed, so both forms have the same permissions, guards and
//! lines in the audit log.

use axum::http::{Method, Request, Uri};
use axum::routing::MethodFilter;
use utoipa::openapi::OpenApi;
use utoipa::openapi::path::ParameterIn;

const PUT_OR_DELETE: MethodFilter = MethodFilter::PUT.or(MethodFilter::DELETE);
/// The routes that end in a free-form name, each without that end, with the name of its parameter and its methods.
pub const NAMES_IN_QUERIES: [(&str, &str, MethodFilter); 3] = [
    ("/v1/grants", "group", PUT_OR_DELETE),
    ("/v1/collections/{name}/holds", "label", PUT_OR_DELETE),
    ("/v1/searches", "request_id", MethodFilter::DELETE),
];

/// Turns `PUT /v1/grants?group=a/b` into `PUT /v1/grants/a%2Fb`.
pub fn move_into_path<B>(request: &mut Request<B>) {
    if matches!(*request.method(), Method::PUT | Method::DELETE)
        && let Some(uri) = with_name_in_path(request.uri())
    {
        *request.uri_mut() = uri;
    }
}

/// It is `None` unless the query has the name exactly once.
fn with_name_in_path(uri: &Uri) -> Option<Uri> {
    let (_, parameter, _) = NAMES_IN_QUERIES.iter().find(|(route, ..)| fits(route, uri.path()))?;
    let (named, others): (Vec<_>, Vec<_>) =
        uri.query()?.split('&').partition(|pair| pair.split('=').next() == Some(parameter));
    let [named] = named[..] else { return None };
    let name = named.split_once('=')?.1.replace('+', "%20").replace('/', "%2F").replace('?', "%3F");
    let query = if others.is_empty() { String::new() } else { format!("?{}", others.join("&")) };
    let mut parts = uri.clone().into_parts();
    parts.path_and_query = Some(format!("{}/{name}{query}", uri.path()).parse().ok()?);
    Uri::from_parts(parts).ok()
}

fn fits(route: &str, path: &str) -> bool {
    let mut given = path.split('/');
    let fits = |part: &str| given.next().is_some_and(|it| it == part || part.starts_with('{'));
    route.split('/').all(fits) && given.next().is_none()
}

/// Adds the operations with the name in the query, as copies of those with it in the path.
pub fn describe_names_in_queries(description: &mut OpenApi) {
    let paths = &mut description.paths.paths;
    for (route, name, _) in NAMES_IN_QUERIES {
        let mut copy = paths[&format!("{route}/{{{name}}}")].clone();
        for operation in copy.put.iter_mut().chain(&mut copy.delete) {
            operation.operation_id.iter_mut().for_each(|id| id.push_str("_by_query"));
            let parameters = operation.parameters.iter_mut().flatten();
            parameters.filter(|it| it.name == name).for_each(|it| it.parameter_in = ParameterIn::Query);
        }
        paths.entry(route.to_owned()).or_default().merge_operations(copy);
    }
}
