//! A law firm's collection: thousands of uneven matters, with families, dates, tags and the debris of OCR.
//!
//! It takes its texts and vectors from a [`Corpus`]. Like those, each document depends only on the settings and its
//! own number. Documents arrive in small *boxes* that each belong to one matter, so all matters are interleaved.

mod day;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use day::{Request, Task};
use tideline_model::{AttributeKind, Change, Date, Document, Edit, Operation, Patch, Schema, Value, Write};

use crate::rng::Zipf;
use crate::synthetic::{Purpose, matter_name};
use crate::{Corpus, SeededRng};

const BOX_DOCUMENTS: u64 = 16;
const ATTACHMENTS_PERCENT: u64 = 45;
const CUSTODIANS_PER_MATTER: u64 = 30;
const DOMAINS_PER_MATTER: u64 = 20;
const SCANNED_PERCENT: u64 = 15;
const GARBLED_LETTERS_PERCENT: u64 = 3;
const WITH_NUMBER_PERCENT: u64 = 2;
const YEAR_SECONDS: u64 = 365 * 86_400;
const TAGS: [(&str, u32); 6] = [
    ("irrelevant", 50),
    ("responsive", 30),
    ("confidential", 10),
    ("privileged", 5),
    ("redact", 4),
    ("hot", 1),
];

/// A generator of a firm's documents, of its reviewers' tags and of their requests. They are not validated yet.
#[derive(Clone, Debug)]
pub struct Firm {
    corpus: Arc<Corpus>,
    matters: u64,
    sizes: Zipf,
    is_apart: bool,
}

impl Firm {
    /// The attribute that says which [`Firm::coding`] a document got last. Untagged documents don't have it.
    pub const CODING: &str = "coding";

    pub fn new(corpus: Arc<Corpus>, matters: u64) -> Self {
        Self { corpus, matters, sizes: Zipf::new(matters, 5.0), is_apart: false }
    }

    /// Whether each matter has a collection of its own. No search then covers all matters.
    pub fn with_matters_apart(self, is_apart: bool) -> Self {
        Self { is_apart, ..self }
    }

    /// The name of the collection that has a matter.
    pub fn collection(&self, base: &str, matter: u64) -> String {
        if self.is_apart { format!("{base}-m{matter}") } else { base.to_owned() }
    }

    /// The `index`-th of so many equal slices of the documents, which have as few collections each as they can. For each
    /// of those it gives one of its matters, and its documents' numbers in ascending order.
    pub fn slice(&self, index: u64, slices: u64) -> Vec<(u64, Vec<u64>)> {
        let documents = self.corpus.settings.documents;
        let key = |first| (if self.is_apart { self.matter_of(first) } else { 0 }, first);
        let mut boxes = Vec::from_iter((0..documents).step_by(BOX_DOCUMENTS as usize).map(key));
        boxes.sort_unstable();
        let [start, end] = [index, index + 1].map(|it| (boxes.len() as u64 * it / slices) as usize);
        let numbers = |&(_, first): &(u64, u64)| first..documents.min(first + BOX_DOCUMENTS);
        let collections = boxes[start..end].chunk_by(|a, b| a.0 == b.0);
        collections.map(|boxes| (boxes[0].0, boxes.iter().flat_map(numbers).collect())).collect()
    }

    pub fn matters(&self) -> u64 {
        self.matters
    }

    pub fn schema(&self) -> Schema {
        use AttributeKind::*;
        let attributes = [
            ("matter", Keyword),
            ("custodian", Keyword),
            ("family", Keyword),
            ("from", Keyword),
            ("sent", Date),
            ("tags", Keywords),
            (Self::CODING, Integer),
        ];
        let attributes = attributes.map(|(name, kind)| (name.to_owned(), kind)).into();
        Schema { attributes, ..self.corpus.schema() }
    }

    /// A document as it is loaded, without tags.
    pub fn document(&self, number: u64) -> Document {
        let document = self.corpus.document(number);
        let text = scanned(document.text, &mut self.corpus.rng(Purpose::Scan, number));
        Document { text, attributes: self.attributes(number), ..document }
    }

    pub fn matter_of(&self, number: u64) -> u64 {
        self.sizes.draw(&mut self.corpus.rng(Purpose::Box, number / BOX_DOCUMENTS))
    }

