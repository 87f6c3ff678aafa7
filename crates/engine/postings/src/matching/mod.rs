//! Evaluates `match` expressions on one segment in two phases, as Lucene's `TwoPhaseIterator` does.
//!
//! The first phase finds candidates. It reads only which documents hold which words, starting with
//! the rarest word. The second phase reads positions, and only for the candidates that the caller
//! still cares about.
//!
//! No expression is refused for being too expensive. Memory stays bounded however many terms a
//! pattern stands for, and all work is done in short [steps](crate::Steps), between which it can be
//! paused or cancelled.

mod batch;
mod compile;
mod fitting;
mod places;
mod plain_phrase;
mod proximity;
mod spans;
mod word;

use std::sync::Arc;

use tideline_model::{Held, Match, Result};

use crate::{DocSet, Pacer, Postings, run_steps};
use compile::Compiler;
use word::Word;

/// The effort of opening a term's list, in the units of [`Pacer::spend`].
const LIST_EFFORT: usize = 150;

/// A condition on documents, made of `match` expressions and of sets that were computed elsewhere.
pub enum Condition<'a> {
    Match(&'a Match),
    Among(DocSet),
    And(Vec<Condition<'a>>),
    Or(Vec<Condition<'a>>),
    Not(Box<Condition<'a>>),
}

/// A condition that has been compiled for one segment. Its methods must be given that segment's
/// postings.
pub struct Matcher {
    root: Node,
    /// About how much memory its tree takes, with its sets and the terms that it remembers.
    pub heap_bytes: usize,
    _held: Held,
}

/// Where a word is searched: the index of a `text` attribute among the segment's, or `None` for the
/// main text.
type Field = Option<usize>;

enum Node {
    Among(DocSet),
    Holds(Field, Arc<Word>),
    /// A test of positions. It is always part of an `And`, beside nodes that require its words to
    /// be present.
    Positions(Field, Arrangement),
    /// The parts of `And` and `Or` are in the order in which they should be evaluated.
    And(Vec<Node>),
    Or(Vec<Node>),
    Not(Box<Node>),
}

/// A condition on where words occur in a document.
enum Arrangement {
    Occurs(Side),
    NotNear { left: Side, right: Side, distance: u32 },
}

/// An expression whose occurrences span positions, and which can therefore be one side of `W/n`.
enum Side {
    Phrase(Phrase),
    Near { left: Box<Side>, right: Box<Side>, distance: u32, is_ordered: bool },
    Or(Vec<Side>),
}

struct Phrase {
    /// The words, rarest first, each with the number of tokens that follow it in the phrase. `None`
    /// stands for any token.
    words: Vec<(Option<Arc<Word>>, usize)>,
}

impl Matcher {
    /// A matcher for all of the segment's documents. [`Self::within`] is quicker for a few.
    pub async fn new(
        postings: &Postings,
        condition: Condition<'_>,
        held: Held,
        pace: &mut Pacer,
    ) -> Result<Self> {
        Self::within(postings, condition, &DocSet::range(0..postings.documents()), held, pace).await
    }

    /// A matcher that may be asked only about members of `within`. `held` is the memory that has been reserved for the
    /// condition's sets.
    pub async fn within(
        postings: &Postings,
        condition: Condition<'_>,
        within: &DocSet,
        held: Held,
        pace: &mut Pacer,
    ) -> Result<Self> {
        let mut compiler = Compiler::new(postings, within, held, pace);
        let root = compiler.condition(condition).await?;
        Ok(Self { root, heap_bytes: compiler.bytes, _held: compiler.held })
    }

    /// Whether there is a second phase. If not, every candidate matches.
    pub fn needs_positions(&self) -> bool {
        self.root.needs_positions()
    }

    /// The first phase. Returns a subset of `within` that includes every match, without reading any
    /// positions.
    pub async fn candidates(&self, postings: &Postings, within: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        self.root.candidates(postings, within, pace).await
    }

    /// The second phase. Returns those of `candidates` that match. They may be all or some of what
    /// [`Self::candidates`] returned.
    pub async fn confirm(&self, postings: &Postings, candidates: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        self.root.confirm(postings, candidates, pace).await
    }

    /// Runs both phases, and returns the members of `within` that match.
    pub async fn matching(&self, postings: &Postings, within: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        self.root.matching(postings, within, pace).await
    }
}

impl Postings {
    /// The members of `within` that match. It fails with `incomplete` soon after `is_cancelled`
    /// returns true. It reserves nothing, so it is for tests.
    pub fn matching(
        &self,
        expression: &Match,
        within: &DocSet,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<DocSet> {
        let work = async {
            let pace = &mut Pacer::without_limit();
            let matcher =
                Matcher::within(self, Condition::Match(expression), within, pace.room.held(), pace).await?;
            matcher.matching(self, within.clone(), pace).await
        };
        run_steps(work, is_cancelled)
    }

    fn field(&self, field: Field) -> &Postings {
        field.map_or(self, |place| &self.attributes[place].1)
    }
}

impl Node {
    fn nothing() -> Self {
        Node::Among(DocSet::default())
    }

    /// Whether it is known without any reading that no document matches.
    fn is_nothing(&self) -> bool {
        matches!(self, Node::Among(set) if set.bounds().is_empty())
    }

    fn needs_positions(&self) -> bool {
        match self {
            Node::Among(_) | Node::Holds(..) => false,
            Node::Positions(..) => true,
            // The compiler puts the parts that need positions last, so it is enough to look at the
            // last one.
            Node::And(parts) | Node::Or(parts) => parts.last().is_some_and(Node::needs_positions),
            Node::Not(part) => part.needs_positions(),
        }
    }

    async fn candidates(&self, postings: &Postings, within: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        if within.is_empty() {
            return Ok(DocSet::default());
        }
        pace.spend(effort_of_pass(&within)).await;
        match self {
            Node::Among(set) => Ok(within.and(set)),
            Node::Holds(field, word) => word.holders(postings.field(*field), &within, pace).await,
            Node::Positions(..) => Ok(within),
            Node::And(parts) => {
                let mut left = within;
                for part in parts {
                    left = Box::pin(part.candidates(postings, left, pace)).await?;
                }
                Ok(left)
            }
            Node::Or(parts) => {
                let mut found = DocSet::default();
                for part in parts {
                    found = found.or(&Box::pin(part.candidates(postings, within.clone(), pace)).await?);
                }
                Ok(found)
            }
            // A document that has all the words may still lack the phrase, so no document can be
            // ruled out yet.
            Node::Not(part) if part.needs_positions() => Ok(within),
            Node::Not(part) => {
                Ok(within.and_not(&Box::pin(part.candidates(postings, within.clone(), pace)).await?))
            }
        }
    }

    async fn confirm(&self, postings: &Postings, candidates: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        if !self.needs_positions() || candidates.is_empty() {
            return Ok(candidates);
        }
        match self {
            Node::Positions(field, arrangement) => {
                arrangement.holders(postings.field(*field), &candidates, pace).await
            }
            Node::And(parts) => {
                let mut left = candidates;
                for part in parts.iter().filter(|part| part.needs_positions()) {
                    left = Box::pin(part.confirm(postings, left, pace)).await?;
                }
                Ok(left)
            }
            _ => Box::pin(self.matching(postings, candidates, pace)).await,
        }
    }

    async fn matching(&self, postings: &Postings, within: DocSet, pace: &mut Pacer) -> Result<DocSet> {
        match self {
            // Once one part has matched a document, no positions need to be read for the other
            // parts.
            Node::Or(parts) if self.needs_positions() => {
                let mut unsettled = within.clone();
                for part in parts {
                    let found = Box::pin(part.matching(postings, unsettled.clone(), pace)).await?;
                    unsettled = unsettled.and_not(&found);
                }
                Ok(within.and_not(&unsettled))
            }
            Node::Not(part) => {
                Ok(within.and_not(&Box::pin(part.matching(postings, within.clone(), pace)).await?))
            }
            _ => {
                let candidates = self.candidates(postings, within, pace).await?;
                self.confirm(postings, candidates, pace).await
            }
        }
    }
}

/// The effort of a few passes over the set's bits, in the units of [`Pacer::spend`].
fn effort_of_pass(set: &DocSet) -> usize {
    100 + set.bounds().len() / 32
}
