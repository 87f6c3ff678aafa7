//! The one route that decides what may be handed over. The console, `export` and `disclose` all ask it, and judge nothing.
//! The rule is in [`tideline_model::objections`].

use std::collections::BTreeSet;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    Attribute, FilterBody, MarkWaiverBody, ObjectionBody, ObjectionsRequest, ObjectionsResponse,
    SearchRequest, ValueBody, WaiversBody, parse,
};
use tideline_model::objections::{
    Cause, Ground, Leaving, MarkWaiver, Named, Objections, Parties, Relatives, Waivers, Withholding,
    keeps_back, negations_in,
};
use tideline_model::vocabulary::{
    families_named_after, flag, is_bare_number, is_family, lists_families, stands_in_for_family, texts,
};
use tideline_model::{
    AccessFilter, AttributeKind, DocId, Error, Filter, Grant, Hit, Kin, Result, Schema, Scope, Value, Version,
};
use tideline_search::Options;

use super::Shared;
use crate::App;
use crate::auth::{Caller, Grantee};
use crate::extract::Path;
use crate::filter_copies::FilterCopies;
use crate::reply::{HandlerResult, to_json};

/// No coding says yes and no in more ways.
const MOST_FLAGS: usize = 16;

/// A request, validated.
struct Question {
    leaving: Leaving,
    /// How many filters `withheld` had, and those that `negations_of` has added.
    negations: (usize, Vec<Filter>),
    has_telling_receipts: bool,
}

/// The searches that some objections need.
struct Searches<'a> {
    app: &'a App,
    caller: &'a Grantee,
    collection: &'a str,
    scope: Option<Attribute>,
}

/// Find what stops a hand-over
///
/// Lists every objection to handing these documents over that the request has not waived: their marks of privilege, and those
/// of their relatives, even deleted and purged ones.
#[utoipa::path(post, path = "/v1/collections/{name}/objections", operation_id = "find_objections",
    params(("name" = String, Path)), request_body = ObjectionsRequest, responses((status = 200, body = ObjectionsResponse)))]
pub async fn find(
    State(app): Shared,
    Extension(caller): Extension<Caller>,
    Path(collection): Path<String>,
    body: Body,
) -> HandlerResult {
    let (request, _share) = app.other_bodies.read(body, parse::<ObjectionsRequest>).await?;
    let (caller, scope) = (caller.for_searches([&request.scope])?, request.scope.clone());
    let _copies = FilterCopies::new(caller.grant()).and(None, false)?.reserve(&app.node.env.memory)?;
    let schema = app.node.log.read_index().await?.collection(&collection)?.schema.clone();
    let validate = {
        let (schema, grant) = (schema.clone(), caller.grant().clone());
        move || Question::new(request, &schema, &grant)
    };
    let Question { leaving, negations, has_telling_receipts } = app.node.env.compute(0, validate).await?;
    app.node.log.require_version(Version::V8, "the check of what may be handed over").await?;

    let searches = Searches { app: &app, caller: &caller, collection: &collection, scope };
    let (lacks_families, families) =
        (Box::pin(searches.lack_families(&leaving, &schema)).await?, tracing_attributes(&leaving));
    let (mut objections, _held) = app.node.searcher.objections(&collection, leaving).await?;
    Box::pin(searches.trace_by_names(&mut objections, &families)).await?;
    let others = [(Cause::NoFamilies, lacks_families), (Cause::TellingReceipts, has_telling_receipts)];
    objections.extend(others.into_iter().filter(|it| it.1).map(|it| (Ground::new(it.0), Parties::default())));
    caller.confirm(&app).await?;
    let bytes = json_bytes(&objections) + negations.1.iter().map(Filter::value_bytes).sum::<usize>();
    Ok(app.responses.send(bytes, move || to_json(&response(objections, &schema, &negations))).await?)
}

