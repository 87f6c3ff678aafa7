//! Asks a node whether documents may be handed over, for `export` and `disclose`. The flags only say what the user has
//! waived, and nothing here judges a document.

mod refusal;

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use tideline_api::{Attribute, MarkWaiverBody, ObjectionBody, ObjectionsRequest, WaiversBody};
use tideline_model::{AttributeKind, DocId, ErrorCode, Schema};

pub use self::refusal::{Command, refuse};
use super::Remote;
use super::condition::{Condition, Operator, unknown_attribute};
use super::vocabulary::{Judge, Verdict, mentions_privilege};

const REQUESTS_AT_ONCE: usize = 4;

#[derive(clap::Args)]
pub struct WaiverArguments {
    // Gains: every match, whatever its marks; there is nothing to measure. Off because it hands over privileged
    // documents. Turn it on for a file that stays with you. See journal/safe-exports.md.
    /// Also export the documents that are marked as privileged
    #[arg(long)]
    include_privileged: bool,
    /// Don't take this attribute, or this value of it, for a mark of privilege. Such as responsive, or
    /// privilege_status=waived. A tag that mentions privilege stays a mark unless you name it, or give 'NAME~*'
    #[arg(long, value_name = "NAME[=VALUE]")]
    not_privileged: Vec<String>,
    /// Don't keep the families of these deleted, replaced or purged documents back for their sake. '*' names them all
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    released: Vec<String>,
    /// Where nothing else can tell, these purged documents have nothing to do with what is handed over. '*' names them all
    #[arg(long, value_name = "IDS", value_delimiter = ',')]
    unrelated: Vec<String>,
}

impl WaiverArguments {
    /// `withheld` are the conditions of this command that withhold documents.
    pub fn waivers(&self, withheld: &[Condition], schema: &Schema) -> Result<WaiversBody> {
        let named = |text: &String| named(text, schema).with_context(|| format!("--not-privileged {text}"));
        let mut marks = self.not_privileged.iter().map(named).collect::<Result<Vec<_>>>()?;
        // Whoever keeps back one value of a boolean has said what the other means.
        marks.extend(
            withheld.iter().filter(|it| it.kind == AttributeKind::Boolean).map(|it| explained(&it.name)),
        );
        let ids = |ids: &[String]| BTreeSet::from_iter(ids.iter().map(|id| DocId::from(id.as_str())));
        Ok(WaiversBody {
            privilege: self.include_privileged,
            marks,
            released: ids(&self.released),
            unrelated: ids(&self.unrelated),
            ..WaiversBody::default()
        })
    }
}

fn named(text: &str, schema: &Schema) -> Result<MarkWaiverBody> {
    if let Some(&kind) = schema.attributes.get(text) {
        // Most exports need `--not-privileged tags`, so that must not waive the tag `privileged`.
        let only_unknown =
            Judge::of(text, kind, schema).can_give(Verdict::Unknown) && !mentions_privilege(text);
        return Ok(MarkWaiverBody { only_unknown, ..explained(text) });
    }
    ensure!(text.contains(['=', '~']), unknown_attribute(text, schema));
    if let Some(name) = text.strip_suffix("~*").filter(|name| schema.attributes.contains_key(*name)) {
        return Ok(MarkWaiverBody { only_unknown: false, ..explained(name) });
    }
    let condition = Condition::parse(text, schema)?;
    ensure!(condition.operator == Operator::Equal, "expected NAME, NAME=VALUE or NAME~*");
    Ok(of_value(&condition.name, condition.attribute()?))
}

/// Says that the user knows what this attribute holds. Its values that mention privilege are still marks.
pub fn explained(name: &str) -> MarkWaiverBody {
    MarkWaiverBody { attribute: Some(name.to_owned()), only_unknown: true, ..MarkWaiverBody::default() }
}

fn of_value(name: &str, value: Attribute) -> MarkWaiverBody {
    MarkWaiverBody {
        attribute: Some(name.to_owned()),
        values: Some(vec![value]),
        ..MarkWaiverBody::default()
    }
}

/// What a `--where` names. Whoever lists the documents with a mark wants them, as for a privilege log, but has said nothing
/// about their other marks. Whoever excludes one value of a boolean has said what the other means.
pub fn asked_for(condition: &Condition) -> Result<Option<MarkWaiverBody>> {
    Ok(match condition.operator {
        Operator::Equal => Some(of_value(&condition.name, condition.attribute()?)),
        Operator::Unequal if condition.kind == AttributeKind::Boolean => {
            let other = Attribute::Boolean(condition.attribute()? == Attribute::Boolean(false));
            Some(MarkWaiverBody { only_unknown: true, ..of_value(&condition.name, other) })
        }
        _ => None,
    })
}

/// Asks about any number of ids, so several objections may have the same ground.
pub async fn ask(remote: &Remote, question: &ObjectionsRequest, ids: &[DocId]) -> Result<Vec<ObjectionBody>> {
    let parts = ids.chunks(ObjectionsRequest::MAX_IDS).chain(ids.is_empty().then_some(ids));
    let asks = Vec::from_iter(parts.map(|part| ask_in_pieces(remote, question, part)));
    stream::iter(asks).buffered(REQUESTS_AT_ONCE).try_concat().await
}

async fn ask_in_pieces(
    remote: &Remote,
    question: &ObjectionsRequest,
    mut rest: &[DocId],
) -> Result<Vec<ObjectionBody>> {
    let (mut all, mut most) = (Vec::new(), rest.len());
    loop {
        let (own, later) = rest.split_at(most.min(rest.len()));
        let request = &ObjectionsRequest { ids: own.to_vec(), ..question.clone() };
        match remote
            .nodes
            .with_retries(|node| async move { node.find_objections(&remote.name, request).await })
            .await
        {
            Err(failure) if failure.code() == Some(ErrorCode::TooLarge) && most > 1 => most /= 2,
            answer => {
                all.extend(answer?.objections);
                if later.is_empty() {
                    return Ok(all);
                }
                rest = later;
            }
        }
    }
}
