use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tideline_index::View;
use tideline_model::{Advisor, Error, ErrorCode, Filter, Result, Room, ShardHits, ShardQuery};
use tideline_scheduler::{Phase, RequestContext, Scheduler, Wait, note_wait};
use tideline_vectors::BLOCK_ROWS;
use tokio::sync::{Semaphore, oneshot};

use crate::job::{Job, Next, Outcome};
use crate::settings::Settings;
use crate::shards::Shards;
use crate::turns::Turns;

/// What a turn takes on the simulated clock of an engine without threads.
const SIMULATED_TURN: Duration = Duration::from_micros(10);

/// Runs the searches of all of a node's shards. Clones share the threads, which end with the last.
#[derive(Clone)]
pub struct Engine {
    pub(crate) settings: Settings,
    turns: Arc<Turns>,
    places: Arc<Semaphore>,
    room: Room,
    vectors_read: Arc<AtomicU64>,
}

impl Engine {
    pub fn new(threads: usize) -> Self {
        Self::with_settings(Settings { threads, ..Settings::default() })
    }

    /// For the simulation: starts no thread, and does the same on every run.
    pub fn inline() -> Self {
        Self::with_settings(Settings::small())
    }

    pub fn with_settings(settings: Settings) -> Self {
        let scheduler = match settings.threads {
            0 => Scheduler::simulated(1, SIMULATED_TURN),
            threads => Scheduler::new(threads),
        };
        Self::on(scheduler, settings)
    }

    pub fn on(scheduler: Scheduler, settings: Settings) -> Self {
        assert!(BLOCK_ROWS.is_multiple_of(settings.slice_rows), "a slice lies within one block of codes");
        let turns = Turns::new(scheduler, &settings);
        Self {
            settings,
            turns,
            places: Arc::new(Semaphore::new(settings.max_searches)),
            room: Room::NONE,
            vectors_read: Arc::default(),
        }
    }

    /// The same engine, whose searches reserve their memory in `room`. A new engine has none.
    pub fn within(self, room: Room) -> Self {
        Self { room, ..self }
    }

    /// The same engine, for a node that may be one of a large cluster. See [`Settings::saves_scarce_cores`].
    pub fn in_large_cluster(mut self, is_large: bool) -> Self {
        self.settings.saves_scarce_cores &= !is_large;
        self
    }

    pub fn slice_rows(&self) -> u32 {
        self.settings.slice_rows
    }

    /// All of a node's other CPU work runs on it too.
    pub fn scheduler(&self) -> &Scheduler {
        &self.turns.scheduler
    }

    /// How many documents the finished searches have had scored from their full vectors. Duplicates may share a read.
    pub fn vectors_read(&self) -> u64 {
        self.vectors_read.load(Relaxed)
    }

    /// The best `query.limit` documents of `view` that `advisor` did not rule out.
    ///
    /// Dropping the future stops the scan. A search that `advisor` cancels fails as `incomplete`.
    pub async fn search(
        &self,
        view: View,
        query: ShardQuery,
        advisor: Arc<dyn Advisor>,
    ) -> Result<ShardHits> {
        Ok(self.search_together(vec![view], query, advisor).await?.swap_remove(0))
    }

    /// Like [`Self::search`], for the best `query.limit` of all the shards together. Each shard's
    /// answer has its own hits and count, and the floor of them all.
    pub async fn search_together(
        &self,
        views: Vec<View>,
        query: ShardQuery,
        advisor: Arc<dyn Advisor>,
    ) -> Result<Vec<ShardHits>> {
        Ok(self.search_counting(views, query, advisor, false).await?.0)
    }

    /// Like [`Self::search_together`]. If it `counts_terms` of a ranking by text, it also returns for each shard, and
    /// each of its hits in turn: the length, and then how often it holds each of the query's terms.
    pub async fn search_counting(
        &self,
        views: Vec<View>,
        mut query: ShardQuery,
        advisor: Arc<dyn Advisor>,
        counts_terms: bool,
    ) -> Result<(Vec<ShardHits>, Vec<Vec<u32>>)> {
        // The shortcut lists ids, which another collection may use for other documents.
        if let Some(filter) = &mut query.filter
            && filter.clauses().any(|clause| matches!(clause, Filter::Similar(_)))
            && views.iter().all(|view| view.qualifier().is_empty())
        {
            Box::pin(self.list_similar(&views, filter, &advisor)).await?;
        }
        self.scan(views, query, advisor, counts_terms).await
    }

    pub(crate) async fn scan(
        &self,
        views: Vec<View>,
        query: ShardQuery,
        advisor: Arc<dyn Advisor>,
        counts_terms: bool,
    ) -> Result<(Vec<ShardHits>, Vec<Vec<u32>>)> {
        let Ok(place) = self.places.clone().try_acquire_owned() else {
            let message = format!("{} searches are scanning on this node", self.settings.max_searches);
            return Err(Error::new(ErrorCode::Overloaded, message));
        };
        let context = RequestContext::current();
        let waited = || context.time_in(Phase::Queue) + context.time_in(Phase::Disk);
        let ((reply, answer), waited_before) = (oneshot::channel(), waited());
        let mut job =
            Job::new(Shards::new(views), query, advisor, self.settings, self.room.clone(), place, reply);
        job.counts_terms = counts_terms && job.query.ranking.text().is_some();
        job.is_crowded = !job.is_tiny && job.has_vector() && self.turns.is_crowded();
        let _waits = job.parking.give_up_on_drop();
        if self.settings.threads > 0 && job.is_tiny {
            let turns = self.turns.clone();
            let whole = move || {
                while job.take_turn() != Next::Turns(0) {}
                if job.parking.has_new() { turns.submit(Arc::new(job)) } else { job.finish() }
            };
            self.scheduler().run_tiny(whole).await;
        } else {
            tideline_runtime::expect_searches();
            self.turns.submit(Arc::new(job));
        }
        let abandoned = |_| Error::new(ErrorCode::Incomplete, "the scan was abandoned");
        let outcome = answer.await;
        note_wait(Wait::Scan, waited().saturating_sub(waited_before));
        let Outcome { answers, term_counts, vectors_read } = outcome.map_err(abandoned)??;
        self.vectors_read.fetch_add(vectors_read, Relaxed);
        Ok((answers, term_counts))
    }
}