    /// The value of the attribute `matter` in a matter's documents.
    pub fn name_of(matter: u64) -> Value {
        matter_name(matter)
    }

    /// The numbers of a matter's documents, in ascending order.
    pub fn numbers_in(&self, matter: u64) -> impl Iterator<Item = u64> {
        let documents = self.corpus.settings.documents;
        let boxes = (0..documents).step_by(BOX_DOCUMENTS as usize);
        let own = boxes.filter(move |&first| self.matter_of(first) == matter);
        own.flat_map(move |first| first..documents.min(first + BOX_DOCUMENTS))
    }

    /// The number of the document that a coding tags. `coding` must be below 2^63.
    pub fn coded_by(&self, coding: u64) -> u64 {
        self.corpus.rng(Purpose::Coding, coding).below(self.corpus.settings.documents)
    }

    /// A reviewer's decision on one document. It replaces all earlier ones.
    pub fn coding(&self, coding: u64) -> Edit {
        let mut rng = self.corpus.rng(Purpose::Tags, coding);
        let mut tags = Vec::from_iter((0..=rng.below(2)).map(|_| rng.weighted(&TAGS).to_owned()));
        tags.dedup();
        let values = [("tags", Value::Keywords(tags)), (Self::CODING, Value::Integer(coding as i64))];
        Edit::new(values.map(|(name, value)| (name.to_owned(), Operation::Set(value))).into())
    }

    /// One write with these codings. Of those of one document it has only the last.
    pub fn write(&self, codings: impl IntoIterator<Item = u64>) -> Write {
        let last = BTreeMap::from_iter(codings.into_iter().map(|coding| (self.coded_by(coding), coding)));
        let patch = |(number, coding)| Change::Patch(Patch::new(Corpus::id(number), self.coding(coding)));
        Write::new(last.into_iter().map(patch).collect())
    }

    /// An attachment has the attributes of the mail before it.
    fn attributes(&self, number: u64) -> BTreeMap<String, Value> {
        let is_attachment = |number: u64| {
            !number.is_multiple_of(BOX_DOCUMENTS)
                && self.corpus.rng(Purpose::Attachment, number).percent(ATTACHMENTS_PERCENT)
        };
        let parent = (0..=number).rfind(|&it| !is_attachment(it)).expect("a box begins with a mail");
        let (matter, mut rng) = (self.matter_of(number), self.corpus.rng(Purpose::Mail, parent));
        let custodian = Zipf::new(CUSTODIANS_PER_MATTER, 2.0).draw(&mut rng);
        let attributes = [
            ("matter", matter_name(matter)),
            ("custodian", Value::Keyword(format!("custodian-{matter}-{custodian}"))),
            ("family", Value::Keyword(format!("FAM-{parent:010}"))),
            ("from", Value::Keyword(format!("p{}{}", rng.below(200), domain(matter, &mut rng)))),
            ("sent", self.date_in(matter, &mut rng)),
        ];
        attributes.map(|(name, value)| (name.to_owned(), value)).into()
    }

    /// Each matter is about three years of its own, between 2005 and 2025.
    fn date_in(&self, matter: u64, rng: &mut SeededRng) -> Value {
        let start = 35 * YEAR_SECONDS + self.corpus.rng(Purpose::Matter, matter).below(17 * YEAR_SECONDS);
        let milliseconds = 1000 * (start + rng.below(3 * YEAR_SECONDS));
        Value::Date(Date::try_from(milliseconds as i64).expect("its year has four digits"))
    }
}

fn domain(matter: u64, rng: &mut SeededRng) -> String {
    format!("@party{}.m{matter}.example", Zipf::new(DOMAINS_PER_MATTER, 1.0).draw(rng))
}

/// Garbles some texts as OCR does, and gives a few a number like that of an account.
fn scanned(mut text: String, rng: &mut SeededRng) -> String {
    if rng.percent(SCANNED_PERCENT) {
        let garble = |letter| match rng.percent(GARBLED_LETTERS_PERCENT) {
            true => char::from(*rng.pick(b"abcdefghijklmnopqrstuvwxyz01158 ")),
            false => letter,
        };
        text = text.chars().map(garble).collect();
    }
    if rng.percent(WITH_NUMBER_PERCENT) {
        text += &format!(" {:03}-{:02}-{:04}", rng.below(1000), rng.below(100), rng.below(10_000));
    }
    text
}
