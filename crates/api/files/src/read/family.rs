//! Turns one message into a *family*: a record for the message, and one for each attachment.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use mail_parser::{Addr, Address, HeaderName, HeaderValue, Message, MimeHeaders};
use serde_json::{Value, json};
use tideline_model::{
    ADDITIONS, AttributeKind, Date, Digest, Envelope, MailId, MailMessage, READING_GAP, is_message_id,
};

use super::cells::addresses::in_entry;
use super::headers::ADDRESS_HEADERS;
use super::identity::Identity;
use super::mail_date::{Sent, Zones};
use super::mime::{self, Content, Part};
use super::{Record, calendar, charset, html, mail_date, threads, transfer};

/// Each member takes over a kilobyte here, however few bytes it has in the message.
const MAX_MEMBERS: usize = 100_000;
/// How deeply parts may be nested. What lies deeper is marked as not read.
const MAX_DEPTH: usize = 100;
/// What an encoded attached message counts for in that depth, since each one is held as a copy.
const ENCODED_DEPTH: usize = 20;
const MAX_QUOTED_CHARACTERS: usize = 100;
/// Only the latest of a message's cited ids are kept. Mail programs trim `References` long before this.
const MAX_THREAD_LINKS: usize = 100;
/// With these 128 bits, no two bodies share a digest by chance.
const DIGEST_DIGITS: usize = 32;
/// The subtypes of text, and the endings of files, whose markup or encoding is not read.
const MARKED_UP: [&str; 9] = ["rtf", "enriched", "richtext", "xml", "sgml", "eml", "mht", "mhtml", "xhtml"];

/// The attribute that copies of a message or of an attachment share.
pub const BODY_DIGEST: &str = MailMessage::BODY_DIGEST;
/// The attribute with the other messages that a message names, besides its `thread`.
pub const THREAD_LINKS: &str = "thread_links";

/// Every attribute that a member of a family can have.
pub const ATTRIBUTES: [(&str, AttributeKind); 17] = [
    ("from", AttributeKind::Keyword),
    ("to", AttributeKind::Keywords),
    ("cc", AttributeKind::Keywords),
    ("bcc", AttributeKind::Keywords),
    ("subject", AttributeKind::Text),
    ("sent", AttributeKind::Date),
    ("message_id", AttributeKind::Keyword),
    ("thread", AttributeKind::Keyword),
    (THREAD_LINKS, AttributeKind::Keywords),
    (BODY_DIGEST, AttributeKind::Keyword),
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
/// With them comes a remark on each of their Date headers that gives no date, and their [`Enclosures`].
pub fn records(
    raw: &[u8],
    identity: &Identity,
    source: &str,
    zones: &Zones,
) -> Result<(Vec<Record>, Vec<String>, Enclosures)> {
    let id = identity.id().to_string();
    let part = Part::parse(raw);
    let message = part.headers();
    ensure!(is_mail(&message), "it is not a message: it has no From, Date or Message-ID");
    let mut family = Family::new(zones);
    family.add_message(&part, 0)?;
    let people = ADDRESS_HEADERS.into_iter().flat_map(|name| message.header_values(name));
    let people = BTreeSet::from_iter(parsed_addresses(people.filter_map(HeaderValue::as_address)));
    let (thread, mut cited) = threads::thread_and_cited(&message, &people);
    cited.truncate(MAX_THREAD_LINKS);
    family.members[0].extend((!cited.is_empty()).then(|| (THREAD_LINKS.to_owned(), json!(cited))));
    let shared = fields(json!({
        "family": id,
        "family_date": sent(&message, zones)?,
        "thread": thread.as_deref().unwrap_or(MailId::parse(&id).map_or(&*id, MailId::beginning)),
        "source": source,
    }));
    let (unread_dates, mut enclosures) = (family.unread_dates, family.enclosures);
    enclosures.holders.extend((family.members.len()..).zip(family.uuencoded_in));
    enclosures.holders.retain(|_, holder| *holder > 0);
    let mut family: Vec<Record> = family.members.into_iter().chain(family.uuencoded).collect();
    for (place, member) in family.iter_mut().enumerate() {
        let id = if place == 0 { id.clone() } else { format!("{id}.{place:04}") };
        member.extend(fields(json!({"id": id, "is_attachment": place > 0})));
        member.extend(shared.clone());
    }
    Ok((family, unread_dates, enclosures))
}

pub fn is_mail(message: &Message) -> bool {
    message.from().is_some() || message.header_raw("Date").is_some() || message.message_id().is_some()
}

/// A message and those within it. Members go by their places in the family, which are the numbers in their ids.
#[derive(Debug, Default)]
pub struct Enclosures {
    /// For each attachment of an attached message, that message.
    pub holders: BTreeMap<usize, usize>,
    /// What each message is known by, even one that is saved in an attachment and was read as a text.
    pub messages: BTreeMap<usize, MailMessage>,
}

struct Family<'a> {
    members: Vec<Record>,
    /// Files that were found within texts. They are numbered last, so that the other members have the ids
    /// that older versions gave them.
    uuencoded: Vec<Record>,
    /// For each of those, the place of its message.
    uuencoded_in: Vec<usize>,
    unread_dates: Vec<String>,
    enclosures: Enclosures,
    /// The place of the message whose parts are being added.
    holder: usize,
    zones: &'a Zones,
}

