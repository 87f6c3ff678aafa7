//! The route that signs the list of an export's documents.

use std::collections::BTreeMap;
use std::time::SystemTime;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    ProducedDocument, ProductionPage, ProductionRequest, SearchOptions, SearchRequest, parse,
};
use tideline_model::scope_chain::sha256;
use tideline_model::{Error, ErrorCode, Filter, Hit, Include, Ranking, Result, Scope, Search, Value};
use tideline_search::Options;

use super::Shared;
use super::second_snapshot::SecondSnapshot;
use crate::auth::{Caller, Grantee, KeyWait};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, to_json};

/// A signature has 128 hex digits.
const MAX_STATED_BYTES: usize = 128;

/// Sign a list of produced documents
///
/// Reads the documents, and signs their ids and the digests of their texts. A long list is signed page by page.
/// The answer is `conflict` if the snapshot doesn't show this key all of them.
#[utoipa::path(post, path = "/v1/collections/{name}/production", operation_id = "sign_production",
    params(("name" = String, Path)), request_body = ProductionRequest, responses((status = 200, body = ProductionPage)))]
pub async fn sign(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(collection): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse::<ProductionRequest>).await?;
    let caller = caller.for_searches([&request.scope])?;
    let _copies = FilterCopies::new(caller.grant()).and(None, false)?.reserve(&app.node.env.memory)?;
    let search = listing_of(&request, &caller)?;
    let ProductionRequest { snapshot, scope, ids, has_text, previous, file } = request;
    // A document that has been hidden since counts as absent, and other marks don't matter.
    let deadline = KeyWait::default().deadline(None);
    let second = SecondSnapshot { app: &app, caller: &caller, collection: &collection, deadline };
    let left_out = second.without_receipt(snapshot, search.scope.as_ref()).await?;
    let options = Options { grant: caller.confinement(), left_out, ..Options::default() };
    let hits = Box::pin(app.node.searcher.search(&collection, search, options)).await?.hits;
    caller.confirm(&app).await?;
    let bytes = hits.iter().flat_map(|hit| &hit.document).map(|document| document.text.len() as u64).sum();
    let digest = move |hit: Hit| {
        (hit.key.id, has_text.then(|| sha256([hit.document.unwrap_or_default().text.as_bytes()]).to_string()))
    };
    let digests: BTreeMap<_, _> =
        app.node.env.compute(bytes, move || hits.into_iter().map(digest).collect()).await;
    let produced = |id| match digests.get(&id).cloned() {
        Some(text) => Ok(ProducedDocument { id, text }),
        None => {
            Err(Error::new(ErrorCode::Conflict, format!("ids: snapshot {snapshot} doesn't have all of them")))
        }
    };
    let page_bytes = ids.iter().map(|id| id.as_str().len() + MAX_STATED_BYTES).sum();
    let documents = ids.into_iter().map(produced).collect::<Result<_>>()?;
    let signed_at = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
    let page = ProductionPage {
        collection,
        snapshot,
        scope,
        documents,
        previous,
        file,
        signed_at,
        ..Default::default()
    };
    let key = app.node.signer.key().await?;
    Ok(app.responses.send(page_bytes, move || to_json(&page.signed(&key))).await?)
}

/// The search that fetches the request's documents, as far as the caller may see them.
fn listing_of(request: &ProductionRequest, caller: &Grantee) -> Result<Search> {
    if request.ids.len() > ProductionRequest::MAX_IDS {
        return Err(Error::invalid(format!("ids: name at most {}", ProductionRequest::MAX_IDS)));
    }
    if request.previous.iter().chain(&request.file).any(|text| text.len() > MAX_STATED_BYTES) {
        return Err(Error::invalid("previous and file: must be a signature and a digest"));
    }
    let values = request.ids.iter().map(|id| Value::Keyword(id.to_string())).collect();
    let search = Search {
        filter: Some(Filter::In { attribute: Filter::ID.to_owned(), values }),
        scope: request.scope.clone().map(|value| Scope::new(value.into())),
        snapshot: Some(request.snapshot),
        include: Include { text: request.has_text, ..Include::default() },
        ..Search::top(ProductionRequest::MAX_IDS as u32, Ranking::Listing)
    };
    caller.grant().check_scope(search.scope.as_ref())?;
    let asked = SearchRequest::new(&search, &SearchOptions::default());
    Ok(caller.forced_filter().into_iter().try_fold(asked, SearchRequest::within)?.into_parts()?.0)
}
