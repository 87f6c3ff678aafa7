//! Which records of a load file may be attached to which, as their families' attributes show.

use serde::{Deserialize, Serialize};

use crate::{DocId, Document, Kin, Schema};

/// What vendors write for a document that has no parent, in letters alone.
const NO_PARENT: &str = "n na nan nat nil no none null false blank empty unknown root top self parent noparent standalone \
     notapplicable loose orphan";

/// A family whose members may be attached to some document.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tie {
    pub family: Kin,
    /// Whether it is named after that document. Otherwise that is only a member, and its attachments come after it.
    pub is_namesake: bool,
}

impl Tie {
    /// The attributes that name a document's family or parent, each with its value.
    pub fn families_of(document: &Document) -> impl Iterator<Item = (&str, &str)> {
        let named = document.attributes.iter().filter(|it| Kin::is_of_family(it.0));
        named.flat_map(|(name, value)| {
            Kin::kept_words(name, value).iter().map(|it| (name.as_str(), it.as_str()))
        })
    }

    /// Whether the attribute names the document above, which siblings share, and not a whole family.
    pub fn names_parent(attribute: &str) -> bool {
        attribute.to_ascii_lowercase().contains("parent")
    }

    /// Vendors write the likes of `0` and `N/A` for a document that has no family. Any word may stand for a kind of
    /// family, but most words for a parent are its id.
    pub fn is_placeholder(attribute: &str, value: &str) -> bool {
        let may_be_id = || {
            let letters = String::from_iter(value.chars().filter(|it| it.is_alphabetic())).to_lowercase();
            !letters.is_empty() && NO_PARENT.split(' ').all(|it| it != letters)
        };
        let has_number = value != "-1" && value.bytes().any(|it| (b'1'..=b'9').contains(&it));
        !(has_number || Self::names_parent(attribute) && may_be_id())
    }

    /// A document with a family of another name is no namesake, since families may be numbered apart from documents.
    pub fn held_by<'a>(document: &'a Document, schema: &'a Schema) -> impl Iterator<Item = Self> + 'a {
        let id = document.id.as_str();
        schema.attributes.keys().filter(|name| Kin::is_of_family(name)).map(move |name| {
            let own = match document.attributes.get(name).and_then(|it| Kin::kept_words(name, it).first()) {
                Some(own) if !Self::names_parent(name) && !Self::is_placeholder(name, own) => own,
                _ => id,
            };
            Self { family: Kin::of(name, own), is_namesake: own == id }
        })
    }

    /// Whether this member of the family may be attached to the `holder`, whose tie this is.
    pub fn holds(&self, holder: &DocId, member: &DocId) -> bool {
        holder != member && (self.is_namesake || Self::rank(holder) < Self::rank(member))
    }

    /// The order of a family's members, whose numbers need not be padded.
    pub fn rank(id: &DocId) -> (usize, &str) {
        (id.as_str().len(), id.as_str())
    }
}
