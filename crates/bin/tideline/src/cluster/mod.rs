mod membership;
mod setup;
pub mod status;
pub mod up;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run node processes on this machine until SIGINT or SIGTERM
    Up(up::Arguments),
    /// Write the configurations and certificates for a list of hosts
    Init(setup::Init),
    /// Write the configurations and certificates for more hosts
    Add(setup::Arguments),
    /// Move a node's replicas to other nodes, and wait until they have moved
    Drain(membership::Drain),
    /// Take a drained node out of the cluster for good
    Remove(membership::Remove),
    /// Let a voter go on although too many others lost their logs. It may lose acknowledged writes
    ForceRecovery(membership::ForceRecovery),
    /// The same as `tideline status`
    Status(status::Arguments),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments).await,
        Command::Init(arguments) => setup::init(arguments),
        Command::Add(arguments) => setup::add(arguments),
        Command::Drain(arguments) => membership::drain(arguments).await,
        Command::Remove(arguments) => membership::remove(arguments).await,
        Command::ForceRecovery(arguments) => membership::force_recovery(arguments).await,
        Command::Status(arguments) => status::run(arguments).await,
    }
}
