//! Validates a filter: checks it against the schema and the limits, and gives its strings their
//! types.
//!
//! In a validated filter each value has the type of its attribute, a date without a time has become
//! the range of that day's milliseconds, the id is named [`Filter::ID`], and a test of `_written`
//! has become a [`Filter::Written`]. Validating it again changes nothing.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;

use super::{mismatch, unfit, within_limits};
use crate::nesting::MAX_NESTING;
use crate::{
    AttributeKind, Date, Error, Filter, Like, Match, Related, Result, Schema, Similar, Value, Written,
};

impl Filter {
    pub const MAX_DEPTH: usize = 32;
    /// The limit on a filter's clauses. Each word of a `match` expression counts as one, and so
    /// does each whole day in an `in`.
    pub const MAX_CLAUSES: usize = Match::MAX_WORDS;
    /// The limit on the values of one `in`.
    pub const MAX_VALUES: usize = 1_000_000;
}

// Every filter that is valid must also be accepted by the decoder of a peer.
const _: () = assert!(Filter::MAX_DEPTH + Match::MAX_DEPTH == MAX_NESTING);

impl Schema {
    pub fn validate_filter(&self, filter: Filter) -> Result<Filter> {
        Similar::check_count(filter.clauses().filter(|it| matches!(it, Filter::Similar(_))).count())?;
        let mut validator = FilterValidator { schema: self, clauses: 0, related: 0 };
        validator.validate(filter, 1).map_err(|error| Error::invalid(format!("filter{error}")))
    }
}

struct FilterValidator<'a> {
    schema: &'a Schema,
    clauses: usize,
    related: usize,
}

