//! Compares a receipt with what the disclosed documents give, allowing for exactly what withheld ones can have done.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use tideline_api::{CountsBody, Findings, Receipt, TermFigures};
use tideline_model::{Bucket, Details, Facet, Filter, RankKey, Report, Schema, Search, Sort, Subject, Value};
use tideline_reference::HitCollector;

use super::manifest::{Entry, WithheldPart};
use crate::passes::DocumentCounts;
use crate::rerun::Recomputed;
use crate::verdict::{Undecided, VerifiedAnswer};

/// An answer, and the figures that the disclosed documents give by themselves where those differ.
type Confirmed = (VerifiedAnswer, Vec<String>);

pub(super) fn compare(
    entry: &Entry,
    schema: &Schema,
    recomputed: Recomputed,
    counts: DocumentCounts,
) -> Result<Confirmed> {
    let (nothing, withheld) = (WithheldPart::default(), counts.missing);
    let part = entry.withheld.as_ref().unwrap_or(&nothing);
    ensure!(
        part.hits.len() as u64 == counts.missing_hits
            && part.ranks.iter().all(|it| it.len() as u64 <= withheld),
        "the package puts documents into the answer that are not among those it withholds"
    );
    let (confirmed, is_entangled) = match recomputed {
        Recomputed::Search { has_true_statistics: false, .. } => {
            bail!("the receipt's statistics are not the package's")
        }
        Recomputed::Search { search, hits, .. } => {
            let follows_groups = search.collapse.is_some() && search.after.is_some();
            let hits = with_withheld_hits(*hits, part, search, schema)?;
            (
                compare_hits(&entry.receipt, part, hits, withheld)?,
                follows_groups || has_related(&search.filter),
            )
        }
        Recomputed::Report(report, own) => {
            let is_entangled = matches!(&report.subject, Subject::Terms(terms) if has_related(&terms.filter));
            (compare_findings(&entry.receipt, part, own, withheld), is_entangled)
        }
    };
    match confirmed {
        Some(confirmed) => Ok(confirmed),
        None if withheld > 0 && is_entangled => bail!(Undecided(format!(
            "the package has the whole scope, but withholds {withheld} documents, which may have brought their \
             relatives into the answer or kept the rest of their groups out"
        ))),
        None => bail!("the package gives another answer than the one that the receipt was issued for"),
    }
}

fn has_related(filter: &Option<Filter>) -> bool {
    filter.iter().flat_map(Filter::clauses).any(|clause| matches!(clause, Filter::Related(_)))
}

fn with_withheld_hits<'a>(
    mut hits: HitCollector<'a>,
    part: &WithheldPart,
    search: &Search,
    schema: &Schema,
) -> Result<HitCollector<'a>> {
    for hit in &part.hits {
        let sorted_by = match (search.query.sort(), hit.sort.clone().map(Value::from)) {
            (Some(Sort::By { attribute, .. }), Some(value)) => schema.validate_value(attribute, value)?,
            (_, value) => value,
        };
        let key = RankKey { score: hit.score_bits.0, id: hit.id.clone() };
        hits.add_unseen(key, sorted_by, hit.group.clone().map(Value::from).as_ref());
    }
    Ok(hits)
}

fn compare_hits(
    receipt: &Receipt,
    part: &WithheldPart,
    hits: HitCollector,
    withheld: u64,
) -> Result<Option<Confirmed>> {
    let (asked, own) = (receipt.search()?, hits.finish_around(&part.ranks));
    let matches = own.count - part.hits.len() as u64;
    let bucket = |it: &tideline_api::BucketBody| Bucket { value: it.value.clone().into(), count: it.count };
    let mut details = Details { sorts: own.details.sorts, facets: BTreeMap::new() };
    let mut own_figures = Vec::from_iter(
        receipt.count.filter(|&it| it != matches).map(|_| format!("{matches} documents match")),
    );
    for (name, own) in own.details.facets {
        let most = if let Facet::Top(top) = asked.facets[&name] { top as usize } else { usize::MAX };
        let stated = match part.facets.get(&name) {
            Some(stated) => stated.iter().map(bucket).collect(),
            None => own[..own.len().min(most)].to_vec(),
        };
        let [own_counts, stated_counts] =
            [&own, &stated].map(|all| all.iter().map(|it| (&it.value, it.count)).collect());
        if !are_top_counts(&stated_counts, most, (&own_counts, 0), withheld)
            || withheld == 0 && !own.starts_with(&stated)
        {
            return Ok(None);
        }
        let differing =
            stated_counts.keys().map(|value| (value, own_counts.get(value).copied().unwrap_or(0)));
        let differing = differing.filter(|&(value, own)| stated_counts[value] != own);
        let json = |value: &Value| serde_json::json!(tideline_api::Attribute::from(value.clone()));
        own_figures
            .extend(differing.map(|(value, own)| format!("{own} matches have {name} = {}", json(value))));
        details.facets.insert(name, stated);
    }
    let returned = BTreeSet::from_iter(own.hits.iter().map(|hit| &hit.id));
    let is_same = receipt.is_for(own.hits.iter(), receipt.count, &details)
        && part.hits.iter().all(|hit| returned.contains(&hit.id))
        && asked.count == receipt.count.is_some()
        && receipt.count.is_none_or(|count| (own.count..=matches + withheld).contains(&count));
    Ok(is_same.then_some((VerifiedAnswer::Hits(own.hits), own_figures)))
}

