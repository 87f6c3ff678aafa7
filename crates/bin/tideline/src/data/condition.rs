//! Parses conditions on attributes, such as `custodian=lay`, as `--where` and `--withhold` take
//! them.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use tideline_api::{Attribute, Bounds, FilterBody, UniqueMap, nearest};
use tideline_model::{AttributeKind, Filter, Schema};

use super::vocabulary;

#[derive(Clone, Copy, PartialEq)]
pub enum Operator {
    Unequal,
    AtLeast,
    AtMost,
    Equal,
    Above,
    Below,
    Like,
}

impl Operator {
    /// The two-character operators come first, so that `>=` is not read as `>`.
    const ALL: [Self; 7] =
        [Self::Unequal, Self::AtLeast, Self::AtMost, Self::Equal, Self::Above, Self::Below, Self::Like];

    fn spelling(self) -> &'static str {
        ["!=", ">=", "<=", "=", ">", "<", "~"][self as usize]
    }

    pub fn is_range(self) -> bool {
        !matches!(self, Self::Equal | Self::Unequal | Self::Like)
    }
}

impl fmt::Display for Operator {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.spelling())
    }
}

/// One condition, such as `custodian=lay`.
pub struct Condition {
    pub name: String,
    pub kind: AttributeKind,
    pub operator: Operator,
    pub value: String,
    /// Whether the value was in quotes, which say that it is meant exactly as it stands.
    pub is_quoted: bool,
}

impl Condition {
    pub fn parse(text: &str, schema: &Schema) -> Result<Self> {
        let (name, rest) = text.split_at(text.find(['!', '=', '<', '>', '~']).unwrap_or(text.len()));
        let operator = Operator::ALL.into_iter().find(|operator| rest.starts_with(operator.spelling()));
        let operator = operator.context("expected NAME=VALUE, or one of != < <= > >= ~")?;
        let (name, given) = (name.trim(), rest[operator.spelling().len()..].trim());
        let value = unquoted(name, operator.spelling(), given)?;
        let (kind, is_quoted) = (kind_of(name, schema)?, value != given);
        let is_figure = value.chars().all(|c| c.is_ascii_digit() || "+-/.,: TZ".contains(c))
            && value.contains(|c: char| c.is_ascii_digit());
        ensure!(
            !(kind == AttributeKind::Keyword && operator.is_range() && is_figure && !is_quoted),
            "`{name}` holds keywords and not numbers or dates, so it is compared letter by letter, and 9 comes \
             after 10. If you want that, write '{name}{operator}\"{value}\"'"
        );
        let condition = Self { name: name.to_owned(), kind, operator, value: value.to_owned(), is_quoted };
        condition.filter().map(|_| condition)
    }

    /// Parses the conditions that were given with `flag`.
    pub fn parse_each(flag: &str, texts: &[String], schema: &Schema) -> Result<Vec<Self>> {
        texts.iter().map(|text| Self::parse(text, schema).with_context(|| format!("{flag} {text}"))).collect()
    }

    pub fn filter(&self) -> Result<FilterBody> {
        let positive = self.positive_filter()?;
        Ok(if self.operator == Operator::Unequal { FilterBody::Not(Box::new(positive)) } else { positive })
    }

    /// The filter, with `=` in place of `!=`.
    pub fn positive_filter(&self) -> Result<FilterBody> {
        let mut bounds = Bounds::default();
        let bound = match self.operator {
            Operator::Like
                if matches!(self.kind, AttributeKind::Text | AttributeKind::Date) && self.value == "*" =>
            {
                return Ok(FilterBody::Exists(self.name.clone()));
            }
            Operator::Like => return Ok(FilterBody::Like(entry(&self.name, self.value.clone()))),
            Operator::Equal | Operator::Unequal => {
                return Ok(FilterBody::Eq(entry(&self.name, self.attribute()?)));
            }
            Operator::AtLeast => &mut bounds.gte,
            Operator::AtMost => &mut bounds.lte,
            Operator::Above => &mut bounds.gt,
            Operator::Below => &mut bounds.lt,
        };
        *bound = Some(self.attribute()?);
        Ok(FilterBody::Range(entry(&self.name, bounds)))
    }

    pub fn attribute(&self) -> Result<Attribute> {
        typed(&self.name, self.kind, &self.value)
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = if self.is_quoted { "\"" } else { "" };
        write!(f, "{}{}{quote}{}{quote}", self.name, self.operator, self.value)
    }
}

