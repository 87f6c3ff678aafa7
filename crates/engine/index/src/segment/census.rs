//! Counts a segment's documents that pass one filter, and keeps those counts while the documents change.
//!
//! Counting a term's holders takes a pass over its postings, of which a ranking skips most. So a census keeps the counts of
//! common terms. It also logs each document that has come into the set or left it, which it finds by comparing the sets of two
//! snapshots. A count then needs correcting only by the log's later entries. See `journal/statistics-of-the-visible.md`.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tideline_model::{Result, Snapshot};
use tideline_postings::{DocSet, Term};

use super::removals::{POSTINGS_PER_PROBE, Visible};
use super::rows::Upserts;

/// The log may have an entry for one in so many documents. The census is then taken anew.
const DOCUMENTS_PER_FLIP: usize = 128;
/// One term's count is kept for so many documents. They are then all forgotten.
const DOCUMENTS_PER_TERM: usize = 32;
/// A small scope may have so many of each.
const LEAST_ENTRIES: usize = 8;

/// A view's snapshot and its number of visible documents, which [decide what it sees](super::recent::Key).
type Seen = (Snapshot, u32);

pub(crate) struct Census {
    /// The size of the scope.
    rows: usize,
    log: Mutex<Log>,
}

struct Log {
    newest: (Seen, Arc<Counted>),
    /// The ordinals that have come or gone, in that order.
    flips: Vec<u32>,
    /// For each [`Term::identity`], a length of `flips` and the term's holders then.
    holding: HashMap<usize, (u32, u32)>,
}

/// The documents that pass the filter in one view.
pub(crate) struct Counted {
    set: DocSet,
    pub documents: u32,
    pub tokens: u64,
    /// The set is that after so many entries of the log, except for `others`.
    flips: usize,
    others: Vec<u32>,
}

impl Census {
    pub fn take(seen: Seen, set: DocSet, visible: &Visible, upserts: &Upserts) -> (Arc<Self>, Arc<Counted>) {
        let tokens_of = |set: &DocSet| set.iter().map(|it| u64::from(upserts.length(it))).sum::<u64>();
        let documents = set.len();
        let tokens = match documents < visible.documents / 2 {
            true => tokens_of(&set),
            false => visible.tokens - tokens_of(&visible.set.and_not(&set)),
        };
        let counted = Arc::new(Counted { set, documents, tokens, flips: 0, others: Vec::new() });
        let log = Log { newest: (seen, counted.clone()), flips: Vec::new(), holding: HashMap::default() };
        (Arc::new(Self { rows: visible.ordinals.len(), log: Mutex::new(log) }), counted)
    }

    pub fn recall(&self, seen: Seen) -> Option<Arc<Counted>> {
        let (newest, counted) = &self.log.lock().newest;
        (*newest == seen).then(|| counted.clone())
    }

    /// Counts another view's `set` by its difference from the newest, unless the log would then be too long.
    pub fn count(&self, seen: Seen, set: &DocSet, upserts: &Upserts) -> Option<Arc<Counted>> {
        let base = self.log.lock().newest.1.clone();
        let (came, went) = (set.and_not(&base.set), base.set.and_not(set));
        if base.flips + (came.len() + went.len()) as usize > self.most(DOCUMENTS_PER_FLIP) {
            return None;
        }
        let tokens_of = |set: &DocSet| set.iter().map(|it| u64::from(upserts.length(it))).sum::<u64>();
        let mut counted = Counted {
            set: set.clone(),
            documents: set.len(),
            tokens: base.tokens + tokens_of(&came) - tokens_of(&went),
            flips: base.flips,
            others: came.iter().chain(went.iter()).collect(),
        };
        let mut log = self.log.lock();
        // Pages of old snapshots stay out of the log, or it would go back and forth.
        if seen.0 < log.newest.0.0 || log.flips.len() != base.flips {
            return Some(counted.into());
        }
        log.flips.append(&mut counted.others);
        (counted.flips, counted.others) = (log.flips.len(), Vec::new());
        log.newest = (seen, counted.into());
        Some(log.newest.1.clone())
    }

    /// How many of the counted documents hold the term. That is kept if at least `common` of the scope's may.
    pub fn holding(&self, counted: &Counted, term: &Term, common: u32) -> Result<u32> {
        let most_holders = term.holding().min(self.rows as u32);
        let Some(identity) = term.identity().filter(|_| most_holders >= common) else {
            return term.holding_in(&counted.set);
        };
        let most_probes = (most_holders as usize / POSTINGS_PER_PROBE).max(1);
        let known = self.log.lock().since_known(identity, counted, most_probes);
        let holding = match known {
            Some((holding, flips)) if flips.is_empty() => return Ok(holding),
            Some((holding, flips)) => {
                let (came, went): (Vec<_>, Vec<_>) = changed(flips).partition(|&it| counted.set.contains(it));
                holding + term.holding_among(&came)? - term.holding_among(&went)?
            }
            None => term.holding_in(&counted.set)?,
        };
        if counted.others.is_empty() {
            let mut log = self.log.lock();
            if log.holding.len() >= self.most(DOCUMENTS_PER_TERM) {
                log.holding.clear();
            }
            log.holding.insert(identity, (counted.flips as u32, holding));
        }
        Ok(holding)
    }

    /// With the longest log that it may have.
    pub fn heap_bytes(&self) -> usize {
        let terms = self.log.lock().holding.capacity() * (1 + size_of::<(usize, (u32, u32))>());
        size_of::<(Self, Counted)>()
            + self.rows / 8
            + 2 * size_of::<u32>() * self.most(DOCUMENTS_PER_FLIP)
            + terms
    }

    fn most(&self, documents_each: usize) -> usize {
        (self.rows / documents_each).max(LEAST_ENTRIES)
    }
}

impl Log {
    /// A term's kept count, and the flips between its set and the counted one, unless those are over `most`.
    fn since_known(&self, term: usize, counted: &Counted, most: usize) -> Option<(u32, Vec<u32>)> {
        let &(at, holding) = self.holding.get(&term)?;
        let between = &self.flips[counted.flips.min(at as usize)..counted.flips.max(at as usize)];
        (between.len() + counted.others.len() <= most).then(|| (holding, [between, &counted.others].concat()))
    }
}

/// The ordinals that have flipped an odd number of times, ascending.
fn changed(mut flips: Vec<u32>) -> impl Iterator<Item = u32> {
    flips.sort_unstable();
    Vec::from_iter(flips.chunk_by(PartialEq::eq).filter(|same| same.len() % 2 == 1).map(|same| same[0]))
        .into_iter()
}
