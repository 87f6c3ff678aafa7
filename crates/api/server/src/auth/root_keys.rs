//! Decides which root and monitor keys a node accepts.
//!
//! The log has their hashes, and each node keeps a copy among its marks, for when there is no quorum. The marks also
//! record what the configuration said. So a node can tell a hash that an operator has changed, which replaces the key in
//! the whole cluster, from one that came with an old configuration, which counts for nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tideline_model::{Digest, Error, ErrorCode, Result, Version};
use tideline_node::Node;
use tideline_state::{COPIED_KEYS_MARK, ClusterState, Command, ConfiguredKey, Succession, SuccessionStep};
use tideline_transport::{decode, encode};

const MARK: &str = "root-keys";
const ASK_WITHIN: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_millis(200);

/// What the marks record of one key.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    /// The configuration's hash, as of the last change that the log has taken.
    configured: Option<Digest>,
    succession: Succession,
}

type Records = BTreeMap<ConfiguredKey, Record>;

pub struct RootKeys {
    configured: BTreeMap<ConfiguredKey, Digest>,
    records: Mutex<Records>,
    is_saved: AtomicBool,
    has_read_log: AtomicBool,
    /// The configured hashes that the other nodes have vouched for.
    vouched_for: Mutex<Vec<Digest>>,
    /// The hashes that another node has called replaced. They stay refused when it no longer answers.
    heard_replaced: Mutex<BTreeSet<Digest>>,
    /// What the other nodes have said while this one could not read the log.
    heard: Mutex<BTreeMap<ConfiguredKey, Succession>>,
    /// The hashes that `cluster add` has copied from a folder, which may have been out of date.
    copied: Vec<Digest>,
}

impl RootKeys {
    pub async fn load(node: &Node, root: Option<Digest>, monitor: Option<Digest>) -> Self {
        let both = [(ConfiguredKey::Root, root), (ConfiguredKey::Monitor, monitor)];
        let disk = node.bootstrap_disk.clone();
        let read = move || [MARK, COPIED_KEYS_MARK].map(|name| disk.read(name).ok().flatten());
        let [file, copied] = node.env.blocking(read).await;
        let saved: Option<Records> = file.and_then(|it| decode(&it));
        let unchanged = both.map(|(key, configured)| (key, Record { configured, ..Record::default() }));
        let keys = Self {
            configured: both.into_iter().filter_map(|(key, hash)| Some((key, hash?))).collect(),
            is_saved: saved.is_some().into(),
            records: Mutex::new(saved.unwrap_or_else(|| unchanged.into())),
            has_read_log: false.into(),
            vouched_for: Mutex::default(),
            heard_replaced: Mutex::default(),
            heard: Mutex::default(),
            copied: String::from_utf8_lossy(&copied.unwrap_or_default())
                .lines()
                .flat_map(str::parse)
                .collect(),
        };
        keys.publish(node, &node.log.cluster_state());
        keys
    }

    pub(super) fn has_root_key(&self) -> bool {
        self.configured.contains_key(&ConfiguredKey::Root)
    }

    /// Until then a key may have been replaced while this node was down.
    pub(super) fn has_read_log(&self) -> bool {
        self.has_read_log.load(Ordering::Acquire)
    }

    /// Which key has this hash, as far as this node knows.
    pub(super) async fn find(&self, node: &Node, hash: Digest) -> Result<Option<ConfiguredKey>> {
        let cluster_state = node.log.cluster_state();
        for (&key, &configured) in &self.configured {
            let current = self.succession(key, &cluster_state).current();
            if current.unwrap_or(configured) != hash {
                continue;
            }
            if Box::pin(node.log.has_missed_replacement(hash, ASK_WITHIN)).await {
                self.heard_replaced.lock().insert(hash);
            }
            if self.heard_replaced.lock().contains(&hash) {
                return Err(Error::new(ErrorCode::Unauthorized, "this key has been replaced"));
            }
            if current.is_none() {
                Box::pin(self.ask_others(node, hash)).await?;
            }
            return Ok(Some(key));
        }
        Ok(None)
    }

    /// Whether a hash that [`Self::find`] has taken for this key's is no longer that.
    pub(super) fn is_replaced(&self, key: ConfiguredKey, hash: Digest, cluster_state: &ClusterState) -> bool {
        self.succession(key, cluster_state).current().is_some_and(|current| current != hash)
    }

    /// The log's succession, with what only this node knows.
    fn succession(&self, key: ConfiguredKey, cluster_state: &ClusterState) -> Succession {
        let (mut succession, records) = (cluster_state.succession(key), self.records.lock());
        records.get(&key).inspect(|record| succession.merge(&record.succession));
        self.heard.lock().get(&key).inspect(|heard| succession.merge(heard));
        let (before, configured) = (records.get(&key).and_then(|it| it.configured), self.configured[&key]);
        if before != Some(configured) {
            // The log may have no hash yet. If it takes the old one first, the new one must still be its successor.
            if let Some(before) = before.filter(|_| succession.current().is_none()) {
                succession.replace_by(before);
            }
            succession.replace_by(configured);
        }
        succession
    }

