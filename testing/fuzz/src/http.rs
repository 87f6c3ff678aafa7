use tideline_api::{
    AddAttributes, BeginRestore, CollectionSettings, KeySettings, PatchRequest, PurgeRequest, RaiseReplicas,
    Receipt, ReceiptKind, ReportRequest, RerunRequest, RestoreRequest, SearchRequest, SearchResponse,
    WriteRequest, parse,
};
use tideline_model::{Report, ReportResult, Result};
use tideline_node::{Node, WriteTarget};
use tideline_search::Options;

use crate::live::{COLLECTION, with_node};
use crate::sample;

/// Reads the bytes as the body of each route. A search, a report, a write or a patch that is well formed is run.
pub fn http(body: &[u8]) {
    _ = parse::<CollectionSettings>(body).and_then(|settings| settings.into_schema().check());
    _ = parse::<AddAttributes>(body).and_then(|more| sample::schema().with_attributes(&more.attributes.0));
    _ = parse::<KeySettings>(body).and_then(KeySettings::into_grant);
    _ = parse::<RerunRequest>(body)
        .map(|rerun| (rerun.receipt.check(), rerun.receipt.search(), rerun.receipt.report()));
    _ = parse::<RaiseReplicas>(body);
    _ = parse::<tideline_api::SplitShards>(body);
    _ = parse::<PurgeRequest>(body);
    _ = parse::<BeginRestore>(body).and_then(|begin| begin.seal.check());
    _ = parse::<RestoreRequest>(body)
        .map(|restore| restore.writes.into_iter().try_for_each(|it| it.into_parts().map(drop)));
    if let Ok((write, key)) = parse::<WriteRequest>(body).and_then(WriteRequest::into_parts) {
        with_node(async |live| _ = live.node.write(writer(key.as_deref()), write).await);
    }
    if let Ok((patch, key)) = parse::<PatchRequest>(body).and_then(|request| request.into_parts(None)) {
        with_node(async |live| _ = live.node.patch_by_filter(writer(key.as_deref()), patch).await);
    }
    for kind in [ReceiptKind::Explain, ReceiptKind::Terms] {
        if let Ok(request) = ReportRequest::parse(kind, body) {
            with_node(async |live| _ = report(&live.node, request).await);
        }
    }
    if let Ok(request) = parse(body) {
        with_node(async |live| _ = search(&live.node, request).await);
    }
}

fn writer(idempotency_key: Option<&str>) -> WriteTarget<'_> {
    WriteTarget { idempotency_key, ..WriteTarget::new(COLLECTION) }
}

async fn report(node: &Node, request: ReportRequest) -> Result<()> {
    let report = request.report()?;
    let result = node.searcher.report(COLLECTION, report.clone(), Options::default()).await?;
    let receipt = Receipt::for_report(COLLECTION, &request, &result, std::time::UNIX_EPOCH);
    let ReportResult { snapshot, figures, .. } = result;
    let (_, again) = receipt.report().expect("a receipt's request can be read");
    assert_eq!(again, Report { snapshot: Some(snapshot), ..report }, "a receipt keeps the report");
    serde_json::to_vec(&request.findings(&again, figures).into_response(receipt)).expect("an answer is JSON");
    Ok(())
}

async fn search(node: &Node, request: SearchRequest) -> Result<()> {
    let essentials = request.essentials();
    let (search, _) = request.into_parts()?;
    let answer = node.searcher.search(COLLECTION, search.clone(), Options::default()).await?;
    let receipt = Receipt::new(COLLECTION, &essentials, &answer, std::time::UNIX_EPOCH);
    let again = receipt.search().expect("a receipt's request can be read");
    assert_eq!((again.query, again.filter), (search.query, search.filter), "a receipt keeps the search");
    let json = SearchResponse::write(answer, receipt, search.include, &search.form, true);
    serde_json::from_slice::<serde_json::Value>(&json).expect("an answer is JSON");
    Ok(())
}
