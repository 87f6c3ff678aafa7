//! Applies a whole filter to a segment. Conditions on attributes are cheap and are evaluated at
//! once. `match` expressions are compiled into a matcher, which the caller runs when and where it
//! needs to.

mod recent;
mod sieve;
mod similar;

use tideline_model::{Filter, Held, Related, Result, Written};
use tideline_postings::{Condition, DocSet, DocSetBuilder, Matcher, Pacer, run_steps};

use crate::SegmentView;
use crate::filter::AttributeFilter;
pub use sieve::Sieve;

/// A filter that is partly evaluated. The documents that pass are those of `within` that `matcher`
/// matches, or all of `within` if there is no matcher.
pub struct Selection {
    pub within: DocSet,
    pub matcher: Option<Matcher>,
}

impl SegmentView {
    /// The visible documents that pass the filter. It fails with `incomplete` soon after
    /// `is_cancelled` returns true. It reserves nothing, so it is for tests.
    pub fn passing(&self, filter: Option<&Filter>, is_cancelled: &dyn Fn() -> bool) -> Result<DocSet> {
        match filter {
            None => Ok(self.visible().clone()),
            Some(_) => run_steps(self.passing_in_steps(filter, &mut Pacer::without_limit()), is_cancelled),
        }
    }

    /// Like [`Self::passing`], for a caller that does its own pausing and cancelling.
    pub(crate) async fn passing_in_steps(&self, filter: Option<&Filter>, pace: &mut Pacer) -> Result<DocSet> {
        let Some(filter) = filter else { return Ok(self.visible().clone()) };
        match self.select(filter, pace).await? {
            Selection { within, matcher: None } => Ok(within),
            Selection { within, matcher: Some(it) } => it.matching(self.postings(), within, pace).await,
        }
    }

    /// Does the first part of [`Self::passing`]. This is for a caller that divides the matching
    /// among threads, or needs it for only some documents.
    pub async fn select(&self, filter: &Filter, pace: &mut Pacer) -> Result<Selection> {
        let mut held = pace.room.held();
        let condition = match self.recall_narrowed(filter) {
            Some((clause, passing)) => self.all_of(clause, &passing, &mut held, pace).await?,
            None => self.condition(filter, self.visible(), &mut held, pace).await?,
        };
        let within = match &condition {
            Condition::Among(within) => return Ok(Selection { within: within.clone(), matcher: None }),
            Condition::And(parts) if let Some(Condition::Among(within)) = parts.last() => within.clone(),
            _ => self.visible().clone(),
        };
        let matcher = Matcher::within(self.postings(), condition, &within, held, pace).await?;
        Ok(Selection { within, matcher: Some(matcher) })
    }

