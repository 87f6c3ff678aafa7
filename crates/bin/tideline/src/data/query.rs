//! The flags that say which documents to find, and in which order.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use tideline_api::{
    CollapseBody, FilterBody, Fusion, SearchRequest, SimilarBody, SortBody, SyntaxBody, TextRole, Vector,
};
use tideline_model::{
    DocId, Document, Filter, Match, Schema, Snapshot, Syntax, TokenRule, Written, looks_like_expression,
};

use super::condition::{Condition, all_of, attribute, refuse_contradiction};
use super::conversation::conversation_of;
use super::families::{Families, Withholder};
use super::values::{Absent, Values};
use super::{Remote, term_list};

/// The flags that choose documents. A document must meet all of them.
#[derive(clap::Args)]
pub struct FilterArguments {
    /// A Boolean search, such as '"price fixing" AND (bid W/5 rig*)'
    #[arg(long = "match", value_name = "EXPRESSION")]
    expression: Option<String>,
    /// A file with one Boolean search on each line. A document must match at least one
    #[arg(long, value_name = "FILE")]
    term_list: Option<PathBuf>,
    /// The encoding of a term list that is neither Unicode nor Windows-1252, such as shift_jis
    #[arg(long, value_name = "NAME")]
    pub encoding: Option<String>,
    /// The syntax of all Boolean searches in this command
    #[arg(long, value_parser = ["tideline", "dtsearch"], default_value = "tideline")]
    syntax: String,
    /// A condition on an attribute, such as custodian=lay, 'sent>=2001-12-01' or 'to~*@firm.com'.
    /// The operators are = != < <= > >= ~
    #[arg(long = "where", value_name = "CONDITION")]
    conditions: Vec<String>,
    // Gains: a standing condition runs before any document has its value; there is nothing to measure. Off because
    // a misspelt value then passes unnoticed. Turn it on in a script whose values are known to be right. See
    // journal/safe-exports.md.
    /// Go on although no document has the value of a condition, or no term of --term-list has a hit
    #[arg(long)]
    allow_absent_values: bool,
    /// Only documents whose meaning is close to this sentence, by the collection's embedding model
    #[arg(long, value_name = "SENTENCE", requires = "at_least")]
    similar: Option<String>,
    /// With --similar: the lowest score that counts as close, such as 0.6
    #[arg(long, value_name = "SCORE", requires = "similar", allow_negative_numbers = true)]
    at_least: Option<f64>,
    /// Only documents that were added or replaced after this snapshot. Tags don't count
    #[arg(long, value_name = "SNAPSHOT", value_parser = clap::value_parser!(i64).range(0..))]
    new_since: Option<i64>,
    /// Only the conversation of this imported message: all mail that reply headers lead to, or subjects where those are missing
    #[arg(long, value_name = "ID")]
    conversation: Option<String>,
    /// Any filter, in the API's JSON
    #[arg(long, value_name = "JSON", value_parser = json::<FilterBody>)]
    filter: Option<FilterBody>,
    /// Search as if the collection held only the documents with this value of its cluster_by
    /// attribute
    #[arg(long, value_name = "VALUE")]
    scope: Option<String>,
    /// Search the collection as it was at this snapshot
    #[arg(long)]
    pub snapshot: Option<u64>,
}

#[derive(clap::Args)]
pub struct QueryArguments {
    /// Words to rank by, of which a document needs any one. With quotes, operators, wildcards or
    /// --syntax dtsearch, the text is read as a Boolean search instead, like --match
    text: Option<String>,
    /// Rank by similarity to the vector in this file, which holds a JSON array
    #[arg(long, value_name = "FILE")]
    vector: Option<PathBuf>,
    /// Rank by similarity to this document's vector, or to the mean of its passages'
    #[arg(long, value_name = "ID", conflicts_with = "vector")]
    pub(super) like: Option<String>,
    /// Rank by similarity in meaning to this sentence, using the collection's embedding model
    #[arg(long, value_name = "SENTENCE", conflicts_with_all = ["vector", "like"])]
    meaning: Option<String>,
    /// How to combine words and a vector, such as '{"sum": {"text": 1, "vector": 5}}' [default:
    /// reciprocal rank fusion]
    #[arg(long, value_name = "JSON", value_parser = json::<Fusion>)]
    fusion: Option<Fusion>,
    /// Sort by this attribute, which must be a keyword, an integer, a date or a boolean
    #[arg(long, value_name = "ATTRIBUTE")]
    sort: Option<String>,
    /// With --sort: put the greatest value first
    #[arg(long, requires = "sort")]
    descending: bool,
    /// Sort in a random order that anyone with this seed can repeat
    #[arg(long, value_name = "SEED", conflicts_with = "sort")]
    sample: Option<String>,
    /// Keep only the first hit for each value of this keyword, such as thread or body_digest
    #[arg(long, value_name = "ATTRIBUTE", conflicts_with = "by")]
    collapse: Option<String>,
    #[command(flatten)]
    pub scope: FilterArguments,
    #[command(flatten)]
    pub families: Families,
}

