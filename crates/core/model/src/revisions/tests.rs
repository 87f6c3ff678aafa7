use proptest::prelude::*;

use super::*;
use crate::{AttributeKind, Edit, Filter, Operation, Patch, run_steps};

/// Each upsert and patch sets `mark`, and sets `note` to its own number.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Upsert(bool),
    Patch(bool),
    Delete,
    Purge,
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let mark = || prop::bool::weighted(0.3);
    let step = prop_oneof![4 => mark().prop_map(Step::Upsert), 10 => mark().prop_map(Step::Patch), 2 => Just(Step::Delete), 1 => Just(Step::Purge)];
    prop::collection::vec(step, 0..14)
}

fn query_of(is_confined: bool, before: Option<Snapshot>, limit: usize) -> RevisionQuery {
    let attributes =
        [("mark".into(), AttributeKind::Boolean), ("note".into(), AttributeKind::Integer)].into();
    let unmarked = Filter::In { attribute: "mark".into(), values: [Value::Boolean(false)].into() };
    let access_filter = is_confined.then(|| AccessFilter::new(unmarked).unwrap());
    RevisionQuery { schema: Schema { attributes, ..Schema::default() }.into(), access_filter, before, limit }
}

fn page_of(steps: &[Step], is_confined: bool, before: Option<Snapshot>, limit: usize) -> Option<Revisions> {
    let query = query_of(is_confined, before, limit);
    let mut collector = RevisionCollector::new(&query).unwrap();
    for (number, &step) in (0..).zip(steps) {
        let values =
            |mark| [("mark".to_owned(), Value::Boolean(mark)), ("note".to_owned(), Value::Integer(number))];
        let change = match step {
            Step::Upsert(mark) => {
                Change::Upsert(Document { attributes: values(mark).into(), ..Document::default() })
            }
            Step::Patch(mark) => {
                let edit = Edit::new(values(mark).map(|(name, value)| (name, Operation::Set(value))).into());
                Change::Patch(Patch::new("".into(), edit))
            }
            Step::Delete => Change::Delete("".into()),
            Step::Purge => Change::Purge("".into()),
        };
        run_steps(collector.add(Snapshot(number as u64), None, change, &mut Pacer::without_limit()), &|| {
            false
        })
        .unwrap();
    }
    run_steps(collector.finish(&mut Pacer::without_limit()), &|| false).unwrap()
}

/// Whether the document is marked after these steps, or `None` if there is none.
fn mark_after(steps: &[Step]) -> Option<bool> {
    steps.iter().fold(None, |state, step| match *step {
        Step::Upsert(mark) => Some(mark),
        Step::Patch(mark) => state.and(Some(mark)),
        Step::Delete | Step::Purge => None,
    })
}

/// The rule of the module's first lines, for the state after one step.
fn may_be_told(steps: &[Step], place: usize) -> bool {
    let ends_a_version = |next: &usize| !matches!(steps.get(*next), Some(Step::Patch(_)));
    mark_after(&steps[..=place]) == Some(false)
        && !steps[place..].contains(&Step::Purge)
        && (place + 1..=steps.len())
            .filter(ends_a_version)
            .all(|next| mark_after(&steps[..next]) != Some(true))
}

/// Mostly patches of `tags`, which no filter tests.
fn changes() -> impl Strategy<Value = Vec<Change>> {
    let patch = |name: &str, operation| {
        Change::Patch(Patch::new("".into(), Edit::new([(name.into(), operation)].into())))
    };
    let tags = || prop::collection::vec("[a-d]", 0..3);
    let upsert =
        |mark| Document { attributes: [("mark".into(), Value::Boolean(mark))].into(), ..Document::default() };
    let change = prop_oneof![
        3 => any::<bool>().prop_map(move |mark| Change::Upsert(upsert(mark))),
        3 => any::<bool>().prop_map(move |mark| patch("mark", Operation::Set(Value::Boolean(mark)))),
        20 => (tags(), tags()).prop_map(move |(remove, add)| patch("tags", Operation::Amend { remove, add })),
        1 => Just(patch("tags", Operation::Unset)),
        1 => Just(Change::Delete("".into())),
        1 => Just(Change::Purge("".into())),
    ];
    prop::collection::vec(change, 0..30)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]
    #[test]
    fn patches_that_are_applied_together_give_the_same_page(
        changes in changes(), is_confined: bool, before in prop::option::of(0..30u64), limit in 1..4usize,
    ) {
        let query = query_of(is_confined, before.map(Snapshot), limit);
        let page = async |may_wait| {
            let (mut collector, pace) = (RevisionCollector::new(&query)?, &mut Pacer::without_limit());
            for (number, change) in (0..).map(Snapshot).zip(changes.clone()) {
                match may_wait {
                    true => collector.add(number, None, change, pace).await?,
                    false => collector.add_now(number, None, change, pace).await?,
                }
            }
            collector.finish(pace).await
        };
        prop_assert_eq!(run_steps(page(true), &|| false), run_steps(page(false), &|| false));
    }
}

proptest! {
    #[test]
    fn a_confined_caller_is_told_of_just_the_states_that_it_may_fetch(steps in steps()) {
        let allowed = Vec::from_iter((0..steps.len()).rev().filter(|&it| may_be_told(&steps, it)).map(|it| Value::Integer(it as i64)));
        let page = page_of(&steps, true, None, 100);
        prop_assert_eq!(page.is_none(), allowed.is_empty());
        let revisions = page.unwrap_or_default().newest_first;
        let notes = Vec::from_iter(revisions.iter().filter_map(|it| it.attributes.get("note")));
        prop_assert_eq!(&Vec::from_iter(notes.iter().filter_map(|it| it[1].clone())), &allowed);
        prop_assert!(notes.iter().flat_map(|it| &it[0]).all(|old| allowed.contains(old)));
        prop_assert!(revisions.back().is_none_or(|first| first.attributes.contains_key("note")));
    }

    #[test]
    fn pages_add_up_to_the_whole(steps in steps(), is_confined: bool, limit in 1..4usize) {
        let mut joined = VecDeque::<Revision>::new();
        while let Some(page) = page_of(&steps, is_confined, joined.back().map(|it| it.number), limit) {
            prop_assert!(page.newest_first.len() <= limit);
            joined.extend(page.newest_first);
            if !page.has_older {
                break;
            }
        }
        prop_assert_eq!(joined, page_of(&steps, is_confined, None, 100).unwrap_or_default().newest_first);
    }
}
