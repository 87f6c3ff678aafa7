//! Sorts, facets and `related` equal the reference's, or are refused, whatever happens to their frames.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{
    AccessFilter, Change, Counts, Document, ErrorCode, Facet, Filter, Grant, Include, RankKey, Ranking,
    Related, Score, Search, Tally, TallySelection, TextQuery, Value, Write,
};
use tideline_protocol::{Frame, Order, Reply, Task};
use tideline_search::{Options, Salvage};
use tideline_transport::{decode, encode};

use crate::cluster::{CASES, Cluster, Packet};

/// Checks two pages of each search, and returns the repairs that they took.
async fn check_review_searches(cluster: &mut Cluster, searches: usize) -> u32 {
    let mut repairs = 0;
    for n in 0..searches {
        let snapshot = (n % 3 == 0).then(|| cluster.snapshots[n % cluster.snapshots.len()]);
        let search = Search { snapshot, ..cluster.adversary.review_search() };
        let first = cluster.check(n % 3, &search).await;
        let next = search.after_hit(&first, first.hits.len() / 2);
        repairs += first.profile.repairs + cluster.check(n % 3, &next).await.profile.repairs;
    }
    repairs
}

fn instead(frame: Frame) -> Vec<(Duration, bytes::Bytes)> {
    vec![(Duration::ZERO, encode(&frame))]
}

