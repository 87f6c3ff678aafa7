//! Keeps `related` and `collapse` from joining documents of different collections.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Counts, Filter, Held, Qualifier, Related, Result, Tally, Value};
use tideline_protocol::{add_page, first_page};

use crate::coordinator::Coordinator;
use crate::tally::{RelatedBudget, query_for_values};

type ByCollection = BTreeMap<Qualifier, Arc<Counts>>;

impl Coordinator<'_> {
    /// Collects each collection's values. All share the first round, which is enough unless a shard has very many.
    pub async fn values_by_collection(
        &self,
        related: &Related,
        room: &mut RelatedBudget,
        held: &mut Held,
    ) -> Result<ByCollection> {
        let (layout, first) = (self.layout(), first_page(self.tally_sizes().page));
        let (mut columns, _page) =
            self.tallies(query_for_values(related, &first), self.every_shard()).await?;
        let mut all = ByCollection::new();
        let mut tallies = columns.swap_remove(0).into_iter();
        for (index, collection) in layout.collections.iter().enumerate() {
            let own = Vec::from_iter(tallies.by_ref().take(collection.shards.len()));
            let (mut values, asked) = (Counts::default(), Some(first.clone()));
            let add = move |tallies: &[Tally]| (add_page(&mut values, tallies, asked), values);
            let (next, mut values) = self.add_up(own, add).await;
            if next.is_some() {
                let shards = Vec::from_iter(layout.shards_of(index).map(|shard| (shard, Vec::new())));
                values = self.values_of(related, &shards, *room, held).await?;
            } else {
                held.add(values.bytes())?;
            }
            *room = room.after(&values)?;
            all.extend((!values.is_empty()).then(|| (Qualifier::of(index), values.into())));
        }
        Ok(all)
    }
}

/// Passes the documents of some groups of a `collapse`, whose names are qualified and ascend.
///
/// That is a `related` to nothing, with their values given. No document contributes one, so each has the count 0.
pub(crate) fn in_groups(by: &str, groups: &[String]) -> Filter {
    let mut all = BTreeMap::<Qualifier, Counts>::new();
    for (index, name) in groups.iter().filter_map(|group| Qualifier::split(group)) {
        all.entry(Qualifier::of(index)).or_default().push(&Value::key_of_keyword(name), 0);
    }
    let by_collection = Some(Arc::new(all.into_iter().map(|(key, values)| (key, values.into())).collect()));
    let to = Filter::Or(Vec::new());
    Filter::Related(Box::new(Related { by: by.to_owned(), to, values: None, named: None, by_collection }))
}
