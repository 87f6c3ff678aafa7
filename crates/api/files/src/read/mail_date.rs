//! Reads the Date header of a message. Every word of it must be understood, since a date that is absent shows up
//! in a check, and one that is wrong does not.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use jiff::civil::DateTime;
use jiff::tz::{AmbiguousOffset, TimeZone};
use tideline_model::Date;

const MONTHS: [&str; 12] = [
    "JANUARY",
    "FEBRUARY",
    "MARCH",
    "APRIL",
    "MAY",
    "JUNE",
    "JULY",
    "AUGUST",
    "SEPTEMBER",
    "OCTOBER",
    "NOVEMBER",
    "DECEMBER",
];
const WEEKDAYS: [&str; 7] = ["MONDAY", "TUESDAY", "WEDNESDAY", "THURSDAY", "FRIDAY", "SATURDAY", "SUNDAY"];

/// The offsets that the user gives to names of zones. `None` leaves such mail without a date.
pub struct Zones {
    attribute: String,
    offsets: BTreeMap<String, Option<String>>,
    /// That of the times which name none.
    unnamed: Option<TimeZone>,
}

impl Zones {
    /// `meanings` are those of `--read-as` for the attribute that gets the dates.
    pub fn new(
        attribute: &str,
        meanings: Option<&BTreeMap<String, String>>,
        unnamed: Option<TimeZone>,
    ) -> Result<Self> {
        let mut offsets = BTreeMap::new();
        for (name, meant) in meanings.into_iter().flatten().filter(|it| is_abbreviation(it.0)) {
            let read = || {
                offset(&meant.to_ascii_uppercase())
                    .filter(|it| Date::parse(&format!("2000-01-01T00:00:00{it}")).is_ok())
                    .context("--read-as: a zone is an offset, such as +05:30")
            };
            offsets.insert(name.to_ascii_uppercase(), (!meant.is_empty()).then(read).transpose()?);
        }
        Ok(Self { attribute: attribute.to_owned(), offsets, unnamed })
    }

    fn read_unnamed(&self, time: &str) -> Sent {
        let Ok(time) = time.parse::<DateTime>() else { return Sent::Unreadable };
        let Some(zone) = &self.unnamed else { return Sent::WithoutZone };
        if comes_twice(time, zone) {
            return Sent::Twice;
        }
        let date = zone.to_timestamp(time).ok().and_then(|it| Date::try_from(it.as_millisecond()).ok());
        date.map_or(Sent::Unreadable, Sent::At)
    }
}

/// What a Date header says.
pub enum Sent {
    At(Date),
    /// The user has said that mail with its zone gets no date.
    Waived,
    WithoutZone,
    /// See [`comes_twice`].
    Twice,
    Unreadable,
}

/// It fails if all that is missing is the meaning of a zone's abbreviation.
pub fn parse(written: &str, zones: &Zones) -> Result<Sent> {
    // Some programs write RFC 3339 where RFC 5322 belongs.
    if let Ok(date) = Date::parse(written.trim())
        && written.contains(':')
    {
        return Ok(Sent::At(date));
    }
    let Some((time, zone)) = time_and_zone(written) else {
        // The library would pass over an offset.
        let is_bare = written.trim().get(10..).is_some_and(|time| !time.contains(['+', '-', '[']));
        return Ok(if is_bare { zones.read_unnamed(written.trim()) } else { Sent::Unreadable });
    };
    if zone.trim_matches('"').is_empty() {
        return Ok(zones.read_unnamed(&time));
    }
    let at = |offset: &str| Date::parse(&format!("{time}{offset}")).map_or(Sent::Unreadable, Sent::At);
    let name = zone.trim_matches('"');
    if let Some(meant) = zones.offsets.get(name).cloned().or_else(|| offset(&zone).map(Some)) {
        return Ok(meant.as_deref().map_or(Sent::Waived, at));
    }
    ensure!(
        !is_abbreviation(name) || matches!(at("Z"), Sent::Unreadable),
        "the zone {name} of its date has no single meaning; give its offset, as in --read-as '{0}:{name}=+05:30', \
         or leave such mail without a date by --read-as '{0}:{name}='",
        zones.attribute
    );
    Ok(Sent::Unreadable)
}

/// Whether clocks show this time once before they are put back, and once after.
pub fn comes_twice(time: DateTime, zone: &TimeZone) -> bool {
    matches!(zone.to_ambiguous_timestamp(time).offset(), AmbiguousOffset::Fold { .. })
}

fn is_abbreviation(zone: &str) -> bool {
    (2..=5).contains(&zone.len()) && zone.bytes().all(|byte| byte.is_ascii_alphabetic())
}

/// The time as `2001-12-07T23:14:00`, and the words that are left for its zone.
fn time_and_zone(written: &str) -> Option<(String, String)> {
    // Some programs put a plus before any offset, even a negative one.
    let written = written.to_ascii_uppercase().replace(',', " ").replace("+-", "-");
    let (date, comment) = written.split_once('(').unwrap_or((&written, ""));
    let (comment, after_comment) = comment.rsplit_once(')').unwrap_or((comment, ""));
    let mut words: Vec<&str> = date.split_whitespace().chain(after_comment.split_whitespace()).collect();
    let time_place = words.iter().position(|word| word.contains(':'))?;
    let mut after_time = words.split_off(time_place + 1);
    let (time, attached) = words.pop().map(|it| it.split_at(it.bytes().take_while(is_of_time).count()))?;
    let mut day_words: Vec<&str> = words.iter().flat_map(|word| word.split(['-', '/'])).collect();
    day_words.retain(|word| !is_weekday(word));
    if day_words.len() == 2 {
        // The form of C's `asctime` has the year after the time.
        day_words.push(after_time.remove(after_time.iter().position(|word| number(word).is_some())?));
    }
    let rest = format!("{attached} {}", after_time.join(" "));
    let (half, zone) = split_half(&rest);
    let zone = if zone.is_empty() { comment.trim() } else { zone };
    Some((format!("{}T{}", day(&day_words)?, clock(time, half)?), zone.to_owned()))
}

