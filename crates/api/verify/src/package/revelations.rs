//! Lists what a package's receipts tell beyond the disclosed documents.

use std::collections::BTreeMap;

use tideline_api::Receipt;

use super::manifest::{Entry, WithheldPart};
use super::pack::Packed;
use crate::rerun::Task;

/// What the package's maker must accept. Each line begins with the numbers of the receipts that it is about.
pub fn revelations(packed: &Packed) -> Vec<String> {
    let mut numbers = BTreeMap::<String, Vec<usize>>::new();
    for (entry, number) in packed.manifest.receipts.iter().zip(1..) {
        of_entry(packed, entry)
            .into_iter()
            .for_each(|sentence| numbers.entry(sentence).or_default().push(number));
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
    let after = receipt.search().ok().and_then(|search| search.after);
    if let Some(after) = after.filter(|after| packed.withheld_groups(&after.id, receipt.snapshot).is_some()) {
        all.push(format!(
            "its request begins after the withheld {:?}, and has that document's score or sort value",
            after.id.as_str()
        ));
    }
    all.extend(part.iter().flat_map(of_withheld_part));
    all.extend(of_request(receipt));
    all
}

fn of_withheld_part(part: &WithheldPart) -> Vec<String> {
    let mut all = Vec::new();
    if !part.hits.is_empty() {
        let ids = Vec::from_iter(part.hits.iter().map(|hit| format!("{:?}", hit.id.as_str()))).join(", ");
        let has_values = part.hits.iter().any(|hit| hit.sort.is_some() || hit.group.is_some());
        let values = if has_values { ", and the values that they are sorted or grouped by" } else { "" };
        all.push(format!("the ids, ranks and scores of {} withheld hits{values}: {ids}", part.hits.len()));
    }
    if part.ranks.iter().any(|ranks| !ranks.is_empty()) {
        all.push("the ranks of withheld documents in the two rankings that it fuses".to_owned());
    }
    if !part.facets.is_empty() {
        let names = Vec::from_iter(part.facets.keys().cloned()).join(", ");
        all.push(format!("its facets count the withheld documents' values of {names}"));
    }
    if part.findings.is_some() {
        all.push(
            "its figures count withheld documents, and may list words or values that only those have"
                .to_owned(),
        );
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
             may be withheld or of another scope"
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
