//! Reads integers as spreadsheets and data frames write them, such as `1,200`, `1 200`, `1200.0` and `1.2E+03`.

use anyhow::{Result, bail, ensure};
use serde::Deserialize;

use super::{Ambiguous, Spelling, plain};

/// A spreadsheet writes a number of twelve digits or more with an exponent, and drops all but the first few.
const FIRST_ROUNDED: i128 = 100_000_000_000;

/// What stands between thousands. The other of the two marks begins a fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Thousands {
    Comma,
    Point,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Number {
    Whole(i64),
    Fraction,
    Rounded,
    TooLarge,
}

pub fn parse(cell: &str, spelling: &Spelling) -> Result<i64> {
    ensure!(!(spelling.is_kind_proposed && is_code(cell)), "as an integer it would lose characters");
    let number = match (spelling.thousands, readings(cell)) {
        (Some(Thousands::Comma), [number, _]) | (Some(Thousands::Point), [_, number]) => number,
        (None, [Some(one), Some(other)]) if one != other => bail!(Ambiguous(
            "its mark may part thousands or begin a fraction; give --thousands comma or --thousands point"
                .into()
        )),
        (None, [one, other]) => one.or(other),
    };
    match number {
        Some(Number::Whole(number)) => Ok(number),
        Some(Number::Fraction) => bail!("it is not an integer, and no kind of attribute holds fractions"),
        Some(Number::Rounded) => bail!("a spreadsheet has dropped some of its digits"),
        Some(Number::TooLarge) => bail!("it is too large for an integer"),
        None => bail!("it is not an integer"),
    }
}

/// Reads an integer that has only one reading.
pub fn parse_integer(cell: &str) -> Option<i64> {
    parse(cell, &Spelling::default()).ok()
}

/// The number if commas part thousands, and the number if points do.
pub fn readings(cell: &str) -> [Option<Number>; 2] {
    if let Ok(number) = cell.parse() {
        return [Some(Number::Whole(number)); 2];
    }
    let cell = plain(cell);
    let negated = cell.strip_prefix('-').or_else(|| cell.strip_prefix('(')?.strip_suffix(')'));
    let sign = if negated.is_some() { -1 } else { 1 };
    let unsigned = negated.or(cell.strip_prefix('+')).unwrap_or(&cell);
    [read(sign, unsigned, ',', '.'), read(sign, unsigned, '.', ',')]
}

/// Whether the cell has digits that an integer would not keep as they are, as in `007` or a phone's number.
pub fn is_code(cell: &str) -> bool {
    let digits = cell.strip_prefix('+').unwrap_or(cell);
    let is_padded = digits.len() < cell.len() || (cell.len() > 1 && cell.starts_with('0'));
    is_digits(digits) && (is_padded || cell.parse::<i64>().is_err())
}

/// Whether the cell is a sum of money or a percentage. As a keyword it would be out of order in a range.
pub fn has_unit(cell: &str) -> bool {
    let number = cell.trim_matches(['$', '€', '£', '¥', '%', ' ', '\u{a0}']);
    number.len() < cell.len() && readings(number) != [None; 2]
}

pub fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())
}

fn read(sign: i128, cell: &str, group_mark: char, decimal_mark: char) -> Option<Number> {
    let (mantissa, exponent) = match cell.split_once(['e', 'E']) {
        // Without a mark or a sign, `12e3` is more likely a piece of a hash.
        Some((mantissa, exponent)) if is_digits(mantissa) && is_digits(exponent) => return None,
        Some((mantissa, exponent)) => (mantissa, Some(exponent.parse::<i8>().ok()?)),
        None => (cell, None),
    };
    let (whole, fraction) = mantissa.split_once(decimal_mark).unwrap_or((mantissa, "0"));
    let whole = ungrouped(whole, group_mark).filter(|_| is_digits(fraction))?;
    let fraction = fraction.trim_end_matches('0');
    let Ok(zeros) = u32::try_from(i64::from(exponent.unwrap_or(0)) - fraction.len() as i64) else {
        return Some(Number::Fraction);
    };
    let digits = format!("{whole}{fraction}").parse::<i128>().ok();
    Some(match digits.and_then(|digits| digits.checked_mul(10i128.checked_pow(zeros)?)) {
        Some(size) if exponent.is_some() && zeros > 0 && size >= FIRST_ROUNDED => Number::Rounded,
        size => size.and_then(|size| (sign * size).try_into().ok()).map_or(Number::TooLarge, Number::Whole),
    })
}

fn ungrouped(whole: &str, group_mark: char) -> Option<String> {
    let Some(mark) = whole.chars().find(|it| !it.is_ascii_digit()) else {
        return is_digits(whole).then(|| whole.to_owned());
    };
    let (first, rest) = whole.split_once(mark)?;
    let is_grouped = [group_mark, ' ', '\'', '’'].contains(&mark)
        && is_digits(first)
        && first.len() <= 3
        && !first.starts_with('0')
        && rest.split(mark).all(|group| group.len() == 3 && is_digits(group));
    is_grouped.then(|| whole.replace(mark, ""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_usual_spellings_are_read() {
        for cell in ["1200", "+1200", "1200.0", "1200,00", "1,200.00", "1.200,00", "1 200", "1\u{202f}200"] {
            assert_eq!(parse_integer(cell), Some(1200), "{cell}");
        }
        for cell in ["1'200", "1.2E+03", "1,2E+03", "12e+2", "１２００"] {
            assert_eq!(parse_integer(cell), Some(1200), "{cell}");
        }
        for cell in ["-1,200,000", "(1,200,000)", "−1.200.000"] {
            assert_eq!(parse_integer(cell), Some(-1_200_000), "{cell}");
        }
    }

    #[test]
    fn one_mark_before_three_digits_needs_to_be_explained() {
        let read = |cell, thousands| parse(cell, &Spelling { thousands, ..Spelling::default() });
        assert!(read("1,200", None).unwrap_err().is::<Ambiguous>());
        assert!(read("1.000", None).unwrap_err().is::<Ambiguous>());
        assert_eq!(read("1,200", Some(Thousands::Comma)).unwrap(), 1200);
        assert_eq!(read("1.000", Some(Thousands::Comma)).unwrap(), 1);
        assert_eq!(read("1.000", Some(Thousands::Point)).unwrap(), 1000);
    }

    #[test]
    fn nothing_is_rounded() {
        for cell in ["12.5", "1,20", "12,34,567", "1.23457E+11", "9223372036854775808", "1e+99", "12e3", "-"]
        {
            assert_eq!(parse_integer(cell), None, "{cell}");
        }
    }
}
