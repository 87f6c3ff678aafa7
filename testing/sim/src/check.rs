//! Checks what the clients recorded against the promises, with the brute-force reference for the right answers.

use std::collections::BTreeMap;

use tideline_model::{
    Answer, Digest, Excerpt, Highlighter, PatchByFilter, Query, Ranking, Report, ReportResult, Schema,
    Search, Snapshot, Write,
};
use tideline_reference::History;

use crate::Summary;

#[derive(Clone)]
pub struct Acknowledged {
    pub key: u64,
    pub write: Write,
    /// The patch by filter that `write` came from, if any.
    pub patch: Option<PatchByFilter>,
    pub number: Snapshot,
    /// When the write was first sent under its key.
    pub began_ms: u64,
    pub ended_ms: u64,
}

pub struct Served {
    pub search: Search,
    pub answer: Answer,
    pub began_ms: u64,
}

pub struct Counted {
    pub report: Report,
    pub reported: ReportResult,
    pub began_ms: u64,
}

/// Requests are kept as they were sent, before admission.
pub struct Record {
    /// The collection's schema, with every attribute that has been added.
    pub schema: Schema,
    pub writes: Vec<Acknowledged>,
    pub searches: Vec<Served>,
    pub reports: Vec<Counted>,
    pub refused: u64,
}

impl Record {
    pub fn new(schema: Schema) -> Self {
        Self { schema, writes: Vec::new(), searches: Vec::new(), reports: Vec::new(), refused: 0 }
    }

    pub fn summary(&self) -> Summary {
        let writes = self.writes.len() as u64;
        let served = self.searches.len() as u64;
        let with_text = || self.searches.iter().filter(|served| served.answer.statistics.is_some());
        let rescans = with_text().map(|served| served.answer.profile.rescans as usize).sum();
        let is_sum = |served: &&Served| matches!(served.search.query, Query::Ranked(Ranking::Sum { .. }));
        let unguessed = with_text().filter(is_sum).count();
        let hits = self.searches.iter().flat_map(|served| &served.answer.hits);
        let excerpts = hits.filter(|hit| hit.excerpt.is_some()).count();
        let has_related = |it: &Search| it.filter.as_ref().is_some_and(|it| !it.all_related().is_empty());
        let later_pages =
            self.searches.iter().filter(|it| it.search.after.is_some() && has_related(&it.search)).count();
        Summary {
            writes,
            served,
            rescans,
            unguessed,
            excerpts,
            later_pages,
            refused: self.refused,
            ..Summary::default()
        }
    }

    pub fn check(&self) -> Result<(), String> {
        let history = self.history()?;
        let chains = self.chains();
        for Counted { report, reported, began_ms } in &self.reports {
            let ReportResult { snapshot, chain, figures, .. } = reported;
            let context = |why| format!("the report at {began_ms} ms, at snapshot {snapshot}, {why}");
            self.check_snapshot(report.snapshot, *began_ms, (*snapshot, *chain), &chains).map_err(context)?;
            let expected = history.report(report, *snapshot);
            if *figures != expected {
                return Err(context(format!("gave {figures:?}, not {expected:?}, for {report:?}")));
            }
        }
        self.writes.iter().try_for_each(|acknowledged| self.check_patch(acknowledged, &history))?;
        self.searches.iter().try_for_each(|served| {
            let Served { answer, began_ms, .. } = served;
            let context =
                |why| format!("the search at {began_ms} ms, at snapshot {}, {why}", answer.snapshot);
            self.check_search(served, &history, &chains).map_err(context)
        })
    }

    fn history(&self) -> Result<History, String> {
        let mut numbers = BTreeMap::new();
        let mut keys = BTreeMap::new();
        let mut history = History::default();
        for &Acknowledged { key, ref write, number, began_ms, .. } in &self.writes {
            if *numbers.entry(key).or_insert(number) != number {
                return Err(format!("key {key} took effect twice, as {} and {number}", numbers[&key]));
            }
            if *keys.entry(number).or_insert(key) != key {
                return Err(format!("two writes were acknowledged as {number}"));
            }
            if number <= self.newest_before(began_ms) {
                return Err(format!("write {number} sorts before one that ended before it began"));
            }
            history.apply(number, &self.schema.validate_write(write.clone()).expect("it was acknowledged"));
        }
        Ok(history)
    }

