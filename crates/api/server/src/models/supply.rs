//! Gives vectors or passages to the documents that a load is about to write.
//!
//! A model may need minutes for a batch, and a client waits only seconds. So one request embeds for a limited time
//! and writes what it has by then, and the client sends the rest again. See journal/embedding-in-the-load.md.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tideline_api::{EmbedRequest, TextRole};
use tideline_model::{Digest, Result, Schema};
use tideline_node::{LoadOutcome, LoadPlan, Loader, Node, lacks_vector};
use tideline_runtime::{Charge, Env, Purpose};
use tideline_state::ModelSketch;
use tokio::time::{Instant, sleep_until};

use super::coverage::Coverage;
use super::endpoint::{Fault, ModelEndpoint, Pause};
use super::run::{Embedded, Run};
use super::sameness::{self, require_same};
use super::splitter::Window;
use super::{EmbeddingModels, checked};

/// No further call is begun after this time. With a call's own 20 s, that is within the 40 s that clients wait.
const TIME_FOR_A_REQUEST: Duration = Duration::from_secs(10);
/// Nor is one begun once the vectors have this size, since a body of short texts doesn't bound it.
const MAX_VECTOR_BYTES: usize = 8 << 20;
/// No further document is written once those before it have been given vectors of this size.
const MAX_GIVEN_BYTES: usize = 4 * MAX_VECTOR_BYTES;
/// A load waits for an endpoint that asks for pauses, unless they add up to more than this.
const LONGEST_WAIT: Duration = Duration::from_secs(10 * 60);

/// The vectors of one request, which may need several plans.
pub struct VectorSupply<'a> {
    models: &'a EmbeddingModels,
    node: &'a Node,
    env: &'a Env,
    /// Whether another model than the collection's is refused, or taken.
    purpose: sameness::Purpose,
    /// That of the model, from before the first vector was asked for.
    sketch: Option<ModelSketch>,
    /// It is set at the first call, so that a slow plan can't use up the time.
    deadline: Option<Instant>,
    /// By [`key_of`] the text, so that equal texts are embedded once.
    embedded: BTreeMap<Digest, Coverage>,
    vector_bytes: usize,
    /// The memory of the vectors in the last plan.
    given: Option<Charge>,
}

impl<'a> VectorSupply<'a> {
    pub fn new(models: &'a EmbeddingModels, node: &'a Node, takes_new_model: bool) -> Self {
        Self {
            models,
            node,
            env: &node.env,
            purpose: if takes_new_model { sameness::Purpose::Renew } else { sameness::Purpose::Write },
            sketch: None,
            deadline: None,
            embedded: BTreeMap::new(),
            vector_bytes: 0,
            given: None,
        }
    }

    /// Afterwards every document of the plan that has a text is embedded. The others have been taken out.
    pub async fn complete(&mut self, plan: &mut LoadPlan, loader: &Loader<'_>) -> Result<()> {
        let (schema, mut wanted) = (loader.schema(), BTreeMap::new());
        let (mut missing, mut seen) = (Vec::new(), BTreeSet::new());
        for document in plan.documents().filter(|document| lacks_vector(document)) {
            tokio::task::coop::consume_budget().await;
            let digest = key_of(&document.text, schema);
            if !self.embedded.contains_key(&digest) && seen.insert(digest) {
                missing.push((digest, document.text.as_str()));
            }
            wanted.insert(document.id.clone(), digest);
        }
        if !missing.is_empty() {
            self.embed(&missing, schema).await?;
            self.require_same_model(loader).await?;
        }
        // Each copy of a text gets a copy of its vectors, so these are bounded too.
        let mut given_bytes = 0;
        plan.revise(|document| match self.embedded.get(wanted.get(&document.id)?) {
            Some(coverage) if given_bytes < MAX_GIVEN_BYTES => {
                given_bytes += coverage.vector_bytes();
                coverage.give_to(document).err().map(LoadOutcome::Unembedded)
            }
            _ => Some(LoadOutcome::Pending),
        });
        self.given = Some(self.env.memory.reserve(given_bytes as u64, Purpose::Growth)?);
        Ok(())
    }

    /// The model is asked after its work, so that a change during that shows too.
    async fn require_same_model(&self, loader: &Loader<'_>) -> Result<()> {
        let Some(earlier) = &self.sketch else { return Ok(()) };
        let (endpoint, probes) = self.models.endpoint(loader.schema())?;
        let sketch = probes.sketch(endpoint).await.unwrap_or_else(|_| earlier.clone());
        require_same(self.node, loader.collection(), &sketch, self.purpose)
            .await
            .inspect_err(|_| self.models.unfinished.clear())
    }

