//! The token rule for all of Unicode 16.0. It never consults the standard library's character
//! tables, which move with the toolchain.
//!
//! 1. Invisible characters are dropped, except the zero-width space, which separates.
//! 2. The rest is cut into clusters: a character and the marks that follow it. An ASCII separator takes none.
//! 3. A cluster that starts with anything but a letter or a number separates tokens.
//! 4. Every other cluster is case folded and brought to NFKC.
//! 5. In scripts that don't put spaces between words each cluster is a token, and a phrase finds a
//!    word. So is a number that is no digit, such as a footnote's `²`. Other clusters join up.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::OnceLock;

use caseless::Caseless;
use unicode_normalization::UnicodeNormalization;
use unicode_properties::{GeneralCategory, UnicodeGeneralCategory};
use unicode_script::{Script, UnicodeScript};

use super::{accents, foldings, glyphs};

type Visit<'a> = dyn FnMut(&str, Range<usize>) + 'a;

#[derive(Clone, Copy, PartialEq)]
enum Class {
    Joining,
    Alone,
    Mark,
    Invisible,
    Separator,
}

/// The properties of one character that the token rule depends on.
#[derive(Clone, Copy)]
struct CharacterInfo {
    class: Class,
    /// Whether it attaches to the character before it, because it is a combining mark or normalizes
    /// to one.
    is_attached: bool,
    /// Whether it is the vowel or the final consonant of a Hangul syllable.
    ends_syllable: bool,
    /// Its folded form when it stands alone, if that form is a single character.
    folded: Option<char>,
    by_second_rule: Folding,
    by_third_rule: Folding,
    /// What the third rule reads it as before tokens are cut, unless that is itself.
    respelling: Option<&'static str>,
}

/// What a later rule does to one character of a token.
#[derive(Clone, Copy)]
struct Folding {
    /// Whether the rule may change a token that has it.
    may_fold: bool,
    /// What it becomes wherever it stands, if that is one character.
    letter: Option<char>,
}

impl CharacterInfo {
    /// Looks a character up. The Unicode tables need binary searches, so the results are cached for
    /// a page of 128 characters at a time.
    fn of(c: char) -> &'static Self {
        const PAGE: u32 = 128;
        static PAGES: [OnceLock<Box<[CharacterInfo]>>; 0x11_0000 / PAGE as usize] =
            [const { OnceLock::new() }; _];
        let page = u32::from(c) / PAGE;
        let place = u32::from(c) % PAGE;
        // Surrogates are not characters and are skipped. That shifts no index, because a page has
        // either none or only surrogates.
        let characters = (page * PAGE..(page + 1) * PAGE).filter_map(char::from_u32);
        &PAGES[page as usize].get_or_init(|| characters.map(Self::work_out).collect())[place as usize]
    }

    fn work_out(c: char) -> Self {
        let first = c.nfkd().next().unwrap_or(c);
        let alone = c.to_string();
        let mut folded = fold(&alone);
        Self {
            class: classify(c),
            is_attached: classify(first) == Class::Mark,
            ends_syllable: matches!(first, '\u{1161}'..='\u{11ff}'),
            folded: folded.next().filter(|_| folded.next().is_none()),
            by_second_rule: Folding { may_fold: accents::may_fold(c), letter: accents::fold_letter(c) },
            by_third_rule: Folding { may_fold: foldings::may_fold(c), letter: foldings::fold_letter(c) },
            respelling: match classify(c) {
                Class::Invisible => Some(""),
                _ => glyphs::read_as(c).map(|text| &*text.leak()),
            },
        }
    }
}

/// Visits the tokens in `text[bytes]`. The characters in `kept` count as letters.
pub fn split(text: &str, bytes: Range<usize>, kept: &[char], visit: &mut Visit) {
    let place = |offset, c: char| bytes.start + offset..bytes.start + offset + c.len_utf8();
    split_characters(text[bytes.clone()].char_indices().map(|(offset, c)| (place(offset, c), c)), kept, visit)
}

/// Like [`split`], for characters that each come with their place in a text.
pub fn split_characters(
    characters: impl Iterator<Item = (Range<usize>, char)>,
    kept: &[char],
    visit: &mut Visit,
) {
    let mut token = Token { text: String::new(), bytes: 0..0, is_alone: false, kept, visit };
    let mut cluster = String::new();
    let mut cluster_bytes = 0..0;
    for (Range { start, end }, c) in characters {
        if class(c, kept) == Class::Invisible {
            continue;
        }
        let is_closed = matches!(*cluster.as_bytes(), [byte] if class(byte.into(), kept) == Class::Separator);
        if cluster.is_empty() || is_closed || !continues_cluster(&cluster, c) {
            token.add_cluster(&cluster, cluster_bytes.clone());
            cluster.clear();
            cluster_bytes.start = start;
        }
        cluster.push(c);
        cluster_bytes.end = end;
    }
    token.add_cluster(&cluster, cluster_bytes);
    token.finish();
}

/// Builds tokens from clusters, and passes each finished one to `visit`.
struct Token<'a, 'v> {
    text: String,
    bytes: Range<usize>,
    is_alone: bool,
    kept: &'a [char],
    visit: &'a mut Visit<'v>,
}

