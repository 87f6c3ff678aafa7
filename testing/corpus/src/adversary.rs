//! Generates small writes and searches that are likely to find bugs. It uses few ids, few words and
//! few distinct vectors, so that rewrites and ties are the rule instead of the exception.

mod attributes;
mod passages;
mod patches;
mod reports;
mod review;

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{
    Change, DocId, Document, Filter, Include, Match, Metric, Pattern, Position, Query, RankKey, Ranking, Rrf,
    Schema, Scope, Score, Search, TextQuery, TokenRule, Weights, Write, analyzer,
};

use self::attributes::{ADDED, ATTRIBUTES};
use crate::rng::{SeededRng, Zipf};

/// The vocabulary, most frequent first. Several words are prefixes of others, and some are equal
/// after analysis.
const WORDS: [&str; 28] = [
    "the",
    "bid",
    "rig",
    "price",
    "fixing",
    "rigged",
    "rigging",
    "BID",
    "draft",
    "a",
    "42",
    "pri",
    "bids",
    "e-mail",
    "café",
    "CAFE\u{301}",
    "Straße",
    "STRASSE",
    "東京",
    "京都",
    "Ωμέγα",
    "ﬁxing",
    "½",
    "z",
    "zz",
    "0",
    "trig",
    "pneumonoultramicroscopicsilicovolcanoconiosis",
];
const SEPARATORS: [&str; 8] = [" ", " ", " ", " ", ", ", "\n", "—", "\0"];
const WILDCARDS: [&str; 12] =
    ["rig*", "*ing", "b?d", "pri*e", "*i*", "caf?", "?id*", "z?", "r*g*d", "q*", "bid*", "ω*α"];
/// Patterns that are not allowed inside quotes.
const BARE_PATTERNS: [&str; 10] =
    ["rigs~", "bidding~", "fixed~", "b%id", "r%%ig", "c%af%e", "pr%ic", "=", "4=", "=-=*"];

/// Bounds on the size of what the adversary generates.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How many different ids there are.
    pub ids: u64,
    pub changes_per_write: u64,
    /// The number of words in an enormous text. One text in a hundred is enormous.
    pub enormous_words: u64,
}

impl Limits {
    /// Limits that are cheap enough to simulate many thousands of times.
    pub const SMALL: Limits = Limits { ids: 40, changes_per_write: 8, enormous_words: 200 };
    /// Limits with enough documents to fill blocks of postings, and with lengths that overflow 16
    /// bits.
    pub const LARGE: Limits = Limits { ids: 3_000, changes_per_write: 600, enormous_words: 70_000 };
}

/// A seeded generator of writes and searches. They are already validated under its schema.
#[derive(Clone, Debug)]
pub struct Adversary {
    rng: SeededRng,
    schema: Schema,
    limits: Limits,
    words: Zipf,
    /// The seed of the few texts and vectors that are generated again and again.
    favourites: u64,
    has_passages: bool,
}

impl Adversary {
    /// The seed also chooses the schema, which always has vectors.
    pub fn new(seed: u64) -> Self {
        Self::with_limits(seed, Limits::SMALL)
    }

    pub fn with_limits(seed: u64, limits: Limits) -> Self {
        let mut rng = SeededRng::new(&[seed]);
        let schema = Schema {
            model: None,
            token_rule: TokenRule::V1,
            dimensions: Some(*rng.pick(&[1, 2, 3, 8, 16, 17, 33, 64, 70])),
            metric: *rng.pick(&[Metric::Dot, Metric::Cosine]),
            attributes: ATTRIBUTES.map(|(name, kind)| (name.to_owned(), kind)).into(),
            cluster_by: rng
                .pick(&[None, Some("matter"), Some("matter"), Some("date"), Some("privileged")])
                .map(str::to_owned),
        };
        Self {
            favourites: rng.next_u64(),
            rng,
            schema,
            limits,
            has_passages: false,
            words: Zipf::new(WORDS.len() as u64, 2.0),
        }
    }

    pub fn schema(&self) -> &Schema {
        &self.schema
    }

    /// The random numbers, for the caller's own choices such as when to merge.
    pub fn rng(&mut self) -> &mut SeededRng {
        &mut self.rng
    }

    /// A write with at least one change. A fifth of the changes are deletes, some of them of ids
    /// that don't exist.
    pub fn write(&mut self) -> Write {
        let size = 1 + self.rng.below(self.limits.changes_per_write);
        let mut seen = BTreeSet::new();
        let mut changes = Vec::new();
        for _ in 0..size {
            let id = self.id();
            if seen.insert(id.clone()) {
                changes.push(if self.rng.percent(20) {
                    Change::Delete(id)
                } else {
                    Change::Upsert(self.document(id))
                });
            }
        }
        self.schema.validate_write(Write::new(changes)).expect("the adversary keeps to the limits")
    }

