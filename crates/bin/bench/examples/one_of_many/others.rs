//! Plays the other shards of a scan, and has the real coordinator's logic turn their reports into cutoffs.
//!
//! Their documents are drawn from the real shard's own curve of scores by rank. Above its best few hits that curve is
//! extrapolated with a normal tail. They scan in step with the real shard, and their estimates are as far off as its own.
//! Their seeds have the same share of their best documents as its own do.

use tideline_corpus::SeededRng;
use tideline_model::{NodeId, RankKey, Score, ShardId};
use tideline_protocol::{AttemptId, Ending, Order, Pruning, Ranker, Reply, Round, ScanProgress};

/// The tail goes through the real shard's scores at these two ranks.
const FITTED_RANKS: [f64; 2] = [4.0, 128.0];
/// The tail is that of a normal distribution of this many documents, which is about how many a topic has in a full shard.
const TOPIC_DOCUMENTS: f64 = 10_000.0;

/// How far the real shard's reported scores lie below its exact ones: during its scan, and in its last report.
#[derive(Clone, Copy)]
pub struct Shortfall {
    pub early: f32,
    pub last: f32,
}

struct Document {
    score: f32,
    node: u32,
    /// How far its shard's scan has got when it comes to this document.
    scanned: u16,
}

/// The best documents of the played shards, best first.
pub struct Others(Vec<Document>);

impl Others {
    /// `real` are the real shard's best hits. It is node 0 of the `nodes`.
    pub fn like(real: &[RankKey], k: u32, nodes: u32, rng: &mut SeededRng) -> Self {
        let mut rank = 0.0;
        let draw = |_| {
            rank -= (1.0 - rng.fraction()).ln() / f64::from(nodes - 1);
            let node = 1 + rng.below((nodes - 1).into()) as u32;
            Some(Document {
                score: score_at(real, rank)?,
                node,
                scanned: rng.below(ScanProgress::ALL.into()) as u16,
            })
        };
        // No cutoff lies as far down as this.
        Self((0..4 * k + 1000).map_while(draw).collect())
    }

    /// The score at this rank, counted from 1, in the whole corpus.
    pub fn score_of_rank(&self, real: &[RankKey], rank: usize) -> Option<Score> {
        let mut scores = Vec::from_iter(
            self.0.iter().map(|it| Score::new(it.score)).chain(real.iter().map(|it| it.score)),
        );
        (rank <= scores.len()).then(|| *scores.select_nth_unstable_by(rank - 1, |a, b| b.cmp(a)).1)
    }

    /// The cutoff that `ranker` hands to the other nodes, once enough of its pilots have ended.
    pub fn play_pilots(&self, mut ranker: Ranker) -> Option<RankKey> {
        ranker.advance();
        for (node, attempt, order) in ranker.dispatch().take_orders() {
            let Order::Ask(ask) = order else { continue };
            let own = self.0.iter().enumerate().filter(|(_, it)| it.node == node.0);
            let key = |(place, it): (usize, &Document)| RankKey {
                score: Score::new(it.score),
                id: place.to_string().into(),
            };
            let mut hits = Vec::from_iter(own.map(key));
            for request in ask.shard_requests {
                ranker.receive(
                    node,
                    attempt,
                    Reply::Ended(request.shard, std::mem::take(&mut hits), Ending::default()),
                );
            }
            ranker.advance();
            if let Some((.., Order::Ask(ask))) = ranker.dispatch().take_orders().pop() {
                let (Pruning::Advised { cutoff, .. } | Pruning::Proven(cutoff)) = ask.pruning;
                return cutoff;
            }
        }
        None
    }

    /// What `ranker` orders once the scans have got to each milestone, and to their end. If they send seeds first, those
    /// have the share `seeded` of their best documents.
    pub fn play(
        &self,
        mut ranker: Ranker,
        nodes: u32,
        shortfall: Shortfall,
        seeded: Option<f32>,
    ) -> Vec<(u16, Order)> {
        let shards = ranker.dispatch().shard_count() / nodes;
        let round = ranker.dispatch().round();
        let mut orders = Vec::new();
        let mut milestones = ScanProgress::MILESTONES;
        milestones[0] = seeded.map_or(milestones[0], |_| 0);
        for scanned in milestones.into_iter().chain([ScanProgress::ALL]) {
            let seen = seeded
                .filter(|_| scanned == 0)
                .map_or(scanned, |it| (it * f32::from(ScanProgress::ALL)) as u16);
            let shortfall = if scanned == ScanProgress::ALL { shortfall.last } else { shortfall.early };
            let mut reports = vec![ScanProgress { shards, scanned, scores: Vec::new() }; nodes as usize];
            for document in self.0.iter().filter(|it| it.scanned < seen) {
                reports[document.node as usize].scores.push(Score::new(document.score - shortfall));
            }
            for (number, report) in (0..).zip(reports) {
                ranker.receive(
                    NodeId(number),
                    AttemptId { round, number },
                    Reply::Progress(ShardId(number * shards), report),
                );
                ranker.advance();
            }
            orders.extend(ranker.dispatch().take_orders().pop().map(|(.., order)| (scanned, order)));
        }
        orders
    }
}

/// The score that `rank` of a shard's documents are expected to exceed. `None` if it has fewer matches.
fn score_at(real: &[RankKey], rank: f64) -> Option<f32> {
    let measured = |rank: f64| {
        let above = real.get(rank as usize)?.score.value();
        let below = real.get(rank as usize + 1).map_or(above, |hit| hit.score.value());
        Some(above + (below - above) * rank.fract() as f32)
    };
    let [high, low] = FITTED_RANKS;
    let Some((at_high, at_low)) = measured(high).zip(measured(low)).filter(|_| rank < high) else {
        return measured(rank);
    };
    let deviations = |rank: f64| (TOPIC_DOCUMENTS / rank).ln().sqrt();
    let beyond = (deviations(rank) - deviations(high)) / (deviations(high) - deviations(low));
    Some(at_high + (at_high - at_low) * beyond as f32)
}