/// Fails if two conditions ask for different values of an attribute that has only one.
pub fn refuse_contradiction(conditions: &[Condition]) -> Result<()> {
    let is_single = |it: &&Condition| !matches!(it.kind, AttributeKind::Keywords | AttributeKind::Date);
    let mut asked = BTreeMap::new();
    for condition in conditions.iter().filter(is_single).filter(|it| it.operator == Operator::Equal) {
        let first = *asked.entry(&condition.name).or_insert(condition);
        ensure!(
            first.attribute()? == condition.attribute()?,
            "no document can meet both --where {first} and --where {condition}. For either, write --filter '{}'",
            json!({"in": {&first.name: [first.attribute()?, condition.attribute()?]}})
        );
    }
    Ok(())
}

/// A keyword as it must be written in a condition.
pub fn written(value: &str) -> String {
    let is_plain = value == value.trim() && unquoted("", "=", value).is_ok_and(|read| read == value);
    if is_plain { value.to_owned() } else { format!("\"{value}\"") }
}

/// A value as it is shown in a table or a message.
pub fn shown(value: &Attribute) -> String {
    match value {
        Attribute::Keyword(word) => word.clone(),
        other => json!(other).to_string(),
    }
}

/// The value that follows `operator`. One in quotes is taken as it stands. Any other is refused if it was
/// probably meant in another way, since a `--withhold` that matches nothing fails silently.
fn unquoted<'a>(name: &str, operator: &str, value: &'a str) -> Result<&'a str> {
    let within = |quote| Some((quote, value.strip_prefix(quote)?.strip_suffix(quote)?));
    if let Some((quote, exact)) = within('"').or_else(|| within('\'')) {
        let is_list = exact.split(quote).skip(1).any(|between| matches!(between.trim(), ";" | ","));
        ensure!(
            !is_list,
            "a condition takes one value. To mean these very characters, use the other kind of quotes"
        );
        return Ok(exact);
    }
    let hint = format!("To mean these very characters, write '{name}{operator}\"{value}\"'");
    ensure!(!value.is_empty(), "the value is missing. {hint}");
    ensure!(!value.starts_with(['“', '”', '„', '‘', '’']), "only straight quotes enclose a value. {hint}");
    ensure!(
        !value.starts_with(['!', '=', '<', '>', '~']),
        "that is no operator; use one of = != < <= > >= ~. {hint}"
    );
    ensure!(
        !(matches!(operator, "=" | "!=") && value.contains('*')),
        "`*` is a wildcard only after ~, as in '{name}~{value}'. {hint}"
    );
    ensure!(!value.contains(';'), "a condition takes one value, and `;` doesn't separate several. {hint}");
    Ok(value)
}

/// Joins filters with `and`. Returns `None` if there are none.
pub(super) fn all_of(mut parts: Vec<FilterBody>) -> Option<FilterBody> {
    if parts.len() > 1 { Some(FilterBody::And(parts)) } else { parts.pop() }
}

/// Parses `value` as the kind of value that the schema gives to the attribute `name`.
pub(super) fn attribute(name: &str, value: &str, schema: &Schema) -> Result<Attribute> {
    typed(name, kind_of(name, schema)?, value)
}

fn typed(name: &str, kind: AttributeKind, value: &str) -> Result<Attribute> {
    Ok(match kind {
        AttributeKind::Integer => {
            Attribute::Integer(value.parse().ok().with_context(|| format!("`{name}` holds integers"))?)
        }
        AttributeKind::Boolean => {
            Attribute::Boolean(vocabulary::flag(value).with_context(|| format!("`{name}` is true or false"))?)
        }
        _ => Attribute::Keyword(value.to_owned()),
    })
}

fn kind_of(name: &str, schema: &Schema) -> Result<AttributeKind> {
    let of_id = (name == Filter::ID_SPELLING).then_some(AttributeKind::Keyword);
    schema.attributes.get(name).copied().or(of_id).ok_or_else(|| unknown_attribute(name, schema))
}

/// The error for a name that the schema lacks. It suggests a similar name if there is one.
pub(super) fn unknown_attribute(name: &str, schema: &Schema) -> anyhow::Error {
    match nearest(name, schema.attributes.keys().map(String::as_str)) {
        Some(guess) => anyhow!("there is no attribute `{name}`; did you mean `{guess}`?"),
        None => anyhow!("there is no attribute `{name}`"),
    }
}

pub(super) fn entry<V>(name: &str, value: V) -> UniqueMap<V> {
    UniqueMap(BTreeMap::from([(name.to_owned(), value)]))
}
