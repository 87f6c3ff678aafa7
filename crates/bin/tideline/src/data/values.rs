//! Compares the values that conditions name with those that the documents have.
//!
//! A condition with a misspelt value is well formed and finds nothing, and so `--withhold` would withhold nothing.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail};
use tideline_api::{Attribute, FacetBody, FilterBody, SearchRequest, UniqueMap, nearest};
use tideline_model::analyzer::fold_case;
use tideline_model::{AttributeKind, Like, Snapshot};

use super::condition::{Condition, Operator, entry, shown};
use super::{Remote, vocabulary};

/// The most that a facet gives.
const MAX_VALUES: u32 = 10_000;
const LISTED_VALUES: usize = 8;

/// What becomes of a value that no document has.
#[derive(Clone, Copy, PartialEq)]
pub enum Absent {
    Refuse,
    /// For a command that only shows documents. It says that the value is absent, and refuses it only if there is
    /// one like it.
    Tell,
    Allow,
}

/// The documents whose values a command's conditions are compared with.
pub struct Values<'a> {
    pub remote: &'a Remote,
    pub scope: Option<Attribute>,
    pub snapshot: Option<Snapshot>,
    pub absent: Absent,
}

impl Values<'_> {
    /// Checks a `--where`. A range or a day may well find nothing.
    pub async fn check_choice(&self, condition: &Condition) -> Result<()> {
        if condition.operator.is_range() || condition.kind == AttributeKind::Date {
            return Ok(());
        }
        self.check(condition).await
    }

    /// Fails if no document has the condition's value, or if some have it in a spelling that the condition misses.
    pub async fn check(&self, condition: &Condition) -> Result<()> {
        // Yes and no can't be misspelt.
        if condition.kind == AttributeKind::Boolean {
            return Ok(());
        }
        let others = self.other_spellings(condition).await?;
        let Condition { name, value, .. } = condition;
        if self.absent != Absent::Allow && !self.has_any(Some(condition.positive_filter()?)).await? {
            return self.report_absent(condition, others).await;
        }
        if !others.is_empty() {
            bail!(
                "`{name}` also has this value as {}, which the condition would miss. `~` ignores case, and \
                 `tideline patch` can give them one spelling. To mean these very characters, write '{name}{}\"{value}\"'",
                listed(&others),
                condition.operator
            );
        }
        Ok(())
    }

    pub async fn check_scope(&self) -> Result<()> {
        if self.scope.is_none() || self.absent == Absent::Allow || self.has_any(None).await? {
            return Ok(());
        }
        self.absence("no document is in this scope".to_owned(), false)
    }

    async fn report_absent(&self, condition: &Condition, others: Vec<String>) -> Result<()> {
        let known = self.commonest(condition, None).await?;
        let is_exact = matches!(condition.operator, Operator::Equal | Operator::Unequal);
        let near = nearest(&condition.value, known.iter().map(String::as_str));
        let near = near.filter(|_| is_exact && condition.kind != AttributeKind::Integer);
        let guess = others.first().map(String::as_str).or(near);
        let mut message = format!("no document has such a value of `{}`", condition.name);
        if !known.is_empty() {
            message += &format!(", whose values are {}", listed(&known));
        }
        if let Some(guess) = guess {
            message += &format!(" (did you mean {guess:?}?)");
        }
        self.absence(message, guess.is_some())
    }

    fn absence(&self, message: String, has_guess: bool) -> Result<()> {
        if self.absent == Absent::Tell && !has_guess {
            eprintln!("note: {message}");
            return Ok(());
        }
        bail!("{message}. If that is as you expect, add --allow-absent-values")
    }

    /// The keywords that differ from the condition's only in case, in outer blanks, or in how they say yes or no.
    async fn other_spellings(&self, condition: &Condition) -> Result<Vec<String>> {
        let Condition { name, value, kind, operator, is_quoted } = condition;
        let is_keyword = matches!(kind, AttributeKind::Keyword | AttributeKind::Keywords);
        if *is_quoted || !is_keyword || operator.is_range() || value.len() + 4 > Like::MAX_BYTES {
            return Ok(Vec::new());
        }
        let own = [fold_case(value).into_owned()];
        let spellings = vocabulary::flag(value).map(vocabulary::spellings_of).unwrap_or(&own);
        let padded = spellings.iter().flat_map(|it| [it.clone(), format!("{it} *"), format!(" *{it}*")]);
        let alike = FilterBody::Or(padded.map(|pattern| FilterBody::Like(entry(name, pattern))).collect());
        let missed = FilterBody::And(vec![alike, FilterBody::Not(Box::new(condition.positive_filter()?))]);
        let mut found = self.commonest(condition, Some(missed)).await?;
        found.retain(|other| spellings.iter().any(|it| *it == fold_case(other.trim())));
        Ok(found)
    }

    /// Whether any document passes, at the command's snapshot or now. A value that came into use later is no typing
    /// error either.
    async fn has_any(&self, filter: Option<FilterBody>) -> Result<bool> {
        for snapshot in [self.snapshot].into_iter().chain(self.snapshot.map(|_| None)) {
            let request = SearchRequest { snapshot, ..self.listing(filter.clone()) };
            if !self.remote.search(&request).await?.hits.is_empty() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The values of the condition's attribute among the documents that pass the filter, commonest first.
    async fn commonest(&self, condition: &Condition, filter: Option<FilterBody>) -> Result<Vec<String>> {
        use AttributeKind::{Integer, Keyword, Keywords};
        if !matches!(self.remote.schema.attributes.get(&condition.name), Some(Keyword | Keywords | Integer)) {
            return Ok(Vec::new());
        }
        let facets = UniqueMap(BTreeMap::from([(condition.name.clone(), FacetBody::Top(MAX_VALUES))]));
        let answer = self.remote.search(&SearchRequest { facets, ..self.listing(filter) }).await?;
        let buckets = answer.facets.into_values().next().context("the answer has no facet")?;
        Ok(buckets.iter().map(|bucket| shown(&bucket.value)).collect())
    }

    fn listing(&self, filter: Option<FilterBody>) -> SearchRequest {
        let (scope, snapshot) = (self.scope.clone(), self.snapshot);
        SearchRequest { filter, scope, snapshot, k: Some(1), ..Default::default() }
    }
}

fn listed(values: &[String]) -> String {
    let first = values.iter().take(LISTED_VALUES).map(|value| format!("{value:?}"));
    first.chain((values.len() > LISTED_VALUES).then(|| "...".to_owned())).collect::<Vec<_>>().join(", ")
}
