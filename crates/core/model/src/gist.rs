//! Chooses the part of a document that says what it is about, for a model to embed and for an excerpt.
//!
//! The text of a message begins with its headers, whether it comes from a mailbox or from a load file. A list of
//! recipients can fill all that a model reads, and the message could then not be found by what it says.

use std::ops::Range;

use crate::{ADDITIONS, READING_GAP};

/// A body is looked for no further than this, since that is done for each hit of a search.
const MAX_HEADING_BYTES: usize = 64 << 10;
/// The headers that say nothing of what a message is about.
const ROUTING_HEADERS: [&str; 9] =
    ["from", "to", "cc", "bcc", "date", "sent", "sender", "received", "attachments"];
/// How the names of the headers begin that only programs write and read.
const TRANSPORT_PREFIXES: [&str; 11] = [
    "x-",
    "content-",
    "mime-",
    "message-id",
    "reply-to",
    "in-reply-to",
    "return-path",
    "resent-",
    "list-id",
    "thread-index",
    "dkim-",
];
const MONTHS: &str = "january february march april may june july august september october november december";
/// A time is written with those and these words, or with their first three letters or more.
const WORDS_OF_TIME: &str = "monday tuesday wednesday thursday friday saturday sunday \
    today yesterday now at st nd rd th am pm a.m p.m \
    t z utc gmt est edt cst cdt mst mdt pst pdt bst cet cest eastern central mountain pacific standard daylight time";

/// A text without its messages' headers, but for their subjects. A block of headers may also come after a banner, or
/// begin a forwarded message. Any line among them that could be prose stays, since a search by meaning would miss
/// what is left out here. A text that would leave nothing stays whole.
pub struct Gist {
    text: String,
    /// For each stretch that was copied, where it begins here and where it lies in the original.
    stretches: Vec<(usize, Range<usize>)>,
}

impl Gist {
    /// The gist is cut to `max_characters`.
    pub fn of(original: &str, max_characters: usize) -> Self {
        let mut gist = Self { text: String::new(), stretches: Vec::new() };
        let mut rest = without_other_readings(original).trim();
        // No character has more than four bytes.
        while !rest.is_empty() && gist.text.len() / 4 < max_characters {
            let block = Block::at(rest);
            if block.is_of_message() {
                for part in block.said.iter().filter(|part| !part.trim().is_empty()) {
                    gist.copy(part, original);
                    if !part.ends_with('\n') {
                        gist.text.push_str("\n\n");
                    }
                }
                rest = block.rest.trim_start();
            } else {
                let line = rest.split_inclusive('\n').next().map_or(0, str::len);
                let (passed, later) = rest.split_at(line.max(rest.len() - block.rest.len()));
                gist.copy(passed, original);
                rest = later;
            }
        }
        if gist.text.is_empty() {
            gist.copy(original.trim(), original);
        }
        let kept = gist.text.trim_end();
        gist.text.truncate(kept.char_indices().nth(max_characters).map_or(kept.len(), |(end, _)| end));
        gist
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    /// The range of the original that this range of the gist was made from, with any headers in between.
    pub fn origin(&self, range: Range<usize>) -> Range<usize> {
        let origin = |at: usize, byte: usize| {
            let (start, stretch) = &self.stretches[self.stretches.partition_point(|it| it.0 <= byte) - 1];
            stretch.end.min(stretch.start + (at - start))
        };
        origin(range.start, range.start)..origin(range.end, range.start.max(range.end.saturating_sub(1)))
    }

    /// Appends `part`, which is a slice of the original.
    fn copy(&mut self, part: &str, original: &str) {
        let start = part.as_ptr().addr() - original.as_ptr().addr();
        match self.stretches.last_mut() {
            Some((_, last)) if last.end == start => last.end += part.len(),
            _ => self.stretches.push((self.text.len(), start..start + part.len())),
        }
        self.text.push_str(part);
    }
}

/// The other readings of a page say the same again, so a model would only be paid for copies.
fn without_other_readings(text: &str) -> &str {
    let gap = text.find(ADDITIONS).and_then(|start| Some(start + text[start..].find(&*READING_GAP)?));
    gap.map_or(text, |gap| text[..gap].strip_suffix(ADDITIONS).unwrap_or(&text[..gap]))
}

/// Where the text begins after any blanks, and after a message's headers if something follows those.
pub(crate) fn body_start(text: &str) -> usize {
    let whole = text.trim_start();
    let head = &whole[..whole.floor_char_boundary(MAX_HEADING_BYTES)];
    let block = Block::at(head);
    let body = Some(block.rest.trim_start()).filter(|body| block.is_of_message() && !body.is_empty());
    text.len() - whole.len() + body.map_or(0, |body| head.len() - body.len())
}

/// The headers with which a text begins.
struct Block<'a> {
    headers: usize,
    /// Whether one of them names a sender or a recipient.
    has_address: bool,
    has_subject: bool,
    /// The subjects, and the lines that may be no headers at all. In a chat's export the messages stand between them.
    said: Vec<&'a str>,
    rest: &'a str,
}

