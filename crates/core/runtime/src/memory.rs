//! Keeps account of a node's memory, so that the node refuses work before the kernel has to kill it.
//!
//! Everything large is charged to the account before it is allocated: the bodies of requests, writes that are
//! being indexed, merges, and what each replica keeps on the heap. Those charges are estimates, and many
//! small things are not charged at all. So a real node also measures its process, and counts whatever the
//! charges don't explain.

use std::fmt::Display;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tideline_model::{Error, ErrorCode, Result, Room};
use tideline_scheduler::{RequestContext, RequestMemory};

use crate::pools::LEAST_FOR_SEARCHES;
use crate::{ByteAccount, Charge, Maps, Purpose};

const MEASURE_INTERVAL: Duration = Duration::from_millis(200);
const MIB: u64 = 1 << 20;
/// A search that needs no more than a twentieth of the limit, or this, has it whatever the process uses.
const SMALL_SEARCH_BYTES: u64 = 2 * MIB;
/// A search is large while it holds more than this part of the limit, as its coordinator or for its shards.
const LARGE_SEARCH_DIVISOR: u64 = 32;
/// So many may go as far as any search, which is enough for both ends of one.
const FEW_LARGE_SEARCHES: u64 = 2;
/// Clients must leave this much and an eighth of the limit, for strangers and for all else that is not charged.
const KEPT_FROM_CLIENTS: u64 = 28 * MIB;
/// However full a node is, each budget for clients may fill a 64th of its limit, and at least this.
const LEAST_FOR_A_BUDGET: u64 = 2 * MIB;
/// Once the process itself is within a 32nd of its limit, a budget gets only this, which is enough for small requests.
const LAST_FOR_A_BUDGET: u64 = MIB / 4;
/// A node counts as empty while all but one request hold no more than this part of the limit, and none for a search.
const EMPTY_DIVISOR: u64 = 16;
/// One end of a search may hold five eighths of the limit, or this if it is more.
const LEAST_FOR_ONE_END: u64 = 96 * MIB;

/// A node's memory limit and its current use. Clones share one account, and the default has no limit.
#[derive(Clone, Debug)]
pub struct Memory {
    charged: ByteAccount,
    /// The parts of `charged` that have been reserved for each purpose.
    reserved: Arc<[ByteAccount; Purpose::ALL.len()]>,
    /// It counts large searches, each as one byte.
    large_searches: ByteAccount,
    /// What the connections, requests and answers of clients may come to hold. It is no part of `charged`,
    /// since idle clients would then get writes refused for memory that they don't use.
    clients: ByteAccount,
    limit_bytes: Arc<AtomicU64>,
    /// How much more memory the process used than was charged, when it was last measured.
    uncharged_bytes: Arc<AtomicU64>,
    /// The part of `charged` that [`Self::on_shortage`] would get back.
    lent_bytes: Arc<AtomicU64>,
    has_cached: Arc<AtomicBool>,
    process: Arc<OnceLock<Process>>,
    reclaim: Arc<OnceLock<Reclaim>>,
}

/// See [`Memory::on_shortage`].
struct Reclaim(Box<dyn Fn(Option<u64>) -> bool + Send + Sync>);

impl std::fmt::Debug for Reclaim {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Reclaim")
    }
}

/// The process that a real node has to itself.
#[derive(Debug)]
struct Process {
    /// The file stays open, so that measuring goes on when the process has no descriptor to spare.
    statm: File,
    /// Makes the allocator return what has been freed, which it otherwise keeps for a while.
    release_free_pages: fn(),
}

impl Default for Memory {
    fn default() -> Self {
        Self::new(u64::MAX)
    }
}

impl Memory {
    pub fn new(limit_bytes: u64) -> Self {
        let limit_bytes = Arc::new(AtomicU64::new(limit_bytes));
        Self {
            charged: ByteAccount::default(),
            reserved: Arc::default(),
            large_searches: ByteAccount::default(),
            clients: ByteAccount::default(),
            limit_bytes,
            uncharged_bytes: Arc::default(),
            lent_bytes: Arc::default(),
            has_cached: Arc::default(),
            process: Arc::default(),
            reclaim: Arc::default(),
        }
    }

    pub fn limit_bytes(&self) -> u64 {
        self.limit_bytes.load(Relaxed)
    }

