//! Runs a cluster as child processes on this machine, and can kill, pause and restart them.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};
use serde::{Deserialize, Serialize};
use tideline_client::Client;
use tideline_state::HAS_BEEN_REMOVED;
use tokio::time::{Instant, sleep};

use crate::durable::{ANYONE_READS, replace};
use crate::ports::Reservation;
use crate::{ClusterFolder, Security};

const READY_WITHIN: Duration = Duration::from_secs(120);
/// A node that has not exited this long after SIGTERM is killed.
const STOP_WITHIN: Duration = Duration::from_secs(15);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_LINES_IN_ERRORS: usize = 20;

/// The contents of `cluster.json`, from which other programs learn of a running local cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterListing {
    pub nodes: Vec<LocalNode>,
}

/// A node that runs as a process on this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LocalNode {
    pub name: String,
    pub url: String,
    /// The process id of the node's most recent start.
    pub pid: u32,
    pub data: PathBuf,
    /// The command that starts the node again, at the same address.
    pub command: Vec<PathBuf>,
    pub log: PathBuf,
}

/// The node processes of a cluster on this machine, addressed by their index from 0. Dropping it
/// kills them.
pub struct LocalCluster {
    program: PathBuf,
    flags: Vec<PathBuf>,
    folder: ClusterFolder,
    nodes: Vec<LocalNode>,
    processes: Vec<Process>,
    /// The node to ask to found the cluster, until it has.
    founder: Option<usize>,
}

struct Process {
    /// This is `None` once the process has been reaped, after which its pid may belong to another
    /// process.
    child: Option<Child>,
    client: Client,
    _ports: Reservation,
}

impl LocalCluster {
    /// Starts the cluster in `folder`. It creates one if there is none, and adds nodes until there
    /// are `nodes`. It returns once all are ready and `cluster.json` is written. `program` is the
    /// path of `tideline`.
    pub async fn start(program: &Path, folder: &Path, nodes: usize) -> Result<Self> {
        Self::start_with(program, folder, nodes, Security::Loopback, &[]).await
    }

    /// Like [`Self::start`], with `flags` appended to each node's command. `security` applies only
    /// if the cluster is created by this call. The clients of a secure cluster use its root key.
    pub async fn start_with(
        program: &Path,
        folder: &Path,
        nodes: usize,
        security: Security,
        flags: &[&str],
    ) -> Result<Self> {
        Self::spawn(program, folder, nodes, security, flags)?.once_ready().await
    }

    /// Like [`Self::start_with`], but returns before the nodes are ready.
    pub fn spawn(
        program: &Path,
        folder: &Path,
        nodes: usize,
        security: Security,
        flags: &[&str],
    ) -> Result<Self> {
        raise_open_file_limit();
        let (folder, reservations) = if ClusterFolder::exists(folder) {
            reopen(folder, nodes)?
        } else {
            found(folder, nodes, security, None)?
        };
        Self::launch_all(program, flags, folder, reservations)
    }

    /// Creates a cluster whose first node listens on `port`, or on another port if that one is
    /// taken.
    pub async fn found_on(
        program: &Path,
        flags: &[&str],
        folder: &Path,
        nodes: usize,
        port: u16,
    ) -> Result<Self> {
        let (folder, reservations) = found(folder, nodes, Security::Loopback, Some(port))?;
        Self::launch_all(program, flags, folder, reservations)?.once_ready().await
    }

    fn launch_all(
        program: &Path,
        flags: &[&str],
        folder: ClusterFolder,
        reservations: Vec<Reservation>,
    ) -> Result<Self> {
        let program = std::path::absolute(program)?;
        let flags = flags.iter().map(PathBuf::from).collect();
        let founder = folder.first_seed().filter(|_| folder.is_new());
        let mut cluster = Self { program, flags, folder, founder, nodes: Vec::new(), processes: Vec::new() };
        cluster.withdraw_listing();
        for ports in reservations {
            cluster.launch(ports)?;
        }
        Ok(cluster)
    }

    /// Returns once all nodes are ready and `cluster.json` is written.
    pub async fn once_ready(mut self) -> Result<Self> {
        self.wait_ready().await?;
        self.publish_listing()?;
        Ok(self)
    }