impl<'a> Block<'a> {
    fn at(text: &'a str) -> Self {
        let mut block =
            Self { headers: 0, has_address: false, has_subject: false, said: Vec::new(), rest: text };
        while let Some((name, value, later)) = first_header(block.rest) {
            if !(name == "subject" || ROUTING_HEADERS.contains(&name.as_str()) || name.contains('-')) {
                break;
            }
            block.has_subject |= name == "subject";
            block.has_address |= name == "from" || name == "to";
            block.headers += 1;
            // Text that was extracted from a page has wrapped lists of recipients, and may be double-spaced.
            let spaced = Some(later.trim_start()).filter(|it| !block.has_subject && is_usual_header(it));
            let wrapped =
                || ["to", "cc", "bcc"].contains(&name.as_str()).then(|| next_in_paragraph(later))?;
            let rest = spaced.or_else(wrapped).unwrap_or(later);
            let lines = block.rest[..block.rest.len() - rest.len()].split_inclusive('\n');
            if name == "subject" {
                block.said.push(value.trim());
            } else if ["sent", "received"].contains(&name.as_str()) && !is_stamp(value) {
                block.said.extend(lines);
            } else if ROUTING_HEADERS.contains(&name.as_str()) {
                let pairs = lines.clone().zip(lines.skip(1));
                block.said.extend(pairs.filter(|(above, line)| !continues_list(above, line)).map(|it| it.1));
            } else if !TRANSPORT_PREFIXES.iter().any(|prefix| name.starts_with(prefix)) {
                block.said.extend(lines);
            }
            block.rest = rest;
        }
        block
    }

    /// A lone line that begins like a header may be prose.
    fn is_of_message(&self) -> bool {
        self.headers >= 2 && self.has_address
    }
}

/// Whether the value of `Sent:` or `Received:` says only when, or by which mail server. In the export of a phone's
/// chat it is the message itself.
fn is_stamp(value: &str) -> bool {
    let names_server = ["from ", "by ", "("].iter().any(|start| value.trim_start().starts_with(start));
    let ends_in_time = || value.rsplit_once(';').is_some_and(|(_, end)| end.contains(':') && is_time(end));
    is_time(value.lines().next().unwrap_or_default()) || (names_server && ends_in_time())
}

fn is_time(text: &str) -> bool {
    let is_among = |list: &str, word: &str| {
        list.split(' ').any(|known| known == word || (word.len() >= 3 && known.starts_with(word)))
    };
    let text = text.to_ascii_lowercase();
    let pieces = text.split(|it: char| !it.is_alphabetic() && it != '.');
    let words: Vec<_> = pieces.map(|piece| piece.trim_matches('.')).filter(|word| !word.is_empty()).collect();
    let names_month = words.iter().any(|word| is_among(MONTHS, word));
    text.trim().is_empty()
        || (text.contains(char::is_alphanumeric)
            && text
                .chars()
                .all(|it| it.is_ascii_alphanumeric() || it.is_whitespace() || ",()+-./:".contains(it))
            && words.iter().all(|word| is_among(MONTHS, word) || is_among(WORDS_OF_TIME, word))
            && has_only_numbers_of_a_time(&text, names_month))
}

/// Whether each number has a place in one date, one time of day and its zone. Any other may be a price or a phone's.
fn has_only_numbers_of_a_time(text: &str, names_month: bool) -> bool {
    let (mut has_day, mut has_year, mut has_clock, mut has_zone) = (false, false, false, false);
    let fills = |place: &mut bool| !std::mem::replace(place, true);
    let runs = text.split(|it: char| !it.is_ascii_digit() && !"+-./:".contains(it));
    runs.filter(|run| run.contains(char::is_numeric)).all(|run| {
        let digits = || run.split(|it: char| !it.is_ascii_digit()).filter(|it| !it.is_empty());
        let numbers: Vec<u32> = digits().map(|it| it.parse().unwrap_or(u32::MAX)).collect();
        if has_clock && run.starts_with(['+', '-']) {
            return digits().map(str::len).sum::<usize>() <= 4 && fills(&mut has_zone);
        }
        if run.contains(':') {
            return matches!(numbers[..], [0..24, 0..60, ..]) && fills(&mut has_clock);
        }
        match numbers[..] {
            [1..=31] if names_month && !has_day => fills(&mut has_day),
            [0..100 | 1900..2100] if names_month => fills(&mut has_year),
            [1900..2100, 1..=12, 1..=31]
            | [1..=12, 1..=31, 0..100 | 1900..2100]
            | [1..=31, 1..=12, 0..100 | 1900..2100] => fills(&mut has_day) && fills(&mut has_year),
            _ => false,
        }
    })
}

/// A message can look like a list too, so the line above must show that its list goes on.
fn continues_list(above: &str, line: &str) -> bool {
    above.trim_end().ends_with([',', ';']) && is_list_of_people(line)
}

/// Whether the line has nothing but addresses and names, with an address or a semicolon to show it.
fn is_list_of_people(line: &str) -> bool {
    let is_name = |word: &str| word.chars().find(|it| it.is_alphanumeric()).is_none_or(char::is_uppercase);
    let is_address =
        |word: &str| word.is_ascii() && word.split_once('@').is_some_and(|(user, _)| !user.is_empty());
    let words = || line.split_whitespace();
    words().all(|word| is_address(word) || is_name(word))
        && words().any(|word| word.ends_with(';') || is_address(word))
}

