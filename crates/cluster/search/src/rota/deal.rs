//! Deals a collection's shards to their replicas. No IO. A shard is known by its index, and a node by its place.
//!
//! A shard's scans are cheaper the more of them meet in one pass. So each shard has one replica that scans it, unless
//! that leaves the nodes uneven. It is then shared in *pieces*, and each search draws one of those.

use std::collections::VecDeque;
use std::ops::Range;

use foldhash::HashMap;
use tideline_model::NodeId;

pub(super) const PIECES: u8 = 8;
/// The part of a shard's work that is fetching its rows, which every replica with a piece of it has to do.
const FETCH_SHARE: f32 = 0.2;
/// A replica that has no piece of a shard takes at least so many, since fewer are not worth the fetch.
const FEWEST_NEW_PIECES: u8 = 2;

/// What a move must gain in a [sparse](Layout::is_sparse) collection. Otherwise all such collections would flock to the fastest node.
const LEAST_SPARSE_GAIN: f32 = 0.3;

/// Who holds which shard. A *slot* is one replica, and those of a shard are neighbours.
pub(super) struct Layout {
    pub nodes: Vec<NodeId>,
    /// The place and the shard of each slot.
    slots: Vec<(usize, usize)>,
    /// Each shard's first slot, and then the number of slots.
    starts: Vec<usize>,
    /// The slots of each place.
    holdings: Vec<Vec<usize>>,
}

/// What a move must gain, and whether it may divide a shard.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// The share by which the nodes that take work must stay less full than the one that gives it was.
    pub least_gain: f32,
    pub may_divide: bool,
}

impl Layout {
    pub fn new(shards: impl Iterator<Item = impl Iterator<Item = NodeId>>) -> Self {
        let mut layout = Self { nodes: Vec::new(), slots: Vec::new(), starts: vec![0], holdings: Vec::new() };
        let mut places = HashMap::<NodeId, usize>::default();
        for (shard, replicas) in shards.enumerate() {
            for node in replicas {
                let place = *places.entry(node).or_insert(layout.nodes.len());
                if place == layout.nodes.len() {
                    layout.nodes.push(node);
                    layout.holdings.push(Vec::new());
                }
                layout.holdings[place].push(layout.slots.len());
                layout.slots.push((place, shard));
            }
            layout.starts.push(layout.slots.len());
        }
        layout
    }

    pub fn shards(&self) -> usize {
        self.starts.len() - 1
    }

    /// Whether some nodes are left without a shard. They are not idle for that, since they scan other collections.
    fn is_sparse(&self) -> bool {
        self.shards() < self.nodes.len()
    }

    fn slots_of(&self, shard: usize) -> Range<usize> {
        self.starts[shard]..self.starts[shard + 1]
    }

    pub fn places_of(&self, shard: usize) -> impl ExactSizeIterator<Item = usize> + Clone {
        self.slots[self.slots_of(shard)].iter().map(|&(place, _)| place)
    }

    /// Each slot's pieces if shards are dealt out by count. A shard keeps those that it had `before`, if it can.
    pub fn homes(&self, before: Option<(&Self, &[u8])>) -> Vec<u8> {
        let (mut pieces, mut dealt) = (vec![0; self.slots.len()], vec![0; self.nodes.len()]);
        for shard in 0..self.shards() {
            let had = |slot: usize| {
                let (old, pieces) = before?;
                let is_same = |&it: &usize| old.nodes[old.slots[it].0] == self.nodes[self.slots[slot].0];
                Some(pieces[old.slots_of(shard).find(is_same)?])
            };
            self.slots_of(shard).for_each(|slot| pieces[slot] = had(slot).unwrap_or(0));
            let left = PIECES - pieces[self.slots_of(shard)].iter().sum::<u8>();
            if let Some(home) = self.slots_of(shard).min_by_key(|&slot| dealt[self.slots[slot].0]) {
                pieces[home] += left;
                dealt[self.slots[home].0] += usize::from(left);
            }
        }
        pieces
    }

