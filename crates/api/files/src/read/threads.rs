//! Names the thread of a message.
//!
//! Reply headers name the thread's first message. But some mail programs and most converters of mailboxes leave them
//! out, and then only the subject is left. A first message has no such headers in either case, and can't show which
//! kind of replies it got. So all messages of an import are looked at first. See journal/threads-from-subjects.md.

use std::collections::HashSet;

use mail_parser::parsers::fields::thread::thread_name;
use mail_parser::{HeaderValue, Message};
use tideline_model::Digest;

/// No line of a message may be longer. Every member of a family gets a copy of the thread's name, so it needs a bound.
const MAX_THREAD_BYTES: usize = 998;
/// With these 128 bits, no two subjects or bodies share a digest by chance.
const DIGEST_DIGITS: usize = 32;

/// What the replies of an import answer.
#[derive(Debug, Default)]
pub struct Replies {
    /// The digests of the Message-IDs that reply headers name as the first of a thread.
    first_messages: HashSet<Digest>,
    /// The topics of the replies and forwards that have no such headers.
    topics: HashSet<Digest>,
}

impl Replies {
    pub fn observe(&mut self, message: &Message) {
        if let Some(first) = first_message(message) {
            self.first_messages.insert(Digest::of(first.as_bytes()));
        } else if message.subject().is_some_and(|subject| thread_name(subject) != subject.trim()) {
            self.topics.extend(topic(message));
        }
    }

    /// The Message-ID of the thread's first message, or else a digest of the subject that its messages share.
    pub fn thread_of(&self, message: &Message) -> Option<String> {
        let is_cited = |id: &&str| self.first_messages.contains(&Digest::of(id.as_bytes()));
        let by_headers = first_message(message).or(message.message_id().filter(is_cited));
        match topic(message).filter(|topic| by_headers.is_none() && self.topics.contains(topic)) {
            Some(topic) => Some(format!("subject-{}", spelt(topic))),
            None => {
                by_headers.or(message.message_id()).filter(|id| id.len() <= MAX_THREAD_BYTES).map(Into::into)
            }
        }
    }
}

/// A digest that is the same for texts which differ only in their blanks and line breaks. A blank text has none.
pub fn digest_of_words(text: &str) -> Option<Digest> {
    let words = Vec::from_iter(text.split_whitespace()).join(" ");
    (!words.is_empty()).then(|| Digest::of(words.as_bytes()))
}

/// The digest as an attribute has it.
pub fn spelt(digest: Digest) -> String {
    digest.to_string()[..DIGEST_DIGITS].to_owned()
}

fn first_message<'a>(message: &'a Message) -> Option<&'a str> {
    let first = |header: &'a HeaderValue| Some(header.as_text_list()?.first()?.as_ref());
    first(message.references()).or_else(|| first(message.in_reply_to()))
}

/// The digest of the subject, without its case and without prefixes such as `RE:` and `Fwd:`.
fn topic(message: &Message) -> Option<Digest> {
    digest_of_words(&thread_name(message.subject()?).to_lowercase())
}
