//! Looks up what the text scores of a few documents are made of, so that another node can compute them
//! with other statistics.

use tideline_model::{Error, RankKey, Result, TextQuery};
use tideline_postings::{Term, look_up};

use crate::View;
use crate::segment::HashedId;

impl View {
    /// For each hit in turn: its length, and then how often it holds each of the query's terms.
    /// The hits must be from a scan of this view.
    pub fn term_counts(&self, query: &TextQuery, hits: &[RankKey]) -> Result<Vec<u32>> {
        let width = 1 + query.terms.len();
        let mut counts = vec![0; width * hits.len()];
        let all_ids = Vec::from_iter(hits.iter().map(|hit| HashedId::new(hit.id.as_str())));
        let mut sought = Vec::from_iter(0..hits.len());
        for (place, view) in self.segments()?.iter().enumerate() {
            let mut found = Vec::new();
            let ids = Vec::from_iter(sought.iter().map(|&hit| all_ids[hit]));
            let mut versions = view.upserts.versions_at(&ids, view.snapshot).into_iter();
            sought.retain(|&hit| {
                let visible = versions.next().flatten().filter(|&it| view.visible().contains(it));
                found.extend(visible.map(|ordinal| (ordinal, hit * width)));
                visible.is_none()
            });
            if found.is_empty() {
                continue;
            }
            found.sort_unstable();
            let postings = view.postings();
            found.iter().for_each(|&(ordinal, row)| counts[row] = postings.length(ordinal));
            let terms: Vec<Term> = match self.known_terms(place, query) {
                Some(known) => known.collect(),
                None => look_up(query.terms.iter().map(|term| (postings, &*term.term))).collect(),
            };
            for (column, term) in (1..).zip(terms) {
                let ordinals = found.iter().map(|&(ordinal, _)| ordinal);
                term.frequencies(ordinals, |nth, frequency| counts[found[nth].1 + column] = frequency)?;
            }
        }
        match sought.first() {
            Some(&hit) => Err(Error::corrupt(format!("the hit {} can't be found by its id", hits[hit].id))),
            None => Ok(counts),
        }
    }
}

#[cfg(test)]
mod tests {
    use tideline_model::{Change, Digest, Document, Schema, Snapshot};

    use crate::segment::{CommittedWrite, HashedId, build_run};

    #[test]
    fn ids_that_are_sought_in_step_have_the_versions_that_each_has_alone() {
        for count in [1, 2, 3, 7, 64, 201] {
            let names = Vec::from_iter((0..count + 5).map(|number| number.to_string()));
            let upsert =
                |id: &String| Change::Upsert(Document { id: id.as_str().into(), ..Document::default() });
            let writes = [(1, 3), (2, 1), (4, 2)].map(|(number, step)| CommittedWrite {
                number: Snapshot(number),
                chain: Digest::default(),
                part: None,
                author: None,
                changes: names[..count].iter().step_by(step).map(upsert).collect(),
            });
            let upserts = build_run(&Schema::default(), &writes).unwrap().upserts().unwrap();
            let ids = Vec::from_iter(names.iter().map(|name| HashedId::new(name)));
            for snapshot in (0..6).map(Snapshot) {
                let alone = Vec::from_iter(ids.iter().map(|&id| upserts.version_at(id, snapshot)));
                assert_eq!(upserts.versions_at(&ids, snapshot), alone);
                assert!(snapshot < Snapshot(2) || alone.iter().flatten().count() == count);
            }
        }
    }
}
