//! The JSON of filters, and how an API key's own filter is added to a request's.

use std::collections::BTreeMap;
use std::ops::Bound;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AccessFilter, Error, Filter, Like, Match, Related, Result, Score, Syntax, Value, Written,
};
use utoipa::ToSchema;

use crate::json::{UniqueMap, object, present};
use crate::vector::misplaced_sentence;
use crate::{Attribute, Vector};

/// Chooses the documents that a search may return.
///
/// `eq`, `in`, `range` and `like` each name one attribute, or `_id` for the id. A document that
/// lacks the attribute doesn't pass them. A list of keywords passes if any of its keywords does.
/// `eq`, `in` and `range` can also name `_written`, the number of the write that upserted the document.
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
    /// Passes the documents that have a value for the attribute of this name.
    Exists(String),
    /// Matches a whole keyword against a pattern such as `*@firm.com`, ignoring case. `*` stands
    /// for any characters and `?` for exactly one.
    #[schema(value_type = BTreeMap<String, String>)]
    Like(UniqueMap<String>),
    Related(RelatedBody),
    Similar(SimilarBody),
}
object!(FilterBody);

/// Passes the documents whose vector score is at least `gte`. One without a vector doesn't pass.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SimilarBody {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// An alternative to `vector`: a sentence that the collection's model turns into a vector. The
    /// receipt records that vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sentence: Option<String>,
    /// It is rounded to f32, as scores are. So a hit's own `score` passes that hit.
    pub gte: f64,
}
object!(SimilarBody);

impl SimilarBody {
    fn into_filter(self) -> Result<Filter> {
        match (self.vector, self.sentence) {
            _ if !(self.gte as f32).is_finite() => Err(Error::invalid("gte: it must be a finite f32")),
            (Some(vector), None) => Ok(Filter::similar(vector.into(), Score::new(self.gte as f32))),
            (vector, Some(_)) => Err(misplaced_sentence(vector.is_some())),
            (None, None) => Err(Error::invalid("vector: give it or a `sentence`")),
        }
    }
}

/// Passes the documents that pass `to`, and all documents that have the same value of `by` as one
/// of those. Other filters beside this one don't restrict `to`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct RelatedBody {
    /// The keyword attribute that related documents share, such as the id of a family or a thread.
    pub by: String,
    #[schema(no_recursion)]
    pub to: Box<FilterBody>,
}
object!(RelatedBody);

/// The bounds of a range of integers, dates or keywords. A date without a time stands for its whole
/// day. Give at least one, and leave out the others. One may be null only if all four are written, as they are in receipts.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(from = "WrittenBounds")]
pub struct Bounds {
    pub gte: Option<Attribute>,
    pub gt: Option<Attribute>,
    pub lte: Option<Attribute>,
    pub lt: Option<Attribute>,
    /// The name of a bound that was null although others were left out. JavaScript writes an invalid date so.
    #[serde(skip)]
    pub stray_null: Option<&'static str>,
}

/// Bounds in which null and a missing field can be told apart.
#[derive(Default, Serialize, Deserialize)]
#[serde(remote = "Self", default, deny_unknown_fields)]
struct WrittenBounds {
    #[serde(deserialize_with = "present")]
    gte: Option<Option<Attribute>>,
    #[serde(deserialize_with = "present")]
    gt: Option<Option<Attribute>>,
    #[serde(deserialize_with = "present")]
    lte: Option<Option<Attribute>>,
    #[serde(deserialize_with = "present")]
    lt: Option<Option<Attribute>>,
}
object!(WrittenBounds);

impl From<WrittenBounds> for Bounds {
    fn from(WrittenBounds { gte, gt, lte, lt }: WrittenBounds) -> Self {
        let named = [("gte", &gte), ("gt", &gt), ("lte", &lte), ("lt", &lt)];
        let null = named.iter().find(|(_, bound)| matches!(bound, Some(None))).map(|&(name, _)| name);
        let stray_null = null.filter(|_| named.iter().any(|(_, bound)| bound.is_none()));
        Self { gte: gte.flatten(), gt: gt.flatten(), lte: lte.flatten(), lt: lt.flatten(), stray_null }
    }
}

