//! Finds the conversation of an imported message, among the documents of one snapshot.
//!
//! A message's `thread` is the earliest message that it names, which may be only its parent. So a conversation is all
//! that `thread`, `thread_links` and `message_id` lead to. Some programs leave reply headers out. A reply that names no message is
//! taken to answer every message of its subject.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use tideline_api::{Attribute, FilterBody, HitBody, SearchRequest};
use tideline_files::{THREAD_LINKS, Topic, is_message_id};
use tideline_model::MailId;

use super::values::Values;

const ATTRIBUTES: [&str; 4] = ["thread", "message_id", "subject", "is_attachment"];
const HITS_A_PAGE: u32 = 5000;

struct Message {
    thread: String,
    message_id: Option<String>,
    cited: Vec<String>,
    topic: Topic,
}

/// The filter for the conversation of this document, with all attachments.
pub async fn conversation_of(id: &str, values: &Values<'_>) -> Result<FilterBody> {
    for name in ATTRIBUTES {
        ensure!(values.remote.schema.attributes.contains_key(name), "the collection has no attribute {name}");
    }
    let first = find(json!({"eq": {"_id": id}}), values).await?.pop().context("there is no such mail")?;
    let (mut threads, mut subjects) = (BTreeSet::new(), BTreeSet::new());
    let mut next = BTreeSet::from([first.thread]);
    while !next.is_empty() {
        let links = ["thread", "message_id"].into_iter().chain(thread_links(values));
        let is_linked = json!({"or": Vec::from_iter(links.map(|name| json!({"in": {name: next}})))});
        let mut found = find_messages(is_linked, values).await?;
        threads.append(&mut next);
        let topics = found.iter().map(|it| it.topic.words.clone());
        for topic in Vec::from_iter(topics.filter(|it| subjects.insert(it.clone()))) {
            found.extend(linked_by_subject(&topic, values).await?);
        }
        let ids =
            found.into_iter().flat_map(|it| it.message_id.into_iter().chain([it.thread]).chain(it.cited));
        next.extend(ids.filter(|id| !threads.contains(id)));
    }
    Ok(serde_json::from_value(json!({"in": {"thread": threads}}))?)
}

/// The attribute, unless the collection was made without it.
fn thread_links(values: &Values<'_>) -> Option<&'static str> {
    values.remote.schema.attributes.contains_key(THREAD_LINKS).then_some(THREAD_LINKS)
}

/// The messages with this topic, if one of them is a reply or a forward that names no other.
async fn linked_by_subject(topic: &str, values: &Values<'_>) -> Result<Vec<Message>> {
    let rule = values.remote.schema.token_rule;
    let words = topic.split(|it: char| (it.is_ascii() && !it.is_alphanumeric()) || "“”„".contains(it));
    let words = words.filter(|it| it.contains(char::is_alphanumeric) && !rule.tokens(it).is_empty());
    let all = Vec::from_iter(words.map(|it| json!({"match": format!("subject:\"{it}\"")})));
    if all.is_empty() {
        return Ok(Vec::new());
    }
    let mut found = find_messages(json!({"and": all}), values).await?;
    found.retain(|it| it.topic.words == topic);
    let has_reply = found.iter().any(|it| it.topic.is_reply && it.names_none());
    Ok(if has_reply { found } else { Vec::new() })
}

/// An attached message has the thread of the one that carries it, so it is left out.
async fn find_messages(filter: serde_json::Value, values: &Values<'_>) -> Result<Vec<Message>> {
    find(json!({"and": [filter, {"eq": {"is_attachment": false}}]}), values).await
}

async fn find(filter: serde_json::Value, values: &Values<'_>) -> Result<Vec<Message>> {
    let mut request = SearchRequest {
        filter: Some(serde_json::from_value(filter)?),
        scope: values.scope.clone(),
        snapshot: values.snapshot,
        attributes: Some(ATTRIBUTES.into_iter().chain(thread_links(values)).map(str::to_owned).collect()),
        k: Some(HITS_A_PAGE),
        ..Default::default()
    };
    let mut found = Vec::new();
    loop {
        let page = values.remote.search(&request).await?;
        found.extend(page.hits.iter().filter_map(Message::of));
        let Some(last) = page.hits.get(HITS_A_PAGE as usize - 1) else { return Ok(found) };
        (request.snapshot, request.after) = (Some(page.snapshot), Some(last.after()));
    }
}

impl Message {
    fn of(hit: &HitBody) -> Option<Self> {
        let value = |name| match hit.attributes.as_ref()?.get(name)? {
            Attribute::Keyword(value) => Some(value.clone()),
            _ => None,
        };
        let (topic, message_id) = (Topic::of(&value("subject").unwrap_or_default()), value("message_id"));
        let cited = match hit.attributes.as_ref()?.get(THREAD_LINKS) {
            Some(Attribute::Keywords(ids)) => ids.clone(),
            _ => Vec::new(),
        };
        Some(Self {
            thread: value("thread")?,
            message_id: message_id.filter(|it| is_message_id(it)),
            cited,
            topic,
        })
    }

    /// Release 0.8.0 named the threads of such replies after their subjects.
    fn names_none(&self) -> bool {
        self.thread.starts_with("subject-")
            || self
                .message_id
                .as_ref()
                .map_or(self.thread.starts_with(MailId::PREFIX), |id| *id == self.thread)
    }
}
