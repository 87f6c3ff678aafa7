//! One scan of a search, prepared so that playing its coordinator takes almost no CPU while it is measured.

use std::str::FromStr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tideline_corpus::SeededRng;
use tideline_model::{DocId, RankKey, Ranking, Score, ShardQuery};
use tideline_protocol::{
    NodeRequest, Order, Pruning, Ranker, RankingGoal, Requester, Round, ScanProgress, Scoring, Task,
};
use tideline_transport::encode;

use crate::others::{Others, Shortfall};
use crate::pilots::{Class, Pilots};
use crate::shard::{Scanned, Shard};

/// How many of the real shard's hits are found beforehand, beyond twice its share of k.
const KNOWN_HITS: u32 = 200;
/// The shortfall of estimates is averaged over this many hits.
const COMPARED_HITS: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub enum Mode {
    /// The shard has its quota, and reports nothing.
    None,
    Streamed,
    /// The shard reports, but no cutoff arrives.
    Lost,
    /// The shard is a pilot, which has only its quota, or else its request carries the pilots' cutoff.
    Pilots,
    /// The request carries the score at this many times the rank k.
    Handed(f64),
}

impl FromStr for Mode {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match name {
            "none" => Self::None,
            "streamed" => Self::Streamed,
            "lost" => Self::Lost,
            "pilots" => Self::Pilots,
            "final" => Self::Handed(1.0),
            _ => Self::Handed(
                name.parse().context("expected none, streamed, lost, pilots, final or a multiple of k")?,
            ),
        })
    }
}

pub struct Scan {
    request: NodeRequest,
    /// A weighted sum has a round of statistics first.
    statistics: Option<NodeRequest>,
    shards: u32,
    /// The real shard's best hits, found without quota or cutoff.
    known: Vec<RankKey>,
    /// The score of the whole corpus's k-th hit.
    last_score: Option<Score>,
    class: Class,
    handed: Vec<(Mode, RankKey)>,
    orders: Vec<(u16, Order)>,
}

/// What a scan sent, and whether it had to be repaired.
#[derive(Default)]
pub struct Sent {
    pub hits: usize,
    pub reports: usize,
    pub repairs: usize,
}

impl Scan {
    pub async fn prepare(
        shard: &Shard,
        query: ShardQuery,
        nodes: u32,
        modes: &[Mode],
        seed: u64,
    ) -> Result<Self> {
        let (k, shards) = (query.limit, nodes * shard.shards()?);
        let goal = RankingGoal { k, sums: None, side: query.ranking.side() };
        let mut ranker =
            Ranker::new(shard.plan(&Task::ScanWhole(query.clone()), nodes)?, goal).streaming_cutoffs();
        let piloted = ranker.clone().with_pilots(0, seed, 1);
        ranker.advance();
        let (.., Order::Ask(mut request)) = ranker.dispatch().take_orders().swap_remove(0) else {
            bail!("a round begins with its requests")
        };
        (request.client.user, request.client.weight) = (seed, 1);
        let deep = ShardQuery { limit: KNOWN_HITS + 2 * k / nodes, ..query.clone() };
        let (known, shortfall) =
            explore(shard, NodeRequest { task: encode(&Task::ScanWhole(deep)), ..request.clone() }).await?;
        let seeded = seeded_share(shard, &request, shards, &known, shortfall).await?;
        let others = Others::like(&known, k, nodes, &mut SeededRng::new(&[seed]));
        let handed = modes.iter().filter_map(|&mode| match mode {
            Mode::Handed(multiple) => {
                let score = others.score_of_rank(&known, (f64::from(k) * multiple) as usize)?;
                Some((mode, RankKey::just_below(score)))
            }
            Mode::Pilots => Some((mode, others.play_pilots(piloted.clone())?)),
            _ => None,
        });
        let class = (query.ranking.side(), query.filter.is_some());
        // A guess for as many shards as the node has is exact, and costs what any other does.
        request.scoring =
            matches!(query.ranking, Ranking::Text(_)).then_some(Scoring::Guessed(shards / nodes));
        let statistics = match query.ranking {
            Ranking::Sum { text, .. } => {
                Some(NodeRequest { task: encode(&Task::Statistics(text)), ..request.clone() })
            }
            _ => None,
        };
        let (handed, last_score) = (handed.collect(), others.score_of_rank(&known, k as usize));
        Ok(Self {
            request,
            statistics,
            shards,
            known,
            last_score,
            class,
            handed,
            orders: others.play(ranker, nodes, shortfall, seeded),
        })
    }

    pub fn best_hit(&self) -> Option<DocId> {
        self.known.first().map(|hit| hit.id.clone())
    }

