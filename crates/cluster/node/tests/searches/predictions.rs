//! Predicted cutoffs on many real nodes, with the winners in the places where they mislead a prediction most.

use tideline_corpus::{Corpus, Kind, Mix, Settings, Shape};
use tideline_model::{Change, DocId, Document, Profile, ShardId, Write};
use tideline_reference::History;
use tideline_search::Options;
use tideline_state::CollectionSpec;

use crate::cluster::Cluster;

const NODES: u32 = 16;
const DOCUMENTS: u64 = 8000;
const SEARCHES: u64 = 60;

/// Loads a corpus with one shard on each node, checks many answers against the reference, and returns their profiles.
async fn search(shape: Shape, change: impl Fn(u64, &mut Document)) -> Vec<Profile> {
    let cluster = Cluster::of(NODES, 1, 1).await;
    let node = &cluster.nodes[0];
    let corpus = Corpus::new(Settings { seed: 1, documents: DOCUMENTS, dimensions: 64, words: 8, shape });
    let schema = corpus.schema();
    let spec = CollectionSpec {
        name: "lopsided".into(),
        schema: schema.clone(),
        shards: Some(NODES),
        replicas: Some(1),
    };
    node.create_collection(spec).await.unwrap();
    let upsert = |number| {
        let mut document = corpus.document(number);
        change(number, &mut document);
        Change::Upsert(document)
    };
    let write = Write::new((0..DOCUMENTS).map(upsert).collect());
    let snapshot = node.replication.writer.write("lopsided", write.clone(), None).await.unwrap();
    let mut history = History::default();
    history.apply(snapshot, &schema.validate_write(write).unwrap());
    let mix = Mix {
        kinds: vec![(Kind::Vector, 2), (Kind::Sum, 1)],
        depths: vec![(1, 1), (10, 1), (100, 1)],
        in_one_matter_percent: 0,
    };
    let mut profiles = Vec::new();
    for search in (0..SEARCHES).map(|number| corpus.search(&mix, number).1) {
        let answer = node.searcher.search("lopsided", search.clone(), Options::default()).await.unwrap();
        let expected = history.search(&schema.validate_search(search).unwrap(), snapshot);
        assert!(answer.hits.iter().map(|hit| &hit.key).eq(&expected.hits));
        assert!(answer.profile.cutoffs_sent > 0, "nothing was predicted");
        profiles.push(answer.profile);
    }
    profiles
}

fn repaired(profiles: &[Profile]) -> usize {
    profiles.iter().filter(|profile| profile.repairs > 0).count()
}

#[tokio::test(start_paused = true)]
async fn winners_that_lie_in_one_matter_need_no_repair() {
    assert_eq!(repaired(&search(Shape::WinnersInOneMatter, |_, _| ()).await), 0);
}

#[tokio::test(start_paused = true)]
async fn winners_that_come_last_need_no_repair() {
    assert_eq!(repaired(&search(Shape::WinnersLast, |_, document| document.attributes.clear()).await), 0);
}

#[tokio::test(start_paused = true)]
async fn winners_that_are_all_tied_need_no_repair() {
    let vector = Vec::from_iter((0..64).map(|dimension| (dimension as f32).sin()));
    assert_eq!(
        repaired(&search(Shape::Plain, |_, document| document.vector = Some(vector.clone())).await),
        0
    );
}

#[tokio::test(start_paused = true)]
async fn ids_that_put_every_winner_on_one_node_cost_repairs_and_no_hit() {
    let choose_id = |number, document: &mut Document| {
        if number >= DOCUMENTS - DOCUMENTS / 50 {
            let mut ids = (0..).map(|nth| DocId::from(format!("winner-{number}-{nth}")));
            document.id = ids.find(|id| id.shard(NODES) == ShardId(0)).unwrap();
        }
    };
    assert!(repaired(&search(Shape::WinnersLast, choose_id).await) > 0);
}
