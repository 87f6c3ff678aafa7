//! Merges indexes term by term, without analysing any text again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use tideline_model::Result;

use crate::Postings;
use crate::list::{Block, Draft, List};
use crate::postings::Writer;

/// In place of a new ordinal: the document is left out of the merged index.
pub const DROPPED: u32 = u32::MAX;

/// Each input comes with the new ordinal of each of its documents. Together those are `0..n` in
/// any order. The result is, byte for byte, what [`build`](crate::build) gives for the same texts.
pub fn merge(inputs: &[(&Postings, &[u32])]) -> Result<Vec<u8>> {
    let mut writer = Writer::new(merged_lengths(inputs));
    let mut terms: Vec<_> = inputs.iter().map(|(input, _)| input.dictionary.starting_with(b"")).collect();
    let mut next_term = |input: usize| terms[input].next().map(|(term, list)| Reverse((term, input, list)));
    let mut heads: BinaryHeap<_> = (0..inputs.len()).filter_map(&mut next_term).collect();
    let (mut gathered, mut draft) = (Gathered::default(), Draft::default());
    while let Some(Reverse((term, input, list))) = heads.pop() {
        let (postings, new_ordinals) = inputs[input];
        gathered.add(postings.list_at(list), new_ordinals)?;
        heads.extend(next_term(input));
        if heads.peek().is_none_or(|Reverse((next, ..))| *next != term) {
            gathered.drain_into(&mut draft);
            writer.add(term, &draft);
        }
    }
    Ok(writer.finish())
}

fn merged_lengths(inputs: &[(&Postings, &[u32])]) -> Vec<u32> {
    let kept = inputs.iter().flat_map(|(_, new_ordinals)| *new_ordinals).filter(|&&new| new != DROPPED);
    let mut lengths = vec![None; kept.count()];
    for (input, new_ordinals) in inputs {
        assert_eq!(new_ordinals.len(), input.documents() as usize, "every document has a fate");
        for (old, &new) in (0..).zip(*new_ordinals).filter(|(_, new)| **new != DROPPED) {
            lengths[new as usize] = Some(input.length(old));
        }
    }
    lengths.into_iter().map(|length| length.expect("no two documents get one ordinal")).collect()
}

/// One term's surviving postings, input after input.
#[derive(Default)]
struct Gathered {
    postings: Vec<Posting>,
    gaps: Vec<u32>,
}

struct Posting {
    ordinal: u32,
    frequency: u32,
    first_gap: usize,
}

impl Gathered {
    fn add(&mut self, list: List, new_ordinals: &[u32]) -> Result<()> {
        let mut block = Block::new(list);
        for index in 0..list.blocks() {
            block.load(index);
            let mut first_gap = self.gaps.len();
            let (ordinals, frequencies) = block.postings();
            for (&old, &frequency) in ordinals.iter().zip(frequencies) {
                let ordinal = new_ordinals[old as usize];
                if ordinal != DROPPED {
                    self.postings.push(Posting { ordinal, frequency, first_gap });
                    first_gap += frequency as usize;
                }
            }
            let is_kept = |old| new_ordinals[old as usize] != DROPPED;
            block.for_each_gaps(is_kept, |_, gaps| self.gaps.extend(gaps))?;
        }
        Ok(())
    }

    fn drain_into(&mut self, draft: &mut Draft) {
        // The stable sort finds each input's ascending run and only merges them.
        self.postings.sort_by_key(|posting| posting.ordinal);
        draft.clear();
        for posting in self.postings.drain(..) {
            draft.ordinals.push(posting.ordinal);
            draft.frequencies.push(posting.frequency);
            draft.gaps.extend(&self.gaps[posting.first_gap..][..posting.frequency as usize]);
        }
        self.gaps.clear();
    }
}