    /// Runs the scan, and its repair if the proof would ask for one. It fails if the shard's answer is wrong.
    pub async fn run(&self, shard: &Shard, pilots: &Pilots, mode: Mode, delay: Duration) -> Result<Sent> {
        if let Some(statistics) = &self.statistics {
            shard.ask(statistics.clone(), delay, |_| None).await?;
        }
        let (began, is_pilot) = (Instant::now(), mode == Mode::Pilots && pilots.draw());
        if mode == Mode::Pilots && !is_pilot {
            pilots.wait(self.class, delay).await;
        }
        let cutoff = self.handed.iter().find(|it| it.0 == mode && !is_pilot).map(|it| it.1.clone());
        let is_streamed = matches!(mode, Mode::Streamed | Mode::Lost) && self.request.scoring.is_none();
        let with = |pruning| {
            let client = Requester { age_us: began.elapsed().as_micros() as u64, ..self.request.client };
            NodeRequest { pruning, client, ..self.request.clone() }
        };
        let advise = |report: &ScanProgress| {
            let latest = self.orders.iter().rfind(|(scanned, _)| *scanned <= report.scanned);
            latest.filter(|_| mode == Mode::Streamed).map(|(_, order)| order.clone())
        };
        let scanned = shard
            .ask(with(Pruning::Advised { cutoff, shards: self.shards, is_streamed }), delay, advise)
            .await?;
        if is_pilot {
            pilots.note(self.class, began.elapsed());
        }
        self.check(&scanned)?;
        let mut sent = Sent { hits: scanned.hits.len(), reports: scanned.reports.len(), repairs: 0 };
        if scanned.floor.is_some_and(|floor| Some(floor.score) > self.last_score) {
            let pruning = Pruning::Advised { cutoff: None, shards: self.shards, is_streamed: false };
            let repaired = shard.ask(with(pruning), delay, |_| None).await?;
            self.check(&repaired)?;
            (sent.hits, sent.repairs) = (sent.hits + repaired.hits.len(), 1);
        }
        Ok(sent)
    }

    fn check(&self, Scanned { hits, floor, .. }: &Scanned) -> Result<()> {
        let is_promised = |hit: &&RankKey| floor.as_ref().is_none_or(|floor| *hit <= floor);
        ensure!(
            hits.iter().take_while(is_promised).eq(self.known.iter().take_while(is_promised)),
            "WRONG ANSWER: {hits:?} are not the shard's hits down to {floor:?}"
        );
        Ok(())
    }
}

/// Finds the real shard's best hits, and how its reports compare with them.
async fn explore(shard: &Shard, request: NodeRequest) -> Result<(Vec<RankKey>, Shortfall)> {
    let watch = |cutoff| {
        let pruning =
            Pruning::Advised { cutoff, shards: request.shard_requests.len() as u32, is_streamed: true };
        shard.ask(NodeRequest { pruning, is_watched: true, ..request.clone() }, Duration::ZERO, end_the_wait)
    };
    let unadvised = watch(None).await?;
    let early = shortfall(&unadvised);
    // A shard reads some vectors before its last report only if it has a cutoff.
    let last = match unadvised.hits.get(COMPARED_HITS).filter(|_| early != 0.0) {
        Some(hit) => {
            shortfall(&watch(Some(RankKey::just_below(Score::new(hit.score.value() - early)))).await?)
        }
        None => early,
    };
    Ok((unadvised.hits, Shortfall { early, last }))
}

/// If the real shard sends seeds, their share of its `known` hits that score as much as the last of them.
async fn seeded_share(
    shard: &Shard,
    request: &NodeRequest,
    shards: u32,
    known: &[RankKey],
    shortfall: Shortfall,
) -> Result<Option<f32>> {
    let request = NodeRequest {
        pruning: Pruning::Advised { cutoff: None, shards, is_streamed: true },
        ..request.clone()
    };
    let reports = shard.ask(request, Duration::ZERO, end_the_wait).await?.reports;
    Ok(reports.iter().find(|it| it.scanned == 0).and_then(|ScanProgress { scores, .. }| {
        let last = scores.iter().min()?.value() + shortfall.early;
        let reaching = known.iter().filter(|it| it.score.value() >= last).count();
        Some(scores.len() as f32 / reaching.max(scores.len()) as f32)
    }))
}

fn end_the_wait(report: &ScanProgress) -> Option<Order> {
    (report.scanned == ScanProgress::ALL).then_some(Order::LastCutoff(None))
}

fn shortfall(Scanned { reports, hits, .. }: &Scanned) -> f32 {
    let mut reported =
        Vec::from_iter(reports.iter().filter(|it| it.scanned == ScanProgress::ALL).flat_map(|it| &it.scores));
    reported.sort_by(|a, b| b.cmp(a));
    let gaps = hits
        .iter()
        .zip(reported)
        .take(COMPARED_HITS)
        .map(|(hit, reported)| hit.score.value() - reported.value());
    gaps.clone().sum::<f32>() / gaps.count().max(1) as f32
}
