//! The JSON of a search's answer, and a fast path for encoding many hits.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize, Serializer};
use tideline_model::{
    Answer, Details, DocId, Document, Hit, HitForm, Include, Profile, RankKey, Snapshot, Value,
};
use utoipa::ToSchema;

use crate::attribute::converted;
use crate::score_bits::ScoreBits;
use crate::sort::{converted_buckets, present};
use crate::{After, Attribute, BestPassageBody, BucketBody, PassageBody, Receipt, Vector};

/// Estimates of how long a receipt and a hit are in JSON, without its id and content.
const RECEIPT_BYTES: usize = 1024;
const BARE_HIT_BYTES: usize = 72;

/// The answer to a search. It is always complete and exact.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SearchResponse {
    /// The snapshot that was searched. Pass it with `after` to get the next page.
    #[schema(value_type = u64)]
    pub snapshot: Snapshot,
    /// The hits, best first.
    pub hits: Vec<HitBody>,
    /// In a search of several collections, those that were searched, in the order of their bytes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub collections: Vec<String>,
    /// The closed collections that `open_only` has left out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub left_out: Vec<String>,
    /// The number of all matches. Present if the request had `count`. Under rank fusion only the
    /// documents in its windows match. If that may leave some out, the header
    /// `Tideline-Cut-By-Window` gives the window.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub count: Option<u64>,
    /// The buckets of each attribute that the request named in `facets`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub facets: BTreeMap<String, Vec<BucketBody>>,
    /// From [`Self::FINGERPRINT_HEADER`]. It is not in the body, which a rerun must give again.
    #[serde(skip)]
    pub fingerprint: Option<String>,
    /// A signed record of this search and its answer. Keep it to rerun the search later, or to
    /// verify it without the cluster.
    pub receipt: Receipt,
    /// What the search cost, such as `hits_received`, `bytes_received` and `repairs`. Present if
    /// the request had `profile`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub profile: Option<Profile>,
    /// True at a second site, which may lack the first site's newest writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub following: bool,
}

/// One document of an answer. Its content is present only if the request named it in `include`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HitBody {
    /// Present in a search of several collections.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collection: Option<String>,
    #[schema(value_type = String)]
    pub id: DocId,
    /// The score as a number. It is exactly the value of the f32 in `score_bits`.
    pub score: f64,
    pub score_bits: ScoreBits,
    /// Present in a search with `sort`. It is the value that the hit was sorted by, `null` if the
    /// document has none, or the document's digest in a sample.
    #[schema(value_type = Option<Attribute>)]
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub sort: Option<Option<Attribute>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes: Option<BTreeMap<String, Attribute>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// All the document's passages, if it has any and the request included `vector`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passages: Option<Vec<PassageBody>>,
    /// Absent for a document without passages.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub passage: Option<BestPassageBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub highlights: Option<Vec<Highlight>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub excerpt: Option<Excerpt>,
}

/// Up to 300 bytes of a document's text: from around words that matched, or else from its beginning. The headers
/// of a message are passed over.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Excerpt {
    /// The offset at which it starts, in bytes of UTF-8.
    pub start: usize,
    /// The offset just after its last byte.
    pub end: usize,
    /// Its text, cut into parts that are alternately plain and highlighted. The first and the last are plain, and
    /// may be empty.
    pub parts: Vec<String>,
}

impl From<tideline_model::Excerpt> for Excerpt {
    fn from(excerpt: tideline_model::Excerpt) -> Self {
        Self { start: excerpt.start, end: excerpt.start + excerpt.bytes(), parts: excerpt.parts }
    }
}

/// A part of the document's text that matched.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Highlight {
    /// The offset at which it starts, in bytes of UTF-8.
    pub start: usize,
    /// The offset just after its last byte.
    pub end: usize,
    pub text: String,
}

impl SearchResponse {
    pub const FINGERPRINT_HEADER: &str = "tideline-fingerprint";

