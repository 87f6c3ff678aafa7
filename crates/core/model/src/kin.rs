//! What a purge keeps of a document's ties to others, so that its family stays withheld and its copies stay out.
//!
//! The hashes travel in a change's [`Traces`], as entries of a chain that doesn't exist. Each entry's digest has up to four
//! of them, in little-endian bytes, and is filled with zeros. An upsert gets an entry even if it has no hash, which tells it
//! from one that was erased before version 8.

use std::sync::LazyLock;

use regex_lite::Regex;
use serde::{Deserialize, Serialize};

use crate::scope_chain::ChainId;
use crate::{Change, Digest, Traces, Value};

/// A hash of one keyword and its attribute's name. It has no salt, so it confirms a guess at that keyword.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kin(pub u64);

/// The names of attributes that hold an identifier which relatives or copies share. Stored erasures depend on this, so it
/// must never change: a missing hash says that the document had no such value.
static KEPT: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = "(?i)^(?:(?:(?:prod|production|beg|begin|doc|document|bates|control|number|num|no)_)*(?:family|parent|beg(?:in)?_att(?:ach(?:ment)?)?|\
        attach(?:ment)?_(?:beg|begin|range|group|parent)|group_(?:id|identifier))\
        (?:_(?:bates|beg|begin|control|doc|group|id|identifier|no|num|number|range))*)$";
    Regex::new(&pattern.replace('_', "[ _.-]*")).expect("the pattern is well formed")
});

/// The same goes for the names of a Message-ID, which all leave the hash of the first.
static MESSAGE_IDS: LazyLock<Regex> = LazyLock::new(|| {
    let pattern =
        "(?i)^(?:(?:internet|inet|e_mail|eml|mail|smtp|mime|header|rfc(?:_[0-9]+)?)_)*(?:message|msg)_id$";
    Regex::new(&pattern.replace('_', "[ _.-]*")).expect("the pattern is well formed")
});

/// No longer name is tested.
const LONGEST_NAME: usize = 64;
const PER_ENTRY: usize = 4;

impl Kin {
    pub(crate) const MESSAGE_ID: &str = "message_id";

    pub fn of(attribute: &str, value: &str) -> Self {
        let attribute = if Self::names_message_id(attribute) { Self::MESSAGE_ID } else { attribute };
        let digest = Digest::of_fields([&b"kin"[..], attribute.as_bytes(), value.as_bytes()]);
        Self(u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")).max(1))
    }

    /// Whether a purge keeps a hash of this attribute's value, if that is a keyword.
    pub fn is_kept(attribute: &str) -> bool {
        Self::is_of_family(attribute) || Self::names_message_id(attribute)
    }

    pub fn names_message_id(attribute: &str) -> bool {
        let ends_in_id =
            attribute.as_bytes().last_chunk::<2>().is_some_and(|it| it.eq_ignore_ascii_case(b"id"));
        attribute == Self::MESSAGE_ID
            || ends_in_id && attribute.len() <= LONGEST_NAME && MESSAGE_IDS.is_match(attribute)
    }

    /// Whether this attribute's name suggests that relatives share its value.
    pub fn is_of_family(attribute: &str) -> bool {
        // An import asks this of every cell, and the pattern is slow.
        let has = |word: &str| {
            attribute.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
        };
        attribute.len() <= LONGEST_NAME
            && ["family", "parent", "att", "group"].into_iter().any(has)
            && KEPT.is_match(attribute)
    }

    pub(crate) fn of_each<'a>(values: impl Iterator<Item = (&'a str, &'a Value)>) -> Vec<Self> {
        let words =
            values.flat_map(|(name, value)| Self::kept_words(name, value).iter().map(move |it| (name, it)));
        words.map(|(name, word)| Self::of(name, word)).collect()
    }

    /// One separator in one cell makes a load file's whole column a list.
    pub(crate) fn kept_words<'a>(attribute: &str, value: &'a Value) -> &'a [String] {
        match value {
            Value::Keyword(word) if Self::is_kept(attribute) => std::slice::from_ref(word),
            Value::Text(word) if Self::names_message_id(attribute) => std::slice::from_ref(word),
            Value::Keywords(words) if Self::is_kept(attribute) => words,
            _ => &[],
        }
    }
}

impl Traces {
    pub(crate) fn with_kin(&self, kin: &[Kin]) -> Self {
        let entries = kin.chunks(PER_ENTRY).chain(kin.is_empty().then_some(kin)).map(|some| {
            let hashes: [_; PER_ENTRY] =
                std::array::from_fn(|at| some.get(at).map_or(0, |it| it.0).to_le_bytes());
            (ChainId::KIN, Digest(hashes.as_flattened().try_into().expect("they fill a digest")))
        });
        Self::of(Vec::from_iter(self.iter().chain(entries)).into_iter())
    }

    /// It is `None` for an upsert that was erased before version 8, and for a patch that set no such value.
    pub fn kin(&self) -> Option<Vec<Kin>> {
        let mut entries = self.entries().filter(|entry| entry.0 == ChainId::KIN).peekable();
        entries.peek()?;
        let hashes = |(_, digest): (_, Digest)| {
            std::array::from_fn::<_, PER_ENTRY, _>(|at| Kin(u64::from_le_bytes(digest.0.as_chunks().0[at])))
        };
        Some(entries.flat_map(hashes).filter(|kin| kin.0 != 0).collect())
    }
}

impl Change {
    pub fn has_kin(&self) -> bool {
        matches!(self, Self::Erased { traces, .. } | Self::ErasedPatch { traces, .. } if traces.kin().is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn identifiers_are_kept_and_words_are_not() {
        let families = [
            "family",
            "Family ID",
            "begattach",
            "begin_attach",
            "group_identifier",
            "prod_beg_family",
            "attachbeg",
        ];
        let others = ["message_id", "ProdBegAttach", "parent_bates", "attach_range", "family_group"];
        assert!(families.into_iter().chain(others).all(Kin::is_kept));
        let words =
            ["subject", "thread", "group", "attachment", "attachment_name", "parent_subject", "from", ""];
        assert!(!words.into_iter().any(Kin::is_kept));
    }
}
