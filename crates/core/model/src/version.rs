//! Versions of what nodes say to each other. `docs/explanation/formats.md` explains how a cluster moves from one to the next.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Error;

/// Names a set of messages, commands and stored fields. It rises with each release that adds to them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Version(pub u32);

impl Version {
    /// Tideline 0.1, whose messages had no tags. No later program can talk to it.
    pub const V1: Self = Self(1);
    /// Fields and variants are tagged by name, so that later versions can add to them.
    pub const V2: Self = Self(2);
    /// A collection can be given more replicas.
    pub const V3: Self = Self(3);
    /// The rules, commands and fields that mend faults of the earlier versions. `migrate` brings older folders to this one.
    pub const V4: Self = Self(4);
    /// Records what earlier versions had to infer, such as which parts were committed.
    pub const V5: Self = Self(5);
    /// The rules, commands and fields that mend faults of version 5.
    pub const V6: Self = Self(6);
    /// Names each history, and holds what else `journal/cluster-version-7.md` lists. No cluster serves below this one.
    pub const V7: Self = Self(7);
    /// Records what `journal/cluster-version-8.md` lists. A cluster takes it as soon as all its nodes support it.
    pub const V8: Self = Self(8);
}

/// A log that has never recorded a version is of version 1.
impl Default for Version {
    fn default() -> Self {
        Self::V1
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// The versions that a program can work in, both ends included. Written as `2-3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    pub oldest: Version,
    pub newest: Version,
}

impl VersionRange {
    /// What this program supports. A release that raises `newest` keeps the one before it in the range, so
    /// that nodes can be upgraded one at a time.
    pub const SUPPORTED: Self = Self { oldest: Version::V7, newest: Version::V8 };

    pub fn overlaps(self, other: Self) -> bool {
        self.oldest.max(other.oldest) <= self.newest.min(other.newest)
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.oldest, self.newest)
    }
}

impl FromStr for VersionRange {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse = || {
            let (oldest, newest) = text.split_once('-')?;
            Some(Self { oldest: Version(oldest.parse().ok()?), newest: Version(newest.parse().ok()?) })
        };
        parse().ok_or_else(|| Error::invalid(format!("{text:?} is not a range of versions, such as 2-3")))
    }
}
