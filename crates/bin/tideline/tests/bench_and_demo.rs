//! Runs both commands as a user would. Nothing here depends on how fast the machine is.
//! `bench` needs `tideline-lab`, which `cargo build` and `cargo test` make, but `-p tideline` does not.

use std::path::Path;

use tideline_launcher::{LocalCluster, Security};
use tokio::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_tideline");

/// Runs `tideline`, and returns whether it succeeded and everything that it printed.
async fn run(arguments: &str) -> (bool, String) {
    let output = Command::new(PROGRAM).args(arguments.split(' ')).output().await.unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn the_demo_verifies_its_three_searches() {
    let (succeeded, printed) = run("demo --documents 3000 --exit").await;
    assert!(succeeded, "{printed}");
    assert_eq!(printed.matches("hits equal one machine's").count(), 3, "{printed}");
}

#[tokio::test]
async fn bench_accepts_a_corpus_loaded_in_slices_only_once_it_is_whole() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(Path::new(PROGRAM), folder.path(), 1).await.unwrap();
    let bench = format!("bench --url {} --documents 2000 --dimensions 16 --words 20", cluster.nodes()[0].url);
    for (slice, verdict) in [("0/2", "WRONG ANSWER"), ("1/2", "answers checked against the reference")] {
        let (succeeded, printed) = run(&format!("{bench} --load-only {slice}")).await;
        assert!(succeeded, "{printed}");
        let (_, printed) = run(&format!("{bench} --skip-load --rate 20 --seconds 2 --class-ms 0")).await;
        assert!(printed.contains(verdict), "{printed}");
    }
}

#[tokio::test]
async fn a_day_is_right_only_on_all_of_the_firms_documents() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(Path::new(PROGRAM), folder.path(), 1).await.unwrap();
    let firm = "--day --matters 5 --documents 1000 --dimensions 16 --words 60";
    let bench = format!("bench --url {} {firm}", cluster.nodes()[0].url);
    for (load, verdict) in
        [("0/2", "WRONG ANSWER"), ("1/2 --age 1500", "answers checked against the reference")]
    {
        let (succeeded, printed) = run(&format!("{bench} --load-only {load}")).await;
        assert!(succeeded, "{printed}");
        let (_, printed) = run(&format!("{bench} --skip-load --rate 10 --seconds 2 --class-ms 0")).await;
        assert!(printed.contains(verdict), "{printed}");
    }
}

#[tokio::test]
async fn slices_load_and_age_a_collection_for_each_matter() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(Path::new(PROGRAM), folder.path(), 1).await.unwrap();
    let firm = "--day --apart --matters 5 --documents 1000 --dimensions 16 --words 60";
    let (bench, mut tags) = (format!("bench --url {} {firm}", cluster.nodes()[0].url), 0);
    for slice in ["2/3", "0/3", "1/3"] {
        let (succeeded, printed) = run(&format!("{bench} --age 1500 --load-only {slice}")).await;
        assert!(succeeded, "{printed}");
        tags += printed
            .split_whitespace()
            .skip_while(|&it| it != "tagged")
            .nth(1)
            .unwrap()
            .parse::<u32>()
            .unwrap();
    }
    assert_eq!(tags, 1500);
    assert!(cluster.clients()[0].collection("bench-m4").await.is_ok());
    let (_, printed) = run(&format!("{bench} --skip-load --rate 10 --seconds 2 --class-ms 0")).await;
    assert!(printed.contains("answers checked against the reference"), "{printed}");
}

#[tokio::test]
async fn clients_in_a_closed_loop_report_a_rate_and_its_cpu() {
    let corpus = "--documents 500 --dimensions 16 --words 20";
    let (succeeded, printed) = run(&format!("bench --nodes 1 {corpus} --clients 2 --seconds 1")).await;
    assert!(succeeded && printed.contains(" ms of CPU each"), "{printed}");
}

#[tokio::test]
async fn the_cores_and_the_cpu_of_a_secured_cluster_are_read_with_the_given_key() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start_with(Path::new(PROGRAM), folder.path(), 3, Security::KeysAndTls, &[]);
    let cluster = cluster.await.unwrap();
    let key = std::fs::read_to_string(folder.path().join("root.key")).unwrap();
    let authority = folder.path().join("authority.pem");
    let login = format!("--url {} --key {} --ca {}", cluster.nodes()[0].url, key.trim(), authority.display());
    let bench = format!("bench {login} --documents 500 --dimensions 16 --words 20 --seconds 1");

    let (_, printed) = run(&format!("{bench} --clients 2")).await;
    let cpu_ms = printed.split(" ms of CPU each").next().and_then(|before| before.rsplit(' ').next());
    assert!(cpu_ms.is_some_and(|cpu_ms| cpu_ms.parse::<f64>().is_ok()), "{printed}");
    let (_, printed) = run(&format!("{bench} --skip-load --rate 20 --class-ms 0")).await;
    assert!(printed.contains("answers checked against the reference"), "{printed}");
}

#[tokio::test]
async fn recorded_answers_are_checked_later_against_the_corpus_that_is_named() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = LocalCluster::start(Path::new(PROGRAM), folder.path(), 1).await.unwrap();
    let corpus = "bench --documents 2000 --dimensions 16 --words 20";
    let record = folder.path().join("record");
    let bench = format!("{corpus} --url {}", cluster.nodes()[0].url);
    let record = record.display();
    for slice in ["0/2", "1/2"] {
        assert!(run(&format!("{bench} --shards 2 --by-shard --load-only {slice}")).await.0);
    }
    run(&format!("{bench} --skip-load --rate 20 --seconds 2 --class-ms 0 --record {record}")).await;
    // With other texts, the documents that the cluster holds are not those that the record describes.
    for (words, verdict) in [("--words 20", "is as it was sent"), ("--words 40", "LOST WRITE")] {
        let bench = bench.replace("--words 20", words);
        let (_, printed) = run(&format!("{bench} --skip-load --check-writes {record}")).await;
        assert!(printed.contains(verdict), "{printed}");
    }
    drop(cluster);
    for (seed, verdict) in [("", "answers checked against the reference"), (" --seed 77", "WRONG ANSWER")] {
        let (_, printed) = run(&format!("{corpus}{seed} --check {record}")).await;
        assert!(printed.contains(verdict), "{printed}");
    }
}
