//! Adds and removes nodes under load, with the commands that an operator would use.

use tideline_corpus::Adversary;
use tokio::process::Command;

use crate::support::{PROGRAM, Record, Workload, cluster_of, eventually};

async fn operate(url: &str, arguments: &[&str]) -> Option<String> {
    let mut command = Command::new(PROGRAM);
    let output = command.arg("cluster").args(arguments).args(["--url", url]).kill_on_drop(true).output();
    let output = output.await.unwrap();
    output.status.success().then(|| String::from_utf8(output.stdout).unwrap())
}

#[tokio::test]
async fn a_voter_is_replaced_by_a_new_node_under_load() {
    let (_folder, mut cluster) = cluster_of(3).await;
    let clients = [cluster.client(1), cluster.client(2)];
    let url = cluster.nodes()[1].url.clone();
    let mut adversary = Adversary::new(21);
    let mut record = Record::create(&clients[0], "cases", adversary.schema(), 6, 3).await;
    let replace = async {
        assert_eq!(operate(&url, &["remove", "n1"]).await, None, "it still holds replicas");
        cluster.add_node().await.unwrap();
        eventually("the drain", || operate(&url, &["drain", "n1"])).await;
        eventually("the removal", || operate(&url, &["remove", "n1"])).await;
        cluster.kill(0);
    };
    Workload { record: &mut record, adversary: &mut adversary, clients: &clients }.during(replace).await;

    let status = operate(&url, &["status"]).await.unwrap();
    assert!(status.contains("n4") && !status.contains("n1"), "{status}");

    // The new node has taken over both the vote and the replicas, so one more node may fail.
    let votes =
        || async { clients[0].cluster().await.ok()?.nodes.iter().all(|node| node.voter).then_some(()) };
    eventually("n4 to vote", votes).await;
    cluster.kill(1);
    let clients = [cluster.client(2), cluster.client(3)];
    Workload { record: &mut record, adversary: &mut adversary, clients: &clients }.during(async {}).await;
}
