//! The routes that write, patch and fetch documents.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use serde::Deserialize;
use serde_json::value::RawValue;
use tideline_api::{DocumentBody, PatchRequest, PatchResponse, Vector, WriteRequest, WriteResponse, parse};
use tideline_model::{
    AccessFilter, Author, CollectionId, Dated, DocId, Error, ErrorCode, GroupGrant, LeftOut, Pacer,
    PatchByFilter, Ranking, Result, Schema, Scope, Search, Sent, Snapshot, Value,
};
use tideline_node::WriteTarget;
use tideline_runtime::{BULK_BYTES, Charge, Memory, Purpose, joined};
use tideline_scheduler::{Phase, inherit, timed};
use tideline_search::Options;
use tideline_state::{ClusterState, Credential};
use tracing::Instrument;
use utoipa::IntoParams;

use super::Shared;
use super::embed::{Parsed, embed_sentences};
use super::second_snapshot::SecondSnapshot;
use crate::App;
use crate::auth::{Caller, Grantee, KeyWait, User};
use crate::extract::{Path, QueryString};
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, json, to_json, with_audited_snapshot};
use crate::responses::document_bytes;

/// Owns what a [`WriteTarget`] borrows, since a write runs as a task that outlives its request.
pub(super) struct Destination {
    collection: String,
    sent: Sent,
    idempotency_key: Option<String>,
    /// It is there if the caller is a person.
    group_grant: Option<GroupGrant>,
    access_filter: Option<AccessFilter>,
    filter_made_for: Option<CollectionId>,
    may_hide: bool,
    author: Author,
    credential: Option<Credential>,
}

impl Destination {
    /// Fails if the caller's key has been revoked while the body arrived.
    pub async fn confirm(
        app: &App,
        caller: &Grantee,
        user: &User,
        name: Dated<&str>,
        idempotency_key: Option<String>,
    ) -> Result<Self> {
        let credential = caller.credential(app, caller.group_grant().map(|it| &it.group)).await?;
        Ok(Self { credential, ..Self::unconfirmed(app, caller, user, name, idempotency_key)? })
    }

    fn unconfirmed(
        app: &App,
        caller: &Grantee,
        user: &User,
        Dated(name, sent): Dated<&str>,
        idempotency_key: Option<String>,
    ) -> Result<Self> {
        let (access_filter, filter_made_for) =
            caller.access_filter_in(name, &app.node.log.cluster_state())?.unzip();
        Ok(Self {
            collection: name.to_owned(),
            sent,
            idempotency_key,
            group_grant: caller.group_grant().cloned(),
            access_filter,
            filter_made_for,
            may_hide: caller.grant().may_hide(),
            author: caller.author(user),
            credential: caller.credentials(&app.node.log.cluster_state()).pop(),
        })
    }

    pub fn target(&self) -> WriteTarget<'_> {
        WriteTarget {
            collection: &self.collection,
            sent: self.sent,
            idempotency_key: self.idempotency_key.as_deref(),
            key_owner: self.author.by.as_deref().filter(|_| self.group_grant.is_some()),
            group_grant: self.group_grant.as_ref(),
            access_filter: self.access_filter.as_ref(),
            filter_made_for: self.filter_made_for,
            may_hide: self.may_hide,
            left_out: None,
            reserve_full_pages: None,
            author: Some(&self.author),
            credential: self.credential.as_ref(),
            sender_check: None,
        }
    }
}

/// Write documents
///
/// The write is atomic. It is acknowledged only once it is durable on a majority of each shard's
/// replicas.
#[utoipa::path(post, path = "/v1/collections/{name}/write", params(("name" = String, Path)),
    request_body = WriteRequest, responses((status = 200, body = WriteResponse)))]
