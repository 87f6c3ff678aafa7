//! Finds the search terms in the lines of a list that was written in a letter or a spreadsheet.
//!
//! In dtSearch's syntax adjacent words are a phrase, so a list's number or a second column would silently become
//! part of its term, which then finds nothing. What can only be the list's layout is taken off. What may be either
//! is refused.

use std::sync::LazyLock;

use regex_lite::Regex;
use tideline_model::{Error, Match, Result, Syntax, looks_like_expression};

/// A number or a letter that counts the items of a list.
const COUNTER: &str = r"(?:\d{1,4}(?:\.\d{1,3})*[a-z]?|[a-z]|[ivx]{2,6})";
/// The bullets of word processors. Those in the private area are from the fonts Symbol and Wingdings.
const BULLET: &str = r"[•◦▪▫■□●○‣⁃∙·➢➤►▸→✓✔❖◆♦\x{f020}-\x{f0ff}]";
const BLANK: &str = r"[\s\x{a0}\x{2000}-\x{200a}\x{202f}\x{3000}]";

/// How far a list's numbers may leap where items were struck.
const MAX_LEAP: u32 = 20;

/// What can begin a line only as a list's number or bullet.
static LABEL: LazyLock<Regex> = LazyLock::new(|| {
    let spaced = format!(
        r"\d{{1,3}}(?:\.\d{{1,3}})*\.|\d{{1,3}} ?[-–—:]|[(\[]?{COUNTER}[)\]]|#\d{{1,3}}[.:]?|[-–—+>]"
    );
    let in_column = format!(r"(?:{COUNTER}\.?|§) *\t");
    pattern(&format!(r"^(?:(?:{spaced})(?:{BLANK}+|$)|(?:{in_column}|{BULLET}){BLANK}*)"))
});
/// A row's number in the first column of a CSV file.
static FIRST_CELL: LazyLock<Regex> =
    LazyLock::new(|| pattern(r#"^(?:"\d{1,4}\.?"|\d{1,4}\.?)[,;] *([^\d ].*)$"#));
/// What may be a list's number, or as well the beginning of a term such as `10 Downing Street` or `J. Smith`.
static DOUBTFUL_LABEL: LazyLock<Regex> = LazyLock::new(|| {
    pattern(&format!(
        r"^(?:(?:(?:no|term|item|request|search)\.? ?)?((?:\d+\.)*\d{{1,3}})(?:\.?{BLANK}|\.\D)|([a-z]|[ivx]+)\.{BLANK}|(o){BLANK})"
    ))
});
static OPERATOR_FIRST: LazyLock<Regex> = LazyLock::new(|| pattern(r"^(?:and|or|not|w/\d+|pre/\d+)\s"));
static HEADING: LazyLock<Regex> = LazyLock::new(|| {
    pattern(r"^(?:(?:proposed|agreed) )?(?:(?:search )?(?:terms?|key ?words?)|search strings?)(?: list)?$")
});

fn pattern(source: &str) -> Regex {
    Regex::new(&format!("(?i){source}")).expect("the pattern is well formed")
}

pub fn terms_in(lines: &[impl AsRef<str>], syntax: Syntax) -> Vec<Result<String>> {
    let terms = without_layout(lines);
    // A node reads the terms that the command line has found as a list again, which must change none.
    let found: Vec<&str> = terms.iter().map(|term| term.as_deref().unwrap_or_default()).collect();
    let again = without_layout(&found);
    let term = |at: usize| match terms[at].clone()? {
        term if again[at].as_ref().is_ok_and(|again| *again != term) => Err(
            "it has a second number or bullet, which may be a part of the term. Take it off, or put the words in quotes",
        ),
        term if may_be_a_quoted_cell(lines[at].as_ref(), &term, syntax) => {
            Err("its quotes may be a phrase's, or those that a spreadsheet puts around a cell with a comma. \
            Take them off, or put the phrase in parentheses")
        }
        term => Ok(term),
    };
    (0..lines.len()).map(|at| term(at).map_err(Error::invalid)).collect()
}

/// Whether a spreadsheet may have added the term's quotes, and it means something else without them. Doubled quotes
/// in its line show that they are the term's own.
fn may_be_a_quoted_cell(line: &str, term: &str, syntax: Syntax) -> bool {
    let Some(inside) = between_quotes(term) else { return false };
    let is_other = || match Match::parse_as(inside, syntax) {
        Ok(bare) => Match::parse_as(term, syntax) != Ok(bare),
        // Other tools have operators such as `w/s` and `and/or`.
        Err(_) if inside.contains('/') => true,
        // dtSearch's operators may be in any case.
        Err(_) if syntax == Syntax::DtSearch => looks_like_expression(&inside.to_uppercase()),
        Err(_) => looks_like_expression(inside),
    };
    inside.contains([',', ';']) && !inside.contains('"') && !line.contains("\"\"") && is_other()
}

fn between_quotes(text: &str) -> Option<&str> {
    text.strip_prefix('"')?.strip_suffix('"')
}

fn without_layout(lines: &[impl AsRef<str>]) -> Vec<Result<String, &'static str>> {
    let lines: Vec<String> = lines.iter().map(|line| cell(line.as_ref())).collect();
    let unlabelled: Vec<Option<&str>> = lines.iter().map(|line| without_label(line)).collect();
    let labels = unlabelled.iter().flatten().count();
    let is_labelled = 2 * labels >= lines.len();
    let is_counted = counted(&lines);
    let is_count = counts(&lines, &unlabelled);
    let term = |at: usize| match unlabelled[at] {
        _ if lines[at].strip_prefix('*').is_some_and(|rest| rest.starts_with(char::is_whitespace)) => {
            Err("its `*` may be a bullet, or stand for any word. Take it off, or put the words in quotes")
        }
        Some("") => Err("it has a number or a bullet, but no term; take the line out"),
        Some(_) if is_labelled && !is_count[at] => {
            Err("its number doesn't count on from 1, so it may be a part of \
            the term, as an area code is. Take it off, or put the words in quotes")
        }
        Some(rest) if is_labelled => checked(cell(rest)),
        Some(_) => {
            Err("it begins with a number or a bullet, unlike most lines. Take that off, or put it in quotes")
        }
        None if is_labelled => {
            Err("it lacks the number or bullet that other lines have. If it is a heading, take it \
            out; if it continues a term, put that on one line; and if it is a term, give it a number")
        }
        None if is_counted[at] => {
            Err("it seems to begin with its number in the list. Take that off, or put the words in quotes")
        }
        None if at == 0 && lines.len() > 1 && HEADING.is_match(&lines[at]) => {
            Err("it seems to be a heading. Take it out, or put it in quotes to search for it")
        }
        None => checked(lines[at].clone()),
    };
    (0..lines.len()).map(term).collect()
}

/// Takes off the empty cells around a line, and the quotes that a spreadsheet puts around a cell with quotes in it.
fn cell(line: &str) -> String {
    let line = line.trim_matches(|c: char| c.is_whitespace() || c == ',' || c == ';');
    match between_quotes(line) {
        Some(inside) if inside.contains("\"\"") && !inside.replace("\"\"", "").contains('"') => {
            inside.replace("\"\"", "\"")
        }
        _ => line.to_owned(),
    }
}

fn without_label(line: &str) -> Option<&str> {
    match LABEL.find(line) {
        // In `(a) OR (b)` the parentheses are the term's own.
        Some(label) if line.starts_with('(') && OPERATOR_FIRST.is_match(&line[label.end()..]) => None,
        Some(label) => Some(&line[label.end()..]),
        None => Some(FIRST_CELL.captures(line)?.get(1)?.as_str()),
    }
}

/// For each line, whether its label can only be the list's own. A number must belong to a count that begins at 1, unless
/// a word follows it and it has a full stop, or a neighbour has the next number.
fn counts(lines: &[String], unlabelled: &[Option<&str>]) -> Vec<bool> {
    let label = |at: usize| Some(&lines.get(at)?[..lines[at].len() - unlabelled[at]?.len()]);
    let number = |at| label(at)?.split(|c: char| !c.is_ascii_digit()).find_map(|it| it.parse::<u32>().ok());
    let mut highest = 0;
    let is_count = |at: usize| {
        let Some(own) = number(at) else { return true };
        let is_in_run =
            number(at + 1) == Some(own + 1) || (at > 0 && number(at - 1).is_some_and(|it| it + 1 == own));
        let has_stop = label(at).is_some_and(|label| label.trim_end().ends_with('.'));
        let is_before_word = unlabelled[at].is_some_and(|rest| !rest.starts_with(char::is_numeric));
        let is_count = own <= if highest == 0 { 1 } else { highest + MAX_LEAP }
            || (is_before_word && (has_stop || is_in_run));
        highest = if is_count { highest.max(own) } else { highest };
        is_count
    };
    (0..lines.len()).map(is_count).collect()
}

/// For each line, whether it seems to begin with a list's counter. That is so if it counts on from
/// its neighbour, or if all lines have rising numbers, as they do after some items were struck.
fn counted(lines: &[String]) -> Vec<bool> {
    let label = |line: &String| {
        let found = DOUBTFUL_LABEL.captures(line)?;
        let is_term = OPERATOR_FIRST.is_match(line[found.get(0)?.end()..].trim_start());
        Some(found.iter().skip(1).flatten().next()?.as_str().to_ascii_lowercase()).filter(|_| !is_term)
    };
    let labels: Vec<Option<String>> = lines.iter().map(label).collect();
    let numbers: Option<Vec<u32>> = labels.iter().map(|label| number_in(label.as_ref()?)).collect();
    let all_rise = lines.len() > 2 && numbers.is_some_and(|numbers| numbers.is_sorted_by(|a, b| a < b));
    let counts_on = |at: usize| matches!(labels.get(at..at + 2), Some([Some(a), Some(b)]) if follows(a, b));
    (0..lines.len()).map(|at| all_rise || counts_on(at) || at > 0 && counts_on(at - 1)).collect()
}

fn follows(first: &str, second: &str) -> bool {
    match number_in(first).zip(number_in(second)) {
        Some((first, second)) => second.checked_sub(first) == Some(1),
        // Only the start of a count is taken for one, since initials follow each other in any sorted list of names.
        None => matches!((first, second), ("a", "b") | ("i", "ii") | ("o", "o")),
    }
}

fn number_in(label: &str) -> Option<u32> {
    label.rsplit('.').next()?.parse().ok()
}

/// Refuses a term that has the marks of several cells, or of a cell's own quotes.
fn checked(term: String) -> Result<String, &'static str> {
    let pieces: Vec<&str> = term.split(['"', '“', '”']).collect();
    let has_separator = |piece: &&str| {
        let is_in_number = |at: usize| {
            let is_wildcard = |c: char| "=?*".contains(c);
            let is_digit = |c: char| c.is_numeric() || is_wildcard(c);
            let (before, after) = (&piece[..at], &piece[at + 1..]);
            let is_beside_word = before.trim_end_matches(is_wildcard).ends_with(char::is_alphabetic)
                || after.trim_start_matches(is_wildcard).starts_with(char::is_alphabetic);
            before.ends_with(is_digit) && after.starts_with(is_digit) && !is_beside_word
        };
        piece.match_indices(',').any(|(at, _)| !is_in_number(at))
    };
    if has_columns(&term) || pieces.iter().step_by(2).any(has_separator) {
        return Err(
            "it has several columns or terms. Keep one term on each line, or put the words in quotes",
        );
    }
    match pieces[..] {
        ["", inside, ""]
            if inside.contains(|c: char| c.is_lowercase() || c == ',')
                && inside.split_whitespace().any(is_capital_operator) =>
        {
            Err(
                "its operator is inside quotes, where it is only a word. Take the quotes off, or write it in lower case",
            )
        }
        _ => Ok(term),
    }
}

