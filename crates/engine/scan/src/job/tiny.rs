//! Decides whether a search takes too little time to be worth a change of threads. Such a one runs where its request
//! arrived, and delays the node's frames meanwhile, so the limits are low.

use tideline_index::View;
use tideline_model::{Filter, Ranking, ShardQuery};
use tideline_postings::DocSet;

use super::MAX_FEW_TERMS;
use crate::shards::Shards;

const MAX_LIMIT: u32 = 100;
const MAX_VALUES: usize = 256;
/// The most rows to scan. There may be more if few documents hold the terms, or if fewer still hold a required one.
const MAX_ROWS: u64 = 1 << 16;
const MAX_ROWS_FOR_RARE_TERMS: u64 = 1 << 18;
const MAX_ROWS_FOR_A_RARE_REQUIRED_TERM: u64 = 1 << 20;
const MAX_HOLDERS_OF_A_RARE_REQUIRED_TERM: u64 = 1 << 13;
/// A search of one matter opens its lists in each segment, however few of the rows it scans.
const MAX_ROWS_BESIDE_A_MATTER: u64 = 1 << 21;

/// For a search whose filter [is plain](is_plain), but for the ranking's terms at the `required` places.
pub fn is_short(shards: &Shards, query: &ShardQuery, required: &[usize]) -> bool {
    let has_short_ranking = match &query.ranking {
        Ranking::Listing => true,
        Ranking::Text(text) => text.terms.len() <= MAX_FEW_TERMS,
        Ranking::Vector(_) | Ranking::Sum { .. } | Ranking::Sorted(_) => false,
    };
    if !(has_short_ranking && query.limit <= MAX_LIMIT && shards.views.iter().all(View::is_in_memory)) {
        return false;
    }
    let rows = shards.views.iter().map(View::rows).sum::<u64>();
    let is_small = |sets: &[DocSet]| sets.iter().map(|it| it.bounds().len() as u64).sum::<u64>() <= MAX_ROWS;
    rows <= most_rows(query, required)
        || rows <= MAX_ROWS_BESIDE_A_MATTER
            && shards.in_one_cluster(query.filter.as_ref()).is_some_and(is_small)
}

fn most_rows(query: &ShardQuery, required: &[usize]) -> u64 {
    let holding = &query.statistics.holding;
    let postings = holding.iter().fold(0, |sum: u64, &it| sum.saturating_add(it));
    if required
        .iter()
        .filter_map(|&place| holding.get(place))
        .any(|&it| it <= MAX_HOLDERS_OF_A_RARE_REQUIRED_TERM)
    {
        MAX_ROWS_FOR_A_RARE_REQUIRED_TERM
    } else if query.ranking.text().is_some() && postings <= MAX_ROWS {
        MAX_ROWS_FOR_RARE_TERMS
    } else {
        MAX_ROWS
    }
}

pub fn is_plain(filter: Option<&Filter>) -> bool {
    match filter {
        None | Some(Filter::Range { .. }) => true,
        Some(Filter::In { values, .. }) => values.len() <= MAX_VALUES,
        Some(_) => false,
    }
}
