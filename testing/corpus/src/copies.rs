//! Corpora in which half of the documents are copies of a few others, as in real mail. Their searches are about those
//! originals, so a ranking mostly ends among documents that tie or nearly tie.

use tideline_model::score;

use crate::embedding::Role;
use crate::rng::{SeededRng, Zipf};
use crate::synthetic::{Purpose, spell};
use crate::{Copies, Corpus, Shape};

const FLOODS: u64 = 8;
/// Uneven groups number one for so many documents. The largest then has about a tenth of all copies, and most have a few.
const DOCUMENTS_PER_GROUP: u64 = 10;
/// How far a search's vector lies from its original's, as a share of the length.
const QUERY_NOISES: [f32; 4] = [0.0, 0.01, 0.1, 0.5];

/// The document that a group's copies were made from.
pub(crate) struct Original {
    pub topic: u64,
    pub text: String,
    /// It makes the vector.
    rng: SeededRng,
}

/// One copy of a group's original.
pub(crate) struct Copy {
    pub original: Original,
    /// The share of the vector's length by which it differs. Unless that is 0, a word differs too.
    noise: f32,
}

impl Corpus {
    /// A group, with a chance in proportion to its size. `None` in a corpus of another shape.
    pub(crate) fn draw_group(&self, rng: &mut SeededRng) -> Option<u64> {
        let Shape::Copies(Copies { are_floods, .. }) = self.settings.shape else { return None };
        let uneven = Zipf::new(self.settings.documents / DOCUMENTS_PER_GROUP, 0.5);
        Some(if are_floods { rng.below(FLOODS) } else { uneven.draw(rng) })
    }

    pub(crate) fn original(&self, group: u64) -> Original {
        let mut rng = self.rng(Purpose::Family, group);
        let topic = self.topics.draw(&mut rng);
        Original { topic, text: self.text(topic, &mut rng), rng }
    }

    /// `None` for a document that is no copy. Four kinds of group take turns.
    pub(crate) fn draw_copy(&self, rng: &mut SeededRng) -> Option<Copy> {
        let group = self.draw_group(rng).filter(|_| rng.percent(50))?;
        let noise = match (group % 4, rng.percent(50)) {
            (0, true) => 1e-3,
            (2, true) => 0.03,
            (3, _) => libm::exp10f(-7.5 + 6.0 * rng.fraction() as f32),
            _ => 0.0,
        };
        Some(Copy { original: self.original(group), noise })
    }

    pub(crate) fn text_of_copy(&self, copy: &Copy, rng: &mut SeededRng) -> String {
        let mut words = Vec::from_iter(copy.original.text.split_inclusive(' '));
        let mut new_word = String::new();
        if copy.noise > 0.0 && !words.is_empty() {
            spell(self.words.draw(rng), &mut new_word);
            let place = rng.below(words.len() as u64) as usize;
            words[place] = &new_word;
        }
        words.concat()
    }

    pub(crate) fn vector_of_copy(&self, copy: &Copy, rng: &mut SeededRng) -> Option<Vec<f32>> {
        self.vector_near(&copy.original, copy.noise, rng)
    }

    /// The vector of a search for an original.
    pub(crate) fn vector_about(&self, original: &Original, rng: &mut SeededRng) -> Option<Vec<f32>> {
        self.vector_near(original, *rng.pick(&QUERY_NOISES), rng)
    }

    fn vector_near(&self, original: &Original, noise: f32, rng: &mut SeededRng) -> Option<Vec<f32>> {
        let vector = self.vector(Role::Document, original.topic, &mut original.rng.clone())?;
        if noise == 0.0 {
            return Some(vector);
        }
        let deviation = noise / (vector.len() as f32).sqrt();
        score::to_unit_length(&Vec::from_iter(vector.iter().map(|value| value + deviation * rng.normal())))
    }
}
