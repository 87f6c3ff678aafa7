//! Notices where the content of a document that is not shown has found its way into a request or an answer.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use tideline_api::{Receipt, SearchRequest};
use tideline_model::{DocId, Document, Facet, Filter, Subject, TokenRule, Value};

/// How far the components of two vectors of length 1 may be apart, if one was computed from the other.
const ROUNDING: f64 = 1e-5;
/// Words of this length that a document has too were copied from it, and not thought up.
const QUOTATION_BYTES: usize = 60;
/// More words than these make a sentence, whose order says more than the words do.
const MOST_KEYWORDS: usize = 3;

/// What the receipts might give away, and which documents have it.
pub(super) struct Contents {
    /// The direction of each vector in a request, with the place of its receipt.
    vectors: Vec<(usize, Vec<f64>)>,
    /// Likewise the words that each search ranks by.
    texts: Vec<(usize, String)>,
    rule: TokenRule,
    /// The distinct words of each `match` that only lists words in quotes, in their order.
    lists: Vec<(usize, Vec<String>)>,
    /// The places of the receipts in which such a `match` has enough alternatives for a sentence.
    long_lists: BTreeSet<usize>,
    /// The attributes whose most frequent values some search lists.
    facets: BTreeSet<String>,
    seen: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    purged: Option<DocId>,
    /// Whether a purged version was there at the first snapshot, or later.
    has_later_purge: bool,
    vectors: Owners,
    texts: Owners,
    lists: Owners,
    /// For each of the `facets`, the values that shown documents have.
    shown_values: BTreeMap<String, BTreeSet<Value>>,
}

/// Which documents have the items of a list, by their indexes.
#[derive(Default)]
struct Owners {
    shown: BTreeSet<usize>,
    others: BTreeMap<usize, DocId>,
}

impl Owners {
    fn note(&mut self, index: usize, version: &Document, is_shown: bool) {
        match is_shown {
            true => _ = self.shown.insert(index),
            false => _ = self.others.insert(index, version.id.clone()),
        }
    }

    fn ownerless<'a, T>(&self, items: &'a [(usize, T)], place: usize) -> Option<&'a T> {
        let has_owner = |index| self.shown.contains(&index) || self.others.contains_key(&index);
        items.iter().enumerate().find(|(index, it)| it.0 == place && !has_owner(*index)).map(|(_, it)| &it.1)
    }

    /// The owners of those items of the receipt at this place that no shown version has.
    fn of_secrets<T>(&self, items: &[(usize, T)], place: usize) -> BTreeSet<DocId> {
        let is_secret = |index: &usize| items[*index].0 == place && !self.shown.contains(index);
        self.others.iter().filter(|(index, _)| is_secret(index)).map(|(_, id)| id.clone()).collect()
    }
}

impl Contents {
    pub fn of(receipts: &[Receipt], rule: TokenRule) -> Self {
        let (mut vectors, mut texts, mut facets) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (place, receipt) in receipts.iter().enumerate() {
            let filter = match (receipt.search(), receipt.report().map(|it| it.1.subject)) {
                (Ok(search), _) => {
                    vectors.extend(search.query.vector().map(|vector| (place, direction([vector]))));
                    let asked =
                        serde_json::from_str::<SearchRequest>(&receipt.request).ok().and_then(|it| it.text);
                    texts.extend(asked.map(|text| (place, text.trim().to_owned())));
                    facets.extend(
                        search.facets.into_iter().filter(|it| matches!(it.1, Facet::Top(_))).map(|it| it.0),
                    );
                    search.filter
                }
                (_, Ok(Subject::Terms(terms))) => terms.filter,
                _ => None,
            };
            for clause in filter.iter().flat_map(Filter::clauses) {
                let Filter::Similar(similar) = clause else { continue };
                vectors.push((place, direction([&similar.vector[..]])));
            }
        }
        texts.retain(|(_, text)| !text.is_empty());
        let (mut lists, mut long_lists) = (Vec::new(), BTreeSet::new());
        for (place, receipt) in receipts.iter().enumerate() {
            let listed = listed_words(&serde_json::from_str(&receipt.request).unwrap_or_default());
            lists.extend(listed.iter().map(|words| (place, distinct_words(rule, words))));
            long_lists.extend(listed.iter().any(|it| it.split(' ').count() > MOST_KEYWORDS).then_some(place));
        }
        lists.retain(|(_, words)| !words.is_empty());
        Self { vectors, texts, rule, lists, long_lists, facets, seen: Mutex::default() }
    }

    /// A search for documents like this one has its vector, or one of its passages', or their mean, or else its text.
    pub fn note_version(&self, version: &Document, is_shown: bool) {
        for (index, (_, asked)) in self.texts.iter().enumerate() {
            // The console may have cut the last character in two.
            let is_quoted =
                asked.len() >= QUOTATION_BYTES && version.text.contains(asked.trim_end_matches('\u{fffd}'));
            if is_quoted || version.text.trim() == asked || is_shown && version.text.contains(asked) {
                self.seen.lock().texts.note(index, version, is_shown);
            }
        }
        self.note_lists(version, is_shown);
        if self.vectors.is_empty() {
            return;
        }
        let mean = (version.passages.len() > 1).then(|| direction(version.vectors()));
        for own in version.vectors().map(|vector| direction([vector])).chain(mean) {
            let is_own = |asked: &[f64]| own.iter().zip(asked).all(|(a, b)| (a - b).abs() < ROUNDING);
            for index in (0..self.vectors.len()).filter(|&index| is_own(&self.vectors[index].1)) {
                self.seen.lock().vectors.note(index, version, is_shown);
            }
        }
    }

