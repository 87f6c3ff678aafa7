//! The table of which permission each route requires.

use tideline_model::AccessRole;

/// What a route requires of the caller's key.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Permission {
    Nothing,
    /// Any valid key will do, because the handler shows or changes only what belongs to the caller.
    AnyKey,
    /// The route reveals something about every collection, or about the work done for every key.
    Overview,
    /// The key must have this role in the collection that the path names.
    Collection(AccessRole),
    /// The key must be an admin of all collections.
    ClusterAdmin,
}

/// Whether the route is read-only and brings the cluster state up to date itself. The key of such a
/// request is confirmed after the handler, not before.
pub fn is_search(route: &str) -> bool {
    matches!(route, "/v1/rerun" | "/v1/search")
        || matches!(
            route.strip_prefix("/v1/collections/{name}/"),
            Some("search" | "searches" | "explain" | "terms" | "embed")
        )
}

/// Whether the route is one by which an operator makes room on a full disk, or stops what fills it.
pub fn is_repair(method: &str, route: &str) -> bool {
    matches!(
        (method, route),
        ("DELETE", "/v1/keys/{key}" | "/v1/grants/{group}" | "/v1/collections/{name}")
            | ("DELETE", "/v1/collections/{name}/split" | "/v1/collections/{name}/holds/{label}")
    ) || route.starts_with("/v1/cluster/")
}

/// The permission that a route requires. A route that is not listed requires a cluster admin, so
/// forgetting to list a new route exposes nothing.
pub fn required_permission(method: &str, route: &str) -> Permission {
    match (method, route) {
        ("GET", "/livez" | "/readyz" | "/openapi.json" | "/v1/sign-in") => Permission::Nothing,
        ("GET", "/v1/whoami" | "/v1/position" | "/v1/collections")
        | ("DELETE", "/v1/searches/{request_id}") => Permission::AnyKey,
        ("GET", "/v1/signers" | "/v1/backup/dropped")
        | ("POST", "/v1/rerun" | "/v1/search" | "/v1/backup/renew" | "/v1/backup/archive") => {
            Permission::AnyKey
        }
        ("GET", "/v1/cluster" | "/v1/cluster/replicas" | "/v1/cluster/usage" | "/metrics") => {
            Permission::Overview
        }
        ("POST", route) if is_search(route) => Permission::Collection(AccessRole::Read),
        ("GET", "/v1/collections/{name}")
        | ("POST", "/v1/collections/{name}/versions")
        | ("POST", "/v1/collections/{name}/production" | "/v1/collections/{name}/objections")
        | ("GET", "/v1/collections/{name}/documents/{id}/history")
        | ("GET", "/v1/collections/{name}/document-history")
        | ("GET", "/v1/collections/{name}/documents" | "/v1/collections/{name}/documents/{id}") => {
            Permission::Collection(AccessRole::Read)
        }
        // The handlers check which changes the role allows.
        ("POST", "/v1/collections/{name}/write" | "/v1/collections/{name}/patch") => {
            Permission::Collection(AccessRole::Review)
        }
        ("POST", "/v1/collections/{name}/load") => Permission::Collection(AccessRole::Write),
        ("PUT" | "DELETE", "/v1/collections/{name}" | "/v1/collections/{name}/holds/{label}")
        | ("PATCH", "/v1/collections/{name}")
        | ("POST", "/v1/collections/{name}/purge" | "/v1/collections/{name}/purge/preview")
        | ("GET", "/v1/collections/{name}/idempotency")
        | ("POST", "/v1/collections/{name}/history/scope" | "/v1/collections/{name}/backup/ending")
        | ("POST", "/v1/collections/{name}/backup/standing")
        | ("POST", "/v1/collections/{name}/seal/files" | "/v1/collections/{name}/backup/plan")
        | ("POST", "/v1/collections/{name}/backup/page" | "/v1/collections/{name}/backup/run")
        | ("GET", "/v1/collections/{name}/seal" | "/v1/collections/{name}/history") => {
            Permission::Collection(AccessRole::Admin)
        }
        _ => Permission::ClusterAdmin,
    }
}

/// Whether an operator needs the route to see or mend a cluster that has no quorum.
pub fn needs_no_quorum(route: &str) -> bool {
    required_permission("GET", route) == Permission::Overview
        || matches!(
            route,
            "/v1/cluster/found" | "/v1/cluster/go-on-without" | "/v1/cluster/force-recovery" | "/v1/whoami"
        )
}

/// Whether a node still serves the route once it has been removed. Its own removal may have to be repeated.
pub fn outlasts_removal(route: &str) -> bool {
    let asks_all_nodes = matches!(route, "/v1/cluster/replicas" | "/v1/cluster/usage");
    needs_no_quorum(route) && !asks_all_nodes || route == "/v1/cluster/nodes/{node}"
}
