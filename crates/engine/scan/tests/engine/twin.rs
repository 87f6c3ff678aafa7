//! A shard beside the reference, and what must hold between their answers.

use std::sync::Arc;

use tideline_index::{ShardStore, View, prepare};
use tideline_kernels::Isa;
use tideline_model::{Query, RankKey, Schema, Search, ShardHits, ShardQuery, Snapshot, TextQuery, Write};
use tideline_reference::{Expected, History};
use tideline_runtime::MemoryDisk;
use tideline_scan::{Engine, Settings};

pub struct Twin {
    pub disk: Arc<MemoryDisk>,
    pub shard: ShardStore,
    schema: Schema,
    history: History,
}

/// A search of one snapshot, and all of its candidates in order.
pub struct Case {
    pub view: View,
    pub query: ShardQuery,
    pub all: Expected,
}

/// Each instruction set, with and without threads, and with slices short and long.
pub fn engines() -> Vec<Engine> {
    let shapes = [(0, 4), (0, 16), (0, 1 << 14), (3, 16), (2, 256)];
    let with =
        |isa| shapes.map(|(threads, slice_rows)| Settings { threads, isa, slice_rows, ..Settings::small() });
    Isa::available().flat_map(with).map(engine).collect()
}

fn open(disk: &Arc<MemoryDisk>, schema: &Schema) -> ShardStore {
    ShardStore::open(disk.clone(), "shard", schema.clone(), tideline_index::Settings::small()).unwrap()
}

impl Twin {
    pub fn new(schema: &Schema) -> Self {
        let disk = Arc::default();
        Self { shard: open(&disk, schema), disk, schema: schema.clone(), history: History::default() }
    }

    pub fn write(&mut self, write: &Write) {
        let number = Snapshot(self.shard.applied().0 + 1);
        self.shard.apply(number, prepare(&self.schema, &write.changes)).unwrap();
        self.history.apply(number, write);
    }

    pub fn reopen(&mut self) {
        self.shard.checkpoint().unwrap();
        self.shard.close();
        self.shard = open(&self.disk, &self.schema);
    }

    /// `None` for a fusion by rank, which is not a shard's work.
    pub fn case(&self, search: &Search, snapshot: Snapshot) -> Option<Case> {
        let Query::Ranked(ranking) = &search.query else { return None };
        let query = ShardQuery {
            ranking: ranking.clone(),
            statistics: self.history.statistics(search, snapshot),
            filter: search.filter.clone(),
            after: search.after.clone(),
            limit: search.k,
            count: search.count,
        };
        let all = self.history.search(&Search { k: u32::MAX, ..search.clone() }, snapshot);
        let view = self.shard.view(snapshot).within(search.scope.as_ref());
        // A view remembers the terms whose statistics it gave. Some cases scan with those, some with a view
        // that remembers another query's, and the others with one that remembers none.
        if let Some(text) = ranking.text() {
            let reversed = TextQuery { terms: text.terms.iter().rev().cloned().collect(), ..text.clone() };
            match (snapshot.0 + u64::from(search.k)) % 3 {
                0 => _ = view.statistics(text, &tideline_model::Room::without_limit()),
                1 => _ = view.statistics(&reversed, &tideline_model::Room::without_limit()),
                _ => {}
            }
        }
        Some(Case { view, query, all })
    }
}

impl Case {
    /// The one right answer when there is no advice.
    pub fn unadvised(&self) -> ShardHits {
        let hits: Vec<RankKey> = self.all.hits.iter().take(self.query.limit as usize).cloned().collect();
        let floor = hits.last().filter(|_| hits.len() < self.all.hits.len()).cloned();
        ShardHits { hits, floor, count: self.query.count.then_some(self.all.count) }
    }

    /// What must hold whatever the advice was.
    pub fn check_advised(&self, answer: &ShardHits, label: &str) {
        assert_eq!(answer.count, self.query.count.then_some(self.all.count), "{label}");
        assert!(answer.hits.len() <= self.query.limit as usize, "{label}: over the limit");
        assert!(answer.hits.is_sorted_by(|a, b| a < b), "{label}: out of order");
        for hit in &answer.hits {
            assert!(self.all.hits.binary_search(hit).is_ok(), "{label}: {hit:?} is no candidate");
        }
        if let Some(withheld) = self.all.hits.iter().find(|key| answer.hits.binary_search(key).is_err()) {
            let floor = answer.floor.as_ref();
            assert!(floor.is_some_and(|floor| withheld > floor), "{label}: {floor:?} hides {withheld:?}");
        }
    }
}

/// An engine whose searches have all the memory that they want.
pub fn engine(settings: Settings) -> Engine {
    Engine::with_settings(settings).within(tideline_model::Room::without_limit())
}