pub async fn write(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let parse = |json: &[u8]| {
        let request = parse::<WriteRequest>(json)?;
        Ok((request.if_unchanged_since, request.into_parts()?))
    };
    let (((unchanged_since, (write, key)), share), permit) =
        app.admit_write(body, |body| app.write_bodies.read(body, parse)).await?;
    let caller = caller.for_write(&app, &name, &write).await?;
    let destination = match caller.is_all_powerful() {
        true => Destination::unconfirmed(&app, &caller, &user, Dated(&name, sent), key)?,
        false => Destination::confirm(&app, &caller, &user, Dated(&name, sent), key).await?,
    };
    let shared = app.clone();
    let task = async move {
        let _held = (share, permit);
        let is_valid = |cluster_state: &ClusterState| caller.is_valid_in(&shared, cluster_state);
        let sender_check = caller.is_all_powerful().then_some(&is_valid as _);
        let target = WriteTarget { sender_check, ..destination.target() };
        shared.node.write_if_unchanged(target, write, unchanged_since).await
    };
    let snapshot = joined(app.writes.spawn(inherit(timed(Phase::Write, task)).in_current_span())).await?;
    Ok(with_audited_snapshot(name, snapshot, json(&WriteResponse { snapshot })))
}

/// Patch every document that passes a filter
///
/// This is one atomic write of up to 1,048,576 documents. The collection's history records the ids
/// that the filter chose.
#[utoipa::path(post, path = "/v1/collections/{name}/patch", params(("name" = String, Path)),
    request_body = PatchRequest, responses((status = 200, body = PatchResponse)))]
pub async fn patch(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let memory = app.node.env.memory.clone();
    let read = move |json: &[u8]| {
        let for_filter = reserve_for_filter(json, &memory)?;
        let mut request = parse::<PatchRequest>(json)?;
        let (caller, skips_hidden) = (for_patch(&caller, &request)?, request.skip_hidden);
        let copies = FilterCopies::new(caller.grant()).and(Some(&request.filter), false)?.reserve(&memory)?;
        let parsed = match request.filter.sentences()?.is_empty() {
            true => Parsed::Ready(Box::new(request.into_parts(caller.forced_filter())?)),
            false => Parsed::WithSentences(Box::new(request)),
        };
        Ok((caller, skips_hidden, parsed, (for_filter, copies)))
    };
    let (((caller, skips_hidden, parsed, for_filter), share), permit) =
        app.admit_write(body, |body| app.write_bodies.read(body, read)).await?;
    let (as_sent, key) = match &parsed {
        Parsed::Ready(ready) => (ready.0.request, ready.1.clone()),
        Parsed::WithSentences(request) => (request.digest(), request.idempotency_key.clone()),
    };
    let prepared = async {
        let (patch, _) = match parsed {
            Parsed::Ready(ready) => *ready,
            Parsed::WithSentences(mut request) => {
                let deadline = KeyWait::default().deadline(None);
                embed_sentences(&app, &caller, &name, None, request.filter.sentences()?, deadline).await?;
                request.into_parts(caller.forced_filter())?
            }
        };
        caller.grant().check_scope(patch.listing.scope.as_ref())?;
        if patch.listing.filter.as_ref().is_some_and(|filter| !filter.all_related().is_empty()) {
            caller.require_sight_of_searches(
                &name,
                patch.listing.scope.as_ref(),
                &app.node.log.cluster_state(),
            )?;
        }
        let deadline = KeyWait::default().deadline(None);
        let second = SecondSnapshot { app: &app, caller: &caller, collection: &name, deadline };
        let (_, left_out) = second.for_search(&patch.listing, skips_hidden, None).await?;
        // A model may not give the same vector twice, so a retry is recognised by the request as it was sent.
        Ok((PatchByFilter { request: as_sent, ..patch }, left_out))
    };
    let prepared: Result<_> = prepared.await;
    let shared = app.clone();
    let reserve_page = move |k| shared.responses.reserve(&Search::top(k, Ranking::Listing));
    let candidates = (app.responses.admit_patch()?, reserve_page(WriteTarget::FEW_DOCUMENTS)?);
    let destination = Destination::confirm(&app, &caller, &user, Dated(&name, sent), key).await?;
    let node = app.node.clone();
    let task = async move {
        let _held = (share, for_filter, permit, candidates);
        let full_pages = OnceLock::new();
        let reserve = || reserve_page(Search::MAX_K).map(|room| _ = full_pages.set(room));
        let target = WriteTarget { reserve_full_pages: Some(&reserve), ..destination.target() };
        match prepared {
            Ok((patch, left_out)) => {
                node.patch_by_filter(WriteTarget { left_out: left_out.as_ref(), ..target }, patch).await
            }
            Err(error) => node.first_patch_or(error, target, as_sent).await,
        }
    };
    let (snapshot, count) =
        joined(app.writes.spawn(inherit(timed(Phase::Write, task)).in_current_span())).await?;
    Ok(with_audited_snapshot(name, snapshot, json(&PatchResponse { snapshot, count })))
}

