//! Files with a basis whose vectors, queries and weights have every size that is allowed, against the reference.

use tideline_corpus::{Adversary, SeededRng};
use tideline_kernels::Isa;
use tideline_model::{
    Change, Document, Filter, Metric, Passage, Ranking, Schema, Score, Search, Snapshot, TextQuery, Weights,
    Write,
};
use tideline_scan::Settings;

use crate::against_reference::check_search;
use crate::sharing::run_together;
use crate::twin::{Twin, engines};

const LARGEST: f32 = 1e12;
const SCALES: [f32; 9] = [1e-44, 1e-38, 1e-22, 1e-6, 1.0, 1.0, 1.0, 1e6, 1e11];
const WEIGHTS: [f32; 8] = [1e-45, 1e-30, 1e-7, 0.3, 1.0, 1.0, 77.0, 1e6];
const WRITES: u64 = 3;

/// Stands for an embedding model.
struct Model {
    mean: Vec<f32>,
    directions: Vec<Vec<f32>>,
    noise: f32,
    scale: f32,
    /// How widely the lengths of its vectors differ.
    spread: f32,
    is_quantized: bool,
}

impl Model {
    fn new(dimensions: usize, rng: &mut SeededRng) -> Self {
        let percent_used = *rng.pick(&[3, 100, 100]);
        let (offset, rank) = (*rng.pick(&[0.0, 0.0, 1.0, 30.0, 1e4]), *rng.pick(&[1, 2, 8, 40]));
        let mut random = |size: f32| {
            Vec::from_iter(
                (0..dimensions).map(|_| if rng.percent(percent_used) { size * rng.normal() } else { 0.0 }),
            )
        };
        Self {
            mean: random(offset),
            directions: (0..rank).map(|place| random(1.0 / (1 + place) as f32)).collect(),
            noise: *rng.pick(&[0.0, 1e-6, 0.02, 0.2]),
            scale: *rng.pick(&SCALES),
            spread: *rng.pick(&[0.0, 0.0, 0.3]),
            is_quantized: rng.percent(15),
        }
    }

    fn usual(&self, rng: &mut SeededRng) -> Vec<f32> {
        let mut vector = Vec::from_iter(self.mean.iter().map(|mean| mean + self.noise * rng.normal()));
        for direction in &self.directions {
            let size = rng.normal();
            vector.iter_mut().zip(direction).for_each(|(value, along)| *value += size * along);
        }
        let scale = self.scale * (self.spread * rng.normal()).exp();
        scaled(vector.into_iter().map(|it| if self.is_quantized { it.round() } else { it }), scale)
    }

    fn odd(&self, rng: &mut SeededRng) -> Vec<f32> {
        let (usual, scale) = (self.usual(rng).into_iter(), *rng.pick(&SCALES));
        let (place, size) = (rng.below(usual.len() as u64) as usize, *rng.pick(&[self.scale, scale]));
        match rng.below(7) {
            0 => scaled(usual, 0.0),
            1 => scaled(usual, *rng.pick(&[-1.0, 0.5, 1.3, 2.0, 4.0])),
            2 => scaled(usual.map(|it| it / self.scale), scale),
            3 => scaled((0..usual.len()).map(|it| f32::from(it == place)), size),
            4 => scaled(usual.map(f32::signum), size),
            5 => scaled(self.mean.iter().copied(), size),
            _ => scaled(usual.map(|_| rng.normal()), size),
        }
    }

    /// No vector is zero if the metric would refuse that.
    fn vector(&self, metric: Metric, odd_in_1000: u64, rng: &mut SeededRng) -> Vec<f32> {
        let mut vector = if rng.below(1000) < odd_in_1000 { self.odd(rng) } else { self.usual(rng) };
        if metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0) {
            vector[0] = self.scale;
        }
        vector
    }
}

fn scaled(values: impl Iterator<Item = f32>, factor: f32) -> Vec<f32> {
    values.map(|value| (value * factor).clamp(-LARGEST, LARGEST)).collect()
}

fn words(most: u64, rng: &mut SeededRng) -> String {
    (0..rng.below(most + 1)).map(|_| format!("w{} ", rng.next_u64().leading_zeros())).collect()
}

struct World {
    schema: Schema,
    model: Model,
    twin: Twin,
    stored: Vec<Vec<f32>>,
    rng: SeededRng,
}

