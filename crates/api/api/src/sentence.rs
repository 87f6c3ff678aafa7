//! Finds the sentences in a request, so that the server can put their vectors in their places before anything
//! is searched or signed.

use tideline_model::{Error, Result, Similar};

use crate::{FilterBody, RelatedBody, ReportRequest, SearchRequest, SimilarBody, Vector};

/// A place in a request that has a sentence instead of a vector.
pub struct Sentence<'a> {
    sentence: &'a mut Option<String>,
    vector: &'a mut Option<Vector>,
}

impl<'a> Sentence<'a> {
    /// A place that has both is left as it is, to be refused when the request is converted.
    fn of(sentence: &'a mut Option<String>, vector: &'a mut Option<Vector>) -> Option<Self> {
        (sentence.is_some() && vector.is_none()).then_some(Self { sentence, vector })
    }

    pub fn text(&self) -> &str {
        self.sentence.as_deref().expect("it has one until it is replaced")
    }

    pub fn replace_by(self, vector: Vec<f32>) {
        (*self.sentence, *self.vector) = (None, Some(Vector::Packed(vector)));
    }
}

impl FilterBody {
    /// The sentences of its `similar` clauses. Too many are refused here, before a model is called for them.
    pub fn sentences(&mut self) -> Result<Vec<Sentence<'_>>> {
        let (mut found, mut rest) = (Vec::new(), vec![self]);
        while let Some(clause) = rest.pop() {
            match clause {
                Self::And(parts) | Self::Or(parts) => rest.extend(parts.iter_mut().rev()),
                Self::Not(inner) | Self::Related(RelatedBody { to: inner, .. }) => rest.push(inner),
                Self::Similar(SimilarBody { sentence, vector, .. }) => {
                    found.extend(Sentence::of(sentence, vector))
                }
                _ => {}
            }
        }
        Similar::check_count(found.len()).map(|()| found)
    }
}

impl SearchRequest {
    /// Its own sentence, and those of its filter.
    pub fn sentences(&mut self) -> Result<Vec<Sentence<'_>>> {
        let mut found = Vec::from_iter(Sentence::of(&mut self.sentence, &mut self.vector));
        found.extend(self.filter.as_mut().map(FilterBody::sentences).transpose()?.into_iter().flatten());
        if self.after.is_some() && !found.is_empty() {
            return Err(Error::invalid(
                "sentence: a model may not give the same vector twice, so later pages need the `vector` of the first's receipt",
            ));
        }
        Ok(found)
    }
}

impl ReportRequest {
    pub fn sentences(&mut self) -> Result<Vec<Sentence<'_>>> {
        let filters = match self {
            Self::Explain(asked) => [asked.within.as_mut(), None],
            Self::Terms(asked) => [asked.within.as_mut(), asked.filter.as_mut()],
        };
        let each = filters.into_iter().flatten().map(FilterBody::sentences);
        Ok(each.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }
}
