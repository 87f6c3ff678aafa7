//! Reads a snapshot's documents by their ids.

use std::collections::{BTreeMap, BTreeSet};

use tideline_model::{DocId, Document, ErrorCode, Result, Value};
use tideline_runtime::read_many;

use crate::View;
use crate::purge::{self, ChangeRef};

/// A document's segment, by its place among all of a view's, and its ordinal there.
type Location = (u32, u32);

/// So many ids are looked up side by side.
const IDS_AT_ONCE: usize = 32;

impl View {
    /// The document with this id at the view's snapshot. It fails with `snapshot_purged` if that
    /// version has been purged.
    pub fn document(&self, id: &DocId) -> Result<Option<Document>> {
        self.locate(id, None)?.map(|location| self.document_at(location, true)).transpose()
    }

    /// Like [`Self::document`], for the first of `ids`: at least one, and about `bytes` of them at most. What isn't
    /// cached is read in one batch, and vectors are read only if they are wanted.
    pub async fn documents(
        &self,
        ids: &[DocId],
        with_vectors: bool,
        bytes: usize,
    ) -> Result<Vec<Option<Document>>> {
        self.read_page(ids, with_vectors, bytes, |location| self.document_at(location, with_vectors)).await
    }

    /// Like [`Self::documents`], with nothing but their ids and texts.
    pub async fn texts(&self, ids: &[DocId], bytes: usize) -> Result<Vec<Option<Document>>> {
        let read = |(place, ordinal): Location| self.all_segments()[place as usize].read_text(ordinal);
        self.read_page(ids, false, bytes, read).await
    }

    /// Like [`Self::documents`], with nothing but their attributes. No text is decompressed.
    pub async fn attributes(&self, ids: &[DocId], bytes: usize) -> Result<Vec<Option<Document>>> {
        let read = |(place, ordinal): Location| {
            self.patched(self.all_segments()[place as usize].read_attributes(ordinal)?, (place, ordinal))
        };
        self.read_page(ids, false, bytes, read).await
    }

    /// A length that none of these lists of the document exceeds. Its record is read only if that would be above `exact_above`.
    pub fn longest_list(&self, id: &DocId, names: &BTreeSet<String>, exact_above: usize) -> Result<usize> {
        let (place, ordinal) = match self.locate(id, None) {
            Ok(Some(location)) => location,
            Err(error) if error.code != ErrorCode::SnapshotPurged => return Err(error),
            _ => return Ok(0),
        };
        let (segment, patches) = (&self.all_segments()[place as usize], self.patches_of(place, ordinal)?);
        let longest = |mut attributes: BTreeMap<String, Value>| {
            patches.apply(&mut attributes)?;
            let length =
                |name| if let Some(Value::Keywords(list)) = attributes.get(name) { list.len() } else { 0 };
            Ok(names.iter().map(length).max().unwrap_or(0))
        };
        // Each keyword takes at least a byte of the record.
        match segment.record_bytes(ordinal)? + longest(BTreeMap::new())? {
            bound if bound <= exact_above => Ok(bound),
            _ => longest(segment.read_attributes(ordinal)?.attributes),
        }
    }

    async fn read_page(
        &self,
        ids: &[DocId],
        with_vectors: bool,
        bytes: usize,
        read: impl Fn(Location) -> Result<Document>,
    ) -> Result<Vec<Option<Document>>> {
        let (mut locations, mut reads, mut stored_bytes) = (Vec::new(), Vec::new(), 0);
        let live = |some| purge::live_versions(self.all_segments(), some, self.snapshot());
        for (id, live) in ids.iter().zip(ids.chunks(IDS_AT_ONCE).flat_map(live)) {
            let location = self.locate(id, live)?;
            locations.push(location);
            if let Some((place, ordinal)) = location {
                stored_bytes +=
                    self.all_segments()[place as usize].name_reads(ordinal, with_vectors, &mut reads)?;
            }
            if stored_bytes >= bytes {
                break;
            }
        }
        // This only fills the page cache. The reads below check the bytes, and report any error.
        drop(read_many(reads).await);
        let (mut page, mut size) = (Vec::new(), 0);
        for location in locations {
            let document = location.map(&read).transpose()?;
            size += document.as_ref().map_or(1, Document::total_bytes);
            page.push(document);
            if size >= bytes {
                break;
            }
        }
        Ok(page)
    }

    /// `live` is the version that the snapshot shows, if that is known to be live.
    fn locate(&self, id: &DocId, live: Option<ChangeRef>) -> Result<Option<Location>> {
        let (segments, snapshot) = (self.all_segments(), self.snapshot());
        let version = if live.is_some() { live } else { purge::version_at(segments, id.as_str(), snapshot)? };
        let Some(version @ (_, place, ordinal)) = version else {
            return Ok(None);
        };
        if purge::is_purged_after(segments, id.as_str(), snapshot)?
            || purge::is_erased(segments, id.as_str(), version, snapshot)?
        {
            return Err(purge::refusal(snapshot));
        }
        Ok(Some((place, ordinal)))
    }

    fn document_at(&self, (place, ordinal): Location, with_vectors: bool) -> Result<Document> {
        let segment = &self.all_segments()[place as usize];
        self.patched(
            segment.read_document(&mut segment.row_reader(), ordinal, with_vectors)?,
            (place, ordinal),
        )
    }

    fn patched(&self, mut document: Document, (place, ordinal): Location) -> Result<Document> {
        self.patches_of(place, ordinal)?.apply(&mut document.attributes)?;
        Ok(document)
    }
}
