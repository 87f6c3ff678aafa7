//! The time by which keys and tokens expire, and which writes record.

use std::time::{SystemTime, UNIX_EPOCH};

use tideline_model::Date;

/// A clock that is beyond all dates counts as the last, so that everything has expired.
pub fn now() -> Date {
    let milliseconds = SystemTime::now().duration_since(UNIX_EPOCH).ok().map(|time| time.as_millis());
    milliseconds.and_then(|it| Date::try_from(i64::try_from(it).ok()?).ok()).unwrap_or(Date::MAX)
}
