//! Keeps `related` and `collapse` from joining documents of different collections.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::{Counts, Filter, Held, Qualifier, Related, Result, ShardId, Tally, TallyQuery, Value};
use tideline_protocol::{add_page, first_page};

use crate::coordinator::Coordinator;
use crate::tally::{RelatedBudget, query_for_values, unreadable};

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
        let query = TallyQuery { by_shard: true, ..query_for_values(related, &first) };
        let (mut columns, _page) = self.tallies(query, self.every_group()).await?;
        let (tallies, shards) =
            (columns.swap_remove(0), layout.members(&Vec::from_iter(layout.groups().map(ShardId))));
        if tallies.len() != shards.len() {
            return Err(unreadable());
        }
        let mut by_index = BTreeMap::<usize, Vec<Tally>>::new();
        for (shard, tally) in shards.iter().zip(tallies).filter(|(_, tally)| *tally != Tally::default()) {
            by_index.entry(shard.index.into()).or_default().push(tally);
        }
        let mut all = ByCollection::new();
        for (index, own) in by_index {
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
