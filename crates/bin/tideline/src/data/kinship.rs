//! Finds the members of a family that `related` misses, since that joins only equal values.
//!
//! A parent whose own cell is empty is in the family that has its id, and a chain of parents is one family. Such
//! members are named in the filter, so that its receipt reruns as any other does.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tideline_api::{Attribute, FilterBody, HitBody, RelatedBody, SearchRequest};
use tideline_model::vocabulary::{is_family, is_thread, may_head_family};
use tideline_model::{AttributeKind, Filter, Kin, Snapshot, Tie};

use super::REPORT_TIMEOUT_MS;
use super::condition::{all_of, entry};
use super::values::Values;

const HITS_A_PAGE: usize = 10_000;
/// The receipt of each page repeats them.
const MOST_NAMED: usize = 50_000;
/// What load files and data frames have for a document without a family, besides zeros.
const NO_FAMILY: [&str; 12] =
    ["0.0", "-1", "-", "N/A", "n/a", "NA", "None", "NULL", "null", "nan", "ROOT", "root"];
const MOST_ZEROS: usize = 16;

/// An id or a value, with its collection if several are searched.
type Name = (Option<String>, String);

/// The families that one attribute makes, at one snapshot.
pub struct Kinship<'a> {
    values: &'a Values<'a>,
    by: &'a str,
    placeholders: Vec<String>,
    pub snapshot: Option<Snapshot>,
}

/// What some documents show of their families.
#[derive(Default)]
struct Members {
    ids: BTreeSet<Name>,
    families: BTreeSet<Name>,
    /// Those that also belong to the family which has their id, if there is one.
    heads: BTreeSet<Name>,
}

impl<'a> Kinship<'a> {
    pub fn new(values: &'a Values<'a>, by: &'a str) -> Self {
        let zeros = (1..=MOST_ZEROS).map(|count| "0".repeat(count));
        let names_family = Kin::is_of_family(by) || is_family(by, &values.remote.schema);
        let placeholders = zeros.chain(NO_FAMILY.map(str::to_owned)).filter(|_| names_family).collect();
        Self { values, by, placeholders, snapshot: values.snapshot }
    }

    /// A filter for `found` and enough other documents that `related` gives their whole families. `None` if `found` will do.
    pub async fn widened(&mut self, found: &FilterBody) -> Result<Option<FilterBody>> {
        self.refuse_placeholders(Some(found.clone())).await?;
        if !self.may_have_heads().await? {
            return Ok(None);
        }
        let (mut heads, mut families, mut widened) = (BTreeSet::new(), BTreeSet::new(), None);
        loop {
            let seen = self.members(related(self.by, widened.as_ref().unwrap_or(found).clone())).await?;
            // A parent's cell has more ways to say "none" than can be listed.
            let is_none = |it: &&String| Tie::names_parent(self.by) && Tie::is_placeholder(self.by, it);
            self.placeholders.extend(texts(&seen.families).filter(is_none).cloned());
            self.refuse_placeholders(Some(widened.as_ref().unwrap_or(found).clone())).await?;
            let (above, below) = (&seen.families - &seen.ids, &seen.heads - &seen.families);
            let above = &self.members_with(Filter::ID_SPELLING, &above).await?.heads & &above;
            let below = &self.members_with(self.by, &below).await?.families & &below;
            let named = heads.len() + families.len();
            heads.extend(above);
            families.extend(below);
            if heads.len() + families.len() == named {
                return Ok(widened);
            }
            let by = self.by;
            ensure!(
                self.values.remote.several.is_none(),
                "`{by}` ties families by their parents' ids, which can't be followed in several collections. Search one at a time"
            );
            ensure!(
                heads.len() + families.len() <= MOST_NAMED,
                "`{by}` ties these families by their parents' ids, and over {MOST_NAMED} of those would have to be named. \
                 Choose fewer documents at a time, or give --families a column that the whole family shares, the message too"
            );
            let named =
                [(Filter::ID_SPELLING, &heads), (by, &families)].into_iter().filter(|it| !it.1.is_empty());
            let parts = [found.clone()].into_iter().chain(named.map(|(name, some)| among(name, texts(some))));
            widened = Some(FilterBody::Or(parts.collect()));
        }
    }

    /// Fails unless equal values are all that ties the families of the documents which pass the filter.
    pub async fn require_equal_values(&mut self, filter: &Option<FilterBody>) -> Result<()> {
        self.refuse_placeholders(filter.clone()).await?;
        if !self.may_have_heads().await? {
            return Ok(());
        }
        let by = self.by;
        let heads = self.members(self.possible_heads()).await?.heads;
        for some in Vec::from_iter(texts(&heads)).chunks(HITS_A_PAGE) {
            let named = self.members(among(by, some)).await?.families;
            let tied =
                FilterBody::Or(Vec::from([Filter::ID_SPELLING, by].map(|name| among(name, texts(&named)))));
            ensure!(
                named.is_empty() || self.first(filter.iter().cloned().chain([tied]), 1).await?.is_empty(),
                "--families {by}: some parents lack the value that their attachments have there, so the counts would miss \
                 relatives. Give a column that the whole family shares, the message too, or count a term's families with \
                 `tideline search --match TERM --families {by}`"
            );
        }
        Ok(())
    }

