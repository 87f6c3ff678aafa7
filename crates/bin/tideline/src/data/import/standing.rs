//! Asks a collection which ids it has or had, by loads that write nothing.

use std::collections::BTreeMap;

use anyhow::Result;
use tideline_api::{DocumentBody, LoadRequest, Removal, Vector};
use tideline_model::{DocId, Document};

use super::records::Record;
use crate::data::Remote;

pub const RECORDS_A_LOOKUP: usize = 1000;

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
        let request = LoadRequest { documents, bring_back, dry_run: true, ..Default::default() };
        let answer = remote.load(&request).await?;
        standings.extend(answer.inserted.into_iter().map(|id| (id, Standing::New)));
        standings.extend(answer.deleted.into_iter().chain(answer.purged).map(|id| (id, Standing::Removed)));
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