/// What the parts of one message add to its own record.
#[derive(Default)]
struct Body {
    text: String,
    /// The words of the last part, for telling whether an alternative to it says anything else.
    last_words: String,
    /// The [`ADDITIONS`] of all parts, which go to the end.
    additions: Vec<String>,
    attachment_names: Vec<String>,
    is_text_missing: bool,
}

/// Where a part lies.
#[derive(Clone, Copy)]
struct Position<'a> {
    /// The subtype of the multipart that holds it, if any does.
    parent: &'a str,
    is_first: bool,
    is_in_alternative: bool,
    depth: usize,
}

impl<'a> Family<'a> {
    fn new(zones: &'a Zones) -> Self {
        let (members, uuencoded, unread_dates, uuencoded_in, enclosures) = Default::default();
        Self { members, uuencoded, unread_dates, uuencoded_in, enclosures, holder: 0, zones }
    }

    fn add_message(&mut self, part: &Part, depth: usize) -> Result<()> {
        let place = self.members.len();
        self.members.push(Record::new());
        let (mut body, outer) = (Body::default(), std::mem::replace(&mut self.holder, place));
        self.add_part(
            part,
            Position { parent: "", is_first: true, is_in_alternative: false, depth },
            &mut body,
        )?;
        self.holder = outer;
        let message = part.headers();
        self.members[place] = message_record(&message, &body, self.zones)?;
        let names = names_of(&self.members[place])?;
        let (thread, cited) = threads::thread_and_cited(&message, &BTreeSet::new());
        let cited = thread.into_iter().chain(cited).filter(|it| names.message_id.as_ref() != Some(it));
        let cited = cited.take(MailMessage::MAX_NAMED).collect();
        self.enclosures.messages.insert(place, MailMessage { cited, ..names });
        let Some(written) = message.header_raw("Date") else { return Ok(()) };
        let flaw = match mail_date::parse(written, self.zones)? {
            Sent::Unreadable => "can't be read, and is only in the text",
            Sent::WithoutZone => "has no zone, and is only in the text unless you give --time-zone",
            Sent::Twice => "is in the hour that comes twice in its zone, and is only in the text",
            Sent::At(_) | Sent::Waived => return Ok(()),
        };
        let written: String = written.trim().chars().take(MAX_QUOTED_CHARACTERS).collect();
        self.unread_dates.push(format!("the date {written:?} {flaw}"));
        Ok(())
    }

    fn add_part(&mut self, part: &Part, position: Position, body: &mut Body) -> Result<()> {
        self.check_size()?;
        ensure!(!part.has_too_many_parameters, "a part's headers have too many parameters");
        let headers = part.headers();
        let media_type = mime::media_type(&headers);
        let default_type = if position.parent == "digest" { "message/rfc822" } else { "text/plain" };
        let kind = media_type.as_deref().unwrap_or(default_type);
        body.is_text_missing |= part.has_damaged_headers;
        body.add_note(&charset::decode(part.stray_lines, None));
        if let Some(subtype) = kind.strip_prefix("multipart/").filter(|_| position.depth < MAX_DEPTH)
            && let Some(multipart) = part.split(&headers)
        {
            return self.add_multipart(&multipart, subtype, position, body);
        }
        let content = part.content(&headers);
        let name = headers.attachment_name();
        body.attachment_names.extend(name.map(str::to_owned));
        if is_body(&headers, kind, position) {
            let text = self.text_in(&content, kind, &headers)?;
            body.add(&text, position.is_in_alternative);
        } else {
            let place = self.members.len();
            self.enclosures.holders.insert(place, self.holder);
            self.add_attachment(&content, kind, &headers, position.depth)?;
            self.members[place].insert("file_name".into(), json!(name));
            self.members[place].extend(media_type.map(|it| ("media_type".into(), it.into())));
        }
        body.add_note(&charset::decode(content.footer, None));
        Ok(())
    }

