//! The conventions of a Concordance load file (DAT), for reading and for writing.

pub const SEPARATOR: char = '\u{14}';
pub const QUOTE: char = 'þ';
/// Stands for a line break within a field.
pub const NEWLINE: char = '®';
/// The column that names the file with a document's text.
pub const TEXT_PATH: &str = "text_path";

/// A list as one cell, with `;` between the keywords. A `;` or `\` within one gets a `\` before it.
pub fn join_list(words: &[String]) -> String {
    let escaped = words.iter().map(|word| word.replace('\\', r"\\").replace(';', r"\;"));
    escaped.collect::<Vec<_>>().join(";")
}

/// Undoes [`join_list`], and drops the blanks that other tools put around each `;`.
pub fn split_list(cell: &str) -> Vec<String> {
    let mut words = Vec::new();
    let mut word = String::new();
    let mut characters = cell.chars().peekable();
    while let Some(character) = characters.next() {
        match character {
            ';' => words.push(std::mem::take(&mut word)),
            '\\' => word.push(characters.next_if(|next| matches!(next, ';' | '\\')).unwrap_or('\\')),
            _ => word.push(character),
        }
    }
    words.push(word);
    words.iter().map(|word| word.trim().to_owned()).filter(|word| !word.is_empty()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_comes_back_as_it_was_joined() {
        let words = ["a;b", r"DOMAIN\lay", r"ends\", "c"].map(str::to_owned);
        assert_eq!(split_list(&join_list(&words)), words);
        assert_eq!(split_list(r"a@x.com; DOMAIN\lay ;"), ["a@x.com", r"DOMAIN\lay"]);
    }
}
