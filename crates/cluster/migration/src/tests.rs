//! Migrates copies in memory of the clusters in `tests/fixtures`, which `scripts/make-cluster-fixture` has made with
//! earlier programs. `tests/test_migration.py` starts the same clusters and asks them for their data.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use tideline_consensus::stopped::StoppedLog;
use tideline_model::{Digest, NodeId, Version};
use tideline_runtime::{Disk, DiskFault, MemoryDisk};
use tideline_state::Command as Logged;

use crate::{Applied, Inspection, NodeFolders, Plan, Portable, migrate};

/// A cluster at version 4 that was stopped before n4 had recorded the id.
const YOUNG: &str = "c7f73982-stopped-at-once";

/// The data folder and the marks of each node.
struct Cluster(Vec<[MemoryDisk; 2]>);

type Files = BTreeMap<String, Digest>;

fn fixtures() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures")
}

/// The names of the fixtures that are from before version 4, or of those in which all folders have an id.
fn names(are_old: bool) -> Vec<String> {
    let files = fs::read_dir(fixtures()).unwrap().map(|it| it.unwrap().file_name().into_string().unwrap());
    let names = files.map(|file| file.replace(".tar.gz", "")).filter(|name| name != YOUNG);
    let is_old = |name: &str| ["005fbfd", "bcd56c1", "half-upgraded"].iter().any(|it| name.contains(it));
    names.filter(|name| is_old(name) == are_old).collect()
}

fn load(folder: &Path, prefix: &str, disk: &MemoryDisk) {
    for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
        let path = format!("{prefix}{}", entry.file_name().display());
        match entry.path().is_dir() {
            true => load(&entry.path(), &format!("{path}/"), disk),
            false => disk.replace(&path, &fs::read(entry.path()).unwrap()).unwrap(),
        }
    }
}

impl Cluster {
    fn unpack(name: &str) -> Self {
        let (folder, pack) = (tempfile::tempdir().unwrap(), fixtures().join(format!("{name}.tar.gz")));
        assert!(Command::new("tar").arg("-xzf").arg(pack).current_dir(&folder).status().unwrap().success());
        let disk = |node, part| {
            let disk = MemoryDisk::default();
            load(&folder.path().join(format!("n{node}/{part}")), "", &disk);
            disk
        };
        Self((1..=4).map(|node| [disk(node, "data"), disk(node, "marks")]).collect())
    }

    fn map(&self, change: impl Fn(&MemoryDisk) -> MemoryDisk) -> Self {
        Self(self.0.iter().map(|disks| disks.each_ref().map(&change)).collect())
    }

    fn copy(&self) -> Self {
        self.map(MemoryDisk::copy)
    }

    fn nodes(&self) -> Vec<NodeFolders> {
        let node = |(id, [data, marks]): (u32, &[MemoryDisk; 2])| NodeFolders {
            id: NodeId(id),
            name: format!("n{id}"),
            data: Arc::new(data.clone()),
            marks: Arc::new(marks.clone()),
        };
        (1..).zip(&self.0).map(node).collect()
    }

    /// Drafts are left out, since a crash may leave one behind.
    fn files(&self) -> Files {
        let mut files = Files::new();
        for (place, disk) in self.0.as_flattened().iter().enumerate() {
            for (path, _) in disk.files().into_iter().filter(|(path, _)| !path.ends_with(".draft")) {
                files.insert(format!("{place}/{path}"), Digest::of(&disk.read(&path).unwrap().unwrap()));
            }
        }
        files
    }

    fn plan(&self, nodes: usize) -> Plan {
        let inspect = |node| Inspection::from_file(&Inspection::of(node).unwrap().to_file()).unwrap();
        let plan = Plan::new(&Vec::from_iter(self.nodes()[..nodes].iter().map(inspect))).unwrap();
        Plan::from_file(&plan.to_file()).unwrap()
    }

    fn migrated(&self) -> Self {
        let copy = self.copy();
        migrate(&copy.nodes()).unwrap().unwrap();
        copy
    }

    /// Why the migration refuses the cluster, which it must leave as it is.
    fn refusal(&self) -> String {
        let before = self.files();
        let refusal = migrate(&self.nodes()).err().expect("the migration must refuse").to_string();
        assert_eq!(self.files(), before);
        refusal
    }
}

fn log_of(node: &NodeFolders) -> StoppedLog {
    StoppedLog::read(&*node.data, &*node.marks).unwrap()
}

