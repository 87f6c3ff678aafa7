//! The conventions of a Concordance load file (DAT), for reading and for writing.

pub const SEPARATOR: char = '\u{14}';
pub const QUOTE: char = 'þ';
/// Stands for a line break within a field.
pub const NEWLINE: char = '®';
pub const LIST_SEPARATOR: char = ';';
/// The column that names the file with a document's text.
pub const TEXT_PATH: &str = "text_path";

/// A list as one cell, with `;` between the keywords. Review tools know no escapes, so a keyword is written as
/// it is. Only one that [`split_list`] would misread gets quotes, as a field of a CSV file does.
pub fn join_list(words: &[String]) -> String {
    let spell = |word: &String| match needs_quotes(word, LIST_SEPARATOR) {
        true => format!("\"{}\"", word.replace('"', "\"\"")),
        false => word.clone(),
    };
    words.iter().map(spell).collect::<Vec<_>>().join(";")
}

/// Undoes [`join_list`]. The keywords keep the blanks that other tools put around each separator.
pub fn split_list(cell: &str, separator: char) -> Vec<String> {
    let mut words = Vec::new();
    let mut rest = Some(cell);
    while let Some(text) = rest {
        let plain = || text.split_at(text.find(separator).unwrap_or(text.len()));
        let (word, after) =
            quoted(text.trim_start(), separator).unwrap_or_else(|| (plain().0.to_owned(), plain().1));
        words.push(word);
        rest = after.strip_prefix(separator);
    }
    words
}

fn needs_quotes(word: &str, separator: char) -> bool {
    word.contains(separator) || word.trim_start().starts_with('"')
}

/// The first keyword and what follows it, if it has quotes because it needs them.
fn quoted(text: &str, separator: char) -> Option<(String, &str)> {
    let inner = text.strip_prefix('"')?;
    let mut end = inner.find('"')?;
    while inner[end + 1..].starts_with('"') {
        end += 2 + inner[end + 2..].find('"')?;
    }
    let (word, after) = (inner[..end].replace("\"\"", "\""), inner[end + 1..].trim_start_matches(' '));
    (needs_quotes(&word, separator) && (after.is_empty() || after.starts_with(separator)))
        .then_some((word, after))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_comes_back_as_it_was_joined() {
        let words =
            ["a;b", r"DOMAIN\lay", r"ends\", "\"hot\"", "\"open", "shut\"", " \"c", "d\""].map(str::to_owned);
        assert_eq!(split_list(&join_list(&words), ';'), words);
        assert_eq!(join_list(&words[..3]), r#""a;b";DOMAIN\lay;ends\"#);
        assert_eq!(split_list(r#""hot";"a" b"#, ';'), [r#""hot""#, r#""a" b"#]);
    }
}
