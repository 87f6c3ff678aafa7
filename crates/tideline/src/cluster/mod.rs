mod membership;
mod setup;
mod status;
pub mod up;

use anyhow::Result;
use tideline_client::Client;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run node processes on this machine until SIGINT or SIGTERM
    Up(up::Arguments),
    /// Write the configurations and certificates for a list of hosts
    Init(setup::Arguments),
    /// Write the configurations and certificates for more hosts
    Add(setup::Arguments),
    /// Move a node's replicas to other nodes, and wait until they have moved
    Drain(membership::Drain),
    /// Take a drained node out of the cluster for good
    Remove(membership::Remove),
    /// Show nodes and shards
    Status(status::Arguments),
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Up(arguments) => up::run(arguments).await,
        Command::Init(arguments) => setup::init(arguments),
        Command::Add(arguments) => setup::add(arguments),
        Command::Drain(arguments) => membership::drain(arguments).await,
        Command::Remove(arguments) => membership::remove(arguments).await,
        Command::Status(arguments) => status::run(arguments).await,
    }
}

#[derive(clap::Args)]
struct Via {
    /// Any node of the cluster
    #[arg(long, env = "TIDELINE_URL", default_value = "http://127.0.0.1:7700")]
    url: String,
}

impl Via {
    fn client(&self) -> Result<Client> {
        Ok(Client::new(&self.url)?)
    }
}