#[test]
fn every_voter_gets_the_state_of_the_best_log_and_no_data_changes() {
    for name in names(true) {
        let old = Cluster::unpack(&name);
        assert!(old.nodes().iter().all(|node| node.need_migration().unwrap()), "{name}");
        let best = old.nodes().iter().map(log_of).max_by_key(|log| log.tip).unwrap();
        assert_eq!(best.voter_sets().len(), if name.ends_with("voters") { 2 } else { 1 }, "{name}");
        let mut expected = best.replay(|_| false).unwrap().cluster_state().clone();
        assert!(expected.version() < Version::V4);

        let new = old.migrated();
        expected.migrate(old.plan(4).cluster);
        for node in new.nodes() {
            assert!(!node.need_migration().unwrap());
            assert_eq!(tideline_consensus::cluster_of(&*node.data).unwrap(), expected.cluster_id());
            let log = log_of(&node);
            if best.members().contains(&node.id) {
                assert_eq!((log.tip, log.entries().count()), (best.tip, 0), "{name}");
                assert_eq!(log.voter_sets(), best.voter_sets());
                assert_eq!(*log.replay(|_| false).unwrap().cluster_state(), expected);
            }
        }
        let data = |mut files: Files| {
            files.retain(|path, _| path.contains("/shards/") || path.contains("/parts/"));
            files
        };
        assert_eq!(data(new.files()), data(old.files()));
        assert!(migrate(&new.nodes()).unwrap().is_none());
    }
}

#[test]
fn folders_of_version_4_stay_as_they_are() {
    for name in names(false) {
        let cluster = Cluster::unpack(&name);
        let before = cluster.files();
        assert!(migrate(&cluster.nodes()).unwrap().is_none());
        let plan = cluster.plan(4);
        assert!(cluster.nodes().iter().all(|node| plan.apply(node).unwrap() == Applied::Unchanged));
        assert_eq!(cluster.files(), before);
    }
}

#[test]
fn after_a_crash_at_any_disk_operation_a_second_run_gives_the_same_files() {
    for name in names(true) {
        let old = Cluster::unpack(&name);
        let (expected, plan) = (old.migrated().files(), old.plan(4));
        let inspections = Vec::from_iter(old.nodes().iter().map(|node| Inspection::of(node).unwrap()));
        let mut crashes = 0;
        for place in 0..2 * old.0.len() {
            for operations in 0.. {
                let cluster = old.copy();
                cluster.0.as_flattened()[place].set_fault(DiskFault::StopAfter(operations));
                let nodes = cluster.nodes();
                if nodes.iter().zip(&inspections).all(|(node, it)| plan.apply_checked(node, it).is_ok()) {
                    break;
                }
                crashes += 1;
                // A killed process leaves all that it wrote, and a loss of power only some of it.
                for crashed in [cluster.copy(), cluster.map(|disk| disk.after_power_loss(crashes))] {
                    require_no_start_on_half_a_migration(&crashed, place / 2, &expected);
                    match crashes % 2 {
                        0 => _ = migrate(&crashed.nodes()).unwrap(),
                        _ => crashed.nodes().iter().for_each(|node| _ = plan.apply(node).unwrap()),
                    }
                    assert_eq!(crashed.files(), expected, "{name}, disk {place}, operation {operations}");
                }
            }
        }
        assert!(crashes > 80, "{name}: {crashes}");
    }
}

fn require_no_start_on_half_a_migration(cluster: &Cluster, node: usize, migrated: &Files) {
    let own = |files: &Files| {
        let is_own =
            |path: &str| [2 * node, 2 * node + 1].iter().any(|it| path.starts_with(&format!("{it}/")));
        Files::from_iter(files.clone().into_iter().filter(|(path, _)| is_own(path)))
    };
    assert!(cluster.nodes()[node].need_migration().unwrap() || own(&cluster.files()) == own(migrated));
}

#[test]
fn a_folder_of_another_cluster_is_refused_by_name() {
    let all =
        Vec::from_iter([names(true), names(false)].concat().into_iter().map(|it| (Cluster::unpack(&it), it)));
    for (own, name) in all.iter().filter(|(_, name)| names(true).contains(name)) {
        let plan = own.plan(4);
        for (foreign, other) in all.iter().filter(|(_, other)| other != name) {
            // A voter and the node that mostly isn't one, each with its marks or without.
            for (node, disks) in [(1, 2), (1, 1), (3, 2), (3, 1)] {
                let mut mixed = own.copy();
                mixed.0[node][..disks].clone_from_slice(&foreign.copy().0[node][..disks]);
                let (refusal, blame) = (mixed.refusal(), format!("\n  n{}: ", node + 1));
                assert!(
                    refusal.contains(&blame) && refusal.lines().count() == 2,
                    "{other} in {name}: {refusal}"
                );
                let before = mixed.files();
                assert!(plan.apply(&mixed.nodes()[node]).unwrap_err().to_string().contains(&blame));
                assert_eq!(mixed.files(), before);
            }
        }
    }
}