impl Token<'_, '_> {
    fn add_cluster(&mut self, cluster: &str, bytes: Range<usize>) {
        let Some(first) = cluster.chars().next() else { return };
        // The class is taken before normalization. Otherwise `™` would turn into letters, and
        // `Acme™` would become `acmetm`.
        let class = class(first, self.kept);
        if class != Class::Joining {
            self.finish();
        }
        match (class, CharacterInfo::of(first).folded) {
            (Class::Mark | Class::Invisible | Class::Separator, _) => {}
            (_, Some(folded)) if cluster.len() == first.len_utf8() => self.add(folded, &bytes),
            _ => fold(cluster).for_each(|c| self.add(c, &bytes)),
        }
        if class == Class::Alone {
            self.finish();
        }
    }

    fn add(&mut self, c: char, bytes: &Range<usize>) {
        match class(c, self.kept) {
            Class::Invisible => return,
            Class::Mark if self.text.is_empty() => return,
            Class::Mark => {}
            Class::Separator => return self.finish(),
            class @ (Class::Joining | Class::Alone) => {
                if self.is_alone || class == Class::Alone {
                    self.finish();
                }
                self.is_alone = class == Class::Alone;
            }
        }
        if self.text.is_empty() {
            self.bytes.start = bytes.start;
        }
        self.text.push(c);
        self.bytes.end = bytes.end;
    }

    fn finish(&mut self) {
        if !self.text.is_empty() {
            (self.visit)(&self.text, self.bytes.clone());
            self.text.clear();
        }
    }
}

/// Folds case and normalizes. This is the Unicode standard's compatibility caseless form
/// (definition D146), followed by recomposition.
pub fn fold(cluster: &str) -> impl Iterator<Item = char> {
    cluster.nfd().default_case_fold().nfkd().default_case_fold().nfkc()
}

/// Whether no token can span the place before `c`, because `c` always begins a cluster that joins
/// no other.
pub fn ends_any_token(c: char) -> bool {
    let &CharacterInfo { class, is_attached, ends_syllable, respelling, .. } = CharacterInfo::of(c);
    matches!(class, Class::Separator | Class::Alone) && !is_attached && !ends_syllable && respelling.is_none()
}

/// Whether `c` prolongs a run of combining marks, or is dropped from one.
pub fn continues_marks(c: char) -> bool {
    let &CharacterInfo { is_attached, respelling, .. } = CharacterInfo::of(c);
    let are_marks = |text: &str| text.chars().all(|c| CharacterInfo::of(c).is_attached);
    is_attached || respelling.is_some_and(are_marks) || c == accents::TATWEEL
}

/// What the third rule reads `c` as, unless that is `c` itself.
pub fn respelling_of(c: char) -> Option<&'static str> {
    CharacterInfo::of(c).respelling
}

pub fn fold_by_second_rule(token: &str) -> Cow<'_, str> {
    fold_token(token, |c| CharacterInfo::of(c).by_second_rule, |token| accents::fold(token).collect())
}

pub fn fold_by_third_rule(token: &str) -> Cow<'_, str> {
    fold_token(token, |c| CharacterInfo::of(c).by_third_rule, foldings::fold)
}

/// Gives what `slowly` would. Most tokens need no change, or only one letter for another.
fn fold_token(token: &str, folding: impl Fn(char) -> Folding, slowly: fn(&str) -> String) -> Cow<'_, str> {
    if !token.chars().any(|c| folding(c).may_fold) {
        return token.into();
    }
    let mut folded = String::with_capacity(token.len());
    for c in token.chars() {
        let Some(letter) = folding(c).letter else { return slowly(token).into() };
        folded.push(letter);
    }
    folded.into()
}

fn continues_cluster(cluster: &str, c: char) -> bool {
    let &CharacterInfo { is_attached, ends_syllable, .. } = CharacterInfo::of(c);
    is_attached || ends_syllable && cluster.starts_with(|base: char| base.script() == Script::Hangul)
}

fn class(c: char, kept: &[char]) -> Class {
    if kept.contains(&c) { Class::Joining } else { CharacterInfo::of(c).class }
}

fn classify(c: char) -> Class {
    use GeneralCategory::*;
    match c.general_category() {
        Format if c == '\u{200b}' => Class::Separator,
        Format => Class::Invisible,
        _ if is_invisible_letter_or_mark(c) => Class::Invisible,
        NonspacingMark | SpacingMark | EnclosingMark => Class::Mark,
        DecimalNumber => Class::Joining,
        OtherNumber => Class::Alone,
        UppercaseLetter | LowercaseLetter | TitlecaseLetter => Class::Joining,
        ModifierLetter | OtherLetter | LetterNumber if is_unspaced(c) => Class::Alone,
        ModifierLetter | OtherLetter | LetterNumber => Class::Joining,
        _ => Class::Separator,
    }
}

/// Whether `c` is classed as a letter or a mark but shows nothing: the grapheme joiner, variation
/// selectors, Hangul fillers and Khmer's inherent vowels.
fn is_invisible_letter_or_mark(c: char) -> bool {
    matches!(
        u32::from(c),
        0x34f | 0x115f | 0x1160 | 0x17b4 | 0x17b5 | 0x180b..=0x180f | 0x3164 | 0xfe00..=0xfe0f | 0xffa0 | 0xe0100..=0xe01ef
    )
}

/// Whether each character of this script is a token of its own. Korean does use spaces, but it
/// attaches particles to its words, which would hide those words from a search.
fn is_unspaced(c: char) -> bool {
    use Script::*;
    let is_long_vowel_sign = matches!(c, 'ー' | 'ｰ');
    is_long_vowel_sign
        || matches!(c.script(), Han | Hiragana | Katakana | Bopomofo | Hangul | Thai | Lao | Khmer | Myanmar)
}
