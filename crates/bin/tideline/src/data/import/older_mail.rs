//! What an import must know of mail that release 0.8.0 or an earlier one stored: its ids, and how it was cut up.

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, DocumentBody, LoadRequest, Removal};
use tideline_files::{Fields, Identity};
use tideline_model::{DocId, MailId, Value, names_custodian};

use super::copies::name_and_number;
use super::deleted::{same_set, sources_of};
use super::records::{Held, Record};
use super::standing::{Standing, documents_passing, given_scope, outline, standings};
use crate::data::Remote;

pub const READ_ANEW: &str = "to read it anew, note the tags of its family, delete that and import it again with \
                             --bring-back deleted";

/// An id that a message may have got.
pub struct OlderId {
    pub id: DocId,
    /// The `source` that the id was made from, if it is numbered.
    pub source: Option<String>,
}

impl OlderId {
    pub fn into_held(self, fields: &Fields) -> Held {
        let source = self.source.filter(|it| name_and_number(it).is_some());
        Held { id: self.id, source: source.map(|it| (fields.attribute_of("source").to_owned(), it)) }
    }
}

/// The ids that a message got if its file had this name, and it has not moved within that.
pub fn ids_in_place(identity: &Identity, name: &str) -> Vec<OlderId> {
    let whole = identity.whole_ids(name).map(|id| OlderId { id, source: None });
    whole.chain(identity.sources_by(name).into_iter().flat_map(|it| numbered_ids(identity, it))).collect()
}

pub fn numbered_ids(identity: &Identity, source: String) -> impl Iterator<Item = OlderId> + use<> {
    identity.numbered_ids(&source).into_iter().map(move |id| OlderId { id, source: Some(source.clone()) })
}

/// A document that was split off from this message. Its text must not come back, or be copied without its tags.
pub async fn split_off_document(
    remote: &Remote,
    fields: &Fields,
    message: &Record,
    bring_back: &[Removal],
) -> Result<Option<DocId>> {
    let identity = &message.origin().identity;
    let Some(own) = identity.place else { return Ok(None) };
    let held = match message.document.attributes.get(fields.attribute_of("source")) {
        Some(Value::Keyword(source)) => name_and_number(source),
        _ => None,
    };
    let (name, number) = held.unwrap_or((&identity.file.names[0], own.number));
    let ids = identity.split_off.iter().filter_map(|piece| {
        Some(piece.numbered_ids(&format!("{name}#{}", number + piece.place?.number - own.number)))
    });
    let standings = standings(remote, ids.flatten().map(|id| (message, id)).collect(), bring_back).await?;
    Ok(standings.into_iter().find(|it| it.1 != Standing::New).map(|it| it.0))
}

/// Whether one of these attachments is in the collection with other content, as if an earlier one had been missed.
pub async fn is_renumbered(remote: &Remote, attachments: Vec<&Record>) -> Result<bool> {
    for record in attachments {
        let body = DocumentBody { text: Some(record.document.text.clone()), ..outline(remote, record) };
        let request = LoadRequest { documents: vec![body], dry_run: true, ..Default::default() };
        let different = remote.load(&request).await?.different;
        let mut fields = different.iter().flat_map(|it| &it.fields);
        if fields.any(|field| field == "text" || field == "attributes.file_name") {
            return Ok(true);
        }
    }
    Ok(false)
}

/// A filter for the documents of a message's mailbox whose ids can't be found again once that has changed: those with
/// numbered ids, and the mailbox as one document if it may have been that. It is `None` if no document can have the
/// message's `--set`.
pub fn untraceable(remote: &Remote, fields: &Fields, message: &Record) -> Option<serde_json::Value> {
    let (mut all, source) = (same_set(remote, fields, message)?, fields.attribute_of("source"));
    let (is_numbered, may_be_one) =
        (json!({"like": {"_id": Identity::numbered_pattern()}}), message.origin().whole_file.is_some());
    match sources_of(remote, fields, message) {
        Some((name, within)) => {
            let numbered = json!({"and": [is_numbered, within]});
            all.push(if may_be_one { json!({"or": [{"eq": {source: name}}, numbered]}) } else { numbered });
        }
        None => all.extend((!may_be_one).then_some(is_numbered)),
    }
    Some(json!({"and": all}))
}

/// The documents that the mailbox of this first message is, if the file has changed since and only `source` leads to them.
pub async fn whole_documents(remote: &Remote, fields: &Fields, message: &Record) -> Result<Vec<DocId>> {
    let (held, file) = (&remote.schema.attributes, &message.origin().identity.file);
    let [source, message_id] = ["source", "message_id"].map(|name| fields.attribute_of(name));
    let Some(filter) = untraceable(remote, fields, message).filter(|_| held.contains_key(source)) else {
        return Ok(Vec::new());
    };
    let filter = json!({"and": [filter, {"eq": {source: file.names[0]}}]});
    let compared = Vec::from_iter(held.keys().filter(|it| names_custodian(it) || *it == message_id).cloned());
    let mut hits = documents_passing(
        remote,
        filter,
        (given_scope(remote, fields, message), [message]),
        compared.clone(),
    )
    .await?;
    hits.retain(|hit| {
        let given = |name| message.document.attributes.get(name).cloned().map(Attribute::from);
        // Today only a maildir's file is one message whatever it holds.
        MailId::parse(hit.id.as_str())
            .is_some_and(|id| id.part.is_empty() && (id.stem().is_none() || file.is_in_maildir))
            && compared
                .iter()
                .all(|name| hit.attributes.as_ref().and_then(|it| it.get(name)) == given(name).as_ref())
    });
    Ok(hits.into_iter().map(|hit| hit.id).collect())
}

/// The filter that a deleted document must pass as well, if it is the one that this message was.
pub fn sameness(remote: &Remote, fields: &Fields, message: &Record) -> Option<serde_json::Value> {
    let name = fields.attribute_of("message_id");
    let is_known = remote.schema.attributes.contains_key(name) && message.origin().whole_file.is_none();
    is_known.then(|| match message.document.attributes.get(name) {
        Some(id) => json!({"eq": {name: Attribute::from(id.clone())}}),
        None => json!({"not": {"exists": name}}),
    })
}