    /// A search without a snapshot. It has any ranking, and any filter that a shard can evaluate by
    /// itself.
    pub fn search(&mut self) -> Search {
        let mut k = *self.rng.pick(&[1, 1, 2, 3, 3, 5, 10, 10, 30, 200, Search::MAX_K]);
        let query = self.query();
        if let Query::Rrf(rrf) = &query {
            k = k.min(rrf.window);
        }
        let mut flag = || self.rng.percent(10);
        let include = Include {
            text: flag(),
            attributes: flag(),
            vector: flag(),
            highlights: flag(),
            passage: query.vector().is_some() && self.sometimes_with_passages(40),
        };
        let filter = self.rng.percent(50).then(|| self.filter());
        let after = self.rng.percent(15).then(|| self.key_among(&[]));
        let scope = self.scope();
        let search =
            Search { filter, scope, after, count: self.rng.percent(30), include, ..Search::top(k, query) };
        self.schema.validate_search(search).expect("the adversary keeps to the limits")
    }

    /// Sometimes returns a scope, if the schema has scopes.
    pub fn scope(&mut self) -> Option<Scope> {
        let attribute = self.schema.scoped_by()?.0.to_owned();
        let value = self.rng.percent(30).then(|| self.value(&attribute))??;
        Some(Scope { attribute, value })
    }

    /// A key to use as `after` or as a cutoff. It is one of `hits`, ties with one, or differs from
    /// one in the last bit of its score.
    pub fn key_among(&mut self, hits: &[RankKey]) -> RankKey {
        if hits.is_empty() {
            let score = *self.rng.pick(&[0.0, 0.0, 1.0, 0.5, 0.02, -1.0, 3.0, f32::MAX, f32::MIN]);
            return RankKey { score: Score::new(score), id: self.id() };
        }
        let hit = self.rng.pick(hits).clone();
        match self.rng.below(6) {
            0 => RankKey { id: self.id(), ..hit },
            1 => RankKey { score: Score::new(hit.score.value().next_up()), ..hit },
            2 => RankKey { score: Score::new(hit.score.value().next_down()), ..hit },
            _ => hit,
        }
    }

    /// An id. The ids are chosen so that their byte order differs from numeric, alphabetical and
    /// UTF-16 order.
    pub fn id(&mut self) -> DocId {
        let number = self.rng.below(self.limits.ids);
        let id = match number % 13 {
            3 => format!("D{number}"),
            5 => format!("\u{ff5e}{number}"),
            7 => format!("\u{1f4c4}{number}"),
            9 => format!("{number:x>width$}", width = DocId::MAX_BYTES),
            11 => format!("d/{number} ?#%"),
            _ => format!("d{number}"),
        };
        id.into()
    }

    pub fn text(&mut self) -> String {
        let (mut rng, length) = match self.rng.below(100) {
            0..8 => return (*self.rng.pick(&["", " ... "])).to_owned(),
            8..35 => (self.favourite(), 4),
            35 => (self.fresh(), self.limits.enormous_words),
            36..45 => (self.fresh(), self.rng.below(80)),
            _ => (self.fresh(), 1 + self.rng.below(12)),
        };
        // A narrow vocabulary gives high term frequencies.
        let words = if rng.percent(15) { Zipf::new(3, 1.0) } else { self.words };
        (0..length).flat_map(|_| [WORDS[words.draw(&mut rng) as usize], *rng.pick(&SEPARATORS)]).collect()
    }

    /// A vector that has not been scaled. It can be the zero vector only under `dot`.
    pub fn vector(&mut self) -> Vec<f32> {
        let rng = if self.rng.percent(35) { self.favourite() } else { self.fresh() };
        self.vector_from(rng)
    }

    fn vector_from(&mut self, mut rng: SeededRng) -> Vec<f32> {
        let size = rng.weighted(&[(1.0, 30), (0.0, 1), (1e-44, 1), (1e-22, 1), (1e-3, 2), (2.8e11, 1)]);
        let style = rng.below(6);
        let component = |_| match style {
            0 => *rng.pick(&[-1.0, -0.0, 0.0, 1.0]),
            1 => 3.0 + rng.normal() * 1e-6,
            2 => rng.normal() * rng.pick(&[1.0, 1e-3, 1e-3, 1e-9]),
            _ => rng.normal(),
        };
        let mut vector: Vec<f32> =
            (0..self.schema.dimensions.unwrap_or(0)).map(component).map(|x| x * size).collect();
        if self.rng.percent(10) {
            vector[0] = vector[0].next_up();
        }
        if self.schema.metric == Metric::Cosine && vector.iter().all(|&x| x == 0.0) {
            vector[0] = 1.0;
        }
        vector
    }

    pub fn filter(&mut self) -> Filter {
        self.filter_within(3)
    }

    /// An expression whose written form parses back to the same tree.
    pub fn expression(&mut self) -> Match {
        self.expression_within(3, false)
    }

    fn document(&mut self, id: DocId) -> Document {
        let mut attributes = BTreeMap::new();
        for (name, _) in ATTRIBUTES.into_iter().chain(ADDED) {
            if self.schema.attributes.contains_key(name) && self.rng.percent(80) {
                attributes.extend(self.value(name).map(|value| (name.to_owned(), value)));
            }
        }
        let mut document = Document {
            id,
            text: self.text(),
            vector: self.rng.percent(85).then(|| self.vector()),
            attributes,
            passages: Vec::new(),
            salt: None,
        };
        if self.sometimes_with_passages(40) {
            self.add_passages(&mut document);
        }
        document
    }

