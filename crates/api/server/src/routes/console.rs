//! Serves the console's files, which are built into the program so that it works offline. The files
//! hold no data and need no key. The page gets its data from the API, with the user's key.

use std::sync::Arc;

use axum::Router;
use axum::http::header;
use axum::routing::get;
use reqwest::Url;

use super::Shared;
use crate::App;

/// Documents may contain anything, so the browser is told to run only these files and never to
/// parse a string as markup.
const POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
                      require-trusted-types-for 'script'";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../../console/index.html")),
    ("/console/icon.svg", "image/svg+xml", include_str!("../../console/icon.svg")),
    ("/console/style.css", "text/css; charset=utf-8", include_str!("../../console/style.css")),
    ("/console/account.js", SCRIPT, include_str!("../../console/account.js")),
    ("/console/api.js", SCRIPT, include_str!("../../console/api.js")),
    ("/console/batch.js", SCRIPT, include_str!("../../console/batch.js")),
    ("/console/cluster.js", SCRIPT, include_str!("../../console/cluster.js")),
    ("/console/cost.js", SCRIPT, include_str!("../../console/cost.js")),
    ("/console/dom.js", SCRIPT, include_str!("../../console/dom.js")),
    ("/console/export.js", SCRIPT, include_str!("../../console/export.js")),
    ("/console/facets.js", SCRIPT, include_str!("../../console/facets.js")),
    ("/console/filters.js", SCRIPT, include_str!("../../console/filters.js")),
    ("/console/history.js", SCRIPT, include_str!("../../console/history.js")),
    ("/console/layout.js", SCRIPT, include_str!("../../console/layout.js")),
    ("/console/main.js", SCRIPT, include_str!("../../console/main.js")),
    ("/console/number-keys.js", SCRIPT, include_str!("../../console/number-keys.js")),
    ("/console/objections.js", SCRIPT, include_str!("../../console/objections.js")),
    ("/console/outdated.js", SCRIPT, include_str!("../../console/outdated.js")),
    ("/console/privilege.js", SCRIPT, include_str!("../../console/privilege.js")),
    ("/console/query.js", SCRIPT, include_str!("../../console/query.js")),
    ("/console/reading.js", SCRIPT, include_str!("../../console/reading.js")),
    ("/console/reread.js", SCRIPT, include_str!("../../console/reread.js")),
    ("/console/rights.js", SCRIPT, include_str!("../../console/rights.js")),
    ("/console/saving.js", SCRIPT, include_str!("../../console/saving.js")),
    ("/console/search.js", SCRIPT, include_str!("../../console/search.js")),
    ("/console/several.js", SCRIPT, include_str!("../../console/several.js")),
    ("/console/sign-in.js", SCRIPT, include_str!("../../console/sign-in.js")),
    ("/console/table.js", SCRIPT, include_str!("../../console/table.js")),
    ("/console/tagging.js", SCRIPT, include_str!("../../console/tagging.js")),
    ("/console/terms.js", SCRIPT, include_str!("../../console/terms.js")),
    ("/console/text.js", SCRIPT, include_str!("../../console/text.js")),
    ("/console/usage.js", SCRIPT, include_str!("../../console/usage.js")),
    ("/console/viewer.js", SCRIPT, include_str!("../../console/viewer.js")),
    (
        "/console/vocabulary.js",
        SCRIPT,
        concat!("export default ", include_str!("../../../../core/model/src/vocabulary.json")),
    ),
    ("/console/withholding.js", SCRIPT, include_str!("../../console/withholding.js")),
];

/// A route for each of the console's files.
pub fn router() -> Router<Arc<App>> {
    FILES.iter().fold(Router::new(), |router, &(path, kind, content)| {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let serve = move |app: Shared| async move {
            let policy = if path == "/" { policy_of_page(&app).await } else { POLICY.to_owned() };
            (headers, [(header::CONTENT_SECURITY_POLICY, policy)], content)
        };
        router.route(path, get(serve))
    })
}

/// The page may also call the identity provider, to get its tokens.
async fn policy_of_page(app: &App) -> String {
    match app.console_sign_in().await.and_then(|provider| Url::parse(&provider.token_endpoint).ok()) {
        Some(url) => format!("{POLICY}; connect-src 'self' {}", url.origin().ascii_serialization()),
        None => POLICY.to_owned(),
    }
}
