//! Keeps an import from replacing mail that the collection has, and from taking two people's copies for one.
//!
//! A message's id depends on its bytes, on the end of its path and on `--set`. So `lay/Inbox` and
//! `skilling/Inbox` can give the same id, and only the user knows whether that is the same copy.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use tideline_api::{After, ScoreBits, SearchRequest};
use tideline_files::{MAIL_ID_PREFIX, MailOrigin, Reader};
use tideline_model::{Document, Score};

use super::Arguments;
use super::batches::Record;
use super::totals::Totals;
use crate::data::Remote;

const LOOKUPS_AT_ONCE: usize = 16;
const HINT: &str = "import each custodian's mail with its own --set custodian=NAME, \
                    or give the folder that holds all custodians";

/// Reads all the mail before anything is written, and refuses it if one id may stand for two copies. Returns
/// whether the collection may already have some of its documents.
pub async fn check(arguments: &Arguments, remote: &Remote, is_resumed: bool) -> Result<bool> {
    let sources: Vec<_> = arguments.sources()?.into_iter().filter(|source| source.is_mail()).collect();
    let has_mail = !sources.is_empty() && may_have_mail(remote).await;
    let names_custodian = arguments.set.iter().any(|(name, _)| name.to_lowercase().contains("custodian"));
    let may_repeat = is_resumed || arguments.repeat || names_custodian;
    let must_be_new = has_mail && !may_repeat;
    if sources.len() > 1 || must_be_new {
        let mut places = BTreeMap::new();
        for source in &sources {
            let mut reader = Reader::open(source, &arguments.options(), remote.schema.clone())?;
            let messages = messages(&mut reader)?;
            if must_be_new {
                refuse_known(remote, &messages)
                    .await
                    .map_err(|it| it.context(source.path.display().to_string()))?;
            }
            let Some(other) = messages.iter().find_map(|it| places.insert(it.ids[0].clone(), &source.path))
            else {
                continue;
            };
            bail!(
                "{} and {} have the same message under the same name, and it would become one document; {HINT}",
                other.display(),
                source.path.display()
            );
        }
    }
    Ok(has_mail && may_repeat)
}

/// The first valid document of each family. Bad records are left for the import itself to report.
fn messages(reader: &mut Reader) -> Result<Vec<MailOrigin>> {
    let mut messages: Vec<MailOrigin> = Vec::new();
    while let Some(record) = reader.next_document()? {
        let Ok(Document { id, .. }) = record else { continue };
        if messages.last().is_none_or(|message| !id.as_str().starts_with(message.ids[0].as_str())) {
            messages.extend(reader.mail_origin(&id));
        }
    }
    Ok(messages)
}

/// What the collection has in the place of a message or an attachment.
async fn held(remote: &Remote, origin: &MailOrigin) -> Result<Option<Document>> {
    for id in &origin.ids {
        if let Some(document) = remote.document(id, None).await? {
            return Ok(Some(document));
        }
    }
    Ok(None)
}

async fn refuse_known(remote: &Remote, messages: &[MailOrigin]) -> Result<()> {
    let mut found = stream::iter(messages).map(|origin| held(remote, origin)).buffered(LOOKUPS_AT_ONCE);
    while let Some(document) = found.try_next().await? {
        let Some(Document { id, .. }) = document else { continue };
        bail!(
            "{} already has {id}, which is the same message from a file of the same name. Nothing was written.\n\
             If this is another custodian's copy, {HINT}.\n\
             If it is the same mail again, give --repeat, which adds only what is missing",
            remote.name
        );
    }
    Ok(())
}

/// One listing spares a first import from looking up every message. A key that may not list has to look.
async fn may_have_mail(remote: &Remote) -> bool {
    let after = After { score_bits: Some(ScoreBits(Score::ZERO)), sort: None, id: MAIL_ID_PREFIX.into() };
    let request = SearchRequest { k: Some(1), after: Some(after), ..Default::default() };
    let Ok(answer) = remote.search(&request).await else { return true };
    answer.hits.iter().any(|hit| hit.id.as_str().starts_with(MAIL_ID_PREFIX))
}

/// Leaves out the mail that the collection has, since an upsert would remove its tags.
pub async fn without_known(
    remote: &Remote,
    records: Vec<Record>,
    totals: &mut Totals,
) -> Result<Vec<Record>> {
    let look_up = |record: Record| async move {
        let held = match &record.mail_origin {
            Some(origin) => held(remote, origin).await?,
            None => None,
        };
        anyhow::Ok((record, held))
    };
    let found: Vec<_> = stream::iter(records).map(look_up).buffered(LOOKUPS_AT_ONCE).try_collect().await?;
    let mut new = Vec::new();
    for (record, held) in found {
        match held.zip(record.mail_origin.clone()) {
            None => new.push(record),
            Some((held, _)) if covers(&held, &record.document) => totals.known += 1,
            Some((held, MailOrigin { record: mut origin, .. })) => {
                origin.reason = format!(
                    "{} is in the collection with less of its content, and was left as it is to keep its tags; \
                     to read it anew, note its tags, delete it and import it again",
                    held.id
                );
                totals.reject_accepted(&held.id, &origin)?;
            }
        }
    }
    Ok(new)
}

/// An older version lost words and attachments of some messages, and that must not pass for a mere repeat.
fn covers(held: &Document, read: &Document) -> bool {
    let is_same = |name: &str| held.attributes.get(name) == read.attributes.get(name);
    is_same("file_name") && (held.text == read.text || words(&read.text).is_subset(&words(&held.text)))
}

fn words(text: &str) -> BTreeSet<&str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty()).collect()
}
