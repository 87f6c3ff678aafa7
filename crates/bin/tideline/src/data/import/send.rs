//! Sends the records in batches, a few at a time. The node decides which of them are written.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tideline_api::{LoadRequest, LoadResponse};
use tideline_files::{BadRecord, Fields};
use tideline_model::{DocId, MailMessage, Snapshot, Tie, names_custodian};
use tokio::task::JoinHandle;

use super::history::{Chain, History};
use super::open_family::OpenFamily;
use super::progress::Progress;
use super::purged::{complaint, described};
use super::records::{BATCH_BYTES, Record, Records};
use super::survey::{CHANGED, Survey};
use super::totals::Totals;
use crate::data::Remote;

const BATCHES_IN_FLIGHT: usize = 4;

pub struct Sender<'a> {
    remote: Arc<Remote>,
    history: Option<History>,
    /// Every request has the flags of this one.
    template: LoadRequest,
    batch_size: usize,
    totals: &'a mut Totals,
    progress: &'a mut Progress,
    /// The batches that have not been acknowledged yet, oldest first.
    in_flight: VecDeque<Sent>,
    /// The saved offset stays before the first record that has been named, so that a resumed run judges it again.
    first_named: u64,
    has_custodian: bool,
    /// The fields in which mail may differ from its document and still be the same.
    surroundings: Vec<String>,
    /// The family with which the last batch has ended.
    open_family: Option<OpenFamily>,
}

/// Records with the same columns.
#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    bytes: usize,
    /// Whether its last family goes on in the next. A run that resumed there would lack that family's messages.
    is_cut: bool,
}

struct Sent {
    places: BTreeMap<DocId, BadRecord>,
    /// The records that have no value for `cluster_by`.
    unscoped: BTreeSet<DocId>,
    last_number: u64,
    is_cut: bool,
    /// Whether it is mail that isn't meant to replace anything.
    only_adds_mail: bool,
    loaded: JoinHandle<tideline_client::Result<Loaded>>,
}

struct Loaded {
    answers: Vec<LoadResponse>,
    /// A snapshot that has the whole batch, and the chain there if it could be read.
    snapshot: Snapshot,
    chain: Option<Chain>,
}

impl<'a> Sender<'a> {
    pub fn new(
        remote: Arc<Remote>,
        history: Option<History>,
        template: LoadRequest,
        batch_size: usize,
        totals: &'a mut Totals,
        progress: &'a mut Progress,
    ) -> Self {
        Self {
            remote,
            history,
            template,
            batch_size,
            totals,
            progress,
            in_flight: VecDeque::new(),
            first_named: u64::MAX,
            has_custodian: false,
            surroundings: Vec::new(),
            open_family: None,
        }
    }

