//! The rule by which a document that is gone still counts for its family. The console, `export` and `disclose` all ask this route.
//!
//! A deleted document counts as it was in the end, even if its id has been written again, since that may be a slip sheet.
//! A purge erases the marks and the family, so a purged document counts as marked, for the family that is named after it.

use std::collections::{BTreeMap, BTreeSet};

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    FilterBody, MarksRequest, RemovedBody, RemovedCause, RemovedRequest, RemovedResponse, SearchRequest,
    parse,
};
use tideline_model::vocabulary::{Judge, Verdict, families_named_after, is_family, is_imported_message};
use tideline_model::{DeletedQuery, DocId, Filter, Result, Schema, Scope, Snapshot, Value, Version};

use super::Shared;
use super::marks::{first_page, read_page};
use super::second_snapshot::SecondSnapshot;
use crate::auth::{Caller, KeyWait};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, to_json};

/// What an entry's JSON takes beside its strings.
const ENTRY_BYTES: usize = 128;

/// The removed members of each family, by its attribute and then its value.
type Families = BTreeMap<String, BTreeMap<String, BTreeMap<DocId, RemovedCause>>>;

/// What the caller has decided, as tests of one document.
#[derive(Default)]
struct Decided {
    /// A document that passes one of these is withheld, and its family may go.
    alone: Vec<Filter>,
    /// For each attribute, the tests that withhold a family with its member.
    with_family: BTreeMap<String, Vec<Filter>>,
}

struct Question<'a> {
    second: SecondSnapshot<'a>,
    request: &'a RemovedRequest,
    schema: &'a Schema,
    scope: Option<Scope>,
}

/// Find removed members of families
///
/// Lists the deleted and purged documents that keep their families from being handed over.
#[utoipa::path(post, path = "/v1/collections/{name}/removed", operation_id = "find_removed",
    params(("name" = String, Path)), request_body = RemovedRequest, responses((status = 200, body = RemovedResponse)))]
pub async fn find(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(collection): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse::<RemovedRequest>).await?;
    let caller = caller.for_searches([&request.scope])?;
    let schema = app.node.log.read_index().await?.collection(&collection)?.schema.clone();
    let withheld = FilterBody::Or(request.withheld.clone());
    let _copies =
        FilterCopies::new(caller.grant()).and(Some(&withheld), false)?.reserve(&app.node.env.memory)?;
    let asked =
        SearchRequest { filter: Some(withheld), scope: request.scope.clone(), ..SearchRequest::default() };
    let (search, _) = asked.into_parts()?;
    caller.grant().check_scope(search.scope.as_ref())?;
    let mut decided = Decided::default();
    decided.add(schema.validate_filter(search.filter.expect("it was given"))?);
    let deadline = KeyWait::default().deadline(None);
    let second = SecondSnapshot { app: &app, caller: &caller, collection: &collection, deadline };
    let question =
        Question { second, request: &request, schema: &schema, scope: schema.validate_scope(search.scope)? };
    let withholds_families = !decided.with_family.is_empty();
    let families = Box::pin(question.removed(decided)).await?;
    let (removed, bytes) = Box::pin(question.with_relatives(families)).await?;
    let untraced = if withholds_families { Box::pin(question.untraced(&removed)).await? } else { Vec::new() };
    let bytes = bytes + untraced.iter().map(|id| size_of::<DocId>() + id.json_bytes()).sum::<usize>();
    caller.confirm(&app).await?;
    Ok(app.responses.send(bytes, move || to_json(&RemovedResponse { removed, untraced })).await?)
}

impl Decided {
    fn add(&mut self, withheld: Filter) {
        match withheld {
            Filter::Or(parts) => parts.into_iter().for_each(|part| self.add(part)),
            Filter::Related(related) => {
                self.with_family.entry(related.by).or_default().push(of_one(related.to))
            }
            other => self.alone.push(of_one(other)),
        }
    }
}

/// A deleted document is in no snapshot, so it is its own only relative.
fn of_one(filter: Filter) -> Filter {
    match filter {
        Filter::And(parts) => Filter::And(parts.into_iter().map(of_one).collect()),
        Filter::Or(parts) => Filter::Or(parts.into_iter().map(of_one).collect()),
        Filter::Not(part) => Filter::Not(of_one(*part).into()),
        Filter::Related(related) => of_one(related.to),
        other => other,
    }
}

