//! A series of records that are written once, of which the newest counts. Nothing in an archive that matters is replaced.
//!
//! ```text
//! <name>.<number>             a record
//! <name>.<number>-<random>    a writer's claim on that number, which is empty
//! <name>                      record 0, as releases up to 0.9.0 wrote it, and later a stub that they refuse
//! ```
//!
//! A writer claims a number and lists the series, and then stores its record and lists again. It has succeeded if neither
//! listing shows a rival at or above its number. Of two rivals at least one sees the other, as with the ballots of Paxos. So
//! this needs no lock and no conditional write, only listings that show what has been stored. A late or repeated request
//! can't do harm, since each name has only one content, and a name is deleted only once a higher one has succeeded.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;

/// The field makes earlier releases take it for a manifest, and so refuse it by its version.
pub const STUB: &[u8] =
    b"{\"version\": 5, \"last_write\": \"see the file of this name with the highest number\"}\n";
const DIGITS: usize = 16;
/// How often a writer outbids its rivals, and a reader misses a record that has just been succeeded.
const MOST_TRIES: u32 = 16;
const PAUSE_PER_TRY: Duration = Duration::from_millis(20);

/// The error of a command whose record doesn't follow the newest one, since another command was faster.
#[derive(Debug)]
pub(crate) struct Overtaken;

impl std::fmt::Display for Overtaken {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("another backup is writing to this archive. The next one deletes what this one has left")
    }
}

/// The files of one series, each by what follows the series' name. A call that fails may still take effect, at any time.
pub(crate) trait Shelf {
    /// Gives each file's length too.
    async fn list(&self) -> Result<BTreeMap<String, u64>>;
    async fn get(&self, suffix: &str) -> Result<Option<Vec<u8>>>;
    /// Makes an empty file, which need not outlast a loss of power.
    async fn mark(&self, suffix: &str) -> Result<()>;
    /// Stores a record for good. A store that can leaves an existing file as it is, and this is then [`Overtaken`].
    async fn create(&self, suffix: &str, bytes: Bytes) -> Result<()>;
    async fn put_stub(&self) -> Result<()>;
    async fn delete(&self, suffix: &str) -> Result<()>;
    /// Whether record 0 is sound, and by its content later than a numbered one.
    fn is_later(&self, _unnumbered: &Newest, _numbered: &Newest) -> bool {
        false
    }
}

/// The end of a series, as of one look.
#[derive(Clone, Debug, Default)]
pub(crate) struct Newest {
    pub number: u64,
    /// There are none if the series has no record.
    pub bytes: Option<Bytes>,
    /// Whether the series has no record, but has had one.
    pub is_lost: bool,
    /// Whether record 0 is still there beside this one, so that an earlier release can go on using the folder.
    pub is_beside_first: bool,
    /// The highest number of any record or claim.
    highest: u64,
    /// The number of the newest numbered record, which record 0 may have superseded.
    listed: u64,
}

impl Newest {
    /// Whether every later record descends from this one. Otherwise a writer that never saw it may yet succeed.
    pub fn is_settled(&self) -> bool {
        self.highest == self.number
    }

    pub fn file_name(&self, series: &str) -> String {
        format!("{series}{}", suffix_of(self.number))
    }
}

/// What a listing shows of a series.
pub(crate) struct Listing {
    /// The records and the claims in ascending order, each with its number.
    files: Vec<(u64, String)>,
    unnumbered_bytes: Option<u64>,
}

impl Listing {
    pub async fn of(shelf: &impl Shelf) -> Result<Self> {
        let all = shelf.list().await?;
        let files = all.keys().filter_map(|suffix| Some((number_in(suffix)?, suffix.clone())));
        Ok(Self { files: files.collect(), unnumbered_bytes: all.get("").copied() })
    }

    /// It is 0 if no record has a number.
    pub fn newest(&self) -> u64 {
        self.files.iter().rfind(|(number, suffix)| *suffix == suffix_of(*number)).map_or(0, |it| it.0)
    }

    /// Whether something has taken the place of the stub that the newest record's writer left. That writer's claim goes
    /// only after the stub has come.
    fn has_lost_its_stub(&self) -> bool {
        let claim = format!("{}-", suffix_of(self.newest()));
        self.newest() > 0
            && self.unnumbered_bytes.is_some_and(|it| it != STUB.len() as u64)
            && !self.files.iter().any(|it| it.1.starts_with(&claim))
    }

    fn highest(&self) -> u64 {
        self.files.last().map_or(0, |it| it.0)
    }

    /// Whether there is no file at or above this number but the claim, and the record if `is_stored`.
    fn is_alone(&self, number: u64, claim: &str, is_stored: bool) -> Result<bool> {
        let (record, above) = (suffix_of(number), self.files.iter().filter(|it| it.0 >= number));
        let (own, others): (Vec<_>, Vec<_>) =
            above.partition(|it| it.1 == claim || is_stored && it.1 == record);
        let is_shown = own.len() == 1 + usize::from(is_stored);
        ensure!(is_shown || !others.is_empty(), "the store doesn't list a file that it has just taken");
        Ok(others.iter().all(|it| is_stored && it.0 == number) && is_shown)
    }
}

