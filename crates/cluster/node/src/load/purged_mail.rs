//! The one rule by which a new record is purged mail: it is, holds or lies in a message of which some form has been purged.
//!
//! The forms of a message are all versions that ever had its stem, its Message-ID or its envelope, whatever became of them.
//! They may number their attachments otherwise, so the purge of one attachment counts for all that its own form doesn't still have.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    AttributeKind, Clue, DocId, Document, ErasedScope, Filter, Include, Kin, MailId, MailMessage,
    MailObjection, PurgedMail, PurgedMailQuery, Ranking, Remainder, Result, Schema, Search, Tie, Value,
    Version,
};
use tideline_search::Options;
use tideline_state::{ClusterState, Collection};

use super::from_version_7;
use super::holders::{MOST_HOLDERS, MOST_LOOKUPS};
use crate::Node;

/// A new record of mail.
pub(super) struct Suspect<'a> {
    pub document: &'a Document,
    /// The only scope whose purges count for it, if there is one.
    pub scope: Option<&'a Value>,
    /// The messages that it is, holds or lies in, from that of its family on. Each comes with whether the record may be or hold
    /// one of its attachments.
    pub messages: Vec<(Cow<'a, MailMessage>, bool)>,
    /// The messages that those answer or forward, and whose attachments they may have taken over.
    pub cited: Vec<MailMessage>,
    /// Whether it may lie in a message of which nothing is known.
    pub lacks_holders: bool,
}

/// The shards' answers about one plan.
#[derive(Default)]
pub(super) struct Purges {
    /// The purged ids that the shards have listed, each with the scopes that it had.
    ids: BTreeMap<DocId, Vec<PurgedMail>>,
    by_kin: BTreeMap<Kin, Vec<PurgedMail>>,
    /// The ids of the versions with a hash, which need not be purged.
    stored: BTreeMap<Kin, BTreeSet<DocId>>,
    /// The families of those versions, and of purged ones with that hash, if they are from load files.
    ties: BTreeMap<Kin, Vec<(Tie, PurgedMail)>>,
    samples: BTreeMap<Remainder, Vec<ErasedScope>>,
}

impl Suspect<'_> {
    fn id(&self) -> Option<MailId<'_>> {
        MailId::parse(self.document.id.as_str())
    }

    fn counts(&self, purged_from: &ErasedScope) -> bool {
        match (self.scope, purged_from) {
            (Some(scope), ErasedScope::Known(value)) => value.as_ref() == Some(scope),
            _ => true,
        }
    }

    /// The messages of which it may be or hold an attachment.
    fn holders(&self) -> impl Iterator<Item = &MailMessage> + Clone {
        self.messages.iter().filter(|it| it.1).map(|it| &*it.0)
    }
}