/// Whether `stated` could be the `most` highest counts, if each of the `withheld` documents adds at most one to each
/// count. The disclosed documents give those in `own`, and at most `unlisted` for any other key.
fn are_top_counts<K: Ord>(
    stated: &BTreeMap<K, u64>,
    most: usize,
    (own, unlisted): (&BTreeMap<K, u64>, u64),
    withheld: u64,
) -> bool {
    let bar = if stated.len() == most { stated.values().copied().min().unwrap_or(0) } else { 0 };
    let is_possible = |(key, count): (&K, &u64)| {
        own.get(key).map_or(1..=unlisted + withheld, |&own| own..=own + withheld).contains(count)
    };
    stated.len() <= most
        && stated.iter().all(is_possible)
        && own.iter().all(|(key, &count)| stated.contains_key(key) || count <= bar)
}

fn compare_findings(
    receipt: &Receipt,
    part: &WithheldPart,
    own: Findings,
    withheld: u64,
) -> Option<Confirmed> {
    if receipt.is_for_findings(&own) {
        return Some((VerifiedAnswer::Findings(own), Vec::new()));
    }
    let stated = Findings::from(part.findings.clone().filter(|_| withheld > 0)?);
    let is_possible = match (&stated, &own) {
        (Findings::Terms(stated), Findings::Terms(own)) => are_possible_terms(stated, own, withheld),
        (Findings::Explain(stated), Findings::Explain(own)) => {
            let mut patterns = stated.expansions.values().zip(own.expansions.values());
            stated.reading == own.reading
                && stated.expansions.keys().eq(own.expansions.keys())
                && patterns.all(|(stated, own)| {
                    let unlisted = own.get(Report::MAX_TOKENS - 1).map_or(0, |last| last.count);
                    let [stated, own] =
                        [stated, own].map(|all| all.iter().map(|it| (&it.token, it.count)).collect());
                    are_top_counts(&stated, Report::MAX_TOKENS, (&own, unlisted), withheld)
                })
        }
        _ => false,
    };
    (is_possible && receipt.is_for_findings(&stated)).then(|| (VerifiedAnswer::Findings(stated), own.lines()))
}

/// For the whole report and for each value of its split, the number of documents and each row of counts.
fn groups_of(figures: &TermFigures) -> BTreeMap<Option<String>, (u64, Vec<CountsBody>)> {
    let rows = figures.terms.iter().map(|term| term.counts).chain([figures.total]).collect();
    let split = figures.split.iter().flatten().map(|group| {
        (
            Some(serde_json::json!(group.value).to_string()),
            (group.documents, [&group.terms[..], &[group.total]].concat()),
        )
    });
    split.chain([(None, (figures.documents, rows))]).collect()
}

fn are_possible_terms(stated: &TermFigures, own: &TermFigures, withheld: u64) -> bool {
    let [stated_terms, own_terms] =
        [stated, own].map(|it| it.terms.iter().map(|term| (&term.term, &term.reading)));
    let [stated, own] = [stated, own].map(groups_of);
    let fits = |stated: u64, own: u64| (own..=own + withheld).contains(&stated);
    // One withheld hit can bring in a family of any size.
    let row_fits = |(stated, own): (&CountsBody, &CountsBody)| {
        fits(stated.hits, own.hits)
            && fits(stated.unique_hits, own.unique_hits)
            && stated.hits_with_families >= own.hits_with_families
    };
    let zeros =
        (0, vec![CountsBody { hits: 0, hits_with_families: None, unique_hits: 0 }; own[&None].1.len()]);
    stated_terms.eq(own_terms)
        && own.keys().all(|group| stated.contains_key(group))
        && stated.iter().all(|(group, (documents, rows))| {
            let own = own.get(group).unwrap_or(&zeros);
            fits(*documents, own.0) && rows.len() == own.1.len() && rows.iter().zip(&own.1).all(row_fits)
        })
}
