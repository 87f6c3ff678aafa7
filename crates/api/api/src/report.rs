//! The JSON requests of `explain` and the term report. Their answers are in `findings.rs`.

mod term_list;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AccessFilter, Error, Expandable, Figures, Filter, GroupCounts, Match, Pattern, Period, Report, Result,
    Scope, Snapshot, Split, Subject, Syntax, TermCounts, TermReport, TermTable,
};
use utoipa::ToSchema;

use crate::json::{check_timeout, object};
use crate::{
    Attribute, CountsBody, Explanation, FilterBody, Findings, GroupBody, ReadingBody, TermBody, TermFigures,
    TokenBody, parse,
};

/// The syntax that a boolean expression is written in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SyntaxBody {
    Tideline,
    DtSearch,
}

/// A request to show how an expression is understood, and what its patterns stand for.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ExplainRequest {
    #[serde(rename = "match")]
    pub expression: String,
    /// The syntax that the expression is written in. Defaults to `tideline`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub syntax: Option<SyntaxBody>,
    /// Count only the documents that pass this filter. The API key's own filter is added to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub within: Option<FilterBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Snapshot>,
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32, default = 30_000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
}
object!(ExplainRequest);

/// A request for a term report, which counts the documents that each of a list of search terms
/// finds.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct TermsRequest {
    /// The search terms. Each is an expression, as a `match` filter takes it. A list's numbers or
    /// bullets, which `match` refuses, are taken off if every term has one.
    pub terms: Vec<String>,
    /// The terms are the lines of a list from a letter or a spreadsheet. A line that may be a
    /// heading, have several columns or begin with its number is then refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub pasted: bool,
    /// The syntax that the terms are written in. Defaults to `tideline`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub syntax: Option<SyntaxBody>,
    /// Only a document that passes this filter can be a hit. The other members of its family need
    /// not pass.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<FilterBody>,
    /// The `keyword` attribute whose value a document shares with the rest of its family.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub families: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub split: Option<SplitBody>,
    /// A document that fails this filter is not counted at all, not even as a member of a family.
    /// The API key's own filter is added to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub within: Option<FilterBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Snapshot>,
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32, default = 30_000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
}
object!(TermsRequest);

/// Asks for the figures to be repeated for each value of an attribute.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SplitBody {
    pub by: String,
    /// The period to group dates by: `year`, `month` or `day`, in UTC. It is required for a date,
    /// and not allowed for other types.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub per: Option<Period>,
}
object!(SplitBody);

/// A request for either kind of report.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum ReportRequest {
    Explain(ExplainRequest),
    Terms(TermsRequest),
}

impl ReportRequest {
    pub fn snapshot(&self) -> Option<Snapshot> {
        match self {
            Self::Explain(asked) => asked.snapshot,
            Self::Terms(asked) => asked.snapshot,
        }
    }
}

impl From<SyntaxBody> for Syntax {
    fn from(syntax: SyntaxBody) -> Self {
        match syntax {
            SyntaxBody::Tideline => Syntax::Tideline,
            SyntaxBody::DtSearch => Syntax::DtSearch,
        }
    }
}

impl TermsRequest {
    /// The term on each of a list's lines, or why it can't be told. There must be no blank lines or comments.
    pub fn terms_in(lines: &[impl AsRef<str>], syntax: Syntax) -> Vec<Result<String>> {
        term_list::terms_in(lines, syntax)
    }

    fn is_too_long(&self) -> bool {
        self.terms.len() > Filter::MAX_CLAUSES
            || self.terms.iter().map(String::len).sum::<usize>() > TermReport::MAX_BYTES
    }
}

impl ReportRequest {
    pub fn new(report: &Report) -> Self {
        let within = report.within.as_ref().map(FilterBody::from);
        let scope = report.scope.clone().map(|scope| scope.value.into());
        let snapshot = report.snapshot;
        match &report.subject {
            Subject::Expansions(expression) => {
                let expression = expression.to_string();
                Self::Explain(ExplainRequest {
                    expression,
                    within,
                    scope,
                    snapshot,
                    ..ExplainRequest::default()
                })
            }
            Subject::Terms(asked) => Self::Terms(TermsRequest {
                terms: asked.terms.iter().map(Match::to_string).collect(),
                filter: asked.filter.as_ref().map(FilterBody::from),
                families: asked.family.clone(),
                split: asked.split.clone().map(|Split { by, per }| SplitBody { by, per }),
                within,
                scope,
                snapshot,
                ..TermsRequest::default()
            }),
        }
    }

