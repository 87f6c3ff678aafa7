//! Refuses the vectors of an endpoint whose model is no longer the one that a collection's vectors came from.
//!
//! The endpoint is asked for one fixed sentence beside each use, since nothing else says that it has changed. See
//! journal/a-changed-model.md.

use std::time::Duration;

use futures::FutureExt;
use tideline_api::TextRole;
use tideline_model::{Error, ErrorCode, Result, Snapshot, Version};
use tideline_node::Node;
use tideline_state::{Collection, Command, ModelSketch};
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::endpoint::{Endpoint, Fault};

/// If the sentence's own call fails, as under a limit on calls, an answer of this age stands in.
const STANDS_IN_FOR: Duration = Duration::from_secs(60);
/// A request's own call goes this far ahead, so that under such a limit it is not the one that is refused.
const HEAD_START: Duration = Duration::from_millis(10);
/// If no answer can stand in, the sentence is sent again after each of these pauses.
const PAUSES: [Duration; 2] = [Duration::from_millis(150), Duration::from_millis(1100)];

/// The last calls for the sentence. Requests that wait for one share the next.
#[derive(Default)]
pub struct Probes(Mutex<Last>);

#[derive(Default)]
struct Last {
    /// With the time at which its call began.
    answer: Option<(Instant, ModelSketch)>,
    /// With the time at which its call ended.
    fault: Option<(Instant, Fault)>,
}

/// What a use of the model does about a collection's sketch, besides comparing it.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// It notes the first sketch, if the collection has had a write.
    Ask,
    /// It notes the first sketch.
    Write,
    /// It makes the present model the collection's.
    Renew,
}

impl Probes {
    /// The model's sketch by a call that begins after this one does.
    pub async fn sketch(&self, endpoint: &Endpoint) -> Result<ModelSketch, Fault> {
        let asked = Instant::now();
        let mut last = self.0.lock().await;
        let has_failed = last.fault.as_ref().is_some_and(|it| it.0 > asked);
        if !has_failed && last.answer.as_ref().is_none_or(|it| it.0 <= asked) {
            let began = Instant::now();
            match endpoint.call(&[ModelSketch::SENTENCE.to_owned()], TextRole::Document).await {
                Ok(vectors) => {
                    *last = Last { answer: Some((began, ModelSketch::of(&vectors[0]))), fault: None }
                }
                Err(fault) => last.fault = Some((Instant::now(), fault)),
            }
        }
        match (last.recent(), &last.fault) {
            (None, Some((_, fault))) => Err(fault.clone()),
            _ => Ok(last.answer.clone().expect("a call has been made").1),
        }
    }

    /// Asks for the sketch while a request's own `call` is under way.
    pub async fn beside<T: Clone>(
        &self,
        endpoint: &Endpoint,
        call: impl Future<Output = Result<T>>,
    ) -> Result<(T, Result<ModelSketch, Fault>)> {
        let call = call.shared();
        timeout(HEAD_START, call.clone()).await.ok().transpose()?;
        let (answer, mut sketch) = tokio::try_join!(call, self.sketch(endpoint).map(Ok))?;
        for pause in PAUSES {
            if matches!(sketch, Err(Fault::Unavailable(_) | Fault::Paused(_))) {
                sleep(pause).await;
                sketch = self.sketch(endpoint).await;
            }
        }
        Ok((answer, sketch))
    }

    /// One that can stand in. It makes a call only if there is none.
    pub async fn recent_sketch(&self, endpoint: &Endpoint) -> Result<ModelSketch, Fault> {
        let recent = self.0.lock().await.recent();
        match recent {
            Some(sketch) => Ok(sketch),
            None => self.sketch(endpoint).await,
        }
    }
}

impl Last {
    fn recent(&self) -> Option<ModelSketch> {
        self.answer.clone().filter(|it| it.0.elapsed() < STANDS_IN_FOR).map(|it| it.1)
    }
}

/// Fails with `conflict` unless the collection's vectors came from the model that has this sketch, as far as is known.
pub async fn require_same(
    node: &Node,
    collection: &Collection,
    sketch: &ModelSketch,
    purpose: Purpose,
) -> Result<()> {
    let (id, cluster_state) = (collection.id, node.log.cluster_state());
    let current = cluster_state.collection_by_id(id)?;
    let (mut known, replaces) = (current.known_model().cloned(), current.model_sketch.clone());
    let differs = |known: &ModelSketch| !known.matches(sketch, collection.schema.metric);
    let is_wanted = match &known {
        None => purpose != Purpose::Ask || collection.last_write != Snapshot(id.0),
        Some(known) => purpose == Purpose::Renew && differs(known),
    };
    if is_wanted && cluster_state.version() >= Version::V8 {
        node.log.commit(Command::NoteModel { collection: id, sketch: sketch.clone(), replaces }).await??;
        known = node.log.read_index().await?.collection_by_id(id)?.known_model().cloned();
    }
    if !known.as_ref().is_some_and(differs) {
        return Ok(());
    }
    let (model, name) = (collection.schema.model.as_deref().unwrap_or_default(), &collection.name);
    let message = format!(
        "model {model:?} no longer gives the vectors that {name} has, so its endpoint has another model or \
         `document_prefix`. Put the old one back, or embed all documents anew with `reembed` and `new_model`, \
         by a key without scopes or a filter"
    );
    Err(Error::new(ErrorCode::Conflict, message))
}
