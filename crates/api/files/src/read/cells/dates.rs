//! Reads dates as load files, spreadsheets and databases write them: a day, then perhaps a time and a zone.
//! Every word must be understood, and nothing that has two readings is guessed.

use anyhow::{Context, Result, bail, ensure};
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, civil};
use serde::Deserialize;
use tideline_model::Date;

use super::numbers::is_digits;
use super::{Ambiguous, Spelling, plain};
use crate::read::mail_date;

const DAY_MS: f64 = 86_400_000.0;
/// The number that a spreadsheet gives to 1 January 1970.
const SPREADSHEET_EPOCH: f64 = 25_569.0;
/// Words that may stand within a day and add nothing to it.
const FILLERS: [&str; 7] = ["ST", "ND", "RD", "TH", "OF", "AT", "T"];

/// How to read a date such as 03/04/2001, or 03/04/01.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DateOrder {
    MonthFirst,
    DayFirst,
    YearFirst,
}

impl DateOrder {
    pub const ALL: [Self; 3] = [Self::MonthFirst, Self::DayFirst, Self::YearFirst];
}

/// What a date that is a plain number counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum DateNumbers {
    Excel,
    UnixSeconds,
    UnixMilliseconds,
}

/// The cells of the same record that complete a date.
#[derive(Clone, Copy, Default)]
pub struct Beside<'a> {
    pub time: Option<&'a str>,
    /// The zone in the name of the date's column.
    pub column_zone: Option<&'a str>,
    /// The zone in the name of the time's column. It says nothing of a date that has another time.
    pub time_column_zone: Option<&'a str>,
    pub zone: Option<&'a str>,
}

/// Something that has the shape of a date. There may still be no such day.
pub struct Written {
    numbers: [i16; 3],
    /// Known if the year comes first and has four digits, or if the month has a name.
    order: Option<DateOrder>,
    has_short_year: bool,
    /// The time and the zone, in upper case.
    time: String,
}

pub fn parse(cell: &str, spelling: &Spelling, beside: Beside) -> Result<Date> {
    let Some(written) = Written::of(cell) else { return counted(cell, spelling, beside) };
    let day = written.day(spelling)?;
    let mut time = Some(&written.time).filter(|time| !time.is_empty()).map(|it| clock(it)).transpose()?;
    // A database that has no type for a day alone gives each one the time of midnight.
    let is_bare = time.is_none_or(|(time, zone)| {
        time == civil::Time::midnight() && zone.is_none_or(|zone| zone == Offset::UTC)
    });
    let of_time = Beside { column_zone: beside.column_zone.or(beside.time_column_zone), ..beside };
    let read = |other: &str| clock(&plain(other).to_uppercase());
    if let Some(other) = beside.time.filter(|_| is_bare) {
        let other = read(other).with_context(|| format!("its time is {other:?}"))?;
        if time.is_none_or(|(_, zone)| zone.is_none()) || !is_midnight_in_utc(day, other, spelling, of_time)?
        {
            time = Some(other);
        }
    }
    let moment = day.to_datetime(time.map_or(civil::Time::midnight(), |(time, _)| time));
    let is_same =
        |other| read(other).is_ok_and(|(it, _)| (it.hour(), it.minute()) == (moment.hour(), moment.minute()));
    let offset = match time {
        None => Offset::UTC,
        Some((_, Some(offset))) => offset,
        Some((_, None)) if beside.time.is_some_and(is_same) => offset_at(moment, spelling, of_time)?,
        Some((_, None)) => offset_at(moment, spelling, beside)?,
    };
    instant(moment, offset)
}

/// Whether a time of day only repeats, in its own zone, the midnight with which the day begins in UTC.
fn is_midnight_in_utc(
    day: civil::Date,
    (time, offset): (civil::Time, Option<Offset>),
    spelling: &Spelling,
    beside: Beside,
) -> Result<bool> {
    const QUARTER_HOUR_S: i64 = 900;
    let seconds = time.duration_since(civil::Time::midnight()).as_secs();
    let has_zone =
        offset.is_some() || spelling.time_zone.is_some() || beside.column_zone.or(beside.zone).is_some();
    if !has_zone && seconds > 0 && seconds % QUARTER_HOUR_S == 0 {
        bail!(Ambiguous(format!(
            "its time {time} may complete this day, or be the same moment in another zone; say in which \
             zone the times are, as in --time-zone America/New_York or --time-zone UTC"
        )));
    }
    let on = |day: civil::Date| {
        let moment = day.to_datetime(time);
        instant(moment, offset.map_or_else(|| offset_at(moment, spelling, beside), Ok)?)
    };
    let midnight = instant(day.into(), Offset::UTC)?;
    Ok(on(day)? == midnight || day.yesterday().is_ok_and(|eve| on(eve).is_ok_and(|it| it == midnight)))
}

