//! The ids of imported mail, and what is left to know a copy by once such mail has been purged.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::{AttributeKind, Date, DocId, Document, ErasedScope, Filter, Kin, Schema, Tie, Value};

/// In a text of mail, this comes before all that release 0.9.0 didn't read. An [`Envelope`] counts only what is before it, so
/// that it is the same whichever release has read the message. What a later one learns to read belongs after it too.
pub const ADDITIONS: &str = "\n\n⁂\n";
/// This line comes before each other reading of a page among the additions. Positions run on through a text, so its hundred
/// words, which nobody searches for, keep a phrase or a distance from reaching from one reading into the next.
pub static READING_GAP: LazyLock<String> = LazyLock::new(|| ["ǂ"; 100].join(" ") + "\n");
/// No line of a message may be longer. Every member of a family gets a copy of the thread's name, so it needs a bound.
const MAX_ID_BYTES: usize = 998;
const ID_HEADER: &str = "Message-ID:";
const BOUNDARY: &[u8] = b"boundary=";
/// An id without a host needs this many signs to be unique.
const SHORTEST_BARE_ID: usize = 8;
/// What programs write where they have no id, before the `@` if there is one.
const PLACEHOLDERS: [&str; 10] =
    ["", "0", "null", "nil", "none", "unknown", "undefined", "missing", "no.id", "no-id"];

/// The id of a message that `import` has read, or of one of its attachments.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MailId<'a> {
    /// The id of the message.
    pub message: &'a str,
    /// An attachment's number after a dot, or nothing.
    pub part: &'a str,
}

/// Asks a shard for the purged versions that some new mail may be a copy of.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PurgedMailQuery {
    /// See [`MailId::beginning`].
    pub beginnings: BTreeSet<String>,
    /// See [`MailMessage::sought`].
    pub kin: BTreeSet<Kin>,
    /// With this, it asks instead for the versions that have one of the `kin`, and passed this when they were written.
    pub stored: Option<Filter>,
    /// The scopes whose purges count, unless all do.
    pub scopes: Option<BTreeSet<Value>>,
}

/// A version of a message or an attachment that a purge has erased, or is to erase.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PurgedMail {
    pub id: DocId,
    pub scope: ErasedScope,
    pub clue: Clue,
}

/// Why a shard lists a purged version.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Clue {
    /// Its id has a beginning that was asked for.
    Beginning,
    Kin(Kin),
    /// It is not purged, and has a hash that was asked for.
    Stored(Kin),
    /// It is a load file's message with that hash, and these may be its attachments.
    Holds(Kin, Tie),
    /// It stands for all of its scope that have left as little.
    Sample(Remainder),
}

/// How much a purge has left by which a copy can be known, from the least on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Remainder {
    /// An id without a stem, which only the same file and `--set` lead to.
    OlderId,
    /// A stem, which any other byte changes.
    Stem,
    /// The hashes of [`MailMessage::left_by`] too.
    More,
    /// The message that it is attached to.
    Attachment,
    /// The family of a record that is not imported mail.
    Member,
}

/// What a message is known by if it or its copy has no Message-ID. Of what it says, there are only lengths.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Envelope {
    pub from: String,
    pub sent: Option<Date>,
    /// The characters of its body, without blanks. It tells apart what a program sends in one second.
    pub length: usize,
    /// What stands in for the date that a draft lacks: the length of its subject, and its recipients.
    pub heading: Option<String>,
}

