//! Reads what an id has said before its last version, and whether some of that has been purged.

use std::collections::BTreeSet;

use tideline_model::{Digest, Document, Pacer, Result, Superseded};

use crate::hidden::LOOK_UP_EFFORT;
use crate::segment::Kind;
use crate::{View, purge};

/// A digest is in a set with room to spare, and then in a message.
const DIGEST_BYTES: usize = 4 * size_of::<Digest>();
/// The effort of digesting one byte of a version, in the units of [`Pacer::spend`].
const DIGESTING_EFFORT: usize = 4;

impl View {
    /// `last` is what [`Self::last_version`] has given.
    pub async fn superseded_by(&self, last: &Document, pace: &mut Pacer) -> Result<Superseded> {
        let segments = self.all_segments();
        let mut changes = purge::supersessions(segments, last.id.as_str())?;
        changes.retain(|change| change.0 <= self.snapshot());
        changes.sort_unstable();
        let kind = |place: u32, ordinal| segments[place as usize].rows.kind(ordinal);
        let last_purge = changes.iter().rfind(|it| kind(it.1, it.2) == Kind::Purge).map(|it| it.0);
        changes.retain(|it| matches!(kind(it.1, it.2), Kind::Upsert | Kind::Erased));
        let (mut superseded, mut held) = (Superseded::default(), pace.room.held());
        if changes.len() < 2 {
            return Ok(superseded);
        }
        pace.spend(DIGESTING_EFFORT * last.total_bytes()).await;
        let kept = BTreeSet::from_iter(Superseded::contents_of(last));
        for (at, &(number, place, ordinal)) in changes.iter().enumerate() {
            pace.spend(LOOK_UP_EFFORT).await;
            let is_purged = Some(number) < last_purge || kind(place, ordinal) == Kind::Erased;
            if is_purged || !superseded.purged_from.is_empty() {
                let scopes =
                    if is_purged { &mut superseded.purged_from } else { &mut superseded.refilled_in };
                scopes.extend(Some(self.scope_of_version(place, ordinal)?).filter(|it| !scopes.contains(it)));
            }
            if !is_purged && at + 1 < changes.len() {
                let version = segments[place as usize].document(ordinal)?;
                pace.spend(DIGESTING_EFFORT * version.total_bytes()).await;
                for digest in Superseded::contents_of(&version).filter(|it| !kept.contains(it)) {
                    held.add(usize::from(superseded.contents.insert(digest)) * DIGEST_BYTES)?;
                }
            }
        }
        Ok(superseded)
    }
}