#[test]
fn an_absent_node_that_does_not_vote_is_migrated_later() {
    for name in names(true).into_iter().filter(|name| !name.ends_with("voters")) {
        let cluster = Cluster::unpack(&name);
        let expected = cluster.migrated().files();
        let plan = cluster.plan(3);
        assert_eq!(plan.absent, ["n4"]);
        migrate(&cluster.nodes()[..3]).unwrap();
        assert!(cluster.nodes()[3].need_migration().unwrap());
        assert_eq!(plan.apply(&cluster.nodes()[3]).unwrap(), Applied::Migrated);
        assert_eq!(cluster.files(), expected);
    }
}

#[test]
fn data_that_nothing_ties_to_the_log_is_refused_although_the_marks_are_the_nodes_own() {
    let cluster = Cluster::unpack("bcd56c1-half-upgraded");
    let [data, _] = &cluster.0[3];
    data.remove("parts").unwrap();
    assert!(cluster.refusal().contains("n4: nothing in the data folder is in the log"));
}

#[test]
fn a_log_that_most_voters_never_reached_is_not_trusted() {
    let cluster = Cluster::unpack("bcd56c1-stopped");
    let mut inspections = Vec::from_iter(cluster.nodes().iter().map(|node| Inspection::of(node).unwrap()));
    let earlier = inspections[0].log.purged;
    inspections[1..3].iter_mut().for_each(|node| node.log.tip = earlier);
    let refusal = Plan::new(&inspections).err().unwrap().to_string();
    assert!(refusal.contains("n2, n3: the log ends before entries that n1 takes for committed"), "{refusal}");
}

#[test]
fn a_copy_of_the_cluster_that_made_another_write_is_refused() {
    let cluster = Cluster::unpack("bcd56c1-killed-in-change-of-voters");
    let mut inspections = Vec::from_iter(cluster.nodes().iter().map(|node| Inspection::of(node).unwrap()));
    let log = &mut inspections[3].log;
    let digest_of =
        |command: Arc<Logged>| if let Logged::Commit(it) = &*command { Some(it.digest) } else { None };
    let Digest(digest) = log.entries().filter_map(|(_, command)| digest_of(command?)).last().unwrap();
    let mut encoded = tideline_codec::encode(log);
    let place = encoded.windows(digest.len()).position(|bytes| bytes == digest).unwrap();
    encoded[place] ^= 1;
    *log = tideline_codec::decode(&encoded).unwrap();
    let refusal = Plan::new(&inspections).err().unwrap().to_string();
    assert!(refusal.contains("n4: the log has another history"), "{refusal}");
}

#[test]
fn every_voter_must_be_there_once() {
    let nodes = Cluster::unpack("bcd56c1-killed-in-change-of-voters").nodes();
    for absent in 0..4 {
        let mut others = nodes.clone();
        let name = others.remove(absent).name;
        let refusal = migrate(&others).err().unwrap().to_string();
        assert!(refusal.contains(&format!("{name} votes, and is missing")), "{refusal}");
    }
    assert!(
        migrate(&[&nodes[..], &nodes[..1]].concat()).err().unwrap().to_string().contains("n1 is given twice")
    );
}

#[test]
fn one_lost_log_is_made_up_for_but_not_two() {
    let losses: [fn(&MemoryDisk); 2] = [|it| it.remove("log").unwrap(), |it| it.flip_bit("log/journal", 300)];
    for (name, lose) in names(true).iter().flat_map(|name| losses.map(|lose| (name, lose))) {
        let cluster = Cluster::unpack(name);
        lose(&cluster.0[1][0]);
        let migrated = cluster.migrated().nodes();
        assert_eq!(log_of(&migrated[1]).tip, log_of(&migrated[0]).tip);
        assert!(!log_of(&migrated[1]).is_whole && !log_of(&migrated[1]).is_damaged);
        lose(&cluster.0[2][0]);
        let refusal = cluster.refusal();
        assert!(refusal.contains("n2") || refusal.contains("n3"), "{name}: {refusal}");
    }
}

#[test]
fn a_write_that_no_folder_has_is_named() {
    for (name, folder) in [("005fbfd-killed-in-writes", "parts"), ("bcd56c1-stopped", "shards")] {
        let cluster = Cluster::unpack(name);
        cluster.0.iter().for_each(|[data, _]| data.remove(folder).unwrap());
        let refusal = cluster.refusal();
        assert!(refusal.contains("no folder has write") && refusal.contains("of cases"), "{refusal}");
    }
}

