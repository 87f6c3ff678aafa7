use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tideline_model::{Error, ErrorCode, Result};

/// What a request costs beside its bytes, so that the number of small ones is bounded too.
const OVERHEAD_BYTES: u64 = 64 << 10;

/// Bounds the bytes of the requests in progress. A request that is alone always fits.
pub(crate) struct Budget {
    limit_bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

/// Returns its bytes when dropped.
pub(crate) struct Loan {
    bytes: u64,
    used_bytes: Arc<AtomicU64>,
}

impl Budget {
    pub fn new(limit_bytes: u64) -> Self {
        Self { limit_bytes, used_bytes: Arc::default() }
    }

    /// Fails with `overloaded`.
    pub fn lend(&self, bytes: u64) -> Result<Loan> {
        let bytes = bytes + OVERHEAD_BYTES;
        let before = self.used_bytes.fetch_add(bytes, Relaxed);
        let loan = Loan { bytes, used_bytes: self.used_bytes.clone() };
        if before > 0 && before + bytes > self.limit_bytes {
            return Err(Error::new(ErrorCode::Overloaded, "too many writes are in progress"));
        }
        Ok(loan)
    }
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.bytes, Relaxed);
    }
}