/// Whether the cell is what load files have for a date that is not known, such as `00/00/0000 00:00`.
pub fn is_zero(cell: &str) -> bool {
    let day = cell.split([' ', 'T']).next().unwrap_or_default();
    day.len() >= "00/00/00".len() && day.bytes().all(|byte| b"0/.-".contains(&byte))
}

impl Written {
    pub fn of(cell: &str) -> Option<Self> {
        let cell = plain(cell).to_uppercase();
        let packed = cell.bytes().take_while(u8::is_ascii_digit).count();
        if packed == 8 || packed == 14 {
            return Self::packed(&cell);
        }
        let hour = |colon| cell[..colon].trim_end_matches(|it: char| it.is_ascii_digit()).len();
        let (day, time) = cell.split_at(cell.find(':').map_or(cell.len(), hour));
        // C's `asctime` and Unix's `date` put the year last.
        let year_last = time.rsplit_once(' ').filter(|(_, year)| year.len() == 4 && is_digits(year));
        Self::numeric(day, time).or_else(|| Self::named(day, time)).or_else(|| {
            let (time, year) = year_last?;
            Self::named(&format!("{day} {year}"), time)
        })
    }

    /// The orders in which this is a day of the calendar. `None` if it shows its order itself.
    pub fn orders(&self) -> Option<[bool; 3]> {
        self.order.is_none().then(|| DateOrder::ALL.map(|order| self.day_in(order, 2000).is_some()))
    }

    /// As in `20011207`, `20011207131400` and `20011207T131400Z`.
    fn packed(cell: &str) -> Option<Self> {
        let time = cell[8..].trim_start_matches(['T', ' ', '_']);
        let time = match time.bytes().take_while(u8::is_ascii_digit).count() {
            6 => format!("{}:{}:{}", &time[..2], &time[2..4], &time[4..]),
            _ if time.is_empty() || time.contains(':') => time.to_owned(),
            _ => return None,
        };
        Self::new([&cell[..4], &cell[4..6], &cell[6..8]], Some(DateOrder::YearFirst), &time)
    }

    /// As in `12/07/2001`, `2001-12-07` and `2001年12月7日`.
    fn numeric(day: &str, time: &str) -> Option<Self> {
        let day = day.trim_end_matches([' ', ',', 'T', '_', '.', '日']).trim_end_matches(" A");
        let day = match day.split_once(' ') {
            Some((first, rest)) if mail_date::is_weekday(first.trim_end_matches(',')) => rest,
            _ => day,
        };
        let marks: &[char] = match day.chars().find(|it| !it.is_ascii_digit())? {
            '/' => &['/'],
            '-' => &['-'],
            '.' => &['.'],
            '年' => &['年', '月'],
            _ => return None,
        };
        let parts: [&str; 3] = day.split(marks).map(str::trim).collect::<Vec<_>>().try_into().ok()?;
        let written = Self::new(parts, (parts[0].len() == 4).then_some(DateOrder::YearFirst), time)?;
        // `1.2.10` is more likely a version.
        let is_terse = written.has_short_year && day.len() < "01.02.10".len();
        (!is_terse || marks == ['/'] || !time.is_empty()).then_some(written)
    }

    /// As in `Friday, December 7th, 2001`, `7-Dec-01` and `07DEC2001`.
    fn named(day: &str, time: &str) -> Option<Self> {
        let mut words = Vec::new();
        for mut rest in day.split([' ', ',', '.', '-', '/']) {
            while let Some(first) = rest.chars().next() {
                let end = rest.find(|it: char| it.is_ascii_digit() != first.is_ascii_digit());
                let (word, after) = rest.split_at(end.unwrap_or(rest.len()));
                words.extend((!FILLERS.contains(&word) && !mail_date::is_weekday(word)).then_some(word));
                rest = after;
                if words.len() > 3 {
                    return None;
                }
            }
        }
        let [first, second, third] = words.try_into().ok()?;
        let (year, month, day) = match (mail_date::month(first), mail_date::month(second)) {
            (Some(month), None) => (third, month, second),
            (None, Some(month)) if first.len() == 4 => (first, month, third),
            (None, Some(month)) => (third, month, first),
            _ => return None,
        };
        Self::new([year, &month.to_string(), day], Some(DateOrder::YearFirst), time)
    }