    /// Waits without a time limit until the nodes are ready, and then writes `cluster.json`. Those that have been removed
    /// from the cluster are stopped and left out. Every `interval`, it says what a node is waiting for.
    pub async fn wait_for_members(
        &mut self,
        interval: Duration,
        say: impl Fn(&LocalNode, &str),
    ) -> Result<()> {
        let mut removed = Vec::new();
        while let Some((index, reason)) = self.first_unready(interval, Some(HAS_BEEN_REMOVED)).await? {
            say(&self.nodes[index], &reason);
            if reason.contains(HAS_BEEN_REMOVED) {
                self.kill(index);
                removed.push(index);
            }
        }
        removed.sort_unstable();
        for &index in removed.iter().rev() {
            self.nodes.remove(index);
            self.processes.remove(index);
            self.folder.leave_out(index);
        }
        self.publish_listing()
    }

    pub fn nodes(&self) -> &[LocalNode] {
        &self.nodes
    }

    pub fn client(&self, index: usize) -> Client {
        self.processes[index].client.clone()
    }

    pub fn clients(&self) -> Vec<Client> {
        self.processes.iter().map(|process| process.client.clone()).collect()
    }

    /// Waits until every running node is ready, and has the first seed found a new cluster. It fails at once if one of them exits.
    pub async fn wait_ready(&mut self) -> Result<()> {
        let Some((index, reason)) = self.first_unready(READY_WITHIN, None).await? else { return Ok(()) };
        bail!("{} is not ready: {reason}{}", self.nodes[index].name, self.nodes[index].log_tail())
    }

    /// A running node that is not ready within `patience`, or whose reason has the words `hopeless`, with that reason.
    async fn first_unready(
        &mut self,
        patience: Duration,
        hopeless: Option<&str>,
    ) -> Result<Option<(usize, String)>> {
        let deadline = Instant::now() + patience;
        for index in 0..self.nodes.len() {
            let client = self.client(index).with_timeout(PROBE_TIMEOUT);
            while self.processes[index].child.is_some() {
                let Err(failure) = client.ready().await else { break };
                if let Some((node, status)) = self.reap().pop() {
                    bail!("{} ended with {status}{}", node.name, node.log_tail());
                }
                if self.founder == Some(index) {
                    // If this fails, the next probe gives the reason.
                    client.found_cluster().await.ok();
                }
                let reason = failure.to_string();
                if Instant::now() >= deadline || hopeless.is_some_and(|words| reason.contains(words)) {
                    return Ok(Some((index, reason)));
                }
                sleep(POLL_INTERVAL).await;
            }
        }
        self.founder = None;
        Ok(None)
    }

    /// Starts one more node and waits until all are ready. Returns its index.
    pub async fn add_node(&mut self) -> Result<usize> {
        let ports = Reservation::any()?;
        let index = self.folder.add(&ports.site(self.nodes.len() + 1))?;
        self.launch(ports)?;
        self.wait_ready().await?;
        self.publish_listing()?;
        Ok(index)
    }

    /// Sends SIGKILL to a node, and returns once its process is gone.
    pub fn kill(&mut self, index: usize) {
        self.signal(index, Signal::KILL);
        if let Some(mut child) = self.processes[index].child.take() {
            child.wait().ok();
        }
    }

    /// Sends SIGSTOP to a node, and returns once all its threads have stopped. On a busy machine
    /// some of them keep running for a while.
    pub fn pause(&self, index: usize) {
        self.signal(index, Signal::STOP);
        if let Some(child) = &self.processes[index].child {
            let halted = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::process::waitid(WaitId::Pid(Pid::from_child(child)), halted).ok();
        }
    }

    pub fn resume(&self, index: usize) {
        self.signal(index, Signal::CONT);
    }

    /// Kills the node and empties its data folder, as if its disk were replaced.
    pub fn wipe(&mut self, index: usize) -> Result<()> {
        self.kill(index);
        fs::remove_dir_all(&self.nodes[index].data)?;
        Ok(fs::create_dir(&self.nodes[index].data)?)
    }

    /// Kills the node if it is running, and starts it again. It does not wait for the node to be
    /// ready.
    pub fn restart(&mut self, index: usize) -> Result<()> {
        self.kill(index);
        let node = &mut self.nodes[index];
        let log = fs::File::options().create(true).append(true).open(&node.log)?;
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // If the nodes inherited this variable, it would override each one's own port.
        command.env_remove("TIDELINE_LISTEN");
        let child = command.spawn().with_context(|| format!("can't run {}", node.program().display()))?;
        node.pid = child.id();
        self.processes[index].child = Some(child);
        Ok(())
    }

    /// From its next start on, the node runs `program`. So do nodes that are added later.
    pub fn set_program(&mut self, index: usize, program: &Path) {
        program.clone_into(&mut self.program);
        program.clone_into(&mut self.nodes[index].command[0]);
    }

