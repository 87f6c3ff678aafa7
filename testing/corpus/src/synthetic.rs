//! A synthetic corpus in which each document depends only on the settings and its own number.
//!
//! Each document has a topic, which gives it some of its words and the centre of its embedding.
//! Text and vector rankings therefore partly agree, as they do in real mail.

use std::collections::BTreeMap;
use std::ops::Range;

use tideline_model::{
    AttributeKind, Change, DocId, Document, Metric, Passage, Schema, TokenRule, Value, Write, score,
};

use crate::embedding::{Embeddings, Role};
use crate::rng::{SeededRng, Zipf};

const VOCABULARY: u64 = 500_000;
const TOPICS: u64 = 512;
const WORDS_PER_TOPIC: u64 = 200;
/// This many of the most frequent words belong to no topic.
pub(crate) const STOP_WORDS: u64 = 100;
const TOPICAL_WORDS_PERCENT: u64 = 15;
const MATTERS: u64 = 200;
const CUSTODIANS: u64 = 1_000;
/// The range of dates, in days since 1970. It covers ten years from 2010.
const DATES: Range<u64> = 14_610..18_262;
/// In the shapes that put all the best hits together, only those documents have this topic.
pub(crate) const WINNING_TOPIC: u64 = TOPICS;
/// This matter holds 2% of the documents.
const WINNING_MATTER: u64 = 8;

/// What a sequence of random numbers is used for, so that no two uses share a sequence.
pub(crate) enum Purpose {
    Centre,
    Mean,
    TopicWord,
    Document,
    Family,
    Revision,
    Search,
    Embeddings,
    Box,
    Attachment,
    Mail,
    Scan,
    Matter,
    Coding,
    Tags,
    Task,
    MatterAsked,
    Request,
}

/// Everything that determines a corpus. The same settings always give the same documents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    pub seed: u64,
    pub documents: u64,
    /// The length of the vectors, or 0 for a corpus without them.
    pub dimensions: u32,
    /// The mean number of words in a text. The lengths are log-normal.
    pub words: u32,
    pub shape: Shape,
}

impl Default for Settings {
    fn default() -> Self {
        Self { seed: 1, documents: 1_000_000, dimensions: 768, words: 200, shape: Shape::Plain }
    }
}

/// How the vectors and the best hits are distributed. Each shape is hard for a different shortcut.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// Unit vectors under `cosine`. A tenth of the documents are duplicates.
    Plain,
    /// Vectors that are hard to compress, under `dot`: they have a large common mean, some outsize
    /// dimensions and uneven lengths. Half of the documents are duplicates.
    Hard,
    /// Every search is about a topic that only the last 2% of the documents have.
    WinnersLast,
    /// Every search is about a topic that only one matter has.
    WinnersInOneMatter,
    /// Like `Plain`, but its vectors have the few strong directions of a real model's.
    Embedding,
    /// Half of the documents are exact or near copies, and every search is about one of their originals.
    Copies(Copies),
}

/// How the copies of a corpus are grouped, and what their vectors are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Copies {
    /// Whether they form a few equal groups, in place of many of uneven size.
    pub are_floods: bool,
    /// Whether the vectors are those of [`Shape::Embedding`], in place of [`Shape::Plain`].
    pub are_embeddings: bool,
}

impl Shape {
    fn has_embeddings(self) -> bool {
        matches!(self, Self::Embedding | Self::Copies(Copies { are_embeddings: true, .. }))
    }
}

impl std::str::FromStr for Shape {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "plain" => Ok(Self::Plain),
            "hard" => Ok(Self::Hard),
            "winners-last" => Ok(Self::WinnersLast),
            "winners-in-one-matter" => Ok(Self::WinnersInOneMatter),
            "embedding" => Ok(Self::Embedding),
            "copies" | "floods" | "plain-copies" | "plain-floods" => Ok(Self::Copies(Copies {
                are_floods: name.ends_with("floods"),
                are_embeddings: !name.starts_with("plain"),
            })),
            _ => Err(
                "expected plain, embedding, hard, winners-last, winners-in-one-matter, copies, floods, plain-copies or plain-floods",
            ),
        }
    }
}

/// A generator of documents and searches as a client would send them. They are not validated yet.
#[derive(Clone, Debug)]
pub struct Corpus {
    pub(crate) settings: Settings,
    pub(crate) words: Zipf,
    pub(crate) topics: Zipf,
    pub(crate) matters: Zipf,
    topic_words: Zipf,
    custodians: Zipf,
    families: Zipf,
    /// The centre of each topic's vectors, including the common mean.
    centres: Vec<Vec<f32>>,
    embeddings: Option<Embeddings>,
    /// The mean number of a document's vectors.
    passages: u32,
}

impl Corpus {
    /// The attribute that says which [`Corpus::revision`] a document is. Original documents don't
    /// have it.
    pub const REVISION: &str = "revision";
    const MAX_REVISABLE: u64 = 2_048;