    fn new(parts: [&str; 3], order: Option<DateOrder>, time: &str) -> Option<Self> {
        let number = |part: &str| part.parse::<i16>().ok().filter(|_| is_digits(part));
        let (year, others) = if order.is_some() { (parts[0], &parts[1..]) } else { (parts[2], &parts[..2]) };
        let written = Self {
            numbers: [number(parts[0])?, number(parts[1])?, number(parts[2])?],
            order,
            has_short_year: year.len() == 2,
            time: time.trim().to_owned(),
        };
        let is_small = |part: &&str| part.len() <= 2 && number(part).is_some_and(|it| (1..=31).contains(&it));
        let is_possible = || written.orders().is_some_and(|orders| orders.contains(&true));
        ([2, 4].contains(&year.len()) && (others.iter().all(is_small) || is_possible())).then_some(written)
    }

    fn day(&self, spelling: &Spelling) -> Result<civil::Date> {
        let stated = self.order.or(spelling.date_order);
        let orders = DateOrder::ALL.into_iter().filter(|&order| stated.is_none_or(|it| it == order));
        let first_year = spelling.first_year.unwrap_or(2000);
        let mut days = orders.filter_map(|order| self.day_in(order, first_year));
        let day =
            days.next().context("there is no such day, with its day and month in this column's order")?;
        let century = "its year has two digits; give the earliest that it may be, as in --years-from 1950";
        let order = "its column doesn't show what comes first; give --dates month-first or --dates day-first";
        let century = (self.has_short_year && spelling.first_year.is_none()).then_some(century);
        let doubts: Vec<&str> =
            century.into_iter().chain(days.any(|it| it != day).then_some(order)).collect();
        ensure!(doubts.is_empty(), Ambiguous(doubts.join(". Also, ")));
        Ok(day)
    }

    fn day_in(&self, order: DateOrder, first_year: i16) -> Option<civil::Date> {
        let [year, month, day] = match (order, self.numbers) {
            (DateOrder::MonthFirst, [month, day, year]) | (DateOrder::DayFirst, [day, month, year]) => {
                [year, month, day]
            }
            (DateOrder::YearFirst, _) if self.order.is_none() && !self.has_short_year => return None,
            (DateOrder::YearFirst, numbers) => numbers,
        };
        let year = if self.has_short_year { first_year + (year - first_year).rem_euclid(100) } else { year };
        civil::Date::new(year, month.try_into().ok()?, day.try_into().ok()?).ok()
    }
}

/// Reads a time of day in upper case, and its zone if it has one.
fn clock(written: &str) -> Result<(civil::Time, Option<Offset>)> {
    let digits = written.bytes().take_while(|byte| byte.is_ascii_digit() || b":.,".contains(byte)).count();
    let (digits, rest) = written.split_at(digits);
    let (digits, fraction) = digits.split_once(['.', ',']).unwrap_or((digits, ""));
    let rest = rest.replace('.', "");
    let (half, zone) = mail_date::split_half(&rest);
    let is_fraction = fraction.is_empty() || (is_digits(fraction) && digits.matches(':').count() == 2);
    let time = mail_date::clock(digits, half).filter(|_| is_fraction);
    let time = time.and_then(|time| format!("{time}.{fraction:0<3.3}").parse().ok());
    let time = time.context("write its time as 13:14, 13:14:15 or 1:14 PM")?;
    // A name in brackets after an offset only repeats it.
    let zone = zone.split(['(', ')', '[', ']']).map(str::trim).find(|part| !part.is_empty());
    let offset = |zone| offset(zone).with_context(|| format!("{zone} has no one offset; write it as -05:00"));
    Ok((time, zone.map(offset).transpose()?))
}

fn offset(zone: &str) -> Option<Offset> {
    let offset = mail_date::offset(zone)?;
    let (hours, minutes) = offset[1..].split_once(':')?;
    let seconds = hours.parse::<i32>().ok()? * 3600 + minutes.parse::<i32>().ok()? * 60;
    Offset::from_seconds(if offset.starts_with('-') { -seconds } else { seconds }).ok()
}

