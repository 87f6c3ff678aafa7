//! Which terms may occur in which part of a segment, so that a pattern needn't test the words of other matters.
//!
//! The ordinals are cut into equal *zones*, and a value of `cluster_by` is one run of ordinals. Nearly all terms are
//! rare, and each of those is listed under the few zones that hold it. The others are *spread*: any zone may hold them,
//! so they are sifted by their signatures. Terms are known by their places in the dictionary.
//!
//! This is never stored. The first search that gains from it makes it, and it ends with its segment.
//! See `journal/patterns-in-a-matter.md`.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use tideline_kernels::Isa;
use tideline_model::{Result, Sieve, Signature};

use crate::dictionary::TermEntry;
use crate::packing::{put_varint, take_varint};
use crate::pages::PageBuffer;
use crate::{DocSet, DocSetBuilder, Pacer, Postings};

/// With no more zones than this, the gap between two terms of a zone nearly always fits in two bytes.
const MOST_ZONES: u32 = 2048;
const LEAST_ZONE_DOCUMENTS: u32 = 16;
/// A term in more zones than this is spread. So is one with more postings, whose list is then not even read.
const MOST_ZONES_OF_A_TERM: usize = 4;
const MOST_READ_POSTINGS: usize = 32;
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
    spread: Vec<u32>,
    signatures: Vec<Signature>,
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
        self.get().map_or(0, |Zones { rare, spread, signatures, .. }| {
            let listed: usize = rare.iter().map(Vec::len).sum();
            listed + size_of_val(&rare[..]) + size_of_val(&spread[..]) + size_of_val(&signatures[..])
        })
    }
}

impl Zones {
    async fn of(postings: &Postings, pace: &mut Pacer) -> Result<Self> {
        let shift = shift_for(postings.documents());
        let count = postings.documents().div_ceil(1 << shift) as usize;
        let mut zones =
            Self { shift, rare: vec![Vec::new(); count], spread: Vec::new(), signatures: Vec::new() };
        let mut last_places = vec![0; count];
        let (mut buffer, mut holding) = (PageBuffer::default(), Vec::new());
        for ((term, entry), place) in postings.dictionary.all().zip(0..) {
            if zones.find_few(postings, &entry, &mut buffer, &mut holding)? {
                for &zone in &holding {
                    let last = std::mem::replace(&mut last_places[zone as usize], place);
                    put_varint(&mut zones.rare[zone as usize], u64::from(place - last));
                }
            } else {
                zones.spread.push(place);
                zones.signatures.push(str::from_utf8(term).map(Signature::of).unwrap_or_default());
            }
            pace.spend(PLACING_EFFORT + term.len()).await;
        }
        zones.rare.iter_mut().for_each(Vec::shrink_to_fit);
        zones.spread.shrink_to_fit();
        zones.signatures.shrink_to_fit();
        Ok(zones)
    }

    /// Whether the term is rare. If so, `holding` gets its zones.
    fn find_few(
        &self,
        postings: &Postings,
        entry: &TermEntry,
        buffer: &mut PageBuffer,
        holding: &mut Vec<u32>,
    ) -> Result<bool> {
        if entry.postings > MOST_READ_POSTINGS {
            return Ok(false);
        }
        holding.resize(entry.postings, 0);
        postings.list_in(entry, buffer)?.unpack_ordinals(0, holding);
        holding.iter_mut().for_each(|ordinal| *ordinal >>= self.shift);
        holding.dedup();
        Ok(holding.len() <= MOST_ZONES_OF_A_TERM)
    }

    /// Some of `places`, among which is every term that a member of `within` holds and that passes the sieve.
    pub async fn terms(&self, places: Range<u32>, sieve: Sieve, within: &DocSet, pace: &mut Pacer) -> DocSet {
        let mut found = DocSetBuilder::new(places.clone());
        for zone in zones_of(within, self.shift) {
            let Some(mut gaps) = self.rare.get(zone as usize).map(Vec::as_slice) else { break };
            let mut place = 0;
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
        let [start, end] =
            [places.start, places.end].map(|limit| self.spread.partition_point(|&it| it < limit));
        let signatures = self.signatures[start..end].chunks(TERMS_PER_STEP);
        for (spread, signatures) in self.spread[start..end].chunks(TERMS_PER_STEP).zip(signatures) {
            Isa::best().vectorize(
                #[inline(always)]
                || {
                    for (place, _) in spread.iter().zip(signatures).filter(|it| sieve.lets_pass(*it.1)) {
                        found.set_all(&[*place]);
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
