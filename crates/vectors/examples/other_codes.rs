//! Trials of other codes: centred, rotated, and a first level of four bits.
//!
//!     cargo run --release -p tideline-vectors --example other_codes -- FILE DIMENSIONS
//!
//! The file holds `f32` rows: 48 queries, and then four blocks. The dimensions are a multiple of 128.
//! Every scheme is given the true cutoff, which flatters the looser ones, and must let all hits through.
//! The rounding of centring and rotating is left out of the bounds.

#![allow(unsafe_code)]
#![cfg(target_arch = "x86_64")]

use std::arch::x86_64::*;
use std::time::Instant;

use bytemuck::cast;
use rand::{Rng, SeedableRng};
use tideline_kernels::{CODE_BIAS, Isa, Multiplier, Query, prefetch};
use tideline_vectors::{BLOCK_ROWS, Block, Builder, Codes, Request};

const QUERIES: usize = 48;
const BLOCK: usize = BLOCK_ROWS as usize;
const ROWS: usize = 4 * BLOCK;
/// The rows are repeated, so that they come from memory and not from a cache.
const COPIES: usize = 8;
const WINDOW: usize = 32;
const ALL: [u64; BLOCK / 64] = [u64::MAX; _];
const KS: [usize; 4] = [1, 10, 100, 1000];

type Vectors = Vec<Vec<f32>>;

fn main() {
    assert!(is_x86_feature_detected!("avx2"));
    let argument = |place| std::env::args().nth(place).expect("a file and its dimensions");
    let (bytes, width) =
        (std::fs::read(argument(1)).expect("a file"), argument(2).parse().expect("a number"));
    let all: Vectors = bytemuck::cast_slice(&bytes).chunks(width).map(<[f32]>::to_vec).collect();
    let (queries, rows) = (all[..QUERIES].to_vec(), all[QUERIES..][..ROWS].to_vec());
    let mean: Vec<f32> =
        (0..width).map(|i| rows.iter().map(|row| row[i]).sum::<f32>() / ROWS as f32).collect();
    let centred: Vectors =
        rows.iter().map(|row| row.iter().zip(&mean).map(|(x, m)| x - m).collect()).collect();
    let start = Instant::now();
    let (turned_rows, turned_queries) = (rotate(&rows), rotate(&queries));
    println!("rotating takes {:.1?} a row", start.elapsed() / ROWS as u32);
    count_survivors("axis", &rows, &queries);
    count_survivors("centred, axis", &centred, &queries);
    count_survivors("rotated, axis", &turned_rows, &turned_queries);
    count_survivors("centred, rotated, axis", &rotate(&centred), &turned_queries);
    time_four_bits(&rotate(&centred), &turned_queries);
}

