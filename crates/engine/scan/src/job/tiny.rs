//! Decides whether a search takes too little time to be worth a change of threads. Such a one runs where its request
//! arrived, and delays the node's frames meanwhile, so the limits are low.

use tideline_index::View;
use tideline_model::{Filter, Ranking, ShardQuery};

use super::MAX_SHARED_TERMS;
use super::required::Required;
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

pub fn is_tiny(shards: &Shards, query: &ShardQuery, required: Option<&Required>) -> bool {
    let is_short = match &query.ranking {
        Ranking::Listing => true,
        Ranking::Text(text) => text.terms.len() <= MAX_SHARED_TERMS,
        Ranking::Vector(_) | Ranking::Sum { .. } | Ranking::Sorted(_) => false,
    };
    // The lists of required terms are fetched with the ranking's, so the thread never waits for them.
    let rest = required.map_or(&query.filter, |required| &required.rest).as_ref();
    if !(is_short
        && query.limit <= MAX_LIMIT
        && is_plain(rest)
        && shards.views.iter().all(View::is_in_memory))
    {
        return false;
    }
    let (rows, most_rows) = (shards.views.iter().map(View::rows).sum::<u64>(), most_rows(query, required));
    let is_small_matter = || {
        let sets = shards.in_one_cluster(if query.count { query.filter.as_ref() } else { rest });
        sets.is_some_and(|sets| sets.iter().map(|it| it.bounds().len() as u64).sum::<u64>() <= MAX_ROWS)
    };
    rows <= most_rows || rows <= MAX_ROWS_BESIDE_A_MATTER && is_small_matter()
}

fn most_rows(query: &ShardQuery, required: Option<&Required>) -> u64 {
    let holding = &query.statistics.holding;
    let is_rare =
        |&place: &usize| holding.get(place).is_some_and(|&it| it <= MAX_HOLDERS_OF_A_RARE_REQUIRED_TERM);
    let postings = holding.iter().fold(0, |sum: u64, &it| sum.saturating_add(it));
    if required.is_some_and(|required| required.terms.iter().any(is_rare)) {
        MAX_ROWS_FOR_A_RARE_REQUIRED_TERM
    } else if query.ranking.text().is_some() && postings <= MAX_ROWS {
        MAX_ROWS_FOR_RARE_TERMS
    } else {
        MAX_ROWS
    }
}

fn is_plain(filter: Option<&Filter>) -> bool {
    match filter {
        None | Some(Filter::Range { .. }) => true,
        Some(Filter::In { values, .. }) => values.len() <= MAX_VALUES,
        Some(_) => false,
    }
}