    fn query(&mut self) -> Query {
        match self.rng.below(10) {
            0 => Ranking::Listing.into(),
            1..4 => Ranking::Text(self.text_query()).into(),
            4..6 => Ranking::Vector(self.vector()).into(),
            6..8 => {
                let mut weight = || *self.rng.pick(&[1.0, 1.0, 0.3, 7.5, 1e-30, Weights::MAX]);
                let weights = Weights { text: weight(), vector: weight() };
                Ranking::Sum { text: self.text_query(), vector: self.vector(), weights }.into()
            }
            _ => Query::Rrf(Rrf {
                text: self.text_query(),
                vector: self.vector(),
                window: *self.rng.pick(&[1, 2, 5, 10, 50, Rrf::DEFAULT_WINDOW, Rrf::MAX_WINDOW]),
                constant: *self.rng.pick(&[0, 1, Rrf::DEFAULT_CONSTANT, Rrf::MAX_CONSTANT]),
            }),
        }
    }

    fn text_query(&mut self) -> TextQuery {
        let length = *self.rng.pick(&[0, 1, 1, 1, 2, 2, 2, 3, 3, 5, 12, 40]);
        let words: Vec<&str> = (0..length).map(|_| self.query_word()).collect();
        TextQuery::new(&words.join(" "))
    }

    fn query_word(&mut self) -> &'static str {
        if self.rng.percent(5) { "absent" } else { WORDS[self.words.draw(&mut self.rng) as usize] }
    }

    fn filter_within(&mut self, depth: u32) -> Filter {
        if self.sometimes_with_passages(30) {
            return if self.rng.percent(70) { self.similar() } else { self.written() };
        }
        match self.rng.below(if depth == 0 { 7 } else { 11 }) {
            0..5 => self.comparison(),
            5..7 => Filter::Match(self.expression()),
            7 => Filter::Not(Box::new(self.filter_within(depth - 1))),
            choice => {
                let parts =
                    (0..*self.rng.pick(&[0, 1, 2, 2, 2, 3])).map(|_| self.filter_within(depth - 1)).collect();
                if choice == 8 { Filter::And(parts) } else { Filter::Or(parts) }
            }
        }
    }

    fn expression_within(&mut self, depth: u32, is_in_attribute: bool) -> Match {
        match self.rng.below(if depth == 0 { 1 } else { 9 }) {
            4 => Match::Not(Box::new(self.expression_within(depth - 1, is_in_attribute))),
            choice @ (5 | 6) => {
                let count = 2 + self.rng.below(2);
                let parts = (0..count).map(|_| self.expression_within(depth - 1, is_in_attribute)).collect();
                if choice == 5 { Match::And(parts) } else { Match::Or(parts) }
            }
            7 => {
                let left = Box::new(self.located(1));
                let right = if self.rng.percent(20) { left.clone() } else { Box::new(self.located(1)) };
                Match::NotNear { left, right, distance: *self.rng.pick(&[1, 2, 5]) }
            }
            8 if !is_in_attribute => Match::Field {
                attribute: "subject".to_owned(),
                expression: Box::new(self.expression_within(depth - 1, true)),
                position: Position::default(),
            },
            _ => self.located(depth.min(2)),
        }
    }

    /// An expression that is allowed as one side of `W/n`.
    fn located(&mut self, depth: u32) -> Match {
        match self.rng.below(if depth == 0 { 1 } else { 7 }) {
            0..3 if self.rng.percent(15) => {
                Match::parse(self.rng.pick::<&str>(&BARE_PATTERNS)).expect("well formed")
            }
            0..3 if self.rng.percent(10) => {
                let mut patterns = self.patterns();
                patterns.insert(self.rng.below(patterns.len() as u64 + 1) as usize, Pattern::Any);
                Match::Phrase(patterns)
            }
            0..3 => Match::Phrase(
                (0..*self.rng.pick(&[1, 1, 1, 2, 2, 3])).flat_map(|_| self.patterns()).collect(),
            ),
            3 => Match::Or(vec![self.located(depth - 1), self.located(depth - 1)]),
            choice => {
                let left = Box::new(self.located(depth - 1));
                let right = Box::new(self.located(depth - 1));
                let distance = *self.rng.pick(&[1, 1, 2, 3, 5, 12]);
                if choice == 4 {
                    Match::Before { left, right, distance }
                } else {
                    Match::Near { left, right, distance }
                }
            }
        }
    }

    fn patterns(&mut self) -> Vec<Pattern> {
        if self.rng.percent(25) {
            return vec![Pattern::Wildcard((*self.rng.pick(&WILDCARDS)).to_owned())];
        }
        analyzer::tokens(self.query_word()).into_iter().map(Pattern::Term).collect()
    }

    fn favourite(&mut self) -> SeededRng {
        SeededRng::new(&[self.favourites, self.rng.below(4)])
    }

    fn fresh(&mut self) -> SeededRng {
        SeededRng::new(&[self.rng.next_u64()])
    }
}