    pub fn set_limit(&self, bytes: u64) {
        self.limit_bytes.store(bytes, Relaxed);
    }

    pub fn used_bytes(&self) -> u64 {
        self.charged.bytes() + self.uncharged_bytes.load(Relaxed)
    }

    /// What is in use, less what is merely lent to caches.
    pub fn needed_bytes(&self) -> u64 {
        self.used_bytes().saturating_sub(self.lent_bytes.load(Relaxed))
    }

    pub fn set_lent(&self, bytes: u64) {
        self.lent_bytes.store(bytes, Relaxed);
    }

    /// Charges memory without checking the limit. This is for memory that is already in use, or that the node
    /// can't do without.
    pub fn charge(&self, bytes: u64) -> Charge {
        self.charged.charge(bytes)
    }

    pub fn reserved_bytes(&self, purpose: Purpose) -> u64 {
        self.reserved[purpose as usize].bytes()
    }

    /// Charges memory if it fits in the pool for `purpose` or below its ceiling, and otherwise fails with
    /// `memory_full`.
    pub fn reserve(&self, bytes: u64, purpose: Purpose) -> Result<Charge> {
        let maps = Maps::now();
        if purpose == Purpose::Growth && maps.are_scarce() {
            return Err(full(format_args!(
                "{} files are mapped, which is near vm.max_map_count",
                maps.in_use
            )));
        }
        let limit_bytes = self.limit_bytes();
        // The process decides too, since the charges for countless small rows can be a tenth too high.
        let is_within_limit =
            |_: &Charge| self.used_bytes() <= limit_bytes || self.process_has_room_for(bytes);
        if let Some(charge) = self.take_from_pool(bytes, purpose).filter(is_within_limit) {
            return Ok(charge);
        }
        self.reserve_below(bytes, purpose, purpose.ceiling_bytes(limit_bytes))
    }

    /// Reserves for a file that a search of an old snapshot reads in. It counts as maintenance, since it stays.
    /// But unlike a merge it can't wait, so it may take the node as far as a large search may.
    pub fn reserve_for_history(&self, bytes: u64) -> Result<Charge> {
        self.reserve_below(bytes, Purpose::Maintenance, self.limit_bytes() / 20 * 19)
    }

    /// Reserves for opening the copy of a shard. A full node must be able to get its replicas back, so this may fill it.
    pub fn reserve_for_copy(&self, bytes: u64) -> Result<Charge> {
        self.reserve_below(bytes, Purpose::Maintenance, self.limit_bytes())
    }

    fn reserve_below(&self, bytes: u64, purpose: Purpose, allowed_bytes: u64) -> Result<Charge> {
        let limit_bytes = self.limit_bytes();
        self.borrow(bytes, purpose, allowed_bytes).ok_or_else(|| {
            let [wanted, used, allowed, limit] =
                [bytes, self.used_bytes(), allowed_bytes, limit_bytes].map(|bytes| bytes.div_ceil(MIB));
            full(format_args!(
                "{wanted} MiB of memory are needed and {used} are in use, \
                 but this may take only {allowed} of the node's limit of {limit}"
            ))
        })
    }

    fn take_from_pool(&self, bytes: u64, purpose: Purpose) -> Option<Charge> {
        let pool_bytes = Some(purpose.pool_bytes(self.limit_bytes())).filter(|&bytes| bytes > 0)?;
        let share = self.reserved[purpose as usize].charge_within(bytes, pool_bytes)?;
        Some(self.charge(bytes).with_share(share))
    }

    /// Registers who frees memory that is merely lent to caches. It is called before any reservation is refused,
    /// must give up its charges at once, and returns whether it had any.
    ///
    /// Work that may displace what searches use also says how many bytes may be in use if it is to fit.
    pub fn on_shortage(&self, reclaim: impl Fn(Option<u64>) -> bool + Send + Sync + 'static) {
        _ = self.reclaim.set(Reclaim(Box::new(reclaim)));
    }

    fn reclaim(&self, fitting_bytes: Option<u64>) -> bool {
        self.set_lent(0);
        self.reclaim.get().is_some_and(|reclaim| reclaim.0(fitting_bytes))
    }

