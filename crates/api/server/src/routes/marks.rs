//! The rule by which marks of privilege stop a hand-over. The console, `export` and `disclose` all ask this route.
//!
//! An attachment is as privileged as its message may be, whether or not a search finds the message. So a relative's mark
//! counts too, until that relative has been withheld. Its values of unknown meaning don't, since nearly every family has one.

use std::collections::{BTreeMap, BTreeSet};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    Attribute, FilterBody, MarkBody, MarksRequest, MarksResponse, RelatedBody, SearchRequest, parse,
};
use tideline_model::vocabulary::{Judge, Verdict, is_family};
use tideline_model::{DocId, Document, Error, ErrorCode, Filter, Result, Schema, Search, Snapshot, Value};
use tideline_search::Options;

use super::Shared;
use super::second_snapshot::SecondSnapshot;
use crate::auth::{Caller, Grantee, KeyWait};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, to_json};

/// What a mark's JSON takes beside its strings.
const MARK_BYTES: usize = 128;

/// The marks that have been found so far: for each, the documents and then the relatives that have it.
struct Found {
    judges: BTreeMap<String, Judge>,
    marks: BTreeMap<(Verdict, String, Value), [BTreeSet<DocId>; 2]>,
    bytes: usize,
}

/// Find marks of privilege
///
/// Lists the values that mark some documents as privileged or may, and the marks of the other members of their families.
#[utoipa::path(post, path = "/v1/collections/{name}/marks", operation_id = "find_marks",
    params(("name" = String, Path)), request_body = MarksRequest, responses((status = 200, body = MarksResponse)))]
pub async fn find(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(collection): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse::<MarksRequest>).await?;
    if request.ids.len() > MarksRequest::MAX_IDS {
        return Err(Error::invalid(format!("ids: name at most {}", MarksRequest::MAX_IDS)).into());
    }
    let caller = caller.for_searches([&request.scope])?;
    let schema = app.node.log.read_index().await?.collection(&collection)?.schema.clone();
    let deadline = KeyWait::default().deadline(None);
    let second = SecondSnapshot { app: &app, caller: &caller, collection: &collection, deadline };
    let (mut found, mut held) = (Found::new(&schema), app.node.env.memory.room_for_one_search().held());
    for (filter, are_relatives) in found.filters_for(&request, &schema) {
        let _copies =
            FilterCopies::new(caller.grant()).and(Some(&filter), false)?.reserve(&app.node.env.memory)?;
        let attributes = found.judges.keys().cloned().collect();
        let mut page = Some(first_page(filter, attributes, &request.scope, request.snapshot, &caller)?);
        while let Some(search) = page {
            let documents;
            (documents, page) = Box::pin(read_page(&second, search)).await?;
            let judge = move || documents.into_iter().fold(found, |found, it| found.with(it, are_relatives));
            found = app.node.env.compute(0, judge).await;
            held.grow_to(found.bytes)?;
        }
    }
    caller.confirm(&app).await?;
    drop(held);
    Ok(app.responses.send(found.bytes, move || to_json(&found.into_response())).await?)
}

/// The search for some attributes of all the documents that pass `filter`, as far as the caller sees them.
pub(super) fn first_page(
    filter: FilterBody,
    attributes: Vec<String>,
    scope: &Option<Attribute>,
    snapshot: Option<Snapshot>,
    caller: &Grantee,
) -> Result<Search> {
    let asked = SearchRequest {
        filter: Some(filter),
        scope: scope.clone(),
        snapshot,
        k: Some(MarksRequest::MAX_IDS as u32 + 1),
        attributes: Some(attributes),
        ..SearchRequest::default()
    };
    let (search, _) =
        caller.forced_filter().into_iter().try_fold(asked, SearchRequest::within)?.into_parts()?;
    caller.grant().check_scope(search.scope.as_ref()).map(|()| search)
}