impl Question {
    fn new(request: ObjectionsRequest, schema: &Schema, grant: &Grant) -> Result<Self> {
        check_lengths(&request)?;
        let scope = request.scope.map(|value| Scope::new(value.into()));
        grant.check_scope(scope.as_ref())?;
        let validated = |body: FilterBody| body.validated(schema);
        let receipt = request.negations_of.map(validated).transpose()?;
        let negations = (request.withheld.len(), Vec::from_iter(receipt.iter().flat_map(negations_in)));
        let withheld = request.withheld.into_iter().map(validated).collect::<Result<Vec<_>>>()?;
        let withheld = withheld.into_iter().chain(negations.1.iter().cloned()).enumerate();
        let withheld =
            Vec::from_iter(withheld.flat_map(|(source, filter)| Withholding::all_of(source, filter)));
        if withheld.len() > ObjectionsRequest::MAX_CHOICES {
            return Err(too_many("withheld", ObjectionsRequest::MAX_CHOICES));
        }
        if let Some(name) =
            request.families.iter().find(|&it| schema.attributes.get(it) != Some(&AttributeKind::Keyword))
        {
            return Err(Error::invalid(format!("families: {name:?} is no keyword attribute")));
        }
        let brought = receipt.iter().flat_map(Filter::conjuncts).filter_map(|part| match part {
            Filter::Related(related) => Some(related.by.clone()),
            _ => None,
        });
        let named = schema
            .attributes
            .keys()
            .filter(|name| {
                is_family(name, schema) || lists_families(name, schema) || stands_in_for_family(name, schema)
            })
            .cloned();
        let families =
            named.chain(request.families).chain(brought).filter(|it| !request.not_families.contains(it));
        let mut tested = grant.access_filter.iter().flat_map(|it| it.filter().own_attributes());
        let leaving = Leaving {
            ids: request.ids.into_iter().collect(),
            scope: schema.validate_scope(scope)?,
            snapshots: request.snapshots,
            families: families.collect(),
            withheld,
            must_be_unchanged: request.unchanged,
            waivers: waivers(request.waived, schema)?,
            access: grant.access_filter_in(schema)?,
            is_filtered: tested.any(|name| Some(name) != schema.cluster_by),
        };
        let has_telling_receipts =
            request.ranked_within.map(validated).transpose()?.is_some_and(|it| keeps_back(&it));
        Ok(Self { leaving, negations, has_telling_receipts })
    }
}

fn check_lengths(
    ObjectionsRequest { ids, snapshots, families, not_families, waived, .. }: &ObjectionsRequest,
) -> Result<()> {
    let (most_ids, most) = (ObjectionsRequest::MAX_IDS, ObjectionsRequest::MAX_CHOICES);
    let lists = [
        ("ids", ids.len(), most_ids),
        ("snapshots", snapshots.len(), most_ids),
        ("families", families.len(), most),
        ("not_families", not_families.len(), most),
        ("waived.marks", waived.marks.len(), most),
        ("waived.alone", waived.alone.len(), most),
    ];
    lists.into_iter().find(|(_, length, most)| length > most).map_or(Ok(()), |it| Err(too_many(it.0, it.2)))
}

fn too_many(field: &str, most: usize) -> Error {
    Error::invalid(format!("{field}: name at most {most}"))
}

fn waivers(body: WaiversBody, schema: &Schema) -> Result<Waivers> {
    let WaiversBody {
        privilege,
        marks,
        alone,
        released,
        unrelated,
        unwithheld,
        later_writes,
        hidden_relatives,
    } = body;
    let mark = |MarkWaiverBody { attribute, values, holders, only_unknown }| {
        let values = values.map(|all| all.into_iter().flat_map(|it| texts(&it.into())).collect());
        MarkWaiver { attribute, values, holders, is_only_for_unknown: only_unknown }
    };
    let alone = alone.into_iter().map(|body| AccessFilter::new(body.validated(schema)?));
    Ok(Waivers {
        privilege,
        marks: marks.into_iter().map(mark).collect(),
        alone: alone.collect::<Result<_>>().map_err(|error| error.within("waived.alone"))?,
        released: Named(released),
        unrelated: Named(unrelated),
        unwithheld,
        later_writes,
        hidden_relatives,
    })
}

/// The attributes in which a family's name can trace a purge. One that leaves no hash, such as a thread, is traced by no other.
fn tracing_attributes(leaving: &Leaving) -> BTreeSet<String> {
    let all = leaving.families.iter().chain(leaving.withheld.iter().flat_map(Withholding::open_family));
    let unhashed = BTreeSet::from_iter(all.filter(|by| !Kin::is_kept(by)).cloned());
    match unhashed.len() {
        0 => leaving.families.clone(),
        1 => unhashed,
        _ => BTreeSet::new(),
    }
}

/// Whether a name says that unrelated files share its values.
fn describes_files(name: &str) -> bool {
    const ENDINGS: &str =
        "custodian source author title subject folder path name type kind ext extension language hash md5";
    let name = name.to_ascii_lowercase();
    ENDINGS.split(' ').any(|ending| name.ends_with(ending))
}

