//! Injects faults into a local cluster. Faults overlap freely, with one exception that marks the
//! limit of what Tideline promises: once one disk has lost synced data, no other does until that
//! node is ready again. [`DiskLosses::Overlapping`] goes beyond that.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, bail};
use tideline_api::ClusterBody;
use tideline_corpus::SeededRng;
use tideline_launcher::LocalCluster;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep};

use crate::disk;
use crate::upgrade::Upgrade;

const MAX_GAP_MS: u64 = 1_500;
const MAX_HOLD_MS: u64 = 2_500;
/// One fault in this many lasts ten times as long, so that the cluster starts to move replicas away
/// from the node.
const LONG_HOLD_ODDS: u64 = 25;
const MAX_ADDED_NODES: usize = 2;
/// A node takes about this long from its start to the first copies of its shards.
const MAX_REJOIN_MS: u64 = 1_000;
const TIMEOUT: Duration = Duration::from_millis(500);
/// The length of one stage of a scripted fault, which is enough for an election and a few writes.
const STAGE: Duration = Duration::from_secs(3);

/// Something that is done to the cluster while it is under load.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    Kill,
    KillLeader,
    KillAll,
    Pause,
    EmptyDisk,
    OldDisk,
    FlippedBits,
    /// A voter loses writes that the only other voters that are up never saw.
    StaleVoter,
    Drain,
    AddNode,
    /// The only running replica of a shard loses its disk. Random faults seldom cause that, so
    /// every run ends with it.
    LoneReplica,
    /// A node loses its disk, and loses it again while it catches up.
    DiskLostAgain,
    /// A node loses its disk, and another does before the first is ready.
    SecondDisk,
    /// Like [`Self::StaleVoter`], but two of five voters lose the writes.
    TwoStaleVoters,
}

/// Whether a disk may lose data while a node that has lost some is not yet ready again.
#[derive(Clone, Copy, PartialEq)]
pub enum DiskLosses {
    OneAtATime,
    /// That node's own disk may. So may a second one, if the cluster has [`Self::replicas`].
    Overlapping,
}

impl DiskLosses {
    /// The fewest voters, and replicas of a shard, of which two are a minority.
    const SURVIVE_TWO: usize = 5;

    /// The replicas that collections need in a cluster of this size, if the default is too few.
    pub fn replicas(self, nodes: usize) -> Option<u32> {
        (self == Self::Overlapping && nodes >= Self::SURVIVE_TWO).then_some(Self::SURVIVE_TWO as u32)
    }
}

const FAULTS: [(Fault, u32); 10] = [
    (Fault::Kill, 8),
    (Fault::KillLeader, 4),
    (Fault::KillAll, 2),
    (Fault::Pause, 8),
    (Fault::EmptyDisk, 6),
    (Fault::OldDisk, 8),
    (Fault::FlippedBits, 8),
    (Fault::StaleVoter, 2),
    (Fault::Drain, 3),
    (Fault::AddNode, 1),
];

const OVERLAPPING_LOSSES: [(Fault, u32); 3] =
    [(Fault::TwoStaleVoters, 6), (Fault::DiskLostAgain, 6), (Fault::SecondDisk, 10)];

