//! Measures how long it takes to parse a write of the largest size, and to encode a long answer.

use std::hint::black_box;
use std::time::Instant;

use tideline_api::{DocumentBody, MAX_BODY_BYTES, SearchResponse, Vector, WriteRequest, parse};
use tideline_model::{Answer, Document, Hit, Include, RankKey, Score};

const RUNS: usize = 7;
const DIMENSIONS: usize = 768;
const HITS: usize = 10_000;

fn main() {
    for (name, form) in [("arrays", Vector::Numbers as fn(_) -> _), ("base64", Vector::Packed)] {
        let count = MAX_BODY_BYTES / serde_json::to_vec(&document(0, form)).unwrap().len();
        let upsert = (0..count).map(|number| document(number, form)).collect();
        let body = serde_json::to_vec(&WriteRequest { upsert, ..WriteRequest::default() }).unwrap();
        time(&format!("read {count} documents, {name}"), || parse::<WriteRequest>(&body).unwrap());
        time("  the same, tracking the path", || {
            let mut input = serde_json::Deserializer::from_slice(&body);
            serde_path_to_error::deserialize::<_, WriteRequest>(&mut input).unwrap()
        });
    }
    let key = |rank: usize| RankKey {
        score: Score::new(1.0 / (rank + 3) as f32),
        id: format!("DOC-{rank:09}").into(),
    };
    let hits = (0..HITS)
        .map(|rank| Hit {
            key: key(rank),
            document: None,
            highlights: Vec::new(),
            excerpt: None,
            passage: None,
        })
        .collect();
    let answer = Answer { hits, ..Answer::default() };
    let write = || {
        SearchResponse::write(
            answer.clone(),
            Default::default(),
            Include::default(),
            &Default::default(),
            false,
        )
    };
    time(&format!("copy and write {HITS} hits"), write);
    let json = write();
    time("  read them", || Answer::from(serde_json::from_slice::<SearchResponse>(&json).unwrap()));
}

fn document(number: usize, form: fn(Vec<f32>) -> Vector) -> DocumentBody {
    let vector = Some((0..DIMENSIONS).map(|i| ((number + i) as f32).sin() / 20.0).collect());
    let id = format!("DOC-{number:09}").into();
    let text = "price ".repeat(200);
    DocumentBody::new(Document { id, text, vector, ..Document::default() }, form)
}

fn time<T>(what: &str, work: impl Fn() -> T) {
    let run = |_| {
        let began = Instant::now();
        black_box(work());
        began.elapsed()
    };
    println!("{what}: {:.1?} at best", (0..RUNS).map(run).min().unwrap());
}