/// The search that the flags ask for.
pub struct PreparedSearch {
    pub request: SearchRequest,
    /// With `--families`: the filter that finds the documents whose relatives are added.
    pub before_families: Option<FilterBody>,
}

impl FilterArguments {
    pub fn syntax(&self) -> SyntaxBody {
        if self.syntax == "dtsearch" { SyntaxBody::DtSearch } else { SyntaxBody::Tideline }
    }

    pub fn conditions(&self, schema: &Schema) -> Result<Vec<Condition>> {
        Condition::parse_each("--where", &self.conditions, schema)
    }

    /// The documents that this command's conditions are compared with.
    pub(super) fn values<'a>(&self, remote: &'a Remote, absent: Absent) -> Result<Values<'a>> {
        let scope = |value: &String| {
            let name = remote.schema.cluster_by.as_deref().context("the collection has no cluster_by")?;
            attribute(name, value, &remote.schema)
        };
        Ok(Values {
            remote,
            scope: self.scope.as_ref().map(scope).transpose().context("--scope")?,
            snapshot: self.snapshot.map(Snapshot),
            absent: if self.allow_absent_values { Absent::Allow } else { absent },
        })
    }

    /// A request that lists and counts the documents that these flags choose.
    pub(super) async fn request(self, values: &Values<'_>) -> Result<SearchRequest> {
        let syntax = self.syntax().into();
        let conditions = self.conditions(&values.remote.schema)?;
        refuse_contradiction(&conditions)?;
        values.check_scope().await.context("--scope")?;
        let mut parts = Vec::new();
        for condition in &conditions {
            values.check_choice(condition).await.with_context(|| format!("--where {condition}"))?;
            parts.push(condition.filter()?);
        }
        parts.extend(self.filter);
        if let Some(id) = &self.conversation {
            values.remote.require_one("--conversation")?;
            parts.push(conversation_of(id, values).await.with_context(|| format!("--conversation {id}"))?);
        }
        if let Some((sentence, gte)) = self.similar.zip(self.at_least) {
            let vector = vector_of(sentence, values).await?;
            parts.push(FilterBody::Similar(SimilarBody { vector, sentence: None, gte }));
        }
        if let Some(since) = self.new_since {
            let is_taken = values.remote.schema.attributes.contains_key(Written::NAME);
            ensure!(
                !is_taken,
                "--new-since: the collection has an attribute of its own named {}",
                Written::NAME
            );
            parts.push(
                (&Filter::Written(Written::Between { min: since.saturating_add(1), max: i64::MAX })).into(),
            );
        }
        match self.expression {
            Some(text) if syntax == Syntax::DtSearch => {
                parts.push(translated(&text, values.remote.schema.token_rule).context("--match")?)
            }
            text => parts.extend(text.map(FilterBody::Match)),
        }
        if let Some(path) = &self.term_list {
            let terms = term_list::read(path, self.encoding.as_deref(), syntax, &values.remote.schema)?;
            // A term report is of one collection.
            if values.absent != Absent::Allow || values.remote.several.is_none() {
                values.remote.require_one("without --allow-absent-values, --term-list")?;
                term_list::check_hits(path, &terms, values).await?;
            }
            parts.push(FilterBody::Or(
                terms.iter().map(|it| FilterBody::Match(it.expression.to_string())).collect(),
            ));
        }
        let (scope, snapshot) = (values.scope.clone(), values.snapshot);
        Ok(SearchRequest { filter: all_of(parts), scope, snapshot, count: true, ..Default::default() })
    }
}

/// It is asked of one collection. Only a search by the sentence shows that the model is still that of any others,
/// or of an older snapshot.
async fn vector_of(sentence: String, values: &Values<'_>) -> Result<Option<Vector>> {
    if values.remote.several.is_some() || values.snapshot.is_some() {
        let (sentence, filter) = (Some(sentence.clone()), Some(FilterBody::Or(Vec::new())));
        let (scope, snapshot) = (values.scope.clone(), values.snapshot);
        values
            .remote
            .search(&SearchRequest { sentence, filter, scope, snapshot, ..Default::default() })
            .await?;
    }
    Ok(values.remote.embed(vec![sentence], TextRole::Query).await?.pop())
}

