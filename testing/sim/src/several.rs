//! A firm that keeps a collection for each matter, with the same ids in all, and searches them as one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_corpus::{Adversary, SeededRng};
use tideline_model::{Answer, DocId, ErrorCode, Result, Search, Snapshot, Write};
use tideline_node::Node;
use tideline_reference::{History, search_several};
use tideline_search::{Options, Several};
use tideline_state::CollectionSpec;

use crate::cluster::Cluster;

const BEGINNING: &str = "matter";
/// Each name's ending, and its shards.
const MATTERS: [(&str, u32); 5] = [("", 1), ("-a", 3), ("-a1", 1), ("-b", 1), ("0", 2)];
const MEAN_GAP_MS: u64 = 150;
const TIMEOUT: Duration = Duration::from_secs(2);

pub struct SeveralMatters {
    adversary: Adversary,
    rng: SeededRng,
    next_ms: u64,
    is_winding_down: bool,
    /// Each write and its collection. Its key is its place, and it is sent until it is acknowledged.
    writes: Vec<(Arc<str>, Write)>,
    record: Arc<Mutex<Record>>,
}

#[derive(Default)]
struct Record {
    numbers: BTreeMap<usize, Snapshot>,
    served: Vec<Served>,
    wrong_refusal: Option<String>,
}

struct Served {
    several: Several,
    /// Validated.
    search: Search,
    answer: Answer,
    /// The last write that had been acknowledged when the search began.
    acknowledged: Option<Snapshot>,
}

impl SeveralMatters {
    pub fn new(seed: u64) -> Self {
        let mut rng = SeededRng::new(&[seed, 23]);
        let adversary = Adversary::new(rng.next_u64()).with_passages();
        Self {
            adversary,
            rng,
            next_ms: 0,
            is_winding_down: false,
            writes: Vec::new(),
            record: Arc::default(),
        }
    }

    pub fn wind_down(&mut self) {
        self.is_winding_down = true;
    }

    pub fn unsettled(&self) -> Option<String> {
        (self.record.lock().numbers.len() < self.writes.len())
            .then(|| "a write to a matter is not acknowledged".into())
    }

    pub fn step(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms {
            return;
        }
        self.next_ms = cluster.now_ms + 1 + self.rng.below(2 * MEAN_GAP_MS);
        let Some(process) = &cluster.machines[self.rng.pick(&cluster.ids())].process else { return };
        let (node, record, &(ending, shards)) =
            (process.node.clone(), self.record.clone(), self.rng.pick(&MATTERS));
        let name = format!("{BEGINNING}{ending}");
        if self.unsettled().is_none() && !self.is_winding_down {
            if node.log.cluster_state().collection(&name).is_err() {
                let (schema, replicas) = (self.adversary.schema().clone(), Some(cluster.usual_replicas()));
                let spec = CollectionSpec { name, schema, shards: Some(shards), replicas };
                return drop(process.runtime.spawn(async move { node.create_collection(spec).await }));
            }
            self.writes.push((name.into(), self.adversary.write()));
        }
        let Some((name, write)) = self.writes.last().cloned() else { return };
        let key = self.writes.len() - 1;
        if self.unsettled().is_some() {
            let (node, record) = (node.clone(), record.clone());
            process.runtime.spawn(async move {
                let number = node.replication.writer.write(&name, write, Some(&key.to_string())).await;
                record.lock().numbers.extend(number.map(|number| (key, number)));
            });
        }
        let search = self.next_search();
        process.runtime.spawn(async move {
            let acknowledged = record.lock().numbers.values().max().copied();
            match search_all(&node, search, acknowledged).await {
                Ok(served) => record.lock().served.extend(served),
                Err(error) if error.code.is_retryable() || error.code == ErrorCode::CorruptData => {}
                Err(error) => {
                    record.lock().wrong_refusal = Some(format!("a search of all matters got {error:?}"))
                }
            }
        });
    }

    fn next_search(&mut self) -> Search {
        let numbers = Vec::from_iter(self.record.lock().numbers.values().copied());
        let snapshot = (!numbers.is_empty() && self.rng.percent(20)).then(|| *self.rng.pick(&numbers));
        let mut search = Search { snapshot, scope: None, ..self.adversary.any_search() };
        let name = format!("{BEGINNING}{}", self.rng.pick(&MATTERS).0);
        search.after.iter_mut().for_each(|after| after.id = DocId::joined(&name, after.id.as_str()));
        search
    }

    /// Returns how many searches were served.
    pub fn check(&self) -> std::result::Result<u64, String> {
        let record = self.record.lock();
        record.wrong_refusal.clone().map_or(Ok(()), Err)?;
        let mut histories = BTreeMap::<&str, History>::new();
        for ((name, write), &number) in self.writes.iter().zip(record.numbers.values()) {
            let write = self.adversary.schema().validate_write(write.clone()).expect("it was acknowledged");
            histories.entry(name).or_default().apply(number, &write);
        }
        let empty = History::default();
        for Served { several, search, answer, acknowledged } in &record.served {
            let at = answer.snapshot;
            if search.snapshot.map_or(Some(at) < *acknowledged, |asked| asked != at) {
                return Err(format!("{search:?} was answered at {at}, after write {acknowledged:?}"));
            }
            let names = several.collections.iter().map(|it| &*it.name);
            let all = Vec::from_iter(names.map(|name| (name, histories.get(name).unwrap_or(&empty))));
            let expected = search_several(&all, search, at);
            let found = (
                Vec::from_iter(answer.hits.iter().map(|hit| hit.key.clone())),
                answer.count,
                &answer.details,
            );
            if found != (expected.hits.clone(), search.count.then_some(expected.count), &expected.details) {
                return Err(format!("the matters gave {found:?}, not {expected:?}, for {search:?} at {at}"));
            }
        }
        Ok(record.served.len() as u64)
    }
}

async fn search_all(node: &Node, search: Search, acknowledged: Option<Snapshot>) -> Result<Option<Served>> {
    let cluster_state = node.log.read_index().await?;
    if cluster_state.version() < tideline_model::Version::V7 {
        return Ok(None);
    }
    let collections = cluster_state.collections_beginning(BEGINNING).cloned().collect();
    let several = Several::new(&cluster_state, collections, search.snapshot, Snapshot(0))?;
    let (search, options) = (several.validate(search)?, Options { timeout: TIMEOUT, ..Options::default() });
    let answer = node.searcher.search_several(&several, search.clone(), options, None).await?;
    Ok(Some(Served { several, search, answer, acknowledged }))
}
