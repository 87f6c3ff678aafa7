//! The messages that an attachment may lie in, if its load doesn't say, as that of an export doesn't.
//!
//! The members of an attached message come after it. So any message may hold it that comes earlier in its family.

use std::collections::BTreeMap;

use tideline_model::{DocId, Document, LastVersion, MailId, MailMessage, Result, ValidatedAccessFilter};
use tideline_state::ClusterState;

use super::{Loader, allows};
use crate::preconditions::pacer;

/// No deeper message is read, and a request's holders may form a ring.
pub(super) const MOST_HOLDERS: usize = 100;
/// A load looks up no more members that it lacks.
pub(super) const MOST_LOOKUPS: usize = 10_000;

/// By the ids of their messages.
#[derive(Default)]
pub(super) struct Families<'a>(BTreeMap<&'a str, Family>);

#[derive(Default)]
struct Family {
    /// The members that say which message they are, by their places.
    messages: BTreeMap<usize, MailMessage>,
    /// The first place of which nothing is known.
    first_gap: usize,
}

impl Families<'_> {
    /// The messages that an attachment may lie in, and whether there may be others.
    pub fn holders(&self, id: &DocId) -> (Vec<&MailMessage>, bool) {
        let known = place_of(id).and_then(|(family, place)| Some((self.0.get(family)?, place)));
        let Some((family, place @ 1..)) = known else { return (Vec::new(), false) };
        let mut earlier = family.messages.range(..place).map(|it| it.1);
        let holders = earlier.by_ref().take(MOST_HOLDERS).collect();
        (holders, family.first_gap < place || !family.messages.contains_key(&0) || earlier.next().is_some())
    }
}

impl Loader<'_> {
    /// What the load, or else the collection, has of the members that come before the `new` ones.
    pub(super) async fn families_of<'a>(
        &self,
        new: &[&'a Document],
        cluster_state: &ClusterState,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Result<Families<'a>> {
        let mut ends = BTreeMap::new();
        for (family, place) in new.iter().filter_map(|it| place_of(&it.id)) {
            let end = ends.entry(family).or_insert(0);
            *end = place.max(*end);
        }
        let loaded = BTreeMap::from_iter(self.load.records.iter().map(|it| (&it.document.id, &it.document)));
        let (mut members, mut lacking) = (BTreeMap::new(), Vec::new());
        for (&family, &end) in &ends {
            for place in 0..end {
                tokio::task::coop::consume_budget().await;
                let id = id_at(family, place);
                match loaded.get(&id) {
                    Some(document) => _ = members.insert((family, place), MailMessage::of(document)),
                    None if lacking.len() < MOST_LOOKUPS => lacking.push(((family, place), id)),
                    None => break,
                }
            }
        }
        let (places, ids): (Vec<_>, Vec<_>) = lacking.into_iter().unzip();
        let keep = |at: usize, it| _ = members.insert(places[at], MailMessage::of(&it));
        self.visit_stored(&ids, cluster_state, access_filter, keep).await?;
        let mut families = BTreeMap::from_iter(ends.into_keys().map(|it| (it, Family::default())));
        for ((id, place), message) in members {
            let family = families.entry(id).or_default();
            family.first_gap += usize::from(family.first_gap == place);
            family.messages.extend(message.is_named().then_some((place, message)));
        }
        Ok(Families(families))
    }

    /// Visits the last version of each id that has one which the key may see, with its place among the ids.
    pub(super) async fn visit_stored(
        &self,
        ids: &[DocId],
        cluster_state: &ClusterState,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
        mut visit: impl FnMut(usize, Document),
    ) -> Result<()> {
        let mut pages = self.node.searcher.last_versions(cluster_state, &self.collection.name, ids)?;
        let pace = &mut pacer(self.node);
        while let Some(page) = pages.next().await? {
            for (at, last) in page {
                if let LastVersion::Kept(it) = last
                    && allows(access_filter, &it.upserted, pace).await?
                {
                    visit(at, it.upserted);
                }
            }
        }
        Ok(())
    }
}

/// The family, and an attachment's number or 0. Any other ending counts as the first attachment's.
fn place_of(id: &DocId) -> Option<(&str, usize)> {
    let MailId { message, part } = MailId::parse(id.as_str())?;
    Some((message, part.strip_prefix('.').map_or(0, |it| it.parse().unwrap_or(1))))
}

fn id_at(family: &str, place: usize) -> DocId {
    if place == 0 { family.into() } else { format!("{family}.{place:04}").as_str().into() }
}
