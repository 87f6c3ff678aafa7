//! Compiles a condition for one segment: looks its words up in the dictionary, and decides in which
//! order to evaluate its parts.

use std::sync::Arc;

use tideline_model::{Error, Held, Match, Pattern, Result};

use super::word::Word;
use super::{Arrangement, Condition, Field, Node, Phrase, Side};
use crate::{DocSet, Pacer, Postings};

/// The most dictionary entries that one matcher remembers, at 40 bytes each. A pattern with more
/// terms than there is room for walks the dictionary again each time that it is evaluated.
const MAX_LISTED_TERMS: usize = 1 << 16;
/// About what a word takes in the tree, with its share of the nodes above it, and besides the terms that it remembers.
const WORD_BYTES: usize = 512;

/// Looks up the words of an expression in one segment's dictionary.
pub struct Compiler<'a> {
    postings: &'a Postings,
    within: &'a DocSet,
    pace: &'a mut Pacer,
    field: Field,
    /// Whether the current attribute has no tokens in this segment, so that no word can occur in
    /// it.
    is_field_empty: bool,
    room_for_terms: usize,
    /// The memory of the condition's sets and of the tree so far. `held` never shrinks, and this does.
    pub bytes: usize,
    pub held: Held,
}

impl<'a> Compiler<'a> {
    /// `held` is the memory that has been reserved for the condition's sets.
    pub fn new(postings: &'a Postings, within: &'a DocSet, held: Held, pace: &'a mut Pacer) -> Self {
        let (room_for_terms, bytes) = (MAX_LISTED_TERMS, held.bytes());
        Self { postings, within, pace, field: None, is_field_empty: false, room_for_terms, bytes, held }
    }

    pub async fn condition(&mut self, condition: Condition<'_>) -> Result<Node> {
        let is_and = matches!(condition, Condition::And(_));
        match condition {
            Condition::Match(expression) => self.expression(expression).await,
            Condition::Among(set) => Ok(Node::Among(set)),
            Condition::And(parts) | Condition::Or(parts) => {
                let mut nodes = Vec::with_capacity(parts.len());
                for part in parts {
                    nodes.push(Box::pin(self.condition(part)).await?);
                }
                Ok(if is_and { all_of(nodes) } else { any_of(nodes) })
            }
            Condition::Not(part) => Ok(Node::Not(Box::new(Box::pin(self.condition(*part)).await?))),
        }
    }

    /// A part that needs a word which the segment lacks is dropped at once. Of a long list of names, a small segment
    /// thus keeps only its own few.
    async fn expression(&mut self, expression: &Match) -> Result<Node> {
        let bytes_before = self.bytes;
        let node = self.whole_expression(expression).await?;
        if node.is_nothing() {
            self.bytes = bytes_before;
        }
        Ok(node)
    }

    async fn whole_expression(&mut self, expression: &Match) -> Result<Node> {
        if let Some(patterns) = as_one_word(expression) {
            let word = self.word(patterns, false).await?;
            return Ok(self.holding(&word));
        }
        match expression {
            Match::And(parts) => self.expressions(parts).await.map(all_of),
            Match::Or(parts) => self.expressions(parts).await.map(any_of),
            Match::Not(part) => Ok(Node::Not(Box::new(Box::pin(self.expression(part)).await?))),
            Match::Field { attribute, expression, .. } => self.in_attribute(attribute, expression).await,
            Match::Uncut { .. } => unreachable!("validation has cut the words"),
            Match::Phrase(_) | Match::Near { .. } | Match::Before { .. } => {
                let side = self.side(expression).await?;
                let words = self.words_needed(&side);
                Ok(self.arranged(words, Arrangement::Occurs(side)))
            }
            Match::NotNear { left, right, distance } => {
                let left = self.side(left).await?;
                let right = self.side(right).await?;
                let words = self.words_needed(&left);
                Ok(self.arranged(words, Arrangement::NotNear { left, right, distance: *distance }))
            }
        }
    }

    async fn expressions(&mut self, expressions: &[Match]) -> Result<Vec<Node>> {
        let mut nodes = Vec::with_capacity(expressions.len());
        for expression in expressions {
            nodes.push(Box::pin(self.expression(expression)).await?);
        }
        Ok(nodes)
    }

    async fn in_attribute(&mut self, attribute: &str, expression: &Match) -> Result<Node> {
        let outer = (self.field, self.is_field_empty);
        self.field = self.postings.attributes.iter().position(|(name, _)| name == attribute);
        self.is_field_empty = self.field.is_none();
        let node = Box::pin(self.expression(expression)).await;
        (self.field, self.is_field_empty) = outer;
        node
    }

    fn arranged(&self, words: Node, arrangement: Arrangement) -> Node {
        match self.is_field_empty {
            true => Node::nothing(),
            false => all_of(vec![words, Node::Positions(self.field, arrangement)]),
        }
    }

