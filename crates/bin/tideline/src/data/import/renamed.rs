//! Finds purged mail in a renamed mailbox if the purged id has no stem.
//!
//! The mail that is left of the mailbox shows its former name, and the ids that follow from that name are asked for.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use tideline_api::Removal;
use tideline_client::Failure;
use tideline_files::Fields;
use tideline_model::{DocId, ErrorCode};

use super::copies::{copies_of, name_and_number};
use super::older_mail::ids_in_place;
use super::records::{Record, family_of};
use super::standing::{RECORDS_A_LOOKUP, Standing, standings};
use crate::data::Remote;

pub const RENAMED: &str = "it was purged from a mailbox of another name, or is hidden from this key there. If you \
                           want this copy, give --bring-back purged";

/// The mailboxes of the same custodian and matter that share a message with each file, by that file's name.
#[derive(Default)]
pub struct FormerNames(HashMap<String, BTreeSet<String>>);

impl FormerNames {
    pub async fn learn(&mut self, remote: &Remote, fields: &Fields, messages: &[&Record]) -> Result<()> {
        let copies = copies_of(remote, fields, messages.to_vec()).await?;
        for message in messages {
            let own = &message.origin().identity.file.names[0];
            let sources = copies.get(&message.document.id).into_iter().flatten();
            let names = sources
                .filter(|it| it.has_same_owner)
                .filter_map(|it| name_and_number(&it.source))
                .map(|it| it.0);
            for name in names.filter(|name| name != own) {
                self.0.entry(own.clone()).or_default().insert(name.to_owned());
            }
        }
        Ok(())
    }

    /// The ids of those records that were purged under a former name, or that the key may not ask about there.
    pub async fn purged_of(&self, remote: &Remote, records: Vec<&Record>) -> Result<BTreeSet<DocId>> {
        let mut asked = Vec::<(&Record, DocId)>::new();
        for record in records {
            let (identity, id) = (&record.origin().identity, &record.document.id);
            let number = &id.as_str()[family_of(id).len()..];
            for name in self.0.get(&identity.file.names[0]).into_iter().flatten() {
                let older = ids_in_place(identity, name).into_iter().map(|it| it.id);
                let families = older.chain([identity.id_by(name)]);
                asked.extend(families.map(|family| (record, format!("{family}{number}").into())));
            }
        }
        let mut purged = BTreeSet::new();
        let mut parts = Vec::from_iter(asked.chunks(RECORDS_A_LOOKUP));
        while let Some(part) = parts.pop() {
            match standings(remote, part.to_vec(), &[Removal::Deleted]).await {
                Ok(found) => {
                    let removed = part.iter().filter(|it| found[&it.1] == Standing::Removed);
                    purged.extend(removed.map(|it| it.0.document.id.clone()));
                }
                Err(error) if error.downcast_ref().and_then(Failure::code) != Some(ErrorCode::Forbidden) => {
                    return Err(error);
                }
                // One hidden id gets a whole request refused, so a refused part is halved.
                Err(_) if part.len() > 1 => parts.extend(part.chunks(part.len().div_ceil(2))),
                Err(_) => _ = purged.insert(part[0].0.document.id.clone()),
            }
        }
        Ok(purged)
    }
}
