//! The rules of sorts, facets, `related` and patches, each on a small example.

use std::collections::BTreeMap;
use std::sync::Arc;

use tideline_model::*;

fn schema() -> Schema {
    use AttributeKind::*;
    let kinds =
        [("matter", Keyword), ("family", Keyword), ("tags", Keywords), ("sent", Date), ("subject", Text)];
    let attributes = kinds.map(|(name, kind)| (name.to_owned(), kind)).into();
    Schema { attributes, cluster_by: Some("matter".into()), ..Schema::default() }
}

fn listing() -> Search {
    Search::top(10, Ranking::Listing)
}

fn keyword(word: &str) -> Value {
    Value::Keyword(word.into())
}

fn words(words: &[&str]) -> Vec<String> {
    words.iter().map(|&word| word.to_owned()).collect()
}

fn by(attribute: &str, descending: bool) -> Sort {
    Sort::By { attribute: attribute.into(), descending }
}

#[test]
fn a_hit_and_its_rank_key_stand_for_each_other() {
    let digest = keyword(&"0f".repeat(32));
    let sample = Sort::Sample("seed".into());
    for (sort, value) in [
        (by("family", true), Some(keyword("f1"))),
        (by("family", false), None),
        (sample.clone(), Some(digest.clone())),
    ] {
        let key = sort.rank_key_of_hit(value.as_ref(), &"d1".into());
        assert_eq!(sort.hit_of(&key), Ok((RankKey { score: Score::ZERO, id: "d1".into() }, value)));
    }
    let key = SortKey { value: Some(&[0x0f; 32]), id: "d1" };
    assert_eq!(sample.rank_key_of_hit(Some(&digest), &"d1".into()), sample.rank_key(key));
    assert!(sample.hit_of(&RankKey { score: Score::ZERO, id: "0f".into() }).is_err());
}

#[test]
fn a_descending_sort_reverses_values_but_not_ids() {
    let key = |value, id| SortKey { value, id };
    let order = [key(Some(b"b"), "d2"), key(Some(b"a"), "d1"), key(Some(b"a"), "d3"), key(None, "d0")];
    assert!(order.is_sorted_by(|&a, &b| by("family", true).compare(a, b).is_lt()));
    assert!(by("family", false).compare(order[1], order[0]).is_lt());
}

#[test]
fn a_facet_must_suit_its_attribute() {
    let is_valid = |name: &str, facet| {
        schema().validate_search(Search { facets: [(name.to_owned(), facet)].into(), ..listing() }).is_ok()
    };
    assert!(is_valid("sent", Facet::Per(Period::Day)) && is_valid("tags", Facet::Top(Facet::MAX_TOP)));
    assert!(!is_valid("sent", Facet::Top(1)) && !is_valid("tags", Facet::Per(Period::Day)));
    assert!(!is_valid("subject", Facet::Top(1)) && !is_valid("tags", Facet::Top(0)));
    assert_eq!([Facet::Per(Period::Day).period(), Facet::Top(1).period()], [Some(Period::Day), None]);
}

#[test]
fn a_period_is_named_by_the_start_of_its_dates() {
    let date = Date::parse("2001-12-07T23:59:59Z").unwrap();
    assert_eq!(
        [Period::Year, Period::Month, Period::Day].map(|it| it.name(date)),
        ["2001", "2001-12", "2001-12-07"]
    );
}

#[test]
fn a_receipts_digest_covers_sorts_and_facets() {
    let hits = Digest::of(b"hits");
    let sorted = |word| Details { sorts: vec![Some(keyword(word))], ..Details::default() };
    let counted = |count| {
        let facets = [("tags".to_owned(), vec![Bucket { value: keyword("a"), count }])].into();
        Details { facets, ..Details::default() }
    };
    let digests =
        [Details::default(), sorted("a"), sorted("b"), counted(1), counted(2)].map(|it| it.digest_with(hits));
    assert_eq!(digests[0], hits);
    assert_eq!(std::collections::BTreeSet::from(digests).len(), digests.len());
}

#[test]
fn a_page_of_a_tally_that_is_cut_short_must_have_passed_its_start() {
    let asked = TallySelection::After { key: b"b".to_vec(), limit: 1 };
    let progresses = |key: &str, withheld| {
        Tally { counts: Counts::from_iter([(key, 1)]), withheld }.makes_progress(&asked)
    };
    assert!(progresses("c", 1) && progresses("b", 0));
    assert!(!progresses("b", 1) && !progresses("a", 1));
}

#[test]
fn a_tally_counts_what_the_ranking_matches() {
    let text = TextQuery::new("bid");
    assert_eq!(Matching::from(&Ranking::Text(text.clone())), Matching { text: Some(text), vector: false });
}

#[test]
fn related_clauses_are_collected_from_the_inside_out_and_each_once() {
    let everything = || Filter::And(Vec::new());
    let nested = Filter::related("outer", Filter::Not(Box::new(Filter::related("inner", everything()))));
    let mut filter = Filter::Or(vec![nested, Filter::related("beside", everything())]);
    let mut order = Vec::new();
    let mut fingerprint = 0u64;
    while let Some(related) = filter.next_uncollected() {
        let values = Counts::from_iter([(related.by.clone(), 1)]);
        fingerprint = fingerprint.wrapping_add(values.fingerprint());
        related.values = Some(Arc::new(values));
        order.push(related.by.clone());
    }
    assert_eq!(order, ["inner", "outer", "beside"]);
    assert!(filter.all_related().iter().map(|related| &related.by).eq(&order));
    assert_eq!(filter.related_fingerprint(), fingerprint);
}

