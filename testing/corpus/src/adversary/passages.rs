//! The adversary's passages, groups, and filters by similarity and by write.

use tideline_model::{Document, Filter, Metric, Passage, Score, Search, Value, Written, score};

use super::Adversary;

impl Adversary {
    /// The same adversary, whose documents may also have passages, and whose searches may collapse, ask for the best
    /// passage, or filter by `similar` and `_written`. Those need version 5 of the cluster.
    pub fn with_passages(self) -> Self {
        Self { has_passages: true, ..self }
    }

    /// Whether to use one of those features now. If they are off this draws no number, so that a seed keeps its meaning.
    pub(super) fn sometimes_with_passages(&mut self, percent: u64) -> bool {
        self.has_passages && self.rng.percent(percent)
    }

    /// Replaces the document's vector by passages. Often they are a crowd of nearly the same vector, which a shard
    /// that counted passages would take for many hits.
    pub(super) fn add_passages(&mut self, document: &mut Document) {
        let offsets = document.text.char_indices().map(|(offset, _)| offset).chain([document.text.len()]);
        let offsets = Vec::from_iter(offsets.map(|offset| offset as u32));
        let crowd = self.rng.percent(40).then(|| self.vector());
        document.vector = None;
        for _ in 0..*self.rng.pick(&[0, 1, 2, 2, 3, 5, 17, 70]) {
            let mut vector = crowd.clone().filter(|_| self.rng.percent(90)).unwrap_or_else(|| self.vector());
            if vector[0] > 0.0 && self.rng.percent(30) {
                vector[0] = vector[0].next_up();
            }
            let (a, b) = (*self.rng.pick(&offsets), *self.rng.pick(&offsets));
            document.passages.push(Passage { start: a.min(b), end: a.max(b), vector });
        }
    }

    pub(super) fn add_collapse(&mut self, search: &mut Search) {
        search.collapse = Some((*self.rng.pick(&["family", "family", "custodian", "matter"])).to_owned());
    }

    /// Its bound is the very score of a vector that many documents have, or one of the two beside that.
    pub(super) fn similar(&mut self) -> Filter {
        let query = self.vector_that_scaling_keeps();
        let favourite = self.favourite();
        let favourite = self.vector_from(favourite);
        let score = score::vector(&query, &self.scaled(favourite)).value();
        Filter::similar(
            query,
            Score::new(*self.rng.pick(&[score, score, score.next_up(), score.next_down(), 0.0])),
        )
    }

    pub(super) fn written(&mut self) -> Filter {
        let (attribute, most) = (Written::NAME.to_owned(), *self.rng.pick(&[8, 40, 400]));
        let (min, length) = (self.rng.below(most) as i64 - 1, self.rng.below(most) as i64);
        let filter = match self.rng.below(3) {
            0 => Filter::Range { attribute, min, max: i64::MAX },
            1 => Filter::Range { attribute, min, max: min + length - 1 },
            _ => Filter::In {
                attribute,
                values: (min..min + length).rev().step_by(2).map(Value::Integer).collect(),
            },
        };
        self.schema.validate_filter(filter).expect("it fits the schema")
    }

    /// A test may send a validated filter through HTTP, where it is scaled once more.
    fn vector_that_scaling_keeps(&mut self) -> Vec<f32> {
        loop {
            let vector = self.vector();
            let vector = self.scaled(vector);
            if self.scaled(vector.clone()) == vector {
                return vector;
            }
        }
    }

    fn scaled(&self, vector: Vec<f32>) -> Vec<f32> {
        match self.schema.metric {
            Metric::Cosine => score::to_unit_length(&vector).expect("it is not the zero vector"),
            Metric::Dot => vector,
        }
    }
}
