//! The route that loads a batch of documents without overwriting any.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use tideline_api::{
    Difference, DocumentBody, LoadRequest, LoadResponse, PurgedCopy, Removal, Unembedded, check_label, parse,
};
use tideline_model::{Dated, Error, ErrorCode, Result, Sent};
use tideline_node::{Load, LoadOutcome, Loaded, Loader, Record, WriteTarget};
use tideline_runtime::joined;
use tideline_scheduler::{Permit, Phase, inherit, timed};
use tracing::Instrument;

use super::Shared;
use super::documents::Destination;
use crate::App;
use crate::auth::{Caller, Grantee, User};
use crate::extract::Path;
use crate::models::VectorSupply;

/// What a request asks for besides its [`Load`].
#[derive(Clone, Copy)]
struct Manner {
    is_dry_run: bool,
    takes_new_model: bool,
}
use crate::reply::{HandlerResult, json, with_audited_snapshot};

/// Load documents
///
/// Inserts the records whose ids never had a document, as one atomic write, and says what it found
/// under each of the others. It overwrites nothing unless it is told to, and even then keeps the
/// attributes that a record says nothing about. A collection's model embeds what is written.
#[utoipa::path(post, path = "/v1/collections/{name}/load", params(("name" = String, Path)),
    request_body = LoadRequest, responses((status = 200, body = LoadResponse)))]
pub async fn load(
    State(app): Shared,
    Extension(sent): Extension<Sent>,
    Extension(caller): Extension<Caller>,
    Extension(user): Extension<User>,
    Path(name): Path<String>,
    body: Body,
) -> HandlerResult {
    let (((mut load, manner, key), share), permit) =
        app.admit_write(body, |body| app.write_bodies.read(body, read)).await?;
    app.responses.check_overdraft()?;
    // A person's grant is chosen by the documents, so it doesn't say which scope was meant.
    load.has_one_scope =
        matches!(&caller, Caller::Key(key) if key.grant.scopes.as_ref().is_some_and(|it| it.len() == 1));
    let touched = || load.records.iter().map(|it| (it.document().id.clone(), it.document())).unzip();
    let caller = caller.for_documents(&app, &name, touched).await?;
    if manner.takes_new_model && caller.confinement().is_some() {
        let message =
            "new_model: it concerns the whole collection, so it needs a key without scopes or a filter";
        return Err(Error::new(ErrorCode::Forbidden, message).into());
    }
    let destination = Destination::confirm(&app, &caller, &user, Dated(&name, sent), key).await?;
    let writes = app.writes.clone();
    let task = async move {
        let _held = share;
        carry_out(&app, &caller, destination.target(), load, manner, permit).await
    };
    let loaded = joined(writes.spawn(inherit(timed(Phase::Write, task)).in_current_span())).await?;
    Ok(with_audited_snapshot(name, loaded.snapshot, json(&response(loaded))))
}

/// Returns the load, its manner and its idempotency key.
fn read(json: &[u8]) -> Result<(Load, Manner, Option<String>)> {
    let LoadRequest {
        documents,
        columns,
        replace,
        overrides,
        moves,
        bring_back,
        mail,
        embed,
        reembed,
        new_model,
        dry_run,
        idempotency_key,
    } = parse(json)?;
    check_label("idempotency_key", idempotency_key.as_deref())?;
    if new_model && !reembed {
        return Err(Error::invalid("new_model: it needs `reembed`"));
    }
    let record = |body: DocumentBody| {
        let has_text = body.text.is_some();
        Record::new(body.into(), has_text)
    };
    let load = Load {
        records: documents.into_iter().map(record).collect(),
        columns: columns.into_iter().collect(),
        replaces: replace,
        overrides: overrides.into_iter().collect(),
        moves,
        has_one_scope: false,
        brings_back_deleted: bring_back.contains(&Removal::Deleted),
        brings_back_purged: bring_back.contains(&Removal::Purged),
        brings_back_untraceable: bring_back.contains(&Removal::Untraceable),
        mail: mail.map(|messages| messages.into_iter().map(|(id, it)| (id, it.into())).collect()),
        embeds: embed.unwrap_or(true),
        reembeds: reembed,
        takes_new_model: new_model,
    };
    Ok((load, Manner { is_dry_run: dry_run, takes_new_model: new_model }, idempotency_key))
}

async fn carry_out(
    app: &App,
    caller: &Grantee,
    target: WriteTarget<'_>,
    load: Load,
    Manner { is_dry_run, takes_new_model }: Manner,
    mut permit: Option<Permit>,
) -> Result<Loaded> {
    let replaces = load.replaces;
    let mut loader = Loader::new(&app.node, target, load).await?;
    if is_dry_run {
        return loader.plan().await?.into_answer();
    }
    let mut vectors = VectorSupply::new(&app.models, &app.node, takes_new_model);
    loop {
        let prepared = async {
            let mut plan = loader.plan().await?;
            if replaces && !loader.reembeds() {
                app.models
                    .check_overlay(&app.node, loader.collection(), caller.confinement().is_none())
                    .await?;
            }
            if loader.embeds() {
                // Other writes must not wait for the model.
                drop(permit.take());
                timed(Phase::Embed, vectors.complete(&mut plan, &loader)).await?;
            }
            Ok(plan)
        };
        let plan = match prepared.await {
            Ok(plan) => plan,
            Err(error) => return loader.first_answer_or(error).await,
        };
        // A key that was revoked meanwhile must not write, least of all over what was written after that.
        caller.confirm(app).await?;
        if let Some(loaded) = loader.commit(plan).await? {
            return Ok(loaded);
        }
    }
}

fn response(Loaded { snapshot, verdicts, overruled }: Loaded) -> LoadResponse {
    let overruled = overruled.into_iter().map(|(id, fields)| Difference { id, fields }).collect();
    let mut response = LoadResponse { snapshot, overruled, ..LoadResponse::default() };
    for (id, verdict) in verdicts {
        match verdict {
            LoadOutcome::Inserted => response.inserted.push(id),
            LoadOutcome::Replaced => response.replaced.push(id),
            LoadOutcome::Unchanged => response.unchanged.push(id),
            LoadOutcome::Different(fields) => response.different.push(Difference { id, fields }),
            LoadOutcome::Overruled => {}
            LoadOutcome::Deleted => response.deleted.push(id),
            LoadOutcome::Purged => response.purged.push(id),
            LoadOutcome::PurgedMail(reason, of) => {
                response.purged.push(id.clone());
                response.purged_copies.push(PurgedCopy { id, reason, of });
            }
            LoadOutcome::Pending => response.pending.push(id),
            LoadOutcome::Unembedded(reason) => response.unembedded.push(Unembedded { id, reason }),
        }
    }
    response
}
