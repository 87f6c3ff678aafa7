//! Splits an mbox into messages. Each begins with an *envelope*, a line such as
//! `From lay@enron.com Fri Dec  7 13:14:00 2001`.
//!
//! Not every program escapes a line of a body that begins with "From ". So such a line begins a message only if
//! it has the form of an envelope, or if the headers after it are those of mail that was delivered. Where it may be
//! either, the message is not read, since one document must never get the text of another.
//!
//! If mailboxes are put together and one lacks its last line feed, an envelope lies at the end of another line, which
//! may be a mere `>`. So every "From " that the headers of a message follow is in doubt, unless it is plainly an
//! envelope or the message plainly goes on after it. [`FromLines`] settles all of those.

use std::collections::{BTreeSet, VecDeque};
use std::io::{BufRead, Read, Result};
use std::ops::Range;

use serde::Deserialize;

use super::{charset, mail_date, mime};

const ENVELOPE_START: &[u8] = b"From ";
/// How many lines after a possible envelope are searched for headers.
const MAX_HEADER_LINES: usize = 200;
/// How far past a possible envelope the end that its message has announced is looked for.
const MAX_LOOKAHEAD_BYTES: usize = 64 << 20;
/// Mail that somebody has pasted into a body hardly ever has these.
const DELIVERY_HEADERS: [&str; 5] = ["message-id", "received", "return-path", "delivered-to", "mime-version"];
const VISIBLE_HEADERS: [&str; 5] = ["from", "to", "cc", "date", "subject"];
/// A message has each of these only once.
const SINGLE_HEADERS: [&str; 5] = ["from", "to", "date", "subject", "message-id"];

/// What a "From " is.
#[derive(Clone, Copy)]
enum FromLine {
    Envelope,
    Text,
    Doubtful,
}

/// What the user says of each "From " that may or may not begin another message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FromLines {
    Text,
    Envelopes,
}

/// What the user says of a `Content-Length` that reaches past an envelope, and ends right before a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum ContentLengths {
    Right,
    Stale,
}

/// What a message's headers show about a line that may begin another.
struct Extent {
    /// The message goes on for so many lines after it.
    lines: usize,
    /// False if that rests on a length which may be stale.
    is_certain: bool,
}

/// Those of a message's headers so far that become its fields.
#[derive(Default)]
struct OwnHeaders {
    names: BTreeSet<String>,
}

impl OwnHeaders {
    fn add(&mut self, line: &[u8]) {
        let Some(name) = mime::header_name(line) else { return };
        if SINGLE_HEADERS.contains(&name.as_str())
            || VISIBLE_HEADERS.contains(&name.as_str())
            || name == "bcc"
        {
            self.names.insert(name);
        }
    }

    fn rule_out(&self, name: &str) -> bool {
        SINGLE_HEADERS.contains(&name) && self.names.contains(name)
    }
}

pub struct Mailbox {
    lines: Box<dyn BufRead + Send>,
    /// The next line, which is empty at the end of the file.
    next_line: Vec<u8>,
    /// The lines that have been read beyond that one.
    later_lines: VecDeque<Vec<u8>>,
    /// How many lines have begun with "From ".
    from_lines: u64,
    /// Whether the first envelope has a date. If it lacks one, the others may too.
    has_dates: bool,
    /// Whether every message so far has announced its true length.
    has_lengths: bool,
    content_lengths: Option<ContentLengths>,
    doubtful_lines: Option<FromLines>,
    /// Whether another [`FromLines`] or [`ContentLengths`] would join the last message to the one before it, or split its body.
    pub has_chosen_ends: bool,
    /// Whether it would join the next message to that one.
    is_next_chosen: bool,
}

/// Its number counts every line that begins with "From ", and a numbered id is of its bytes up to the first such line.
pub struct Message {
    pub number: u64,
    pub bytes: Vec<u8>,
    /// How many of the bytes go into a numbered id.
    pub id_length: usize,
    /// Whether the file ends with it.
    pub is_last: bool,
    /// The first of its lines that may be the envelope of another message.
    pub doubtful_line: Option<String>,
    /// The first envelope that is its own only if its length is right.
    pub spanned_line: Option<String>,
    /// The envelopes that don't begin a line. Each begins another message, which older versions didn't count.
    pub joints: Vec<Range<usize>>,
    /// The number of each envelope that is a line of its own, and where that ends. Stored collections have it split there.
    pub own_envelopes: Vec<(u64, usize)>,
}

