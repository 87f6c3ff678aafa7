//! Keeps the process alive when it touches a mapped page that the device can't give.
//!
//! Only cached pages are touched, but the kernel may evict one just after it was asked. If that page is then unreadable,
//! or its file has been cut, the touch raises SIGBUS. The handler replaces the whole map with zeros and marks it as
//! failed. A copy from it is then an error, and borrowed bytes fail their checksum as after any other damage.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::sync::atomic::{AtomicBool, Ordering, fence};
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError};

use rustix::mm::{MapFlags, ProtFlags, mmap_anonymous};

/// The guarded maps by their addresses. The handler may take this lock, since nobody touches a map while holding it.
static MAPS: Mutex<BTreeMap<usize, Guarded>> = Mutex::new(BTreeMap::new());
static HANDLER: Once = Once::new();

struct Guarded {
    length: usize,
    has_failed: Arc<AtomicBool>,
}

/// Catches the faults in one map. It must be dropped before the map is.
pub(super) struct FaultGuard {
    start: usize,
    has_failed: Arc<AtomicBool>,
}

impl FaultGuard {
    /// `map` must be a whole, read-only map of a file.
    pub fn new(map: &[u8]) -> Self {
        HANDLER.call_once(install_handler);
        let (start, has_failed) = (map.as_ptr().expose_provenance(), Arc::<AtomicBool>::default());
        maps().insert(start, Guarded { length: map.len(), has_failed: has_failed.clone() });
        Self { start, has_failed }
    }

    /// If this is false, all that the thread has read from the map so far came from the file.
    #[inline]
    pub fn has_failed(&self) -> bool {
        fence(Ordering::Acquire);
        self.has_failed.load(Ordering::Relaxed)
    }
}

impl Drop for FaultGuard {
    fn drop(&mut self) {
        maps().remove(&self.start);
    }
}

fn maps() -> MutexGuard<'static, BTreeMap<usize, Guarded>> {
    MAPS.lock().unwrap_or_else(PoisonError::into_inner)
}

#[allow(unsafe_code)]
fn install_handler() {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` asks for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = on_fault as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut());
    }
}

#[allow(unsafe_code)]
extern "C" fn on_fault(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. Its code is positive for a fault, and not for a signal that was sent.
    let address = unsafe { ((*info).si_code > 0).then(|| (*info).si_addr().addr()) };
    if !address.is_some_and(blank_map_at) {
        // SAFETY: both calls are allowed in a handler. They end the process as if there had been none.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// Returns whether the address is in a guarded map, and can be read now.
#[allow(unsafe_code)]
fn blank_map_at(address: usize) -> bool {
    let maps = maps();
    let found = maps.range(..=address).next_back().filter(|&(start, map)| address - start < map.length);
    let Some((&start, map)) = found else { return false };
    map.has_failed.store(true, Ordering::SeqCst);
    let start = std::ptr::with_exposed_provenance_mut(start);
    // SAFETY: the range is one map, and the lock keeps its owner from unmapping it. Its readers allow for changing bytes.
    unsafe { mmap_anonymous(start, map.length, ProtFlags::READ, MapFlags::PRIVATE | MapFlags::FIXED) }.is_ok()
}
