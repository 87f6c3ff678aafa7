//! Records a collection's acknowledged writes, and checks answers against the reference.

use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use tideline_client::{Client, CollectionSettings, Failure, PatchRequest, SearchOptions};
use tideline_corpus::Adversary;
use tideline_model::{
    Answer, Change, Document, Edit, Filter, Hit, Include, Patch, Ranking, Schema, Search, Snapshot,
    TokenRule, Write, highlights,
};
use tideline_reference::History;

use super::with_retries;

/// One collection's acknowledged writes, against which answers are checked.
pub struct Record {
    pub name: String,
    pub schema: Schema,
    history: History,
    /// The snapshot of the collection's creation, followed by that of each write.
    pub snapshots: Vec<Snapshot>,
}

impl Record {
    pub async fn create(client: &Client, name: &str, schema: &Schema, shards: u32, replicas: u32) -> Self {
        let settings = CollectionSettings::new(schema.clone(), Some(shards), Some(replicas));
        let created = with_retries(|| client.create_collection(name, &settings)).await.unwrap();
        Self {
            name: name.to_owned(),
            schema: Schema { token_rule: created.token_rule, ..schema.clone() },
            history: History::new(created.token_rule),
            snapshots: vec![created.snapshot],
        }
    }

    pub fn latest(&self) -> Snapshot {
        *self.snapshots.last().unwrap()
    }

    /// Makes one attempt at a write. After a failure, the next call must be for the same write,
    /// because it uses the same idempotency key.
    pub async fn try_write(&mut self, client: &Client, write: &Write) -> Result<(), Failure> {
        self.acknowledge(client.write(&self.name, write, Some(&self.next_key())).await?, write);
        Ok(())
    }

    pub async fn write(&mut self, client: &Client, write: &Write) {
        let key = self.next_key();
        self.acknowledge(with_retries(|| client.write(&self.name, write, Some(&key))).await.unwrap(), write);
    }

    /// A random write that patches only documents that exist.
    pub fn write_with_patches(&self, adversary: &mut Adversary) -> Write {
        let mut write = adversary.write_with_patches();
        write
            .changes
            .retain(|it| it.patch().is_none() || self.history.document(it.id(), self.latest()).is_some());
        write
    }

    /// Patches the documents that pass `filter` at the snapshot `at`. It checks the count against
    /// the reference, also when the patch is repeated.
    pub async fn patch(&mut self, client: &Client, filter: Filter, at: Option<Snapshot>, edit: Edit) {
        let mut request = PatchRequest::new((&filter).into(), &edit);
        request.snapshot = at;
        request.idempotency_key = Some(self.next_key());
        let filter = self.schema.validate_filter(filter).unwrap();
        let listing = Search { filter: Some(filter), ..Search::top(Search::MAX_K, Ranking::Listing) };
        let chosen = self.history.search(&listing, at.unwrap_or(self.latest())).hits;
        let reply = with_retries(|| client.patch(&self.name, &request)).await.unwrap();
        assert_eq!(reply.count, chosen.len() as u64, "{request:?}");
        assert_eq!(with_retries(|| client.patch(&self.name, &request)).await.unwrap(), reply);
        let patches = chosen.into_iter().map(|key| Change::Patch(Patch::new(key.id, edit.clone())));
        self.acknowledge(reply.snapshot, &Write::new(patches.collect()));
    }

    fn next_key(&self) -> String {
        format!("write-{}", self.snapshots.len())
    }

    fn acknowledge(&mut self, number: Snapshot, write: &Write) {
        assert!(number > self.latest(), "write numbers rise");
        self.history.apply(number, &self.schema.validate_write(write.clone()).unwrap());
        self.snapshots.push(number);
    }

    /// Searches, and checks the answer against the reference. The outcome of every write must be
    /// known.
    pub async fn verify(&self, client: &Client, search: &Search) -> Answer {
        let answer = ask(client, &self.name, search).await.unwrap();
        self.check(search, &answer, self.latest());
        answer
    }