impl Message {
    /// Its own bytes, and then those of each message that is joined to it.
    pub fn pieces(&self) -> impl Iterator<Item = &[u8]> {
        let starts = [0].into_iter().chain(self.joints.iter().map(|joint| joint.end));
        let ends = self.joints.iter().map(|joint| joint.start).chain([self.bytes.len()]);
        starts.zip(ends).map(|(start, end)| &self.bytes[start..end])
    }

    /// For each message that is joined to it, the envelope and the headers. They may have been pasted into a text
    /// instead, so their words must not be lost.
    pub fn joined_headers(&self) -> impl Iterator<Item = String> {
        self.joints.iter().zip(self.pieces().skip(1)).map(|(joint, piece)| {
            let lines = piece.split_inclusive(|&byte| byte == b'\n');
            let length: usize = lines.take_while(|line| !line.trim_ascii().is_empty()).map(<[u8]>::len).sum();
            charset::decode(&self.bytes[joint.start..joint.end + length], None).text
        })
    }
}

impl Mailbox {
    /// The first line is taken for an envelope.
    pub fn new(
        lines: Box<dyn BufRead + Send>,
        content_lengths: Option<ContentLengths>,
        doubtful_lines: Option<FromLines>,
    ) -> Result<Self> {
        let mut mailbox = Self {
            lines,
            next_line: Vec::new(),
            later_lines: VecDeque::new(),
            from_lines: 1,
            has_dates: true,
            has_lengths: true,
            content_lengths,
            doubtful_lines,
            has_chosen_ends: false,
            is_next_chosen: false,
        };
        mailbox.read_line()?;
        mailbox.has_dates = is_dated(&mailbox.read_line()?);
        Ok(mailbox)
    }

    pub fn next_message(&mut self) -> Result<Option<Message>> {
        self.has_chosen_ends = std::mem::take(&mut self.is_next_chosen);
        let message = (!self.next_line.is_empty()).then(|| self.read_message()).transpose()?;
        match message.as_ref().zip(self.content_lengths) {
            Some((it, ContentLengths::Right)) => self.has_chosen_ends |= !it.own_envelopes.is_empty(),
            Some((it, ContentLengths::Stale)) => {
                let part = mime::Part::parse(&it.bytes);
                self.is_next_chosen |= announced_length(&part) > Some(part.body.len());
            }
            None => {}
        }
        Ok(message)
    }

    /// Settles the verdicts on a line's beginning and on its end.
    fn choose(&mut self, of_line: FromLine, of_end: FromLine, is_in_body: bool) -> (FromLine, FromLine) {
        let is_doubtful = |verdict| matches!(verdict, FromLine::Doubtful);
        match self.doubtful_lines.filter(|_| is_doubtful(of_line) || is_doubtful(of_end)) {
            Some(FromLines::Envelopes) if is_doubtful(of_line) => self.is_next_chosen = true,
            Some(FromLines::Envelopes) => self.has_chosen_ends = true,
            Some(FromLines::Text) => self.has_chosen_ends |= is_in_body,
            None => {}
        }
        (self.settled(of_line), self.settled(of_end))
    }

