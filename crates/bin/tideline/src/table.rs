//! Prints tables, JSON and progress bars. Documents and names are untrusted, so control characters
//! in a table never reach the terminal.

use std::io::{self, Write};

use indicatif::{ProgressBar, ProgressStyle};

pub fn print_table<const N: usize>(
    heading: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> io::Result<()> {
    print_rows(std::iter::once(heading.map(str::to_owned)).chain(rows).map(Vec::from))
}

/// Prints aligned columns. The first row is the heading, and no other row may have more cells.
pub fn print_rows(rows: impl Iterator<Item = Vec<String>>) -> io::Result<()> {
    let rows: Vec<Vec<String>> = rows.map(|row| row.iter().map(|cell| printable(cell)).collect()).collect();
    let width = |i| rows.iter().filter_map(|row| row.get(i)).map(|cell: &String| cell.chars().count()).max();
    let widths: Vec<usize> = (0..).map_while(width).collect();
    let mut output = io::stdout().lock();
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("{cell:width$}  "));
        writeln!(output, "{}", cells.collect::<String>().trim_end())
    })
}

/// Prints a value as JSON, for scripts.
pub fn print_json(value: &impl serde::Serialize) -> io::Result<()> {
    writeln!(io::stdout(), "{}", serde_json::to_string_pretty(value)?)
}

/// A progress bar on standard error. It is shown only if that is a terminal.
pub fn progress_bar(length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template("{bar:30} {percent:>3}%  {msg}  {eta} left");
    ProgressBar::new(length).with_style(style.expect("the template is valid"))
}

/// Replaces escape sequences, line breaks and the marks that reverse the direction of writing by
/// spaces.
fn printable(text: &str) -> String {
    let is_unsafe =
        |c: char| c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    text.replace(is_unsafe, " ")
}

/// Such as "1 document" or "2 documents".
pub fn counted(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}