/// From 1 to 12.
pub fn month(word: &str) -> Option<usize> {
    let word = word.to_ascii_uppercase();
    MONTHS.iter().position(|month| is_short_for(&word, month)).map(|place| place + 1)
}

pub fn is_weekday(word: &str) -> bool {
    WEEKDAYS.iter().any(|weekday| is_short_for(word, weekday))
}

/// Splits what follows a time into `AM` or `PM`, if it has that, and the zone.
pub fn split_half(rest: &str) -> (&str, &str) {
    match rest.trim().split_at_checked(2) {
        Some((half @ ("AM" | "PM"), zone)) => (half, zone.trim()),
        _ => ("", rest.trim()),
    }
}

fn is_short_for(word: &str, name: &str) -> bool {
    word.len() >= 3 && name.starts_with(word.trim_end_matches('.'))
}

fn is_of_time(byte: &u8) -> bool {
    byte.is_ascii_digit() || b":.".contains(byte)
}

fn number(word: &str) -> Option<u32> {
    word.parse().ok().filter(|_| word.bytes().all(|byte| byte.is_ascii_digit()))
}

/// As `2001-12-07`. Short years are read as RFC 5322 says, also if they are padded, as in `0102`.
fn day(words: &[&str]) -> Option<String> {
    let &[first, second, year] = words else { return None };
    let (month, day, year) = match (month(first), month(second)) {
        (None, Some(month)) => (month, first, year),
        (Some(month), None) => (month, second, year),
        (None, None) if first.len() == 4 => (number(second)? as usize, year, first),
        _ => return None,
    };
    let year = match (number(year)?, year.len()) {
        (year @ 0..50, 2) => year + 2000,
        (year, 2 | 3) | (year @ 100..200, 4) => year + 1900,
        (year @ 1900..=3000, 4) => year,
        _ => return None,
    };
    Some(format!("{year}-{month:02}-{:02}", number(day)?))
}

/// As `23:14:00`.
pub fn clock(time: &str, half: &str) -> Option<String> {
    let whole_seconds = time.split('.').next()?;
    let numbers: Vec<u32> = whole_seconds.split(':').map(number).collect::<Option<_>>()?;
    let (hour, minute, second) = match numbers[..] {
        [hour, minute] => (hour, minute, 0),
        [hour, minute, second] => (hour, minute, second),
        _ => return None,
    };
    let hour = match (hour, half) {
        (_, "") | (13.., "PM") => hour,
        (..=12, "AM") => hour % 12,
        (1..=12, "PM") => hour % 12 + 12,
        _ => return None,
    };
    Some(format!("{hour:02}:{minute:02}:{second:02}"))
}

/// As `-06:00`. A number counts for more than a name that follows it.
pub fn offset(zone: &str) -> Option<String> {
    let Some(sign_place) = zone.find(['+', '-']) else {
        return Some(format!("{:+03}:00", named_zone(zone)?));
    };
    let (name, signed) = zone.split_at(sign_place);
    let (sign, rest) = signed.split_at(1);
    let (digits, after) = rest.split_once(' ').unwrap_or((rest, ""));
    let digits = digits.replace(':', "");
    let (hours, minutes) = match (number(&digits)?, digits.len()) {
        (hours, 1 | 2) => (hours, 0),
        (both, 3 | 4) => (both / 100, both % 100),
        _ => return None,
    };
    let is_plain = named_zone(name.trim()) == Some(0) && !["AM", "PM"].contains(&after);
    is_plain.then(|| format!("{sign}{hours:02}:{minutes:02}"))
}

/// In hours. These are the names of RFC 5322, and a few others that have only one meaning.
fn named_zone(name: &str) -> Option<i32> {
    Some(match name.trim_matches('"') {
        "" | "UT" | "UTC" | "GMT" | "Z" | "0000" | "WET" => 0,
        "EDT" | "EASTERN DAYLIGHT TIME" => -4,
        "EST" | "CDT" | "EASTERN STANDARD TIME" | "CENTRAL DAYLIGHT TIME" => -5,
        "CST" | "MDT" | "CENTRAL STANDARD TIME" | "MOUNTAIN DAYLIGHT TIME" => -6,
        "MST" | "PDT" | "MOUNTAIN STANDARD TIME" | "PACIFIC DAYLIGHT TIME" => -7,
        "PST" | "PACIFIC STANDARD TIME" => -8,
        "CET" | "MET" | "WEST" => 1,
        "CEST" | "MEST" | "MET DST" | "EET" | "SAST" => 2,
        "EEST" => 3,
        "HKT" | "SGT" | "AWST" => 8,
        "JST" | "KST" => 9,
        "AEST" => 10,
        "AEDT" => 11,
        "NZST" => 12,
        "NZDT" => 13,
        "AKDT" => -8,
        "AKST" => -9,
        "HST" => -10,
        _ => return None,
    })
}