    fn add_multipart(
        &mut self,
        multipart: &mime::Multipart,
        subtype: &str,
        outer: Position,
        body: &mut Body,
    ) -> Result<()> {
        let is_in_alternative = outer.is_in_alternative || subtype == "alternative";
        for (place, raw) in multipart.parts.iter().enumerate() {
            let position =
                Position { parent: subtype, is_first: place == 0, is_in_alternative, depth: outer.depth + 1 };
            self.add_part(&Part::parse(raw), position, body)?;
        }
        for raw in &multipart.outside {
            let mut text = charset::decode(raw, None);
            text.is_damaged |= transfer::has_encoded_part(raw);
            body.add_note(&text);
        }
        Ok(())
    }

    /// No text is taken from a binary file, such as a PDF. The record says so, since no search can find what is in it.
    fn add_attachment(
        &mut self,
        content: &Content,
        kind: &str,
        headers: &Message,
        depth: usize,
    ) -> Result<()> {
        let record = match kind {
            _ if depth >= MAX_DEPTH => fields(json!({"text_missing": true})),
            "message/rfc822" | "message/global" => {
                let place = self.members.len();
                let depth = depth + if content.is_encoded() { ENCODED_DEPTH } else { 1 };
                self.add_message(&Part::parse(&content.bytes), depth)?;
                self.members[place].extend(content.is_damaged.then(|| ("text_missing".into(), true.into())));
                return Ok(());
            }
            // A multipart comes here only if it has no parts.
            _ if kind.starts_with("text") || kind.starts_with("multipart") => {
                let saved = self.saved_message(&Part::parse(&content.bytes), depth);
                self.enclosures.messages.extend(saved.map(|it| (self.members.len(), it)));
                text_record(self.text_in(content, kind, headers)?)
            }
            _ => binary_record(&content.bytes),
        };
        self.members.push(record);
        Ok(())
    }

    /// What a text is known by if it is a saved message.
    fn saved_message(&self, part: &Part, depth: usize) -> Option<MailMessage> {
        let (headers, mut own) = (part.headers(), Family::new(self.zones));
        _ = is_mail(&headers).then(|| own.add_message(part, depth + ENCODED_DEPTH))?;
        let unread = || MailMessage { message_id: threads::own_id(&headers), ..MailMessage::default() };
        Some(MailMessage { is_saved: true, ..own.enclosures.messages.remove(&0).unwrap_or_else(unread) })
    }

    fn text_in(&mut self, content: &Content, kind: &str, headers: &Message) -> Result<charset::Text> {
        let parameter = |name| headers.content_type().and_then(|it| it.attribute(name));
        let name = headers.attachment_name().unwrap_or_default().to_lowercase();
        let extension = name.rsplit_once('.').unwrap_or_default().1;
        let mut text = match kind {
            _ if kind == "text/html" || (kind == "text/plain" && ["htm", "html"].contains(&extension)) => {
                html::text_of(&content.bytes, parameter("charset"))
            }
            _ if calendar::MEDIA_TYPES.contains(&kind) => {
                calendar::text_of(&content.bytes, parameter("charset"))
            }
            _ => charset::decode(&content.bytes, parameter("charset")),
        };
        // Their commands and escapes lie within words.
        text.is_damaged |= [kind.rsplit(['/', '+']).next().unwrap_or_default(), extension]
            .iter()
            .any(|it| MARKED_UP.contains(it));
        text.is_damaged |= ["{\\rtf", "<?xml"].iter().any(|start| text.text.trim_start().starts_with(start));
        text.is_damaged |= text.text.contains("-----BEGIN PGP MESSAGE-----");
        text.is_damaged |= !calendar::MEDIA_TYPES.contains(&kind) && calendar::is_unread(&text.text);
        text.is_damaged |= content.is_damaged || transfer::has_encoded_part(&content.bytes);
        if parameter("delsp").is_some_and(|it| it.eq_ignore_ascii_case("yes")) {
            text.text = join_flowed_lines(&text.text);
        }
        // The other readings of a page only repeat its files.
        let mut readings =
            text.text.find(&*READING_GAP).map(|at| text.text.split_off(at)).unwrap_or_default();
        transfer::take_uuencoded(&mut readings, usize::MAX);
        for (name, bytes) in transfer::take_uuencoded(&mut text.text, MAX_MEMBERS) {
            self.uuencoded.push(uuencoded_record(&name, &bytes));
            self.uuencoded_in.push(self.holder);
            self.check_size()?;
        }
        text.text += &readings;
        Ok(text)
    }

