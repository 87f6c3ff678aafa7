//! Accounts for every record that is read.

use std::collections::BTreeSet;

use anyhow::{Result, anyhow, ensure};
use serde_json::{Value, json};
use tideline_files::BadRecord;
use tideline_model::Snapshot;

use super::rejects::Rejects;
use crate::table::counted;

/// What became of the records. Once all have been sent, the counts from `inserted` to `rejected` add up to `records`.
#[derive(Default)]
pub struct Totals {
    pub records: u64,
    pub inserted: u64,
    /// Written over an existing document, with `--replace`.
    pub overwritten: u64,
    /// Passed over, because an interrupted run had sent them.
    pub resumed: u64,
    pub unchanged: u64,
    pub removed: u64,
    pub different: u64,
    /// How many of the different have an id that belongs to another scope.
    of_other_scopes: u64,
    /// Skipped by `--replace`, because patches have decided all the fields in which they differ.
    overruled: u64,
    /// Followed by a later record with the same id.
    pub repeated: u64,
    pub rejected: u64,
    /// How many of the rejected were found only while writing, and have no file of rejects to go to.
    left_out: u64,
    /// Why, as the ends of a sentence.
    left_out_for: BTreeSet<&'static str>,
    /// How many records, written or not, have a field that lost to a patch.
    lost_to_patches: u64,
    pub without_text: u64,
    /// How many messages have a Date header that can't be read.
    undated: u64,
    /// A snapshot that holds all that was written or found.
    pub snapshot: Option<Snapshot>,
    rejects: Option<Rejects>,
}

impl Totals {
    pub fn new(rejects: Option<Rejects>) -> Self {
        Self { rejects, ..Self::default() }
    }

    /// Writes a bad record to the file of rejects. If there is no such file, the record is an
    /// error.
    pub fn reject(&mut self, record: &BadRecord) -> Result<()> {
        let stop = || anyhow!("{record}\nMend it, or give --rejects FILE to set bad records aside there");
        self.rejects.as_ref().ok_or_else(stop)?.add(record)?;
        self.rejected += 1;
        Ok(())
    }

    /// Sets aside a record that only the node's load has found to be bad. Others have been written by then, so the import
    /// goes on even without a file of rejects, and fails at its end.
    pub fn reject_late(&mut self, record: &BadRecord, cause: &'static str) -> Result<()> {
        self.left_out_for.insert(cause);
        self.rejected += 1;
        self.left_out += u64::from(self.rejects.is_none());
        self.name(record)
    }

    pub fn add_different(&mut self, record: &BadRecord, is_of_other_scope: bool) -> Result<()> {
        self.of_other_scopes += u64::from(is_of_other_scope);
        self.different += 1;
        self.name(record)
    }

    pub fn add_overruled(&mut self, record: &BadRecord, is_written: bool) -> Result<()> {
        self.overruled += u64::from(!is_written);
        self.lost_to_patches += 1;
        self.name(record)
    }

    /// Such a message is not set aside, since a search by words must still find it.
    pub fn add_undated(&mut self, message: &BadRecord) -> Result<()> {
        self.undated += 1;
        Rejects::ON_STANDARD_ERROR.add(message)
    }

    fn name(&self, record: &BadRecord) -> Result<()> {
        self.rejects.as_ref().unwrap_or(&Rejects::ON_STANDARD_ERROR).add(record)
    }

    fn place(&self) -> String {
        self.rejects.as_ref().unwrap_or(&Rejects::ON_STANDARD_ERROR).place()
    }

    /// Fails if the collection doesn't hold what the input says.
    pub fn check_success(&self) -> Result<()> {
        ensure!(
            self.of_other_scopes == 0,
            "{}, named {}, left out for having an id of a scope that the record doesn't name. All scopes of a collection share \
             its ids, so give another scope's records ids of their own, or a collection of their own. If the other \
             scope has been purged, docs/guides/import-and-export.md says how to take its ids over",
            counted(self.of_other_scopes, "record"),
            self.place()
        );
        ensure!(
            self.different == 0,
            "{}, named {}, left out for differing from the collection's documents. --replace writes them, and keeps \
             the attributes that the input has no column for. A record that would undo a reviewer's patch \
             is still left out: --ignore that column, or let it win with --override ATTRIBUTE and a key from which the \
             document was never hidden. So is one with a text, subject, title, file name or person that its document \
             had before, which may undo a redaction: leave that out, or give --override text, or --override with that attribute",
            counted(self.different, "record"),
            self.place()
        );
        ensure!(
            self.left_out == 0,
            "{}, named above, left out {}. Mend them, or give --rejects FILE to set them aside there",
            counted(self.left_out, "record"),
            Vec::from_iter(self.left_out_for.iter().copied()).join(" or ")
        );
        Ok(())
    }

    pub fn to_json(&self) -> Value {
        json!({
            "records": self.records,
            "documents": self.records - self.repeated - self.rejected,
            "inserted": self.inserted,
            "overwritten": self.overwritten,
            "skipped": self.resumed,
            "unchanged": self.unchanged,
            "removed": self.removed,
            "different": self.different,
            "overruled": self.overruled,
            "replaced": self.repeated,
            "rejected": self.rejected,
            "without_text": self.without_text,
            "snapshot": self.snapshot,
        })
    }

    /// A few sentences that say what happened to the records.
    pub fn describe(&self) -> String {
        let shares = [
            (self.overwritten, "written over existing ones".to_owned()),
            (self.resumed, "done by the interrupted run".to_owned()),
            (self.unchanged, "skipped as already there".to_owned()),
            (self.removed, "skipped as deleted or purged (see --bring-back)".to_owned()),
            (self.different, "skipped as different from what is there".to_owned()),
            (self.overruled, "skipped in favour of patches or later versions".to_owned()),
            (self.repeated, "replaced by a later record with the same id".to_owned()),
            (self.rejected, format!("set aside {}", self.place())),
        ];
        let documents = self.records - shares.iter().map(|(count, _)| count).sum::<u64>();
        let others =
            shares.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!(", {count} {what}"));
        let all = format!("{}: {}", counted(self.records, "record"), counted(documents, "document"));
        let all = all + &String::from_iter(others);
        let blank = match self.without_text {
            0 => String::new(),
            1 => " 1 record has no text.".to_owned(),
            count => format!(" {count} records have no text."),
        };
        let blank = match self.undated {
            0 => blank,
            count => format!("{blank} Ranges of dates will miss {}, named above.", counted(count, "message")),
        };
        let remarks = match self.lost_to_patches {
            0 => blank,
            count => format!(
                "{blank} Patches or later versions overruled values of {}, named {}; `tideline patch` can restore an attribute.",
                counted(count, "record"),
                self.place()
            ),
        };
        match self.snapshot {
            Some(snapshot) => format!("Imported {all}.{remarks} Snapshot {snapshot} shows the documents"),
            None => format!("Read {all}.{remarks} Nothing was written"),
        }
    }
}
