//! The values that keep a document from someone: those that a key's or a grant's filter tests, and marks of privilege.
//! A late write must not undo one. All other values are left to the last writer.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::vocabulary::{Judge, Verdict, texts};
use crate::{AttributeKind, Change, Filter, Grant, Operation, Schema, Value};

/// A list of which filters name more keywords is protected as a whole, and so many values of one attribute are
/// presumed to hold a mark without being read.
const MANY_VALUES: usize = 256;
/// So are values of so many bytes, which would take the vocabulary milliseconds.
const MANY_BYTES: usize = 16 << 10;

/// Which values of one collection protect a document.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Protections {
    /// A replica's own copy may lack attributes.
    pub schema: Arc<Schema>,
    tested: BTreeMap<String, Tested>,
    /// The attributes that can hold a mark of privilege.
    markable: BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Tested {
    Whole,
    /// It is a list, and only these keywords matter.
    Words(BTreeSet<String>),
}

/// How a write has left one protection of a document.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Decision {
    Is { attribute: String, value: Option<Value> },
    Has { attribute: String, word: String, is_listed: bool },
}

/// The attributes in which some patches may change a protection.
#[derive(Default)]
pub struct Reach {
    pub sets: BTreeSet<String>,
    pub lifts: BTreeSet<String>,
}

/// What some patches do to one attribute.
#[derive(Default)]
struct Operations<'a> {
    replace: bool,
    values: BTreeSet<&'a Value>,
    added: BTreeSet<&'a String>,
    removed: BTreeSet<&'a String>,
}

impl Protections {
    /// `grants` are those that name the collection.
    pub fn new<'a>(schema: Arc<Schema>, grants: impl Iterator<Item = &'a Grant>) -> Self {
        let can_mark =
            |&(name, &kind): &_| Judge::of(String::as_str(name), kind, &schema).can_give(Verdict::Privileged);
        let markable = schema.attributes.iter().filter(can_mark).map(|it| it.0.clone()).collect();
        let mut protections = Self { schema: schema.clone(), tested: BTreeMap::new(), markable };
        for grant in grants {
            let scope = schema.cluster_by.clone().filter(|_| grant.scopes.is_some());
            protections.tested.extend(scope.map(|name| (name, Tested::Whole)));
            for clause in grant.access_filter.iter().flat_map(|it| it.filter().clauses()) {
                protections.add(clause);
            }
        }
        protections.tested.retain(|name, _| schema.attributes.contains_key(name));
        protections
    }

    fn add(&mut self, clause: &Filter) {
        match clause {
            Filter::And(_) | Filter::Or(_) | Filter::Not(_) => {}
            Filter::In { attribute, values }
                if self.schema.attributes.get(attribute) == Some(&AttributeKind::Keywords) =>
            {
                let tested = self.tested.entry(attribute.clone()).or_insert(Tested::Words([].into()));
                match tested {
                    Tested::Words(words) if words.len() + values.len() <= MANY_VALUES => {
                        words.extend(values.iter().flat_map(texts));
                    }
                    _ => *tested = Tested::Whole,
                }
            }
            _ => self.tested.extend(clause.own_attributes().into_iter().map(|name| (name, Tested::Whole))),
        }
    }

    /// The attributes that can protect a document.
    pub fn attributes(&self) -> impl Iterator<Item = &String> {
        self.tested.keys().chain(self.markable.iter().filter(|&name| !self.tested.contains_key(name)))
    }

    /// The protections that an attribute with this value has, and those that it lacks although a filter tests them.
    pub fn decisions(&self, name: &str, value: Option<&Value>) -> Vec<Decision> {
        let whole = || vec![Decision::Is { attribute: name.to_owned(), value: value.cloned() }];
        let mut words = match self.tested.get(name) {
            Some(Tested::Whole) => return whole(),
            Some(Tested::Words(words)) => words.clone(),
            None => BTreeSet::new(),
        };
        let marks = self.marks_among(name, value.into_iter().flat_map(texts));
        if !marks.is_empty() && !matches!(value, Some(Value::Keywords(_))) {
            return whole();
        }
        words.extend(marks);
        let listed = listed(value);
        let has = |word: String| Decision::Has {
            attribute: name.to_owned(),
            is_listed: listed.contains(&word),
            word,
        };
        words.into_iter().map(has).collect()
    }

    fn marks_among(&self, name: &str, texts: impl Iterator<Item = String>) -> Vec<String> {
        let mut texts = texts.peekable();
        if !self.markable.contains(name) || texts.peek().is_none() {
            return Vec::new();
        }
        let judge = Judge::of(name, self.schema.attributes[name], &self.schema);
        texts.filter(|text| judge.verdict_on(text) == Verdict::Privileged).collect()
    }

    /// What the patches among these changes can do to protections.
    pub fn reach_of(&self, changes: &[Change]) -> Reach {
        let mut named = BTreeMap::<&str, Operations>::new();
        let mut edits = Vec::from_iter(changes.iter().filter_map(Change::patch).map(|patch| &patch.edit));
        edits.dedup_by(|a, b| Arc::ptr_eq(a, b));
        for (name, operation) in edits.into_iter().flat_map(|edit| edit.operations()) {
            if self.tested.contains_key(name) || self.markable.contains(name) {
                named.entry(name).or_default().add(operation);
            }
        }
        let mut reach = Reach::default();
        for (name, Operations { replace, values, added, removed }) in named {
            let is_tested = self.tested.get(name).is_some_and(|tested| match tested {
                Tested::Whole => true,
                Tested::Words(words) => replace || added.iter().chain(&removed).any(|&it| words.contains(it)),
            });
            let given = values.into_iter().flat_map(texts).chain(added.into_iter().cloned());
            if is_tested || self.may_have_mark(name, given) {
                reach.sets.insert(name.to_owned());
            }
            if is_tested || replace || self.may_have_mark(name, removed.into_iter().cloned()) {
                reach.lifts.insert(name.to_owned());
            }
        }
        reach
    }

    fn may_have_mark(&self, name: &str, texts: impl Iterator<Item = String>) -> bool {
        let texts = Vec::from_iter(texts.take(MANY_VALUES));
        let is_much =
            texts.len() == MANY_VALUES || texts.iter().map(String::len).sum::<usize>() >= MANY_BYTES;
        self.markable.contains(name) && is_much || !self.marks_among(name, texts.into_iter()).is_empty()
    }
}

