//! A scan that does nothing but multiply 8-bit codes by 48 queries and compare with a constant. It has
//! no scales, bounds or hits, so no exact 8-bit scan on this core can be much faster.

#[cfg(target_arch = "x86_64")]
pub use vnni::measure;

#[cfg(not(target_arch = "x86_64"))]
pub fn measure(_rows: usize) -> anyhow::Result<serde_json::Value> {
    anyhow::bail!("the ceiling is written for AVX-512 VNNI")
}

#[cfg(target_arch = "x86_64")]
mod vnni {
    use std::arch::x86_64::*;
    use std::hint::black_box;
    use std::time::Instant;

    use anyhow::{Result, ensure};
    use serde_json::{Value, json};
    use tideline_corpus::Dice;

    /// One instruction multiplies four dimensions of 16 rows.
    const STEPS: usize = 768 / 4;
    const ROWS_PER_REGISTER: usize = 16;
    /// Their 24 sums, the codes and a query fit the 32 registers.
    const REGISTERS: usize = 4;
    const QUERIES_AT_ONCE: usize = 6;
    const QUERIES: usize = 48;
    const PASSES: usize = 3;

    type Panel = [[__m512i; REGISTERS]; STEPS];
    type Squad = [[i32; STEPS]; QUERIES_AT_ONCE];

    pub fn measure(rows: usize) -> Result<Value> {
        ensure!(is_x86_feature_detected!("avx512vnni"), "the ceiling is written for AVX-512 VNNI");
        // SAFETY: that feature implies the other.
        Ok(json!({ "pairs_per_second": unsafe { best_pass(rows) } }))
    }

    #[target_feature(enable = "avx512f,avx512vnni")]
    fn best_pass(rows: usize) -> f64 {
        let mut dice = Dice::new(&[0]);
        let mut word = || dice.below(1 << 32) as i32;
        let squads =
            [(); QUERIES / QUERIES_AT_ONCE].map(|()| Squad::map([[0; _]; _], |it| it.map(|_| word())));
        let panel = |_| [[(); _]; _].map(|step| step.map(|()| _mm512_set1_epi32(word())));
        let panels: Vec<Panel> = (0..rows / (ROWS_PER_REGISTER * REGISTERS)).map(panel).collect();
        let pass = |_| {
            let start = Instant::now();
            for panel in &panels {
                squads.iter().for_each(|squad| _ = black_box(any_above(panel, squad, black_box(1 << 20))));
            }
            (rows * QUERIES) as f64 / start.elapsed().as_secs_f64()
        };
        (0..PASSES).map(pass).fold(0.0, f64::max)
    }

    #[inline(never)]
    #[target_feature(enable = "avx512f,avx512vnni")]
    fn any_above(panel: &Panel, squad: &Squad, threshold: i32) -> bool {
        let mut sums = [[_mm512_setzero_si512(); REGISTERS]; QUERIES_AT_ONCE];
        for step in 0..STEPS {
            for query in 0..QUERIES_AT_ONCE {
                let four = _mm512_set1_epi32(squad[query][step]);
                for register in 0..REGISTERS {
                    sums[query][register] =
                        _mm512_dpbusd_epi32(sums[query][register], panel[step][register], four);
                }
            }
        }
        let highest = sums.as_flattened().iter().fold(sums[0][0], |high, &sum| _mm512_max_epi32(high, sum));
        _mm512_cmpgt_epi32_mask(highest, _mm512_set1_epi32(threshold)) != 0
    }
}
