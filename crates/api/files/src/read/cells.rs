//! What the characters in a cell of a DAT or CSV file mean, for each kind of attribute.

use anyhow::{Context, Result, anyhow, bail};
use tideline_api::Attribute;
use tideline_model::{AttributeKind, Date};

use crate::load_file::split_list;

/// How to read a date such as 03/04/2001. It is never guessed, because both readings look right.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    MonthFirst,
    DayFirst,
}

/// What load files have for a date that is not known.
const NO_DATES: [&str; 3] = ["00/00/0000", "00000000", "0000-00-00"];

/// `None` if the cell stands for no value.
pub(super) fn parse(cell: &str, kind: AttributeKind, order: Option<DateOrder>) -> Result<Option<Attribute>> {
    let trimmed = cell.trim();
    let is_not = |what: &str| format!("{:?} is not {what}", trimmed.chars().take(40).collect::<String>());
    Ok(Some(match kind {
        _ if trimmed.is_empty() => return Ok(None),
        AttributeKind::Keyword | AttributeKind::Text => Attribute::Keyword(cell.to_owned()),
        AttributeKind::Keywords => Attribute::Keywords(split_list(cell)),
        AttributeKind::Integer => {
            Attribute::Integer(trimmed.parse().ok().with_context(|| is_not("an integer"))?)
        }
        AttributeKind::Boolean => {
            Attribute::Boolean(parse_boolean(trimmed).with_context(|| is_not("yes or no"))?)
        }
        AttributeKind::Date if NO_DATES.contains(&trimmed) => return Ok(None),
        AttributeKind::Date => {
            Attribute::Keyword(date(trimmed, order).with_context(|| is_not("a date"))?.to_string())
        }
    }))
}

/// Reads the usual spellings of yes and no, in any case.
pub fn parse_boolean(cell: &str) -> Option<bool> {
    match cell.to_ascii_lowercase().as_str() {
        "true" | "yes" | "y" | "1" => Some(true),
        "false" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

/// A day, and perhaps a time. A time without an offset is taken for UTC.
fn date(cell: &str, order: Option<DateOrder>) -> Result<Date> {
    let (day, time) = cell.split_once(' ').unwrap_or((cell, "00:00"));
    if let Ok(date) = Date::parse(cell).or_else(|_| Date::parse(&format!("{day}T{time}"))) {
        return Ok(date);
    }
    let (day, time) = day.split_once('T').unwrap_or((day, time));
    let numbers: Vec<&str> = day.split(['/', '.', '-']).collect();
    let [year, month, day] = match (&numbers[..], order) {
        (&[packed], _) if packed.len() == 8 && packed.is_ascii() => {
            [&packed[..4], &packed[4..6], &packed[6..]]
        }
        (&[year, month, day], _) if year.len() == 4 => [year, month, day],
        (&[_, _, year], _) if year.len() != 4 => bail!("its year must have four digits"),
        (&[month, day, year], Some(DateOrder::MonthFirst)) => [year, month, day],
        (&[day, month, year], Some(DateOrder::DayFirst)) => [year, month, day],
        (&[_, _, _], None) => bail!("say which comes first, with --dates month-first or --dates day-first"),
        _ => bail!("write it as 2001-12-07, 20011207 or 12/07/2001"),
    };
    let time = clock_time(time).context("write its time as 13:14, 13:14:15 or 1:14 PM")?;
    Date::parse(&format!("{year}-{month:0>2}-{day:0>2}T{time}Z"))
        .map_err(|_| anyhow!("there is no such day or time"))
}

/// Rewrites a time of day in the form of RFC 3339. Only the hour is checked here.
fn clock_time(time: &str) -> Option<String> {
    let time = time.trim().to_ascii_uppercase();
    let (digits, half) = time.split_at(time.find(['A', 'P']).unwrap_or(time.len()));
    let (hour, rest) = digits.trim_end().split_once(':')?;
    let hour = match (hour.parse::<u32>().ok()?, half) {
        (hour, "") => hour,
        (hour @ 1..=12, "AM") => hour % 12,
        (hour @ 1..=12, "PM") => hour % 12 + 12,
        _ => return None,
    };
    Some(format!("{hour:02}:{rest}{}", if rest.contains(':') { "" } else { ":00" }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_are_read_as_load_files_write_them() {
        for (cell, expected) in [
            ("2001-03-04", "2001-03-04T00:00:00.000Z"),
            ("20010304", "2001-03-04T00:00:00.000Z"),
            ("2001-03-04 05:06:07+02:00", "2001-03-04T03:06:07.000Z"),
            ("2001-03-04T05:06:07.25", "2001-03-04T05:06:07.250Z"),
            ("3/4/2001 12:05 AM", "2001-03-04T00:05:00.000Z"),
            ("03/04/2001 12:05:09 pm", "2001-03-04T12:05:09.000Z"),
            ("03/04/2001 17:05", "2001-03-04T17:05:00.000Z"),
        ] {
            assert_eq!(date(cell, Some(DateOrder::MonthFirst)).unwrap().to_string(), expected, "{cell}");
        }
        assert_eq!(date("3.4.2001", Some(DateOrder::DayFirst)).unwrap(), Date::parse("2001-04-03").unwrap());
    }

    #[test]
    fn a_date_that_could_be_misread_is_refused() {
        assert!(date("03/04/2001", None).unwrap_err().to_string().contains("--dates"));
        for cell in ["03/04/01", "13/04/2001", "02/30/2001", "3/4/2001 13:00 PM", "3/4/2001 9:00 EST", "May"]
        {
            assert!(date(cell, Some(DateOrder::MonthFirst)).is_err(), "{cell}");
        }
    }
}
