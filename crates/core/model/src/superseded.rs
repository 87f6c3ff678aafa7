//! What an id has said before its last version, so that a load can't undo a redaction or a clawback unasked.

use std::collections::BTreeSet;
use std::iter::successors;

use serde::{Deserialize, Serialize};

use crate::{Digest, Document, ErasedScope, Value};

/// How the names of attributes end that hold a part of what a document says, as its text does.
const CONTENT: [&str; 18] = [
    "subject",
    "subjectline",
    "subjecttitle",
    "title",
    "attachmentname",
    "filename",
    "filepath",
    "from",
    "to",
    "sentto",
    "sentfrom",
    "cc",
    "bcc",
    "author",
    "authors",
    "sender",
    "recipient",
    "recipients",
];
/// What load files put before those. With other words, as in `produced_to`, it is coding. A longer word comes before its beginning.
const PREFIXES: [&str; 13] = [
    "email",
    "eml",
    "mail",
    "message",
    "msg",
    "document",
    "doc",
    "edoc",
    "original",
    "orig",
    "native",
    "attachment",
    "unified",
];

/// A longer list counts only as a whole, so that the summary grows with the versions and not with their size.
const LONGEST_BY_WORD: usize = 100;

/// Sums up the versions of an id before its last one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Superseded {
    /// The digests of what they said, and the last one doesn't.
    pub contents: BTreeSet<Digest>,
    /// The scopes of those that have been purged.
    pub purged_from: Vec<ErasedScope>,
    /// The scopes of the versions since then, the last one's included.
    pub refilled_in: Vec<ErasedScope>,
}

impl Superseded {
    /// Whether this field, as a load's answer names it, holds what a document says, and not how it is filed or coded.
    pub fn is_content(field: &str) -> bool {
        field == "text" || field.strip_prefix("attributes.").is_some_and(names_content)
    }

    pub fn contents_of(document: &Document) -> impl Iterator<Item = Digest> {
        let names = document.attributes.keys().map(String::as_str).filter(|it| names_content(it));
        names.chain(["text"]).flat_map(|name| digests(document, name))
    }

    /// Whether an earlier version has said what the record does in this field.
    pub fn has(&self, record: &Document, field: &str) -> bool {
        let name = field.trim_start_matches("attributes.");
        !self.contents.is_empty() && digests(record, name).iter().any(|it| self.contents.contains(it))
    }

    /// Whether a record of this scope may be the purged document. It isn't if another scope has taken its id over.
    pub fn may_be_purged(&self, scope: Option<&Value>) -> bool {
        let Some(scope) = scope else { return !self.purged_from.is_empty() };
        let counting = [ErasedScope::Unknown, ErasedScope::Known(Some(scope.clone()))];
        self.purged_from.iter().any(|it| counting.contains(it) || self.refilled_in.contains(it))
    }
}

fn names_content(attribute: &str) -> bool {
    let letters = String::from_iter(attribute.chars().filter(|it| it.is_alphanumeric())).to_lowercase();
    let mut rests =
        successors(Some(letters.as_str()), |rest| PREFIXES.iter().find_map(|it| rest.strip_prefix(it)));
    rests.any(|it| CONTENT.contains(&it))
}

/// A field that is blank brings nothing back, and has none.
fn digests(document: &Document, name: &str) -> Vec<Digest> {
    let of = |kind: &str, bytes: &[u8]| Digest::of_fields([name.as_bytes(), kind.as_bytes(), bytes]);
    let text = match document.attributes.get(name) {
        _ if name == "text" => &document.text,
        Some(Value::Text(text) | Value::Keyword(text)) => text,
        // Each of a short list counts by itself, so that no other company brings it back. No order or case does.
        Some(Value::Keywords(words)) => {
            let each =
                BTreeSet::from_iter(words.iter().map(|it| of("word", it.trim().to_lowercase().as_bytes())));
            let whole = Digest::of_fields(each.iter().map(|it| &it.0[..]));
            let whole = (!each.is_empty()).then_some(whole);
            return each.into_iter().filter(|_| words.len() <= LONGEST_BY_WORD).chain(whole).collect();
        }
        other => return Vec::from_iter(other.map(|it| of("value", &it.tagged()))),
    };
    match text.trim() {
        "" => Vec::new(),
        _ => vec![of("text", text.as_bytes()), of("gist", gist(text).to_lowercase().as_bytes())],
    }
}

/// What stays of a text if it is read with another encoding or other line breaks, or has been through a spreadsheet.
fn gist(text: &str) -> String {
    let letters = || text.chars().filter(|it| it.is_alphanumeric());
    let ascii = String::from_iter(letters().filter(char::is_ascii));
    if 2 * ascii.len() > letters().count() { ascii } else { letters().collect() }
}
