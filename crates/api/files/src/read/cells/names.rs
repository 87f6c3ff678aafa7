//! What the name of a column says about its values, where they can't say it themselves.

use super::dates::parse_time_zone;
use crate::read::mail_date;

/// A column's name in lower case, with `_` for all that is neither a letter nor a digit.
pub fn normalized(name: &str) -> String {
    let name = super::keyword(name);
    let words = name.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_").to_lowercase()
}

/// Without case and punctuation, so that `FullText` and `Full Text` are the same.
pub fn squashed(name: &str) -> String {
    let mut name = name.to_lowercase();
    name.retain(char::is_alphanumeric);
    name
}

fn has_word(name: &str, words: &[&str]) -> bool {
    normalized(name).split('_').any(|word| words.contains(&word))
}

fn ends_in_word(name: &str, words: &[&str]) -> bool {
    normalized(name).rsplit('_').next().is_some_and(|word| words.contains(&word))
}

/// Vendors often write two words as one, as in `EMAILCC`.
fn is_mail_header(name: &str, headers: &[&str]) -> bool {
    let name = squashed(name);
    ["email", "mail"].iter().filter_map(|start| name.strip_prefix(start)).any(|it| headers.contains(&it))
}

pub fn is_privilege(name: &str) -> bool {
    squashed(name).contains("privileg") || has_word(name, &["priv", "ispriv"])
}

pub fn is_date(name: &str) -> bool {
    const OTHER_WORDS: [&str; 5] = ["update", "candidate", "mandate", "validate", "consolidate"];
    let is_date =
        |word: &str| (word.starts_with("date") || word.ends_with("date")) && !OTHER_WORDS.contains(&word);
    normalized(name).split('_').any(is_date) && !squashed(name).contains("zone")
}

/// Whether a plain number in the column may well be a date.
pub fn is_event(name: &str) -> bool {
    is_date(name) || has_word(name, &["sent", "received", "created", "modified", "timestamp"])
}

/// Splits the zone off a name such as `Date Sent (UTC-05:00)`, `sent_jst` or `DateSentUTC`.
pub fn split_zone(name: &str) -> (&str, Option<&str>) {
    const VAGUE: [&str; 12] =
        ["ET", "CT", "MT", "PT", "BST", "IST", "AST", "MSK", "EASTERN", "CENTRAL", "MOUNTAIN", "PACIFIC"];
    let bare = name.trim_end_matches([')', ']', ' ']);
    let begins_zone = |&start: &usize| {
        let (before, rest) = bare.split_at(start);
        let upper = rest.to_uppercase();
        let word = upper.split(|it: char| !it.is_alphabetic()).next().unwrap_or_default();
        let is_named = word.len() > 1 && (VAGUE.contains(&word) || mail_date::offset(word).is_some());
        let is_spelt_out = before.ends_with(['(', '[', ' ']) && parse_time_zone(rest).is_some();
        ["UTC", "GMT"].contains(&word)
            || (!before.ends_with(char::is_alphanumeric) && (is_named || is_spelt_out))
    };
    match bare.char_indices().skip(1).map(|it| it.0).find(begins_zone) {
        Some(start) => (&bare[..start], Some(&bare[start..])),
        None => match name.split_at_checked("UTC".len()) {
            Some((zone, rest)) if ["UTC", "GMT"].contains(&&*zone.to_uppercase()) => (rest, Some(zone)),
            _ => (name, None),
        },
    }
}

pub fn is_quantity(name: &str) -> bool {
    let name = normalized(name);
    let is_quantity = |word: &str| {
        ["size", "count", "pages", "bytes", "amount"].iter().any(|end| word.ends_with(end))
            && !word.ends_with("account")
    };
    name.split('_').any(is_quantity)
}

/// Whether the column groups documents, as the first number of their family does.
pub fn is_family(name: &str) -> bool {
    const PARTS: [&str; 9] = [
        "family",
        "begatt",
        "endatt",
        "attachbeg",
        "attachend",
        "groupid",
        "parent",
        "thread",
        "conversation",
    ];
    let squashed = squashed(name);
    PARTS.iter().any(|part| squashed.contains(part)) && !is_quantity(name)
}

/// Whether digits in the column name a thing, and count nothing.
pub fn is_code(name: &str) -> bool {
    const PARTS: [&str; 8] = ["bates", "begdoc", "enddoc", "docid", "zip", "phone", "hash", "version"];
    const WORDS: [&str; 10] = ["id", "number", "no", "code", "key", "matter", "account", "fax", "ip", "md5"];
    let squashed = squashed(name);
    (PARTS.iter().any(|part| squashed.contains(part)) || ends_in_word(name, &WORDS)) && !is_quantity(name)
}

pub fn is_prose(name: &str) -> bool {
    ends_in_word(name, &["subject", "title"])
}

pub fn is_tags(name: &str) -> bool {
    ends_in_word(name, &["tags"])
}

pub fn is_list(name: &str) -> bool {
    const RECIPIENTS: [&str; 4] = ["to", "cc", "bcc", "recipients"];
    is_tags(name) || ends_in_word(name, &RECIPIENTS) || is_mail_header(name, &RECIPIENTS)
}

/// Whether a document may well have several of what the column names.
pub fn may_be_plural(name: &str) -> bool {
    squashed(name).ends_with('s')
        || has_word(name, &["all", "custodian", "issue", "tag", "designation", "category"])
}

const ADDRESS_HEADERS: [&str; 8] =
    ["from", "to", "cc", "bcc", "sender", "recipient", "recipients", "participants"];

pub fn is_address(name: &str) -> bool {
    (has_word(name, &ADDRESS_HEADERS) || is_mail_header(name, &ADDRESS_HEADERS)) && may_have_addresses(name)
}

/// Such a column holds people, though often without their addresses.
pub fn is_author(name: &str) -> bool {
    squashed(name).trim_end_matches('s').ends_with("author")
}

/// Whether the name is that of a header and no more, unlike `Collected From` or `Reason To Withhold`.
pub fn is_only_address(name: &str) -> bool {
    const OTHERS: [&str; 17] = [
        "e",
        "email",
        "mail",
        "message",
        "msg",
        "address",
        "addresses",
        "name",
        "names",
        "display",
        "smtp",
        "sent",
        "reply",
        "list",
        "all",
        "original",
        "header",
    ];
    let fits = |word| {
        ADDRESS_HEADERS.contains(&word) || OTHERS.contains(&word) || is_mail_header(word, &ADDRESS_HEADERS)
    };
    let is_prefixed = ends_in_word(name, &ADDRESS_HEADERS) && !normalized(name).contains("ed_");
    is_address(name) && (is_prefixed || normalized(name).split('_').all(fits))
}

/// The name of a file such as `Logo@2x.png` has the form of an address.
pub fn may_have_addresses(name: &str) -> bool {
    let squashed = squashed(name);
    let is_of_files = ["filename", "folder", "path", "attachment"].iter().any(|part| squashed.contains(part));
    !is_message_id(name) && !is_of_files && !has_word(name, &["file", "files"])
}

/// The id of a message looks like an address, but its case counts.
fn is_message_id(name: &str) -> bool {
    let name = squashed(name);
    name.ends_with("id") || ["inreplyto", "references", "thread"].iter().any(|part| name.contains(part))
}
