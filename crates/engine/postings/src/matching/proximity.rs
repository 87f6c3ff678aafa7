//! Finds phrases, and words that are near each other, in one batch of candidates at a time.
//!
//! An expression runs like a regular expression over sets of places: given the places where it may
//! start, each part yields the places where it can end. The occurrences themselves are never
//! listed, because nested proximity can have quadratically many.

use tideline_model::Result;

use super::batch::CandidateBatch;
use super::places::Places;
use super::{Arrangement, Phrase, Side, spans};
use crate::doc_set::DocSetBuilder;
use crate::{DocSet, Pacer, Postings};

/// The usual number of places in a batch, chosen so that a few sets of them fit in the second-level
/// cache.
const LEAST_BATCH_PLACES: usize = 1 << 19;
/// Each batch has to open every term's list again, so a pattern with many terms gets larger
/// batches, up to a limit.
const BATCH_PLACES_PER_TERM: usize = 1 << 13;
const MOST_BATCH_PLACES: usize = 1 << 23;
/// The limit for `NOT W/n` is lower, because it lists occurrences and can't pause in the middle of
/// a list.
const MOST_LISTED_PLACES: usize = 1 << 20;
/// How many sets of places each level of nesting keeps at once. A batch is never less than a whole
/// document, so they can be large.
const SETS_A_LEVEL: usize = 4;

impl Arrangement {
    /// The candidates in which the words are arranged in this way.
    pub async fn holders(
        &self,
        postings: &Postings,
        candidates: &DocSet,
        pace: &mut Pacer,
    ) -> Result<DocSet> {
        let places = self.batch_places();
        let mut found = DocSetBuilder::new(candidates.bounds());
        let mut next = match self {
            Arrangement::Occurs(Side::Phrase(phrase)) => {
                phrase.find_plainly(postings, candidates, &mut found, pace).await?
            }
            _ => 0,
        };
        while let Some(first) = candidates.next_from(next) {
            let batch = CandidateBatch::first_of(postings, &candidates.within(first..u32::MAX), places);
            next = batch.documents.bounds().end;
            let _places = pace.room.hold(SETS_A_LEVEL * self.depth() * batch.words() * size_of::<u64>())?;
            pace.spend(2 * batch.words()).await;
            match self {
                Arrangement::Occurs(side) => {
                    found.add(&batch.documents_with(&side.ends(&batch, None, pace).await?));
                }
                Arrangement::NotNear { left, right, distance } => {
                    found.set_all(&spans::holders_not_near(&batch, left, right, *distance, pace).await?);
                }
            }
        }
        Ok(found.into_set())
    }

    fn depth(&self) -> usize {
        match self {
            Arrangement::Occurs(side) => side.depth(),
            // It keeps lists at each level, which it reserves itself, and sets only for a phrase.
            Arrangement::NotNear { .. } => 1,
        }
    }

    fn batch_places(&self) -> usize {
        let (terms, most) = match self {
            Arrangement::Occurs(side) => (side.terms(), MOST_BATCH_PLACES),
            Arrangement::NotNear { left, right, .. } => (left.terms() + right.terms(), MOST_LISTED_PLACES),
        };
        let places = (terms * BATCH_PLACES_PER_TERM).clamp(LEAST_BATCH_PLACES, most);
        match self {
            Arrangement::Occurs(_) => places,
            // Each level of nesting may keep a list, so a deeper expression gets smaller batches.
            Arrangement::NotNear { left, right, .. } => places / left.depth().max(right.depth()),
        }
    }
}

/// One side of `W/n`, which is evaluated twice: once for each order of the two sides.
enum Operand<'a> {
    /// A phrase. All its occurrences have the same length, so its positions are read once and used
    /// for both orders.
    Found {
        ends: Places,
        length: usize,
    },
    Unread(&'a Side),
}

impl Side {
    fn depth(&self) -> usize {
        1 + match self {
            Side::Phrase(_) => 0,
            Side::Near { left, right, .. } => left.depth().max(right.depth()),
            Side::Or(sides) => sides.iter().map(Side::depth).max().unwrap_or(0),
        }
    }

