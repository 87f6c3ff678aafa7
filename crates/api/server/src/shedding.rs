//! Load shedding. Requests meet the node's admission queue before their bodies are read, so that
//! refusing one is cheap.

use std::time::Duration;

use axum::body::{Body, HttpBody};
use tideline_model::Result;
use tideline_scheduler::{Demand, Permit, Phase, timed};
use tokio::time::{sleep, timeout};

use crate::App;
use crate::body::discard;

/// How long a write keeps its admission slot while its body arrives. After that it gives the slot
/// up, so that a slow sender can't block others.
const MAX_SLOT_TIME_FOR_UPLOAD: Duration = Duration::from_secs(1);

impl App {
    /// Refuses a search early if the node is overloaded, and otherwise returns its body. The search
    /// joins the admission queue only later, because its deadline and the id to cancel it by are in
    /// the body.
    pub(crate) async fn shed_search(&self, body: Body) -> Result<Body> {
        let admission = &self.node.searcher.admission;
        let Err(refusal) = admission.shed() else { return Ok(body) };
        discard(body).await;
        if let Some(pause) = admission.refusal_pause() {
            timed(Phase::Admission, sleep(pause)).await;
        }
        Err(refusal)
    }

    /// Waits until a write is admitted, and only then calls `read` on its body, which meanwhile
    /// stays in the sender's memory. Keep the permit until the write has ended.
    pub(crate) async fn admit_write<T, F: Future<Output = Result<T>>>(
        &self,
        body: Body,
        read: impl FnOnce(Body) -> F,
    ) -> Result<(T, Option<Permit>)> {
        let demand = Demand::Write { bytes: body.size_hint().lower() };
        let admission = &self.node.searcher.admission;
        if admission.waiting(demand) > 0
            && self.node.log.cluster_state().collections().any(|it| it.splitting_into().is_some())
        {
            admission.note_split();
        }
        let mut permit = match admission.admit(demand).await {
            Ok(permit) => Some(permit),
            Err(refusal) => {
                discard(body).await;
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
