//! Validates the requests of `explain` and of the term report.

use crate::{AttributeKind, Error, ErrorCode, Filter, Report, Result, Schema, Split, Subject, TermReport};

impl Schema {
    pub fn validate_report(&self, report: Report) -> Result<Report> {
        let subject = match report.subject {
            Subject::Expansions(expression) => {
                let expression = expression.cut_by(self.token_rule).map_err(|error| error.within("match"))?;
                expression.validate(self).map_err(|error| error.within("match"))?;
                if expression.expandables().len() > Report::MAX_PATTERNS {
                    let why =
                        format!("match: up to {} patterns can be explained at once", Report::MAX_PATTERNS);
                    return Err(Error::new(ErrorCode::TooLarge, why));
                }
                Subject::Expansions(expression)
            }
            Subject::Terms(terms) => Subject::Terms(self.validate_terms(terms)?),
        };
        let within = report.within.map(|filter| self.validate_filter(filter)).transpose();
        let within = within.map_err(|error| error.within("within"))?;
        if within.as_ref().is_some_and(|filter| !filter.all_related().is_empty()) {
            return Err(Error::invalid("within: it can't hold `related`"));
        }
        Report { subject, within, scope: self.validate_scope(report.scope)?, ..report }
            .read_under(self.token_rule)
    }

    fn validate_terms(&self, report: TermReport) -> Result<TermReport> {
        let words: usize =
            TermReport::each_term(&report.terms, |term| term.validate(self))?.into_iter().sum();
        if !(1..=Filter::MAX_CLAUSES).contains(&words) {
            return Err(Error::invalid(format!(
                "terms: together they must have 1 to {} words",
                Filter::MAX_CLAUSES
            )));
        }
        if let Some(name) = &report.family
            && self.kind_of(name).map_err(|error| error.within("families"))? != AttributeKind::Keyword
        {
            return Err(Error::invalid(format!("families: {name:?} is not a `keyword`")));
        }
        if let Some(split) = &report.split {
            self.check_split(split).map_err(|error| error.within("split"))?;
        }
        Ok(TermReport {
            filter: report.filter.map(|filter| self.validate_filter(filter)).transpose()?,
            ..report
        })
    }

    fn check_split(&self, Split { by, per }: &Split) -> Result<()> {
        match (self.kind_of(by)?, per) {
            (AttributeKind::Text, _) => {
                Err(Error::invalid(format!("{by:?} is a `text`, which has no values to split by")))
            }
            (AttributeKind::Date, None) => Err(Error::invalid("a `date` needs `per`: year, month or day")),
            (AttributeKind::Date, Some(_)) | (_, None) => Ok(()),
            (_, Some(_)) => Err(Error::invalid(format!("`per` is for a `date`, which {by:?} is not"))),
        }
    }
}
