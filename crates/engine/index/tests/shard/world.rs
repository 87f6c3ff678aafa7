//! The fixture of these tests: it generates writes from a seed, and checks a shard against the
//! reference's view of them.

use std::collections::BTreeSet;
use std::sync::Arc;

use tideline_corpus::{Adversary, Limits};
use tideline_index::{
    CheckpointExport, CheckpointImport, CommittedWrite, Settings, ShardStore, View, prepare,
};
use tideline_kernels::Isa;
use tideline_model::{
    AccessFilter, Digest, DocId, Filter, Ranking, Result, Search, Snapshot, TextQuery, Write,
};
use tideline_reference::{History, passes};
use tideline_runtime::{Disk, MemoryDisk};

pub const FOLDER: &str = "shards/7";

#[derive(Clone)]
pub struct World {
    pub adversary: Adversary,
    pub settings: Settings,
    pub writes: Vec<(Snapshot, Write)>,
    pub history: History,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self::with(seed, Limits::SMALL, Settings::small())
    }

    pub fn with(seed: u64, limits: Limits, settings: Settings) -> Self {
        let adversary = Adversary::with_limits(seed, limits);
        Self { adversary, settings, writes: Vec::new(), history: History::default() }
    }

    pub fn open(&self, disk: &MemoryDisk) -> Result<ShardStore> {
        self.open_on(Arc::new(disk.clone()))
    }

    pub fn open_on(&self, disk: Arc<dyn Disk>) -> Result<ShardStore> {
        ShardStore::open(disk, FOLDER, self.adversary.schema().clone(), self.settings)
    }

    pub fn last(&self) -> Snapshot {
        self.writes.last().map_or(Snapshot(0), |write| write.0)
    }

    /// Generates more writes, with gaps between their numbers.
    pub fn invent(&mut self, writes: usize) {
        for _ in 0..writes {
            let number = Snapshot(self.last().0 + 1 + self.adversary.rng().below(3));
            let has_patches = self.adversary.rng().percent(50);
            let write =
                if has_patches { self.adversary.write_with_patches() } else { self.adversary.write() };
            self.history.apply(number, &write);
            self.writes.push((number, write));
        }
    }

    /// Applies the writes that the shard lacks, as after a restart. Half of the time it applies
    /// them as one run, and otherwise one by one.
    pub fn replay(&self, shard: &ShardStore) {
        if self.last().0.is_multiple_of(2) {
            let committed = |(number, write): &(Snapshot, Write)| CommittedWrite {
                number: *number,
                chain: Digest::default(),
                part: None,
                author: write.author.clone(),
                changes: write.changes.clone(),
            };
            let all: Vec<_> = self.writes.iter().map(committed).collect();
            return shard.apply_run(self.adversary.schema(), &all).unwrap();
        }
        for (number, write) in self.writes.iter().filter(|write| write.0 > shard.applied()) {
            shard.apply(*number, prepare(self.adversary.schema(), &write.changes)).unwrap();
        }
    }

    /// Writes, checkpoints and merges until there are several files, some of which hold only dead
    /// versions.
    pub fn grow(&mut self, shard: &ShardStore, rounds: usize) {
        for _ in 0..rounds {
            self.invent(3);
            self.replay(shard);
            shard.checkpoint().unwrap();
            while shard.merge_once().unwrap() {}
        }
    }

    pub fn any_snapshot(&mut self) -> Snapshot {
        let end = self.last().0 + 1;
        Snapshot(self.adversary.rng().below(end))
    }

    /// Compares a view with the reference. It panics on a wrong answer, and returns the first error
    /// that the view gives.
    pub fn check(&mut self, view: &View) -> Result<()> {
        let at = view.snapshot();
        for _ in 0..3 {
            let text = TextQuery::new(&self.adversary.text());
            let expected = self.history.statistics(&Search::top(1, Ranking::Text(text.clone())), at);
            assert_eq!(view.statistics(&text, &tideline_model::Room::without_limit())?, expected, "at {at}");
            let scoped =
                Search { scope: self.adversary.scope(), ..Search::top(1, Ranking::Text(text.clone())) };
            let expected = self.history.statistics(&scoped, at);
            assert_eq!(
                view.within(scoped.scope.as_ref())
                    .statistics(&text, &tideline_model::Room::without_limit())?,
                expected,
                "at {at} in {:?}",
                scoped.scope
            );
            let filter = self.adversary.filter();
            self.check_filter(view, &filter)?;
            if AccessFilter::new(filter.clone()).is_ok() {
                let text = TextQuery { among: Some(filter.into()), ..text };
                let search = Search { query: Ranking::Text(text.clone()).into(), ..scoped };
                let counted = view
                    .within(search.scope.as_ref())
                    .statistics(&text, &tideline_model::Room::without_limit())?;
                assert_eq!(counted, self.history.statistics(&search, at), "{search:?} at {at}");
            }
            let id = self.adversary.id();
            assert_eq!(view.document(&id)?.as_ref(), self.history.document(&id, at), "at {at}");
        }
        self.check_filter(view, &Filter::And(Vec::new()))?;
        let after = self.any_snapshot();
        self.check_history(view, after)
    }

    /// Checks enough snapshots, and the history, to read every version that ever existed.
    pub fn check_all(&mut self, shard: &ShardStore) -> Result<()> {
        let end = shard.applied();
        for at in (0..=end.0).step_by(5).map(Snapshot).chain([end]) {
            self.check(&shard.view(at))?;
        }
        assert_eq!(shard.digest(end)?, shard.view(end).digest()?);
        self.check_history(&shard.view(end), Snapshot(0))
    }

    pub fn check_filter(&self, view: &View, filter: &Filter) -> Result<()> {
        let mut found = Vec::new();
        let query = Vec::from_iter((0..view.schema().dimensions.unwrap_or(0)).map(|i| 0.7 + i as f32));
        for segment in view.segments()? {
            let passing = segment.passing(Some(filter), &|| false)?;
            let in_id_order: Vec<u32> = segment.by_id("").filter(|&it| passing.contains(it)).collect();
            assert!(in_id_order.is_sorted_by_key(|&ordinal| segment.id(ordinal)));
            assert_eq!(in_id_order.len(), passing.len() as usize);
            let dots = segment.dots(Isa::best(), &query, &in_id_order)?;
            for (ordinal, dot) in in_id_order.into_iter().zip(dots) {
                let has_vector = segment.codes().unwrap().has_vector(ordinal);
                assert!(has_vector || dot == 0.0);
                let id = DocId::from(segment.id(ordinal));
                let length = segment.postings().length(ordinal);
                found.push((id, length as usize, has_vector.then_some(dot)));
            }
        }
        found.sort_by(|a, b| a.0.cmp(&b.0));
        let expected = self.history.live(view.snapshot()).filter(|document| passes(filter, document));
        let dot = |vector: &Vec<f32>| Isa::best().exact_dot(&query, vector);
        let expected = expected
            .map(|it| (it.document.id.clone(), it.tokens.len(), it.document.vector.as_ref().map(dot)));
        assert_eq!(found, expected.collect::<Vec<_>>(), "at {}, {filter:?}", view.snapshot());
        Ok(())
    }

    fn check_history(&self, view: &View, after: Snapshot) -> Result<()> {
        let seen = || self.writes.iter().filter(|write| write.0 <= view.snapshot());
        let digests = |(number, write): &(Snapshot, Write)| (*number, write.digest());
        let chain = seen().map(digests).fold(Digest::default(), |chain, it| chain.then(it.0, it.1));
        assert_eq!(view.digest()?, chain);
        let exported = view.history(after, usize::MAX)?.writes;
        assert!(exported.iter().map(digests).eq(seen().filter(|write| write.0 > after).map(digests)));
        Ok(())
    }
}

