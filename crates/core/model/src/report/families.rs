//! How a term report counts families, whose members can be on any shards.
//!
//! Each segment lists its families, how many members of each it has, and which families each term
//! hits. The coordinator joins these lists on the families' keys. If the lists are too long for one
//! round, the families are divided into partitions by a hash of their keys. Each family is in
//! exactly one partition, so the figures of the partitions simply add up.

use std::collections::{BTreeMap, HashMap};
use std::num::NonZero;

use serde::{Deserialize, Serialize};

use crate::{Filter, TermReport, TermTable, Value};

/// What a shard is asked in one round of a term report.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShardTerms {
    pub report: TermReport,
    pub within: Option<Filter>,
    pub partition: Partition,
    /// If the shard's list of families would be larger than about this, the shard asks for a finer
    /// partition instead of sending it.
    pub max_bytes: usize,
    /// Whether to count the documents that purges have left of the snapshot, instead of failing.
    /// Only a rerun does this, and its receipt then checks the result.
    pub is_salvage: bool,
}

/// A shard's answer for one partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TermShare {
    /// The shard's counts. At this stage `with_families` includes only the hits that have no
    /// family; the coordinator adds the rest.
    pub table: TermTable,
    pub segments: Vec<SegmentFamilies>,
}

/// A subset of the families: those whose hash leaves `remainder` when it is divided by `modulus`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    remainder: u32,
    modulus: NonZero<u32>,
}

/// The families that have a member in one segment, numbered from 0. Their data is stored end to
/// end, because allocating and freeing a million separate lists would take longer than counting the
/// terms.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SegmentFamilies {
    pub keys: String,
    /// For each family, the length of its key in `keys` and the number of its entries in `members`.
    pub lengths: Vec<(u32, u32)>,
    /// Pairs of a group's number and how many of a family's members are in that group. Group 0 has
    /// all documents, and the others are those of the report's split.
    pub members: Vec<(u32, u32)>,
    /// The split's value for each group from 1 on.
    pub groups: Vec<Option<Value>>,
    /// For each row of the report, the families in which that row has a hit.
    pub hit: Vec<FamilySet>,
}

/// A set of families' numbers, stored as the varint-encoded gaps between them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FamilySet(#[serde(with = "serde_bytes")] Vec<u8>);

impl Partition {
    pub const WHOLE: Self = Self { remainder: 0, modulus: NonZero::<u32>::MIN };
    /// A partition whose modulus has reached this is not divided again.
    const FINEST: u32 = 1 << 16;
    const MAX_PIECES: usize = 256;

    pub fn contains(self, family: &str) -> bool {
        self == Self::WHOLE
            || twox_hash::XxHash3_64::oneshot(family.as_bytes()) as u32 % self.modulus == self.remainder
    }

    /// Whether this is the partition that also counts the documents without a family.
    pub fn is_first(self) -> bool {
        self.remainder == 0
    }

    pub fn can_be_divided(self) -> bool {
        self.modulus.get() < Self::FINEST
    }

    /// Divides this partition into about `pieces` smaller ones, and at least two.
    pub fn divided(self, pieces: usize) -> impl Iterator<Item = Self> {
        let pieces = pieces.clamp(2, Self::MAX_PIECES) as u32;
        let modulus = self.modulus.saturating_mul(NonZero::new(pieces).expect("it is at least two"));
        (0..pieces).map(move |piece| Self { remainder: self.remainder + piece * self.modulus.get(), modulus })
    }
}

impl FamilySet {
    /// Builds the set from numbers in ascending order.
    pub fn of(numbers: impl Iterator<Item = u32>) -> Self {
        let mut bytes = Vec::new();
        let mut previous = 0;
        for number in numbers {
            bytes = postcard::to_extend(&(number - previous), bytes).expect("writing to memory can't fail");
            previous = number;
        }
        Self(bytes)
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    fn iter(&self) -> impl Iterator<Item = usize> {
        let mut rest = &self.0[..];
        let mut number = 0;
        std::iter::from_fn(move || {
            let (gap, after) = postcard::take_from_bytes::<u32>(rest).ok()?;
            rest = after;
            number += gap as usize;
            Some(number)
        })
    }
}

impl SegmentFamilies {
    pub fn len(&self) -> usize {
        self.lengths.len()
    }

    pub fn is_empty(&self) -> bool {
        self.lengths.is_empty()
    }

