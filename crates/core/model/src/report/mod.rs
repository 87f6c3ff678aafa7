//! Requests that are answered with counts instead of hits: what an expression's patterns stand for,
//! and the term report.

mod families;
mod terms;

use std::collections::BTreeSet;
use std::fmt;

pub use families::{FamilySet, Partition, SegmentFamilies, ShardTerms, TermShare};
use serde::{Deserialize, Serialize};
pub use terms::{GroupCounts, Split, TermCounts, TermReport, TermTable};

use crate::{Digest, Error, ErrorCode, Filter, Match, Pattern, Result, Schema, Scope, Snapshot};

/// With a snapshot, it fixes its [`Figures`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub subject: Subject,
    /// A document that fails this is in no figure. A key's filter goes here.
    pub within: Option<Filter>,
    pub scope: Option<Scope>,
    /// `None` for one that holds every write acknowledged so far.
    pub snapshot: Option<Snapshot>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Subject {
    /// The commonest tokens that fit each of the expression's patterns.
    Expansions(Match),
    Terms(TermReport),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Figures {
    /// For each of [`Match::expandables`], in that order.
    Expansions(Vec<Expansion>),
    Terms(TermTable),
}

/// Tokens, each with how many documents hold it.
pub type Expansion = Vec<(String, u64)>;

/// A report's complete and exact result.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportResult {
    pub snapshot: Snapshot,
    /// The hash chain of the collection's writes up to the snapshot.
    pub chain: Digest,
    pub figures: Figures,
}

/// A pattern that stands for several tokens, and the `text` attribute in which it is sought, if any.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Expandable {
    pub attribute: Option<String>,
    pub pattern: Pattern,
}

/// As an expression would spell it.
impl fmt::Display for Expandable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.attribute {
            Some(attribute) => write!(f, "{attribute}:{}", self.pattern),
            None => self.pattern.fmt(f),
        }
    }
}

impl Match {
    /// Each once, in the byte order of their spellings. A lone `*` stands for every token, and is left out.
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
    /// Of one pattern.
    pub const MAX_TOKENS: usize = 1000;
    /// Each adds up to `MAX_TOKENS` to the answer.
    pub const MAX_PATTERNS: usize = 2048;
}

impl Schema {
    pub fn validate_report(&self, report: Report) -> Result<Report> {
        let subject = match report.subject {
            Subject::Expansions(expression) => {
                expression.validate(self).map_err(|error| error.within("match"))?;
                if expression.expandables().len() > Report::MAX_PATTERNS {
                    let why =
                        format!("match: up to {} patterns can be explained at once", Report::MAX_PATTERNS);
                    return Err(Error::new(ErrorCode::TooLarge, why));
                }
                Subject::Expansions(expression)
            }
            Subject::Terms(terms) => Subject::Terms(self.validate_terms(terms)?),
        };
        let within = report.within.map(|filter| self.validate_filter(filter)).transpose();
        let within = within.map_err(|error| error.within("within"))?;
        if within.as_ref().is_some_and(|filter| !filter.all_related().is_empty()) {
            return Err(Error::invalid("within: it can't hold `related`"));
        }
        Ok(Report { subject, within, scope: self.validate_scope(report.scope)?, ..report })
    }
}
