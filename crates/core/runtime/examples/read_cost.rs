//! Measures what one random read of an f32 vector costs, cached and not, in each way of reading it.
//!
//!     cargo run --release -p tideline-runtime --example read_cost FOLDER
//!
//! To measure the reads without io_uring, run it under `benchmarks/without_io_uring.py`.

use std::hint::black_box;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Instant;

use futures::executor::block_on;
use rand::Rng;
use tideline_runtime::{Disk, RealDisk, process_cpu_time, read_many};

const FILE_MIB: u64 = 1024;
const ROW_BYTES: u64 = 3072;
const READS: usize = 16_000;

fn main() -> std::io::Result<()> {
    let folder = PathBuf::from(std::env::args().nth(1).expect("give a folder"));
    let disk = RealDisk::open(folder.clone())?;
    let mut file = disk.create("rows")?;
    (0..FILE_MIB / 2).try_for_each(|_| file.append(&vec![1; 2 << 20]))?;
    file.sync()?;
    let plain = std::fs::File::open(folder.join("rows"))?;
    let starts = (0..READS).map(|_| rand::rng().random_range(0..(FILE_MIB << 20) / ROW_BYTES) * ROW_BYTES);
    let rows = Vec::from_iter(starts.map(|start| start..start + ROW_BYTES));
    let mut copy = [0; ROW_BYTES as usize];

    let open = disk.open("rows")?;
    for _ in 0..2 {
        measure("cached, lent and copied", &rows, 1, |row| {
            copy.copy_from_slice(open.cached(row[0].clone()).unwrap())
        });
    }
    measure("cached, only the test", &rows, 1, |row| _ = black_box(open.cached(row[0].clone())));
    measure("cached, by pread", &rows, 1, |row| plain.read_exact_at(&mut copy, row[0].start).unwrap());
    drop(open);

    evict(&plain)?;
    let open = disk.open("rows")?;
    let touch = |offset| _ = black_box(*open.address_to_prefetch(offset).unwrap());
    measure("page faults", &rows, 1, |row| [row[0].start, row[0].end - 1].into_iter().for_each(touch));
    drop(open);
    for batch in [1, 4, 16, 1024] {
        evict(&plain)?;
        let open = disk.open("rows")?;
        let read = |rows: &[Range<u64>]| {
            drop(block_on(read_many(rows.iter().map(|row| (open.clone(), row.clone())).collect())))
        };
        measure(&format!("batches of {batch}"), &rows, batch, read);
    }
    disk.remove("rows")
}

fn measure(name: &str, rows: &[Range<u64>], batch: usize, read: impl FnMut(&[Range<u64>])) {
    let (began, cpu) = (Instant::now(), process_cpu_time());
    rows.chunks(batch).for_each(read);
    let [cpu, elapsed] =
        [process_cpu_time() - cpu, began.elapsed()].map(|it| it.as_secs_f64() * 1e6 / READS as f64);
    println!("{name:24} {cpu:6.2} us of CPU and {elapsed:6.2} us of time for each read");
}

fn evict(_file: &std::fs::File) -> std::io::Result<()> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(_file, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}
