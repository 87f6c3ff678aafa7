//! Checks that an answer depends only on the request and the snapshot, and not on shards or
//! replicas.

use tideline_corpus::{Adversary, Limits};
use tideline_model::Search;

use crate::support::{Record, Workload, cluster_of, with_retries};

const LIMITS: Limits = Limits { ids: 1500, changes_per_write: 200, enormous_words: 2000 };

#[tokio::test]
async fn one_seven_and_sixty_four_shards_give_the_same_bits() {
    let (_folder, cluster) = cluster_of(4).await;
    let clients = cluster.clients();
    let mut answers = Vec::new();
    for shards in [1, 7, 64] {
        let mut adversary = Adversary::with_limits(11, LIMITS);
        let mut record =
            Record::create(&clients[0], &format!("c{shards}"), adversary.schema(), shards, 3).await;
        for client in clients.iter().cycle().take(12) {
            record.write(client, &adversary.write()).await;
        }
        let snapshot = Some(record.latest());
        let mut asker = adversary.clone();
        let mut hits = Vec::new();
        let name = record.name.clone();
        let options = Default::default();
        let same_searches = async {
            for client in clients.iter().cycle().take(40) {
                let search = Search { snapshot, ..asker.search() };
                hits.push(with_retries(|| client.search(&name, &search, &options)).await.unwrap().hits);
            }
        };
        Workload { record: &mut record, adversary: &mut adversary, clients: &clients }
            .during(same_searches)
            .await;
        answers.push(hits);
    }
    assert!(answers[0] == answers[1] && answers[0] == answers[2]);
}

/// Kills each node in turn, so that of a pair of replicas only the other one can have answered. A
/// pair accepts no writes while one is dead, so writes go to a collection with three replicas.
#[tokio::test]
async fn every_replica_gives_the_same_bits() {
    let (_folder, mut cluster) = cluster_of(3).await;
    let mut adversary = Adversary::with_limits(12, LIMITS);
    let mut pairs = Record::create(&cluster.client(0), "pairs", adversary.schema(), 7, 2).await;
    let mut triples = Record::create(&cluster.client(0), "triples", adversary.schema(), 7, 3).await;
    for dead in 0..3 {
        for client in cluster.clients() {
            pairs.write(&client, &adversary.write()).await;
        }
        cluster.kill(dead);
        let mut clients = cluster.clients();
        let mut asker = adversary.clone();
        clients.remove(dead);
        let search_pairs = async {
            for client in clients.iter().cycle().take(30) {
                pairs.verify(client, &asker.search()).await;
            }
        };
        Workload { record: &mut triples, adversary: &mut adversary, clients: &clients }
            .during(search_pairs)
            .await;
        cluster.restart(dead).unwrap();
        cluster.wait_ready().await.unwrap();
    }
}
