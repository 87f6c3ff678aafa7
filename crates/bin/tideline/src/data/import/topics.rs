//! Joins the threads that only a subject holds together to those that a collection has.
//!
//! Replies without reply headers and their first message may come in different imports, in either order.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use serde_json::json;
use tideline_api::{Attribute, HitBody};
use tideline_files::{Fields, Topic};
use tideline_model::{AttributeKind, Match, Value};

use super::records::Record;
use super::standing::{RECORDS_A_LOOKUP, documents_passing};
use crate::data::Remote;

/// These keep a search within the limit on its words.
const MAX_PHRASE_BYTES: usize = 200;
const TOPICS_A_LOOKUP: usize = 50;

pub struct Topics {
    /// The attributes that hold a message's subject and its thread.
    attributes: [String; 2],
    /// The import's threads that rest on a subject, each with a search for that.
    searches: HashMap<String, String>,
    /// For each other thread, the name that its subject gives, if it has only a first message.
    lone: HashMap<String, Option<String>>,
}

impl Topics {
    pub fn new(fields: &Fields) -> Self {
        let attributes = ["subject", "thread"].map(|name| fields.attribute_of(name).to_owned());
        Self { attributes, searches: HashMap::new(), lone: HashMap::new() }
    }

    pub fn observe(&mut self, message: &Record, thread: &str, is_first: bool, remote: &Remote) {
        let name = &self.attributes[0];
        let topic = match message.document.attributes.get(name) {
            Some(Value::Keyword(subject) | Value::Text(subject)) => Topic::of(subject),
            _ => None,
        };
        match topic {
            Some(topic) if topic.thread() == thread => {
                let is_text = remote.schema.attributes.get(name) == Some(&AttributeKind::Text);
                self.searches
                    .extend(search_for(name, &topic).filter(|_| is_text).map(|it| (thread.to_owned(), it)));
            }
            _ => {
                let by_subject = topic.filter(|_| is_first).map(|topic| topic.thread());
                self.lone.entry(thread.to_owned()).and_modify(|it| *it = None).or_insert(by_subject);
            }
        }
    }

    /// Whether later replies could still find this thread under another name.
    pub fn may_rename(&self, thread: &str) -> bool {
        self.lone.contains_key(thread) || self.searches.contains_key(thread)
    }

    /// Adds to `names` the collection's name for each thread that has none there, and that a subject leads to.
    pub async fn look_up(
        &self,
        remote: &Remote,
        scope: &Option<Attribute>,
        counts: impl Fn(&&HitBody) -> bool,
        names: &mut HashMap<String, String>,
    ) -> Result<()> {
        let [subject, thread] = &self.attributes;
        let lone = self.lone.iter().filter_map(|(own, name)| Some((own, name.as_ref()?)));
        for chunk in Vec::from_iter(lone.filter(|it| !names.contains_key(it.0))).chunks(RECORDS_A_LOOKUP) {
            let filter = json!({"in": {thread: Vec::from_iter(chunk.iter().map(|it| it.1))}});
            let hits = documents_passing(remote, filter, scope.clone(), vec![thread.clone()]).await?;
            let held =
                BTreeSet::from_iter(hits.iter().filter(&counts).filter_map(|hit| keyword(hit, thread)));
            names
                .extend(chunk.iter().filter(|it| held.contains(it.1)).map(|it| (it.0.clone(), it.1.clone())));
        }
        let searches = Vec::from_iter(self.searches.iter().filter(|it| !names.contains_key(it.0)));
        for chunk in searches.chunks(TOPICS_A_LOOKUP) {
            let filter = json!({"or": Vec::from_iter(chunk.iter().map(|it| json!({"match": it.1})))});
            let hits = documents_passing(remote, filter, scope.clone(), self.attributes.to_vec()).await?;
            let mut held = HashMap::<_, BTreeSet<_>>::new();
            for hit in hits.iter().filter(&counts) {
                let Some(topic) = keyword(hit, subject).and_then(|it| Topic::of(it)) else { continue };
                held.entry((topic.thread(), topic.is_of_reply)).or_default().extend(keyword(hit, thread));
            }
            for &(own, _) in chunk {
                // Of several threads with one subject, none can be told to be meant.
                let threads =
                    [true, false].into_iter().find_map(|of_replies| held.get(&(own.clone(), of_replies)));
                let only = threads.filter(|it| it.len() == 1).and_then(BTreeSet::first);
                names.extend(only.map(|&name| (own.clone(), name.clone())));
            }
        }
        Ok(())
    }
}

pub fn keyword<'a>(hit: &'a HitBody, name: &str) -> Option<&'a String> {
    match hit.attributes.as_ref()?.get(name)? {
        Attribute::Keyword(value) => Some(value),
        _ => None,
    }
}

/// A search for the topic's first words in this attribute. `None` if they make no phrase.
fn search_for(attribute: &str, topic: &Topic) -> Option<String> {
    let words = topic.words.replace(|it: char| it.is_ascii_punctuation() || "“”„".contains(it), " ") + " ";
    let (phrase, _) = words[..words.floor_char_boundary(MAX_PHRASE_BYTES)].rsplit_once(' ')?;
    Some(format!("{attribute}:\"{phrase}\"")).filter(|search| Match::parse(search).is_ok())
}
