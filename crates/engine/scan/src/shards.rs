//! The shards that one job scans, as one list of segments.

use std::sync::OnceLock;

use tideline_index::{SegmentView, View};
use tideline_model::Result;

pub struct Shards {
    pub views: Vec<View>,
    /// All their segments, and for each the place of its view.
    joined: OnceLock<Result<(Vec<SegmentView>, Vec<usize>)>>,
}

impl Shards {
    pub fn new(views: Vec<View>) -> Self {
        Self { views, joined: OnceLock::new() }
    }

    /// The first call may read files.
    pub fn segments(&self) -> Result<&[SegmentView]> {
        let join = || {
            let (mut segments, mut owners) = (Vec::new(), Vec::new());
            for (place, view) in self.views.iter().enumerate() {
                segments.extend_from_slice(view.segments()?);
                owners.resize(segments.len(), place);
            }
            Ok((segments, owners))
        };
        self.joined.get_or_init(join).as_ref().map(|(segments, _)| &segments[..]).map_err(Clone::clone)
    }

    /// The place of the view that a segment is from.
    pub fn owner(&self, segment: u32) -> usize {
        let joined = self.joined.get().and_then(|joined| joined.as_ref().ok());
        joined.expect("the segment is one of them").1[segment as usize]
    }
}
