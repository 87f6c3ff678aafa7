//! Finds mail that was purged when its file had another name, or when it lay in another mailbox.
//!
//! A purge leaves only an id, which is a hash of that name too. But the message's former neighbours still have the
//! name in their `source`. So a new message is tried in the *homes*, the mailboxes and folders, that the collection knows.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, Removal};
use tideline_client::Failure;
use tideline_files::{Fields, Identity, Place};
use tideline_model::{AttributeKind, DocId, ErrorCode, Value};

use super::recognition::{identity_of, name_and_number, same_constants};
use super::records::{Record, family_of};
use super::standing::{RECORDS_A_LOOKUP, Standing, pages_passing, standings};
use crate::data::Remote;

/// How many homes are tried for a message. Those that have most of the messages beside it come first.
const MAX_HOMES: usize = 100;
/// Of the mailboxes with numbered ids only the first few are tried, each at so many free numbers.
const NUMBERS: [usize; 8] = [30, 8, 4, 4, 4, 4, 4, 4];

pub struct PurgedCopies<'a> {
    remote: &'a Remote,
    fields: &'a Fields,
    /// The homes of one page of documents. Ids are hashes, so that is a fair sample.
    sampled: Option<Homes>,
}

/// By their names, and whether they are mailboxes.
type Homes = BTreeMap<(String, bool), Home>;

#[derive(Clone, Default)]
struct Home {
    sampled_messages: usize,
    /// The Message-IDs that it shares with the messages at hand, with their numbers in it.
    shared: HashMap<String, u64>,
    /// Those that its numbered ids are known to have.
    numbers: BTreeSet<u64>,
}

impl<'a> PurgedCopies<'a> {
    pub fn new(remote: &'a Remote, fields: &'a Fields) -> Self {
        Self { remote, fields, sampled: None }
    }

    /// Returns the ids under which the new members of these families were purged, by their own. A message's purge
    /// counts for its attachments too. `None` stands for a copy of which the key may not learn whether it was purged.
    pub async fn among(
        &mut self,
        families: &[&[Record]],
        is_new: impl Fn(&Record) -> bool,
    ) -> Result<BTreeMap<DocId, Option<DocId>>> {
        let mut purged = BTreeMap::new();
        if !families.iter().copied().flatten().any(&is_new) || self.remote.describe().await?.last_purge.0 == 0
        {
            return Ok(purged);
        }
        let homes = self.homes(families).await?;
        let mut copies = self.ids_in(&homes, families, &is_new);
        copies.sort_by_key(|&(family, _)| family[0].number);
        // One hidden id gets a whole request refused, so a refused part is halved until it is of one family.
        let mut parts = Vec::from_iter(copies.chunks(RECORDS_A_LOOKUP));
        while let Some(part) = parts.pop() {
            match self.purged_of(part, &is_new).await {
                Ok(found) => purged.extend(found.into_iter().map(|(own, id)| (own, Some(id)))),
                Err(error) if error.downcast_ref().and_then(Failure::code) != Some(ErrorCode::Forbidden) => {
                    return Err(error);
                }
                Err(_) if part.iter().all(|it| it.0[0].number == part[0].0[0].number) => {
                    purged.extend(
                        part[0].0.iter().filter(|it| is_new(it)).map(|it| (it.document.id.clone(), None)),
                    );
                }
                Err(_) => parts.extend(part.chunks(part.len().div_ceil(2))),
            }
        }
        Ok(purged)
    }

    async fn purged_of(
        &self,
        copies: &[(&[Record], DocId)],
        is_new: impl Fn(&Record) -> bool,
    ) -> Result<BTreeMap<DocId, DocId>> {
        let mut purged = BTreeMap::new();
        let messages = copies.iter().map(|(family, id)| (&family[0], id.clone()));
        let known = standings(self.remote, messages.collect(), &[]).await?;
        let mut members = Vec::new();
        for (family, copy) in copies.iter().filter(|(_, id)| known[id] != Standing::New) {
            for member in *family {
                let id = member.document.id.as_str().replacen(member.family().as_str(), copy.as_str(), 1);
                members.push((member, DocId::from(id.as_str())));
            }
        }
        let standings = standings(self.remote, members.clone(), &[Removal::Deleted]).await?;
        for (member, id) in members.into_iter().filter(|it| is_new(it.0)) {
            let found = [family_of(&id).into(), id].into_iter().find(|id| standings[id] == Standing::Removed);
            purged.extend(found.map(|id| (member.document.id.clone(), id)));
        }
        Ok(purged)
    }