    fn read_message(&mut self) -> Result<Message> {
        let (number, mut own_envelopes) = (self.from_lines, Vec::new());
        let (mut bytes, mut id_length, mut doubtful_line) = (Vec::new(), None, None);
        let (mut joints, mut is_in_body) = (Vec::new(), false);
        let (mut inner_doubt, mut own_headers, mut body_length) = (None, OwnHeaders::default(), 0);
        // Where the headers say that the message goes on, this many lines from the last one on are known to be its own.
        let (mut own_lines, mut spanned_line) = (0_usize, None);
        while !self.next_line.is_empty() {
            let line = self.read_line()?;
            own_lines = own_lines.saturating_sub(1);
            let length_in_body = if is_in_body { line.len() } else { 0 };
            is_in_body |= line.trim_ascii().is_empty();
            if !is_in_body {
                own_headers.add(&line);
            }
            let mut verdict = FromLine::Text;
            if line.starts_with(ENVELOPE_START) {
                self.from_lines += 1;
                id_length.get_or_insert(bytes.len());
                verdict = self.judge(&line)?;
            }
            let quotes = line.iter().take_while(|&&byte| byte == b'>').count();
            let is_escaped = quotes > 0 && line[quotes..].starts_with(ENVELOPE_START);
            let text = &line[usize::from(is_escaped)..];
            let verdicts = (verdict, self.judge_end(text, is_in_body, &own_headers)?);
            let is_text = matches!(verdicts, (FromLine::Text, (FromLine::Text, _)));
            if own_lines == 0 && !is_text && length_in_body > 0 && joints.is_empty() {
                let extent = self.announced_extent(&bytes, body_length + length_in_body)?;
                let would_split = matches!(verdicts, (FromLine::Envelope, _) | (_, (FromLine::Envelope, _)));
                if let Some(Extent { lines, is_certain }) = extent.filter(|it| it.is_certain || would_split) {
                    own_lines = lines + 1;
                    spanned_line = spanned_line.or((!is_certain).then(|| excerpt(text)));
                }
            }
            let (end, doubt_at) = (bytes.len() + text.len(), |start: usize| excerpt(&text[start..]));
            let (of_line, (of_end, start)) = verdicts;
            let (of_line, of_end) = self.choose(of_line, of_end, is_in_body);
            match (of_line, (of_end, start)) {
                (FromLine::Envelope, _) if own_lines > 0 => own_envelopes.push((self.from_lines, end)),
                _ if own_lines > 0 => {}
                // The last line of a mailbox may itself begin with "From ", and its words must not be lost.
                (FromLine::Envelope, (_, start)) if start > ENVELOPE_START.len() => {
                    // After a space, they may as well be the start of the next sender's name.
                    if text[..start].ends_with(b" ") && self.doubtful_lines.is_none() {
                        doubtful_line.get_or_insert_with(|| doubt_at(start));
                    }
                    bytes.extend(&text[..start]);
                    break;
                }
                (FromLine::Envelope, _) => break,
                (_, (FromLine::Envelope, start)) => {
                    joints.push(bytes.len() + start..end);
                    is_in_body = false;
                    own_headers = OwnHeaders::default();
                }
                (FromLine::Text, (FromLine::Text, _)) => {}
                (FromLine::Text, (_, start)) => _ = inner_doubt.get_or_insert_with(|| doubt_at(start)),
                (_, (_, start)) => _ = doubtful_line.get_or_insert_with(|| doubt_at(start)),
            }
            bytes.extend(text);
            body_length += length_in_body;
        }
        let is_as_long_as_announced = has_true_length(&mime::Part::parse(&bytes), body_length);
        let doubtful_line = doubtful_line.or(inner_doubt.filter(|_| !is_as_long_as_announced));
        self.has_lengths &= is_as_long_as_announced;
        let (id_length, is_last) = (id_length.unwrap_or(bytes.len()), self.next_line.is_empty());
        Ok(Message { number, id_length, is_last, bytes, doubtful_line, spanned_line, joints, own_envelopes })
    }

    fn settled(&self, verdict: FromLine) -> FromLine {
        match (verdict, self.doubtful_lines) {
            (FromLine::Doubtful, Some(FromLines::Text)) => FromLine::Text,
            (FromLine::Doubtful, Some(FromLines::Envelopes)) => FromLine::Envelope,
            _ => verdict,
        }
    }

