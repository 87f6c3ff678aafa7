//! Holds the new messages that only the rest of the input can clear of a doubt.
//!
//! A stored message of the same file and Message-ID may be another message of the input. If it is none, the new one is
//! most likely its copy. If their bytes differ, the file has been written anew, and its other new messages may be
//! purged mail in a new form.

use std::collections::{BTreeMap, HashSet};
use std::path::Path;

use tideline_model::{DocId, MailId};

use super::records::Record;

/// A message whose id is new to the collection.
pub struct Stranger {
    pub id: DocId,
    /// Those of its records that nothing else keeps out.
    pub family: Vec<Record>,
    /// The documents that it may be.
    pub copies: Vec<DocId>,
    /// Why it is a bad record if its file has been written anew.
    pub if_changed: Option<String>,
}

/// By their [`tideline_files::Identity::batch`], each with whether any of those has copies.
#[derive(Default)]
pub struct Strangers(BTreeMap<String, (Vec<Stranger>, bool)>);

impl Strangers {
    pub fn add(&mut self, batch: String, stranger: Stranger) {
        if !stranger.copies.is_empty() || stranger.if_changed.is_some() {
            let (strangers, has_copies) = self.0.entry(batch).or_default();
            *has_copies |= !stranger.copies.is_empty();
            strangers.push(stranger);
        }
    }

    /// Frees those that the files up to this batch have cleared.
    pub fn forget_before(&mut self, current: &str) {
        self.0.retain(|batch, (_, has_copies)| *has_copies || Path::new(current).starts_with(batch));
    }

    /// The bad records, and the reasons. `claimed` has the ids of the input's messages.
    pub fn doubts(
        self,
        claimed: &HashSet<DocId>,
        is_new_mail: bool,
    ) -> impl Iterator<Item = (Record, String)> {
        self.0.into_values().flat_map(move |(strangers, _)| {
            let has_changed = strangers
                .iter()
                .any(|it| it.original(claimed).is_some_and(|(id, _)| stem_of(id) != stem_of(&it.id)));
            strangers.into_iter().flat_map(move |stranger| {
                let reason = match stranger.original(claimed) {
                    Some((id, differs)) => (!is_new_mail).then(|| doubled(id, differs)),
                    None => stranger.if_changed.filter(|_| has_changed),
                };
                stranger.family.into_iter().filter_map(move |record| Some((record, reason.clone()?)))
            })
        })
    }
}

impl Stranger {
    /// The document that it most likely is, and whether that surely had other bytes.
    fn original(&self, claimed: &HashSet<DocId>) -> Option<(&DocId, bool)> {
        let unclaimed = self.copies.iter().filter(|id| !claimed.contains(id));
        unclaimed
            .map(|id| (id, stem_of(id).is_some() && stem_of(id) != stem_of(&self.id)))
            .min_by_key(|it| it.1)
    }
}

fn stem_of(id: &DocId) -> Option<&str> {
    MailId::parse(id.as_str())?.stem()
}

fn doubled(id: &DocId, differs: bool) -> String {
    match differs {
        true => format!(
            "it may be the message that the collection has as {id}, from before its file was converted or changed. \
             --new-mail adds it in any case, without tags"
        ),
        false => format!(
            "it may be the message that the collection has or had as {id}. If so, give the folder and the --set of \
             that import. If it is another custodian's, give --set custodian=NAME. --new-mail adds it in any case, \
             without tags"
        ),
    }
}