fn suffix_of(number: u64) -> String {
    if number == 0 { String::new() } else { format!(".{number:0DIGITS$}") }
}

/// The unfinished copy of a record, in a folder, counts as a claim.
fn number_in(suffix: &str) -> Option<u64> {
    let (digits, rest) = suffix.strip_prefix('.')?.split_at_checked(DIGITS)?;
    let is_ours = digits.bytes().all(|it| it.is_ascii_digit())
        && (rest.is_empty()
            || rest.strip_prefix(['-', '#']).is_some_and(|it| it.bytes().all(|it| it.is_ascii_hexdigit())));
    digits.parse().ok().filter(|&number| is_ours && number > 0)
}

pub(crate) async fn newest(shelf: &impl Shelf) -> Result<Newest> {
    let mut has_seen_stub = false;
    for _ in 0..MOST_TRIES {
        let listing = Listing::of(shelf).await?;
        let number = listing.newest();
        let found = Newest { number, highest: listing.highest(), listed: number, ..Newest::default() };
        if found.number == 0 && listing.unnumbered_bytes.is_none() {
            return Ok(found);
        }
        match shelf.get(&suffix_of(found.number)).await? {
            // The first record may have come after the listing.
            Some(bytes) if bytes == STUB && !has_seen_stub => has_seen_stub = true,
            Some(bytes) if bytes == STUB => return Ok(Newest { is_lost: true, ..found }),
            Some(bytes) => {
                let is_beside_first =
                    number > 0 && listing.unnumbered_bytes.is_some_and(|it| it != STUB.len() as u64);
                let found = Newest { bytes: Some(bytes.into()), is_beside_first, ..found };
                if !listing.has_lost_its_stub() {
                    return Ok(found);
                }
                // An earlier release has written here since, or its backup has been copied in.
                let other = Newest { number: 0, bytes: shelf.get("").await?.map(Bytes::from), ..found };
                return Ok(if shelf.is_later(&other, &found) { other } else { found });
            }
            None => {}
        }
    }
    bail!("the store lists a record that it doesn't have")
}

/// Adds a record after `base`. If this succeeds, the record is settled and on disk. If it fails, the record may be there or not.
pub(crate) async fn append(shelf: &impl Shelf, base: &Newest, bytes: Bytes) -> Result<Newest> {
    let (mut last, mut highest) = (base.clone(), base.highest);
    for tries in 0..MOST_TRIES {
        if tries > 0 {
            tokio::time::sleep((tries * PAUSE_PER_TRY).mul_f64(rand::random())).await;
        }
        let number = if highest == 0 { first_number() } else { highest + 1 };
        ensure!(number < 10_u64.pow(DIGITS as u32), "a file has the highest number that a record can have");
        let claim = format!("{}-{:016x}", suffix_of(number), rand::random::<u64>());
        shelf.mark(&claim).await?;
        let mut listing = Listing::of(shelf).await?;
        if !is_newest(shelf, &listing, &last).await? {
            _ = shelf.delete(&claim).await;
            bail!(Overtaken);
        }
        if listing.is_alone(number, &claim, false)? {
            // From here on the claim stays even after a failure, since the record may arrive late.
            let created = shelf.create(&suffix_of(number), bytes.clone()).await;
            listing = Listing::of(shelf).await?;
            ensure!(listing.newest() <= number, Overtaken);
            last = created.map(|()| Newest {
                number,
                bytes: Some(bytes.clone()),
                is_lost: false,
                is_beside_first: false,
                highest: number,
                listed: number,
            })?;
            if listing.is_alone(number, &claim, true)? {
                return clear_up(shelf, &listing, number).await.map(|()| last);
            }
        }
        highest = listing.highest();
    }
    bail!(Overtaken)
}

/// A series that begins anew, after its folder was deleted, thus passes the old one's records in a mirror that keeps those.
fn first_number() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |it| it.as_secs()) + 1
}

/// An earlier release replaces record 0 in place.
async fn is_newest(shelf: &impl Shelf, listing: &Listing, last: &Newest) -> Result<bool> {
    if listing.newest() != last.listed || last.number > 0 {
        return Ok(listing.newest() == last.listed);
    }
    let found = if listing.unnumbered_bytes.is_some() { shelf.get("").await? } else { None };
    Ok(found.as_deref().filter(|&it| it != STUB) == last.bytes.as_deref())
}

/// Deletes the older records and all claims, unless the store forbids that. Going upwards, it deletes a stalled writer's claim
/// before the record that has overtaken it. So that writer learns of its loss even from a listing that takes time.
async fn clear_up(shelf: &impl Shelf, listing: &Listing, number: u64) -> Result<()> {
    if listing.unnumbered_bytes != Some(STUB.len() as u64) {
        shelf.put_stub().await?;
    }
    for (_, suffix) in listing.files.iter().filter(|it| it.1 != suffix_of(number)) {
        if shelf.delete(suffix).await.is_err() {
            break;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
