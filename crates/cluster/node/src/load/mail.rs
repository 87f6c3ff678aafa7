//! Keeps a load from bringing back what was taken out of imported mail: by a purge, or by a later version of a document.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use tideline_model::{
    DocId, Document, ErasedScope, Error, ErrorCode, Kin, MailId, MailMessage, MailObjection, Result, Schema,
    ValidatedAccessFilter, Value, Version, names_custodian,
};
use tideline_state::ClusterState;

use super::holders::{Families, MOST_HOLDERS};
use super::purged_mail::{Purges, Suspect};
use super::{Load, LoadOutcome, LoadPlan, Loader, TEXT};

const SOURCE: &str = "source";

impl Loader<'_> {
    /// Takes the copies of purged mail out of what the plan inserts. The rest may
    /// be committed only if the collection has no further purge by then.
    pub(super) async fn keep_out_purged_mail(
        &self,
        cluster_state: &ClusterState,
        plan: &mut LoadPlan,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Result<()> {
        let (load, schema) = (&self.load, self.schema());
        if load.brings_back_purged {
            return Ok(());
        }
        let collection = cluster_state.collection_by_id(self.collection.id)?;
        let knows_load_files = cluster_state.version() >= Version::V8
            && schema.attributes.keys().any(|name| Kin::names_message_id(name));
        let is_imported = |it: &Document| MailId::parse(it.id.as_str()).is_some();
        let is_new = |place: usize| plan.verdicts[place].1 == Ok(LoadOutcome::Inserted);
        let new = plan
            .documents
            .iter()
            .filter(|&(&place, it)| is_new(place) && (knows_load_files || is_imported(it)));
        let mut new = Vec::from_iter(new);
        let last_purge = Some(collection.last_purge()).filter(|_| !new.is_empty());
        let mut verdicts = Vec::new();
        if collection.last_purge().0 > 0 && !new.is_empty() {
            let by_id =
                BTreeMap::from_iter(load.records.iter().map(|it| (it.document.id.as_str(), &it.document)));
            let undescribed = Vec::from_iter(new.iter().map(|it| it.1).filter(|_| load.mail.is_none()));
            let families = Box::pin(self.families_of(&undescribed, cluster_state, access_filter)).await?;
            let holders =
                Box::pin(self.holders_by_family(&undescribed, cluster_state, access_filter)).await?;
            let has_id = |it: &Document| MailMessage::id_in(it).is_some_and(|it| it.contains('@'));
            new.retain(|(_, it)| is_imported(it) || has_id(it) || holders.contains_key(&it.id));
            let mut suspects = Vec::new();
            for (_, document) in &new {
                tokio::task::coop::consume_budget().await;
                let holders = holders.get(&document.id).map_or(&[][..], Vec::as_slice);
                suspects.push(load.suspect(document, schema, &by_id, &families, holders));
            }
            let purges = Purges::of(self.node, cluster_state, collection, &suspects).await?;
            for (&(&place, _), suspect) in new.iter().zip(&suspects) {
                tokio::task::coop::consume_budget().await;
                verdicts.extend(self.objection(&purges, suspect, access_filter).map(|it| (place, it)));
            }
        }
        plan.last_purge = last_purge;
        verdicts.into_iter().for_each(|(place, verdict)| plan.withdraw(place, verdict));
        Ok(())
    }

    /// A purge leaves only a scope to try a filter on.
    fn sees_all_purges(
        &self,
        document: &Document,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> bool {
        let schema = self.schema();
        let scope = counting_scope(schema, document).and(schema.cluster_by.as_ref());
        access_filter.iter().flat_map(|it| it.attributes()).all(|name| scope == Some(&name))
    }

    /// So that nobody can search for what is hidden, whether a key is refused doesn't depend on what was purged.
    fn objection(
        &self,
        purges: &Purges,
        suspect: &Suspect,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Option<Result<LoadOutcome>> {
        let (load, document) = (&self.load, suspect.document);
        if !self.sees_all_purges(document, access_filter) {
            let message = format!(
                "{:?} is mail, and this key may not ask whether a copy of it was purged",
                document.id.as_str()
            );
            let verdict = load.mail.as_ref().map(|_| LoadOutcome::PurgedMail(MailObjection::Hidden, None));
            return Some(verdict.ok_or(Error::new(ErrorCode::Forbidden, message)));
        }
        let forwarded = || purges.forwarded(suspect).filter(|_| !load.brings_back_untraceable);
        let original = purges.original(suspect).or_else(|| Some((MailObjection::Forwarded, forwarded()?)));
        if let Some((objection, original)) = original {
            let is_shown = access_filter.is_none() || original.scope != ErasedScope::Unknown;
            return Some(Ok(LoadOutcome::PurgedMail(objection, is_shown.then(|| original.id.clone()))));
        }
        let may_doubt = (load.mail.is_some() || suspect.lacks_holders) && !load.brings_back_untraceable;
        let doubt = purges.doubt(suspect).filter(|_| may_doubt);
        doubt.map(|objection| Ok(LoadOutcome::PurgedMail(objection, None)))
    }
}

impl Load {
    /// The request has the last word on a message. Otherwise its record in the same load has.
    fn suspect<'a>(
        &'a self,
        document: &'a Document,
        schema: &Schema,
        by_id: &BTreeMap<&str, &Document>,
        families: &'a Families,
        of_its_family: &'a [MailMessage],
    ) -> Suspect<'a> {
        let own_id = document.id.as_str();
        let family_id = MailId::parse(own_id).map_or(own_id, |it| it.message);
        let described = |id: &str| self.mail.as_ref()?.get(id);
        let message = |id: &str| {
            let recorded = || Cow::Owned(by_id.get(id).map(|it| MailMessage::of(it)).unwrap_or_default());
            described(id).map_or_else(recorded, Cow::Borrowed)
        };
        let is_attachment = family_id != own_id;
        let mut messages = vec![(message(family_id), is_attachment)];
        if is_attachment {
            let holder_of = |it: &&MailMessage| described(it.holder.as_ref().map(DocId::as_str)?);
            let holders = successors(described(own_id), holder_of).skip(1).take(MOST_HOLDERS);
            let own = message(own_id);
            let is_saved = own.is_saved;
            messages.extend([(own, is_saved)].into_iter().chain(holders.map(|it| (Cow::Borrowed(it), true))));
        }
        let (holders, mut lacks_holders) = families.holders(&document.id);
        messages.extend(holders.into_iter().chain(of_its_family).map(|it| (Cow::Borrowed(it), true)));
        if is_attachment || !of_its_family.is_empty() {
            let saved = MailMessage::saved_in(&document.text);
            lacks_holders |= self.mail.is_none() && saved.iter().any(|it| !it.is_named());
            messages.extend(saved.into_iter().map(|it| (Cow::Owned(it.clone()), it.is_saved)));
        }
        let cited = messages.iter().filter(|it| it.1).flat_map(|it| it.0.cited_messages());
        // A message that is forwarded whole is judged by itself.
        let is_other = |it: &MailMessage| messages.iter().all(|own| own.0.message_id != it.message_id);
        let cited = cited.take(MOST_HOLDERS).filter(is_other).collect();
        Suspect { document, scope: counting_scope(schema, document), messages, cited, lacks_holders }
    }

    /// Mail is what a document began as. So of the fields in which they `differ`, it leaves those alone that a later
    /// upsert has `rewritten`, as a redaction does. If that is unknown, any may have been.
    pub(super) fn later_fields(
        &self,
        record: &Document,
        (stored, is_deleted): (&Document, bool),
        differ: &[String],
        rewritten: Option<&BTreeSet<String>>,
    ) -> BTreeSet<String> {
        let may_write = self.replaces || is_deleted;
        if self.mail.is_none() || self.overrides.contains(TEXT) || (rewritten.is_none() && !may_write) {
            return BTreeSet::new();
        }
        let is_another_document = rewritten.is_none() && differ.iter().any(|field| field == TEXT);
        let is_surrounding = |field: &str| {
            field.strip_prefix("attributes.").is_some_and(|it| {
                MailMessage::SURROUNDINGS.contains(&it)
                    && (it != SOURCE || file_of(record) == file_of(stored))
            })
        };
        let is_later =
            |field: &String| rewritten.is_none_or(|it| it.contains(field)) && !is_surrounding(field);
        differ.iter().filter(|field| is_another_document || is_later(field)).cloned().collect()
    }
}

fn keyword<'a>(document: &'a Document, name: &str) -> Option<&'a String> {
    if let Value::Keyword(word) = document.attributes.get(name)? { Some(word) } else { None }
}

/// A message's `source` without its number in a mailbox or its flags in a maildir, which later imports renew.
fn file_of(document: &Document) -> Option<&str> {
    let source = keyword(document, SOURCE)?;
    let numbered =
        source.rsplit_once('#').filter(|it| it.1.bytes().all(|it| it.is_ascii_digit() || it == b'.'));
    Some(numbered.or(source.rsplit_once(":2,")).map_or(source.as_str(), |it| it.0))
}

/// The one scope whose purges count for a record, if there is one. Each matter has its own copy of a message, but
/// a purge counts for all custodians and files.
pub(super) fn counting_scope<'a>(schema: &Schema, document: &'a Document) -> Option<&'a Value> {
    let parts_copies = |name: &&str| names_custodian(name) || [SOURCE, "family"].contains(name);
    document.attributes.get(schema.cluster_by.as_deref().filter(|name| !parts_copies(name))?)
}
