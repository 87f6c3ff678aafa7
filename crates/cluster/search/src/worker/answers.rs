//! Answers the tasks that each shard does by itself, which are all but scans.

use std::sync::Arc;

use bytes::Bytes;
use tideline_index::View;
use tideline_model::{DocId, Held, Pacer, Result, ShardTerms, TallyQuery};
use tideline_protocol::{ShardRequest, Task};
use tideline_transport::encode;

use super::LeafTask;
use crate::turns::in_turns;
use crate::{excerpts, fetch, hidden, hit_details, last_versions, past, report, tally};

/// Looking up no more ids than this takes less time than a change of threads.
const QUICK_IDS: usize = 32;

impl LeafTask {
    pub(super) async fn answer(&self, part: &ShardRequest, task: &Task) -> Result<Bytes> {
        let worker = &self.worker;
        let view = match task {
            Task::Statistics(_) | Task::Salvage(_) | Task::Hashes { .. } => self.view_to_scan(part).await?,
            _ => self.view(part).await?,
        };
        Ok(match task {
            Task::Statistics(text) => encode(&self.statistics(&view, text).await?),
            Task::Lifetimes => {
                let (ids, room) = (part.ids.clone(), self.room.clone());
                let lifetimes = move || {
                    let changes = ids.iter().map(|id| view.supersessions(id)).sum::<Result<usize>>()?;
                    let _held = room.hold(changes * past::LISTED_CHANGE_BYTES)?;
                    let all: Result<Vec<_>> = ids.iter().map(|id| view.lifetimes(id)).collect();
                    all.map(|all| encode(&all))
                };
                worker.env.compute(0, lifetimes).await?
            }
            Task::Presence(_) | Task::Standings(..) | Task::LastVersionsWith(_) => {
                self.look_up(view, part, task).await?
            }
            Task::Lives(_) | Task::LongestList(..) => self.look_back(view, part, task).await?,
            Task::Hashes { by, within, most } => {
                let (by, within, most, mut pace) =
                    (by.clone(), within.clone(), *most, Pacer::within(&self.room));
                let list = async move { view.short_hashes(&by, &within, most, &mut pace).await };
                encode(&in_turns(&worker.env, list).await?.map(Bytes::from))
            }
            Task::WriteSize => encode(&worker.env.compute(0, move || view.changes_in_last_write()).await?),
            Task::HidesAnyOf(earlier, filter) => {
                encode(&hidden::hides_any_of(&worker.env, view, *earlier, filter.clone()).await?)
            }
            Task::HiddenSince(..)
            | Task::Deleted(_)
            | Task::Sightings(_)
            | Task::Revisions(_)
            | Task::ScopesToErase
            | Task::SelfAdmitted(_) => self.look_back(view, part, task).await?,
            Task::MayHaveDeleted(sought, access) => {
                let _held = self.room.hold(view.bytes_to_judge_deletions())?;
                encode(&hidden::may_have_deleted(&worker.env, view, sought.clone(), access.clone()).await?)
            }
            Task::Chain if view.is_chain_in_memory() => encode(&view.chain()?),
            Task::Chain => encode(&worker.env.compute(0, move || view.chain()).await?),
            Task::Salvage(query) => {
                encode(&past::scan_remains(&worker.env, &self.engine(), view, query.clone()).await?)
            }
            Task::Fetch(_) | Task::Excerpts(..) | Task::Groups(_) | Task::BestPassages(_) => {
                self.read_hits(view, part.ids.clone(), task).await?
            }
            Task::Scan(_) | Task::ScanWhole(_) => unreachable!("shards are scanned together"),
            Task::Coordinate(_) => unreachable!("it is no work on a shard"),
            Task::Tally(_) | Task::Terms(_) => unreachable!("shards share one copy of these"),
        })
    }

    /// Answers a task that reads the documents of some hits.
    async fn read_hits(&self, view: View, ids: Vec<DocId>, task: &Task) -> Result<Bytes> {
        let (env, bytes) = (&self.worker.env, self.worker.settings.fetch_bytes);
        match task {
            &Task::Fetch(include) => {
                Ok(encode(&env.compute_parking(fetch::page(view, ids, include, bytes)).await?))
            }
            Task::Excerpts(include, query) => {
                let page =
                    excerpts::page(view, ids, (*include, query.clone()), bytes, Pacer::within(&self.room));
                Ok(encode(&env.compute_parking(Box::pin(page)).await?))
            }
            Task::Groups(by) => env.compute_parking(hit_details::groups(view, ids, by.clone(), bytes)).await,
            Task::BestPassages(query) => {
                env.compute_parking(hit_details::best_passages(view, ids, query.clone(), bytes)).await
            }
            _ => unreachable!("it reads no hits"),
        }
    }

    async fn look_back(&self, view: View, part: &ShardRequest, task: &Task) -> Result<Bytes> {
        let answer = super::pasts::answer(view, task.clone(), part.ids.clone(), Pacer::within(&self.room));
        in_turns(&self.worker.env, Box::pin(answer)).await
    }

    /// Answers a question that a write asks about its ids before it is committed.
    async fn look_up(&self, view: View, part: &ShardRequest, task: &Task) -> Result<Bytes> {
        let worker = &self.worker;
        Ok(match task {
            Task::Presence(None) if part.ids.len() <= QUICK_IDS => encode(&view.presence(&part.ids)?),
            Task::Presence(None) => {
                let ids = part.ids.clone();
                encode(&worker.env.compute(0, move || view.presence(&ids)).await?)
            }
            Task::Presence(Some(filter)) => {
                let ids = part.ids.clone();
                let filter = filter.clone();
                let mut pace = Pacer::within(&self.room);
                let look_up = async move { view.presence_within(&ids, &filter, &mut pace).await };
                encode(&in_turns(&worker.env, look_up).await?)
            }
            Task::Standings(since, filter) => {
                let (ids, since, filter) = (part.ids.clone(), *since, filter.clone());
                let mut pace = Pacer::within(&self.room);
                let look_up = async move { view.standings(&ids, since, filter.as_ref(), &mut pace).await };
                encode(&in_turns(&worker.env, look_up).await?)
            }
            Task::LastVersionsWith(past) => {
                let (ids, bytes, pace) =
                    (part.ids.clone(), worker.settings.fetch_bytes, Pacer::within(&self.room));
                in_turns(&worker.env, last_versions::page(view, past.clone(), ids, bytes, pace)).await?
            }
            _ => unreachable!("no write asks this"),
        })
    }

    pub(super) async fn tally(&self, part: &ShardRequest, query: &Arc<TallyQuery>) -> Result<(Bytes, Held)> {
        let (tallies, held) =
            tally::tally(&self.worker.env, &self.room, self.view_to_scan(part).await?, query.clone()).await?;
        Ok((encode(&tallies), held))
    }

    pub(super) async fn terms(&self, part: &ShardRequest, asked: &Arc<ShardTerms>) -> Result<(Bytes, Held)> {
        let answer =
            report::count_terms(&self.worker.env, self.view_to_scan(part).await?, asked.clone()).await?;
        Ok((encode(&answer), Held::default()))
    }
}
