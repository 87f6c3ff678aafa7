//! Turns one message into a *family*: a record for the message, and one for each attachment.

use anyhow::{Context, Result};
use mail_parser::decoders::html::html_to_text;
use mail_parser::{
    Addr, Address, DateTime, HeaderName, HeaderValue, Message, MessageParser, MessagePart, MimeHeaders,
    PartType,
};
use serde_json::{Value, json};
use tideline_model::{AttributeKind, Date};

use super::Record;

/// Every attribute that a member of a family can have.
pub const ATTRIBUTES: [(&str, AttributeKind); 15] = [
    ("from", AttributeKind::Keyword),
    ("to", AttributeKind::Keywords),
    ("cc", AttributeKind::Keywords),
    ("bcc", AttributeKind::Keywords),
    ("subject", AttributeKind::Text),
    ("sent", AttributeKind::Date),
    ("message_id", AttributeKind::Keyword),
    ("thread", AttributeKind::Keyword),
    ("family", AttributeKind::Keyword),
    ("family_date", AttributeKind::Date),
    ("is_attachment", AttributeKind::Boolean),
    ("file_name", AttributeKind::Keyword),
    ("media_type", AttributeKind::Keyword),
    ("text_missing", AttributeKind::Boolean),
    ("source", AttributeKind::Keyword),
];

/// The message first, then its attachments, with those of an attached message after that one.
/// Their ids are `id`, `id.0001` and so on, so that in the order of ids a family stays together.
pub fn records(raw: &[u8], id: &str, source: &str) -> Result<Vec<Record>> {
    let is_mail =
        |it: &Message| it.from().is_some() || it.header_raw("Date").is_some() || it.message_id().is_some();
    let message = parser().parse(raw).filter(is_mail);
    let message = message.context("it is not a message: it has no From, Date or Message-ID")?;
    let mut family = vec![message_record(&message)];
    let mut attachments: Vec<&MessagePart> = reversed_attachments(&message);
    while let Some(part) = attachments.pop() {
        family.push(attachment_record(part));
        attachments.extend(part.message().map(reversed_attachments).unwrap_or_default());
    }
    let shared = fields(json!({
        "family": id,
        "family_date": sent(&message),
        "thread": thread(&message).unwrap_or(id),
        "source": source,
    }));
    for (place, member) in family.iter_mut().enumerate() {
        let id = if place == 0 { id.to_owned() } else { format!("{id}.{place:04}") };
        member.extend(fields(json!({"id": id, "is_attachment": place > 0})));
        member.extend(shared.clone());
    }
    Ok(family)
}

/// Dates are left as they are written. The library's reader of dates takes three bytes for a zone, so
/// after `UT` or `Z` it would eat the end of the line, and lose the next header or the first paragraph.
fn parser() -> MessageParser {
    MessageParser::new()
        .with_mime_headers()
        .with_address_headers()
        .with_message_ids()
        .header_text(HeaderName::Subject)
}

fn reversed_attachments<'a>(message: &'a Message) -> Vec<&'a MessagePart<'a>> {
    message.attachments.iter().rev().filter_map(|&part| message.part(part)).collect()
}

fn message_record(message: &Message) -> Record {
    fields(json!({
        "text": text_of(message),
        "from": addresses(message.from()).first(),
        "to": addresses(message.all_to()),
        "cc": addresses(message.all_cc()),
        "bcc": addresses(message.all_bcc()),
        "subject": message.subject(),
        "sent": sent(message),
        "message_id": message.message_id(),
        "media_type": "message/rfc822",
        "text_missing": false,
    }))
}

/// No text is taken from a binary file, such as a PDF. The record says so, since no search can find what is in it.
fn attachment_record(part: &MessagePart) -> Record {
    let mut record = match &part.body {
        PartType::Message(message) => message_record(message),
        PartType::Text(text) => fields(json!({"text": text, "text_missing": false})),
        PartType::Html(html) => fields(json!({"text": html_to_text(html), "text_missing": false})),
        _ => fields(json!({"text_missing": true})),
    };
    record.insert("file_name".into(), json!(part.attachment_name()));
    if let Some(kind) = part.content_type() {
        let media_type = [kind.ctype()].into_iter().chain(kind.subtype()).collect::<Vec<_>>().join("/");
        record.insert("media_type".into(), media_type.to_lowercase().into());
    }
    record
}

/// As review tools extract it: the headers that a reader sees, then the body. So a search of the text
/// also finds a word that is only in the subject, a name or an attachment's name.
fn text_of(message: &Message) -> String {
    let attachments: Vec<&str> = message.attachments().filter_map(MimeHeaders::attachment_name).collect();
    let headers = [
        ("From", spelled(message.from())),
        ("To", spelled(message.all_to())),
        ("Cc", spelled(message.all_cc())),
        ("Bcc", spelled(message.all_bcc())),
        ("Date", message.header_raw("Date").unwrap_or_default().trim().to_owned()),
        ("Subject", message.subject().unwrap_or_default().to_owned()),
        ("Attachments", attachments.join(", ")),
    ];
    let present = headers.into_iter().filter(|(_, value)| !value.is_empty());
    let mut text: String = present.map(|(name, value)| format!("{name}: {value}\n")).collect();
    for body in (0..message.text_body_count()).filter_map(|part| message.body_text(part)) {
        text.push('\n');
        text.push_str(&body);
    }
    text
}

/// In lower case. A name stands in for an address that is missing.
fn addresses<'a>(headers: impl IntoIterator<Item = &'a Address<'a>>) -> Vec<String> {
    let all = headers.into_iter().flat_map(Address::iter);
    all.filter_map(|it| it.address().or(it.name())).map(str::to_lowercase).collect()
}

fn spelled<'a>(headers: impl IntoIterator<Item = &'a Address<'a>>) -> String {
    let spell = |it: &Addr| match (it.name(), it.address()) {
        (Some(name), Some(address)) => Some(format!("{name} <{address}>")),
        (name, address) => name.or(address).map(str::to_owned),
    };
    headers.into_iter().flat_map(Address::iter).filter_map(spell).collect::<Vec<_>>().join(", ")
}

/// `None` for a date that can't be read. It is still in the text, as it was written.
fn sent(message: &Message) -> Option<String> {
    let written = message.header_raw("Date")?.trim();
    let date = match DateTime::parse_rfc822(&format!("{written}  \n")).filter(DateTime::is_valid) {
        Some(date) => Date::try_from(date.to_timestamp() * 1000),
        // Some programs write RFC 3339 where RFC 5322 belongs.
        None => Date::parse(written),
    };
    Some(date.ok()?.to_string())
}

/// The Message-ID of the thread's first message, as far as this one's headers tell.
fn thread<'a>(message: &'a Message) -> Option<&'a str> {
    let first = |header: &'a HeaderValue| Some(header.as_text_list()?.first()?.as_ref());
    first(message.references()).or_else(|| first(message.in_reply_to())).or(message.message_id())
}

fn fields(object: Value) -> Record {
    let Value::Object(object) = object else { unreachable!("only objects are given") };
    object.into_iter().collect()
}
