//! Sends many small writes to one node at the same moment, so that they are committed as a group.
//! Some are deliberately invalid, because each write must get its own number or error whatever
//! happens to the others in its group.

use futures::future::join_all;
use tideline_corpus::SeededRng;
use tideline_model::{Change, DocId, Document, ErrorCode, Patch, Value};

use super::actions::VirtualUser;

const WRITES_OF_A_BURST: usize = 24;

impl VirtualUser<'_> {
    /// Sends one burst. A first write creates the document that the burst's writes then compete
    /// for.
    pub async fn write_in_burst(&mut self) -> Option<()> {
        self.send(self.collection.with_marker(vec![self.new_version(&self.label)], &self.label)).await?;
        let node = self.node();
        let members = (0..WRITES_OF_A_BURST).map(|member| {
            let rng = SeededRng::new(&[self.rng.next_u64()]);
            let label = format!("{}-{member}", self.label);
            VirtualUser { caller: self.caller, collection: self.collection, rng, label }
        });
        let members: Vec<_> = members.collect();
        join_all(members.into_iter().map(|member| member.join_burst(node, &self.label))).await;
        self.fetch_newest(contended(&self.label)).await;
        self.search(None, None).await;
        Some(())
    }

    async fn join_burst(mut self, node: usize, burst: &str) {
        let caller = self.caller;
        let collection = self.collection;
        let patch = |id| Change::Patch(Patch::new(id, collection.adversary.lock().edit()));
        let (changes, expected_error) = match self.rng.below(100) {
            0..25 => (Vec::new(), None),
            25..65 => (vec![patch(contended(burst))], None),
            65..72 => (vec![self.new_version(burst)], None),
            72..75 => (vec![Change::Delete(contended(burst))], None),
            75..80 => (vec![patch("never-written".into())], Some(ErrorCode::NotFound)),
            80..85 => (vec![with_unknown_attribute()], Some(ErrorCode::InvalidRequest)),
            85..92 => {
                let under_used_key = collection.keyed(vec![marker(&self.label)], burst);
                caller.call_expecting_error(node, under_used_key, ErrorCode::Conflict).await;
                return;
            }
            _ => {
                // Two attempts at the same write end up in one group, and must get the same
                // number.
                let request = collection.with_marker(Vec::new(), &self.label);
                let mut twin = VirtualUser {
                    rng: SeededRng::new(&[self.rng.next_u64()]),
                    label: self.label.clone(),
                    ..self
                };
                tokio::join!(twin.send_first_to(node, request.clone()), self.send_first_to(node, request));
                return;
            }
        };
        let request = collection.with_marker(changes, &self.label);
        if let Some(code) = expected_error {
            caller.call_expecting_error(node, request, code).await;
        } else if self.send_first_to(node, request).await.is_some() && self.rng.percent(30) {
            self.fetch_newest(contended(burst)).await;
        }
    }

    fn new_version(&self, burst: &str) -> Change {
        Change::Upsert(Document { id: contended(burst), text: self.label.clone(), ..Document::default() })
    }
}

/// A marker document, named after a write's idempotency key. Nothing ever overwrites it, so a lost
/// write stays detectable for ever, and so does a refused write that took effect.
pub fn marker(key: &str) -> Change {
    Change::Upsert(Document { id: key.into(), ..Document::default() })
}

fn contended(burst: &str) -> DocId {
    format!("{burst}-contended").into()
}

fn with_unknown_attribute() -> Change {
    let attributes = [("unknown".to_owned(), Value::Boolean(true))].into();
    Change::Upsert(Document { id: "never-written".into(), attributes, ..Document::default() })
}