    /// Checks an answer against the reference. `owed` is the last write that was acknowledged
    /// before the search began.
    pub fn check(&self, search: &Search, answer: &Answer, owed: Snapshot) {
        let fits = search.snapshot.map_or(answer.snapshot >= owed, |asked| answer.snapshot == asked);
        assert!(fits, "got snapshot {} after write {owed}, for {search:?}", answer.snapshot);
        let search = self.schema.validate_search(search.clone()).unwrap();
        let expected = self.history.search(&search, answer.snapshot);
        let keys: Vec<_> = answer.hits.iter().map(|hit| hit.key.clone()).collect();
        assert_eq!(keys, expected.hits, "{} at {}: {search:?}", self.name, answer.snapshot);
        assert_eq!(answer.count, search.count.then_some(expected.count), "{search:?}");
        assert_eq!(answer.details, expected.details, "{search:?}");
        for hit in &answer.hits {
            check_content(
                hit,
                self.document(hit.key.id.as_str(), answer.snapshot).unwrap(),
                &search,
                self.schema.token_rule,
            );
        }
    }

    pub fn document(&self, id: &str, snapshot: Snapshot) -> Option<&Document> {
        self.history.document(&id.into(), snapshot)
    }
}

async fn ask(client: &Client, collection: &str, search: &Search) -> Result<Answer, Failure> {
    let options = SearchOptions::default();
    with_retries(|| client.search(collection, search, &options)).await
}

fn check_content(hit: &Hit, stored: &Document, search: &Search, rule: TokenRule) {
    let Include { text, attributes, vector, .. } = search.include;
    let got = *hit.document.clone().unwrap_or_default();
    assert_eq!(got.text, if text { &*stored.text } else { "" });
    assert_eq!(got.attributes, if attributes { stored.as_returned().attributes } else { Default::default() });
    assert_eq!(got.vector.as_ref(), stored.vector.as_ref().filter(|_| vector));
    assert_eq!(got.passages, if vector { &stored.passages[..] } else { &[] });
    let query = search.query.vector().filter(|_| search.include.passage);
    assert_eq!(hit.passage.as_deref(), query.and_then(|query| stored.best_passage(query)).as_ref());
    let spans = if search.include.highlights {
        highlights(&stored.text, search, rule, &|| false).unwrap()
    } else {
        Vec::new()
    };
    assert_eq!(hit.highlights, spans);
}

/// One writer and one searcher that run at the same time, each using the given nodes in turn.
pub struct Workload<'a> {
    pub record: &'a mut Record,
    pub adversary: &'a mut Adversary,
    pub clients: &'a [Client],
}

impl Workload<'_> {
    const MIN_SEARCHES: usize = 40;

    /// Runs until `events` resolves, and then checks every answer.
    pub async fn during(self, events: impl Future<Output = ()>) {
        let Self { record, adversary, clients } = self;
        let name = record.name.clone();
        let mut asker = adversary.clone();
        let events_over = AtomicBool::new(false);
        let searches_over = AtomicBool::new(false);
        let acknowledged = Mutex::new(record.latest());
        let writer = async {
            for client in clients.iter().cycle().take_while(|_| !searches_over.load(Ordering::Relaxed)) {
                record.write(client, &adversary.write()).await;
                *acknowledged.lock().unwrap() = record.latest();
            }
        };
        let searcher = async {
            let mut served = Vec::new();
            while served.len() < Self::MIN_SEARCHES || !events_over.load(Ordering::Relaxed) {
                let search = asker.any_search();
                let owed = *acknowledged.lock().unwrap();
                let answer = ask(&clients[served.len() % clients.len()], &name, &search).await.unwrap();
                served.push((search, answer, owed));
            }
            searches_over.store(true, Ordering::Relaxed);
            served
        };
        let events = async {
            events.await;
            events_over.store(true, Ordering::Relaxed);
        };
        let ((), served, ()) = tokio::join!(writer, searcher, events);
        for (search, answer, owed) in served {
            record.check(&search, &answer, owed);
        }
    }
}