    pub fn new(settings: Settings) -> Self {
        let mut corpus = Self {
            settings,
            words: Zipf::new(VOCABULARY, 1.5),
            topics: Zipf::new(TOPICS, 20.0),
            matters: Zipf::new(MATTERS, 1.0),
            topic_words: Zipf::new(WORDS_PER_TOPIC, 3.0),
            custodians: Zipf::new(CUSTODIANS, 5.0),
            families: Zipf::new(
                settings.documents / 50,
                if settings.shape == Shape::Hard { 1.0 } else { 30.0 },
            ),
            centres: Vec::new(),
            embeddings: None,
            passages: 1,
        };
        if settings.shape.has_embeddings() {
            corpus.embeddings =
                Some(Embeddings::new(settings.dimensions, corpus.rng(Purpose::Embeddings, 0)));
        }
        corpus.centres = (0..=TOPICS).map(|topic| corpus.centre(topic)).collect();
        corpus
    }

    /// Gives each document from one to `2 × mean - 1` passages about its topic, in place of its vector, if `mean` is above 1.
    pub fn with_passages(self, mean: u32) -> Self {
        Self { passages: mean, ..self }
    }

    pub fn settings(&self) -> Settings {
        self.settings
    }

    pub fn schema(&self) -> Schema {
        use AttributeKind::*;
        let attributes = [
            ("matter", Keyword),
            ("custodian", Keyword),
            ("date", Integer),
            ("privileged", Boolean),
            (Self::REVISION, Integer),
        ];
        Schema {
            dimensions: Some(self.settings.dimensions).filter(|&dimensions| dimensions > 0),
            metric: if self.settings.shape == Shape::Hard { Metric::Dot } else { Metric::Cosine },
            attributes: attributes.map(|(name, kind)| (name.to_owned(), kind)).into(),
            cluster_by: Some("matter".to_owned()),
            model: None,
            token_rule: TokenRule::V1,
        }
    }

    /// The id of a document. Ids are in the same order as their numbers.
    pub fn id(number: u64) -> DocId {
        format!("DOC-{number:010}").into()
    }

    pub fn document(&self, number: u64) -> Document {
        self.compose(number, self.rng(Purpose::Document, number))
    }

    /// The text of [`Corpus::document`], which is far quicker to make than its vector.
    pub fn text_of(&self, number: u64) -> String {
        let mut rng = self.rng(Purpose::Document, number);
        let (_, topic) = self.attributes_and_topic(number, &mut rng);
        match self.draw_copy(&mut rng) {
            Some(copy) => self.text_of_copy(&copy, &mut rng),
            None => self.text(topic, &mut rng),
        }
    }

    /// The number of the document's matter, at far less cost than the document.
    pub fn matter_of(&self, number: u64) -> u64 {
        self.matters.draw(&mut self.rng(Purpose::Document, number))
    }

    pub fn write(&self, numbers: Range<u64>) -> Write {
        Write::new(numbers.map(|number| Change::Upsert(self.document(number))).collect())
    }

    /// New content for one of the [revisable](Self::is_revisable) documents. `revision` must be
    /// below 2^63.
    pub fn revision(&self, revision: u64) -> Document {
        let mut rng = self.rng(Purpose::Revision, revision);
        let stride = self.revisable_stride();
        let number = rng.below(self.settings.documents.div_ceil(stride)) * stride;
        let mut document = self.compose(number, rng);
        document.attributes.insert(Self::REVISION.to_owned(), Value::Integer(revision as i64));
        document
    }

    /// Whether revisions may replace this document. Only a few thousand evenly spread ones can be,
    /// so that a checker can list them all.
    pub fn is_revisable(&self, number: u64) -> bool {
        number.is_multiple_of(self.revisable_stride())
    }

    pub fn revisable(&self) -> impl Iterator<Item = u64> {
        (0..self.settings.documents).step_by(self.revisable_stride() as usize)
    }

    fn revisable_stride(&self) -> u64 {
        self.settings.documents.div_ceil(Self::MAX_REVISABLE).max(1)
    }

    pub(crate) fn rng(&self, purpose: Purpose, number: u64) -> SeededRng {
        SeededRng::new(&[self.settings.seed, purpose as u64, number])
    }

    fn compose(&self, number: u64, mut rng: SeededRng) -> Document {
        let (attributes, topic) = self.attributes_and_topic(number, &mut rng);
        let copy = self.draw_copy(&mut rng);
        let text = match &copy {
            Some(copy) => self.text_of_copy(copy, &mut rng),
            None => self.text(topic, &mut rng),
        };
        let (mut vector, mut passages) = (None, Vec::new());
        if let Some(copy) = &copy {
            vector = self.vector_of_copy(copy, &mut rng);
        } else if self.passages > 1 {
            let count = 1 + rng.below(2 * u64::from(self.passages) - 1);
            let vectors = (0..count).filter_map(|_| self.vector(Role::Document, topic, &mut rng));
            passages.extend(vectors.map(|vector| Passage { start: 0, end: 0, vector }));
        } else {
            vector = self.vector(Role::Document, topic, &mut rng);
        }
        Document { id: Self::id(number), text, vector, attributes, passages, salt: None }
    }