impl Bounds {
    fn check(&self) -> std::result::Result<(), String> {
        match (self.stray_null, [&self.gte, &self.gt, &self.lte, &self.lt]) {
            (Some(name), _) => Err(format!("`{name}` is null; give a value, or leave it out")),
            (None, [None, None, None, None]) => Err("give a bound; `exists` passes any value".to_owned()),
            _ => Ok(()),
        }
    }

    fn into_filter(self, attribute: String) -> Filter {
        if let Some((min, max)) = self.integers() {
            return Filter::Range { attribute, min, max };
        }
        let between = |lower, upper| Filter::Between { attribute: attribute.clone(), lower, upper };
        let [gte, lte] = [self.gte, self.lte].map(|limit| limit.map(|it| Bound::Included(it.into())));
        let [gt, lt] = [self.gt, self.lt].map(|limit| limit.map(|it| Bound::Excluded(it.into())));
        let mut lowers = gte.into_iter().chain(gt);
        let mut uppers = lte.into_iter().chain(lt);
        let mut next =
            || (lowers.next().unwrap_or(Bound::Unbounded), uppers.next().unwrap_or(Bound::Unbounded));
        match [next(), next()] {
            [(lower, upper), (Bound::Unbounded, Bound::Unbounded)] => between(lower, upper),
            both => Filter::And(both.map(|(lower, upper)| between(lower, upper)).into()),
        }
    }

    /// The smallest and the largest value that the bounds allow, or `None` if one of them is not an
    /// integer.
    fn integers(&self) -> Option<(i64, i64)> {
        let integer = |limit: &Option<Attribute>, step: i128, absent: i64| match limit {
            None => Some(i128::from(absent)),
            Some(Attribute::Integer(number)) => Some(i128::from(*number) + step),
            Some(_) => None,
        };
        let min = integer(&self.gte, 0, i64::MIN)?.max(integer(&self.gt, 1, i64::MIN)?);
        let max = integer(&self.lte, 0, i64::MAX)?.min(integer(&self.lt, -1, i64::MAX)?);
        // A strict bound at the very end of the integers, such as `gt: i64::MAX`, gives an empty
        // range.
        Some(i64::try_from(min).ok().zip(i64::try_from(max).ok()).unwrap_or((i64::MAX, i64::MIN)))
    }

    fn new(lower: Bound<Value>, upper: Bound<Value>) -> Self {
        let split = |bound: Bound<Value>| match bound {
            Bound::Included(value) => (Some(value.into()), None),
            Bound::Excluded(value) => (None, Some(value.into())),
            Bound::Unbounded => (None, None),
        };
        let (gte, gt) = split(lower);
        let (lte, lt) = split(upper);
        Self { gte, gt, lte, lt, stray_null: None }
    }
}

impl FilterBody {
    /// Refuses a range that lacks a bound which its writer may have meant it to have. It is for new requests only,
    /// since a receipt keeps its meaning.
    pub(crate) fn check_bounds(&self, path: &str) -> Result<()> {
        self.unbounded().map_or(Ok(()), |fault| Err(Error::invalid(format!("{path}{fault}"))))
    }

    /// The path to the first such range, and what is wrong with it.
    fn unbounded(&self) -> Option<String> {
        let among = |parts: &[Self], key: &str| {
            parts.iter().enumerate().find_map(|(i, part)| Some(format!(".{key}[{i}]{}", part.unbounded()?)))
        };
        match self {
            Self::Range(UniqueMap(ranges)) => {
                ranges.values().find_map(|bounds| Some(format!(".range: {}", bounds.check().err()?)))
            }
            Self::And(parts) => among(parts, "and"),
            Self::Or(parts) => among(parts, "or"),
            Self::Not(inner) => Some(format!(".not{}", inner.unbounded()?)),
            Self::Related(related) => Some(format!(".related.to{}", related.to.unbounded()?)),
            Self::Eq(_)
            | Self::In(_)
            | Self::Match(_)
            | Self::Exists(_)
            | Self::Like(_)
            | Self::Similar(_) => None,
        }
    }

