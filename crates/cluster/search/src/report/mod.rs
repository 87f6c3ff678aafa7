//! Reports: the expansions of `explain`, which are counted as facets are, and the term report.

mod shard;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
pub(crate) use shard::count_terms;
use tideline_model::{
    Bucket, Error, ErrorCode, Expandable, Expansion, Facet, Figures, Filter, Held, Match, Partition, Ranking,
    Report, ReportResult, Result, Search, ShardTerms, Subject, TallyQuery, TallySource, TermReport,
    TermShare, TermTable, Value,
};
use tideline_protocol::Task;
use tideline_runtime::{Charge, Env, Purpose};
use tideline_scheduler::Lane;
use tideline_transport::decode;

use crate::coordinator::Coordinator;
use crate::fetch::Reservation;

/// The limit is low because each of them takes some tens of kilobytes of a shard's answer.
const PATTERNS_A_ROUND: usize = 16;
/// A shard's answer is one frame on a link that searches share, so however few the shards are, it may
/// take only this part of what a round may.
const FEWEST_SHARES: usize = 8;
/// Decoded and joined, shares take about this many times their size.
const JOINING_FACTOR: usize = 6;
/// Finding the relatives of a report's matters pays if those have at most one document in this many.
const DOCUMENTS_PER_OWN: u64 = 4;

/// A shard's answer in a round of a term report.
#[derive(Serialize, Deserialize)]
pub(crate) enum ShardAnswer {
    /// An encoded [`TermShare`]. It is large, so it is encoded and decoded off the async threads.
    Share(Bytes),
    /// The share would be too long, and should be asked for in about so many pieces.
    TooLong { pieces: usize },
}

