//! Asks the cluster what withheld documents added to a receipt's answer.

use std::collections::BTreeSet;

use anyhow::Result;
use tideline_api::{HitBody, Receipt, RerunResponse, SearchRequest, parse};
use tideline_model::ErrorCode;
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
    let mut part = WithheldPart { hits, facets: answer.facets, ..WithheldPart::default() };
    if let k @ Some(_) = request.fusion_window() {
        let SearchRequest { text, vector, filter, scope, .. } = request;
        let side =
            SearchRequest { filter, scope, k, snapshot: Some(receipt.snapshot), ..SearchRequest::default() };
        part.ranks = [
            withheld_ranks(remote, packed, SearchRequest { text, ..side.clone() }).await?,
            withheld_ranks(remote, packed, SearchRequest { vector, ..side }).await?,
        ];
    }
    Ok(part)
}

async fn withheld_ranks(remote: &Remote, packed: &Packed, request: SearchRequest) -> Result<BTreeSet<u32>> {
    let answer = match remote.search(&request).await {
        // The package is then right only if no withheld document was fused, and its check finds that out.
        Err(failure) if failure.code() == Some(ErrorCode::SnapshotPurged) => return Ok(BTreeSet::new()),
        answer => answer?,
    };
    let is_withheld = |hit: &HitBody| packed.withheld_groups(&hit.id, answer.snapshot).is_some();
    Ok(answer.hits.iter().zip(1..).filter(|(hit, _)| is_withheld(hit)).map(|(_, rank)| rank).collect())
}
