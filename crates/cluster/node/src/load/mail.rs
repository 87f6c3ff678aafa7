//! Keeps a load from bringing back what was taken out of imported mail: by a purge, or by a later version of a document.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tideline_model::{
    Document, ErasedScope, Error, ErrorCode, MailId, MailMessage, MailObjection, MailPurges, PurgedMailQuery,
    Result, Schema, ValidatedAccessFilter, Value, Version, names_custodian,
};
use tideline_state::{ClusterState, Collection};

use super::{Load, LoadOutcome, LoadPlan, Loader, TEXT, from_version_7};

impl Loader<'_> {
    /// Takes the copies of purged mail out of what the plan inserts. The rest may be committed only if the collection
    /// has no further purge by then.
    pub(super) async fn keep_out_purged_mail(
        &self,
        cluster_state: &ClusterState,
        plan: &mut LoadPlan,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Result<()> {
        let (load, schema) = (&self.load, self.schema());
        let collection = cluster_state.collection_by_id(self.collection.id)?;
        let is_new = |place: &usize| plan.verdicts[*place].1 == Ok(LoadOutcome::Inserted);
        let new = plan.documents.iter().filter(|(place, _)| is_new(place) && !load.brings_back_purged);
        let new =
            Vec::from_iter(new.filter_map(|(&place, it)| Some((place, it, MailId::parse(it.id.as_str())?))));
        let last_purge = Some(collection.last_purge()).filter(|_| !new.is_empty());
        let mut verdicts = Vec::new();
        if last_purge.is_some_and(|it| it.0 > 0) {
            let mut query = PurgedMailQuery { scopes: Some(BTreeSet::new()), ..PurgedMailQuery::default() };
            for &(_, document, id) in &new {
                load.messages_of(document, id)
                    .for_each(|it| query.add(id, &it, counting_scope(schema, document)));
            }
            let purges = self.mail_purges(cluster_state, collection, query).await?;
            for (place, document, id) in new {
                tokio::task::coop::consume_budget().await;
                verdicts.extend(self.objection(&purges, document, id, access_filter).map(|it| (place, it)));
            }
        }
        plan.last_purge = last_purge;
        verdicts.into_iter().for_each(|(place, verdict)| plan.withdraw(place, verdict));
        Ok(())
    }

    async fn mail_purges(
        &self,
        cluster_state: &ClusterState,
        collection: &Collection,
        query: PurgedMailQuery,
    ) -> Result<MailPurges> {
        let versions = match cluster_state.version() >= Version::V8 {
            true => self.node.replication.history.purged_mail(collection, query).await?,
            false => from_version_7::purged_mail(self.node, cluster_state, collection).await?,
        };
        Ok(self.node.env.compute(versions.len() as u64, move || versions.into_iter().collect()).await)
    }

    /// A purge leaves only a scope to try a filter on. So that nobody can search for what is hidden, whether a key is
    /// refused doesn't depend on what was purged.
    fn objection(
        &self,
        purges: &MailPurges,
        document: &Document,
        id: MailId,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Option<Result<LoadOutcome>> {
        let (load, schema) = (&self.load, self.schema());
        let (messages, scope) =
            (Vec::from_iter(load.messages_of(document, id)), counting_scope(schema, document));
        let is_scope = |name: &String| scope.is_some() && schema.cluster_by.as_ref() == Some(name);
        if !access_filter.iter().flat_map(|it| it.attributes()).all(|name| is_scope(&name)) {
            let message = format!(
                "{:?} is mail, and this key may not ask whether a copy of it was purged",
                document.id.as_str()
            );
            let verdict = load.mail.as_ref().map(|_| LoadOutcome::PurgedMail(MailObjection::Hidden, None));
            return Some(verdict.ok_or(Error::new(ErrorCode::Forbidden, message)));
        }
        if let Some((objection, original)) = messages.iter().find_map(|it| purges.original(id, it, scope)) {
            let is_shown = access_filter.is_none() || original.scope != ErasedScope::Unknown;
            return Some(Ok(LoadOutcome::PurgedMail(objection, is_shown.then(|| original.id.clone()))));
        }
        let doubt = purges
            .doubt(&messages[0], scope)
            .filter(|_| load.mail.is_some() && !load.brings_back_untraceable);
        doubt.map(|objection| Ok(LoadOutcome::PurgedMail(objection, None)))
    }
}

impl Load {
    /// What the request says of the record's family, and then the Message-ID that the record has itself, as an attached
    /// message does. The request has the last word on that of the family's own message.
    fn messages_of(&self, document: &Document, id: MailId) -> impl Iterator<Item = Cow<'_, MailMessage>> {
        let described = self.mail.as_ref().and_then(|mail| mail.get(id.message));
        let own = match document.attributes.get(MailMessage::MESSAGE_ID) {
            Some(Value::Keyword(own)) if described.is_none() || !id.part.is_empty() => Some(own.clone()),
            _ => None,
        };
        let own = own.map(|it| Cow::Owned(MailMessage { message_id: Some(it), ..MailMessage::default() }));
        [described.map(Cow::Borrowed).unwrap_or_default()].into_iter().chain(own)
    }

    /// Mail is what a document began as. So of the fields in which they `differ`, it leaves those alone that a later
    /// upsert has `rewritten`, as a redaction does. If that is unknown, any may have been.
    pub(super) fn later_fields(
        &self,
        differ: &[String],
        rewritten: Option<&BTreeSet<String>>,
    ) -> BTreeSet<String> {
        if self.mail.is_none() || self.overrides.contains(TEXT) || (rewritten.is_none() && !self.replaces) {
            return BTreeSet::new();
        }
        let is_another_document = rewritten.is_none() && differ.iter().any(|field| field == TEXT);
        let is_surrounding = |field: &str| {
            field.strip_prefix("attributes.").is_some_and(|it| MailMessage::SURROUNDINGS.contains(&it))
        };
        let is_later =
            |field: &String| rewritten.is_none_or(|it| it.contains(field)) && !is_surrounding(field);
        differ.iter().filter(|field| is_another_document || is_later(field)).cloned().collect()
    }
}

/// The one scope whose purges count for a record, if there is one. Each matter has its own copy of a message, but
/// a purge counts for all custodians and files.
fn counting_scope<'a>(schema: &Schema, document: &'a Document) -> Option<&'a Value> {
    let parts_copies = |name: &&str| names_custodian(name) || ["source", "family"].contains(name);
    document.attributes.get(schema.cluster_by.as_deref().filter(|name| !parts_copies(name))?)
}
