//! Measures what a receipt adds to a search on its coordinator: creating it, signing it and
//! encoding it as JSON.

use std::hint::black_box;
use std::time::{Instant, SystemTime};

use tideline_api::{Receipt, SearchRequest, Vector};
use tideline_model::{Answer, Hit, RankKey, Score};
use tideline_signature::SecretKey;

const BATCHES: u32 = 200;
const BATCH: u32 = 20;

fn main() {
    let key = SecretKey::from_seed(&[1; 32]);
    for (dimensions, k) in [(0, 10), (768, 10), (0, 10_000), (768, 10_000)] {
        let vector = (dimensions > 0).then(|| Vector::Numbers(vec![0.1; dimensions]));
        let request = SearchRequest { text: Some("price fixing".into()), vector, ..SearchRequest::default() };
        let key_of = |rank| RankKey { score: Score::ZERO, id: format!("ABC-{rank:09}").into() };
        let hits = (0..k).map(|rank| Hit {
            key: key_of(rank),
            document: None,
            highlights: Vec::new(),
            excerpt: None,
            passage: None,
        });
        let answer = Answer { hits: hits.collect(), ..Answer::default() };
        let issue = || {
            let receipt = Receipt::new("cases", &request.essentials(), &answer, SystemTime::now());
            black_box(serde_json::to_vec(&receipt.signed(&key)).unwrap()).len()
        };
        let time_batch = |_| {
            let began = Instant::now();
            (0..BATCH).for_each(|_| _ = issue());
            began.elapsed() / BATCH
        };
        let fastest = (0..BATCHES).map(time_batch).min().unwrap();
        println!("{dimensions:>4} dimensions, k = {k:>6}: {fastest:>9.1?}, {} bytes", issue());
    }
}
