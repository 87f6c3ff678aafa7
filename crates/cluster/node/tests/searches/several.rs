//! One search of several collections, which use the same ids, against the reference.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{
    AccessFilter, Answer, AttributeKind, Change, DocId, Document, Error, ErrorCode, Filter, Grant, NodeId,
    Ranking, Result, Schema, Search, Snapshot, Value, Write,
};
use tideline_protocol::{Frame, Order, Reply, Task};
use tideline_reference::{History, search_several};
use tideline_search::{Options, Several};
use tideline_state::CollectionSpec;

use crate::cluster::{CASES, Cluster};
use crate::coordinators::{ASKED, COORDINATORS, NODES, touches};

/// Each name, with its shards and how many writes it gets.
const MATTERS: [(&str, u32, usize); 6] =
    [("a", 1, 2), ("a-1", 3, 4), ("a1", 1, 1), ("b", 1, 1), ("empty", 2, 0), ("z", 1, 3)];

struct Firm {
    cluster: Cluster,
    histories: BTreeMap<&'static str, History>,
}

impl Firm {
    async fn start(nodes: u32, seed: u64, replicas: u32) -> Self {
        let mut cluster = Cluster::of(nodes, seed, replicas).await;
        let mut histories = BTreeMap::from([(CASES, cluster.history.clone())]);
        for (name, shards, writes) in MATTERS {
            let schema = cluster.adversary.schema().clone();
            let spec = CollectionSpec {
                name: name.into(),
                schema: schema.clone(),
                shards: Some(shards),
                replicas: Some(replicas),
            };
            cluster.nodes[0].create_collection(spec).await.unwrap();
            let history = histories.entry(name).or_default();
            for _ in 0..writes {
                let write = cluster.adversary.write();
                let number =
                    cluster.nodes[0].replication.writer.write(name, write.clone(), None).await.unwrap();
                history.apply(number, &schema.validate_write(write).unwrap());
                cluster.snapshots.push(number);
            }
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
        Self { cluster, histories }
    }

    /// Checks the answer, if there is one.
    async fn search(&self, node: usize, search: Search) -> Result<Answer> {
        let node = &self.cluster.nodes[node];
        let cluster_state = node.log.read_index().await?;
        let several = Several::new(
            &cluster_state,
            cluster_state.collections_beginning("").cloned().collect(),
            search.snapshot,
            Snapshot(0),
        )?;
        let search = several.validate(search)?;
        let answer = node.searcher.search_several(&several, search.clone(), Options::default(), None).await?;
        assert_eq!(Some(answer.snapshot), search.snapshot.or(self.cluster.snapshots.last().copied()));
        let all = Vec::from_iter(self.histories.iter().map(|(name, history)| (*name, history)));
        let expected = search_several(&all, &search, answer.snapshot);
        assert_eq!(
            Vec::from_iter(answer.hits.iter().map(|hit| hit.key.clone())),
            expected.hits,
            "{search:?}"
        );
        assert_eq!(
            (answer.count, &answer.details),
            (search.count.then_some(expected.count), &expected.details),
            "{search:?}"
        );
        for hit in answer.hits.iter().filter(|_| search.include.text) {
            let (name, id) = hit.key.id.unjoined();
            let document = self.histories[name].document(&DocId::from(id), answer.snapshot).unwrap();
            assert_eq!(hit.document.as_ref().unwrap().text, document.text);
        }
        Ok(answer)
    }

    /// Searches of every kind, at old and new snapshots, and a later page of each.
    async fn check_many(&mut self, node: usize, searches: usize) {
        for n in 0..searches {
            let snapshots = &self.cluster.snapshots;
            let snapshot = (n % 3 == 0).then(|| snapshots[snapshots.len() - 1 - n % snapshots.len()]);
            let search = Search {
                snapshot,
                scope: None,
                after: None,
                after_sort: None,
                ..self.cluster.adversary.any_search()
            };
            let first = self.search(node, search.clone()).await.unwrap();
            self.search(node, search.after_hit(&first, first.hits.len() / 2)).await.unwrap();
        }
    }
}

fn listing() -> Search {
    Search { count: true, ..Search::top(10, Ranking::Listing) }
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_search_is_that_of_one_collection_with_all_their_documents() {
    for (seed, replicas) in [(1, 1), (2, 3), (3, 2)] {
        Firm::start(3, seed, replicas).await.check_many(0, 60).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_collection_has_the_chain_that_a_search_of_it_alone_gives() {
    let firm = Firm::start(3, 1, 2).await;
    for &snapshot in firm.cluster.snapshots.iter().rev().take(12).chain([&Snapshot(0)]) {
        let search = Search { snapshot: Some(snapshot), ..listing() };
        let chains = firm.search(0, search.clone()).await.unwrap().chains;
        assert_eq!(chains.len(), firm.histories.len());
        for (name, chain) in firm.histories.keys().zip(chains) {
            let alone = firm.cluster.nodes[1].searcher.search(name, search.clone(), Options::default()).await;
            assert_eq!(alone.unwrap().chain, chain, "{name} at {snapshot}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_gets_one_request_with_no_more_groups_than_there_are_replicas() {
    let firm = Firm::start(3, 1, 3).await;
    let requests = Arc::new(Mutex::new(Vec::new()));
    let seen = requests.clone();
    firm.cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = &packet.frame {
            seen.lock().push(Vec::from_iter(ask.shard_requests.iter().map(|it| it.group.iter().len())));
        }
        packet.pass()
    });
    let shards = firm.search(0, listing()).await.unwrap().profile.shards;
    let [groups] = &requests.lock().clone()[..] else { panic!("{requests:?}") };
    assert_eq!((groups.len(), groups.iter().sum::<usize>()), (3, shards as usize));
}

#[tokio::test(start_paused = true)]
async fn facets_and_related_are_counted_by_groups_as_the_reference_counts_them() {
    let mut firm = Firm::start(3, 4, 3).await;
    let sizes = Arc::new(Mutex::new(Vec::new()));
    let seen = sizes.clone();
    firm.cluster.tamper(move |packet| {
        if let Frame::Order(_, Order::Ask(ask)) = &packet.frame
            && let Some(Task::Tally(query)) = tideline_transport::decode(&ask.task)
        {
            seen.lock().extend(ask.shard_requests.iter().map(|it| (query.by_shard, it.group.iter().len())));
        }
        packet.pass()
    });
    for _ in 0..60 {
        let search = firm.cluster.adversary.review_search();
        firm.search(0, Search { scope: None, after: None, after_sort: None, ..search }).await.unwrap();
    }
    for by_shard in [false, true] {
        assert!(sizes.lock().iter().any(|&it| it.0 == by_shard && it.1 > 1), "{by_shard}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_cluster_leaves_it_to_its_coordinators() {
    let mut firm = Firm::start(NODES, 1, 3).await;
    let asked = NodeId(ASKED as u32 + 1);
    firm.cluster.tamper(move |packet| {
        assert!(packet.from != asked || COORDINATORS.contains(&packet.to), "{:?}", packet.frame);
        packet.pass()
    });
    firm.check_many(ASKED, 20).await;
}

#[tokio::test(start_paused = true)]
async fn a_document_that_is_hidden_on_the_way_to_the_coordinator_refuses_only_later_searches() {
    let cluster = Cluster::of(NODES, 1, 3).await;
    let node = &cluster.nodes[ASKED];
    let schema =
        Schema { attributes: [("open".to_owned(), AttributeKind::Keyword)].into(), ..Schema::default() };
    node.create_collection(CollectionSpec { name: "mail".into(), schema, ..CollectionSpec::default() })
        .await
        .unwrap();
    let write = async |attributes| {
        let upsert = Change::Upsert(Document { id: "a".into(), attributes, ..Document::default() });
        node.replication.writer.write("mail", Write::new(vec![upsert]), None).await.unwrap()
    };
    let choose = async |snapshot| {
        let cluster_state = node.log.read_index().await.unwrap();
        Several::new(
            &cluster_state,
            cluster_state.collections_beginning("mail").cloned().collect(),
            snapshot,
            Snapshot(0),
        )
        .unwrap()
    };
    let shown = write([("open".to_owned(), Value::Keyword("yes".into()))].into()).await;
    let before = choose(None).await;
    write(BTreeMap::new()).await;
    let after = choose(Some(shown)).await;
    for (several, expected) in [(before, Ok(Some(1))), (after, Err(ErrorCode::Forbidden))] {
        let filter = Filter::Exists("open".into());
        let grant = Grant { access_filter: AccessFilter::new(filter.clone()).ok(), ..Grant::EVERYTHING };
        let options = Options { grant: Some(grant), ..Options::default() };
        let search = several.validate(Search { filter: Some(filter), ..listing() }).unwrap();
        let answer = node.searcher.search_several(&several, search, options, None).await;
        assert_eq!(answer.map(|it| it.count).map_err(|error| error.code), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_group_is_served_although_each_node_lacks_one_of_its_shards() {
    let firm = Firm::start(3, 1, 3).await;
    let refused = Arc::new(Mutex::new(Vec::new()));
    // Node n refuses whatever has a shard of the n-th of three collections, and all groups.
    firm.cluster.tamper(move |mut packet| {
        let mut refused = refused.lock();
        match &mut packet.frame {
            Frame::Order(attempt, Order::Ask(ask)) => {
                let lacks = |it: &&tideline_protocol::ShardRequest| {
                    it.group.iter().len() > 1
                        || it.group.iter().any(|shard| u32::from(shard.index) == packet.to.0)
                };
                refused.extend(ask.shard_requests.iter().filter(lacks).map(|it| (*attempt, it.shard)));
            }
            Frame::Batch(attempt, batch) => {
                let (attempt, mut arrivals) = (*attempt, Vec::new());
                batch.clone().unpack(attempt, |reply| {
                    let frame =
                        Frame::Reply(attempt, refusing(reply, |shard| refused.contains(&(attempt, shard))));
                    arrivals.push((Duration::ZERO, tideline_transport::encode(&frame)));
                });
                return arrivals;
            }
            Frame::Reply(attempt, reply) => {
                *reply = refusing(reply.clone(), |shard| refused.contains(&(*attempt, shard)))
            }
            _ => {}
        }
        packet.pass()
    });
    assert!(firm.search(0, listing()).await.unwrap().profile.failovers > 0);
}

fn refusing(reply: Reply, is_refused: impl Fn(tideline_model::ShardId) -> bool) -> Reply {
    match reply {
        Reply::Ended(shard, ..) if is_refused(shard) => {
            Reply::Refused(shard, Error::new(ErrorCode::ShardRejoining, "it is rejoining"))
        }
        reply => reply,
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_can_not_answer_is_named_with_its_collection() {
    let firm = Firm::start(3, 1, 1).await;
    let lost = firm.cluster.nodes[0].log.cluster_state().collection("a").unwrap().shards[0].replicas[0].node;
    firm.cluster.tamper(move |packet| if touches(&packet, lost) { Vec::new() } else { packet.pass() });
    let error = firm.search(lost.0 as usize % 3, listing()).await.unwrap_err();
    assert!(error.code.is_retryable() && error.message.contains("shard 0 of a, shard "), "{error:?}");
    assert!(error.shards.is_empty(), "their numbers would say nothing");
}

#[tokio::test(start_paused = true)]
async fn a_tally_that_fails_names_the_collection_of_its_own_shard() {
    let cluster = Cluster::of(3, 1, 3).await;
    let node = &cluster.nodes[0];
    let write =
        async |name: &str, change| node.replication.writer.write(name, Write::new(vec![change]), None).await;
    let (names, mut before) = (Vec::from_iter((0..9).map(|it| format!("mail-{it}"))), Snapshot(0));
    for name in &names {
        let attributes = [("family".to_owned(), AttributeKind::Keyword)].into();
        let schema = Schema { attributes, ..Schema::default() };
        let spec = CollectionSpec { name: name.clone(), schema, shards: Some(1), replicas: Some(3) };
        node.create_collection(spec).await.unwrap();
    }
    for name in &names {
        before =
            write(name, Change::Upsert(Document { id: "a".into(), ..Document::default() })).await.unwrap();
    }
    // With three groups, that is not the first shard of its own.
    write("mail-8", Change::Purge("a".into())).await.unwrap();
    let cluster_state = node.log.read_index().await.unwrap();
    let all = cluster_state.collections_beginning("mail").cloned().collect();
    let several = Several::new(&cluster_state, all, Some(before), Snapshot(0)).unwrap();
    let filter = Some(Filter::related("family", Filter::Exists("family".into())));
    let search = several.validate(Search { snapshot: Some(before), filter, ..listing() }).unwrap();
    let error = node.searcher.search_several(&several, search, Options::default(), None).await.unwrap_err();
    assert!(error.code == ErrorCode::SnapshotPurged && error.message.contains("mail-8"), "{error:?}");
}
