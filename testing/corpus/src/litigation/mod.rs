//! The mail of an invented cement company that faces five lawsuits. Most of it is irrelevant to all
//! of them.
//!
//! The embeddings come from no language model. [`embed`] knows a short list of words with similar
//! meanings, which is enough for a vector search to find mail that shares no word with the query.

mod script;

use std::collections::BTreeMap;

use script::{CLOSINGS, CONCEPTS, COUNSEL, FILLERS, MATTERS, PEOPLE, ROUTINE, Thread};
use tideline_model::{AttributeKind, Date, Document, Metric, Schema, TokenRule, Value, analyzer};

use crate::SeededRng;

/// The model name under which the demo serves [`embed`].
pub const MODEL: &str = "stand-in-word-list";
const DIMENSIONS: usize = 128;
/// How much more a word's meaning counts than its spelling.
const CONCEPT_WEIGHT: f32 = 4.0;
const RELEVANT_PERCENT: u64 = 12;
/// Documents are numbered in runs of this length, and only the first document of a run can have
/// attachments.
const LARGEST_FAMILY: u64 = 4;

/// The schema of a collection that can hold the sample case.
pub fn schema() -> Schema {
    use AttributeKind::*;
    let attributes = [
        ("matter", Keyword),
        ("custodian", Keyword),
        ("kind", Keyword),
        ("from", Keyword),
        ("to", Keywords),
        ("subject", Text),
        ("sent", Date),
        ("family", Keyword),
        ("is_attachment", Boolean),
        ("privileged", Boolean),
        ("tags", Keywords),
    ];
    Schema {
        dimensions: Some(DIMENSIONS as u32),
        metric: Metric::Cosine,
        attributes: attributes.map(|(name, kind)| (name.to_owned(), kind)).into(),
        cluster_by: Some("matter".to_owned()),
        model: Some(MODEL.to_owned()),
        token_rule: TokenRule::V2,
    }
}

/// What a message shares with its attachments.
struct Envelope {
    matter: &'static str,
    thread: &'static Thread,
    is_relevant: bool,
    privileged: bool,
    from: &'static str,
    to: Vec<&'static str>,
    /// When the message was sent, in RFC 3339.
    sent: String,
}

impl Envelope {
    fn of(message: u64) -> Self {
        let mut rng = SeededRng::new(&[message]);
        let (matter, relevant) = MATTERS[rng.weighted(&[(0, 9), (1, 5), (2, 3), (3, 2), (4, 1)])];
        let is_relevant = rng.percent(RELEVANT_PERCENT);
        let thread = if is_relevant { relevant } else { rng.pick(ROUTINE) };
        let privileged = is_relevant && rng.percent(15);
        let mut people = PEOPLE.to_vec();
        let recipients = rng.weighted(&[(1, 5), (2, 3), (3, 2)]);
        let mut someone = || people.swap_remove(rng.below(people.len() as u64) as usize);
        let from = someone();
        let mut to: Vec<_> = (0..recipients).map(|_| someone()).collect();
        if privileged {
            to[0] = COUNSEL;
        }
        // Routine mail is spread over eight years, and the misconduct rises and falls within them.
        let month = if is_relevant { 24 + rng.below(24) + rng.below(24) } else { rng.below(96) };
        let day = format!("{}-{:02}-{:02}", 2016 + month / 12, 1 + month % 12, 1 + rng.below(28));
        let sent = format!("{day}T{:02}:{:02}:00Z", 8 + rng.below(11), rng.below(60));
        Self { matter, thread, is_relevant, privileged, from, to, sent }
    }

    fn message(&self, subject: &str, body: &str, closing: &str) -> String {
        let from = self.from;
        let to = self.to.join(", ");
        let day = &self.sent[.."2016-01-01".len()];
        let legend =
            if self.privileged { "Privileged and confidential: request for legal advice.\n" } else { "" };
        format!(
            "From: {from}\nTo: {to}\nDate: {day}\nSubject: {subject}\n\n{legend}{body}\n\n{closing}\n{from}"
        )
    }

    /// The tags that a first pass of review has given the document, if it has reached it.
    fn tags(&self, rng: &mut SeededRng) -> Vec<String> {
        let tags: &[&str] = match (rng.percent(30), self.is_relevant) {
            (false, _) => &[],
            (true, false) => &["not responsive"],
            (true, true) if rng.percent(30) => &["responsive", "hot"],
            (true, true) => &["responsive"],
        };
        tags.iter().map(|&tag| tag.to_owned()).collect()
    }
}

