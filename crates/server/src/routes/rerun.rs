use std::collections::BTreeMap;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{Done, Receipt, RerunRequest, SearchResponse, SignerBody, SignerList, parse};
use tideline_model::{Answer, Error, ErrorCode, Result, Role, Search};
use tideline_node::Node;
use tideline_search::{Options, Salvage};

use super::Shared;
use crate::answers::answer_bytes;
use crate::gate::Caller;
use crate::reply::{Reply, at, json};

/// Rerun a search
///
/// The same hits, order and score bits as the receipt was issued for, or an error.
#[utoipa::path(post, path = "/v1/rerun", request_body = RerunRequest,
    responses((status = 200, body = SearchResponse)))]
pub async fn rerun(State(app): Shared, Extension(caller): Extension<Caller>, body: Body) -> Reply {
    let read = |json: &[u8]| {
        let request = parse::<RerunRequest>(json)?;
        Ok((request.receipt.check()?, request.receipt.search()?, request))
    };
    let ((signer, search, RerunRequest { receipt, timeout_ms }), _share) =
        app.other_bodies.read(body, read).await?;
    let ledger = app.node.log.fresh().await?;
    caller.is_valid_in(&ledger)?;
    caller.may(Role::Read, &receipt.collection, &ledger)?;
    caller.grant().check_scope(search.scope.as_ref())?;
    if caller.search_wall().is_some_and(|wall| !wall.binds(&search)) {
        return Err(
            Error::new(ErrorCode::Forbidden, "the receipt was not issued under this key's filter").into()
        );
    }
    if !ledger.honours(ledger.collection(&receipt.collection)?, &signer) {
        return Err(Error::invalid("receipt: it was signed by a key that this cluster does not know").into());
    }
    let timeout = timeout_ms.map_or(Options::default().timeout, |ms| Duration::from_millis(ms.into()));
    let include = search.include;
    let _candidates = app.answers.reserve(&search)?;
    let answer = answer_again(&app.node, &receipt, search, Options { timeout, ..Options::default() }).await?;
    let (name, snapshot, bytes) =
        (receipt.collection.clone(), receipt.snapshot, answer_bytes(&answer, receipt.request.len()));
    Ok(at(
        name,
        snapshot,
        app.answers.send(bytes, move || SearchResponse::write(answer, receipt, include, false)).await?,
    ))
}

/// Whichever way the answer is found, it leaves only if it is the one in the receipt.
async fn answer_again(node: &Node, receipt: &Receipt, search: Search, options: Options) -> Result<Answer> {
    let (name, snapshot) = (&receipt.collection, receipt.snapshot);
    let (answer, mismatch) = match node.searcher.search(name, search.clone(), options.clone()).await {
        Err(purged) if purged.code == ErrorCode::SnapshotPurged => {
            let salvage = Salvage { statistics: receipt.statistics.clone().map(Into::into) };
            (node.searcher.salvage(name, search, options, &salvage).await?, purged)
        }
        answer => (answer?, Error::corrupt("the answer is not the one that the receipt was issued for")),
    };
    if answer.chain.to_string() != receipt.chain {
        let message = format!("snapshot {snapshot} of {name} has another history here than in the receipt");
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    receipt.is_for_answer(&answer).then_some(answer).ok_or(mismatch)
}

/// List the keys that sign receipts
///
/// Someone who verifies a receipt without the cluster must get this list from a source they trust.
#[utoipa::path(get, path = "/v1/signers", responses((status = 200, body = SignerList)))]
pub async fn signers(State(app): Shared) -> Reply {
    let ledger = app.node.log.fresh().await?;
    let origins = ledger.collections().filter_map(|collection| collection.origin.as_ref());
    let inherited = origins.flat_map(|origin| &origin.signers).map(|key| (key, (None, true)));
    let own =
        ledger.signers().map(|(key, signer)| (key, (Some(signer.node.clone()), ledger.is_retired(signer))));
    let all: BTreeMap<_, _> = inherited.chain(own).collect();
    let signers =
        all.into_iter().map(|(key, (node, retired))| SignerBody { key: key.to_string(), node, retired });
    Ok(json(&SignerList { signers: signers.collect() }))
}

/// Rotate the keys that sign receipts
///
/// Every node makes a new key before it signs again. Old receipts stay good.
#[utoipa::path(post, path = "/v1/signers/rotate", responses((status = 200, body = Done)))]
pub async fn rotate_signers(State(app): Shared) -> Reply {
    app.node.rotate_signers().await?;
    Ok(json(&Done {}))
}
