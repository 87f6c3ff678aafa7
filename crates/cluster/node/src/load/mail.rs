//! Keeps a load from bringing back what was taken out of imported mail: by a purge, or by a later version of a document.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    Clue, DocId, Document, ErasedScope, Error, ErrorCode, Kin, MailId, MailMessage, MailObjection,
    MailPurges, PurgedMail, PurgedMailQuery, Result, Schema, ValidatedAccessFilter, Value, Version,
    names_custodian,
};
use tideline_state::{ClusterState, Collection};

use super::{Load, LoadOutcome, LoadPlan, Loader, TEXT, from_version_7};

/// The attributes that hold a part of what a message says.
const CONTENT: [&str; 6] = ["subject", "from", "to", "cc", "bcc", "file_name"];
const SOURCE: &str = "source";

/// The shards' answers about one plan.
struct Purges {
    of_mail: MailPurges,
    /// The purged ids with the beginnings that were asked for, each with the scopes that it had.
    ids: BTreeMap<DocId, Vec<PurgedMail>>,
    /// Under ids of any form, such as those of a load file.
    by_message_id: BTreeMap<Kin, Vec<PurgedMail>>,
}

impl Loader<'_> {
    /// Takes the copies of purged mail out of what the plan inserts, and the purged ids out of the `refilled`. The rest
    /// may be committed only if the collection has no further purge by then.
    pub(super) async fn keep_out_purged_mail(
        &self,
        cluster_state: &ClusterState,
        plan: &mut LoadPlan,
        refilled: &[usize],
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Result<()> {
        let (load, schema) = (&self.load, self.schema());
        if load.brings_back_purged {
            return Ok(());
        }
        let collection = cluster_state.collection_by_id(self.collection.id)?;
        let is_mail = |it: &Document| {
            MailId::parse(it.id.as_str()).is_some()
                || cluster_state.version() >= Version::V8
                    && own_message_id(it).is_some_and(|it| it.contains('@'))
                    && self.sees_all_purges(it, access_filter)
        };
        let is_new = |place: usize| plan.verdicts[place].1 == Ok(LoadOutcome::Inserted);
        let new = Vec::from_iter(plan.documents.iter().filter(|&(&place, it)| is_new(place) && is_mail(it)));
        let refilled = refilled.iter().map(|&place| (place, &load.records[place].document));
        let refilled = Vec::from_iter(refilled.filter(|it| is_mail(it.1)));
        let last_purge = Some(collection.last_purge()).filter(|_| !new.is_empty());
        let mut verdicts = Vec::new();
        if collection.last_purge().0 > 0 && new.len() + refilled.len() > 0 {
            let mut query = PurgedMailQuery { scopes: Some(BTreeSet::new()), ..PurgedMailQuery::default() };
            for &(_, document) in &new {
                let scope = counting_scope(schema, document);
                for message in load.messages_of(document) {
                    query.message_ids.extend(spellings(&message));
                    match (MailId::parse(document.id.as_str()), &mut query.scopes, scope) {
                        (Some(id), ..) => query.add(id, &message, scope),
                        (None, Some(scopes), Some(scope)) => _ = scopes.insert(scope.clone()),
                        (None, scopes, _) => *scopes = None,
                    }
                }
            }
            for (_, document) in &refilled {
                query.scopes = None;
                match MailId::parse(document.id.as_str()) {
                    Some(id) => query.add(id, &MailMessage::default(), None),
                    None => {
                        query.message_ids.extend(load.messages_of(document).flat_map(|it| spellings(&it)))
                    }
                }
            }
            let purges = self.mail_purges(cluster_state, collection, query).await?;
            for (&place, document) in new {
                tokio::task::coop::consume_budget().await;
                verdicts.extend(self.objection(&purges, document, access_filter).map(|it| (place, it)));
            }
            // A copy that is stored already may be written over, as by its redaction.
            let by_message_id = BTreeSet::from_iter(purges.by_message_id.values().flatten().map(|it| &it.id));
            for (place, Document { id, .. }) in refilled {
                if purges.ids.contains_key(id) || by_message_id.contains(id) {
                    verdicts
                        .push((place, Ok(LoadOutcome::PurgedMail(MailObjection::Copy, Some(id.clone())))));
                }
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
    ) -> Result<Purges> {
        let versions = match cluster_state.version() >= Version::V8 {
            true => self.node.replication.history.purged_mail(collection, query).await?,
            false => from_version_7::purged_mail(self.node, cluster_state, collection).await?,
        };
        Ok(self.node.env.compute(versions.len() as u64, move || Purges::new(versions)).await)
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
        document: &Document,
        access_filter: Option<&ValidatedAccessFilter<'_>>,
    ) -> Option<Result<LoadOutcome>> {
        let (load, id) = (&self.load, MailId::parse(document.id.as_str()));
        let (messages, scope) =
            (Vec::from_iter(load.messages_of(document)), counting_scope(self.schema(), document));
        if !self.sees_all_purges(document, access_filter) {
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
            .of_mail
            .doubt(&messages[0], scope)
            .filter(|_| id.is_some() && load.mail.is_some() && !load.brings_back_untraceable);
        doubt.map(|objection| Ok(LoadOutcome::PurgedMail(objection, None)))
    }
}

impl Purges {
    fn new(versions: Vec<PurgedMail>) -> Self {
        let (mut ids, mut by_message_id) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for version in &versions {
            match version.clue {
                Clue::Beginning => ids.entry(version.id.clone()).or_default().push(version.clone()),
                Clue::MessageId(kin) => by_message_id.entry(kin).or_default().push(version.clone()),
                Clue::Sample(_) => {}
            }
        }
        Self { of_mail: versions.into_iter().collect(), ids, by_message_id }
    }

    /// Another form of a message may number its attachments otherwise. So the purge of one counts for them all.
    fn original(
        &self,
        id: Option<MailId>,
        message: &MailMessage,
        scope: Option<&Value>,
    ) -> Option<(MailObjection, &PurgedMail)> {
        id.and_then(|id| self.of_mail.original(id, message, scope)).or_else(|| {
            let namesakes = spellings(message).into_iter().filter_map(|kin| self.by_message_id.get(&kin));
            let forms = message.copies.iter().filter(|_| id.is_some_and(|it| !it.part.is_empty()));
            let parts = forms.filter_map(|it| MailId::parse(it.as_str())).flat_map(|form| {
                let later = self.ids.range(DocId::from(form.beginning())..);
                later.take_while(move |it| it.0.as_str().starts_with(form.beginning())).map(|it| it.1)
            });
            let scopes = scope.map(|it| BTreeSet::from([it.clone()]));
            let counting = PurgedMailQuery { scopes, ..PurgedMailQuery::default() };
            let original = namesakes.chain(parts).flatten().find(|it| counting.counts(&it.scope))?;
            Some((MailObjection::MessageId, original))
        })
    }
}

impl Load {
    /// What the request says of the record's family, and of a message that is saved in the record. Then comes the
    /// Message-ID that the record has itself, as an attached message or one of a load file does. The request has the last
    /// word on that of the family's own message.
    fn messages_of(&self, document: &Document) -> impl Iterator<Item = Cow<'_, MailMessage>> {
        let own_id = document.id.as_str();
        let family = MailId::parse(own_id).map_or(own_id, |it| it.message);
        let [described, saved] = [family, own_id].map(|id| self.mail.as_ref()?.get(id).map(Cow::Borrowed));
        let own = own_message_id(document).filter(|_| described.is_none() || family != own_id).cloned();
        let own = own.map(|it| Cow::Owned(MailMessage { message_id: Some(it), ..MailMessage::default() }));
        [described.unwrap_or_default()].into_iter().chain(saved.filter(|_| family != own_id)).chain(own)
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

pub(super) fn is_content(field: &str) -> bool {
    field == TEXT || field.strip_prefix("attributes.").is_some_and(|it| CONTENT.contains(&it))
}

fn keyword<'a>(document: &'a Document, name: &str) -> Option<&'a String> {
    if let Value::Keyword(word) = document.attributes.get(name)? { Some(word) } else { None }
}

fn own_message_id(document: &Document) -> Option<&String> {
    keyword(document, MailMessage::MESSAGE_ID)
}

/// A message's `source` without its number in a mailbox or its flags in a maildir, which later imports renew.
fn file_of(document: &Document) -> Option<&str> {
    let source = keyword(document, SOURCE)?;
    let numbered =
        source.rsplit_once('#').filter(|it| it.1.bytes().all(|it| it.is_ascii_digit() || it == b'.'));
    Some(numbered.or(source.rsplit_once(":2,")).map_or(source.as_str(), |it| it.0))
}

/// The hashes of a Message-ID without its angle brackets and with them, as load files may have it.
fn spellings(message: &MailMessage) -> Vec<Kin> {
    let bare =
        message.message_id.as_deref().map(|it| it.trim_matches(['<', '>'])).filter(|it| it.contains('@'));
    bare.map(|it| vec![MailMessage::kin_of(it), MailMessage::kin_of(&format!("<{it}>"))]).unwrap_or_default()
}

/// The one scope whose purges count for a record, if there is one. Each matter has its own copy of a message, but
/// a purge counts for all custodians and files.
fn counting_scope<'a>(schema: &Schema, document: &'a Document) -> Option<&'a Value> {
    let parts_copies = |name: &&str| names_custodian(name) || [SOURCE, "family"].contains(name);
    document.attributes.get(schema.cluster_by.as_deref().filter(|name| !parts_copies(name))?)
}