    /// Whether `pieces` deal out every shard exactly once.
    pub fn fits(&self, pieces: &[u8]) -> bool {
        let dealt = |shard| pieces[self.slots_of(shard)].iter().map(|&it| usize::from(it)).sum::<usize>();
        pieces.len() == self.slots.len()
            && (0..self.shards()).all(|shard| dealt(shard) == usize::from(PIECES))
    }

    /// The place that has the piece of this shard which a search has drawn.
    pub fn owner(&self, pieces: &[u8], shard: usize, draw: u8) -> Option<usize> {
        let mut left = draw.wrapping_add(shard as u8) % PIECES;
        let has_it = |&slot: &usize| left.checked_sub(pieces[slot]).map(|rest| left = rest).is_none();
        self.slots_of(shard).find(has_it).map(|slot| self.slots[slot].0)
    }

    /// A place for each of `shards`, and few places in all: a greedy set cover. A shard goes to its replica with the
    /// best `rank`, and among those to the one that could take the most shards, which then takes them all.
    ///
    /// It begins at a `random` shard. From a fixed one, nearly all covers would use the same nodes.
    pub fn cover<R: Ord + Copy>(
        &self,
        shards: &[usize],
        rank: impl Fn(usize) -> R,
        random: usize,
    ) -> Vec<Option<usize>> {
        // Each shard that has no place yet has the best rank among its replicas, and is left to one of that rank.
        let (mut chosen, mut open) = (vec![None; self.shards()], vec![None; self.shards()]);
        shards.iter().for_each(|&shard| open[shard] = self.places_of(shard).map(&rank).max());
        let held = |place: usize| self.holdings[place].iter().map(|&slot| self.slots[slot].1);
        let (before, after) = shards.split_at(random % shards.len().max(1));
        for &shard in after.iter().chain(before) {
            let Some(best) = open[shard] else { continue };
            let places = self.places_of(shard).filter(|&place| rank(place) == best);
            let turn = (random >> 16) % places.clone().count();
            let bid = |&place: &usize| held(place).filter(|&it| open[it] == Some(best)).count();
            let place = places.clone().skip(turn).chain(places.take(turn)).max_by_key(bid);
            for it in place.into_iter().flat_map(held) {
                if open[it] == Some(best) {
                    (chosen[it], open[it]) = (place, None);
                }
            }
        }
        chosen
    }

    pub fn has_moves(&self, pieces: &[u8], speeds: &[f32], terms: Terms) -> bool {
        Deal::levelled(self, pieces.to_vec(), speeds, terms).pieces != pieces
    }

    /// Improves `pieces` for nodes of these `speeds`. Shards stay whole unless dividing them does better.
    pub fn redeal(&self, pieces: &[u8], speeds: &[f32], terms: Terms) -> Vec<u8> {
        let mut whole = vec![0; pieces.len()];
        let main_slots =
            (0..self.shards()).filter_map(|it| self.slots_of(it).max_by_key(|&slot| pieces[slot]));
        main_slots.for_each(|slot| whole[slot] = PIECES);
        let start = if self.is_sparse() && !terms.may_divide { self.homes(None) } else { whole.clone() };
        let anew = Deal::levelled(self, start, speeds, terms);
        if !terms.may_divide || whole == pieces {
            return anew.pieces;
        }
        let kept = Deal::levelled(self, pieces.to_vec(), speeds, terms);
        let is_better = anew.passes() < kept.passes() && anew.fullest() <= kept.fullest();
        if is_better { anew.pieces } else { kept.pieces }
    }
}

struct Deal<'a> {
    layout: &'a Layout,
    speeds: &'a [f32],
    pieces: Vec<u8>,
    /// The work of each place, in shards.
    loads: Vec<f32>,
}

