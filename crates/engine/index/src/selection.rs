//! Applies a filter to a segment: its attributes at once, and its `match` expressions when asked.

use tideline_model::{Error, Filter, Related, Result};
use tideline_postings::{Condition, DocSet, Matcher, Pacer, run_steps};

use crate::SegmentView;
use crate::filter::AttributeFilter;

/// The documents that pass a filter are those of `within` that the matcher matches, if there is one.
pub struct Selection {
    pub within: DocSet,
    pub matcher: Option<Matcher>,
}

impl SegmentView {
    /// The visible documents that pass. It gives up with `incomplete` once `is_cancelled`.
    pub fn passing(&self, filter: Option<&Filter>, is_cancelled: &dyn Fn() -> bool) -> Result<DocSet> {
        match filter {
            None => Ok(self.visible().clone()),
            Some(_) => run_steps(self.passing_in_steps(filter, &mut Pacer::default()), is_cancelled),
        }
    }

    /// The same, for a caller that takes the steps itself.
    pub(crate) async fn passing_in_steps(&self, filter: Option<&Filter>, pace: &mut Pacer) -> Result<DocSet> {
        let Some(filter) = filter else { return Ok(self.visible().clone()) };
        match self.select(filter, pace).await? {
            Selection { within, matcher: None } => Ok(within),
            Selection { within, matcher: Some(it) } => it.matching(self.postings(), within, pace).await,
        }
    }

    /// The first part of [`Self::passing`], for a caller that shares the matching among threads or needs
    /// only some of it.
    pub async fn select(&self, filter: &Filter, pace: &mut Pacer) -> Result<Selection> {
        let condition = self.condition(filter, self.visible(), pace).await?;
        let within = match &condition {
            Condition::Among(within) => return Ok(Selection { within: within.clone(), matcher: None }),
            Condition::And(parts) if let Some(Condition::Among(within)) = parts.last() => within.clone(),
            _ => self.visible().clone(),
        };
        Ok(Selection { within, matcher: Some(Matcher::new(self.postings(), condition, pace).await?) })
    }

    /// What a member of `within` must meet to pass. Without `match`, that is the set of those that do.
    async fn condition<'f>(
        &self,
        filter: &'f Filter,
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        if within.bounds().is_empty() {
            return Ok(Condition::Among(DocSet::default()));
        }
        // Each of thousands of clauses may read every row.
        pace.spend(CLAUSE_EFFORT + within.bounds().len() / 2).await;
        Ok(match filter {
            Filter::Match(expression) => Condition::Match(expression),
            Filter::And(parts) => Box::pin(self.all_of(parts, within, pace)).await?,
            Filter::Or(parts) => Box::pin(self.any_of(parts, within, pace)).await?,
            Filter::Related(related) => Box::pin(self.related(related, within, pace)).await?,
            Filter::Not(part) => match Box::pin(self.condition(part, within, pace)).await? {
                Condition::Among(failing) => Condition::Among(within.and_not(&failing)),
                condition => Condition::Not(Box::new(condition)),
            },
            _ => Condition::Among(AttributeFilter { view: self }.passing(filter, within, pace).await?),
        })
    }

    /// Each part works on what the ones before it left. That set comes last in the result.
    async fn all_of<'f>(
        &self,
        parts: &'f [Filter],
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let mut parts: Vec<&Filter> = parts.iter().collect();
        parts.sort_by_cached_key(|part| cost(part));
        let mut left = within.clone();
        let mut others = Vec::new();
        for part in parts {
            match self.condition(part, &left, pace).await? {
                Condition::Among(passing) => left = passing,
                other => others.push(other),
            }
        }
        Ok(join(left, others, Condition::And))
    }

    /// A document that passes the inner filter has put its value among the collected ones. So that
    /// filter need only be applied to documents without a value.
    async fn related<'f>(
        &self,
        related: &'f Related,
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let values =
            related.values.as_ref().ok_or_else(|| Error::invalid("`related` came without its values"))?;
        let by_value = AttributeFilter { view: self }.holding_any(&related.by, values, within)?;
        let without_value = self.without_value(&related.by, within)?;
        if without_value.is_empty() {
            return Ok(Condition::Among(by_value));
        }
        Ok(match self.condition(&related.to, &without_value, pace).await? {
            Condition::Among(passing) => Condition::Among(by_value.or(&passing)),
            condition => {
                join(by_value, vec![join(without_value, vec![condition], Condition::And)], Condition::Or)
            }
        })
    }

    async fn any_of<'f>(
        &self,
        parts: &'f [Filter],
        within: &DocSet,
        pace: &mut Pacer,
    ) -> Result<Condition<'f>> {
        let mut passing = DocSet::default();
        let mut others = Vec::new();
        for part in parts {
            match self.condition(part, within, pace).await? {
                Condition::Among(more) => passing = passing.or(&more),
                other => others.push(other),
            }
        }
        Ok(join(passing, others, Condition::Or))
    }
}

/// The least that a clause takes, as [`Pacer::spend`] counts it.
const CLAUSE_EFFORT: usize = 200;

fn join<'f>(
    set: DocSet,
    mut others: Vec<Condition<'f>>,
    operator: fn(Vec<Condition<'f>>) -> Condition<'f>,
) -> Condition<'f> {
    if others.is_empty() {
        return Condition::Among(set);
    }
    others.push(Condition::Among(set));
    operator(others)
}

/// Orders the parts of an `and`: the text is read last, and for the fewest documents.
fn cost(filter: &Filter) -> u8 {
    match filter {
        Filter::In { .. } => 0,
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(cost).max().unwrap_or(0),
        Filter::Not(part) => cost(part).max(1),
        Filter::Related(related) => cost(&related.to).max(1),
        Filter::Match(_) => 2,
        _ => 1,
    }
}