#[tokio::test(start_paused = true)]
async fn they_equal_the_reference() {
    for seed in 0..3 {
        check_review_searches(&mut Cluster::start(seed, 3).await, 150).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_sorted_listing_that_a_forged_cutoff_cut_short_is_repaired() {
    let mut cluster = Cluster::start(1, 3).await;
    cluster.tamper(|packet: Packet| match &packet.frame {
        &Frame::Order(attempt, Order::Ask(_)) => {
            let before_all = Order::Cutoff(RankKey { score: Score::ZERO, id: "0".into() });
            [packet.pass(), instead(Frame::Order(attempt, before_all))].concat()
        }
        _ => packet.pass(),
    });
    assert!(check_review_searches(&mut cluster, 40).await > 0);
}

/// The round that collects the values of `related` proves nothing by itself, so the proof of the ranking has
/// to notice a forgery.
#[tokio::test(start_paused = true)]
async fn related_is_not_served_with_a_value_missing_or_added() {
    let forgeries: [fn(&Counts) -> Counts; 2] = [
        |counts| counts.iter().skip(1).collect(),
        |counts| counts.iter().chain([(&b"k\xf4\x8f"[..], 1)]).collect(),
    ];
    for forge in forgeries {
        let cluster = Cluster::start(1, 3).await;
        cluster.tamper(move |packet: Packet| match &packet.frame {
            &Frame::Reply(attempt, Reply::Answer(shard, ref answer))
                if let Some([Tally { counts, withheld: 0 }]) = decode::<Vec<Tally>>(answer).as_deref() =>
            {
                let forged = vec![Tally { counts: forge(counts), withheld: 0 }];
                instead(Frame::Reply(attempt, Reply::Answer(shard, encode(&forged))))
            }
            _ => packet.pass(),
        });
        for ranking in [Ranking::Listing, Ranking::Text(TextQuery::new("bid"))] {
            let filter = Some(Filter::related("matter", Filter::Exists("family".to_owned())));
            let outcome = cluster.search(0, &Search { filter, ..Search::top(10, ranking) }).await;
            assert_eq!(outcome.unwrap_err().code, ErrorCode::Incomplete);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn on_many_nodes_each_shard_gets_only_the_values_that_it_may_hold() {
    let mut cluster = Cluster::of(5, 1, 1).await;
    let dealt = Arc::new(Mutex::new(Vec::new()));
    let seen = dealt.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content()
            && let Some(Task::Scan(query)) = decode(&ask.task)
            && let Some([related]) = query.filter.as_ref().map(Filter::all_related).as_deref()
        {
            for values in ask.shard_requests.iter().filter_map(|part| part.values.as_ref()) {
                assert!(related.values.is_none());
                seen.lock()
                    .push((decode::<Counts>(values).unwrap().len(), related.summary().unwrap().values));
            }
        }
        packet.pass()
    });
    cluster.write_families().await;
    for _ in 0..100 {
        let search = cluster.adversary.review_page();
        let first = cluster.check(0, &search).await;
        cluster.check(0, &search.after_hit(&first, first.hits.len() / 2)).await;
    }
    dealt.lock().clear();
    cluster.check(0, &families_of(Filter::Exists("custodian".to_owned()))).await;
    let dealt = dealt.lock();
    assert!(!dealt.is_empty() && dealt.iter().all(|&(own, all)| 0 < own && own < all / 2), "{dealt:?}");
}

impl Cluster {
    /// Adds 200 families of two, in each of which one document has a custodian.
    async fn write_families(&mut self) {
        let upsert = |number: u32| {
            let family = ("family".to_owned(), Value::Keyword(format!("pair-{}", number / 2)));
            let custodian =
                number.is_multiple_of(2).then(|| ("custodian".to_owned(), Value::Keyword("Ann".into())));
            let attributes = [family].into_iter().chain(custodian).collect();
            Change::Upsert(Document {
                id: format!("member-{number}").into(),
                attributes,
                ..Document::default()
            })
        };
        let write = Write::new((0..400).map(upsert).collect());
        let number = self.nodes[0].replication.writer.write(CASES, write.clone(), None).await.unwrap();
        self.history.apply(number, &self.adversary.schema().validate_write(write).unwrap());
        self.snapshots.push(number);
    }
}

/// What the shards have remembered of the wrong values must not be taken for the right ones either.
#[tokio::test(start_paused = true)]
async fn related_is_not_served_if_a_hash_was_lost_before_its_values_were_dealt() {
    let mut cluster = Cluster::of(5, 1, 1).await;
    cluster.write_families().await;
    let search = families_of(Filter::Exists("custodian".to_owned()));
    let mut rounds = BTreeSet::new();
    cluster.tamper(move |packet: Packet| match packet.content() {
        Frame::Order(attempt, Order::Ask(ask)) if let Some(Task::Hashes { .. }) = decode(&ask.task) => {
            rounds.insert(attempt.round);
            packet.pass()
        }
        Frame::Reply(attempt, Reply::Answer(shard, _)) if rounds.contains(&attempt.round) => {
            instead(Frame::Reply(attempt, Reply::Answer(shard, encode(&Some(bytes::Bytes::new())))))
        }
        _ => packet.pass(),
    });
    assert_eq!(cluster.search(0, &search).await.unwrap_err().code, ErrorCode::Incomplete);
    cluster.tamper(Packet::pass);
    cluster.check(0, &search).await;
}

fn listing_of_related() -> Search {
    let filter = Some(Filter::related("matter", Filter::Exists("family".to_owned())));
    Search { filter, ..Search::top(10, Ranking::Listing) }
}

/// A page that withholds values and names none would be asked for again for ever.
#[tokio::test(start_paused = true)]
async fn an_answer_without_its_tally_or_without_progress_is_refused() {
    for forged in [vec![], vec![Tally { counts: Counts::default(), withheld: 1 }]] {
        let cluster = Cluster::start(1, 3).await;
        cluster.tamper(move |packet: Packet| match &packet.frame {
            &Frame::Reply(attempt, Reply::Answer(shard, ref answer))
                if decode::<Vec<Tally>>(answer).is_some() =>
            {
                instead(Frame::Reply(attempt, Reply::Answer(shard, encode(&forged))))
            }
            _ => packet.pass(),
        });
        let error = cluster.search(0, &listing_of_related()).await.unwrap_err();
        assert!(error.message.contains("unreadable tally"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_shards_divide_a_page_of_values_among_them() {
    let cluster = Cluster::with_shards(2, 3, 1, 3).await;
    let limits = Arc::new(Mutex::new(BTreeSet::new()));
    let seen = limits.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content()
            && let Some(Task::Tally(query)) = decode(&ask.task)
            && let TallySelection::After { limit, .. } = query.columns[0].selection
        {
            seen.lock().insert(limit);
        }
        packet.pass()
    });
    cluster.check(0, &listing_of_related()).await;
    assert_eq!(*limits.lock(), [tideline_search::Settings::small().tally_sizes.page / 2].into());
}

#[tokio::test(start_paused = true)]
async fn facets_are_salvaged_after_the_purge_of_a_document_that_they_did_not_count() {
    let cluster = Cluster::start(1, 3).await;
    let has_family = Filter::Exists("family".to_owned());
    let listing = |filter| Search { filter: Some(filter), ..Search::top(10, Ranking::Listing) };
    let other = cluster.check(0, &listing(Filter::Not(has_family.clone().into()))).await.hits.remove(0);
    let facets = [("matter".to_owned(), Facet::Top(3))].into();
    let search = Search { facets, snapshot: cluster.snapshots.last().copied(), ..listing(has_family) };
    let before = cluster.check(0, &search).await;

    let node = &cluster.nodes[0];
    node.purge(CASES, [other.key.id].into()).await.unwrap();
    assert_eq!(cluster.search(0, &search).await.unwrap_err().code, ErrorCode::SnapshotPurged);
    let salvaged =
        node.searcher.salvage(CASES, search, Options::default(), &Salvage { statistics: None }).await;
    assert_eq!(salvaged.unwrap().details, before.details);
}

/// Records the task of each request from now on.
fn watch_tasks(cluster: &Cluster) -> Arc<Mutex<Vec<Task>>> {
    let tasks = Arc::new(Mutex::new(Vec::new()));
    let seen = tasks.clone();
    cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = packet.content() {
            seen.lock().extend(decode::<Task>(&ask.task));
        }
        packet.pass()
    });
    tasks
}

fn has_values(task: &Task) -> bool {
    let (Task::Scan(query) | Task::ScanWhole(query)) = task else { return matches!(task, Task::Tally(_)) };
    query.filter.iter().flat_map(Filter::all_related).any(|related| related.values.is_some())
}

fn families_of(filter: Filter) -> Search {
    Search {
        filter: Some(Filter::related("family", filter)),
        count: true,
        ..Search::top(5, Ranking::Listing)
    }
}

#[tokio::test(start_paused = true)]
async fn later_pages_neither_collect_nor_send_the_values_of_related() {
    let mut cluster = Cluster::start(1, 1).await;
    let mut search = families_of(Filter::Exists("custodian".to_owned()));
    let tasks = watch_tasks(&cluster);
    for page in 0..6 {
        let answer = cluster.check(0, &search).await;
        assert_eq!(std::mem::take(&mut *tasks.lock()).iter().any(has_values), page == 0);
        search = search.after_hit(&answer, 4);
    }
    // The same page of another snapshot has other values.
    cluster.write().await;
    cluster.check(0, &Search { snapshot: None, ..search }).await;
    assert!(tasks.lock().iter().any(has_values));
}

#[tokio::test(start_paused = true)]
async fn a_later_page_is_searched_afresh_if_a_shard_has_forgotten_its_matches() {
    let cluster = Cluster::start(1, 1).await;
    let search = families_of(Filter::Exists("custodian".to_owned()));
    let next = search.clone().after_hit(&cluster.check(0, &search).await, 4);
    // Even a purge that erases nothing makes its shard forget.
    let strangers = (0..50).map(|number| format!("stranger-{number}").into());
    cluster.nodes[0].purge(CASES, strangers.collect()).await.unwrap();
    let refusals = Arc::new(Mutex::new(Vec::new()));
    let seen = refusals.clone();
    cluster.tamper(move |packet| {
        if let Frame::Reply(_, Reply::Refused(_, error)) = packet.content() {
            seen.lock().push(error.message);
        }
        packet.pass()
    });
    cluster.check(0, &next).await;
    assert!(refusals.lock().contains(&Related::lacks_values().message));
}

#[tokio::test(start_paused = true)]
async fn no_page_shows_what_was_purged_since_an_earlier_one() {
    let cluster = Cluster::start(1, 1).await;
    let search = families_of(Filter::Exists("custodian".to_owned()));
    let next = search.clone().after_hit(&cluster.check(0, &search).await, 0);
    let before = cluster.check(0, &next).await;
    let purged = before.hits[0].key.id.clone();
    cluster.nodes[0].purge(CASES, [purged.clone()].into()).await.unwrap();

    assert_eq!(cluster.search(0, &next).await.unwrap_err().code, ErrorCode::SnapshotPurged);
    let salvage = Salvage { statistics: None };
    let remains = cluster.nodes[0].searcher.salvage(CASES, next.clone(), Options::default(), &salvage).await;
    for answer in [remains, cluster.search(0, &Search { snapshot: None, ..next }).await] {
        let answer = answer.unwrap();
        assert!(answer.count < before.count && answer.hits.iter().all(|hit| hit.key.id != purged));
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_with_a_filter_or_a_scope_gets_none_of_the_matches_that_others_have_left() {
    let mut cluster = Cluster::start(1, 1).await;
    let (wanted, shown) = (Filter::Exists("custodian".to_owned()), Filter::Exists("sent".to_owned()));
    let open = families_of(wanted.clone());
    let first = cluster.check(0, &open).await;
    let open = open.after_hit(&first, 0);
    cluster.check(0, &open).await;

    let related = Filter::related("family", Filter::And(vec![shown.clone(), wanted]));
    let confined = Search { filter: Some(Filter::And(vec![shown.clone(), related])), ..open.clone() };
    let access_filter = Some(AccessFilter::new(shown).unwrap());
    let options = Options { grant: Some(Grant { access_filter, ..Grant::EVERYTHING }), ..Options::default() };
    let answer = cluster.nodes[0].searcher.search(CASES, confined.clone(), options).await.unwrap();
    let expected = cluster.check(0, &confined).await;
    assert!(answer.count < first.count && (answer.count, answer.hits) == (expected.count, expected.hits));
    for _ in 0..10 {
        let scope = cluster.adversary.scope();
        cluster.check(0, &Search { scope, ..open.clone() }).await;
    }
}

#[tokio::test(start_paused = true)]
async fn shards_cut_the_excerpts_that_the_coordinator_would_and_send_no_texts() {
    let mut cluster = Cluster::start(2, 3).await;
    let tasks = watch_tasks(&cluster);
    let mut highlighted = 0;
    for n in 0..100 {
        let include = Include { attributes: n % 2 == 0, vector: n % 3 == 0, ..Include::default() };
        let mut search = Search { include, ..cluster.adversary.review_search() };
        search.form.excerpt = true;
        tasks.lock().clear();
        let on_shards = cluster.check(n % 3, &search).await.hits;
        assert!(!tasks.lock().iter().any(|task| matches!(task, Task::Fetch(_))));

        search.include.text = true;
        let mut here = cluster.check(n % 3, &search).await.hits;
        for hit in &mut here {
            highlighted += usize::from(hit.excerpt.as_ref().unwrap().parts.len() > 1);
            hit.document.as_mut().unwrap().text.clear();
            hit.highlights.clear();
        }
        assert_eq!(on_shards, here);
    }
    assert!(highlighted > 100);
}