    fn borrow(&self, bytes: u64, purpose: Purpose, ceiling_bytes: u64) -> Option<Charge> {
        let try_now = || {
            self.charged
                .charge_within(bytes, ceiling_bytes.saturating_sub(self.uncharged_bytes.load(Relaxed)))
        };
        let displaces_searches = !matches!(purpose, Purpose::Search | Purpose::Report);
        let fitting_bytes = ceiling_bytes.checked_sub(bytes).filter(|_| displaces_searches);
        let charge = try_now().or_else(|| self.reclaim(fitting_bytes).then(try_now)?)?;
        Some(charge.with_share(self.reserved[purpose as usize].charge(bytes)))
    }

    /// Reserves for one of the budgets for clients, which has `held_bytes` already. They share what the node
    /// has left. One that holds little is refused only if the process is at its limit, so that neither documents nor
    /// the others lock it.
    pub fn reserve_for_clients(&self, bytes: u64, held_bytes: u64) -> Option<Charge> {
        if held_bytes <= self.least_for_a_budget() {
            let is_last_share = held_bytes == 0 || held_bytes + bytes <= LAST_FOR_A_BUDGET;
            return (is_last_share || !self.would_reach_limit(bytes)).then(|| self.clients.charge(bytes));
        }
        if self.used_bytes() + bytes > self.limit_bytes() / 20 * 19 {
            return None;
        }
        self.clients.charge_within(bytes, self.room_for_clients())
    }

    /// The process is measured only on a node that is filling. Of a large portion, only the beginning counts here,
    /// since much of it may be in memory already, and its owner checks the rest.
    fn would_reach_limit(&self, bytes: u64) -> bool {
        let ceiling_bytes = self.limit_bytes() / 32 * 31;
        self.is_half_full() && self.process_beyond(bytes.min(MIB), ceiling_bytes).is_some()
    }

    /// Returns what the process uses, if `bytes` more would pass the ceiling even after all that is free was returned.
    fn process_beyond(&self, bytes: u64, ceiling_bytes: u64) -> Option<u64> {
        let process = self.process.get()?;
        let excess = || anonymous_bytes(&process.statm).filter(|used| used + bytes > ceiling_bytes);
        excess()?;
        self.reclaim(None);
        (process.release_free_pages)();
        excess()
    }

    pub fn least_for_a_budget(&self) -> u64 {
        LEAST_FOR_A_BUDGET.max(self.limit_bytes() / 64)
    }

    /// What the budgets for clients share on an empty node.
    pub fn most_for_clients(&self) -> u64 {
        (self.limit_bytes() / 8 * 7).saturating_sub(KEPT_FROM_CLIENTS)
    }

    /// What they hold.
    pub fn client_bytes(&self) -> u64 {
        self.clients.bytes()
    }

    /// What they share now, including what they hold.
    pub fn room_for_clients(&self) -> u64 {
        self.most_for_clients().saturating_sub(self.charged.bytes())
    }

    /// An empty charge, into which those of [`Self::reserve_for_clients`] can be merged.
    pub fn nothing_for_clients(&self) -> Charge {
        self.clients.charge(0)
    }

    /// New documents are refused once this much is in use.
    pub fn most_for_growth(&self) -> u64 {
        Purpose::Growth.ceiling_bytes(self.limit_bytes())
    }

    /// The most that searches can ever reserve.
    pub fn most_for_searches(&self) -> u64 {
        Purpose::Search.ceiling_bytes(self.limit_bytes()).max(LEAST_FOR_SEARCHES)
    }

    /// Where searches reserve the memory that they work in. One that finds none is `overloaded`,
    /// because the memory comes back when other searches end. If none could, it is `too_large`.
    pub fn room_for_searches(&self) -> Room {
        self.room_of_request(|memory, bytes| memory.reserve_for_search(bytes, memory.most_for_searches()))
    }

