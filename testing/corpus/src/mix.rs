//! Generates the mix of ranked searches of a [`Corpus`].

use std::fmt;

use tideline_model::{Filter, Query, Ranking, Rrf, Search, TextQuery, Weights};

use crate::embedding::Role;
use crate::synthetic::{Purpose, STOP_WORDS, WINNING_TOPIC, matter_name, spell};
use crate::{Corpus, SeededRng, Shape};

/// The possible numbers of words in a query, each with its weight.
const QUERY_WORDS: [(u32, u32); 5] = [(1, 10), (2, 35), (3, 25), (5, 20), (12, 10)];

/// The shares of the traffic, as pairs of a choice and its weight.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mix {
    pub kinds: Vec<(Kind, u32)>,
    pub depths: Vec<(u32, u32)>,
    pub in_one_matter_percent: u32,
}

impl Default for Mix {
    fn default() -> Self {
        Self {
            kinds: vec![(Kind::Text, 50), (Kind::Vector, 30), (Kind::Sum, 10), (Kind::Rrf, 10)],
            depths: vec![(10, 80), (100, 15), (1_000, 3), (10_000, 2)],
            in_one_matter_percent: 50,
        }
    }
}

/// How a search ranks: by text, by vector, or by one of the two fusions of both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Text,
    Vector,
    Sum,
    Rrf,
}

/// A class of searches that all cost about the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Class {
    pub kind: Kind,
    pub k: u32,
    pub in_one_matter: bool,
}

impl Corpus {
    /// The `number`-th search of a mix. Large matters and common topics are also the ones searched
    /// most often. A corpus without vectors gets only text searches.
    pub fn search(&self, mix: &Mix, number: u64) -> (Class, Search) {
        let mut rng = self.rng(Purpose::Search, number);
        let kind = if self.settings.dimensions == 0 { Kind::Text } else { rng.weighted(&mix.kinds) };
        let k = rng.weighted(&mix.depths);
        let class = Class { kind, k, in_one_matter: rng.percent(mix.in_one_matter_percent.into()) };
        let mut search = Search::top(k, self.query(class, &mut rng));
        search.filter = class.in_one_matter.then(|| Filter::In {
            attribute: "matter".to_owned(),
            values: [matter_name(self.matters.draw(&mut rng))].into(),
        });
        (class, search)
    }

    fn query(&self, class: Class, rng: &mut SeededRng) -> Query {
        let original = self.draw_group(rng).map(|group| self.original(group));
        let topic = match self.settings.shape {
            Shape::Plain | Shape::Hard | Shape::Embedding | Shape::Copies(_) => self.topics.draw(rng),
            Shape::WinnersLast | Shape::WinnersInOneMatter => WINNING_TOPIC,
        };
        let text = match &original {
            Some(original) => words_of(&original.text, rng),
            None => self.query_text(topic, rng),
        };
        let mut vector = || {
            let vector = match &original {
                Some(original) => self.vector_about(original, rng),
                None => self.vector(Role::Query, topic, rng),
            };
            vector.expect("the corpus has vectors")
        };
        match class.kind {
            Kind::Text => Ranking::Text(text).into(),
            Kind::Vector => Ranking::Vector(vector()).into(),
            // The weights balance the two sides: a good text score is about 10, and a good cosine
            // is about 0.3 above the rest.
            Kind::Sum => {
                Ranking::Sum { text, vector: vector(), weights: Weights { text: 0.03, vector: 1.0 } }.into()
            }
            Kind::Rrf => {
                let window = class.k.max(Rrf::DEFAULT_WINDOW);
                Query::Rrf(Rrf { text, vector: vector(), window, constant: Rrf::DEFAULT_CONSTANT })
            }
        }
    }

    /// A query's words. The first belongs to the topic. Of the others, half do too, and a fifth are
    /// stop words.
    fn query_text(&self, topic: u64, rng: &mut SeededRng) -> TextQuery {
        let mut text = String::new();
        spell(self.topic_word(topic, rng), &mut text);
        for _ in 1..rng.weighted(&QUERY_WORDS) {
            let word = match rng.below(10) {
                0..5 => self.topic_word(topic, rng),
                5..8 => STOP_WORDS + self.words.draw(rng),
                _ => self.words.draw(rng) % STOP_WORDS,
            };
            spell(word, &mut text);
        }
        TextQuery::new(&text)
    }
}

/// A query of some words of a text.
fn words_of(text: &str, rng: &mut SeededRng) -> TextQuery {
    let mut words = Vec::from_iter(text.split_inclusive(' '));
    words.extend(words.is_empty().then_some("ba "));
    TextQuery::new(&String::from_iter((0..rng.weighted(&QUERY_WORDS)).map(|_| *rng.pick(&words))))
}

impl Kind {
    pub const ALL: [Kind; 4] = [Kind::Text, Kind::Vector, Kind::Sum, Kind::Rrf];

    pub fn name(self) -> &'static str {
        match self {
            Kind::Text => "text",
            Kind::Vector => "vector",
            Kind::Sum => "sum",
            Kind::Rrf => "rrf",
        }
    }
}

impl std::str::FromStr for Kind {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        Self::ALL.into_iter().find(|kind| kind.name() == name).ok_or("expected text, vector, sum or rrf")
    }
}

impl fmt::Display for Class {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let scope = if self.in_one_matter { "one matter" } else { "everywhere" };
        f.pad(&format!("{:<6} k={:<6} {scope}", self.kind.name(), self.k))
    }
}