    async fn side(&mut self, side: &Match) -> Result<Side> {
        if let Some(patterns) = as_one_word(side) {
            return Ok(Side::Phrase(Phrase { words: vec![(Some(self.word(patterns, true).await?), 0)] }));
        }
        match side {
            Match::Phrase(patterns) if !patterns.is_empty() => Ok(Side::Phrase(self.phrase(patterns).await?)),
            Match::Near { left, right, distance } | Match::Before { left, right, distance } => {
                let left = Box::new(Box::pin(self.side(left)).await?);
                let right = Box::new(Box::pin(self.side(right)).await?);
                let is_ordered = matches!(side, Match::Before { .. });
                Ok(Side::Near { left, right, distance: *distance, is_ordered })
            }
            Match::Or(parts) => {
                let mut sides = Vec::with_capacity(parts.len());
                for part in parts {
                    sides.push(Box::pin(self.side(part)).await?);
                }
                Ok(Side::Or(sides))
            }
            _ => Err(Error::invalid("a side of W/n must be words, a phrase, another W/n or an OR of these")),
        }
    }

    async fn phrase(&mut self, patterns: &[Pattern]) -> Result<Phrase> {
        let mut words = Vec::with_capacity(patterns.len());
        for (following, pattern) in patterns.iter().rev().enumerate() {
            let word =
                if *pattern == Pattern::Any { None } else { Some(self.word(vec![pattern], true).await?) };
            words.push((word, following));
        }
        words.sort_by_key(|(word, _)| word.as_ref().map_or(usize::MAX, |word| word.postings()));
        Ok(Phrase { words })
    }

    async fn word(&mut self, patterns: Vec<&Pattern>, is_placed: bool) -> Result<Arc<Word>> {
        let mut word = Word::default();
        for pattern in patterns.into_iter().filter(|_| !self.is_field_empty) {
            let postings = self.postings.field(self.field);
            word.add(postings, pattern, (self.within, is_placed), &mut self.room_for_terms, self.pace)
                .await?;
        }
        self.bytes += WORD_BYTES + word.heap_bytes();
        self.held.grow_to(self.bytes)?;
        Ok(Arc::new(word))
    }

    fn holding(&self, word: &Arc<Word>) -> Node {
        if word.terms() == 0 { Node::nothing() } else { Node::Holds(self.field, word.clone()) }
    }

    /// A condition that every document in which the side occurs must meet, and that can be checked
    /// without reading positions.
    fn words_needed(&self, side: &Side) -> Node {
        match side {
            Side::Phrase(Phrase { words }) => {
                all_of(words.iter().filter_map(|(word, _)| Some(self.holding(word.as_ref()?))).collect())
            }
            Side::Near { left, right, .. } => all_of(vec![self.words_needed(left), self.words_needed(right)]),
            Side::Or(sides) => any_of(sides.iter().map(|side| self.words_needed(side)).collect()),
        }
    }
}

/// If the expression is a single word or an OR of single words, returns their patterns.
fn as_one_word(expression: &Match) -> Option<Vec<&Pattern>> {
    fn alone(expression: &Match) -> Option<&Pattern> {
        let Match::Phrase(patterns) = expression else { return None };
        patterns.first().filter(|&pattern| patterns.len() == 1 && *pattern != Pattern::Any)
    }
    match expression {
        Match::Or(parts) => parts.iter().map(alone).collect(),
        _ => alone(expression).map(|pattern| vec![pattern]),
    }
}

/// Builds an AND. Its rarest part comes first, so that the others can skip the blocks that hold
/// none of that part's documents.
fn all_of(parts: Vec<Node>) -> Node {
    if parts.iter().any(Node::is_nothing) {
        return Node::nothing();
    }
    let mut flat = Vec::with_capacity(parts.len());
    for part in parts {
        match part {
            Node::And(inner) => flat.extend(inner),
            part => flat.push(part),
        }
    }
    flat.sort_by_cached_key(|part| (part.needs_positions(), most_matches(part)));
    Node::And(flat)
}

fn any_of(mut parts: Vec<Node>) -> Node {
    parts.retain(|part| !part.is_nothing());
    if parts.is_empty() {
        return Node::nothing();
    }
    parts.shrink_to_fit();
    parts.sort_by_key(Node::needs_positions);
    Node::Or(parts)
}

/// An upper bound on a node's matches, which is used only to order the work. A ready set counts as
/// empty, so that it comes first, because applying it costs almost nothing.
fn most_matches(node: &Node) -> usize {
    match node {
        Node::Among(_) => 0,
        Node::Holds(_, word) => word.postings(),
        Node::And(parts) => parts.iter().map(most_matches).min().unwrap_or(usize::MAX),
        Node::Or(parts) => parts.iter().map(most_matches).fold(0, usize::saturating_add),
        Node::Positions(..) | Node::Not(_) => usize::MAX,
    }
}
