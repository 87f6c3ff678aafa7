//! Estimates what a search takes once it is parsed, by reading its JSON without keeping any of it.
//!
//! The length of a body says little. A value of two bytes takes 32 in each copy of its list, and a
//! `match` up to 40 times its length, but a long id takes hardly more than it does in JSON.

use std::fmt;

use serde::Serialize;
use serde::de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor};
use tideline_model::{Error, ErrorCode, Held, Result, Value};
use tideline_runtime::Memory;

/// What a string that is split into words takes for each of its bytes.
const TEXT_FACTOR: usize = 40;
/// Any other string is held in the body, the request, the filter, the receipt and the answer.
const STRING_COPIES: usize = 5;
/// A value of a list is held in the request and in the filter, and a list has room to grow.
const VALUE_BYTES: usize = 96;
/// A vector's component is an f32 in the request, the search and its task, and has up to 22 bytes in the receipt.
const COMPONENT_BYTES: usize = 40;
/// An object is a node of a map in the request, and a clause in each copy of the filter.
const OBJECT_BYTES: usize = 1024;
/// No request takes more than this for each byte of its JSON.
const MOST_FACTOR: usize = 256;
const REST_OF_RECEIPT_BYTES: usize = 64 << 10;
/// A body that is estimated to need no more than this is never refused as `memory_full`. It may be
/// a delete, which is how a user frees memory.
pub const SMALL_SHARE_BYTES: usize = 4 << 20;
/// A large search is copied as it grows, and the allocator keeps the old copies for a while.
pub const COPIES: usize = 3;

#[derive(Default)]
struct Weight {
    /// The memory for what is parsed.
    parsed: usize,
    /// What the search then reserves at least, to send its values to the shards. A search for which that could
    /// never be found must not be told to try again.
    sent: usize,
}

/// Reserves the memory for all that is made of a body, or fails before any of it is taken.
pub fn reserve_for_parsing(json: &[u8], memory: &Memory) -> Result<Held> {
    let Weight { parsed, sent } = weigh(json, Place::Outside);
    let bytes = json.len() + parsed;
    check_could_fit("body: it", bytes + sent, memory)?;
    memory.room_for_searches().hold(bytes)
}

/// Refuses a request that this node could answer and never rerun. Its JSON had at most `json_bytes`.
pub fn check_could_rerun(request: &impl Serialize, json_bytes: usize, memory: &Memory) -> Result<()> {
    if (MOST_FACTOR * json_bytes) as u64 <= memory.most_for_searches() {
        return Ok(());
    }
    let json = serde_json::to_string(request).expect("a request has only strings for keys");
    // Many libraries escape all that isn't ASCII.
    let escaped =
        |it: char| if it.is_ascii() { 1 + usize::from(matches!(it, '"' | '\\')) } else { 6 * it.len_utf16() };
    let body = json.chars().map(escaped).sum::<usize>() + REST_OF_RECEIPT_BYTES;
    let Weight { parsed, sent } = weigh(json.as_bytes(), Place::InRequest);
    let subject = "body: the rerun of its receipt";
    // The request is taken out of the body while the allocator still has the old copies of that.
    if COPIES * body + 2 * json.len() > COPIES * most_body_bytes(memory) {
        return Err(Error::new(
            ErrorCode::TooLarge,
            format!("{subject} would take more memory than this node has"),
        ));
    }
    check_could_fit(subject, body + 2 * json.len() + parsed + sent, memory)
}

/// The longest body of a search that an empty node could hold.
pub fn most_body_bytes(memory: &Memory) -> usize {
    SMALL_SHARE_BYTES.max(memory.most_for_clients() as usize / COPIES)
}

/// What not even an empty node could hold must not be told to try again.
pub fn check_could_fit(subject: &str, bytes: usize, memory: &Memory) -> Result<()> {
    if bytes as u64 <= memory.most_for_searches() {
        return Ok(());
    }
    let mib = bytes >> 20;
    let message = format!(
        "{subject} would take about {mib} MiB of memory, which is more than this node has for searches"
    );
    Err(Error::new(ErrorCode::TooLarge, message))
}

/// Malformed JSON is weighed as far as it can be read, which is as far as it will be parsed.
fn weigh(json: &[u8], place: Place) -> Weight {
    let mut weight = Weight::default();
    _ = Scales { weight: &mut weight, place }.deserialize(&mut serde_json::Deserializer::from_slice(json));
    weight
}

