//! Sorted pages and tallies of a shard, against the same worked out from its live documents.

use std::collections::BTreeMap;

use tideline_corpus::Limits;
use tideline_index::{Settings, SortedPage, View};
use tideline_model::{
    Counts, Document, Expandable, Filter, Matching, Pattern, Period, Sort, SortKey, Tally, TallyColumn,
    TallyQuery, TallySelection, TallySource, TextQuery, Value,
};
use tideline_postings::{Pacer, run_steps};
use tideline_reference::passes;
use tideline_runtime::MemoryDisk;

use crate::world::World;

/// Calls `check` with views of grown shards, each with a filter.
fn for_many_views(mut check: impl FnMut(&mut World, &View, &Filter)) {
    for seed in 0..6 {
        let limits = Limits { ids: 200, changes_per_write: 40, ..Limits::SMALL };
        let mut world = World::with(seed, limits, Settings::small());
        let shard = world.open(&MemoryDisk::default()).unwrap();
        world.grow(&shard, 6);
        for round in 0..30 {
            let view = shard.view(world.any_snapshot());
            let filter = if round % 2 == 0 { Filter::And(Vec::new()) } else { world.adversary.filter() };
            check(&mut world, &view, &filter);
        }
    }
    for_few_of_many_documents(check);
}

/// The same with filters that pass few of a segment's documents, whose values are then looked up by ordinal.
fn for_few_of_many_documents(mut check: impl FnMut(&mut World, &View, &Filter)) {
    let limits = Limits { ids: 2000, changes_per_write: 800, ..Limits::SMALL };
    let mut world = World::with(6, limits, Settings { max_segment_bytes: 1 << 30, ..Settings::small() });
    let shard = world.open(&MemoryDisk::default()).unwrap();
    world.grow(&shard, 4);
    for round in 0..120 {
        let view = shard.view(world.any_snapshot());
        let ids = (0..[8, 40, 200][round % 3]).map(|_| Value::Keyword(world.adversary.id().as_str().into()));
        let mut parts = vec![Filter::In { attribute: Filter::ID.into(), values: ids.collect() }];
        parts.extend((round % 2 == 1).then(|| world.adversary.filter()));
        check(&mut world, &view, &Filter::And(parts));
    }
}

fn passing<'a>(world: &'a World, view: &View, filter: &Filter) -> Vec<&'a Document> {
    let live = world.history.live(view.snapshot()).filter(|it| passes(filter, it));
    live.map(|it| &it.document).collect()
}

/// A document's value as a key, and its id.
type Place = (Option<Vec<u8>>, String);

fn sort_key((value, id): &Place) -> SortKey<'_> {
    SortKey { value: value.as_deref(), id }
}

#[test]
fn a_sorted_page_has_the_first_documents_after_its_start_and_few_others() {
    for_many_views(|world, view, filter| {
        for (attribute, descending) in
            [("sent", false), ("sent", true), ("privileged", false), ("custodian", true)]
        {
            let sort = Sort::By { attribute: attribute.into(), descending };
            let place =
                |it: &Document| (it.attributes.get(attribute).map(Value::key), it.id.as_str().to_owned());
            let mut all: Vec<Place> = passing(world, view, filter).into_iter().map(place).collect();
            all.sort_by(|a, b| sort.compare(sort_key(a), sort_key(b)));
            let skipped = world.adversary.rng().below(all.len() as u64 + 1) as usize;
            let limit = *world.adversary.rng().pick(&[1, 2, 5, 40]);
            let page =
                SortedPage { attribute, descending, after: all[..skipped].last().map(sort_key), limit };

            let mut visited = Vec::new();
            for segment in view.segments().unwrap() {
                let within = segment.passing(Some(filter), &|| false).unwrap();
                let before = visited.len();
                let visit = |key: SortKey| visited.push((key.value.map(<[u8]>::to_vec), key.id.to_owned()));
                segment.first_sorted(page, &within, visit).unwrap();
                // A patched attribute has two layers, and each may give a whole page.
                assert!(visited.len() - before <= 2 * limit);
            }
            visited.sort_by(|a, b| sort.compare(sort_key(a), sort_key(b)));
            visited.truncate(limit);
            assert_eq!(visited, all[skipped..all.len().min(skipped + limit)], "{sort:?}, after {skipped}");
        }
    });
}

fn tally(
    view: &View,
    query: TallyQuery,
    name: &str,
    period: Option<Period>,
    selection: TallySelection,
) -> Tally {
    let columns = vec![TallyColumn { source: TallySource::Attribute(name.into()), period, selection }];
    let query = TallyQuery { columns, ..query };
    run_steps(
        view.tally(&query, &mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit()),
        &|| false,
    )
    .unwrap()
    .remove(0)
}

/// How many of the documents hold each value.
fn count(documents: &[&Document], name: &str, period: Option<Period>) -> Vec<(Vec<u8>, u64)> {
    let mut counts = BTreeMap::new();
    for value in documents.iter().filter_map(|document| document.attributes.get(name)) {
        let key = |member: &Value| match (member, period) {
            (&Value::Date(date), Some(period)) => Value::Keyword(period.name(date)).key(),
            _ => member.key(),
        };
        for key in std::collections::BTreeSet::from_iter(value.members().iter().map(key)) {
            *counts.entry(key).or_default() += 1;
        }
    }
    counts.into_iter().collect()
}

