//! Which terms may occur in which part of a segment, so that a pattern needn't test the words of other matters.
//!
//! The ordinals are cut into equal *zones*, and a value of `cluster_by` is one run of ordinals. Nearly all terms are
//! rare, and each of those is listed under the few zones that hold it. The others are *spread*, and are
//! sifted by their signatures and by a rough map of their documents. Terms are known by their places in the dictionary.
//!
//! This is never stored. The first search that gains from it makes it, and it ends with its segment.
//! See `journal/patterns-in-a-matter.md`.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tideline_kernels::Isa;
use tideline_model::{Result, Sieve, Signature};

use crate::list::BLOCK;
use crate::packing::{put_varint, take_varint};
use crate::pages::PageBuffer;
use crate::{DocSet, DocSetBuilder, Pacer, Postings};

/// With no more zones than this, the gap between two terms of a zone nearly always fits in two bytes.
const MOST_ZONES: u32 = 2048;
const LEAST_ZONE_DOCUMENTS: u32 = 16;
/// A term in more zones than this is spread.
const MOST_ZONES_OF_A_TERM: usize = 4;
/// What is reserved for each term while the zones' buffers grow.
const BUILDING_BYTES_PER_TERM: usize = 8;
/// The effort of placing one term, in the units of [`Pacer::spend`].
const PLACING_EFFORT: usize = 60;
/// So many listed or spread terms are read between two chances to pause.
const TERMS_PER_STEP: usize = 4096;

pub struct Zones {
    shift: u32,
    /// For each zone, the gaps between the places of its rare terms, as varints.
    rare: Vec<Vec<u8>>,
    spread: Vec<Spread>,
}

struct Spread {
    place: u32,
    signature: Signature,
    /// The [regions](Zones::regions) that may hold it. A list of several blocks is not read, and has all.
    regions: u64,
}

/// A segment's [`Zones`], once they have been made.
#[derive(Default)]
pub struct LazyZones {
    made: OnceLock<Zones>,
    is_being_made: AtomicBool,
}

/// Lets another search make the zones if this one fails or is cancelled.
struct Making<'a>(&'a AtomicBool);

impl Drop for Making<'_> {
    fn drop(&mut self) {
        self.0.store(false, Relaxed);
    }
}

impl LazyZones {
    pub fn get(&self) -> Option<&Zones> {
        self.made.get()
    }

    /// It is `None` while another search makes them, and if there is no memory for them.
    pub async fn get_or_make(&self, postings: &Postings, pace: &mut Pacer) -> Result<Option<&Zones>> {
        if self.get().is_none() && !self.is_being_made.swap(true, Relaxed) {
            let _making = Making(&self.is_being_made);
            let bytes = BUILDING_BYTES_PER_TERM * postings.dictionary.places().len();
            if let Ok(_reserved) = pace.room.hold_for_cache(bytes) {
                let zones = Zones::of(postings, pace).await?;
                self.made.get_or_init(|| zones);
            }
        }
        Ok(self.get())
    }

    pub fn heap_bytes(&self) -> usize {
        self.get().map_or(0, |Zones { rare, spread, .. }| {
            let listed: usize = rare.iter().map(Vec::len).sum();
            listed + size_of_val(&rare[..]) + size_of_val(&spread[..])
        })
    }
}

impl Zones {
    async fn of(postings: &Postings, pace: &mut Pacer) -> Result<Self> {
        let shift = shift_for(postings.documents());
        let count = postings.documents().div_ceil(1 << shift) as usize;
        let mut zones = Self { shift, rare: vec![Vec::new(); count], spread: Vec::new() };
        let mut last_places = vec![0; count];
        let (mut buffer, mut holding) = (PageBuffer::default(), Vec::new());
        for ((term, entry), place) in postings.dictionary.all().zip(0..) {
            holding.clear();
            if entry.postings <= BLOCK {
                holding.resize(entry.postings, 0);
                postings.list_in(&entry, &mut buffer)?.unpack_ordinals(0, &mut holding);
                holding.iter_mut().for_each(|ordinal| *ordinal >>= shift);
                holding.dedup();
            }
            if (1..=MOST_ZONES_OF_A_TERM).contains(&holding.len()) {
                for &zone in &holding {
                    let last = std::mem::replace(&mut last_places[zone as usize], place);
                    put_varint(&mut zones.rare[zone as usize], u64::from(place - last));
                }
            } else {
                let signature = str::from_utf8(term).map(Signature::of).unwrap_or_default();
                let regions =
                    if holding.is_empty() { u64::MAX } else { zones.regions(holding.iter().copied()) };
                zones.spread.push(Spread { place, signature, regions });
            }
            pace.spend(PLACING_EFFORT + term.len() + 4 * holding.len()).await;
        }
        zones.rare.iter_mut().for_each(Vec::shrink_to_fit);
        zones.spread.shrink_to_fit();
        Ok(zones)
    }

    /// One bit for each 64th of the segment in which one of the zones lies.
    fn regions(&self, zones: impl Iterator<Item = u32>) -> u64 {
        zones.fold(0, |regions, zone| regions | 1 << (zone * u64::BITS / self.rare.len() as u32))
    }

    /// Some of `places`, among which is every term that a member of `within` holds and that passes the sieve.
    pub async fn terms(&self, places: Range<u32>, sieve: Sieve, within: &DocSet, pace: &mut Pacer) -> DocSet {
        let mut found = DocSetBuilder::new(places.clone());
        let zones =
            Vec::from_iter(zones_of(within, self.shift).take_while(|&it| it < self.rare.len() as u32));
        for &zone in &zones {
            let (mut gaps, mut place) = (&self.rare[zone as usize][..], 0);
            while !gaps.is_empty() && place < places.end {
                let rest = gaps.len().saturating_sub(TERMS_PER_STEP);
                let effort = 2 * (gaps.len() - rest);
                while gaps.len() > rest && place < places.end {
                    place += take_varint(&mut gaps) as u32;
                    found.set_all(&[place]);
                }
                pace.spend(effort).await;
            }
        }
        let regions = self.regions(zones.into_iter());
        let [start, end] =
            [places.start, places.end].map(|limit| self.spread.partition_point(|it| it.place < limit));
        for spread in self.spread[start..end].chunks(TERMS_PER_STEP) {
            Isa::best().vectorize(
                #[inline(always)]
                || {
                    for term in spread {
                        // One branch, since each test alone is hard to predict.
                        if sieve.lets_pass(term.signature) & (term.regions & regions != 0) {
                            found.set_all(&[term.place]);
                        }
                    }
                },
            );
            pace.spend(spread.len()).await;
        }
        found.into_set()
    }
}

/// The share of the zones of a segment with so many `documents` in which `within` has members.
pub fn share_of_zones(within: &DocSet, documents: u32) -> f64 {
    let shift = shift_for(documents);
    zones_of(within, shift).count() as f64 / f64::from(documents.div_ceil(1 << shift).max(1))
}

fn shift_for(documents: u32) -> u32 {
    documents.div_ceil(MOST_ZONES).max(LEAST_ZONE_DOCUMENTS).next_power_of_two().ilog2()
}

fn zones_of(within: &DocSet, shift: u32) -> impl Iterator<Item = u32> {
    let from = move |ordinal| within.next_from(ordinal).map(|member| member >> shift);
    std::iter::successors(from(0), move |zone| from((zone + 1).checked_mul(1 << shift)?))
}