/// Some documents, and the search for the rest of them.
pub(super) async fn read_page(
    second: &SecondSnapshot<'_>,
    mut search: Search,
) -> Result<(Vec<Document>, Option<Search>)> {
    let left_out = match search.snapshot {
        Some(snapshot) => second.without_receipt(snapshot, search.scope.as_ref()).await?,
        None => None,
    };
    let options = Options { grant: second.caller.confinement(), left_out, ..Options::default() };
    match second.app.node.searcher.search(second.collection, search.clone(), options).await {
        Err(error) if error.code == ErrorCode::TooLarge && search.k > 1 => {
            search.k /= 2;
            Ok((Vec::new(), Some(search)))
        }
        answer => {
            let (answer, last) = (answer?, search.k as usize - 1);
            let rest = (answer.hits.len() > last).then(|| search.after_hit(&answer, last));
            let with_id =
                |hit: tideline_model::Hit| Document { id: hit.key.id, ..*hit.document.unwrap_or_default() };
            Ok((answer.hits.into_iter().map(with_id).collect(), rest))
        }
    }
}

impl Found {
    fn new(schema: &Schema) -> Self {
        let judges =
            schema.attributes.iter().map(|(name, &kind)| (name.clone(), Judge::of(name, kind, schema)));
        let can_mark =
            |judge: &Judge| judge.can_give(Verdict::Privileged) || judge.can_give(Verdict::Unknown);
        Self {
            judges: judges.filter(|it| can_mark(&it.1)).collect(),
            marks: BTreeMap::new(),
            bytes: MARK_BYTES,
        }
    }

    /// The filters for all documents whose marks may count, each with whether those are relatives.
    fn filters_for(&self, request: &MarksRequest, schema: &Schema) -> Vec<(FilterBody, bool)> {
        let values = request.ids.iter().map(|id| Value::Keyword(id.to_string())).collect();
        let named = FilterBody::from(&Filter::In { attribute: Filter::ID.to_owned(), values });
        let not = |filter: &FilterBody| FilterBody::Not(Box::new(filter.clone()));
        let claiming = self.judges.iter().filter(|it| it.1.can_give(Verdict::Privileged));
        let candidates = Vec::from_iter(claiming.map(|it| FilterBody::Exists(it.0.clone())));
        let makes_family = |name: &&String| is_family(name, schema) && !request.not_families.contains(name);
        let relatives = |by: &String| {
            let related = FilterBody::Related(RelatedBody { by: by.clone(), to: Box::new(named.clone()) });
            let parts = [related, not(&named), FilterBody::Or(candidates.clone())];
            (FilterBody::And(parts.into_iter().chain(request.withheld.iter().map(not)).collect()), true)
        };
        let families = schema.attributes.keys().filter(makes_family).filter(|_| !candidates.is_empty());
        let own = (!request.relatives_only && !self.judges.is_empty()).then(|| (named.clone(), false));
        own.into_iter().chain(families.map(relatives)).collect()
    }

    fn with(mut self, Document { id, attributes, .. }: Document, is_relative: bool) -> Self {
        for (name, held) in attributes {
            let Some(judge) = self.judges.get(&name) else { continue };
            for (value, verdict) in judge.verdicts_on(held) {
                if verdict == Verdict::Privileged || verdict == Verdict::Unknown && !is_relative {
                    let bytes = MARK_BYTES + name.len() + value.bytes();
                    let holders = self.marks.entry((verdict, name.clone(), value)).or_insert_with(|| {
                        self.bytes += bytes;
                        Default::default()
                    });
                    holders[usize::from(is_relative)].insert(id.clone());
                    self.bytes += size_of::<DocId>() + id.json_bytes();
                }
            }
        }
        self
    }

    fn into_response(self) -> MarksResponse {
        let body = |((verdict, attribute, value), holders): ((_, _, Value), [BTreeSet<DocId>; 2])| {
            let [ids, relatives] = holders.map(Vec::from_iter);
            MarkBody { verdict, attribute, value: Attribute::from(value), ids, relatives }
        };
        MarksResponse {
            attributes: self.judges.into_keys().collect(),
            marks: self.marks.into_iter().map(body).collect(),
        }
    }
}
