//! One text on its way to passages: which of its pieces have a vector, and which still wait for the model.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Digest, Document, Gist, Passage, Result, Schema};
use tideline_runtime::{Charge, Memory, Purpose};
use tokio::time::{Instant, sleep};

use super::run::{Embedded, Reading};
use super::splitter::Window;

/// A client that is still there sends its pending records again long before this.
const KEPT_FOR: Duration = Duration::from_secs(5 * 60);

pub struct Coverage {
    gist: Gist,
    /// Ranges of the gist.
    waiting: VecDeque<Range<usize>>,
    passages: Vec<Passage>,
    /// Why there is no passage, if it comes to that.
    reason: String,
    charges: Vec<Charge>,
}

impl Coverage {
    /// Splits the text, which is too much work for an async thread.
    pub fn begin(text: &str, window: Window, charge: Charge) -> Self {
        let gist = Gist::of(text, usize::MAX);
        let waiting = window.split(gist.text(), Passage::MAX_PER_DOCUMENT).unwrap_or_default().into();
        Self { gist, waiting, passages: Vec::new(), reason: too_long(), charges: vec![charge] }
    }

    pub fn waiting(&self) -> impl Iterator<Item = &str> {
        self.waiting.iter().map(|piece| &self.gist.text()[piece.clone()])
    }

    pub fn is_finished(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Takes as many of a call's answers as it has waiting pieces, even if one of them makes it give the text up.
    /// Those that it leaves are thus the next text's.
    pub fn accept(
        &mut self,
        answers: impl Iterator<Item = Embedded>,
        schema: &Schema,
        memory: &Memory,
    ) -> Result<()> {
        for answer in answers.take(self.waiting.len()) {
            if !self.is_finished() {
                self.accept_one(answer, schema, memory)?;
            }
        }
        Ok(())
    }

    /// Takes the answer for the first waiting piece. What the model didn't read of that becomes a piece too. That
    /// happens only in a call with one text, so no answer follows.
    fn accept_one(&mut self, embedded: Embedded, schema: &Schema, memory: &Memory) -> Result<()> {
        let Reading { vector, bytes } = match embedded {
            Ok(reading) if self.passages.len() < Passage::MAX_PER_DOCUMENT => reading,
            failed => {
                // With only some of its passages, the document would be missed and nobody would know.
                self.reason = failed.err().unwrap_or_else(too_long);
                (self.waiting, self.passages) = Default::default();
                return Ok(());
            }
        };
        self.charges.push(memory.reserve(size_of_val(&vector[..]) as u64, Purpose::Growth)?);
        let piece = self.waiting.pop_front().expect("a piece was sent");
        let unread = self.gist.text()[piece.start + bytes..piece.end].trim_start();
        if !unread.is_empty() {
            self.waiting.push_front(piece.end - unread.len()..piece.end);
        }
        let Range { start, end } = self.gist.origin(piece.start..piece.start + bytes);
        match scaled(vector, schema) {
            Ok(vector) => self.passages.push(Passage { start: start as u32, end: end as u32, vector }),
            // No search could find a piece in which the model sees nothing.
            Err(reason) => self.reason = reason,
        }
        Ok(())
    }

    pub fn vector_bytes(&self) -> usize {
        self.passages.iter().map(|passage| size_of_val(&passage.vector[..])).sum()
    }

    /// Gives the document its passages, or says why there are none. A text that needs only one gets a plain vector.
    pub fn give_to(&self, document: &mut Document) -> Result<(), String> {
        assert!(self.is_finished(), "every piece has been embedded");
        match &self.passages[..] {
            [] => return Err(self.reason.clone()),
            [only] if only.span() == self.gist.origin(0..self.gist.text().len()) => {
                document.vector = Some(only.vector.clone())
            }
            passages => document.passages = passages.to_vec(),
        }
        Ok(())
    }
}

fn too_long() -> String {
    format!(
        "its text needs over {} passages; divide it, or load it without embedding",
        Passage::MAX_PER_DOCUMENT
    )
}

/// The vector as the collection stores it. Under `cosine` that can't be the zero vector.
fn scaled(vector: Vec<f32>, schema: &Schema) -> Result<Vec<f32>, String> {
    let document = Document { id: "any".into(), vector: Some(vector), ..Document::default() };
    let document = schema.validate_document(document).map_err(|error| format!("the model's {error}"))?;
    Ok(document.vector.expect("validation keeps a vector"))
}

/// The texts that requests had no time to finish. A long one may take a model minutes, so the request that brings
/// it again goes on from there. Losing one costs only that time.
#[derive(Default)]
pub struct Unfinished(Arc<Mutex<BTreeMap<Digest, (Instant, Coverage)>>>);

impl Unfinished {
    pub fn take(&self, key: &Digest) -> Option<Coverage> {
        self.0.lock().remove(key).map(|(_, coverage)| coverage)
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Keeps the coverage, unless another request has got as far with the same text.
    pub fn keep(&self, key: Digest, coverage: Coverage) {
        let mut kept = self.0.lock();
        if kept.get(&key).is_some_and(|(_, other)| other.waiting.len() <= coverage.waiting.len()) {
            return;
        }
        kept.insert(key, (Instant::now(), coverage));
        let kept = self.0.clone();
        tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            kept.lock().retain(|_, (since, _)| since.elapsed() < KEPT_FOR);
        });
    }
}
