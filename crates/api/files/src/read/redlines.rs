//! Gives the other readings of a page where struck, inserted, raised or hidden text touches other text.
//!
//! Such an edge may lie between two words, or within one, as in `<del>un</del>lawful`. So the page is repeated as it
//! reads after the changes, as it read before them, and with its words parted at each edge. Phrases are then found in any of them.

use std::ops::Range;

use html5ever::LocalName;
use html5ever::tokenizer::{Tag, TagKind};

/// Elements within so many others that set text apart are not noticed.
const MAX_OPEN: usize = 64;
/// A word at the edge of a passage lacks its neighbours, so a page up to this size is repeated whole. Without a bound, footnotes
/// could make a long text too large to be stored.
const WHOLE_PAGE_BYTES: usize = 1 << 20;
/// How far the changes reach on either side of such a word, and how much of a longer page is repeated. It is about 80 words of
/// English. Further off, the page stays as it is, since newsletters hide cells whose content they show again.
const CONTEXT_BYTES: usize = 500;
const WITHOUT_END: &str = "area base br col embed hr img input link meta source wbr";

const STRUCK: u8 = 1;
const INSERTED: u8 = 2;
const RAISED: u8 = 4;
const HIDDEN: u8 = 8;
/// It counts as inserted where it touches struck text.
const UNDERLINED: u8 = 16;

/// A part of a word, and its look.
type Piece = (String, u8);

/// Where the look of a page's text changes.
#[derive(Default)]
pub struct Redlines {
    /// The open elements that set text apart, each with its look and the number of its namesakes that are open in it.
    open: Vec<(LocalName, u8, usize)>,
    /// Places in the text, each with the look from there on.
    changes: Vec<(usize, u8)>,
}

impl Redlines {
    /// `place` is the length of the text so far.
    pub fn add_tag(&mut self, tag: &Tag, place: usize) {
        if tag.self_closing || WITHOUT_END.split(' ').any(|it| it == &*tag.name) {
            return;
        }
        let namesake = self.open.iter().rposition(|it| it.0 == tag.name);
        match (tag.kind, look_of(tag), namesake) {
            (TagKind::StartTag, look @ 1.., _) if self.open.len() < MAX_OPEN => {
                self.open.push((tag.name.clone(), look, 0));
            }
            (TagKind::StartTag, _, Some(at)) => self.open[at].2 += 1,
            (TagKind::EndTag, _, Some(at)) if self.open[at].2 > 0 => self.open[at].2 -= 1,
            (TagKind::EndTag, _, Some(at)) => _ = self.open.remove(at),
            _ => {}
        }
        let look = self.open.iter().fold(0, |all, it| all | it.1);
        // The text may have lost blanks at its end since.
        while self.changes.pop_if(|last| last.0 >= place).is_some() {}
        if look != self.changes.last().map_or(0, |last| last.1) {
            self.changes.push((place, look));
        }
    }

    /// The passages of the text that have such an edge within a word, in each of their other readings.
    pub fn readings(&self, text: &str) -> Vec<String> {
        let (mut readings, changed) = (Vec::new(), self.passages(text));
        let is_whole = !changed.is_empty() && text.len() <= WHOLE_PAGE_BYTES;
        for passage in if is_whole { Vec::from_iter(std::iter::once(0..text.len())) } else { changed.clone() }
        {
            let mut own = [const { String::new() }; 3];
            self.for_each_word(text, passage.clone(), |word, pieces| {
                let next = changed.get(changed.partition_point(|it| it.end <= word.start));
                let is_far = next.is_none_or(|it| word.start < it.start);
                for (at, (piece, look)) in pieces.iter().enumerate() {
                    let apart = if is_far { 0 } else { HIDDEN | RAISED };
                    let is_shown = |change: u8| look & (change | apart) == 0 || piece == "\n";
                    own[0].extend(is_shown(STRUCK).then_some(piece.as_str()));
                    own[1].extend(is_shown(INSERTED).then_some(piece.as_str()));
                    own[2].extend([if at > 0 { " " } else { "" }, piece]);
                }
            });
            let is_new = |at: &usize| own[*at] != text[passage.clone()] && !own[..*at].contains(&own[*at]);
            readings.extend((0..own.len()).filter(is_new).map(|at| own[at].clone()));
        }
        readings
    }

    /// They neither overlap nor end within a word.
    fn passages(&self, text: &str) -> Vec<Range<usize>> {
        let mut passages = Vec::<Range<usize>>::new();
        let all = 0..if self.changes.is_empty() { 0 } else { text.len() };
        self.for_each_word(text, all, |word, pieces| {
            if pieces.len() < 2 {
                return;
            }
            let first = text.floor_char_boundary(word.start.saturating_sub(CONTEXT_BYTES));
            let last = text.floor_char_boundary(word.end + CONTEXT_BYTES);
            let (before, after) = (&text[first..word.start], &text[word.end..last]);
            let before = if first > 0 { before.trim_start_matches(char::is_alphanumeric) } else { before };
            let after = if last < text.len() { after.trim_end_matches(char::is_alphanumeric) } else { after };
            let (start, end) = (word.start - before.len(), word.end + after.len());
            match passages.last_mut() {
                Some(previous) if previous.end >= start => previous.end = end,
                _ => passages.push(start..end),
            }
        });
        passages
    }

