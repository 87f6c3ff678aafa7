//! Checks crashes and damage on one process with one disk, where no peer can make up for a mistake.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::StreamExt;
use tideline_client::SearchOptions;
use tideline_corpus::{Adversary, SeededRng};
use tideline_model::{ErrorCode, Include, Ranking, Search};

use crate::support::{Record, Serve, with_retries};

/// With these flags, a few writes cause a checkpoint, a merge, a new file of the write-ahead log
/// and a compaction of the Raft log.
const SMALL: &[&str] = &["--small-thresholds"];
const KILLS: usize = 25;
const FLIPS_PER_FILE: usize = 3;
const PROCESSES_AT_ONCE: usize = 4;

fn everything() -> Search {
    let include = Include { text: true, attributes: true, vector: true, highlights: false, passage: false };
    Search { include, count: true, ..Search::top(Search::MAX_K, Ranking::Listing) }
}

#[tokio::test]
async fn sigkill_at_any_moment_loses_no_acknowledged_write() {
    let folder = tempfile::tempdir().unwrap();
    let mut adversary = Adversary::new(41);
    let mut serve = Serve::spawn(folder.path(), SMALL);
    let mut record = Record::create(&serve.client, "cases", adversary.schema(), 3, 1).await;
    let mut moments = SeededRng::new(&[41]);
    for _ in 0..KILLS {
        let client = serve.client.clone();
        let lifetime = Duration::from_micros(moments.below(150_000));
        let killer = std::thread::spawn(move || {
            std::thread::sleep(lifetime);
            drop(serve);
        });
        let in_doubt = loop {
            let write = adversary.write();
            if let Err(failure) = record.try_write(&client, &write).await {
                assert!(failure.is_retryable(), "{failure:?}");
                break write;
            }
        };
        killer.join().unwrap();
        // Recovery must survive being interrupted too.
        let doomed = Serve::spawn(folder.path(), SMALL);
        tokio::time::sleep(Duration::from_micros(moments.below(30_000))).await;
        drop(doomed);

        serve = Serve::spawn(folder.path(), SMALL);
        record.write(&serve.client, &in_doubt).await;
        record.verify(&serve.client, &everything()).await;
        let snapshot = Some(*moments.pick(&record.snapshots));
        record.verify(&serve.client, &Search { snapshot, ..adversary.search() }).await;
    }
    for &snapshot in &record.snapshots {
        record.verify(&serve.client, &Search { snapshot: Some(snapshot), ..everything() }).await;
    }
}

#[tokio::test]
async fn a_flipped_bit_in_any_file_gives_the_right_answer_or_corrupt_data() {
    let folder = tempfile::tempdir().unwrap();
    let mut adversary = Adversary::new(42);
    let serve = Serve::spawn(folder.path(), SMALL);
    let mut record = Record::create(&serve.client, "cases", adversary.schema(), 2, 1).await;
    for _ in 0..30 {
        record.write(&serve.client, &adversary.write()).await;
    }
    drop(serve);
    let files = files_under(folder.path(), Path::new(""));
    let searches: Vec<_> = std::iter::once(everything()).chain((0..10).map(|_| adversary.search())).collect();

    let mut rng = SeededRng::new(&[42]);
    let mut flips = Vec::new();
    for (path, bytes) in files.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        let bits = bytes.len() as u64 * 8;
        // Always flip the last bit too, because damage at the very end of a log is the easiest to
        // mistake for a write torn by a crash.
        let places = (1..FLIPS_PER_FILE).map(|_| rng.below(bits)).chain([bits - 1]);
        flips.extend(places.map(|bit| (path, bit as usize)));
    }
    let trials = futures::stream::iter(flips).map(|flip| search_damaged(&files, flip, &record, &searches));
    let refusals: Vec<usize> = trials.buffer_unordered(PROCESSES_AT_ONCE).collect().await;
    assert!(refusals.iter().any(|&refused| refused > 0), "no flip hit anything that a search needs");
}

/// Starts a node on damaged files and runs the searches. Returns how many of them were refused.
async fn search_damaged(
    files: &BTreeMap<PathBuf, Vec<u8>>,
    (damaged, bit): (&PathBuf, usize),
    record: &Record,
    searches: &[Search],
) -> usize {
    println!("flipping bit {bit} of {}", damaged.display());
    let folder = tempfile::tempdir().unwrap();
    for (path, bytes) in files {
        let target = folder.path().join(path);
        let mut bytes = bytes.clone();
        if path == damaged {
            bytes[bit / 8] ^= 1 << (bit % 8);
        }
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        fs::write(target, bytes).unwrap();
    }
    let serve = Serve::spawn(folder.path(), SMALL);
    let options = SearchOptions::default();
    let mut refused = 0;
    for search in searches {
        match with_retries(|| serve.client.search(&record.name, search, &options)).await {
            Ok(answer) => record.check(search, &answer, record.latest()),
            Err(failure) if failure.code() == Some(ErrorCode::CorruptData) => refused += 1,
            Err(failure) => panic!("bit {bit} of {}: {failure:?}", damaged.display()),
        }
    }
    refused
}

fn files_under(root: &Path, folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(root.join(folder)).unwrap().map(Result::unwrap) {
        let path = folder.join(entry.file_name());
        if entry.path().is_dir() {
            files.extend(files_under(root, &path));
        } else {
            files.insert(path, fs::read(entry.path()).unwrap());
        }
    }
    files
}
