//! Embeds a list of texts with as many calls as that takes.
//!
//! If the endpoint refuses a call, the call is split. If it refuses one text, a document's is cut shorter. Only a text
//! that it refuses however short, or a query, is given up, and only while it takes another. See journal/embedding-in-the-load.md.

use std::time::Duration;

use tideline_api::{EmbedRequest, TextRole};
use tokio::time::Instant;

use super::endpoint::{Endpoint, Fault};

/// A transformer on one core takes a fifth of a second for a text, and several loads are embedded at
/// once. Calls of a fixed size would then pass the timeout, and each retry would add to the queue.
/// Short calls also let searches by meaning through during an import.
const WANTED_CALL_TIME: Duration = Duration::from_secs(2);
/// Every model has room for this many characters, so a text of this length is refused for another reason.
const SHORTEST_CUT_CHARACTERS: usize = 100;
/// An endpoint that refuses this text refuses all.
const HARMLESS_TEXT: &str = "hello";

/// A text's vector, or why the model has none for it.
pub type Embedded = Result<Reading, String>;

pub struct Reading {
    pub vector: Vec<f32>,
    /// How much of the text it is of. That is all, unless the text had to be cut.
    pub bytes: usize,
}

pub struct Run<'a> {
    endpoint: &'a Endpoint,
    role: TextRole,
    call_size: usize,
}

impl<'a> Run<'a> {
    pub fn new(endpoint: &'a Endpoint, role: TextRole, first_call_size: usize) -> Self {
        Self { endpoint, role, call_size: first_call_size }
    }

    /// Embeds the first of the texts, and as many more as fit into the same call.
    pub async fn embed_next(&mut self, texts: &[&str]) -> Result<Vec<Embedded>, Fault> {
        let mut inputs = Vec::from_iter(texts.iter().take(self.call_size).map(|&text| text.to_owned()));
        while inputs.len() > 1 {
            let began = Instant::now();
            match self.endpoint.call(&inputs, self.role).await {
                Err(Fault::Refused { .. }) => inputs.truncate(inputs.len() / 2),
                vectors => {
                    self.call_size = next_call_size(inputs.len(), began.elapsed());
                    let whole = |(vector, text): (_, &String)| Ok(Reading { vector, bytes: text.len() });
                    return Ok(vectors?.into_iter().zip(&inputs).map(whole).collect());
                }
            }
        }
        let began = Instant::now();
        let embedded = self.embed_alone(inputs.pop().expect("there is a text")).await?;
        self.call_size = next_call_size(1, began.elapsed());
        Ok(vec![embedded])
    }

    async fn embed_alone(&self, mut text: String) -> Result<Embedded, Fault> {
        let mut is_second_try = false;
        loop {
            let (reason, may_be_chance) =
                match self.endpoint.call(std::slice::from_ref(&text), self.role).await {
                    Err(Fault::Refused { reason, may_be_chance }) => (reason, may_be_chance),
                    vectors => return Ok(Ok(Reading { vector: vectors?.swap_remove(0), bytes: text.len() })),
                };
            // If this fails too, the text is not to blame.
            self.endpoint.call(&[HARMLESS_TEXT.to_owned()], self.role).await?;
            is_second_try = may_be_chance && !is_second_try;
            if is_second_try {
                continue;
            }
            let length = text.chars().count();
            let is_query = matches!(self.role, TextRole::Query);
            if is_query && may_be_chance {
                return Err(Fault::Refused { reason, may_be_chance });
            } else if is_query || length <= SHORTEST_CUT_CHARACTERS {
                return Ok(Err(reason));
            }
            text = text.chars().take(SHORTEST_CUT_CHARACTERS.max(length * 2 / 3)).collect();
        }
    }
}

/// As many texts as would have taken the wanted time, but at most twice as many as in the last call.
fn next_call_size(last_size: usize, took: Duration) -> usize {
    let fitting = last_size as f64 * WANTED_CALL_TIME.div_duration_f64(took);
    (fitting as usize).clamp(1, EmbedRequest::MAX_TEXTS.min(2 * last_size))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settled_size(time_per_text: Duration) -> usize {
        (0..10).fold(1, |size, _| next_call_size(size, time_per_text * size as u32))
    }

    #[test]
    fn calls_grow_only_as_far_as_the_model_keeps_up() {
        assert_eq!(settled_size(Duration::ZERO), EmbedRequest::MAX_TEXTS);
        assert_eq!(settled_size(Duration::from_millis(450)), 4);
        assert_eq!(settled_size(Duration::from_secs(5)), 1);
        assert_eq!(next_call_size(32, Duration::from_secs(16)), 4);
    }
}
