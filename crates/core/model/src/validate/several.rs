//! Validates one search of several collections. They must agree in what it uses, and may differ in all else.

use std::collections::BTreeSet;

use crate::{DocId, Error, Filter, Match, Result, Schema, Search, Sort, TokenRule, Written};

/// A collection's name and schema.
type Named<'a> = (&'a str, &'a Schema);

impl Schema {
    /// Like [`Self::validate_search`], for the collection that would hold all their documents. There must be at least
    /// one, and the id in `after` must be [joined](DocId::joined).
    pub fn validate_search_of_several(all: &[Named], mut search: Search) -> Result<Search> {
        if search.scope.is_some() {
            return Err(Error::invalid("scope: it is a part of one collection, and needs that one's route"));
        }
        let rule = all[0].1.token_rule;
        let mut common = all[0].1.clone();
        if search.has_words() {
            agree(all, "token rule", |it| it.token_rule)?;
        }
        if search.query.vector().is_some() || search.clauses().any(|it| matches!(it, Filter::Similar(_))) {
            agree(all, "dimensions", |it| it.dimensions)?;
            agree(all, "metric", |it| it.metric)?;
            agree(all, "model", |it| &it.model)?;
        }
        for name in search.attributes(rule) {
            let what = format!("type of {name:?}");
            // Where there is no such attribute, these two names mean something else.
            let is_special = name == Filter::ID_SPELLING || name == Written::NAME;
            let having = all.iter().copied().filter(|it| is_special || it.1.attributes.contains_key(&name));
            if let Some(&kind) =
                agree(&Vec::from_iter(having), &what, |it| it.attributes.get(&name))?.flatten()
            {
                common.attributes.insert(name, kind);
            }
        }
        let after = search.after.as_mut().map(|after| {
            let own = DocId::from(after.id.unjoined().1);
            std::mem::replace(&mut after.id, own)
        });
        let mut search = common.validate_search(search)?;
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
        self.query.text().is_some() || self.clauses().any(|it| matches!(it, Filter::Match(_)))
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
