//! Tells the node what the input says of its messages, and the user why the node keeps one out as purged mail.

use std::collections::BTreeMap;

use anyhow::Result;
use tideline_api::{LoadRequest, MessageBody, PurgedCopy, Removal};
use tideline_files::Fields;
use tideline_model::{DocId, MailId, MailMessage, MailObjection};

use super::records::Record;
use super::standing::{RECORDS_A_LOOKUP, outline};
use crate::data::Remote;

/// What a load must be told of this record's message, under that message's id.
pub fn described(fields: &Fields, record: &Record) -> (String, MessageBody) {
    let origin = record.origin();
    // A purge leaves the hash only of an attribute of this name.
    let name = MailMessage::MESSAGE_ID;
    let is_stored = fields.attribute_of(name) == name && !fields.ignored.iter().any(|it| it == name);
    let message_id = origin.message_id.as_deref().filter(|_| is_stored).map(str::to_owned);
    (
        record.family().to_string(),
        MessageBody { message_id, has_uncertain_ends: origin.has_uncertain_ends, ..MessageBody::default() },
    )
}

/// Those of the records that a load would keep out, by their ids. It assumes that each may have had other bytes.
pub async fn objections(
    remote: &Remote,
    fields: &Fields,
    records: Vec<&Record>,
    copies: &BTreeMap<DocId, Vec<DocId>>,
    bring_back: &[Removal],
) -> Result<BTreeMap<DocId, PurgedCopy>> {
    let mut objections = BTreeMap::new();
    for records in records.chunks(RECORDS_A_LOOKUP) {
        let mut mail = BTreeMap::from_iter(records.iter().map(|it| described(fields, it)));
        for (id, message) in &mut mail {
            message.copies = copies.get(&id.as_str().into()).cloned().unwrap_or_default();
            message.may_have_changed = true;
        }
        let documents = records.iter().map(|it| outline(remote, it)).collect();
        let (mail, bring_back) = (Some(mail), bring_back.to_vec());
        let request = LoadRequest { documents, mail, bring_back, dry_run: true, ..Default::default() };
        objections
            .extend(remote.load(&request).await?.purged_copies.into_iter().map(|it| (it.id.clone(), it)));
    }
    Ok(objections)
}

/// Why the record is a bad one. It is `None` for a custodian's own purged mail, which is only counted. Another
/// custodian's copy, or one that may be, is not left out unnamed.
pub fn complaint(PurgedCopy { id, reason, of }: &PurgedCopy, has_custodian: bool) -> Option<String> {
    let ids = MailId::parse(id.as_str()).zip(of.as_ref().and_then(|it| MailId::parse(it.as_str())));
    let under = of.as_ref().map(|it| format!(" as {it}")).unwrap_or_default();
    const IF_WANTED: &str = "If you want this copy, give --bring-back purged";
    const IF_NONE: &str = "If no message with this reason was purged, give --bring-back-untraceable";
    Some(match reason {
        MailObjection::Copy if has_custodian && ids.is_some_and(|(own, of)| own.has_set_of(of)) => {
            return None;
        }
        MailObjection::Copy => {
            format!("it was purged{under}, from another file or with another --set. {IF_WANTED}")
        }
        MailObjection::MessageId => format!("mail with its Message-ID was purged{under}. {IF_WANTED}"),
        MailObjection::OlderId => format!(
            "it may be mail that was purged under an id of release 0.8.0 or earlier, which is known only by its \
             first file and --set. {IF_NONE}"
        ),
        MailObjection::Changed => format!(
            "it may have been purged with other bytes, or as a part of another message, since its file has changed \
             or can be read in several ways. {IF_NONE}"
        ),
        MailObjection::Hidden => {
            "the collection has had a purge, and this key may not ask whether that was of this \
                                  mail. Use a key without a filter, and with all custodians in its scopes"
                .to_owned()
        }
    })
}
