//! The adversary's requests for `explain` and for term reports.

use tideline_model::{Period, Report, Split, Subject, TermReport};

use super::Adversary;

impl Adversary {
    /// A validated report of either kind, without a snapshot.
    pub fn report(&mut self) -> Report {
        let subject = match self.rng.percent(30) {
            true => Subject::Expansions(self.expression()),
            false => Subject::Terms(self.term_report()),
        };
        let within = self.rng.percent(25).then(|| self.comparison());
        let report = Report { subject, within, scope: self.scope(), snapshot: None };
        self.schema.validate_report(report).expect("the adversary keeps to the limits")
    }

    fn term_report(&mut self) -> TermReport {
        let terms = (0..*self.rng.pick(&[1, 2, 3, 3, 5, 11])).map(|_| self.expression()).collect();
        let filter = match self.rng.below(10) {
            0 => Some(self.related(1)),
            1..4 => Some(self.filter()),
            _ => None,
        };
        let family =
            self.rng.pick(&[None, Some("family"), Some("family"), Some("custodian")]).map(str::to_owned);
        let by = *self.rng.pick(&["custodian", "family", "tags", "sent", "date", "privileged"]);
        let per = (by == "sent").then(|| *self.rng.pick(&[Period::Year, Period::Month, Period::Day]));
        let split = self.rng.percent(50).then(|| Split { by: by.to_owned(), per });
        TermReport { terms, filter, family, split }
    }
}