    /// A patch by filter must have edited exactly the documents that passed its filter, at the snapshot that it
    /// named. If it named none, any snapshot from while it was under way will do.
    fn check_patch(&self, acknowledged: &Acknowledged, history: &History) -> Result<(), String> {
        let Acknowledged { write, patch: Some(patch), number, began_ms, .. } = acknowledged else {
            return Ok(());
        };
        let listing = self.schema.validate_search(patch.listing.clone()).expect("it was acknowledged");
        let snapshots: Vec<Snapshot> = match listing.snapshot {
            Some(named) => vec![named],
            None => {
                let newest_acknowledged = self.newest_before(*began_ms);
                let later = self
                    .writes
                    .iter()
                    .map(|write| write.number)
                    .filter(|it| newest_acknowledged < *it && it < number);
                later.chain([newest_acknowledged]).collect()
            }
        };
        let mut patched: Vec<_> =
            write.patches().filter(|it| it.edit == patch.edit).map(|it| &it.id).collect();
        patched.sort_unstable();
        let fits =
            |&at: &Snapshot| history.search(&listing, at).hits.iter().map(|hit| &hit.id).eq(patched.clone());
        if patched.len() == write.changes.len() && snapshots.iter().any(fits) {
            return Ok(());
        }
        Err(format!("patch {number} is {write:?}, which {patch:?} gives at none of {snapshots:?}"))
    }

    /// The hash chain after each write that changed anything.
    fn chains(&self) -> BTreeMap<Snapshot, Digest> {
        let digest =
            |write: &Write| self.schema.validate_write(write.clone()).expect("it was acknowledged").digest();
        let mut chains: BTreeMap<_, _> = self
            .writes
            .iter()
            .filter(|it| !it.write.changes.is_empty())
            .map(|it| (it.number, digest(&it.write)))
            .collect();
        let mut chain = Digest::default();
        for (&number, link) in &mut chains {
            chain = chain.then(number, *link);
            *link = chain;
        }
        chains
    }

    fn newest_before(&self, moment_ms: u64) -> Snapshot {
        let earlier = self.writes.iter().filter(|write| write.ended_ms < moment_ms);
        earlier.map(|write| write.number).max().unwrap_or_default()
    }

    /// Whether a request that began then may have been answered at this snapshot, with this hash chain.
    fn check_snapshot(
        &self,
        asked: Option<Snapshot>,
        began_ms: u64,
        (snapshot, chain): (Snapshot, Digest),
        chains: &BTreeMap<Snapshot, Digest>,
    ) -> Result<(), String> {
        let newest_acknowledged = self.newest_before(began_ms);
        if asked.map_or(snapshot < newest_acknowledged, |asked| snapshot != asked) {
            return Err(format!("asked for {asked:?} after write {newest_acknowledged} was acknowledged"));
        }
        if chain != chains.range(..=snapshot).next_back().map(|(_, chain)| *chain).unwrap_or_default() {
            return Err("named another hash chain than its snapshot's".to_owned());
        }
        Ok(())
    }

    fn check_search(
        &self,
        Served { search, answer, began_ms }: &Served,
        history: &History,
        chains: &BTreeMap<Snapshot, Digest>,
    ) -> Result<(), String> {
        self.check_snapshot(search.snapshot, *began_ms, (answer.snapshot, answer.chain), chains)?;
        let search = self.schema.validate_search(search.clone()).expect("it was served");
        let expected = history.search(&search, answer.snapshot);
        if !answer.hits.iter().map(|hit| &hit.key).eq(&expected.hits) {
            return Err(format!("gave {:?}, not {:?}, for {search:?}", answer.hits, expected.hits));
        }
        if answer.count != search.count.then_some(expected.count) {
            return Err(format!("counted {:?}, not {}", answer.count, expected.count));
        }
        if answer.details != expected.details {
            return Err(format!("gave {:?}, not {:?}, for {search:?}", answer.details, expected.details));
        }
        let include = search.include;
        for hit in &answer.hits {
            let query = search.query.vector().filter(|_| include.passage);
            let best =
                query.and_then(|query| history.document(&hit.key.id, answer.snapshot)?.best_passage(query));
            if hit.passage.as_deref() != best.as_ref() {
                return Err(format!("gave {:?}, not {best:?}, for {}", hit.passage, hit.key.id));
            }
        }
        for hit in answer.hits.iter().filter(|_| search.form.excerpt) {
            let text = &history.document(&hit.key.id, answer.snapshot).expect("it is a right hit").text;
            let marks = Highlighter::new(&search, self.schema.token_rule, true).marks(text, &|| false);
            let expected = Excerpt::new(text, &marks.map_err(|error| error.to_string())?);
            if hit.excerpt.as_deref() != Some(&expected) {
                return Err(format!("gave {:?}, not {expected:?}, for {}", hit.excerpt, hit.key.id));
            }
        }
        for hit in answer.hits.iter().filter(|_| include.text && include.attributes && include.vector) {
            if hit.document.as_deref() != history.document(&hit.key.id, answer.snapshot) {
                return Err(format!("gave another version of {}", hit.key.id));
            }
        }
        Ok(())
    }
}
