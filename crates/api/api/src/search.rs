//! The JSON of a search request, and its conversion to and from [`Search`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AccessFilter, DocId, Error, HitForm, Include, Query, RankKey, Ranking, Result, Rrf, Scope, Score, Search,
    Snapshot, Sort, Syntax, TextQuery, Value, Weights,
};
use utoipa::ToSchema;

use crate::attribute::converted;
use crate::json::{UniqueMap, check_label, check_timeout, object};
use crate::sort::present;
use crate::vector::misplaced_sentence;
use crate::{Attribute, FacetBody, FilterBody, ScoreBits, SortBody, Vector};

const DEFAULT_K: u32 = 10;

/// A search. It ranks by `text`, by `vector` or by both. With neither, it lists the matching
/// documents in the order of their ids, or in the order that `sort` gives.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct SearchRequest {
    /// Only for `/v1/search`: the collections to search as one. A final `*` stands for all with that beginning which
    /// the key may search.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collections: Option<Vec<String>>,
    /// With `collections`: leave out those that are closed and list them under `left_out`, instead of refusing the search.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub open_only: bool,
    /// Words to rank by, with BM25. A document matches if it has any of them. For a Boolean search,
    /// use a `match` filter.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// An alternative to `vector`: a sentence that the collection's model turns into a vector. The
    /// receipt records that vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sentence: Option<String>,
    /// How to combine `text` and `vector`, when both are given. Defaults to reciprocal rank fusion.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fusion: Option<Fusion>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<FilterBody>,
    /// The statistics behind text scores count only the documents that pass this filter. It may test only attributes, and
    /// each of its conditions must be one of `filter` too. An API key's filter is always added.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub statistics_of: Option<FilterBody>,
    /// A value of the collection's `cluster_by`. The search is answered as if the collection had
    /// only ever held the documents with that value. Unlike a filter, this also applies to the
    /// statistics behind text scores.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sort: Option<SortBody>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collapse: Option<CollapseBody>,
    /// How many hits to return.
    #[schema(minimum = 1, maximum = 100_000, default = 10)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub k: Option<u32>,
    /// The snapshot to search. Defaults to one that holds every write acknowledged so far.
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Snapshot>,
    // Gains: a page that a colleague's mark would get refused. Off because an answer then depends on a second
    // snapshot. The clients and the console turn it on. See journal/second-snapshot.md.
    /// For a caller with a filter or scopes: leave out the documents of `snapshot` that have been hidden from it
    /// since, instead of refusing the snapshot. Some searches also need `fingerprint` for that.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub skip_hidden: bool,
    /// An earlier page's header `Tideline-Fingerprint`. `skip_hidden` then goes on unless the hidden documents
    /// have changed the ranking.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fingerprint: Option<String>,
    /// For paging: the last hit of the previous page.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<After>,
    /// Also count all matches, regardless of `k` and `after`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub count: bool,
    /// Also count all matches by the values of these attributes. This can't be combined with rank
    /// fusion.
    #[schema(value_type = BTreeMap<String, FacetBody>)]
    #[serde(skip_serializing_if = "UniqueMap::is_empty")]
    pub facets: UniqueMap<FacetBody>,
    /// Which parts of each hit's document to return.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<Included>,
    /// Return these attributes of each hit, and no others.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes: Option<Vec<String>>,
    /// How to write the hits' vectors. Defaults to `numbers`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector_encoding: Option<VectorEncoding>,
    /// The search fails with `incomplete` if it takes longer than this.
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32, default = 30_000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
    // Gains: the answer says where its time went; what that costs wasn't measured. Off because most callers
    // have no use for it. Turn it on to look into a slow search. No journal entry is about it;
    // journal/http2.md has a use of its phases.
    /// Also return what the search cost.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub profile: bool,
    // Gains: a picture of how the cutoff rose, and no speed. Off because reports on short scans cost work and
    // save none; that wasn't measured for this switch. Turn it on to show or debug cutoffs. See
    // journal/the-slowest-node.md.
    /// Make nodes report their progress even when that saves no work, so that `profile` shows how
    /// the cutoff rose.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub watch: bool,
    /// A name by which this search can be cancelled, through any node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}
