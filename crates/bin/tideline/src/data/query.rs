//! The flags that say which documents to find, and in which order.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use tideline_api::{
    Attribute, Bounds, FilterBody, Fusion, RelatedBody, SearchRequest, SortBody, TextRole, UniqueMap, Vector,
    nearest,
};
use tideline_model::{AttributeKind, DocId, Filter, Match, Schema, Snapshot, looks_like_expression};

use super::Remote;

/// Longer ones first, so that `>=` is not read as `>`.
const OPERATORS: [&str; 7] = ["!=", ">=", "<=", "=", ">", "<", "~"];

/// The flags that rank by a score. A relative need not have one, and a sort leaves no room for it.
const RANKINGS: [&str; 4] = ["text", "vector", "like", "meaning"];

/// A document must meet all of these.
#[derive(clap::Args)]
pub struct Scope {
    /// A Boolean search, such as '"price fixing" AND (bid W/5 rig*)'
    #[arg(long = "match", value_name = "EXPRESSION")]
    expression: Option<String>,
    /// Such as custodian=lay, 'sent>=2001-12-01' or 'to~*@firm.com'. The operators are = != < <= > >= ~
    #[arg(long = "where", value_name = "CONDITION")]
    conditions: Vec<String>,
    /// Any filter, as the API takes it
    #[arg(long, value_name = "JSON", value_parser = json::<FilterBody>)]
    filter: Option<FilterBody>,
    /// A value of the collection's cluster_by: search as if there were no other documents
    #[arg(long, value_name = "VALUE")]
    scope: Option<String>,
    /// Search the collection as it was then
    #[arg(long)]
    snapshot: Option<u64>,
}

#[derive(clap::Args)]
pub struct Query {
    /// Rank by any of these words. With quotes, operators or wildcards, it is read as --match is
    text: Option<String>,
    /// Rank by the vector in this file, a JSON array
    #[arg(long, value_name = "FILE")]
    vector: Option<PathBuf>,
    /// Rank by this document's vector
    #[arg(long, value_name = "ID", conflicts_with = "vector")]
    like: Option<String>,
    /// Rank by likeness in meaning to this sentence, as the collection's model sees it
    #[arg(long, value_name = "SENTENCE", conflicts_with_all = ["vector", "like"])]
    meaning: Option<String>,
    /// How to join words and a vector, such as '{"sum": {"text": 1, "vector": 5}}'. RRF if left out
    #[arg(long, value_name = "JSON", value_parser = json::<Fusion>)]
    fusion: Option<Fusion>,
    /// Order by this keyword, integer, date or boolean
    #[arg(long, value_name = "ATTRIBUTE", conflicts_with_all = RANKINGS)]
    sort: Option<String>,
    /// With --sort: the greatest value first
    #[arg(long, requires = "sort")]
    descending: bool,
    /// Order at random, in a way that anyone who has this seed can repeat
    #[arg(long, value_name = "SEED", conflicts_with_all = RANKINGS, conflicts_with = "sort")]
    sample: Option<String>,
    /// Add every document that has the same value of this keyword as one that is found
    #[arg(long, value_name = "ATTRIBUTE", conflicts_with_all = RANKINGS)]
    families: Option<String>,
    #[command(flatten)]
    scope: Scope,
}

impl Scope {
    /// A listing of what is in scope, with its count.
    pub fn request(self, schema: &Schema) -> Result<SearchRequest> {
        let parse = |text: &String| condition(text, schema).with_context(|| format!("--where {text}"));
        let mut parts = self.conditions.iter().map(parse).collect::<Result<Vec<_>>>()?;
        parts.extend(self.filter.into_iter().chain(self.expression.map(FilterBody::Match)));
        let filter = if parts.len() > 1 { Some(FilterBody::And(parts)) } else { parts.pop() };
        let scope = |value: String| {
            let name = schema.cluster_by.as_deref().context("the collection has no cluster_by")?;
            attribute(name, &value, schema)
        };
        let scope = self.scope.map(scope).transpose().context("--scope")?;
        Ok(SearchRequest {
            filter,
            scope,
            snapshot: self.snapshot.map(Snapshot),
            count: true,
            ..Default::default()
        })
    }
}

impl Query {
    pub(super) async fn request(mut self, remote: &Remote) -> Result<SearchRequest> {
        let mut request = self.scope.request(&remote.schema)?;
        if let Some(text) = self.text.take_if(|text| looks_like_expression(text)) {
            let expression = Match::parse(&text).context(
                "the text has quotes, operators or wildcards, so it is read as a Boolean search. \
                 To rank by its words, leave those out",
            )?;
            eprintln!(
                "read as the Boolean search {expression}, which selects documents and doesn't rank them"
            );
            let parts = request.filter.into_iter().chain([FilterBody::Match(text)]);
            request.filter = Some(FilterBody::And(parts.collect()));
        }
        if let Some(path) = &self.vector {
            let read = || json(&std::fs::read_to_string(path)?);
            request.vector =
                Some(read().with_context(|| format!("can't read a JSON array from {}", path.display()))?);
        }
        if let Some(id) = self.like {
            let (id, at) = (&DocId::from(id), request.snapshot);
            let like = remote.nodes.insist(|node| async move { node.document(&remote.name, id, at).await });
            let vector = like.await?.vector.with_context(|| format!("{id} has no vector"))?;
            request.vector = Some(Vector::Packed(vector));
        }
        // Embedded once, here, so that all pages of an export rank by the same vector.
        if let Some(sentence) = self.meaning {
            request.vector = remote.embed(vec![sentence], TextRole::Query).await?.pop();
        }
        if let Some(by) = self.families {
            let to = Box::new(request.filter.take().unwrap_or(FilterBody::And(Vec::new())));
            request.filter = Some(FilterBody::Related(RelatedBody { by, to }));
        }
        let sort =
            SortBody { by: self.sort, descending: self.descending.then_some(true), sample: self.sample };
        request.sort = (sort.by.is_some() || sort.sample.is_some()).then_some(sort);
        Ok(SearchRequest { text: self.text, fusion: self.fusion, ..request })
    }
}

fn json<T: DeserializeOwned>(text: &str) -> Result<T> {
    Ok(tideline_api::parse(text.as_bytes())?)
}

fn condition(text: &str, schema: &Schema) -> Result<FilterBody> {
    let (name, rest) = text.split_at(text.find(['!', '=', '<', '>', '~']).unwrap_or(text.len()));
    let operator = OPERATORS.into_iter().find(|operator| rest.starts_with(operator));
    let operator = operator.context("expected NAME=VALUE, or one of != < <= > >= ~")?;
    let (name, value) = (name.trim(), rest[operator.len()..].trim());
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

pub(super) fn attribute(name: &str, value: &str, schema: &Schema) -> Result<Attribute> {
    Ok(match schema.attributes.get(name) {
        Some(AttributeKind::Integer) => Attribute::Integer(value.parse().context("expected an integer")?),
        Some(AttributeKind::Boolean) => Attribute::Boolean(value.parse()?),
        Some(_) => Attribute::Keyword(value.to_owned()),
        None if name == Filter::ID_SPELLING => Attribute::Keyword(value.to_owned()),
        None => match nearest(name, schema.attributes.keys().map(String::as_str)) {
            Some(guess) => bail!("there is no attribute `{name}`; did you mean `{guess}`?"),
            None => bail!("there is no attribute `{name}`"),
        },
    })
}

fn entry<V>(name: &str, value: V) -> UniqueMap<V> {
    UniqueMap(BTreeMap::from([(name.to_owned(), value)]))
}