fn is_usual_header(text: &str) -> bool {
    first_header(text).is_some_and(|(name, ..)| name == "subject" || ROUTING_HEADERS.contains(&name.as_str()))
}

/// The text from the next usual header on, if one comes before an empty line.
fn next_in_paragraph(text: &str) -> Option<&str> {
    let lines = text.split_inclusive('\n').take_while(|line| !line.trim().is_empty());
    let starts = lines.scan(0, |start, line| Some(std::mem::replace(start, *start + line.len())));
    starts.map(|start| &text[start..]).find(|rest| is_usual_header(rest))
}

/// The name in lower case, the value with its indented further lines, and the text after those.
fn first_header(text: &str) -> Option<(String, &str, &str)> {
    let name_length = text.find(|it: char| !(it.is_ascii_alphanumeric() || it == '-'))?;
    let rest = text[name_length..].strip_prefix(':')?;
    let mut lines = rest.split_inclusive('\n');
    let first = lines.next().map_or(0, str::len);
    let further = lines.take_while(|line| line.starts_with([' ', '\t']) && !line.trim().is_empty());
    let (value, later) = rest.split_at(first + further.map(str::len).sum::<usize>());
    Some((text[..name_length].to_ascii_lowercase(), value, later))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_loses_its_addresses() {
        for (text, expected) in [
            (
                "From: a@x\nTo: b@x\nDate: today\nSubject: Price\nAttachments: a.pdf\n\nHold it.",
                "Price\n\nHold it.",
            ),
            (
                "Message-ID: <1>\r\nTO: b@x,\r\n\tc@x\r\nSubject: Price\r\nX-cc:\r\n\r\n  Hold",
                "Price\n\nHold",
            ),
            ("\nFrom: a@x\nSent: Monday\nNote: hold it\nTo: the end", "Note: hold it\nTo: the end"),
            ("From: a@x\nTo: b@x\n \n  Hold it", "Hold it"),
            ("From: a@x\nSubject: Price\n", "Price"),
            ("Message\n\nFrom: a@x\nTo: b@x\nSubject: Price\n\nHold", "Message\n\nPrice\n\nHold"),
            ("From: a@x\nTo: Roe, Bob; Poe,\nCy; Doe\nSubject: Price\n\nHold", "Price\n\nHold"),
            ("From: a@x\n\nTo: b@x\n\nSubject: Price\n\nDate: Monday", "Price\n\nDate: Monday"),
            ("From: a@x\nTo: b@x\n\nSee\n--\nFrom: c@x\nTo: d@x\n\nHold", "See\n--\nHold"),
        ] {
            assert_eq!(Gist::of(text, 100).text(), expected);
        }
    }

    #[test]
    fn words_between_headers_stay() {
        for (text, expected) in [
            (
                "From: a\nTo: b\nFix the bids.\nYou go north.\nFrom: b\nTo: a;\nOK\nDate: now",
                "Fix the bids.\nYou go north.\nOK",
            ),
            ("From: a\nDate: now\n  Fix it\nFrom: b\nReceived: now\n\tGo to c@x", "  Fix it\n\tGo to c@x"),
            (
                "From: a\nTo: b\nSELL 5@31\nTo: a; c\nKEEP IT HIGH; OK\nDate: now",
                "SELL 5@31\nKEEP IT HIGH; OK",
            ),
            ("From: a\nTo: b\nFollow-up: shred it\nSoon", "Follow-up: shred it\nSoon"),
            ("From: a\nSubject: Price\nFrom: b\nSubject: Bids\nHold", "Price\n\nBids\n\nHold"),
            ("From: a\nTo: b\n価格を固定する; 今\nCc: c\n\nHold", "価格を固定する; 今\nHold"),
        ] {
            assert_eq!(Gist::of(text, 100).text(), expected);
        }
    }

    #[test]
    fn other_texts_stay_whole() {
        for text in [
            "From: a@x To: b@x Subject: Price Hold it",
            "From: a@x\nTo: b@x",
            "Date: 7 December\nCo-signer: Lay\nThe minutes",
            "Q: Who?\nTo: b@x\nHe did.",
            "é: 東",
        ] {
            assert_eq!(Gist::of(text, 100).text(), text);
        }
        assert_eq!(Gist::of(" café au lait", 4).text(), "café");
        assert_eq!(Gist::of(&format!("fee1{ADDITIONS}{}fee", *READING_GAP), 100).text(), "fee1");
    }

    #[test]
    fn each_word_leads_back_to_its_place_in_the_original() {
        let text = " From: a@x\nSubject: Café\nTo: b@x\n\nSee\n--\nFrom: c@x\nTo: d@x\n\nHold 東京\n";
        let gist = Gist::of(text, usize::MAX);
        for word in ["Café", "See", "--\n", "Hold", "東京"] {
            let start = gist.text().find(word).unwrap();
            assert_eq!(&text[gist.origin(start..start + word.len())], word);
        }
    }
}
