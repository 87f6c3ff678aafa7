//! Reduces HTML to its text, with words apart where a browser shows them apart. What the page holds beside that, in
//! comments and descriptions, follows at the end, so that it breaks up no phrase.

use std::cell::RefCell;
use std::collections::HashSet;

use html5ever::tendril::StrTendril;
use html5ever::tokenizer::states::RawKind;
use html5ever::tokenizer::{BufferQueue, Tag, TagKind, Token, TokenSink, TokenSinkResult, Tokenizer};
use tideline_model::{ADDITIONS, READING_GAP};

use super::charset::{self, Text};
use super::redlines::Redlines;

/// The elements that begin and end a line. Any other, known or not, may lie within a word.
const BLOCKS: &str = "address article aside blockquote body br caption center dd details dialog dir div dl dt \
    fieldset figcaption figure footer form h1 h2 h3 h4 h5 h6 header hgroup hr legend li listing main marquee menu \
    nav noframes ol optgroup option p plaintext pre section summary table textarea title tr ul xmp";
/// The elements that stand apart within a line.
const BOXES: &str =
    "audio button canvas embed iframe image img input object q rt select svg td text th video";
/// The attributes in which a `>` can only be the end of their tag.
const PLAIN_ATTRIBUTES: &str = "align bgcolor class color dir face height id lang size style target width";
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
    let mut page = read(&html.text, Page::default());
    let (mut asides, mut fields) = (page.descriptions, page.fields);
    let mut readings = page.redlines.readings(&page.text);
    let mut of_comments = Vec::new();
    for html in &page.comments {
        let comment = read(html, Page { hides_xml: true, ..Page::default() });
        of_comments.extend(comment.redlines.readings(&comment.text));
        fields.extend(comment.fields);
        asides.extend([comment.text].into_iter().chain(comment.descriptions).chain(comment.comments));
    }
    // A gap for each of many short comments would be many times their size.
    readings.extend((!of_comments.is_empty()).then(|| of_comments.join("\n")));
    let readings = Vec::from_iter(readings.iter().map(|it| READING_GAP.clone() + it.trim()));
    // Most of them only repeat the page, or each other.
    let mut known: HashSet<&str> =
        if asides.len() + fields.len() == 0 { HashSet::new() } else { words(&page.text).collect() };
    let mut is_new = |aside| words(aside).filter(|word| known.insert(*word)).count() > 0;
    let [asides, fields] =
        [&asides, &fields].map(|all| Vec::from_iter(all.iter().map(|it| it.trim()).filter(|&it| is_new(it))));
    page.text.extend(asides.into_iter().flat_map(|it| ["\n", it]));
    let additions = Vec::from_iter(fields.into_iter().chain(readings.iter().map(String::as_str)));
    if !additions.is_empty() {
        page.text.extend([ADDITIONS, &additions.join("\n")]);
    }
    Text { text: page.text, is_damaged: html.is_damaged || page.has_lost_text || page.is_in_code }
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty())
}

