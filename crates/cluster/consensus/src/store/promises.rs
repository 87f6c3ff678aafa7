//! The empty file `log/promised.R.F`, whose name says that the voter has reserved era R and is fenced at era F.
//!
//! The journal usually records both. This is for a voter whose journal can't be written, since a full disk still
//! allows a rename.

use std::io;

use tideline_runtime::Disk;

use crate::recovery::Era;

#[derive(Clone, Copy, Default)]
pub struct Promises {
    pub reserved: Era,
    pub fenced: Era,
}

impl Promises {
    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        Ok(files(disk)?.into_iter().fold(Self::default(), Self::and))
    }

    /// Makes the file while there is room for that.
    pub fn prepare(disk: &dyn Disk) -> io::Result<()> {
        if files(disk)?.is_empty() { Self::default().save(disk) } else { Ok(()) }
    }

    /// A name is only ever replaced by one that promises as much, so calls may overlap.
    pub fn save(self, disk: &dyn Disk) -> io::Result<()> {
        match files(disk)?.first() {
            Some(&old) => disk.rename(&old.path(), &old.and(self).path())?,
            None => disk.create(&self.path())?.sync()?,
        }
        disk.sync_folder("log")
    }

    fn and(self, other: Self) -> Self {
        Self { reserved: self.reserved.max(other.reserved), fenced: self.fenced.max(other.fenced) }
    }

    fn path(self) -> String {
        format!("log/promised.{}.{}", self.reserved.0, self.fenced.0)
    }
}

fn files(disk: &dyn Disk) -> io::Result<Vec<Promises>> {
    let parse = |name: String| {
        let (reserved, fenced) = name.strip_prefix("promised.")?.split_once('.')?;
        Some(Promises { reserved: Era(reserved.parse().ok()?), fenced: Era(fenced.parse().ok()?) })
    };
    Ok(disk.list("log")?.into_iter().filter_map(parse).collect())
}