/// Reads `UTC`, an offset such as `-05:00`, or a place such as `America/New_York`. A name such as `EST` is not
/// read, because people use it for summer time too.
pub fn parse_time_zone(name: &str) -> Option<TimeZone> {
    if name.contains('/') {
        return TimeZone::get(name).ok();
    }
    // Three digits, as in `-300`, may be minutes.
    let digits = name.bytes().rev().take_while(u8::is_ascii_digit).count();
    let is_numeric = name.contains(['+', '-']) && [1, 2, 4].contains(&digits);
    let offset =
        offset(&name.to_uppercase().replace("COORDINATED UNIVERSAL TIME", "").replace("(UTC) ", ""))?;
    (is_numeric || offset == Offset::UTC).then(|| TimeZone::fixed(offset))
}

/// The offset of a time that names none.
fn offset_at(moment: civil::DateTime, spelling: &Spelling, beside: Beside) -> Result<Offset> {
    let definite = beside.column_zone.and_then(parse_time_zone).or_else(|| spelling.time_zone.clone());
    let zone = match (definite, beside.column_zone.or(beside.zone)) {
        (Some(zone), _) => zone,
        (None, None) => return Ok(Offset::UTC),
        (None, Some(name)) => parse_time_zone(name).ok_or_else(|| {
            Ambiguous(format!(
                "its record's zone is {name:?}; say in which zone the times are, as in \
                 --time-zone America/New_York or --time-zone UTC"
            ))
        })?,
    };
    ensure!(
        !mail_date::comes_twice(moment, &zone),
        "its time comes twice when summer time ends, so it needs an offset"
    );
    // The library's instants end a day before its calendar does, which 9999-12-31 would pass.
    Ok(zone.to_timestamp(moment).map_or(Offset::UTC, |instant| zone.to_offset(instant)))
}

fn instant(moment: civil::DateTime, offset: Offset) -> Result<Date> {
    let since = moment.duration_since(civil::date(1970, 1, 1).at(0, 0, 0, 0)).as_millis() as i64;
    Ok(Date::try_from(since - i64::from(offset.seconds()) * 1000)?)
}