    /// Embeds texts in order until a limit is reached. A failure is left for the next request to meet, if this one
    /// has vectors that would be lost with it.
    async fn embed(&mut self, texts: &[(Digest, &str)], schema: &Schema) -> Result<()> {
        let mut begun = VecDeque::new();
        let outcome = self.advance(&mut begun, texts.iter(), schema).await;
        // Pieces are sent in order, so only the first of the texts can have gained any vectors.
        if let Some((key, coverage)) = begun.pop_front() {
            self.models.unfinished.keep(key, coverage);
        }
        outcome
    }

    async fn advance(
        &mut self,
        begun: &mut VecDeque<(Digest, Coverage)>,
        mut rest: std::slice::Iter<'_, (Digest, &str)>,
        schema: &Schema,
    ) -> Result<()> {
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + TIME_FOR_A_REQUEST);
        let (endpoint, probes) = self.models.endpoint(schema)?;
        let mut run = Run::new(endpoint, TextRole::Document, 1);
        while Instant::now() < deadline && self.vector_bytes < MAX_VECTOR_BYTES {
            let pieces = next_pieces(begun);
            if pieces.len() < EmbedRequest::MAX_TEXTS
                && let Some(&(key, text)) = rest.next()
            {
                match self.begin(&key, text, &endpoint.settings).await? {
                    coverage if coverage.is_finished() => _ = self.embedded.insert(key, coverage),
                    coverage => begun.push_back((key, coverage)),
                }
                continue;
            }
            if pieces.is_empty() {
                break;
            }
            let outcome = match self.sketch {
                Some(_) => run.embed_next(&pieces).await,
                None => {
                    probes.recent_sketch(endpoint).await.map(|it| self.sketch = Some(it)).map(|()| Vec::new())
                }
            };
            match outcome {
                Err(Fault::Paused(Pause { since, until, .. })) if until - since <= LONGEST_WAIT => {
                    sleep_until(until.min(deadline)).await
                }
                Err(_) if !self.embedded.is_empty() => break,
                outcome => self.hand_out(checked(outcome, schema)?, begun, schema)?,
            }
        }
        Ok(())
    }

    async fn begin(&self, key: &Digest, text: &str, model: &ModelEndpoint) -> Result<Coverage> {
        if let Some(coverage) = self.models.unfinished.take(key) {
            return Ok(coverage);
        }
        let window = Window::new(model.max_tokens, model.max_characters, &model.document_prefix);
        let bytes = text.len() as u64;
        // Another thread gets a copy of the text, and the coverage then keeps its gist.
        let _for_copy = self.env.memory.reserve(bytes, Purpose::Growth)?;
        let (charge, text) = (self.env.memory.reserve(bytes, Purpose::Growth)?, text.to_owned());
        Ok(self.env.compute(bytes, move || Coverage::begin(&text, window, charge)).await)
    }

    /// Gives the answers of one call to the texts whose pieces they are for.
    fn hand_out(
        &mut self,
        answers: Vec<Embedded>,
        begun: &mut VecDeque<(Digest, Coverage)>,
        schema: &Schema,
    ) -> Result<()> {
        self.vector_bytes += answers.iter().flatten().map(|it| size_of_val(&it.vector[..])).sum::<usize>();
        let mut answers = answers.into_iter();
        while answers.len() > 0 {
            begun.front_mut().expect("a piece was sent").1.accept(&mut answers, schema, &self.env.memory)?;
            self.embedded.extend(begun.pop_front_if(|(_, coverage)| coverage.is_finished()));
        }
        Ok(())
    }
}

/// As many of the waiting pieces as one call may have.
fn next_pieces(begun: &VecDeque<(Digest, Coverage)>) -> Vec<&str> {
    begun.iter().flat_map(|(_, coverage)| coverage.waiting()).take(EmbedRequest::MAX_TEXTS).collect()
}

/// Equal keys stand for equal passages. The metric counts because it decides whether vectors are scaled.
fn key_of(text: &str, schema: &Schema) -> Digest {
    let model = schema.model.as_deref().unwrap_or_default();
    Digest::of_fields([model.as_bytes(), &[schema.metric as u8], text.as_bytes()])
}