    /// A room whose reservations also count as the current request's.
    fn room_of_request<T: Send + Sync + 'static>(
        &self,
        reserve: impl Fn(&Self, u64) -> Result<T> + Send + Sync + 'static,
    ) -> Room {
        let (memory, request) = (self.clone(), RequestContext::current().memory.clone());
        Room::with_caches(move |bytes, is_for_cache| {
            // However small each is, they add up, and the pool for searches has room again after each.
            let fits = if is_for_cache { memory.check_process_for_cache(bytes as u64) } else { Ok(()) };
            let reserved = fits.and_then(|()| reserve(&memory, bytes as u64));
            let reserved =
                reserved.map_err(|refusal| memory.final_if_hopeless(refusal, &request, bytes as u64))?;
            Ok(Box::new((request.count_for_search(bytes as u64), reserved)))
        })
    }

    /// A request that was refused `bytes` more must not be told to try again if an empty node would refuse it too.
    /// Estimates can't always show that, so it is also so if a large one fails on a node that is as good as empty.
    fn final_if_hopeless(&self, refusal: Error, request: &RequestMemory, bytes: u64) -> Error {
        let (needed_bytes, limit_bytes) = (request.search_bytes() + bytes, self.limit_bytes());
        let own_bytes = request.search_bytes() + request.body_bytes();
        let is_empty = self.reserved_bytes(Purpose::Search) <= request.search_bytes()
            && self.charged.bytes() + self.clients.bytes() <= own_bytes + limit_bytes / EMPTY_DIVISOR;
        if needed_bytes <= if is_empty { limit_bytes / 2 } else { self.most_for_searches() } {
            return refusal;
        }
        self.outgrown_by(needed_bytes)
    }

    /// The limit on an answer, and on the work of one end of a search. It takes no notice of what the process holds, so
    /// equal nodes agree on what is too large.
    fn check_one_end(&self, bytes: u64) -> Result<()> {
        let most_bytes = (self.limit_bytes() / 8 * 5).max(LEAST_FOR_ONE_END);
        if bytes <= most_bytes { Ok(()) } else { Err(self.outgrown_by(bytes)) }
    }

    fn outgrown_by(&self, needed_bytes: u64) -> Error {
        let [needed, limit] = [needed_bytes, self.limit_bytes()].map(|it| it / MIB);
        let message = format!(
            "the search would take over {needed} MiB of memory, \
             which is more than a node with a limit of {limit} has for searches"
        );
        Error { outgrows_node: true, ..Error::new(ErrorCode::TooLarge, message) }
    }

    /// Like [`Self::room_for_searches`], for one end of one search. Large searches make large copies,
    /// which can only be estimated. So a crowd of them must leave 40% of the limit free.
    pub fn room_for_one_search(&self) -> Room {
        let own = ByteAccount::default();
        let counted = Mutex::new(Weak::new());
        self.room_of_request(move |memory, bytes| {
            let own_charge = own.charge(bytes);
            memory.check_one_end(own.bytes())?;
            memory.check_process_for_search(bytes, own.bytes())?;
            let is_large = own.bytes() > memory.limit_bytes() / LARGE_SEARCH_DIVISOR;
            let count = is_large.then(|| memory.count_as_large(&mut counted.lock()));
            let is_in_crowd = is_large && memory.large_searches.bytes() > FEW_LARGE_SEARCHES;
            let allowed_bytes =
                if is_in_crowd { memory.limit_bytes() / 5 * 3 } else { memory.most_for_searches() };
            Ok((memory.reserve_for_search(bytes, allowed_bytes)?, own_charge, count))
        })
    }

    /// Fails if a search, which needs `all_bytes` with these `bytes`, would take the process to its limit.
    /// What searches are assured of can be more than a small node has left, so a large one must look.
    pub fn check_room_for_search(&self, bytes: u64, all_bytes: u64) -> Result<()> {
        self.check_one_end(bytes)?;
        // On a tiny node, only trying tells whether so many bytes fit.
        let unjudged_bytes = if self.limit_bytes() < 2 * LEAST_FOR_ONE_END { bytes } else { 0 };
        let checked = self.check_process_for_search(bytes, all_bytes);
        checked.map_err(|refusal| {
            self.final_if_hopeless(refusal, &RequestContext::current().memory, unjudged_bytes)
        })
    }

    fn check_process_for_cache(&self, bytes: u64) -> Result<()> {
        self.check_process_for_search(bytes, u64::MAX).inspect(|()| self.note_cached())
    }

    /// Says that a search may have left files of history in memory.
    pub fn note_cached(&self) {
        self.has_cached.store(true, Relaxed);
    }

    /// Whether that was said since the last call.
    pub fn take_cached(&self) -> bool {
        self.has_cached.swap(false, Relaxed)
    }

    fn check_process_for_search(&self, bytes: u64, all_bytes: u64) -> Result<()> {
        if all_bytes <= (self.limit_bytes() / 20).max(SMALL_SEARCH_BYTES) {
            return Ok(());
        }
        let excess = self.process_beyond(bytes, self.limit_bytes() / 20 * 19);
        excess.map_or(Ok(()), |used| Err(self.search_refused(bytes, used)))
    }

    fn search_refused(&self, bytes: u64, used_bytes: u64) -> Error {
        let [wanted, used, limit] = [bytes, used_bytes, self.limit_bytes()].map(|it| it.div_ceil(MIB));
        let message =
            format!("the search needs {wanted} MiB more of memory, and this node uses {used} of its {limit}");
        Error::new(ErrorCode::Overloaded, message)
    }

    /// A search counts once, for as long as any of the results lives.
    fn count_as_large(&self, counted: &mut Weak<Charge>) -> Arc<Charge> {
        let count = counted.upgrade().unwrap_or_else(|| Arc::new(self.large_searches.charge(1)));
        *counted = Arc::downgrade(&count);
        count
    }

    fn reserve_for_search(&self, bytes: u64, allowed_bytes: u64) -> Result<Charge> {
        if let Some(charge) = self.take_from_pool(bytes, Purpose::Search) {
            return Ok(charge);
        }
        // Searches can take and free hundreds of megabytes between two regular measurements.
        let try_now = || {
            self.measure();
            self.borrow(bytes, Purpose::Search, allowed_bytes)
        };
        let try_after_releasing = || {
            (self.process.get()?.release_free_pages)();
            try_now()
        };
        try_now().or_else(try_after_releasing).ok_or_else(|| self.search_refused(bytes, self.used_bytes()))
    }

    /// Measures the process again and again, and corrects the account. It must not be used in a process that
    /// runs several nodes.
    pub async fn keep_measuring(self, release_free_pages: fn()) {
        if let Ok(statm) = File::open("/proc/self/statm") {
            self.process.get_or_init(|| Process { statm, release_free_pages });
        }
        while self.measure().is_some() {
            tokio::time::sleep(MEASURE_INTERVAL).await;
        }
        tracing::warn!("the process's memory can't be measured, so only estimates count towards its limit");
    }

    /// Brings the account up to date, for work that takes memory faster than it is measured. If over half of the
    /// limit is in use, the allocator must return what has been freed.
    pub fn refresh(&self) {
        self.measure();
        if let Some(process) = self.process.get().filter(|_| self.is_half_full()) {
            (process.release_free_pages)();
            self.measure();
        }
    }

    /// Whether the process is measured, and would be within the limit with `bytes` more, whatever is charged.
    pub fn process_has_room_for(&self, bytes: u64) -> bool {
        let used_bytes = self.process.get().and_then(|process| anonymous_bytes(&process.statm));
        used_bytes.is_some_and(|used| used + bytes <= self.limit_bytes())
    }

    /// Whether the process is measured, and would pass 95% of the limit with `bytes` more.
    pub fn process_lacks(&self, bytes: u64) -> bool {
        self.process_beyond(bytes, self.limit_bytes() / 20 * 19).is_some()
    }

    pub fn is_half_full(&self) -> bool {
        self.needed_bytes() > self.limit_bytes() / 2
    }

    fn measure(&self) -> Option<()> {
        let measured_bytes = anonymous_bytes(&self.process.get()?.statm)?;
        self.uncharged_bytes.store(measured_bytes.saturating_sub(self.charged.bytes()), Relaxed);
        Some(())
    }
}