#[test]
fn the_limit_on_bytes_leaves_room_for_the_most_families_with_usual_ids() {
    const { assert!(Related::MAX_BYTES / Related::MAX_VALUES >= 64) };
}

fn amend(remove: &[&str], add: &[&str]) -> Operation {
    Operation::Amend { remove: words(remove), add: words(add) }
}

fn edit(name: &str, operation: Operation) -> Edit {
    Edit::new([(name.to_owned(), operation)].into())
}

#[test]
fn operations_apply_in_order() {
    let list = |list: &[&str]| Some(Value::Keywords(words(list)));
    let applied = |operations: &[Operation]| Operation::apply_all(list(&["a", "b", "a", "c"]), operations);
    assert_eq!(applied(&[amend(&["a"], &["c", "a", "d", "d"])]), list(&["b", "c", "a", "d"]));
    assert_eq!(applied(&[amend(&["a", "b"], &[]), amend(&["c"], &[])]), None);
    assert_eq!(applied(&[amend(&[], &["d"]), Operation::Unset, amend(&[], &["a"])]), list(&["a"]));

    let mut attributes = BTreeMap::from([("family".to_owned(), keyword("f1"))]);
    edit("family", Operation::Set(keyword("f2"))).apply(&mut attributes);
    assert_eq!(attributes["family"], keyword("f2"));
}

#[test]
fn a_full_list_takes_no_more_keywords() {
    let almost_full = Value::Keywords(vec![String::new(); Value::MAX_KEYWORDS - 1]);
    let Some(Value::Keywords(list)) =
        Operation::apply_all(Some(almost_full), &[amend(&[], &["fits", "too many"])])
    else {
        panic!("it is still a list");
    };
    assert_eq!(list[Value::MAX_KEYWORDS - 1..], ["fits"]);
}

#[test]
fn an_operation_knows_its_size_and_whether_it_depends_on_the_old_value() {
    let operations = [
        Operation::Unset,
        Operation::Set(keyword("a")),
        Operation::Set(Value::Keywords(words(&["a", "b"]))),
        amend(&["a", "b"], &["c", "d", "e"]),
    ];
    assert_eq!(operations.each_ref().map(Operation::values), [0, 1, 2, 5]);
    assert_eq!(operations.each_ref().map(Operation::is_absolute), [true, true, true, false]);
    let bytes = edit("tags", amend(&["abc"], &["defgh"])).bytes();
    assert_eq!(bytes, "tags".len() + size_of::<Operation>() + 2 * size_of::<String>() + "abcdefgh".len());
}

#[test]
fn an_edit_is_refused_under_the_name_of_its_field() {
    let too_long = Operation::Amend { remove: Vec::new(), add: vec![String::new(); Value::MAX_KEYWORDS + 1] };
    for (name, operation, field) in [
        ("subject", Operation::Unset, "unset"),
        ("matter", Operation::Set(keyword("m1")), "set"),
        ("family", amend(&["a"], &[]), "remove"),
        ("family", amend(&[], &["a"]), "add"),
        ("tags", too_long, "add"),
    ] {
        let refusal = schema().validate_edit(&edit(name, operation)).unwrap_err();
        assert!(refusal.message.starts_with(field), "{refusal}");
    }
    let valid = edit("tags", amend(&["a"], &["b"]));
    assert_eq!(schema().validate_edit(&valid), Ok(valid.clone()));
    assert_ne!(valid, edit("tags", Operation::Unset));
}

#[test]
fn equal_edits_of_a_write_are_validated_and_stored_once() {
    let patch = |id: &str, tag| Change::Patch(Patch::new(id.into(), edit("tags", amend(&[], &[tag]))));
    let patches = [patch("a", "hot"), patch("b", "hot"), patch("c", "cold")];
    let write = Write::new([&patches[..], &[Change::Delete("d".into())]].concat());
    let mut changes = schema().validate_write(write.clone()).unwrap().changes;
    assert_eq!(changes, write.changes);
    assert!(Arc::ptr_eq(&changes[0].patch().unwrap().edit, &changes[1].patch().unwrap().edit));

    let groups = PatchGroup::extract(&mut changes);
    assert_eq!((groups.len(), changes.len()), (2, 1));
    let mut regained: Vec<_> = groups.into_iter().flat_map(PatchGroup::into_changes).collect();
    regained.sort_by_key(|change| change.id().clone());
    assert_eq!(regained, patches);
}

#[test]
fn a_patchs_digest_depends_on_its_salt() {
    let patch = Patch::new("a".into(), edit("tags", Operation::Unset));
    assert_ne!(Patch { salt: Salt([1; 16]), ..patch.clone() }.content_digest(), patch.content_digest());
}

#[test]
fn a_salt_depends_on_the_seed_and_the_id() {
    assert_ne!(Salt::derive(1, &"a".into()), Salt::derive(2, &"a".into()));
    assert_ne!(Salt::derive(1, &"a".into()), Salt::derive(1, &"b".into()));
}