/// Injects faults for about `duration`, and leaves every node running. Returns how often each fault
/// was injected. It fails if a node exits by itself.
pub async fn inject_faults(
    cluster: &mut LocalCluster,
    seed: u64,
    duration: Duration,
    losses: DiskLosses,
    mut upgrade: Option<&mut Upgrade>,
) -> Result<BTreeMap<Fault, u64>> {
    let founders = cluster.nodes().len();
    let end = Instant::now() + duration;
    let rng = SeededRng::new(&[seed]);
    let (held, damaged) = Default::default();
    let replicas = losses.replicas(founders);
    let mut injector = FaultInjector { cluster, founders, replicas, rng, held, damaged, draining: None };
    let mut faults = FAULTS.to_vec();
    if losses == DiskLosses::Overlapping {
        faults.extend(OVERLAPPING_LOSSES);
    }
    let mut injected = BTreeMap::new();
    while Instant::now() < end {
        sleep(Duration::from_millis(injector.rng.below(MAX_GAP_MS))).await;
        injector.release(Instant::now()).await?;
        if let Some(upgrade) = &mut upgrade
            && let Some(node) = upgrade.step_if_due(injector.cluster).await?
        {
            injector.kill(node);
        }
        let fault = injector.rng.weighted(&faults);
        let node = injector.any_node();
        if injector.inject(fault, node).await? {
            tracing::debug!("{fault:?}, aimed at n{}", node + 1);
            *injected.entry(fault).or_default() += 1;
        }
    }
    if let Some(upgrade) = upgrade {
        injector.release_all().await?;
        upgrade.finish(injector.cluster).await?;
    }
    if injector.inject(Fault::LoneReplica, 0).await? {
        injected.insert(Fault::LoneReplica, 1);
    }
    if losses == DiskLosses::Overlapping {
        *injected.entry(injector.overlap_losses().await?).or_default() += 1;
    }
    injector.release_all().await?;
    Ok(injected)
}

#[derive(Clone, Copy)]
enum Release {
    Restart,
    Resume,
}

struct FaultInjector<'a> {
    cluster: &'a mut LocalCluster,
    founders: usize,
    /// The replicas of each shard, if they are enough for two disks to be lost at once.
    replicas: Option<u32>,
    rng: SeededRng,
    /// The nodes that are killed or paused, each with when and how that ends.
    held: BTreeMap<usize, (Instant, Release)>,
    /// The nodes that have lost synced data and have not been ready since.
    damaged: BTreeSet<usize>,
    draining: Option<usize>,
}