pub fn copy(export: &CheckpointExport, to: &MemoryDisk) -> Result<()> {
    let mut import = CheckpointImport::begin(Arc::new(to.clone()), FOLDER, export.listing().clone())?;
    while let Some((file, offset)) = import.wanted() {
        import.append(&export.read(file, offset, 5_000)?)?;
    }
    import.install()
}

pub fn scrub(shard: &ShardStore) -> Result<()> {
    while !shard.scrub(3_000)? {}
    Ok(())
}

/// Such a file is derived from the others, so damage to it is no error.
pub fn is_saved_log(path: &str) -> bool {
    path.ends_with(".patched")
}

pub fn assert_no_leftovers(disk: &MemoryDisk, shard: &ShardStore) {
    let files = disk.files().into_iter().filter(|(path, _)| !path.ends_with("/manifest"));
    let (logs, files): (Vec<_>, Vec<_>) = files.partition(|(path, _)| is_saved_log(path));
    assert_eq!(files.len(), shard.export().listing().files.len(), "{:?}", disk.files());
    let listing = ShardStore::listing_of(Arc::new(disk.clone()), FOLDER).unwrap();
    let listed = listing.saved_logs.files.iter().map(|file| format!("{FOLDER}/{}", file.name()));
    assert_eq!(BTreeSet::from_iter(logs.into_iter().map(|it| it.0)), listed.collect());
}
