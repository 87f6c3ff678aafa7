//! Work in one matter doesn't grow with the other matters of its segment.

use std::cell::Cell;
use std::ops::Bound;
use std::sync::Arc;

use tideline_index::{Settings, ShardStore, View, prepare};
use tideline_model::{
    AttributeKind, Change, Document, Filter, Pacer, Schema, Scope, Snapshot, TallyColumn, TallyQuery,
    TallySelection, TallySource, Value, run_steps,
};
use tideline_runtime::MemoryDisk;

use crate::world::FOLDER;

const OWN: usize = 20;

/// One segment with the matter `own`, and so many documents of another.
fn shard_beside(others: usize) -> View {
    store_beside(others).view(Snapshot(1))
}

fn store_beside(others: usize) -> ShardStore {
    let attributes =
        ["matter", "family", "kind"].map(|name| (name.to_owned(), AttributeKind::Keyword)).into();
    let schema = Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() };
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), Settings::default());
    let upsert = |number: usize| {
        let matter = if number < OWN { "own" } else { "other" };
        let values = [("matter", matter), ("family", &format!("f{}", number / 2)), ("kind", "mail")];
        let attributes = values.map(|(name, value)| (name.to_owned(), Value::Keyword(value.into()))).into();
        Change::Upsert(Document { id: number.to_string().into(), attributes, ..Document::default() })
    };
    let shard = shard.unwrap();
    shard.apply(Snapshot(1), prepare(&schema, &Vec::from_iter((0..OWN + others).map(upsert)))).unwrap();
    shard
}

/// How many steps it takes to count the families of the documents that pass, which must be those of `own`.
fn steps(view: &View, filter: Filter) -> usize {
    let source = TallySource::Attribute("family".into());
    let columns = vec![TallyColumn { source, period: None, selection: TallySelection::Commonest(100) }];
    let query = TallyQuery { filter: Some(filter), columns, ..TallyQuery::default() };
    let steps = Cell::new(0);
    let never = || steps.replace(steps.get() + 1) == usize::MAX;
    let tallies = run_steps(
        view.tally(&query, &mut tideline_model::Room::without_limit().held(), &mut Pacer::without_limit()),
        &never,
    )
    .unwrap();
    assert!(tallies[0].counts.iter().map(|entry| entry.1).eq([2; OWN / 2]));
    steps.get()
}

#[test]
fn filters_and_facets_in_a_matter_take_no_more_steps_beside_other_matters() {
    let (alone, beside) = (shard_beside(0), shard_beside(50_000));
    let keyword = |word: &str| Value::Keyword(word.into());
    let is = |name: &str, word| Filter::In { attribute: name.into(), values: [keyword(word)].into() };
    let scope = Scope { attribute: "matter".into(), value: keyword("own") };
    let filters = [
        is("kind", "mail"),
        Filter::Exists("family".into()),
        Filter::Between {
            attribute: "family".into(),
            lower: Bound::Included(keyword("f")),
            upper: Bound::Unbounded,
        },
        Filter::Like { attribute: "family".into(), pattern: "?*".into() },
    ];
    for filter in filters {
        // Many clauses add up to a step what one alone would not.
        let many = Filter::Or(vec![filter; 20]);
        let in_scope = |view: &View| steps(&view.within(Some(&scope)), many.clone());
        assert!(in_scope(&beside) <= in_scope(&alone) + 1, "{many:?}");
        let plain = Filter::And(vec![many.clone(), Filter::And(vec![is("matter", "own")])]);
        assert!(steps(&beside, plain.clone()) <= steps(&alone, plain) + 1, "{many:?}");
    }
}

#[test]
fn a_matter_counts_just_the_few_values_that_are_asked_for() {
    let scope = Scope { attribute: "matter".into(), value: Value::Keyword("own".into()) };
    let view = shard_beside(5000).within(Some(&scope));
    for (family, counts) in [("f3", vec![2]), ("f300", vec![]), ("absent", vec![])] {
        let selection = TallySelection::Only([(Value::key_of_keyword(family), 1)].into_iter().collect());
        let columns =
            vec![TallyColumn { source: TallySource::Attribute("family".into()), period: None, selection }];
        let query = TallyQuery { columns, ..TallyQuery::default() };
        let tallies = run_steps(
            view.tally(
                &query,
                &mut tideline_model::Room::without_limit().held(),
                &mut Pacer::without_limit(),
            ),
            &|| false,
        );
        assert_eq!(Vec::from_iter(tallies.unwrap()[0].counts.iter().map(|entry| entry.1)), counts);
    }
}

#[test]
fn a_filter_is_evaluated_once_until_a_purge_clears_what_is_remembered() {
    let shard = store_beside(20_000);
    let own = Filter::In { attribute: "matter".into(), values: [Value::Keyword("own".into())].into() };
    let like = Filter::Like { attribute: "family".into(), pattern: "*x*".into() };
    let filter = Filter::Or([vec![like; 5], vec![own]].concat());
    let view = shard.view(Snapshot(1));
    let [first, again] = [(); 2].map(|()| steps(&view, filter.clone()));
    assert!(first > 10 && again == 1, "{first} steps, and then {again}");

    let segment = &view.segments().unwrap()[0];
    assert_eq!(segment.recall_passing(filter.local_digest()).map(|it| it.len()), Some(OWN as u32));
    shard.apply(Snapshot(2), prepare(view.schema(), &[Change::Purge("0".into())])).unwrap();
    assert_eq!(segment.recall_passing(filter.local_digest()), None);
}