object!(SearchRequest);

/// The parts of a request that don't affect its answer.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchOptions {
    pub timeout: Option<Duration>,
    pub profile: bool,
    pub request_id: Option<String>,
}

/// How a search with both `text` and `vector` combines the two into one ranking.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Fusion {
    Sum(SumBody),
    Rrf(RrfBody),
}
object!(Fusion);

/// The weights of a weighted sum of the two scores. Each must be above 0 and at most 1e6, and is rounded to f32.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SumBody {
    pub text: f64,
    pub vector: f64,
}
object!(SumBody);

/// Reciprocal rank fusion, which scores a document by its positions in the text ranking and in the
/// vector ranking.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct RrfBody {
    /// How many hits of each of the two rankings are fused. It must be at least `k`.
    #[schema(minimum = 1, maximum = 100_000)]
    pub window: u32,
    #[schema(maximum = 10_000)]
    pub constant: u32,
}
object!(RrfBody);

impl Default for RrfBody {
    fn default() -> Self {
        Self { window: Rrf::DEFAULT_WINDOW, constant: Rrf::DEFAULT_CONSTANT }
    }
}

/// Keeps only the first of the matches that share a value, such as one of each thread. A document without a
/// value stands alone. `k` and `after` apply to what is left, while `count` and `facets` still count documents.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct CollapseBody {
    /// The name of a `keyword` attribute.
    pub by: String,
}
object!(CollapseBody);

/// The last hit of the previous page. The search returns the hits that come after it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct After {
    /// The hit's `score_bits`. Give this in a search without `sort`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub score_bits: Option<ScoreBits>,
    /// The hit's `sort`, which may be `null`. Give this in a search with `sort`.
    #[schema(value_type = Option<Attribute>)]
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub sort: Option<Option<Attribute>>,
    /// The hit's `collection`. Give this in a search of several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub collection: Option<String>,
    #[schema(value_type = String)]
    pub id: DocId,
}
object!(After);

impl After {
    fn of(search: &Search) -> Option<Self> {
        let RankKey { score, id } = search.after.clone()?;
        let sort = search.query.sort().map(|_| search.after_sort.clone().map(Attribute::from));
        Some(Self { score_bits: sort.is_none().then_some(ScoreBits(score)), sort, collection: None, id })
    }

    fn into_parts(self, sort: Option<&Sort>, is_of_several: bool) -> Result<(RankKey, Option<Value>)> {
        let id = match self.collection {
            None if !is_of_several => self.id,
            Some(name) if is_of_several && !name.contains('\0') => DocId::joined(&name, self.id.as_str()),
            _ => {
                return Err(Error::invalid(
                    "after: it has its hit's `collection` in a search of several, and only then",
                ));
            }
        };
        let key = |score| RankKey { score, id };
        match (sort, self.score_bits, self.sort) {
            (None, Some(bits), None) => Ok((key(bits.0), None)),
            (None, ..) => Err(Error::invalid("after: without `sort` it is a hit's `score_bits` and `id`")),
            (Some(Sort::Sample(_)), None, Some(None)) => {
                Err(Error::invalid("after.sort: in a sample it is never null"))
            }
            (Some(_), None, Some(value)) => Ok((key(Score::ZERO), value.map(Value::from))),
            (Some(_), ..) => Err(Error::invalid("after: with `sort` it is a hit's `sort` and `id`")),
        }
    }
}

/// A part of a document that a search can return with each hit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Included {
    Text,
    Attributes,
    /// The vector, or all the passages with their vectors.
    Vector,
    Highlights,
    /// The passage that gave the document its vector score. The search must have a vector.
    Passage,
    /// A few lines of the text, from around words that matched.
    Excerpt,
}

/// One of the two forms of a vector. `base64` is a quarter as long, and far quicker to write and to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VectorEncoding {
    Numbers,
    Base64,
}

