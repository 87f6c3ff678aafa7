//! A whole cluster state in the form in which it is sent to a node that is far behind.

use bytes::Bytes;
use tideline_model::{Digest, Lineage, Snapshot};
use tideline_runtime::{Charge, Env};
use tideline_state::ClusterState;
use tideline_transport::{decode, encode};
use tokio::time::Instant;

use crate::tail::LogTail;

/// The fastest level is enough, since most of the bytes are repeated field names and digests.
const ZSTD_LEVEL: i32 = 1;

/// A cluster state and its lineage, encoded and compressed.
pub struct StateExport {
    pub position: Snapshot,
    /// The hash of `bytes`. A receiver names the export by it, and checks the download against it.
    pub digest: Digest,
    pub bytes: Bytes,
    /// When a node last asked for a piece of it.
    pub used_at: Instant,
    _memory: Charge,
}

impl StateExport {
    /// Exports the newest cluster state of `tail`.
    pub async fn new(env: &Env, tail: &LogTail) -> Self {
        let (lineage, cluster_state) = tail.whole();
        let position = cluster_state.position();
        let compress = move || {
            let encoded = encode(&(lineage, cluster_state));
            let bytes = zstd::bulk::compress(&encoded, ZSTD_LEVEL).expect("zstd takes any bytes");
            (Digest::of(&bytes), Bytes::from(bytes))
        };
        let (digest, bytes) = env.blocking(compress).await;
        let _memory = env.memory.charge(bytes.len() as u64);
        Self { position, digest, bytes, used_at: Instant::now(), _memory }
    }

    /// Decodes the bytes of another node's export. Returns `None` if they are damaged.
    pub fn decode(bytes: &[u8], digest: Digest) -> Option<(Lineage, ClusterState)> {
        if Digest::of(bytes) != digest {
            return None;
        }
        decode(&zstd::decode_all(bytes).ok()?)
    }
}