/// What is known of a message besides its id.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct MailMessage {
    pub message_id: Option<String>,
    /// Whether the import leaves that out, or puts it where no purge finds it.
    pub drops_id: bool,
    pub envelope: Option<Envelope>,
    /// Its envelope as the headers in its text have it, which is the same whatever has become of its attributes.
    pub headline: Option<String>,
    /// The Message-IDs of those that it answers or forwards.
    pub cited: Vec<String>,
    /// The attached message that this record lies in.
    pub holder: Option<DocId>,
    /// Whether this message is saved in its record as a text, with all its attachments.
    pub is_saved: bool,
    /// The ids under which the collection has other forms of it.
    pub copies: Vec<DocId>,
    /// Whether a copy of it may have had other bytes.
    pub may_have_changed: bool,
    /// Whether it may have been a part of another message, or hold one, so that its Message-ID shows nothing.
    pub has_uncertain_ends: bool,
}

/// Why mail with a new id is not inserted. The log keeps these, so their names are fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MailObjection {
    /// A purged id has its stem.
    Copy,
    /// A purged message had its Message-ID or its [`Envelope`], or another form of its message has had an attachment purged.
    MessageId,
    /// It may be mail that was purged under an id without a stem.
    OlderId,
    /// It may be mail that was purged with other bytes, and left nothing else.
    Changed,
    /// It is attached to an answer or a forward of a message that has had an attachment purged.
    Forwarded,
    /// The key can't see all the purges that count.
    Hidden,
}

/// What it takes a look-up of each of a segment's purges to find out.
#[derive(Default)]
pub struct MailSummary {
    /// One version for each scope and [`Remainder`].
    pub samples: Vec<PurgedMail>,
    /// The versions whose files had yet to be rewritten, by the hashes that they will leave.
    pub unerased: BTreeMap<Kin, Vec<(DocId, ErasedScope)>>,
}

impl<'a> MailId<'a> {
    pub const PREFIX: &'static str = "M-";
    /// The hex digits of a *stem*, which is a hash of the message alone, of the hash with `--set` that follows it, and
    /// of the hash with the file's name too. Only the copies of one message must differ in the last.
    pub const STEM_DIGITS: usize = 16;
    pub const SET_DIGITS: usize = 4;
    pub const FILE_DIGITS: usize = 16;
    /// Releases up to 0.8.0 made ids of one hash, which had this many digits for most messages of a mailbox.
    pub const OLDER_MAILBOX_DIGITS: usize = 32;
    /// And this many for the others.
    pub const OLDER_DIGITS: usize = 24;
    const DIGITS: usize = Self::STEM_DIGITS + Self::SET_DIGITS + Self::FILE_DIGITS;

    pub fn parse(id: &'a str) -> Option<Self> {
        let (message, part) = id.split_at(id.find('.').unwrap_or(id.len()));
        let digits = message.strip_prefix(Self::PREFIX)?;
        let is_mail = matches!(digits.len(), Self::DIGITS | Self::OLDER_DIGITS | Self::OLDER_MAILBOX_DIGITS)
            && digits.bytes().all(|byte| byte.is_ascii_hexdigit());
        is_mail.then_some(Self { message, part })
    }

    /// The beginning that all copies of the message share. An older id has none.
    pub fn stem(self) -> Option<&'a str> {
        (self.message.len() == Self::PREFIX.len() + Self::DIGITS)
            .then(|| &self.message[..Self::PREFIX.len() + Self::STEM_DIGITS])
    }

    /// The stem, or else the message's whole id.
    pub fn beginning(self) -> &'a str {
        self.stem().unwrap_or(self.message)
    }

    /// Whether both are of one message, and were made with the same values of `--set`.
    pub fn has_set_of(self, other: Self) -> bool {
        let length = Self::PREFIX.len() + Self::STEM_DIGITS + Self::SET_DIGITS;
        self.message[..length] == other.message[..length]
    }
}

impl MailMessage {
    /// The attribute whose hash a purge leaves.
    pub const MESSAGE_ID: &str = Kin::MESSAGE_ID;
    pub const BODY_DIGEST: &str = "body_digest";
    /// No more of the messages that one cites, or that are saved in one text, are sought.
    pub const MAX_NAMED: usize = 20;
    const FROM: &str = "from";
    const SENT: &str = "sent";
    /// The attributes that only group messages, or say where one lies. A message that has other values for them is
    /// still the same.
    pub const SURROUNDINGS: [&str; 4] = ["thread", "thread_links", "body_digest", "source"];

