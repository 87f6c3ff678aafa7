//! Rotates the queries of searches that arrive together, one basis after another.
//!
//! A basis is over half a megabyte, each shard has its own, and a sweep leaves none in any cache. So a lone rotation waits
//! for memory, and takes three times as long as one that follows another by the same basis.

use std::sync::Arc;
use std::time::Duration;

use crate::job::Job;

/// On a crowded node a search waits so long for others. It will wait far longer for its pass.
pub const GATHERING_TIME: Duration = Duration::from_millis(10);
/// So many make a short turn.
pub const MAX_GATHERED: usize = 16;

/// A job whose segments can't be read is left to find that out in its own turn.
pub fn rotate_together(jobs: &[Arc<Job>]) {
    let mut rotations = Vec::new();
    for job in jobs {
        let Ok(segments) = job.shards.segments() else { continue };
        let codes = segments.iter().filter_map(|segment| segment.codes());
        rotations.extend(codes.filter_map(|codes| Some((Arc::as_ptr(codes.basis()?), codes, job))));
    }
    rotations.sort_by_key(|&(basis, ..)| basis);
    for (_, codes, job) in rotations {
        codes.rotate(job.settings.isa, job.vector(), &job.rotated);
    }
}
