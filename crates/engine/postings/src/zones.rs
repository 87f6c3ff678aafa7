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

use tideline_model::{Result, Sieve, Signature};

use crate::doc_set::ones;
use crate::packing::{put_varint, take_varint};
use crate::{DocSet, DocSetBuilder, Pacer};

/// With no more zones than this, the gap between two terms of a zone nearly always fits in two bytes.
const MOST_ZONES: u32 = 2048;
const LEAST_ZONE_DOCUMENTS: u32 = 16;
/// A term in more zones than this is spread.
const MOST_ZONES_OF_A_TERM: usize = 4;
/// What is reserved for each term while the zones' buffers grow.
const BUILDING_BYTES_PER_TERM: usize = 8;
/// So many listed terms are read between two chances to pause.
const TERMS_PER_STEP: usize = 4096;
/// The words of one cache line.
const LINE_WORDS: usize = 8;
const BLOCK_TERMS: usize = LINE_WORDS * u64::BITS as usize;
const REGIONS: u32 = u64::BITS;
/// The effort of sifting one block of spread terms, in the units of [`Pacer::spend`].
const BLOCK_EFFORT: usize = 300;

pub struct Zones {
    shift: u32,
    /// For each zone, the gaps between the places of its rare terms, as varints.
    rare: Vec<Vec<u8>>,
    /// The last place in each of those lists.
    last_places: Vec<u32>,
    spread: Vec<Spread>,
}

/// Up to [`BLOCK_TERMS`] spread terms. They are stored by bit and not by term, so a pattern reads only the bits that it
/// needs, and tests 64 terms at a time.
struct Spread {
    places: Vec<u32>,
    bits: Box<SpreadBits>,
}

#[repr(align(64))]
struct SpreadBits {
    /// For each bit of a signature, the terms that have it.
    signatures: [[u64; LINE_WORDS]; Signature::BITS],
    /// For each [region](Zones::regions), the terms that it may hold.
    regions: [[u64; LINE_WORDS]; REGIONS as usize],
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
    pub async fn get_or_make(
        &self,
        terms: usize,
        pace: &mut Pacer,
        make: impl AsyncFnOnce(&mut Pacer) -> Result<Zones>,
    ) -> Result<Option<&Zones>> {
        if self.get().is_none() && !self.is_being_made.swap(true, Relaxed) {
            let _making = Making(&self.is_being_made);
            if let Ok(_reserved) = pace.room.hold_for_cache(BUILDING_BYTES_PER_TERM * terms) {
                let mut zones = make(pace).await?;
                zones.rare.iter_mut().for_each(Vec::shrink_to_fit);
                self.made.get_or_init(|| zones);
            }
        }
        Ok(self.get())
    }

    pub fn heap_bytes(&self) -> usize {
        self.get().map_or(0, |Zones { rare, spread, .. }| {
            let listed: usize = rare.iter().map(Vec::len).sum();
            let block = size_of::<Spread>() + size_of::<SpreadBits>() + size_of::<[u32; BLOCK_TERMS]>();
            listed + size_of_val(&rare[..]) + block * spread.len()
        })
    }
}

impl Zones {
    /// For a segment of so many documents, still without terms.
    pub fn new(documents: u32) -> Self {
        let shift = shift_for(documents);
        let count = documents.div_ceil(1 << shift) as usize;
        Self { shift, rare: vec![Vec::new(); count], last_places: vec![0; count], spread: Vec::new() }
    }

    /// Adds the next term. `holders` is used up, and is empty for a term that may be anywhere.
    pub fn add(&mut self, place: u32, term: &[u8], holders: &mut Vec<u32>) {
        holders.iter_mut().for_each(|ordinal| *ordinal >>= self.shift);
        holders.dedup();
        if (1..=MOST_ZONES_OF_A_TERM).contains(&holders.len()) {
            for zone in holders.drain(..) {
                let last = std::mem::replace(&mut self.last_places[zone as usize], place);
                put_varint(&mut self.rare[zone as usize], u64::from(place - last));
            }
            return;
        }
        let regions = if holders.is_empty() { u64::MAX } else { self.regions(holders.drain(..)) };
        if self.spread.last().is_none_or(|block| block.places.len() == BLOCK_TERMS) {
            let bits = Box::new(SpreadBits { signatures: [[0; _]; _], regions: [[0; _]; _] });
            self.spread.push(Spread { places: Vec::with_capacity(BLOCK_TERMS), bits });
        }
        let Spread { places, bits } = self.spread.last_mut().expect("one has room");
        let (word, bit) = (places.len() / 64, 1 << (places.len() % 64));
        let signature = str::from_utf8(term).map(Signature::of).unwrap_or_default();
        ones(signature.bits().into(), 0).for_each(|it| bits.signatures[it as usize][word] |= bit);
        ones(regions, 0).for_each(|it| bits.regions[it as usize][word] |= bit);
        places.push(place);
    }

    /// One bit for each 64th of the segment in which one of the zones lies.
    fn regions(&self, zones: impl Iterator<Item = u32>) -> u64 {
        zones.fold(0, |regions, zone| regions | 1 << (zone * REGIONS / self.rare.len() as u32))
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
        let first = self.spread.partition_point(|it| it.places[0] <= places.start).saturating_sub(1);
        for Spread { places, bits } in self.spread[first..].iter().take_while(|it| it.places[0] < places.end)
        {
            for word in 0..places.len().div_ceil(64) {
                let near = ones(regions, 0).fold(0, |near, it| near | bits.regions[it as usize][word]);
                let passing = near & sieve.lets_pass_each(|bit| bits.signatures[bit][word]);
                ones(passing, 64 * word as u32).for_each(|it| found.set_all(&[places[it as usize]]));
            }
            pace.spend(BLOCK_EFFORT).await;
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