/// The cluster as it was some entries earlier, as far as its logs go.
fn with_logs_cut_short(cluster: &Cluster, nodes: std::ops::Range<usize>) -> Cluster {
    let copy = cluster.copy();
    for [data, _] in &copy.0[nodes] {
        data.reopen("log/journal", data.length("log/journal").unwrap() * 3 / 4).unwrap();
    }
    copy
}

#[test]
fn logs_that_have_all_gone_back_are_refused() {
    let cluster = with_logs_cut_short(&Cluster::unpack("c7f73982-half-upgraded"), 0..3);
    let refusal = cluster.refusal();
    assert!(refusal.contains("n2: its replica of shard 1 of collection 19 has other writes"), "{refusal}");

    let cluster = with_logs_cut_short(&Cluster::unpack("bcd56c1-killed-in-change-of-voters"), 0..4);
    let refusal = cluster.refusal();
    assert!(refusal.contains("the marks record changes that are not in the log"), "{refusal}");
}

#[test]
fn a_plan_is_refused_once_the_old_cluster_has_gone_on_and_a_new_one_takes_its_place() {
    let cluster = Cluster::unpack("bcd56c1-killed-in-change-of-voters");
    let earlier = cluster.copy();
    for (node, [data, marks]) in earlier.nodes().iter().zip(&earlier.0[..3]) {
        while log_of(node).members().len() > 3 {
            data.reopen("log/journal", data.length("log/journal").unwrap() - 50).unwrap();
        }
        marks.remove("founded").unwrap();
    }
    let stale = earlier.plan(3);
    let refusal = stale.apply(&cluster.nodes()[1]).unwrap_err().to_string();
    assert!(refusal.contains("n2: the log goes further"), "{refusal}");

    // One node was down meanwhile, and has taken the stale plan.
    assert_eq!(stale.apply(&earlier.nodes()[0]).unwrap(), Applied::Migrated);
    let mut mixed = cluster.copy();
    mixed.0[0] = earlier.0[0].clone();
    assert_eq!(migrate(&mixed.nodes()).unwrap().unwrap().cluster, stale.cluster);
    assert!(log_of(&mixed.nodes()[1]).tip > log_of(&mixed.nodes()[0]).tip);
}

#[test]
fn a_node_that_missed_its_clusters_id_gets_it_and_the_others_stay_as_they_are() {
    let cluster = Cluster::unpack("c7f73982-killed-in-change-of-voters");
    let [data, marks] = &cluster.0[2];
    let has_id =
        || log_of(&cluster.nodes()[2]).replay(|_| false).unwrap().cluster_state().cluster_id().is_some();
    while has_id() {
        data.reopen("log/journal", data.length("log/journal").unwrap() * 3 / 4).unwrap();
    }
    data.remove("identity").and(marks.remove("seen")).unwrap();
    let (before, migrated) = (cluster.files(), cluster.migrated());
    let changed = migrated.files().into_iter().filter(|(path, digest)| before.get(path) != Some(digest));
    assert!(changed.into_iter().all(|(path, _)| path.starts_with("4/")));
    let (node, other) = (&migrated.nodes()[2], &migrated.nodes()[0]);
    let cluster_id = log_of(node).replay(|_| false).unwrap().cluster_state().cluster_id();
    assert_eq!(cluster_id, tideline_consensus::cluster_of(&*other.data).unwrap());
    assert!(log_of(node).tip < log_of(other).tip, "a snapshot must hold no entry that may be uncommitted");
}

#[test]
fn a_node_without_a_log_that_missed_its_clusters_id_gets_it() {
    let cluster = Cluster::unpack(YOUNG);
    let needs = |it: &Cluster| Vec::from_iter(it.nodes().iter().map(|node| node.need_migration().unwrap()));
    assert_eq!(needs(&cluster), [false, false, false, true]);
    let migrated = cluster.migrated();
    assert_eq!(needs(&migrated), [false; 4]);
    let cluster_id = log_of(&cluster.nodes()[0]).replay(|_| false).unwrap().cluster_state().cluster_id();
    assert_eq!(tideline_consensus::cluster_of(&migrated.0[3][0]).unwrap(), cluster_id);
}

#[test]
fn a_file_that_is_damaged_or_of_another_kind_is_refused() {
    let file = Cluster::unpack("005fbfd-stopped").plan(4).to_file();
    assert!(Inspection::from_file(&file).err().unwrap().to_string().contains("it is no inspection"));
    assert!(Plan::from_file(&file[..file.len() - 1]).err().unwrap().to_string().contains("incomplete"));
}
