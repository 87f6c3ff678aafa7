use std::time::Duration;

use serde::{Deserialize, Serialize};
use tideline_model::{
    AccessFilter, DocId, Error, Include, Query, RankKey, Ranking, Result, Rrf, Scope, Score, Search,
    Snapshot, Sort, Syntax, TextQuery, Value, Weights,
};
use utoipa::ToSchema;

use crate::document::converted;
use crate::json::{UniqueMap, check_label, object};
use crate::sort::present;
use crate::{Attribute, FacetBody, FilterBody, ScoreBits, SortBody, Vector};

const DEFAULT_K: u32 = 10;

/// With neither `text` nor `vector`, a listing in id order, or in that of `sort`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct SearchRequest {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub text: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub vector: Option<Vector>,
    /// In place of `vector`: words that the collection's model turns into one. The receipt holds that vector.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sentence: Option<String>,
    /// Only with both `text` and `vector`. Reciprocal rank fusion if left out.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub fusion: Option<Fusion>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub filter: Option<FilterBody>,
    /// A value of the collection's `cluster_by`. The answer is that of a collection which only ever held the
    /// documents with that value, the statistics behind text scores included.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scope: Option<Attribute>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub sort: Option<SortBody>,
    #[schema(minimum = 1, maximum = 100_000, default = 10)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub k: Option<u32>,
    /// If left out, one that holds every write acknowledged so far.
    #[schema(value_type = Option<u64>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<Snapshot>,
    /// The last hit of the page before.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub after: Option<After>,
    /// Also count all matches, whatever `k` and `after` are.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub count: bool,
    /// Also count all matches by the values of these attributes. Not with rank fusion.
    #[schema(value_type = BTreeMap<String, FacetBody>)]
    #[serde(skip_serializing_if = "UniqueMap::is_empty")]
    pub facets: UniqueMap<FacetBody>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub include: Vec<Included>,
    #[schema(format = Int64, minimum = 1, maximum = 4_294_967_295u32, default = 30_000)]
    #[serde(skip_serializing_if = "Option::is_none")]
    pub timeout_ms: Option<u32>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub profile: bool,
    /// Have nodes report as they scan even where that doesn't pay, so that `profile` shows the cutoff rising.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub watch: bool,
    /// A name to cancel this search by, through any node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub request_id: Option<String>,
}
object!(SearchRequest);

/// The parts of a request that can't change its hits.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchOptions {
    pub timeout: Option<Duration>,
    pub profile: bool,
    pub request_id: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", rename_all = "snake_case")]
pub enum Fusion {
    Sum(SumBody),
    Rrf(RrfBody),
}
object!(Fusion);

/// The weight of each side, above 0 and at most 1e6.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct SumBody {
    pub text: f64,
    pub vector: f64,
}
object!(SumBody);

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", default, deny_unknown_fields)]
pub struct RrfBody {
    /// How deep each side's ranking goes. At least `k`.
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

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct After {
    /// For a search without `sort`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub score_bits: Option<ScoreBits>,
    /// For a search with `sort`. It is `null` if the hit's was.
    #[schema(value_type = Option<Attribute>)]
    #[serde(default, deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub sort: Option<Option<Attribute>>,
    #[schema(value_type = String)]
    pub id: DocId,
}
object!(After);

impl After {
    fn of(search: &Search) -> Option<Self> {
        let RankKey { score, id } = search.after.clone()?;
        let sort = search.query.sort().map(|_| search.after_sort.clone().map(Attribute::from));
        Some(Self { score_bits: sort.is_none().then_some(ScoreBits(score)), sort, id })
    }

    fn into_parts(self, sort: Option<&Sort>) -> Result<(RankKey, Option<Value>)> {
        let key = |score| RankKey { score, id: self.id };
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Included {
    Text,
    Attributes,
    Vector,
    Highlights,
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
            text: search.query.text().map(spelled_out),
            vector: vector.cloned().map(Vector::Packed),
            sentence: None,
            fusion,
            filter: search.filter.as_ref().map(FilterBody::from),
            scope: search.scope.clone().map(|scope| scope.value.into()),
            sort: search.query.sort().cloned().map(SortBody::from),
            k: Some(search.k),
            snapshot: search.snapshot,
            after: After::of(search),
            count: search.count,
            facets: UniqueMap(converted(search.facets.clone())),
            include: listed(search.include),
            timeout_ms: options.timeout.map(|timeout| timeout.as_millis().try_into().unwrap_or(u32::MAX)),
            profile: options.profile,
            watch: false,
            request_id: options.request_id.clone(),
        }
    }

    /// What a receipt keeps: all that bears on the answer, with the vector in its short form.
    pub fn essentials(&self) -> Self {
        let copy = self.clone();
        let vector = copy.vector.map(|vector| Vector::Packed(vector.into()));
        Self { vector, timeout_ms: None, profile: false, watch: false, request_id: None, ..copy }
    }

    /// Removes the sentence, for the caller to put its vector in its place.
    pub fn take_sentence(&mut self) -> Result<Option<String>> {
        match (self.sentence.take(), &self.vector, &self.after) {
            (Some(_), Some(_), _) => Err(Error::invalid("sentence: give it or `vector`, not both")),
            (Some(_), _, Some(_)) => Err(Error::invalid(
                "sentence: a model may not give the same vector twice, so later pages need the `vector` of the first's receipt",
            )),
            (sentence, ..) => Ok(sentence),
        }
    }

    /// The same search, of only what `access_filter` admits.
    pub fn within(self, access_filter: &AccessFilter) -> Result<Self> {
        Ok(Self { filter: Some(FilterBody::within(self.filter, access_filter)?), ..self })
    }

    /// The search, not yet admitted, and how to run it.
    pub fn into_parts(self) -> Result<(Search, SearchOptions)> {
        self.into_parts_as(Syntax::Tideline)
    }

    /// The same, with each `match` read in `syntax`.
    pub(crate) fn into_parts_as(self, syntax: Syntax) -> Result<(Search, SearchOptions)> {
        if self.sentence.is_some() {
            return Err(Error::invalid("sentence: only a vector can stand here"));
        }
        if self.timeout_ms == Some(0) {
            return Err(Error::invalid("timeout_ms: must be at least 1"));
        }
        check_label("request_id", self.request_id.as_deref())?;
        let wants = |part| self.include.contains(&part);
        let include = Include {
            text: wants(Included::Text),
            attributes: wants(Included::Attributes),
            vector: wants(Included::Vector),
            highlights: wants(Included::Highlights),
        };
        let text = self.text.as_deref().map(TextQuery::new);
        let query = sorted(query(text, self.vector.map(Vec::from), self.fusion)?, self.sort)?;
        let (after, after_sort) = self.after.map(|after| after.into_parts(query.sort())).transpose()?.unzip();
        let search = Search {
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
        };
        let timeout = self.timeout_ms.map(|ms| Duration::from_millis(ms.into()));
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

/// A text that the analyzer turns back into `query`.
fn spelled_out(query: &TextQuery) -> String {
    let words = query.terms.iter().flat_map(|term| std::iter::repeat_n(&*term.term, term.repeats as usize));
    words.collect::<Vec<_>>().join(" ")
}

fn listed(include: Include) -> Vec<Included> {
    let parts = [
        (include.text, Included::Text),
        (include.attributes, Included::Attributes),
        (include.vector, Included::Vector),
        (include.highlights, Included::Highlights),
    ];
    parts.into_iter().filter_map(|(wanted, part)| wanted.then_some(part)).collect()
}