    fn check_size(&self) -> Result<()> {
        ensure!(
            self.members.len() + self.uuencoded.len() < MAX_MEMBERS,
            "it has {MAX_MEMBERS} attachments or more"
        );
        Ok(())
    }
}

/// The sender has broken long lines, perhaps within a word, and marked each break with a blank. The rest of a
/// quoted line has the quoting marks again.
fn join_flowed_lines(text: &str) -> String {
    let mut joined = String::with_capacity(text.len());
    let depth = |line: &str| line.len() - line.trim_start_matches('>').len();
    let mut lines = text.split_inclusive('\n').peekable();
    let mut continues = false;
    while let Some(line) = lines.next() {
        let marks = depth(line);
        let rest = match &line[marks..] {
            rest if continues && marks > 0 => rest.strip_prefix(' ').unwrap_or(rest),
            _ => line,
        };
        let is_last = lines.peek().is_some_and(|next| depth(next) != marks);
        let broken = rest.strip_suffix(" \r\n").or(rest.strip_suffix(" \n")).filter(|_| !is_last);
        continues = broken.is_some();
        joined.push_str(broken.unwrap_or(rest));
    }
    joined
}

/// Whether a mail program shows the part as the message itself, and not as an attachment.
fn is_body(headers: &Message, kind: &str, position: Position) -> bool {
    let is_attached = headers.content_disposition().is_some_and(|it| it.is_attachment());
    let is_named = headers.content_type().is_some_and(|it| it.has_attribute("name"));
    let is_inline = !is_attached && (position.is_first || (position.parent != "related" && !is_named));
    ["text/plain", "text/html"].contains(&kind) && (position.parent == "alternative" || is_inline)
}

impl Body {
    /// The plain form of a message may be a mere stub for its HTML. So an alternative is left out only if it
    /// repeats the one before it, word for word.
    fn add(&mut self, text: &charset::Text, is_alternative: bool) {
        self.is_text_missing |= text.is_damaged;
        let (text, additions) = text.text.split_once(ADDITIONS).unwrap_or((&text.text, ""));
        self.additions.extend((!additions.is_empty()).then(|| additions.to_owned()));
        let words = text.split(|character: char| !character.is_alphanumeric()).filter(|it| !it.is_empty());
        let words = words.fold(" ".to_owned(), |all, word| all + word + " ");
        if !(is_alternative && self.last_words.contains(&words)) {
            self.text.push('\n');
            self.text.push_str(text);
        }
        self.last_words = words;
    }

    fn whole_text(&self) -> String {
        self.additions.iter().fold(self.text.clone(), |text, it| text + ADDITIONS + it)
    }

    /// Adds text that lies outside every part, such as a footer from a gateway.
    fn add_note(&mut self, text: &charset::Text) {
        if !text.text.trim().is_empty() {
            self.is_text_missing |= text.is_damaged;
            self.text.push('\n');
            self.text.push_str(&text.text);
        }
    }
}

