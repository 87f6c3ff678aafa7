//! What the names and values of attributes mean in a review. The rules are in `vocabulary.json`, which also says
//! how to read them, so that the console's badges agree with them.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use regex_lite::Regex;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{AttributeKind, Kin, MailMessage, Schema, Tie, Value};

#[derive(Deserialize)]
struct Words {
    rules: Vec<Rule>,
    traits: BTreeMap<String, Trait>,
    metadata: Vec<String>,
    /// No longer name is tested, since that could take a browser very long.
    longest_metadata: usize,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rule {
    kinds: Option<Vec<AttributeKind>>,
    #[serde(default)]
    name: Vec<String>,
    #[serde(default)]
    value: Vec<String>,
    verdict: Verdict,
}

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Trait {
    has: Option<Pattern>,
    like: Option<String>,
    among: Vec<String>,
    outside: Option<Pattern>,
}

struct Pattern(Regex);

/// What one value of an attribute says about its document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Privileged,
    /// It may be a mark of privilege in words that only the user knows.
    Unknown,
    Clear,
}

/// The rules that can apply to the values of one attribute.
pub struct Judge(Vec<&'static Rule>);

static WORDS: LazyLock<Words> =
    LazyLock::new(|| serde_json::from_str(include_str!("vocabulary.json")).expect("the vocabulary is JSON"));
static METADATA: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!("^(?:(?:{})s?[ _.-]*)+$", WORDS.metadata.join("|"))));

fn pattern(source: &str) -> Regex {
    Regex::new(&format!("(?i){source}")).expect("the vocabulary's patterns are well formed")
}

impl<'de> Deserialize<'de> for Pattern {
    fn deserialize<D: Deserializer<'de>>(source: D) -> Result<Self, D::Error> {
        Ok(Self(pattern(&String::deserialize(source)?)))
    }
}

fn has_trait(text: &str, wanted: &str) -> bool {
    let Trait { has, like, among, outside } = &WORDS.traits[wanted];
    let rest = outside.as_ref().map_or(text.into(), |it| it.0.replace_all(text, " "));
    has.as_ref().is_some_and(|it| it.0.is_match(&rest))
        || like.as_ref().is_some_and(|it| has_trait(&rest, it))
        || among.iter().any(|word| word.eq_ignore_ascii_case(rest.trim()))
}

fn has_all(traits: &[String], has: impl Fn(&str) -> bool) -> bool {
    traits.iter().all(|it| it.strip_prefix('!').map_or_else(|| has(it), |absent| !has(absent)))
}

impl Judge {
    pub fn of(name: &str, kind: AttributeKind, schema: &Schema) -> Self {
        let has = |wanted: &str| match wanted {
            "scope" => schema.cluster_by.as_deref() == Some(name),
            "metadata" => is_metadata(name, schema),
            _ => has_trait(name, wanted),
        };
        let mut rules = Vec::from_iter(WORDS.rules.iter().filter(|rule| {
            rule.kinds.as_ref().is_none_or(|kinds| kinds.contains(&kind)) && has_all(&rule.name, has)
        }));
        rules.truncate(rules.iter().take_while(|rule| !rule.value.is_empty()).count() + 1);
        Self(rules)
    }

    pub fn can_give(&self, verdict: Verdict) -> bool {
        self.0.iter().any(|rule| rule.verdict == verdict)
    }

    /// The verdict on each keyword of a list, or else on the value itself.
    pub fn verdicts_on(&self, held: Value) -> impl Iterator<Item = (Value, Verdict)> {
        let values = match held {
            Value::Keywords(words) => words.into_iter().map(Value::Keyword).collect(),
            other => vec![other],
        };
        values.into_iter().map(|value| {
            let verdict = texts(&value).iter().map(|word| self.verdict_on(word)).min();
            (value, verdict.unwrap_or(Verdict::Clear))
        })
    }

    pub fn verdict_on(&self, value: &str) -> Verdict {
        let rule = self.0.iter().find(|rule| has_all(&rule.value, |wanted| has_trait(value, wanted)));
        rule.expect("the last rule fits any value").verdict
    }
}

/// A value as the rules read it: each keyword of a list, or else the value itself.
pub fn texts(value: &Value) -> Vec<String> {
    match value {
        Value::Keywords(words) => words.clone(),
        Value::Keyword(text) | Value::Text(text) => vec![text.clone()],
        Value::Integer(number) => vec![number.to_string()],
        Value::Boolean(flag) => vec![flag.to_string()],
        Value::Date(date) => vec![date.to_string()],
    }
}

