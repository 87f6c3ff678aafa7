//! Checks the statistics of the documents that pass a filter, while marks, deletes and merges change those.

use std::sync::Arc;

use tideline_corpus::Adversary;
use tideline_index::{Settings, ShardStore, prepare};
use tideline_model::{
    AttributeKind, Change, DocId, Document, Edit, Filter, Operation, Patch, Ranking, Schema, Scope, Search,
    Snapshot, TextQuery, Value, Write,
};
use tideline_reference::History;
use tideline_runtime::MemoryDisk;

use crate::world::FOLDER;

const DOCUMENTS: u64 = 4000;

fn id(number: u64) -> DocId {
    number.to_string().as_str().into()
}

/// The word `wN` is in one of N documents.
fn upsert(number: u64, round: u64) -> Change {
    let words = [1, 2, 3, 7, 50, 900].into_iter().filter(|&it| (number + round).is_multiple_of(it));
    let text = words.map(|it| format!("w{it} ")).collect();
    let attributes = [("matter".to_owned(), Value::Integer((number % 2) as i64))].into();
    Change::Upsert(Document { id: id(number), text, attributes, ..Document::default() })
}

fn mark(number: u64, is_marked: bool) -> Change {
    let edit = Edit::new([("marked".to_owned(), Operation::Set(Value::Boolean(is_marked)))].into());
    Change::Patch(Patch::new(id(number), edit))
}

#[test]
fn kept_counts_follow_every_change_at_new_and_old_snapshots() {
    let attributes = [("matter".into(), AttributeKind::Integer), ("marked".into(), AttributeKind::Boolean)];
    let schema =
        Schema { attributes: attributes.into(), cluster_by: Some("matter".into()), ..Schema::default() };
    let shard =
        ShardStore::open(Arc::new(MemoryDisk::default()), FOLDER, schema.clone(), Settings::default())
            .unwrap();
    let (mut history, mut adversary) = (History::default(), Adversary::new(1));
    let marked = Filter::In { attribute: "marked".into(), values: [Value::Boolean(true)].into() };
    let filters = [Filter::Not(marked.clone().into()), marked].map(Arc::new);
    let rng = adversary.rng();
    for round in 0..300 {
        // Few documents change, so that some of them come and go again between two counts.
        let number = rng.below(40) * 97;
        let changes = match (round, rng.below(20)) {
            (0, _) => (0..DOCUMENTS).map(|it| upsert(it, 0)).collect(),
            (_, 0) => (0..DOCUMENTS).step_by(31).map(|it| mark(it, round % 2 == 0)).collect(),
            (_, 1) => vec![upsert(number, round)],
            (_, 2) => vec![Change::Delete(id(number + 1))],
            _ => vec![mark(number, rng.percent(50))],
        };
        shard.apply(Snapshot(round + 1), prepare(&schema, &changes)).unwrap();
        history.apply(Snapshot(round + 1), &Write::new(changes));
        if round % 100 == 50 {
            shard.checkpoint().unwrap();
            while shard.merge_once().unwrap() {}
        }
        for at in [round + 1, round + 1 - rng.below(round.min(9) + 1)].map(Snapshot) {
            let words = ["w1 w2", "w3 w900", "w7 w50 absent"][rng.below(3) as usize];
            let text =
                TextQuery { among: Some(filters[rng.below(2) as usize].clone()), ..TextQuery::new(words) };
            let scope =
                rng.percent(30).then(|| Scope { attribute: "matter".into(), value: Value::Integer(1) });
            let search = Search { scope, ..Search::top(1, Ranking::Text(text.clone())) };
            let counted = shard
                .view(at)
                .within(search.scope.as_ref())
                .statistics(&text, &tideline_model::Room::without_limit())
                .unwrap();
            assert_eq!(counted, history.statistics(&search, at), "{search:?} at {at} of {round}");
        }
    }
}
