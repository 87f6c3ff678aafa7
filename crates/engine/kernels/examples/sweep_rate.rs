//! Nanoseconds for one core to multiply and test a (row, query) pair, with each instruction set.
//!
//!     cargo run --release -p tideline-kernels --example sweep_rate
//!
//! The codes are noise, and nearly no row passes, so only the loops are timed: the dense part at 128 dimensions, and the
//! flat part and whole rows at 768. Each figure is the least, the median and the most of five passes over 262,144 rows, taken in turns.

use std::time::Instant;

use tideline_kernels::{
    Factors, Forecast, Integers, Isa, Measures, Multiplier, Plane, PlaneQuery, PlaneRequest, Query,
};

const PLANES: usize = 12;
const BLOCK_ROWS: usize = 16_384;
const ROWS: usize = 16 * BLOCK_ROWS;

fn noise(place: usize) -> u8 {
    ((place as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8
}

/// Its forecast has all rows pass each cut before these, and none from there on.
fn query(isa: Isa, number: usize, [rough, close]: [usize; 2]) -> PlaneQuery {
    let values = (0..64 * PLANES).map(|it| i32::from(noise(1000 * number + it) % 64) - 32).collect();
    let weights = vec![Integers::WHOLE_WEIGHT; 2 * PLANES];
    let whole = Integers { values, factors: vec![Factors::default(); 2 * PLANES], weights };
    let weight = isa.rough_limits().span.map_or(Integers::WHOLE_WEIGHT, |_| Integers::WHOLE_WEIGHT / 32);
    let weighted = Integers { weights: vec![weight; 2 * PLANES], ..whole.clone() };
    let radii = |depth| Vec::from_iter((1..=2 * PLANES).map(|cut| if cut < depth { 1e6 } else { 0.0 }));
    let forecast = Forecast::new(1.0, &radii(rough), &radii(close));
    PlaneQuery::new(isa, [&weighted, &whole], 0, &[i32::MAX; 2 * PLANES], forecast)
}

fn whole_pass_ns(isa: Isa, codes: &[u8], together: usize) -> f64 {
    let queries = Vec::from_iter((0..together).map(|_| Query::near(isa, &mut [0.5; 64 * PLANES]).0));
    let (mut multiplier, rows) = (Multiplier::new(isa), Vec::from_iter(0..ROWS as u32));
    multiplier.load(&Vec::from_iter(&queries));
    let start = Instant::now();
    for (rows, next) in rows.chunks(256).zip(rows.chunks(256).cycle().skip(1)) {
        multiplier.multiply(codes, rows, next);
    }
    start.elapsed().as_secs_f64() * 1e9 / (ROWS * together) as f64
}

fn main() {
    let bytes = Vec::from_iter((0..64 * (PLANES * ROWS + 1)).map(noise));
    let codes = bytes[bytes.as_ptr().align_offset(64)..].as_chunks().0;
    let (measures, wanted) = (vec![Measures::default(); PLANES * ROWS], [u64::MAX; BLOCK_ROWS / 64]);
    let pass_ns = |isa: Isa, depths, together: usize| {
        let queries = Vec::from_iter((0..together).map(|number| query(isa, number, depths)));
        let requests =
            queries.iter().map(|query| PlaneRequest { query, wanted: &wanted, threshold: 1 << 29 });
        let (requests, start) = (Vec::from_iter(requests), Instant::now());
        for first in (0..ROWS).step_by(BLOCK_ROWS) {
            let rows = (0..PLANES).map(|plane| plane * ROWS + first..plane * ROWS + first + BLOCK_ROWS);
            let planes = rows.map(|rows| Plane { codes: &codes[rows.clone()], measures: &measures[rows] });
            isa.scan_planes(&Vec::from_iter(planes), &requests, &mut |_| i32::MAX);
        }
        start.elapsed().as_secs_f64() * 1e9 / (ROWS * together) as f64
    };
    let all = Vec::from_iter(Isa::available().filter(|isa| !format!("{isa:?}").contains("Portable")));
    let planar = [("dense", Some([4, 4]), 16), ("dense", Some([4, 4]), 96), ("flat", Some([25, 24]), 96)];
    for (name, depths, together) in planar.into_iter().chain([16, 32, 96].map(|it| ("whole", None, it))) {
        let pass_ns = |&isa: &Isa| match depths {
            Some(depths) => pass_ns(isa, depths, together),
            None => whole_pass_ns(isa, codes.as_flattened(), together),
        };
        let passes = [(); 5].map(|()| Vec::from_iter(all.iter().map(pass_ns)));
        for (place, isa) in all.iter().enumerate() {
            let mut times = passes.each_ref().map(|pass| pass[place]);
            times.sort_unstable_by(f64::total_cmp);
            println!("{name}, {together} queries, {isa:?}: {:.2?}", [times[0], times[2], times[4]]);
        }
    }
}