    pub fn kin_of(message_id: &str) -> Kin {
        Kin::of(Self::MESSAGE_ID, message_id)
    }

    /// What a document says of itself. Only imported mail has an envelope, since a load file's may be any file's.
    pub fn of(document: &Document) -> Self {
        let attribute = |name: &str| document.attributes.get(name);
        let sent = if let Some(&Value::Date(sent)) = attribute(Self::SENT) { Some(sent) } else { None };
        let text = MailId::parse(document.id.as_str()).map(|_| document.text.as_str());
        let from = attribute(Self::FROM).and_then(only_word);
        let links = if let Some(Value::Keywords(it)) = attribute("thread_links") { &it[..] } else { &[] };
        let cited =
            ["thread", "in_reply_to", "inreplyto"].into_iter().filter_map(attribute).filter_map(only_word);
        let message_id = Self::id_in(document);
        let cited = cited.chain(links.iter().map(String::as_str)).filter(|&it| Some(it) != message_id);
        // An attached memo or form may begin like a message. Where a type is lacking, only a date tells two of them apart.
        let is_message = |text: &&str| {
            let is_dated = || text.lines().take_while(|it| !it.is_empty()).any(|it| it.starts_with("Date: "));
            let media_type = attribute("media_type").and_then(only_word);
            MailId::parse(document.id.as_str()).is_some_and(|it| it.part.is_empty())
                || from.or(message_id).is_some()
                || media_type.map_or_else(is_dated, |it| it.starts_with("message/"))
                || !Self::saved_in(text).is_empty()
        };
        Self {
            message_id: message_id.map(str::to_owned),
            envelope: text.zip(from).map(|(text, from)| Envelope::new(from.to_owned(), sent, text)),
            headline: text.filter(is_message).and_then(Self::headline_of),
            cited: cited.map(str::to_owned).collect(),
            ..Self::default()
        }
    }

    /// A load file may also have an id of the mail server's under such a name.
    pub fn id_in(document: &Document) -> Option<&str> {
        let named = document.attributes.iter().filter(|it| Kin::names_message_id(it.0));
        named.filter_map(|it| only_word(it.1)).min_by_key(|it| !it.contains('@'))
    }

    /// See [`Self::headline`]. Stored erasures depend on it.
    pub fn headline_of(text: &str) -> Option<String> {
        let headers = || text.lines().take_while(|it| !it.is_empty());
        let header = |name| headers().find_map(|it| it.strip_prefix(name));
        let from = header("From: ")?;
        let from = addresses(from).next().unwrap_or_else(|| from.to_lowercase());
        let Envelope { length, heading, .. } = Envelope::new(String::new(), None, text);
        Some(format!(
            "{} {length} {from} {}",
            header("Date: ").unwrap_or_default(),
            heading.unwrap_or_default()
        ))
    }