    pub fn parse(kind: ReceiptKind, json: &[u8]) -> Result<Self> {
        match kind {
            ReceiptKind::Explain => parse(json).map(Self::Explain),
            ReceiptKind::Terms => parse(json).map(Self::Terms),
        }
    }

    /// Takes a list's numbers and bullets off the terms of a new request. Those of a receipt stay as they were run.
    pub fn with_plain_terms(mut self) -> Result<Self> {
        let syntax = self.syntax();
        let Self::Terms(asked) = &mut self else { return Ok(self) };
        let is_pasted = std::mem::take(&mut asked.pasted);
        if asked.is_too_long() || !is_pasted && asked.terms.iter().all(|term| Match::parse(term).is_ok()) {
            return Ok(self);
        }
        let lines =
            Vec::from_iter(TermsRequest::terms_in(&asked.terms, syntax).into_iter().zip(&asked.terms));
        // The terms are parsed here too, so that one error names every bad one.
        asked.terms = TermReport::each_term(&lines, |(plain, given)| {
            let term =
                plain.clone().or_else(|doubt| if is_pasted { Err(doubt) } else { Ok((*given).clone()) })?;
            Match::parse_for_any_rule(&term, syntax).map(|_| term)
        })?;
        Ok(self)
    }

    pub fn kind(&self) -> ReceiptKind {
        match self {
            Self::Explain(_) => ReceiptKind::Explain,
            Self::Terms(_) => ReceiptKind::Terms,
        }
    }

    /// Removes the timeout and returns it. What remains is everything that affects the answer,
    /// which is what a receipt records.
    pub fn take_timeout(&mut self) -> Result<Option<Duration>> {
        let (Self::Explain(ExplainRequest { timeout_ms, .. }) | Self::Terms(TermsRequest { timeout_ms, .. })) =
            self;
        check_timeout(timeout_ms.take())
    }

    /// The same request, restricted to the documents that pass an API key's filter.
    pub fn within(mut self, access_filter: &AccessFilter) -> Result<Self> {
        // `within` alone is not enough, because it doesn't restrict a `related` inside `filter`.
        if let Self::Terms(TermsRequest { filter: filter @ Some(_), .. }) = &mut self {
            *filter = Some(FilterBody::within(filter.take(), access_filter)?);
        }
        let (Self::Explain(ExplainRequest { within, .. }) | Self::Terms(TermsRequest { within, .. })) =
            &mut self;
        *within = Some(FilterBody::within(within.take(), access_filter)?);
        Ok(self)
    }

    /// The filters to which [`Self::within`] adds an API key's.
    pub fn filters_to_confine(&self) -> Vec<Option<&FilterBody>> {
        match self {
            Self::Terms(TermsRequest { within, filter: Some(filter), .. }) => {
                vec![within.as_ref(), Some(filter)]
            }
            Self::Explain(ExplainRequest { within, .. }) | Self::Terms(TermsRequest { within, .. }) => {
                vec![within.as_ref()]
            }
        }
    }

    pub(crate) fn filters(&self) -> impl Iterator<Item = &FilterBody> {
        let (within, filter) = self.own_filters();
        within.iter().chain(filter)
    }

    /// `within` and `filter`.
    fn own_filters(&self) -> (&Option<FilterBody>, &Option<FilterBody>) {
        match self {
            Self::Explain(asked) => (&asked.within, &None),
            Self::Terms(asked) => (&asked.within, &asked.filter),
        }
    }

    /// Converts the request into a report, which is not validated yet.
    pub fn report(&self) -> Result<Report> {
        let (within, filter) = self.own_filters();
        within.iter().try_for_each(|it| it.check_bounds("within"))?;
        filter.iter().try_for_each(|it| it.check_bounds("filter"))?;
        self.report_as(self.syntax())
    }

    /// Like [`Self::report`], for a receipt's request. It lets through what is refused only since that was issued.
    pub(crate) fn recorded_report(&self) -> Result<Report> {
        self.report_as(if self.syntax() == Syntax::DtSearch {
            Syntax::RecordedDtSearch
        } else {
            self.syntax()
        })
    }