    fn terms(&self) -> usize {
        match self {
            Side::Phrase(phrase) => phrase.words.iter().flat_map(|(word, _)| word).map(|it| it.terms()).sum(),
            Side::Near { left, right, .. } => left.terms() + right.terms(),
            Side::Or(sides) => sides.iter().map(Side::terms).sum(),
        }
    }

    /// The places at which the side's occurrences end. Only occurrences that begin at one of
    /// `starts` count, or all of them if that is `None`.
    async fn ends(
        &self,
        batch: &CandidateBatch<'_>,
        starts: Option<&Places>,
        pace: &mut Pacer,
    ) -> Result<Places> {
        if starts.is_some_and(Places::is_empty) {
            return Ok(batch.no_places());
        }
        match self {
            Side::Phrase(phrase) => phrase.ends(batch, starts, pace).await,
            Side::Or(sides) => {
                let mut ends = batch.no_places();
                for side in sides {
                    ends = ends.or(&Box::pin(side.ends(batch, starts, pace)).await?);
                }
                Ok(ends)
            }
            Side::Near { left, right, distance, is_ordered: true } => {
                let left = Operand::Unread(left);
                let right = Operand::Unread(right);
                ends_in_order(batch, [&left, &right], *distance, starts, pace).await
            }
            Side::Near { left, right, distance, is_ordered: false } => {
                let left = Operand::new(left, batch, pace).await?;
                let right = Operand::new(right, batch, pace).await?;
                let ends = ends_in_order(batch, [&left, &right], *distance, starts, pace).await?;
                Ok(ends.or(&ends_in_order(batch, [&right, &left], *distance, starts, pace).await?))
            }
        }
    }
}

async fn ends_in_order(
    batch: &CandidateBatch<'_>,
    [earlier, later]: [&Operand<'_>; 2],
    distance: u32,
    starts: Option<&Places>,
    pace: &mut Pacer,
) -> Result<Places> {
    let followers = earlier.ends(batch, starts, pace).await?.followers(distance, &batch.continuations());
    pace.spend(4 * batch.words()).await;
    later.ends(batch, Some(&followers), pace).await
}

impl<'a> Operand<'a> {
    async fn new(side: &'a Side, batch: &CandidateBatch<'_>, pace: &mut Pacer) -> Result<Self> {
        let Side::Phrase(phrase) = side else { return Ok(Self::Unread(side)) };
        Ok(Self::Found { ends: phrase.ends(batch, None, pace).await?, length: phrase.length() })
    }

    async fn ends(
        &self,
        batch: &CandidateBatch<'_>,
        starts: Option<&Places>,
        pace: &mut Pacer,
    ) -> Result<Places> {
        match (self, starts) {
            (Self::Found { ends, .. }, None) => Ok(ends.clone()),
            (Self::Found { ends, length }, Some(starts)) => Ok(starts.clone().advanced(length - 1).and(ends)),
            (Self::Unread(side), _) => Box::pin(side.ends(batch, starts, pace)).await,
        }
    }
}

impl Phrase {
    pub fn length(&self) -> usize {
        self.words.len()
    }

    /// Like [`Side::ends`]. Each word is read only in the documents where the rarer words were in
    /// the right positions.
    pub async fn ends(
        &self,
        batch: &CandidateBatch<'_>,
        starts: Option<&Places>,
        pace: &mut Pacer,
    ) -> Result<Places> {
        let mut ends = starts.map(|starts| starts.clone().advanced(self.length() - 1));
        for (read, (word, following)) in self.words.iter().enumerate() {
            // The first word alone can't rule out a candidate, since every candidate has it.
            let wanted = match &ends {
                Some(ends) if starts.is_some() || read > 1 => batch.documents_with(ends),
                _ => batch.documents.clone(),
            };
            if wanted.is_empty() {
                return Ok(batch.no_places());
            }
            let places = match word {
                Some(word) => batch.places_of(word, &wanted, pace).await?,
                None => batch.tokens(),
            };
            let own_ends = places.advanced(*following);
            ends = Some(match ends {
                Some(ends) => own_ends.and(&ends),
                None => own_ends,
            });
            pace.spend(2 * batch.words()).await;
        }
        Ok(ends.expect("a phrase has a word"))
    }
}
