//! Finds the terms of one segment that fit a pattern, and reads as few others as it can.
//!
//! Three things narrow the dictionary down: the pattern's prefix, the [zones](crate::zones) of the documents that are
//! asked about, and a search of the dictionary's bytes for a literal part of the pattern.

use std::ops::Range;

use memchr::memmem::Finder;
use tideline_model::{Pattern, Result, Sieve, Signature, TokenTest};

use super::LIST_EFFORT;
use crate::dictionary::{Dictionary, TermEntry};
use crate::list::BLOCK;
use crate::pages::PageBuffer;
use crate::zones::{Zones, share_of_zones};
use crate::{DocSet, DocSetBuilder, Pacer, Postings};

/// The effort of reading a term and sifting it, in the units of [`Pacer::spend`].
const TEST_EFFORT: usize = 60;
/// The effort of adding a term to the zones.
const PLACING_EFFORT: usize = 60;
/// So few terms are simply read.
const FEW_TERMS: usize = 512;
/// Making zones takes about as long as testing every term, so a pattern starts that only if it would test one in so
/// many. A search with a long prefix thus never waits for it.
const TERMS_PER_TESTED_TO_MAKE_ZONES: usize = 64;
/// A zone's list is read from its beginning, whatever the prefix. So many of its terms cost as much as testing one.
const LISTED_TERMS_PER_TESTED: usize = 16;
/// Zones help documents that are in up to this share of them. Below the second share they leave so few terms that a
/// search for a literal would cost more than it saves.
const MOST_SHARE_FOR_ZONES: f64 = 1.0 / 3.0;
const LEAST_SHARE_FOR_LITERAL: f64 = 1.0 / 16.0;
/// A single byte is in nearly every run of records.
const LEAST_LITERAL_BYTES: usize = 2;
/// The dictionary's bytes are searched for so many terms between two chances to pause.
const SEARCHED_TERMS_PER_STEP: usize = 1 << 14;
/// The cache misses of so many terms overlap.
const PREFETCHED_TERMS: usize = 16;

/// Calls `visit`, in ascending order, for each term that fits the pattern and that a member of `within` holds. It may
/// also be called for other terms that fit. `visit` returns the effort that it took.
pub async fn for_each_fitting(
    postings: &Postings,
    pattern: &Pattern,
    within: &DocSet,
    pace: &mut Pacer,
    mut visit: impl FnMut(&str, TermEntry) -> Result<usize>,
) -> Result<()> {
    let (test, dictionary) = (pattern.token_test(), &postings.dictionary);
    let sieve = test.sieve();
    pace.spend(LIST_EFFORT).await;
    let Some(candidates) = candidates(postings, &test, within, pace).await? else {
        for record in dictionary.starting_with(test.prefix().as_bytes()) {
            try_term(record, (&test, sieve), &mut visit, pace).await?;
        }
        return Ok(());
    };
    let (mut places, mut reader) = (candidates.iter(), dictionary.reader());
    let mut batch = Vec::with_capacity(PREFETCHED_TERMS);
    loop {
        batch.extend(places.by_ref().take(PREFETCHED_TERMS));
        if batch.is_empty() {
            return Ok(());
        }
        dictionary.prefetch_places(&batch);
        for record in batch.drain(..).filter_map(|place| reader.advance_to(place)) {
            try_term(record, (&test, sieve), &mut visit, pace).await?;
        }
    }
}

#[inline]
async fn try_term(
    (term, entry): (&[u8], TermEntry),
    (test, sieve): (&TokenTest<'_>, Sieve),
    visit: &mut impl FnMut(&str, TermEntry) -> Result<usize>,
    pace: &mut Pacer,
) -> Result<()> {
    let sifted = str::from_utf8(term).ok().filter(|term| sieve.lets_pass(Signature::of(term)));
    let effort = match sifted {
        Some(term) if test.matches_in_steps(term, pace).await => visit(term, entry)?,
        _ => 0,
    };
    pace.spend(TEST_EFFORT + term.len() + effort).await;
    Ok(())
}

/// The places of the terms to test, or `None` for all that have the prefix.
async fn candidates(
    postings: &Postings,
    test: &TokenTest<'_>,
    within: &DocSet,
    pace: &mut Pacer,
) -> Result<Option<DocSet>> {
    let dictionary = &postings.dictionary;
    let places = dictionary.places_around(test.prefix().as_bytes());
    if places.len() <= FEW_TERMS {
        return Ok(None);
    }
    let share = share_of_zones(within, postings.documents());
    let all_terms = dictionary.places().len();
    let are_zones_long = share * all_terms as f64 > (places.len() * LISTED_TERMS_PER_TESTED) as f64;
    let zones = match places.len() * TERMS_PER_TESTED_TO_MAKE_ZONES >= all_terms {
        _ if share > MOST_SHARE_FOR_ZONES || are_zones_long => None,
        true => {
            postings.zones.get_or_make(all_terms, pace, async |pace| zones_of(postings, pace).await).await?
        }
        false => postings.zones.get(),
    };
    let mut candidates = None;
    if let Some(zones) = zones {
        candidates = Some(zones.terms(places.clone(), test.sieve(), within, pace).await);
    }
    let is_literal_telling = test.literal().len() >= LEAST_LITERAL_BYTES && test.literal() != test.prefix();
    if is_literal_telling && (zones.is_none() || share >= LEAST_SHARE_FOR_LITERAL) {
        let holding = near_literal(dictionary, places, test.literal(), pace).await;
        candidates = Some(candidates.map_or(holding.clone(), |it| it.and(&holding)));
    }
    Ok(candidates)
}

/// A list of several blocks is not read.
async fn zones_of(postings: &Postings, pace: &mut Pacer) -> Result<Zones> {
    let (mut zones, mut buffer, mut holders) =
        (Zones::new(postings.documents()), PageBuffer::default(), Vec::new());
    for ((term, entry), place) in postings.dictionary.all().zip(0..) {
        if entry.postings <= BLOCK {
            holders.resize(entry.postings, 0);
            postings.list_in(&entry, &mut buffer)?.unpack_ordinals(0, &mut holders);
        }
        let effort = PLACING_EFFORT + term.len() + 4 * holders.len();
        zones.add(place, term, &mut holders);
        pace.spend(effort).await;
    }
    Ok(zones)
}

/// Some of `places`, among which is every term that contains the literal.
async fn near_literal(
    dictionary: &Dictionary,
    places: Range<u32>,
    literal: &str,
    pace: &mut Pacer,
) -> DocSet {
    let (finder, mut found) = (Finder::new(literal), DocSetBuilder::new(places.clone()));
    for start in places.clone().step_by(SEARCHED_TERMS_PER_STEP) {
        let some = start..places.end.min(start + SEARCHED_TERMS_PER_STEP as u32);
        let bytes = dictionary.find_bytes(some, &finder, |place| found.set_all(&[place]));
        pace.spend(bytes / 4).await;
    }
    found.into_set()
}