    /// Encodes the response to `answer` as JSON. The hits are converted one at a time and spliced
    /// into the empty `hits` list, so that they are never all in memory twice.
    pub fn write(
        answer: Answer,
        receipt: Receipt,
        include: Include,
        form: &HitForm,
        profile: bool,
    ) -> Vec<u8> {
        let Answer { snapshot, hits, count, details: Details { sorts, facets }, .. } = answer;
        let facets = converted_buckets(facets);
        let profile = profile.then_some(answer.profile);
        // A buffer that has to grow is in memory twice.
        let content_bytes = |hit: &Hit| {
            hit.document.as_deref().map_or(0, |it| content_bytes(it, include))
                + hit.excerpt.as_ref().map_or(0, |it| 2 * BARE_HIT_BYTES + it.bytes())
        };
        let hits_bytes =
            hits.iter().map(|hit| BARE_HIT_BYTES + hit.key.id.as_str().len() + content_bytes(hit));
        let mut json = Vec::with_capacity(RECEIPT_BYTES + receipt.request.len() + hits_bytes.sum::<usize>());
        let are_joined = receipt.is_of_several();
        append(
            &mut json,
            &Self {
                snapshot,
                hits: Vec::new(),
                collections: receipt.collections.clone(),
                left_out: receipt.left_out.clone(),
                count,
                facets,
                fingerprint: None,
                receipt,
                profile,
                following: false,
            },
        );
        let end = json.split_off(json.iter().position(|&byte| byte == b']').expect("the hits are a list"));
        if include == Include::default() && !form.excerpt && sorts.is_empty() && !are_joined {
            append_bare_hits(&mut json, &hits);
        } else {
            let mut sorts = sorts.into_iter().map(|sort| sort.map(Attribute::from));
            for mut hit in hits {
                let collection = are_joined.then(|| take_collection(&mut hit.key.id));
                append_hit(&mut json, hit, (collection, sorts.next()), include, form);
            }
        }
        json.pop_if(|byte| *byte == b',');
        json.extend(end);
        json
    }
}

/// Leaves only the document's own id of a joined one.
fn take_collection(joined: &mut DocId) -> String {
    let (collection, id) = joined.unjoined();
    let collection = collection.to_owned();
    *joined = id.into();
    collection
}

fn append(json: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(json, value).expect("responses have only strings for keys");
}

