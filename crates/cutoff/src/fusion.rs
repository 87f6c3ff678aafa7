use std::collections::BTreeMap;

use tideline_model::{DocId, RankKey, score};

/// Reciprocal rank fusion of two proven lists, each best first: all of their documents, best first.
pub fn fuse(constant: u32, text: Vec<RankKey>, vector: Vec<RankKey>) -> Vec<RankKey> {
    let mut ranks = BTreeMap::<DocId, [Option<u32>; 2]>::new();
    for (side, list) in [text, vector].into_iter().enumerate() {
        for (rank, key) in (1..).zip(list) {
            ranks.entry(key.id).or_default()[side] = Some(rank);
        }
    }
    let key =
        |(id, [text, vector]): (DocId, [_; 2])| RankKey { score: score::rrf(constant, text, vector), id };
    let mut fused: Vec<RankKey> = ranks.into_iter().map(key).collect();
    fused.sort_unstable();
    fused
}
