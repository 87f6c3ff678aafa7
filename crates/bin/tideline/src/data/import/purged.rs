//! Tells the node what the input says of its messages, and the user why the node keeps one out as purged mail.

use std::collections::BTreeMap;
use std::iter::successors;

use anyhow::Result;
use tideline_api::{LoadRequest, MessageBody, PurgedCopy, Removal};
use tideline_files::Fields;
use tideline_model::{DocId, Kin, MailId, MailMessage, MailObjection};

use super::records::Record;
use super::standing::{RECORDS_A_LOOKUP, outline};
use crate::data::Remote;

/// What a load must be told of the messages that this record is, holds or lies in, by their ids.
pub fn described(fields: &Fields, record: &Record) -> Vec<(String, MessageBody)> {
    let (origin, family) = (record.origin(), record.family());
    let name = MailMessage::MESSAGE_ID;
    let is_stored =
        Kin::names_message_id(fields.attribute_of(name)) && !fields.ignored.iter().any(|it| it == name);
    let id_at = |place: usize| if place == 0 { family.to_string() } else { format!("{family}.{place:04}") };
    let holder_of = |place: &usize| origin.enclosures.holders.get(place).copied();
    let places = successors(Some(place_of(&record.document.id)).filter(|&it| it > 0), holder_of).chain([0]);
    let describe = |place: usize| {
        let mut message = origin.enclosures.messages.get(&place).cloned().unwrap_or_default();
        message.holder = holder_of(&place).map(|it| id_at(it).as_str().into());
        message.drops_id = place == 0 && !is_stored;
        message.has_uncertain_ends = place == 0 && origin.has_uncertain_ends;
        (place == 0 || message != MailMessage::default()).then(|| (id_at(place), message.into()))
    };
    places.filter_map(describe).collect()
}

/// An attachment's number, or 0 for a message.
fn place_of(id: &DocId) -> usize {
    id.as_str().split_once('.').and_then(|it| it.1.parse().ok()).unwrap_or(0)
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
        let mut mail = BTreeMap::from_iter(records.iter().flat_map(|it| described(fields, it)));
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
        MailObjection::Copy if of.as_ref() == Some(id) => {
            format!("it was purged, and its id has been written since, as with a slip sheet. {IF_WANTED}")
        }
        MailObjection::Copy if has_custodian && ids.is_some_and(|(own, of)| own.has_set_of(of)) => {
            return None;
        }
        MailObjection::Copy => {
            format!("it was purged{under}, from another file or with another --set. {IF_WANTED}")
        }
        MailObjection::MessageId => format!(
            "mail with its Message-ID was purged{under}, or, if either lacks one, with its sender, date and length. {IF_WANTED}"
        ),
        MailObjection::OlderId => format!(
            "it may be mail that was purged under an id of release 0.8.0 or earlier, which is known only by its \
             first file and --set. {IF_NONE}"
        ),
        MailObjection::Changed => format!(
            "it may have been purged with other bytes, or as a part of another message, since its file has changed, \
             can be read in several ways, or lacks an earlier member of its family. {IF_NONE}"
        ),
        MailObjection::Forwarded => format!(
            "it may be the attachment that was purged{under}, since its message answers or forwards that one's. {IF_NONE}"
        ),
        MailObjection::Hidden => {
            "the collection has had a purge, and this key may not ask whether that was of this \
                                  mail. Use a key without a filter, and with all custodians in its scopes"
                .to_owned()
        }
    })
}