    /// The messages that are saved in a text with all their headers. It is empty if the text is no such message, and has one
    /// without any name if that lacks a Message-ID.
    pub fn saved_in(text: &str) -> Vec<Self> {
        let has =
            |line: &str, name: &str| line.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name));
        let headers = || text.trim_start().lines().take_while(|it| !it.trim().is_empty());
        let has_header = |name| headers().any(|line| has(line, name));
        let is_saved = has_header(ID_HEADER)
            || has_header("From:") && ["Content-Type:", "Received:"].into_iter().any(has_header);
        if !is_saved {
            return Vec::new();
        }
        let with_next = text.lines().zip(text.lines().skip(1).chain([""]));
        let ids = with_next.filter(|it| has(it.0, ID_HEADER)).take(Self::MAX_NAMED).map(|(line, next)| {
            let id = Some(line[ID_HEADER.len()..].trim()).filter(|it| !it.is_empty()).unwrap_or(next.trim());
            Some(id.split_inclusive('>').next().unwrap_or_default().to_owned())
        });
        let ids = (!has_header(ID_HEADER)).then_some(None).into_iter().chain(ids);
        let has_parts = text.as_bytes().windows(BOUNDARY.len()).any(|it| it.eq_ignore_ascii_case(BOUNDARY));
        ids.map(|message_id| Self { message_id, is_saved: has_parts, ..Self::default() }).collect()
    }

    /// Whether it has a name that stays if its text is redacted, or converted by another program.
    pub fn is_named(&self) -> bool {
        self.envelope.is_some() || !self.spellings().is_empty()
    }

    pub fn cited_messages(&self) -> impl Iterator<Item = Self> {
        self.cited
            .iter()
            .take(Self::MAX_NAMED)
            .map(|it| Self { message_id: Some(it.clone()), ..Self::default() })
    }

    /// The hashes by which a stored or purged document is found.
    pub fn left_by(document: &Document) -> impl Iterator<Item = Kin> + use<> {
        let own = Self::of(document);
        own.message_id.as_deref().map(Self::kin_of).into_iter().chain(own.envelope_kin())
    }

    /// Stored erasures depend on this, so it must never change.
    pub(crate) fn envelope_kin(&self) -> Vec<Kin> {
        self.kin_of_envelopes(!self.spellings().is_empty()).collect()
    }

    fn kin_of_envelopes(&self, has_message_id: bool) -> impl Iterator<Item = Kin> {
        let name = if has_message_id { "headline with an id" } else { "headline" };
        let of_headline = self.headline.iter().map(move |it| Kin::of(name, it));
        self.envelope.iter().map(move |it| it.kin(has_message_id)).chain(of_headline)
    }

    /// The hashes that its other forms have left. Two messages that both have a Message-ID go by that alone.
    pub fn sought(&self) -> Vec<Kin> {
        let mut sought = Vec::from_iter(self.spellings().iter().map(|it| Self::kin_of(it)));
        let lacks_id = sought.is_empty();
        sought.extend(self.kin_of_envelopes(false).chain(self.kin_of_envelopes(true).filter(|_| lacks_id)));
        sought
    }

    /// A filter that every form of these messages passes. An import may have renamed their senders and dates.
    pub fn forms_of<'a>(messages: impl Iterator<Item = &'a Self> + Clone, schema: &Schema) -> Filter {
        let among = |fits: &dyn Fn(&str, AttributeKind) -> bool, values: BTreeSet<Value>| {
            let names = schema.attributes.iter().filter(|it| !values.is_empty() && fits(it.0, *it.1));
            let test = |name: &String| Filter::In {
                attribute: name.clone(),
                values: values.iter().cloned().collect(),
            };
            Filter::Or(names.map(|it| test(it.0)).collect())
        };
        let has_words = |kind| matches!(kind, AttributeKind::Keyword | AttributeKind::Keywords);
        let envelopes = || messages.clone().filter_map(|it| it.envelope.as_ref());
        let undated = envelopes()
            .any(|it| it.sent.is_none())
            .then(|| Filter::Not(Filter::Exists(Self::SENT.into()).into()));
        let dates = envelopes().filter_map(|it| it.sent).map(Value::Date).collect();
        let dated = among(&|_, kind| kind == AttributeKind::Date, dates);
        let ids = messages.clone().flat_map(Self::spellings).map(Value::Keyword).collect();
        let senders = envelopes().map(|it| Value::Keyword(it.from.clone())).collect();
        let may_name_sender = |name: &str, kind| has_words(kind) && !["to", "cc", "bcc"].contains(&name);
        Filter::Or(vec![
            among(&|name, kind| has_words(kind) && Kin::names_message_id(name), ids),
            Filter::And(vec![
                Filter::Or([dated].into_iter().chain(undated).collect()),
                among(&may_name_sender, senders),
            ]),
        ])
    }

    /// Its Message-ID without angle brackets and with them, as load files may have it.
    fn spellings(&self) -> Vec<String> {
        let bare =
            self.message_id.as_deref().map(|it| it.trim_matches(['<', '>'])).filter(|it| is_message_id(it));
        bare.map(|it| vec![it.to_owned(), format!("<{it}>")]).unwrap_or_default()
    }

    /// The hash of a document's `body_digest`. No purge leaves it, since it would confirm a guess at the text.
    pub fn content_of(document: &Document) -> Option<Kin> {
        let Value::Keyword(digest) = document.attributes.get(Self::BODY_DIGEST)? else { return None };
        Some(Kin::of(Self::BODY_DIGEST, digest))
    }
}

