//! Splits an mbox into messages. Each begins with an *envelope*, a line such as
//! `From lay@enron.com Fri Dec  7 13:14:00 2001`.
//!
//! Not every program escapes a line of a body that begins with "From ". So such a line begins a message only if
//! it has the form of an envelope and a header follows it.

use std::io::{BufRead, Result};

use super::{mail_date, mime};

const ENVELOPE_START: &[u8] = b"From ";

pub struct Mailbox {
    lines: Box<dyn BufRead + Send>,
    /// The next line, which is empty at the end of the file.
    next_line: Vec<u8>,
    /// How many lines have begun with "From ".
    from_lines: u64,
    /// Whether the first envelope has a date. If it lacks one, the others may too.
    has_dates: bool,
}

/// Older versions began a message at every line that begins with "From ". Its number and its id still follow
/// from those lines, so that mail which they imported keeps its ids.
pub struct Message {
    pub number: u64,
    pub bytes: Vec<u8>,
    /// How many of the bytes go into the id.
    pub id_length: usize,
}

impl Mailbox {
    /// The first line is taken for an envelope.
    pub fn new(lines: Box<dyn BufRead + Send>) -> Result<Self> {
        let mut mailbox = Self { lines, next_line: Vec::new(), from_lines: 1, has_dates: true };
        mailbox.read_line()?;
        mailbox.has_dates = is_dated(&mailbox.read_line()?);
        Ok(mailbox)
    }

    pub fn next_message(&mut self) -> Result<Option<Message>> {
        if self.next_line.is_empty() {
            return Ok(None);
        }
        let number = self.from_lines;
        let mut bytes = Vec::new();
        let mut id_length = None;
        while !self.next_line.is_empty() {
            let line = self.read_line()?;
            if line.starts_with(ENVELOPE_START) {
                self.from_lines += 1;
                id_length.get_or_insert(bytes.len());
                if self.is_envelope(&line) {
                    break;
                }
            }
            let quotes = line.iter().take_while(|&&byte| byte == b'>').count();
            let is_escaped = quotes > 0 && line[quotes..].starts_with(ENVELOPE_START);
            bytes.extend(&line[usize::from(is_escaped)..]);
        }
        Ok(Some(Message { number, id_length: id_length.unwrap_or(bytes.len()), bytes }))
    }

    fn read_line(&mut self) -> Result<Vec<u8>> {
        let line = std::mem::take(&mut self.next_line);
        self.lines.read_until(b'\n', &mut self.next_line)?;
        Ok(line)
    }

    fn is_envelope(&self, line: &[u8]) -> bool {
        let rest = line[ENVELOPE_START.len()..].trim_ascii();
        let is_sender_alone =
            !rest.contains(&b' ') && (rest.iter().any(|it| b"@-".contains(it)) || rest.len() <= 1);
        let is_followed =
            mime::header_name(&self.next_line).is_some() || self.next_line.starts_with(b">From ");
        is_followed && (!self.has_dates || is_sender_alone || is_dated(line))
    }
}

/// An attached message may have an envelope too, so one that lies within the first message's parts doesn't count.
pub fn has_several_messages(lines: Box<dyn BufRead + Send>) -> Result<bool> {
    let mut mailbox = Mailbox::new(lines)?;
    let Some(first) = mailbox.next_message()?.filter(|_| !mailbox.next_line.is_empty()) else {
        return Ok(false);
    };
    let Some(end) = mime::Part::parse(&first.bytes).missing_end() else { return Ok(true) };
    while !mailbox.next_line.is_empty() {
        if mailbox.read_line()?.trim_ascii() == end.as_bytes() {
            return Ok(false);
        }
    }
    Ok(true)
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
