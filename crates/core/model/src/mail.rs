//! The ids of imported mail, and what is left to know a copy by once such mail has been purged.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{DocId, ErasedScope, Kin, Value};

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
    pub message_ids: BTreeSet<Kin>,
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
    MessageId(Kin),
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
    /// The hash of its Message-ID too, or, for an attachment, the message that it belongs to.
    More,
}

/// What is known of a message besides its id.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct MailMessage {
    pub message_id: Option<String>,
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
    /// A purged message had its Message-ID.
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
    /// The versions whose files had yet to be rewritten, by the hashes that their Message-IDs will leave.
    pub unerased: BTreeMap<Kin, Vec<(DocId, ErasedScope)>>,
}

/// The shards' answers to a [`PurgedMailQuery`].
#[derive(Default)]
pub struct MailPurges {
    by_beginning: BTreeMap<String, Vec<PurgedMail>>,
    by_message_id: BTreeMap<Kin, Vec<PurgedMail>>,
    samples: BTreeMap<Remainder, Vec<ErasedScope>>,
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
    /// The attributes that only group messages, or say where one lies. A message that has other values for them is
    /// still the same.
    pub const SURROUNDINGS: [&str; 4] = ["thread", "thread_links", "body_digest", "source"];

    pub fn kin_of(message_id: &str) -> Kin {
        Kin::of(Self::MESSAGE_ID, message_id)
    }
}

pub fn names_custodian(attribute: &str) -> bool {
    attribute.to_lowercase().contains("custodian")
}

impl Remainder {
    pub fn of(id: MailId, has_kin: bool) -> Self {
        match id.stem() {
            None => Self::OlderId,
            Some(_) if id.part.is_empty() && !has_kin => Self::Stem,
            Some(_) => Self::More,
        }
    }
}

impl PurgedMailQuery {
    /// `scope` is the only one whose purges count for this record, if there is one.
    pub fn add(&mut self, id: MailId, message: &MailMessage, scope: Option<&Value>) {
        self.beginnings.extend([id].into_iter().chain(copies(message)).map(|it| it.beginning().to_owned()));
        self.message_ids.extend(message.message_id.as_deref().map(MailMessage::kin_of));
        match (&mut self.scopes, scope) {
            (Some(scopes), Some(scope)) => _ = scopes.insert(scope.clone()),
            (scopes, _) => *scopes = None,
        }
    }

    pub fn counts(&self, scope: &ErasedScope) -> bool {
        match (&self.scopes, scope) {
            (Some(scopes), ErasedScope::Known(value)) => value.as_ref().is_some_and(|it| scopes.contains(it)),
            _ => true,
        }
    }
}

impl FromIterator<PurgedMail> for MailPurges {
    fn from_iter<T: IntoIterator<Item = PurgedMail>>(versions: T) -> Self {
        let mut purges = Self::default();
        for version in versions {
            let Some(id) = MailId::parse(version.id.as_str()) else { continue };
            match version.clue {
                Clue::Beginning => {
                    purges.by_beginning.entry(id.beginning().into()).or_default().push(version)
                }
                Clue::MessageId(kin) => purges.by_message_id.entry(kin).or_default().push(version),
                Clue::Sample(remainder) => {
                    let scopes = purges.samples.entry(remainder).or_default();
                    if !scopes.contains(&version.scope) {
                        scopes.push(version.scope);
                    }
                }
            }
        }
        purges
    }
}

impl MailPurges {
    /// The purged version of which this record is a copy. A message's purge counts for its attachments. One with the
    /// same `--set` comes first, since leaving that out needs no remark.
    pub fn original(
        &self,
        id: MailId,
        message: &MailMessage,
        scope: Option<&Value>,
    ) -> Option<(MailObjection, &PurgedMail)> {
        let counts = |it: &&PurgedMail| counts_in(scope, &it.scope);
        let has_set = |it: &'_ PurgedMail| MailId::parse(it.id.as_str()).is_some_and(|it| it.has_set_of(id));
        let is_of_part = |it: &&PurgedMail| {
            MailId::parse(it.id.as_str()).is_some_and(|it| ["", id.part].contains(&it.part))
        };
        let like = |id: MailId| {
            self.by_beginning.get(id.beginning()).into_iter().flatten().filter(counts).filter(is_of_part)
        };
        if let Some(copy) = like(id).min_by_key(|it| !has_set(it)) {
            return Some((MailObjection::Copy, copy));
        }
        let kin = message.message_id.as_deref().map(MailMessage::kin_of);
        let namesakes = kin.and_then(|kin| self.by_message_id.get(&kin)).into_iter().flatten().filter(counts);
        namesakes.chain(copies(message).flat_map(like)).next().map(|it| (MailObjection::MessageId, it))
    }

    /// Why a message may have been purged although it has no [`Self::original`].
    pub fn doubt(&self, message: &MailMessage, scope: Option<&Value>) -> Option<MailObjection> {
        let counts = |scopes: &Vec<_>| scopes.iter().any(|it| counts_in(scope, it));
        match self.samples.iter().find(|(_, scopes)| counts(scopes))?.0 {
            Remainder::OlderId => Some(MailObjection::OlderId),
            _ if message.has_uncertain_ends => Some(MailObjection::Changed),
            Remainder::More if message.message_id.is_some() => None,
            _ => message.may_have_changed.then_some(MailObjection::Changed),
        }
    }
}

fn copies(message: &MailMessage) -> impl Iterator<Item = MailId<'_>> {
    message.copies.iter().filter_map(|it| MailId::parse(it.as_str()))
}

fn counts_in(scope: Option<&Value>, purged_from: &ErasedScope) -> bool {
    match (scope, purged_from) {
        (Some(scope), ErasedScope::Known(value)) => value.as_ref() == Some(scope),
        _ => true,
    }
}