fn read(mut rest: &str, page: Page) -> Page {
    let input = BufferQueue::default();
    let mut tokenizer = Tokenizer::new(Sink(page.into()), Default::default());
    while !rest.is_empty() {
        let (chunk, later) = rest.split_at(rest.floor_char_boundary(CHUNK_BYTES));
        rest = later;
        let separators = chunk.bytes().filter(|byte| byte.is_ascii_whitespace() || b"/\"'".contains(byte));
        tokenizer.sink.0.borrow_mut().separators += separators.count();
        input.push_back(StrTendril::from(chunk));
        let _ = tokenizer.feed(&input);
        if tokenizer.sink.0.borrow().separators > MAX_SEPARATORS {
            tokenizer.sink.0.borrow_mut().has_lost_text = true;
            tokenizer = Tokenizer::new(Sink(tokenizer.sink.0.take().into()), Default::default());
        }
    }
    tokenizer.sink.0.borrow_mut().is_at_end = true;
    tokenizer.end();
    tokenizer.sink.0.take()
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
    /// Whether a comment or a tag that is not closed has swallowed some of it.
    has_lost_text: bool,
    /// The values of `alt` and `title`.
    descriptions: Vec<String>,
    /// What the fields of forms say.
    fields: Vec<String>,
    /// The HTML within comments.
    comments: Vec<String>,
    /// In those, an `xml` element holds Outlook's settings.
    hides_xml: bool,
    is_in_settings: bool,
    /// The last element that its style made a block, until it ends.
    styled_block: Option<html5ever::LocalName>,
    redlines: Redlines,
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
            Token::CharacterTokens(text) if !page.is_in_code && !page.is_in_settings => page.add_text(&text),
            Token::CommentToken(text) => {
                // A comment that is left open ends with the next one, or with the page.
                let html = within_condition(&text);
                page.has_lost_text |= html.is_none() && text.contains("<!--");
                page.has_lost_text |= page.is_at_end && !text.trim().is_empty();
                page.comments.push(html.unwrap_or(&text).to_owned());
            }
            // A tag that is open at the end is dropped with all that it holds.
            Token::ParseError(error) if page.is_at_end => page.has_lost_text |= error.contains("EOF"),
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
        self.redlines.add_tag(tag, self.text.len());
        if is_among("pre xmp plaintext textarea") {
            self.is_preformatted = is_start;
        }
        if name == "xml" {
            self.is_in_settings = self.hides_xml && is_start && !tag.self_closing;
        }
        let is_of_type = |kind: &str| {
            tag.attrs.iter().any(|it| &*it.name.local == "type" && it.value.eq_ignore_ascii_case(kind))
        };
        let shows_value =
            name == "input" && !["hidden", "checkbox", "radio", "image"].into_iter().any(is_of_type);
        for attribute in &tag.attrs {
            match &*attribute.name.local {
                "alt" | "title" => self.descriptions.push(attribute.value.to_string()),
                "label" | "placeholder" => self.fields.push(attribute.value.to_string()),
                "value" if shows_value => self.fields.push(attribute.value.to_string()),
                _ => {}
            }
        }
        self.has_lost_text |= has_open_quote(tag);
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

/// What a comment such as `<!--[if mso]>` holds for some programs. A condition alone, its end, and `<?xml ...>`, which
/// the tokenizer takes for a comment, hold nothing.
fn within_condition(comment: &str) -> Option<&str> {
    match comment.strip_prefix("[if ") {
        Some(rest) => Some(rest.split_once(']')?.1.trim_start_matches('>')),
        None => (["[endif]", "<![endif]"].contains(&comment) || comment.starts_with("?xml")).then_some(""),
    }
}

/// A value whose quote isn't closed runs on to the next one, over the text between. That one opens another value,
/// or it is in the text, whose next words are then taken for attributes.
fn has_open_quote(tag: &Tag) -> bool {
    let has_stray_words = tag.attrs.iter().any(|it| it.name.local.contains(['"', '\'', '<']));
    tag.attrs.iter().any(|it| {
        let is_address = ["href", "src"].contains(&&*it.name.local) && !it.value.starts_with("data:");
        let holds_no_markup = PLAIN_ATTRIBUTES.split(' ').any(|name| name == &*it.name.local);
        let has_words = it.value.split_once('>').is_some_and(|(_, rest)| rest.contains(char::is_whitespace));
        (is_address && (has_words || it.value.contains("</")))
            || (holds_no_markup && it.value.contains('>') && !it.value.contains("data:"))
            || (it.value.contains('>') && (has_stray_words || it.value.trim_end().ends_with('=')))
    })
}

fn is_styled_as_block(tag: &Tag) -> bool {
    let Some(style) = tag.attrs.iter().find(|it| &*it.name.local == "style") else { return false };
    let style = style.value.to_lowercase().replace(' ', "");
    let starts = [
        "display:block",
        "display:inline-block",
        "display:flex",
        "display:grid",
        "display:table",
        "display:list",
        "float:",
        "position:absolute",
    ];
    style.split(';').any(|rule| starts.iter().any(|start| rule.starts_with(start)))
}