impl QueryArguments {
    pub(super) async fn prepare(
        mut self,
        remote: &Remote,
        absent: Absent,
        withholder: Withholder,
    ) -> Result<PreparedSearch> {
        let expression = self.take_expression(remote.schema.token_rule)?;
        self.check_ranking()?;
        let values = self.scope.values(remote, absent)?;
        let mut request = self.scope.request(&values).await?;
        self.families.check(&values).await?;
        let found = all_of(request.filter.take().into_iter().chain(expression).collect());
        let before_families = found.clone().filter(|_| self.families.by.is_some());
        (request.filter, request.snapshot) = self.families.apply(found, &values, withholder).await?;
        if let Some(path) = &self.vector {
            let read = || json(&std::fs::read_to_string(path)?);
            request.vector =
                Some(read().with_context(|| format!("can't read a JSON array from {}", path.display()))?);
        }
        if let Some(id) = self.like {
            remote.require_one("--like")?;
            let id = &DocId::from(id);
            let at = request.snapshot;
            let like =
                remote.nodes.with_retries(|node| async move { node.document(&remote.name, id, at).await });
            let vector = mean_vector(&like.await?).with_context(|| format!("{id} has no vector"))?;
            request.vector = Some(Vector::Packed(vector));
        }
        // The sentence is embedded once, here, so that all pages of an export rank by the same
        // vector.
        if let Some(sentence) = self.meaning {
            request.vector = vector_of(sentence, &values).await?;
        }
        let sort =
            SortBody { by: self.sort, descending: self.descending.then_some(true), sample: self.sample };
        request.sort = (sort.by.is_some() || sort.sample.is_some()).then_some(sort);
        request.collapse = self.collapse.map(|by| CollapseBody { by });
        let request = SearchRequest { text: self.text, fusion: self.fusion, ..request };
        Ok(PreparedSearch { request, before_families })
    }

    /// If the text is meant as a Boolean search, removes it and returns it as a filter. It tells
    /// the user how the text was read.
    fn take_expression(&mut self, rule: TokenRule) -> Result<Option<FilterBody>> {
        if Syntax::from(self.scope.syntax()) == Syntax::DtSearch {
            return self.text.take().map(|text| translated(&text, rule)).transpose();
        }
        let Some(text) = self.text.take_if(|text| looks_like_expression(text)) else {
            if let Some(word) = self.text.as_deref().and_then(lowercase_operator) {
                eprintln!(
                    "note: `{word}` was read as a word to rank by, and a document with any of the words \
                     matches. For the operator, write {} or add --syntax dtsearch",
                    word.to_uppercase()
                );
            }
            return Ok(None);
        };
        let expression = Match::parse_under(&text, Syntax::Tideline, rule).context(
            "the text has quotes, operators or wildcards, so it is read as a Boolean search. \
             To rank by its words, leave those out",
        )?;
        eprintln!("read as the Boolean search {expression}, which selects documents and doesn't rank them");
        Ok(Some(FilterBody::Match(text)))
    }

    /// Refuses flags that make no sense with a ranking. A relative may have no score, and a sort or
    /// a sample replaces the order by score.
    fn check_ranking(&self) -> Result<()> {
        let is_ranked =
            self.text.is_some() || self.vector.is_some() || self.like.is_some() || self.meaning.is_some();
        let flags = [("--families", &self.families.by), ("--sort", &self.sort), ("--sample", &self.sample)];
        for (flag, value) in flags {
            ensure!(
                !is_ranked || value.is_none(),
                "{flag} can't be used with a ranking by words or by meaning; \
                 choose the documents with --match or --where instead"
            );
        }
        Ok(())
    }
}

fn mean_vector(document: &Document) -> Option<Vec<f32>> {
    let (dimensions, count) = (document.vectors().next()?.len(), document.vectors().count() as f32);
    Some((0..dimensions).map(|at| document.vectors().map(|vector| vector[at] / count).sum()).collect())
}

/// Translates a dtSearch expression into a filter. The translation is printed, because the two
/// syntaxes give their operators different precedence.
fn translated(text: &str, rule: TokenRule) -> Result<FilterBody> {
    let expression = Match::parse_under(text, Syntax::DtSearch, rule)?;
    eprintln!("read as dtSearch, and run as {expression}");
    Ok(FilterBody::Match(expression.to_string()))
}

/// Finds a word that may be meant as an operator. People who know dtSearch write those in lower
/// case.
fn lowercase_operator(text: &str) -> Option<&str> {
    let is_operator = |word: &&str| ["and", "or", "not"].iter().any(|it| word.eq_ignore_ascii_case(it));
    text.split_whitespace().find(is_operator)
}

fn json<T: DeserializeOwned>(text: &str) -> Result<T> {
    Ok(tideline_api::parse(text.as_bytes())?)
}
