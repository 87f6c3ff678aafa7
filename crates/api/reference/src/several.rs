//! Searches several collections as one.
//!
//! Each is searched alone, with the sum of their statistics, so that no family or group reaches into another. What
//! they find is then put together under [joined](DocId::joined) ids.

use tideline_model::{DocId, RankKey, Search, Snapshot, Statistics, Value};

use crate::sort::SortPosition;
use crate::{Expected, Grouped, History, HitCollector, RelatedCollector};

/// The right answer at `snapshot` for some collections, each with its name.
pub fn search_several(collections: &[(&str, &History)], search: &Search, snapshot: Snapshot) -> Expected {
    let mut sums = Statistics::default();
    collections.iter().for_each(|(_, history)| sums.add(&history.statistics(search, snapshot)));
    let mut all = HitCollector::new(search, &sums);
    for (name, history) in collections {
        let mut search = search.in_collection(name);
        while let Some(mut relatives) = RelatedCollector::next_in(&mut search) {
            history.live(snapshot).for_each(|document| relatives.add(document));
            relatives.finish();
        }
        let mut own = HitCollector::new(&search, &sums);
        history.live(snapshot).for_each(|document| own.add(document));
        all.add_collection(name, own);
    }
    all.finish()
}

impl HitCollector<'_> {
    /// Takes in a collector that has seen all of one collection, for this search [in it](Search::in_collection).
    pub fn add_collection(&mut self, name: &str, own: HitCollector) {
        let key = |key: RankKey| RankKey { id: DocId::joined(name, key.id.as_str()), ..key };
        let group = |group: Value| match group {
            Value::Keyword(group) => Value::Keyword(DocId::joined(name, &group).to_string()),
            _ => unreachable!("only keywords make groups"),
        };
        let grouped = |(own, value): Grouped| (key(own), value.map(group));
        let position = |mut position: SortPosition| {
            position.id = DocId::joined(name, position.id.as_str());
            position
        };
        self.matches += own.matches;
        self.facets.merge(own.facets);
        self.best.merge_as(own.best, key, group);
        self.sorted.merge_as(own.sorted, position, group);
        self.by_text.merge_as(own.by_text, grouped, group);
        self.by_vector.merge_as(own.by_vector, grouped, group);
    }
}