    fn report_as(&self, syntax: Syntax) -> Result<Report> {
        let (Self::Explain(ExplainRequest { within, scope, snapshot, .. })
        | Self::Terms(TermsRequest { within, scope, snapshot, .. })) = self;
        let filter = |body: &Option<FilterBody>, path| {
            body.clone().map(|body| body.into_filter(path, Syntax::Tideline)).transpose()
        };
        let read = |source: &String| Match::parse_for_any_rule(source, syntax);
        let subject = match self {
            Self::Explain(asked) => {
                Subject::Expansions(read(&asked.expression).map_err(|it| it.within("match"))?)
            }
            // Check the size before parsing, because the parsed terms, or an error that names each
            // bad one, take far more memory than their text.
            Self::Terms(asked) if asked.is_too_long() => {
                let terms = Filter::MAX_CLAUSES;
                let mib = TermReport::MAX_BYTES >> 20;
                return Err(Error::invalid(format!(
                    "terms: there may be up to {terms}, of {mib} MiB in all"
                )));
            }
            Self::Terms(asked) => Subject::Terms(TermReport {
                terms: TermReport::each_term(&asked.terms, read)?,
                filter: filter(&asked.filter, "filter")?,
                family: asked.families.clone(),
                split: asked.split.clone().map(|SplitBody { by, per }| Split { by, per }),
            }),
        };
        let scope = scope.clone().map(|value| Scope::new(value.into()));
        Ok(Report { subject, within: filter(within, "within")?, scope, snapshot: *snapshot })
    }

    fn syntax(&self) -> Syntax {
        let (Self::Explain(ExplainRequest { syntax, .. }) | Self::Terms(TermsRequest { syntax, .. })) = self;
        syntax.map_or(Syntax::Tideline, Syntax::from)
    }

    /// Builds the answer to this request from its `report` and that report's figures.
    pub fn findings(&self, report: &Report, figures: Figures) -> Findings {
        match (self, &report.subject, figures) {
            (Self::Explain(_), Subject::Expansions(expression), Figures::Expansions(expansions)) => {
                let tokens =
                    |all: Vec<_>| all.into_iter().map(|(token, count)| TokenBody { token, count }).collect();
                let patterns = expression.expandables().into_iter().map(|it| it.to_string());
                let expansions = patterns.zip(expansions.into_iter().map(tokens)).collect();
                Findings::Explain(Explanation { reading: self.reading(expression), expansions })
            }
            (Self::Terms(asked), Subject::Terms(read), Figures::Terms(table)) => {
                Findings::Terms(self.term_figures(asked, read, table))
            }
            _ => unreachable!("figures are of their report's kind"),
        }
    }

    fn term_figures(&self, asked: &TermsRequest, read: &TermReport, table: TermTable) -> TermFigures {
        let counts = |row: &TermCounts| CountsBody {
            hits: row.hits,
            hits_with_families: read.family.as_ref().map(|_| row.with_families),
            unique_hits: row.unique_hits,
        };
        let rows = |group: &GroupCounts| {
            let (total, terms) = group.rows.split_last().expect("there is a row for all terms");
            (terms.iter().map(counts).collect::<Vec<_>>(), counts(total))
        };
        let mut split = Vec::new();
        for (value, group) in table.split {
            let (terms, total) = rows(&group);
            split.push(GroupBody {
                value: value.map(Attribute::from),
                documents: group.documents,
                terms,
                total,
            });
        }
        // Documents without a value come last, as in a sort.
        split.sort_by_key(|group| group.value.is_none());
        let (terms, total) = rows(&table.whole);
        let line = |((term, expression), counts): ((&String, _), _)| TermBody {
            term: term.clone(),
            reading: self.reading(expression),
            counts,
        };
        let terms = asked.terms.iter().zip(&read.terms).zip(terms).map(line).collect();
        TermFigures {
            documents: table.whole.documents,
            terms,
            total,
            split: read.split.as_ref().map(|_| split),
        }
    }

    fn reading(&self, expression: &Match) -> ReadingBody {
        let is_approximate = |it: &&Expandable| {
            self.syntax() == Syntax::DtSearch && matches!(it.pattern, Pattern::Stem(_) | Pattern::Fuzzy(_))
        };
        let approximate =
            expression.expandables().iter().filter(is_approximate).map(ToString::to_string).collect();
        ReadingBody { expression: expression.to_string(), approximate }
    }
}

/// Which kind of report a receipt is for. Such a receipt has no hits, count or statistics, and its
/// digest is that of the report's figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptKind {
    Explain,
    Terms,
}

impl ReceiptKind {
    /// The kind's name in JSON, which is also the last segment of its route.
    pub fn name(self) -> &'static str {
        match self {
            Self::Explain => "explain",
            Self::Terms => "terms",
        }
    }
}