    fn note_lists(&self, version: &Document, is_shown: bool) {
        if self.seen.lock().lists.shown.len() == self.lists.len() {
            return;
        }
        let own = distinct_words(self.rule, &version.text);
        for (index, (_, list)) in self.lists.iter().enumerate() {
            let is_owner = match list.len() <= MOST_KEYWORDS {
                true if is_shown => list.iter().all(|word| own.contains(word)),
                // The console may have cut the last word in two.
                false if list.iter().map(String::len).sum::<usize>() >= QUOTATION_BYTES => {
                    own.starts_with(&list[..list.len() - 1])
                }
                _ => own == *list,
            };
            if is_owner {
                self.seen.lock().lists.note(index, version, is_shown);
            }
        }
    }

    pub fn note_purged(&self, id: &DocId) {
        self.seen.lock().purged = Some(id.clone());
    }

    pub fn note_later_purge(&self) {
        self.seen.lock().has_later_purge = true;
    }

    pub fn note_values(&self, shown: &Document) {
        for (name, value) in shown.attributes.iter().filter(|(name, _)| self.facets.contains(*name)) {
            let members = value.members();
            self.seen
                .lock()
                .shown_values
                .entry(name.clone())
                .or_default()
                .extend(members.iter().map(Value::as_returned));
        }
    }

    /// The documents that are not shown, and whose vector the receipt at this place has.
    pub fn owners_of_vectors(&self, place: usize) -> BTreeSet<DocId> {
        self.seen.lock().vectors.of_secrets(&self.vectors, place)
    }

    pub fn some_purged_id(&self) -> Option<DocId> {
        self.seen.lock().purged.clone()
    }

    /// Whether the receipt has a vector that no remaining document has.
    pub fn has_ownerless_vector(&self, place: usize) -> bool {
        self.seen.lock().vectors.ownerless(&self.vectors, place).is_some()
    }

    /// Its search words, if no remaining document has them.
    pub fn ownerless_words(&self, place: usize) -> Option<String> {
        self.seen.lock().texts.ownerless(&self.texts, place).cloned()
    }

    /// Words that its filter lists, if they may be those of an example that has been purged since.
    pub fn ownerless_list(&self, place: usize) -> Option<String> {
        let seen = self.seen.lock();
        let is_possible = seen.has_later_purge && self.long_lists.contains(&place);
        seen.lists.ownerless(&self.lists, place).filter(|_| is_possible).map(|words| words.join(" "))
    }

    /// The documents that are not shown, and whose text it has.
    pub fn owners_of_texts(&self, place: usize) -> BTreeSet<DocId> {
        let seen = self.seen.lock();
        &seen.texts.of_secrets(&self.texts, place) | &seen.lists.of_secrets(&self.lists, place)
    }

    /// Whether a facet's value is one that no shown document has.
    pub fn is_secret_value(&self, name: &str, value: &Value) -> bool {
        self.facets.contains(name)
            && !self.seen.lock().shown_values.get(name).is_some_and(|it| it.contains(value))
    }
}

/// The words of each `match` such as `"Counsel" OR "advises" OR "that"`. The console makes that of a document's text,
/// to sort or sample the documents like it, or to add their families.
fn listed_words(request: &serde_json::Value) -> Vec<String> {
    let expression = request.get("match").and_then(|it| it.as_str()?.strip_prefix('"')?.strip_suffix('"'));
    let words = expression.map(|it| Vec::from_iter(it.split(r#"" OR ""#)));
    let own = words.filter(|words| !words.iter().any(|word| word.contains(['"', ' '])));
    let parts = request.as_array().into_iter().flatten();
    let parts = parts.chain(request.as_object().into_iter().flat_map(|it| it.values()));
    parts.flat_map(listed_words).chain(own.map(|words| words.join(" "))).collect()
}

fn distinct_words(rule: TokenRule, text: &str) -> Vec<String> {
    let mut seen = BTreeSet::new();
    // Unlike the token rule, the console ends a word at an invisible character such as the soft hyphen.
    let text = text.replace(|it: char| !it.is_alphanumeric(), " ");
    rule.tokens(&text).into_iter().filter(|word| seen.insert(word.clone())).collect()
}

/// The sum of the vectors, scaled to length 1.
fn direction<'a>(vectors: impl IntoIterator<Item = &'a [f32]>) -> Vec<f64> {
    let mut sum = Vec::new();
    for vector in vectors {
        sum.resize(vector.len(), 0.0);
        sum.iter_mut().zip(vector).for_each(|(sum, &component)| *sum += f64::from(component));
    }
    let length = sum.iter().map(|it| it * it).sum::<f64>().sqrt();
    sum.into_iter().map(|it| it / length).collect()
}