    /// Fails if the filter passes a document that shares a placeholder with another. Only the user knows whether that
    /// stands for no family or for one that is numbered 0, unless a document has it as its id.
    pub async fn refuse_placeholders(&mut self, filter: Option<FilterBody>) -> Result<()> {
        let (by, mut open) = (self.by, self.placeholders.clone());
        while self.is_keyword() && !open.is_empty() {
            let hits = self.first([among(by, &open)].into_iter().chain(filter.clone()), 1).await?;
            let Some(value) = hits.first().and_then(|hit| self.value_of(hit)) else { break };
            let is_shared = self.first([among(by, [value])], 2).await?.len() > 1;
            if is_shared && self.first([among(Filter::ID_SPELLING, [value])], 1).await?.is_empty() {
                let patch = format!("tideline patch {} --where '{by}=\"{value}\"'", self.values.remote.name);
                bail!(
                    "`{by}` is {value:?} in several documents, which would make one family of them.\nChoose one:\n  \
                     if they have no family: {patch} --unset {by}\n  \
                     if they are one family: {patch} --set {by}=ID, with the id of its message"
                );
            }
            open.retain(|it| it != value);
        }
        Ok(())
    }

    /// The node refuses any other kind in its own words.
    fn is_keyword(&self) -> bool {
        self.values.remote.schema.attributes.get(self.by) == Some(&AttributeKind::Keyword)
    }

    /// This spares a listing where every document has its family's value, or none has any.
    async fn may_have_heads(&mut self) -> Result<bool> {
        Ok(self.is_keyword()
            && !is_thread(self.by)
            && !self.first([self.possible_heads()], 1).await?.is_empty()
            && !self.first([FilterBody::Exists(self.by.to_owned())], 1).await?.is_empty())
    }

    fn possible_heads(&self) -> FilterBody {
        let has_value = FilterBody::Exists(self.by.to_owned());
        let others =
            if Tie::names_parent(self.by) { has_value.clone() } else { among(self.by, &self.placeholders) };
        FilterBody::Or(vec![FilterBody::Not(has_value.into()), others])
    }

    async fn members_with(&mut self, attribute: &str, names: &BTreeSet<Name>) -> Result<Members> {
        let mut members = Members::default();
        for some in Vec::from_iter(texts(names)).chunks(HITS_A_PAGE) {
            self.list(among(attribute, some), &mut members).await?;
        }
        Ok(members)
    }

    async fn members(&mut self, filter: FilterBody) -> Result<Members> {
        let mut members = Members::default();
        self.list(filter, &mut members).await?;
        Ok(members)
    }

    async fn list(&mut self, filter: FilterBody, members: &mut Members) -> Result<()> {
        let mut request = self.request(Some(filter), HITS_A_PAGE);
        loop {
            let hits = self.search(&mut request).await?;
            for hit in &hits {
                let (id, value) = (hit.id.as_str(), self.value_of(hit));
                let name = |text: &str| (hit.collection.clone(), text.to_owned());
                let has_family = value.is_some_and(|value| self.placeholders.iter().all(|it| it != value));
                members.ids.insert(name(id));
                members.families.extend(value.map(name));
                if value != Some(id) && may_head_family(id, self.by, has_family) {
                    members.heads.insert(name(id));
                }
            }
            let Some(last) = hits.get(HITS_A_PAGE - 1) else { return Ok(()) };
            request.after = Some(last.after());
        }
    }

    /// The first `k` documents that pass all these filters.
    async fn first(
        &mut self,
        filters: impl IntoIterator<Item = FilterBody>,
        k: usize,
    ) -> Result<Vec<HitBody>> {
        let mut request = self.request(all_of(filters.into_iter().collect()), k);
        self.search(&mut request).await
    }

    fn request(&self, filter: Option<FilterBody>, k: usize) -> SearchRequest {
        SearchRequest {
            filter,
            scope: self.values.scope.clone(),
            attributes: Some(vec![self.by.to_owned()]),
            k: Some(k as u32),
            timeout_ms: Some(REPORT_TIMEOUT_MS),
            ..Default::default()
        }
    }

    async fn search(&mut self, request: &mut SearchRequest) -> Result<Vec<HitBody>> {
        request.snapshot = self.snapshot;
        let answer = self.values.remote.search(request).await?;
        self.snapshot = Some(answer.snapshot);
        Ok(answer.hits)
    }

    fn value_of<'h>(&self, hit: &'h HitBody) -> Option<&'h str> {
        match hit.attributes.as_ref()?.get(self.by)? {
            Attribute::Keyword(value) => Some(value),
            _ => None,
        }
    }
}

fn texts(names: &BTreeSet<Name>) -> impl Iterator<Item = &String> {
    names.iter().map(|it| &it.1)
}

fn among(attribute: &str, values: impl IntoIterator<Item = impl ToString>) -> FilterBody {
    FilterBody::In(entry(
        attribute,
        values.into_iter().map(|it| Attribute::Keyword(it.to_string())).collect(),
    ))
}

pub fn related(by: &str, to: FilterBody) -> FilterBody {
    FilterBody::Related(RelatedBody { by: by.to_owned(), to: Box::new(to) })
}
