use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, Unexpected, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tideline_model::{
    Answer, Details, DocId, Document, Hit, Include, Profile, RankKey, Score, Snapshot, Value,
};
use utoipa::ToSchema;

use crate::document::converted;
use crate::sort::{converted_buckets, present};
use crate::{After, Attribute, BucketBody, Receipt, Vector};

/// In JSON, about.
const RECEIPT_BYTES: usize = 1024;
const BARE_HIT_BYTES: usize = 88;

/// A complete and exact result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    pub hits: Vec<HitBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    /// For each attribute that the request's `facets` named.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub facets: BTreeMap<String, Vec<BucketBody>>,
    /// Keep it to have this search rerun, or verified without the cluster.
    pub receipt: Receipt,
    /// What the search cost: `hits_received`, `bytes_received`, `repairs` and more.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub profile: Option<Profile>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HitBody {
    #[schema(value_type = String)]
    pub id: DocId,
    /// The exact value of the f32 in `score_bits`.
    pub score: f64,
    pub score_bits: ScoreBits,
    /// In a search with `sort`: the value, `null` if the document has none, or a sample's digest.
    #[schema(value_type = Option<Attribute>)]
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub sort: Option<Option<Attribute>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes: Option<BTreeMap<String, Attribute>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highlights: Option<Vec<Highlight>>,
}

/// A stretch of the document's text that matched.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Highlight {
    /// In bytes of UTF-8.
    pub start: usize,
    /// One past the last byte.
    pub end: usize,
    pub text: String,
}

/// The bits of an f32, as 8 hex digits.
#[derive(Clone, Copy, Debug, ToSchema)]
#[schema(value_type = String, pattern = "^[0-9a-fA-F]{8}$", example = "3f800000")]
pub struct ScoreBits(pub Score);

impl SearchResponse {
    /// The JSON of the response to `answer`. Its hits are written one by one, and never all held twice.
    pub fn write(answer: Answer, receipt: Receipt, include: Include, profile: bool) -> Vec<u8> {
        let Answer { snapshot, hits, count, details: Details { sorts, facets }, .. } = answer;
        let facets = converted_buckets(facets);
        let profile = profile.then_some(answer.profile);
        let mut json =
            Vec::with_capacity(RECEIPT_BYTES + receipt.request.len() + BARE_HIT_BYTES * hits.len());
        append(&mut json, &Self { snapshot, hits: Vec::new(), count, facets, receipt, profile });
        let end = json.split_off(json.iter().position(|&byte| byte == b']').expect("the hits are a list"));
        if include == Include::default() && sorts.is_empty() {
            append_bare_hits(&mut json, &hits);
        } else {
            let mut sorts = sorts.into_iter().map(|sort| sort.map(Attribute::from));
            for hit in hits {
                append(&mut json, &HitBody { sort: sorts.next(), ..HitBody::new(hit, include) });
                json.push(b',');
            }
        }
        json.pop_if(|byte| *byte == b',');
        json.extend(end);
        json
    }
}

fn append(json: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(json, value).expect("responses have only strings for keys");
}

