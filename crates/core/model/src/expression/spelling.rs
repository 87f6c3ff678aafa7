//! Writes an expression in the current syntax, with parentheses around every compound operand. The
//! receipt of a report covers this spelling, so it must never change.

use std::fmt::{self, Display, Formatter};

use crate::{Match, Pattern, analyzer};

impl Display for Pattern {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Pattern::Term(text) | Pattern::Wildcard(text) | Pattern::Fuzzy(text) => f.write_str(text),
            Pattern::Any => f.write_str("*"),
            Pattern::Stem(word) => write!(f, "{word}~"),
        }
    }
}

/// Any tree that a parser produced is written so that it parses back to the same tree.
impl Display for Match {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Match::Phrase(patterns) => write_phrase(f, patterns),
            Match::Uncut { source, .. } => f.write_str(source),
            Match::Near { left, right, distance } => {
                write!(f, "{} W/{distance} {}", Operand(left), Operand(right))
            }
            Match::Before { left, right, distance } => {
                write!(f, "{} PRE/{distance} {}", Operand(left), Operand(right))
            }
            Match::NotNear { left, right, distance } => {
                write!(f, "{} NOT W/{distance} {}", Operand(left), Operand(right))
            }
            Match::And(parts) => write_joined(f, parts.iter().map(Operand), " AND "),
            Match::Or(parts) => write_joined(f, parts.iter().map(Operand), " OR "),
            Match::Not(part) => write!(f, "NOT {}", Operand(part)),
            // If the name ends in a digit, parentheses keep the colon from being read like the one
            // in `10:30`.
            Match::Field { attribute, expression, .. } => match **expression {
                Match::Phrase(_) if !attribute.ends_with(analyzer::is_digit) => {
                    write!(f, "{attribute}:{expression}")
                }
                _ => write!(f, "{attribute}:({expression})"),
            },
        }
    }
}

struct Operand<'a>(&'a Match);

impl Display for Operand<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Match::Phrase(_) | Match::Not(_) | Match::Field { .. } => self.0.fmt(f),
            compound => write!(f, "({compound})"),
        }
    }
}

fn write_phrase(f: &mut Formatter<'_>, patterns: &[Pattern]) -> fmt::Result {
    let has_digit_wildcard = |pattern: &Pattern| matches!(pattern, Pattern::Wildcard(it) if it.contains('='));
    match patterns {
        [Pattern::Term(word)] if matches!(word.as_str(), "and" | "or" | "not") => write!(f, "\"{word}\""),
        [pattern] => pattern.fmt(f),
        // `=` is not a wildcard inside quotes, so such a phrase is written with hyphens instead.
        _ if patterns.iter().any(has_digit_wildcard) => write_joined(f, patterns.iter(), "-"),
        _ => {
            f.write_str("\"")?;
            write_joined(f, patterns.iter(), " ")?;
            f.write_str("\"")
        }
    }
}

fn write_joined(f: &mut Formatter<'_>, items: impl Iterator<Item: Display>, between: &str) -> fmt::Result {
    for (index, item) in items.enumerate() {
        write!(f, "{}{item}", if index == 0 { "" } else { between })?;
    }
    Ok(())
}