impl<'a> Operations<'a> {
    fn add(&mut self, operation: &'a Operation) {
        self.replace |= operation.is_absolute();
        match operation {
            Operation::Set(value) => _ = self.values.insert(value),
            Operation::Unset => {}
            Operation::Amend { remove, add } => {
                self.added.extend(add);
                self.removed.extend(remove);
            }
        }
    }
}

impl Decision {
    pub fn attribute(&self) -> &str {
        let (Self::Is { attribute, .. } | Self::Has { attribute, .. }) = self;
        attribute
    }

    /// The first that would no longer hold after the change. Those of one attribute must be neighbours. Removing a document
    /// shows it to nobody, and so undoes none.
    pub fn first_undone<'a>(decisions: &'a [Self], change: &Change) -> Option<&'a Self> {
        decisions.chunk_by(|a, b| a.attribute() == b.attribute()).find_map(|decisions| {
            let name = decisions[0].attribute();
            match change {
                Change::Upsert(new) => Self::first_undone_by_value(decisions, new.attributes.get(name)),
                Change::Patch(patch) => {
                    let (_, operation) = patch.edit.operations().find(|it| it.0 == name)?;
                    Self::first_undone_by(decisions, operation)
                }
                _ => None,
            }
        })
    }

    fn first_undone_by_value<'a>(decisions: &'a [Self], new: Option<&Value>) -> Option<&'a Self> {
        let listed = listed(new);
        decisions.iter().find(|decision| match decision {
            Self::Is { value, .. } => value.as_ref() != new,
            Self::Has { word, is_listed, .. } => listed.contains(word) != *is_listed,
        })
    }

    fn first_undone_by<'a>(decisions: &'a [Self], operation: &Operation) -> Option<&'a Self> {
        let [removed, added] = match operation {
            Operation::Set(new) => return Self::first_undone_by_value(decisions, Some(new)),
            Operation::Unset => return Self::first_undone_by_value(decisions, None),
            Operation::Amend { remove, add } => [remove, add].map(BTreeSet::from_iter),
        };
        decisions.iter().find(|decision| match decision {
            Self::Is { value, .. } => Operation::apply_all(value.clone(), [operation]) != *value,
            Self::Has { word, is_listed: true, .. } => removed.contains(word) && !added.contains(word),
            Self::Has { word, is_listed: false, .. } => added.contains(word),
        })
    }

    /// Takes out those that an operation on this attribute says anything about.
    pub fn extract_named(decisions: &mut Vec<Self>, name: &str, operation: &Operation) -> Vec<Self> {
        let words: Option<BTreeSet<_>> = match operation {
            Operation::Amend { remove, add } => Some(remove.iter().chain(add).collect()),
            _ => None,
        };
        let is_named = |decision: &mut Self| match (&*decision, &words) {
            _ if decision.attribute() != name => false,
            (Self::Has { word, .. }, Some(words)) => words.contains(word),
            _ => true,
        };
        decisions.extract_if(.., is_named).collect()
    }

    pub fn has_value(&self) -> bool {
        matches!(self, Self::Is { value: Some(_), .. } | Self::Has { is_listed: true, .. })
    }
}

