//! Where requests meet the node's admission queue: before their bodies are read, so that a refusal is cheap.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use tideline_model::Result;
use tideline_scheduler::{Demand, Permit, Phase, timed};
use tokio::time::{sleep, timeout};

use crate::App;
use crate::body::discard;

/// A write keeps its place for this long while its body comes. A slow sender must not hold others up.
const MAX_SLOT_TIME_FOR_UPLOAD: Duration = Duration::from_secs(1);

impl App {
    /// Hands the body back unless a search would be refused at once. It waits for its place once it has
    /// been read, because its deadline and the name to cancel it by are in there.
    pub(crate) async fn shed_search(&self, body: Body) -> Result<Body> {
        let admission = &self.node.searcher.admission;
        let Err(refusal) = admission.shed() else { return Ok(body) };
        discard_whole(body).await;
        if let Some(pause) = admission.refusal_pause() {
            timed(Phase::Admission, sleep(pause)).await;
        }
        Err(refusal)
    }

    /// Waits for a place for a write, and then has `read` take its body. Meanwhile the body stays
    /// in the sender's memory. Hold the permit until the write has ended.
    pub(crate) async fn admit_write<T, F: Future<Output = Result<T>>>(
        &self,
        body: Body,
        read: impl FnOnce(Body) -> F,
    ) -> Result<(T, Option<Permit>)> {
        let demand = Demand::Write { bytes: body.size_hint().lower() };
        let mut permit = match self.node.searcher.admission.admit(demand).await {
            Ok(permit) => Some(permit),
            Err(refusal) => {
                discard_whole(body).await;
                return Err(refusal);
            }
        };
        let mut reading = std::pin::pin!(read(body));
        let read = match timeout(MAX_SLOT_TIME_FOR_UPLOAD, &mut reading).await {
            Ok(read) => read,
            Err(_) => {
                permit = None;
                reading.await
            }
        };
        Ok((read?, permit))
    }
}

async fn discard_whole(body: Body) {
    discard(&mut body.into_data_stream()).await;
}