/// Whether the attribute is known to describe the document itself, as `date_sent` and `BegBates` do. Any other may
/// hold the reviewers' work.
pub fn is_metadata(name: &str, schema: &Schema) -> bool {
    let is_known = name.len() <= WORDS.longest_metadata && METADATA.is_match(name);
    !mentions_privilege(name) && (is_known || schema.cluster_by.as_deref() == Some(name))
}

pub fn mentions_privilege(name: &str) -> bool {
    has_trait(name, "privilege")
}

/// Whether a value that is or may be a mark says that its document has been redacted.
pub(crate) fn claims_redaction(name: &str, value: &str) -> bool {
    has_trait(name, "redaction") || has_trait(value, "redaction")
}

/// Whether a message shares this attribute's value with its attachments.
pub fn is_family(name: &str, schema: &Schema) -> bool {
    schema.attributes.get(name) == Some(&AttributeKind::Keyword) && has_trait(name, "family")
}

/// Likewise of a list, as one cell with a semicolon makes of a column. A document is in the family of each of its values.
pub fn lists_families(name: &str, schema: &Schema) -> bool {
    schema.attributes.get(name) == Some(&AttributeKind::Keywords) && has_trait(name, "family")
}

/// Whether it names a document's parent, and nothing else ties a family. A chain of parents costs a round for each level.
pub fn stands_in_for_family(name: &str, schema: &Schema) -> bool {
    // Imported mail has its own, which says nothing of a load file's documents.
    let is_of_mail = |it: &str| it == "family" && schema.attributes.contains_key(MailMessage::BODY_DIGEST);
    schema.attributes.get(name) == Some(&AttributeKind::Keyword)
        && Kin::is_of_family(name)
        && Tie::names_parent(name)
        && !schema
            .attributes
            .keys()
            .any(|it| !is_of_mail(it) && is_family(it, schema) || lists_families(it, schema))
}

/// Whether the document with this id belongs to a family that is named after it, if there is one. It does if it has no
/// value of its own there, or if that only names its own parent. A number counts only where the values are ids.
pub fn may_head_family(id: &str, by: &str, has_value: bool) -> bool {
    let mentions =
        |word: &str| by.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()));
    !id.is_empty()
        && (mentions("parent") || !has_value && (!is_bare_number(id) || mentions("att") || mentions("beg")))
}

/// Whether the attribute groups messages, of which one may be privileged and the next not.
pub fn is_thread(name: &str) -> bool {
    has_trait(name, "thread")
}

/// The families that a purged document may have been in, as far as its id shows. Most are named after their message, and
/// an import gives an attachment the id of its message, with `.0001` or a higher number.
pub fn families_named_after(id: &str) -> impl Iterator<Item = &str> {
    let is_number = |text: &str| text.len() >= 4 && text.bytes().all(|it| it.is_ascii_digit());
    [id].into_iter().chain(id.rsplit_once('.').filter(|it| is_number(it.1)).map(|it| it.0))
}

/// Documents and families may be numbered apart, so a family with this name may have nothing to do with such an id.
pub fn is_bare_number(name: &str) -> bool {
    name.bytes().all(|it| it.is_ascii_digit())
}

/// An import names a message's family after its id, so that can't have been in another.
pub fn is_imported_message(id: &str) -> bool {
    let hash = id.strip_prefix("M-").and_then(|it| it.get(..24));
    hash.is_some_and(|hash| hash.bytes().all(|it| it.is_ascii_hexdigit()))
}

/// The ways to write yes, or no, in lower case.
pub fn spellings_of(flag: bool) -> &'static [String] {
    &WORDS.traits[if flag { "yes" } else { "no" }].among
}

/// Reads yes or no, in any spelling and case.
pub fn flag(text: &str) -> Option<bool> {
    [(true, "yes"), (false, "no")].into_iter().find(|it| has_trait(text, it.1)).map(|it| it.0)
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
        let claims_privilege = |text| has_trait(text, "claim");
        let claims = ["Privileged", "PRIV", "priv-AC", "Priviledged", "Work Product", "not hot; privileged"];
        assert!(claims.into_iter().all(claims_privilege));
        let others = ["private", "privacy", "Not Privileged", "non-priv", "responsive, not privileged"];
        assert!(!others.into_iter().any(claims_privilege));
    }
}