impl Searches<'_> {
    /// Whether families are to be withheld, but a withheld document has its own elsewhere. In a scope without families, that
    /// may be any keyword that it shares with a document which is not withheld.
    async fn lack_families(&self, leaving: &Leaving, schema: &Schema) -> Result<bool> {
        let open = Vec::from_iter(leaving.withheld.iter().filter(|it| it.open_family().is_some()));
        if open.is_empty() || leaving.ids.is_empty() || leaving.is_filtered {
            return Ok(false);
        }
        let used = BTreeSet::from_iter(open.iter().flat_map(|it| &it.by));
        let has_any =
            |names: Vec<&String>| Filter::Or(names.into_iter().cloned().map(Filter::Exists).collect());
        let has_family = has_any(used.iter().copied().collect());
        let others = schema.attributes.keys().filter(|name| Kin::is_of_family(name) && !used.contains(name));
        let is_withheld = Filter::Or(open.iter().map(|it| it.test.clone()).collect());
        let is_astray =
            vec![has_any(others.collect()), Filter::Not(has_family.clone().into()), is_withheld.clone()];
        let has_hit = async |filter| self.hits(filter, None, 1).await.map(|it| !it.is_empty());
        if has_hit(Filter::And(is_astray)).await? {
            return Ok(true);
        }
        if has_hit(has_family).await? {
            return Ok(false);
        }
        let keywords = schema.attributes.iter().filter(|it| *it.1 == AttributeKind::Keyword).map(|it| it.0);
        for by in keywords.filter(|&by| Some(by) != schema.cluster_by.as_ref() && !describes_files(by)) {
            let free_relatives =
                vec![Filter::related(by, is_withheld.clone()), Filter::Not(is_withheld.clone().into())];
            if has_hit(Filter::And(free_relatives)).await? && !self.is_a_coding(by).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether every value of the attribute says yes or no. How many documents share a value shows nothing, since a family can
    /// be as large as a volume.
    async fn is_a_coding(&self, name: &String) -> Result<bool> {
        let is_flag = |word: String| !is_bare_number(&word) && flag(&word).is_some();
        let mut unseen = vec![Filter::Exists(name.clone())];
        for _ in 0..=MOST_FLAGS {
            let Some(hit) = self.hits(Filter::And(unseen.clone()), Some(name), 1).await?.pop() else {
                return Ok(true);
            };
            let value = hit.document.and_then(|mut it| it.attributes.remove(name));
            let Some(value) = value.filter(|it| texts(it).into_iter().all(is_flag)) else { break };
            unseen.push(Filter::Not(Filter::In { attribute: name.clone(), values: [value].into() }.into()));
        }
        Ok(false)
    }

    /// An untraced document was in the family that is named after it, if there is one. A slip sheet doesn't show that,
    /// nor does a bare number.
    async fn trace_by_names(&self, objections: &mut Objections, families: &BTreeSet<String>) -> Result<()> {
        let ground = Ground::new(Cause::UntracedPurge);
        let untraced = objections.get_mut(&ground).map(|parties| &mut parties.holders);
        let Some(untraced) = untraced.filter(|it| it.len() < Relatives::MANY_UNTRACED) else { return Ok(()) };
        let keyword = |word: &str| Value::Keyword(word.to_owned());
        let own = Filter::In {
            attribute: Filter::ID.to_owned(),
            values: untraced.iter().map(|id| keyword(id.as_str())).collect(),
        };
        for by in families {
            let names = untraced.iter().flat_map(|id| families_named_after(id.as_str()));
            let values = names.filter(|name| !is_bare_number(name)).map(keyword).collect();
            let members = Filter::And(vec![
                Filter::In { attribute: by.clone(), values },
                Filter::Not(own.clone().into()),
            ]);
            let hits = self.hits(members, Some(by), ObjectionsRequest::MAX_IDS as u32).await?;
            let known =
                BTreeSet::from_iter(hits.into_iter().filter_map(|hit| hit.document?.attributes.remove(by)));
            untraced
                .retain(|id| !families_named_after(id.as_str()).any(|name| known.contains(&keyword(name))));
        }
        if untraced.is_empty() {
            objections.remove(&ground);
        }
        Ok(())
    }

    async fn hits(&self, filter: Filter, attribute: Option<&String>, k: u32) -> Result<Vec<Hit>> {
        let asked = SearchRequest {
            filter: Some(FilterBody::from(&filter)),
            scope: self.scope.clone(),
            k: Some(k),
            attributes: attribute.map(|name| vec![name.clone()]),
            ..SearchRequest::default()
        };
        let (search, _) =
            self.caller.forced_filter().into_iter().try_fold(asked, SearchRequest::within)?.into_parts()?;
        let options = Options { grant: self.caller.confinement(), ..Options::default() };
        Ok(self.app.node.searcher.search(self.collection, search, options).await?.hits)
    }
}

fn json_bytes(objections: &Objections) -> usize {
    let of_id = |id: &DocId| size_of::<DocId>() + id.json_bytes();
    let of_one = |(ground, it): (&Ground, &Parties)| {
        ground.bytes() + it.ids.iter().chain(&it.holders).map(of_id).sum::<usize>()
    };
    objections.iter().map(of_one).sum()
}

fn response(
    objections: Objections,
    schema: &Schema,
    (named, negations): &(usize, Vec<Filter>),
) -> ObjectionsResponse {
    let body = |(Ground { cause, is_later, value, withheld_by }, Parties { ids, holders })| ObjectionBody {
        cause,
        is_later,
        value: value.map(|(attribute, value): (String, Value)| {
            // An attribute may have been added since the request was validated.
            let kind = schema.attributes.get(&attribute).copied().unwrap_or(value.kind());
            ValueBody { attribute, kind, value: value.into() }
        }),
        withheld_by,
        negated: withheld_by.and_then(|it| it.checked_sub(*named)).map(|it| FilterBody::from(&negations[it])),
        ids: Vec::from_iter(ids),
        holders: Vec::from_iter(holders),
    };
    ObjectionsResponse { objections: objections.into_iter().map(body).collect() }
}
