//! Validates one search of several collections. They must agree in what it uses, and may differ in all else.
//!
//! Each document keeps its collection's tokens. So the token rules may differ, if they all make the same of the search's words.

use std::collections::{BTreeMap, BTreeSet};

use crate::{DocId, Error, Filter, Match, Result, Schema, Search, Snapshot, Sort, TokenRule, Written};

/// A collection's name and schema.
type Named<'a> = (&'a str, &'a Schema);

impl Schema {
    /// Like [`Self::validate_search`], for the collection that would hold all their documents at `snapshot`. There must be at
    /// least one, and the id in `after` must be [joined](DocId::joined). `added_at` gives the first snapshot at which the
    /// collection with some index had an attribute.
    pub fn validate_search_of_several(
        all: &[Named],
        mut search: Search,
        snapshot: Snapshot,
        added_at: impl Fn(usize, &str) -> Snapshot,
    ) -> Result<Search> {
        if search.scope.is_some() {
            return Err(Error::invalid("scope: it is a part of one collection, and needs that one's route"));
        }
        let mut common = all[0].1.clone();
        let others = all.iter().filter(|it| it.1.token_rule != common.token_rule && search.has_words());
        let other_rules = BTreeMap::from_iter(others.rev().map(|it| (u32::from(it.1.token_rule), *it)));
        if search.query.vector().is_some() || search.clauses().any(|it| matches!(it, Filter::Similar(_))) {
            agree(all, "dimensions", |it| it.dimensions)?;
            agree(all, "metric", |it| it.metric)?;
            agree(all, "model", |it| &it.model)?;
        }
        for name in search.attributes(common.token_rule) {
            // Where there is no such attribute, these two names mean something else.
            let is_special = name == Filter::ID_SPELLING || name == Written::NAME;
            let having = (0..all.len()).filter(|&it| is_special || all[it].1.attributes.contains_key(&name));
            // One that came later has no value at the snapshot, so its type must not spoil an earlier answer.
            let last = having.clone().map(|it| added_at(it, &name)).min().max(Some(snapshot));
            let having =
                having.filter(|&it| is_special || Some(added_at(it, &name)) <= last).map(|it| all[it]);
            let kind =
                agree(&Vec::from_iter(having), &format!("type of {name:?}"), |it| it.attributes.get(&name))?;
            common.attributes.extend(kind.flatten().map(|&kind| (name, kind)));
        }
        let after = search.after.as_mut().map(|after| {
            let own = DocId::from(after.id.unjoined().1);
            std::mem::replace(&mut after.id, own)
        });
        let unread = (!other_rules.is_empty()).then(|| search.clone());
        let mut search = common.validate_search(search)?;
        for ((other, schema), unread) in other_rules.into_values().zip(unread.iter().cycle()) {
            common.token_rule = schema.token_rule;
            let Some(word) = search.word_unlike(&common.validate_search(unread.clone())?) else { continue };
            return Err(Error::invalid(format!(
                "collections: {} and {other} differ in their token rule, and only one of them reads {word:?} in this search. \
                 Leave that word out, or search them apart",
                all[0].0
            )));
        }
        search.after.iter_mut().zip(after).for_each(|(after, joined)| after.id = joined);
        Ok(search)
    }
}

/// What all the collections have, if there are any.
fn agree<'a, T: PartialEq>(all: &[Named<'a>], what: &str, of: impl Fn(&'a Schema) -> T) -> Result<Option<T>> {
    let Some((first, value)) = all.first().map(|&(name, schema)| (name, of(schema))) else { return Ok(None) };
    match all.iter().find(|(_, schema)| of(schema) != value) {
        Some((other, _)) => Err(Error::invalid(format!(
            "collections: {first} and {other} differ in their {what}, which this search uses"
        ))),
        None => Ok(Some(value)),
    }
}

impl Search {
    /// A search of several collections as it applies to one of them, whose ids are its own.
    pub fn in_collection(&self, name: &str) -> Self {
        let mut own = self.clone();
        own.after.iter_mut().for_each(|after| after.id = after.id.bound_in(name));
        own
    }

    /// Whether a token rule bears on its answer.
    pub fn has_words(&self) -> bool {
        self.query.text().is_some() || self.expressions().next().is_some()
    }

    /// A word in which it differs from the same search as another token rule reads it.
    fn word_unlike(&self, other: &Self) -> Option<String> {
        let terms = |it: &Self| it.query.text().map(|text| text.terms.clone());
        if terms(self) == terms(other) && self.expressions().eq(other.expressions()) {
            return None;
        }
        let words = |it: &Self| {
            let terms = terms(it).into_iter().flatten().map(|term| term.term);
            let all = Vec::from_iter(terms.chain(it.expressions().map(Match::to_string))).join(" ");
            BTreeSet::from_iter(
                all.split([' ', '"', '(', ')']).filter(|it| !it.is_empty()).map(str::to_owned),
            )
        };
        let (own, others) = (words(self), words(other));
        own.difference(&others)
            .chain(others.difference(&own))
            .chain(&own)
            .next()
            .cloned()
            .or(Some(String::new()))
    }

    fn expressions(&self) -> impl Iterator<Item = &Match> {
        self.clauses()
            .filter_map(|it| if let Filter::Match(expression) = it { Some(expression) } else { None })
    }

    fn clauses(&self) -> impl Iterator<Item = &Filter> {
        self.filter.iter().flat_map(Filter::clauses)
    }

    /// Every attribute that it names.
    fn attributes(&self, rule: TokenRule) -> BTreeSet<String> {
        let mut names = BTreeSet::from_iter(self.facets.keys().chain(&self.collapse).cloned());
        names.extend(self.form.attributes.iter().flatten().cloned());
        if let Some(Sort::By { attribute, .. }) = self.query.sort() {
            names.insert(attribute.clone());
        }
        for clause in self.clauses() {
            match clause {
                Filter::In { attribute, .. }
                | Filter::Range { attribute, .. }
                | Filter::Between { attribute, .. }
                | Filter::Like { attribute, .. }
                | Filter::LikeAsWritten { attribute, .. }
                | Filter::Exists(attribute) => _ = names.insert(attribute.clone()),
                Filter::Related(related) => _ = names.insert(related.by.clone()),
                Filter::Match(expression) => {
                    expression.clone().cut_by(rule).iter().for_each(|it| add_prefixes(it, &mut names))
                }
                Filter::And(_) | Filter::Or(_) | Filter::Not(_) | Filter::Similar(_) | Filter::Written(_) => {
                }
            }
        }
        names
    }
}

fn add_prefixes(expression: &Match, names: &mut BTreeSet<String>) {
    match expression {
        Match::Field { attribute, .. } => _ = names.insert(attribute.clone()),
        _ => expression.operands().for_each(|part| add_prefixes(part, names)),
    }
}
