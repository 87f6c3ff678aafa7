//! The JSON of a load, which adds a batch of documents without overwriting what the collection has.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Date, DocId, Envelope, MailMessage, MailObjection, Snapshot};
use utoipa::ToSchema;

use crate::DocumentBody;
use crate::json::object;

/// A batch of records to load. No id may appear twice.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct LoadRequest {
    /// The records. A record's own fields are those that it carries, and the attributes in `columns`.
    pub documents: Vec<DocumentBody>,
    /// The attributes that the input has a column for. A record that lacks one says that it has no value.
    pub columns: Vec<String>,
    /// Gives an existing document the record's own fields, and keeps all its others.
    pub replace: bool,
    /// With `replace`: the attributes in which a new value may undo a patch. A record that would undo one in any
    /// other is skipped as `different`. `text` lets a record undo a later version, such as a redaction.
    #[serde(rename = "override", skip_serializing_if = "Vec::is_empty")]
    pub overrides: Vec<String>,
    /// With `replace`: a record may move its document to another scope, with all its other fields. Otherwise a record
    /// whose id is or was in another scope is skipped as `different`.
    #[serde(rename = "move", skip_serializing_if = "std::ops::Not::not")]
    pub moves: bool,
    /// Also writes the ids that were removed in one of these ways.
    pub bring_back: Vec<Removal>,
    /// Says that the records have been read from mail, and what is known of their messages, by those messages' ids.
    /// Such a record keeps the fields in which its document differs from the id's first version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub mail: Option<BTreeMap<String, MessageBody>>,
    /// Unless this is false, the collection's model, if it has one, embeds each document that is written with a
    /// text and without a vector. A text that is too long for the model gets passages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub embed: Option<bool>,
    /// With `replace`: the model also embeds the documents that have a vector or passages already.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reembed: bool,
    /// With `reembed`: the endpoint's present model becomes the collection's. Searches by meaning are then refused until every
    /// older vector has been replaced. A key with scopes or a filter can't give it.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub new_model: bool,
    /// Says what would be done, and writes nothing.
    pub dry_run: bool,
    /// If the request is sent again with the same key, nothing more is written, and it gets the first try's answer.
    pub idempotency_key: Option<String>,
}
object!(LoadRequest);

/// A way in which a document was removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Removal {
    Deleted,
    Purged,
    /// Mail that may have been purged under another id, although nothing shows that it was.
    Untraceable,
}

/// What shows a message, and its attachments, to be purged mail although their ids don't.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct MessageBody {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub message_id: Option<String>,
    /// Whether its record lacks that, or has it in an attribute of which a purge keeps no hash.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub drops_id: bool,
    /// The Message-IDs of those that it answers or forwards.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub cited: Vec<String>,
    /// The `Date` in its text, and its `length`, `from` and `heading`, parted by blanks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub headline: Option<String>,
    /// This and the next three stand in for a Message-ID that the message or its copy lacks.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// In milliseconds since 1970.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<i64>)]
    pub sent: Option<Date>,
    /// The characters of its body, without blanks.
    pub length: usize,
    /// Without `sent`: the characters of its subject, without blanks, then a blank and the addresses of `To`, in lower case,
    /// sorted and parted by commas.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heading: Option<String>,
    /// The attached message that this record lies in.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub holder: Option<DocId>,
    /// Whether the record's text is the whole saved message.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_saved: bool,
    /// The ids of other forms of the message.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schema(value_type = Vec<String>)]
    pub copies: Vec<DocId>,
    /// Whether it may have had other bytes when it was purged.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub may_have_changed: bool,
    /// Whether it may have been purged as a part of another message, or hold one that was.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub has_uncertain_ends: bool,
}

/// Makes one of the two forms of a message from the `other`, with the fields that only it has.
macro_rules! converted {
    ($other:ident, $($own:ident),+) => {
        Self {
            $($own,)+
            message_id: $other.message_id,
            drops_id: $other.drops_id,
            headline: $other.headline,
            cited: $other.cited,
            holder: $other.holder,
            is_saved: $other.is_saved,
            copies: $other.copies,
            may_have_changed: $other.may_have_changed,
            has_uncertain_ends: $other.has_uncertain_ends,
        }
    };
}

impl From<MessageBody> for MailMessage {
    fn from(body: MessageBody) -> Self {
        let MessageBody { from, sent, length, heading, .. } = body;
        let envelope = from.map(|from| Envelope { from, sent, length, heading });
        converted!(body, envelope)
    }
}

impl From<MailMessage> for MessageBody {
    fn from(message: MailMessage) -> Self {
        let (from, sent, length, heading) =
            message.envelope.map(|it| (Some(it.from), it.sent, it.length, it.heading)).unwrap_or_default();
        converted!(message, from, sent, length, heading)
    }
}

/// A record of mail that is skipped because of a purge of another id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PurgedCopy {
    #[schema(value_type = String)]
    pub id: DocId,
    /// `copy` and `message_id` say what shows it to be purged mail. With `older_id`, `changed` or `forwarded` it may be, and with
    /// `hidden` the key can't see all the purges that count.
    #[schema(value_type = String)]
    pub reason: MailObjection,
    /// The id that was purged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub of: Option<DocId>,
}

/// What became of each record. Every id is in exactly one list, and each list is in the order of the request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LoadResponse {
    /// A snapshot that holds all that was written, and all that the records were compared with.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// Written, where there was no document.
    #[schema(value_type = Vec<String>)]
    pub inserted: Vec<DocId>,
    /// Written over an existing document.
    #[schema(value_type = Vec<String>)]
    pub replaced: Vec<DocId>,
    /// Skipped, because the document exists and was upserted with the record's own fields.
    #[schema(value_type = Vec<String>)]
    pub unchanged: Vec<DocId>,
    /// Skipped, because the document exists, although it was upserted with other values, or because the id is or
    /// was in another scope.
    pub different: Vec<Difference>,
    /// With `replace`, the fields that keep a patch's value, or with `mail` a later version's, against the record's. If other fields were
    /// written, the id is also in `inserted` or `replaced`.
    pub overruled: Vec<Difference>,
    /// Skipped, because the document has been deleted.
    #[schema(value_type = Vec<String>)]
    pub deleted: Vec<DocId>,
    /// Skipped, because the document has been purged, or is a copy of purged mail.
    #[schema(value_type = Vec<String>)]
    pub purged: Vec<DocId>,
    /// Says more of the copies among those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub purged_copies: Vec<PurgedCopy>,
    /// Still to be written. Send these records again, with a new idempotency key.
    #[schema(value_type = Vec<String>)]
    pub pending: Vec<DocId>,
    /// Not written, because the collection's model has no vector for the text.
    pub unembedded: Vec<Unembedded>,
}

/// A record whose text the model refuses, or gives a vector that the collection can't score.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Unembedded {
    #[schema(value_type = String)]
    pub id: DocId,
    pub reason: String,
}

/// A record that differs from its document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Difference {
    #[schema(value_type = String)]
    pub id: DocId,
    /// The record's own fields that differ, such as `text`, `vector` or `attributes.custodian`.
    pub fields: Vec<String>,
}