impl Coordinator<'_> {
    pub async fn report(&mut self, report: Report) -> Result<ReportResult> {
        let schema = self.collection.schema.clone();
        let mut report = self.searcher.env.compute(0, move || schema.validate_report(report)).await?;
        self.left_out.narrow_report(&mut report);
        let Report { subject, within, scope, .. } = report;
        self.scope = scope;
        let figures = async {
            match subject {
                Subject::Expansions(expression) => {
                    self.expansions(&expression, within).await.map(Figures::Expansions)
                }
                Subject::Terms(terms) => self.term_table(terms, within).await.map(Figures::Terms),
            }
        };
        let (chain, figures) = futures::try_join!(self.chain(), figures)?;
        Ok(ReportResult {
            snapshot: self.snapshot,
            chain,
            token_rule: self.collection.schema.token_rule,
            figures,
        })
    }

    async fn expansions(&self, expression: &Match, within: Option<Filter>) -> Result<Vec<Expansion>> {
        let query = TallyQuery { filter: within, ..TallyQuery::default() };
        let facet =
            |it: &Expandable| (TallySource::Tokens(it.clone()), Facet::Top(Report::MAX_TOKENS as u32));
        let token = |Bucket { value, count }| match value {
            Value::Keyword(token) => Ok((token, count)),
            _ => Err(unreadable()),
        };
        let expandables = expression.expandables();
        let is_before_a_purge = self.collection.shards.iter().any(|shard| self.snapshot < shard.last_purge);
        if expandables.is_empty() && is_before_a_purge {
            // There is nothing to count, but only the shards know whether a search would be refused.
            self.winners(&Search::top(1, Ranking::Listing)).await?;
        }
        let mut expansions = Vec::new();
        for patterns in expandables.chunks(PATTERNS_A_ROUND) {
            for buckets in self.buckets(&query, patterns.iter().map(facet).collect()).await? {
                expansions.push(buckets.into_iter().map(token).collect::<Result<_>>()?);
            }
        }
        Ok(expansions)
    }

    async fn term_table(&self, mut report: TermReport, within: Option<Filter>) -> Result<TermTable> {
        let related = self.collect_related(report.filter.as_mut()).await?;
        if related.is_some() {
            self.prove_related(report.filter.clone()).await?;
        }
        let (within, _relatives) = match Box::pin(self.relatives_of_clusters(&report)).await? {
            Some((relatives, memory)) => {
                (Some(Filter::And([relatives].into_iter().chain(within).collect())), memory)
            }
            None => (within, None),
        };
        let mut table = TermTable::new(report.terms.len());
        let max_bytes =
            self.searcher.report_bytes / FEWEST_SHARES.max(self.collection.shard_count() as usize);
        let is_salvage = self.salvage.is_some();
        let asked = ShardTerms { report, within, partition: Partition::WHOLE, max_bytes, is_salvage };
        let mut partitions = vec![Partition::WHOLE];
        while let Some(partition) = partitions.pop() {
            let task = Task::Terms(Box::new(ShardTerms { partition, ..asked.clone() }));
            let mut shares = Vec::new();
            let mut most_pieces = None;
            for answer in self.gather(&task, self.every_shard()).await?.into_values() {
                match answer {
                    ShardAnswer::Share(share) => shares.push(share),
                    ShardAnswer::TooLong { pieces } => most_pieces = most_pieces.max(Some(pieces)),
                }
            }
            match most_pieces {
                Some(pieces) if partition.can_be_divided() => partitions.extend(partition.divided(pieces)),
                Some(_) => return Err(unreadable()),
                None => {
                    let env = &self.searcher.env;
                    let _memory =
                        reserve(env, JOINING_FACTOR * shares.iter().map(Bytes::len).sum::<usize>())?;
                    table = env.compute_in(Lane::Long, move || with_shares(table, &shares)).await?;
                }
            }
            asked.report.check_split_values(table.split.keys().flatten().count())?;
        }
        Ok(table.finished())
    }

    /// Only the proof of a ranking checks the values of `related`, so a listing is run to get that proof.
    async fn prove_related(&self, filter: Option<Filter>) -> Result<()> {
        self.winners(&Search { filter, ..Search::top(1, Ranking::Listing) }).await.map(drop)
    }

    /// If the report counts families and its filter lists values of `cluster_by`, a filter for all that can change a figure:
    /// the documents with those values, and their relatives. Without it the shards list the families of all matters.
    async fn relatives_of_clusters(
        &self,
        report: &TermReport,
    ) -> Result<Option<(Filter, Option<(Reservation, Held)>)>> {
        let cluster_by = self.collection.schema.cluster_by.as_ref();
        let names_clusters =
            |it: &&Filter| matches!(it, Filter::In { attribute, .. } if Some(attribute) == cluster_by);
        let clusters = report.filter.iter().flat_map(Filter::conjuncts).find(names_clusters);
        let (Some(family), Some(clusters), None) = (&report.family, clusters, &self.scope) else {
            return Ok(None);
        };
        let [own, all] = [Some(clusters.clone()), None].map(|filter| Search {
            filter,
            count: true,
            ..Search::top(1, Ranking::Listing)
        });
        let (own, all) = futures::try_join!(self.winners(&own), self.winners(&all))?;
        if own.count.map(|own| own * DOCUMENTS_PER_OWN) > all.count {
            return Ok(None);
        }
        let mut relatives = Filter::related(family, clusters.clone());
        let memory = match self.collect_related(Some(&mut relatives)).await {
            Err(error) if matches!(error.code, ErrorCode::TooLarge | ErrorCode::Overloaded) => {
                return Ok(None);
            }
            collected => collected?,
        };
        self.prove_related(Some(relatives.clone())).await?;
        Ok(Some((relatives, memory)))
    }
}

/// Adds all shards' shares of one partition to the table.
fn with_shares(mut table: TermTable, shares: &[Bytes]) -> Result<TermTable> {
    let mut segments = Vec::new();
    for share in shares {
        let share: TermShare = decode(share).ok_or_else(unreadable)?;
        table.add(share.table);
        segments.extend(share.segments);
    }
    table.add_families(&segments).ok_or_else(unreadable)?;
    Ok(table)
}

/// Any number of reports may run at once, so each must reserve its memory. If that fails, a retry will
/// succeed once other reports have ended.
fn reserve(env: &Env, bytes: usize) -> Result<Charge> {
    let reserved = env.memory.reserve(bytes as u64, Purpose::Report);
    reserved.map_err(|error| Error::new(ErrorCode::Overloaded, format!("the term report must wait: {error}")))
}

fn unreadable() -> Error {
    Error::new(ErrorCode::ShardUnavailable, "a shard gave an unreadable part of a report")
}
