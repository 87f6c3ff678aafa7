//! Work whose size a request chooses pauses by that size, and reserves the memory that it takes.

use std::cell::Cell;
use std::sync::Arc;

use tideline_index::{Settings, ShardStore, View, prepare};
use tideline_model::objections::SightingsQuery;
use tideline_model::{
    AttributeKind, Change, Document, Error, ErrorCode, Expandable, Filter, Match, Pacer, Pattern, Result,
    Room, Schema, Snapshot, TallyColumn, TallyQuery, TallySelection, TallySource, Tracing, Value, run_steps,
};
use tideline_runtime::{ByteAccount, MemoryDisk};

use crate::world::FOLDER;

const MIB: u64 = 1 << 20;

/// A shard whose documents have these texts, both as their text and as their keyword `note`.
fn shard_of(texts: impl IntoIterator<Item = String>) -> View {
    let schema = Schema::default();
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), Settings::default());
    let shard = shard.unwrap();
    let upsert = |(number, text): (usize, String)| {
        let attributes = [("note".to_owned(), Value::Keyword(text.clone()))].into();
        Change::Upsert(Document {
            id: number.to_string().into(),
            text,
            attributes,
            vector: None,
            passages: Vec::new(),
            salt: None,
        })
    };
    let changes = Vec::from_iter(texts.into_iter().enumerate().map(upsert));
    shard.apply(Snapshot(1), prepare(&schema, &changes)).unwrap();
    shard.view(Snapshot(1))
}

/// Counts the documents that pass by the values of `source`, within so much memory. Returns the
/// total, and the number of steps.
fn count(view: &View, filter: Option<Filter>, source: TallySource, room_bytes: u64) -> Result<(u64, usize)> {
    let account = ByteAccount::default();
    let room = Room::new(move |bytes| match account.charge_within(bytes as u64, room_bytes) {
        Some(charge) => Ok(Box::new(charge)),
        None => Err(Error::new(ErrorCode::Overloaded, "no room")),
    });
    let selection = TallySelection::After { key: Vec::new(), limit: u32::MAX };
    let columns = vec![TallyColumn { source, period: None, selection }];
    let query = TallyQuery { filter, columns, ..TallyQuery::default() };
    let steps = Cell::new(0);
    let never = || steps.replace(steps.get() + 1) == usize::MAX;
    let tallies = run_steps(view.tally(&query, &mut room.held(), &mut Pacer::within(&room)), &never)?;
    Ok((tallies[0].counts.iter().map(|entry| entry.1).sum(), steps.get()))
}

fn notes() -> TallySource {
    TallySource::Attribute("note".into())
}

fn matching(expression: &str) -> Filter {
    Filter::Match(Match::parse(expression).unwrap())
}

/// How many documents pass, counted by a word that each has once.
fn passing(view: &View, filter: Filter, room_bytes: u64) -> Result<u64, ErrorCode> {
    let source = TallySource::Tokens(Expandable { attribute: None, pattern: Pattern::Term("the".into()) });
    count(view, Some(filter), source, room_bytes).map(|counted| counted.0).map_err(|error| error.code)
}

#[test]
fn a_long_list_of_distinct_values_or_ids_takes_many_steps() {
    let view = shard_of(["7".to_owned()]);
    let values: Arc<[Value]> = (0..200_000).map(|number| Value::Keyword(number.to_string())).collect();
    for attribute in ["note", Filter::ID] {
        let filter = Filter::In { attribute: attribute.into(), values: values.clone() };
        let (found, steps) = count(&view, Some(filter), notes(), MIB).unwrap();
        assert!(found == 1 && steps > 100, "{found} after {steps} steps");
    }
}

#[test]
fn a_pattern_on_one_long_value_takes_many_steps() {
    let view = shard_of(["a".repeat(100_000) + "b"]);
    let pattern = format!("*{}b*", "a".repeat(200));
    for filter in [matching(&pattern), Filter::Like { attribute: "note".into(), pattern }] {
        let (found, steps) = count(&view, Some(filter), notes(), MIB).unwrap();
        assert!(found == 1 && steps > 100, "{found} after {steps} steps");
    }
}

#[test]
fn the_tokens_that_explain_lists_are_counted_in_many_steps_and_in_reserved_memory() {
    let view = shard_of([(0..50_000).map(|number| format!("w{number} ")).collect::<String>()]);
    let tokens = |pattern: &str| {
        TallySource::Tokens(Expandable { attribute: None, pattern: Pattern::Wildcard(pattern.into()) })
    };
    let (found, steps) = count(&view, None, tokens("*x*"), MIB).unwrap();
    assert!(found == 0 && steps > 10, "{found} after {steps} steps");
    assert_eq!(count(&view, None, tokens("w*"), 16 * MIB).unwrap().0, 50_000);
    assert_eq!(count(&view, None, tokens("w*"), 2 * MIB).unwrap_err().code, ErrorCode::Overloaded);
}