impl Question<'_> {
    async fn removed(&self, Decided { alone, with_family }: Decided) -> Result<Families> {
        let attributes = &self.schema.attributes;
        let claiming =
            attributes.iter().filter(|it| Judge::of(it.0, *it.1, self.schema).can_give(Verdict::Privileged));
        let candidates = Vec::from_iter(claiming.map(|it| Filter::Exists(it.0.clone())));
        let names = attributes.keys().filter(|name| match &self.request.families {
            Some(families) => families.contains(name),
            None => is_family(name, self.schema),
        });
        let names = Vec::from_iter(names.filter(|_| !candidates.is_empty()).cloned());
        let mut found = Families::new();
        if names.is_empty() && with_family.is_empty() {
            return Ok(found);
        }
        self.second.app.node.log.require_version(Version::V7, "a look at removed relatives").await?;
        if !names.is_empty() {
            let undecided = Filter::And(vec![Filter::Or(candidates), Filter::Not(Filter::Or(alone).into())]);
            self.add_deleted(&mut found, &names, undecided, true).await?;
        }
        for id in self.purged().await?.into_iter().filter(|id| !self.request.released.contains(id)) {
            for by in BTreeSet::from_iter(names.iter().chain(with_family.keys())) {
                let cause = RemovedCause::Purged { is_withheld: with_family.contains_key(by) };
                for family in families_named_after(id.as_str()) {
                    let members = found.entry(by.clone()).or_default().entry(family.to_owned()).or_default();
                    members.insert(id.clone(), cause.clone());
                }
            }
        }
        for (by, tests) in with_family {
            self.add_deleted(&mut found, &[by], Filter::Or(tests), false).await?;
        }
        Ok(found)
    }

    async fn add_deleted(
        &self,
        found: &mut Families,
        names: &[String],
        filter: Filter,
        is_for_marks: bool,
    ) -> Result<()> {
        let SecondSnapshot { app, caller, collection, .. } = self.second;
        let access = caller.grant().access_filter_in(self.schema)?;
        let query = DeletedQuery {
            scope: self.scope.clone(),
            through: self.request.through.unwrap_or(Snapshot(u64::MAX)),
            filter,
            access: access.map(|it| it.validated_filter(self.schema)).transpose()?,
            families: names.to_vec(),
            marks_under: is_for_marks.then(|| self.schema.clone()),
        };
        let deleted = app.node.searcher.deleted(collection, query).await?;
        for version in deleted.into_iter().filter(|it| !self.request.released.contains(&it.id)) {
            for by in names {
                let Some(Value::Keyword(family)) = version.attributes.get(by) else { continue };
                let members = found.entry(by.clone()).or_default().entry(family.clone()).or_default();
                let cause = members.entry(version.id.clone()).or_insert(RemovedCause::Marked(Vec::new()));
                match cause {
                    RemovedCause::Marked(marks) if is_for_marks => {
                        let held = version.attributes.iter().filter(|it| !names.contains(it.0));
                        marks.extend(held.map(|(name, value)| (name.clone(), value.clone().into())));
                    }
                    _ => *cause = RemovedCause::Withheld,
                }
            }
        }
        Ok(())
    }

    /// This also has the ids that have been written again, unless the caller is confined.
    async fn purged(&self) -> Result<Vec<DocId>> {
        let SecondSnapshot { app, caller, collection, .. } = self.second;
        if caller.grant().is_confined() {
            return self.purged_in_scope().await;
        }
        let cluster_state = app.node.log.read_index().await?;
        let history = &app.node.replication.history;
        Ok(Vec::from_iter(history.purged_after(cluster_state.collection(collection)?, Snapshot(0)).await?))
    }

    /// A key with a filter is told of none, since they may have been hidden from it.
    async fn purged_in_scope(&self) -> Result<Vec<DocId>> {
        let SecondSnapshot { app, caller, collection, .. } = self.second;
        if caller.grant().access_filter.is_some() {
            return Ok(Vec::new());
        }
        let scopes = caller.grant().access_filter_in(self.schema)?;
        app.node.purged_ids(collection, scopes.as_ref(), self.scope.clone(), "", usize::MAX).await
    }

    async fn untraced(&self, removed: &[RemovedBody]) -> Result<Vec<DocId>> {
        let settled = BTreeSet::from_iter(removed.iter().map(|it| &it.id).chain(&self.request.released));
        let mut purged = self.purged_in_scope().await?;
        purged.retain(|id| {
            !settled.contains(id) && !families_named_after(id.as_str()).any(is_imported_message)
        });
        Ok(purged)
    }

    /// The answer, and about how long its JSON is.
    async fn with_relatives(&self, families: Families) -> Result<(Vec<RemovedBody>, usize)> {
        let (mut all, mut bytes) = (Vec::new(), ENTRY_BYTES);
        let mut held = self.second.app.node.env.memory.room_for_one_search().held();
        for (by, families) in families {
            for some in Vec::from_iter(families).chunks(MarksRequest::MAX_IDS) {
                let members = self.members(&by, some.iter().map(|it| &it.0)).await?;
                for (family, (id, cause)) in some.iter().flat_map(|it| it.1.iter().map(|one| (&it.0, one))) {
                    let others = members.get(family).into_iter().flatten().filter(|&member| member != id);
                    let relatives = Vec::from_iter(others.cloned());
                    if relatives.is_empty() && matches!(cause, RemovedCause::Purged { .. }) {
                        continue;
                    }
                    let ids: usize =
                        relatives.iter().chain([id]).map(|it| size_of::<DocId>() + it.json_bytes()).sum();
                    bytes += ENTRY_BYTES + by.len() + family.len() + ids;
                    held.grow_to(bytes)?;
                    let (id, by, family, cause) = (id.clone(), by.clone(), family.clone(), cause.clone());
                    all.push(RemovedBody { id, by, family, cause, relatives });
                }
            }
        }
        Ok((all, bytes))
    }

    async fn members(
        &self,
        by: &str,
        families: impl Iterator<Item = &String>,
    ) -> Result<BTreeMap<String, Vec<DocId>>> {
        let values = families.cloned().map(Value::Keyword).collect();
        let filter = FilterBody::from(&Filter::In { attribute: by.to_owned(), values });
        let RemovedRequest { scope, snapshot, .. } = self.request;
        let mut page = Some(first_page(filter, vec![by.to_owned()], scope, *snapshot, self.second.caller)?);
        let mut members = BTreeMap::<String, Vec<DocId>>::new();
        while let Some(search) = page {
            let documents;
            (documents, page) = Box::pin(read_page(&self.second, search)).await?;
            for mut document in documents {
                if let Some(Value::Keyword(family)) = document.attributes.remove(by) {
                    members.entry(family).or_default().push(document.id);
                }
            }
        }
        Ok(members)
    }
}