impl World {
    /// The first write gives the basis, the second is coded with it, and the third stays in memory.
    fn new(seed: u64) -> Self {
        let mut rng = SeededRng::new(&[seed]);
        let (dimensions, metric) = (
            *rng.pick(&[128, 129, 190, 191, 192, 257, 450]),
            *rng.pick(&[Metric::Dot, Metric::Dot, Metric::Cosine]),
        );
        let schema = Schema { dimensions: Some(dimensions), metric, ..Schema::default() };
        let (model, passages_percent) = (Model::new(dimensions as usize, &mut rng), *rng.pick(&[0, 0, 40]));
        let mut world = Self { twin: Twin::new(&schema), stored: Vec::new(), schema, model, rng };
        for (numbers, odd_in_1000) in [(0..1200, 3), (1000..2000, 200), (1990..2020, 200)] {
            world.twin.reopen();
            while world.twin.shard.merge_once().unwrap() {}
            let changes = numbers.map(|it| Change::Upsert(world.document(it, passages_percent, odd_in_1000)));
            let write = Write::new(changes.collect());
            world.stored.extend(write.changes.iter().filter_map(|it| it.document()?.vector.clone()));
            world.twin.write(&world.schema.validate_write(write).unwrap());
        }
        world
    }

    fn document(&mut self, number: u64, passages_percent: u64, odd_in_1000: u64) -> Document {
        let document =
            Document { id: number.to_string().into(), text: words(8, &mut self.rng), ..Document::default() };
        // Documents with the same seed have the same vectors.
        let rng = &mut SeededRng::new(&[if self.rng.percent(10) { number % 3 } else { self.rng.next_u64() }]);
        let (has_passages, count) = (rng.percent(passages_percent), self.rng.below(5));
        let mut vector = || self.model.vector(self.schema.metric, odd_in_1000, rng);
        if has_passages {
            let passages = (0..count).map(|_| Passage { start: 0, end: 0, vector: vector() });
            return Document { passages: passages.collect(), ..document };
        }
        Document { vector: self.rng.percent(97).then(vector), ..document }
    }

    /// Many are some document's own vector, since its bounds are tightest for that query.
    fn query(&mut self) -> Vec<f32> {
        match self.rng.percent(50) {
            true => self.rng.pick(&self.stored).clone(),
            false => self.model.vector(self.schema.metric, 800, &mut self.rng),
        }
    }

    fn search(&mut self) -> Search {
        let (vector, rng) = (self.query(), &mut self.rng);
        let weights = Weights { text: *rng.pick(&WEIGHTS), vector: *rng.pick(&WEIGHTS) };
        let ranking = match rng.percent(50) {
            true => Ranking::Vector(vector),
            false => Ranking::Sum { text: TextQuery::new(&words(4, rng)), vector, weights },
        };
        let search = Search::top(*rng.pick(&[1, 2, 10, 100, 900, 3000]), ranking);
        let (count, filter) = (rng.percent(30), rng.percent(50).then(|| self.similar()));
        self.schema.validate_search(Search { count, filter, ..search }).unwrap()
    }

    /// Its bound is some document's very score, or the next f32.
    fn similar(&mut self) -> Filter {
        let vector = self.query();
        let search = self.schema.validate_search(Search::top(1, Ranking::Vector(vector.clone()))).unwrap();
        let ranking = self.twin.case(&search, Snapshot(WRITES)).unwrap().all.hits;
        let score = ranking[*self.rng.pick(&[0, 0, 0, 2, 60, 1000, ranking.len() - 1])].score.value();
        let similar = Filter::similar(vector, Score::new(*self.rng.pick(&[score, score.next_up()])));
        if self.rng.percent(40) { Filter::Not(Box::new(similar)) } else { similar }
    }

    fn has_basis(&self) -> bool {
        let view = self.twin.shard.view(Snapshot(WRITES));
        view.segments().unwrap().iter().any(|segment| segment.codes().unwrap().basis().is_some())
    }
}

#[tokio::test]
async fn vectors_and_weights_of_any_size_lose_no_hit() {
    let (engines, seeds, mut with_basis) = (engines(), 0..8, 0);
    for seed in seeds.clone() {
        let (mut world, adversary) = (World::new(seed), &mut Adversary::new(seed));
        with_basis += usize::from(world.has_basis());
        let mut cases = Vec::new();
        for number in 0..10 {
            let (search, label) = (world.search(), format!("seed {seed}, search {number}"));
            cases.extend(world.twin.case(&search, Snapshot(WRITES - number % 2)));
            check_search(&engines, &world.twin, search, Snapshot(WRITES), adversary, &label).await;
        }
        for isa in Isa::available() {
            let settings = Settings { threads: 2, isa, slice_rows: 1024, ..Settings::small() };
            run_together(&crate::twin::engine(settings), &cases, seed).await;
        }
    }
    assert!(2 * with_basis >= seeds.count(), "only {with_basis} corpora got a basis");
}
