//! Finds the new messages that were deleted from their file before it was written anew, and so have other ids now.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, VersionsRequest};
use tideline_files::Fields;
use tideline_model::{AttributeKind, DocId, Value};

use super::records::Record;
use crate::data::Remote;

/// The ids of those messages whose file, `--set` and Message-ID a deleted document had.
pub async fn deleted_among(
    remote: &Remote,
    fields: &Fields,
    mut messages: Vec<&Record>,
) -> Result<BTreeSet<DocId>> {
    let [name, source] = ["message_id", "source"].map(|it| fields.attribute_of(it));
    messages.retain(|it| it.origin().message_id.is_some());
    let is_known = remote.schema.attributes.get(name) == Some(&AttributeKind::Keyword);
    let same = messages.first().filter(|_| is_known).and_then(|any| same_set(remote, fields, any));
    let (Some(same), mut found) = (same, BTreeSet::new()) else { return Ok(BTreeSet::new()) };
    let mut parts = vec![&messages[..]];
    while let Some(part) = parts.pop() {
        let ids = Vec::from_iter(part.iter().map(|it| it.origin().message_id.as_deref()));
        let mut all = [&same[..], &[json!({"in": {name: ids}})]].concat();
        let of_file = sources_of(remote, fields, part[0]).filter(|_| part.len() == 1);
        all.extend(of_file.map(|(file, within)| json!({"or": [{"eq": {source: file}}, within]})));
        // A key from which a deleted document is hidden is told "yes" whatever it asks.
        if !has_deleted(remote, json!({"and": all})).await?
            || (part.len() == messages.len() && has_deleted(remote, json!({"or": []})).await?)
        {
            continue;
        }
        match part {
            [message] => _ = found.insert(message.document.id.clone()),
            _ => parts.extend(part.chunks(part.len().div_ceil(2))),
        }
    }
    Ok(found)
}

/// The filters for a message's values of `--set`. It is `None` if no document can have them.
pub fn same_set(remote: &Remote, fields: &Fields, message: &Record) -> Option<Vec<serde_json::Value>> {
    let is_set =
        |it: &(&String, &Value)| fields.constants.contains_key(it.0) && matches!(it.1, Value::Keyword(_));
    let same = |(name, value): (&String, &Value)| {
        remote
            .schema
            .attributes
            .contains_key(name)
            .then(|| json!({"eq": {name: Attribute::from(value.clone())}}))
    };
    message.document.attributes.iter().filter(is_set).map(same).collect()
}

/// The name of a message's mailbox, and a filter for the messages within that, if documents have a `source`.
pub fn sources_of(remote: &Remote, fields: &Fields, message: &Record) -> Option<(String, serde_json::Value)> {
    let (source, name) = (fields.attribute_of("source"), message.origin().identity.mailbox());
    let from = |first, past| json!({"range": {source: {"gte": format!("{name}{first}"), "lt": format!("{name}{past}")}}});
    let within = json!({"or": [from('#', '$'), from('/', '0')]});
    (remote.schema.attributes.contains_key(source) && message.document.attributes.contains_key(source))
        .then_some((name, within))
}

pub async fn has_deleted(remote: &Remote, filter: serde_json::Value) -> Result<bool> {
    let deleted = Some(serde_json::from_value(filter)?);
    let request = VersionsRequest { deleted, ..Default::default() };
    Ok(remote.versions(&request).await?.deleted == Some(true))
}
