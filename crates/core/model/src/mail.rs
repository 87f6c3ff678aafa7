//! The ids of imported mail, and what is left to know a copy by once such mail has been purged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Date, DocId, Document, ErasedScope, Filter, Kin, Value};

/// In a text of mail, this comes before all that release 0.9.0 didn't read. An [`Envelope`] counts only what is before it, so
/// that it is the same whichever release has read the message. What a later one learns to read belongs after it too.
pub const ADDITIONS: &str = "\n\n⁂\n";
/// No line of a message may be longer. Every member of a family gets a copy of the thread's name, so it needs a bound.
const MAX_ID_BYTES: usize = 998;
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
    pub envelope: Option<Envelope>,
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
    pub const MESSAGE_ID: &str = "message_id";
    pub const BODY_DIGEST: &str = "body_digest";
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
        let text = |name: &str| match document.attributes.get(name)? {
            Value::Keyword(text) | Value::Text(text) => Some(text.clone()),
            _ => None,
        };
        let sent = if let Some(&Value::Date(sent)) = document.attributes.get(Self::SENT) {
            Some(sent)
        } else {
            None
        };
        let envelope = MailId::parse(document.id.as_str())
            .and_then(|_| text(Self::FROM))
            .map(|from| Envelope::new(from, sent, &document.text));
        Self { message_id: text(Self::MESSAGE_ID), envelope, ..Self::default() }
    }

    /// The hashes by which a stored or purged document is found.
    pub fn left_by(document: &Document) -> impl Iterator<Item = Kin> + use<> {
        let own = Self::of(document);
        own.message_id.as_deref().map(Self::kin_of).into_iter().chain(own.envelope_kin())
    }

    /// Stored erasures depend on this, so it must never change.
    pub(crate) fn envelope_kin(&self) -> Option<Kin> {
        Some(self.envelope.as_ref()?.kin(!self.spellings().is_empty()))
    }

    /// The hashes that its other forms have left. Two messages that both have a Message-ID go by that alone.
    pub fn sought(&self) -> Vec<Kin> {
        let mut sought = Vec::from_iter(self.spellings().iter().map(|it| Self::kin_of(it)));
        let lacks_id = sought.is_empty();
        if let Some(envelope) = &self.envelope {
            sought.extend([envelope.kin(false)].into_iter().chain(lacks_id.then(|| envelope.kin(true))));
        }
        sought
    }

    /// A filter that every form of these messages passes.
    pub fn forms_of<'a>(messages: impl Iterator<Item = &'a Self> + Clone) -> Filter {
        let among = |name: &str, values: BTreeSet<Value>| Filter::In {
            attribute: name.into(),
            values: values.into_iter().collect(),
        };
        let envelopes = || messages.clone().filter_map(|it| it.envelope.as_ref());
        let undated = envelopes()
            .any(|it| it.sent.is_none())
            .then(|| Filter::Not(Filter::Exists(Self::SENT.into()).into()));
        let dated = among(Self::SENT, envelopes().filter_map(|it| it.sent).map(Value::Date).collect());
        Filter::Or(vec![
            among(Self::MESSAGE_ID, messages.clone().flat_map(Self::spellings).map(Value::Keyword).collect()),
            Filter::And(vec![
                among(Self::FROM, envelopes().map(|it| Value::Keyword(it.from.clone())).collect()),
                Filter::Or([dated].into_iter().chain(undated).collect()),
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
            let words = header("To: ").split([' ', ',', ';', '<', '>', '"', '\'']);
            let to = BTreeSet::from_iter(words.filter(|it| it.contains('@')).map(str::to_lowercase));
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
