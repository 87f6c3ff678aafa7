//! Validates writes and searches against a collection's schema. A request that has been validated
//! is within every limit and can be scored.
//!
//! Under the `cosine` metric, validation also scales vectors to unit length. Scaling a second time
//! could change a bit of a score, so each write and each search must be validated exactly once.

mod attributes;
mod edit;
mod effort;
mod filter;
mod passages;
mod report;
mod several;
mod tokens;

use std::collections::BTreeSet;

use self::edit::EditValidator;
use crate::{
    AttributeKind, Change, DocId, Document, Error, Filter, Metric, Query, Ranking, Result, Rrf, Schema,
    Search, TextQuery, Value, Weights, Write, Written, score,
};

impl Schema {
    pub const MAX_ATTRIBUTES: usize = 256;
    pub const MAX_NAME_BYTES: usize = 256;

    /// Fails unless a collection may be created with this schema.
    pub fn check(&self) -> Result<()> {
        if let Some(dimensions) = self.dimensions {
            within_limits("dimensions", dimensions, 1, Self::MAX_DIMENSIONS)?;
        }
        if let Some(model) = &self.model {
            within_limits("model: its length in bytes", model.len(), 1, Self::MAX_NAME_BYTES)?;
        }
        within_limits("the number of attributes", self.attributes.len(), 0, Self::MAX_ATTRIBUTES)?;
        for name in self.attributes.keys() {
            within_limits("attributes: a name's length in bytes", name.len(), 1, Self::MAX_NAME_BYTES)?;
        }
        if let Some(name) = &self.cluster_by {
            let kind = self.kind_of(name).map_err(|error| error.within("cluster_by"))?;
            if !matches!(kind, AttributeKind::Keyword | AttributeKind::Integer | AttributeKind::Boolean) {
                let why = "can't divide a collection; name a keyword, an integer or a boolean";
                return Err(unfit(name, kind, why).within("cluster_by"));
            }
        }
        Ok(())
    }

    /// Refuses `_id` as the name of a new attribute, because filters use that name for the id.
    /// Collections that are older than such filters may still have it.
    pub fn check_new_name(name: &str) -> Result<()> {
        match name == Filter::ID_SPELLING {
            true => Err(Error::invalid(format!("attributes: {name:?} names the document's id"))),
            false => Ok(()),
        }
    }

    /// Refuses `_written` as the name of an attribute that this schema lacks, because filters use that name
    /// for a write's number. This is no rule of the cluster state, since old logs may add such an attribute.
    pub fn check_unreserved(&self, name: &str) -> Result<()> {
        match self.names_written(name) {
            true => {
                Err(Error::invalid(format!("attributes: {name:?} names the number of a document's write")))
            }
            false => Ok(()),
        }
    }

    /// Whether a filter's attribute of this name is [`Written`].
    pub fn names_written(&self, name: &str) -> bool {
        name == Written::NAME && !self.attributes.contains_key(name)
    }

    /// Checks a write, gives its attribute values their types, and scales its vectors under
    /// `cosine`. An error names its place as the client sent it, such as `upsert[3].vector[7]`, so
    /// upserts, patches and deletes are numbered separately.
    pub fn validate_write(&self, mut write: Write) -> Result<Write> {
        let mut ids = BTreeSet::new();
        let mut edits = EditValidator::new(self);
        let [mut upserts, mut patches, mut deletes] = [0; 3];
        for change in &mut write.changes {
            match change {
                Change::Upsert(document) => {
                    let validated = self.validate_content(document);
                    validated
                        .and_then(|()| check_id(&document.id, &mut ids).map_err(|e| e.within("id")))
                        .map_err(|error| Error::invalid(format!("upsert[{upserts}].{error}")))?;
                    upserts += 1;
                }
                Change::Patch(patch) => {
                    let validated = edits.validate(&mut patch.edit);
                    validated
                        .and_then(|()| check_id(&patch.id, &mut ids).map_err(|e| e.within("id")))
                        .map_err(|error| Error::invalid(format!("patch[{patches}].{error}")))?;
                    patches += 1;
                }
                Change::Delete(id)
                | Change::Purge(id)
                | Change::Erased { id, .. }
                | Change::ErasedPatch { id, .. } => {
                    check_id(id, &mut ids)
                        .map_err(|error| error.within(format_args!("delete[{deletes}]")))?;
                    deletes += 1;
                }
            }
        }
        Ok(write)
    }

    /// Checks a write that was validated once before, such as one from an archive. Its vectors are
    /// not scaled again.
    pub fn revalidate_write(&self, write: Write) -> Result<Write> {
        Schema { metric: Metric::Dot, ..self.clone() }.validate_write(write)
    }