    /// How many of the next lines belong to the message that begins with `bytes`, if its headers show that it goes
    /// on. They do so by a length that ends right before an envelope, or by parts that are yet to be closed.
    ///
    /// A stale length may end before some envelope by chance. So one is certain only in a mailbox whose writer gives each
    /// message a true one, and only over an envelope that has none.
    fn announced_extent(&mut self, bytes: &[u8], body_length: usize) -> Result<Option<Extent>> {
        let part = mime::Part::parse(bytes);
        let rest = announced_length(&part).and_then(|length| length.checked_sub(body_length));
        let mut by_length = None;
        if let Some(rest) = rest.filter(|&rest| rest > 0 && rest < MAX_LOOKAHEAD_BYTES)
            && self.content_lengths != Some(ContentLengths::Stale)
            && let Some((count, is_before_a_length)) = self.lines_of_last(rest)?
        {
            let is_certain = self.has_lengths && is_before_a_length && !self.announces_length(0)?;
            if is_certain || self.content_lengths == Some(ContentLengths::Right) {
                return Ok(Some(Extent { lines: count, is_certain: true }));
            }
            by_length = Some(Extent { lines: count, is_certain });
        }
        Ok(self.lines_to_closing(&part)?.map(|lines| Extent { lines, is_certain: true }).or(by_length))
    }

    fn lines_to_closing(&mut self, part: &mime::Part) -> Result<Option<usize>> {
        let Some(end) = part.missing_end() else { return Ok(None) };
        let (mut count, mut passed) = (0, Vec::new());
        while passed.len() < MAX_LOOKAHEAD_BYTES && !self.peek(count)?.is_empty() {
            let line = self.peek(count)?;
            count += 1;
            if line.trim_ascii() == end.as_bytes() {
                // Some programs give every message the same boundary.
                return Ok(Some(count).filter(|_| !opens_parts(&passed, &end)));
            }
            passed.extend(line);
        }
        Ok(None)
    }

    /// Whether the headers that begin so many lines ahead have a length.
    fn announces_length(&mut self, start: usize) -> Result<bool> {
        Ok(self.headers_at(start)?.iter().any(|name| name == "content-length"))
    }

    /// How many lines the next `length` bytes are, if only an envelope or the end of the file follows them. Also says
    /// whether the next message has a length too, if there is one.
    fn lines_of_last(&mut self, length: usize) -> Result<Option<(usize, bool)>> {
        let (mut count, mut passed) = (0, 0);
        while passed < length && !self.peek(count)?.is_empty() {
            passed += self.peek(count)?.len();
            count += 1;
        }
        let blank_lines = usize::from(self.peek(count)?.trim_ascii().is_empty());
        let next = self.peek(count + blank_lines)?;
        let (is_last, is_envelope) =
            (next.is_empty(), has_usual_form(next) && next.starts_with(ENVELOPE_START));
        let is_before_a_length = is_last || self.announces_length(count + blank_lines + 1)?;
        Ok((passed == length && (is_last || is_envelope)).then_some((count, is_before_a_length)))
    }

    fn read_line(&mut self) -> Result<Vec<u8>> {
        self.peek(1)?;
        Ok(std::mem::replace(&mut self.next_line, self.later_lines.pop_front().unwrap_or_default()))
    }

    /// The line that comes so many after the next.
    fn peek(&mut self, distance: usize) -> Result<&[u8]> {
        while self.later_lines.len() < distance {
            let mut line = Vec::new();
            self.lines.read_until(b'\n', &mut line)?;
            self.later_lines.push_back(line);
        }
        Ok(distance.checked_sub(1).map_or(&self.next_line, |place| &self.later_lines[place]))
    }

    fn judge(&mut self, line: &[u8]) -> Result<FromLine> {
        if self.is_envelope(line) || has_usual_form(line) {
            return Ok(FromLine::Envelope);
        }
        // "From : Ken" is itself a header.
        if mime::header_name(line).is_some() {
            return Ok(FromLine::Text);
        }
        let names = self.headers_at(0)?;
        let count = |wanted: &[&str]| wanted.iter().filter(|name| names.iter().any(|it| it == *name)).count();
        let may_be_mail = count(&["from"]) > 0 || count(&VISIBLE_HEADERS) > 1;
        Ok(match may_be_mail {
            _ if count(&DELIVERY_HEADERS) > 0 => FromLine::Envelope,
            true if is_one_word(line) => FromLine::Envelope,
            true => FromLine::Doubtful,
            false => FromLine::Text,
        })
    }