/// Returns the resident memory that no file backs. The rest doesn't count, because the kernel can take it
/// back when it runs short.
fn anonymous_bytes(statm: &File) -> Option<u64> {
    let mut buffer = [0; 256];
    let length = statm.read_at(&mut buffer, 0).ok()?;
    let mut pages = str::from_utf8(&buffer[..length]).ok()?.split(' ').map(|count| count.parse::<u64>().ok());
    let resident = pages.nth(1)??;
    let backed_by_files = pages.next()??;
    Some(resident.saturating_sub(backed_by_files) * rustix::param::page_size() as u64)
}

fn full(why: impl Display) -> Error {
    Error::new(ErrorCode::MemoryFull, why.to_string())
}

/// Returns the memory that the process may use: the lowest limit of its control groups, or else all that the
/// machine has.
pub fn available_memory_bytes() -> Option<u64> {
    let read = |path: &Path| std::fs::read_to_string(path).ok();
    let machine = read(Path::new("/proc/meminfo")).and_then(|text| {
        let kib = text.lines().find_map(|line| line.strip_prefix("MemTotal:"))?;
        kib.trim_end_matches("kB").trim().parse::<u64>().ok().map(|kib| kib << 10)
    });
    control_group_limit(read).into_iter().chain(machine).min()
}