/// What [`HitBody`] would give, with a comma after each. Hits that tie share the spelling of their score.
fn append_bare_hits(json: &mut Vec<u8>, hits: &[Hit]) {
    let mut tail = Vec::new();
    for tied in hits.chunk_by(|a, b| a.key.score == b.key.score) {
        let score = tied[0].key.score;
        tail.clear();
        tail.extend_from_slice(br#","score":"#);
        append(&mut tail, &f64::from(score.value()));
        tail.extend_from_slice(br#","score_bits":""#);
        tail.extend_from_slice(&ScoreBits(score).digits());
        tail.extend_from_slice(br#""},"#);
        for hit in tied {
            json.extend_from_slice(br#"{"id":"#);
            append(json, &hit.key.id);
            json.extend_from_slice(&tail);
        }
    }
}

impl From<SearchResponse> for Answer {
    fn from(SearchResponse { snapshot, mut hits, count, facets, receipt, profile }: SearchResponse) -> Self {
        let sorts = hits.iter_mut().filter_map(|hit| hit.sort.take()).map(|sort| sort.map(Value::from));
        let details = Details { sorts: sorts.collect(), facets: converted_buckets(facets) };
        let hits = hits.into_iter().map(Hit::from).collect();
        let chain = receipt.chain.parse().unwrap_or_default();
        let statistics = receipt.statistics.map(Into::into);
        Self { snapshot, chain, hits, count, details, statistics, profile: profile.unwrap_or_default() }
    }
}

impl HitBody {
    /// The `after` of the page that follows this hit.
    pub fn after(&self) -> After {
        let score_bits = self.sort.is_none().then_some(self.score_bits);
        After { score_bits, sort: self.sort.clone(), id: self.id.clone() }
    }

    fn new(hit: Hit, include: Include) -> Self {
        let Document { text, vector, attributes, .. } = hit.document.map(|it| *it).unwrap_or_default();
        let highlights = (hit.highlights.into_iter()).map(|span| Highlight {
            start: span.start,
            end: span.end,
            text: text[span].to_owned(),
        });
        Self {
            id: hit.key.id,
            score: hit.key.score.value().into(),
            score_bits: ScoreBits(hit.key.score),
            sort: None,
            highlights: include.highlights.then(|| highlights.collect()),
            text: include.text.then_some(text),
            attributes: include.attributes.then(|| converted(attributes)),
            vector: vector.filter(|_| include.vector).map(Vector::Numbers),
        }
    }
}

impl From<HitBody> for Hit {
    fn from(HitBody { id, score_bits, text, attributes, vector, highlights, .. }: HitBody) -> Self {
        let document = (text.is_some() || attributes.is_some() || vector.is_some()).then(|| Document {
            id: id.clone(),
            text: text.unwrap_or_default(),
            vector: vector.map(Vec::from),
            attributes: converted(attributes.unwrap_or_default()),
        });
        let highlights = highlights.into_iter().flatten().map(|span| span.start..span.end).collect();
        Self { key: RankKey { score: score_bits.0, id }, document: document.map(Box::new), highlights }
    }
}

impl ScoreBits {
    fn digits(self) -> [u8; 8] {
        std::array::from_fn(|place| b"0123456789abcdef"[(self.0.bits() >> (28 - 4 * place)) as usize % 16])
    }
}

impl Serialize for ScoreBits {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.serialize_str(str::from_utf8(&self.digits()).expect("digits are ASCII"))
    }
}

impl<'de> Deserialize<'de> for ScoreBits {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        input.deserialize_str(HexDigits)
    }
}

struct HexDigits;

impl Visitor<'_> for HexDigits {
    type Value = ScoreBits;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("8 hex digits")
    }

    fn visit_str<E: Error>(self, hex: &str) -> Result<ScoreBits, E> {
        let bits = u32::from_str_radix(hex, 16).ok().filter(|_| hex.len() == 8 && !hex.starts_with('+'));
        let bits = bits.ok_or_else(|| E::invalid_value(Unexpected::Str(hex), &self))?;
        Score::try_from(bits).map(ScoreBits).map_err(E::custom)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_is_written_is_what_serde_would_write() {
        let hits = [(2.5, "a"), (0.1, "]\"\n\\"), (0.1, "東"), (-1e-30, "d")].map(|(score, id)| Hit {
            key: RankKey { score: Score::new(score), id: id.into() },
            document: None,
            highlights: Vec::new(),
        });
        for include in [Include::default(), Include { text: true, ..Include::default() }] {
            for hits in [&hits[..], &[]] {
                let bodies = hits.iter().map(|hit| HitBody::new(hit.clone(), include)).collect();
                let snapshot = Snapshot(7);
                let count = Some(9);
                let receipt = Receipt::default();
                let expected = SearchResponse {
                    snapshot,
                    hits: bodies,
                    count,
                    facets: BTreeMap::new(),
                    receipt,
                    profile: None,
                };
                let answer = Answer { snapshot, hits: hits.to_vec(), count, ..Answer::default() };
                let json = SearchResponse::write(answer, Receipt::default(), include, false);
                assert_eq!(String::from_utf8(json).unwrap(), serde_json::to_string(&expected).unwrap());
            }
        }
    }

    #[test]
    fn score_bits_are_eight_small_hex_digits() {
        assert_eq!(&ScoreBits(Score::try_from(0x01ab_cdef).unwrap()).digits(), b"01abcdef");
    }
}