impl FilterValidator<'_> {
    /// Validates one node of the filter. An error's message begins with the path from this node to
    /// the fault, such as `.and[2].not: ...`, and each caller puts its own step in front.
    fn validate(&mut self, filter: Filter, depth: usize) -> Result<Filter> {
        let here = |error: Error| error.within("");
        self.clauses += 1;
        within_limits("the depth of nesting", depth, 1, Filter::MAX_DEPTH).map_err(here)?;
        let validated = match filter {
            Filter::In { attribute, values } if self.schema.names_written(&attribute) => {
                written_among(&values).map_err(here)?
            }
            Filter::Range { attribute, min, max } if self.schema.names_written(&attribute) => {
                Filter::Written(Written::Between { min, max })
            }
            Filter::Between { attribute, .. }
            | Filter::Like { attribute, .. }
            | Filter::LikeAsWritten { attribute, .. }
            | Filter::Exists(attribute)
                if self.schema.names_written(&attribute) =>
            {
                let why = format!("{attribute:?} is an integer, which `eq`, `in` and `range` can test");
                return Err(here(Error::invalid(why)));
            }
            Filter::Written(written) => Filter::Written(written),
            Filter::Similar(similar) => {
                Filter::Similar(self.similar(similar).map_err(|error| under("similar.", error))?)
            }
            Filter::In { attribute, values } => self.any_of(attribute, values).map_err(here)?,
            Filter::Range { attribute, min, max } => self.integers(attribute, min, max).map_err(here)?,
            Filter::Between { attribute, lower, upper } => {
                self.between(attribute, lower, upper).map_err(here)?
            }
            Filter::Exists(attribute) => {
                self.schema.kind_of(&attribute).map_err(here)?;
                Filter::Exists(attribute)
            }
            Filter::Like { attribute, pattern } => {
                Filter::Like { attribute: self.like(attribute, &pattern).map_err(here)?, pattern }
            }
            Filter::LikeAsWritten { attribute, pattern } => {
                Filter::LikeAsWritten { attribute: self.like(attribute, &pattern).map_err(here)?, pattern }
            }
            Filter::And(parts) => Filter::And(self.each(parts, "and", depth)?),
            Filter::Or(parts) => Filter::Or(self.each(parts, "or", depth)?),
            Filter::Not(part) => {
                Filter::Not(Box::new(self.validate(*part, depth + 1).map_err(|error| under("not", error))?))
            }
            Filter::Related(related) => {
                self.check_related_by(&related.by).map_err(|error| error.within(".related"))?;
                let to = self.validate(related.to, depth + 1).map_err(|error| under("related.to", error))?;
                Filter::related(related.by, to)
            }
            Filter::Match(mut expression) => {
                self.clauses += expression.validate(self.schema).map_err(|error| error.within(".match"))?;
                expression.bring_under(self.schema.token_rule).map_err(|error| error.within(".match"))?;
                Filter::Match(expression)
            }
        };
        within_limits("the number of clauses and words", self.clauses, 1, Filter::MAX_CLAUSES)
            .map_err(here)?;
        Ok(validated)
    }

    fn each(&mut self, parts: Vec<Filter>, name: &str, depth: usize) -> Result<Vec<Filter>> {
        let validate =
            |(at, part)| self.validate(part, depth + 1).map_err(|it| under(&format!("{name}[{at}]"), it));
        parts.into_iter().enumerate().map(validate).collect()
    }

    fn check_related_by(&mut self, by: &str) -> Result<()> {
        self.related += 1;
        within_limits("their number in one filter", self.related, 1, Related::MAX_CLAUSES)?;
        match self.schema.kind_of(by)? {
            AttributeKind::Keyword => Ok(()),
            kind => Err(unfit(by, kind, "can't relate documents; `by` names a keyword")),
        }
    }

    fn similar(&self, mut similar: Arc<Similar>) -> Result<Arc<Similar>> {
        if !similar.is_validated {
            let Similar { vector, is_validated, .. } = Arc::make_mut(&mut similar);
            self.schema.validate_vector(vector)?;
            *is_validated = true;
        }
        Ok(similar)
    }

    /// Resolves the attribute that a filter tests, which may be the id, to its internal name and
    /// its type.
    fn subject(&self, attribute: &str) -> Result<(String, AttributeKind)> {
        // A collection that was created before filters on the id existed may have a real attribute
        // of this name, which then takes precedence.
        let is_id = attribute == Filter::ID_SPELLING && !self.schema.attributes.contains_key(attribute);
        if is_id || attribute == Filter::ID {
            return Ok((Filter::ID.to_owned(), AttributeKind::Keyword));
        }
        Ok((attribute.to_owned(), self.schema.kind_of(attribute)?))
    }

    fn any_of(&mut self, name: String, values: Arc<[Value]>) -> Result<Filter> {
        let (attribute, kind) = self.subject(&name)?;
        within_limits("the number of values", values.len(), 0, Filter::MAX_VALUES)?;
        let member = match kind {
            AttributeKind::Date => return self.any_date(attribute, &values),
            AttributeKind::Text => return Err(unfit(&name, kind, "only `match` and `exists` can test")),
            AttributeKind::Keywords => AttributeKind::Keyword,
            single => single,
        };
        match values.iter().find(|value| value.kind() != member) {
            Some(wrong) => Err(mismatch(&name, member, wrong)),
            None => Ok(Filter::In { attribute, values }),
        }
    }

    fn any_date(&mut self, attribute: String, values: &[Value]) -> Result<Filter> {
        let mut instants = Vec::new();
        let mut days = BTreeSet::new();
        for value in values {
            match span_of(&attribute, value.clone())? {
                (first, last) if first == last => instants.push(first),
                day => _ = days.insert(day),
            }
        }
        self.clauses += days.len();
        let within_day = |(first, last)| Filter::Between {
            attribute: attribute.clone(),
            lower: Bound::Included(first),
            upper: Bound::Included(last),
        };
        let mut parts: Vec<Filter> = days.into_iter().map(within_day).collect();
        if parts.is_empty() || !instants.is_empty() {
            parts.push(Filter::In { attribute, values: instants.into() });
        }
        Ok(if parts.len() == 1 { parts.remove(0) } else { Filter::Or(parts) })
    }

    fn integers(&self, name: String, min: i64, max: i64) -> Result<Filter> {
        match self.subject(&name)? {
            (attribute, AttributeKind::Integer) => Ok(Filter::Range { attribute, min, max }),
            // A `range` with no bounds is parsed as the full range of integers, whatever its
            // attribute's type.
            _ if (min, max) == (i64::MIN, i64::MAX) => self.between(name, Bound::Unbounded, Bound::Unbounded),
            (_, kind) => Err(mismatch(&name, kind, &Value::Integer(min))),
        }
    }

    fn between(&self, name: String, lower: Bound<Value>, upper: Bound<Value>) -> Result<Filter> {
        let (attribute, kind) = self.subject(&name)?;
        if !matches!(kind, AttributeKind::Keyword | AttributeKind::Date | AttributeKind::Integer) {
            return Err(unfit(&name, kind, "have no ranges"));
        }
        let ends = |value: Value| match kind {
            AttributeKind::Date => span_of(&name, value),
            _ if value.kind() == kind => Ok((value.clone(), value)),
            _ => Err(mismatch(&name, kind, &value)),
        };
        let lower = match lower {
            Bound::Included(value) => Bound::Included(ends(value)?.0),
            Bound::Excluded(value) => Bound::Excluded(ends(value)?.1),
            Bound::Unbounded => Bound::Unbounded,
        };
        let upper = match upper {
            Bound::Included(value) => Bound::Included(ends(value)?.1),
            Bound::Excluded(value) => Bound::Excluded(ends(value)?.0),
            Bound::Unbounded => Bound::Unbounded,
        };
        Ok(Filter::Between { attribute, lower, upper })
    }

    /// Returns the attribute that the pattern is to be tested on.
    fn like(&self, name: String, pattern: &str) -> Result<String> {
        within_limits("a pattern's length in bytes", pattern.len(), 0, Like::MAX_BYTES)?;
        match self.subject(&name)? {
            (attribute, AttributeKind::Keyword | AttributeKind::Keywords) => Ok(attribute),
            (_, kind) => Err(unfit(&name, kind, "`like` can't test")),
        }
    }
}

fn written_among(values: &[Value]) -> Result<Filter> {
    within_limits("the number of values", values.len(), 0, Filter::MAX_VALUES)?;
    let numbers = values.iter().map(|value| match value {
        &Value::Integer(number) => Ok(number),
        other => Err(mismatch(Written::NAME, AttributeKind::Integer, other)),
    });
    Ok(Filter::Written(Written::Among(numbers.collect::<Result<BTreeSet<i64>>>()?.into_iter().collect())))
}

/// The first and the last millisecond that a date in a filter stands for.
fn span_of(name: &str, value: Value) -> Result<(Value, Value)> {
    match value {
        Value::Date(_) => Ok((value.clone(), value)),
        Value::Keyword(text) => {
            let span = Date::parse_span(&text).map_err(|error| error.within(format_args!("{name:?}")))?;
            Ok((Value::Date(*span.start()), Value::Date(*span.end())))
        }
        other => Err(mismatch(name, AttributeKind::Date, &other)),
    }
}

fn under(step: &str, error: Error) -> Error {
    Error::invalid(format!(".{step}{error}"))
}
