//! Checks that a merge makes no file that the disk has no room to erase from.

use std::cell::Cell;
use std::sync::Arc;

use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{Change, Document, Error, ErrorCode, Schema, Snapshot};
use tideline_runtime::MemoryDisk;

use crate::world::FOLDER;

#[test]
fn a_merge_is_given_up_if_writes_have_filled_the_disk_meanwhile() {
    let (disk, schema) = (MemoryDisk::default(), Schema::default());
    let shard =
        ShardStore::open(Arc::new(disk.clone()), FOLDER, schema.clone(), Settings::default()).unwrap();
    for number in 1..=Settings::default().fan_in as u64 {
        let document = Document { id: number.to_string().into(), ..Document::default() };
        shard.apply(Snapshot(number), prepare(&schema, &[Change::Upsert(document)])).unwrap();
        shard.checkpoint().unwrap();
    }
    let (files, is_full) = (disk.files(), Cell::new(false));
    let reserve =
        |_| if is_full.replace(true) { Err(Error::new(ErrorCode::DiskFull, "full")) } else { Ok(()) };
    assert_eq!(shard.merge_once_within(reserve).map_err(|error| error.code), Err(ErrorCode::DiskFull));
    assert_eq!(disk.files(), files);
    assert!(shard.merge_once().unwrap());
}