impl Purges {
    pub async fn of(
        node: &Node,
        cluster_state: &ClusterState,
        collection: &Collection,
        suspects: &[Suspect<'_>],
    ) -> Result<Self> {
        let purges = Self::default();
        if suspects.is_empty() {
            return Ok(purges);
        }
        if cluster_state.version() < Version::V8 {
            return Ok(purges
                .with(node, from_version_7::purged_mail(node, cluster_state, collection).await?)
                .await);
        }
        let ask = async |purges: Self, query| {
            Result::Ok(
                purges.with(node, node.replication.history.purged_mail(collection, query).await?).await,
            )
        };
        let first = first_query(suspects);
        let scopes = first.scopes.clone();
        let mut purges = ask(purges, first).await?;
        let holders = Vec::from_iter(suspects.iter().flat_map(|it| it.holders().chain(&it.cited)));
        let has_purged_attachments = [Remainder::Attachment, Remainder::OlderId, Remainder::Member]
            .iter()
            .any(|it| purges.samples.contains_key(it));
        if holders.is_empty() || !has_purged_attachments {
            return Ok(purges);
        }
        let (kin, forms) = (
            holders.iter().flat_map(|it| it.sought()).collect(),
            MailMessage::forms_of(holders.iter().copied(), &collection.schema),
        );
        purges =
            ask(purges, PurgedMailQuery { kin, stored: Some(forms), ..PurgedMailQuery::default() }).await?;
        purges.tie_purged_forms(&collection.schema);
        Box::pin(purges.tie_descendants(node, collection)).await?;
        let forms = purges.stored.values().flatten().chain(purges.by_kin.values().flatten().map(|it| &it.id));
        let beginnings = BTreeSet::from_iter(forms.filter_map(beginning));
        let kin = BTreeSet::from_iter(purges.ties.values().flatten().map(|it| it.0.family));
        if !beginnings.is_empty() || !kin.is_empty() {
            purges = ask(purges, PurgedMailQuery { beginnings, kin, scopes, stored: None }).await?;
        }
        match purges.query_for_siblings(suspects) {
            Some(query) => ask(purges, query).await,
            None => Ok(purges),
        }
    }

    async fn with(mut self, node: &Node, versions: Vec<PurgedMail>) -> Self {
        let effort = versions.len() as u64;
        let add = move || {
            versions.into_iter().for_each(|version| self.add(version));
            self
        };
        node.env.compute(effort, add).await
    }

    fn add(&mut self, version: PurgedMail) {
        match version.clue {
            Clue::Beginning => self.ids.entry(version.id.clone()).or_default().push(version),
            Clue::Kin(kin) => {
                self.ids.entry(version.id.clone()).or_default().push(version.clone());
                self.by_kin.entry(kin).or_default().push(version);
            }
            Clue::Stored(kin) => _ = self.stored.entry(kin).or_default().insert(version.id),
            Clue::Holds(kin, tie) => self.ties.entry(kin).or_default().push((tie, version)),
            Clue::Sample(remainder) => {
                let scopes = self.samples.entry(remainder).or_default();
                scopes.extend(Some(version.scope).filter(|it| !scopes.contains(it)));
            }
        }
    }

    /// Of a purged message of a load file, only a family that is named after it can be found.
    fn tie_purged_forms(&mut self, schema: &Schema) {
        for (&kin, versions) in &self.by_kin {
            for version in versions.iter().filter(|it| beginning(&it.id).is_none()) {
                let remains = Document { id: version.id.clone(), ..Document::default() };
                let ties = Tie::held_by(&remains, schema).map(|tie| (tie, version.clone()));
                self.ties.entry(kin).or_default().extend(ties);
            }
        }
    }

    /// A purged file names only its own parent, which may be an archive that is attached to a form. So each stored document below a
    /// form gives that form its own tie too.
    async fn tie_descendants(&mut self, node: &Node, collection: &Collection) -> Result<()> {
        let names_parent = |name: &str| Kin::is_of_family(name) && Tie::names_parent(name);
        let parents = collection
            .schema
            .attributes
            .iter()
            .filter(|it| *it.1 == AttributeKind::Keyword && names_parent(it.0));
        for (by, _) in parents {
            let mut above = BTreeMap::<Value, BTreeMap<Kin, PurgedMail>>::new();
            for (&kin, (_, form)) in
                self.ties.iter().flat_map(|(kin, all)| all.iter().map(move |it| (kin, it)))
            {
                above
                    .entry(Value::Keyword(form.id.as_str().to_owned()))
                    .or_default()
                    .insert(kin, form.clone());
            }
            let mut met = BTreeSet::new();
            for _ in 0..MOST_HOLDERS {
                above.retain(|id, _| met.len() < Search::MAX_K as usize && met.insert(id.clone()));
                if above.is_empty() {
                    break;
                }
                let filter =
                    Some(Filter::In { attribute: by.clone(), values: above.keys().cloned().collect() });
                let include = Include { attributes: true, ..Include::default() };
                let search = Search { filter, include, ..Search::top(MOST_LOOKUPS as u32, Ranking::Listing) };
                let found = node.searcher.search(&collection.name, search, Options::default()).await?;
                let mut below = BTreeMap::new();
                for child in found.hits.into_iter().filter_map(|it| it.document) {
                    let forms =
                        child.attributes.get(by).and_then(|it| above.get(it)).cloned().unwrap_or_default();
                    let tie = Tie { family: Kin::of(by, child.id.as_str()), is_namesake: true };
                    forms
                        .iter()
                        .for_each(|(kin, form)| self.ties.entry(*kin).or_default().push((tie, form.clone())));
                    below.insert(Value::Keyword(child.id.as_str().to_owned()), forms);
                }
                above = below;
            }
        }
        Ok(())
    }

    /// Asks which of the attachments that may be purged ones are stored beside those. A logo may be in a million other families.
    fn query_for_siblings(&self, suspects: &[Suspect]) -> Option<PurgedMailQuery> {
        let (mut kin, mut digests, mut families) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for suspect @ Suspect { document, .. } in suspects {
            let purged = self.attachments_like(suspect, suspect.holders().chain(&suspect.cited));
            let purged =
                BTreeSet::from_iter(purged.filter_map(|it| Some(MailId::parse(it.id.as_str())?.message)));
            if !purged.is_empty() {
                kin.extend(MailMessage::content_of(document));
                digests.extend(document.attributes.get(MailMessage::BODY_DIGEST).cloned());
                families.extend(purged.into_iter().map(|it| Value::Keyword(it.to_owned())));
            }
        }
        let among = |name: &str, values: BTreeSet<_>| Filter::In {
            attribute: name.into(),
            values: values.into_iter().collect(),
        };
        let stored = Filter::And(vec![among("family", families), among(MailMessage::BODY_DIGEST, digests)]);
        (!kin.is_empty()).then(|| PurgedMailQuery { kin, stored: Some(stored), ..PurgedMailQuery::default() })
    }

    fn has(&self, id: &DocId) -> bool {
        self.ids.contains_key(id)
    }

    /// The purged version that the record is or may be a copy of. One with the same `--set` comes first, since leaving that
    /// out needs no remark.
    pub fn original<'a>(&'a self, suspect: &'a Suspect) -> Option<(MailObjection, &'a PurgedMail)> {
        let part = suspect.id().map_or("", |it| it.part);
        let in_its_place = |form: MailId<'a>| {
            self.members(form)
                .filter(move |it| suspect.counts(&it.1.scope) && ["", part].contains(&it.0.part))
        };
        let copy = suspect.id().and_then(|id| in_its_place(id).min_by_key(|it| !it.0.has_set_of(id)));
        let namesakes =
            suspect.messages.iter().flat_map(|it| it.0.sought()).filter_map(|kin| self.by_kin.get(&kin));
        let copies = suspect.messages[0].0.copies.iter().filter_map(|it| MailId::parse(it.as_str()));
        let mut others = (namesakes.flatten().filter(|it| suspect.counts(&it.scope)))
            .chain(copies.flat_map(in_its_place).map(|it| it.1).filter(|it| !it.id.as_str().contains('.')))
            .chain(
                self.attachments_like(suspect, suspect.holders()).filter(|it| !self.still_has(it, suspect)),
            );
        copy.map(|it| (MailObjection::Copy, it.1))
            .or_else(|| Some((MailObjection::MessageId, others.next()?)))
    }

    /// The purged members of the families that have this id's beginning.
    fn members<'a>(&'a self, id: MailId<'a>) -> impl Iterator<Item = (MailId<'a>, &'a PurgedMail)> {
        let later = self
            .ids
            .range(DocId::from(id.beginning())..)
            .take_while(move |it| it.0.as_str().starts_with(id.beginning()));
        let parsed = later.flat_map(|it| it.1).filter_map(|it| Some((MailId::parse(it.id.as_str())?, it)));
        parsed.filter(move |it| it.0.beginning() == id.beginning())
    }

    /// A purged attachment of a message that the record's own answers or forwards. Mail programs attach such a file again.
    pub fn forwarded<'a>(&'a self, suspect: &'a Suspect) -> Option<&'a PurgedMail> {
        self.attachments_like(suspect, suspect.cited.iter()).find(|it| !self.still_has(it, suspect))
    }

    /// The purged attachments of other forms of these messages. Those of an attached message come after it.
    fn attachments_like<'a>(
        &'a self,
        suspect: &'a Suspect,
        messages: impl Iterator<Item = &'a MailMessage> + Clone,
    ) -> impl Iterator<Item = &'a PurgedMail> {
        let has_any = !self.ids.is_empty();
        let sought = Vec::from_iter(messages.clone().filter(|_| has_any).flat_map(MailMessage::sought));
        let stored = sought.iter().filter_map(|kin| self.stored.get(kin)).flatten();
        let purged = sought.iter().filter_map(|kin| self.by_kin.get(kin)).flatten().map(|it| &it.id);
        let forms = stored.chain(purged).chain(messages.flat_map(|it| &it.copies));
        // The same bytes have the same numbers.
        let forms = Vec::from_iter(forms.filter_map(|it| MailId::parse(it.as_str())).filter(|form| {
            !form.part.is_empty() || suspect.id().is_none_or(|id| id.beginning() != form.beginning())
        }));
        let after = |form: MailId<'a>| {
            self.members(form).filter(move |it| (it.0.part.len(), it.0.part) > (form.part.len(), form.part))
        };
        let ties = Vec::from_iter(sought.into_iter().filter_map(|kin| self.ties.get(&kin)).flatten());
        // Another id of the very same family is another attachment.
        let is_own =
            |tie: &Tie| Tie::families_of(suspect.document).any(|it| Kin::of(it.0, it.1) == tie.family);
        // Only a parent's id shows the very form, since a family keeps its name if it is produced again.
        let parents = Tie::families_of(suspect.document).filter(|it| Tie::names_parent(it.0));
        let parents = Vec::from_iter(parents.map(|it| Kin::of(it.0, it.1)));
        let own =
            BTreeSet::from_iter(ties.iter().filter(|it| parents.contains(&it.0.family)).map(|it| &it.1.id));
        let others = ties.into_iter().filter(move |it| !is_own(&it.0) && !own.contains(&it.1.id));
        let tied = others.flat_map(|(tie, form)| {
            let members = self.by_kin.get(&tie.family).into_iter().flatten();
            members.filter(|it| tie.holds(&form.id, &it.id) && (tie.is_namesake || it.scope == form.scope))
        });
        forms.into_iter().flat_map(after).map(|it| it.1).chain(tied).filter(|it| suspect.counts(&it.scope))
    }

    /// Whether the family of the `purged` attachment has another with the record's content. A slip sheet may have the digest of
    /// what it stands for, so a purged id doesn't count.
    fn still_has(&self, purged: &PurgedMail, suspect: &Suspect) -> bool {
        let Some(purged) = MailId::parse(purged.id.as_str()) else { return false };
        let alike = MailMessage::content_of(suspect.document).and_then(|kin| self.stored.get(&kin));
        let later = alike.into_iter().flat_map(|it| it.range(DocId::from(purged.message)..));
        later.take_while(|id| id.as_str().starts_with(purged.message)).any(|id| !self.has(id))
    }

    /// Why the record may have been purged although it has no [`Self::original`].
    pub fn doubt(&self, suspect: &Suspect) -> Option<MailObjection> {
        let message = suspect.id().map(|_| &suspect.messages[0].0)?;
        match self.samples.iter().find(|(_, scopes)| scopes.iter().any(|it| suspect.counts(it)))?.0 {
            Remainder::Member => None,
            _ if suspect.lacks_holders => Some(MailObjection::Changed),
            Remainder::OlderId => Some(MailObjection::OlderId),
            _ if message.has_uncertain_ends => Some(MailObjection::Changed),
            Remainder::More | Remainder::Attachment if message.message_id.is_some() && !message.drops_id => {
                None
            }
            _ => message.may_have_changed.then_some(MailObjection::Changed),
        }
    }
}

fn first_query(suspects: &[Suspect]) -> PurgedMailQuery {
    let messages = || suspects.iter().flat_map(|it| &it.messages).map(|it| &*it.0);
    let ids = suspects.iter().map(|it| &it.document.id).chain(messages().flat_map(|it| &it.copies));
    PurgedMailQuery {
        beginnings: ids.filter_map(beginning).collect(),
        kin: messages()
            .chain(suspects.iter().flat_map(|it| &it.cited))
            .flat_map(MailMessage::sought)
            .collect(),
        stored: None,
        scopes: suspects.iter().map(|it| it.scope.cloned()).collect::<Option<_>>(),
    }
}

fn beginning(id: &DocId) -> Option<String> {
    MailId::parse(id.as_str()).map(|it| it.beginning().to_owned())
}