fn listed(value: Option<&Value>) -> BTreeSet<&String> {
    if let Some(Value::Keywords(words)) = value { words.iter().collect() } else { BTreeSet::new() }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccessFilter, DocId, Edit, Patch};

    fn words(words: &[&str]) -> Vec<String> {
        words.iter().map(ToString::to_string).collect()
    }

    /// A key sees only what isn't tagged `sealed`.
    fn protections() -> Protections {
        use AttributeKind::*;
        let attributes = [("privileged", Boolean), ("responsive", Boolean), ("tags", Keywords)];
        let attributes = attributes.into_iter().map(|(name, kind)| (name.to_owned(), kind)).collect();
        let sealed =
            Filter::In { attribute: "tags".into(), values: [Value::Keyword("sealed".into())].into() };
        let access_filter = AccessFilter::new(Filter::Not(sealed.into())).ok();
        let grant = Grant { access_filter, ..Grant::EVERYTHING };
        Protections::new(Schema { attributes, ..Schema::default() }.into(), [&grant].into_iter())
    }

    /// Whether a patch may set a protection, and whether it may lift one.
    fn reach(name: &str, operation: Operation) -> (bool, bool) {
        let patch = Patch::new(DocId::from("a"), Edit::new([(name.to_owned(), operation)].into()));
        let Reach { sets, lifts } = protections().reach_of(&[Change::Patch(patch)]);
        (sets.contains(name), lifts.contains(name))
    }

    fn amend(remove: &[&str], add: &[&str]) -> Operation {
        Operation::Amend { remove: words(remove), add: words(add) }
    }

    #[test]
    fn ordinary_tags_reach_no_protection() {
        assert_eq!(reach("responsive", Operation::Set(Value::Boolean(true))), (false, false));
        assert_eq!(reach("tags", amend(&["cold"], &["hot", "Not Privileged"])), (false, false));
        assert_eq!(reach("tags", amend(&[], &["Work Product"])), (true, false));
        assert_eq!(reach("tags", amend(&["Work Product"], &[])), (false, true));
        assert_eq!(reach("tags", amend(&[], &["sealed"])), (true, true));
        assert_eq!(reach("privileged", Operation::Set(Value::Boolean(false))), (false, true));
    }

    #[test]
    fn a_very_long_tag_is_presumed_to_be_a_mark() {
        let adding = |bytes| reach("tags", amend(&[], &[&"x".repeat(bytes)]));
        assert_eq!([MANY_BYTES - 1, MANY_BYTES].map(adding), [(false, false), (true, false)]);
    }

    #[test]
    fn a_list_is_protected_only_in_its_marks_and_tested_keywords() {
        let decisions = protections().decisions("tags", Some(&Value::Keywords(words(&["hot", "priv"]))));
        let undoes = |operation| Decision::first_undone_by(&decisions, &operation).is_some();
        assert!(!undoes(amend(&["hot"], &["cold"])));
        assert!(!undoes(Operation::Set(Value::Keywords(words(&["priv"])))));
        assert!(undoes(amend(&["priv"], &[])) && undoes(amend(&[], &["sealed"])) && undoes(Operation::Unset));
    }
}
