//! Reduces HTML to its text, with words apart where a browser shows them apart.

use std::cell::RefCell;

use html5ever::tendril::StrTendril;
use html5ever::tokenizer::states::RawKind;
use html5ever::tokenizer::{BufferQueue, Tag, TagKind, Token, TokenSink, TokenSinkResult, Tokenizer};

use super::charset::{self, Text};

/// The elements that begin and end a line. Any other, known or not, may lie within a word.
const BLOCKS: &str = "address article aside blockquote body br caption center dd details dialog dir div dl dt \
    fieldset figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup hr legend li listing main marquee menu \
    nav noframes ol optgroup option p plaintext pre section summary table textarea title tr ul xmp";
/// The elements that stand apart within a line.
const BOXES: &str =
    "audio button canvas embed iframe image img input object q rt select svg td text th video";
/// A `meta` element that names the charset is looked for within this many bytes.
const HEAD_BYTES: usize = 4096;
/// The tokenizer compares each attribute of a tag with all before it. So a tag with more blanks and signs that
/// can part attributes is broken off, and its rest is read as text.
const MAX_SEPARATORS: usize = 20_000;
const CHUNK_BYTES: usize = 4096;

pub fn text_of(bytes: &[u8], label: Option<&str>) -> Text {
    let label = label.filter(|label| !label.to_lowercase().ends_with("ascii"));
    let own_label = own_charset(bytes);
    let html = charset::decode(bytes, label.or(own_label.as_deref()));
    let input = BufferQueue::default();
    let mut tokenizer = Tokenizer::new(Sink::default(), Default::default());
    let (mut rest, mut is_broken_off) = (html.text.as_str(), false);
    while !rest.is_empty() {
        let (chunk, later) = rest.split_at(rest.floor_char_boundary(CHUNK_BYTES));
        rest = later;
        let separators = chunk.bytes().filter(|byte| byte.is_ascii_whitespace() || b"/\"'".contains(byte));
        tokenizer.sink.0.borrow_mut().separators += separators.count();
        input.push_back(StrTendril::from(chunk));
        let _ = tokenizer.feed(&input);
        if tokenizer.sink.0.borrow().separators > MAX_SEPARATORS {
            is_broken_off = true;
            tokenizer = Tokenizer::new(Sink(tokenizer.sink.0.take().into()), Default::default());
        }
    }
    tokenizer.sink.0.borrow_mut().is_at_end = true;
    tokenizer.end();
    let page = tokenizer.sink.0.take();
    Text {
        text: page.text,
        is_damaged: html.is_damaged || is_broken_off || page.has_open_comment || page.is_in_code,
    }
}

fn own_charset(bytes: &[u8]) -> Option<String> {
    let head = String::from_utf8_lossy(&bytes[..bytes.len().min(HEAD_BYTES)]).to_lowercase();
    let mut elements = head.split("<meta").skip(1).filter_map(|rest| rest.split('>').next());
    let value = elements.find_map(|element| element.split_once("charset"))?.1;
    let value = value.trim_start_matches(['=', '"', '\'', ' ']);
    // Bytes in which the element can be read as ASCII are not UTF-16, whatever it says.
    value
        .split(['"', '\'', ' ', ';', '/'])
        .next()
        .filter(|it| !["utf-16", "unicode"].contains(it))
        .map(str::to_owned)
}

#[derive(Default)]
struct Sink(RefCell<Page>);

#[derive(Default)]
struct Page {
    text: String,
    /// Whether a script or a style sheet is open. If one is never closed, it hides the rest.
    is_in_code: bool,
    is_preformatted: bool,
    is_at_end: bool,
    /// How many blanks, slashes and quotes have been fed since the last token.
    separators: usize,
    has_open_comment: bool,
    /// The last element that its style made a block, until it ends.
    styled_block: Option<html5ever::LocalName>,
}

impl TokenSink for Sink {
    type Handle = ();

    fn process_token(&self, token: Token, _line: u64) -> TokenSinkResult<()> {
        let mut page = self.0.borrow_mut();
        if !matches!(token, Token::ParseError(_)) {
            page.separators = 0;
        }
        match token {
            Token::TagToken(tag) => return page.add_tag(&tag),
            Token::CharacterTokens(text) if !page.is_in_code => page.add_text(&text),
            Token::CommentToken(text) if page.is_at_end => page.has_open_comment = !text.trim().is_empty(),
            _ => {}
        }
        TokenSinkResult::Continue
    }
}

impl Page {
    fn add_text(&mut self, text: &str) {
        for character in text.chars() {
            match character {
                _ if self.is_preformatted || !character.is_ascii_whitespace() => self.text.push(character),
                _ => self.end_word(),
            }
        }
    }

    fn add_tag(&mut self, tag: &Tag) -> TokenSinkResult<()> {
        let (name, is_start) = (&*tag.name, tag.kind == TagKind::StartTag);
        let is_among = |names: &str| names.split(' ').any(|it| it == name);
        if is_among(BLOCKS) {
            self.end_line(["br", "p"].contains(&name));
        } else if is_among(BOXES)
            || self.styled_block.take_if(|open| !is_start && *open == tag.name).is_some()
        {
            self.end_word();
        } else if is_styled_as_block(tag) {
            self.styled_block = Some(tag.name.clone());
            self.end_word();
        }
        if is_among("pre xmp plaintext textarea") {
            self.is_preformatted = is_start;
        }
        self.is_in_code = is_start && !tag.self_closing && ["script", "style"].contains(&name);
        match name {
            "script" if self.is_in_code => TokenSinkResult::RawData(RawKind::ScriptData),
            "style" if self.is_in_code => TokenSinkResult::RawData(RawKind::Rawtext),
            "xmp" if is_start => TokenSinkResult::RawData(RawKind::Rawtext),
            "textarea" if is_start => TokenSinkResult::RawData(RawKind::Rcdata),
            "plaintext" if is_start => TokenSinkResult::Plaintext,
            _ => TokenSinkResult::Continue,
        }
    }

    fn end_word(&mut self) {
        if !self.text.is_empty() && !self.text.ends_with([' ', '\n']) {
            self.text.push(' ');
        }
    }

    fn end_line(&mut self, may_leave_blank_line: bool) {
        self.text.truncate(self.text.trim_end_matches(' ').len());
        if !self.text.is_empty() && !self.text.ends_with(if may_leave_blank_line { "\n\n" } else { "\n" }) {
            self.text.push('\n');
        }
    }
}

fn is_styled_as_block(tag: &Tag) -> bool {
    let Some(style) = tag.attrs.iter().find(|it| &*it.name.local == "style") else { return false };
    let style = style.value.to_lowercase().replace(' ', "");
    let starts = [
        "display:block",
        "display:flex",
        "display:grid",
        "display:table",
        "display:list",
        "float:",
        "position:absolute",
    ];
    style.split(';').any(|rule| starts.iter().any(|start| rule.starts_with(start)))
}
