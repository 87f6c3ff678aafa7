//! Generates vectors that a scan can prune about as well as real embeddings of text, and no better.
//!
//! Two things decide how well pruning works: how quickly the variance falls from one principal axis
//! to the next, and how far the best matches stand out from the rest. The first is copied from
//! all-mpnet-base-v2. The second comes from topics and subtopics, whose weights were chosen to
//! match that model. `benchmarks/embeddings/` compares the two sets of vectors.

use crate::rng::SeededRng;

/// Each entry is a number of principal axes out of 768, with the share of their squared length that
/// real documents and real queries have in those axes. The mean accounts for the rest.
const SPECTRUM: [(u32, [f32; 2]); 17] = [
    (1, [0.052, 0.034]),
    (2, [0.089, 0.058]),
    (4, [0.122, 0.085]),
    (8, [0.168, 0.127]),
    (16, [0.234, 0.190]),
    (32, [0.330, 0.285]),
    (64, [0.456, 0.415]),
    (128, [0.628, 0.611]),
    (192, [0.739, 0.740]),
    (256, [0.809, 0.829]),
    (320, [0.847, 0.881]),
    (384, [0.866, 0.909]),
    (448, [0.877, 0.927]),
    (512, [0.885, 0.939]),
    (576, [0.890, 0.948]),
    (640, [0.894, 0.955]),
    (768, [0.900, 0.965]),
];
const SUBTOPICS: u64 = 64;
/// The largest shares of a vector's variance that come from its topic and from its subtopic. The
/// rest is noise of its own.
const TOPIC_SHARE: f32 = 0.41;
const SUBTOPIC_SHARE: f32 = 0.24;
/// Some vectors are more typical of their topic than others. Each gets between this fraction and
/// all of the shares above.
const LEAST_TYPICAL: f32 = 0.5;

/// What kind of text a vector stands for.
#[derive(Clone, Copy)]
pub enum Role {
    Document,
    /// A short text, which has less of its length in the strongest axes than a document has.
    Query,
}

/// Generates vectors whose variance is spread as unevenly as a real model's.
#[derive(Clone, Debug)]
pub struct Embeddings {
    /// For each role, the standard deviation along each principal axis.
    deviations: [Vec<f32>; 2],
    /// The random signs, 1 or -1, that each round of [`Self::mix`] gives to each dimension.
    signs: Vec<Vec<f32>>,
    seed: u64,
}

impl Embeddings {
    pub fn new(dimensions: u32, mut rng: SeededRng) -> Self {
        let rounds = 2 + dimensions.next_power_of_two().ilog2();
        let mut round = |_| (0..dimensions).map(|_| *rng.pick(&[-1.0, 1.0])).collect();
        let signs = (0..rounds).map(&mut round).collect();
        let deviations = [Role::Document, Role::Query].map(|role| deviations(dimensions, role));
        Self { deviations, signs, seed: rng.next_u64() }
    }

    /// A vector of about unit length. `centre` is the topic's centre, with standard normal
    /// components.
    pub fn vector(&self, role: Role, topic: u64, centre: &[f32], rng: &mut SeededRng) -> Vec<f32> {
        let mut subtopic = SeededRng::new(&[self.seed, topic, rng.below(SUBTOPICS)]);
        let typical = LEAST_TYPICAL + (1.0 - LEAST_TYPICAL) * rng.fraction() as f32;
        let shares =
            [typical * TOPIC_SHARE, typical * SUBTOPIC_SHARE, 1.0 - typical * (TOPIC_SHARE + SUBTOPIC_SHARE)];
        let [of_topic, of_subtopic, own] = shares.map(f32::sqrt);
        let component = |(deviation, centre): (&f32, &f32)| {
            deviation * (of_topic * centre + of_subtopic * subtopic.normal() + own * rng.normal())
        };
        let mut vector: Vec<f32> = self.deviations[role as usize].iter().zip(centre).map(component).collect();
        if let Some(mean) = vector.last_mut() {
            *mean += (1.0 - SPECTRUM[SPECTRUM.len() - 1].1[role as usize]).sqrt();
        }
        self.mix(vector)
    }

    /// Applies a fixed rotation, so that no single dimension is a principal axis. That is so in
    /// real models too.
    fn mix(&self, mut vector: Vec<f32>) -> Vec<f32> {
        let half = vector.len() / 2;
        for signs in &self.signs {
            let signed: Vec<f32> = vector.iter().zip(signs).map(|(value, sign)| value * sign).collect();
            for ((pair, a), b) in vector.as_chunks_mut().0.iter_mut().zip(&signed).zip(&signed[half..]) {
                *pair = [a + b, a - b].map(|value| value * std::f32::consts::FRAC_1_SQRT_2);
            }
        }
        vector
    }
}

fn deviations(dimensions: u32, role: Role) -> Vec<f32> {
    let share_up_to = |axis: u32| {
        let place = axis as f32 * 768.0 / dimensions as f32;
        let band = SPECTRUM.partition_point(|&(end, _)| (end as f32) < place).min(SPECTRUM.len() - 1);
        let (start, before) = band.checked_sub(1).map_or((0, [0.0; 2]), |before| SPECTRUM[before]);
        let (end, after) = SPECTRUM[band];
        let within = (place - start as f32) / (end - start) as f32;
        (1.0 - within) * before[role as usize] + within * after[role as usize]
    };
    (0..dimensions).map(|axis| (share_up_to(axis + 1) - share_up_to(axis)).max(0.0).sqrt()).collect()
}
