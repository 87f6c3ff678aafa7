//! Measures the cost of scoring scattered f32 vectors. It compares that with merely reading as many
//! bytes, which is the lower limit.
//!
//!     cargo run --release -p tideline-index --example read_rate -- FOLDER DOCUMENTS
//!
//! The shard is built in the folder once and then used again. One row in a hundred is read.

use std::hint::black_box;
use std::sync::Arc;
use std::time::Instant;

use tideline_corpus::{Corpus, SeededRng, Settings};
use tideline_index::{ShardStore, prepare};
use tideline_kernels::{Isa, LINE_BYTES};
use tideline_model::{Result, Snapshot};
use tideline_runtime::{Disk, RealDisk};

const ROUNDS: usize = 201;
/// How many rows the bare read takes at a time. This was the fastest of 1, 2, 4 and 8.
const BARE_ROWS: usize = 8;

fn main() -> Result<()> {
    let argument = |place| std::env::args().nth(place).expect("a folder and a number");
    let documents = argument(2).parse().expect("a number");
    let corpus = Corpus::new(Settings { documents, words: 1, ..Settings::default() });
    let disk = Arc::new(RealDisk::open(argument(1).into()).expect("a folder"));
    let schema = corpus.schema();
    let shard = ShardStore::open(disk.clone(), "shard", schema.clone(), Default::default())?;
    if shard.applied() == Snapshot(0) {
        shard.apply(
            Snapshot(1),
            prepare(&schema, &schema.validate_write(corpus.write(0..documents))?.changes),
        )?;
        shard.checkpoint()?;
    }
    let name = disk.list("shard").expect("just opened").into_iter().find(|name| name.ends_with(".segment"));
    let file = disk.map(&format!("shard/{}", name.expect("one was written"))).expect("just opened");
    let view = shard.view(Snapshot(1));
    let query = vec![0.5; corpus.settings().dimensions as usize];
    let segment = &view.segments()?[0];
    let ways: Vec<_> = Isa::available().map(Some).chain([None]).collect();
    let mut times = vec![Vec::new(); ways.len()];
    let mut rng = SeededRng::new(&[0]);
    for _ in 0..ROUNDS {
        for (way, times) in ways.iter().zip(&mut times) {
            let ordinals: Vec<u32> = (0..segment.rows()).filter(|_| rng.percent(1)).collect();
            let start = Instant::now();
            match way {
                Some(isa) => drop(segment.dots(*isa, &query, &ordinals)?),
                None => read_bare(&file, size_of_val(&query[..]), &ordinals),
            }
            times.push(start.elapsed() / ordinals.len() as u32);
        }
    }
    for (way, mut times) in ways.into_iter().zip(times) {
        times.sort();
        let name = way.map_or("bare".into(), |isa| format!("{isa:?}"));
        println!("{name:16} a row: {:.0?} at best, {:.0?} in the median", times[0], times[ROUNDS / 2]);
    }
    Ok(())
}

/// Touches each cache line of each row. The vectors are the first section of a segment's file.
fn read_bare(file: &[u8], row_bytes: usize, ordinals: &[u32]) {
    for ordinals in ordinals.as_chunks::<BARE_ROWS>().0 {
        let rows = ordinals.map(|ordinal| &file[ordinal as usize * row_bytes..][..row_bytes]);
        let touch = |sum, at: usize| rows.iter().fold(sum, |sum: u8, row| sum ^ row[at]);
        black_box((0..row_bytes).step_by(LINE_BYTES).fold(0, touch));
    }
}