    /// Reading the files blocks this thread, which is fine because the batches are sent on other threads.
    pub async fn send_all<'r>(mut self, read: impl Fn() -> Records<'r>, survey: &mut Survey) -> Result<()> {
        let mut records = read();
        let field = |name| format!("attributes.{}", records.options.fields.attribute_of(name));
        self.surroundings = MailMessage::SURROUNDINGS.map(field).into();
        self.has_custodian = records.options.fields.constants.keys().any(|it| names_custodian(it));
        self.first_named = survey.first_set_aside;
        let offset = self.progress.offset();
        let (mut batch, fields) = (Batch::default(), &records.options.fields);
        let (mut met, mut put_off) = (0, 0);
        while let Some(record) = records.next()? {
            // The survey has named the bad records.
            let Ok(mut record) = record else { continue };
            if !survey.is_to_be_sent(&record)? {
                continue;
            }
            met += 1;
            if record.number <= offset {
                self.totals.resumed += 1;
            } else if survey.families.is_scattered(&record) {
                self.first_named = self.first_named.min(record.number);
                put_off += 1;
            } else {
                survey.complete(&mut record);
                self.add(&mut batch, record, fields).await?;
            }
        }
        drop(records);
        for families in survey.families.readings() {
            let (mut records, mut members) = (read(), Vec::new());
            while let Some(record) = records.next()? {
                let Ok(mut record) = record else { continue };
                let is_due = survey.families.of(&record).is_some_and(|it| families.contains(&it));
                if is_due && record.number > offset && survey.is_to_be_sent(&record)? {
                    survey.complete(&mut record);
                    members.push(record);
                }
            }
            put_off -= members.len() as i64;
            members.sort_by(|a, b| {
                (a.family_key, Tie::rank(&a.document.id)).cmp(&(b.family_key, Tie::rank(&b.document.id)))
            });
            for record in members {
                self.add(&mut batch, record, fields).await?;
            }
        }
        self.send(batch, fields).await?;
        while !self.in_flight.is_empty() {
            self.settle_oldest().await?;
        }
        ensure!(met == survey.count_to_be_sent() && put_off == 0, CHANGED);
        Ok(())
    }

    async fn add(&mut self, batch: &mut Batch, record: Record, fields: &Fields) -> Result<()> {
        while !batch.has_room_for(&record, self.batch_size) {
            let rest = batch.split_off_family_of(&record);
            self.send(std::mem::replace(batch, rest), fields).await?;
        }
        batch.bytes += record.document.total_bytes();
        batch.records.push(record);
        Ok(())
    }

    /// The node judges an attachment by the earlier members of its family. So those must have arrived, and a load file's
    /// family that goes on is first tried together with them.
    async fn continue_family(&mut self, records: &mut Vec<Record>) -> Result<()> {
        let key = records.first().and_then(|it| it.family_key);
        let mut open = self.open_family.take().filter(|it| Some(it.key) == key);
        let mut kept_out = BTreeMap::new();
        if let Some(family) = &mut open {
            while !self.in_flight.is_empty() {
                self.settle_oldest().await?;
            }
            family.add(records);
            let copies = family.purged_copies(&self.remote, records, &self.template.bring_back).await?;
            kept_out.extend(copies.iter().filter_map(|it| Some((it.id.clone(), complaint(it, false)?))));
        }
        self.open_family = match records.last().and_then(|it| it.family_key) {
            last if last == key && open.is_some() => open,
            last => last.map(|key| OpenFamily::new(key, records)),
        };
        for record in records.extract_if(.., |it| kept_out.contains_key(&it.document.id)) {
            self.first_named = 0;
            self.totals
                .reject_late(&record.named(kept_out[&record.document.id].clone()), "because of a purge")?;
        }
        Ok(())
    }

    async fn send(&mut self, Batch { mut records, is_cut, .. }: Batch, fields: &Fields) -> Result<()> {
        self.continue_family(&mut records).await?;
        let Some(last) = records.last() else { return Ok(()) };
        let last_number = records.iter().map(|it| it.number).max().unwrap_or(last.number);
        let columns = last.columns.to_vec();
        let mail =
            last.mail_origin.is_some().then(|| records.iter().flat_map(|it| described(fields, it)).collect());
        let only_adds_mail = !self.template.replace && mail.is_some();
        while self.in_flight.len() >= BATCHES_IN_FLIGHT {
            self.settle_oldest().await?;
        }
        let scope = self.remote.schema.scoped_by().map(|(name, _)| name);
        let unscoped =
            records.iter().filter(|it| scope.is_some_and(|name| !it.document.attributes.contains_key(name)));
        let unscoped = unscoped.map(|it| it.document.id.clone()).collect();
        let bodies = records.into_iter().map(Record::into_body);
        let (places, documents) = bodies.map(|(body, place)| ((body.id.clone(), place), body)).unzip();
        let request = LoadRequest { documents, columns, mail, ..self.template.clone() };
        let loaded = tokio::spawn(load_all(self.remote.clone(), self.history.clone(), request));
        self.in_flight.push_back(Sent { places, unscoped, last_number, is_cut, only_adds_mail, loaded });
        Ok(())
    }

    async fn settle_oldest(&mut self) -> Result<()> {
        let Sent { places, unscoped, last_number, is_cut, only_adds_mail, loaded } =
            self.in_flight.pop_front().expect("a batch is in flight");
        let Loaded { answers, snapshot, chain } =
            loaded.await?.with_context(|| format!("the batch that ends at record {last_number}"))?;
        for mut answer in answers {
            if only_adds_mail {
                overlook(&self.surroundings, &mut answer);
            }
            if self.count(answer, &places, &unscoped)? {
                self.first_named = 0;
            }
        }
        if last_number < self.first_named && !is_cut {
            self.progress.advance(last_number, snapshot, chain)
        } else {
            Ok(())
        }
    }

    /// Returns whether it has named a record.
    fn count(
        &mut self,
        answer: LoadResponse,
        places: &BTreeMap<DocId, BadRecord>,
        unscoped: &BTreeSet<DocId>,
    ) -> Result<bool> {
        let totals = &mut *self.totals;
        totals.snapshot = totals.snapshot.max(Some(answer.snapshot));
        totals.inserted += answer.inserted.len() as u64;
        totals.overwritten += answer.replaced.len() as u64;
        totals.unchanged += answer.unchanged.len() as u64;
        let copies =
            answer.purged_copies.iter().filter_map(|it| Some((&it.id, complaint(it, self.has_custodian)?)));
        let copies = Vec::from_iter(copies);
        totals.removed += (answer.deleted.len() + answer.purged.len() - copies.len()) as u64;
        let names_any =
            copies.len() + answer.different.len() + answer.overruled.len() + answer.unembedded.len() > 0;
        let named = |id: &DocId, reason| {
            let place =
                places.get(id).with_context(|| format!("the node names {id}, which it was not sent"))?;
            anyhow::Ok(BadRecord { reason, ..place.clone() })
        };
        let scope = self.remote.schema.scoped_by().filter(|_| !self.template.moves).map(|(name, _)| name);
        for it in answer.different {
            let other_scope = scope.filter(|name| it.fields.contains(&format!("attributes.{name}")));
            let reason = match other_scope {
                Some(name) if unscoped.contains(&it.id) => format!(
                    "{} is a document of a `{name}` that its record doesn't name. If it is meant, give --set {name}=VALUE",
                    it.id
                ),
                Some(name) => format!("the id {} is taken by a document of another `{name}`", it.id),
                None => format!("{} is in the collection, and differs in {}", it.id, it.fields.join(", ")),
            };
            totals.add_different(&named(&it.id, reason)?, other_scope.is_some())?;
        }
        let written: BTreeSet<_> = answer.inserted.iter().chain(&answer.replaced).collect();
        for it in answer.overruled {
            let reason = format!("{} keeps {} for {}", it.id, whose_value(&it.fields), it.fields.join(", "));
            totals.add_overruled(&named(&it.id, reason)?, written.contains(&it.id))?;
        }
        for it in answer.unembedded {
            totals.reject_late(
                &named(&it.id, format!("{} gets no vector: {}", it.id, it.reason))?,
                "for want of a vector",
            )?;
        }
        for (id, reason) in copies {
            totals.reject_late(&named(id, reason)?, "because of a purge")?;
        }
        Ok(names_any)
    }
}

