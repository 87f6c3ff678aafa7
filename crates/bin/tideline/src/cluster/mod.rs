//! `tideline cluster`, the commands that set up, run and change a cluster.

mod confirm;
mod membership;
mod outages;
mod setup;
pub mod split;
pub mod status;
pub mod up;
mod usage;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a cluster's nodes on this machine, until SIGINT or SIGTERM
    Up(up::Arguments),
    /// Write the configurations and certificates of a new cluster, for a list of hosts
    Init(setup::Init),
    /// Found a new cluster, once its nodes are running
    Found(membership::Found),
    /// Write the configurations and certificates for more hosts of an existing cluster
    Add(setup::Arguments),
    /// Move a node's replicas to other nodes, and wait until they have moved
    Drain(membership::Drain),
    /// Remove a drained node from the cluster permanently
    Remove(membership::Remove),
    /// Keep replicas where they are for a while, during work on machines that will come back
    PauseRepairs(outages::PauseRepairs),
    /// End a pause of repairs early
    ResumeRepairs(outages::ResumeRepairs),
    /// After a power cut, let the whole cluster go on without the nodes that are absent. No data is
    /// given up, unless machines were put back from copies
    GoOnWithout(outages::GoOnWithout),
    /// Let a voter continue although too many others have lost their logs. Acknowledged writes may
    /// be lost
    ForceRecovery(membership::ForceRecovery),
    /// After a forced recovery, say that the lost holds, or the lost revocations and purges, have been made again
    Confirm(confirm::Arguments),
    /// The same as `tideline status`
    Status(status::Arguments),
    /// Show each node's traffic, latency, memory and disk, and the size of each collection
    Usage(usage::Arguments),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments).await,
        Command::Init(arguments) => setup::init(arguments),
        Command::Found(arguments) => membership::found(arguments).await,
        Command::Add(arguments) => setup::add(arguments),
        Command::Drain(arguments) => membership::drain(arguments).await,
        Command::Remove(arguments) => membership::remove(arguments).await,
        Command::PauseRepairs(arguments) => outages::pause_repairs(arguments).await,
        Command::ResumeRepairs(arguments) => outages::resume_repairs(arguments).await,
        Command::GoOnWithout(arguments) => outages::go_on_without(arguments).await,
        Command::ForceRecovery(arguments) => membership::force_recovery(arguments).await,
        Command::Confirm(arguments) => confirm::run(arguments).await,
        Command::Status(arguments) => status::run(arguments).await,
        Command::Usage(arguments) => usage::run(arguments).await,
    }
}