#[test]
fn a_page_of_values_is_reserved() {
    let view = shard_of((0..10_000).map(|number| format!("{number:0100}")));
    assert_eq!(count(&view, None, notes(), 4 * MIB).unwrap().0, 10_000);
    assert_eq!(count(&view, None, notes(), MIB).unwrap_err().code, ErrorCode::Overloaded);
}

/// One list of this document's words takes 2.3 MiB.
#[test]
fn not_near_reserves_its_lists_and_keeps_few_of_them_along_a_chain() {
    let view = shard_of(["the ".to_owned() + &"e ".repeat(100_000)]);
    let chain = (0..29).fold("e".to_owned(), |chain, _| format!("e PRE/9 ({chain})"));
    let filter = matching(&format!("({chain}) NOT W/1 zzz"));
    assert_eq!(passing(&view, filter.clone(), 2 * MIB), Err(ErrorCode::Overloaded));
    assert_eq!(passing(&view, filter, 8 * MIB), Ok(1));
}

/// Each `and` keeps a set of 2,500 bytes.
#[test]
fn the_sets_that_conditions_with_match_keep_are_reserved() {
    let view = shard_of((0..20_000).map(|number| format!("the w{}", number % 2)));
    let note = Filter::In { attribute: "note".into(), values: [Value::Keyword("the w1".into())].into() };
    let filter = Filter::Or(vec![Filter::And(vec![note, matching("the")]); 1000]);
    assert_eq!(passing(&view, filter.clone(), MIB), Err(ErrorCode::Overloaded));
    assert_eq!(passing(&view, filter, 4 * MIB), Ok(10_000));
}

/// The steps that it takes to find the relatives of the family `own`, beside so many erased documents of other families, and
/// so many versions of one id in `replaced`.
fn steps_for_relatives(purged: usize, (versions, replaced): (u64, &str)) -> usize {
    let kinds = [("family".into(), AttributeKind::Keyword), ("privileged".into(), AttributeKind::Boolean)];
    let schema = Schema { attributes: kinds.into(), ..Schema::default() };
    let disk = Arc::new(MemoryDisk::default());
    let shard = ShardStore::open(disk, FOLDER, schema.clone(), Settings::default()).unwrap();
    shard.take_scope_keys_from(Arc::new(|| Tracing { keys: None, keeps_kin: true }));
    let upsert = |id: &str, family: &str| {
        let attributes =
            [("family".into(), Value::Keyword(family.into())), ("privileged".into(), Value::Boolean(true))];
        Change::Upsert(Document { id: id.into(), attributes: attributes.into(), ..Document::default() })
    };
    let ids = Vec::from_iter((0..=purged).map(|number| number.to_string()));
    let first = ids.iter().map(|id| upsert(id, id)).chain([upsert("message", "own")]).collect();
    let purges = ids.iter().map(|id| Change::Purge(id.as_str().into())).collect();
    let again = (0..versions).map(|_| vec![upsert("status", replaced)]);
    for (number, changes) in (1..).zip([first, purges].into_iter().chain(again)) {
        shard.apply(Snapshot(number), prepare(&schema, &changes)).unwrap();
    }
    let last = Snapshot(2 + versions);
    shard.checkpoint().unwrap();
    while shard.erased_through() < last {
        shard.erase_once().unwrap();
    }
    let query = SightingsQuery {
        schema,
        scope: None,
        snapshots: vec![last],
        through: last,
        access: None,
        is_filtered: false,
        families: [("family".into(), true)].into(),
        tests: Vec::new(),
        sought: Some([("family".into(), ["own".into()].into())].into()),
    };
    let steps = Cell::new(0);
    let never = || steps.replace(steps.get() + 1) == usize::MAX;
    let found = run_steps(shard.view(last).relatives(&query, &mut Pacer::without_limit()), &never).unwrap();
    assert_eq!(
        (found.members.len(), found.purged.len(), found.untraced.len()),
        (1 + usize::from(replaced == "own"), 0, 0)
    );
    steps.get()
}

#[test]
fn the_work_for_a_family_follows_its_own_past_and_no_other() {
    assert!(steps_for_relatives(20_000, (2000, "other")) <= steps_for_relatives(0, (1, "other")) + 1);
    let [some, twice] = [1000, 2000].map(|versions| steps_for_relatives(0, (versions, "own")));
    assert!(some > 10 && twice <= 2 * some + 2, "{some} and {twice} steps");
}