    /// Judges the last "From " within a line, and says where that is.
    fn judge_end(
        &mut self,
        line: &[u8],
        is_in_body: bool,
        own_headers: &OwnHeaders,
    ) -> Result<(FromLine, usize)> {
        const TEXT: (FromLine, usize) = (FromLine::Text, 0);
        let may_be_followed = mime::header_name(&self.next_line).is_some();
        let mut windows = line.windows(ENVELOPE_START.len());
        let start = may_be_followed.then(|| windows.rposition(|it| it == ENVELOPE_START)).flatten();
        let Some(start) = start else { return Ok(TEXT) };
        let (before, end) = line.split_at(start);
        let names = self.headers_at(0)?;
        // Among the headers, another message is given away by an envelope's form, its date or its login, or by a header that comes
        // twice. One that would get this one's fields need only have an author. Some servers leave an escaped envelope there.
        let is_past_headers = is_in_body || names.iter().any(|name| own_headers.rule_out(name));
        let is_sender = is_sender_alone(end) || is_login_alone(end);
        let ends_in_word = end.trim_ascii_end().last().is_some_and(u8::is_ascii_alphanumeric);
        let is_placed = is_past_headers || has_usual_form(end);
        let may_mix =
            !own_headers.names.is_empty() && names.iter().any(|name| name == "from") && !is_exclaimed(end);
        let is_among_own = !is_past_headers && before.is_empty()
            || !(is_placed || may_mix || ends_in_word && (is_sender || is_dated(end)));
        // "From : Ken" is itself a header.
        if is_among_own || mime::header_name(end).is_some() {
            return Ok(TEXT);
        }
        let count = |wanted: &[&str]| wanted.iter().filter(|name| names.iter().any(|it| it == *name)).count();
        let has_author = count(&["from", "message-id"]) > 0 || count(&VISIBLE_HEADERS) > 1;
        let (is_delivered, is_glued) = (count(&DELIVERY_HEADERS) > 0, !before.ends_with(b" "));
        // An envelope may be quoted, pasted after a colon, or the value of a header such as X-Mailbox-Line.
        let is_announced = before.iter().all(|byte| b">| \t".contains(byte))
            || before.ends_with(b": ")
            || (before.ends_with(b":") && mime::header_name(before).is_some_and(|it| it.contains('-')));
        let is_plain = match has_usual_form(end) {
            true => (is_glued && is_delivered) || (has_author && (is_glued || is_delivered)),
            false => is_glued && is_delivered && (is_dated(end) || is_sender_alone(end)),
        };
        Ok(match is_plain && is_placed && !is_announced {
            true => (FromLine::Envelope, start),
            false if has_author => (FromLine::Doubtful, start),
            false => TEXT,
        })
    }

    /// The names of the headers that begin so many lines ahead.
    fn headers_at(&mut self, start: usize) -> Result<Vec<String>> {
        let mut names = Vec::new();
        for distance in 0..MAX_HEADER_LINES {
            let line = self.peek(start + distance)?;
            match mime::header_name(line) {
                Some(name) => names.push(name),
                None if distance > 0 && (line.starts_with(b" ") || line.starts_with(b"\t")) => {}
                None => break,
            }
        }
        Ok(names)
    }

    fn is_envelope(&self, line: &[u8]) -> bool {
        let is_followed =
            mime::header_name(&self.next_line).is_some() || self.next_line.starts_with(b">From ");
        is_followed && (!self.has_dates || is_sender_alone(line) || is_dated(line))
    }
}

/// Whether a file that begins with an envelope has more than one message, or may have.
pub fn has_several_messages(
    lines: Box<dyn BufRead + Send>,
    doubtful_lines: Option<FromLines>,
) -> Result<bool> {
    let first = Mailbox::new(lines, None, doubtful_lines)?.next_message()?;
    Ok(first.is_some_and(|Message { is_last, joints, doubtful_line, spanned_line, .. }| {
        !is_last || !joints.is_empty() || doubtful_line.is_some() || spanned_line.is_some()
    }))
}