    /// The ids that each message with a new member is likeliest to have had.
    fn ids_in<'b>(
        &self,
        homes: &Homes,
        families: &[&'b [Record]],
        is_new: impl Fn(&Record) -> bool,
    ) -> Vec<(&'b [Record], DocId)> {
        let mut homes = Vec::from_iter(homes);
        homes.sort_by_key(|(_, home)| Reverse((home.shared.len(), home.sampled_messages)));
        let (mut all, mut counts) = (Vec::new(), NUMBERS.into_iter());
        for ((name, is_mailbox), home) in homes.into_iter().take(MAX_HOMES) {
            let count = if home.numbers.is_empty() { None } else { counts.next() };
            // The number of the last message that the home is known to have, and how far back that one lies.
            let (mut last_number, mut distance) = (0, 0);
            for &family in families {
                let shared = self.message_id(&family[0]).and_then(|id| home.shared.get(id));
                (last_number, distance) = shared.map_or((last_number, distance + 1), |&number| (number, 0));
                if !family.iter().any(&is_new) {
                    continue;
                }
                let identity = identity_of(&family[0]);
                let file = Path::new(&identity.file.names[0]).file_name().unwrap_or_default();
                let name = if *is_mailbox { name } else { &Path::new(name).join(file).display().to_string() };
                let mut sources = Vec::from_iter((!is_mailbox).then(|| name.clone()));
                if let Some((place, count)) = identity.place.zip(count) {
                    let free = (last_number + 1..).filter(|number| !home.numbers.contains(number));
                    let numbers = free.take(count).chain([last_number + distance, place.number]);
                    sources.extend(numbers.map(|number| Place { number, ..place }.source(name)));
                }
                let numbered = sources.iter().flat_map(|source| identity.numbered_ids(source));
                all.extend(identity.ids_by(name).chain(numbered).map(|id| (family, id)));
            }
        }
        all
    }

    fn message_id<'b>(&self, message: &'b Record) -> Option<&'b String> {
        let value = message.document.attributes.get(self.fields.attribute_of("message_id"));
        if let Some(Value::Keyword(id)) = value { Some(id) } else { None }
    }

    async fn homes(&mut self, families: &[&[Record]]) -> Result<Homes> {
        let [source, message_id] = ["source", "message_id"].map(|name| self.fields.attribute_of(name));
        if self.sampled.is_none() {
            let mut homes = Homes::new();
            let count = |home: &mut Home, _, _| home.sampled_messages += 1;
            self.visit(&mut homes, &families[0][0], (source, json!({"exists": source})), count).await?;
            self.sampled = Some(homes);
        }
        let mut homes = self.sampled.clone().unwrap_or_default();
        let ids = Vec::from_iter(families.iter().filter_map(|family| self.message_id(&family[0])));
        if !ids.is_empty() {
            let share = |home: &mut Home, id, number| _ = home.shared.insert(id, number);
            self.visit(&mut homes, &families[0][0], (message_id, json!({"in": {message_id: ids}})), share)
                .await?;
        }
        Ok(homes)
    }

    /// Adds the homes of messages that have the `--set` of this record, and pass a test of one attribute. `note` gets
    /// each message's home, its value of that attribute and its number.
    async fn visit(
        &self,
        homes: &mut Homes,
        record: &Record,
        (tested, test): (&str, serde_json::Value),
        note: impl Fn(&mut Home, String, u64),
    ) -> Result<()> {
        let names = [self.fields.attribute_of("source"), tested];
        let is_keyword =
            |name: &&str| self.remote.schema.attributes.get(*name) == Some(&AttributeKind::Keyword);
        let constants = same_constants(self.remote, self.fields, record);
        let Some((mut all, scope)) = constants.filter(|_| names.iter().all(is_keyword)) else {
            return Ok(());
        };
        all.push(test);
        let wanted = BTreeSet::from(names.map(str::to_owned)).into_iter().collect();
        let hits = pages_passing(self.remote, json!({"and": all}), scope, wanted, 1).await?;
        for hit in hits.iter().filter(|hit| family_of(&hit.id) == hit.id.as_str()) {
            let [Some(Attribute::Keyword(source)), Some(Attribute::Keyword(value))] =
                names.map(|name| hit.attributes.as_ref()?.get(name))
            else {
                continue;
            };
            let place = name_and_number(source);
            let name = place.map_or_else(|| source.rsplit_once('/').unwrap_or_default().0, |it| it.0);
            let home = homes.entry((name.to_owned(), place.is_some())).or_default();
            home.numbers.extend(place.map(|it| it.1).filter(|_| Identity::is_numbered(&hit.id)));
            note(home, value.clone(), place.unwrap_or_default().1);
        }
        Ok(())
    }
}