/// Three rounds of random signs, Hadamard transforms of 128 components, and a shuffle between those.
fn rotate(vectors: &Vectors) -> Vectors {
    let (width, mut chance) = (vectors[0].len(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let signs: Vec<f32> =
        (0..3 * width).map(|_| if chance.random() { 1.0 } else { -1.0 } / 128f32.sqrt()).collect();
    let sources: Vec<usize> = (0..width).map(|i| i % (width / 128) * 128 + i / (width / 128)).collect();
    let round = |vector: Vec<f32>, signs: &[f32]| {
        let mut turned: Vec<f32> = sources.iter().zip(signs).map(|(&i, sign)| vector[i] * sign).collect();
        for half in (0..7).map(|level| 1 << level) {
            for (low, high) in turned.chunks_mut(2 * half).map(|pair| pair.split_at_mut(half)) {
                low.iter_mut().zip(high).for_each(|(a, b)| (*a, *b) = (*a + *b, *a - *b));
            }
        }
        turned
    };
    vectors.iter().map(|vector| signs.chunks(width).fold(vector.clone(), round)).collect()
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    thread_local!(static ISA: Isa = Isa::best());
    ISA.with(|isa| isa.exact_dot(a, b) as f32)
}

/// For each query, the score at each of [`KS`].
fn cutoffs(rows: &Vectors, queries: &Vectors) -> Vec<[f32; 4]> {
    let of_query = |query: &Vec<f32>| {
        let mut scores: Vec<f32> = rows.iter().map(|row| dot(query, row)).collect();
        KS.map(|k| *scores.select_nth_unstable_by(k - 1, |a, b| b.total_cmp(a)).1)
    };
    queries.iter().map(of_query).collect()
}

/// The bytes start at the place that is returned.
fn repeated(bytes: &[u8]) -> (Vec<u8>, usize) {
    let mut all = Vec::<u8>::with_capacity(COPIES * bytes.len() + 64);
    tideline_host::prefer_huge_pages(all.spare_capacity_mut());
    let start = all.as_ptr().align_offset(64);
    all.resize(start, 0);
    (0..COPIES).for_each(|_| all.extend(bytes));
    (all, start)
}

fn build(rows: &Vectors) -> (Vec<u8>, usize) {
    let (mut builder, mut bytes) = (Builder::new(rows[0].len() as u32), Vec::new());
    rows.iter().for_each(|row| builder.push(Some(row), &mut bytes));
    builder.finish(&mut bytes);
    repeated(&bytes)
}

fn sweep(isa: Isa, block: Block, queries: &[Vec<f32>], wanted: &[[u64; BLOCK / 64]], least: &[f32]) -> usize {
    let probes: Vec<_> = queries.iter().map(|query| block.probe(isa, query)).collect();
    let requests: Vec<_> =
        probes.iter().zip(wanted).map(|(probe, wanted)| Request { probe, wanted }).collect();
    let mut survivors = 0;
    block.sweep(isa, &requests, |query, uppers| uppers.reaching(least[query], |_, _| survivors += 1));
    survivors
}

fn count_survivors(name: &str, rows: &Vectors, queries: &Vectors) {
    let ((bytes, start), cutoffs) = (build(rows), cutoffs(rows, queries));
    let codes = Codes::new(&bytes[start..], rows[0].len() as u32, (COPIES * ROWS) as u32).unwrap();
    for isa in Isa::available().take(2) {
        let multiples = [1, 3].map(|place| {
            let least: Vec<f32> = cutoffs.iter().map(|cutoffs| cutoffs[place]).collect();
            let count = |block| sweep(isa, codes.block(block), queries, &[ALL; QUERIES], &least);
            (0..4).map(count).sum::<usize>() as f64 / (QUERIES * KS[place]) as f64
        });
        println!("{name}, {isa:?}: {multiples:.2?} times k survive, for k = 10 and 1,000");
    }
}

/// A row is `step * (nibble - 7.5) + lost`. Byte `i` holds nibbles `i` and `i + width / 2`.
struct Nibbles {
    bytes: (Vec<u8>, usize),
    steps: Vec<f32>,
    losts: Vec<f32>,
    kepts: Vec<f32>,
}

impl Nibbles {
    /// The step is the best for normally distributed components, which a rotation makes them.
    fn new(rows: &Vectors) -> Self {
        let (mut bytes, mut steps, mut losts, mut kepts) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for row in rows {
            let step = 0.335 * (dot(row, row) / row.len() as f32).sqrt();
            let nibbles: Vec<u8> = row.iter().map(|x| (x / step + 8.0).clamp(0.0, 15.0) as u8).collect();
            let kept: Vec<f32> = nibbles.iter().map(|&nibble| step * (f32::from(nibble) - 7.5)).collect();
            let lost: Vec<f32> = row.iter().zip(&kept).map(|(x, kept)| x - kept).collect();
            bytes.extend(nibbles.iter().zip(&nibbles[row.len() / 2..]).map(|(low, high)| low | high << 4));
            steps.push(step);
            losts.push(dot(&lost, &lost).sqrt());
            kepts.push(dot(&kept, &kept).sqrt());
        }
        Self { bytes: repeated(&bytes), steps, losts, kepts }
    }

    /// The rows of a block that each query cannot rule out. A few are unpacked at a time, for all queries.
    #[inline(always)]
    fn screen(&self, isa: Isa, block: usize, coded: &[Coded], least: &[f32]) -> Vec<[u64; BLOCK / 64]> {
        let (half, mut multiplier) = (coded[0].width / 2, Multiplier::new(isa));
        multiplier.load(&coded.iter().map(|it| &it.integers).collect::<Vec<_>>());
        let (mut wanted, mut unpacked) = (vec![[0; _]; coded.len()], vec![0; WINDOW * 2 * half]);
        let (rows, all): (Vec<u32>, _) = ((0..WINDOW as u32).collect(), &self.bytes.0[self.bytes.1..]);
        for first in (0..BLOCK).step_by(WINDOW) {
            for (row, unpacked) in (block * BLOCK + first..).zip(unpacked.chunks_mut(2 * half)) {
                let ((low, high), packed) = (unpacked.split_at_mut(half), &all[row * half..][..half]);
                all.iter().skip((row + WINDOW) * half).take(half).step_by(64).for_each(prefetch);
                for ((low, high), packed) in low
                    .as_chunks_mut::<64>()
                    .0
                    .iter_mut()
                    .zip(high.as_chunks_mut::<64>().0)
                    .zip(packed.as_chunks::<64>().0)
                {
                    (*low, *high) = (packed.map(|byte| byte & 15), packed.map(|byte| byte >> 4));
                }
            }
            multiplier.multiply(&unpacked, &rows, &[]);
            let place = (block * BLOCK + first) % ROWS;
            let [steps, losts, kepts] =
                [&self.steps, &self.losts, &self.kepts].map(|it| &it[place..][..WINDOW]);
            for (number, query) in coded.iter().enumerate() {
                let (sums, mut bits) = (&multiplier.sums(number)[..WINDOW], 0u32);
                for i in 0..WINDOW {
                    let estimate = query.step * steps[i] * (sums[i] as f32 + query.offset);
                    bits |= u32::from(
                        estimate + query.length * losts[i] + query.lost * kepts[i] >= least[number],
                    ) << i;
                }
                wanted[number][first / 64] |= u64::from(bits) << (first % 64);
            }
        }
        wanted
    }

    /// For one query, which gains nothing from unpacked rows.
    #[target_feature(enable = "avx2")]
    fn screen_alone(&self, block: usize, query: &[f32], least: f32) -> Vec<[u64; BLOCK / 64]> {
        let step = query.iter().fold(0.0, |most: f32, x| most.max(x.abs())) / 127.0;
        let codes: Vec<i8> = query.iter().map(|x| (x / step).round() as i8).collect();
        let lost: Vec<f32> = query.iter().zip(&codes).map(|(x, &code)| x - step * f32::from(code)).collect();
        let (length, lost) = (dot(query, query).sqrt(), dot(&lost, &lost).sqrt());
        let offset = -7.5 * codes.iter().map(|&code| f32::from(code)).sum::<f32>();
        let (half, mut wanted, mask) = (query.len() / 2, [0; BLOCK / 64], _mm256_set1_epi8(15));
        let (lows, highs) = (codes[..half].as_chunks::<32>().0, codes[half..].as_chunks::<32>().0);
        let rows = self.bytes.0[self.bytes.1 + block * BLOCK * half..][..BLOCK * half].chunks(half);
        for (row, packed) in rows.enumerate() {
            let mut sums = _mm256_setzero_si256();
            for ((&packed, &low), &high) in packed.as_chunks::<32>().0.iter().zip(lows).zip(highs) {
                let low = _mm256_maddubs_epi16(_mm256_and_si256(cast(packed), mask), cast(low));
                let high = _mm256_maddubs_epi16(
                    _mm256_and_si256(_mm256_srli_epi16::<4>(cast(packed)), mask),
                    cast(high),
                );
                sums = _mm256_add_epi32(
                    sums,
                    _mm256_madd_epi16(_mm256_add_epi16(low, high), _mm256_set1_epi16(1)),
                );
            }
            (0..half)
                .step_by(64)
                .for_each(|at| _mm_prefetch::<_MM_HINT_T0>(packed.as_ptr().wrapping_add(at + 6144).cast()));
            let (sum, place) = (cast::<_, [i32; 8]>(sums).iter().sum::<i32>(), (block * BLOCK + row) % ROWS);
            let estimate = step * self.steps[place] * (sum as f32 + offset);
            if estimate + length * self.losts[place] + lost * self.kepts[place] >= least {
                wanted[row / 64] |= 1 << (row % 64);
            }
        }
        vec![wanted]
    }
}

struct Coded {
    integers: Query,
    width: usize,
    step: f32,
    offset: f32,
    length: f32,
    lost: f32,
}

fn code(isa: Isa, query: &[f32]) -> Coded {
    let size = query.iter().fold(0.0, |most: f32, x| most.max(x.abs()));
    let mut values: Vec<f32> = query.iter().map(|x| x / size).collect();
    let (integers, unit) = Query::near(isa, &mut values);
    let lost: Vec<f32> = query.iter().zip(&values).map(|(x, value)| x - size * unit * value).collect();
    let offset = (f32::from(CODE_BIAS) - 7.5) * values.iter().sum::<f32>();
    let (length, lost) = (dot(query, query).sqrt(), dot(&lost, &lost).sqrt());
    Coded { integers, width: query.len(), step: size * unit, offset, length, lost }
}

fn time_four_bits(rows: &Vectors, queries: &Vectors) {
    let ((bytes, start), nibbles, cutoffs) = (build(rows), Nibbles::new(rows), cutoffs(rows, queries));
    let codes = Codes::new(&bytes[start..], rows[0].len() as u32, (COPIES * ROWS) as u32).unwrap();
    let cases =
        |isa| (0..KS.len()).flat_map(move |place| [1, QUERIES].map(|together| (isa, place, together)));
    for (isa, place, together) in Isa::available().take(2).flat_map(cases) {
        let least: Vec<f32> = cutoffs.iter().map(|cutoffs| cutoffs[place]).collect();
        let (mut seconds, mut passed, mut survivors) = ([0.0; 2], 0, 0);
        for (queries, least) in queries.chunks(together).zip(least.chunks(together)) {
            let coded: Vec<_> = queries.iter().map(|query| code(isa, query)).collect();
            for block in 0..4 * COPIES {
                let start = Instant::now();
                sweep(
                    isa,
                    codes.block((block + 2 * COPIES) as u32 % (4 * COPIES) as u32),
                    queries,
                    &[ALL; QUERIES],
                    least,
                );
                let middle = Instant::now();
                let wanted = match queries {
                    // SAFETY: `main` checked.
                    [query] => unsafe { nibbles.screen_alone(block, query, least[0]) },
                    _ => isa.vectorize(
                        #[inline(always)]
                        || nibbles.screen(isa, block, &coded, least),
                    ),
                };
                survivors += sweep(isa, codes.block(block as u32), queries, &wanted, least);
                seconds = [
                    seconds[0] + (middle - start).as_secs_f64(),
                    seconds[1] + middle.elapsed().as_secs_f64(),
                ];
                passed += wanted.as_flattened().iter().map(|word| word.count_ones() as usize).sum::<usize>();
            }
        }
        assert!(survivors >= QUERIES * COPIES * KS[place]);
        let pairs = (QUERIES * COPIES * ROWS) as f64;
        let ([eight, four], passed) = (seconds.map(|it| it * 1e9 / pairs), 100.0 * passed as f64 / pairs);
        println!(
            "{isa:?}, k = {}, {together} together: 8 bits {eight:.2} ns, 4 first {four:.2} ns, {passed:.2}% pass",
            KS[place]
        );
    }
}
