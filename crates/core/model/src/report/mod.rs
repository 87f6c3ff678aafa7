//! Reports, which are answered with counts instead of hits. There are two: `explain`, which lists
//! the tokens that an expression's patterns stand for, and the term report.

mod families;
mod terms;

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Digest, Filter, Match, Pattern, Scope, Snapshot, TokenRule};

pub use families::{FamilySet, Partition, SegmentFamilies, ShardTerms, TermShare};
pub use terms::{GroupCounts, Split, TermCounts, TermReport, TermTable};

/// A request for a report. Once it is validated and has a snapshot, there is exactly one right set
/// of [`Figures`] for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub subject: Subject,
    /// A document that fails this filter is not counted anywhere. An API key's filter is put here.
    pub within: Option<Filter>,
    pub scope: Option<Scope>,
    /// The snapshot to read. `None` asks for one that holds every write acknowledged so far.
    pub snapshot: Option<Snapshot>,
}

/// What a report is asked to count.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// For `explain`: the most frequent tokens that fit each of the expression's patterns.
    Expansions(Match),
    Terms(TermReport),
}

/// What a report has counted. The variant is the same as that of its [`Subject`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Figures {
    /// One expansion for each of [`Match::expandables`], in the same order.
    Expansions(Vec<Expansion>),
    Terms(TermTable),
}

/// The tokens that a pattern stands for, each with the number of documents that hold it.
pub type Expansion = Vec<(String, u64)>;

/// A report's complete and exact result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportResult {
    pub snapshot: Snapshot,
    /// The hash chain of the collection's writes up to the snapshot.
    pub chain: Digest,
    /// The rule of the collection that was counted.
    pub token_rule: TokenRule,
    pub figures: Figures,
}

/// A pattern that can stand for several tokens, and the `text` attribute that it is searched in, if
/// any.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expandable {
    pub attribute: Option<String>,
    pub pattern: Pattern,
}

/// Writes the pattern as it would be written in an expression.
impl fmt::Display for Expandable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.attribute {
            Some(attribute) => write!(f, "{attribute}:{}", self.pattern),
            None => self.pattern.fmt(f),
        }
    }
}

impl Match {
    /// The expression's distinct patterns, in the byte order of their spellings. A lone `*` is left
    /// out, because it stands for every token.
    pub fn expandables(&self) -> Vec<Expandable> {
        let mut found = BTreeSet::new();
        self.add_expandables(None, &mut found);
        let mut found = Vec::from_iter(found);
        found.sort_by_cached_key(Expandable::to_string);
        found
    }

    fn add_expandables(&self, attribute: Option<&str>, found: &mut BTreeSet<Expandable>) {
        match self {
            Match::Phrase(patterns) => {
                for pattern in patterns.iter().filter(|it| !matches!(it, Pattern::Term(_) | Pattern::Any)) {
                    found.insert(Expandable {
                        attribute: attribute.map(str::to_owned),
                        pattern: pattern.clone(),
                    });
                }
            }
            Match::Field { attribute, expression, .. } => expression.add_expandables(Some(attribute), found),
            _ => self.operands().for_each(|part| part.add_expandables(attribute, found)),
        }
    }
}

impl Report {
    /// The most tokens that are listed for one pattern.
    pub const MAX_TOKENS: usize = 1000;
    /// The limit on the patterns of one `explain`, each of which adds up to `MAX_TOKENS` tokens to
    /// the answer.
    pub const MAX_PATTERNS: usize = 2048;
}