/// Reads a date that is a count of days or seconds.
fn counted(cell: &str, spelling: &Spelling, beside: Beside) -> Result<Date> {
    let count = cell.parse::<f64>().ok().filter(|count| count.is_finite());
    let count = count.context("it is not a date such as 2001-12-07, 12/07/2001 or 7 Dec 2001")?;
    let completed = |date: Date| beside.time.map_or(Ok(date), |_| parse(&date.to_string(), spelling, beside));
    match spelling.date_numbers {
        Some(DateNumbers::UnixMilliseconds) => completed(Date::try_from(count as i64)?),
        Some(DateNumbers::UnixSeconds) => completed(Date::try_from((count * 1000.0).round() as i64)?),
        Some(DateNumbers::Excel) => {
            // A spreadsheet shows so few digits of the fraction that only whole seconds can be meant.
            let since =
                SignedDuration::from_secs(((count - SPREADSHEET_EPOCH) * DAY_MS / 1000.0).round() as i64);
            let moment = civil::date(1970, 1, 1).at(0, 0, 0, 0).checked_add(since)?;
            let spelt = if count.fract() == 0.0 { moment.date().to_string() } else { moment.to_string() };
            parse(&spelt, spelling, beside)
        }
        None => bail!(
            "it is a number; --date-numbers excel, unix-seconds or unix-milliseconds says what it counts"
        ),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(cell: &str, spelling: Spelling) -> Result<String> {
        Ok(parse(cell, &spelling, Beside::default())?.to_string())
    }

    fn month_first() -> Spelling {
        Spelling { date_order: Some(DateOrder::MonthFirst), first_year: Some(1950), ..Spelling::default() }
    }

    #[test]
    fn the_usual_spellings_of_a_day_are_read() {
        let days = "2001-12-07|20011207|2001/12/7|12/07/2001|12.7.2001|12-07-01|12/7/01|7 Dec 2001|7-Dec-01|\
                    07DEC2001|Dec. 7, 2001|Friday, December 7th, 2001|2001-Dec-07|2001年12月7日|Fri 12/7/2001";
        for cell in days.split('|') {
            assert_eq!(read(cell, month_first()).unwrap(), "2001-12-07T00:00:00.000Z", "{cell}");
        }
        assert_eq!(read("1/2/99", month_first()).unwrap(), "1999-01-02T00:00:00.000Z");
        assert_eq!(read("12/31/9999 23:59", month_first()).unwrap(), "9999-12-31T23:59:00.000Z");
    }

    #[test]
    fn the_usual_spellings_of_a_time_are_read() {
        let times = "2001-12-07T13:14:00Z|2001-12-07 13:14|2001-12-07 13:14:00.0000000|2001-12-07 15:14:00+02|\
                     2001-12-07T08:14:00-0500|2001-12-07 13:14:00 +0000 UTC|2001-12-07 18:44:00 +05:30|\
                     12/07/2001 1:14 PM|12/7/2001, 1:14:00\u{202f}pm|12/7/2001 1:14p.m.|12/07/2001 8:14 AM EST|\
                     12/07/2001 05:14 (PST)|12/7/2001 7:14 GMT-6|12/7/2001 at 13:14|20011207131400|20011207T131400Z|\
                     Fri, 7 Dec 2001 05:14:00 -0800 (PST)|Fri Dec  7 08:14:00 EST 2001|December 7, 2001 at 1:14 PM|\
                     2001-12-07T14:14+01:00[Europe/Paris]";
        for cell in times.split('|') {
            assert_eq!(read(cell, month_first()).unwrap(), "2001-12-07T13:14:00.000Z", "{cell}");
        }
        assert_eq!(read("3/4/2001 12:05:09.2509 AM", month_first()).unwrap(), "2001-03-04T00:05:09.250Z");
    }

    #[test]
    fn a_date_with_two_readings_is_ambiguous() {
        for (cell, flag) in [("03/04/2001", "--dates"), ("7-Dec-01", "--years-from"), ("1/31/01", "--years")]
        {
            let fault = read(cell, Spelling::default()).unwrap_err();
            assert!(fault.is::<Ambiguous>() && fault.to_string().contains(flag), "{cell}");
        }
        for (cell, day) in
            [("13/04/2001", "2001-04-13"), ("04/13/2001", "2001-04-13"), ("4.4.2001", "2001-04-04")]
        {
            assert!(read(cell, Spelling::default()).unwrap().starts_with(day), "{cell}");
        }
    }

    #[test]
    fn what_is_not_wholly_understood_is_refused() {
        let cells = "13/04/2001|02/30/2001|3/4/2001 25:00|3/4/2001 13:00 AM|3/4/2001 9:00 IST|3/4/2001 9:00 ET|May|\
                     May 2001|2001-12|12072001|37232|3/4/2001 approx|3/4/2001 9:00.5|3/4/2001; 3/5/2001|1.2.10";
        for cell in cells.split('|') {
            assert!(read(cell, month_first()).is_err(), "{cell}");
        }
    }

    #[test]
    fn other_cells_give_a_day_its_time_and_zone() {
        let read = |cell, time, zone| {
            parse(cell, &month_first(), Beside { time, zone, ..Beside::default() }).map(|it| it.to_string())
        };
        for cell in ["7/4/2001", "7/4/2001 12:00:00 AM", "2001-07-04T00:00:00.000Z"] {
            assert_eq!(read(cell, Some("1:14 pm"), None).unwrap(), "2001-07-04T13:14:00.000Z");
        }
        let moment = "2001-07-04T00:00:00.000Z";
        assert_eq!(read(moment, Some("8:00 pm"), Some("America/New_York")).unwrap(), moment);
        assert!(read(moment, Some("8:00 pm"), None).unwrap_err().is::<Ambiguous>());
        assert_eq!(
            read("7/4/2001 9:00", None, Some("America/New_York")).unwrap(),
            "2001-07-04T13:00:00.000Z"
        );
        assert_eq!(read("7/4/2001", Some("9:00"), Some("UTC-05:00")).unwrap(), "2001-07-04T14:00:00.000Z");
        assert_eq!(read("7/4/2001", None, Some("EST")).unwrap(), "2001-07-04T00:00:00.000Z");
        assert!(read("7/4/2001 9:00", None, Some("EST")).unwrap_err().is::<Ambiguous>());
    }

    #[test]
    fn a_number_is_a_date_once_its_unit_is_known() {
        use DateNumbers::*;
        for (cell, unit) in
            [("37232.55139", Excel), ("1007730840", UnixSeconds), ("1007730840000", UnixMilliseconds)]
        {
            let spelling = Spelling { date_numbers: Some(unit), ..Spelling::default() };
            assert_eq!(read(cell, spelling).unwrap(), "2001-12-07T13:14:00.000Z");
        }
    }
}
