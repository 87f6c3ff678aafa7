//! A scan that does nothing but multiply 8-bit codes by 48 queries and compare with a constant. It has
//! no scales, bounds or hits, so no exact 8-bit scan on this core can be much faster.

#[cfg(target_arch = "x86_64")]
pub use x86::measure;

#[cfg(not(target_arch = "x86_64"))]
pub fn measure(_rows: usize) -> anyhow::Result<serde_json::Value> {
    anyhow::bail!("the ceiling is written for AVX-512 VNNI and AVX2")
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;
    use std::hint::black_box;
    use std::time::Instant;

    use anyhow::{Result, ensure};
    use serde_json::{Value, json};
    use tideline_corpus::SeededRng;

    /// A lane holds four dimensions of one row, so no sum crosses lanes.
    const STEPS: usize = 768 / 4;
    const QUERIES: usize = 48;
    const PASSES: usize = 3;

    #[repr(align(64))]
    struct Panel<const ROWS: usize>([[i32; ROWS]; STEPS]);
    type Query = [i32; STEPS];

    pub fn measure(rows: usize) -> Result<Value> {
        ensure!(is_x86_feature_detected!("avx2"), "the ceiling is written for AVX-512 VNNI and AVX2");
        // SAFETY: each is called only with its features.
        let rate = match is_x86_feature_detected!("avx512vnni") {
            true => {
                best_pass(rows, |panel, queries| unsafe { with_vnni(panel, queries, black_box(1 << 20)) })
            }
            false => {
                best_pass(rows, |panel, queries| unsafe { with_avx2(panel, queries, black_box(1 << 20)) })
            }
        };
        Ok(json!({ "pairs_per_second": rate }))
    }

    fn best_pass<const ROWS: usize, const AT_ONCE: usize>(
        rows: usize,
        any_above: impl Fn(&Panel<ROWS>, &[Query; AT_ONCE]) -> bool,
    ) -> f64 {
        let mut rng = SeededRng::new(&[0]);
        let mut word = |_| rng.below(1 << 32) as i32;
        let queries: Vec<Query> = (0..QUERIES).map(|_| std::array::from_fn(&mut word)).collect();
        let panel = |_| Panel(std::array::from_fn(|_| std::array::from_fn(&mut word)));
        let panels: Vec<_> = (0..rows / ROWS).map(panel).collect();
        let pass = |_| {
            let start = Instant::now();
            for panel in &panels {
                queries.as_chunks().0.iter().for_each(|some| _ = black_box(any_above(panel, some)));
            }
            (rows * QUERIES) as f64 / start.elapsed().as_secs_f64()
        };
        (0..PASSES).map(pass).fold(0.0, f64::max)
    }

    /// The 24 sums, the codes and a query fit the 32 registers.
    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512vnni")]
    fn with_vnni(panel: &Panel<64>, queries: &[Query; 6], threshold: i32) -> bool {
        let mut sums = [[_mm512_setzero_si512(); 4]; 6];
        for (step, codes) in panel.0.iter().enumerate() {
            // SAFETY: the sizes agree, and any bits will do.
            let codes: [__m512i; 4] = unsafe { std::mem::transmute(*codes) };
            for (sums, query) in sums.iter_mut().zip(queries) {
                let four = _mm512_set1_epi32(query[step]);
                *sums = std::array::from_fn(|at| _mm512_dpbusd_epi32(sums[at], codes[at], four));
            }
        }
        let highest = sums.as_flattened().iter().fold(sums[0][0], |high, &sum| _mm512_max_epi32(high, sum));
        _mm512_cmpgt_epi32_mask(highest, _mm512_set1_epi32(threshold)) != 0
    }

    /// Three instructions in the place of one. They are exact only for queries of 7 bits.
    #[inline(never)]
    #[target_feature(enable = "avx2")]
    fn with_avx2(panel: &Panel<16>, queries: &[Query; 4], threshold: i32) -> bool {
        let (mut sums, ones) = ([[_mm256_setzero_si256(); 2]; 4], _mm256_set1_epi16(1));
        for (step, codes) in panel.0.iter().enumerate() {
            // SAFETY: as above.
            let codes: [__m256i; 2] = unsafe { std::mem::transmute(*codes) };
            for (sums, query) in sums.iter_mut().zip(queries) {
                let four = _mm256_set1_epi32(query[step]);
                for (sum, &codes) in sums.iter_mut().zip(&codes) {
                    *sum = _mm256_add_epi32(*sum, _mm256_madd_epi16(_mm256_maddubs_epi16(codes, four), ones));
                }
            }
        }
        let highest = sums.as_flattened().iter().fold(sums[0][0], |high, &sum| _mm256_max_epi32(high, sum));
        _mm256_movemask_epi8(_mm256_cmpgt_epi32(highest, _mm256_set1_epi32(threshold))) != 0
    }
}