    /// Each word comes in pieces of different looks. Any other character counts as a word by itself.
    fn for_each_word(&self, text: &str, within: Range<usize>, mut visit: impl FnMut(Range<usize>, &[Piece])) {
        let passed = self.changes.partition_point(|change| change.0 <= within.start);
        let (mut changes, mut look) = (self.changes[passed.saturating_sub(1)..].iter().peekable(), 0);
        let (mut word, mut start) = (Vec::<Piece>::new(), within.start);
        let mut characters = text[within.clone()].char_indices().peekable();
        while let Some((offset, character)) = characters.next() {
            let place = within.start + offset;
            while let Some(change) = changes.next_if(|change| change.0 <= place) {
                look = change.1;
            }
            match word.last_mut() {
                Some((piece, own)) if *own == look => piece.push(character),
                _ => word.push((character.into(), look)),
            }
            if !character.is_alphanumeric() || characters.peek().is_none_or(|it| !it.1.is_alphanumeric()) {
                let end = place + character.len_utf8();
                visit(start..end, &settled(std::mem::take(&mut word)));
                start = end;
            }
        }
    }
}

/// Joins the pieces of a word between which only an underline changes, or the ending of an ordinal begins.
fn settled(pieces: Vec<Piece>) -> Vec<Piece> {
    let has_struck = pieces.iter().any(|it| it.1 & STRUCK != 0);
    let mut joined = Vec::<Piece>::new();
    for (piece, look) in pieces {
        let is_inserted = has_struck && look & (UNDERLINED | STRUCK) == UNDERLINED;
        let look = look & !UNDERLINED | if is_inserted { INSERTED } else { 0 };
        let is_ordinal = |(before, other): &Piece| {
            look == other | RAISED
                && before.ends_with(|it: char| it.is_ascii_digit())
                && piece.chars().all(char::is_alphabetic)
        };
        match joined.last_mut() {
            Some(last) if last.1 == look || is_ordinal(last) => last.0.push_str(&piece),
            _ => joined.push((piece, look)),
        }
    }
    joined
}

fn look_of(tag: &Tag) -> u8 {
    let own = match &*tag.name {
        "del" | "s" | "strike" => STRUCK,
        "ins" => INSERTED,
        "sup" => RAISED,
        "u" => UNDERLINED,
        _ => 0,
    };
    let of_rule = |rule: &str| match rule.trim_end_matches("!important").split_once(':').unwrap_or_default() {
        ("text-decoration" | "text-decoration-line", value) if value.contains("line-through") => STRUCK,
        ("text-decoration" | "text-decoration-line", value) if value.contains("underline") => UNDERLINED,
        ("vertical-align", "super") => RAISED,
        ("display", "none") | ("visibility", "hidden") | ("mso-hide", "all") => HIDDEN,
        ("font-size" | "opacity", value)
            if value.trim_end_matches(char::is_alphabetic).parse() == Ok(0.0) =>
        {
            HIDDEN
        }
        _ => 0,
    };
    tag.attrs.iter().fold(own, |look, attribute| {
        let value = || String::from_iter(attribute.value.to_lowercase().split_whitespace());
        look | match &*attribute.name.local {
            "hidden" => HIDDEN,
            "style" => value().split(';').map(of_rule).fold(0, |all, it| all | it),
            "class" => match value().as_str() {
                "msodel" => STRUCK,
                "msoins" => INSERTED,
                "msofootnotereference" | "msoendnotereference" => RAISED,
                _ => 0,
            },
            _ => 0,
        }
    })
}

#[cfg(test)]
mod tests {
    use tideline_model::READING_GAP;

    use crate::read::html::text_of;

    #[test]
    fn each_reading_of_a_word_is_kept() {
        let cases = [
            (
                "in <del>thirty</del><ins>sixty</ins> days",
                "in thirtysixty days ⁂ in sixty days in thirty days in thirty sixty days",
            ),
            ("<s>shared</s><u>exclusive</u>", "sharedexclusive ⁂ exclusive shared shared exclusive"),
            ("<strike>un</strike>lawful", "unlawful ⁂ lawful un lawful"),
            ("pay<del>ment</del><ins>able</ins>", "paymentable ⁂ payable payment pay ment able"),
            ("<ins>a</ins><ins>b</ins><del><b>c</b></del>", "abc ⁂ ab c ab c"),
            (
                "<span style='text-decoration: line-through'><span>old</span>er</span>new",
                "oldernew ⁂ new older new",
            ),
            ("kickback<sup>2</sup> paid", "kickback2 paid ⁂ kickback paid kickback 2 paid"),
            ("fee<span style='VERTICAL-ALIGN:super'>1</span>", "fee1 ⁂ fee fee 1"),
            ("bri<span style='display:none !important'>zz</span>be", "brizzbe ⁂ bribe bri zz be"),
            (
                "bri<i hidden>zz</i>be <img hidden>a<b style='font-size:0px'>b</b>",
                "brizzbe ab ⁂ bribe a bri zz be a b",
            ),
            ("March 1<sup>st</sup>, CO<sub>2</sub>, <u>w</u>ord", "March 1st, CO2, word"),
            ("<pre>a   <del></del><s></pre>é</s>é", "a éé ⁂ a é a é é"),
        ];
        for (html, expected) in cases {
            let text = text_of(html.as_bytes(), Some("utf-8")).text.replace(&*READING_GAP, "");
            assert_eq!(Vec::from_iter(text.split_whitespace()).join(" "), expected, "{html}");
        }
    }
}