fn message_record(message: &Message, body: &Body, zones: &Zones) -> Result<Record> {
    let (heading, text) = (heading(message, &body.attachment_names), body.whole_text());
    Ok(fields(json!({
        "text": format!("{heading}{text}"),
        "from": sender(message),
        "to": addresses(message, HeaderName::To),
        "cc": addresses(message, HeaderName::Cc),
        "bcc": addresses(message, HeaderName::Bcc),
        "subject": message.subject(),
        "sent": sent(message, zones)?,
        "message_id": threads::own_id(message),
        BODY_DIGEST: digest_of_words(&text).filter(|_| !body.is_text_missing).map(spelt),
        "media_type": "message/rfc822",
        "text_missing": body.is_text_missing || heading.contains(char::REPLACEMENT_CHARACTER),
    })))
}

/// What [`MailMessage::of`] will find in a message's document.
fn names_of(record: &Record) -> Result<MailMessage> {
    let field = |name: &str| record.get(name).and_then(Value::as_str);
    let (sent, text) = (field("sent").map(Date::parse).transpose()?, field("text").unwrap_or_default());
    Ok(MailMessage {
        message_id: field(MailMessage::MESSAGE_ID).filter(|it| is_message_id(it)).map(str::to_owned),
        envelope: field("from").map(|from| Envelope::new(from.to_owned(), sent, text)),
        headline: MailMessage::headline_of(text),
        ..MailMessage::default()
    })
}

/// A damaged text has no digest, since two of them may differ in what was lost.
fn text_record(text: charset::Text) -> Record {
    let digest = digest_of_words(&text.text).filter(|_| !text.is_damaged).map(spelt);
    fields(json!({"text": text.text, "text_missing": text.is_damaged, BODY_DIGEST: digest}))
}

fn binary_record(bytes: &[u8]) -> Record {
    fields(json!({"text_missing": true, BODY_DIGEST: (!bytes.is_empty()).then(|| spelt(Digest::of(bytes)))}))
}

/// Such a file has no media type, so its name must tell whether it is text.
fn uuencoded_record(name: &str, bytes: &[u8]) -> Record {
    let mut record = match name.rsplit('.').next().unwrap_or_default().to_lowercase().as_str() {
        "txt" | "csv" => text_record(charset::decode(bytes, None)),
        "htm" | "html" => text_record(html::text_of(bytes, None)),
        _ => binary_record(bytes),
    };
    record.insert("file_name".into(), name.into());
    record
}

/// As review tools extract it, a message's text begins with the headers that a reader sees. So a search of the
/// text also finds a word that is only in the subject, a name or an attachment's name.
fn heading(message: &Message, attachments: &[String]) -> String {
    let subjects = message.header_values(HeaderName::Subject).filter_map(HeaderValue::as_text);
    let mut people = Vec::<(&str, String)>::new();
    for (place, name) in ADDRESS_HEADERS.into_iter().enumerate() {
        let value = spelled(message.header_values(name.clone()).filter_map(HeaderValue::as_address));
        let is_repeated = |earlier: &str| earlier == value || earlier.contains(&format!("<{value}>"));
        if place < 4 || !people.iter().any(|earlier| is_repeated(&earlier.1)) {
            people.push((name.as_static_str(), value));
        }
    }
    let headers = [
        ("Date", message.header_raw("Date").unwrap_or_default().trim().to_owned()),
        ("Subject", Vec::from_iter(subjects).join("\nSubject: ")),
        ("Attachments", attachments.join(", ")),
    ];
    let present = people.into_iter().chain(headers).filter(|(_, value)| !value.is_empty());
    present.map(|(name, value)| format!("{name}: {value}\n")).collect()
}

/// The first address of `From`, or else the name.
fn sender(message: &Message) -> Option<String> {
    let all = with_overlooked(parsed_addresses(message.from()), message, HeaderName::From);
    all.iter().find(|it| it.contains('@')).or(all.first()).cloned()
}

fn addresses(message: &Message, name: HeaderName<'static>) -> Vec<String> {
    let parsed = parsed_addresses(message.header_values(name.clone()).filter_map(HeaderValue::as_address));
    with_overlooked(parsed, message, name)
}

