use parking_lot::Mutex;
use tideline_model::Profile;

/// What one node is doing now, and what the searches that it coordinated have cost, failed ones too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub running_searches: usize,
    /// Those of them that wait for admission.
    pub waiting_searches: usize,
    /// Shards of this node that are at work for some coordinator.
    pub running_scans: usize,
    pub repairs: u64,
    /// Shards that scanned again because they were written meanwhile, or had guessed the statistics poorly.
    pub rescans: u64,
    pub failovers: u64,
    pub hits_received: u64,
    pub bytes_received: u64,
    pub cutoffs_sent: u64,
}

#[derive(Default)]
pub(crate) struct Totals(Mutex<Counters>);

impl Totals {
    pub fn add(&self, profile: &Profile) {
        let mut totals = self.0.lock();
        totals.repairs += u64::from(profile.repairs);
        totals.rescans += u64::from(profile.rescans);
        totals.failovers += u64::from(profile.failovers);
        totals.hits_received += profile.hits_received;
        totals.bytes_received += profile.bytes_received;
        totals.cutoffs_sent += profile.cutoffs_sent;
    }

    pub fn read(&self) -> Counters {
        *self.0.lock()
    }
}
