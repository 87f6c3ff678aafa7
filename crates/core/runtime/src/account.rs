//! Counts bytes that are in use, such as memory or reserved disk space, and releases them automatically.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The sum of all [`Charge`]s that were made to it and still exist. Clones share the sum.
#[derive(Clone, Debug, Default)]
pub struct ByteAccount(Arc<AtomicU64>);

/// A number of bytes that count in their account until this is dropped.
#[derive(Debug)]
#[must_use]
pub struct Charge {
    account: ByteAccount,
    bytes: u64,
    /// The same bytes in a narrower account.
    share: Option<Box<Charge>>,
}

impl ByteAccount {
    pub fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }

    /// Adds `bytes` to the account, however much it holds already.
    pub fn charge(&self, bytes: u64) -> Charge {
        self.0.fetch_add(bytes, Relaxed);
        Charge { account: self.clone(), bytes, share: None }
    }

    /// Adds `bytes` to the account, or returns `None` if the sum would then exceed `limit_bytes`.
    pub fn charge_within(&self, bytes: u64, limit_bytes: u64) -> Option<Charge> {
        self.charge_if(bytes, |sum| sum.checked_add(bytes).is_some_and(|sum| sum <= limit_bytes))
    }

    /// Adds `bytes` to the account if `has_room` accepts its current sum. The test and the addition are one atomic
    /// step.
    pub fn charge_if(&self, bytes: u64, has_room: impl Fn(u64) -> bool) -> Option<Charge> {
        self.0.fetch_update(Relaxed, Relaxed, |sum| has_room(sum).then(|| sum + bytes)).ok()?;
        Some(Charge { account: self.clone(), bytes, share: None })
    }
}

impl Charge {
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Changes the size of the charge. No limit applies, because this only records what is already in use.
    pub fn resize(&mut self, bytes: u64) {
        self.account.0.fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
        self.bytes = bytes;
        self.share.iter_mut().for_each(|share| share.resize(share.bytes.min(bytes)));
    }

    /// Ties a charge to another account to this one, so that it shrinks and ends with it.
    pub(crate) fn with_share(mut self, share: Charge) -> Self {
        self.share = Some(Box::new(share));
        self
    }

    /// Takes over the bytes of `other`, which must be a charge to the same account, for the same purpose if both have one.
    pub fn merge(&mut self, mut other: Charge) {
        debug_assert!(Arc::ptr_eq(&self.account.0, &other.account.0));
        self.bytes += std::mem::take(&mut other.bytes);
        match (&mut self.share, other.share.take()) {
            (Some(own), Some(others)) => own.merge(*others),
            (own @ None, others) => *own = others,
            (Some(_), None) => {}
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}