    /// Adds a family. `groups` lists every group of every member, so a group appears once for each
    /// member in it.
    pub fn push(&mut self, key: &str, groups: &mut [usize]) {
        groups.sort_unstable();
        let before = self.members.len();
        self.members
            .extend(groups.chunk_by(|a, b| a == b).map(|alike| (alike[0] as u32, alike.len() as u32)));
        self.keys.push_str(key);
        self.lengths.push((key.len() as u32, (self.members.len() - before) as u32));
    }

    /// About how many bytes this takes in a message.
    pub fn bytes(&self) -> usize {
        const PAIR_BYTES: usize = 3;
        let hit: usize = self.hit.iter().map(FamilySet::bytes).sum();
        self.keys.len() + PAIR_BYTES * (self.lengths.len() + self.members.len()) + hit
    }
}

/// The families of all segments, joined on their keys and numbered anew.
struct Joined {
    /// For each segment, the new number of each of its families.
    numbers: Vec<Vec<u32>>,
    /// The split's value for each group from 1 on.
    groups: Vec<Option<Value>>,
    /// Sorted triples of a family, a group, and how many of the family's members are in the group.
    members: Vec<(u32, u32, u32)>,
    /// The index in `members` at which each family's entries begin, followed by the total length.
    starts: Vec<usize>,
}

impl TermTable {
    /// Completes `with_families`, by adding the members of each family to every row that hits it.
    /// `segments` must be all of the snapshot's segments, for one partition. Returns `None` if one
    /// of them is malformed.
    pub fn add_families(&mut self, segments: &[SegmentFamilies]) -> Option<()> {
        let joined = Joined::new(segments)?;
        let mut last_rows = vec![usize::MAX; joined.starts.len()];
        for row in 0..self.whole.rows.len() {
            let mut sums = vec![0; 1 + joined.groups.len()];
            for (segment, numbers) in segments.iter().zip(&joined.numbers) {
                for family in segment.hit.get(row)?.iter() {
                    let family = *numbers.get(family)? as usize;
                    if std::mem::replace(&mut last_rows[family], row) != row {
                        let members = &joined.members[joined.starts[family]..joined.starts[family + 1]];
                        members
                            .iter()
                            .for_each(|&(_, group, count)| sums[group as usize] += u64::from(count));
                    }
                }
            }
            self.whole.rows[row].with_families += sums[0];
            for (value, &sum) in joined.groups.iter().zip(&sums[1..]).filter(|(_, sum)| **sum > 0) {
                self.group(value.clone()).rows[row].with_families += sum;
            }
        }
        Some(())
    }
}

impl Joined {
    fn new(segments: &[SegmentFamilies]) -> Option<Self> {
        let mut joined =
            Self { numbers: Vec::new(), groups: Vec::new(), members: Vec::new(), starts: Vec::new() };
        // A hash map is safe here: it is never iterated over, so its order can't affect the
        // result.
        let mut families = HashMap::with_capacity(segments.iter().map(SegmentFamilies::len).sum());
        let mut groups = BTreeMap::new();
        for segment in segments {
            let mut own_groups = vec![0];
            for value in &segment.groups {
                own_groups.push(*groups.entry(value).or_insert_with(|| {
                    joined.groups.push(value.clone());
                    joined.groups.len() as u32
                }));
            }
            joined.add(segment, &own_groups, &mut families)?;
        }
        joined.members.sort_unstable();
        joined.members.dedup_by(|next, kept| {
            let is_alike = (next.0, next.1) == (kept.0, kept.1);
            kept.2 = kept.2.saturating_add(if is_alike { next.2 } else { 0 });
            is_alike
        });
        joined.starts = vec![0; families.len() + 1];
        joined.members.iter().for_each(|entry| joined.starts[entry.0 as usize + 1] += 1);
        for family in 0..families.len() {
            joined.starts[family + 1] += joined.starts[family];
        }
        Some(joined)
    }

    fn add<'a>(
        &mut self,
        segment: &'a SegmentFamilies,
        own_groups: &[u32],
        families: &mut HashMap<&'a str, u32>,
    ) -> Option<()> {
        let mut keys = segment.keys.as_str();
        let mut members = segment.members.iter();
        let mut numbers = Vec::with_capacity(segment.len());
        for &(key_length, entries) in &segment.lengths {
            let (key, rest) = keys.split_at_checked(key_length as usize)?;
            keys = rest;
            let next = families.len() as u32;
            let family = *families.entry(key).or_insert(next);
            numbers.push(family);
            for &(group, count) in members.by_ref().take(entries as usize) {
                self.members.push((family, *own_groups.get(group as usize)?, count));
            }
        }
        self.numbers.push(numbers);
        Some(())
    }
}