impl Batch {
    /// A large record may fill a body alone, so it gets a batch of its own.
    fn has_room_for(&self, record: &Record, batch_size: usize) -> bool {
        self.records.first().is_none_or(|first| {
            self.records.len() < batch_size
                && self.bytes + record.document.total_bytes() <= BATCH_BYTES
                && first.columns == record.columns
                && first.mail_origin.is_some() == record.mail_origin.is_some()
        })
    }

    /// Takes the last records out if they are members of the `next` one's family, unless they are all.
    fn split_off_family_of(&mut self, next: &Record) -> Self {
        let is_stranger = |it: &Record| it.family_key.is_none() || it.family_key != next.family_key;
        let start = self.records.iter().rposition(is_stranger).map_or(self.records.len(), |it| it + 1);
        self.is_cut = !self.records.iter().any(is_stranger);
        let records = self.records.split_off(start);
        Self { bytes: records.iter().map(|it| it.document.total_bytes()).sum(), records, is_cut: false }
    }
}

fn whose_value(fields: &[String]) -> &'static str {
    match fields.iter().any(|it| it == "text") {
        true => "a later version's value, which only --override text writes over,",
        false => "a patch's value",
    }
}

/// Counts a record as unchanged if it differs from its document only in these fields.
fn overlook(fields: &[String], answer: &mut LoadResponse) {
    let same = answer.different.extract_if(.., |it| it.fields.iter().all(|field| fields.contains(field)));
    answer.unchanged.extend(same.map(|it| it.id));
}

/// Sends a batch, and then whatever the node has left for later, until nothing is left.
async fn load_all(
    remote: Arc<Remote>,
    history: Option<History>,
    mut request: LoadRequest,
) -> tideline_client::Result<Loaded> {
    let mut answers = Vec::new();
    while !request.documents.is_empty() {
        // Without a key, a lost answer would make the batch's own documents count as already there.
        request.idempotency_key = Some(format!("import-{:032x}", rand::random::<u128>()));
        let answer = remote.load(&request).await?;
        let pending = BTreeSet::from_iter(&answer.pending);
        request.documents.retain(|document| pending.contains(&document.id));
        answers.push(answer);
    }
    let snapshot = answers.iter().map(|answer| answer.snapshot).max().expect("a batch has a record");
    let chain = match history {
        Some(history) => history.chain_at(snapshot).await,
        None => None,
    };
    Ok(Loaded { answers, snapshot, chain })
}
