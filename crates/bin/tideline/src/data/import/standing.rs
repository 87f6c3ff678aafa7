//! Asks a collection which ids it has or had, by loads that write nothing, and which documents it has.

use std::collections::BTreeMap;

use anyhow::Result;
use tideline_api::{After, Attribute, DocumentBody, HitBody, LoadRequest, Removal, SearchRequest, Vector};
use tideline_files::Fields;
use tideline_model::{DocId, Document};

use super::records::Record;
use crate::data::Remote;

pub const RECORDS_A_LOOKUP: usize = 1000;
const HITS_A_PAGE: u32 = 5000;

/// What the collection knows of an id. One that is to be brought back is new.
#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    New,
    Exists,
    Removed,
}

/// Asks what a load would do with each record if it had the id beside it.
pub async fn standings(
    remote: &Remote,
    mut records: Vec<(&Record, DocId)>,
    bring_back: &[Removal],
) -> Result<BTreeMap<DocId, Standing>> {
    let mut standings = BTreeMap::new();
    records.retain(|(_, id)| standings.insert(id.clone(), Standing::Exists).is_none());
    for chunk in records.chunks(RECORDS_A_LOOKUP) {
        let body =
            |(record, id): &(&Record, DocId)| DocumentBody { id: id.clone(), ..outline(remote, record) };
        let (documents, bring_back) = (chunk.iter().map(body).collect(), bring_back.to_vec());
        let request = LoadRequest {
            documents,
            bring_back,
            mail: Some(BTreeMap::new()),
            dry_run: true,
            ..Default::default()
        };
        let answer = remote.load(&request).await?;
        standings.extend(answer.deleted.into_iter().chain(answer.purged).map(|id| (id, Standing::Removed)));
        let new = answer.inserted.into_iter().chain(answer.purged_copies.into_iter().map(|it| it.id));
        standings.extend(new.map(|id| (id, Standing::New)));
    }
    Ok(standings)
}

/// The record without its text and vector. It keeps the attributes that the collection has so far, since a key's
/// filter may need them.
pub fn outline(remote: &Remote, record: &Record) -> DocumentBody {
    let mut attributes = record.document.attributes.clone();
    attributes.retain(|name, _| remote.schema.attributes.contains_key(name));
    let document = Document { id: record.document.id.clone(), attributes, ..Document::default() };
    DocumentBody { text: None, ..DocumentBody::new(document, Vector::Packed) }
}

/// The scope that `--set` gives to all records, if it gives one.
pub fn given_scope(remote: &Remote, fields: &Fields, any: &Record) -> Option<Attribute> {
    scope_of(remote, any)
        .filter(|_| remote.schema.cluster_by.iter().all(|it| fields.constants.contains_key(it)))
}

fn scope_of(remote: &Remote, record: &Record) -> Option<Attribute> {
    record.document.attributes.get(remote.schema.cluster_by.as_ref()?).cloned().map(Attribute::from)
}

/// All documents that pass a filter, with these attributes. Without a scope, it searches all that the key may. A
/// person's key describes only one of their groups, so the scopes of the `records` are searched too.
pub async fn documents_passing<'a>(
    remote: &Remote,
    filter: serde_json::Value,
    (scope, records): (Option<Attribute>, impl IntoIterator<Item = &'a Record>),
    attributes: Vec<String>,
) -> Result<Vec<HitBody>> {
    let (filter, attributes) = (Some(serde_json::from_value(filter)?), Some(attributes));
    let mut request = SearchRequest { k: Some(HITS_A_PAGE), filter, attributes, ..Default::default() };
    let mut of_key = match (&scope, &remote.schema.cluster_by) {
        (None, Some(_)) => remote.key().await?.scopes,
        _ => None,
    };
    if let Some(scopes) = &mut of_key {
        for scope in records.into_iter().filter_map(|it| scope_of(remote, it)) {
            if !scopes.contains(&scope) {
                scopes.push(scope);
            }
        }
    }
    let mut hits = Vec::new();
    for scope in of_key.map_or(vec![scope], |scopes| scopes.into_iter().map(Some).collect()) {
        request.scope = scope;
        loop {
            let page = remote.search(&request).await?.hits;
            let last = page.last().filter(|_| page.len() == HITS_A_PAGE as usize);
            request.after = last.map(|it| After {
                collection: None,
                score_bits: Some(it.score_bits),
                sort: None,
                id: it.id.clone(),
            });
            hits.extend(page);
            if request.after.is_none() {
                break;
            }
        }
    }
    Ok(hits)
}
