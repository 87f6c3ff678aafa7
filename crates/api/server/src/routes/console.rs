//! Serves the console's files, which are built into the program so that it works offline. The files
//! hold no data and need no key. The page gets its data from the API, with the user's key.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Documents may contain anything, so the browser is told to run only these files and never to
/// parse a string as markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 23] = [
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../console/icon.svg")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../console/style.css")),
    ("/console/api.js", SCRIPT, include_str!("../../console/api.js")),
    ("/console/cluster.js", SCRIPT, include_str!("../../console/cluster.js")),
    ("/console/cost.js", SCRIPT, include_str!("../../console/cost.js")),
    ("/console/dom.js", SCRIPT, include_str!("../../console/dom.js")),
    ("/console/export.js", SCRIPT, include_str!("../../console/export.js")),
    ("/console/facets.js", SCRIPT, include_str!("../../console/facets.js")),
    ("/console/filters.js", SCRIPT, include_str!("../../console/filters.js")),
    ("/console/layout.js", SCRIPT, include_str!("../../console/layout.js")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/privilege.js", SCRIPT, include_str!("../../console/privilege.js")),
    ("/console/query.js", SCRIPT, include_str!("../../console/query.js")),
    ("/console/reading.js", SCRIPT, include_str!("../../console/reading.js")),
    ("/console/search.js", SCRIPT, include_str!("../../console/search.js")),
    ("/console/table.js", SCRIPT, include_str!("../../console/table.js")),
    ("/console/tagging.js", SCRIPT, include_str!("../../console/tagging.js")),
    ("/console/terms.js", SCRIPT, include_str!("../../console/terms.js")),
    ("/console/text.js", SCRIPT, include_str!("../../console/text.js")),
    ("/console/usage.js", SCRIPT, include_str!("../../console/usage.js")),
    ("/console/viewer.js", SCRIPT, include_str!("../../console/viewer.js")),
    (
        "/console/vocabulary.js",
        SCRIPT,
        concat!("export default ", include_str!("../../console/vocabulary.json")),
    ),
];

/// A route for each of the console's files.
pub fn router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, content)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get(move || async move { (headers, content) }))
    })
}
