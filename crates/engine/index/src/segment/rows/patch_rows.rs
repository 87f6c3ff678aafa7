//! The content of the patches that a segment holds as changes. They are the segment's last rows.
//!
//! This is the stored form, which history, digests and copies use. Searches don't read it. They get
//! the effect of patches from `crate::segment::patched`, which keeps it beside the segments that hold the
//! patched documents.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tideline_model::{Edit, Salt};

/// The content of the patches that are among a segment's own changes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct PatchRows {
    /// The distinct edits. A review applies the same few edits again and again, so each is stored
    /// once.
    pub edits: Vec<Arc<Edit>>,
    /// For each patch, the index of its edit in `edits`, and its salt.
    pub rows: Vec<(u32, Salt)>,
}

impl PatchRows {
    pub fn new<'a>(patches: impl Iterator<Item = (&'a Arc<Edit>, Salt)>) -> Self {
        let mut all = Self::default();
        let mut places = BTreeMap::new();
        for (edit, salt) in patches {
            let place = *places.entry(edit.digest()).or_insert_with(|| {
                all.edits.push(edit.clone());
                all.edits.len() as u32 - 1
            });
            all.rows.push((place, salt));
        }
        all
    }

    pub fn count(&self) -> u32 {
        self.rows.len() as u32
    }

    pub fn are_well_formed(&self) -> bool {
        self.rows.iter().all(|&(edit, _)| (edit as usize) < self.edits.len())
    }

    pub fn rough_bytes(&self) -> usize {
        size_of_val(&self.rows[..]) + self.edits.iter().map(|edit| edit.bytes()).sum::<usize>()
    }
}
