//! Dates, which are instants in UTC with a precision of one millisecond. No time-zone database is
//! involved, so their meaning can't change with an update.

use std::fmt;
use std::ops::RangeInclusive;

use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, Timelike, Utc};
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

const DAY_MS: i64 = 86_400_000;
const DAY_LENGTH: usize = "2001-12-07".len();

/// Milliseconds since the Unix epoch, within the years 0000 to 9999.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "i64", into = "i64")]
pub struct Date(i64);

impl Date {
    pub const MIN: Self = Self(-62_167_219_200_000);
    pub const MAX: Self = Self(253_402_300_799_999);

    /// Reads an RFC 3339 instant, or `YYYY-MM-DD` for the first millisecond of that day.
    pub fn parse(text: &str) -> Result<Self> {
        Self::parse_span(text).map(|span| *span.start())
    }

    /// The milliseconds that `text` stands for in a filter. An instant stands for one, and a date
    /// without a time stands for its whole day.
    pub fn parse_span(text: &str) -> Result<RangeInclusive<Self>> {
        let is_day = text.len() == DAY_LENGTH;
        let first = if is_day { instant(&format!("{text}T00:00:00Z")) } else { instant(text) };
        let first = first.ok_or_else(|| {
            let shown: String = text.chars().take(64).collect();
            Error::invalid(format!(
                "{shown:?} is not a date; write 2001-12-07, or 2001-12-07T13:14:00Z with Z or an offset"
            ))
        })?;
        let last = if is_day { first + DAY_MS - 1 } else { first };
        Ok(Self::try_from(first)?..=Self::try_from(last)?)
    }

    pub fn milliseconds(self) -> i64 {
        self.0
    }

    pub(crate) fn day(self) -> NaiveDate {
        self.utc().date_naive()
    }

    /// The first millisecond of `day`, or `None` if that is after the year 9999.
    pub(crate) fn start_of(day: NaiveDate) -> Option<Self> {
        Self::try_from(day.and_time(NaiveTime::MIN).and_utc().timestamp_millis()).ok()
    }

    fn utc(self) -> DateTime<Utc> {
        DateTime::from_timestamp_millis(self.0).expect("chrono has all years of four digits")
    }
}

/// Parses an RFC 3339 instant and rounds it down to the millisecond. A leap second becomes the last
/// millisecond of its minute.
fn instant(text: &str) -> Option<i64> {
    let instant = DateTime::parse_from_rfc3339(text).ok().filter(|_| text.is_ascii())?;
    Some(instant.timestamp() * 1000 + i64::from(instant.timestamp_subsec_millis().min(999)))
}

impl TryFrom<i64> for Date {
    type Error = Error;

    fn try_from(milliseconds: i64) -> Result<Self> {
        if (Self::MIN.0..=Self::MAX.0).contains(&milliseconds) {
            return Ok(Self(milliseconds));
        }
        Err(Error::invalid("a date must lie in the years 0000 to 9999, in UTC"))
    }
}

impl From<Date> for i64 {
    fn from(date: Date) -> i64 {
        date.0
    }
}

/// Writes the form `2001-12-07T13:14:00.000Z`. Hash chains are computed over this form, so it must
/// never change.
impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let utc = self.utc();
        write!(f, "{:04}-{:02}-{:02}T", utc.year(), utc.month(), utc.day())?;
        write!(f, "{:02}:{:02}:{:02}.{:03}Z", utc.hour(), utc.minute(), utc.second(), self.0.rem_euclid(1000))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_cut_to_the_millisecond_before_it_and_returned_in_utc() {
        for (written, returned) in [
            ("2001-12-07", "2001-12-07T00:00:00.000Z"),
            ("2001-12-07T19:30:00.5-05:00", "2001-12-08T00:30:00.500Z"),
            ("1969-12-31T23:59:59.9999996Z", "1969-12-31T23:59:59.999Z"),
            ("2016-12-31T23:59:60.2Z", "2016-12-31T23:59:59.999Z"),
            ("0000-01-01", "0000-01-01T00:00:00.000Z"),
            ("9999-12-31T23:59:59.999999999999Z", "9999-12-31T23:59:59.999Z"),
        ] {
            assert_eq!(Date::parse(written).unwrap().to_string(), returned);
        }
        assert_eq!(Date::parse("0000-01-01"), Ok(Date::MIN));
        assert_eq!(*Date::parse_span("9999-12-31").unwrap().end(), Date::MAX);
    }

    #[test]
    fn what_could_be_read_in_two_ways_is_refused() {
        let without_offset = "2001-12-07T13:14:00";
        let before_all = "0000-01-01T00:00:00+01:00";
        for wrong in ["2001-02-29", "2001-12", "12/07/2001", "20011207", "", without_offset, before_all] {
            assert!(Date::parse(wrong).is_err(), "{wrong}");
        }
    }
}
