//! The sections of a segment's planes, of which the late ones are in memory only while the node has room for them.

use std::ops::Range;

use tideline_container::{Section, Sections};
use tideline_model::Result;
use tideline_vectors::{LatePlanes, PlaneBytes, Planes};

use crate::segment::Segment;

/// About what the disk reads for an f32 row that a late plane would have ruled out.
const BYTES_PER_MISSED_ROW: usize = 4096;

/// The codes and the measures of each plane.
struct PlaneSections(Vec<[Section; 2]>);

pub(super) fn section_names(plane: usize) -> [String; 2] {
    [format!("plane/{plane}"), format!("measures/{plane}")]
}

/// Brings the first `pinned` of so many planes into memory.
pub(super) fn read_planes(sections: &Sections, planes: usize, pinned: usize) -> Result<Planes> {
    let sections_of =
        |plane| section_names(plane).map(|name| sections.get(&name).cloned().unwrap_or_default());
    let all = Vec::from_iter((0..planes).map(sections_of));
    let read = |[codes, measures]: &[Section; 2]| {
        Ok(PlaneBytes { codes: codes.read_all()?, measures: measures.read_all()? })
    };
    let pinned = all[..pinned].iter().map(read).collect::<Result<_>>()?;
    Ok(Planes { pinned, late: Some(Box::new(PlaneSections(all))) })
}

impl LatePlanes for PlaneSections {
    fn in_memory(&self, plane: usize) -> Option<PlaneBytes> {
        let [codes, measures] = self.0.get(plane)?;
        Some(PlaneBytes { codes: codes.pinned()?, measures: measures.pinned()? })
    }

    fn read(&self, plane: usize, rows: Range<usize>) -> Result<PlaneBytes> {
        let ([codes, measures], [of_codes, of_measures]) = (&self.0[plane], PlaneBytes::ranges(rows));
        Ok(PlaneBytes { codes: codes.read(of_codes)?, measures: measures.read(of_measures)? })
    }

    fn note_missed(&self, plane: usize, rows: usize) {
        self.0[plane][0].note_wanted(rows * BYTES_PER_MISSED_ROW);
    }
}

impl Segment {
    fn planes(&self) -> impl Iterator<Item = [Section; 2]> {
        (0..).map(section_names).map_while(|[codes, measures]| {
            Some([self.sections.get(&codes)?.clone(), self.sections.get(&measures)?.clone()])
        })
    }

    /// Since the last call: the most bytes for which any plane was wanted, and the number and the sections of the first
    /// wanted one that is not pinned.
    pub fn take_wanted_plane(&self) -> (u64, Option<(usize, [Section; 2])>) {
        let (mut most_bytes, mut first) = (0, None);
        for (number, sections) in self.planes().enumerate() {
            let bytes = sections[0].take_wanted_bytes();
            most_bytes = most_bytes.max(bytes);
            if first.is_none() && bytes > 0 && sections[1].pinned().is_none() {
                first = Some((number, sections));
            }
        }
        (most_bytes, first)
    }

    /// What [`Self::unpin_planes`] would free.
    pub fn late_plane_bytes(&self) -> usize {
        self.planes().flatten().map(|section| section.freeable_bytes()).sum()
    }

    /// Frees the late planes. The first ones belong to the codes, and stay.
    pub fn unpin_planes(&self) {
        self.planes().flatten().for_each(|section| section.unpin());
    }
}