    /// Validates one document, exactly as a write that held only that document would.
    pub fn validate_document(&self, mut document: Document) -> Result<Document> {
        self.validate_content(&mut document)?;
        check_id(&document.id, &mut BTreeSet::new()).map_err(|error| error.within("id"))?;
        Ok(document)
    }

    /// Checks a search, brings its words under the token rule, gives the values in its filter their
    /// types, and scales its vector under `cosine`.
    pub fn validate_search(&self, mut search: Search) -> Result<Search> {
        within_limits("k", search.k, 1, Search::MAX_K)?;
        search.scope = self.validate_scope(search.scope)?;
        if let Some(text) = search.query.text_mut() {
            text.check()?;
            text.bring_under(self.token_rule);
            text.check()?;
        }
        match &mut search.query {
            Query::Ranked(Ranking::Listing | Ranking::Text(_)) => {}
            Query::Ranked(Ranking::Sorted(sort)) => {
                search.after_sort = self.validate_sort(sort, search.after_sort.take())?;
            }
            Query::Ranked(Ranking::Vector(vector)) => self.validate_vector(vector)?,
            Query::Ranked(Ranking::Sum { vector, weights, .. }) => {
                weights.check()?;
                self.validate_vector(vector)?;
            }
            Query::Rrf(rrf) => {
                rrf.check(search.k)?;
                if !search.facets.is_empty() {
                    let why = "facets: rank fusion matches only its two windows; give `fusion` a `sum`";
                    return Err(Error::invalid(why));
                }
                self.validate_vector(&mut rrf.vector)?;
            }
        }
        for name in search.form.attributes.iter().flatten() {
            self.kind_of(name).map_err(|error| error.within("attributes"))?;
        }
        if search.include.passage && search.query.vector().is_none() {
            return Err(Error::invalid("include: `passage` needs a search with a vector"));
        }
        if let Some(by) = &search.collapse {
            self.check_collapse(by).map_err(|error| error.within("collapse.by"))?;
        }
        if let Some(after) = &search.after {
            within_limits("after.id: its length in bytes", after.id.as_str().len(), 1, DocId::MAX_BYTES)?;
        }
        for (name, &facet) in &search.facets {
            self.check_facet(name, facet).map_err(|error| error.within("facets"))?;
        }
        search.filter = search.filter.map(|filter| self.validate_filter(filter)).transpose()?;
        if let Some(among) = search.query.text_mut().and_then(|text| text.among.as_mut()) {
            let validated = self.validate_among(Filter::clone(among), search.filter.as_ref());
            *among = validated.map_err(|error| error.within("statistics_of"))?.into();
        }
        Ok(search)
    }

    /// The bounds on scores assume that the statistics count every match of the validated `filter`.
    fn validate_among(&self, among: Filter, filter: Option<&Filter>) -> Result<Filter> {
        let among = self.validate_filter(among)?;
        if among.clauses().any(crate::grant::needs_index) {
            return Err(Error::invalid("it may test attributes only"));
        }
        let required =
            BTreeSet::from_iter(filter.into_iter().flat_map(Filter::conjuncts).map(Filter::local_digest));
        if !among.conjuncts().all(|condition| required.contains(&condition.local_digest())) {
            return Err(Error::invalid("each of its conditions must be one of `filter` too"));
        }
        Ok(among)
    }

    fn check_collapse(&self, by: &str) -> Result<()> {
        match self.kind_of(by)? {
            AttributeKind::Keyword => Ok(()),
            kind => Err(unfit(by, kind, "can't group documents; name a keyword")),
        }
    }

    /// Fails unless a shard can score this ranking. Another node has validated it, so this changes
    /// nothing and only guards against a faulty peer.
    pub fn check_ranking(&self, ranking: &Ranking) -> Result<()> {
        ranking.text().map_or(Ok(()), TextQuery::check)?;
        match ranking {
            Ranking::Listing | Ranking::Sorted(_) | Ranking::Text(_) => Ok(()),
            Ranking::Vector(vector) => self.check_vector(vector),
            Ranking::Sum { vector, weights, .. } => weights.check().and_then(|()| self.check_vector(vector)),
        }
    }

    /// Fails unless a shard can index these changes. Another node has validated them, so this
    /// changes nothing and only guards against a faulty peer.
    pub fn check_changes(&self, changes: &[Change]) -> Result<()> {
        self.check()?;
        let mut ids = BTreeSet::new();
        changes.iter().try_for_each(|change| {
            if let Some(document) = change.document() {
                document.check_spans()?;
                document.vectors().try_for_each(|vector| self.check_vector(vector))?;
            }
            check_id(change.id(), &mut ids)
        })
    }

    fn validate_content(&self, document: &mut Document) -> Result<()> {
        for (name, value) in std::mem::take(&mut document.attributes) {
            if let Some(value) = self.validate_value(&name, value).map_err(|it| it.within("attributes"))? {
                document.attributes.insert(name, value);
            }
        }
        self.validate_passages(document)?;
        document.vector.as_mut().map_or(Ok(()), |vector| self.validate_vector(vector))
    }