/// Adds each address that is written in the headers of this name and is not among `all`. By the grammar of mail, a
/// bracket or a quote that is left open makes all that follows a name, and a missing comma joins two addresses.
fn with_overlooked(mut all: Vec<String>, message: &Message, name: HeaderName) -> Vec<String> {
    let (mut known, mut cut_off) = (BTreeSet::from_iter(all.iter().cloned()), BTreeSet::new());
    for (_, written) in message.headers_raw().filter(|(it, _)| it.eq_ignore_ascii_case(name.as_str())) {
        let words = written.split_inclusive([' ', '\t', '\n', ',', '<', '(']);
        let unencoded = String::from_iter(words.filter(|word| !word.contains("=?") && !word.contains("?=")));
        all.extend(in_entry(&unencoded).into_iter().filter(|address| known.insert(address.clone())));
        for (address, domain) in quoted_addresses(written).filter(|it| known.insert(it.0.clone())) {
            cut_off.insert(domain);
            all.push(address);
        }
    }
    all.retain(|address| !cut_off.contains(address));
    all
}

/// Each address such as `"bob roe"@firm.com`, with the end of it that the library keeps.
fn quoted_addresses(header: &str) -> impl Iterator<Item = (String, String)> {
    header.match_indices("\"@").filter_map(|(close, _)| {
        let local = &header[header[..close].rfind('"')?..=close];
        let host =
            header[close + 2..].split(|it: char| !it.is_alphanumeric() && !".-_".contains(it)).next()?;
        Some((format!("{local}@{host}").to_lowercase(), format!("@{host}").to_lowercase()))
    })
}

/// In lower case. A name stands in for an address that is missing.
fn parsed_addresses<'a>(headers: impl IntoIterator<Item = &'a Address<'a>>) -> Vec<String> {
    let (mut all, mut names) = (Vec::new(), Vec::new());
    for entry in headers.into_iter().flat_map(Address::iter) {
        let Some(written) = entry.address().or(entry.name()) else { continue };
        // The library leaves forms such as `Bob [mailto:bob@firm.com]` as they are.
        let found = in_entry(written);
        if found.is_empty() && entry.address().is_none() {
            names.push(written.to_lowercase());
            continue;
        }
        // In `Roe, Bob <bob@firm.com>` the comma has cut one name in two.
        if entry.address().is_some() && entry.name().is_some() {
            names.clear();
        }
        all.append(&mut names);
        let is_bare = !written.contains([' ', ':', '\'', '[', ']']);
        all.extend(if found.is_empty() || (is_bare && found.len() == 1) {
            vec![written.to_lowercase()]
        } else {
            found
        });
    }
    all.append(&mut names);
    all
}

fn spelled<'a>(headers: impl IntoIterator<Item = &'a Address<'a>>) -> String {
    let spell = |it: &Addr| match (it.name(), it.address()) {
        (Some(name), Some(address)) => Some(format!("{name} <{address}>")),
        (name, address) => name.or(address).map(str::to_owned),
    };
    let spell_all = |header: &Address| {
        let groups = header.as_group().unwrap_or_default().iter().filter_map(|it| it.name.as_deref());
        let names = groups.filter(|name| !is_placeholder(name)).map(str::to_owned);
        names.chain(header.iter().filter_map(spell)).collect::<Vec<_>>()
    };
    headers.into_iter().flat_map(spell_all).collect::<Vec<_>>().join(", ")
}

/// Whether a group's name is what mail programs put in the place of an empty list.
fn is_placeholder(group: &str) -> bool {
    let group = group.to_lowercase().replace('-', " ");
    ["undisclosed recipients", "undisclosed recipient", "unlisted recipients"].contains(&group.trim())
}

/// `None` for a date that can't be read. It is still in the text, as it was written.
fn sent(message: &Message, zones: &Zones) -> Result<Option<String>> {
    let Some(written) = message.header_raw("Date") else { return Ok(None) };
    let Sent::At(date) = mail_date::parse(written, zones)? else { return Ok(None) };
    Ok(Some(date.to_string()))
}

/// A digest that is the same for texts which differ only in their blanks and line breaks. A blank text has none.
fn digest_of_words(text: &str) -> Option<Digest> {
    let words = Vec::from_iter(text.split_whitespace()).join(" ");
    (!words.is_empty()).then(|| Digest::of(words.as_bytes()))
}

/// The digest as an attribute has it.
fn spelt(digest: Digest) -> String {
    digest.to_string()[..DIGEST_DIGITS].to_owned()
}

fn fields(object: Value) -> Record {
    let Value::Object(object) = object else { unreachable!("only objects are given") };
    object.into_iter().collect()
}
