//! Reads a saved answer, and checks the parts of it that no signature covers.

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Number, Value};
use tideline_api::{HitBody, Receipt, RerunResponse, SearchResponse, UniqueMap, Vector};
use tideline_model::{
    Document, Excerpt, Highlighter, Hit, HitForm, Include, Marks, RankKey, Search, TokenRule,
};

/// A receipt, and the hits that were saved with it.
pub struct SavedAnswer {
    pub receipt: Receipt,
    /// Only the archive can confirm their content. It is `None` for a bare receipt and for a report.
    pub(crate) hits: Option<Vec<HitBody>>,
}

/// JSON in which no object has a field twice. Otherwise a reader could see another value than the one that is checked.
#[derive(Deserialize)]
#[serde(untagged, expecting = "the answer has a field twice")]
enum Unambiguous {
    Number(Number),
    Text(String),
    Flag(Option<bool>),
    List(Vec<Self>),
    Object(UniqueMap<Self>),
}

impl From<Unambiguous> for Value {
    fn from(json: Unambiguous) -> Self {
        match json {
            Unambiguous::Number(number) => number.into(),
            Unambiguous::Text(text) => text.into(),
            Unambiguous::Flag(flag) => flag.into(),
            Unambiguous::List(items) => items.into(),
            Unambiguous::Object(fields) => fields.0.into_iter().collect(),
        }
    }
}

impl SavedAnswer {
    /// Reads the answers of a file. One that is malformed gives an error in its position, and reading stops at
    /// invalid JSON.
    pub fn read_all(json: &[u8]) -> impl Iterator<Item = Result<Self>> {
        let values = serde_json::Deserializer::from_slice(json).into_iter::<Unambiguous>();
        values.map(|value| Self::read(value?.into()))
    }

    /// Reads a bare receipt, or a whole reply. A reply's hits or figures are not signed themselves,
    /// so this checks that they are the ones that its receipt covers.
    pub fn read(json: Value) -> Result<Self> {
        if json.get("terms").or(json.get("expansions")).is_some() {
            let reply: RerunResponse = read_reply(&json)?;
            let is_signed = reply.findings().is_some_and(|it| reply.receipt().is_for_findings(&it));
            ensure!(is_signed, "the figures are not those of their receipt");
            return Ok(reply.receipt().clone().into());
        }
        if json.get("hits").is_none() || json.get("receipt").is_none() {
            let receipt: Receipt = serde_json::from_value(json.get("receipt").unwrap_or(&json).clone())?;
            if let Some(field) = unsigned_beside_receipt(&json) {
                bail!("the answer has no hits, and its receipt doesn't confirm its field {field:?}");
            }
            return Ok(receipt.into());
        }
        let reply: SearchResponse = read_reply(&json)?;
        let SearchResponse { receipt, hits, collections, left_out, .. } = reply.clone();
        let is_listed = |hit: &HitBody| {
            hit.collection.as_ref().map_or(collections.is_empty(), |it| collections.binary_search(it).is_ok())
        };
        let has_same_lists = collections == receipt.collections && left_out == receipt.left_out;
        ensure!(has_same_lists && hits.iter().all(is_listed), "the collections are not those of the receipt");
        ensure!(receipt.is_for_answer(&reply.into()), "the hits are not those of their receipt");
        if let Some(hit) = hits.iter().find(|hit| hit.score as f32 != hit.score_bits.0.value()) {
            bail!("the score of {} is not the one in its score_bits", hit.id);
        }
        Ok(Self { receipt, hits: Some(hits) })
    }
}

impl From<Receipt> for SavedAnswer {
    fn from(receipt: Receipt) -> Self {
        Self { receipt, hits: None }
    }
}

/// Finds a field that can't be checked in an answer whose hits or figures have been taken out. A request for a
/// rerun has that shape too, and may have a `timeout_ms`.
fn unsigned_beside_receipt(json: &Value) -> Option<&String> {
    let receipt = json.get("receipt")?;
    let is_confirmed = |name: &str| match name {
        "receipt" | "profile" | "timeout_ms" => true,
        _ => json[name] == receipt[name],
    };
    json.as_object()?.keys().find(|name| !is_confirmed(name))
}

fn read_reply<T: Serialize + DeserializeOwned>(json: &Value) -> Result<T> {
    let reply = T::deserialize(json)?;
    ensure!(json["snapshot"] == json["receipt"]["snapshot"], "the snapshot is not that of the receipt");
    if let Some(field) = added_field(json, &serde_json::to_value(&reply)?) {
        bail!("the answer has a field {field:?}, which Tideline did not put there");
    }
    Ok(reply)
}

/// Finds a field with some content that was dropped when `saved` was read, and so would escape every check.
fn added_field<'a>(saved: &'a Value, read: &Value) -> Option<&'a str> {
    match saved {
        Value::Array(items) => items.iter().zip(read.as_array()?).find_map(|(a, b)| added_field(a, b)),
        Value::Object(fields) => fields.iter().find_map(|(name, value)| match read.get(name) {
            // A profile says what the search cost, and differs between versions.
            _ if name == "profile" && read.get("receipt").is_some_and(Value::is_object) => None,
            Some(kept) => added_field(value, kept),
            None => (!value.is_null() && *value != serde_json::json!({})).then_some(name),
        }),
        _ => None,
    }
}

/// Fails if the hit shows any content that is not the document's. Content that was left out is no forgery.
pub(crate) fn check_content(
    saved: &HitBody,
    document: &Document,
    search: &Search,
    rule: TokenRule,
) -> Result<()> {
    let check = |highlighter: Highlighter| {
        let marks = match saved.highlights.is_some() || saved.excerpt.is_some() {
            true => highlighter.marks(&document.text, &|| false)?,
            false => Marks::default(),
        };
        check_marked_content(saved, document, search, marks)
    };
    // Up to 0.8.0 an excerpt was chosen by its highlights alone.
    let as_earlier = || {
        check(Highlighter::without_exclusions(search, rule))
            .or_else(|_| check(Highlighter::new(search, rule, false)))
    };
    check(Highlighter::new(search, rule, saved.excerpt.is_some()))
        .or_else(|error| as_earlier().map_err(|_| error))
}

fn check_marked_content(saved: &HitBody, document: &Document, search: &Search, marks: Marks) -> Result<()> {
    let include = Include { text: true, attributes: true, vector: true, highlights: true, passage: true };
    let excerpt = saved.excerpt.as_ref().map(|_| Excerpt::new(&document.text, &marks).into());
    let passage = search.query.vector().and_then(|query| document.best_passage(query)).map(Box::new);
    let key = RankKey { score: saved.score_bits.0, id: saved.id.clone() };
    let mut vectors = saved.vector.iter().chain(saved.passages.iter().flatten().map(|it| &it.vector));
    let packs_vectors = vectors.any(|it| matches!(it, Vector::Packed(_)));
    let form = HitForm { packs_vectors, ..search.form.clone() };
    let truth = HitBody::new(
        Hit { key, document: Some(document.clone().into()), highlights: marks.highlights, excerpt, passage },
        include,
        &form,
    );
    let (saved_json, truth) = (serde_json::to_value(saved)?, serde_json::to_value(truth)?);
    for (field, value) in saved_json.as_object().context("a hit is an object")? {
        let is_content = ["text", "attributes", "vector", "passages", "passage", "highlights", "excerpt"]
            .contains(&field.as_str());
        ensure!(!is_content || *value == truth[field], "the {field} of {} is not the archive's", saved.id);
    }
    Ok(())
}
