//! Parses conditions on attributes, such as `custodian=lay`, as `--where` and `--withhold` take
//! them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use tideline_api::{Attribute, Bounds, FilterBody, UniqueMap, nearest};
use tideline_model::{AttributeKind, Filter, Schema};

/// The two-character operators come first, so that `>=` is not read as `>`.
const OPERATORS: [&str; 7] = ["!=", ">=", "<=", "=", ">", "<", "~"];

/// Parses one condition, such as `custodian=lay`, into a filter.
pub(super) fn condition(text: &str, schema: &Schema) -> Result<FilterBody> {
    let (name, rest) = text.split_at(text.find(['!', '=', '<', '>', '~']).unwrap_or(text.len()));
    let operator = OPERATORS.into_iter().find(|operator| rest.starts_with(operator));
    let operator = operator.context("expected NAME=VALUE, or one of != < <= > >= ~")?;
    let name = name.trim();
    let value = unquoted(name, operator, rest[operator.len()..].trim())?;
    if operator == "~" {
        return Ok(FilterBody::Like(entry(name, value.to_owned())));
    }
    let value = attribute(name, value, schema)?;
    let mut bounds = Bounds::default();
    match operator {
        "=" => return Ok(FilterBody::Eq(entry(name, value))),
        "!=" => return Ok(FilterBody::Not(Box::new(FilterBody::Eq(entry(name, value))))),
        ">=" => bounds.gte = Some(value),
        "<=" => bounds.lte = Some(value),
        ">" => bounds.gt = Some(value),
        _ => bounds.lt = Some(value),
    }
    Ok(FilterBody::Range(entry(name, bounds)))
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
    Ok(match schema.attributes.get(name) {
        Some(AttributeKind::Integer) => Attribute::Integer(value.parse().context("expected an integer")?),
        Some(AttributeKind::Boolean) => Attribute::Boolean(value.parse()?),
        Some(_) => Attribute::Keyword(value.to_owned()),
        None if name == Filter::ID_SPELLING => Attribute::Keyword(value.to_owned()),
        None => return Err(unknown_attribute(name, schema)),
    })
}

/// The error for a name that the schema lacks. It suggests a similar name if there is one.
pub(super) fn unknown_attribute(name: &str, schema: &Schema) -> anyhow::Error {
    match nearest(name, schema.attributes.keys().map(String::as_str)) {
        Some(guess) => anyhow!("there is no attribute `{name}`; did you mean `{guess}`?"),
        None => anyhow!("there is no attribute `{name}`"),
    }
}

fn entry<V>(name: &str, value: V) -> UniqueMap<V> {
    UniqueMap(BTreeMap::from([(name.to_owned(), value)]))
}
