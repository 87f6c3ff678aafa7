use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tideline_model::{Error, Filter, Match, Result};
use utoipa::ToSchema;

use crate::Attribute;
use crate::json::{UniqueMap, object};

/// Which documents a search may return. `eq`, `in` and `range` each name one attribute, and fail
/// for a document without it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
#[schema(no_recursion)]
pub enum FilterBody {
    #[schema(value_type = BTreeMap<String, Attribute>)]
    Eq(UniqueMap<Attribute>),
    #[schema(value_type = BTreeMap<String, Vec<Attribute>>)]
    In(UniqueMap<Vec<Attribute>>),
    #[schema(value_type = BTreeMap<String, Bounds>)]
    Range(UniqueMap<Bounds>),
    And(Vec<FilterBody>),
    Or(Vec<FilterBody>),
    Not(Box<FilterBody>),
    /// A Boolean search of the text, such as `"price fixing" AND (bid W/5 rig*)`.
    Match(String),
}
object!(FilterBody);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct Bounds {
    pub gte: Option<i64>,
    pub gt: Option<i64>,
    pub lte: Option<i64>,
    pub lt: Option<i64>,
}
object!(Bounds);

impl Bounds {
    /// The least and the greatest value allowed. `None` if a strict bound is at the very end.
    fn inclusive(self) -> Option<(i64, i64)> {
        let above = self.gt.map_or(Some(i64::MIN), |bound| bound.checked_add(1))?;
        let below = self.lt.map_or(Some(i64::MAX), |bound| bound.checked_sub(1))?;
        Some((above.max(self.gte.unwrap_or(i64::MIN)), below.min(self.lte.unwrap_or(i64::MAX))))
    }
}

impl FilterBody {
    /// `path` is where this filter stands in the request, for errors.
    pub(crate) fn into_filter(self, path: &str) -> Result<Filter> {
        let each = |parts: Vec<Self>, key| {
            let parts = parts.into_iter().enumerate();
            parts.map(|(i, part)| part.into_filter(&format!("{path}.{key}[{i}]"))).collect::<Result<_>>()
        };
        Ok(match self {
            Self::Eq(entry) => {
                let (attribute, value) = only(entry, path, "eq")?;
                Filter::In { attribute, values: vec![value.into()] }
            }
            Self::In(entry) => {
                let (attribute, values) = only(entry, path, "in")?;
                Filter::In { attribute, values: values.into_iter().map(Into::into).collect() }
            }
            Self::Range(entry) => {
                let (attribute, bounds) = only(entry, path, "range")?;
                let (min, max) = bounds.inclusive().unwrap_or((i64::MAX, i64::MIN));
                Filter::Range { attribute, min, max }
            }
            Self::And(parts) => Filter::And(each(parts, "and")?),
            Self::Or(parts) => Filter::Or(each(parts, "or")?),
            Self::Not(part) => Filter::Not(Box::new(part.into_filter(&format!("{path}.not"))?)),
            Self::Match(text) => {
                Filter::Match(Match::parse(&text).map_err(|error| error.within(format!("{path}.match")))?)
            }
        })
    }
}

fn only<V>(UniqueMap(mut entries): UniqueMap<V>, path: &str, key: &str) -> Result<(String, V)> {
    let entry = entries.pop_first().filter(|_| entries.is_empty());
    entry.ok_or_else(|| {
        Error::invalid(format!("{path}.{key}: name exactly one attribute; `and` joins several"))
    })
}

impl From<&Filter> for FilterBody {
    fn from(filter: &Filter) -> Self {
        fn entry<V>(attribute: &str, value: V) -> UniqueMap<V> {
            UniqueMap(BTreeMap::from([(attribute.to_owned(), value)]))
        }
        match filter {
            Filter::In { attribute, values } => {
                Self::In(entry(attribute, values.iter().cloned().map(Into::into).collect()))
            }
            Filter::Range { attribute, min, max } => {
                Self::Range(entry(attribute, Bounds { gte: Some(*min), lte: Some(*max), gt: None, lt: None }))
            }
            Filter::And(parts) => Self::And(parts.iter().map(Self::from).collect()),
            Filter::Or(parts) => Self::Or(parts.iter().map(Self::from).collect()),
            Filter::Not(part) => Self::Not(Box::new(part.as_ref().into())),
            Filter::Match(expression) => Self::Match(expression.to_string()),
        }
    }
}
