//! Requests for `explain` and for term reports.

use tideline_model::{Period, Report, Split, Subject, TermReport};

use super::Adversary;

impl Adversary {
    /// An admitted report of either kind, with no snapshot.
    pub fn report(&mut self) -> Report {
        let subject = match self.dice.percent(30) {
            true => Subject::Expansions(self.expression()),
            false => Subject::Terms(self.term_report()),
        };
        let within = self.dice.percent(25).then(|| self.comparison());
        let report = Report { subject, within, scope: self.scope(), snapshot: None };
        self.schema.admit_report(report).expect("the adversary keeps to the limits")
    }

    fn term_report(&mut self) -> TermReport {
        let terms = (0..*self.dice.pick(&[1, 2, 3, 3, 5, 11])).map(|_| self.expression()).collect();
        let filter = match self.dice.below(10) {
            0 => Some(self.related(1)),
            1..4 => Some(self.filter()),
            _ => None,
        };
        let family =
            self.dice.pick(&[None, Some("family"), Some("family"), Some("custodian")]).map(str::to_owned);
        let by = *self.dice.pick(&["custodian", "family", "tags", "sent", "date", "privileged"]);
        let per = (by == "sent").then(|| *self.dice.pick(&[Period::Year, Period::Month, Period::Day]));
        let split = self.dice.percent(50).then(|| Split { by: by.to_owned(), per });
        TermReport { terms, filter, family, split }
    }
}
