//! The messages that a load file's record may be attached to. Its id says nothing of them, but its family does.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    AttributeKind, DocId, Document, Filter, Kin, MailId, MailMessage, Ranking, Result, Search, Tie,
    ValidatedAccessFilter, Value,
};
use tideline_search::Options;
use tideline_state::ClusterState;

use super::Loader;
use super::holders::{MOST_HOLDERS, MOST_LOOKUPS};

impl Loader<'_> {
    /// For each of the `new` records that has any, those that the load has, or the collection under the family's name or in that family.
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
        let mut lacking =
            BTreeSet::from_iter(names.difference(&ids).take(MOST_LOOKUPS).map(|&it| DocId::from(it)));
        lacking.extend(self.stored_messages(&new).await?.into_iter().filter(|it| !ids.contains(it.as_str())));
        let lacking = Vec::from_iter(lacking);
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

    /// The messages in those families of the `new` records that the load has no message of, and that are named after none of its
    /// ids. Each scope may number its families anew.
    async fn stored_messages(&self, new: &[&&Document]) -> Result<Vec<DocId>> {
        let (schema, loaded) = (self.schema(), || self.load.records.iter().map(|it| &it.document));
        let messages = loaded().filter(|it| MailMessage::id_in(it).is_some());
        let known = BTreeSet::from_iter(
            messages.flat_map(Tie::families_of).map(|it| it.1).chain(loaded().map(|it| it.id.as_str())),
        );
        let mut sought = BTreeMap::<_, BTreeSet<_>>::new();
        for document in new {
            tokio::task::coop::consume_budget().await;
            let scope = schema.scoped_by().and_then(|(name, _)| Some((name, document.attributes.get(name)?)));
            for (by, family) in Tie::families_of(document).take(MOST_HOLDERS) {
                if !(Tie::names_parent(by) || Tie::is_placeholder(by, family) || known.contains(family)) {
                    sought.entry((scope, by)).or_default().insert(family);
                }
            }
        }
        if sought.is_empty() {
            return Ok(Vec::new());
        }
        let among = |name: &str, values| Filter::In { attribute: name.to_owned(), values };
        // These bounds keep the filter within its limit on values.
        let families = sought.into_iter().take(MOST_HOLDERS).map(|((scope, by), families)| {
            let families = among(
                by,
                families.iter().take(MOST_LOOKUPS - 1).map(|&it| Value::Keyword(it.into())).collect(),
            );
            Filter::And(
                scope
                    .map(|(name, value)| among(name, [value.clone()].into()))
                    .into_iter()
                    .chain([families])
                    .collect(),
            )
        });
        let ids =
            schema.attributes.iter().filter(|it| Kin::names_message_id(it.0) && *it.1 != AttributeKind::Text);
        let is_message = Filter::Or(ids.map(|it| Filter::Exists(it.0.clone())).collect());
        let filter = Some(Filter::And(vec![Filter::Or(families.collect()), is_message]));
        let search = Search { filter, ..Search::top(MOST_LOOKUPS as u32, Ranking::Listing) };
        let found =
            Box::pin(self.node.searcher.search(&self.collection.name, search, Options::default())).await?;
        Ok(found.hits.into_iter().map(|it| it.key.id).collect())
    }
}
