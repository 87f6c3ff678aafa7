//! Names the thread of a message.
//!
//! Reply headers name the thread's first message. But some mail programs and most converters of mailboxes leave them
//! out, and then only the subject is left. A first message has no such headers in either case, and can't show which
//! kind of replies it got. So all messages of an import are looked at first. See journal/threads-from-subjects.md.

use std::collections::{HashMap, HashSet};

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
    /// For the Message-ID of each reply, that of an earlier message of its thread. No chain of these is a circle.
    earlier: HashMap<String, String>,
    /// The topics of the replies and forwards that have no such headers.
    topics: HashSet<Digest>,
}

impl Replies {
    pub fn observe(&mut self, message: &Message) {
        if let Some(first) = first_message(message) {
            self.first_messages.insert(Digest::of(first.as_bytes()));
            let first = self.shorten_chain(first);
            if let Some(id) = message.message_id().filter(|&id| id != first) {
                self.earlier.entry(id.to_owned()).or_insert(first);
            }
        } else if message.subject().is_some_and(|subject| thread_name(subject) != subject.trim()) {
            self.topics.extend(topic(message));
        }
    }

    /// A reply may name only its parent, so this leads each one to the first message. Call it after the last has been observed.
    pub fn follow_parents(&mut self) {
        for id in Vec::from_iter(self.earlier.keys().cloned()) {
            self.shorten_chain(&id);
        }
    }

    /// Returns the first message that `id` leads to, and notes it for all on the way.
    fn shorten_chain(&mut self, id: &str) -> String {
        let mut chain =
            Vec::from_iter(std::iter::successors(Some(id.to_owned()), |id| self.earlier.get(id).cloned()));
        let first = chain.pop().expect("it begins with the id");
        self.earlier.extend(chain.into_iter().map(|id| (id, first.clone())));
        first
    }

    /// The Message-ID of the thread's first message, or else a digest of the subject that its messages share.
    pub fn thread_of(&self, message: &Message) -> Option<String> {
        let is_cited = |id: &&str| self.first_messages.contains(&Digest::of(id.as_bytes()));
        let by_headers = first_message(message).or(message.message_id().filter(is_cited));
        let by_headers = by_headers.map(|id| self.earlier.get(id).map_or(id, String::as_str));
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
