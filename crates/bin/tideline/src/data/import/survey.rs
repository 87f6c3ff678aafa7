//! Reads the whole input before anything is written, to find its bad records and its repeated ids.
//!
//! Of several records with one id, only the last is ever sent. So no write of an import has to replace an earlier
//! one, and the writes may be sent in any order and any number of times.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail};
use tideline_files::Source;
use tideline_model::scope_chain::ScopeId;
use tideline_model::{Digest, DocId};

use super::Arguments;
use super::edits::Edits;
use super::families::Families;
use super::mail::{CUSTODIANS_HINT, Findings, MailCheck, Omission};
use super::records::{Held, Record, Records};
use super::totals::Totals;
use crate::data::Remote;

pub const CHANGED: &str = "the files have changed while they were imported; run the command again";
const MOVE_BY_ID: &str = "--move can't move mail, whose ids depend on --set, so it would make copies without tags. \
                          Write the documents' ids into a file, as lines such as {\"id\": \"M-...\"}, and import that \
                          with --replace --move and the new scope in --set";

pub struct Survey {
    /// A hash of all valid records, in order.
    pub digest: Digest,
    /// The last record of each id, by the first half of the id's hash.
    last: HashMap<[u8; 16], LastRecord>,
    /// The numbers of the records that were set aside because an earlier one has their id in another scope.
    of_other_scopes: HashSet<u64>,
    /// The ids that messages have in the collection, by their own.
    held_ids: HashMap<DocId, Held>,
    /// The number of the first valid record that was set aside. Another flag or key may let it in.
    pub first_set_aside: u64,
    pub families: Families,
    edits: Edits,
}

struct LastRecord {
    number: u64,
    source: u32,
    /// The beginning of its scope's hash, if it has a scope that no later record may change.
    scope: Option<[u8; 8]>,
    is_mail: bool,
    is_blank: bool,
    is_to_be_sent: bool,
}

impl Survey {
    pub async fn take(
        mut records: Records<'_>,
        sources: &[Source],
        arguments: &Arguments,
        remote: Option<&Remote>,
        mut mail: Option<&mut MailCheck<'_>>,
        totals: &mut Totals,
    ) -> Result<Self> {
        let mut survey = Self {
            digest: Digest::default(),
            last: HashMap::new(),
            of_other_scopes: HashSet::new(),
            held_ids: HashMap::new(),
            first_set_aside: u64::MAX,
            families: Families::default(),
            edits: Edits::new(arguments.check, arguments.replace),
        };
        while let Some(record) = records.next()? {
            totals.records += 1;
            let mut record = match record {
                Ok(record) => record,
                Err(bad_record) => {
                    totals.reject(&bad_record)?;
                    continue;
                }
            };
            if arguments.replace
                && records.options.has_no_text
                && record.has_text_field
                && record.mail_origin.is_none()
            {
                bail!(
                    "{}: despite --no-text it has a column such as Text or Extracted Text, which would replace the \
                     texts; name that in --ignore to keep them, or leave out --no-text",
                    record.place.file
                );
            }
            if arguments.moves && record.mail_origin.is_some() {
                bail!(MOVE_BY_ID);
            }
            let scoped_by = records.schema.scoped_by().filter(|_| !arguments.moves);
            let scope = scoped_by.and_then(|(name, _)| record.document.attributes.get(name));
            let scope = scope.and_then(|value| ScopeId::of(value).0.0.first_chunk().copied());
            if survey.last.get(&short_hash(&record.document.id)).is_some_and(|earlier| earlier.scope != scope)
            {
                let reason = "an earlier record has this id in another scope, and all scopes share the collection's ids";
                totals.reject(&record.named(reason.to_owned()))?;
                survey.of_other_scopes.insert(record.number);
                continue;
            }
            survey.add(&record, scope, sources, totals)?;
            survey.families.add(&record);
            survey.edits.add(sources[record.source].provenance, &mut record, remote).await?;
            if let Some(mail) = mail.as_mut().filter(|_| record.mail_origin.is_some()) {
                survey.hold_back(mail.add(record).await?, totals)?;
            }
        }
        survey.edits.judge_waiting(remote).await?;
        if let Some(mail) = mail {
            survey.hold_back(mail.finish().await?, totals)?;
        }
        totals.without_text = survey.last.values().filter(|last| last.is_blank).count() as u64;
        Ok(survey)
    }

    fn add(
        &mut self,
        record: &Record,
        scope: Option<[u8; 8]>,
        sources: &[Source],
        totals: &mut Totals,
    ) -> Result<()> {
        self.digest = Digest::of_fields([&self.digest.0[..], &record.document.digest().0]);
        let is_mail = record.mail_origin.is_some();
        let of_message = record.mail_origin.iter().filter(|_| record.family() == record.document.id);
        for remark in of_message.flat_map(|origin| &origin.unread_dates[..]) {
            totals.add_undated(&record.named(remark.clone()))?;
        }
        let is_blank = record.document.text.trim().is_empty();
        let (number, source) = (record.number, record.source as u32);
        let last = LastRecord { number, source, scope, is_mail, is_blank, is_to_be_sent: true };
        match self.last.insert(short_hash(&record.document.id), last) {
            Some(earlier) if earlier.is_mail && is_mail => bail!(
                "{} and {} have the same message under the same name, and it would become one document; \
                 {CUSTODIANS_HINT}",
                sources[earlier.source as usize].path.display(),
                sources[record.source].path.display()
            ),
            Some(earlier) => totals.repeated += u64::from(earlier.is_to_be_sent),
            None => {}
        }
        Ok(())
    }

    fn hold_back(&mut self, findings: Findings, totals: &mut Totals) -> Result<()> {
        self.held_ids.extend(findings.held_ids);
        for (id, record, verdict) in findings.verdicts {
            let last = self.last.get_mut(&short_hash(&id)).expect("it has been added");
            if last.number != record.number {
                continue;
            }
            last.is_to_be_sent = false;
            match verdict {
                Omission::IsThere => totals.unchanged += 1,
                Omission::WasRemoved => totals.removed += 1,
                Omission::Doubtful(reason) => {
                    totals.reject(&record.named(reason))?;
                    self.first_set_aside = self.first_set_aside.min(record.number);
                }
            }
        }
        Ok(())
    }

    /// For the second reading. It fails if the survey met no such record.
    pub fn is_to_be_sent(&self, record: &Record) -> Result<bool> {
        match self.last.get(&short_hash(&record.document.id)) {
            Some(last) if last.number >= record.number => {
                Ok(last.number == record.number && last.is_to_be_sent)
            }
            _ if self.of_other_scopes.contains(&record.number) => Ok(false),
            _ => bail!(CHANGED),
        }
    }

    /// Gives a record the values that depend on the collection. Mail also gets the id that it has there, unless that
    /// is the own id of another record.
    pub fn complete(&mut self, record: &mut Record) {
        self.edits.tidy(record);
        record.family_key = self.families.of(record);
        let held = record.mail_origin.as_ref().and_then(|_| self.held_ids.get(&record.family()));
        if let Some(held) = held.filter(|held| !self.last.contains_key(&short_hash(&held.id))) {
            record.move_to_family(held);
        }
    }

    pub fn count_to_be_sent(&self) -> u64 {
        self.last.values().filter(|last| last.is_to_be_sent).count() as u64
    }
}

fn short_hash(id: &DocId) -> [u8; 16] {
    *Digest::of(id.as_str().as_bytes()).0.first_chunk().expect("a digest has 32 bytes")
}