    /// For a document that is a copy, `rng` becomes that of its family.
    fn attributes_and_topic(&self, number: u64, rng: &mut SeededRng) -> (BTreeMap<String, Value>, u64) {
        let Settings { shape, documents, .. } = self.settings;
        let matter = self.matters.draw(rng);
        let attributes = self.attributes(matter, rng);
        let is_winner = match shape {
            Shape::Copies(_) => return (attributes, self.topics.draw(rng)),
            Shape::Plain | Shape::Hard | Shape::Embedding => false,
            Shape::WinnersLast => number >= documents - documents / 50,
            Shape::WinnersInOneMatter => matter == WINNING_MATTER,
        };
        if rng.percent(if shape == Shape::Hard { 50 } else { 10 }) {
            *rng = self.rng(Purpose::Family, self.families.draw(rng));
        }
        (attributes, if is_winner { WINNING_TOPIC } else { self.topics.draw(rng) })
    }

    fn attributes(&self, matter: u64, rng: &mut SeededRng) -> BTreeMap<String, Value> {
        let attributes = [
            ("matter", matter_name(matter)),
            ("custodian", Value::Keyword(format!("c{:03}", self.custodians.draw(rng)))),
            ("date", Value::Integer((DATES.start + rng.below(DATES.end - DATES.start)) as i64)),
            ("privileged", Value::Boolean(rng.percent(3))),
        ];
        attributes.map(|(name, value)| (name.to_owned(), value)).into()
    }

    pub(crate) fn text(&self, topic: u64, rng: &mut SeededRng) -> String {
        let length = (self.settings.words as f32 * rng.log_normal(1.0)).round() as usize;
        let mut text = String::with_capacity(length * 6);
        for _ in 0..length {
            let is_topical = rng.percent(TOPICAL_WORDS_PERCENT);
            spell(if is_topical { self.topic_word(topic, rng) } else { self.words.draw(rng) }, &mut text);
        }
        text
    }

    /// A word of the topic. Topics take their words from the middle of the vocabulary, so they
    /// share some.
    pub(crate) fn topic_word(&self, topic: u64, rng: &mut SeededRng) -> u64 {
        let place = topic * WORDS_PER_TOPIC + self.topic_words.draw(rng);
        10 * STOP_WORDS + self.rng(Purpose::TopicWord, place).below(VOCABULARY / 10)
    }

    pub(crate) fn vector(&self, role: Role, topic: u64, rng: &mut SeededRng) -> Option<Vec<f32>> {
        if let Some(embeddings) = &self.embeddings {
            return score::to_unit_length(&embeddings.vector(
                role,
                topic,
                &self.centres[topic as usize],
                rng,
            ));
        }
        let vector: Vec<f32> =
            self.centres[topic as usize].iter().map(|centre| centre + rng.normal()).collect();
        if self.settings.shape == Shape::Hard && !vector.is_empty() {
            let length = rng.log_normal(0.3);
            return Some(vector.into_iter().map(|x| x * length).collect());
        }
        score::to_unit_length(&vector)
    }

    /// A topic's centre. With noise of size 1 added, plain vectors have a cosine of 0.2 across
    /// topics and 0.5 within one.
    fn centre(&self, topic: u64) -> Vec<f32> {
        let mut common = self.rng(Purpose::Mean, 0);
        let mut own = self.rng(Purpose::Centre, topic);
        let component = |dimension| {
            let (mean, spread) = match self.settings.shape {
                Shape::Hard if dimension % 128 == 5 => (30.0, 4.0),
                Shape::Hard => (2.0, 0.77),
                shape if shape.has_embeddings() => (0.0, 1.0),
                _ => (0.63, 0.77),
            };
            mean * common.normal() + spread * own.normal()
        };
        (0..self.settings.dimensions).map(component).collect()
    }
}

/// The value of the attribute `matter` for the matter with this number.
pub(crate) fn matter_name(matter: u64) -> Value {
    Value::Keyword(format!("m{matter:03}"))
}

/// Appends the word of this rank, followed by a space. More frequent words have fewer syllables.
pub(crate) fn spell(mut rank: u64, text: &mut String) {
    const CONSONANTS: &[u8; 16] = b"bcdfghklmnprstvz";
    const VOWELS: &[u8; 4] = b"aeio";
    loop {
        text.push(char::from(CONSONANTS[(rank % 16) as usize]));
        text.push(char::from(VOWELS[(rank / 16 % 4) as usize]));
        if rank < 64 {
            return text.push(' ');
        }
        rank = rank / 64 - 1;
    }
}