#[test]
fn a_tally_has_the_values_that_it_selects_and_bounds_the_rest() {
    for_many_views(|world, view, filter| {
        for (name, period) in [("tags", None), ("custodian", None), ("sent", Some(Period::Month))] {
            let all = count(&passing(world, view, filter), name, period);
            let query = TallyQuery { filter: Some(filter.clone()), ..TallyQuery::default() };
            let select = |selection| tally(view, query.clone(), name, period, selection);
            let counts_of = |entries: &[(Vec<u8>, u64)]| Counts::from_iter(entries.iter().cloned());

            let skipped = world.adversary.rng().below(all.len() as u64 + 1) as usize;
            let key = all[..skipped].last().map(|entry| entry.0.clone()).unwrap_or_default();
            let page = select(TallySelection::After { key, limit: 2 });
            assert_eq!(page.counts, counts_of(&all[skipped..all.len().min(skipped + 2)]));
            assert_eq!(page.withheld > 0, all.len() > skipped + 2);

            let some = counts_of(&Vec::from_iter(all.iter().step_by(2).cloned()));
            assert_eq!(select(TallySelection::Only(some.clone())).counts, some);
            let of_others = count(&passing(world, view, &Filter::And(Vec::new())), name, period);
            assert_eq!(select(TallySelection::Only(counts_of(&of_others))).counts, counts_of(&all));

            let commonest = select(TallySelection::Commonest(2));
            let (sent, withheld): (Vec<_>, Vec<_>) =
                all.iter().cloned().partition(|entry| commonest.counts.contains(&entry.0));
            assert_eq!(commonest.counts, counts_of(&sent));
            assert_eq!(sent.len(), all.len().min(2));
            assert_eq!(commonest.withheld, withheld.iter().map(|entry| entry.1).max().unwrap_or(0));
            assert!(sent.iter().all(|entry| entry.1 >= commonest.withheld));
        }
    });
}

#[test]
fn a_tally_counts_only_documents_that_the_ranking_matches() {
    for_many_views(|world, view, _| {
        let word =
            world.history.live(view.snapshot()).find_map(|it| it.tokens.first().cloned()).unwrap_or_default();
        for (has_text, vector) in [(true, false), (false, true), (true, true)] {
            let live = world.history.live(view.snapshot());
            let matches = live
                .filter(|it| has_text && it.tokens.contains(&word) || vector && it.document.vector.is_some());
            let expected = count(&Vec::from_iter(matches.map(|it| &it.document)), "custodian", None);
            let matching = Matching { text: has_text.then(|| TextQuery::new(&word)), vector };
            let query = TallyQuery { matching, ..TallyQuery::default() };
            let found = tally(view, query, "custodian", None, TallySelection::Commonest(1_000));
            assert_eq!(found.counts, Counts::from_iter(expected));
        }
    });
}

#[test]
fn a_tally_of_tokens_counts_the_documents_that_hold_each() {
    for_many_views(|world, view, _| {
        let mut expected = BTreeMap::<Vec<u8>, u64>::new();
        for document in world.history.live(view.snapshot()) {
            for token in std::collections::BTreeSet::from_iter(&document.tokens)
                .into_iter()
                .filter(|it| it.starts_with('b'))
            {
                *expected.entry(Value::key_of_keyword(token)).or_default() += 1;
            }
        }
        let source =
            TallySource::Tokens(Expandable { attribute: None, pattern: Pattern::Wildcard("b*".into()) });
        let columns =
            vec![TallyColumn { source, period: None, selection: TallySelection::Commonest(u32::MAX) }];
        let query = TallyQuery { columns, ..TallyQuery::default() };
        let tallies = run_steps(
            view.tally(
                &query,
                &mut tideline_model::Room::without_limit().held(),
                &mut Pacer::without_limit(),
            ),
            &|| false,
        )
        .unwrap();
        assert_eq!(tallies[0].counts, Counts::from_iter(expected));
    });
}

#[test]
fn a_shards_share_of_a_fingerprint_is_that_of_its_families() {
    for_many_views(|world, view, filter| {
        let families = Counts::from_iter(count(&passing(world, view, filter), "custodian", None));
        let related = Filter::related("custodian", filter.clone());
        let share = run_steps(view.related_share(&related, &mut Pacer::without_limit()), &|| false);
        assert_eq!(share, Ok(families.fingerprint()));
    });
}

#[test]
fn values_that_are_too_long_for_one_frame_come_in_pages() {
    use tideline_index::{ShardStore, prepare};
    use tideline_model::{Change, Schema, Snapshot};

    let schema = Schema::default();
    let disk = std::sync::Arc::new(MemoryDisk::default());
    let shard = ShardStore::open(disk, "shard", schema.clone(), Settings::default()).unwrap();
    let upsert = |number: u32| {
        let attributes = [("long".to_owned(), Value::Keyword(number.to_string().repeat(6 << 20)))].into();
        Change::Upsert(Document { id: number.to_string().into(), attributes, ..Document::default() })
    };
    shard.apply(Snapshot(1), prepare(&schema, &Vec::from_iter((1..=4).map(upsert)))).unwrap();
    let select = |selection| {
        let tally = tally(&shard.view(Snapshot(1)), TallyQuery::default(), "long", None, selection);
        (tally.counts.len(), tally.withheld)
    };
    assert_eq!(select(TallySelection::Commonest(2)), (2, 1));
    assert_eq!(select(TallySelection::Commonest(4)), (0, 1));
    assert_eq!(select(TallySelection::After { key: Vec::new(), limit: 4 }), (3, 1));
}
