//! Short episodes, in each of which two nodes race with requests about one matter, or about one site's keys.
//!
//! An episode gives up at any failure, since it then no longer knows what must be true.

mod access_copies;
mod inherited_holds;
mod promotions;
mod scope_purges;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tideline_corpus::SeededRng;
use tideline_model::{Digest, Result, Snapshot};
use tideline_node::Node;
use tideline_state::{CollectionSpec, Origin};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::cluster::Cluster;

const MEAN_GAP_MS: u64 = 300;
/// Each side's request waits for up to one of these times, so that the two overlap in every way.
const MOST_DELAYS_MS: [u64; 3] = [20, 100, 500];
/// How long a command that is under way is given to do harm.
const AFTERMATH: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Kind {
    AccessCopies,
    InheritedHolds,
    Promotion,
    ScopePurge(scope_purges::Rival),
}

const KINDS: [Kind; 6] = {
    use Kind::*;
    use scope_purges::Rival::*;
    [AccessCopies, InheritedHolds, Promotion, ScopePurge(Move), ScopePurge(Hold), ScopePurge(Purge)]
};

pub struct Matters {
    rng: SeededRng,
    next_ms: u64,
    episodes: Vec<Arc<Episode>>,
}

struct Episode {
    kind: Kind,
    /// Its name is the episode's too.
    spec: CollectionSpec,
    has_begun: watch::Sender<bool>,
    /// The position that the rival's request was acknowledged with.
    rival: watch::Sender<Option<Snapshot>>,
    /// What must be on no disk in the end.
    purged_notes: Mutex<BTreeSet<Vec<u8>>>,
    finding: Mutex<Option<Finding>>,
}

/// Either all is well, or this promise was broken.
type Finding = std::result::Result<(), &'static str>;

/// One side of a race.
struct Side {
    episode: Arc<Episode>,
    node: Arc<Node>,
    delay: Duration,
}

impl Matters {
    pub fn new(seed: u64) -> Self {
        Self { rng: SeededRng::new(&[seed, 32]), next_ms: 0, episodes: Vec::new() }
    }

    pub fn step(&mut self, cluster: &Cluster) {
        if cluster.now_ms < self.next_ms {
            return;
        }
        let rng = &mut self.rng;
        self.next_ms = cluster.now_ms + 1 + rng.below(2 * MEAN_GAP_MS);
        let [Some(first), Some(second)] =
            [(); 2].map(|()| cluster.machines[rng.pick(&cluster.ids())].process.as_ref())
        else {
            return;
        };
        let (name, replicas) = (format!("matter-{:05}", cluster.now_ms), Some(cluster.usual_replicas()));
        let spec = CollectionSpec { name, shards: Some(*rng.pick(&[1, 2])), replicas, ..Default::default() };
        let (has_begun, rival, purged_notes, finding) = Default::default();
        let episode =
            Arc::new(Episode { kind: *rng.pick(&KINDS), spec, has_begun, rival, purged_notes, finding });
        let most_delay_ms = *rng.pick(&MOST_DELAYS_MS);
        let [own, rival] = [first, second].map(|process| Side {
            episode: episode.clone(),
            node: process.node.clone(),
            delay: Duration::from_millis(rng.below(most_delay_ms)),
        });
        first.runtime.spawn(own.act_and_judge());
        second.runtime.spawn(rival.interfere());
        self.episodes.push(episode);
    }

    /// Describes a purge that has yet to reach every disk, if there is one.
    pub fn unsettled(&self, cluster: &Cluster) -> Option<String> {
        let notes = self.episodes.iter().flat_map(|episode| episode.purged_notes.lock().clone());
        cluster.find_purged(scope_purges::NOTE, &notes.collect())
    }

    /// Returns how many kinds of episode have come to their end.
    pub fn check(&self) -> std::result::Result<usize, String> {
        let mut kinds = BTreeSet::new();
        for episode in &self.episodes {
            let Some(finding) = *episode.finding.lock() else { continue };
            finding.map_err(|why| format!("{}, {:?}: {why}", episode.spec.name, episode.kind))?;
            kinds.insert(episode.kind);
        }
        Ok(kinds.len())
    }
}

impl Side {
    async fn act_and_judge(self) -> Result<()> {
        let finding = match self.episode.kind {
            Kind::AccessCopies => access_copies::take_newer(&self).await?,
            Kind::InheritedHolds => inherited_holds::restore(&self).await?,
            Kind::Promotion => promotions::promote(&self).await?,
            Kind::ScopePurge(rival) => scope_purges::purge(&self, rival).await?,
        };
        *self.episode.finding.lock() = Some(finding);
        Ok(())
    }

    async fn interfere(self) -> Result<()> {
        _ = self.episode.has_begun.subscribe().wait_for(|&has_begun| has_begun).await;
        sleep(self.delay).await;
        let position = match self.episode.kind {
            Kind::AccessCopies => access_copies::take_older(&self).await?,
            Kind::InheritedHolds => inherited_holds::inherit_newer(&self).await?,
            Kind::Promotion => promotions::send_the_rest(&self).await?,
            Kind::ScopePurge(rival) => scope_purges::interfere(&self, rival).await?,
        };
        self.episode.rival.send_replace(Some(position));
        Ok(())
    }

    fn name(&self) -> &str {
        &self.episode.spec.name
    }

    async fn begin_race(&self) {
        self.episode.has_begun.send_replace(true);
        sleep(self.delay).await;
    }

    /// Never returns if the rival's request has failed.
    async fn await_rival(&self) -> Snapshot {
        let mut rival = self.episode.rival.subscribe();
        let position = *rival.wait_for(Option::is_some).await.expect("the episode has the sender");
        position.expect("that was awaited")
    }
}

/// That of an archive without writes.
fn first_origin() -> Origin {
    Origin {
        created: Snapshot(1),
        last_write: Snapshot(1),
        through: Snapshot(2),
        chain: Digest::default(),
        signers: Default::default(),
        holds: Default::default(),
        hold_scopes: Default::default(),
        lost: Vec::new(),
        vague_through: None,
        added_at: Default::default(),
        names_changed_at: None,
        neighbours: Vec::new(),
        model_sketch: None,
        is_automatic: false,
    }
}

fn require(is_kept: bool, otherwise: &'static str) -> Finding {
    is_kept.then_some(()).ok_or(otherwise)
}