    /// Translates a filter into the condition that a member of `within` must meet. For a filter
    /// without `match`, that is simply the set of the members that pass. `held` grows by the
    /// sets that a condition with `match` keeps.
    async fn condition<'f>(
        &self,
        filter: &'f Filter,
        within: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        if within.bounds().is_empty() {
            return Ok(Condition::Among(DocSet::default()));
        }
        if let Some(attribute) = attribute_of(filter) {
            self.fold_patches(attribute, within, pace).await?;
        }
        // A filter can have thousands of clauses, and each may read every row, so each one counts
        // as effort.
        pace.spend(CLAUSE_EFFORT + within.bounds().len() / 2).await;
        Ok(match filter {
            Filter::Match(expression) => Condition::Match(expression),
            Filter::And(parts) => Box::pin(self.all_of(parts, within, held, pace)).await?,
            Filter::Or(parts) => Box::pin(self.any_of(parts, within, held, pace)).await?,
            Filter::Related(related) => Box::pin(self.related(related, within, held, pace)).await?,
            Filter::Similar(similar) => {
                Condition::Among(Box::pin(self.similar(similar, within, pace)).await?)
            }
            Filter::Written(written) => Condition::Among(self.written(written, within, pace).await),
            Filter::Not(part) => match Box::pin(self.condition(part, within, held, pace)).await? {
                Condition::Among(failing) => Condition::Among(within.and_not(&failing)),
                condition => Condition::Not(Box::new(condition)),
            },
            _ => Condition::Among(AttributeFilter { view: self }.passing(filter, within, pace).await?),
        })
    }

    /// Translates an `and`. Each part looks only at the documents that passed the earlier ones. The
    /// set that is left comes last in the result, where [`Self::select`] expects it.
    async fn all_of<'f>(
        &self,
        parts: &'f [Filter],
        within: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let mut parts = Vec::from_iter(parts.iter().flat_map(Filter::conjuncts));
        // A matter is one run of ordinals, so no later part needs to look at the others.
        parts.sort_by_cached_key(|part| (!self.names_clusters(part), cost(part)));
        let mut left = within.clone();
        let mut others = Vec::new();
        for part in parts {
            match self.condition(part, &left, held, pace).await? {
                Condition::Among(passing) => left = passing,
                other => others.push(other),
            }
        }
        join(left, others, Condition::And, held)
    }

    /// Whether the filter lists values of `cluster_by`.
    fn names_clusters(&self, filter: &Filter) -> bool {
        let clusters = self.segment.clusters.get().and_then(Option::as_ref);
        matches!(filter, Filter::In { attribute, .. } if clusters.is_some_and(|it| it.is_by(attribute)))
    }

    /// Translates a `related`. A document that passes the inner filter has already contributed its
    /// value to the collected ones, so the inner filter needs to be applied only to documents
    /// without a value.
    async fn related<'f>(
        &self,
        related: &'f Related,
        within: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let values = related.values.as_ref().ok_or_else(Related::lacks_values)?;
        let by_value = AttributeFilter { view: self }.holding_any(&related.by, values, within, pace).await?;
        let without_value = self.without_value(&related.by, within)?;
        if without_value.is_empty() {
            return Ok(Condition::Among(by_value));
        }
        if let Some(passing) = Self::digest_to_remember(&related.to).and_then(|it| self.recall_passing(it)) {
            return Ok(Condition::Among(by_value.or(&passing.and(&without_value))));
        }
        Ok(match self.condition(&related.to, &without_value, held, pace).await? {
            Condition::Among(passing) => Condition::Among(by_value.or(&passing)),
            condition => {
                let by_filter = join(without_value, vec![condition], Condition::And, held)?;
                join(by_value, vec![by_filter], Condition::Or, held)?
            }
        })
    }

    /// The members of `within` that were upserted by one of these writes. Segments hold runs of writes, so most
    /// pass or fail as a whole.
    async fn written(&self, written: &Written, within: &DocSet, pace: &mut Pacer) -> DocSet {
        let rows = &self.segment.rows;
        match written.count_within(rows.first_number, rows.last_number) {
            0 => DocSet::default(),
            count if count > rows.last_number.0 - rows.first_number.0 => within.clone(),
            _ => {
                let mut passing = DocSetBuilder::new(within.bounds());
                for some in within.cut(NUMBERS_PER_STEP) {
                    passing.add(&DocSet::from_fn(some.bounds(), |it| written.contains(self.number(it))));
                    pace.spend(NUMBER_EFFORT * some.bounds().len()).await;
                }
                passing.into_subset_of(within)
            }
        }
    }

    async fn any_of<'f>(
        &self,
        parts: &'f [Filter],
        within: &DocSet,
        held: &mut Held,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let mut passing = DocSet::default();
        let mut others = Vec::new();
        for part in parts {
            match self.condition(part, within, held, pace).await? {
                Condition::Among(more) => passing = passing.or(&more),
                other => others.push(other),
            }
        }
        join(passing, others, Condition::Or, held)
    }
}

/// The minimum effort of one clause, in the units of [`Pacer::spend`].
const CLAUSE_EFFORT: usize = 200;
/// The effort of testing the number of one document's write.
const NUMBER_EFFORT: usize = 4;
const NUMBERS_PER_STEP: u32 = 1 << 14;

fn join<'f>(
    set: DocSet,
    mut others: Vec<Condition<'f>>,
    operator: fn(Vec<Condition<'f>>) -> Condition<'f>,
    held: &mut Held,
) -> Result<Condition<'f>> {
    if others.is_empty() {
        return Ok(Condition::Among(set));
    }
    held.add(set.own_bytes())?;
    others.push(Condition::Among(set));
    Ok(operator(others))
}

/// The attribute whose column the clause itself reads.
fn attribute_of(filter: &Filter) -> Option<&str> {
    match filter {
        Filter::In { attribute, .. }
        | Filter::Range { attribute, .. }
        | Filter::Between { attribute, .. }
        | Filter::Like { attribute, .. }
        | Filter::LikeAsWritten { attribute, .. }
        | Filter::Exists(attribute) => Some(attribute),
        Filter::Related(related) => Some(&related.by),
        Filter::And(_) | Filter::Or(_) | Filter::Not(_) | Filter::Match(_) => None,
        Filter::Similar(_) | Filter::Written(_) => None,
    }
}

/// A rough rank of how expensive a filter is. The parts of an `and` run in this order, so the text
/// is read last and for the fewest documents.
fn cost(filter: &Filter) -> u8 {
    match filter {
        Filter::In { .. } => 0,
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(cost).max().unwrap_or(0),
        Filter::Not(part) => cost(part).max(1),
        Filter::Related(related) => cost(&related.to).max(1),
        Filter::Match(_) | Filter::Similar(_) => 2,
        _ => 1,
    }
}