/// Writes a [`HitBody`] and a comma. The text, the attributes and a packed vector are most of a large answer, so
/// they are written last, straight from the document.
fn append_hit(
    json: &mut Vec<u8>,
    mut hit: Hit,
    (collection, sort): (Option<String>, Option<Option<Attribute>>),
    include: Include,
    form: &HitForm,
) {
    let attributes = hit.document.as_mut().map(|it| std::mem::take(&mut it.attributes)).unwrap_or_default();
    let mut body = HitBody { collection, sort, attributes: None, ..HitBody::new(hit, include, form) };
    let text = body.text.take();
    let packed = body.vector.take_if(|_| form.packs_vectors);
    append(json, &body);
    assert_eq!(json.pop(), Some(b'}'), "a hit is an object");
    if let Some(vector) = packed {
        json.extend_from_slice(br#","vector":"#);
        append_packed(json, vector.into());
    }
    if let Some(text) = text {
        json.extend_from_slice(br#","text":"#);
        append_text(json, &text);
    }
    if include.attributes {
        json.extend_from_slice(br#","attributes":"#);
        let entries = chosen(attributes, form);
        serde_json::Serializer::new(&mut *json).collect_map(entries).expect("attributes have names for keys");
    }
    json.extend_from_slice(b"},");
}

/// Writes the same bytes as serde would for a [`Vector::Packed`], without searching them for what to escape.
fn append_packed(json: &mut Vec<u8>, vector: Vec<f32>) {
    let bytes = Vec::from_iter(vector.into_iter().map(f32::to_le_bytes));
    json.push(b'"');
    json.extend_from_slice(STANDARD.encode(bytes.as_flattened()).as_bytes());
    json.push(b'"');
}

/// About how long the included parts of a document are in JSON. A vector grows by at least a third.
fn content_bytes(document: &Document, include: Include) -> usize {
    let growth = document.vectors().map(size_of_val).sum::<usize>() / 2;
    document.total_bytes() + document.escape_bytes() + growth
        - if include.text { 0 } else { document.text.len() }
}

fn chosen(attributes: BTreeMap<String, Value>, form: &HitForm) -> impl Iterator<Item = (String, Attribute)> {
    let is_chosen = |(name, _): &(String, Value)| form.attributes.as_ref().is_none_or(|it| it.contains(name));
    attributes.into_iter().filter(is_chosen).map(|(name, value)| (name, value.into()))
}

/// Writes the same bytes as serde would, which looks at one byte at a time. This copies each stretch that needs no
/// escapes, which the compiler tests a block at a time, and leaves only the rest to serde.
fn append_text(json: &mut Vec<u8>, mut text: &str) {
    const BLOCK: usize = 16;
    let is_plain = |block: &&[u8; BLOCK]| {
        block
            .iter()
            .fold(true, |is_plain, &byte| is_plain & (byte >= b' ') & (byte != b'"') & (byte != b'\\'))
    };
    json.push(b'"');
    while !text.is_empty() {
        let plain_bytes = BLOCK * text.as_bytes().as_chunks().0.iter().take_while(is_plain).count();
        let [start, end] = [plain_bytes, plain_bytes + BLOCK].map(|at| text.floor_char_boundary(at));
        json.extend_from_slice(&text.as_bytes()[..start]);
        let mut unquoted = serde_json::Serializer::with_formatter(&mut *json, Unquoted);
        unquoted.serialize_str(&text[start..end]).expect("writing to memory can't fail");
        text = &text[end..];
    }
    json.push(b'"');
}

/// Makes serde leave out the quotes around a string.
struct Unquoted;

impl serde_json::ser::Formatter for Unquoted {
    fn begin_string<W: ?Sized>(&mut self, _: &mut W) -> std::io::Result<()> {
        Ok(())
    }

    fn end_string<W: ?Sized>(&mut self, _: &mut W) -> std::io::Result<()> {
        Ok(())
    }
}

/// Writes hits that have no content, each followed by a comma. The bytes are the same as serde
/// would write for [`HitBody`], but hits with equal scores share the work of formatting the score.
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
    fn from(
        SearchResponse { snapshot, mut hits, count, facets, fingerprint, receipt, profile, .. }: SearchResponse,
    ) -> Self {
        let sorts = hits.iter_mut().filter_map(|hit| hit.sort.take()).map(|sort| sort.map(Value::from));
        let details = Details { sorts: sorts.collect(), facets: converted_buckets(facets) };
        let hits = hits.into_iter().map(Hit::from).collect();
        let chain = receipt.chain.parse().unwrap_or_default();
        let statistics = receipt.stated_statistics();
        let token_rule = receipt.token_rule().try_into().unwrap_or_default();
        Self {
            snapshot,
            chain,
            chains: receipt.chains.iter().map(|chain| chain.parse().unwrap_or_default()).collect(),
            token_rule,
            hits,
            count,
            details,
            statistics,
            fingerprint: fingerprint.and_then(|it| it.parse().ok()),
            profile: profile.unwrap_or_default(),
        }
    }
}

impl HitBody {
    /// The `after` with which to request the page that follows this hit.
    pub fn after(&self) -> After {
        let score_bits = self.sort.is_none().then_some(self.score_bits);
        After {
            score_bits,
            sort: self.sort.clone(),
            collection: self.collection.clone(),
            id: self.id.clone(),
        }
    }

    /// The id by which digests know the hit. Outside a search of several collections it is the document's own.
    pub fn joined_id(&self) -> DocId {
        self.collection.as_ref().map_or_else(|| self.id.clone(), |it| DocId::joined(it, self.id.as_str()))
    }

    pub fn new(hit: Hit, include: Include, form: &HitForm) -> Self {
        let Document { text, vector, passages, attributes, .. } =
            hit.document.map(|it| *it).unwrap_or_default();
        let encoded = if form.packs_vectors { Vector::Packed } else { Vector::Numbers };
        let highlights = (hit.highlights.into_iter()).map(|span| Highlight {
            start: span.start,
            end: span.end,
            text: text[span].to_owned(),
        });
        Self {
            collection: None,
            id: hit.key.id,
            score: hit.key.score.value().into(),
            score_bits: ScoreBits(hit.key.score),
            sort: None,
            highlights: include.highlights.then(|| highlights.collect()),
            excerpt: hit.excerpt.map(|excerpt| (*excerpt).into()),
            text: include.text.then_some(text),
            attributes: include.attributes.then(|| chosen(attributes, form).collect()),
            vector: vector.filter(|_| include.vector).map(encoded),
            passages: PassageBody::list(passages, encoded).filter(|_| include.vector),
            passage: hit.passage.map(|best| (*best).into()),
        }
    }
}

impl From<HitBody> for Hit {
    fn from(hit: HitBody) -> Self {
        let key = RankKey { score: hit.score_bits.0, id: hit.joined_id() };
        let HitBody { id, text, attributes, vector, passages, passage, highlights, .. } = hit;
        let has_content = text.is_some() || attributes.is_some() || vector.is_some() || passages.is_some();
        let document = has_content.then(|| Document {
            id,
            text: text.unwrap_or_default(),
            vector: vector.map(Vec::from),
            attributes: converted(attributes.unwrap_or_default()),
            passages: passages.into_iter().flatten().map(Into::into).collect(),
            salt: None,
        });
        let highlights = highlights.into_iter().flatten().map(|span| span.start..span.end).collect();
        Self {
            key,
            document: document.map(Box::new),
            highlights,
            excerpt: None,
            passage: passage.map(|best| Box::new(best.into())),
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::Score;

    use super::*;

    #[test]
    fn what_is_written_is_what_serde_would_write() {
        let hits = [(2.5, "a"), (0.1, "]\"\n\\"), (0.1, "東"), (-1e-30, "d")].map(|(score, id)| Hit {
            key: RankKey { score: Score::new(score), id: id.into() },
            document: None,
            highlights: Vec::new(),
            excerpt: None,
            passage: None,
        });
        for include in [Include::default(), Include { text: true, attributes: true, ..Include::default() }] {
            for hits in [&hits[..], &[]] {
                let bodies =
                    hits.iter().map(|hit| HitBody::new(hit.clone(), include, &HitForm::default())).collect();
                let snapshot = Snapshot(7);
                let count = Some(9);
                let receipt = Receipt::default();
                let expected = SearchResponse {
                    snapshot,
                    hits: bodies,
                    collections: Vec::new(),
                    left_out: Vec::new(),
                    count,
                    facets: BTreeMap::new(),
                    fingerprint: None,
                    receipt,
                    profile: None,
                    following: false,
                };
                let answer = Answer { snapshot, hits: hits.to_vec(), count, ..Answer::default() };
                let json =
                    SearchResponse::write(answer, Receipt::default(), include, &HitForm::default(), false);
                assert_eq!(String::from_utf8(json).unwrap(), serde_json::to_string(&expected).unwrap());
            }
        }
    }

    #[test]
    fn a_text_is_escaped_as_by_serde_wherever_its_odd_characters_are() {
        for odd in ["", "\"", "\\", "\n\0", "\u{1f}\u{7f}", "é", "東\"🌊🌊"] {
            for (before, between) in (0..36).flat_map(|before| (0..36).map(move |between| (before, between)))
            {
                let text = ["a".repeat(before), "b".repeat(between), "c".repeat(before % 2 * 20)].join(odd);
                let mut json = Vec::new();
                append_text(&mut json, &text);
                assert_eq!(json, serde_json::to_vec(&text).unwrap(), "{text:?}");
            }
        }
    }

    #[test]
    fn score_bits_are_eight_small_hex_digits() {
        assert_eq!(&ScoreBits(Score::try_from(0x01ab_cdef).unwrap()).digits(), b"01abcdef");
    }
}