/// Fails unless the caller's role allows the patch, and chooses a person's grant for it.
fn for_patch(caller: &Caller, request: &PatchRequest) -> Result<Grantee> {
    let PatchRequest { set, unset, add, remove, scope, .. } = request;
    let names = || [set, add, remove].into_iter().flat_map(|it| it.0.keys()).chain(unset).map(String::as_str);
    caller.for_change(|grant| grant.check_patch(names()))?.for_searches([scope])
}

/// Reserves the memory for a patch's filter before it is parsed. The body has been weighed as a write, but a
/// filter grows as much as that of a search.
fn reserve_for_filter(json: &[u8], memory: &Memory) -> Result<Charge> {
    const BYTES_PER_BYTE: u64 = 40;
    #[derive(Deserialize)]
    struct Filtered<'a> {
        #[serde(borrow)]
        filter: Option<&'a RawValue>,
    }
    // A malformed body may still be parsed up to its end, so all of it counts.
    let filter_bytes = |body: Filtered| body.filter.map_or(0, |filter| filter.get().len());
    match BYTES_PER_BYTE * serde_json::from_slice(json).map_or(json.len(), filter_bytes) as u64 {
        bytes @ ..BULK_BYTES => Ok(memory.charge(bytes)),
        bytes => memory.reserve(bytes, Purpose::Write).map_err(|error| error.within("filter")),
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SnapshotParameter {
    /// The snapshot to read. Defaults to the newest.
    snapshot: Option<u64>,
    /// Treat what has been hidden from the caller since `snapshot` as absent, instead of refusing the snapshot.
    #[serde(default)]
    skip_hidden: bool,
}

/// Read a document
#[utoipa::path(get, path = "/v1/collections/{name}/documents/{id}",
    params(("name" = String, Path), ("id" = String, Path), SnapshotParameter), responses((status = 200, body = DocumentBody)))]
pub async fn read(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path((name, id)): Path<(String, DocId)>,
    QueryString(SnapshotParameter { snapshot, skip_hidden }): QueryString<SnapshotParameter>,
) -> HandlerResult {
    app.in_one_collection(&caller, &name, || fetch(&app, &caller, &name, id.clone(), (snapshot, skip_hidden)))
        .await
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DocumentParameters {
    #[param(value_type = String)]
    id: DocId,
    /// The snapshot to read. Defaults to the newest.
    snapshot: Option<u64>,
    /// Treat what has been hidden from the caller since `snapshot` as absent, instead of refusing the snapshot.
    #[serde(default)]
    skip_hidden: bool,
}

/// Read a document whose id is in the query string
///
/// Use this for the ids `.` and `..`, which most clients can't put in a path even when they are
/// escaped.
#[utoipa::path(get, path = "/v1/collections/{name}/documents", params(("name" = String, Path), DocumentParameters),
    responses((status = 200, body = DocumentBody)))]
pub async fn read_by_query(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    QueryString(DocumentParameters { id, snapshot, skip_hidden }): QueryString<DocumentParameters>,
) -> HandlerResult {
    app.in_one_collection(&caller, &name, || fetch(&app, &caller, &name, id.clone(), (snapshot, skip_hidden)))
        .await
}

impl App {
    /// Runs a read that looks the collection up more than once. It runs again if the collection was replaced
    /// meanwhile, or a confined key could be shown one's documents by the other's schema.
    pub(super) async fn in_one_collection<F>(
        &self,
        caller: &Caller,
        name: &str,
        read: impl Fn() -> F,
    ) -> HandlerResult
    where
        F: Future<Output = HandlerResult>,
    {
        let id = || self.node.log.cluster_state().collection(name).ok().map(|collection| collection.id);
        loop {
            let (before, outcome) = (id(), read().await);
            if caller.sees_all_of(name) || id() == before {
                return outcome;
            }
        }
    }
}

