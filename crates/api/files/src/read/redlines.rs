//! Parts the words of a page where struck, inserted, raised or hidden text touches other text.
//!
//! Such an edge may as well lie within a word, as in `<del>un</del>lawful`. So the word is also kept as it read before the
//! change, and as it reads after it.

use html5ever::LocalName;
use html5ever::tokenizer::{Tag, TagKind};

/// Elements within so many others that set text apart are not noticed.
const MAX_OPEN: usize = 64;
const WITHOUT_END: &str = "area base br col embed hr img input link meta source wbr";

const STRUCK: u8 = 1;
const INSERTED: u8 = 2;
const RAISED: u8 = 4;
const HIDDEN: u8 = 8;
/// It counts as inserted where it touches struck text.
const UNDERLINED: u8 = 16;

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

    /// The text with its words parted, and the other readings of those words.
    pub fn part(&self, text: String) -> (String, Vec<String>) {
        if self.changes.is_empty() {
            return (text, Vec::new());
        }
        let (mut parted, mut readings) = (String::with_capacity(text.len()), Vec::new());
        let (mut changes, mut look) = (self.changes.iter().peekable(), 0);
        let mut word = Vec::<(String, u8)>::new();
        for (place, character) in text.char_indices() {
            while let Some(change) = changes.next_if(|change| change.0 <= place) {
                look = change.1;
            }
            match word.last_mut() {
                _ if !character.is_alphanumeric() => {
                    add_word(std::mem::take(&mut word), &mut parted, &mut readings);
                    parted.push(character);
                }
                Some((piece, own)) if *own == look => piece.push(character),
                _ => word.push((character.into(), look)),
            }
        }
        add_word(word, &mut parted, &mut readings);
        (parted, readings)
    }
}

fn add_word(mut pieces: Vec<(String, u8)>, parted: &mut String, readings: &mut Vec<String>) {
    let has_struck = pieces.iter().any(|it| it.1 & STRUCK != 0);
    for (_, look) in &mut pieces {
        let is_inserted = has_struck && *look & (UNDERLINED | STRUCK) == UNDERLINED;
        *look = *look & !UNDERLINED | if is_inserted { INSERTED } else { 0 };
    }
    let mut is_parted = false;
    for (at, (piece, look)) in pieces.iter().enumerate() {
        if let Some((before, other)) = at.checked_sub(1).map(|at| &pieces[at]).filter(|it| it.1 != *look) {
            let is_ordinal = *look == other | RAISED
                && before.ends_with(|it: char| it.is_ascii_digit())
                && piece.chars().all(char::is_alphabetic);
            parted.extend((!is_ordinal).then_some(' '));
            is_parted |= !is_ordinal;
        }
        parted.push_str(piece);
    }
    let without = |looks: u8| pieces.iter().filter(|it| it.1 & looks == 0).map(|it| it.0.as_str()).collect();
    readings.extend([STRUCK | HIDDEN, INSERTED | HIDDEN].into_iter().filter(|_| is_parted).map(without));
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
    use crate::read::html::text_of;

    #[test]
    fn each_reading_of_a_word_is_kept() {
        let cases = [
            ("in <del>thirty</del><ins>sixty</ins> days", "in thirty sixty days"),
            ("<s>shared</s><u>exclusive</u>", "shared exclusive"),
            ("<strike>un</strike>lawful", "un lawful unlawful"),
            ("pay<del>ment</del><ins>able</ins>", "pay ment able payable payment"),
            ("<ins>a</ins><ins>b</ins><del><b>c</b></del>", "ab c"),
            (
                "<span style='text-decoration: line-through'><span>old</span>er</span>new",
                "older new oldernew",
            ),
            ("kickback<sup>2</sup> paid", "kickback 2 paid kickback2"),
            ("fee<span style='VERTICAL-ALIGN:super'>1</span>", "fee 1 fee1"),
            ("bri<span style='display:none !important'>zz</span>be", "bri zz be bribe"),
            ("bri<i hidden>zz</i>be <img hidden>a<b style='font-size:0px'>b</b>", "bri zz be a b bribe"),
            ("March 1<sup>st</sup>, CO<sub>2</sub>, <u>w</u>ord", "March 1st, CO2, word"),
            ("<pre>a   <del></del><s></pre>é</s>é", "a é é éé"),
        ];
        for (html, expected) in cases {
            let text = text_of(html.as_bytes(), Some("utf-8")).text;
            assert_eq!(Vec::from_iter(text.split_whitespace()).join(" "), expected, "{html}");
        }
    }
}