    /// Fails unless the vector has the collection's dimensions, and can be scored.
    pub fn check_vector(&self, vector: &[f32]) -> Result<()> {
        let refuse = |why: &str| Err(Error::invalid(why).within("vector"));
        match self.dimensions {
            None => return refuse("the collection was made without dimensions"),
            Some(dimensions) if dimensions as usize != vector.len() => {
                return refuse(&format!(
                    "has {} dimensions, but the collection has {dimensions}",
                    vector.len()
                ));
            }
            Some(_) => {}
        }
        if !Document::can_score(vector)
            && let Some(at) = vector.iter().position(|&x| !Document::can_score(&[x]))
        {
            let why = format!("vector[{at}]: {:e} must be finite and at most 1e12 in size", vector[at]);
            return Err(Error::invalid(why));
        }
        Ok(())
    }

    fn validate_vector(&self, vector: &mut Vec<f32>) -> Result<()> {
        self.check_vector(vector)?;
        if self.metric == Metric::Cosine {
            let why = "vector: the zero vector has no direction, so the cosine metric can't score it";
            *vector = score::to_unit_length(vector).ok_or_else(|| Error::invalid(why))?;
        }
        Ok(())
    }

    fn kind_of(&self, name: &str) -> Result<AttributeKind> {
        self.attributes.get(name).copied().ok_or_else(|| {
            let name: String = name.chars().take(Self::MAX_NAME_BYTES).collect();
            let hint = match self.attributes.keys().min_by_key(|known| strsim::osa_distance(known, &name)) {
                Some(nearest) => format!("did you mean {nearest:?}?"),
                None => "the collection has none".to_owned(),
            };
            Error::invalid(format!("unknown attribute {name:?}; {hint}"))
        })
    }
}

impl Document {
    /// The limit on the size of a vector's components. It keeps every weighted sum of dot products
    /// finite in f32.
    pub const MAX_COMPONENT: f32 = 1e12;

    /// Whether every component is finite and within the limit. The loop has no early exit, so that
    /// it vectorizes.
    pub fn can_score(vector: &[f32]) -> bool {
        vector.iter().fold(true, |all, x| all & (x.abs() <= Self::MAX_COMPONENT))
    }
}

impl TextQuery {
    fn check(&self) -> Result<()> {
        let tokens = self.terms.iter().map(|term| term.repeats.max(1) as usize).sum();
        within_limits("text: the number of tokens", tokens, 0, Self::MAX_TOKENS)
    }
}

impl Weights {
    pub const MAX: f32 = 1e6;

    fn check(self) -> Result<()> {
        for (side, weight) in [("text", self.text), ("vector", self.vector)] {
            if weight.is_nan() || weight <= 0.0 || weight > Self::MAX {
                return Err(Error::invalid(format!(
                    "fusion.sum.{side} must be above 0 and at most 1e6, not {weight}"
                )));
            }
        }
        Ok(())
    }
}

impl Rrf {
    pub const DEFAULT_WINDOW: u32 = 1_000;
    pub const MAX_WINDOW: u32 = 100_000;
    pub const DEFAULT_CONSTANT: u32 = 60;
    pub const MAX_CONSTANT: u32 = 10_000;

    fn check(&self, k: u32) -> Result<()> {
        within_limits("fusion.rrf.window", self.window, 1, Self::MAX_WINDOW)?;
        within_limits("fusion.rrf.constant", self.constant, 0, Self::MAX_CONSTANT)?;
        if k > self.window {
            return Err(Error::invalid(format!("k is {k}, but fusion.rrf.window is only {}", self.window)));
        }
        Ok(())
    }
}

fn check_id<'a>(id: &'a DocId, seen: &mut BTreeSet<&'a DocId>) -> Result<()> {
    within_limits("an id's length in bytes", id.as_str().len(), 1, DocId::MAX_BYTES)?;
    if seen.insert(id) {
        Ok(())
    } else {
        Err(Error::invalid(format!("{:?} appears twice in this write", id.as_str())))
    }
}

fn within_limits<N: PartialOrd + std::fmt::Display>(what: &str, value: N, min: N, max: N) -> Result<()> {
    if min <= value && value <= max {
        return Ok(());
    }
    Err(Error::invalid(format!("{what} must be {min} to {max}, not {value}")))
}

fn unfit(name: &str, kind: AttributeKind, why: &str) -> Error {
    Error::invalid(format!("{name:?} holds {}, which {why}", kind.plural()))
}

fn mismatch(name: &str, declared: AttributeKind, given: &Value) -> Error {
    Error::invalid(format!("{name:?} holds {}, not {}", declared.plural(), given.kind().plural()))
}