/// Whether a tab stands where it would join two cells into a phrase. Beside an operator it is only a blank.
fn has_columns(term: &str) -> bool {
    let is_operator = |word: Option<&str>| word.is_some_and(|it| OPERATOR_FIRST.is_match(&format!("{it} ")));
    let cells: Vec<&str> = term.split('\t').map(str::trim).filter(|cell| !cell.is_empty()).collect();
    cells.windows(2).any(|pair| {
        let is_at_bracket = pair[0].ends_with('(') || pair[1].starts_with(')');
        let words = [pair[0].split_whitespace().next_back(), pair[1].split_whitespace().next()];
        !is_at_bracket && !words.into_iter().any(is_operator)
    })
}

fn is_capital_operator(word: &str) -> bool {
    ["AND", "OR", "NOT"].contains(&word)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(list: &str) -> Vec<Result<String>> {
        terms_in(&list.lines().collect::<Vec<_>>(), Syntax::DtSearch)
    }

    #[test]
    fn numbers_and_bullets_are_taken_off() {
        let labels = [
            ["1. ", "2. "],
            ["1.\t", "a.\t"],
            ["1) ", "2)\u{a0}"],
            ["(a) ", "(iv) "],
            ["[1] ", "#2 "],
            ["1.1. ", "1.2\t"],
            ["1\t", "2\t"],
            ["1,", "\"2\";"],
            ["1 - ", "2: "],
            ["• ", "o\t"],
            ["- ", "+ "],
            ["12. ", "40. "],
            ["(57) ", "(58) "],
            ["\u{f0b7}\t", "•"],
        ];
        for [first, second] in labels {
            let terms = read(&format!("{first}price fixing\n  {second}“bid” w/5 rig*;"));
            assert_eq!(terms, [Ok("price fixing".into()), Ok("“bid” w/5 rig*".into())], "{first}");
        }
    }

    #[test]
    fn a_numbered_list_keeps_its_area_codes() {
        let terms = read("(1) (713) 555-0100\n(4) 555-0199");
        assert_eq!(terms, [Ok("(713) 555-0100".into()), Ok("555-0199".into())]);
    }

    #[test]
    fn the_quotes_and_empty_cells_of_a_spreadsheet_are_taken_off() {
        let terms = read("\"\"\"price fixing\"\" and bid\",,\n\tlunch\t\t");
        assert_eq!(terms, [Ok("\"price fixing\" and bid".into()), Ok("lunch".into())]);
        assert_eq!(read("1,\"\"\"a b\"\" OR c\""), [Ok("\"a b\" OR c".into())]);
    }

    #[test]
    fn terms_that_only_look_like_items_stay() {
        let terms = [
            "10 Downing Street",
            "401 k",
            "J. Smith",
            "K. Lay",
            "(a) OR (b)",
            "1 w/5 million",
            "2 w/5 million",
            "1,000 dollars",
            "3.5 percent",
            "\"1. price\"",
            "\"TERMS AND CONDITIONS\"",
            "\"Smith, John\" OR \"Lay, Ken\"",
            "terms",
            "price\tand (\tbid )",
            "*@firm.com",
            "\"Smith, John\"",
            "\"Acme Holdings, Inc.\"",
            "\"10,000\"",
            "\"$10,000 in cash\"",
            "(\"Smith, Jones and Co\")",
            "1?,???",
            "*,000",
        ];
        for syntax in [Syntax::DtSearch, Syntax::Tideline] {
            assert_eq!(terms_in(&terms, syntax), terms.map(|term| Ok(term.to_owned())));
        }
    }

    #[test]
    fn quotes_that_a_spreadsheet_may_have_added_make_no_phrase() {
        for (term, syntax) in [
            ("bribe and 10,000", Syntax::DtSearch),
            ("(bribe or kickback) and not 1,000", Syntax::DtSearch),
            ("“price fixing” AND 10,000", Syntax::DtSearch),
            ("subject contains (10,000)", Syntax::DtSearch),
            ("Smith, John or Lay, Ken", Syntax::DtSearch),
            ("bribe and $10,000", Syntax::DtSearch),
            ("bribe w/s 10,000", Syntax::DtSearch),
            ("bribe and/or 10,000", Syntax::DtSearch),
            ("bribe /5 10,000", Syntax::DtSearch),
            ("bribe W/5 10,000", Syntax::Tideline),
            ("subject:10,000", Syntax::Tideline),
        ] {
            for line in [format!("\"{term}\""), format!("1,\"{term}\",")] {
                assert!(terms_in(&[&line], syntax)[0].is_err(), "{line}");
            }
        }
        assert_eq!(read("\"\"\"Smith, Jones and Co\"\"\""), [Ok("\"Smith, Jones and Co\"".into())]);
    }

    #[test]
    fn a_line_that_could_be_read_in_two_ways_is_refused() {
        for (list, line) in [
            ("1 price\n2 bid", 0),
            ("1 price\n3 bid\n7 rig", 0),
            ("1.price\n2.bid", 0),
            ("1.1 price\n1.2 bid", 0),
            ("No. 1 price\nNo. 2 bid", 0),
            ("a. price\nb. bid", 0),
            ("i. price\nii. bid", 0),
            ("Exhibit A\n1. price\n2. bid", 0),
            ("1. price\nfixing\n2. bid", 1),
            ("1. price\n2.", 1),
            ("price\nbid\n3. Quartal", 2),
            ("Search Terms\nprice", 0),
            ("price\t12", 0),
            ("price or bid\tagreed", 0),
            ("price,bid", 0),
            ("fraud*,2", 0),
            ("1. 3. Quartal\n2. 4. Quartal", 0),
            ("(713) 555-0100\n(646) 555-0199", 0),
            ("(212) 555-0100\n(213) 555-0199", 0),
            ("(713) 555-0100", 0),
            ("713 - 555-0100", 0),
            ("713\t555-0100", 0),
            ("1. price\n(713) 555-0100\n2. bid", 1),
            ("2001,budget\n1999,plan", 0),
            ("* price\n* bid", 0),
            ("\"1,000 AND SHARES\"", 0),
            ("\"price AND bid\"", 0),
        ] {
            assert_eq!(read(list).iter().position(Result::is_err), Some(line), "{list}");
        }
    }
}
