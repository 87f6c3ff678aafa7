//! The mail of an invented cement company with five lawsuits, most of it beside the point.
//!
//! No model is involved in the embeddings. [`embed`] knows a short list of words that mean much
//! the same, which is enough for a vector search to find mail that shares no word with the query.

mod script;

use std::collections::BTreeMap;

use script::{CLOSINGS, CONCEPTS, COUNSEL, FILLERS, MATTERS, PEOPLE, ROUTINE, Thread};
use tideline_model::{AttributeKind, Document, Metric, Schema, Value, analyzer};

use crate::Dice;

/// What the demo calls [`embed`].
pub const MODEL: &str = "stand-in-word-list";
const DIMENSIONS: usize = 128;
/// How much more a word's meaning counts than its spelling.
const CONCEPT_WEIGHT: f32 = 4.0;
const RELEVANT_PERCENT: u64 = 12;

pub fn schema() -> Schema {
    use AttributeKind::*;
    let attributes = [
        ("matter", Keyword),
        ("custodian", Keyword),
        ("kind", Keyword),
        ("date", Integer),
        ("privileged", Boolean),
    ];
    Schema {
        dimensions: Some(DIMENSIONS as u32),
        metric: Metric::Cosine,
        attributes: attributes.map(|(name, kind)| (name.to_owned(), kind)).into(),
        cluster_by: Some("matter".to_owned()),
        model: Some(MODEL.to_owned()),
    }
}

/// Not yet admitted. Its `date` is written as a number: 20190314.
pub fn document(number: u64) -> Document {
    let mut dice = Dice::new(&[number]);
    let (matter, relevant) = MATTERS[dice.weighted(&[(0, 9), (1, 5), (2, 3), (3, 2), (4, 1)])];
    let is_relevant = dice.percent(RELEVANT_PERCENT);
    let thread = if is_relevant { relevant } else { dice.pick(ROUTINE) };
    let privileged = is_relevant && dice.percent(15);
    let sender = dice.below(PEOPLE.len() as u64) as usize;
    let colleague = PEOPLE[(sender + 1 + dice.below(PEOPLE.len() as u64 - 1) as usize) % PEOPLE.len()];
    let (from, to) = (PEOPLE[sender], if privileged { COUNSEL } else { colleague });
    let (year, month, day) = (2016 + dice.below(8), 1 + dice.below(12), 1 + dice.below(28));
    let kind = if dice.percent(15) { "memo" } else { "email" };

    let (subject, body) = compose(thread, &mut dice);
    let heading = if kind == "memo" { "MEMORANDUM\n" } else { "" };
    let legend = if privileged { "Privileged and confidential: request for legal advice.\n" } else { "" };
    let closing = dice.pick(CLOSINGS);
    let text = format!(
        "{heading}From: {from}\nTo: {to}\nDate: {year}-{month:02}-{day:02}\nSubject: {subject}\n\n\
         {legend}{body}\n\n{closing}\n{from}"
    );
    let attributes = [
        ("matter", Value::Keyword(matter.to_owned())),
        ("custodian", Value::Keyword(from.to_owned())),
        ("kind", Value::Keyword(kind.to_owned())),
        ("date", Value::Integer((year * 10_000 + month * 100 + day) as i64)),
        ("privileged", Value::Boolean(privileged)),
    ];
    Document {
        id: format!("HRB-{number:07}").into(),
        text,
        vector: Some(embed(&format!("{subject} {body}"))),
        attributes: BTreeMap::from(attributes.map(|(name, value)| (name.to_owned(), value))),
    }
}

/// The sum of a random direction for each word and for each word's meaning. It is never zero.
pub fn embed(text: &str) -> Vec<f32> {
    let mut vector = vec![0.0; DIMENSIONS];
    let mut add = |mut dice: Dice, weight: f32| vector.iter_mut().for_each(|x| *x += weight * dice.normal());
    add(Dice::new(&[]), 1.0);
    analyzer::for_each_token(text, |token, _| {
        if let Some(concept) = CONCEPTS.iter().position(|words| words.contains(&token)) {
            add(Dice::new(&[concept as u64]), CONCEPT_WEIGHT);
        }
        if token.len() > 3 {
            add(Dice::new(&token.bytes().map(u64::from).collect::<Vec<_>>()), 1.0);
        }
    });
    vector
}

/// A subject, and one to three of the thread's sentences, perhaps with an aside.
fn compose(thread: &Thread, dice: &mut Dice) -> (String, String) {
    let subject = format!("{}{}", dice.pick(&["", "", "Re: ", "Fwd: "]), dice.pick(thread.subjects));
    let mut unused = thread.sentences.to_vec();
    let mut sentences: Vec<&str> =
        (0..=dice.below(3)).map(|_| unused.swap_remove(dice.below(unused.len() as u64) as usize)).collect();
    if dice.percent(40) {
        let aside = dice.pick(ROUTINE).sentences;
        sentences.extend(Some(*dice.pick(aside)).filter(|aside| !sentences.contains(aside)));
    }
    (fill_blanks(subject, dice), fill_blanks(sentences.join(" "), dice))
}

fn fill_blanks(text: String, dice: &mut Dice) -> String {
    FILLERS.iter().fold(text, |text, (blank, choices)| text.replace(blank, dice.pick::<&str>(choices)))
}