/// So many pieces go from one slot to another.
#[derive(Clone, Copy)]
struct Step {
    from: usize,
    to: usize,
    pieces: u8,
}

fn load_of(pieces: u8) -> f32 {
    if pieces == 0 { 0.0 } else { FETCH_SHARE + (1.0 - FETCH_SHARE) * f32::from(pieces) / f32::from(PIECES) }
}

impl<'a> Deal<'a> {
    /// Relieves the fullest node, again and again, in the largest steps that help.
    fn levelled(layout: &'a Layout, pieces: Vec<u8>, speeds: &'a [f32], terms: Terms) -> Self {
        let loads = layout.holdings.iter().map(|slots| slots.iter().map(|&it| load_of(pieces[it])).sum());
        let mut deal = Self { layout, speeds, loads: loads.collect(), pieces };
        let sizes: &[u8] = if terms.may_divide { &[PIECES, PIECES / 2, PIECES / 4, 1] } else { &[PIECES] };
        let least_gain = terms.least_gain.max(if layout.is_sparse() { LEAST_SPARSE_GAIN } else { 0.0 });
        let mut is_stuck = vec![false; speeds.len()];
        for _ in 0..layout.slots.len() + speeds.len() {
            let open = (0..speeds.len()).filter(|&place| !is_stuck[place]);
            let Some(giver) = open.max_by(|&a, &b| deal.fill(a).total_cmp(&deal.fill(b))) else { break };
            let limit = deal.fill(giver) * (1.0 - least_gain);
            let mut reached = vec![giver];
            match sizes.iter().find_map(|&size| deal.chain(giver, size, limit, &is_stuck, &mut reached)) {
                Some(chain) => chain.into_iter().for_each(|step| deal.make(step)),
                // While the fullest node stays so, moves among its neighbours would shorten no search.
                None => reached.into_iter().for_each(|place| is_stuck[place] = true),
            }
        }
        deal
    }

    fn fill(&self, place: usize) -> f32 {
        self.loads[place] / self.speeds[place]
    }

    fn fullest(&self) -> f32 {
        (0..self.loads.len()).map(|place| self.fill(place)).fold(0.0, f32::max)
    }

    fn passes(&self) -> usize {
        self.pieces.iter().filter(|&&pieces| pieces > 0).count()
    }

    /// What the step takes off its giver, and what it adds to its taker.
    fn effects(&self, Step { from, to, pieces }: Step) -> (f32, f32) {
        let (from, to) = (self.pieces[from], self.pieces[to]);
        (load_of(from) - load_of(from - pieces), load_of(to + pieces) - load_of(to))
    }

    fn make(&mut self, step: Step) {
        let (relief, burden) = self.effects(step);
        self.loads[self.layout.slots[step.from].0] -= relief;
        self.loads[self.layout.slots[step.to].0] += burden;
        self.pieces[step.from] -= step.pieces;
        self.pieces[step.to] += step.pieces;
    }

    /// The steps of up to `size` pieces by which a place could give work away.
    fn steps(&self, place: usize, size: u8) -> impl Iterator<Item = Step> {
        let given = self.layout.holdings[place].iter().filter(|&&from| self.pieces[from] > 0);
        given.flat_map(move |&from| {
            let pieces = size.min(self.pieces[from]);
            let is_worthwhile =
                move |&to: &usize| self.pieces[to] > 0 || pieces >= FEWEST_NEW_PIECES.min(self.pieces[from]);
            let takers = self.layout.slots_of(self.layout.slots[from].1).filter(is_worthwhile);
            takers.map(move |to| Step { from, to, pieces })
        })
    }

