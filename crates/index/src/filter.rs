//! Which of a segment's documents pass a filter.

use tideline_model::{Error, ErrorCode, Filter, Result, Value};
use tideline_postings::{DocSet, Postings};

use crate::segment::Rows;

pub(crate) struct Sieve<'a> {
    pub rows: &'a Rows,
    pub postings: &'a Postings,
    pub is_cancelled: &'a dyn Fn() -> bool,
}

impl Sieve<'_> {
    /// The members of `within` that pass. Each step works on what the last one left.
    pub fn passing(&self, filter: &Filter, within: &DocSet) -> Result<DocSet> {
        if within.bounds().is_empty() {
            return Ok(DocSet::default());
        }
        // Each of thousands of clauses may read every row.
        if (self.is_cancelled)() {
            return Err(Error::new(ErrorCode::Incomplete, "the search was cancelled"));
        }
        match filter {
            Filter::In { attribute, values } => {
                Ok(self.holding(attribute, values.iter().map(|value| (value, value)), within))
            }
            Filter::Range { attribute, min, max } => {
                let (min, max) = (Value::Integer(*min), Value::Integer(*max));
                Ok(self.holding(attribute, [(&min, &max)].into_iter(), within))
            }
            Filter::And(parts) => {
                let mut parts: Vec<&Filter> = parts.iter().collect();
                parts.sort_by_key(|part| cost(part));
                parts.into_iter().try_fold(within.clone(), |left, part| self.passing(part, &left))
            }
            Filter::Or(parts) => {
                parts.iter().try_fold(DocSet::default(), |all, part| Ok(all.or(&self.passing(part, within)?)))
            }
            Filter::Not(part) => Ok(within.and_not(&self.passing(part, within)?)),
            Filter::Match(expression) => self.postings.matching(expression, within, self.is_cancelled),
        }
    }

    fn holding<'v>(
        &self,
        attribute: &str,
        ranges: impl Iterator<Item = (&'v Value, &'v Value)>,
        within: &DocSet,
    ) -> DocSet {
        let Some(column) = self.rows.columns.get(attribute) else { return DocSet::default() };
        let bounds = within.bounds();
        let mut lists: Vec<&[u32]> = Vec::new();
        let mut all_ascend = true;
        for (min, max) in ranges {
            all_ascend &= min == max;
            let holders = column.between(min, max);
            let place = |ordinal: u32| holders.partition_point(|&holder| holder < ordinal);
            // One value's holders ascend, so those outside the bounds need not be looked at.
            lists.push(if min == max { &holders[place(bounds.start)..place(bounds.end)] } else { holders });
        }
        lists.retain(|list| !list.is_empty());
        // A value may be named a million times. A document has one, so it begins only that one's list.
        lists.sort_unstable_by_key(|list| list[0]);
        lists.dedup_by_key(|list| list[0]);
        match lists[..] {
            [list] if is_run(list, all_ascend) => within.within(list[0]..list[0] + list.len() as u32),
            _ => {
                let holders = lists.into_iter().flatten().copied().filter(|holder| bounds.contains(holder));
                holders.collect::<DocSet>().and(within)
            }
        }
    }
}

/// True for a value of `cluster_by`, which then needs no bitset.
fn is_run(ordinals: &[u32], ascend: bool) -> bool {
    if ascend {
        return (ordinals[ordinals.len() - 1] - ordinals[0]) as usize == ordinals.len() - 1;
    }
    ordinals.iter().zip(ordinals[0]..).all(|(&ordinal, expected)| ordinal == expected)
}

/// Orders the parts of an `and`: the text is read last, and for the fewest documents.
fn cost(filter: &Filter) -> u8 {
    match filter {
        Filter::In { .. } => 0,
        Filter::Range { .. } => 1,
        Filter::And(parts) | Filter::Or(parts) => parts.iter().map(cost).max().unwrap_or(0),
        Filter::Not(part) => cost(part).max(1),
        Filter::Match(_) => 2,
    }
}
