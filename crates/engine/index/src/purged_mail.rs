//! Finds the purged versions that new mail may be a copy of. It counts every purge of an id, whatever was written under
//! that afterwards, and every scope that the id had before.

use std::collections::BTreeSet;

use tideline_model::{
    Clue, DocId, Document, ErasedScope, Filter, Kin, MailId, MailMessage, MailSummary, Pacer, PurgedMail,
    PurgedMailQuery, Remainder, Result, Snapshot, Tie,
};
use tideline_postings::DocSet;

use crate::View;
use crate::hidden::LOOK_UP_EFFORT;
use crate::purge::{self, ChangeRef, Purge};
use crate::segment::{Kind, Segment};
use crate::sightings::{READ_EFFORT, TEXT_GROWTH};

impl View {
    /// Purges beyond the view's snapshot count too. The work follows the query, once a segment's purges are in memory.
    pub async fn purged_mail(&self, query: &PurgedMailQuery, pace: &mut Pacer) -> Result<Vec<PurgedMail>> {
        if let Some(filter) = &query.stored {
            return self.stored_mail(filter, &query.kin, pace).await;
        }
        let (segments, sought) = (self.all_segments(), Vec::from_iter(query.kin.iter().copied()));
        let namesake = |kin, id, scope| PurgedMail { id, scope, clue: Clue::Kin(kin) };
        let erased = self.erased_with_kin(&sought, pace).await?;
        let mut found = Vec::from_iter(erased.into_iter().map(|it| namesake(it.kin, it.id, it.scope)));
        for segment in segments.iter().filter(|segment| segment.rows.purges.is_some()) {
            let purges = purge::purges_in(segments, segment)?;
            for purge in query.beginnings.iter().flat_map(|it| beginning_with(&purges, it)) {
                for (_, place, ordinal) in self.versions_before(purge)? {
                    pace.spend(LOOK_UP_EFFORT).await;
                    let scope = self.scope_of_version(place, ordinal)?;
                    found.push(PurgedMail { id: purge.0.clone(), scope, clue: Clue::Beginning });
                }
            }
            let summary = segment.mail_summary(|| self.sum_up_mail(&purges))?;
            found.extend(summary.samples.iter().cloned());
            for (&kin, versions) in sought.iter().filter_map(|kin| summary.unerased.get_key_value(kin)) {
                found.extend(versions.iter().cloned().map(|(id, scope)| namesake(kin, id, scope)));
            }
        }
        found.retain(|it| query.counts(&it.scope));
        found.dedup();
        Ok(found)
    }

    /// The versions that pass the filter and have a sought hash, in any scope, even if they have been replaced or deleted.
    async fn stored_mail(
        &self,
        filter: &Filter,
        sought: &BTreeSet<Kin>,
        pace: &mut Pacer,
    ) -> Result<Vec<PurgedMail>> {
        let (mut found, mut held) = (Vec::new(), pace.room.held());
        for (place, segment) in (0..).zip(self.all_segments()) {
            let versions = DocSet::range(0..segment.rows.documents());
            for ordinal in self.passing_at(place, versions, Snapshot(0), filter, pace).await?.iter() {
                pace.spend(READ_EFFORT).await;
                let _text = pace.room.hold(TEXT_GROWTH * segment.record_bytes(ordinal)?)?;
                let document = read_mail(segment, ordinal)?;
                pace.spend(document.text.len()).await;
                let all = MailMessage::left_by(&document).chain(MailMessage::content_of(&document));
                for kin in all.filter(|kin| sought.contains(kin)) {
                    held.add(2 * size_of::<PurgedMail>() + document.id.as_str().len())?;
                    let listed = |scope, clue| PurgedMail { id: document.id.clone(), scope, clue };
                    found.push(listed(ErasedScope::Unknown, Clue::Stored(kin)));
                    if MailId::parse(document.id.as_str()).is_none() {
                        let scope = self.scope_of_version(place, ordinal)?;
                        for tie in Tie::held_by(&document, self.schema()) {
                            held.add(2 * size_of::<PurgedMail>() + document.id.as_str().len())?;
                            found.push(listed(scope.clone(), Clue::Holds(kin, tie)));
                        }
                    }
                }
            }
        }
        Ok(found)
    }

    fn sum_up_mail(&self, purges: &[Purge]) -> Result<MailSummary> {
        let (mut summary, mut seen) = (MailSummary::default(), BTreeSet::new());
        for purge @ (id, _) in purges {
            for (_, place, ordinal) in self.versions_before(purge)? {
                let (segment, scope) =
                    (&self.all_segments()[place as usize], self.scope_of_version(place, ordinal)?);
                let tombstone = segment.row_reader().tombstone(ordinal)?;
                let (mail_id, mut has_kin) = (MailId::parse(id.as_str()), tombstone.is_none());
                match tombstone {
                    Some(it) => has_kin = it.kin().is_some_and(|kin| mail_id.is_some() || !kin.is_empty()),
                    None => {
                        let document = read_mail(segment, ordinal)?;
                        let families = Tie::families_of(&document).filter(|_| mail_id.is_none());
                        for kin in
                            MailMessage::left_by(&document).chain(families.map(|it| Kin::of(it.0, it.1)))
                        {
                            summary.unerased.entry(kin).or_default().push((id.clone(), scope.clone()));
                        }
                    }
                }
                let remainder = mail_id.map(|it| Remainder::of(it, has_kin));
                let Some(remainder) = remainder.or(has_kin.then_some(Remainder::Member)) else { continue };
                if seen.insert((remainder, scope == ErasedScope::Unknown, scope.clone().into_value())) {
                    summary.samples.push(PurgedMail { id: id.clone(), scope, clue: Clue::Sample(remainder) });
                }
            }
        }
        Ok(summary)
    }

    fn versions_before(&self, (id, number): &Purge) -> Result<Vec<ChangeRef>> {
        let kinds = [Kind::Upsert, Kind::Erased];
        let mut versions = purge::changes_to(self.all_segments(), id.as_str(), &kinds, Snapshot(0))?;
        versions.retain(|version| version.0 < *number);
        Ok(versions)
    }
}

/// A version's id and attributes, and its text if its envelope needs that.
fn read_mail(segment: &Segment, ordinal: u32) -> Result<Document> {
    let id = DocId::from(segment.row_reader().id(ordinal)?);
    let mut document = Document { id, ..segment.read_attributes(ordinal)? };
    if MailId::parse(document.id.as_str()).is_some() {
        document.text = segment.read_text(ordinal)?.text;
    }
    Ok(document)
}

/// `purges` are in the order of their ids.
fn beginning_with<'a>(purges: &'a [Purge], beginning: &'a str) -> impl Iterator<Item = &'a Purge> {
    let first = purges.partition_point(|purge| purge.0.as_str() < beginning);
    purges[first..].iter().take_while(move |purge| purge.0.as_str().starts_with(beginning))
}
