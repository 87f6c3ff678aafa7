//! Checks which files and processes the commands leave behind, and how they exit.

use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use tideline_client::Client;
use tideline_corpus::Adversary;
use tideline_launcher::{ClusterListing, LocalNode, NodeFile};
use tideline_model::ErrorCode;

use crate::support::{PROGRAM, Record, cluster_of, eventually};

/// A child process that gets SIGTERM, and is waited for, when this is dropped.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        let status = self.0.wait().unwrap();
        assert!(status.success() || std::thread::panicking(), "{status}");
    }
}

fn run(command: &mut Command) -> Running {
    Running(command.env("TIDELINE_LOG", "off").stdout(Stdio::null()).spawn().unwrap())
}

async fn cluster_up(folder: &Path) -> (Running, Vec<LocalNode>) {
    let launcher = run(Command::new(PROGRAM).args(["cluster", "up", "--nodes", "3", "--data"]).arg(folder));
    let listing = eventually("cluster.json", || async { fs::read(folder.join("cluster.json")).ok() }).await;
    (launcher, serde_json::from_slice::<ClusterListing>(&listing).unwrap().nodes)
}

fn pid(node: &LocalNode) -> Pid {
    Pid::from_raw(node.pid as i32).unwrap()
}

#[tokio::test]
async fn cluster_up_lists_its_nodes_stops_them_and_brings_them_back() {
    let folder = tempfile::tempdir().unwrap();
    let (launcher, nodes) = cluster_up(folder.path()).await;
    let clients: Vec<_> = nodes.iter().map(|node| Client::new(&node.url).unwrap()).collect();
    let mut adversary = Adversary::new(31);
    let mut record = Record::create(&clients[0], "cases", adversary.schema(), 2, 3).await;
    record.write(&clients[1], &adversary.write()).await;

    kill_process(pid(&nodes[0]), Signal::KILL).unwrap();
    eventually("n1 to be reaped", || async { test_kill_process(pid(&nodes[0])).err() }).await;
    fs::remove_dir_all(&nodes[0].data).unwrap();
    let by_hand = run(Command::new(&nodes[0].command[0]).args(&nodes[0].command[1..]));
    eventually("n1 to rejoin", || async { clients[0].ready().await.ok() }).await;
    record.verify(&clients[0], &adversary.search()).await;

    drop((by_hand, launcher));
    assert!(nodes.iter().all(|node| test_kill_process(pid(node)).is_err()));
    assert!(!folder.path().join("cluster.json").exists());

    let (_launcher, again) = cluster_up(folder.path()).await;
    assert!(again.iter().map(|node| &node.url).eq(nodes.iter().map(|node| &node.url)));
    record.verify(&clients[2], &adversary.search()).await;
}

#[test]
fn init_and_add_write_a_folder_for_each_host() {
    let folder = tempfile::tempdir().unwrap();
    let cluster = |arguments: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command.arg("cluster").args(arguments).arg("--folder").arg(folder.path()).output().unwrap().status
    };
    assert!(cluster(&["init", "a.example@east", "b.example@west", "c.example@north"]).success());
    assert!(!cluster(&["init", "d.example"]).success(), "a cluster is founded once");
    assert!(cluster(&["add", "a.example:7800@east"]).success());

    let config = folder.path().join("n4/node.toml");
    let NodeFile { node, seeds, .. } = NodeFile::load(&config).unwrap();
    assert_eq!((&*node.peer_address, &*node.zone, seeds.len()), ("a.example:7801", "east", 3));

    fs::write(&config, format!("lisen = 1\n{}", fs::read_to_string(&config).unwrap())).unwrap();
    let refused = Command::new(PROGRAM).args(["node", "--config"]).arg(config).output().unwrap();
    assert!(!refused.status.success() && String::from_utf8_lossy(&refused.stderr).contains("lisen"));
}

#[test]
fn a_flag_overrides_a_variable_which_overrides_the_file() {
    let folder = tempfile::tempdir().unwrap();
    let mut init = Command::new(PROGRAM);
    init.args(["cluster", "init", "a.example", "--folder"]).arg(folder.path());
    assert!(init.output().unwrap().status.success());
    // Neither value is a valid address, so the node's error shows which one it used.
    let complaint = |flags: &[&str]| {
        let mut node = Command::new(PROGRAM);
        node.args(["node", "--config"]).arg(folder.path().join("n1/node.toml")).args(flags);
        String::from_utf8(node.env("TIDELINE_LISTEN", "from-variable").output().unwrap().stderr).unwrap()
    };
    assert!(complaint(&[]).contains("from-variable"));
    assert!(complaint(&["--listen", "from-flag"]).contains("from-flag"));
}

#[tokio::test]
async fn only_an_operators_word_brings_back_a_cluster_that_lost_most_of_its_logs() {
    let (_folder, mut cluster) = cluster_of(3).await;
    let mut adversary = Adversary::new(32);
    let mut record = Record::create(&cluster.client(0), "cases", adversary.schema(), 2, 3).await;
    record.write(&cluster.client(0), &adversary.write()).await;
    for client in cluster.clients() {
        record.verify(&client, &adversary.search()).await;
    }
    let urls: Vec<String> = cluster.nodes().iter().map(|node| node.url.clone()).collect();
    let force = |node: usize, flags: &[&str]| {
        let mut command = Command::new(PROGRAM);
        command
            .args(["cluster", "force-recovery", "--url", &urls[node]])
            .args(flags)
            .output()
            .unwrap()
            .status
            .success()
    };
    assert!(!force(0, &["--accept-data-loss"]), "a node that is ready needs no force");

    // n3 is gone for good, and neither of the others can be sure that its own disk is not an old
    // copy.
    (0..3).for_each(|node| cluster.kill(node));
    for node in 0..2 {
        cluster.restart(node).unwrap();
    }
    let waits = || async { cluster.client(0).collections().await.err()?.code() };
    assert_eq!(eventually("n1 to listen", waits).await, ErrorCode::NoQuorum);
    assert!(!force(0, &[]), "the loss must be accepted");
    let forced = || async {
        (0..2).for_each(|node| _ = force(node, &["--accept-data-loss"]));
        cluster.client(0).with_timeout(Duration::from_secs(1)).collections().await.ok()
    };
    eventually("the log to resume", forced).await;
    record.write(&cluster.client(1), &adversary.write()).await;
    record.verify(&cluster.client(0), &adversary.search()).await;
}