    pub(crate) fn has_match(&self) -> bool {
        match self {
            Self::Match(_) => true,
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::has_match),
            Self::Not(inner) | Self::Related(RelatedBody { to: inner, .. }) => inner.has_match(),
            Self::Eq(_)
            | Self::In(_)
            | Self::Range(_)
            | Self::Exists(_)
            | Self::Like(_)
            | Self::Similar(_) => false,
        }
    }

    /// Whether a `like` in it has a character that the second syntax took for a wildcard.
    pub(crate) fn has_lookalikes(&self) -> bool {
        match self {
            Self::Like(UniqueMap(patterns)) => patterns.values().any(|pattern| Like::has_lookalikes(pattern)),
            Self::And(parts) | Self::Or(parts) => parts.iter().any(Self::has_lookalikes),
            Self::Not(inner) | Self::Related(RelatedBody { to: inner, .. }) => inner.has_lookalikes(),
            Self::Eq(_)
            | Self::In(_)
            | Self::Range(_)
            | Self::Exists(_)
            | Self::Match(_)
            | Self::Similar(_) => false,
        }
    }

    fn count_related(&self) -> usize {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter().map(Self::count_related).sum(),
            Self::Not(inner) => inner.count_related(),
            Self::Related(related) => 1 + related.to.count_related(),
            Self::Eq(_)
            | Self::In(_)
            | Self::Range(_)
            | Self::Match(_)
            | Self::Exists(_)
            | Self::Like(_)
            | Self::Similar(_) => 0,
        }
    }

    /// How many copies of the access filter [`Self::within`] makes. It fails if they would make the filter invalid.
    /// Validation has the same limits, but by then a long access filter could have been copied millions of times.
    pub fn copies_within(asked: Option<&Self>, access_filter: &AccessFilter) -> Result<usize> {
        let related = asked.map_or(0, Self::count_related);
        if related > Related::MAX_CLAUSES {
            let most = Related::MAX_CLAUSES;
            return Err(Error::invalid(format!("filter: it may hold `related` {most} times at most")));
        }
        if related > 0 && related * access_filter.filter().clauses().count() > Filter::MAX_CLAUSES {
            let most = Filter::MAX_CLAUSES;
            return Err(Error::invalid(format!(
                "filter: it has over {most} clauses, with this key's own filter in each `related`"
            )));
        }
        Ok(1 + related)
    }

    /// The filter that runs when a key with an access filter asks for `asked`. The access filter is
    /// also added inside each `related`, since otherwise a hidden document could reveal itself by
    /// bringing in its visible relatives.
    pub fn within(asked: Option<Self>, access_filter: &AccessFilter) -> Result<Self> {
        Self::copies_within(asked.as_ref(), access_filter)?;
        let forced = Self::from(access_filter.filter());
        let Some(mut asked) = asked else { return Ok(forced) };
        asked.narrow_related(&forced);
        Ok(Self::And(vec![asked, forced]))
    }

    /// Adds `forced` to the inner filter of each `related`.
    fn narrow_related(&mut self, forced: &Self) {
        match self {
            Self::And(parts) | Self::Or(parts) => parts.iter_mut().for_each(|it| it.narrow_related(forced)),
            Self::Not(part) => part.narrow_related(forced),
            Self::Related(RelatedBody { to, .. }) => {
                to.narrow_related(forced);
                let asked = std::mem::replace(&mut **to, Self::And(Vec::new()));
                **to = Self::And(vec![asked, forced.clone()]);
            }
            Self::Eq(_)
            | Self::In(_)
            | Self::Range(_)
            | Self::Match(_)
            | Self::Exists(_)
            | Self::Like(_)
            | Self::Similar(_) => {}
        }
    }

    /// Converts the filter. `path` says where it is in the request, for error messages.
    pub(crate) fn into_filter(self, path: &str, syntax: Syntax) -> Result<Filter> {
        let each = |parts: Vec<Self>, key| {
            let parts = parts.into_iter().enumerate();
            parts
                .map(|(i, part)| part.into_filter(&format!("{path}.{key}[{i}]"), syntax))
                .collect::<Result<_>>()
        };
        Ok(match self {
            Self::Eq(entry) => {
                let (attribute, value) = only(entry, path, "eq")?;
                Filter::In { attribute, values: [value.into()].into() }
            }
            Self::In(entry) => {
                let (attribute, values) = only(entry, path, "in")?;
                Filter::In { attribute, values: values.into_iter().map(Into::into).collect() }
            }
            Self::Range(entry) => {
                let (attribute, bounds) = only(entry, path, "range")?;
                bounds.into_filter(attribute)
            }
            Self::Related(RelatedBody { by, to }) => {
                Filter::related(by, to.into_filter(&format!("{path}.related.to"), syntax)?)
            }
            Self::Similar(similar) => {
                similar.into_filter().map_err(|error| Error::invalid(format!("{path}.similar.{error}")))?
            }
            Self::Exists(attribute) => Filter::Exists(attribute),
            Self::Like(entry) => {
                let (attribute, pattern) = only(entry, path, "like")?;
                Filter::like(attribute, pattern)
            }
            Self::And(parts) => Filter::And(each(parts, "and")?),
            Self::Or(parts) => Filter::Or(each(parts, "or")?),
            Self::Not(part) => Filter::Not(Box::new(part.into_filter(&format!("{path}.not"), syntax)?)),
            Self::Match(text) => Filter::Match(
                Match::parse_for_any_rule(&text, syntax)
                    .map_err(|error| error.within(format!("{path}.match")))?,
            ),
        })
    }
}

