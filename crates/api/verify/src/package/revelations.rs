//! Lists what a package's receipts tell beyond the disclosed documents.

use std::collections::BTreeMap;

use tideline_api::Receipt;
use tideline_model::DocId;

use super::manifest::{Entry, StatedFindings, WithheldPart};
use super::pack::Packed;
use crate::rerun::Task;

/// What the package's maker must accept. Each line begins with the receipts that it is about.
pub struct Revelations {
    /// What most receipts tell: statistics, the ids and scores of withheld hits, and the request itself.
    pub usual: Vec<String>,
    /// The vectors, values and words of documents that the package doesn't show.
    pub contents: Vec<String>,
}

impl Revelations {
    pub fn of(packed: &Packed) -> Self {
        let mut usual = lines(packed, |_, entry| of_entry(packed, entry));
        if let Some(Entry { receipt, .. }) = &packed.manifest.seal {
            let name = receipt.asked_by.as_ref().map(|name| format!(", and the name of your key, {name:?}"));
            usual.push(format!(
                "the receipt by which a key in use confirms those of a retired one: how many documents each write has \
                 had in the scope up to now{}",
                name.unwrap_or_default()
            ));
        }
        let mut contents = lines(packed, |place, entry| contents_of(packed, place, entry));
        contents.extend(lines(packed, |place, _| of_purged(packed, place)));
        Self { usual, contents }
    }
}

fn lines(packed: &Packed, sentences: impl Fn(usize, &Entry) -> Vec<String>) -> Vec<String> {
    let mut numbers = BTreeMap::<String, Vec<usize>>::new();
    for (place, entry) in packed.manifest.receipts.iter().enumerate() {
        sentences(place, entry)
            .into_iter()
            .for_each(|sentence| numbers.entry(sentence).or_default().push(place + 1));
    }
    let mut lines = Vec::from_iter(numbers);
    lines.sort_by_key(|(_, numbers)| numbers[0]);
    let line = |(sentence, numbers): (String, Vec<usize>)| {
        format!("receipt {}: {sentence}", Vec::from_iter(numbers.iter().map(usize::to_string)).join(", "))
    };
    lines.into_iter().map(line).collect()
}

fn of_entry(packed: &Packed, Entry { receipt, attributes, withheld: part, .. }: &Entry) -> Vec<String> {
    let (mut all, withheld) = (Vec::new(), packed.withheld_at(receipt.snapshot));
    if let Err(error) = Task::of(receipt, &packed.manifest.schema(*attributes)) {
        let cause = error.message.split(';').next().unwrap_or_default();
        all.push(format!(
            "its request uses a withheld attribute ({cause}). So it can't be verified, and its digest and counts can \
             confirm a guess at that attribute's values"
        ));
    }
    if withheld > 0 && receipt.statistics.is_some() {
        all.push(format!("its statistics tell how many of the {withheld} withheld documents have each word of the query, and their total length"));
    }
    if withheld > 0 && receipt.count.is_some() {
        all.push(format!("its count tells how many of the {withheld} withheld documents match"));
    }
    if let Some(after) = withheld_start(packed, receipt) {
        all.push(format!(
            "its request begins after the withheld {:?}, and has that document's score",
            after.as_str()
        ));
    }
    all.extend(part.iter().flat_map(of_withheld_part));
    all.extend(of_request(receipt));
    all
}

/// The withheld document after which the receipt's page begins, if there is one.
fn withheld_start(packed: &Packed, receipt: &Receipt) -> Option<DocId> {
    let after = receipt.search().ok()?.after?.id;
    packed.withheld_groups(&after, receipt.snapshot).map(|_| after)
}

