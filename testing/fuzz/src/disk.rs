//! The input is a list of edits to the records on a node's disks: parts, commit notes, the log, its identity and its marks.
//! Their checksums are made valid again. They are then read as a start and a salvage read them.

use std::sync::{Arc, LazyLock};

use tideline_consensus::disks::{Identity, Mark};
use tideline_consensus::stopped::StoppedLog;
use tideline_model::{Digest, Error};
use tideline_replication::Salvage;
use tideline_runtime::{Disk, MemoryDisk};

use crate::edits::edited;
use crate::live::with_node;

const PART_MAGIC: &[u8] = b"TLP1";
const PART_HEADER_BYTES: usize = 56;
const FRAME_MAGIC: &[u8] = b"TLG1";
const FRAME_HEADER_BYTES: usize = 28;

/// One checksummed record of a file.
struct Record {
    path: String,
    /// What its header has before the length. A file that only begins with its hash has nothing here.
    start: Vec<u8>,
    content: Vec<u8>,
}

static VALID: LazyLock<Vec<Record>> = LazyLock::new(|| {
    let mut records = Vec::new();
    // Another thread has another node, which no other target has written to.
    let read = || {
        with_node(async |live| {
            // This is long enough for the notes to be stored, and too short for the parts to be deleted.
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            let (data, marks) = (&*live.node.env.disk, MemoryDisk::default());
            let identity = Identity::read(data).ok().flatten().expect("the node has started");
            Mark { identity, ..Mark::default() }.write(&marks).expect("nothing fails here");
            for (disk, folder) in [(data, "parts"), (data, "log"), (data, ""), (&marks, "")] {
                for name in disk.list(folder).expect("nothing fails here") {
                    let path = format!("{folder}/{name}").trim_start_matches('/').to_owned();
                    records.extend(records_in(&path, &disk.read(&path).ok().flatten().unwrap_or_default()));
                }
            }
        })
    };
    std::thread::scope(|scope| _ = scope.spawn(read));
    assert!(records.iter().any(|it| it.content.starts_with(b"TLN1")), "the sample has a commit note");
    assert!(
        records.iter().any(|it| it.path == "seen") && records.len() <= 256,
        "an edit can reach each record"
    );
    records
});

fn records_in(path: &str, mut file: &[u8]) -> Vec<Record> {
    let mut records = Vec::new();
    while file.len() > FRAME_HEADER_BYTES {
        let length = |at: usize| u32::from_le_bytes(*file[at..].first_chunk().expect("a header")) as usize;
        let (start, header, length, trailer) = match &file[..4] {
            PART_MAGIC => (16, PART_HEADER_BYTES, length(16), 0),
            FRAME_MAGIC => (12, FRAME_HEADER_BYTES, length(12), 1),
            _ => (0, 32, file.len() - 32, 0),
        };
        let content = file[header..][..length].to_vec();
        records.push(Record { path: path.to_owned(), start: file[..start].to_vec(), content });
        file = &file[header + length + trailer..];
    }
    records
}

fn sealed(start: &[u8], content: &[u8]) -> Vec<u8> {
    let checksum = |bytes: &[u8]| crc32fast::hash(bytes).to_le_bytes();
    if start.starts_with(PART_MAGIC) {
        let header = [start, &(content.len() as u32).to_le_bytes(), &Digest::of(content).0].concat();
        [&header[..], &checksum(&header), content].concat()
    } else if start.starts_with(FRAME_MAGIC) {
        let header = [start, &(content.len() as u64).to_le_bytes(), &checksum(content)].concat();
        [&header[..], &checksum(&header), content, &[0xff]].concat()
    } else {
        [&Digest::of(content).0[..], content].concat()
    }
}

/// The data and the marks have no name in common, so one disk holds both.
fn forge(input: &[u8]) -> MemoryDisk {
    let (disk, mut renamed) = (MemoryDisk::default(), Vec::<[Digest; 2]>::new());
    let records = Vec::from_iter(VALID.iter().enumerate());
    for of_file in records.chunk_by(|a, b| a.1.path == b.1.path) {
        let mut file = Vec::new();
        for &(place, record) in of_file {
            let mut content = edited(&record.content, input, place, VALID.len());
            renamed.extend(
                (content != record.content).then(|| [&record.content, &content].map(|it| Digest::of(it))),
            );
            // A note names its part by the hash.
            for [old, new] in &renamed {
                if let Some(at) = content.windows(old.0.len()).position(|it| it == old.0) {
                    content[at..][..new.0.len()].copy_from_slice(&new.0);
                }
            }
            file.extend(sealed(&record.start, &content));
        }
        disk.replace(&of_file[0].1.path, &file).expect("nothing fails here");
    }
    disk
}

pub fn disk(input: &[u8]) {
    let (disk, mut salvage, mut count) = (Arc::new(forge(input)), Salvage::default(), 0);
    _ = Identity::read(&*disk);
    // The entries are only decoded, since a node believes its own log.
    let log =
        StoppedLog::read(&*disk, &*disk).map(|log| (log.is_damaged, log.members(), log.entries().count()));
    _ = salvage.add("data", disk);
    for (collection, shards) in salvage.collections() {
        for shard in shards {
            _ = salvage.read(collection, shard, |_| {
                count += 1;
                Ok::<_, Error>(())
            });
        }
    }
    let is_whole = count > 0 && salvage.damage.is_empty() && matches!(log, Ok((false, ..)));
    assert!(is_whole || !input.is_empty(), "the valid disk is refused: {:?}", salvage.damage);
}