/// Where a value stands in a body, which decides what is made of its strings.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// Its strings may be split into words.
    Outside,
    /// It belongs to a clause that compares strings as they are.
    InClause,
    /// It is a vector, whose string is base64.
    InVector,
    /// It is a receipt's request, which is a string of JSON.
    Request,
    /// Like `Outside`, but within such a request. That holds no other, so the depth is bounded.
    InRequest,
}

struct Scales<'a> {
    weight: &'a mut Weight,
    place: Place,
}

impl Scales<'_> {
    fn add<E>(self, bytes: usize) -> Result<(), E> {
        self.weight.parsed +=
            bytes + if self.place == Place::InVector { COMPONENT_BYTES } else { VALUE_BYTES };
        if self.place == Place::InClause {
            self.weight.sent += size_of::<Value>();
        }
        Ok(())
    }
}

impl<'de> DeserializeSeed<'de> for Scales<'_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Scales<'_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("any JSON")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        self.add(0)
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        self.add(0)
    }

    fn visit_i64<E>(self, _: i64) -> Result<(), E> {
        self.add(0)
    }

    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        self.add(0)
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        self.add(0)
    }

    fn visit_str<E>(self, text: &str) -> Result<(), E> {
        let bytes = match self.place {
            Place::Outside | Place::InRequest => TEXT_FACTOR * text.len(),
            Place::InClause | Place::InVector => STRING_COPIES * text.len(),
            Place::Request => {
                let Weight { parsed, sent } = weigh(text.as_bytes(), Place::InRequest);
                self.weight.sent += sent;
                2 * text.len() + parsed
            }
        };
        self.add(bytes)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<(), A::Error> {
        while list.next_element_seed(Scales { weight: self.weight, place: self.place })?.is_some() {}
        self.add(0)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        self.weight.parsed += OBJECT_BYTES;
        while let Some(key) = map.next_key::<String>()? {
            self.weight.parsed += VALUE_BYTES + STRING_COPIES * key.len();
            let place = match key.as_str() {
                _ if matches!(self.place, Place::InClause | Place::InVector) => Place::InClause,
                "vector" => Place::InVector,
                "in" | "eq" | "range" | "like" | "after" => Place::InClause,
                _ if self.place == Place::InRequest => Place::InRequest,
                "request" => Place::Request,
                _ => Place::Outside,
            };
            map.next_value_seed(Scales { weight: self.weight, place })?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use serde_json::{Value, json};
    use tideline_scheduler::Scheduler;

    use super::*;
    use crate::body::BodyMemory;

    /// The refusal that a node of 64 MiB gives for the body, which must come before it is parsed.
    async fn refusal(body: &Value, used_mib: u64) -> Option<ErrorCode> {
        let memory = Memory::new(64 << 20);
        let _used = memory.charge(used_mib << 20);
        let bodies = BodyMemory::for_searches_and_settings(&memory, Scheduler::new(1));
        let parse = |_: &[u8]| Err::<(), _>(Error::invalid("it was parsed"));
        let error = bodies.read(Body::from(body.to_string()), parse).await.err()?;
        Some(error.code).filter(|&code| code != ErrorCode::InvalidRequest)
    }

    #[tokio::test]
    async fn a_search_that_would_not_fit_in_memory_is_refused_before_it_is_parsed() {
        let numbers = json!({"filter": {"in": {"n": Vec::from_iter(0..700_000)}}});
        let words = json!({"filter": {"match": "a OR ".repeat(400_000)}});
        for search in [numbers, words] {
            assert_eq!(refusal(&search, 0).await, Some(ErrorCode::TooLarge));
            let rerun = json!({"receipt": {"request": search.to_string()}});
            assert_eq!(refusal(&rerun, 0).await, Some(ErrorCode::TooLarge));
        }
    }

    #[tokio::test]
    async fn a_search_that_could_be_parsed_but_never_sent_to_its_shards_is_too_large() {
        let search = json!({"filter": {"in": {"n": vec![0; 500_000]}}});
        for body in [json!({"receipt": {"request": search.to_string()}}), search] {
            assert_eq!(refusal(&body, 0).await, Some(ErrorCode::TooLarge));
        }
    }

    #[tokio::test]
    async fn a_long_list_of_ids_and_its_receipt_are_taken_while_there_is_room() {
        let search =
            json!({"filter": {"in": {"_id": Vec::from_iter((0..140_000).map(|n| format!("{n:030}")))}}});
        for body in [json!({"receipt": {"request": search.to_string()}}), search] {
            assert_eq!(refusal(&body, 0).await, None);
            assert_eq!(refusal(&body, 50).await, Some(ErrorCode::Overloaded));
        }
    }
}
