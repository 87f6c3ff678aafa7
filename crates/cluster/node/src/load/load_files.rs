//! The messages that a load file's record may be attached to. Its id says nothing of them, but its family does.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{DocId, Document, Kin, MailId, MailMessage, Result, Tie, ValidatedAccessFilter};
use tideline_state::ClusterState;

use super::Loader;
use super::holders::{MOST_HOLDERS, MOST_LOOKUPS};

impl Loader<'_> {
    /// For each of the `new` records that has any, those that the load has, or the collection under the family's name.
    pub(super) async fn holders_by_family<'a>(
        &self,
        new: &[&'a Document],
        cluster_state: &ClusterState,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Result<BTreeMap<&'a DocId, Vec<MailMessage>>> {
        let new = Vec::from_iter(new.iter().filter(|it| MailId::parse(it.id.as_str()).is_none()));
        let loaded = || self.load.records.iter().map(|it| &it.document);
        let ids = BTreeSet::from_iter(loaded().map(|it| it.id.as_str()));
        let names = BTreeSet::from_iter(new.iter().flat_map(|it| Tie::families_of(it)).map(|it| it.1));
        let lacking = Vec::from_iter(names.difference(&ids).take(MOST_LOOKUPS).map(|&it| DocId::from(it)));
        let mut stored = Vec::new();
        let keep = |_, it: Document| {
            stored.push(Document { id: it.id, attributes: it.attributes, ..Document::default() })
        };
        self.visit_stored(&lacking, cluster_state, access_filter, keep).await?;

        let mut holding = BTreeMap::<Kin, Vec<(Tie, &Document)>>::new();
        for document in loaded().chain(&stored).filter(|_| !names.is_empty()) {
            tokio::task::coop::consume_budget().await;
            let is_message = MailMessage::id_in(document).is_some();
            for tie in Tie::held_by(document, self.schema()).filter(|it| it.is_namesake || is_message) {
                holding.entry(tie.family).or_default().push((tie, document));
            }
        }
        let mut holders = BTreeMap::new();
        for &&document in &new {
            let (mut met, mut next) = (vec![document], 0);
            while let Some(&member) = met.get(next).filter(|_| met.len() <= MOST_HOLDERS) {
                tokio::task::coop::consume_budget().await;
                let ties = Tie::families_of(member).filter_map(|it| holding.get(&Kin::of(it.0, it.1)));
                for (tie, holder) in ties.flat_map(|it| it.iter().take(MOST_HOLDERS)) {
                    let is_new = tie.holds(&holder.id, &member.id) && met.iter().all(|it| it.id != holder.id);
                    met.extend(is_new.then_some(*holder));
                }
                next += 1;
            }
            let messages = met[1..].iter().map(|it| MailMessage::of(it)).filter(MailMessage::is_named);
            holders.extend(
                Some(Vec::from_iter(messages)).filter(|it| !it.is_empty()).map(|it| (&document.id, it)),
            );
        }
        Ok(holders)
    }
}
