//! Which snapshots showed a segment's erased versions, by their scopes. Those are the snapshots that its purges have
//! spoiled, so a search at an old one need not look any purge up.
//!
//! A file with erased versions has this as a section, in the tagged encoding. It says nothing that the rows don't, and
//! for a segment without it, it is worked out from those. Versions that began and ended together share one entry.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tideline_model::{DocId, ErasedScope, Error, Result, Scope, Snapshot, Value};

use super::rows::RowList;
use super::sink::Sink;
use super::{Kind, Segment};

pub(super) const ERASED_LIVES: &str = "erased/lives";

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ErasedLives {
    /// In the order of the scopes. `None` stands for the versions without one.
    by_scope: Vec<(Option<Value>, Lives)>,
    /// Those that were erased without a record of their scope, and count in every one.
    unknown: Lives,
}

#[derive(Default, Serialize, Deserialize)]
struct Lives {
    /// The write that began some versions, the one that ended them, and how many they are.
    ended: Vec<(Snapshot, Snapshot, u32)>,
    /// The id and the number of each version whose end wasn't known. A restore brings versions before their purges.
    open: Vec<(DocId, Snapshot)>,
}

/// Finds the write that ended the version of an id that has this number.
pub(crate) type EndOf<'a> = &'a dyn Fn(&str, Snapshot) -> Result<Option<Snapshot>>;

impl ErasedLives {
    /// Finds the ends of erased versions, each given by its id, number and scope, among the writes up to `through`.
    fn new(
        end_of: EndOf,
        versions: impl Iterator<Item = Result<(DocId, Snapshot, ErasedScope)>>,
        through: Snapshot,
    ) -> Result<Self> {
        let (mut by_scope, mut unknown) = (BTreeMap::<_, Lives>::new(), Lives::default());
        for version in versions {
            let (id, number, scope) = version?;
            let lives = match scope {
                ErasedScope::Known(value) => by_scope.entry(value).or_default(),
                ErasedScope::Unknown => &mut unknown,
            };
            match end_of(id.as_str(), number)?.filter(|&end| end <= through) {
                Some(end) => lives.ended.push((number, end, 1)),
                None => lives.open.push((id, number)),
            }
        }
        for Lives { ended, .. } in by_scope.values_mut().chain([&mut unknown]) {
            let alike = ended.drain(..).sorted_unstable().dedup_with_count();
            *ended = alike.map(|(count, (number, end, _))| (number, end, count as u32)).collect();
        }
        Ok(Self { by_scope: by_scope.into_iter().collect(), unknown })
    }

    /// Adds the section to a new file, if that has erased versions. It names only writes that are saved.
    pub fn write(rows: &RowList, end_of: EndOf, sink: &mut impl Sink) -> Result<()> {
        let erased = rows.tombstones.iter().filter(|(_, tombstone)| tombstone.kind() == Kind::Erased);
        let mut versions =
            erased.map(|(&at, it)| Ok((rows.id(at).into(), rows.number(at), it.clone().scope()))).peekable();
        if versions.peek().is_none() {
            return Ok(());
        }
        sink.section(
            ERASED_LIVES,
            &tideline_codec::encode(&Self::new(end_of, versions, rows.removals_through)?),
        )
    }

    pub fn of(end_of: EndOf, segment: &Segment) -> Result<Self> {
        if let Some(section) = segment.sections.get(ERASED_LIVES) {
            return tideline_codec::decode(&section.read_all()?).map_err(|it| Error::corrupt(it.to_string()));
        }
        let mut reader = segment.row_reader();
        let version = |ordinal| {
            let scope = reader.tombstone(ordinal)?.map(|it| it.scope()).unwrap_or_default();
            Ok((reader.id(ordinal)?.into(), reader.number(ordinal)?, scope))
        };
        Self::new(end_of, segment.rows.ordinals(Kind::Erased).map(version), Snapshot(u64::MAX))
    }

    fn of_scope(&self, scope: Option<&Scope>) -> impl Iterator<Item = &Lives> {
        let scopes = match scope {
            Some(scope) => {
                let place = self.by_scope.binary_search_by(|it| it.0.as_ref().cmp(&Some(&scope.value)));
                place.map_or(&[][..], |place| &self.by_scope[place..=place])
            }
            None => &self.by_scope[..],
        };
        scopes.iter().map(|it| &it.1).chain([&self.unknown])
    }

    /// Whether any of the versions may have been in the scope.
    pub fn has_any_in(&self, scope: Option<&Scope>) -> bool {
        self.of_scope(scope).any(|lives| !lives.ended.is_empty() || !lives.open.is_empty())
    }

    /// How many of the versions `snapshot` showed. With a `scope`, only those count that may have been in it.
    pub fn shown_at(&self, end_of: EndOf, snapshot: Snapshot, scope: Option<&Scope>) -> Result<u64> {
        let mut count = 0;
        for Lives { ended, open } in self.of_scope(scope) {
            let shown = ended.iter().filter(|(number, end, _)| (*number..*end).contains(&snapshot));
            count += shown.map(|it| u64::from(it.2)).sum::<u64>();
            for (id, number) in open.iter().filter(|it| it.1 <= snapshot) {
                count += u64::from(end_of(id.as_str(), *number)?.is_none_or(|end| snapshot < end));
            }
        }
        Ok(count)
    }

    pub fn heap_bytes(&self) -> usize {
        let all = self.by_scope.iter().map(|it| &it.1).chain([&self.unknown]);
        let lives = all.map(|it| size_of_val(&it.ended[..]) + size_of_val(&it.open[..]));
        size_of_val(&self.by_scope[..]) + lives.sum::<usize>()
    }
}