impl SearchRequest {
    pub fn new(search: &Search, options: &SearchOptions) -> Self {
        let (vector, fusion) = match &search.query {
            Query::Ranked(Ranking::Listing | Ranking::Sorted(_) | Ranking::Text(_)) => (None, None),
            Query::Ranked(Ranking::Vector(vector)) => (Some(vector), None),
            Query::Ranked(Ranking::Sum { vector, weights, .. }) => {
                let sum = SumBody { text: weights.text.into(), vector: weights.vector.into() };
                (Some(vector), Some(Fusion::Sum(sum)))
            }
            Query::Rrf(rrf) => {
                (Some(&rrf.vector), Some(Fusion::Rrf(RrfBody { window: rrf.window, constant: rrf.constant })))
            }
        };
        Self {
            collections: None,
            open_only: false,
            text: search.query.text().map(spelled_out),
            vector: vector.cloned().map(Vector::Packed),
            sentence: None,
            fusion,
            filter: search.filter.as_ref().map(FilterBody::from),
            statistics_of: search.query.text().and_then(|text| text.among.as_deref()).map(FilterBody::from),
            scope: search.scope.clone().map(|scope| scope.value.into()),
            sort: search.query.sort().cloned().map(SortBody::from),
            collapse: search.collapse.clone().map(|by| CollapseBody { by }),
            k: Some(search.k),
            snapshot: search.snapshot,
            skip_hidden: false,
            fingerprint: search.fingerprint.map(|it| it.to_string()),
            after: After::of(search),
            count: search.count,
            facets: UniqueMap(converted(search.facets.clone())),
            include: listed(search.include, &search.form),
            attributes: search.form.attributes.clone().map(Vec::from_iter),
            vector_encoding: search.form.packs_vectors.then_some(VectorEncoding::Base64),
            timeout_ms: options.timeout.map(|timeout| timeout.as_millis().try_into().unwrap_or(u32::MAX)),
            profile: options.profile,
            watch: false,
            request_id: options.request_id.clone(),
        }
    }

    /// The request as a receipt records it: everything that affects the answer, with the vector in
    /// base64.
    pub fn essentials(&self) -> Self {
        let copy = self.clone();
        let vector = copy.vector.map(|vector| Vector::Packed(vector.into()));
        Self {
            vector,
            timeout_ms: None,
            profile: false,
            watch: false,
            request_id: None,
            skip_hidden: false,
            fingerprint: None,
            ..copy
        }
    }

    /// The window of rank fusion, if the search uses that.
    pub fn fusion_window(&self) -> Option<u32> {
        let has_both = self.text.is_some() && (self.vector.is_some() || self.sentence.is_some());
        match self.fusion.unwrap_or(Fusion::Rrf(RrfBody::default())) {
            Fusion::Rrf(rrf) if has_both => Some(rrf.window),
            _ => None,
        }
    }

    /// The same search, restricted to the documents that pass an API key's filter.
    pub fn within(self, access_filter: &AccessFilter) -> Result<Self> {
        Ok(Self { filter: Some(FilterBody::within(self.filter, access_filter)?), ..self })
    }

    /// Like [`Self::within`], and no other document counts in a score either.
    pub fn scored_within(mut self, access_filter: &AccessFilter) -> Result<Self> {
        if self.text.is_some() {
            self.statistics_of = Some(FilterBody::within(self.statistics_of, access_filter)?);
        }
        self.within(access_filter)
    }

    /// Converts the request into a search, which is not validated yet, and the options for running
    /// it.
    pub fn into_parts(self) -> Result<(Search, SearchOptions)> {
        self.require_one_collection()?;
        self.into_parts_of_several()
    }

