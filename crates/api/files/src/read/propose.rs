//! Proposes a schema, from every record of the sources. A sample would miss the one row that doesn't fit.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use serde_json::Value;
use tideline_model::{AttributeKind, Date, Schema};

use super::fields::{Raw, whole_number};
use super::{DateOrder, Options, Reader, Source, cells, family};
use crate::Format;

/// A column with a longer string is proposed as `text`, so that it can be searched by its words.
const MAX_KEYWORD_BYTES: usize = 1024;
/// Columns with these names are proposed as lists or as `text`, whatever their values look like.
const LIST_NAMES: [&str; 5] = ["to", "cc", "bcc", "tags", "recipients"];
const TEXT_NAMES: [&str; 2] = ["subject", "title"];

/// What the sources need that a collection lacks.
pub struct ProposedSchema {
    pub dimensions: Option<u32>,
    pub attributes: BTreeMap<String, AttributeKind>,
}

/// The kinds that fit every value of a field so far, the most specific first.
struct Candidates {
    kinds: Vec<AttributeKind>,
    has_semicolon: bool,
    has_long_value: bool,
}

impl ProposedSchema {
    /// Bad records are passed over here. The import itself reports them.
    pub fn new(sources: &[Source], options: &Options, known: &Schema) -> Result<Self> {
        let mut proposal = Self { dimensions: None, attributes: BTreeMap::new() };
        let mut fields = BTreeMap::<String, Candidates>::new();
        let mut observe = |name: String, raw: &Raw| {
            fields.entry(name.clone()).or_insert_with(Candidates::new).observe(&name, raw)
        };
        for (name, cell) in &options.fields.constants {
            observe(name.clone(), &Raw::Cell(cell.clone()));
        }
        for source in sources {
            let mut reader = Reader::open(source, options, known.clone())?;
            if reader.format == Format::Mail && source.vectors.is_none() {
                proposal.add_mail(options);
                continue;
            }
            while let Some(record) = reader.next_untyped()? {
                let Ok(record) = record else { continue };
                proposal.dimensions = proposal.dimensions.or(record.vector.map(|it| it.len() as u32));
                match reader.format {
                    Format::Mail => proposal.add_mail(options),
                    _ => record.attributes.into_iter().for_each(|(name, raw)| observe(name, &raw)),
                }
            }
        }
        for (name, candidates) in fields.into_iter().filter(|(name, _)| !known.attributes.contains_key(name))
        {
            let Some(kind) = candidates.best(&name) else {
                bail!("no kind of attribute fits all values of {name:?}; make them alike, or --ignore it");
            };
            proposal.attributes.entry(name).or_insert(kind);
        }
        proposal.attributes.retain(|name, _| !known.attributes.contains_key(name));
        Ok(proposal)
    }

    fn add_mail(&mut self, options: &Options) {
        let fields = &options.fields;
        for (name, kind) in
            family::ATTRIBUTES.into_iter().filter(|it| !fields.ignored.iter().any(|name| name == it.0))
        {
            self.attributes
                .insert(fields.renamed.get(name).cloned().unwrap_or_else(|| name.to_owned()), kind);
        }
    }
}

impl Candidates {
    fn new() -> Self {
        use AttributeKind::*;
        Self {
            kinds: vec![Boolean, Date, Integer, Keyword, Text, Keywords],
            has_semicolon: false,
            has_long_value: false,
        }
    }

    fn observe(&mut self, name: &str, raw: &Raw) {
        if let Raw::Cell(string) | Raw::Json(Value::String(string)) = raw {
            self.has_semicolon |= string.contains(';');
            self.has_long_value |= string.len() > MAX_KEYWORD_BYTES;
        }
        self.kinds.retain(|&kind| match raw {
            Raw::Json(value) => fits_json(kind, value),
            Raw::Cell(cell) => cell.trim().is_empty() || fits_cell(kind, name, cell.trim()),
        });
    }

    fn best(&self, name: &str) -> Option<AttributeKind> {
        let last_word = name.rsplit('_').next().unwrap_or(name);
        let is_list = LIST_NAMES.contains(&last_word) || self.has_semicolon;
        match *self.kinds.first()? {
            AttributeKind::Keyword if TEXT_NAMES.contains(&last_word) => Some(AttributeKind::Text),
            AttributeKind::Keyword if is_list && self.kinds.contains(&AttributeKind::Keywords) => {
                Some(AttributeKind::Keywords)
            }
            AttributeKind::Keyword if self.has_long_value => Some(AttributeKind::Text),
            kind => Some(kind),
        }
    }
}

fn fits_json(kind: AttributeKind, value: &Value) -> bool {
    match kind {
        AttributeKind::Boolean => value.is_boolean(),
        AttributeKind::Integer => whole_number(value).is_some(),
        AttributeKind::Date => value.as_str().is_some_and(|string| Date::parse(string).is_ok()),
        AttributeKind::Keyword | AttributeKind::Text => value.is_string(),
        AttributeKind::Keywords => value.as_array().is_some_and(|list| list.iter().all(Value::is_string)),
    }
}

/// This is stricter than parsing a cell of a known kind. 0 and 1 may be counts rather than booleans, 007
/// is a code rather than an integer, and 20011207 is a date only if its column's name says so.
fn fits_cell(kind: AttributeKind, name: &str, cell: &str) -> bool {
    let integer = cell.parse::<i64>().ok();
    let is_date = |order| cells::parse(cell, kind, Some(order)).is_ok();
    match kind {
        AttributeKind::Boolean => integer.is_none() && cells::parse_boolean(cell).is_some(),
        AttributeKind::Integer => integer.is_some_and(|number| number.to_string() == cell),
        AttributeKind::Date if integer.is_some() && !name.contains("date") => false,
        AttributeKind::Date => is_date(DateOrder::MonthFirst) || is_date(DateOrder::DayFirst),
        AttributeKind::Keyword | AttributeKind::Text | AttributeKind::Keywords => true,
    }
}
