//! Both ends of the search protocol, and the proof that an answer is exact. This crate does no IO and reads
//! no clock: `tideline-search` feeds it frames and ticks.
//!
//! A search consists of a few *rounds*: one for the term statistics, a scan for each ranking, and one for the
//! winners' documents. A round needs one answer from each shard. It gets them by *attempts*, each of which is
//! a request to one node for some of its shards.
//!
//! A text scan can do without the round for the statistics (`guess`), and can begin before its snapshot is
//! known ([`Dispatch::begin_early`]).
//!
//! In a scan, the coordinator may send a *cutoff*, which advises the nodes that hits ranking after it are
//! unlikely to be needed. Each shard ends with a *floor*, which promises that it has sent every hit up to that key.
//! The cutoff is streamed, as below, or comes with the request because a few `pilots` were asked first.
//!
//! ```text
//! coordinator                               node
//!   Ask (all of the node's shards) ------->   TaskTable: which attempts are running
//!   <---------------------------- Progress    NodeScan: a long scan's best scores so far
//!   Cutoff (a predicted k-th best) ------->
//!   <---------------------------- Progress    all codes are scanned
//!   LastCutoff --------------------------->   only now are most vectors read
//!   Probe, if the node is quiet ---------->
//!   <----------------------------- Running
//!   <------------------------- Hits, Ended    its quota of hits, and a floor
//!   prove(), then serve or ask again
//! ```
//!
//! [`Dispatch`] gets every shard answered by one of its replicas. [`Gather`] and [`Ranker`] are the two kinds
//! of round that are built on it. Only [`prove`], `Rescorer` and the floor that [`NodeScan`] ends with decide
//! what is served. A mistake anywhere else can only cost time. `docs/explanation/safety/searches.md` has the argument.

mod collapse;
mod cutoff_estimator;
mod dispatch;
mod facet;
mod frame;
mod fusion;
mod gather;
mod guess;
mod key_set;
mod node_scan;
mod pilots;
mod proof;
mod quota;
mod ranker;
mod replicas;
mod shard_map;
mod task_table;

pub use collapse::{Among, Collapse, Grouped, PageRequest};
pub use dispatch::{Dispatch, Round, RoundPlan, ShardTarget, TICK};
pub use facet::{FacetCount, TallySizes, add_page, first_page};
pub use frame::batch::ReplyBatch;
pub use frame::group::{GroupedShard, ShardGroup};
pub use frame::message::{
    AttemptId, Ending, Guess, NodeRequest, Order, Pruning, Reply, Requester, RoundId, ScanProgress, Scoring,
    ScoringBasis, ShardRequest, Spent, Task,
};
pub use frame::{Frame, Rota};
pub use fusion::fuse;
pub use gather::Gather;
pub use guess::{TermRepeats, highest_exact_score, score_of};
pub use key_set::KeySet;
pub use node_scan::NodeScan;
pub use proof::{ProofFailure, ShardResult, prove};
pub use ranker::{Ranked, Ranker, RankingGoal};
pub use replicas::{AttemptFault, name_shards};
pub use task_table::{RunningTask, TaskTable};
