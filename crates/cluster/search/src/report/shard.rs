//! A shard's part of a term report. All of its work is done in short turns, several at a time, and
//! stops when the future is dropped.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use tideline_index::{SegmentView, TermCounter, TermHits, View};
use tideline_model::{Result, ShardTerms, TermReport, TermShare, TermTable};
use tideline_postings::Pacer;
use tideline_runtime::Env;
use tideline_transport::encode;

use super::{ShardAnswer, reserve};
use crate::turns::in_turns;

/// How many threads one shard's terms may keep busy.
const TURNS_AT_ONCE: usize = 8;
/// Small segments and rare words take microseconds, so several terms share a change of threads.
const TERMS_A_BATCH: usize = 8;

pub(crate) async fn count_terms(env: &Env, view: View, asked: Arc<ShardTerms>) -> Result<ShardAnswer> {
    let is_salvage = asked.is_salvage;
    let open = move || if is_salvage { view.remains().0 } else { view }.segments().map(<[_]>::to_vec);
    let segments = env.compute(0, open).await?;
    let _memory = reserve(env, bytes_to_count(&segments, &asked))?;
    let counters = counters(env, segments, &asked).await?;
    let mut bytes: usize = counters.iter().map(|counter| counter.families().bytes()).sum();
    // It is no use dividing one family.
    let most_pieces = counters.iter().map(|counter| counter.families().len()).max().unwrap_or(0);
    let can_be_divided = most_pieces > 1 && asked.partition.can_be_divided();
    let too_long =
        |bytes: usize| ShardAnswer::TooLong { pieces: most_pieces.min(1 + bytes / asked.max_bytes.max(1)) };
    // Half of the room is left for the hits, so that the terms are seldom counted in vain.
    if can_be_divided && 2 * bytes > asked.max_bytes {
        return Ok(too_long(2 * bytes));
    }

    let terms = asked.report.terms.len();
    let batches =
        (0..terms).step_by(TERMS_A_BATCH).flat_map(|first| (0..counters.len()).map(move |it| (it, first)));
    let count = |(segment, first): (usize, usize)| {
        let work = count_batch(counters[segment].clone(), asked.clone(), first, pacer(env));
        async move { in_turns(env, work).await.map(|hits| (segment, first, hits)) }
    };
    let mut counted = stream::iter(Vec::from_iter(batches)).map(count).buffer_unordered(TURNS_AT_ONCE);
    let mut found: Vec<Vec<(usize, TermHits)>> = counters.iter().map(|_| Vec::new()).collect();
    while let Some((segment, first, hits)) = counted.try_next().await? {
        bytes += hits.iter().map(TermHits::bytes).sum::<usize>();
        found[segment].extend((first..).zip(hits));
        if can_be_divided && bytes > asked.max_bytes {
            return Ok(too_long(bytes * terms / (first + TERMS_A_BATCH).min(terms)));
        }
    }
    drop(counted);
    in_turns(env, share(counters.into_iter().zip(found).collect(), asked.clone(), pacer(env))).await
}

/// About the most memory that counting takes, the answer included.
fn bytes_to_count(segments: &[SegmentView], ShardTerms { report, max_bytes, .. }: &ShardTerms) -> usize {
    const DOCUMENT_BYTES: usize = 96;
    const CELL_BYTES: usize = 8;
    let terms = report.terms.len();
    let mut bytes = 0;
    let mut possible_hits = 0;
    for documents in segments.iter().map(|segment| segment.visible().bounds().len()) {
        let groups = if report.split.is_some() { documents } else { 1 };
        bytes += DOCUMENT_BYTES * documents + CELL_BYTES * (groups * terms).min(TermReport::MAX_CELLS);
        possible_hits += documents * terms;
    }
    // A hit in a family takes about a byte, and then another as it is encoded.
    bytes + if report.family.is_some() { 2 * possible_hits.min(*max_bytes) } else { 0 }
}

async fn counters(
    env: &Env,
    segments: Vec<SegmentView>,
    asked: &Arc<ShardTerms>,
) -> Result<Vec<Arc<TermCounter>>> {
    let counter = |segment| {
        let asked = asked.clone();
        let mut pace = pacer(env);
        in_turns(env, async move {
            let ShardTerms { report, within, partition, .. } = &*asked;
            TermCounter::new(segment, report, within.as_ref(), *partition, &mut pace).await.map(Arc::new)
        })
    };
    stream::iter(segments).map(counter).buffered(TURNS_AT_ONCE).try_collect().await
}

fn pacer(env: &Env) -> Pacer {
    Pacer::within(&env.memory.room_for_searches())
}

async fn count_batch(
    counter: Arc<TermCounter>,
    asked: Arc<ShardTerms>,
    first: usize,
    mut pace: Pacer,
) -> Result<Vec<TermHits>> {
    let mut hits = Vec::new();
    for (term, expression) in asked.report.terms.iter().enumerate().skip(first).take(TERMS_A_BATCH) {
        hits.push(counter.count(term, expression, &mut pace).await?);
    }
    Ok(hits)
}

/// A segment's counter, and each term's place and hits.
type Counted = (Arc<TermCounter>, Vec<(usize, TermHits)>);

async fn share(counted: Vec<Counted>, asked: Arc<ShardTerms>, mut pace: Pacer) -> Result<ShardAnswer> {
    let mut share = TermShare { table: TermTable::new(asked.report.terms.len()), segments: Vec::new() };
    for (counter, mut hits) in counted {
        hits.sort_unstable_by_key(|(term, _)| *term);
        let (table, families) =
            counter.finish(hits.into_iter().map(|(_, hits)| hits).collect(), &mut pace).await;
        share.table.add(table);
        asked.report.check_split_values(share.table.split.keys().flatten().count())?;
        share.segments.extend((!families.is_empty()).then_some(families));
    }
    Ok(ShardAnswer::Share(encode(&share)))
}
