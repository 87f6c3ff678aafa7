//! Gets a backup's runs from the cluster into the archive, by the nodes or through the command.

use std::sync::OnceLock;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use tideline_client::{Failover, Failure};
use tideline_model::Snapshot;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::copy::RunWriter;
use crate::draft::DraftKey;
use crate::plan::{ask, ask_with_retries};
use crate::wire::{CopiedRun, JOB_LEASE, Message, PageEnd, PageRequest, Plan, RunReply, RunRequest, Stretch};

/// After so many failures of the nodes, a run goes through the command.
const ATTEMPTS_BY_NODES: usize = 6;
/// The time that a request which renews a lease may still be on its way.
const LEASE_SLACK: Duration = Duration::from_secs(2);

pub struct Copier<'a> {
    pub nodes: &'a Failover,
    pub writer: RunWriter<'a>,
    pub plan: &'a Plan,
    pub draft_key: DraftKey,
    pub failure_of_nodes: OnceLock<String>,
    /// Limits the runs that pass through the command.
    own_streams: &'a Semaphore,
    /// By then the nodes have stopped every job that nobody waits for.
    strays_end_at: Mutex<Instant>,
}

impl<'a> Copier<'a> {
    pub fn new(
        nodes: &'a Failover,
        writer: RunWriter<'a>,
        plan: &'a Plan,
        draft_key: DraftKey,
        own_streams: &'a Semaphore,
    ) -> Self {
        let strays_end_at = Mutex::new(Instant::now());
        Self { nodes, writer, plan, draft_key, failure_of_nodes: OnceLock::new(), own_streams, strays_end_at }
    }

    pub fn first_page(&self, stretch: Stretch, sealed: Snapshot) -> PageRequest {
        PageRequest { history: self.plan.history.clone(), sealed, stretch, after_id: None }
    }

    pub async fn page(&self, request: PageRequest) -> Result<Message<PageEnd>> {
        let reply = ask_with_retries(self.nodes, self.writer.collection, "page", &request).await?;
        Message::decode(&reply.into(), |_| 2)
    }

    pub async fn first_run(&self, gap: Stretch, sealed: Snapshot) -> Result<CopiedRun> {
        if self.plan.nodes > 0 {
            let request = RunRequest {
                first_page: self.first_page(gap, sealed),
                location: self.writer.archive.address()?,
                draft: self.draft_key.file_name(),
                recipients: self.writer.recipients.clone(),
                recipients_of_heads: self.writer.recipients_of_heads.clone(),
                job: None,
            };
            let send = |_| self.run_by_node(request.clone());
            match tideline_client::retry(send, |failures, _| failures < ATTEMPTS_BY_NODES).await {
                Ok(copied) => return Ok(copied),
                Err(failure) => _ = self.failure_of_nodes.set(failure.to_string()),
            }
        }
        let _stream = self.own_streams.acquire().await?;
        self.writer.copy(self.first_page(gap, sealed), |request| self.page(request)).await
    }

    /// Starts a job, and asks after it until it has ended.
    async fn run_by_node(&self, mut request: RunRequest) -> tideline_client::Result<CopiedRun> {
        let decode = |reply: Vec<u8>| {
            serde_json::from_slice(&reply).map_err(|error| Failure::NoAnswer(error.to_string()))
        };
        loop {
            let reply = self
                .nodes
                .ask_one(|node| ask(node, self.writer.collection, "run", &request))
                .await
                .and_then(decode);
            match reply.inspect_err(|_| self.note_strays())? {
                RunReply::Copied(copied) => return Ok(*copied),
                RunReply::Unfinished(job) => request.job = Some(job),
            }
        }
    }

    /// Notes that nodes may now be writing runs that nobody waits for.
    pub fn note_strays(&self) {
        if self.plan.nodes > 0 {
            *self.strays_end_at.lock() = Instant::now() + JOB_LEASE + LEASE_SLACK;
        }
    }

    /// Waits until those have stopped, so that no file appears after the archive has been cleared.
    pub async fn outlast_strays(&self) {
        let end = *self.strays_end_at.lock();
        sleep_until(end).await;
    }
}
