//! Validates the parts of a request that name one attribute: a value, a scope, a facet or a sort.

use super::{mismatch, unfit, within_limits};
use crate::sort::SAMPLE_BYTES;
use crate::{AttributeKind, Date, Error, Facet, Result, Schema, Scope, Sort, Value};

impl Schema {
    /// Checks a value and gives it the type of the attribute `name`. An empty list counts as no
    /// value, and gives `None`.
    pub fn validate_value(&self, name: &str, value: Value) -> Result<Option<Value>> {
        let value = match (self.kind_of(name)?, value) {
            (AttributeKind::Date, Value::Keyword(text)) => {
                Value::Date(Date::parse(&text).map_err(|error| error.within(format_args!("{name:?}")))?)
            }
            (AttributeKind::Text, Value::Keyword(text)) => Value::Text(text),
            (declared, value) if declared != value.kind() => return Err(mismatch(name, declared, &value)),
            (_, value) => value,
        };
        if let Value::Keywords(words) = &value {
            within_limits(&format!("the length of {name:?}"), words.len(), 0, Value::MAX_KEYWORDS)?;
            if words.is_empty() {
                return Ok(None);
            }
        }
        Ok(Some(value))
    }

    pub fn validate_scope(&self, scope: Option<Scope>) -> Result<Option<Scope>> {
        let Some(Scope { value, .. }) = scope else { return Ok(None) };
        let (attribute, kind) = self.scoped_by().ok_or_else(|| {
            Error::invalid(
                "scope: the collection has no `cluster_by` that is a keyword, an integer or a boolean",
            )
        })?;
        if value.kind() != kind {
            return Err(mismatch(attribute, kind, &value).within("scope"));
        }
        Ok(Some(Scope { attribute: attribute.to_owned(), value }))
    }

    pub(super) fn check_facet(&self, name: &str, facet: Facet) -> Result<()> {
        match (facet, self.kind_of(name)?) {
            (Facet::Per(_), AttributeKind::Date) => Ok(()),
            (_, kind @ AttributeKind::Text) => Err(unfit(name, kind, "have no facets")),
            (Facet::Per(_), kind) => Err(unfit(name, kind, "are counted with `top`, not `per`")),
            (Facet::Top(_), kind @ AttributeKind::Date) => {
                Err(unfit(name, kind, "are counted with `per`, not `top`"))
            }
            (Facet::Top(top), _) => within_limits(&format!("`top` of {name:?}"), top, 1, Facet::MAX_TOP),
        }
    }

    /// Checks a sort. `after` is the sort value in the search's `after`, which is returned with its
    /// proper type.
    pub(super) fn validate_sort(&self, sort: &Sort, after: Option<Value>) -> Result<Option<Value>> {
        let attribute = match sort {
            Sort::By { attribute, .. } => attribute,
            Sort::Sample(seed) => return validate_sample(seed, after),
        };
        let kind = self.kind_of(attribute).map_err(|error| error.within("sort.by"))?;
        if matches!(kind, AttributeKind::Keywords | AttributeKind::Text) {
            return Err(unfit(attribute, kind, "have no order").within("sort.by"));
        }
        let Some(after) = after else { return Ok(None) };
        self.validate_value(attribute, after).map_err(|error| error.within("after.sort"))
    }
}

fn validate_sample(seed: &str, after: Option<Value>) -> Result<Option<Value>> {
    within_limits("sort.sample: its length in bytes", seed.len(), 0, Sort::MAX_SEED_BYTES)?;
    let is_digit = |byte: u8| matches!(byte, b'0'..=b'9' | b'a'..=b'f');
    match &after {
        Some(Value::Keyword(hex)) if hex.len() == 2 * SAMPLE_BYTES && hex.bytes().all(is_digit) => Ok(after),
        Some(_) => Err(Error::invalid("after.sort: in a sample it is a hit's 64 lower-case hex digits")),
        None => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sort_and_its_cursor_must_suit_the_attribute() {
        let kinds = [("n".to_owned(), AttributeKind::Integer), ("tags".to_owned(), AttributeKind::Keywords)];
        let schema = Schema { attributes: kinds.into(), ..Schema::default() };
        let by = |name: &str| Sort::By { attribute: name.into(), descending: false };
        assert_eq!(schema.validate_sort(&by("n"), Some(Value::Integer(1))), Ok(Some(Value::Integer(1))));
        assert!(schema.validate_sort(&by("n"), Some(Value::Keyword("a".into()))).is_err());
        assert!(schema.validate_sort(&by("tags"), None).is_err());

        let sample_after =
            |hex: String| schema.validate_sort(&Sort::Sample("seed".into()), Some(Value::Keyword(hex)));
        assert_eq!(sample_after("0f".repeat(32)), Ok(Some(Value::Keyword("0f".repeat(32)))));
        assert!(sample_after("0f".repeat(17)).is_err() && sample_after("0F".repeat(32)).is_err());
    }
}
