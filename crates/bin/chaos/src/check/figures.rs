//! Checks the figures of `explain` and of term reports against the reference.

use tideline_api::{Receipt, ReportRequest, RerunResponse};
use tideline_model::Report;

use super::expected::ExpectedCollection;
use super::reads::judge_snapshot;
use super::{Breach, Verdict};
use crate::record::Exchange;

/// Compares the figures of a report with those that the reference computes.
pub fn judge(exchange: &Exchange, request: &ReportRequest, collection: &ExpectedCollection) -> Verdict {
    let report = request.report().map_err(|error| wrong(format!("a bad report was answered: {error}")))?;
    compare(exchange, request, report, collection).map(drop)
}

/// Like [`judge`], for a rerun, which must also return the receipt that it was given.
pub fn judge_rerun(exchange: &Exchange, receipt: &Receipt, collection: &ExpectedCollection) -> Verdict {
    let (request, report) =
        receipt.report().map_err(|error| wrong(format!("a bad receipt was rerun: {error}")))?;
    match compare(exchange, &request, report, collection)? {
        again if again == *receipt => Ok(()),
        again => Err(wrong(format!("a rerun got another receipt: {again:?}"))),
    }
}

/// Compares a report's answer with the reference's, and returns its receipt.
fn compare(
    exchange: &Exchange,
    request: &ReportRequest,
    report: Report,
    collection: &ExpectedCollection,
) -> Result<Receipt, (Breach, String)> {
    let answer: RerunResponse = exchange.reply.success().ok_or_else(|| wrong("no answer's shape".into()))?;
    let receipt = answer.receipt();
    let snapshot = receipt.snapshot;
    judge_snapshot(exchange, report.snapshot, snapshot, collection)?;
    let report = Report { snapshot: Some(snapshot), ..report };
    let names_it = receipt.report().is_ok_and(|(_, named)| named == report);
    let report =
        collection.schema.validate_report(report).map_err(|error| wrong(format!("a bad report: {error}")))?;
    let expected = request.findings(&report, collection.history.report(&report, snapshot));
    if answer.findings().as_ref() != Some(&expected) {
        return Err(wrong(format!("at snapshot {snapshot}, {answer:?} instead of {expected:?}")));
    }
    if !(names_it && receipt.check().is_ok() && receipt.is_for_findings(&expected)) {
        return Err(wrong(format!("its receipt is {receipt:?}")));
    }
    Ok(receipt.clone())
}

fn wrong(evidence: String) -> (Breach, String) {
    (Breach::WrongAnswer, evidence)
}
