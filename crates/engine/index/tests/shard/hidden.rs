//! Compares `View::hides_any_of` with a walk through every write, after merges and after the shard is opened again.

use std::collections::BTreeSet;

use tideline_model::{Change, DocId, Filter, Snapshot};
use tideline_postings::{Pacer, run_steps};
use tideline_reference::passes;
use tideline_runtime::MemoryDisk;

use crate::world::World;

/// Whether the id's version of `earlier`, or any later one up to `now`, failed the filter in the end.
pub fn is_hidden(world: &World, id: &DocId, filter: &Filter, earlier: Snapshot, now: Snapshot) -> bool {
    let passes_at = |at| world.history.live(at).find(|it| it.document.id == *id).map(|it| passes(filter, it));
    let supersedes = |change: &Change| change.id() == id && change.patch().is_none();
    let later = world.writes.iter().filter(|(number, _)| earlier < *number && *number <= now);
    let ends = later.filter(|(_, write)| write.changes.iter().any(supersedes)).map(|it| Snapshot(it.0.0 - 1));
    ends.chain([now]).filter_map(passes_at).any(|passes| !passes)
}

#[test]
fn a_snapshot_is_found_to_show_something_hidden_exactly_if_it_does() {
    let mut outcomes = [0; 2];
    for seed in 0..10 {
        let mut world = World::new(seed);
        let disk = MemoryDisk::default();
        let mut shard = world.open(&disk).unwrap();
        for _ in 0..4 {
            world.grow(&shard, 4);
            if world.adversary.rng().percent(50) {
                drop(shard);
                shard = world.open(&disk).unwrap();
            }
            world.invent(2);
            world.replay(&shard);
            for _ in 0..40 {
                let earlier = world.any_snapshot();
                let now = Snapshot(earlier.0 + world.adversary.rng().below(16)).min(world.last());
                let name = *world.adversary.rng().pick(&["tags", "custodian", "privileged"]);
                let values = world.adversary.value(name).map(|value| value.members()).unwrap_or_default();
                let filter = Filter::Not(Box::new(Filter::In {
                    attribute: name.into(),
                    values: values.into_iter().collect(),
                }));
                let shown = world
                    .history
                    .live(earlier)
                    .filter(|it| passes(&filter, it))
                    .map(|it| it.document.id.clone());
                let ids =
                    BTreeSet::from_iter(shown.filter(|id| is_hidden(&world, id, &filter, earlier, now)));
                let (view, expected) = (shard.view(now), !ids.is_empty());
                let listed = run_steps(
                    view.hidden_since(earlier, &filter, None, usize::MAX, &mut Pacer::without_limit()),
                    &|| false,
                );
                assert_eq!(listed, Ok(ids));
                let found =
                    run_steps(view.hides_any_of(earlier, &filter, &mut Pacer::without_limit()), &|| false);
                assert_eq!(found, Ok(expected), "seed {seed}, from {earlier} to {now}, {filter:?}");
                outcomes[usize::from(expected)] += 1;
            }
        }
    }
    assert!(outcomes.iter().all(|&count| count > 100), "{outcomes:?}");
}
