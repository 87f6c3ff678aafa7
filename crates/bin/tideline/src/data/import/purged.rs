//! Tells the node what the input says of its messages, and the user why the node keeps one out as purged mail.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use tideline_api::{LoadRequest, MessageBody, PurgedCopy, Removal};
use tideline_files::{Fields, is_message_id};
use tideline_model::{DocId, MailId, MailMessage, MailObjection, Value};

use super::copies::digests_in;
use super::records::{Record, family_of};
use super::standing::{RECORDS_A_LOOKUP, outline};
use crate::data::Remote;

/// What a load must be told of this record's message, under that message's id, and of one that is saved in the record,
/// under its own.
pub fn described(fields: &Fields, record: &Record) -> Vec<(String, MessageBody)> {
    let origin = record.origin();
    // A purge leaves the hash only of an attribute of this name.
    let name = MailMessage::MESSAGE_ID;
    let is_stored = fields.attribute_of(name) == name && !fields.ignored.iter().any(|it| it == name);
    let message_id = origin.message_id.as_deref().filter(|_| is_stored).map(str::to_owned);
    let message =
        MessageBody { message_id, has_uncertain_ends: origin.has_uncertain_ends, ..MessageBody::default() };
    let saved = origin.enclosures.saved.get(&place_of(&record.document.id)).filter(|it| is_message_id(it));
    let saved = saved.map(|it| {
        (
            record.document.id.to_string(),
            MessageBody { message_id: Some(it.clone()), ..MessageBody::default() },
        )
    });
    [(record.family().to_string(), message)].into_iter().chain(saved).collect()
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
    spare_siblings(remote, fields, &records, &mut objections).await?;
    // An attached message comes before its attachments.
    for record in records {
        let id = &record.document.id;
        let holder = record.origin().enclosures.holders.get(&place_of(id));
        let holder =
            holder.and_then(|it| objections.get(&DocId::from(&*format!("{}.{it:04}", record.family()))));
        if let Some(holder) = holder.filter(|it| it.reason == MailObjection::MessageId) {
            objections.insert(id.clone(), PurgedCopy { id: id.clone(), ..holder.clone() });
        }
    }
    Ok(objections)
}

/// The node objects to all attachments of a message if another form of it has had one purged. Those that this form
/// still has are not that one.
async fn spare_siblings(
    remote: &Remote,
    fields: &Fields,
    records: &[&Record],
    objections: &mut BTreeMap<DocId, PurgedCopy>,
) -> Result<()> {
    let form_of = |record: &Record| {
        let objection =
            objections.get(&record.document.id).filter(|it| it.reason == MailObjection::MessageId)?;
        let purged =
            objection.of.as_ref().filter(|it| MailId::parse(it.as_str()).is_some() && place_of(it) > 0)?;
        // A message that is or lies in the record may be the cause too.
        let is_plain = !record.document.attributes.contains_key(MailMessage::MESSAGE_ID)
            && described(fields, record).len() == 1
            && objections.get(&record.family()).is_none_or(|it| it.reason != MailObjection::MessageId);
        (is_plain && place_of(purged) != place_of(&record.document.id)).then(|| family_of(purged).to_owned())
    };
    let doubted = Vec::from_iter(records.iter().filter_map(|&it| Some((it, form_of(it)?))));
    let name = fields.attribute_of("body_digest");
    let mut kept = digests_in(remote, fields, &doubted).await?;
    // A slip sheet may have the digest of what it stands for.
    let purged = BTreeSet::from_iter(objections.values().filter_map(|it| it.of.as_ref()));
    kept.retain(|it| !purged.contains(&it.0));
    let kept = BTreeSet::from_iter(kept.into_iter().map(|(id, digest)| (family_of(&id).to_owned(), digest)));
    for (Record { document, .. }, form) in doubted {
        if matches!(document.attributes.get(name), Some(Value::Keyword(own)) if kept.contains(&(form, own.clone())))
        {
            objections.remove(&document.id);
        }
    }
    Ok(())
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
