//! Cuts a text into overlapping pieces that each fit a model's window.
//!
//! An endpoint doesn't tell its tokenizer, and silently drops what is beyond its window. So tokens are estimated
//! on the high side, and the overlap makes up for a piece that is still a little too long. See
//! journal/splitting-at-import.md.

use std::ops::Range;

use text_splitter::{ChunkConfig, ChunkSizer, TextSplitter};

/// One part in this many of a window is left for the end of the piece before.
const OVERLAP_DIVISOR: usize = 6;
/// What one token is worth, in the units in which a character is weighed.
const TOKEN: usize = 6;
const SHORT_WORD_LETTERS: usize = 5;

/// How much of a text a model reads.
#[derive(Clone, Copy)]
pub struct Window {
    tokens: usize,
    characters: usize,
}

impl Window {
    /// The room that is left beside the prefix, and the two tokens with which a model frames a text.
    pub fn new(max_tokens: usize, max_characters: usize, prefix: &str) -> Self {
        let tokens = max_tokens.saturating_sub(2 + estimated_tokens(prefix));
        Self { tokens: tokens.max(1), characters: max_characters.max(1) }
    }

    /// The pieces in order, or `None` if there are more than `most`. Only blanks lie outside all of them.
    pub fn split(self, text: &str, most: usize) -> Option<Vec<Range<usize>>> {
        match self.size(text) {
            size if size <= self.tokens => return Some(Vec::from_iter(std::iter::once(0..text.len()))),
            size if size > most.saturating_mul(self.tokens) => return None,
            _ => {}
        }
        let config = ChunkConfig::new(self.tokens - self.tokens / OVERLAP_DIVISOR).with_sizer(self);
        let splitter = TextSplitter::new(config);
        let chunk_from = |from| self.first_chunk(&splitter, text, from);
        let chunks = std::iter::successors(chunk_from(0), |chunk| chunk_from(chunk.end));
        let pieces = chunks.scan(0, |previous, chunk| {
            Some(self.overlap_start(text, std::mem::replace(previous, chunk.start), &chunk)..chunk.end)
        });
        Some(Vec::from_iter(pieces.take(most + 1))).filter(|pieces| pieces.len() <= most)
    }

    /// The next chunk, unless only blanks are left. The library is shown little more than one chunk at a time. For
    /// each chunk it measures the next sentence, which would take quadratic time in a text that has no full stop.
    fn first_chunk(self, splitter: &TextSplitter<Self>, text: &str, from: usize) -> Option<Range<usize>> {
        let rest = text[from..].trim_start();
        let shown = rest.chars().take(self.characters.min(self.tokens.saturating_mul(TOKEN)) + 1);
        // It would rather cut at a line break than after a sentence, but mail breaks its lines anywhere.
        let unbroken = String::from_iter(shown.map(|it| if matches!(it, '\r' | '\n') { ' ' } else { it }));
        let (offset, chunk) = splitter.chunk_indices(&unbroken).next()?;
        let start = text.len() - rest.len() + offset;
        Some(start..start + chunk.len())
    }

    /// Where a piece begins if it has the last words of the previous chunk too. The library's own overlap takes
    /// only whole sentences, and so none after a long one.
    fn overlap_start(self, text: &str, previous: usize, chunk: &Range<usize>) -> usize {
        let starts = Vec::from_iter(text[previous..chunk.start].char_indices().map(|(at, _)| previous + at));
        // Two halves of a word weigh more together than apart.
        let is_too_early = |&start: &usize| {
            self.size(&text[start..chunk.start]) > self.tokens / OVERLAP_DIVISOR
                || self.size(&text[start..chunk.end]) > self.tokens
        };
        let start = starts.get(starts.partition_point(is_too_early)).map_or(chunk.start, |&it| it);
        let overlap = &text[start..chunk.start];
        let first_blank = overlap.trim_end().find(char::is_whitespace).filter(|_| start > previous);
        chunk.start - overlap[first_blank.unwrap_or(0)..].trim_start().len()
    }
}

impl ChunkSizer for Window {
    /// The tokens of a piece, or more if it is nearer to the limit on characters.
    fn size(&self, piece: &str) -> usize {
        estimated_tokens(piece)
            .max(piece.chars().count().saturating_mul(self.tokens).div_ceil(self.characters))
    }
}

/// Each word and each sign begins a token. Capitals, digits and other alphabets are rare in a vocabulary, so they
/// take more of one than small Latin letters do. So do the later letters of a long word, which in most languages is
/// not in the vocabulary.
fn estimated_tokens(text: &str) -> usize {
    let (mut previous, mut letters) = (' ', 0);
    let weight = |character: char| {
        letters = if character.is_ascii_alphabetic() { letters + 1 } else { 0 };
        match (std::mem::replace(&mut previous, character), character) {
            (_, blank) if blank.is_whitespace() => 0,
            ('a'..='z' | 'A'..='Z', 'a'..='z') if letters > SHORT_WORD_LETTERS => TOKEN / 2,
            ('a'..='z' | 'A'..='Z', 'a'..='z') => TOKEN / 6,
            ('A'..='Z', 'A'..='Z') => TOKEN / 3,
            ('0'..='9', '0'..='9') => TOKEN / 2,
            _ => TOKEN,
        }
    };
    text.chars().map(weight).sum::<usize>().div_ceil(TOKEN)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The counts are those of all-MiniLM-L6-v2's tokenizer.
    #[test]
    fn the_overlap_makes_up_for_the_estimate_in_languages_with_long_words() {
        for (sentence, tokens) in [
            (
                "Hallitus keskusteli sopimuksen ehdoista ja seuraavan vuosineljänneksen toimitusaikataulusta.",
                35,
            ),
            ("Wakurugenzi walijadili masharti ya mkataba na ratiba ya usafirishaji kwa robo ijayo.", 32),
        ] {
            assert!(tokens - tokens / OVERLAP_DIVISOR <= estimated_tokens(sentence), "{sentence}");
        }
    }

    #[test]
    fn pieces_fit_and_leave_out_only_blanks() {
        let window = Window::new(64, 2000, "passage: ");
        for unit in ["The price\r\nholds. ", "東京", "x", "1,234.50\t", "e\u{301}", "Yes.\n\n\n"] {
            let text = unit.repeat(1000);
            let pieces = window.split(&text, 4096).unwrap();
            assert!(
                pieces.len() > 1 && pieces.iter().all(|it| window.size(&text[it.clone()]) <= window.tokens)
            );
            assert!(pieces.windows(2).all(|pair| pair[1].start < pair[0].end), "{unit:?} has no overlap");
            assert_eq!((pieces[0].start, pieces.last().unwrap().end), (0, text.trim_end().len()));
            assert_eq!(window.split(&text, pieces.len() - 1), None);
        }
    }
}