    /// The shortest chain that relieves `giver` and fills no other node to the `limit`. A node that has no room passes
    /// work of its own on. This is chained declustering (Hsiao and DeWitt, 1990), by a breadth-first search.
    fn chain(
        &self,
        giver: usize,
        size: u8,
        limit: f32,
        is_stuck: &[bool],
        reached: &mut Vec<usize>,
    ) -> Option<Vec<Step>> {
        let slots = &self.layout.slots;
        let mut came_by = vec![None::<Step>; self.loads.len()];
        let (mut queue, mut best) = (VecDeque::from([giver]), None::<(f32, usize)>);
        while let Some(place) = queue.pop_front().filter(|_| best.is_none()) {
            let taken = came_by[place];
            let burden = taken.map_or(0.0, |step| self.effects(step).1);
            for step in self.steps(place, size) {
                let ((relief, next_burden), next) = (self.effects(step), slots[step.to].0);
                let has_room =
                    burden <= relief || self.loads[place] + burden - relief < limit * self.speeds[place];
                let is_new = next != giver && came_by[next].is_none() && !is_stuck[next];
                // An absent node is never less full for passing a shard on.
                let could_hold = next_burden < limit * self.speeds[next];
                if has_room && is_new && could_hold && taken.is_none_or(|it| it.to != step.from) {
                    came_by[next] = Some(step);
                    queue.push_back(next);
                    reached.push(next);
                    let fill = (self.loads[next] + next_burden) / self.speeds[next];
                    best = best.filter(|it| it.0 <= fill).or((fill < limit).then_some((fill, next)));
                }
            }
        }
        Some(std::iter::successors(came_by[best?.1], |step| came_by[slots[step.from].0]).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tideline_corpus::SeededRng;

    use super::*;

    const BUSY: Terms = Terms { least_gain: 0.04, may_divide: true };
    const ABSENT: f32 = 1e-3;

    fn ring(nodes: u32, shards: u32) -> Layout {
        let first = move |shard: u32| 3 * shard + if nodes.is_multiple_of(3) { 3 * shard / nodes } else { 0 };
        Layout::new((0..shards).map(|shard| (0..3).map(move |it| NodeId((first(shard) + it) % nodes))))
    }

    /// One replica in each of three zones.
    fn scattered(nodes: u32, shards: u32) -> Layout {
        let rng = &mut SeededRng::new(&[1]);
        let zones = [0, 1, 2].map(|zone| {
            let mut holders = Vec::from_iter((0..shards).map(|it| NodeId(it % (nodes / 3) * 3 + zone)));
            holders.sort_by_cached_key(|_| rng.below(1 << 40));
            holders
        });
        Layout::new((0..shards as usize).map(|shard| zones.iter().map(move |zone| zone[shard])))
    }

    /// The share of the nodes' speed that is used when the fullest one is full.
    fn use_of(layout: &Layout, pieces: &[u8], speeds: &[f32]) -> f32 {
        assert!(layout.fits(pieces));
        let never = Terms { least_gain: 1.0, may_divide: false };
        let fullest = Deal::levelled(layout, pieces.to_vec(), speeds, never).fullest();
        layout.shards() as f32 / speeds.iter().sum::<f32>() / fullest
    }

    fn settled(layout: &Layout, pieces: Vec<u8>, speeds: &[f32]) -> Vec<u8> {
        let pieces = (0..4).fold(pieces, |pieces, _| layout.redeal(&pieces, speeds, BUSY));
        assert_eq!(layout.redeal(&pieces, speeds, BUSY), pieces, "it comes to rest");
        pieces
    }

    #[test]
    fn uneven_and_absent_nodes_get_their_share_and_a_recovery_leaves_no_trace() {
        let cases =
            [(ring(9, 9), 0.72), (ring(9, 36), 0.87), (ring(400, 400), 0.6), (scattered(399, 1596), 0.84)];
        for (layout, least) in cases {
            let count = layout.nodes.len();
            let faults: [&dyn Fn(usize) -> f32; 4] = [
                &|place| if place == 4 { ABSENT } else { 1.0 },
                &|place| if place == 4 { 0.25 } else { 1.0 },
                &|place| if place % 3 == 1 { 0.5 } else { 1.0 },
                &|place| 1.0 + (place * 7 % 10) as f32 / 10.0,
            ];
            let mut pieces = layout.homes(None);
            for (number, fault) in faults.into_iter().enumerate() {
                let speeds = Vec::from_iter((0..count).map(fault));
                pieces = settled(&layout, pieces, &speeds);
                let uneven = use_of(&layout, &pieces, &speeds);
                pieces = settled(&layout, pieces, &vec![1.0; count]);
                let even = use_of(&layout, &pieces, &vec![1.0; count]);
                println!(
                    "{count} nodes, {} shards, fault {number}: {uneven:.2}, and then {even:.2}",
                    layout.shards()
                );
                assert!(uneven > least && even > least.max(0.92));
            }
        }
    }

    #[test]
    fn noise_in_the_speeds_moves_few_shards_and_none_if_moves_are_dear() {
        let (layout, rng) = (scattered(99, 396), &mut SeededRng::new(&[2]));
        for (terms, most) in [(BUSY, 396), (Terms { least_gain: 0.3, may_divide: false }, 0)] {
            let (mut pieces, mut moved) = (settled(&layout, layout.homes(None), &[1.0; 99]), 0);
            for _ in 0..100 {
                let speeds = [(); 99].map(|()| 0.95 + rng.below(100) as f32 / 1000.0);
                let next = layout.redeal(&pieces, &speeds, terms);
                moved += pieces.iter().zip(&next).filter(|&(&was, &is)| was == 0 && is > 0).count();
                pieces = next;
            }
            assert!(moved <= most, "{moved}");
        }
    }

    #[test]
    fn a_lone_shard_leaves_its_home_only_for_a_much_faster_node_or_to_be_divided_and_then_returns() {
        let (layout, calm) = (ring(3, 1), Terms { may_divide: false, ..BUSY });
        assert_eq!(layout.redeal(&[8, 0, 0], &[1.0, 1.2, 1.1], calm), [8, 0, 0]);
        assert_eq!(layout.redeal(&[8, 0, 0], &[0.5, 1.2, 1.1], calm), [0, 8, 0]);
        assert_eq!(layout.redeal(&[0, 8, 0], &[1.0, 1.2, 1.1], calm), [8, 0, 0]);
        assert!(!settled(&layout, vec![8, 0, 0], &[1.0; 3]).contains(&0));
    }

    #[test]
    fn searches_draw_each_piece_alike() {
        let owners = Vec::from_iter((0..8).map(|draw| ring(3, 1).owner(&[5, 0, 3], 0, draw).unwrap()));
        assert_eq!(owners, [0, 0, 0, 0, 0, 2, 2, 2]);
    }

    #[test]
    fn a_cover_that_has_a_favourite_node_takes_the_others_that_complete_it() {
        let (layout, shards) = (scattered(6, 24), Vec::from_iter(0..24));
        for random in 0..24 {
            let chosen = layout.cover(&shards, |place| place == 0, random);
            assert_eq!(BTreeSet::from_iter(chosen).len(), 2);
        }
    }

    #[test]
    fn a_third_of_the_nodes_cover_all_shards_and_none_of_a_worse_rank_is_among_them() {
        let asked = |layout: &Layout, rank: fn(u32) -> bool, random| {
            let shards = Vec::from_iter(0..layout.shards());
            let chosen = layout.cover(&shards, |place| rank(layout.nodes[place].0), random);
            BTreeSet::from_iter(chosen.into_iter().map(|place| layout.nodes[place.unwrap()].0))
        };
        assert_eq!(asked(&ring(3, 3), |_| true, 0).len(), 1);
        assert_eq!(asked(&ring(400, 400), |_| true, 0).len(), 134);
        assert_eq!(asked(&scattered(99, 396), |node| node % 3 == 1, 5).len(), 33);
        let without = asked(&ring(400, 400), |node| node != 30, 7);
        assert!(!without.contains(&30) && without.len() <= 136);
    }
}