    /// A node that knows of no hash but its own may be new, or its cluster may be. So only a denial counts, unless the node
    /// was added to a cluster that had run.
    async fn ask_others(&self, node: &Node, hash: Digest) -> Result<()> {
        if self.vouched_for.lock().contains(&hash) {
            return Ok(());
        }
        match node.log.others_use_key(hash, ASK_WITHIN).await {
            Some(true) => self.vouched_for.lock().push(hash),
            Some(false) => {
                return Err(Error::new(ErrorCode::Unauthorized, "the other nodes don't use this key"));
            }
            None if self.copied.contains(&hash) => {
                let message = format!(
                    "`cluster add` copied this key to this node, but no other node answers to confirm it: only if it was \
                     never replaced, delete marks/{COPIED_KEYS_MARK} and restart"
                );
                return Err(Error::new(ErrorCode::NoQuorum, message));
            }
            None => {}
        }
        Ok(())
    }

    fn publish(&self, node: &Node, cluster_state: &ClusterState) {
        let successions = BTreeMap::from_iter(
            self.configured.keys().map(|&key| (key, self.succession(key, cluster_state))),
        );
        let valid = |(key, &own): (_, &Digest)| successions[key].current().unwrap_or(own);
        node.log.set_configured_keys(self.configured.iter().map(valid).collect(), successions);
    }

    /// Keeps the log and the marks in step with each other.
    pub async fn keep_up(&self, node: &Node) -> ! {
        if self.configured.is_empty() {
            std::future::pending::<()>().await;
        }
        tokio::join!(self.listen_to_others(node), self.follow_log(node)).1
    }

    /// A machine that was set up anew, or was down, must know the valid key to be forced.
    async fn listen_to_others(&self, node: &Node) {
        loop {
            tokio::time::sleep(ASK_WITHIN).await;
            if self.has_read_log() {
                return;
            }
            for (key, theirs) in node.log.successions_elsewhere(ASK_WITHIN).await.into_iter().flatten() {
                // That a node has a hash and knows of no other is no news, since it may be as old as this one.
                if !theirs.replaced().is_empty() {
                    self.heard.lock().entry(key).or_default().merge(&theirs);
                }
            }
            self.publish(node, &node.log.cluster_state());
        }
    }

    async fn follow_log(&self, node: &Node) -> ! {
        let mut changes = node.log.changes();
        loop {
            let seen = changes.borrow_and_update().clone();
            let (saved, told) = (self.save(node, &seen).await, self.tell_log(node).await);
            if saved.and(told).is_err() {
                tokio::time::sleep(RETRY_AFTER).await;
                continue;
            }
            let (keys, version) = (seen.keys_and_grants(), seen.version());
            drop(seen);
            _ = changes
                .wait_for(|it| it.version() != version || !it.keys_and_grants().are_same_as(&keys))
                .await;
        }
    }

    async fn tell_log(&self, node: &Node) -> Result<()> {
        if !self.has_read_log() {
            node.log.read_index().await?;
            self.has_read_log.store(true, Ordering::Release);
        }
        let (cluster_state, me) = (node.log.cluster_state(), node.log.router().network().me());
        if cluster_state.version() < Version::V7 || cluster_state.has_removed(me) {
            return Ok(());
        }
        let step = |(&key, &hash): (&ConfiguredKey, &Digest)| {
            let known = self.succession(key, &cluster_state);
            let step = match known.current() {
                None if cluster_state.offer_of(key, me) != Some(hash) => SuccessionStep::Offer(me, hash),
                Some(_) if known != cluster_state.succession(key) => SuccessionStep::Merge(known),
                _ => return None,
            };
            Some(Command::Succession(key, step))
        };
        let commands = Vec::from_iter(self.configured.iter().filter_map(step));
        if commands.is_empty() { Ok(()) } else { node.log.commit_all(commands).await.map(drop) }
    }

    async fn save(&self, node: &Node, cluster_state: &ClusterState) -> Result<()> {
        self.publish(node, cluster_state);
        let old = self.records.lock().clone();
        let mut new = old.clone();
        for (&key, &hash) in &self.configured {
            let (record, mut succession) = (new.entry(key).or_default(), cluster_state.succession(key));
            if succession.has_had(hash) {
                record.configured = Some(hash);
            }
            succession.merge(&record.succession);
            if succession != record.succession && self.succession(key, cluster_state).current() != Some(hash)
            {
                tracing::warn!(?key, "the cluster's key is not the one in this node's configuration");
            }
            record.succession = succession;
        }
        if new == old && self.is_saved.load(Ordering::Relaxed) {
            return Ok(());
        }
        let (disk, bytes) = (node.bootstrap_disk.clone(), encode(&new));
        *self.records.lock() = new;
        let saved = node.env.blocking(move || disk.replace(MARK, &bytes)).await;
        self.is_saved.store(saved.is_ok(), Ordering::Relaxed);
        saved
            .map_err(|it| Error::disk(MARK, &it))
            .inspect_err(|it| node.env.failures.report("mark_api_keys", it))
    }
}
