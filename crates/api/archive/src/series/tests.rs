//! Rival writers on a simulated store, whose requests stall, fail, arrive late and are repeated.

use std::cell::RefCell;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{Instant, sleep};

use super::*;

#[derive(Clone)]
enum Change {
    Put(String, Bytes),
    Create(String, Bytes),
    Delete(String),
}

struct Store {
    files: RefCell<BTreeMap<String, Bytes>>,
    /// The changes that are yet to arrive, each with its time.
    late: RefCell<Vec<(Instant, Change)>>,
    random: RefCell<StdRng>,
    has_conditions: bool,
    has_faults: bool,
}

impl Store {
    /// Some begin with the record of an earlier release.
    fn new(seed: u64, has_faults: bool) -> Self {
        let files = BTreeMap::from_iter((seed % 4 < 2).then(|| (String::new(), Bytes::from_static(&[0]))));
        let (late, random) = (RefCell::default(), StdRng::seed_from_u64(seed).into());
        Self { files: files.into(), late, random, has_conditions: seed.is_multiple_of(2), has_faults }
    }

    /// One in eight is long enough for a rival's whole turn.
    fn delay(&self) -> Duration {
        let mut random = self.random.borrow_mut();
        let most = if random.random_ratio(1, 8) { 400 } else { 5 };
        Duration::from_millis(random.random_range(1..most))
    }

    fn is_faulty(&self) -> bool {
        self.has_faults && self.random.borrow_mut().random_ratio(1, 12)
    }

    async fn travel(&self) {
        sleep(self.delay()).await;
        let due = Vec::from_iter(self.late.borrow_mut().extract_if(.., |it| it.0 <= Instant::now()));
        due.into_iter().for_each(|(_, change)| _ = self.apply(change));
    }

    fn apply(&self, change: Change) -> Result<()> {
        let mut files = self.files.borrow_mut();
        match change {
            Change::Create(name, bytes) if self.has_conditions => {
                ensure!(*files.entry(name).or_insert(bytes.clone()) == bytes, Overtaken);
            }
            Change::Put(name, bytes) | Change::Create(name, bytes) => _ = files.insert(name, bytes),
            Change::Delete(name) => _ = files.remove(&name),
        }
        Ok(())
    }

    async fn change(&self, change: Change) -> Result<()> {
        self.travel().await;
        if self.is_faulty() || self.is_faulty() {
            self.late.borrow_mut().push((Instant::now() + 10 * self.delay(), change.clone()));
            ensure!(self.random.borrow_mut().random_ratio(1, 2), "no answer");
        }
        self.apply(change)
    }
}

impl Shelf for Store {
    async fn list(&self) -> Result<BTreeMap<String, u64>> {
        self.travel().await;
        ensure!(!self.is_faulty(), "no answer");
        Ok(self.files.borrow().iter().map(|(name, bytes)| (name.clone(), bytes.len() as u64)).collect())
    }

    async fn get(&self, suffix: &str) -> Result<Option<Vec<u8>>> {
        self.travel().await;
        ensure!(!self.is_faulty(), "no answer");
        Ok(self.files.borrow().get(suffix).map(|it| it.to_vec()))
    }

    async fn mark(&self, suffix: &str) -> Result<()> {
        self.change(Change::Put(suffix.into(), Bytes::new())).await
    }

    async fn create(&self, suffix: &str, bytes: Bytes) -> Result<()> {
        self.change(Change::Create(suffix.into(), bytes)).await
    }

    async fn put_stub(&self) -> Result<()> {
        self.change(Change::Put(String::new(), Bytes::from_static(STUB))).await
    }

    async fn delete(&self, suffix: &str) -> Result<()> {
        self.change(Change::Delete(suffix.into())).await
    }
}

/// Each record is its predecessor with one more byte. Returns those that this writer has added or has found settled.
async fn write(store: &Store, marks: std::ops::Range<u8>) -> Vec<Bytes> {
    let mut relied_on = Vec::new();
    for mark in marks {
        let Ok(base) = newest(store).await else { continue };
        assert!(!base.is_lost);
        relied_on.extend(base.bytes.clone().filter(|_| base.is_settled()));
        let bytes = [base.bytes.as_deref().unwrap_or_default(), &[mark]].concat();
        relied_on.extend(append(store, &base, bytes.into()).await.ok().and_then(|it| it.bytes));
    }
    relied_on
}

#[tokio::test(start_paused = true)]
async fn the_newest_record_descends_from_every_one_that_was_relied_on() {
    let mut relied_on_in_all = 0;
    for seed in 0..4000 {
        let mut store = Store::new(seed, true);
        let writers = [1..4, 4..7, 7..10].map(|marks| write(&store, marks));
        let relied_on = futures::future::join_all(writers).await.concat();
        sleep(Duration::from_secs(60)).await;
        store.has_faults = false;
        let last = newest(&store).await.unwrap().bytes.unwrap_or_default();
        assert!(
            relied_on.iter().all(|it| last.starts_with(it)),
            "seed {seed}: {last:?} lacks one of {relied_on:?}"
        );
        relied_on_in_all += relied_on.len();
        assert_eq!(write(&store, 10..11).await.last().unwrap().last(), Some(&10), "seed {seed}");
        assert_eq!(store.files.borrow().len(), 2, "seed {seed}: a record and the stub stay");
    }
    assert!(relied_on_in_all > 8000);
}

#[tokio::test(start_paused = true)]
async fn of_two_writers_that_have_read_the_same_record_exactly_one_succeeds() {
    for seed in 0..4000 {
        let store = Store::new(seed, false);
        let base = newest(&store).await.unwrap();
        let (one, other) =
            tokio::join!(append(&store, &base, "one".into()), append(&store, &base, "other".into()));
        assert_ne!(one.is_ok(), other.is_ok(), "seed {seed}");
        assert_eq!(newest(&store).await.unwrap().bytes, one.or(other).unwrap().bytes, "seed {seed}");
    }
}

#[test]
fn a_users_own_copy_of_a_manifest_is_no_record() {
    for suffix in
        ["", ".1", ".20270110", ".bak", ".0000000000000007.bak", ".00000000000000071", ".0000000000000000"]
    {
        assert_eq!(number_in(suffix), None, "{suffix}");
    }
}