fn only<V>(UniqueMap(mut entries): UniqueMap<V>, path: &str, key: &str) -> Result<(String, V)> {
    let entry = entries.pop_first().filter(|(name, _)| entries.is_empty() && name != Filter::ID);
    entry.ok_or_else(|| {
        Error::invalid(format!("{path}.{key}: name exactly one attribute; `and` joins several"))
    })
}

impl From<&Filter> for FilterBody {
    fn from(filter: &Filter) -> Self {
        fn entry<V>(attribute: &str, value: V) -> UniqueMap<V> {
            let name = if attribute == Filter::ID { Filter::ID_SPELLING } else { attribute };
            UniqueMap(BTreeMap::from([(name.to_owned(), value)]))
        }
        match filter {
            Filter::In { attribute, values } => {
                Self::In(entry(attribute, values.iter().cloned().map(Into::into).collect()))
            }
            Filter::Range { attribute, min, max } => {
                let [min, max] = [*min, *max].map(|limit| Bound::Included(Value::Integer(limit)));
                Self::Range(entry(attribute, Bounds::new(min, max)))
            }
            // An old key may have a range without bounds, which a request can't. The full range of integers
            // means the same for any type.
            Filter::Between { attribute, lower: Bound::Unbounded, upper: Bound::Unbounded } => {
                Self::from(&Filter::Range { attribute: attribute.clone(), min: i64::MIN, max: i64::MAX })
            }
            Filter::Between { attribute, lower, upper } => {
                Self::Range(entry(attribute, Bounds::new(lower.clone(), upper.clone())))
            }
            Filter::Related(related) => {
                Self::Related(RelatedBody { by: related.by.clone(), to: Box::new((&related.to).into()) })
            }
            Filter::Similar(similar) => Self::Similar(SimilarBody {
                vector: Some(Vector::Packed(similar.vector.clone())),
                sentence: None,
                gte: similar.least.value().into(),
            }),
            &Filter::Written(Written::Between { min, max }) => {
                Self::from(&Filter::Range { attribute: Written::NAME.to_owned(), min, max })
            }
            Filter::Written(Written::Among(numbers)) => {
                Self::In(entry(Written::NAME, numbers.iter().copied().map(Attribute::Integer).collect()))
            }
            Filter::Exists(attribute) => Self::Exists(attribute.clone()),
            Filter::Like { attribute, pattern } => {
                Self::Like(entry(attribute, Like::without_lookalikes(pattern)))
            }
            Filter::LikeAsWritten { attribute, pattern } => Self::Like(entry(attribute, pattern.clone())),
            Filter::And(parts) => Self::And(parts.iter().map(Self::from).collect()),
            Filter::Or(parts) => Self::Or(parts.iter().map(Self::from).collect()),
            Filter::Not(part) => Self::Not(Box::new(part.as_ref().into())),
            Filter::Match(expression) => Self::Match(expression.to_string()),
        }
    }
}