impl Envelope {
    /// `text` is that of an imported message, which begins with its headers. Unlike an attribute, those can't be left out.
    pub fn new(from: String, sent: Option<Date>, text: &str) -> Self {
        let text = text.split_once(ADDITIONS).map_or(text, |it| it.0);
        let (headers, body) = text.split_once("\n\n").unwrap_or((text, ""));
        let length = |text: &str| text.chars().filter(|it| !it.is_whitespace()).count();
        let header = |name| headers.lines().find_map(|it| it.strip_prefix(name)).unwrap_or_default();
        let heading = sent.is_none().then(|| {
            // Programs differ in the names that they give, and in the order.
            let to = BTreeSet::from_iter(addresses(header("To: ")));
            format!("{} {}", length(header("Subject: ")), Vec::from_iter(to).join(","))
        });
        Self { from, sent, length: length(body), heading }
    }

    fn kin(&self, has_message_id: bool) -> Kin {
        let when = self.sent.map(|it| it.to_string()).or(self.heading.clone()).unwrap_or_default();
        Kin::of(
            if has_message_id { "envelope with an id" } else { "envelope" },
            &format!("{when} {} {}", self.length, self.from),
        )
    }
}

fn addresses(header: &str) -> impl Iterator<Item = String> {
    header.split([' ', ',', ';', '<', '>', '"', '\'']).filter(|it| it.contains('@')).map(str::to_lowercase)
}

/// A load file may have made an attribute a list, or a text.
fn only_word(value: &Value) -> Option<&str> {
    match value {
        Value::Keyword(word) | Value::Text(word) => Some(word),
        Value::Keywords(words) if words.len() == 1 => Some(&words[0]),
        _ => None,
    }
}

/// Whether this can stand for one message only. Stored erasures depend on it.
pub fn is_message_id(id: &str) -> bool {
    let (local, host) = id.rsplit_once('@').map_or((id, None), |(local, host)| (local, Some(host)));
    let is_varied = id.len() >= SHORTEST_BARE_ID && id.bytes().any(|byte| (b'1'..=b'9').contains(&byte));
    id.len() <= MAX_ID_BYTES
        && (host.is_some() || is_varied)
        && !PLACEHOLDERS.contains(&local.trim_matches(['(', ')', '$', ' ']).to_lowercase().as_str())
}

pub fn names_custodian(attribute: &str) -> bool {
    attribute.to_lowercase().contains("custodian")
}

impl Remainder {
    pub fn of(id: MailId, has_kin: bool) -> Self {
        match id.stem() {
            None => Self::OlderId,
            Some(_) if !id.part.is_empty() => Self::Attachment,
            Some(_) if has_kin => Self::More,
            Some(_) => Self::Stem,
        }
    }
}

impl PurgedMailQuery {
    pub fn counts(&self, scope: &ErasedScope) -> bool {
        match (&self.scopes, scope) {
            (Some(scopes), ErasedScope::Known(value)) => value.as_ref().is_some_and(|it| scopes.contains(it)),
            _ => true,
        }
    }
}