impl FaultInjector<'_> {
    /// Injects one fault. Returns false if it is not possible in the cluster's current state.
    async fn inject(&mut self, fault: Fault, node: usize) -> Result<bool> {
        let (data, backup) = self.folders(node);
        match fault {
            Fault::EmptyDisk
            | Fault::OldDisk
            | Fault::FlippedBits
            | Fault::StaleVoter
            | Fault::DiskLostAgain
            | Fault::SecondDisk
            | Fault::TwoStaleVoters
                if !self.damaged.is_empty() =>
            {
                return Ok(false);
            }
            Fault::Kill | Fault::Pause if self.held.contains_key(&node) => return Ok(false),
            Fault::Kill => self.kill_and_back_up(node)?,
            Fault::KillLeader => match self.roles(node).await {
                Some((leader, _)) if !self.held.contains_key(&leader) => self.kill_and_back_up(leader)?,
                _ => return Ok(false),
            },
            Fault::KillAll => {
                (0..self.cluster.nodes().len()).for_each(|node| self.cluster.pause(node));
                (0..self.cluster.nodes().len()).for_each(|node| self.kill(node));
            }
            Fault::Pause => {
                self.cluster.pause(node);
                self.hold(node, Release::Resume);
            }
            Fault::EmptyDisk => {
                self.cluster.wipe(node)?;
                self.damage(node);
            }
            Fault::OldDisk if !backup.exists() => return Ok(false),
            Fault::OldDisk => self.restore(node)?,
            Fault::FlippedBits => {
                // The node keeps running with the damage for a while. It is then restarted, which
                // makes it read every file.
                disk::flip_bits(&data, &mut self.rng)?;
                self.damage(node);
            }
            Fault::StaleVoter => return self.stale_voters(node, 1).await,
            Fault::LoneReplica => return self.lone_replica(node).await,
            Fault::DiskLostAgain => self.lose_two_disks(node, node).await?,
            Fault::SecondDisk | Fault::TwoStaleVoters if self.replicas.is_none() => return Ok(false),
            Fault::TwoStaleVoters => return self.stale_voters(node, 2).await,
            Fault::SecondDisk => {
                let nodes = self.cluster.nodes().len();
                let other = (node + 1 + self.rng.below(nodes as u64 - 1) as usize) % nodes;
                self.lose_two_disks(node, other).await?;
            }
            // A drain would leave too few nodes for a new collection's replicas.
            Fault::Drain if self.replicas == Some(self.cluster.nodes().len() as u32) => return Ok(false),
            Fault::Drain => return Ok(self.toggle_drain(node).await),
            Fault::AddNode if self.cluster.nodes().len() == self.founders + MAX_ADDED_NODES => {
                return Ok(false);
            }
            Fault::AddNode => {
                self.release_all().await?;
                self.cluster.add_node().await?;
            }
        }
        Ok(true)
    }

    /// Makes sure that even a short run has losses that overlap. Returns the fault that it chose.
    async fn overlap_losses(&mut self) -> Result<Fault> {
        self.release_all().await?;
        self.cluster.wait_ready().await?;
        self.damaged.clear();
        let fault = if self.replicas.is_some() { Fault::SecondDisk } else { Fault::DiskLostAgain };
        let node = self.any_node();
        self.inject(fault, node).await.map(|_| fault)
    }

    /// Takes the disk of `first`, starts that node, and soon afterwards takes the disk of `second`.
    async fn lose_two_disks(&mut self, first: usize, second: usize) -> Result<()> {
        self.lose_disk(first)?;
        self.held.remove(&first);
        self.cluster.restart(first)?;
        sleep(Duration::from_millis(self.rng.below(MAX_REJOIN_MS))).await;
        self.lose_disk(second)
    }

    /// Gives the node an old disk or an empty one.
    fn lose_disk(&mut self, node: usize) -> Result<()> {
        let (_, backup) = self.folders(node);
        if backup.exists() && self.rng.percent(60) {
            return self.restore(node);
        }
        self.cluster.wipe(node)?;
        self.damage(node);
        Ok(())
    }

    /// Tries to make the voters forget acknowledged writes:
    ///
    /// 1. A minority of the voters is killed, and the rest keep accepting writes.
    /// 2. The rest are killed, and `count` of them get disks from before step 1.
    /// 3. Those restart with the minority. Together they are a majority, and none has the
    ///    writes.
    async fn stale_voters(&mut self, asked: usize, count: usize) -> Result<bool> {
        let Some((_, voters)) = self.roles(asked).await.filter(|(_, voters)| voters.len() > 2 * count) else {
            return Ok(false);
        };
        let (behind, ahead) = voters.split_at(voters.len() / 2);
        let stale = &ahead[..count];
        stale.iter().try_for_each(|&node| self.kill_and_back_up(node))?;
        self.release_all().await?;
        self.cluster.wait_ready().await?;
        behind.iter().for_each(|&node| self.kill(node));
        sleep(STAGE).await;
        ahead.iter().for_each(|&node| self.kill(node));
        stale.iter().try_for_each(|&node| self.restore(node))?;
        for &node in behind.iter().chain(stale) {
            self.held.remove(&node);
            self.cluster.restart(node)?;
        }
        sleep(STAGE).await;
        Ok(true)
    }

    /// Tries to make a shard lose a write:
    ///
    /// 1. All its replicas but one are killed, while the log keeps its quorum. No write to the
    ///    shard may be acknowledged now.
    /// 2. The remaining replica loses its disk, before the others are back to copy what it
    ///    accepted.
    async fn lone_replica(&mut self, asked: usize) -> Result<bool> {
        self.release_all().await?;
        self.cluster.wait_ready().await?;
        let Some((lone, others)) = self.choose_lone_replica(asked).await else { return Ok(false) };
        others.iter().for_each(|&node| self.kill(node));
        sleep(STAGE).await;
        self.cluster.wipe(lone)?;
        self.damage(lone);
        Ok(true)
    }

    /// Chooses a shard's surviving replica, and the others to kill, so that the log keeps its
    /// quorum without those.
    async fn choose_lone_replica(&self, asked: usize) -> Option<(usize, Vec<usize>)> {
        let heard = self.heard_by(asked).await?;
        let leader = heard.leader.as_ref().and_then(|name| self.index(name));
        let voters = self.voters(&heard);
        heard.shards.iter().filter(|shard| shard.moving.is_none()).find_map(|shard| {
            let mut replicas = Vec::from_iter(shard.replicas.iter().filter_map(|it| self.index(&it.node)));
            replicas.sort_by_key(|&node| (Some(node) == leader, voters.contains(&node)));
            let lone = replicas.pop()?;
            let lost_votes = replicas.iter().filter(|node| voters.contains(node)).count();
            (2 * lost_votes < voters.len()).then_some((lone, replicas))
        })
    }

    /// Cancels the current drain if there is one, and otherwise starts one.
    async fn toggle_drain(&mut self, node: usize) -> bool {
        let drained = self.draining.unwrap_or(node);
        let on = self.draining.is_none();
        let client = self.cluster.client(self.founders - 1 - node % self.founders).with_timeout(TIMEOUT);
        let done = client.set_draining(&self.cluster.nodes()[drained].name, on).await.is_ok();
        if on || done {
            self.draining = on.then_some(drained);
        }
        on && done
    }

    /// Ends the faults whose time is up.
    async fn release(&mut self, now: Instant) -> Result<()> {
        if let Some((node, status)) = self.cluster.reap().pop() {
            bail!("{} ended by itself with {status}{}", node.name, node.log_tail());
        }
        for (node, (_, release)) in self.held.extract_if(.., |_, (until, _)| *until <= now) {
            match release {
                Release::Restart => self.cluster.restart(node)?,
                Release::Resume => self.cluster.resume(node),
            }
        }
        for node in self.damaged.clone() {
            if !self.held.contains_key(&node)
                && self.cluster.client(node).with_timeout(TIMEOUT).ready().await.is_ok()
            {
                self.damaged.remove(&node);
            }
        }
        Ok(())
    }

    async fn release_all(&mut self) -> Result<()> {
        let last = self.held.values().map(|&(until, _)| until).max();
        self.release(last.unwrap_or_else(Instant::now)).await
    }

    fn kill(&mut self, node: usize) {
        self.cluster.kill(node);
        self.hold(node, Release::Restart);
    }

    fn kill_and_back_up(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        let (data, backup) = self.folders(node);
        Ok(block_in_place(|| disk::copy(&data, &backup))?)
    }

    fn restore(&mut self, node: usize) -> Result<()> {
        self.cluster.kill(node);
        self.damage(node);
        let (data, backup) = self.folders(node);
        Ok(block_in_place(|| disk::copy(&backup, &data))?)
    }

    fn damage(&mut self, node: usize) {
        self.damaged.insert(node);
        self.hold(node, Release::Restart);
    }

    fn hold(&mut self, node: usize, release: Release) {
        let stretch = if self.rng.below(LONG_HOLD_ODDS) == 0 { 10 } else { 1 };
        let until = Instant::now() + Duration::from_millis(self.rng.below(MAX_HOLD_MS) * stretch);
        self.held.insert(node, (until, release));
    }

    /// The leader and the voters, as the node `asked` knows them.
    async fn roles(&self, asked: usize) -> Option<(usize, Vec<usize>)> {
        let heard = self.heard_by(asked).await?;
        Some((self.index(heard.leader.as_ref()?)?, self.voters(&heard)))
    }

    async fn heard_by(&self, asked: usize) -> Option<ClusterBody> {
        self.cluster.client(asked).with_timeout(TIMEOUT).cluster().await.ok()
    }

    fn voters(&self, heard: &ClusterBody) -> Vec<usize> {
        heard.nodes.iter().filter(|node| node.voter).filter_map(|node| self.index(&node.name)).collect()
    }

    fn index(&self, name: &str) -> Option<usize> {
        self.cluster.nodes().iter().position(|node| node.name == name)
    }

    /// The node's data folder, and the folder for an old copy of it.
    fn folders(&self, node: usize) -> (PathBuf, PathBuf) {
        let data = &self.cluster.nodes()[node].data;
        (data.clone(), data.with_extension("old"))
    }

    fn any_node(&mut self) -> usize {
        self.rng.below(self.cluster.nodes().len() as u64) as usize
    }
}