    /// Like [`Self::into_parts`], but for a receipt's request, whose `match` is in the given syntax.
    pub(crate) fn into_parts_as(self, syntax: Syntax) -> Result<(Search, SearchOptions)> {
        if self.sentence.is_some() {
            return Err(misplaced_sentence(self.vector.is_some()));
        }
        let timeout = check_timeout(self.timeout_ms)?;
        check_label("request_id", self.request_id.as_deref())?;
        let wants = |part| self.include.contains(&part);
        let include = Include {
            text: wants(Included::Text),
            attributes: wants(Included::Attributes) || self.attributes.is_some(),
            vector: wants(Included::Vector),
            highlights: wants(Included::Highlights),
            passage: wants(Included::Passage),
        };
        let form = HitForm {
            excerpt: wants(Included::Excerpt),
            attributes: self.attributes.map(FromIterator::from_iter),
            packs_vectors: self.vector_encoding == Some(VectorEncoding::Base64),
        };
        if self.statistics_of.is_some() && self.text.is_none() {
            return Err(Error::invalid("statistics_of: it needs a search with `text`"));
        }
        let among = self.statistics_of.map(|it| it.into_filter("statistics_of", syntax)).transpose()?;
        let text = self.text.map(|text| TextQuery { among: among.map(Into::into), ..TextQuery::new(&text) });
        let query = sorted(query(text, self.vector.map(Vec::from), self.fusion)?, self.sort)?;
        let (after, after_sort) = self
            .after
            .map(|after| after.into_parts(query.sort(), self.collections.is_some()))
            .transpose()?
            .unzip();
        let fingerprint = self.fingerprint.map(|it| it.parse()).transpose();
        let search = Search {
            fingerprint: fingerprint.map_err(|error: Error| error.within("fingerprint"))?,
            query,
            filter: self.filter.map(|filter| filter.into_filter("filter", syntax)).transpose()?,
            scope: self.scope.map(|value| Scope::new(value.into())),
            k: self.k.unwrap_or(DEFAULT_K),
            snapshot: self.snapshot,
            after,
            after_sort: after_sort.flatten(),
            count: self.count,
            facets: converted(self.facets.0),
            include,
            form,
            collapse: self.collapse.map(|collapse| collapse.by),
        };
        Ok((search, SearchOptions { timeout, profile: self.profile, request_id: self.request_id }))
    }
}

fn query(text: Option<TextQuery>, vector: Option<Vec<f32>>, fusion: Option<Fusion>) -> Result<Query> {
    Ok(match (text, vector, fusion) {
        (Some(text), Some(vector), fusion) => match fusion.unwrap_or(Fusion::Rrf(RrfBody::default())) {
            Fusion::Rrf(RrfBody { window, constant }) => Query::Rrf(Rrf { text, vector, window, constant }),
            Fusion::Sum(sum) => {
                let weights = Weights { text: sum.text as f32, vector: sum.vector as f32 };
                Ranking::Sum { text, vector, weights }.into()
            }
        },
        (_, _, Some(_)) => return Err(Error::invalid("fusion: needs both `text` and `vector`")),
        (Some(text), None, None) => Ranking::Text(text).into(),
        (None, Some(vector), None) => Ranking::Vector(vector).into(),
        (None, None, None) => Ranking::Listing.into(),
    })
}

fn sorted(query: Query, sort: Option<SortBody>) -> Result<Query> {
    match (query, sort) {
        (query, None) => Ok(query),
        (Query::Ranked(Ranking::Listing), Some(sort)) => Ok(Ranking::Sorted(sort.into_sort()?).into()),
        _ => {
            Err(Error::invalid("sort: `text` and `vector` give an order of their own; use a `match` filter"))
        }
    }
}

/// A text that the analyzer turns back into exactly this query.
fn spelled_out(query: &TextQuery) -> String {
    let words = query.terms.iter().flat_map(|term| std::iter::repeat_n(&*term.term, term.repeats as usize));
    words.collect::<Vec<_>>().join(" ")
}

fn listed(include: Include, form: &HitForm) -> Vec<Included> {
    let parts = [
        (include.text, Included::Text),
        (include.attributes, Included::Attributes),
        (include.vector, Included::Vector),
        (include.highlights, Included::Highlights),
        (include.passage, Included::Passage),
        (form.excerpt, Included::Excerpt),
    ];
    parts.into_iter().filter_map(|(wanted, part)| wanted.then_some(part)).collect()
}
