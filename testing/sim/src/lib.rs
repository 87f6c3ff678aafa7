//! Runs real nodes on one thread, over a simulated network and disk, while clients write and search
//! and faults strike. Then it heals everything, requires progress, and checks every answer.
//!
//! The seed decides all: the cluster's shape, the requests, the faults and every delay.

mod check;
mod clients;
mod cluster;
mod custodian;
mod faults;
mod links;
mod load;
mod machine;
mod network;
mod shortages;

use std::panic::catch_unwind;

use tideline_corpus::SeededRng;
use tideline_model::Digest;

use crate::clients::Clients;
use crate::cluster::Cluster;
use crate::custodian::Custodian;
use crate::faults::Faults;
pub use crate::links::run_with_broken_links;
pub use crate::load::{BusyCluster, Outcomes, Pace, Senders};
use crate::shortages::Shortages;

/// The share of runs that also restore and purge.
const CUSTODIAN_PERCENT: u64 = 40;
const FAULTY_MS: u64 = 25_000;
/// How long a healed cluster may take to finish all writes and serve from every node.
const RECOVERY_MS: u64 = 120_000;

/// What a run that kept every promise got done.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub faults: u64,
    pub writes: u64,
    pub served: u64,
    pub refused: u64,
    /// Of every delivery and its time. Two runs of one seed must agree on it.
    pub trace: Digest,
}

/// The error says which promise was broken, and how to replay the run.
pub fn run(seed: u64) -> Result<Summary, String> {
    run_with(seed, Resources::Ample)
}

/// Likewise, but the nodes also run short of disk, memory, descriptors, maps and room in messages.
pub fn run_with_shortages(seed: u64) -> Result<Summary, String> {
    run_with(seed, Resources::Scarce)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Resources {
    Ample,
    Scarce,
}

fn run_with(seed: u64, resources: Resources) -> Result<Summary, String> {
    let flag = if resources == Resources::Scarce { " --shortages" } else { "" };
    let outcome =
        catch_unwind(|| simulate(seed, resources)).unwrap_or_else(|_| Err("a node panicked".to_owned()));
    outcome.map_err(|why| {
        format!("seed {seed}: {why}\n  replay: cargo run -p tideline-sim -- {seed}{flag} --log info")
    })
}

fn simulate(seed: u64, resources: Resources) -> Result<Summary, String> {
    let mut cluster = Cluster::new(SeededRng::new(&[seed, 0]), resources);
    let mut shortages = (resources == Resources::Scarce).then(|| Shortages::new(SeededRng::new(&[seed, 4])));
    let mut faults = Faults::new(SeededRng::new(&[seed, 1]));
    let mut clients = Clients::new(seed, &cluster);
    let mut rng = SeededRng::new(&[seed, 3]);
    let mut custodian = rng.percent(CUSTODIAN_PERCENT).then(|| Custodian::new(rng, &cluster));
    while cluster.now_ms < FAULTY_MS {
        faults.step(&mut cluster);
        shortages.iter_mut().for_each(|shortages| shortages.step(&mut cluster));
        clients.step(&cluster)?;
        custodian
            .iter_mut()
            .filter(|_| clients.created)
            .try_for_each(|custodian| custodian.step(&cluster))?;
        cluster.step();
    }
    faults.heal(&mut cluster);
    if shortages.is_some() {
        Shortages::heal(&mut cluster);
    }
    clients.wind_down();
    custodian.iter_mut().for_each(Custodian::wind_down);
    loop {
        clients.step(&cluster)?;
        custodian.iter_mut().try_for_each(|custodian| custodian.step(&cluster))?;
        cluster.step();
        let unsettled = cluster.unsettled().or_else(|| clients.unsettled());
        let unsettled = unsettled.or_else(|| shortages.as_ref().and_then(|_| Shortages::unsettled(&cluster)));
        match unsettled.or_else(|| custodian.as_ref()?.unsettled(&cluster)) {
            None => break,
            Some(why) if cluster.now_ms > FAULTY_MS + RECOVERY_MS => {
                return Err(format!("after healing, {why}"));
            }
            Some(_) => {}
        }
    }
    let record = clients.into_record();
    record.check()?;
    Ok(Summary { faults: faults.struck, trace: cluster.network.trace, ..record.summary() })
}
