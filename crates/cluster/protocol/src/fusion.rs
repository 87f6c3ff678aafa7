//! Reciprocal rank fusion (Cormack, Clarke and Büttcher, 2009) of a keyword ranking and a vector ranking.

use foldhash::HashMap;
use tideline_model::{RankKey, score};

/// Fuses two proven rankings, each of which has its best hit first. Returns every document of either, best first.
pub fn fuse(constant: u32, text: Vec<RankKey>, vector: Vec<RankKey>) -> Vec<RankKey> {
    let mut text_ranks: HashMap<&str, u32> = text.iter().map(|key| key.id.as_str()).zip(1..).collect();
    let mut vector_ranks = vec![None; text.len()];
    let mut fused = Vec::with_capacity(text.len() + vector.len());
    for (key, rank) in vector.into_iter().zip(1..) {
        match text_ranks.remove(key.id.as_str()) {
            Some(text_rank) => vector_ranks[text_rank as usize - 1] = Some(rank),
            None => fused.push(RankKey { score: score::rrf(constant, None, Some(rank)), id: key.id }),
        }
    }
    for ((key, rank), vector_rank) in text.into_iter().zip(1..).zip(vector_ranks) {
        fused.push(RankKey { score: score::rrf(constant, Some(rank), vector_rank), id: key.id });
    }
    RankKey::sorted(fused)
}
