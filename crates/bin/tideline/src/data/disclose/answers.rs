//! Asks the cluster what withheld documents added to a receipt's answer.

use anyhow::Result;
use tideline_api::{HitBody, Receipt, RerunResponse, SearchRequest, parse};
use tideline_model::DocId;
use tideline_verify::package::{Packed, StatedFindings, WithheldHit, WithheldPart};

use crate::data::Remote;
use crate::receipts::rerun;

pub async fn withheld_part(remote: &Remote, packed: &Packed, receipt: &Receipt) -> Result<WithheldPart> {
    let of_report = |findings| Ok(WithheldPart { findings: Some(findings), ..WithheldPart::default() });
    let answer = match rerun(&remote.nodes, receipt).await? {
        RerunResponse::Search(answer) => answer,
        RerunResponse::Explain(answer) => return of_report(StatedFindings::Explain(answer.explanation)),
        RerunResponse::Terms(answer) => return of_report(StatedFindings::Terms(answer.figures)),
    };
    let request: SearchRequest = parse(receipt.request.as_bytes())?;
    let withheld = |HitBody { id, score_bits, sort, .. }| {
        let groups = packed.withheld_groups(&id, receipt.snapshot)?;
        let group =
            request.collapse.as_ref().and_then(|collapse| groups.get(&collapse.by)).cloned().map(Into::into);
        Some(WithheldHit { id, score_bits, sort: sort.flatten(), group })
    };
    let hits = answer.hits.into_iter().filter_map(withheld).collect();
    Ok(WithheldPart { hits, facets: answer.facets, ..WithheldPart::default() })
}

/// The documents that a receipt's search returned. It fails if the answer depended on one that has been purged.
pub async fn returned(remote: &Remote, receipt: &Receipt) -> Result<Vec<DocId>> {
    Ok(match rerun(&remote.nodes, receipt).await? {
        RerunResponse::Search(answer) => answer.hits.into_iter().map(|hit| hit.id).collect(),
        _ => Vec::new(),
    })
}