/// Whether another message plainly begins within a file that has no envelope at its start.
pub fn has_later_envelope(lines: Box<dyn BufRead + Send>) -> Result<bool> {
    let first = Mailbox::new(Box::new(b"From - Thu Jan  1 00:00:00 1970\n".chain(lines)), None, None)?
        .next_message()?;
    Ok(first.is_some_and(|first| !first.is_last || first.spanned_line.is_some()))
}

/// Whether the bytes name the boundary of which `end` is the closing line.
fn opens_parts(bytes: &[u8], end: &str) -> bool {
    let (text, end) = (String::from_utf8_lossy(bytes).to_ascii_lowercase(), end.to_ascii_lowercase());
    let values = text.split("boundary").skip(1);
    let values = values
        .filter_map(|it| it.trim_start_matches(['*', '0']).trim_start().strip_prefix('='))
        .map(str::trim_start);
    let mut boundaries = values.filter_map(|it| it.trim_start_matches('"').split(['"', ';', '\n']).next());
    boundaries.any(|boundary| format!("--{}--", boundary.trim()) == end)
}

/// The blank line before the next envelope isn't counted.
fn has_true_length(part: &mime::Part, body_length: usize) -> bool {
    announced_length(part).is_some_and(|length| matches!(body_length.checked_sub(length), Some(0 | 1)))
}

fn announced_length(part: &mime::Part) -> Option<usize> {
    part.headers().header_raw("Content-Length")?.trim().parse().ok()
}

fn is_one_word(line: &[u8]) -> bool {
    !line[ENVELOPE_START.len()..].trim_ascii().contains(&b' ') && !line.contains(&b':')
}

/// Whether one word in lower case follows "From ". A title that has that capital has one for the next word too.
fn is_login_alone(line: &[u8]) -> bool {
    is_one_word(line) && line.get(ENVELOPE_START.len()).is_some_and(u8::is_ascii_lowercase)
}

/// Whether a line ends as an exclamation, which neither a sender nor a date does.
fn is_exclaimed(line: &[u8]) -> bool {
    line.trim_ascii_end().iter().rfind(|&&byte| byte != b'.') == Some(&b'!')
}

fn excerpt(line: &[u8]) -> String {
    String::from_utf8_lossy(line.trim_ascii()).chars().take(80).collect()
}

fn is_sender_alone(line: &[u8]) -> bool {
    let rest = line[ENVELOPE_START.len()..].trim_ascii();
    !rest.contains(&b' ') && (rest.iter().any(|it| b"@-".contains(it)) || rest.len() <= 1)
}

/// Whether a line is a sender and then a date as C's `asctime` writes it, and so an envelope whatever follows.
fn has_usual_form(line: &[u8]) -> bool {
    let text = String::from_utf8_lossy(line);
    let words: Vec<&str> = text.split_whitespace().collect();
    let [_, _, weekday, month, day, time, _, ..] = words[..] else { return false };
    ["Mon", "Tue", "Wed", "Thu", "Fri", "Sat", "Sun"].contains(&weekday)
        && mail_date::month(month).is_some()
        && day.parse::<u8>().is_ok()
        && time.contains(':')
        && words.len() <= 8
}

/// Whether a line ends in a date with a time, as an envelope does and a sentence hardly ever.
fn is_dated(line: &[u8]) -> bool {
    let line = String::from_utf8_lossy(line);
    let words: Vec<&str> = line.split_whitespace().collect();
    let is_time = |word: &&str| word.contains(':') && word.starts_with(|it: char| it.is_ascii_digit());
    let is_year = |word: &&str| word.split(['-', '/']).any(|it| it.len() == 4 && it.parse::<u16>().is_ok());
    let last = &words[words.len().saturating_sub(8).max(2).min(words.len())..];
    last.iter().any(is_time)
        && (last.iter().any(is_year) || last.iter().any(|it| mail_date::month(it).is_some()))
}
