//! A trial of a first-level code of half the size: the leading principal axes, and the length of
//! the rest. The rest is coded too, and multiplied only for rows that the first level lets through.
//!
//!     cargo run --release -p tideline-vectors --example leading_axes -- FILE DIMENSIONS
//!
//! The file holds `f32` rows, already turned to their principal axes: in NumPy,
//! `(x @ np.linalg.eigh(x.T @ x)[1][:, ::-1]).tofile(..)`. The first 48 are the queries. Both
//! schemes are given the true cutoff, which flatters the smaller code.

use std::time::Instant;

use tideline_kernels::Isa;
use tideline_vectors::{BLOCK_ROWS, Block, Builder, Codes, Probe, Request, Uppers};

const QUERIES: usize = 48;
const BLOCKS: usize = 6;
/// The rows are repeated, so that they come from memory and not from a cache.
const COPIES: usize = 10;
const ROWS: usize = BLOCKS * BLOCK_ROWS as usize;
const ALL: [u64; BLOCK_ROWS as usize / 64] = [u64::MAX; _];

fn main() {
    let argument = |place| std::env::args().nth(place).expect("a file and its dimensions");
    let (bytes, dimensions) =
        (std::fs::read(argument(1)).expect("a file"), argument(2).parse().expect("a number"));
    let rows: Vec<&[f32]> = bytemuck::cast_slice(&bytes).chunks(dimensions).collect();
    let (queries, rows, half) = (&rows[..QUERIES], &rows[QUERIES..][..ROWS], dimensions / 2);
    let built = [0..dimensions, 0..half, half..dimensions].map(|part| {
        let mut bytes = Vec::<u8>::with_capacity(COPIES * ROWS * (part.len() + 32));
        let (start, mut builder) = (bytes.as_ptr().align_offset(64), Builder::new(part.len() as u32));
        bytes.resize(start, 0);
        (0..COPIES * ROWS).for_each(|row| builder.push(Some(&rows[row % ROWS][part.clone()]), &mut bytes));
        builder.finish(&mut bytes);
        (bytes, start, part.len() as u32)
    });
    let [whole, head, tail] = built
        .each_ref()
        .map(|(bytes, start, width)| Codes::new(&bytes[*start..], *width, (COPIES * ROWS) as u32).unwrap());
    let lengths: Vec<f32> = rows.iter().map(|row| length(&row[half..])).collect();
    for k in [1, 10, 100, 1000] {
        let cutoffs: Vec<f32> = queries.iter().map(|query| kth_score(query, rows, k)).collect();
        for together in [1, QUERIES] {
            let time = |scan: &dyn Fn(u32, &[&[f32]], &[f32]) -> usize| {
                let (start, mut passed) = (Instant::now(), 0);
                for (queries, cutoffs) in queries.chunks(together).zip(cutoffs.chunks(together)) {
                    passed += (0..(COPIES * BLOCKS) as u32)
                        .map(|block| scan(block, queries, cutoffs))
                        .sum::<usize>();
                }
                (start.elapsed() / QUERIES as u32, 100.0 * passed as f64 / (QUERIES * COPIES * ROWS) as f64)
            };
            let (one, _) = time(&|block, queries, cutoffs| one_level(whole.block(block), queries, cutoffs));
            let (two, passed) = time(&|block, queries, cutoffs| {
                let lengths =
                    &lengths[block as usize % BLOCKS * BLOCK_ROWS as usize..][..BLOCK_ROWS as usize];
                two_levels([head.block(block), tail.block(block)], lengths, queries, cutoffs)
            });
            println!(
                "k = {k}, {together} together: whole {one:.2?}, halves {two:.2?}, {passed:.2}% pass the first"
            );
        }
    }
}

fn length(vector: &[f32]) -> f32 {
    (Isa::best().exact_dot(vector, vector).sqrt() as f32).next_up()
}

fn kth_score(query: &[f32], rows: &[&[f32]], k: usize) -> f32 {
    let isa = Isa::best();
    let mut scores: Vec<f32> = rows.iter().map(|row| isa.exact_dot(query, row) as f32).collect();
    *scores.select_nth_unstable_by(k - 1, |a, b| b.total_cmp(a)).1
}

fn sweep<'a>(
    block: Block,
    asked: impl Iterator<Item = (&'a [f32], &'a [u64])>,
    visit: impl FnMut(usize, Uppers),
) {
    let isa = Isa::best();
    let probes: Vec<(Probe, _)> = asked.map(|(query, wanted)| (block.probe(isa, query), wanted)).collect();
    block.sweep(
        isa,
        &probes.iter().map(|(probe, wanted)| Request { probe, wanted }).collect::<Vec<_>>(),
        visit,
    );
}

fn one_level(block: Block, queries: &[&[f32]], cutoffs: &[f32]) -> usize {
    let mut survivors = 0;
    sweep(block, queries.iter().map(|&query| (query, &ALL[..])), |query, uppers| {
        uppers.reaching(cutoffs[query], |_, _| survivors += 1);
    });
    survivors
}

/// Returns how many pairs pass the first level.
fn two_levels([head, tail]: [Block; 2], lengths: &[f32], queries: &[&[f32]], cutoffs: &[f32]) -> usize {
    let (isa, half) = (Isa::best(), queries[0].len() / 2);
    let rests: Vec<f32> = queries.iter().map(|query| length(&query[half..])).collect();
    let (mut wanted, mut passed) = (vec![ALL.map(|_| 0); queries.len()], 0);
    let (mut starts, mut window) = (vec![0; queries.len()], [0.0; 256]);
    sweep(head, queries.iter().map(|&query| (&query[..half], &ALL[..])), |query, uppers| {
        let start = starts[query];
        starts[query] += window.len();
        uppers.copy_to(&mut window, start as u32);
        isa.vectorize(
            #[inline(always)]
            || {
                window
                    .iter_mut()
                    .zip(&lengths[start..])
                    .for_each(|(upper, length)| *upper += rests[query] * length)
            },
        );
        isa.reaching(&window, cutoffs[query], |place| {
            wanted[query][(start + place) / 64] |= 1 << (place % 64);
            passed += 1;
        });
    });
    let asked = queries.iter().zip(&wanted).map(|(query, wanted)| (&query[half..], &wanted[..]));
    sweep(tail, asked, |_, uppers| _ = std::hint::black_box(uppers));
    passed
}
