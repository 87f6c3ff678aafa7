//! Finds the addresses in a cell such as `Roe, Bob <bob@firm.com>; cy@acme.com (Cy Poe)`.
//!
//! Vendors join names and addresses in ways that the grammar of mail doesn't allow. So this looks for the
//! addresses themselves, and leaves aside what stands around them.

use super::{Spelling, keyword, lists, trimmed};
use crate::load_file::{LIST_SEPARATOR, split_list};

/// Added to an attribute's name, this names the one that keeps its cells with the people's names in them.
pub const AS_WRITTEN: &str = "_as_written";

/// The addresses in lower case, as mail gives them. An entry without one stays as it is.
pub fn in_cell(cell: &str, spelling: &Spelling) -> Vec<String> {
    // A cell that has passed through a web page has its brackets escaped.
    if cell.contains("&lt;") {
        return in_cell(&cell.replace("&lt;", "<").replace("&gt;", ">"), spelling);
    }
    let separator = spelling.list_separator.unwrap_or(LIST_SEPARATOR);
    // An entry without an address is a keyword like any other, and may have quotes for its separator.
    let unquoted = |entry: &str| match entry.contains('@') {
        true => vec![entry.to_owned()],
        false => split_list(entry, separator),
    };
    let listed = || entries(cell, separator).flat_map(unquoted).collect();
    in_entries(lists::bracketed(cell, spelling).unwrap_or_else(listed).iter().map(String::as_str), spelling)
}

pub fn in_entries<'a>(entries: impl IntoIterator<Item = &'a str>, spelling: &Spelling) -> Vec<String> {
    let in_entry = |entry| match in_entry(entry) {
        found if found.is_empty() || (spelling.may_have_other_things && !is_people(entry)) => {
            vec![keyword(entry)]
        }
        found => found,
    };
    entries.into_iter().map(trimmed).filter(|entry| !entry.is_empty()).flat_map(in_entry).collect()
}

pub fn in_entry(entry: &str) -> Vec<String> {
    let mut found = Vec::new();
    let mut pieces = entry.split('<').peekable();
    while let Some(piece) = pieces.next() {
        // A name is often an address itself, as in `'bob@old.com' <bob@firm.com>`.
        let is_name = |span: &str| piece.trim_end_matches(['"', '\'', ')', ' ']).ends_with(span);
        let mut last = None;
        found.extend(spans(piece).inspect(|&span| last = Some(span)).map(str::to_lowercase));
        if last.is_some_and(is_name) && pieces.peek().is_some_and(|next| spans(next).next().is_some()) {
            found.pop();
        }
    }
    found
}

/// Whether the text has an address, and words beside it that [`in_cell`] leaves out.
pub fn has_names(text: &str) -> bool {
    let letters = |text: &str| text.chars().filter(|it| it.is_alphanumeric()).count();
    let has_names = |entry: &str| {
        let kept: usize =
            in_entries([entry], &Spelling::default()).iter().map(|address| letters(address)).sum();
        kept < letters(entry)
    };
    text.contains('@') && entries(text, LIST_SEPARATOR).any(has_names)
}

/// Whether the text has people in a form that no folder, file's name or sentence has.
pub fn is_address_list(text: &str) -> bool {
    text.contains('@') && entries(text, LIST_SEPARATOR).filter(|it| it.contains('@')).all(is_people)
}

/// Whether each address stands alone, or ends its part of the entry as in `Bob <bob@firm.com>`.
fn is_people(entry: &str) -> bool {
    let is_address = |text: &str| {
        let text = text.trim_matches(['\'', '"']);
        spans(text).next() == Some(text)
            && !text.contains('/')
            && text.rsplit('@').next().is_some_and(is_host)
    };
    let is_person = |part: &str| {
        let enclosed = part.strip_suffix(['>', ']', ')']).and_then(|it| it.rsplit_once(['<', '[', '(']));
        let Some((before, inside)) = enclosed else { return is_address(part) };
        let may_be_path = part.ends_with(')') && part.contains(['/', '\\']);
        !may_be_path && (is_address(before.trim()) || inside.rsplit(':').next().is_some_and(is_address))
    };
    let mut is_enclosed = false;
    let ends_part = move |character| {
        is_enclosed = character == '(' || (is_enclosed && character != ')');
        character == ',' && !is_enclosed
    };
    let mut parts = entry.trim_end_matches([',', ' ']).split(ends_part).map(str::trim);
    // A part without an address is the beginning of a name, as in `Roe, Bob <bob@firm.com>`.
    let mut follows_name = false;
    let all_fit = parts.all(|part| {
        let fits = !part.contains('@') || (is_person(part) && !(follows_name && is_address(part)));
        follows_name = !part.contains('@');
        fits
    });
    all_fit && !follows_name
}