/// The number of the message that this document is, or is attached to.
fn message_of(number: u64) -> u64 {
    let first = number - number % LARGEST_FAMILY;
    let attachments = SeededRng::new(&[first, 1]).weighted(&[(0, 4), (1, 3), (2, 2), (3, 1)]);
    if number - first <= attachments { first } else { number }
}

fn id(number: u64) -> String {
    format!("HRB-{number:07}")
}

fn address(name: &str) -> String {
    let domain = if name == COUNSEL { "thackeray-law.example" } else { "harbor.example" };
    let surname = name.rsplit(' ').next().unwrap_or(name);
    format!("{}@{domain}", surname.to_lowercase().replace('ø', "o"))
}

/// The document with this number: an email, or a memo attached to one. It is not validated yet.
pub fn document(number: u64) -> Document {
    let message = message_of(number);
    let mut rng = SeededRng::new(&[number, 2]);
    let envelope = Envelope::of(message);
    let is_attachment = message != number;
    let (topic, body) = compose(envelope.thread, &mut rng);
    let prefix = if is_attachment { "Memo: " } else { *rng.pick(&["", "", "Re: ", "Fwd: "]) };
    let subject = format!("{prefix}{topic}");
    let text = if is_attachment {
        format!("MEMORANDUM\n{topic}\n\n{body}")
    } else {
        envelope.message(&subject, &body, rng.pick::<&str>(CLOSINGS))
    };
    let attributes = [
        ("matter", Value::Keyword(envelope.matter.to_owned())),
        ("custodian", Value::Keyword(envelope.from.to_owned())),
        ("kind", Value::Keyword(if is_attachment { "memo" } else { "email" }.to_owned())),
        ("from", Value::Keyword(address(envelope.from))),
        ("to", Value::Keywords(envelope.to.iter().map(|name| address(name)).collect())),
        ("subject", Value::Text(subject)),
        ("sent", Value::Date(Date::parse(&envelope.sent).expect("every month has 28 days"))),
        ("family", Value::Keyword(id(message))),
        ("is_attachment", Value::Boolean(is_attachment)),
        ("privileged", Value::Boolean(envelope.privileged)),
        ("tags", Value::Keywords(envelope.tags(&mut rng))),
    ];
    let attributes = attributes.into_iter().filter(|(_, value)| *value != Value::Keywords(Vec::new()));
    Document {
        id: id(number).into(),
        text,
        vector: Some(embed(&format!("{topic} {body}"))),
        attributes: BTreeMap::from_iter(attributes.map(|(name, value)| (name.to_owned(), value))),
        passages: Vec::new(),
        salt: None,
    }
}

/// A toy embedding: the sum of one random direction for each word and one for each word's meaning.
/// It is never the zero vector.
pub fn embed(text: &str) -> Vec<f32> {
    let mut vector = vec![0.0; DIMENSIONS];
    let mut add =
        |mut rng: SeededRng, weight: f32| vector.iter_mut().for_each(|x| *x += weight * rng.normal());
    add(SeededRng::new(&[]), 1.0);
    analyzer::for_each_token(text, |token, _| {
        if let Some(concept) = CONCEPTS.iter().position(|words| words.contains(&token)) {
            add(SeededRng::new(&[concept as u64]), CONCEPT_WEIGHT);
        }
        if token.len() > 3 {
            add(SeededRng::new(&token.bytes().map(u64::from).collect::<Vec<_>>()), 1.0);
        }
    });
    vector
}

/// A subject, and a body of one to three of the thread's sentences, sometimes followed by an
/// unrelated one.
fn compose(thread: &Thread, rng: &mut SeededRng) -> (String, String) {
    let subject = (*rng.pick(thread.subjects)).to_owned();
    let mut unused = thread.sentences.to_vec();
    let mut sentences: Vec<&str> =
        (0..=rng.below(3)).map(|_| unused.swap_remove(rng.below(unused.len() as u64) as usize)).collect();
    if rng.percent(40) {
        let aside = rng.pick(ROUTINE).sentences;
        sentences.extend(Some(*rng.pick(aside)).filter(|aside| !sentences.contains(aside)));
    }
    (fill_blanks(subject, rng), fill_blanks(sentences.join(" "), rng))
}

fn fill_blanks(text: String, rng: &mut SeededRng) -> String {
    FILLERS.iter().fold(text, |text, (blank, choices)| text.replace(blank, rng.pick::<&str>(choices)))
}