    /// The nodes that have exited by themselves since the last call.
    pub fn reap(&mut self) -> Vec<(LocalNode, ExitStatus)> {
        let ended = self.nodes.iter().zip(&mut self.processes).filter_map(|(node, process)| {
            let status = process.child.as_mut()?.try_wait().ok()??;
            process.child = None;
            Some((node.clone(), status))
        });
        ended.collect()
    }

    /// Stops all nodes with SIGTERM, and kills any that takes too long.
    pub async fn stop(mut self) {
        for index in 0..self.nodes.len() {
            self.signal(index, Signal::TERM);
            self.resume(index);
        }
        let deadline = Instant::now() + STOP_WITHIN;
        while Instant::now() < deadline && self.processes.iter().any(|process| process.child.is_some()) {
            sleep(POLL_INTERVAL).await;
            self.reap();
        }
    }

    fn launch(&mut self, ports: Reservation) -> Result<()> {
        let index = self.nodes.len();
        let file = &self.folder.nodes()[index];
        let config = self.folder.config_path(index);
        self.processes.push(Process { child: None, client: self.folder.client(index)?, _ports: ports });
        self.nodes.push(LocalNode {
            name: file.node.name.clone(),
            url: file.node.url.clone(),
            pid: 0,
            data: file.data.clone(),
            log: config.with_extension("log"),
            command: [&[self.program.clone(), "node".into(), "--config".into(), config], &self.flags[..]]
                .concat(),
        });
        self.restart(index)
    }

    fn signal(&self, index: usize, signal: Signal) {
        if let Some(child) = &self.processes[index].child {
            // This can fail only if the process has just ended, which is just as good.
            rustix::process::kill_process(Pid::from_child(child), signal).ok();
        }
    }

    fn publish_listing(&self) -> Result<()> {
        let listing = serde_json::to_string_pretty(&ClusterListing { nodes: self.nodes.clone() })?;
        replace(&self.folder.path().join("cluster.json"), &listing, ANYONE_READS)
    }

    /// Removes `cluster.json`. Whoever finds that file assumes that the nodes are ready and that
    /// the pids in it are theirs.
    fn withdraw_listing(&self) {
        fs::remove_file(self.folder.path().join("cluster.json")).ok();
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.withdraw_listing();
        (0..self.nodes.len()).for_each(|index| self.signal(index, Signal::KILL));
        (0..self.nodes.len()).for_each(|index| self.kill(index));
    }
}

impl LocalNode {
    pub fn program(&self) -> &Path {
        &self.command[0]
    }

    /// The last lines of the node's log, each preceded by a line break, for appending to an error
    /// message.
    pub fn log_tail(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let skipped = log.lines().count().saturating_sub(LOG_LINES_IN_ERRORS);
        log.lines().skip(skipped).flat_map(|line| ["\n", line]).collect()
    }
}

fn found(
    path: &Path,
    nodes: usize,
    security: Security,
    mut first_port: Option<u16>,
) -> Result<(ClusterFolder, Vec<Reservation>)> {
    let reservations =
        (0..nodes).map(|_| Reservation::preferring(first_port.take())).collect::<Result<Vec<_>>>()?;
    let sites: Vec<_> = reservations.iter().map(|ports| ports.site(nodes)).collect();
    Ok((ClusterFolder::found(path, &sites, security)?, reservations))
}

fn reopen(path: &Path, nodes: usize) -> Result<(ClusterFolder, Vec<Reservation>)> {
    let mut folder = ClusterFolder::open(path)?;
    let known = folder.nodes().len();
    ensure!(known <= nodes, "the cluster in {} has {known} nodes, not {nodes}", path.display());
    let mut reservations = Vec::new();
    for file in folder.nodes() {
        let ports = Reservation::at(file.listen.parse::<SocketAddr>()?.port());
        let taken =
            || format!("{}'s port, {}, is taken; is it running already?", file.node.name, file.listen);
        reservations.push(ports.with_context(taken)?);
    }
    for _ in known..nodes {
        let ports = Reservation::any()?;
        folder.add(&ports.site(nodes))?;
        reservations.push(ports);
    }
    Ok((folder, reservations))
}

/// Raises the limit on open files as far as is allowed. The usual soft limit of 1,024 is too low
/// for a connection to each of many nodes.
pub fn raise_open_file_limit() {
    let Rlimit { maximum, .. } = rustix::process::getrlimit(Resource::Nofile);
    rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).ok();
}