fn contents_of(packed: &Packed, place: usize, Entry { receipt, withheld: part, .. }: &Entry) -> Vec<String> {
    let mut all = Vec::from_iter(packed.contents().owners_of_vectors(place).iter().map(|id| {
        format!("the vector of the withheld {:?}, from which much of its text can be recovered", id.as_str())
    }));
    let quoted = packed.contents().owners_of_texts(place);
    all.extend(
        quoted.iter().map(|id| format!("text of the withheld {:?}, as its search words", id.as_str())),
    );
    let has_sort_value = receipt.search().is_ok_and(|search| search.after_sort.is_some());
    if let Some(after) = withheld_start(packed, receipt).filter(|_| has_sort_value) {
        all.push(format!("the value that the withheld {:?} is sorted by", after.as_str()));
    }
    let Some(part) = part else { return all };
    if part.hits.iter().any(|hit| hit.sort.is_some() || hit.group.is_some()) {
        all.push("the values that its withheld hits are sorted or grouped by".to_owned());
    }
    for (name, buckets) in &part.facets {
        let values = buckets.iter().map(|bucket| &bucket.value);
        let secret =
            Vec::from_iter(values.filter(|&it| packed.contents().is_secret_value(name, &it.clone().into())));
        if !secret.is_empty() {
            all.push(format!(
                "values of {name} that only withheld documents have: {}",
                serde_json::json!(secret)
            ));
        }
    }
    let has_lists = part.findings.as_ref().is_some_and(|findings| match findings {
        StatedFindings::Explain(explanation) => !explanation.expansions.is_empty(),
        StatedFindings::Terms(figures) => figures.split.is_some(),
    });
    all.extend(
        has_lists.then(|| "its lists may have words or values that only withheld documents have".to_owned()),
    );
    all
}

/// Nothing is left of a purged document to compare with. So any vector or words may be its, unless a remaining one has them.
fn of_purged(packed: &Packed, place: usize) -> Vec<String> {
    let contents = packed.contents();
    let Some(id) = contents.some_purged_id() else { return Vec::new() };
    let vector = contents.has_ownerless_vector(place).then(|| "a vector that may be that".to_owned());
    let words = contents.ownerless_words(place).into_iter().chain(contents.ownerless_list(place));
    let words = words.map(|words| format!("the search words {words:?}, which may be text"));
    let line = |what| {
        format!(
            "{what} of a purged document, such as {:?}, unless you name those in --unrelated",
            id.as_str()
        )
    };
    vector.into_iter().chain(words).map(line).collect()
}

fn of_withheld_part(part: &WithheldPart) -> Vec<String> {
    let mut all = Vec::new();
    if !part.hits.is_empty() {
        let ids = Vec::from_iter(part.hits.iter().map(|hit| format!("{:?}", hit.id.as_str()))).join(", ");
        all.push(format!("the ids, ranks and scores of {} withheld hits: {ids}", part.hits.len()));
    }
    if part.ranks.iter().any(|ranks| !ranks.is_empty()) {
        all.push("the ranks of withheld documents in the two rankings that it fuses".to_owned());
    }
    if !part.facets.is_empty() {
        let names = Vec::from_iter(part.facets.keys().cloned()).join(", ");
        all.push(format!("its facets count the withheld documents' values of {names}"));
    }
    if part.findings.is_some() {
        all.push("its figures count withheld documents".to_owned());
    }
    all
}

/// A request travels as it was asked, and nothing in it shows where its values came from.
fn of_request(receipt: &Receipt) -> Vec<String> {
    let mut all = Vec::from_iter(
        receipt.asked_by.iter().map(|name| format!("the name of the key that asked, {name:?}")),
    );
    let request: serde_json::Value = serde_json::from_str(&receipt.request).unwrap_or_default();
    if request.get("vector").is_some() {
        all.push(
            "its vector, from which much of a text can be recovered. With --like it is that of a document, which \
             may be purged or of another scope"
                .to_owned(),
        );
    }
    let filters = ["filter", "within"].into_iter().filter_map(|field| request.get(field));
    all.extend(
        filters.map(|filter| {
            format!("the ids and values in its filter, with any that its key forces: {filter}")
        }),
    );
    all
}