/// Returns the lowest limit of the process's control group and its ancestors, in either version of control
/// groups. The root is read too, because a container sees its own group there.
fn control_group_limit(read: impl Fn(&Path) -> Option<String>) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(':')?;
        let (root, files): (_, &[_]) = match controllers {
            // Above `memory.high`, the kernel all but stops the process.
            "" => ("/sys/fs/cgroup", &["memory.max", "memory.high"]),
            _ if controllers.split(',').any(|name| name == "memory") => {
                ("/sys/fs/cgroup/memory", &["memory.limit_in_bytes"])
            }
            _ => return None,
        };
        let groups = Path::new(group.trim_start_matches('/')).ancestors();
        let settings = groups
            .flat_map(|group| files.iter().map(move |file| Path::new(root).join(group).join(file)))
            .filter_map(|path| read(&path));
        settings.filter_map(|setting| setting.trim().parse::<u64>().ok()).min()
    };
    read(Path::new("/proc/self/cgroup"))?.lines().filter_map(limit_of).min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lent_memory_is_taken_back_only_when_a_reservation_needs_it() {
        let memory = Memory::new(100 * MIB);
        let lent = Mutex::new(Some(memory.charge(40 * MIB)));
        memory.on_shortage(move |_| lent.lock().take().is_some());
        drop(memory.reserve(30 * MIB, Purpose::Growth).unwrap());
        assert_eq!(memory.used_bytes(), 40 * MIB);
        let _held = memory.reserve(70 * MIB, Purpose::Growth).unwrap();
        assert!(memory.used_bytes() == 70 * MIB && memory.reserve(10 * MIB, Purpose::Growth).is_err());
    }

    #[test]
    fn growth_stops_before_upkeep_and_what_was_measured_counts() {
        let memory = Memory::new(1000);
        let documents = memory.reserve(750, Purpose::Growth).unwrap();
        assert_eq!(memory.reserve(1, Purpose::Growth).unwrap_err().code, ErrorCode::MemoryFull);
        assert!(memory.reserve(150, Purpose::Maintenance).is_ok());
        assert!(memory.reserve(151, Purpose::Maintenance).is_err());
        drop(documents);
        memory.uncharged_bytes.store(700, Relaxed);
        assert!(memory.reserve(50, Purpose::Growth).is_ok());
        assert!(memory.reserve(51, Purpose::Growth).is_err());
    }

    #[test]
    fn on_a_node_above_every_ceiling_each_pool_is_left_to_its_own_kind_of_work() {
        let memory = Memory::new(1000);
        let _documents_and_a_merge = memory.charge(900);
        let mut write = memory.reserve(50, Purpose::Write).unwrap();
        assert!(memory.reserve(1, Purpose::Write).is_err());
        assert_eq!([50, 51].map(|bytes| memory.reserve(bytes, Purpose::Retention).is_ok()), [true, false]);
        write.resize(20);
        write.merge(memory.reserve(30, Purpose::Write).unwrap());
        assert_eq!(memory.reserved_bytes(Purpose::Write), 50);
        drop(write);
        assert_eq!((memory.reserved_bytes(Purpose::Write), memory.used_bytes()), (0, 900));
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn backups_and_erasures_get_their_pool_if_the_process_has_room_whatever_is_charged() {
        let memory = Memory::new(1 << 40);
        let _overestimate = memory.charge(1 << 40);
        let is_granted = || memory.reserve(100, Purpose::Retention).is_ok();
        assert!(!is_granted(), "only the charges count until it is measured");
        futures::FutureExt::now_or_never(memory.clone().keep_measuring(|| ()));
        assert!(is_granted());
        memory.set_limit(1000);
        assert!(!is_granted());
    }

    #[test]
    fn searches_take_what_is_free_and_a_twentieth_of_a_full_node() {
        let memory = Memory::new(1000 * MIB);
        let hold = |mib: usize| memory.room_for_searches().hold(mib << 20).map_err(|error| error.code);
        assert_eq!([850, 851].map(|mib| hold(mib).err()), [None, Some(ErrorCode::TooLarge)]);
        let _full = memory.charge(1000 * MIB);
        let first = hold(49).unwrap();
        assert_eq!([1, 2].map(|mib| hold(mib).err()), [None, Some(ErrorCode::Overloaded)]);
        drop(first);
        assert_eq!(memory.used_bytes(), 1000 * MIB);
    }

    #[test]
    fn a_large_search_that_a_small_one_keeps_out_is_told_to_try_again() {
        let memory = Memory::new(1000 * MIB);
        let hold = |mib: usize| memory.room_for_searches().hold(mib << 20).map_err(|error| error.code);
        let small = hold(20).unwrap();
        assert_eq!(hold(840).err(), Some(ErrorCode::Overloaded));
        drop(small);
        assert!(hold(840).is_ok());
    }

    /// What two equal nodes say to a search of each size, if the second's process holds 100 MiB more.
    fn assert_never_both_answered_and_too_large(room: fn(&Memory) -> Room) {
        for mib in 500..900 {
            let outcomes = [50, 150].map(|uncharged_mib| {
                let memory = Memory::new(1000 * MIB);
                memory.uncharged_bytes.store(uncharged_mib * MIB, Relaxed);
                room(&memory).hold(mib << 20).err().map(|error| error.code)
            });
            assert!(outcomes != [None, Some(ErrorCode::TooLarge)], "the nodes disagree on {mib} MiB");
        }
    }

    #[test]
    fn equal_nodes_agree_on_which_answers_are_too_large() {
        assert_never_both_answered_and_too_large(Memory::room_for_one_search);
        let answer =
            |mib| Memory::new(1000 * MIB).check_room_for_search(mib * MIB, mib * MIB).err().map(|it| it.code);
        assert_eq!([625, 626].map(answer), [None, Some(ErrorCode::TooLarge)]);
    }

    /// This is expected to fail. A parsed body may take all that is free, so the process decides.
    #[test]
    #[should_panic(expected = "the nodes disagree")]
    fn equal_nodes_agree_on_which_bodies_are_too_large() {
        assert_never_both_answered_and_too_large(Memory::room_for_searches);
    }

    #[test]
    fn clients_share_what_is_free_and_each_budget_gets_a_little_of_a_full_node() {
        let memory = Memory::new(1024 * MIB);
        let reserve = |mib, held_mib| memory.reserve_for_clients(mib * MIB, held_mib * MIB);
        let _documents = memory.charge(768 * MIB);
        let connections = reserve(60, 17).unwrap();
        assert_eq!([40, 41].map(|mib| reserve(mib, 17).is_some()), [true, false]);
        drop(connections);
        memory.uncharged_bytes.store(205 * MIB, Relaxed);
        assert_eq!([16, 17].map(|held_mib| reserve(1, held_mib).is_some()), [true, false]);
    }

    #[test]
    fn only_two_large_searches_may_take_a_node_past_60_percent() {
        let memory = Memory::new(1000 * MIB);
        let hold = |mib: usize| memory.room_for_one_search().hold(mib << 20).ok();
        let mut two = [hold(300).unwrap(), hold(200).unwrap()];
        assert_eq!([100, 101].map(|mib| hold(mib).is_some()), [true, false]);
        two[1].add(300 << 20).unwrap();
        assert!(hold(30).is_some(), "it is not large");
    }

    #[test]
    fn the_lowest_limit_of_a_group_and_its_parents_counts() {
        let limit = |groups: &str| {
            let files = [
                ("/proc/self/cgroup", groups),
                ("/sys/fs/cgroup/a/b/memory.max", "max\n"),
                ("/sys/fs/cgroup/a/memory.max", "2000\n"),
                ("/sys/fs/cgroup/memory/memory.limit_in_bytes", "3000\n"),
            ];
            let read = |path: &Path| Some(files.iter().find(|file| path == Path::new(file.0))?.1.to_owned());
            control_group_limit(read)
        };
        assert_eq!(limit("0::/a/b\n"), Some(2000));
        assert_eq!(limit("5:cpu:/a\n4:memory:/docker/1\n0::/\n"), Some(3000));
        assert_eq!(limit("0::/\n"), None);
    }
}
