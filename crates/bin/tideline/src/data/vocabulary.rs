//! What the names and values of attributes mean in a review. The words are in the console's `vocabulary.json`, so
//! that both judge an export alike.

use std::sync::LazyLock;

use regex_lite::Regex;
use serde::Deserialize;
use tideline_model::Schema;

#[derive(Deserialize)]
struct Words {
    privilege: String,
    privilege_likes: Vec<String>,
    denial: String,
    redaction: String,
    classifying: String,
    yes: Vec<String>,
    no: Vec<String>,
    blank: Vec<String>,
    metadata: Vec<String>,
    /// No longer name is tested, since that could take a browser very long.
    longest_metadata: usize,
}

static WORDS: LazyLock<Words> =
    LazyLock::new(|| serde_json::from_str(tideline_server::VOCABULARY).expect("the vocabulary is JSON"));
static PRIVILEGE: LazyLock<Regex> = LazyLock::new(|| pattern(&WORDS.privilege));
static DENIAL: LazyLock<Regex> = LazyLock::new(|| pattern(&WORDS.denial));
static REDACTION: LazyLock<Regex> = LazyLock::new(|| pattern(&WORDS.redaction));
static CLASSIFYING: LazyLock<Regex> = LazyLock::new(|| pattern(&WORDS.classifying));
static METADATA: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!("^(?:(?:{})s?[ _.-]*)+$", WORDS.metadata.join("|"))));

fn pattern(source: &str) -> Regex {
    Regex::new(&format!("(?i){source}")).expect("the vocabulary's patterns are well formed")
}

/// Whether the attribute is known to describe the document itself, as `date_sent` and `BegBates` do. Any other may
/// hold the reviewers' work.
pub fn is_metadata(name: &str, schema: &Schema) -> bool {
    let is_known = name.len() <= WORDS.longest_metadata && METADATA.is_match(name);
    !mentions_privilege(name) && (is_known || schema.cluster_by.as_deref() == Some(name))
}

/// Whether the attribute's keywords may be tags. Of the metadata, that is only what sorts documents into classes, as
/// `doc_type` does. A subject or a file's name often mentions privilege without being a mark.
pub fn may_hold_tags(name: &str, schema: &Schema) -> bool {
    !is_metadata(name, schema) || CLASSIFYING.is_match(name)
}

pub fn mentions_redaction(text: &str) -> bool {
    REDACTION.is_match(text)
}

/// Whether the text mentions privilege, or a way to protect it, such as withholding or redaction.
pub fn mentions_privilege(text: &str) -> bool {
    PRIVILEGE.is_match(text)
}

/// Whether the text mentions privilege other than to deny it, as "not privileged" does.
pub fn claims_privilege(text: &str) -> bool {
    mentions_privilege(text) && mentions_privilege(&DENIAL.replace_all(text, " "))
}

/// Patterns for `like`, of which any keyword that mentions privilege fits one.
pub fn privilege_likes() -> &'static [String] {
    &WORDS.privilege_likes
}

/// The ways to write yes, or no, in lower case.
pub fn spellings_of(flag: bool) -> &'static [String] {
    if flag { &WORDS.yes } else { &WORDS.no }
}

/// Reads yes or no, in any spelling and case.
pub fn flag(text: &str) -> Option<bool> {
    [true, false].into_iter().find(|&flag| is_among(text, spellings_of(flag)))
}

/// Whether the text stands for no value, as `N/A` does.
pub fn is_blank(text: &str) -> bool {
    is_among(text, &WORDS.blank)
}

fn is_among(text: &str, words: &[String]) -> bool {
    words.iter().any(|word| word.eq_ignore_ascii_case(text.trim()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_are_made_of_known_words_are_metadata() {
        let is_known = |name: &&str| is_metadata(name, &Schema::default());
        assert!(
            ["BegBates", "date_sent", "Email To", "MD5 Hash", "is_attachment", "pages"].iter().all(is_known)
        );
        assert!(
            !["tags", "hot", "review_date", "doc_notes", "priv_type", "Responsive", ""].iter().any(is_known)
        );
    }

    #[test]
    fn privilege_is_recognized_unless_it_is_denied() {
        let claims = ["Privileged", "PRIV", "priv-AC", "Priviledged", "Work Product", "not hot; privileged"];
        assert!(claims.into_iter().all(claims_privilege));
        let others = ["private", "privacy", "Not Privileged", "non-priv", "responsive, not privileged"];
        assert!(!others.into_iter().any(claims_privilege));
    }
}