/// Splits at the separator and at line breaks, but not within quotes.
fn entries(cell: &str, separator: char) -> impl Iterator<Item = &str> {
    let has_pairs = cell.matches('"').count().is_multiple_of(2);
    let mut is_quoted = false;
    let ends_entry = move |character| {
        is_quoted ^= has_pairs && character == '"';
        !is_quoted && (character == separator || character == '\n')
    };
    cell.split(ends_entry)
}

/// Each stretch of the form `local@host.domain`.
fn spans(entry: &str) -> impl Iterator<Item = &str> {
    let is_outside = |it: char| {
        !(it.is_alphanumeric()
            || matches!(
                it,
                '@' | '.' | '_' | '-' | '+' | '\'' | '=' | '/' | '%' | '&' | '#' | '!' | '$' | '*' | '~'
            ))
    };
    let searched = if entry.contains('@') { entry } else { "" };
    let words = searched.split(is_outside).map(|word| word.trim_matches(['\'', '.']));
    words.filter(|word| {
        word.rsplit_once('@').is_some_and(|(local, domain)| !local.is_empty() && domain.contains('.'))
    })
}

fn is_host(domain: &str) -> bool {
    domain.contains('.') && domain.chars().all(|it| it.is_alphanumeric() || ".-_".contains(it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_found_however_the_names_are_joined_to_them() {
        for cell in [
            "bob@firm.com;cy.o'neil@acme.com",
            "Bob@Firm.com, CY.O'NEIL@ACME.COM",
            "Bob Roe <bob@firm.com>; Cy <cy.o'neil@acme.com>;",
            "Roe, Bob <bob@firm.com>, O'Neil, Cy <cy.o'neil@acme.com>",
            "\"Roe; Bob\" <bob@firm.com>\n'cy.o'neil@acme.com'",
            "Bob Roe [mailto:bob@firm.com]; Cy [SMTP:cy.o'neil@acme.com]",
            "bob@firm.com (Bob Roe); Cy (cy.o'neil@acme.com)",
            "'bob@old.com' <bob@firm.com>; \"cy.o'neil@acme.com\" <cy.o'neil@acme.com>",
            "bob@firm.com <bob@firm.com>, <cy.o'neil@acme.com>",
            "Bob &lt;bob@firm.com&gt;; cy.o'neil@acme.com",
            "<bob@firm.com> <cy.o'neil@acme.com>",
            "['Bob <bob@firm.com>', \"cy.o'neil@acme.com\"]",
        ] {
            assert_eq!(in_cell(cell, &Spelling::default()), ["bob@firm.com", "cy.o'neil@acme.com"], "{cell}");
        }
    }

    #[test]
    fn an_entry_without_an_address_stays() {
        let cell = "Roe, Bob; Cy Poe/HOU/ECT@ECT; Di </O=ACME/CN=DI>";
        assert_eq!(in_cell(cell, &Spelling::default()).join("; "), cell);
        assert_eq!(in_cell("p@x.com;\"a;*\"", &Spelling::default()), ["p@x.com", "a;*"]);
        assert!(!has_names(cell) && !has_names("a@x.com, B@x.com") && has_names("Bob <b@x.com>"));
    }

    #[test]
    fn a_mention_of_an_address_is_no_list() {
        assert!(
            [
                "a@x.com",
                "Bob <b@x.com>;",
                "b@x.com (Bob)",
                "Bob [b@x.com]",
                "'b@x.com'",
                "a@x.com, Roe, Bob [mailto:b@x.com]"
            ]
            .into_iter()
            .all(is_address_list)
        );
        assert!(
            !["Mail from Bob <b@x.com>.msg", "Write to b@x.com", "Bob", "Top/Legal (b@x.com)", "Top/b@x.com"]
                .into_iter()
                .any(is_address_list)
        );
    }
}