/// Fetches a document. One that the caller's filter hides gets exactly the same error as one that
/// doesn't exist.
async fn fetch(
    app: &App,
    caller: &Caller,
    name: &str,
    id: DocId,
    (snapshot, skip_hidden): (Option<u64>, bool),
) -> HandlerResult {
    let asked = snapshot.map(Snapshot);
    let caller = &caller.for_ids(app, name, std::slice::from_ref(&id)).await?;
    let grant = caller.grant();
    let left_out = match asked {
        Some(asked) => hidden_since(app, caller, name, asked, skip_hidden).await?,
        None => LeftOut::default(),
    };
    let (snapshot, document) = match (app.node.searcher.document(name, id.clone(), asked).await, asked) {
        // The purged document may be one that this key must not know of. It counts as absent here,
        // and `check_unpurged` below decides by the key's own scopes.
        (Err(error), Some(asked)) if error.code == ErrorCode::SnapshotPurged && grant.is_confined() => {
            (asked, None)
        }
        (found, _) => found?,
    };
    let schema = app.node.log.cluster_state().collection(name)?.schema.clone();
    let access_filter = caller.grant().access_filter_in(&schema)?;
    let access_filter = access_filter.map(|access_filter| access_filter.validate(&schema)).transpose()?;
    let pace = &mut Pacer::within(&app.node.env.memory.room_for_searches());
    let document = match (document.filter(|_| !left_out.contains(&id)), access_filter) {
        (Some(document), Some(access_filter)) => {
            access_filter.allows(&document, pace).await?.then_some(document)
        }
        (document, _) => document,
    };
    if let (None, Some(asked), true) = (&document, asked, grant.is_confined()) {
        check_unpurged(app, name, &schema, grant.scopes.as_ref(), asked).await?;
    }
    let absent = || format!("{name} has no document {:?} at snapshot {snapshot}", id.as_str());
    let document = document.ok_or_else(|| Error::new(ErrorCode::NotFound, absent()))?;
    let bytes = document_bytes(&document);
    app.node.env.memory.check_room_for_search(bytes as u64, bytes as u64)?;
    Ok(with_audited_snapshot(
        name.to_owned(),
        snapshot,
        app.responses.send(bytes, || to_json(&DocumentBody::new(document, Vector::Numbers))).await?,
    ))
}

/// What has been hidden from the caller since a snapshot. Unless it may be skipped, the snapshot is refused instead.
async fn hidden_since(
    app: &App,
    caller: &Grantee,
    collection: &str,
    snapshot: Snapshot,
    may_skip: bool,
) -> Result<LeftOut> {
    let second = SecondSnapshot { app, caller, collection, deadline: KeyWait::default().deadline(None) };
    if may_skip && let Some((_, left_out)) = second.now(snapshot, None).await? {
        return Ok(left_out);
    }
    app.node.searcher.check_snapshot(collection, snapshot, caller.grant()).await.map(|()| LeftOut::default())
}

/// Fails with `snapshot_purged` if a search in one of `scopes` would, or without scopes, a search of
/// the whole collection. It deliberately does not take the id that was asked for, so that its result
/// can't reveal which hidden documents were purged.
async fn check_unpurged(
    app: &App,
    name: &str,
    schema: &Schema,
    scopes: Option<&BTreeSet<Value>>,
    snapshot: Snapshot,
) -> Result<()> {
    let listing = Search { snapshot: Some(snapshot), ..Search::top(1, Ranking::Listing) };
    let Some(scopes) = scopes else {
        return app.node.searcher.search(name, listing, Options::default()).await.map(drop);
    };
    let Some((attribute, kind)) = schema.scoped_by() else { return Ok(()) };
    for value in scopes.iter().filter(|value| value.kind() == kind) {
        let scope = Some(Scope { attribute: attribute.to_owned(), value: value.clone() });
        app.node.searcher.search(name, Search { scope, ..listing.clone() }, Options::default()).await?;
    }
    Ok(())
}
