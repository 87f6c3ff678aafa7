//! Gives vectors to the documents that a load is about to write.
//!
//! A model may need minutes for a batch, and a client waits only seconds. So one request embeds for a limited time
//! and writes what it has by then, and the client sends the rest again. See journal/embedding-in-the-load.md.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tideline_api::{EmbedRequest, TextRole};
use tideline_model::{Digest, Document, Result, Schema};
use tideline_node::{LoadPlan, Verdict, lacks_vector};
use tideline_runtime::{Charge, Memory, Purpose};
use tokio::time::{Instant, sleep_until};

use super::endpoint::{Fault, Pause};
use super::run::{Embedded, Run};
use super::{EmbeddingModels, checked};

/// No further call is begun after this time. With a call's own 20 s, that is within the 40 s that clients wait.
const TIME_FOR_A_REQUEST: Duration = Duration::from_secs(10);
/// Nor is one begun once the vectors have this size, since a body of short texts doesn't bound it.
const MAX_VECTOR_BYTES: usize = 8 << 20;
/// A load waits for an endpoint that asks for pauses, unless they add up to more than this.
const LONGEST_WAIT: Duration = Duration::from_secs(10 * 60);

/// The vectors of one request, which may need several plans.
pub struct VectorSupply<'a> {
    models: &'a EmbeddingModels,
    memory: &'a Memory,
    /// It is set at the first call, so that a slow plan can't use up the time.
    deadline: Option<Instant>,
    /// By the digest of the text, so that equal texts are embedded once.
    embedded: BTreeMap<Digest, Embedded>,
    charges: Vec<Charge>,
}

impl<'a> VectorSupply<'a> {
    pub fn new(models: &'a EmbeddingModels, memory: &'a Memory) -> Self {
        Self { models, memory, deadline: None, embedded: BTreeMap::new(), charges: Vec::new() }
    }

    /// Afterwards every document of the plan that has a text has a vector. The others have been taken out.
    pub async fn complete(&mut self, plan: &mut LoadPlan, schema: &Schema) -> Result<()> {
        let mut wanted = BTreeMap::new();
        let (mut missing, mut seen) = (Vec::new(), BTreeSet::new());
        for document in plan.documents().filter(|document| lacks_vector(document)) {
            tokio::task::coop::consume_budget().await;
            let digest = Digest::of(document.text.as_bytes());
            if !self.embedded.contains_key(&digest) && seen.insert(digest) {
                missing.push((digest, document.text.as_str()));
            }
            wanted.insert(document.id.clone(), digest);
        }
        if !missing.is_empty() {
            self.embed(&missing, schema).await?;
        }
        plan.revise(|document| match self.embedded.get(wanted.get(&document.id)?) {
            Some(Ok(vector)) => {
                document.vector = Some(vector.clone());
                None
            }
            Some(Err(reason)) => Some(Verdict::Unembedded(reason.clone())),
            None => Some(Verdict::Pending),
        });
        Ok(())
    }

    /// Embeds texts in order until a limit is reached. A failure is left for the next request to meet, if this one
    /// has vectors that would be lost with it.
    async fn embed(&mut self, mut rest: &[(Digest, &str)], schema: &Schema) -> Result<()> {
        let deadline = *self.deadline.get_or_insert_with(|| Instant::now() + TIME_FOR_A_REQUEST);
        let vector_bytes = schema.dimensions.unwrap_or(0) as usize * size_of::<f32>();
        let mut run = Run::new(self.models.endpoint(schema)?, TextRole::Document, 1);
        while !rest.is_empty()
            && Instant::now() < deadline
            && self.embedded.len() * vector_bytes < MAX_VECTOR_BYTES
        {
            let texts = Vec::from_iter(rest.iter().take(EmbedRequest::MAX_TEXTS).map(|(_, text)| *text));
            let embedded = match run.embed_next(&texts).await {
                Err(Fault::Paused(Pause { since, until, .. })) if until - since <= LONGEST_WAIT => {
                    sleep_until(until.min(deadline)).await;
                    continue;
                }
                Err(_) if !self.embedded.is_empty() => break,
                outcome => checked(outcome, schema)?,
            };
            // Each vector is held here, and in the plan.
            self.charges
                .push(self.memory.reserve((2 * embedded.len() * vector_bytes) as u64, Purpose::Growth)?);
            let (done, later) = rest.split_at(embedded.len());
            let scaled = embedded.into_iter().map(|embedded| scaled(embedded?, schema));
            self.embedded.extend(done.iter().map(|(digest, _)| *digest).zip(scaled));
            rest = later;
        }
        Ok(())
    }
}

/// The vector as the collection stores it. Under `cosine` that can't be the zero vector.
fn scaled(vector: Vec<f32>, schema: &Schema) -> Embedded {
    let document = Document { id: "any".into(), vector: Some(vector), ..Document::default() };
    let document = schema.validate_document(document).map_err(|error| format!("the model's {error}"))?;
    Ok(document.vector.expect("validation keeps a vector"))
}
